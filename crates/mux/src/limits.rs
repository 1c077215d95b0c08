//! Flow control: how much each end may send that the other's readers have not taken.
//!
//! The session's limit is binding, and bounds the receiver's memory. The window for each stream is
//! advice, which keeps a slow reader's queue short.

use crate::Violation;
use crate::frame::Limit;

/// What each end may send before it has heard from the other.
pub const FIRST_BUFFER: u64 = 256 << 10;
const FIRST_STREAM_WINDOW: u64 = FIRST_BUFFER / 2;
/// A stream may always hold this much, which is room for a request.
const LEAST_SHARE: u64 = 2048;
/// The most that a stream may hold out of the reserve. It is about 3 Mbps at a round trip of 100 ms.
const MOST_FROM_RESERVE: u64 = 32 << 10;
/// About what one piece or hole costs in memory, besides its bytes.
pub(crate) const FRAGMENT_BYTES: u64 = 128;
/// The most memory that an end keeps for repeats, whatever its peer allows. All that follows a byte which is
/// never acknowledged is kept. No credit window is wider, so this does not slow an honest peer.
pub(crate) const MOST_KEPT: u64 = 32 << 20;

/// How much of a stream may have arrived and not be taken, once its reader has `taken` so much. That is
/// wasted if the stream is cancelled, though a first hop has been paid for it. Bytes in flight do not count,
/// so this never slows a reader that keeps up.
pub(crate) fn most_unread(taken: u64) -> u64 {
    FIRST_BUFFER + taken / 16
}

/// What the peer allows.
#[derive(Debug)]
pub(crate) struct Allowed {
    limit: Limit,
    /// A quarter of the most that has been free, which is kept for streams that hold little.
    reserve: u64,
    pub written: u64,
    pub sent: u64,
}

impl Allowed {
    pub fn new() -> Self {
        let limit = Limit { serial: 0, total: FIRST_BUFFER, stream_window: FIRST_STREAM_WINDOW };
        Self { limit, reserve: FIRST_BUFFER / 4, written: 0, sent: 0 }
    }

    pub fn handle_limit(&mut self, limit: Limit) {
        if limit.serial > self.limit.serial {
            self.limit = Limit { total: limit.total.max(self.limit.total), ..limit };
            self.reserve = self.reserve.max(self.limit.total.saturating_sub(self.written) / 4);
        }
    }

    pub fn to_send(&self) -> u64 {
        self.limit.total - self.sent
    }

    /// How much more a stream may be given, if its reader has yet to take `untaken`. It may hold at
    /// most 7 times what is still free beyond the reserve, so streams that are not read never block the rest.
    /// Once they have left nothing, it may hold 1/16 of what is free in the reserve's upper half.
    pub fn to_write(&self, untaken: u64) -> u64 {
        let free = self.limit.total.saturating_sub(self.written);
        let shared = free.saturating_sub(self.reserve);
        let share = shared.saturating_mul(7).saturating_sub(untaken).div_ceil(8);
        let least =
            (free.saturating_sub(self.reserve / 2) / 16).clamp(LEAST_SHARE, MOST_FROM_RESERVE);
        let share = share.max(least.saturating_sub(untaken).min(free));
        share.min(self.limit.stream_window.saturating_sub(untaken))
    }
}

/// What this end allows.
#[derive(Debug)]
pub(crate) struct Buffer {
    size: u64,
    pub stream_window: u64,
    /// The sum of the streams' highest offsets, and the part of it that readers have freed.
    pub reached: u64,
    pub released: u64,
    pub fragments: u64,
    advertised: Limit,
    pub is_lost: bool,
}

impl Buffer {
    pub fn new() -> Self {
        Self {
            size: FIRST_BUFFER,
            stream_window: FIRST_STREAM_WINDOW,
            reached: 0,
            released: 0,
            fragments: 0,
            advertised: Allowed::new().limit,
            is_lost: false,
        }
    }

    /// It never shrinks, since what has been allowed cannot be taken back.
    pub fn resize(&mut self, size: u64, stream_window: u64) {
        self.size = self.size.max(size);
        self.stream_window = stream_window;
    }

    /// How much further the streams' offsets may go in all.
    pub fn room(&self) -> u64 {
        self.advertised.total - self.reached
    }

    pub fn check(&self) -> Result<(), Violation> {
        let is_within = self.fragments * FRAGMENT_BYTES <= 2 * self.size;
        if is_within { Ok(()) } else { Err(Violation::Overflow) }
    }

    pub fn memory(&self) -> u64 {
        self.reached - self.released + self.fragments * FRAGMENT_BYTES
    }

    /// A new limit is due once it would add 1/8 to what the peer has left beyond its reserve.
    pub fn is_limit_due(&self) -> bool {
        let left = self.advertised.total.saturating_sub(self.reached + self.size / 4);
        self.is_lost
            || self.released + self.size > self.advertised.total + left / 8
            || self.stream_window != self.advertised.stream_window
    }

    pub fn poll_limit(&mut self) -> Option<Limit> {
        self.is_limit_due().then(|| {
            let serial = self.advertised.serial + 1;
            let total = self.released + self.size;
            self.advertised = Limit { serial, total, stream_window: self.stream_window };
            self.is_lost = false;
            self.advertised
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a new stream may hold, once so many others have been filled and never read.
    fn share_beside(unread: usize) -> u64 {
        let mut allowed = Allowed::new();
        allowed.handle_limit(Limit { serial: 1, total: 16 << 20, stream_window: 1 << 20 });
        for _ in 0..unread {
            allowed.written += allowed.to_write(0);
        }
        allowed.to_write(0)
    }

    #[test]
    fn streams_that_are_not_read_leave_the_next_a_useful_window() {
        assert_eq!(share_beside(40), MOST_FROM_RESERVE);
        assert!(share_beside(768) >= LEAST_SHARE);
    }

    /// Open: see `journal/bugs/bug-connectors-6-abandoned-uploads-starve-the-rest.md`.
    #[test]
    #[should_panic(expected = "it crawls")]
    fn two_hundred_streams_that_are_not_read_leave_the_next_a_useful_window() {
        assert!(share_beside(200) > LEAST_SHARE, "it crawls");
    }
}
