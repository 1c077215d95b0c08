//! How long a relay waits for clients, sites, other relays and the ledger.
//!
//! Those that a client relies on follow from [`Liveness`], which both ends share. The periods of the
//! scheduler and of caches are beside their algorithms, since nothing else depends on them.

use std::time::Duration;

use tollgate_session::Liveness;

// Clients.

/// On an overloaded link, either half of a handshake can be lost a dozen times.
pub const HANDSHAKE: Duration = Liveness::HANDSHAKE_TIMEOUT;
/// For the body of a request.
pub const BODY: Duration = Liveness::CRAWL_TIMEOUT;
/// How long a connection with no control stream is kept. It is nginx's `keepalive_timeout`.
pub const UNAUTHENTICATED: Duration = Duration::from_secs(75);
/// Most users leave without a word, and TCP would send to each of them for over a minute more. So a
/// connection that acknowledges nothing for this long is dropped. Its session can still be resumed.
pub const UNACKNOWLEDGED: Duration = Liveness::CRAWL_TIMEOUT;
/// Linux counts a shut window too, and a first hop that has slowed keeps one shut while it passes on what it holds.
pub const UNACKNOWLEDGED_BY_FIRST_HOP: Duration = Liveness::GIVE_UP_AFTER;
/// A reply that its client has not taken by now is thrown away.
pub const REPLY: Duration = Liveness::GIVE_UP_AFTER;
/// Time for a connection's last frames to be written.
pub const LAST_FRAMES: Duration = Liveness::MIN_TIMEOUT;
/// How long a client waits while its channel is looked up. The answer is still used if it is later.
pub const CHANNEL_LOOKUP: Duration = Duration::from_millis(1500);
/// A client may ask for a stream before its channel has been answered for.
pub const STREAM_WITHOUT_CHANNEL: Duration = CHANNEL_LOOKUP.saturating_mul(2);

// Destinations.

/// For a turn to dial. Without it, a queue behind dials that hang would hold all of a connection's streams.
pub const DIAL_QUEUE: Duration = Duration::from_secs(3);
/// For resolving a name and connecting: four SYNs.
pub const DIAL: Duration = Duration::from_secs(15);
/// A destination that has not answered two SYNs counts as failing, until it does.
pub const FAILING_AFTER: Duration = Duration::from_secs(2);
/// That outlasts the dial which found it out.
pub const FAILING_FOR: Duration = DIAL.saturating_mul(2);
/// For the end of an upload to leave, once its client has gone: the longest queue, at 50 bytes a second. A site
/// that stops reading is given up sooner.
pub const LAST_BYTES: Duration = Duration::from_secs((512 << 10) / 50);

// The cover site.

/// For connecting to it, and for measuring it.
pub const COVER_SITE: Duration = Duration::from_secs(10);
/// It may never hang up on half a handshake, but the relay does.
pub const LONGEST_COVER_HANDSHAKE: Duration = HANDSHAKE.saturating_mul(4);

// Rendezvous.

/// For each step that a rendezvous relay waits for.
pub const RENDEZVOUS_STEP: Duration = Duration::from_secs(4);
/// A relay behind NAT waits for such a step, and a round trip each way.
pub const STANDBY_ANSWER: Duration =
    RENDEZVOUS_STEP.saturating_add(Liveness::MIN_TIMEOUT.saturating_mul(2));
/// Often enough for any NAT, and to notice a dead rendezvous relay before a whole committee has.
pub const STANDBY_PING: Duration = Duration::from_secs(5);
/// A rendezvous relay forgets one that has not pinged for this long.
pub const SILENT_STANDBY: Duration = Liveness::GIVE_UP_AFTER;

// The ledger.

/// A registration that takes longer than this does not hold up the relay's announcement.
pub const SLOW_LEDGER: Duration = Duration::from_secs(2);
/// Nor does a certificate. This allows for the 3 s that a silent validator is waited for, since an
/// uncertified address is not probed, and new users do not take it.
pub const SLOW_CERTIFICATE: Duration = Duration::from_secs(6);
/// For the read that decides its health. It asks up to three validators in turn.
pub const LEDGER_HEALTH: Duration = Duration::from_secs(8);

// The disk.

/// Whoever waits for a write goes on without it after this long, since the disk may hang. A client that leaves waits
/// twice, and hangs up after 3 s.
pub const SLOW_DISK: Duration = Liveness::MIN_TIMEOUT;

// Stopping.

/// For sites to take the uploads that have ended, after a drain of this length. Any user can make a stop take
/// this long, so it is at most 5 minutes.
pub fn last_uploads(drain: Duration) -> Duration {
    drain.saturating_mul(30).min(Duration::from_secs(300))
}

/// Longer than the gap between two receipts of a user who is still reading.
pub const LAST_RECEIPTS: Duration = Liveness::MIN_TIMEOUT;
/// For the ledger to save them.
pub const LAST_CLAIMS: Duration = Duration::from_secs(5);
