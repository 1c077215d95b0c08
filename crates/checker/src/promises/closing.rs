//! How early a channel can lawfully have closed, and so be forgotten. Requests and answers get lost, so
//! the record gives only bounds, and each takes the reading that is kindest to the ledger.

use tollgate_protocol::{ByteCount, ChannelTerms, Epoch, Params, Timestamp};

use super::SKEW_MS;
use super::payouts::Unacknowledged;
use crate::ReadSource;
use crate::history::{ChannelHistory, History, claiming};

pub(super) struct Closings<'a> {
    pub history: &'a History,
    pub params: &'a Params,
    pub unacknowledged: Unacknowledged,
}

impl Closings<'_> {
    /// The first epoch in which a read may find that the ledger has forgotten a channel.
    pub fn kept_until(&self, channel: &ChannelHistory) -> Option<Epoch> {
        let Self { history, params, .. } = self;
        let kept_epochs = params.closed_epochs.min(params.claim_epochs);
        // It was open when it took its first receipt, and nothing more is promised to a cheat.
        let at_least = channel.acks.iter().map(|ack| ack.epoch.plus(kept_epochs)).min();
        let Some(terms) = channel.terms else { return at_least };
        let ends = self.window_ends(terms);
        match self.released(channel, terms).into_iter().chain(self.spent(channel, terms)).min() {
            // A channel goes when its last epoch settles, by which time the next has begun.
            Some(closing) => Some(closing.plus(params.closed_epochs).next().min(ends)),
            None if history.dishonest.contains(&terms.relay.key()) => Some(at_least?.min(ends)),
            None => Some(ends),
        }
    }

    /// The first epoch in which a channel takes no claims, though nobody closed it.
    pub fn window_ends(&self, terms: ChannelTerms) -> Epoch {
        terms.expires.plus(self.params.claim_epochs)
    }

    /// The earliest epoch in which a channel's whole deposit can have been saved. That it was signed for
    /// is not enough.
    pub fn spent(&self, channel: &ChannelHistory, terms: ChannelTerms) -> Option<Epoch> {
        // The log calls a channel closed only with its total, or to refuse a higher one.
        if !channel.seen_closed.is_empty() && self.highest_saved(channel) < terms.deposit {
            return None;
        }
        Some(self.open_until(channel, terms, channel.first_signed(terms.deposit)?, terms.deposit))
    }

    /// The earliest epoch in which a channel's relay can have closed it. Acknowledgements do not date
    /// that: an answer can be lost, and a repeat is acknowledged long afterwards.
    fn released(&self, channel: &ChannelHistory, terms: ChannelTerms) -> Option<Epoch> {
        let asked = self.history.released(terms)?;
        Some(self.open_until(channel, terms, asked, self.highest_saved(channel)))
    }

    fn highest_saved(&self, channel: &ChannelHistory) -> ByteCount {
        let believed = channel.reads.iter().filter(|read| self.history.believes(read.by));
        let acknowledged = channel.acks.iter().map(|ack| ack.total);
        acknowledged.chain(believed.filter_map(|read| read.saved)).max().unwrap_or_default()
    }

    /// The earliest epoch in which something that happened at `cause` can have closed a channel with
    /// `total` saved. A closed channel takes no higher total, so that had been signed and saved first.
    fn open_until(
        &self,
        channel: &ChannelHistory,
        terms: ChannelTerms,
        cause: Timestamp,
        total: ByteCount,
    ) -> Epoch {
        let history = self.history;
        let sent = cause.max(channel.first_signed(total).unwrap_or_default());
        let mut closing = self.claiming_at(sent).max(self.counted_from(channel, terms, total));
        for read in channel.reads.iter().filter(|read| history.believes(read.by)) {
            let Some(saved) = read.saved else { continue };
            // The log's read of a closed channel is heard together with the news that it is closed.
            let says_closed = channel.seen_closed.iter().any(|(heard, _)| *heard == read.heard);
            let says_open = matches!(read.by, ReadSource::Log(_)) && !says_closed;
            if saved >= total && !says_open {
                continue;
            }
            // The epoch before the read's may be in its grace, unless an earlier block has settled it.
            closing = closing.max(read.epoch.previous().unwrap_or_default());
            if let ReadSource::Log(height) = read.by {
                let before = history.checkpoints.range(..height).next_back();
                let settled = before.and_then(|(_, blocks)| blocks.iter().map(claiming).min());
                closing = closing.max(settled.unwrap_or_default());
            }
        }
        closing
    }

    /// The epoch after the last one through which the relay's rows have no room for this total.
    fn counted_from(
        &self,
        channel: &ChannelHistory,
        terms: ChannelTerms,
        total: ByteCount,
    ) -> Epoch {
        let mut from = Epoch(0);
        let rooms = self.unacknowledged.get(&terms.relay).into_iter().flatten();
        for (epoch, &room) in (0..).map(Epoch).zip(rooms) {
            if u128::from(total.saturating_sub(channel.acknowledged_by(epoch)).0) > room {
                from = epoch.next();
            }
        }
        from
    }

    /// The earliest epoch in which claims that were sent at this time can have counted.
    fn claiming_at(&self, sent: Timestamp) -> Epoch {
        let epoch_ms = self.params.epoch_ms;
        let bound = |(epoch, heard): (&Epoch, &Timestamp)| {
            let later_ms = heard.plus_ms(SKEW_MS).ms_since(sent);
            if later_ms == 0 {
                return *epoch;
            }
            // What was heard later counts too, since no epoch is short. One more may have been in its
            // grace, but the ledger leaves at least 3/8 of an epoch between settlements.
            let by_length = later_ms.div_ceil(epoch_ms) + 1;
            let by_settlements = later_ms / (epoch_ms / 8 * 3) + 1;
            Epoch(epoch.0.saturating_sub(by_length.min(by_settlements)))
        };
        self.history.claiming_by.iter().map(bound).max().unwrap_or_default()
    }
}
