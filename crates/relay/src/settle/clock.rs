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

/// The epoch by which channels expire.
///
/// A relay that hears nothing cannot tell a halted ledger, which passes no deadline, from a
/// running one that it is cut off from. It serves on for half of the claim window, which leaves
/// the other half to get back in touch.
pub(crate) fn expiry_epoch(uplink: &Uplink) -> Epoch {
    let time = ledger_time(uplink);
    let params = uplink.network().params();
    let unheard = time.now.ms_since(time.epoch_ends) / params.epoch_ms;
    time.epoch.plus(unheard.saturating_sub(params.claim_epochs / 2))
}
