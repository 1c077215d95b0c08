//! A validator that asks for more than its share of the others' time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tollgate_engine::simulation::Simulation;
use tollgate_engine::wire::{self, Interceptor, Topic, Transport};
use tollgate_protocol::{Digest, Timestamp, ValidatorId, codec};

use crate::chain::Link;
use crate::harness::{Harness, seconds};

/// Pads its reports with empty votes, and asks in each for a floor, to see whether it was read.
#[derive(Default)]
struct Padder {
    votes: AtomicUsize,
    floors: AtomicUsize,
}

impl Interceptor for Padder {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let votes = self.votes.load(Relaxed);
        // A report to a peer that is there ends in an empty list of votes, and no wish for a floor.
        let start = body.strip_suffix(&[0; 5]).filter(|_| topic == Topic::Gossip && votes > 0);
        let Some(start) = start else { return wire.send(topic, to, body) };
        let padded =
            [start, &codec::encode(&(vec![Vec::<u8>::new(); votes], Some(10_u64)))].concat();
        assert!(wire::is_well_formed(topic, &padded));
        wire.send(topic, to, padded.into());
    }

    fn incoming(&self, topic: Topic, _: ValidatorId, body: &Bytes) -> bool {
        self.floors.fetch_add((topic == Topic::Gossip && body[0] == 1).into(), Relaxed);
        true
    }
}

#[test]
fn a_report_far_longer_than_any_honest_one_is_dropped_unread() {
    Simulation::run(1, async |simulation| {
        let mut harness = Harness::new(&simulation, 4);
        let padder = Arc::<Padder>::default();
        harness.enter(0, Some(padder.clone()));
        (1..4).for_each(|identity| harness.enter(identity, None));
        harness.all_well(seconds(5)).await;
        harness.all_well(seconds(5)).await;
        for (votes, is_read) in [(100_000, false), (10, true)] {
            padder.votes.store(votes, Relaxed);
            simulation.wait(seconds(2)).await;
            assert_eq!(padder.floors.load(Relaxed) > 0, is_read, "with {votes} votes");
        }
    });
}

#[test]
fn a_peer_has_three_questions_in_hand_at_a_time_and_delays_nobody_elses() {
    Simulation::run(1, async |simulation| {
        let harness = Harness::founded(&simulation, 4).await;
        let host = simulation.host();
        // An application waits for a block that it has not reached, as it might for its disk.
        let far = |height| Link { height, time: Timestamp(0), digest: Digest::ZERO };
        let greedy = harness.actors[0].engine();
        let modest = harness.actors[1].engine();
        let questions = join_all((1_000..1_050).map(|height| greedy.sign(far(height))));
        let question = async {
            simulation.wait(Duration::from_millis(200)).await;
            modest.sign(far(2_000)).await
        };
        host.within(seconds(2), futures::future::join(questions, question)).await;
        let asked = harness.actors[2].chain().asked.lock().clone();
        assert_eq!((asked.range(1_000..1_050).count(), asked.contains(&2_000)), (3, true));
    });
}
