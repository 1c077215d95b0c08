//! Version 4's rule, which differs from version 3's in its roster, in the pulls that it orders, and in what failed probes cost.
//!
//! To change a part, define it here in place of its `use`, and leave `v3` alone.
//!
//! - **The formula** is [`FORMULA`], the roster is [`plan`], and dealing weights are `census`.
//! - **The history** can be any type. Snapshots store it behind its version, and [`upgrade`] converts the last one.
//!   Rows publish only its [`ScoreHistory`](tollgate_protocol::ScoreHistory), whose encoding is fixed. An auditor
//!   rebuilds the rest by running `settle`, but after pruned epochs has only what `History::shown_by` reads from rows.
//! - **The evidence** can gain fields in [`Evidence`](crate::Evidence). Only what rows publish can be audited.
//!
//! `journal/scoring-crate.md` has the reasons.

use tollgate_protocol::{Params, Pull, Rate, Roster, ScoreHistory};

use crate::v3;
use crate::v3::pulls::{self, Wanted};
use crate::v3::score::Formula;
pub(crate) use crate::v3::{History, census};

pub(crate) const FORMULA: Formula = Formula {
    // Version 3 tells a relay that claims 0 to close probers' channels.
    why_undrawn: Formula::THIRD.why_unprobed,
    charged_failures,
    keeps_carried: true,
    doubts_rises: true,
    ..Formula::THIRD
};

/// Version 3's charge from 6 failures on, and less below that.
///
/// A tenth of the stake can call 2.7 of 27 probes failed on average, and 3 or 4 in two spells of five. Charging for
/// those took 3.7% off an honest relay's score.
fn charged_failures(failures: u64) -> u64 {
    (Formula::THIRD.charged_failures)(failures).min(2 * failures.saturating_sub(4))
}

/// The history at the switch from version 3.
pub(crate) fn upgrade(old: &v3::History) -> History {
    old.clone()
}

/// Adds what earlier epochs found to a roster.
pub(crate) fn plan(history: &History, params: &Params, roster: Roster) -> Roster {
    let mut roster = history.plan_by(wanted, params, roster);
    // A slow prober leads a team instead.
    roster.pass_over_nobody(params);
    roster
}

/// The pulls that version 3 orders, but so that a score can come back after a bad spell.
///
/// - A rise that the newest pull has shown may use all of the budget.
/// - Pulls that repeat an urgent round, with no news since, are [retries](Wanted::Retry).
///
/// A crowd can spoil pulls and spare the short probes before them, and such a relay looks like one with a burst
/// allowance. Its pulls are all of one time, though. So it is pulled again later, until all the kept pulls agree.
fn wanted(
    params: &Params,
    history: &ScoreHistory,
    claim: Rate,
    carried: Rate,
    upper_bound: Option<Rate>,
) -> Wanted {
    /// For the crowd to pass.
    const WAIT_EPOCHS: u64 = 2;
    let sustained = pulls::sustained(&Formula::THIRD, history);
    let is_faster = |rate: Rate| rate.0 / 9 * 8 > sustained.0;
    let agreeing = history.pulls.iter().filter(|pull| !is_faster(pull.bps)).count();
    let probed = history.majority_bps.min(claim);
    let is_in_doubt = is_faster(probed) && agreeing < ScoreHistory::PULLS;
    let is_calm = history.failures[0] == 0 && history.epochs_unpulled >= WAIT_EPOCHS;
    let probed_then = pulls::median(&Formula::THIRD, history, |pull| pull.probe_bps);
    let is_news = history.pulls.is_empty()
        || sustained > Rate::ZERO && probed.0 / 5 * 4 > probed_then.max(sustained).0;
    let has_risen = |newest: &Pull| is_faster(newest.bps) && newest.bps.0 >= probed.0 / 5 * 4;
    let is_rising =
        history.pulls.first().is_some_and(has_risen) && is_faster(probed.max(carried.min(claim)));
    let retry = |pulls| Wanted::Retry { pulls, waited_epochs: history.epochs_unpulled };
    match pulls::wanted(params, history, claim, carried, upper_bound) {
        Wanted::Check(0) if is_in_doubt && is_calm => retry(1),
        Wanted::Check(pulls) | Wanted::Urgent(pulls) if is_rising => Wanted::Urgent(pulls),
        Wanted::Urgent(pulls) if !is_news => retry(pulls),
        wanted => wanted,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lying_tenths_usual_failures_cost_nothing_and_six_cost_as_much_as_before() {
        let charges = |formula: Formula| [0, 3, 4, 5, 6, 12].map(formula.charged_failures);
        assert_eq!(charges(Formula::THIRD), [0, 1, 2, 3, 4, 10]);
        assert_eq!(charges(FORMULA), [0, 0, 0, 2, 4, 10]);
    }
}
