//! Promise 4: a published score was reached by a majority of a whole committee, in figures that
//! those seats really signed, and pay stays under the caps that the scores give.

use std::collections::{BTreeSet, HashMap};

use tollgate_protocol::{Epoch, Measurement, Params, Payout, RelayId};

use super::Findings;
use crate::Breach;
use crate::history::{History, Settlement};

pub(super) fn check(history: &History, params: &Params, findings: &mut Findings) {
    let mut scores = HashMap::new();
    for (&epoch, settlement) in &history.epochs {
        for row in settlement.measurements.iter().flatten() {
            check_majority(epoch, row, settlement, params, findings);
            scores.insert((epoch, row.relay), row.capacity_bps);
        }
    }
    let newest = history.epochs.iter().rfind(|(_, it)| !it.summaries.is_empty()).map(|it| *it.0);
    // In bits times milliseconds a second, so that nothing is rounded.
    let mut caps = HashMap::<RelayId, u128>::new();
    for (summary, rows) in history.paid_epochs() {
        let (epoch, length_ms) = (summary.epoch, summary.end_ms.ms_since(summary.start_ms));
        // The ledger runs on while the record is checked, so its newest epoch may be half read.
        let half_read = history.epochs[&epoch].measurements.is_none() && Some(epoch) == newest;
        for &Payout { relay, capacity_bps, measured_epoch, paid_bytes, .. } in rows {
            let live = |it: &Epoch| *it == epoch;
            let measured = measured_epoch.filter(live).and_then(|it| *scores.get(&(it, relay))?);
            if capacity_bps > measured && !half_read {
                let detail = format_args!("epoch {epoch}: no committee gave {relay:.12} its score");
                findings.add(Breach::ScoreWithoutMajority, detail);
            }
            let cap = caps.entry(relay).or_default();
            *cap += u128::from(capacity_bps.unwrap_or_default().0) * u128::from(length_ms);
            let paid = u128::from(paid_bytes.0) * 8_000;
            if paid > *cap {
                let excess = (paid - *cap).div_ceil(8_000);
                let detail =
                    format_args!("epoch {epoch}: {relay:.12} was paid {excess} over its cap");
                findings.add(Breach::OverCap, detail);
            }
            *cap = cap.saturating_sub(paid);
        }
    }
}

fn check_majority(
    epoch: Epoch,
    row: &Measurement,
    record: &Settlement,
    params: &Params,
    findings: &mut Findings,
) {
    let Some(score) = row.capacity_bps else { return };
    let committee: BTreeSet<_> = row.committee.iter().collect();
    let signed = |seat| record.reported.get(&(row.relay, seat)).is_some_and(|&bps| bps >= score);
    let agree: BTreeSet<_> = (row.reports.iter())
        .filter(|vote| vote.bps >= score && committee.contains(&vote.seat) && signed(vote.seat))
        .map(|vote| vote.seat)
        .collect();
    // A small network has small committees, but never one that is a minority of a whole one.
    let is_whole = 2 * committee.len() > params.committee_seats as usize;
    if 2 * agree.len() <= row.committee.len() || !is_whole {
        let (relay, agree, seats) = (row.relay, agree.len(), row.committee.len());
        let detail = format_args!(
            "epoch {epoch}: {agree} of {seats} seats signed for {relay:.12}'s score of {score}"
        );
        findings.add(Breach::ScoreWithoutMajority, detail);
    }
}
