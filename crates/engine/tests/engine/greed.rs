//! A validator that asks for more than its share of the others' time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tollgate_engine::simulation::Simulation;
use tollgate_engine::wire::{self, Interceptor, Topic, Transport};
use tollgate_protocol::{
    BlindedNote, Denomination, Digest, EraNumber, NoteRequest, SecretKey, Timestamp, ValidatorId,
    codec,
};

use crate::chain::{Link, ON_DISK, Order};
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

#[test]
fn a_peer_has_only_three_requests_for_notes_looked_up_at_a_time() {
    Simulation::run(1, async |simulation| {
        let harness = Harness::founded(&simulation, 4).await;
        let greedy = harness.actors[0].engine();
        let request = |seed| {
            let note = BlindedNote::new(&SecretKey::from_seed([seed; 32]), EraNumber(0));
            let blinded = note.blind(harness.world.network.id());
            let notes = vec![NoteRequest { denomination: Denomination::SMALLEST, blinded }];
            greedy.mint(EraNumber::GENESIS, notes, [ON_DISK, &[seed]].concat())
        };
        simulation.host().within(seconds(1), join_all((0..50).map(request))).await;
        assert_eq!(harness.actors[2].chain().asked.lock().range(1_000..).count(), 3);
    });
}

/// Sends each message of one topic so many times, and counts the bytes and messages that come back.
struct Nag {
    topic: Topic,
    copies: usize,
    wire: Mutex<Option<Arc<dyn Transport>>>,
    bytes: AtomicUsize,
    messages: AtomicUsize,
}

impl Nag {
    /// Boots so many validators, of whom the first nags.
    fn among(harness: &mut Harness, count: usize, topic: Topic, copies: usize) -> Arc<Self> {
        let (wire, bytes, messages) = Default::default();
        let nag = Arc::new(Self { topic, copies, wire, bytes, messages });
        harness.enter(0, Some(nag.clone()));
        (1..count).for_each(|identity| harness.enter(identity, None));
        nag
    }
}

impl Interceptor for Nag {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        self.wire.lock().get_or_insert_with(|| wire.clone());
        for _ in 0..if topic == self.topic { self.copies } else { 1 } {
            wire.send(topic, to, body.clone());
        }
    }

    fn incoming(&self, topic: Topic, _: ValidatorId, body: &Bytes) -> bool {
        if topic == self.topic {
            self.bytes.fetch_add(body.len(), Relaxed);
            // In a round of dealing, only acceptances. Their kind follows the round's number.
            self.messages.fetch_add((body[8] == 1).into(), Relaxed);
        }
        topic != self.topic
    }
}

#[test]
fn a_dealer_that_repeats_its_offer_has_it_checked_only_now_and_then() {
    Simulation::run(1, async |simulation| {
        let mut harness = Harness::new(&simulation, 4);
        let nag = Nag::among(&mut harness, 5, Topic::Dealing, 8);
        harness.all_well(seconds(5)).await;
        harness.nominate(1, 0..5);
        simulation.wait(seconds(5)).await;
        nag.wire.lock().take();
        let checks = nag.messages.load(Relaxed);
        assert!((8..=24).contains(&checks), "4 players checked its offers {checks} times in 5 s");
    });
}

#[test]
fn a_peer_is_sent_old_blocks_only_so_fast() {
    Simulation::run(1, async |simulation| {
        let mut harness = Harness::new(&simulation, 4);
        let nag = Nag::among(&mut harness, 4, Topic::Backfill, 1);
        harness.all_well(seconds(5)).await;
        let waiting = || !harness.world.record.lock().waiting.is_empty();
        harness.world.record.lock().waiting.insert(Order::Note(vec![0; 1 << 20]));
        simulation.expect("a large block", seconds(5), || !waiting()).await;
        let height = harness.world.height();
        let wire = nag.wire.lock().clone().unwrap();
        for _ in 0..500 {
            let request = wire::block_request(height);
            wire.send(Topic::Backfill, &[harness.identities[1].id()], request);
            simulation.wait(Duration::from_millis(4)).await;
        }
        simulation.wait(Duration::from_millis(100)).await;
        nag.wire.lock().take();
        let sent = nag.bytes.load(Relaxed) >> 20;
        assert!((50..130).contains(&sent), "it was sent {sent} MiB in 2 s");
    });
}
