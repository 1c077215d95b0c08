//! Scores from made-up votes, one epoch after another.

use proptest::prelude::*;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{AddressTag, Amount, Reason, RosterRelay, RosterSeat, SecretKey};

use super::*;

/// Relays that claim 1000 Mbps, twelve seats, and the ledger's scorer between them.
struct World {
    authority: Authority,
    scorer: Scorer,
    roster: Roster,
}

impl World {
    /// One relay for each of these tags.
    fn new(tags: &[u8]) -> Self {
        let relay = |(id, &tag)| {
            RosterRelay::new(RelayId([id; 32]), Rate::mbps(1000), AddressTag([tag; 16]))
        };
        let seat = |id| RosterSeat::new(SeatId([id; 32]), Amount(1), Rate::mbps(10_000));
        let (relays, seats) = ((0..).zip(tags).map(relay), (0..12).map(seat));
        let roster = Roster { epoch: Epoch(0), relays: relays.collect(), seats: seats.collect() };
        Self { authority: Authority::default(), scorer: Scorer::default(), roster }
    }

    /// One relay, whose 100 Mbps has been confirmed.
    fn established() -> Self {
        let mut world = Self::new(&[0]);
        world.vote(&[100; 9]);
        world
    }

    fn params(&self) -> Params {
        self.authority.network().params().clone()
    }

    fn begin(&mut self) -> Arc<Draw> {
        self.roster.epoch = self.roster.epoch.next();
        let roster = self.scorer.freeze(&self.params(), self.roster.clone());
        self.scorer.draw(&self.params(), &self.authority.certify(roster.beacon())).unwrap();
        self.scorer.committees().unwrap().clone()
    }

    /// Runs an epoch in which each seat says this, given the relay's place and its own. Every epoch
    /// is also replayed from its rows.
    fn epoch(&mut self, say: impl Fn(usize, usize) -> Option<Report>) -> Scored {
        let (draw, params) = (self.begin(), self.params());
        for (index, relay) in draw.roster().relays.iter().enumerate() {
            for (place, seat) in draw.committee(draw.group_of(relay.id).unwrap()).enumerate() {
                let Some(report) = say(index, place) else { continue };
                let report = Report { relay: relay.id, ..report };
                self.scorer.report(&params, seat, self.roster.epoch, &report).unwrap();
            }
        }
        let scored = self.scorer.settle(&params);
        replay_scores(&params, &draw, &scored.measurements).unwrap();
        scored
    }

    /// The one relay's score in Mbps, when the first seats vote so and the rest are silent.
    fn vote(&mut self, mbps: &[u64]) -> (Option<u64>, Reason) {
        verdict(&self.epoch(|_, place| mbps.get(place).copied().map(report)).measurements[0])
    }

    /// The same when all vote 100, and every one of them says that it audited and found this.
    fn audit(&mut self, mbps: u64) -> (Option<u64>, Reason) {
        let audit_bps = Some(Rate::mbps(mbps));
        verdict(&self.epoch(|_, _| Some(Report { audit_bps, ..report(100) })).measurements[0])
    }
}

fn report(mbps: u64) -> Report {
    Report {
        relay: RelayId([0; 32]),
        bps: Rate::mbps(mbps),
        finding: if mbps == 0 { Finding::Unreachable } else { Finding::Measured },
        audit_bps: None,
        at_ms: 0,
    }
}

fn verdict(row: &Measurement) -> (Option<u64>, Reason) {
    (row.capacity_bps.map(|score| score.0 / 1_000_000), row.reason)
}

#[test]
fn a_newcomer_starts_low_and_a_second_committee_confirms_it() {
    let mut world = World::new(&[0]);
    assert_eq!(world.vote(&[100; 9]), (Some(20), Reason::Starter));
    assert_eq!(world.vote(&[100; 9]), (Some(100), Reason::Majority));
}

#[test]
fn four_friends_raise_nothing_and_one_captured_committee_gains_nothing() {
    let mut world = World::established();
    assert_eq!(world.vote(&[999, 999, 999, 999, 100, 100, 100, 100, 100]).0, Some(100));
    assert_eq!(world.vote(&[999; 9]), (Some(100), Reason::Unconfirmed));
    assert_eq!(world.vote(&[100; 9]).0, Some(100));
}

#[test]
fn without_a_majority_the_score_is_withheld_and_the_confirmed_level_keeps() {
    let mut world = World::established();
    assert_eq!(world.vote(&[100; 4]), (None, Reason::NoQuorum));
    assert_eq!(world.vote(&[0, 0, 0, 0, 0, 100, 100, 100, 100]), (None, Reason::Failed));
    assert_eq!(world.vote(&[100; 5]).0, Some(100));
}

#[test]
fn being_fast_for_five_turns_in_nine_scores_about_the_average() {
    let votes = [100, 100, 100, 100, 100, 30, 30, 30, 30];
    assert_eq!(World::established().vote(&votes), (Some(80), Reason::Uneven));
}

#[test]
fn failing_two_turns_in_nine_is_forgiven_once_and_not_as_a_habit() {
    let mut world = World::established();
    let scores = [(); 4].map(|()| world.vote(&[0, 0, 100, 100, 100, 100, 100, 100, 100]).0);
    assert_eq!(scores, [100, 98, 93, 87].map(Some));
}

#[test]
fn one_liar_and_three_slow_seats_cost_an_honest_relay_nothing() {
    let slow = Report { finding: Finding::SeatLimited, ..report(25) };
    let scored = World::established().epoch(|_, place| match place {
        0 => Some(report(0)),
        1..=3 => Some(slow),
        _ => Some(report(100)),
    });
    assert_eq!(verdict(&scored.measurements[0]).0, Some(100));
}

#[test]
fn identities_that_take_turns_on_one_link_share_it_and_neighbours_keep_their_own() {
    let sum = |say: fn(usize, usize) -> u64| {
        let mut world = World::new(&[7, 7, 7]);
        world.epoch(|relay, place| Some(report(say(relay, place))));
        let scored = world.epoch(|relay, place| Some(report(say(relay, place))));
        scored.scores.values().map(|(score, _)| *score).sum::<Rate>()
    };
    assert!(sum(|relay, place| if place % 3 == relay { 0 } else { 50 }) <= Rate::mbps(100));
    assert_eq!(sum(|_, _| 100), Rate::mbps(300));
}

#[test]
fn one_poor_audit_calls_in_three_auditors_who_may_lower_the_score_and_never_raise_it() {
    let mut world = World::established();
    assert_eq!(world.audit(30).0, Some(100));
    assert_eq!(world.audit(32), (Some(36), Reason::Audited));
    assert_eq!(world.audit(999).0, Some(100));
}

#[test]
fn a_false_audit_is_outvoted_and_the_extra_auditors_go_home() {
    let mut world = World::established();
    assert_eq!([world.audit(0).0, world.audit(100).0], [Some(100); 2]);
    assert_eq!(world.begin().groups()[0].auditors, 1);
}

#[test]
fn turns_are_sized_by_what_was_found_and_not_by_the_claim() {
    assert_eq!(World::new(&[0]).begin().roster().relays[0].expected, Rate::mbps(80));
    let mut world = World::new(&[0]);
    world.vote(&[10; 9]);
    assert_eq!(world.begin().roster().relays[0].expected, Rate::mbps(10));
}

#[test]
fn raised_claims_come_before_big_earners_and_those_before_the_rest() {
    let mut world = World::new(&[0, 1, 2]);
    for _ in 0..2 {
        world.epoch(|_, _| Some(report(100)));
    }
    world.scorer.earned(RelayId([1; 32]), ByteCount(1 << 30));
    world.roster.relays[2].claim = Rate::mbps(2000);
    assert!(world.begin().roster().relays.is_sorted_by(|a, b| a.priority < b.priority));
}

#[test]
fn only_a_drawn_seat_s_first_word_in_the_right_epoch_counts() {
    let mut world = World::new(&[0]);
    let (draw, params) = (world.begin(), world.params());
    let drawn = |seat: &&RosterSeat| draw.place(seat.id, RelayId([0; 32])).is_some();
    let (inside, outside): (Vec<_>, Vec<_>) = draw.roster().seats.iter().partition(drawn);
    let mut say = |seat: &RosterSeat, epoch, mbps| {
        world.scorer.report(&params, seat.id, Epoch(epoch), &report(mbps))
    };
    assert_eq!(say(outside[0], 1, 5), Err(Refusal::NotDrawn));
    assert_eq!(say(inside[0], 2, 5), Err(Refusal::WrongEpoch));
    assert_eq!(say(inside[0], 1, 5), Ok(()));
    assert_eq!(say(inside[0], 1, 6), Ok(()));
    let scored = world.scorer.settle(&params);
    assert_eq!(scored.measurements[0].reports[0].bps, Rate::mbps(5));
}

#[test]
fn a_seat_that_swaps_its_secret_is_slashed_and_one_that_repeats_itself_is_not() {
    let mut world = World::new(&[0]);
    let (network, params) = (world.authority.network().id(), world.params());
    let (key, other) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]));
    let (honest, liar) = (SeatId([0; 32]), SeatId([1; 32]));
    for (liars_key, slashed) in [(&key, vec![]), (&other, vec![liar])] {
        let epoch = world.begin().roster().epoch;
        let secret = |key| Some(TurnSecret::of(network, key, epoch.previous().unwrap()));
        for _ in 0..2 {
            assert_eq!(world.scorer.reveal(honest, epoch, secret(&key)), Ok(()));
            let answer = world.scorer.reveal(liar, epoch, secret(liars_key));
            assert_eq!(answer.is_ok(), slashed.is_empty());
        }
        assert_eq!(world.scorer.settle(&params).slashed, slashed);
    }
}

#[test]
fn a_replay_catches_a_raised_score_and_a_swapped_seat() {
    let mut world = World::new(&[0]);
    let (draw, params) = (world.begin(), world.params());
    let rows = world.scorer.settle(&params).measurements;
    let (mut raised, mut swapped, relay) = (rows.clone(), rows.clone(), rows[0].relay);
    raised[0].capacity_bps = Some(Rate(1));
    swapped[0].committee[0] = SeatId([99; 32]);
    assert_eq!(replay_scores(&params, &draw, &raised), Err(Discrepancy::Score(relay)));
    assert_eq!(replay_scores(&params, &draw, &swapped), Err(Discrepancy::Committee(relay)));
    assert_eq!(replay_scores(&params, &draw, &[]), Err(Discrepancy::Roster));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn whatever_seats_say_no_score_exceeds_what_a_majority_measured(
        claim in prop_oneof![Just(u64::MAX), 0..300u64],
        epochs in prop::collection::vec(prop::collection::vec(
            prop::option::weighted(0.9, prop_oneof![Just(u64::MAX), 0..200u64]), 27), 1..5),
    ) {
        let mut world = World::new(&[0, 1, 1]);
        world.roster.relays.iter_mut().for_each(|relay| relay.claim = Rate(claim));
        for votes in epochs {
            let say = |bps| Report { bps: Rate(bps), audit_bps: Some(Rate(bps)), ..report(1) };
            let scored = world.epoch(|relay, place| votes[9 * relay + place].map(say));
            for row in scored.measurements {
                let Some(score) = row.capacity_bps else { continue };
                prop_assert!(row.reports.iter().filter(|vote| vote.bps >= score).count() >= 5);
                prop_assert!(score <= Rate(claim));
            }
        }
    }
}
