//! Signals and switches of protocol version, with the test in the engine's place.

use std::ops::Range;

use tollgate_ledger::{Block, Event, Ledger};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

use crate::world::params;

const NOTICE_EPOCHS: u64 = 5;
const NEXT: Version = Version(4);
const AFTER_NEXT: Version = Version(5);

/// Seven members, so a quorum is five.
struct Committee {
    network: Network,
    ledger: Ledger,
    members: Vec<ValidatorId>,
    incoming: Vec<ValidatorId>,
    time: Timestamp,
    height: u64,
    settled: Vec<EpochSummary>,
}

fn ids(numbers: Range<u8>) -> Vec<ValidatorId> {
    numbers.map(|number| ValidatorId([number; 32])).collect()
}

impl Committee {
    fn new() -> Self {
        let params = Params { notice_epochs: NOTICE_EPOCHS, ..params() };
        let genesis = Authority::new(params, Vec::new()).network().genesis().clone();
        let genesis = Genesis { version: Version::THIRD, validators: ids(0..7), ..genesis };
        let network = Network::new(genesis).unwrap();
        Self {
            ledger: Ledger::new(&network),
            network,
            members: ids(0..7),
            incoming: Vec::new(),
            time: Timestamp(0),
            height: 0,
            settled: Vec::new(),
        }
    }

    fn signal(&mut self, leaders: Range<u8>, version: Version) {
        self.ledger.follow_committee(&self.members, &self.incoming);
        for leader in ids(leaders) {
            self.ledger.signal(leader, version);
        }
    }

    /// Settles an epoch in which these members signal. Returns the version, and the epoch announced.
    fn epoch(&mut self, ready: Range<u8>) -> (u8, Option<u64>) {
        self.signal(ready, NEXT);
        let before = self.settled.len();
        while self.settled.len() == before {
            self.height += 1;
            self.time = self.time.plus_ms(500);
            let executed = self.ledger.execute(&Block {
                height: self.height,
                time: self.time,
                drained: true,
                transactions: &[],
            });
            for event in executed.events {
                if let Event::Settled(settlement) = event {
                    self.settled.push(settlement.summary);
                }
            }
        }
        let tip = self.ledger.checkpoint().unwrap();
        (tip.version.0, tip.upgrade_at.map(|epoch| epoch.0))
    }

    fn snapshot(&self) -> (Vec<u8>, Digest) {
        let mut bytes = Vec::new();
        let digest = self.ledger.snapshot().write(&mut bytes).unwrap();
        (bytes, digest)
    }
}

#[test]
fn a_switch_that_all_want_is_announced_for_one_epoch_and_no_epoch_has_two_versions() {
    let mut committee = Committee::new();
    assert_eq!(committee.epoch(0..7), (3, Some(2)));
    assert_eq!(committee.epoch(0..7), (4, None));
    assert_eq!(committee.epoch(0..7), (4, None));
    assert_eq!(Vec::from_iter(committee.settled.iter().map(|epoch| epoch.version.0)), [3, 3, 4]);
}

#[test]
fn liars_cannot_prevent_a_switch_and_those_who_lag_get_the_whole_notice() {
    let mut committee = Committee::new();
    for _ in 0..NOTICE_EPOCHS {
        assert_eq!(committee.epoch(0..5), (3, Some(NOTICE_EPOCHS + 1)));
    }
    assert_eq!(committee.epoch(0..5), (4, None));
}

#[test]
fn less_than_a_quorum_forces_nothing_whoever_else_signals() {
    let mut committee = Committee::new();
    for _ in 0..2 * NOTICE_EPOCHS {
        committee.signal(7..20, NEXT);
        committee.signal(0..2, Version(u8::MAX));
        assert_eq!(committee.epoch(2..4), (3, None));
    }
}

#[test]
fn versions_come_one_at_a_time() {
    let mut committee = Committee::new();
    for expected in [(3, Some(2)), (4, None), (4, Some(4)), (5, None), (5, None)] {
        committee.signal(0..7, AFTER_NEXT);
        assert_eq!(committee.epoch(0..0), expected);
    }
}

#[test]
fn a_downgrade_in_the_last_epoch_turns_haste_into_the_whole_notice() {
    let mut committee = Committee::new();
    assert_eq!(committee.epoch(0..7), (3, Some(2)));
    committee.signal(0..7, NEXT);
    committee.signal(6..7, Version::THIRD);
    assert_eq!(committee.epoch(0..0), (3, Some(NOTICE_EPOCHS + 1)));
}

#[test]
fn a_quorum_that_falls_silent_calls_the_switch_off_and_the_notice_starts_again() {
    let mut committee = Committee::new();
    for _ in 0..NOTICE_EPOCHS {
        committee.epoch(0..5);
    }
    assert_eq!(committee.epoch(0..4), (3, None));
    assert_eq!(committee.epoch(0..5), (3, Some(2 * NOTICE_EPOCHS + 2)));
}

#[test]
fn a_member_that_leaves_takes_its_signal_and_the_next_committee_must_be_ready_too() {
    let mut committee = Committee::new();
    committee.signal(0..5, NEXT);
    committee.members = ids(1..8);
    assert_eq!(committee.epoch(0..0), (3, None));

    committee.incoming = ids(1..9);
    assert_eq!(committee.epoch(1..6), (3, None), "five are no quorum of eight");
    assert_eq!(
        committee.epoch(1..8),
        (3, Some(NOTICE_EPOCHS + 3)),
        "the newcomer has not signalled"
    );
}

#[test]
fn a_snapshot_keeps_the_count() {
    let mut committee = Committee::new();
    committee.epoch(0..7);
    committee.signal(0..7, NEXT);
    committee.ledger = Ledger::restore(&committee.network, &*committee.snapshot().0).unwrap().0;
    assert_eq!(committee.epoch(0..0), (4, None));
}

#[test]
fn a_restarted_network_keeps_its_version_and_its_new_founders_get_a_new_notice() {
    let mut committee = Committee::new();
    for _ in 0..2 + NOTICE_EPOCHS {
        committee.signal(0..7, AFTER_NEXT);
        committee.signal(5..7, NEXT);
        committee.epoch(0..0);
    }
    assert_eq!(committee.ledger.checkpoint().unwrap().upgrade_at, Some(Epoch(NOTICE_EPOCHS + 3)));
    let (bytes, digest) = committee.snapshot();
    let genesis = Genesis { snapshot: Some(digest), ..committee.network.genesis().clone() };
    committee.ledger = Ledger::inherit(&Network::new(genesis).unwrap(), &*bytes).unwrap();
    committee.signal(0..5, AFTER_NEXT);
    assert_eq!(committee.epoch(0..0), (4, Some(2 * NOTICE_EPOCHS + 3)));
}
