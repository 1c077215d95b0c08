//! When a session sends as few packets as it can.
//!
//! On a link that leaves each user a few kB/s, a packet with only an acknowledgement or a pong costs as much
//! as 50 ms of her payload. So a *frugal* session lets those wait for a packet that leaves anyway, and sends
//! no copies. Only one end may know of the link: a relay of its own, and a client of its first hop's. That end
//! *asks* the other, with a flag in each packet.

use std::time::Duration;

use crate::Time;

/// How long the acknowledgement of a frugal session's packet may wait.
pub const FRUGAL_ACK_DELAY: Duration = Duration::from_secs(2);
/// How long its frames may wait, if no application waits for them.
pub const FRUGAL_FRAME_DELAY: Duration = Duration::from_secs(1);
/// Headers and padding add about half to a packet of this size, and more to a shorter one.
pub(crate) const SHORT_PACKET: u64 = 700;
/// After one, an ordered lane gathers even urgent frames for this long, as in Nagle's algorithm.
pub(crate) const SHORT_PACKET_GAP: Duration = Duration::from_millis(800);
/// A request lasts this long, which is more than the time between a busy session's pings.
const REQUEST_LIFE: Duration = Duration::from_secs(6);

#[derive(Debug, Default)]
pub(crate) struct Frugality {
    asks_until: Time,
    asked_until: Time,
    /// When the frames that are waiting for company must leave.
    held_until: Option<Time>,
}

impl Frugality {
    pub fn ask(&mut self, now: Time) {
        self.asks_until = now + REQUEST_LIFE;
    }

    pub fn handle_asked(&mut self, now: Time) {
        self.asked_until = now + REQUEST_LIFE;
    }

    pub fn is_asking(&self, now: Time) -> bool {
        now < self.asks_until
    }

    pub fn is_on(&self, now: Time) -> bool {
        now < self.asks_until.max(self.asked_until)
    }

    /// Whether frames that need not hurry should go on waiting.
    pub fn holds(&mut self, now: Time) -> bool {
        self.is_on(now) && now < *self.held_until.get_or_insert(now + FRUGAL_FRAME_DELAY)
    }

    pub fn handle_none_held(&mut self) {
        self.held_until = None;
    }

    pub fn next_timer(&self, now: Time) -> Option<Time> {
        self.held_until.filter(|&at| at > now)
    }
}
