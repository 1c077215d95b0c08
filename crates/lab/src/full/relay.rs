//! A volunteer's life: arriving, claiming, changing keys, and leaving.

use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_checker::Entry;
use tollgate_protocol::{Action, Role};

use super::cast::rate;
use super::identity::Identity;
use super::world::{Counter, World};
use crate::attack::{self, Deed, Posture, Stash};
use crate::population::Member;

pub struct Volunteer {
    index: usize,
    pub state: Mutex<State>,
    /// Good bytes that honest users got through it.
    pub delivered: Counter,
    /// The part of those for which it was their second hop.
    pub indirect: Counter,
    /// What it has submitted, if it hoards or replays.
    pub stash: Arc<Stash>,
}

#[derive(Default)]
pub struct State {
    /// Its key, while that is bonded.
    pub identity: Option<Arc<Identity>>,
    pub score_bps: Option<f64>,
    /// What probes and audits moved through it, by epoch.
    pub probed_bytes: Vec<u64>,
}

impl Volunteer {
    pub fn new(index: usize, score_bps: Option<f64>) -> Self {
        let state = Mutex::new(State { score_bps, ..State::default() });
        let (delivered, indirect, stash) = Default::default();
        Self { index, state, delivered, indirect, stash }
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
        world.cast.all.relays[link].mbps() * 1e6 * world.weather.throttle(Member::Relay(link), at)
    }
}

/// Lives the life of the relay at this place. A founder has its first identity already.
pub async fn live(world: Arc<World>, index: usize) {
    let me = &world.relays[index];
    let relay = &world.cast.all.relays[index];
    let adversary = world.cast.adversary(Member::Relay(index));
    world.until(relay.traits.arrives).await;
    let founder = me.state.lock().identity.clone();
    let mut identity = founder.clone().unwrap_or_else(|| begin(&world, index, 0));
    let mut registered = founder.map(|_| world.cast.posture(index, 0.0, None).claim_mbps);
    let mut life = 0;
    let mut departure = relay.departure;
    let phase = rand::random_range(0.05..0.15);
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
        let stake = world.cast.params.relay_stake;
        let claim = rate(posture.claim_mbps * 1e6);
        let entry = Action::Relay { stake, claim, tag: world.cast.tag(index) };
        if registered != Some(posture.claim_mbps) && identity.order(entry).await {
            registered = Some(posture.claim_mbps);
            me.state.lock().identity = Some(identity.clone());
        }
        if adversary.is_some() {
            let epoch = now as usize;
            let share = posture.offered();
            world.tally.deeds.lock().push(Deed::Offered {
                relay: index,
                epoch,
                span: phase,
                share,
            });
        }
        let next = if relay.traits.honest() { now + 1.0 } else { now + phase };
        world.until(departure.map_or(next, |it| it.at.min(next))).await;
    }
}

/// Takes up a key.
pub fn begin(world: &Arc<World>, index: usize, life: u64) -> Arc<Identity> {
    let identity = Identity::start(world, index, life);
    if !world.cast.all.relays[index].traits.honest() {
        world.recorder.record(Entry::Dishonest(identity.id.key()));
    }
    identity
}
