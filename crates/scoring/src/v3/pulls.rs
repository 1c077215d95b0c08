//! A relay's history of long pulls: the rate that it shows, and when the ledger orders more.
//!
//! Pulls are ordered until its figures in the prefix's newest three agree with the sustained rate. So a
//! newcomer gets three, and one pull that disagrees, a liar's or the first after a real change, brings three
//! more, which outvote either it or the old ones.
//! A false rate lasts only if three colluders pull in a row: 1 time in 1,000.
//! Three are also ordered when short probes are much faster or slower than at the time of the pulls,
//! and when the relay carries much more than they showed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AddressTag, Draw, Measurement, Params, PrefixGroup, ProbeStatus, ProberReport, Pull, Rate,
    ScoreHistory, parallel,
};

use super::score::Formula;

/// A majority of those kept.
pub(super) const QUORUM: u8 = ScoreHistory::PULLS as u8 / 2 + 1;
/// Only a prober knows when it has skipped a routine pull, so one is ordered after this many mean
/// intervals without any. By chance that is 1 interval in 55.
const OVERDUE: u64 = 4;

/// What a relay's history calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    /// So many pulls, to settle a doubt about its rate.
    Check(u8),
    /// So many, without which it has no score or one that may be far too low.
    Urgent(u8),
    /// From version 4: so many, though the last ones were for the same reason and changed nothing.
    Retry {
        pulls: u8,
        /// Since the last.
        waited_epochs: u64,
    },
}

/// A version's rule for ordering pulls, with the arguments of [`wanted`].
pub(crate) type WantedPulls = fn(&Params, &ScoreHistory, Rate, Rate, Option<Rate>) -> Wanted;

/// A leaky bucket for each IP prefix, which limits the pulls that the ledger orders there. A pull takes the
/// links of all a prefix's relays, so neither a neighbour nor a new key may have a bucket of its own.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Budgets {
    /// A pull adds `pull_epochs`. Empty buckets are left out.
    levels: BTreeMap<AddressTag, u64>,
}

impl Budgets {
    /// In pulls: a first score, and two changes.
    const DEPTH: u8 = 3 * QUORUM;
    /// Two more rises: one that a bad spell cuts short, and the recovery.
    const URGENT_DEPTH: u8 = Self::DEPTH + 2 * QUORUM;
    /// A bucket leaks at this multiple of the routine rate. That bounds what an erratic relay costs, and
    /// how often a cheat can draw again for colluding probers.
    const LEAK: u64 = 2;

    /// Ends an epoch, given the prefix of each pull that carried anything, or that a relay there stalled.
    pub fn charge(&mut self, params: &Params, pulls: impl Iterator<Item = AddressTag>) {
        self.levels.retain(|_, level| {
            *level = level.saturating_sub(Self::LEAK);
            *level > 0
        });
        let full = params.pull_epochs.saturating_mul(Self::URGENT_DEPTH.into());
        for tag in pulls {
            let level = self.levels.entry(tag).or_default();
            *level = level.saturating_add(params.pull_epochs).min(full);
        }
    }

    /// How many of the wanted pulls may be ordered. Urgent ones may go past the depth, so that a
    /// rate which checks have lowered during a bad spell can rise again at once.
    ///
    /// Retries must not use the budget up while a bad spell lasts. So after two rounds they come one at a time, with
    /// exponential backoff, and leave enough to outvote the spell's pulls once one has succeeded.
    pub fn allow(&self, params: &Params, tag: AddressTag, wanted: Wanted) -> u8 {
        let used = self.levels.get(&tag).map_or(0, |level| level.div_ceil(params.pull_epochs));
        let used = u8::try_from(used).unwrap_or(u8::MAX);
        let (wanted, depth) = match wanted {
            Wanted::Check(pulls) => (pulls, Self::DEPTH),
            Wanted::Urgent(pulls) => (pulls, Self::URGENT_DEPTH),
            Wanted::Retry { pulls, .. } if used < 2 * QUORUM => (pulls, Self::DEPTH),
            Wanted::Retry { waited_epochs, .. } => {
                let backoff = 2u64.saturating_pow(used.saturating_sub(Self::DEPTH).into()) / 2;
                ((waited_epochs >= backoff).into(), Self::URGENT_DEPTH - (QUORUM - 1))
            }
        };
        wanted.min(depth.saturating_sub(used))
    }
}

/// The prefix of each pull that counts against its budget. `is_known_in` says whether the relay with this index in the
/// roster last answered in that prefix.
pub(super) fn charged(
    draw: &Draw,
    rows: &[Measurement],
    is_known_in: impl Fn(usize, AddressTag) -> bool + Sync,
) -> Vec<AddressTag> {
    let counts = parallel::map(draw.groups(), |group| {
        let mut reports = group.members.iter().flat_map(|&index| &rows[index as usize].reports);
        if group.pulls == 0 && reports.all(|report| report.pull_bps.is_none()) {
            return 0;
        }
        let has_pulled = |&(place, prober): &(usize, _)| {
            group.members.iter().zip(draw.members(group)).any(|(&index, relay)| {
                let Some(report) = rows[index as usize].report_by(prober) else { return false };
                // An empty pull took a prober's time too. But a stranger must not spend a prefix's budget.
                let was_ordered = place < relay.pulls.into() && report.pull_bps.is_some();
                report.pull_bps > Some(Rate::ZERO)
                    || was_ordered && is_known_in(index as usize, group.tag)
                    || !relay.newcomer && hides_pull(draw, group, place, report)
            })
        };
        draw.probers(group).filter(has_pulled).count()
    });
    let tags = draw.groups().iter().zip(counts);
    tags.flat_map(|(group, count)| std::iter::repeat_n(group.tag, count)).collect()
}

/// Whether a prober was ordered to make a pull that would fill its own link. It reports no figure for one.
fn hides_pull(draw: &Draw, group: &PrefixGroup, place: usize, report: &ProberReport) -> bool {
    let is_slow = || {
        let link = draw.roster().probers[group.committee[place] as usize].link;
        let known = draw.members(group).filter(|relay| !relay.newcomer);
        known.map(|relay| relay.expected).sum::<Rate>().0 > link.0 / 5 * 4
    };
    group.orders_pull(place)
        && report.bps > Rate::ZERO
        && (report.status == ProbeStatus::ProberLimited || is_slow())
}

/// Adds one epoch's pulls. `probed` is what its short probes found, within the relay's claim.
pub(super) fn record(
    formula: &Formula,
    history: &mut ScoreHistory,
    pulls: Vec<Pull>,
    probed: Rate,
) {
    history.epochs_unpulled = history.epochs_unpulled.saturating_add(1);
    let may_stand_alone = history.pulls.len() + pulls.len() < formula.few_pulls;
    for mut pull in pulls {
        // It has to agree with the committee, and not with its own prober.
        if may_stand_alone && probed > Rate::ZERO {
            pull.probe_bps = probed;
        }
        history.epochs_unpulled = 0;
        history.pulls.insert(0, pull);
    }
    history.pulls.truncate(ScoreHistory::PULLS);
}

/// A history in which this rate is settled.
pub(super) fn settled_at(rate: Rate) -> ScoreHistory {
    let pull = Pull { bps: rate, prefix_bps: rate, probe_bps: rate };
    ScoreHistory {
        pulls: vec![pull; QUORUM.into()],
        in_prefix: vec![rate; QUORUM.into()],
        majority_bps: rate,
        ..ScoreHistory::default()
    }
}

/// The rate that the relay sustains, or zero.
pub(crate) fn sustained(formula: &Formula, history: &ScoreHistory) -> Rate {
    median(formula, history, |pull| pull.bps)
}

/// The highest figure that a majority of the pulls reached, and at least two of them. Until there are
/// three, a pull that reached 4/5 of the short probes is enough.
pub(crate) fn median(
    formula: &Formula,
    history: &ScoreHistory,
    figure: impl Fn(&Pull) -> Rate,
) -> Rate {
    let of_most = majority(history.pulls.iter().map(&figure), history.pulls.len().max(2));
    if history.pulls.len() >= formula.few_pulls {
        return of_most;
    }
    let agreeing = history.pulls.iter().filter(|pull| pull.bps.0 >= pull.probe_bps.0 / 5 * 4);
    agreeing.map(figure).fold(of_most, Rate::max)
}

/// What the relay gave in its prefix's worst pull but `n`. One that has just come there, with a rate from
/// before, counts as having missed pulls until it has been in three.
pub(super) fn nth_worst(history: &ScoreHistory, n: usize) -> Option<Rate> {
    let mut figures = history.in_prefix.clone();
    let least = history.pulls.len().min(QUORUM.into());
    figures.resize(figures.len().max(least), Rate::ZERO);
    figures.sort_unstable();
    figures.get(n).copied()
}

/// The highest figure that more than half of so many members reached.
pub(super) fn majority(figures: impl Iterator<Item = Rate>, members: usize) -> Rate {
    let mut figures: Vec<_> = figures.collect();
    figures.sort_unstable_by(|a, b| b.cmp(a));
    figures.get(members / 2).copied().unwrap_or(Rate::ZERO)
}

/// The lowest rate that a third of the committee found the relay to be no faster than. A prober whose own
/// link was full found only a floor. A third is more than may lie, and too few for colluders to silence.
pub(super) fn upper_bound(row: &Measurement) -> Option<Rate> {
    let measured =
        row.reports_by_place().filter(|report| report.status != ProbeStatus::ProberLimited);
    let mut figures: Vec<_> = measured.map(|report| report.bps).collect();
    figures.sort_unstable();
    figures.get(row.committee.len().saturating_sub(1) / 3).copied()
}

/// The pulls that a relay needs, given its history, its claim, the rate that it has just carried, and the
/// [`upper_bound`] of its last short probes.
pub(crate) fn wanted(
    params: &Params,
    history: &ScoreHistory,
    claim: Rate,
    carried: Rate,
    upper_bound: Option<Rate>,
) -> Wanted {
    let sustained = sustained(&Formula::THIRD, history);
    // Comparing probes with probes keeps a burst allowance from passing for a rise in every epoch.
    let then = median(&Formula::THIRD, history, |pull| pull.probe_bps);
    let now = history.majority_bps.min(claim);
    if sustained == Rate::ZERO || now.0 / 5 * 4 > then.max(sustained).0 {
        return Wanted::Urgent(QUORUM);
    }
    // A distant prober's short probe is over before slow start can show a rise. Users' receipts show it.
    if carried.min(claim).0 / 5 * 4 > sustained.0 {
        return Wanted::Urgent(QUORUM);
    }
    // Pulls ask only for the claim, so they say nothing of a higher one, however small the step.
    // Nor do they say what lies beyond the roster's ceiling, to which they and their probes were then both cut.
    let were_cut = now == claim || then == sustained;
    if were_cut && now.0 / 20 * 19 > then.max(sustained).0 {
        return Wanted::Check(QUORUM);
    }
    // Short probes have lowered the score already, but they read a slow link high. If some failed, the
    // relay is more likely overloaded, and pulls would only make its low score outlast the crowd.
    let is_steady = now > Rate::ZERO && history.failures[0] == 0;
    let fallen = then.min(sustained).min(claim).0 / 4 * 3;
    if is_steady && upper_bound.is_some_and(|bound| now.max(bound).0 < fallen) {
        return Wanted::Check(QUORUM);
    }
    // Honest pulls err on the low side, so one that is higher says more.
    let agreeing = sustained.0 / 5 * 4..=sustained.0.saturating_add(sustained.0 / 8);
    let mut missing = QUORUM;
    for _ in history.in_prefix.iter().take_while(|bps| agreeing.contains(&bps.0)) {
        missing = missing.saturating_sub(1);
    }
    let is_overdue = history.epochs_unpulled / OVERDUE >= params.pull_epochs;
    Wanted::Check(missing.max(is_overdue.into()))
}
