//! A volunteer's life: arriving, claiming, announcing itself, changing keys, and leaving.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_checker::Entry;
use tollgate_protocol::{Action, Role};

use super::identity::Identity;
use super::setup::rate;
use super::world::{ModelRelay, RelayState, World};
use crate::attack::{self, AttackEvent, Strategy};
use crate::generator::RelayConnections;
use crate::population::Member;

impl ModelRelay {
    pub fn new(index: usize, score_bps: Option<f64>) -> Self {
        let state = Mutex::new(RelayState { score_bps, ..RelayState::default() });

        Self {
            index,
            state,
            delivered: Default::default(),
            indirect: Default::default(),
            withheld: Arc::default(),
        }
    }

    pub fn is_running(&self, world: &World) -> bool {
        self.is_running_at(world, world.now())
    }

    pub fn is_running_at(&self, world: &World, at: f64) -> bool {
        world.setup.all.relays[self.index].present_at(at)
            && !world.member_faults.is_down(Member::Relay(self.index), at)
    }

    /// Its identity, if a user could connect to it just now.
    pub fn open_to_users(&self, world: &World) -> Option<Arc<Identity>> {
        let now = world.now();
        let open =
            self.is_running_at(world, now) && !world.member_faults.is_blocked(self.index, now);
        open.then(|| self.state.lock().identity.clone())?
    }

    pub fn strategy(&self, world: &World) -> Strategy {
        world.setup.strategy(self.index, world.now(), self.state.lock().score_bps)
    }

    /// What the link that it is behind can truly carry at some time.
    pub fn link_bps(&self, world: &World, at: f64) -> f64 {
        let link = world.setup.all.relays[self.index].link;
        world.setup.all.relays[link].mbps()
            * 1e6
            * world.member_faults.throttle(Member::Relay(link), at)
    }
}

/// Lives the life of the relay at this place. A founder has its first identity already.
pub async fn live(world: Arc<World>, index: usize) {
    let me = &world.relays[index];
    let relay = &world.setup.all.relays[index];
    let adversary = world.setup.adversary(Member::Relay(index));
    world.until(relay.traits.arrives).await;
    let founder = me.state.lock().identity.clone();
    let mut identity = founder.clone().unwrap_or_else(|| begin(&world, index, 0));
    let mut registered = founder.map(|_| world.setup.strategy(index, 0.0, None).claim_mbps);
    let mut life = 0;
    let mut departure = relay.departure;
    let phase = rand::random_range(0.05..0.15);
    loop {
        let now = world.now();
        if let Some(leaving) = departure.take_if(|departure| departure.at <= now) {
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
        if let Some(next) =
            adversary.map(|adversary| attack::life(adversary, now)).filter(|&next| next > life)
        {
            identity.flush(&world).await;
            identity.order(Action::Unbond(Role::Relay)).await;
            identity = begin(&world, index, next);
            registered = None;
            life = next;
        }
        let strategy = me.strategy(&world);
        let stake = world.setup.params.relay_stake;
        let claim = rate(strategy.claim_mbps * 1e6);
        let entry = Action::Relay { stake, claim, tag: world.setup.tag(index) };
        if registered != Some(strategy.claim_mbps) && identity.order(entry).await {
            registered = Some(strategy.claim_mbps);
            me.state.lock().identity = Some(identity.clone());
        }
        if adversary.is_some() {
            let epoch = now as usize;
            let share = strategy.offered();
            world.counters.attack_events.lock().push(AttackEvent::Offered {
                relay: index,
                epoch,
                span: phase,
                share,
            });
        }
        let next = if relay.traits.honest() { now + 1.0 } else { now + phase };
        world.until(departure.map_or(next, |departure| departure.at.min(next))).await;
    }
}

/// Keeps the relay at this place in the directory, whenever it is running.
pub async fn announce(world: Arc<World>, index: usize) {
    let me = &world.relays[index];
    let member = Member::Relay(index);
    let pause = || tollgate_relay::announce_pause(&world.setup.params);
    // A running network's relays did not all join in one minute. `swarm` is the test of that.
    let founding =
        if index < world.setup.scenario.size.relays { world.epochs(0.5) } else { pause() };
    world.sleep_until(Instant::now() + founding.mul_f64(rand::random())).await;
    let mut homes = tollgate_uplink::Homes::default();
    loop {
        let identity = me.state.lock().identity.clone();
        if let Some(identity) = identity.filter(|_| me.is_running(&world)) {
            let dials_anyway = world.setup.realism.connections == RelayConnections::Own;
            let uplink = if dials_anyway || index < world.kept_connections {
                identity.uplink.clone()
            } else {
                world.connections.own_uplink(&world.reach(member))
            };
            let is_exit = world.setup.all.relays[index].exit;
            let announcing =
                Box::pin(world.announcer.announce(&uplink, &identity.key, &mut homes, is_exit));
            world.counters.announcements.add(announcing.await.is_ok().into());
        }
        world.sleep_until(Instant::now() + pause()).await;
    }
}

/// Takes up a key.
pub fn begin(world: &Arc<World>, index: usize, life: u64) -> Arc<Identity> {
    let identity = Identity::start(world, index, life);
    if !world.setup.all.relays[index].traits.honest() {
        world.recorder.record(Entry::Dishonest(identity.id.key()));
    }
    identity
}
