//! A volunteer's life: arriving, claiming, changing keys, and leaving.

use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_checker::Entry;
use tollgate_client::ChannelSize;
use tollgate_protocol::{Action, AddressTag, ByteCount, Role};

use super::channel::Channel;
use super::identity::Identity;
use super::world::{Counter, World, rate};
use crate::attack::{self, Posture};
use crate::population::Member;

pub struct Volunteer {
    index: usize,
    pub state: Mutex<State>,
    /// Good bytes that honest users got through it.
    pub delivered: Counter,
}

#[derive(Default)]
pub struct State {
    /// Its key, while that is bonded.
    pub identity: Option<Arc<Identity>>,
    pub score_bps: Option<f64>,
    /// A tag that it has registered in place of its own.
    pub false_tag: Option<AddressTag>,
    /// What probes and audits moved through it, by epoch.
    pub probed_bytes: Vec<u64>,
    /// The share of its link that it offered users, as sampled in each epoch.
    pub offered: Vec<(usize, f64)>,
}

impl Volunteer {
    pub fn new(index: usize, score_bps: Option<f64>) -> Self {
        let state = Mutex::new(State { score_bps, ..State::default() });
        Self { index, state, delivered: Counter::default() }
    }

    pub fn is_running(&self, world: &World) -> bool {
        self.is_running_at(world, world.now())
    }

    pub fn is_running_at(&self, world: &World, at: f64) -> bool {
        world.cast.all.relays[self.index].present_at(at)
            && !world.weather.is_down(Member::Relay(self.index), at)
    }

    /// Its identity, if a user could connect to it just now.
    pub fn open_to_users(&self, world: &World) -> Option<Arc<Identity>> {
        let now = world.now();
        let open = self.is_running_at(world, now) && !world.weather.is_blocked(self.index, now);
        open.then(|| self.state.lock().identity.clone())?
    }

    pub fn posture(&self, world: &World) -> Posture {
        world.cast.posture(self.index, world.now(), self.state.lock().score_bps)
    }

    /// What the link that it is behind can truly carry at some time.
    pub fn link_bps(&self, world: &World, at: f64) -> f64 {
        let link = world.cast.all.relays[self.index].link;
        world.cast.all.relays[link].up_mbps * 1e6 * world.weather.throttle(Member::Relay(link), at)
    }
}

/// Lives the life of the relay at this place. A founder has its first identity already.
pub async fn live(world: Arc<World>, index: usize) {
    let (me, relay) = (&world.relays[index], &world.cast.all.relays[index]);
    let adversary = world.cast.adversary(Member::Relay(index));
    world.until(relay.traits.arrives).await;
    let founder = me.state.lock().identity.clone();
    let mut identity = founder.clone().unwrap_or_else(|| begin(&world, index, 0));
    let first_entry = (world.cast.posture(index, 0.0, None).claim_mbps, world.cast.tag(index));
    let (mut registered, mut life, mut dealt) = (founder.map(|_| first_entry), 0, None);
    let (mut departure, phase) = (relay.departure, rand::random_range(0.05..0.15));
    loop {
        let now = world.now();
        if let Some(leaving) = departure.take_if(|it| it.at <= now) {
            if !leaving.silent {
                identity.flush(&world).await;
            }
            let Some(returns) = leaving.returns else {
                if !leaving.silent {
                    identity.order(Action::Unbond(Role::Relay)).await;
                }
                return;
            };
            world.until(returns).await;
        }
        if let Some(next) = adversary.map(|it| attack::life(it, now)).filter(|&next| next > life) {
            identity.flush(&world).await;
            identity.order(Action::Unbond(Role::Relay)).await;
            (identity, registered, life) = (begin(&world, index, next), None, next);
        }
        let posture = me.posture(&world);
        let entry = (posture.claim_mbps, me.state.lock().false_tag.unwrap_or(first_entry.1));
        let (stake, claim) = (world.cast.params.relay_stake, rate(entry.0 * 1e6));
        if registered != Some(entry)
            && identity.order(Action::Relay { stake, claim, tag: entry.1 }).await
        {
            registered = Some(entry);
            me.state.lock().identity = Some(identity.clone());
        }
        if let Some(adversary) = adversary {
            me.state.lock().offered.push((now as usize, posture.offered()));
            if dealt.replace(now as u64) != Some(now as u64) && now < world.closing_time() {
                let score = rate(me.state.lock().score_bps.unwrap_or(0.0));
                let cap = score.over_ms(world.cast.params.epoch_ms);
                let fake = ByteCount(attack::fake_bytes(adversary, now, cap.0));
                tokio::spawn(deal_with_itself(world.clone(), identity.clone(), fake));
            }
        }
        let next = if relay.traits.honest() { now + 1.0 } else { now + phase };
        world.until(departure.map_or(next, |it| it.at.min(next))).await;
    }
}

/// Takes up a key.
pub fn begin(world: &Arc<World>, index: usize, life: u64) -> Arc<Identity> {
    let identity = Identity::start(world, index, life);
    if !world.cast.all.relays[index].traits.honest() {
        world.recorder.note(Entry::Dishonest(identity.id.key()));
    }
    identity
}

/// The ring's clients sign for bytes that nobody sends.
async fn deal_with_itself(world: Arc<World>, relay: Arc<Identity>, mut left: ByteCount) {
    world.until(world.now() + rand::random_range(0.0..0.6)).await;
    while left > ByteCount::ZERO {
        let size = ChannelSize::covering(left);
        let opening = Channel::open(&world, &relay.uplink, relay.clone(), size, false);
        let Some(mut channel) = opening.await else { return };
        let bytes = left.min(channel.account.left());
        channel.pay(&world, bytes);
        channel.release(&world);
        world.tally.ring_spent.add(bytes.0 + world.cast.params.open_fee.0);
        left -= bytes;
    }
}
