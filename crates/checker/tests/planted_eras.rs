//! Eras with one fault planted at a time. The checker sees only what passes over its route.

use tollgate_checker::{Breach, Recorder};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    None,
    KeepsKey,
    KeepsMint,
    TwoSuccessors,
    RewritesEpoch,
    SignsAfterItsEnd,
    NeverRotates,
}

fn tip(height: u64, epoch: u64) -> Checkpoint {
    Checkpoint {
        height,
        time: Timestamp(height),
        epoch: Epoch(epoch),
        epoch_ends: Timestamp(height + 1),
        settled: None,
        outcomes: Digest::ZERO,
        version: Version::SECOND,
        upgrade_at: None,
    }
}

/// Era 0 settles one epoch, and ends at block 255.
fn breaches(bug: Bug) -> Vec<Breach> {
    let validators = Authority::default();
    let network = validators.network();
    let recorder = Recorder::in_memory();
    let hear = |response| recorder.reply(network, Timestamp(0), &Request::Tip, &Ok(response));
    let summary = EpochSummary {
        epoch: Epoch(0),
        start_ms: Timestamp(0),
        end_ms: Timestamp(network.params().epoch_ms),
        previous: Digest::ZERO,
        payouts: Digest::ZERO,
        probes: Digest::ZERO,
        supply: Supply { staked: network.genesis().issued(), ..Supply::default() },
        version: Version::SECOND,
    };
    hear(Response::Epoch(validators.certify(summary.clone())));
    let root = if bug == Bug::RewritesEpoch { Digest::ZERO } else { summary.root() };
    let epochs_root = Boundary::epochs_tree(&[root]).root();
    let start = Boundary { height: 255, unsettled: Epoch(1), epochs_root, ..Boundary::ORIGIN };
    let mut next = validators.next_era(start);
    match bug {
        Bug::KeepsKey => next.era.key = network.genesis().key,
        Bug::KeepsMint => next.era.mint[3] = network.genesis().mint[3],
        _ => {}
    }
    next.certificate = Some(validators.certify(next.era.clone()).signature());
    hear(Response::Eras(vec![next]));
    let retired = validators.begin_era(start);
    let mut rival = retired.next_era(Boundary { time: Timestamp(1), ..start });
    // One that is not proven is only a liar's word.
    rival.certificate = rival.certificate.filter(|_| bug == Bug::TwoSuccessors);
    hear(Response::Eras(vec![rival]));
    let last = if bug == Bug::SignsAfterItsEnd { 256 } else { 255 };
    hear(Response::Tip(retired.certify(tip(last, 1))));
    let eras = if bug == Bug::NeverRotates { 3 } else { 1 };
    hear(Response::Tip(validators.certify(tip(1 << 20, eras * network.params().era_epochs()))));

    let violations = recorder.check(network).expect("it is in memory");
    let breaches = violations.iter().map(|violation| violation.breach);
    // The record has no tables.
    breaches.filter(|breach| *breach != Breach::Unproven).collect()
}

#[test]
fn a_sound_change_of_era_breaks_nothing() {
    assert_eq!(breaches(Bug::None), []);
}

#[test]
fn an_era_with_two_successors_or_with_other_epochs_than_were_certified_is_a_fork() {
    assert_eq!(breaches(Bug::TwoSuccessors), [Breach::ForkedEra]);
    assert_eq!(breaches(Bug::RewritesEpoch), [Breach::ForkedEra]);
}

#[test]
fn a_key_that_is_kept_or_signs_after_its_era_or_is_never_retired_is_stale() {
    for bug in [Bug::KeepsKey, Bug::KeepsMint, Bug::SignsAfterItsEnd, Bug::NeverRotates] {
        assert_eq!(breaches(bug), [Breach::StaleKey]);
    }
}
