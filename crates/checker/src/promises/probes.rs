//! Probes earn a relay nothing: what was saved on an honest prober's channels goes back, and such a prober
//! discloses every one of them.
//!
//! Rows do not name probers, so the sums are each relay's. What a prober disclosed in the epoch of its probe
//! must be in the relay's `probe_bytes`, up to the allowance. What it disclosed later may be in
//! `returned_bytes` instead, and is excused as far as that relay's pay is held, was burned, or went in fees.
//! A cheat can empty its account, so its debts are not judged.

use std::collections::{BTreeMap, HashMap};

use tollgate_protocol::{
    ByteCount, Draw, Epoch, Measurement, Network, Params, ProberId, RelayId, Reports,
};

use super::Violations;
use crate::history::{ChannelHistory, History};
use crate::{Breach, ReadSource};

/// A prober that is heard from this many epochs after a probe has had time to read its wallet back.
const EPOCHS_TO_DISCLOSE: u64 = 3;

/// Bytes of probes that must have gone back.
#[derive(Default)]
struct Due {
    timely: u128,
    late: u128,
}

pub(super) fn check(history: &History, network: &Network, violations: &mut Violations) {
    check_disclosed(history, network, violations);
    let mut rows = HashMap::<RelayId, Vec<_>>::new();
    let mut last = None;
    for (summary, table) in history.paid_epochs() {
        last = Some(summary.epoch);
        for row in table {
            rows.entry(row.relay).or_default().push(row);
        }
    }
    let Some(last) = last else { return };
    for (relay, Due { timely, late }) in dues(history, network, last) {
        let rows = rows.get(&relay).map_or(&[][..], Vec::as_slice);
        let mut at_once = 0;
        let mut returned = 0;
        let mut excused = rows.last().map_or(0, |row| u128::from(row.held_bytes.0));
        for row in rows {
            at_once += u128::from(row.probe_bytes.0);
            returned += u128::from(row.returned_bytes.0);
            excused += u128::from(row.burned_bytes.0);
        }
        excused += (late * u128::from(network.params().fee_ppm)).div_ceil(1_000_000);
        let is_honest = !history.dishonest.contains(&relay.key());
        let due = timely + if is_honest { late.saturating_sub(excused) } else { 0 };
        if at_once < timely || at_once + returned < due {
            let detail = format_args!(
                "relay {relay:.12} gave back {at_once} at once and {returned} later, \
                 for probes of {timely} that were disclosed in time and {late} late"
            );
            violations.add(Breach::PaidProbe, detail);
        }
    }
}

fn check_disclosed(history: &History, network: &Network, violations: &mut Violations) {
    for (id, channel) in history.channels.iter().filter(|(_, channel)| !channel.named) {
        let prober = channel.probe.as_ref().and_then(|probe| probe.prober);
        let (Some(terms), Some(prober)) = (channel.terms, prober) else { continue };
        let opened = network.params().opening(terms.expires);
        let chances = opened.plus(EPOCHS_TO_DISCLOSE)..=opened.plus(Reports::LATE_EPOCHS);
        // One that has only just come back may report before it has read its wallet back.
        let heard =
            history.reporting.get(&prober).map_or(0, |epochs| epochs.range(chances).count());
        let saved = channel.acknowledged_by(Epoch(u64::MAX));
        if heard >= 2 && saved > ByteCount::ZERO && !history.dishonest.contains(&prober.key()) {
            let detail = format_args!(
                "prober {prober:.12} never disclosed {saved} on channel {id:.12} of epoch {opened}"
            );
            violations.add(Breach::PaidProbe, detail);
        }
    }
}

/// What each relay must have given back by the end of the epoch `last`.
fn dues(history: &History, network: &Network, last: Epoch) -> BTreeMap<RelayId, Due> {
    let params = network.params();
    let mut probes = BTreeMap::<Epoch, HashMap<(RelayId, ProberId), Due>>::new();
    for channel in history.channels.values() {
        let disclosure = channel.probe.as_ref().and_then(|probe| probe.disclosure);
        let (Some(terms), Some(disclosure)) = (channel.terms, disclosure) else { continue };
        let opened = params.opening(terms.expires).min(disclosure.epoch);
        let latest = last.min(opened.plus(Reports::LATE_EPOCHS.min(params.hold_epochs)));
        if disclosure.epoch > latest || history.dishonest.contains(&disclosure.prober.key()) {
            continue;
        }
        // A disclosure saves its own receipt, unless the relay has closed the channel.
        let may_be_closed =
            history.released(terms).is_some() || history.dishonest.contains(&terms.relay.key());
        let own = if may_be_closed { ByteCount::ZERO } else { disclosure.total };
        let saved = u128::from(saved_by(channel, last).max(own).0);
        let due = probes.entry(opened).or_default().entry((terms.relay, disclosure.prober));
        let due = due.or_default();
        *(if disclosure.epoch == opened { &mut due.timely } else { &mut due.late }) += saved;
    }
    let mut dues = BTreeMap::<_, Due>::new();
    for (epoch, probes) in probes {
        let Some(record) = history.epochs.get(&epoch) else { continue };
        let draw = record.draws.first().and_then(|draw| draw.clone().verify(network).ok());
        let Some(draw) = draw else { continue };
        for ((relay, prober), probe) in probes {
            let rows = record.measurements.as_deref().unwrap_or_default();
            let most =
                allowance(params, &draw, rows, relay, prober).map_or(0, |most| most.0.into());
            let due = dues.entry(relay).or_default();
            due.timely += probe.timely.min(most);
            due.late += probe.late.min(most.saturating_sub(probe.timely));
        }
    }
    dues
}

/// The highest total that is known to have been saved by the end of an epoch.
fn saved_by(channel: &ChannelHistory, epoch: Epoch) -> ByteCount {
    let reads = channel.reads.iter();
    let reads = reads.filter(|read| matches!(read.by, ReadSource::Log(_)) && read.epoch <= epoch);
    reads.filter_map(|read| read.saved).fold(channel.acknowledged_by(epoch), ByteCount::max)
}

/// A prober's allowance at a relay, if it was drawn. A routine pull counts only if the relay's row has it.
fn allowance(
    params: &Params,
    draw: &Draw,
    rows: &[Measurement],
    relay: RelayId,
    prober: ProberId,
) -> Option<ByteCount> {
    let place = draw.roster().relay_place(relay)?;
    let is_ordered = draw.group_of(relay)?.orders_pull(draw.place(prober, relay)?);
    let mut reports = rows.get(place).into_iter().flat_map(|row| &row.reports);
    let has_pulled = reports.any(|report| report.prober == prober && report.pull_bps.is_some());
    Some(draw.roster().relays[place].allowance(params, is_ordered || has_pulled))
}
