//! How long a client waits for applications, paths and exits.
//!
//! Those that rest on what a relay does follow from [`Liveness`], which both ends share.

use std::time::Duration;

use tollgate_session::Liveness;

// Paths.

/// How long a connection waits for there to be a path: a dial that times out, and then another.
pub const PATH: Duration = Liveness::DIAL_TIMEOUT.saturating_mul(2);
/// How long it may take in all, on however many paths: that wait, and as long again. Its session may
/// then go silent for an idle timeout, and the application has heard nothing all the while.
pub const CONNECT: Duration = PATH.saturating_mul(2);
/// While every path is full, half-closed connections that have been silent for this long are reset before
/// another path is paid for. It is Linux's `tcp_fin_timeout`.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// How long another path has to open, before one that has been silent only for as long is reset too.
pub const EVICT_AFTER: Duration = Liveness::MAX_TIMEOUT;
/// For how long a dial that failed at an exit explains its `Busy`. At its limit, an exit lets another fail sooner.
pub const FAILED_DIAL: Duration = Liveness::DIAL_TIMEOUT;

// The ledger, through relays.

/// For a newcomer's first answer: a dial, and a request.
pub const GREETING: Duration = Liveness::DIAL_TIMEOUT.saturating_add(Liveness::MAX_TIMEOUT);
/// For the directory's answer, and the least time before it is asked again.
pub const DIRECTORY_REFRESH: Duration = Liveness::MAX_TIMEOUT.saturating_mul(2);
/// How long a connection with no session is kept: long enough for a run of requests, and short enough that
/// a liar is soon replaced.
pub const SPARE_LINK: Duration = Liveness::MAX_TIMEOUT.saturating_mul(2);

// Applications.

/// How long an application may take to say where it wants to go.
pub const REQUEST: Duration = Duration::from_secs(30);
/// A UDP flow may be idle for as long as a NAT must keep a mapping (RFC 4787, REQ-5).
pub const UDP_IDLE: Duration = Duration::from_secs(120);
/// A resolver takes a new port for each query, and has retried or given up by now.
pub const DNS_IDLE: Duration = Duration::from_secs(5);
/// Between checks that a stream's UDP socket is still open. Each costs 3 system calls.
pub const SOCKET_CHECK: Duration = Duration::from_millis(20);
/// How long an exit gets to forward the last datagrams of a socket that has closed. It does not say when it has.
pub const LAST_DATAGRAMS: Duration = Liveness::MAX_TIMEOUT.saturating_mul(2);
/// Between probes of an application on another device.
pub const DEVICE_PROBE: Duration = Duration::from_secs(15);
/// One that has missed two probes is sent no datagrams until it is back.
pub const ABSENT_DEVICE: Duration =
    DEVICE_PROBE.saturating_mul(2).saturating_add(Liveness::MIN_TIMEOUT);
/// That device may be away for as long as a flow may be idle. One interval passes before the first probe,
/// and one after the last.
pub const SILENT_DEVICE: Duration = UDP_IDLE.saturating_add(DEVICE_PROBE.saturating_mul(2));
/// How long an application that has paused may still come for the rest of its answer. A site may be silent
/// for as long.
pub const PAUSED_APPLICATION: Duration =
    Liveness::GIVE_UP_AFTER.saturating_add(Liveness::MAX_TIMEOUT);

// Stopping.

/// How long the proxies get to find what waits in their sockets, when a stop is asked for and when a
/// connection has opened.
pub const UNREAD_UPLOAD: Duration = Duration::from_millis(200);
/// A stop gives up an upload that has had no credit for this long.
pub const UNPAID_UPLOAD: Duration = OPEN_UPLOAD;
/// And one of which its exit has passed nothing on for this long. By then an honest exit has given its site up.
pub const STUCK_UPLOAD: Duration = Liveness::LONGEST_UPLOAD_PAUSE;
/// An application that is still writing after so much of a stop is reset, and hears that.
pub const OPEN_UPLOAD: Duration = Duration::from_secs(300);

/// How long a status waits for the paths of a client that was resting. `tollgate status` waits 5 s for its answer.
pub const CHECK_PATHS: Duration = Duration::from_secs(3);
