//! Promise 4: a published score was reached by a majority of the whole committee that was drawn, in
//! figures that those probers really signed, and is within the claim. Most of the relay's last five long
//! pulls must have reached it too, as their probers signed them, or one of its first two that agreed with
//! the short probes.

use std::collections::{BTreeSet, HashMap};

use tollgate_protocol::{
    Draw, Epoch, Measurement, Network, Params, Payout, ProberId, Rate, RosterProber,
};

use super::Violations;
use crate::Breach;
use crate::history::{EpochHistory, History};

pub(super) fn check(history: &History, network: &Network, violations: &mut Violations) {
    let mut scores = HashMap::new();
    let mut found = HashMap::new();
    for (&epoch, settlement) in &history.epochs {
        let draw = settlement.draws.first().and_then(|draw| draw.clone().verify(network).ok());
        for row in settlement.measurements.iter().flatten() {
            scores.insert((epoch, row.relay), row.capacity_bps);
            if history.elsewhere.contains(&row.relay) {
                continue;
            }
            if let Some(draw) = &draw {
                check_committee(epoch, row, draw, network.params(), violations);
            }
            check_majority(epoch, row, settlement, network.params(), violations);
            let pulls = found.entry(row.relay).or_default();
            check_pulls(epoch, row, draw.as_ref(), settlement, pulls, network, violations);
        }
    }
    let newest = history
        .epochs
        .iter()
        .rfind(|(_, heard)| !heard.summaries.is_empty())
        .map(|(&epoch, _)| epoch);
    for (summary, rows) in history.paid_epochs() {
        let epoch = summary.epoch;
        // The ledger runs on while the record is checked, so its newest epoch may be half read.
        let half_read = history.epochs[&epoch].measurements.is_none() && Some(epoch) == newest;
        for &Payout { relay, capacity_bps, measured_epoch, .. } in rows {
            let measured = if measured_epoch == Some(epoch) {
                scores.get(&(epoch, relay)).copied().flatten()
            } else {
                None
            };
            if capacity_bps > measured && !half_read {
                let detail = format_args!("epoch {epoch}: no committee gave {relay:.12} its score");
                violations.add(Breach::ScoreWithoutMajority, detail);
            }
        }
    }
}

fn drawn(row: &Measurement, draw: &Draw) -> Vec<ProberId> {
    draw.group_of(row.relay).into_iter().flat_map(|group| draw.committee(group)).collect()
}

fn check_committee(
    epoch: Epoch,
    row: &Measurement,
    draw: &Draw,
    params: &Params,
    violations: &mut Violations,
) {
    let relay = row.relay;
    let mut drawn = drawn(row, draw);
    let mut shown = row.committee.clone();
    drawn.sort_unstable();
    shown.sort_unstable();
    if row.capacity_bps.is_some() && drawn != shown {
        let detail = format_args!("epoch {epoch}: {relay:.12}'s committee is not the one drawn");
        violations.add(Breach::ScoreWithoutMajority, detail);
    }
    // Narrowing takes places from a contested prefix's committee, and gives none to those who stay.
    let probers = draw.roster().bonded_probers();
    let mut prefix = draw.group_of(relay).into_iter().flat_map(|group| draw.members(group));
    let places = if prefix.any(|relay| relay.contested) {
        probers.len().min(params.committee_size as usize)
    } else {
        row.committee.len()
    };
    if row.capacity_bps.is_some() && !follows_stake(&row.committee, places, probers) {
        let detail = format_args!("epoch {epoch}: a prober holds too many of {relay:.12}'s places");
        violations.add(Breach::ScoreWithoutMajority, detail);
    }
}

/// Whether nobody holds more places than its share of the eligible stake, rounded up. The draw is replayed
/// by the code under test, so this is what keeps a few probers from passing for a whole committee.
fn follows_stake(committee: &[ProberId], places: usize, probers: &[RosterProber]) -> bool {
    let mut stakes = Vec::from_iter(probers.iter().map(|prober| u128::from(prober.stake.0)));
    stakes.sort_unstable();
    // Two thirds of the stake are always eligible, and as many probers as there are places.
    let smallest: u128 = stakes.iter().take(places).sum();
    let least_eligible = smallest.max(stakes.iter().sum::<u128>() * 2 / 3);
    committee.iter().all(|&holder| {
        let held = committee.iter().filter(|&&other| other == holder).count() as u128;
        let prober = probers.iter().find(|prober| prober.id == holder);
        let stake = prober.map_or(0, |prober| u128::from(prober.stake.0));
        (held - 1) * least_eligible < stake * places as u128
    })
}

fn check_majority(
    epoch: Epoch,
    row: &Measurement,
    record: &EpochHistory,
    params: &Params,
    violations: &mut Violations,
) {
    let Some(score) = row.capacity_bps else { return };
    let committee: BTreeSet<_> = row.committee.iter().collect();
    let signed = |prober| {
        record.reported.get(&(row.relay, prober)).is_some_and(|signed| signed.bps >= score)
    };
    let agree: BTreeSet<_> = (row.reports.iter())
        .filter(|report| {
            report.bps >= score && committee.contains(&report.prober) && signed(report.prober)
        })
        .map(|report| report.prober)
        .collect();
    // A small network has small committees, but never one that is a minority of a whole one.
    let is_whole = 2 * row.committee.len() > params.committee_size as usize;
    // A prober may hold several places. Most places and most probers must both agree.
    let places = row.committee.iter().filter(|prober| agree.contains(prober)).count();
    if 2 * places <= row.committee.len() || 2 * agree.len() <= committee.len() || !is_whole {
        let relay = row.relay;
        let agree = agree.len();
        let probers = committee.len();
        let detail = format_args!(
            "epoch {epoch}: {agree} of {probers} probers signed for {relay:.12}'s score of {score}"
        );
        violations.add(Breach::ScoreWithoutMajority, detail);
    }
}

/// `pulls` is what the relay's long pulls read, newest first, as far as the record goes back, and
/// whether each agreed with its epoch's short probes. Each prober that was drawn adds one at most.
fn check_pulls(
    epoch: Epoch,
    row: &Measurement,
    draw: Option<&Draw>,
    record: &EpochHistory,
    pulls: &mut Vec<(Rate, bool)>,
    network: &Network,
    violations: &mut Violations,
) {
    const KEPT: usize = 5;
    let relay = row.relay;
    let mut uncounted =
        BTreeSet::from_iter(draw.map_or(row.committee.clone(), |draw| drawn(row, draw)));
    for report in row.reports.iter().filter(|report| uncounted.remove(&report.prober)) {
        let Some(pull) = report.pull_bps else { continue };
        let signed = record.reported.get(&(relay, report.prober));
        // A lost host takes its probers' reports with it, so this is of a kind that needs the whole record.
        if signed.is_none() {
            let detail = format_args!("epoch {epoch}: nobody signed {relay:.12}'s pull of {pull}");
            violations.add(Breach::ScoreWithoutMajority, detail);
        }
        let pull = signed.map_or(pull, |signed| signed.pull_bps.min(pull));
        let faster =
            row.reports_by_place().filter(|other| other.bps.min(row.claim_bps).0 / 5 * 4 > pull.0);
        pulls.insert(0, (pull, 2 * faster.count() <= row.committee.len()));
    }
    pulls.truncate(KEPT);
    let Some(score) = row.capacity_bps else { return };
    // A snapshot may hold pulls that were made before the record began.
    let is_known = network.genesis().snapshot.is_none() || pulls.len() == KEPT;
    let mut reached = pulls.iter().filter(|(pull, _)| *pull >= score);
    let is_confirmed = reached.clone().count() > pulls.len().max(2) / 2
        || pulls.len() < 3 && reached.any(|&(_, agrees)| agrees);
    if score > row.claim_bps || is_known && !is_confirmed {
        let claim = row.claim_bps;
        let detail = format_args!(
            "epoch {epoch}: {relay:.12} scored {score}, with {claim} claimed and pulls of {pulls:?}"
        );
        violations.add(Breach::UnconfirmedScore, detail);
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Amount;

    use super::*;

    #[test]
    fn only_stake_lets_a_prober_hold_several_places() {
        let is_lawful = |first_stake, holders: [u8; 9]| {
            let stake = |id| Amount(if id == 0 { first_stake } else { 1 });
            let prober = |id| RosterProber::new(ProberId([id; 32]), stake(id), Rate::mbps(100));
            follows_stake(
                &holders.map(|id| ProberId([id; 32])),
                9,
                &Vec::from_iter((0..9).map(prober)),
            )
        };
        assert!(is_lawful(1, [0, 1, 2, 3, 4, 5, 6, 7, 8]));
        assert!(!is_lawful(1, [0, 0, 2, 3, 4, 5, 6, 7, 8]));
        assert!(is_lawful(8, [0, 0, 0, 0, 0, 5, 6, 7, 8]));
        assert!(!is_lawful(8, [0, 0, 0, 0, 0, 0, 6, 7, 8]));
    }
}
