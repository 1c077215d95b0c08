//! How long a prober waits for relays, its own machines and the ledger.
//!
//! The lengths of probes and pulls are not here: they follow from the epoch's.

use std::time::Duration;

use tollgate_protocol::Params;

// Relays.

/// For a connection and its first round trip. A user would have gone elsewhere by then.
pub const CONNECT: Duration = Duration::from_secs(6);
/// For opening a stream, or one try of a short probe. A user would have gone elsewhere by then too.
pub const PROBE: Duration = Duration::from_secs(8);

/// Between the tries of a stream that a relay may grant once it has checked a claim of priority.
pub const CLAIM_CHECK: Duration = Duration::from_millis(200);

// Its own machines.

/// For reaching a measurer, and for an answer that takes it no work.
pub const MEASURER_ANSWER: Duration = Duration::from_secs(3);
/// For one that does, beyond the job's own limit. The measurer may connect to a first hop and to a relay.
pub const MEASURER_JOB: Duration = CONNECT.saturating_mul(2).saturating_add(MEASURER_ANSWER);
/// Between two tries of a machine that has been lost.
pub const MEASURER_RETRY: Duration = Duration::from_secs(10);
/// For a stream to one origin, before the next is tried beside it.
pub const NEXT_ORIGIN: Duration = Duration::from_secs(2);
/// A fetch that ends after so long a silence has failed.
pub const STALL: Duration = Duration::from_secs(1);
/// A machine whose timer is so late has stood still.
pub const STANDSTILL: Duration = Duration::from_millis(250);
/// A measurer takes a prober that has said nothing for longer than any epoch to be gone.
pub const SILENT_PROBER: Duration = Duration::from_secs(3_600);
/// For a connection to a host to show the password.
pub const GREETING: Duration = Duration::from_secs(10);
/// Longer than any probe lingers. Hanging up first would add a farewell that the relay carries unpaid.
pub const DOWNLOAD: Duration = Duration::from_secs(600);

// A slow relay must be given up by the prober, and not by its origin.
const _: () = assert!(GREETING.as_millis() > PROBE.as_millis());

// Its partners.

/// For how long a team waits for a partner that is late. A relay takes a pause of 2 s for the end of a download.
pub const PARTNER_LATE: Duration = Duration::from_millis(1_500);
/// For all that one partner delays a probe before its pull. From 300 ms away, an honest one takes about half of this.
pub const PARTNER_DELAYS: Duration = Duration::from_secs(4);

/// Between a prober's announcements of its address, and between a lead's requests for those that it lacks.
pub fn contacts_refresh(params: &Params) -> Duration {
    Duration::from_millis(params.epoch_ms / 8)
}

/// The same, after an announcement that failed, or while a lead knows too few for a team.
pub fn contacts_retry(params: &Params) -> Duration {
    Duration::from_millis(params.epoch_ms / 80)
}

// The ledger.

/// If it does not answer in this time, a relay that failed may just be across a partition.
pub const LEDGER_ALIVE: Duration = Duration::from_secs(3);
/// For the read of its account that decides its health. It asks up to three validators in turn.
pub const LEDGER_HEALTH: Duration = Duration::from_secs(8);
/// For the last disclosure of a prober that is stopping.
pub const LAST_DISCLOSURE: Duration = Duration::from_secs(10);
