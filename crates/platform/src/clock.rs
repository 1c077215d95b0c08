//! The one place where the wall clock is read. It may be minutes wrong, or jump: time spans with
//! `Instant`, and keep the ledger's hours by its checkpoints.

use std::time::UNIX_EPOCH;

use tollgate_protocol::Timestamp;

/// What this machine thinks the time is.
pub fn now() -> Timestamp {
    let since = tollgate_runtime::wall_time().duration_since(UNIX_EPOCH).unwrap_or_default();
    Timestamp(u64::try_from(since.as_millis()).unwrap_or(u64::MAX))
}
