//! From reports to a score.
//!
//! 1. A relay's *sustained rate* is the median of its last five long pulls. There must be two, or one
//!    that agrees with the short probes, and one since it last moved.
//! 2. Its score is the least of that, its claim, and the highest figure that a majority of this
//!    epoch's committee reached in short probes, a missing report being zero. Zero is withheld.
//!    That takes a majority of its places, and one of its probers. The first follows stake. The second
//!    can be had by splitting stake, so it may halve a score, and beyond that only withholds it.
//!    Either has the prefix's next committees narrowed, so that it does not happen again.
//! 3. A short probe that read under half of that has *failed*. Of the last three epochs' failures two
//!    are forgiven, and each further one takes its share of the probes, a 27th, off the score.
//! 4. The scores in one IP prefix add up to no more than long pulls got from all its relays at once.
//!
//! `journal/sustained-scores.md` has the reasons.

use tollgate_protocol::{
    Draw, Measurement, PrefixGroup, ProbeStatus, ProberId, ProberReport, Pull, Rate, Reason,
    RelayId, Roster, RosterRelay, ScoreHistory, parallel,
};

use super::pulls::{self, majority};
use crate::Evidence;

/// A tenth of the probers may lie, which is 2.7 of the 27 probes in three epochs.
const FORGIVEN_FAILURES: u64 = 2;

/// The steps in which other versions differ.
pub(crate) struct Formula {
    /// While a relay has fewer pulls than this, one can set its rate. At a launch, probers have no room for three of each.
    pub few_pulls: usize,
    /// The most that is remembered of the short probe before a pull, given the relay's claim.
    pub probe_limit: fn(Rate) -> Rate,
    /// The reason to give, if a relay is barred or has no committee.
    pub why_unprobed: fn(&RosterRelay) -> Reason,
    /// The reason to give in an epoch that ended before its beacon came.
    pub why_undrawn: fn(&RosterRelay) -> Reason,
    /// How many probes come off the score, given how many failed in three epochs.
    pub charged_failures: fn(u64) -> u64,
    /// Whether the most that a relay has carried is remembered until its next pull. One is then made after a crowd has left.
    pub keeps_carried: bool,
    /// Whether every rise of a sustained rate brings [scrutiny](super::scrutiny), even before a prefix's first routine pull.
    pub doubts_rises: bool,
}

impl Formula {
    pub const THIRD: Self = Self {
        few_pulls: pulls::QUORUM as usize,
        // The pull asked for no more than the claim, so a higher claim must look like a rise too.
        probe_limit: |claim| claim,
        why_unprobed: |relay| {
            if relay.claim == Rate::ZERO { Reason::NoQuorum } else { why_unprobed(relay) }
        },
        why_undrawn: why_unprobed,
        charged_failures: |failures| failures.saturating_sub(FORGIVEN_FAILURES),
        keeps_carried: false,
        doubts_rises: false,
    };
}

/// Every relay's row and new history, in the roster's order. `evidence` is given a relay's place in
/// the roster, and its group.
pub(super) fn epoch(
    formula: &Formula,
    draw: &Draw,
    evidence: impl Fn(usize, &PrefixGroup) -> Evidence + Sync,
    before: impl Fn(RelayId) -> ScoreHistory + Sync,
) -> Vec<(Measurement, ScoreHistory)> {
    let by_group = parallel::map(draw.groups(), |group| {
        let committee: Vec<_> = draw.committee(group).collect();
        let mut rows = Vec::with_capacity(group.members.len());
        for (&place, relay) in group.members.iter().zip(draw.members(group)) {
            let Evidence { reports, tickets, .. } = evidence(place as usize, group);
            let row = unscored(formula, relay, (formula.why_unprobed)(relay), before(relay.id));
            rows.push(Measurement { committee: committee.clone(), reports, tickets, ..row });
        }
        let prefix_pulls = prefix_pulls(draw.probers(group).map(|(_, prober)| prober), &rows);
        let mut results = Vec::with_capacity(rows.len());
        for (row, relay) in rows.into_iter().zip(draw.members(group)) {
            results.push(score(formula, row, relay, &prefix_pulls));
        }
        share_link(formula, &mut results);
        results
    });
    let mut by_place = vec![None; draw.roster().relays.len()];
    for (group, results) in draw.groups().iter().zip(by_group) {
        for (&place, result) in group.members.iter().zip(results) {
            by_place[place as usize] = Some(result);
        }
    }
    by_place.into_iter().map(|result| result.expect("every relay is in a group")).collect()
}

/// The rows of an epoch that ended before its beacon came.
pub(super) fn undrawn(
    formula: &Formula,
    roster: &Roster,
    before: impl Fn(RelayId) -> ScoreHistory,
) -> Vec<(Measurement, ScoreHistory)> {
    let verdict = |relay: &RosterRelay| {
        let reason = (formula.why_undrawn)(relay);
        (unscored(formula, relay, reason, before(relay.id)), before(relay.id))
    };
    roster.relays.iter().map(verdict).collect()
}

pub(crate) fn why_unprobed(relay: &RosterRelay) -> Reason {
    if relay.barred { Reason::OpenProbeChannels } else { Reason::NoCommittee }
}

fn unscored(
    formula: &Formula,
    relay: &RosterRelay,
    reason: Reason,
    before: ScoreHistory,
) -> Measurement {
    Measurement {
        relay: relay.id,
        committee: Vec::new(),
        reports: Vec::new(),
        tickets: Vec::new(),
        sustained_bps: pulls::sustained(formula, &before),
        capacity_bps: None,
        reason,
        claim_bps: relay.claim,
        before,
        open_probe_channels: Vec::new(),
        census: Default::default(),
    }
}

/// What each prober pulled from all the relays of a group together.
fn prefix_pulls(
    probers: impl Iterator<Item = ProberId>,
    rows: &[Measurement],
) -> Vec<(ProberId, Rate)> {
    let total = |prober: ProberId| {
        let reports =
            rows.iter().flat_map(|row| &row.reports).filter(|report| report.prober == prober);
        reports.filter_map(|report| report.pull_bps).reduce(Rate::saturating_add)
    };
    probers.filter_map(|prober| Some((prober, total(prober)?))).collect()
}

/// Steps 1 to 3.
fn score(
    formula: &Formula,
    mut row: Measurement,
    relay: &RosterRelay,
    prefix_pulls: &[(ProberId, Rate)],
) -> (Measurement, ScoreHistory) {
    let mut history = row.before.clone();
    note_prefix_pulls(&mut history, &row, relay, prefix_pulls);
    let places = row.committee.len();
    if places == 0 || relay.barred {
        return (row, history);
    }
    // No honest prober reports a higher figure.
    let ceiling = relay.ceiling();
    let new_pulls = prefix_pulls.iter().filter_map(|&(prober, prefix_bps)| {
        let report = row.report_by(prober)?;
        let bps = report.pull_bps?.min(ceiling);
        let mut probe_bps = report.bps.min(ceiling);
        // A rise that this pull refutes must not be tried again, even if its own probe read less. But
        // the end of a fall must look like a rise.
        if bps.0 >= row.sustained_bps.0 / 5 * 4 {
            probe_bps = probe_bps.max(row.before.majority_bps);
        }
        Some(Pull {
            bps,
            prefix_bps,
            probe_bps: probe_bps.min((formula.probe_limit)(row.claim_bps)),
        })
    });
    history.majority_bps =
        majority(row.reports_by_place().map(|report| report.bps), places).min(ceiling);
    let probed = history.majority_bps.min(row.claim_bps);
    pulls::record(formula, &mut history, new_pulls.collect(), probed);
    row.sustained_bps = pulls::sustained(formula, &history);

    let figure = row.sustained_bps.min(probed);
    // What a relay sustained in another prefix says nothing of its link here.
    let is_untried = relay.newcomer && history.epochs_unpulled > 0;
    if figure == Rate::ZERO || is_untried {
        row.reason = why_withheld(&row, &history);
        return (row, history);
    }
    let of_probers = majority_by_number(&row);
    if of_probers.0 < figure.0.div_ceil(2) {
        row.reason = Reason::NoQuorum;
        return (row, history);
    }
    let figure = figure.min(of_probers);
    let is_bursty = history.majority_bps.0 / 2 > row.sustained_bps.0;
    row.reason = if is_bursty { Reason::Burst } else { Reason::Sustained };
    if row.sustained_bps.0 >= row.claim_bps.0 / 20 * 19 {
        row.reason = Reason::Claim;
    }
    row.capacity_bps = Some(row.sustained_bps.min(row.claim_bps));
    lower(&mut row, figure, Reason::Majority);

    // A prober whose own link was full saw nothing wrong.
    let failed = |report: &&ProberReport| {
        report.bps.0 < figure.0 / 2 && report.status != ProbeStatus::ProberLimited
    };
    let failures = u8::try_from(row.reports_by_place().filter(failed).count()).unwrap_or(u8::MAX);
    let [last, earlier] = history.failures;
    history.failures = [failures, last];
    let failed = [failures, last, earlier].map(u64::from).iter().sum::<u64>();
    let probes = 3 * places as u64;
    let good = probes.saturating_sub((formula.charged_failures)(failed));
    lower(&mut row, figure.part(Rate(good), Rate(probes)), Reason::Unreliable);
    (row, history)
}

/// Keeps [`ScoreHistory::in_prefix`], whose figures are of the same pulls for all the relays of a prefix.
fn note_prefix_pulls(
    history: &mut ScoreHistory,
    row: &Measurement,
    relay: &RosterRelay,
    prefix_pulls: &[(ProberId, Rate)],
) {
    if row.committee.is_empty() {
        return;
    }
    // It may have been away while this prefix was pulled.
    if relay.newcomer {
        history.in_prefix.clear();
    }
    for (prober, _) in prefix_pulls {
        let report = row.reports.iter().find(|report| report.prober == *prober && !relay.barred);
        let bps = match report {
            Some(&ProberReport { pull_bps: Some(bps), .. }) => bps.min(relay.ceiling()),
            // It was there, but the prober's own link was too full to give a figure.
            Some(report) if report.bps > Rate::ZERO => continue,
            _ => Rate::ZERO,
        };
        history.in_prefix.insert(0, bps);
    }
    history.in_prefix.truncate(ScoreHistory::PULLS);
}

fn majority_by_number(row: &Measurement) -> Rate {
    majority(row.reports.iter().map(|report| report.bps), row.probers())
}

/// Whether most probers found over a twentieth less than most places would have scored.
pub(super) fn is_held_down_by_number(row: &Measurement) -> bool {
    let of_places = majority(row.reports_by_place().map(|report| report.bps), row.committee.len());
    let figure = of_places.min(row.sustained_bps).min(row.claim_bps);
    majority_by_number(row).0 < figure.0 - figure.0 / 20
}

/// Whether most places found under half of what most probers did. Less than that may be noise.
pub(super) fn is_held_down_by_places(row: &Measurement) -> bool {
    let of_places = majority(row.reports_by_place().map(|report| report.bps), row.committee.len());
    of_places.0 < majority_by_number(row).0 / 2
}

fn why_withheld(row: &Measurement, history: &ScoreHistory) -> Reason {
    if row.reports_by_place().count() <= row.committee.len() / 2 {
        Reason::NoQuorum
    } else if history.majority_bps == Rate::ZERO {
        Reason::Failed
    } else {
        Reason::NoPulls
    }
}

/// Step 4. Without it, identities on one link could each be fast in different pulls, or take turns to
/// be offline for them.
///
/// The link goes first to what each relay gave in the worst of the prefix's last five pulls, then in its second
/// worst, and so on. The worst figures of the same pulls always fit. So the excess is taken from those that were
/// fast or present in turns, and not from a steady neighbour.
fn share_link(formula: &Formula, group: &mut [(Measurement, ScoreHistory)]) {
    let scored = group.iter().filter(|(row, _)| row.capacity_bps.is_some());
    let link =
        scored.map(|(_, history)| pulls::median(formula, history, |pull| pull.prefix_bps)).max();
    let mut left = u128::from(link.unwrap_or_default().0);
    let mut shares = vec![0; group.len()];
    for rank in 0..=ScoreHistory::PULLS {
        let mut wanted = Vec::with_capacity(group.len());
        for ((row, history), share) in group.iter().zip(&shares) {
            let score = row.capacity_bps.unwrap_or_default();
            let reached = pulls::nth_worst(history, rank).map_or(score, |pull| pull.min(score));
            wanted.push(u128::from(reached.0) - share);
        }
        let sum: u128 = wanted.iter().sum();
        let given = sum.min(left);
        for (share, wanted) in shares.iter_mut().zip(wanted) {
            *share += (wanted * given).checked_div(sum).unwrap_or(0);
        }
        left -= given;
    }
    for ((row, _), share) in group.iter_mut().zip(shares) {
        lower(row, Rate(u64::try_from(share).unwrap_or(u64::MAX)), Reason::SharedLink);
    }
}

/// Holds a score to a ceiling. A cut of under a twentieth is noise, and not given as the reason.
fn lower(row: &mut Measurement, ceiling: Rate, reason: Reason) {
    let Some(score) = row.capacity_bps.filter(|&score| score > ceiling) else { return };
    if score.0 - ceiling.0 > score.0 / 20 {
        row.reason = reason;
    }
    row.capacity_bps = Some(ceiling).filter(|&ceiling| ceiling > Rate::ZERO);
}
