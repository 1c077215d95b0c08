//! How long a validator waits for callers, peers, witnesses and the log.
//!
//! The timeouts of consensus are in [`Timing`](tollgate_engine::Timing). A pause between retries is beside
//! its loop, since nothing else depends on it.

use std::time::Duration;

use tollgate_protocol::rpc;

// Callers.

/// How long any request may wait for its answer.
pub const HELD_REQUEST: Duration = Duration::from_millis(rpc::WAIT_MS);
/// One that is held beyond that is looked at again this often.
pub const HOLD_STEP: Duration = Duration::from_secs(5);
/// Callers give up after 30 s, and then take the validator for dead.
pub const LONGEST_HOLD: Duration = Duration::from_secs(25);
/// For a connection's first request, and for any request's body.
pub const SLOW_CALLER: Duration = Duration::from_secs(10);
/// A connection that asks nothing for this long is closed. Relays announce themselves more often.
pub const IDLE_CALLER: Duration = Duration::from_secs(120);
/// For a connection that is being closed to finish its requests.
pub const LINGER: Duration = HELD_REQUEST.saturating_add(Duration::from_secs(5));
/// For a read that must be up to date: several blocks across the widest network, and less than a script's
/// usual timeout.
pub const FRESH_READ: Duration = Duration::from_millis(2500);

// Peers.

/// How often a validator looks at its standing, and at what waits for its peers.
pub const TICK: Duration = Duration::from_millis(100);
/// For an answer. It is enough for a window of chunks on a slow link.
pub const PEER_ANSWER: Duration = Duration::from_secs(5);
/// After this, peers are asked for an epoch's certificate as well as for their signatures.
pub const EPOCH_CERTIFICATE: Duration = PEER_ANSWER.saturating_mul(2);

// The log.

/// With no block for this long, there is no quorum, or this validator is cut off from it.
pub const STALLED_AFTER: Duration = Duration::from_secs(5);
/// Peers may have a block and no longer its batches, which the engine cannot know.
pub const STUCK_AFTER: Duration = STALLED_AFTER;
/// A block that has waited this long needs something that no peer has.
pub const HOPELESS_AFTER: Duration = Duration::from_secs(60);
/// The log runs on for this long without cosignatures. Then it stops, so that no claim window runs out while
/// nothing can be acknowledged.
pub const UNWITNESSED_AFTER: Duration = STALLED_AFTER;
/// Validators that cannot agree on new witnesses make an empty block this often, to prune their journals.
pub const REAPPOINTING_BLOCK: Duration = Duration::from_secs(60);
/// A quorum that has started afresh listens this long for a later certificate. While the log is halted, witnesses call
/// twice a second, and relays every 4 s once they have found a quorum gone.
pub const OBJECTIONS: Duration = Duration::from_secs(6);
/// The same before a restart's first block, if it has no witnesses. Its ceremony's files may have come from a backup.
pub const OBJECTIONS_TO_A_RESTART: Duration = Duration::from_secs(15);
/// A block that is this old when it is executed was stamped by a slow clock. No delay of a working log is so long.
pub const SLOW_LOG: Duration = Duration::from_secs(30);

// A start on an old disk.

/// A validator that has the next block, and has not executed it for this long, may lack its batches.
pub const OWN_LOG_FIRST: Duration = Duration::from_secs(2);
/// Peers get this long to send what a validator lacks, before witnesses are asked.
pub const PEERS_FIRST: Duration = Duration::from_secs(3);
/// A member that is away may have a final block beyond the witnesses' copies, and would then have to be emptied.
pub const ABSENT_MEMBERS_FIRST: Duration = Duration::from_secs(600);
/// Witnesses that were asked for a block this long ago do not have it.
pub const COPIES_OVERDUE: Duration = Duration::from_secs(20);

// Its disk.

/// How often every stored file is read back and checked.
pub const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);
