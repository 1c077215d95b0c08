//! A census and the epoch after it, with one breach planted at a time.

use tollgate_checker::{Breach, Entry, Recorder};
use tollgate_protocol::census::*;
use tollgate_protocol::rpc::Request;
use tollgate_protocol::testing::{self, Authority};
use tollgate_protocol::*;

const SCORE: Rate = Rate::mbps(90);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    None,
    DealsOverScore,
    IgnoresCensus,
    InventsRate,
    TakesForgedTally,
    TakesPlainSum,
    CountsVoidCensus,
    ChangesFigureLater,
    DropsFigureLater,
}

#[test]
fn each_breach_of_the_rule_is_caught_and_a_correct_census_passes() {
    use Bug::*;
    assert!(!is_caught(None));
    for bug in [
        DealsOverScore,
        IgnoresCensus,
        InventsRate,
        TakesForgedTally,
        TakesPlainSum,
        CountsVoidCensus,
        ChangesFigureLater,
        DropsFigureLater,
    ] {
        assert!(is_caught(bug), "{bug:?}");
    }
}

/// Each of 8 probers holds 6 places, and gets 1 Mbps at each. One denies it, and one says 50.
fn is_caught(bug: Bug) -> bool {
    let authority = Authority::new(Params::for_epoch_ms(600_000), Vec::new());
    let network = authority.network();
    let recorder = Recorder::in_memory();
    let key = |index| SecretKey::from_seed([index; 32]);
    let relay = key(9).id();
    let epoch = Epoch(3);
    let mut probers =
        Vec::from_iter((0..8).map(|index| RosterProber::new(key(index).id(), Amount(1), SCORE)));
    probers.sort_by_key(|prober| prober.id);
    let roster = Roster {
        epoch,
        relays: vec![RosterRelay::new(relay, SCORE, AddressTag([0; 16]))],
        probers,
    };
    let beacon = authority.certify(roster.beacon());
    let randomness = beacon.signature().randomness();

    let send = |by, findings| {
        let report = Signed::new(network.id(), &key(by), CensusReport { epoch, findings });
        recorder.request(network, &Request::Submit(Transaction::Census(report)));
    };
    for (index, mbps) in (0..).zip([0, 50, 1, 1, 1, 1, 1, 1]) {
        let state = if bug == Bug::CountsVoidCensus && index < 3 {
            SinkState::Full
        } else {
            SinkState::HadRoom
        };
        send(index, Findings::Totals { state, places_bps: vec![(0, mbps * 1_000_000)] });
    }
    let signed_for = if bug == Bug::TakesForgedTally { NetworkId([0; 32]) } else { network.id() };
    let appeal = ProberTally {
        key: Signed::new(network.id(), &key(0), TallyKey { epoch, key: key(20).public() }),
        tally: Signed::new(
            signed_for,
            &key(20),
            Tally { epoch, relay, bytes: Rate::mbps(6).over_ms(16_000) },
        ),
    };
    send(9, Findings::Appeals(vec![appeal]));

    let mut places_bps = vec![1_000_000 + u32::from(bug == Bug::InventsRate); PLACES];
    let friend = roster.prober_place(key(1).id()).expect("it is listed");
    let arc = StakeArc::draw(&roster.probers, randomness)[friend];
    places_bps[arc.places(Offset::of(randomness, relay))].fill(50_000_000);
    for now in [epoch, epoch.next()] {
        let roster = Roster { epoch: now, ..roster.clone() };
        let beacon = authority.certify(roster.beacon());
        recorder.record(Entry::Drawn(Box::new(DrawProof { roster, beacon })));
        let figure_bps = match bug {
            Bug::TakesPlainSum => Some(Rate::mbps(342)),
            Bug::ChangesFigureLater if now > epoch => Some(Rate::mbps(30)),
            Bug::DropsFigureLater if now > epoch => None,
            // 42 × 34/28 × 7/6
            _ => Some(Rate(59_500_000)),
        };
        let score = if bug == Bug::DealsOverScore { Rate::mbps(50) } else { SCORE };
        let status = CensusStatus { in_force: Some(epoch), void: None };
        let census = CensusRecord {
            status,
            figure_bps,
            turnout: None,
            places_bps: std::mem::take(&mut places_bps),
        };
        let dealt_bps =
            if bug == Bug::IgnoresCensus { Some(SCORE) } else { figure_bps.min(Some(SCORE)) };
        let payout = Payout { dealt_bps, ..testing::payout(relay, Some(score), ByteCount::ZERO) };
        recorder.record(Entry::Measurements(
            now,
            vec![Measurement { census, ..testing::measurement(relay, score) }].into(),
        ));
        recorder.record(Entry::Payouts(now, vec![payout].into()));
    }
    let violations = recorder.check(network).expect("it is in memory");
    violations.iter().any(|violation| violation.breach == Breach::Misdealt)
}
