//! The client's meter: what it owes, and when to sign for it.
//!
//! A downloaded byte counts when the application takes it, not when it arrives. What a reset stream
//! leaves unread is paid for only to end a shortage of credit (`cancelled.rs`). An uploaded byte counts when the relay says that it has
//! passed it on, and never unless it was sent. Counted bytes go to the attached channels in order.
//!
//! Most sessions are short and end without a goodbye, so the payer does not wait for a round sum.
//! It signs when a step of the credit window has built up, when a stream ends, when traffic pauses,
//! and in any case within a quarter of a second. On a link that crawls, so many receipts would take a tenth of it, so a
//! frugal session waits for its next ping.
//!
//! Copies of one wallet take turns with a channel. Each adds only its own bytes, to a total that it
//! has been shown proof of, so whatever the relay says no byte is signed for twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tollgate_protocol::{ByteCount, ChannelId, ChannelTerms, NetworkId, Receipt, SecretKey};
use tollgate_runtime::Instant;

use crate::SessionError;
use crate::jitter::Jitter;
use crate::wire::{Payment, Revoke};

/// Counts one connection's bytes and signs for them.
///
/// Like every state machine in this crate, it is told the time, and says when to call it again:
///
/// ```
/// use tollgate_protocol::{ByteCount, ChannelTerms, Epoch, NetworkId, RelayId, SecretKey};
/// use tollgate_runtime::Instant;
/// use tollgate_session::Payer;
///
/// let key = SecretKey::generate();
/// let relay = RelayId([1; 32]);
/// let terms = ChannelTerms { id: key.id(), relay, deposit: ByteCount(1 << 26), expires: Epoch(9) };
/// let mut payer = Payer::default();
/// payer.attach(NetworkId([7; 32]), key, terms, ByteCount::ZERO);
///
/// // A few bytes are not worth a receipt until the traffic pauses.
/// let now = Instant::now();
/// payer.handle_taken(3, ByteCount(1_500), now);
/// assert!(payer.poll_payment(now).is_none());
///
/// let due = payer.poll_timeout().unwrap();
/// assert_eq!(payer.poll_payment(due).unwrap().receipts[0].total, ByteCount(1_500));
/// ```
#[derive(Debug, Default)]
pub struct Payer {
    /// Spent channels first, then those with money left in the order of their use.
    channels: VecDeque<PayingChannel>,
    unsigned: ByteCount,
    signed: ByteCount,
    sent: ByteCount,
    forwarded: ByteCount,
    taken: BTreeMap<u32, ByteCount>,
    /// When the oldest and the newest of the unsigned bytes were counted.
    counted: Option<(Instant, Instant)>,
    urgent: bool,
    pub(crate) is_frugal: bool,
    pub(crate) jitter: Jitter,
    /// When the payments made in a hurry would have been over, had they come one to a pause.
    urgent_until: Option<Instant>,
    /// When the payments made at pauses would have been over, had they come one to a refill.
    pauses_until: Option<Instant>,
}

/// How much of a channel has been used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelUse {
    /// The channel.
    pub terms: ChannelTerms,
    /// Its highest total, from this connection or an earlier one.
    pub signed: ByteCount,
    /// Another copy of the wallet has come to share it, and should be left with it.
    pub superseded: bool,
}

impl ChannelUse {
    /// What it can still pay for.
    pub fn remaining(&self) -> ByteCount {
        self.terms.deposit.saturating_sub(self.signed)
    }
}

impl Payer {
    /// A relay checks only so many small receipts. After a run of this many, they come one to a pause.
    const URGENT_BURST: u32 = 100;
    /// A pause this long is taken for the end of a transfer.
    const PAUSE: Duration = Duration::from_millis(40);
    /// A site that paces its writes pauses after each, so only this many pauses in a row bring a receipt. That
    /// outlasts the wait for a new channel, when the pauses are for lack of credit.
    const PAUSE_BURST: u32 = 40;
    /// After that, one does this often.
    const PAUSE_REFILL: Duration = Duration::from_secs(2);
    /// The most time's worth of traffic that a relay loses when a client vanishes.
    const LONGEST_WAIT: Duration = Duration::from_millis(250);
    /// The same in a frugal session. It is longer than the time between that session's pings.
    pub(crate) const LONGEST_FRUGAL_WAIT: Duration = Duration::from_secs(4);
    /// A sixteenth of the first credit window, so that paying is not what holds the relay back.
    const FIRST_STEP: u64 = 64 << 10;
    /// At this size, checking signatures is about a hundredth of a relay's work.
    const LARGEST_STEP: u64 = 4 << 20;
    const SPENT_CHANNELS_KEPT: usize = 64;

    /// Adds a channel, which has `signed` on it already, after those that it has. One that has been renewed keeps
    /// its place.
    pub fn attach(
        &mut self,
        network: NetworkId,
        key: SecretKey,
        terms: ChannelTerms,
        signed: ByteCount,
    ) {
        if let Some(paying) = self.channel_mut(terms.id) {
            // The relay hands a spent channel out afresh.
            paying.is_revoked &= paying.usage.remaining().0 > 0;
            paying.usage.terms.deposit = paying.usage.terms.deposit.max(terms.deposit);
            paying.usage.signed = paying.usage.signed.max(signed);
            return;
        }
        if self.channels().filter(|usage| usage.remaining().0 == 0).count()
            >= Self::SPENT_CHANNELS_KEPT
        {
            self.channels.pop_front();
        }
        let usage = ChannelUse { terms, signed, superseded: false };
        self.channels.push_back(PayingChannel { network, key, usage, is_revoked: false });
    }

    /// Signs no more on a channel until it is returned. It says whether the channel was here.
    pub fn handle_revoke(&mut self, Revoke { channel, superseded }: Revoke) -> bool {
        let Some(paying) = self.channel_mut(channel).filter(|paying| !paying.is_revoked) else {
            return false;
        };
        paying.is_revoked = true;
        paying.usage.superseded = superseded;
        true
    }

    /// A channel is back, with this total proved.
    pub fn handle_return(&mut self, channel: ChannelId, total: ByteCount) {
        if let Some(PayingChannel { usage, is_revoked, .. }) = self.channel_mut(channel) {
            usage.signed = usage.signed.max(total);
            *is_revoked = false;
        }
    }

    /// Whether something is owed that only a channel which is revoked can pay.
    pub fn awaits_turn(&self) -> bool {
        self.unsigned.0 > 0 && !self.can_sign() && self.left().0 > 0
    }

    /// Stops using a channel.
    pub fn detach(&mut self, channel: ChannelId) {
        self.channels.retain(|paying| paying.usage.terms.id != channel);
    }

    /// The application took these bytes from a stream.
    pub fn handle_taken(&mut self, stream: u32, bytes: ByteCount, now: Instant) {
        *self.taken.entry(stream).or_default() += bytes;
        self.count(bytes, now);
    }

    /// These bytes arrived on cancelled streams, and are to be paid for at once.
    pub(crate) fn handle_cancelled(&mut self, bytes: ByteCount, now: Instant) {
        self.count(bytes, now);
        self.hurry();
    }

    /// The application wrote these bytes to a stream.
    pub fn handle_sent(&mut self, bytes: ByteCount) {
        self.sent += bytes;
    }

    /// The relay says that it has passed on this much in all.
    pub fn handle_forwarded(&mut self, total: ByteCount, now: Instant) -> Result<(), SessionError> {
        let more = total.checked_sub(self.forwarded).filter(|_| total <= self.sent);
        self.count(more.ok_or(SessionError::FalseAcknowledgement)?, now);
        self.forwarded = total;
        // The relay has already waited to gather these.
        self.handle_end();
        Ok(())
    }

    /// Makes whatever is owed due at once, because the session or a channel is ending.
    pub fn flush(&mut self) {
        self.urgent_until = None;
        self.hurry();
    }

    /// A transfer has ended, so what is owed is due, unless many have ended lately.
    pub fn handle_end(&mut self) {
        if !self.is_frugal {
            self.hurry();
        }
    }

    /// The same, even in a frugal session.
    pub(crate) fn hurry(&mut self) {
        self.urgent = self.unsigned.0 > 0;
    }

    /// When [`Self::poll_payment`] will next have something, unless more happens first.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let (oldest, newest) = self.counted.filter(|_| self.can_sign())?;
        if self.has_full_step() {
            return Some(oldest);
        }
        if self.urgent {
            return Some(rate_limited(oldest, self.urgent_until, Self::URGENT_BURST * Self::PAUSE));
        }
        if self.is_frugal {
            return Some(oldest + Self::LONGEST_FRUGAL_WAIT);
        }
        let pause = Self::PAUSE.mul_f64(self.jitter.factor());
        let paused =
            rate_limited(newest + pause, self.pauses_until, Self::PAUSE_BURST * Self::PAUSE_REFILL);
        Some((oldest + self.jitter.shorten(Self::LONGEST_WAIT)).min(paused))
    }

    fn has_full_step(&self) -> bool {
        let step = (self.signed.0 / 64).clamp(Self::FIRST_STEP, Self::LARGEST_STEP);
        self.unsigned.0 as f64 >= step as f64 * self.jitter.factor()
    }

    /// Signs for what is owed, if it is due.
    pub fn poll_payment(&mut self, now: Instant) -> Option<Payment> {
        self.poll_timeout().filter(|due| *due <= now)?;
        if self.urgent && !self.has_full_step() {
            self.urgent_until =
                Some(self.urgent_until.map_or(now, |until| until.max(now)) + Self::PAUSE);
        } else if !self.has_full_step() {
            let until = self.pauses_until.map_or(now, |until| until.max(now));
            if until <= now + Self::PAUSE_BURST * Self::PAUSE_REFILL {
                self.pauses_until = Some(until + Self::PAUSE_REFILL.mul_f64(self.jitter.factor()));
            }
        }
        self.jitter.redraw();
        let mut receipts = Vec::new();
        for paying in self.channels.iter_mut().filter(|paying| !paying.is_revoked) {
            let part = self.unsigned.min(paying.usage.remaining());
            if part.0 > 0 {
                paying.usage.signed += part;
                self.unsigned -= part;
                self.signed += part;
                receipts.push(paying.receipt());
            }
        }
        if self.unsigned.0 == 0 {
            self.counted = None;
            self.urgent = false;
        }
        Some(Payment { receipts, taken: self.take_taken() })
    }

    /// What the application has taken from each stream since the last payment.
    pub(crate) fn take_taken(&mut self) -> Vec<(u32, ByteCount)> {
        std::mem::take(&mut self.taken).into_iter().collect()
    }

    /// The channels in use, after the last few that were spent.
    pub fn channels(&self) -> impl Iterator<Item = ChannelUse> {
        self.channels.iter().map(|paying| paying.usage)
    }

    /// The newest receipt of a channel.
    pub fn receipt(&self, channel: ChannelId) -> Option<Receipt> {
        self.channels
            .iter()
            .find(|paying| paying.usage.terms.id == channel)
            .map(PayingChannel::receipt)
    }

    /// What the channels can pay for beyond what has been counted.
    pub fn remaining(&self) -> ByteCount {
        self.left().saturating_sub(self.unsigned)
    }

    /// All that has been counted, in both directions.
    pub fn counted(&self) -> ByteCount {
        self.signed + self.unsigned
    }

    /// Uploaded, and not yet passed on.
    pub fn backlog(&self) -> ByteCount {
        self.sent - self.forwarded
    }

    fn channel_mut(&mut self, channel: ChannelId) -> Option<&mut PayingChannel> {
        self.channels.iter_mut().find(|paying| paying.usage.terms.id == channel)
    }

    fn can_sign(&self) -> bool {
        self.channels.iter().any(|paying| !paying.is_revoked && paying.usage.remaining().0 > 0)
    }

    fn left(&self) -> ByteCount {
        self.channels()
            .map(|usage| usage.remaining())
            .fold(ByteCount::ZERO, ByteCount::saturating_add)
    }

    fn count(&mut self, bytes: ByteCount, now: Instant) {
        if bytes.0 > 0 {
            self.unsigned += bytes;
            self.counted = Some((self.counted.map_or(now, |(oldest, _)| oldest), now));
        }
    }
}

/// When something that is `wanted` then may happen, if those before it are paid off at `until`.
fn rate_limited(wanted: Instant, until: Option<Instant>, burst: Duration) -> Instant {
    until.and_then(|until| until.checked_sub(burst)).map_or(wanted, |allowed| allowed.max(wanted))
}

#[derive(Debug)]
struct PayingChannel {
    network: NetworkId,
    key: SecretKey,
    usage: ChannelUse,
    is_revoked: bool,
}

impl PayingChannel {
    fn receipt(&self) -> Receipt {
        *Receipt::sign(self.network, &self.key, self.usage.signed)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Epoch, RelayId};

    use super::*;

    fn funded() -> Payer {
        let key = SecretKey::from_seed([1; 32]);
        let deposit = ByteCount(1 << 30);
        let terms =
            ChannelTerms { id: key.id(), relay: RelayId([1; 32]), deposit, expires: Epoch(9) };
        let mut payer = Payer::default();
        payer.attach(NetworkId([7; 32]), key, terms, ByteCount::ZERO);
        payer
    }

    #[test]
    fn the_end_of_a_fast_upload_is_signed_for_at_once() {
        let mut payer = funded();
        let mut now = Instant::now();
        let mut total = ByteCount::ZERO;
        for bytes in [5 << 20; 200].into_iter().chain([1000]).map(ByteCount) {
            now += Duration::from_millis(10);
            total += bytes;
            payer.handle_sent(bytes);
            payer.handle_forwarded(total, now).unwrap();
            assert!(payer.poll_payment(now).is_some(), "after {total}");
        }
    }

    #[test]
    fn a_paced_download_takes_few_receipts_and_no_byte_waits_long() {
        let mut payer = funded();
        let start = Instant::now();
        let mut unpaid_since = None;
        let mut receipts = 0;
        for ms in 0..60_000 {
            let now = start + Duration::from_millis(ms);
            if ms % 50 == 0 {
                payer.handle_taken(1, ByteCount(4000), now);
                unpaid_since.get_or_insert(ms);
            }
            if payer.poll_payment(now).is_some() {
                unpaid_since = None;
                receipts += 1;
            }
            assert!(unpaid_since.is_none_or(|since| ms < since + 250));
        }
        assert!(receipts < 5 * 60, "{receipts}");
    }
}
