//! Promises 1 and 2, relay by relay: the payout rows count each saved byte exactly once.
//!
//! By the end of each epoch, a relay's rows must have counted at least what was acknowledged for
//! that epoch or before. They may have counted no more than had been signed by then, or than any later
//! read shows to be saved, and may never have paid for more than clients signed. Nor may they have taken
//! more from it, as probes, than was signed on the channels whose keys said that they were probes.

use std::collections::HashMap;

use tollgate_protocol::{ByteCount, Epoch, RelayId, Timestamp};

use super::{SKEW_MS, Violations};
use crate::history::{ChannelHistory, History};
use crate::{Breach, ReadSource};

/// For each relay and epoch, how much more its rows had counted by then than was heard to be acknowledged.
pub(super) type Unacknowledged = HashMap<RelayId, Vec<u128>>;

pub(super) fn check(history: &History, violations: &mut Violations) -> Unacknowledged {
    let epochs: Vec<_> = history.paid_epochs().collect();
    let first_heard = |epoch: Epoch| history.claiming_by.range(epoch..).map(|(_, at)| *at).min();
    let settled: Vec<_> =
        epochs.iter().map(|(summary, _)| first_heard(summary.epoch.next())).collect();
    let mut relays = HashMap::<RelayId, RelayTotals>::new();
    let mut unopened = 0;
    for channel in history.channels.values() {
        match channel.terms {
            Some(terms) => relays.entry(terms.relay).or_default().add(channel, &settled),
            None => unopened += usize::from(!channel.acks.is_empty()),
        }
    }
    if unopened > 0 {
        let detail = format_args!("{unopened} channels took receipts, and nobody saw them opened");
        violations.add(Breach::Unproven, detail);
    }
    for (place, (summary, rows)) in epochs.into_iter().enumerate() {
        for row in rows.iter().filter(|row| !history.elsewhere.contains(&row.relay)) {
            let totals = relays.entry(row.relay).or_default();
            totals.counted += u128::from(row.signed_bytes.0);
            totals.paid += u128::from(row.paid_bytes.0) + u128::from(row.probe_bytes.0);
            totals.netted += u128::from(row.probe_bytes.0) + u128::from(row.returned_bytes.0);
        }
        for (&relay, totals) in &mut relays {
            totals.compare(relay, summary.epoch, place, violations);
        }
    }
    for (relay, &RelayTotals { paid, signed, netted, named, .. }) in &relays {
        if netted > named {
            let detail = format_args!("relay {relay:.12} gave back {netted} for {named} of probes");
            violations.add(Breach::LostReceipt, detail);
        }
        if paid > signed {
            let detail = format_args!("relay {relay:.12} was paid for {paid} of {signed} signed");
            violations.add(Breach::Overpayment, detail);
        }
    }
    relays.into_iter().map(|(relay, totals)| (relay, totals.unacknowledged)).collect()
}

#[derive(Default)]
struct RelayTotals {
    signed: u128,
    /// For each epoch, the least and the most that can have been counted by its end.
    bounds: Vec<(u128, u128)>,
    counted: u128,
    unacknowledged: Vec<u128>,
    paid: u128,
    /// Signed on channels that were named as probes, and taken from the relay as such.
    named: u128,
    netted: u128,
    reported: bool,
}

impl RelayTotals {
    /// `settled` has the time by which each epoch is known to have settled.
    fn add(&mut self, channel: &ChannelHistory, settled: &[Option<Timestamp>]) {
        let new = |total: ByteCount| u128::from(total.saturating_sub(channel.preloaded).0);
        self.signed += new(channel.signed);
        self.named += if channel.named { new(channel.signed) } else { 0 };
        self.bounds.resize(settled.len(), (0, 0));
        for ((epoch, at), (least, most)) in (0..).map(Epoch).zip(settled).zip(&mut self.bounds) {
            let signed = at.map_or(channel.signed, |at| channel.signed_by(at.plus_ms(SKEW_MS)));
            // The epoch before a read's own may still be in its grace, and taking claims.
            let later = (channel.reads.iter())
                .filter(|read| matches!(read.by, ReadSource::Log(_)) && read.epoch > epoch.next())
                .filter_map(|read| read.saved);
            *least += new(channel.acknowledged_by(epoch));
            *most += new(later.fold(signed, ByteCount::min));
        }
    }

    fn compare(&mut self, relay: RelayId, epoch: Epoch, place: usize, violations: &mut Violations) {
        let (least, most) = self.bounds.get(place).copied().unwrap_or_default();
        self.unacknowledged.push(self.counted.saturating_sub(least));
        let (breach, bound, what) = match self.counted {
            // Every later epoch would repeat the same difference.
            _ if self.reported => return,
            counted if counted < least => (Breach::LostReceipt, least, "were acknowledged"),
            counted if counted > most => (Breach::DoubleCount, most, "can have been saved"),
            _ => return,
        };
        self.reported = true;
        let counted = self.counted;
        let detail = format_args!(
            "through epoch {epoch}, relay {relay:.12}'s rows count {counted} bytes; {bound} {what}"
        );
        violations.add(breach, detail);
    }
}
