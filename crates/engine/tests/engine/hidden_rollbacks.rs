//! Rollbacks that nobody who answers can detect, which a random fault schedule hardly ever deals.
//!
//! From the moment of its backup, the victim's votes reach only members who then die. It comes back
//! from that backup, and the log needs its vote. The simulation fails if it contradicts itself.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_engine::simulation::{Machine, Simulation, survey};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::ValidatorId;

use crate::chain::Order;
use crate::harness::{Harness, seconds};

/// Loses some of one validator's messages.
#[derive(Default)]
struct Muffler {
    votes_reach_only: Mutex<Option<Vec<ValidatorId>>>,
    hears_no_certificates: Mutex<bool>,
}

impl Interceptor for Muffler {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let only = self.votes_reach_only.lock().clone().filter(|_| topic == Topic::Votes);
        wire.send(topic, only.as_deref().unwrap_or(to), body);
    }

    fn incoming(&self, topic: Topic, _: ValidatorId, _: &Bytes) -> bool {
        !(matches!(topic, Topic::Certificates | Topic::Repair)
            && *self.hears_no_certificates.lock())
    }
}

async fn ambush(harness: &Harness, muffler: &Muffler) {
    let simulation = &harness.simulation;
    let members = harness.actors.len();
    let pause =
        async |longest| simulation.wait(Duration::from_millis(simulation.roll(0..longest))).await;
    let orders = (0..40).map(|_| Order::Note(simulation.roll(..u64::MAX).to_le_bytes().into()));
    harness.world.record.lock().waiting.extend(orders);
    pause(500).await;

    let mut others = harness.machines(1..members);
    others.rotate_left(simulation.roll(0..members - 1));
    let victim = &harness.actors[0].machine;
    let (doomed, rest) = others.split_at((members - 1) / 3);
    let backup = victim.image();
    *muffler.votes_reach_only.lock() = Some(doomed.iter().map(Machine::id).collect());
    if simulation.roll(0..2) == 0 {
        // The rest never learn that there was anything to finalize.
        simulation.cut(&[doomed, std::slice::from_ref(victim)].concat(), rest);
    } else {
        // Some do, and vote to finalize it too.
        simulation.partition(&rest[..doomed.len()], &harness.machines(0..members));
    }
    pause(150).await;

    doomed.iter().for_each(Machine::kill);
    victim.restore(backup);
    if simulation.roll(0..2) == 0 {
        rest.iter().for_each(Machine::cut_power);
    }
    simulation.heal();
    *muffler.votes_reach_only.lock() = None;
    *muffler.hears_no_certificates.lock() = true;
    rest.iter().chain([victim]).for_each(Machine::boot);
    simulation.wait(seconds(simulation.roll(0..12))).await;
    *muffler.hears_no_certificates.lock() = false;

    harness.all_well(seconds(20)).await;
    doomed.iter().for_each(Machine::boot);
    harness.all_well(seconds(20)).await;
}

#[test]
fn a_lost_vote_that_reached_only_the_dead_is_not_contradicted_and_the_log_goes_on_without_them() {
    let _ = tracing_subscriber::fmt::try_init();
    let story = |seed| {
        Simulation::run(seed, async |simulation| {
            let founders = if seed % 4 == 3 { 7 } else { 4 };
            let mut harness = Harness::new(&simulation, founders);
            let muffler = Arc::<Muffler>::default();
            harness.enter(0, Some(muffler.clone()));
            (1..founders).for_each(|identity| harness.enter(identity, None));
            harness.all_well(seconds(5)).await;
            for _ in 0..4 {
                ambush(&harness, &muffler).await;
            }
        });
    };
    survey(0..12, story, drop);
}
