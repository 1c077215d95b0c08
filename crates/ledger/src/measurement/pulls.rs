//! A relay's history of long pulls: the rate that it shows, and when the ledger orders more.
//!
//! Pulls are ordered until the newest three agree with the sustained rate. So a newcomer gets three, and
//! one pull that disagrees, a liar's or the first after a real change, brings three more, which outvote
//! either it or the old ones. A false rate lasts only if three colluders pull in a row: 1 time in 1,000.
//! Three are also ordered when short probes are much faster or slower than at the time of the pulls.

use tollgate_protocol::{Params, Pull, Rate, Track};

use super::score::majority;

/// A majority of those kept.
const QUORUM: usize = Track::PULLS / 2 + 1;
/// The depth of the leaky bucket, in pulls: a first score, and two changes.
const MAX_BURST: u64 = 3 * QUORUM as u64;
/// The bucket leaks at this multiple of the routine rate. That bounds what an erratic relay costs, and
/// how often a cheat can draw again for colluding probers.
const LEAK: u64 = 2;

/// Only a prober knows when it has skipped a routine pull, so one is ordered after this many mean
/// intervals without any. By chance that is 1 interval in 55.
const OVERDUE: u64 = 4;

/// Adds one epoch's pulls.
pub(super) fn record(params: &Params, track: &mut Track, pulls: impl Iterator<Item = Pull>) {
    track.pull_debt = track.pull_debt.saturating_sub(LEAK);
    track.epochs_unpulled = track.epochs_unpulled.saturating_add(1);
    for pull in pulls {
        track.epochs_unpulled = 0;
        track.pulls.insert(0, pull);
        // One that got nothing cost nothing, and a relay that was down must not wait to be measured.
        if pull.bps > Rate::ZERO {
            track.pull_debt = track.pull_debt.saturating_add(params.pull_epochs);
        }
    }
    track.pulls.truncate(Track::PULLS);
}

/// A history in which this rate is settled.
pub(super) fn settled_at(rate: Rate) -> Track {
    let pull = Pull { bps: rate, prefix_bps: rate, probe_bps: rate };
    Track { pulls: vec![pull; QUORUM], majority_bps: rate, ..Track::default() }
}

/// The rate that the relay sustains, or zero.
pub(super) fn sustained(track: &Track) -> Rate {
    median(track, |pull| pull.bps)
}

/// The highest figure that a majority of the pulls reached, and at least two of them.
pub(super) fn median(track: &Track, figure: impl Fn(&Pull) -> Rate) -> Rate {
    majority(track.pulls.iter().map(figure), track.pulls.len().max(2))
}

/// How many pulls to order of a relay with this history and this claim.
pub(super) fn wanted(params: &Params, track: &Track, claim: Rate) -> u8 {
    let sustained = sustained(track);
    // Honest pulls err on the low side, so one that is higher says more.
    let agreeing = sustained.0 / 5 * 4..=sustained.0.saturating_add(sustained.0 / 8);
    let agrees = |pull: &&Pull| sustained > Rate::ZERO && agreeing.contains(&pull.bps.0);
    let agreed = track.pulls.iter().take(QUORUM).take_while(agrees).count();
    // Comparing probes with probes keeps a burst allowance from passing for a rise in every epoch.
    let then = median(track, |pull| pull.probe_bps);
    let now = track.majority_bps.min(claim);
    let has_risen = now.0 / 5 * 4 > then.max(sustained).0;
    let allowed = MAX_BURST.saturating_sub(track.pull_debt.div_ceil(params.pull_epochs));
    // Short probes have lowered the score already, if roughly. Pulls follow only if they can follow back.
    let has_fallen = now > Rate::ZERO
        && now.0 < then.min(sustained).min(claim).0 / 4 * 3
        && allowed >= 2 * QUORUM as u64;
    let is_overdue = track.epochs_unpulled / OVERDUE >= params.pull_epochs;
    let wanted =
        if has_risen || has_fallen { QUORUM } else { (QUORUM - agreed).max(is_overdue.into()) };
    u8::try_from(allowed.min(wanted as u64)).expect("it is at most the quorum")
}
