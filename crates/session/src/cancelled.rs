//! When a client pays for downloads that reached it after their application had hung up.
//!
//! Those bytes are debt, and take up the relay's credit window. Another channel widens the window,
//! but needs the ledger. So once the relay has said `CreditBlocked` and no channel has come, the
//! client signs for some of them, and goes on doing so until one does come.
//!
//! Junk makes an application hang up too. So a relay earns at most 1/8 of the first window for each
//! cancelled stream, and only by declaring a shortage, which sends new connections elsewhere.

use std::time::Duration;

use tollgate_protocol::ByteCount;
use tollgate_runtime::Instant;

#[derive(Debug, Default)]
pub(crate) struct CancelledDownloads {
    /// What has arrived on cancelled streams, untaken, and has not been signed for.
    arrived: ByteCount,
    /// The most of that which may be signed for.
    allowance: ByteCount,
    /// From when it is, if the relay has been short of credit since the last channel came.
    due: Option<Instant>,
}

impl CancelledDownloads {
    /// How long another channel has to come. A session that stays stuck for a timeout is given up.
    const GRACE: Duration = Duration::from_millis(500);

    /// An eighth of the first window is twice what a relay needs free to end a shortage.
    pub fn most_of_a_stream(first_window: ByteCount) -> ByteCount {
        ByteCount(first_window.0 / 8)
    }

    pub fn handle_cancel(&mut self, first_window: ByteCount) {
        self.allowance = (self.allowance + Self::most_of_a_stream(first_window)).min(first_window);
    }

    pub fn handle_arrived(&mut self, bytes: ByteCount) {
        self.arrived = self.arrived.saturating_add(bytes);
    }

    pub fn handle_credit_blocked(&mut self, now: Instant) {
        self.due.get_or_insert(now + Self::GRACE);
    }

    pub fn handle_new_channel(&mut self) {
        self.due = None;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.due.filter(|_| self.arrived.min(self.allowance).0 > 0)
    }

    /// The bytes to sign for now.
    pub fn take_due(&mut self, now: Instant) -> Option<ByteCount> {
        self.poll_timeout().filter(|due| *due <= now)?;
        let bytes = self.arrived.min(self.allowance);
        self.arrived -= bytes;
        self.allowance -= bytes;
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: ByteCount = ByteCount(8000);

    #[test]
    fn only_what_arrived_is_paid_for_and_only_while_credit_is_short_and_no_channel_has_come() {
        let now = Instant::now();
        let later = now + CancelledDownloads::GRACE;
        let mut cancelled = CancelledDownloads::default();
        cancelled.handle_cancel(WINDOW);
        cancelled.handle_arrived(ByteCount(300));
        assert_eq!(cancelled.take_due(later), None);
        cancelled.handle_credit_blocked(now);
        assert_eq!(cancelled.take_due(now), None);
        assert_eq!(cancelled.take_due(later), Some(ByteCount(300)));
        assert_eq!(cancelled.take_due(later), None);
        cancelled.handle_arrived(ByteCount(300));
        cancelled.handle_new_channel();
        assert_eq!(cancelled.take_due(later), None);
    }

    #[test]
    fn a_relay_that_floods_a_cancelled_stream_earns_an_eighth_of_a_window() {
        let mut now = Instant::now();
        let mut cancelled = CancelledDownloads::default();
        cancelled.handle_cancel(WINDOW);
        let mut earned = ByteCount::ZERO;
        for _ in 0..100 {
            cancelled.handle_arrived(WINDOW);
            cancelled.handle_credit_blocked(now);
            now += CancelledDownloads::GRACE;
            earned += cancelled.take_due(now).unwrap_or_default();
        }
        assert_eq!(earned.0, WINDOW.0 / 8);
    }
}
