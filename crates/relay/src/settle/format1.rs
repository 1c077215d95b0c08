//! A relay's accounts as the first release stored them.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use tollgate_protocol::{
    Amount, ByteCount, Epoch, MeasurementV1, PayoutV1, RelayTotals, Timestamp,
};

use super::accounts::Settling;
use super::settled::Settled;
use super::{Accounts, EpochRecord};

#[derive(BorshDeserialize)]
pub(super) struct OldAccounts {
    carried: ByteCount,
    month: ((i16, i8), ByteCount),
    /// How far it had added up the month's rows.
    _recount: (Epoch, ByteCount, BTreeSet<Epoch>),
    acknowledged: ByteCount,
    unplaced: Option<Epoch>,
    refused: ByteCount,
    unknown: ByteCount,
    settling: BTreeMap<Epoch, Settling>,
    settled_bytes: [ByteCount; 6],
    earned: Amount,
    fee: Amount,
    epochs: Vec<(Epoch, Timestamp, Option<PayoutV1>, Option<MeasurementV1>)>,
}

impl OldAccounts {
    /// The number in their file's header.
    pub const FORMAT: u32 = 8;
}

impl From<OldAccounts> for Accounts {
    fn from(old: OldAccounts) -> Self {
        let [signed_bytes, probe_bytes, paid_bytes, held_bytes, burned_bytes, returned_bytes] =
            old.settled_bytes;
        let totals = RelayTotals {
            since: Epoch(0),
            signed_bytes,
            probe_bytes,
            returned_bytes,
            paid_bytes,
            burned_bytes,
            held_bytes,
            amount: old.earned,
            fee: old.fee,
        };
        let settled = Settled::own(totals, old.epochs.last().map(|&(epoch, ..)| epoch));
        let epochs =
            old.epochs.into_iter().map(|(epoch, end_ms, payout, measurement)| EpochRecord {
                epoch,
                end_ms,
                payout: payout.map(Into::into),
                measurement: measurement.map(Into::into),
            });
        Self {
            carried: old.carried,
            month: old.month,
            acknowledged: old.acknowledged,
            unplaced: old.unplaced,
            refused: old.refused,
            unknown: old.unknown,
            settling: old.settling,
            settled,
            epochs: epochs.collect(),
            ..Self::default()
        }
    }
}
