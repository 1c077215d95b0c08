//! The ledger's time, as well as a relay knows it.

use tollgate_protocol::{Epoch, Timestamp};
use tollgate_uplink::Uplink;

use super::LedgerTime;

/// Before any checkpoint has been seen, time stands at the beginning.
pub(crate) fn ledger_time(uplink: &Uplink) -> LedgerTime {
    let unknown =
        LedgerTime { now: Timestamp(0), epoch: Epoch(0), epoch_ends: Timestamp(u64::MAX) };
    let known = uplink.now().zip(uplink.latest());
    known.map_or(unknown, |(now, latest)| LedgerTime::new(now, &latest))
}

/// What the operator is told while [`is_pay_at_risk`], and what to do about it.
pub(crate) const PAY_AT_RISK: [&str; 2] = [
    "No epoch has been seen to settle for over half of the claim window.",
    "Users are still served. If the network has halted, nothing is lost. If only this relay is cut \
     off, it loses the pay on each channel whose claim window ends, so check its way to the validators.",
];

/// Whether the relay has been without the ledger for half of the claim window.
///
/// A relay that hears nothing cannot tell a halted ledger, which passes no deadline, from a running
/// one that it is cut off from. Promise 5 comes first, so only a certified epoch ends a channel.
pub(crate) fn is_pay_at_risk(uplink: &Uplink) -> bool {
    let time = ledger_time(uplink);
    let params = uplink.network().params();
    time.now.ms_since(time.epoch_ends) / params.epoch_ms > params.claim_epochs / 2
}
