//! The latest epochs' totals, so that the explorer's front page reads no table.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_protocol::{Amount, ByteCount, Epoch, EpochSummary, Rate, Timestamp};

use crate::storage::epoch::Settled;
use crate::validator::Validator;

/// Four hours of Driftway's.
const EPOCHS: u64 = 24;

#[derive(Clone, Default)]
pub struct RecentTotals(Arc<Mutex<BTreeMap<Epoch, Totals>>>);

/// The sums of an epoch's payout rows, and when it ended.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub end: Timestamp,
    pub relays: usize,
    pub scored: usize,
    /// Those that had a score, and next to no users.
    pub idle: usize,
    pub capacity: Rate,
    pub signed: ByteCount,
    pub probes: ByteCount,
    /// For users, as against probers.
    pub carried: ByteCount,
    pub paid: ByteCount,
    pub held: ByteCount,
    /// What relays got, after the fees.
    pub pay: Amount,
    pub fees: Amount,
}

impl RecentTotals {
    pub fn follow(validator: &Validator) -> Self {
        let history = Self::default();
        let archive = validator.archive.clone();
        let shared = history.0.clone();
        validator.context.spawn(async move {
            let mut next = Epoch(0);
            loop {
                let end = archive.newest_from(next).await.epoch().next();
                let oldest = Epoch(end.0.saturating_sub(EPOCHS));
                for epoch in (oldest.0..end.0).rev().map(Epoch) {
                    if !shared.lock().contains_key(&epoch)
                        && let Ok(settled) = archive.get(epoch).await
                    {
                        shared.lock().insert(epoch, Totals::of(&settled));
                    }
                }
                shared.lock().retain(|epoch, _| *epoch >= oldest);
                next = end;
            }
        });
        history
    }

    pub fn newest(&self) -> Option<Totals> {
        self.0.lock().values().next_back().copied()
    }

    /// Oldest first.
    pub fn epochs(&self) -> Vec<(Epoch, Totals)> {
        self.0.lock().iter().map(|(epoch, totals)| (*epoch, *totals)).collect()
    }
}

impl Totals {
    pub fn of(settled: &Settled) -> Self {
        let EpochSummary { start_ms, end_ms: end, .. } = *settled.summary.unverified();
        settled.payouts.rows().iter().fold(Self { end, ..Self::default() }, |sum, row| Self {
            end,
            relays: sum.relays + 1,
            scored: sum.scored + usize::from(row.capacity_bps.is_some()),
            idle: sum.idle + usize::from(row.was_idle(end.ms_since(start_ms))),
            capacity: sum.capacity.saturating_add(row.capacity_bps.unwrap_or_default()),
            signed: sum.signed + row.signed_bytes,
            probes: sum.probes + row.probe_bytes,
            carried: sum.carried + row.user_bytes(),
            paid: sum.paid + row.paid_bytes,
            held: sum.held + row.held_bytes,
            pay: sum.pay + row.amount,
            fees: sum.fees + row.fee,
        })
    }
}
