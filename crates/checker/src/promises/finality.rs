//! Promise 3: there is one certificate for each block, epoch and draw, the epochs form one chain,
//! and every honest validator shows exactly what was certified, whenever it is asked. No epoch is
//! short, so an outage cannot run deadlines out in a burst.

use tollgate_protocol::{Digest, Epoch, EpochSummary, Params};

use super::Violations;
use crate::history::{EpochHistory, History};
use crate::{Breach, EpochPart, ReadSource, shown};

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    for (height, _) in history.checkpoints.iter().filter(|(_, all)| all.len() > 1) {
        violations.add(Breach::ChangedEpoch, format_args!("two blocks are certified at {height}"));
    }
    for (&epoch, settlement) in &history.epochs {
        if settlement.summaries.len() > 1 {
            violations.add(Breach::ChangedEpoch, format_args!("epoch {epoch} was certified twice"));
        }
        if settlement.draws.len() > 1 {
            violations.add(Breach::ChangedEpoch, format_args!("epoch {epoch} was drawn twice"));
        }
        let lengths =
            settlement.summaries.iter().map(|summary| summary.end_ms.ms_since(summary.start_ms));
        if let Some(ms) = lengths.min().filter(|&ms| ms < params.epoch_ms) {
            violations.add(Breach::ShortEpoch, format_args!("epoch {epoch} lasted {ms} ms"));
        }
        let certified = settlement.summaries.first().map(EpochSummary::root);
        let first = certified.or(settlement.roots.first().copied());
        if settlement.roots.iter().any(|&root| Some(root) != first) {
            violations.add(
                Breach::ChangedEpoch,
                format_args!("the ledger has another root for epoch {epoch}"),
            );
        }
        for row in
            settlement.payouts.iter().flatten().filter(|row| settlement.denied.contains(&row.relay))
        {
            let detail =
                format_args!("{:.12} has a row in epoch {epoch}, and a proof of none", row.relay);
            violations.add(Breach::ChangedEpoch, detail);
        }
        check_link(history, epoch, settlement, violations);
        check_shown(history, epoch, settlement, violations);
    }
    check_gaps(history, violations);
    for (by, path, why) in &history.malformed {
        if history.believes(ReadSource::Validator(*by)) {
            violations.add(Breach::ChangedEpoch, format_args!("{by:.12} garbled {path}: {why}"));
        }
    }
    if history.paid_epochs().next().is_none() {
        violations.add(Breach::Unproven, format_args!("no epoch was read"));
    }
}

fn check_link(
    history: &History,
    epoch: Epoch,
    settlement: &EpochHistory,
    violations: &mut Violations,
) {
    let Some(summary) = settlement.summaries.first() else { return };
    let before =
        epoch.previous().and_then(|earlier| history.epochs.get(&earlier)?.summaries.first());
    if before.is_some_and(|before| {
        (before.root(), before.end_ms) != (summary.previous, summary.start_ms)
    }) {
        let detail = format_args!("epoch {epoch} does not follow from the one before");
        violations.add(Breach::ChangedEpoch, detail);
    }
}

/// The checks of pay stop at the first gap, so none may pass in silence.
fn check_gaps(history: &History, violations: &mut Violations) {
    let is_whole = |epoch: &Epoch| {
        let settlement = history.epochs.get(epoch);
        settlement.is_some_and(|heard| heard.payouts.is_some() && heard.measurements.is_some())
    };
    let newest = history.epochs.keys().copied().rfind(is_whole).unwrap_or_default();
    let swept = history.swept.iter().rfind(|(_, by)| history.believes(ReadSource::Validator(*by)));
    let newest = swept.map_or(newest, |&(settled, _)| settled.max(newest));
    for epoch in (0..newest.0).map(Epoch) {
        if !is_whole(&epoch) {
            let detail = format_args!("no validator could give the tables of epoch {epoch}");
            violations.add(Breach::Unproven, detail);
        } else if history.epochs[&epoch].lacks_draw() {
            let detail = format_args!("no validator could give the draw of epoch {epoch}");
            violations.add(Breach::Unproven, detail);
        }
    }
}

fn check_shown(
    history: &History,
    epoch: Epoch,
    settlement: &EpochHistory,
    violations: &mut Violations,
) {
    for part in EpochPart::ALL {
        let mut right: Option<Digest> = match part {
            EpochPart::Summary => settlement.summaries.first().map(shown::of_summary),
            EpochPart::Payouts => settlement.payouts.as_deref().map(shown::of_payouts),
            EpochPart::Probes => settlement.measurements.as_deref().map(shown::of_measurements),
        };
        for &(_, by, digest) in settlement.shown.iter().filter(|shown| shown.0 == part) {
            if history.believes(ReadSource::Validator(by)) && *right.get_or_insert(digest) != digest
            {
                let path = part.path(epoch);
                violations
                    .add(Breach::ChangedEpoch, format_args!("{by:.12} showed another {path}"));
            }
        }
    }
}
