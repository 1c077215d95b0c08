//! How long a prober waits for relays, its own machines and the ledger.
//!
//! The lengths of probes and pulls are not here: they follow from the epoch's.

use std::time::Duration;

// Relays.

/// For a connection and its first round trip. A user would have gone elsewhere by then.
pub const CONNECT: Duration = Duration::from_secs(6);
/// For opening a stream, or one try of a short probe. A user would have gone elsewhere by then too.
pub const PROBE: Duration = Duration::from_secs(8);

// Its own machines.

/// For reaching a measurer, and for an answer that takes it no work.
pub const MEASURER_ANSWER: Duration = Duration::from_secs(3);
/// For one that does, beyond the job's own limit. The measurer may connect to a first hop and to a relay.
pub const MEASURER_JOB: Duration = CONNECT.saturating_mul(2).saturating_add(MEASURER_ANSWER);
/// A measurer takes a prober that has said nothing for longer than any epoch to be gone.
pub const SILENT_PROBER: Duration = Duration::from_secs(3_600);
/// For a connection to a host to show the password.
pub const GREETING: Duration = Duration::from_secs(10);
/// Longer than any probe lingers. Hanging up first would add a farewell that the relay carries unpaid.
pub const DOWNLOAD: Duration = Duration::from_secs(600);

// A slow relay must be given up by the prober, and not by its origin.
const _: () = assert!(GREETING.as_millis() > PROBE.as_millis());

// The ledger.

/// If it does not answer in this time, a relay that failed may just be across a partition.
pub const LEDGER_ALIVE: Duration = Duration::from_secs(3);
/// For the read of its account that decides its health. It asks up to three validators in turn.
pub const LEDGER_HEALTH: Duration = Duration::from_secs(8);
/// For the last disclosure of a prober that is stopping.
pub const LAST_DISCLOSURE: Duration = Duration::from_secs(10);
