//! When a relay tells a client, over its signature, how much it has sent.
//!
//! Probers are paid for these statements. Every client gets them unasked, so that they do not mark a probe.

use tollgate_protocol::{ByteCount, ChannelId, Delivery};

/// What one connection has downloaded, and the channel that is paying for it.
#[derive(Debug, Default)]
pub(crate) struct Deliveries {
    /// Since the last payment.
    unpaid: ByteCount,
    current: Option<Delivery>,
    stated: ByteCount,
}

impl Deliveries {
    /// Less is no probe of any relay, and not worth a signature.
    const LEAST: ByteCount = ByteCount(2 << 10);
    /// Under this, a statement waits for the sum to double. That still proves over half of a probe.
    const SMALL: ByteCount = ByteCount(16 << 10);

    /// Counts payload that was sent to the client.
    pub fn handle_sent(&mut self, bytes: ByteCount) {
        self.unpaid += bytes;
    }

    /// Puts what was sent since the last receipt down to this channel. It returns a statement each time
    /// that the sum has grown by a quarter, so a gigabyte takes about 50 signatures.
    pub fn handle_receipt(&mut self, channel: ChannelId) -> Option<Delivery> {
        if self.current.take_if(|current| current.channel != channel).is_some() {
            self.stated = ByteCount::ZERO;
        }
        let current = self.current.get_or_insert(Delivery { channel, bytes: ByteCount::ZERO });
        current.bytes += std::mem::take(&mut self.unpaid);
        let doubled = self.stated.saturating_add(self.stated).clamp(Self::LEAST, Self::SMALL);
        if current.bytes < doubled.max(self.stated + ByteCount(self.stated.0 / 4)) {
            return None;
        }
        self.stated = current.bytes;
        Some(current.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: ChannelId = ChannelId([1; 32]);
    const SECOND: ChannelId = ChannelId([2; 32]);

    #[test]
    fn statements_are_few_and_the_last_covers_four_fifths() {
        let mut deliveries = Deliveries::default();
        let mut statements = Vec::new();
        for _ in 0..1 << 16 {
            deliveries.handle_sent(ByteCount(16 << 10));
            statements.extend(deliveries.handle_receipt(FIRST));
        }
        assert!(statements.len() <= 50, "{}", statements.len());
        let last = statements.last().expect("a gigabyte gets a statement").bytes;
        assert!(((4 << 30) / 5..=1 << 30).contains(&last.0), "{last}");
    }

    #[test]
    fn a_receipt_proves_no_download_and_one_download_serves_one_channel() {
        let mut deliveries = Deliveries::default();
        assert_eq!(deliveries.handle_receipt(FIRST), None);
        deliveries.handle_sent(ByteCount(1 << 20));
        assert!(deliveries.handle_receipt(FIRST).is_some());
        assert_eq!(deliveries.handle_receipt(SECOND), None);
    }

    #[test]
    fn a_short_probe_of_a_relay_of_300_kbps_gets_a_statement() {
        let mut deliveries = Deliveries::default();
        deliveries.handle_sent(ByteCount(7_500));
        assert!(deliveries.handle_receipt(FIRST).is_some(), "no statement came");
    }

    #[test]
    fn small_downloads_get_three_statements_and_the_last_always_covers_over_half() {
        let mut deliveries = Deliveries::default();
        let mut stated = vec![0];
        for sent in 1..Deliveries::SMALL.0 {
            deliveries.handle_sent(ByteCount(1));
            stated.extend(deliveries.handle_receipt(FIRST).map(|statement| statement.bytes.0));
            // The short probe of the slowest relay.
            assert!(sent < 2_500 || 2 * stated[stated.len() - 1] > sent, "{sent}: {stated:?}");
        }
        assert_eq!(stated[1..], [2 << 10, 4 << 10, 8 << 10]);
    }
}
