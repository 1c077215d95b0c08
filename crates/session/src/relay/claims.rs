//! Receipts that the ledger has not acknowledged, and when to send them. It has no clock or sockets.
//!
//! Only a channel's newest receipt matters, and one that is still in use will need another at the
//! epoch's end whatever is sent before. So claims are sent, at moments of its own that spread the
//! network's load:
//!
//! - five times an epoch, channels that are closing, have long been quiet, or have much at stake;
//! - shortly before the end, all that are quiet;
//! - in the last 32 s of a long epoch, five times, all that are unlikely to have another receipt, since everyone's
//!   payout waits for the next step;
//! - at the end, everything that is left;
//! - after an outage, everything again: the ledger's clock has postponed an end that had passed, or no validator
//!   could be reached.
//!
//! A slow answer is no outage, and the next epoch's receipts would only queue with this one's. But a halt that is
//! too brief for the ledger's clock can be much of a short epoch. There a late answer to the last claims brings one
//! more sweep.
//!
//! While a batch is unanswered, only an epoch's end sends another. Every other sweep waits for the answer, as
//! in Nagle's algorithm. So slow validators get fewer and fuller batches, and a stall leaves them no pile.
//!
//! A receipt is dropped only when a certificate covers it. All times are the ledger's.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    ByteCount, ChannelId, Checkpoint, Claims, Digest, Epoch, Params, Receipt, Refusal, RelayId,
    Timestamp, Transaction,
};

/// The ledger's time, as well as a relay knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerTime {
    /// The estimate, which is a little behind if anything.
    pub now: Timestamp,
    /// The epoch of the newest checkpoint.
    pub epoch: Epoch,
    /// When that checkpoint said it would end.
    pub epoch_ends: Timestamp,
}

impl LedgerTime {
    /// Some time after a checkpoint.
    pub fn new(now: Timestamp, latest: &Checkpoint) -> Self {
        Self { now, epoch: latest.epoch, epoch_ends: latest.epoch_ends }
    }

    /// The epoch in which traffic now falls, unless an outage is stretching the one before.
    pub fn current_epoch(&self) -> Epoch {
        self.epoch.plus((self.now >= self.epoch_ends).into())
    }
}

/// A receipt that is waiting, as it is kept on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unsaved {
    /// The channel.
    pub channel: ChannelId,
    /// Its newest receipt, unless that is saved and only the closing is left.
    pub receipt: Option<Receipt>,
    /// How much of the total is new to the ledger.
    pub bytes: ByteCount,
    /// The epoch in which the oldest of that was signed for.
    pub since: Epoch,
    /// Whether to close the channel too.
    pub close: bool,
}

/// What an acknowledgement settled.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acknowledged {
    /// Newly saved.
    pub saved: ByteCount,
    /// The part of that which an earlier run may have had saved.
    pub doubtful: ByteCount,
    /// Signed for, and turned down for good.
    pub refused: ByteCount,
    /// Turned down too, but an earlier claim may have saved it.
    pub unknown: ByteCount,
    /// The channels that were turned down.
    pub dead: Vec<ChannelId>,
    /// The earliest epoch in which any of it was signed for.
    pub since: Option<Epoch>,
}

/// One relay's unacknowledged receipts.
#[derive(Debug)]
pub struct PendingClaims {
    epoch_ms: u64,
    /// This relay's place in each sweep, in thousandths.
    phase: u64,
    entries: BTreeMap<ChannelId, Entry>,
    due: Vec<ChannelId>,
    /// Sweeps up to this time are done.
    swept: Timestamp,
    /// The ledger's time at the last poll.
    polled: Option<LedgerTime>,
    /// When a short epoch's last claims should have been answered, until something is.
    answer_due: Option<Timestamp>,
    /// Whether that time has passed, or a batch has failed, since the last answer.
    is_held_up: bool,
    /// Batches that have not been answered.
    in_flight: usize,
}

#[derive(Debug)]
struct Entry {
    unsaved: Unsaved,
    /// The part of `unsaved.bytes` that an earlier run may have had saved.
    doubtful: ByteCount,
    touched: Timestamp,
    /// When it had the receipt before its last.
    touched_before: Timestamp,
    is_due: bool,
    /// The highest total that is on its way.
    sent: Option<ByteCount>,
    /// Each epoch after `unsaved.since` in which it had a receipt, and its total when that epoch began.
    /// A channel expires, so they are few.
    later: Vec<(Epoch, ByteCount)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Sweep {
    Ripe,
    Quiet,
    /// All but those that have had two receipts in as much time as is left until then.
    LastCall(Timestamp),
    All,
    /// All, at an epoch's end.
    End,
}

impl PendingClaims {
    const MUCH_AT_STAKE: ByteCount = ByteCount(8 << 20);
    /// In a shorter one the sweep of quiet channels is near enough to the end.
    pub const LONG_EPOCH_MS: u64 = 150_000;
    /// A channel with two receipts in this long is left for the end, however near that is.
    const BUSY_MS: u64 = 1_500;

    /// Starts with what was left from before, which is sent at once.
    pub fn new(relay: RelayId, params: &Params, left: Vec<Unsaved>) -> Self {
        let [high, low, ..] = Digest::of("tollgate/sweep/1", &relay).0;
        let entry = |unsaved: Unsaved| {
            let entry = Entry::new(unsaved, Timestamp(0));
            (unsaved.channel, Entry { is_due: true, doubtful: unsaved.bytes, ..entry })
        };
        Self {
            epoch_ms: params.epoch_ms,
            phase: u64::from(u16::from_be_bytes([high, low])) % 1000,
            due: left.iter().map(|unsaved| unsaved.channel).collect(),
            entries: left.into_iter().map(entry).collect(),
            swept: Timestamp(0),
            polled: None,
            answer_due: None,
            is_held_up: false,
            in_flight: 0,
        }
    }

    /// Takes a checked receipt, which is `more` above the highest that the relay knew of.
    pub fn handle_receipt(&mut self, receipt: Receipt, more: ByteCount, time: LedgerTime) {
        // The caller may have read the time just before a sweep got in, and an epoch that has been
        // swept for the last time would otherwise wait a whole epoch more for this receipt.
        let time = LedgerTime { now: time.now.max(self.swept), ..time };
        let entry = self.entry(receipt.channel, time);
        if entry.unsaved.receipt.is_some_and(|held| held.total >= receipt.total) {
            return;
        }
        let epoch = time.current_epoch();
        let is_first = entry.unsaved.receipt.is_none();
        let newest = entry.later.last().map_or(entry.unsaved.since, |(epoch, _)| *epoch);
        match entry.unsaved.receipt.replace(receipt) {
            None => entry.unsaved.since = epoch,
            Some(held) if epoch > newest => entry.later.push((epoch, held.total)),
            Some(_) => {}
        }
        entry.unsaved.bytes += more;
        entry.touched_before = if is_first { Timestamp(0) } else { entry.touched };
        entry.touched = time.now;
    }

    /// So much of what was just taken may be no news to the ledger, since the relay's disk may be old.
    pub fn doubt(&mut self, channel: ChannelId, bytes: ByteCount) {
        if let Some(entry) = self.entries.get_mut(&channel) {
            entry.doubtful = (entry.doubtful + bytes).min(entry.unsaved.bytes);
        }
    }

    /// The relay is done with a channel, and its owner should get the change.
    pub fn handle_close(&mut self, channel: ChannelId, time: LedgerTime) {
        self.entry(channel, time).unsaved.close = true;
    }

    /// Makes everything due, because the relay is stopping.
    pub fn flush(&mut self) {
        self.sweep(Sweep::All, self.swept);
    }

    /// Makes the closing channels due, because the relay has been away and their owners have waited for the change.
    pub fn hurry_closes(&mut self) {
        self.sweep(Sweep::Ripe, self.swept);
    }

    /// The next batch to submit. Each must be answered with [`Self::handle_saved`] or
    /// [`Self::handle_failure`].
    pub fn poll_claims(&mut self, time: LedgerTime) -> Option<Claims> {
        self.is_held_up |= self.answer_due.is_some_and(|due| due <= time.now);
        // Another outage may come before the new end, and then the epoch may settle with what it has.
        if self.polled.replace(time).is_some_and(|before| self.is_postponed(before, time)) {
            self.flush();
        }
        let is_idle = self.in_flight == 0;
        // The estimate goes back if it was ahead of the ledger.
        self.swept = self.swept.min(time.now);
        let passed = self.sweeps(time).filter(|(at, _)| self.swept < *at && *at <= time.now);
        if let Some(sweep) = passed.map(|(_, sweep)| sweep).max()
            && (is_idle || sweep == Sweep::End)
        {
            self.sweep(sweep, time.now);
            // However far ahead the estimate is, the next epoch's sweeps are still to come.
            self.swept = time.now.min(time.epoch_ends);
            if sweep == Sweep::End && self.epoch_ms < Self::LONG_EPOCH_MS && !self.due.is_empty() {
                self.answer_due = Some(time.now.plus_ms(self.epoch_ms / 20));
            }
        }
        let mut claims = Claims { receipts: Vec::new(), close: Vec::new() };
        let batch = self.due.len().saturating_sub(Transaction::MAX_ITEMS);
        for channel in self.due.drain(batch..) {
            let Some(entry) = self.entries.get_mut(&channel) else { continue };
            let Unsaved { receipt, close, .. } = entry.unsaved;
            claims.receipts.extend(receipt);
            claims.close.extend(close.then_some(channel));
            entry.is_due = false;
            entry.sent = receipt.map(|receipt| receipt.total);
        }
        let is_wanted = !claims.receipts.is_empty() || !claims.close.is_empty();
        self.in_flight += usize::from(is_wanted);
        is_wanted.then_some(claims)
    }

    /// Whether a batch is unanswered.
    pub fn is_waiting(&self) -> bool {
        self.in_flight > 0
    }

    /// When the next sweep is, if the newest checkpoint is recent enough to tell.
    pub fn poll_timeout(&self, time: LedgerTime) -> Option<Timestamp> {
        self.sweeps(time).map(|(at, _)| at).filter(|at| *at > time.now).min()
    }

    /// A quorum certified that these claims are saved, except at the `refused` places.
    pub fn handle_saved(&mut self, claims: &Claims, refused: &[(u16, Refusal)]) -> Acknowledged {
        self.in_flight = self.in_flight.saturating_sub(1);
        let mut outcome = Acknowledged::default();
        for (place, receipt) in claims.receipts.iter().enumerate() {
            let Some(entry) = self.entries.get_mut(&receipt.channel) else { continue };
            let Some(newest) = entry.unsaved.receipt else { continue };
            if let Some((_, refusal)) = refused.iter().find(|(at, _)| usize::from(*at) == place) {
                let unknown = match *refusal {
                    // The ledger no longer knows what a channel that it has forgotten had saved.
                    Refusal::UnknownChannel => entry.unsaved.bytes,
                    // A restart has undone a renewal, and the ledger saves what the deposit covers.
                    Refusal::OverDeposit { deposit } => {
                        entry.unsaved.bytes.saturating_sub(newest.total.saturating_sub(deposit))
                    }
                    _ => entry.doubtful,
                };
                outcome.unknown += unknown;
                outcome.refused += entry.unsaved.bytes - unknown;
                outcome.dead.push(receipt.channel);
                self.entries.remove(&receipt.channel);
                continue;
            }
            let unsaved = &mut entry.unsaved;
            let beyond = newest.total.saturating_sub(receipt.total);
            let saved = unsaved.bytes.saturating_sub(beyond);
            outcome.saved += saved;
            outcome.doubtful += entry.doubtful.min(saved);
            entry.doubtful = entry.doubtful.saturating_sub(saved);
            outcome.since =
                Some(outcome.since.map_or(unsaved.since, |since| since.min(unsaved.since)));
            unsaved.bytes = unsaved.bytes.min(beyond);
            entry.sent.take_if(|total| *total == receipt.total);
            for (epoch, _) in entry.later.extract_if(.., |(_, before)| *before <= receipt.total) {
                unsaved.since = epoch;
            }
            if beyond.0 == 0 {
                unsaved.receipt = None;
                if !unsaved.close {
                    self.entries.remove(&receipt.channel);
                }
            }
        }
        for channel in &claims.close {
            if self.entries.get(channel).is_some_and(|entry| entry.unsaved.receipt.is_none()) {
                self.entries.remove(channel);
            }
        }
        self.answer_due = None;
        if std::mem::take(&mut self.is_held_up) {
            self.flush();
        }
        outcome
    }

    /// Nobody acknowledged these claims. Their channels are due again, with their newest receipts.
    pub fn handle_failure(&mut self, claims: &Claims) {
        self.in_flight = self.in_flight.saturating_sub(1);
        self.is_held_up = true;
        let receipts =
            claims.receipts.iter().map(|receipt| (&receipt.channel, Some(receipt.total)));
        for (channel, total) in receipts.chain(claims.close.iter().map(|channel| (channel, None))) {
            // A newer receipt that is on its way has its own answer coming.
            let overtaken =
                |entry: &Entry| entry.sent.zip(total).is_some_and(|(sent, lost)| sent > lost);
            if let Some(entry) =
                self.entries.get_mut(channel).filter(|entry| !entry.is_due && !overtaken(entry))
            {
                entry.is_due = true;
                entry.sent = None;
                self.due.push(*channel);
            }
        }
    }

    /// Everything that is waiting.
    pub fn unsaved(&self) -> impl ExactSizeIterator<Item = &Unsaved> {
        self.entries.values().map(|entry| &entry.unsaved)
    }

    /// The bytes that are waiting: those that are surely new to the ledger, and those that may not be.
    pub fn unsaved_bytes(&self) -> (ByteCount, ByteCount) {
        let all: ByteCount = self.unsaved().map(|unsaved| unsaved.bytes).sum();
        let doubtful = self.entries.values().map(|entry| entry.doubtful).sum();
        (all - doubtful, doubtful)
    }

    /// What is waiting for one channel.
    pub fn get(&self, channel: ChannelId) -> Option<&Unsaved> {
        self.entries.get(&channel).map(|entry| &entry.unsaved)
    }

    fn entry(&mut self, channel: ChannelId, time: LedgerTime) -> &mut Entry {
        let bytes = ByteCount::ZERO;
        let since = time.current_epoch();
        let unsaved = Unsaved { channel, receipt: None, bytes, since, close: false };
        self.entries.entry(channel).or_insert(Entry::new(unsaved, time.now))
    }

    /// Whether an end that had passed has been put ahead again. In a grace that is the running epoch's start.
    fn is_postponed(&self, before: LedgerTime, time: LedgerTime) -> bool {
        let starts_later = time.epoch_ends > time.now.plus_ms(self.epoch_ms);
        let runs_on = time.epoch == before.epoch && before.epoch_ends <= time.now;
        time.epoch_ends > before.epoch_ends && (starts_later || runs_on)
    }

    /// The sweeps of the newest checkpoint's epoch. They begin with the end of the one before, which
    /// is news if an outage stretched that epoch past the end that was announced.
    fn sweeps(&self, time: LedgerTime) -> impl Iterator<Item = (Timestamp, Sweep)> + use<> {
        let length = self.epoch_ms;
        let phase = self.phase;
        let start = Timestamp(time.epoch_ends.0.saturating_sub(length));
        let at =
            move |millionths: u64| start.plus_ms(length.saturating_mul(millionths) / 1_000_000);
        let ripe =
            (0..5).map(move |index| (at(50_000 + (index * 1000 + phase) * 160), Sweep::Ripe));
        let quiet = (at(870_000 + phase * 100), Sweep::Quiet);
        // Each leaves the next half as much, and is spread over half as long.
        let last_calls = [32_000, 16_000, 8_000, 4_000, 2_000].map(|earliest_ms| {
            let lead_ms = earliest_ms * (2_000 - phase) / 2_000;
            (Timestamp(time.epoch_ends.0.saturating_sub(lead_ms)), Sweep::LastCall(time.epoch_ends))
        });
        let last_calls = last_calls.into_iter().filter(move |_| length >= Self::LONG_EPOCH_MS);
        ripe.chain([(start, Sweep::End), quiet, (time.epoch_ends, Sweep::End)]).chain(last_calls)
    }

    fn sweep(&mut self, sweep: Sweep, now: Timestamp) {
        for (channel, entry) in &mut self.entries {
            let Unsaved { receipt, bytes, close, .. } = entry.unsaved;
            let quiet_ms = now.ms_since(entry.touched);
            let is_ripe = close || bytes >= Self::MUCH_AT_STAKE || quiet_ms >= self.epoch_ms / 4;
            let is_wanted = match sweep {
                Sweep::Ripe => is_ripe,
                // The end is near, so what is at stake can wait for it.
                Sweep::Quiet => close || quiet_ms >= self.epoch_ms / 50,
                Sweep::LastCall(ends) => {
                    close
                        || now.ms_since(entry.touched_before)
                            >= ends.ms_since(now).max(Self::BUSY_MS)
                }
                Sweep::All | Sweep::End => true,
            };
            let is_sent =
                receipt.zip(entry.sent).is_some_and(|(newest, sent)| newest.total == sent);
            if is_wanted && !is_sent && !entry.is_due {
                entry.is_due = true;
                self.due.push(*channel);
            }
        }
    }
}

impl Entry {
    fn new(unsaved: Unsaved, touched: Timestamp) -> Self {
        Self {
            unsaved,
            doubtful: ByteCount::ZERO,
            touched,
            touched_before: Timestamp(0),
            is_due: false,
            sent: None,
            later: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tollgate_protocol::Signature;

    use super::*;

    const EPOCH_MS: u64 = 60_000;

    fn at(ms: u64) -> LedgerTime {
        let epoch = ms / EPOCH_MS;
        let epoch_ends = Timestamp((epoch + 1) * EPOCH_MS);
        LedgerTime { now: Timestamp(ms), epoch: Epoch(epoch), epoch_ends }
    }

    fn book(relay: u8) -> PendingClaims {
        PendingClaims::new(RelayId([relay; 32]), &Params::for_epoch_ms(EPOCH_MS), Vec::new())
    }

    fn receipt(channel: u8, total: u64) -> Receipt {
        let channel = ChannelId([channel; 32]);
        let signature = Signature([0; 64]);
        Receipt { channel, total: ByteCount(total), signature }
    }

    #[test]
    fn a_busy_channel_is_sent_once_at_the_end_and_a_finished_one_well_before() {
        let mut book = book(1);
        let mut sent = Vec::new();
        book.handle_receipt(receipt(1, 5), ByteCount(5), at(0));
        for ms in (100..=EPOCH_MS).step_by(100) {
            book.handle_receipt(receipt(2, ms), ByteCount(100), at(ms));
            if let Some(claims) = book.poll_claims(at(ms)) {
                book.handle_saved(&claims, &[]);
                sent.push((ms, claims.receipts));
            }
        }
        assert_eq!(sent.len(), 2);
        assert!(sent[0].0 < EPOCH_MS / 2 && sent[0].1 == [receipt(1, 5)]);
        assert_eq!(sent[1], (EPOCH_MS, vec![receipt(2, EPOCH_MS)]));
        assert_eq!(book.unsaved().len(), 0);
    }

    #[test]
    fn a_long_epoch_leaves_only_its_last_seconds_for_the_end() {
        let params = Params::for_epoch_ms(600_000);
        let mut book = PendingClaims::new(RelayId([1; 32]), &params, Vec::new());
        let at =
            |ms| LedgerTime { epoch_ends: Timestamp(600_000), now: Timestamp(ms), epoch: Epoch(0) };
        for tick in 1000..1200 {
            if let Some(claims) = book.poll_claims(at(500 * tick)) {
                book.handle_saved(&claims, &[]);
            }
            book.handle_receipt(receipt(tick as u8, 5), ByteCount(5), at(500 * tick));
        }
        assert!((1..4).contains(&book.poll_claims(at(600_000)).unwrap().receipts.len()));
    }

    #[test]
    fn every_relay_makes_one_last_call_in_each_halving_of_the_last_32_seconds() {
        let end = Timestamp(600_000);
        let time = LedgerTime { now: Timestamp(0), epoch: Epoch(0), epoch_ends: end };
        for relay in 0..=255 {
            let params = Params::for_epoch_ms(end.0);
            let book = PendingClaims::new(RelayId([relay; 32]), &params, Vec::new());
            let calls = book.sweeps(time).filter(|(_, sweep)| *sweep == Sweep::LastCall(end));
            let leads = calls.map(|(at, _)| ((end.ms_since(at) - 1) / 1_000).ilog2());
            assert_eq!(Vec::from_iter(leads), [4, 3, 2, 1, 0]);
        }
    }

    #[test]
    fn in_a_long_epoch_a_channel_that_stays_busy_with_little_at_stake_is_claimed_once() {
        let params = Params::for_epoch_ms(600_000);
        let mut book = PendingClaims::new(RelayId([1; 32]), &params, Vec::new());
        let mut sent = Vec::new();
        for now in (500..=600_000).step_by(500).map(Timestamp) {
            let time = LedgerTime { epoch_ends: Timestamp(600_000), now, epoch: Epoch(0) };
            book.handle_receipt(receipt(1, now.0), ByteCount(500), time);
            if let Some(claims) = book.poll_claims(time) {
                book.handle_saved(&claims, &[]);
                sent.push(now);
            }
        }
        assert_eq!(sent, [Timestamp(600_000)]);
    }

    #[test]
    fn a_receipt_that_loses_the_race_with_the_last_sweep_is_of_the_next_epoch() {
        let mut book = book(1);
        let ending = at(EPOCH_MS - 1);
        assert_eq!(book.poll_claims(LedgerTime { now: Timestamp(EPOCH_MS), ..ending }), None);
        book.handle_receipt(receipt(1, 5), ByteCount(5), ending);
        assert_eq!(book.unsaved().next().unwrap().since, Epoch(1));
    }

    #[test]
    fn an_older_claim_that_fails_does_not_make_the_next_epochs_receipts_seem_late() {
        let mut book = book(1);
        let [older, last] = [(5, EPOCH_MS - 1), (9, EPOCH_MS)].map(|(total, sweep)| {
            book.handle_receipt(receipt(1, total), ByteCount(4), at(0));
            book.poll_claims(at(sweep)).unwrap()
        });
        book.handle_receipt(receipt(1, 13), ByteCount(4), at(EPOCH_MS + 1));
        book.handle_failure(&older);
        book.handle_saved(&last, &[]);
        assert_eq!(book.unsaved().next().unwrap().since, Epoch(1));
    }

    #[test]
    fn a_sweep_before_the_last_one_is_answered_does_not_make_the_next_epochs_receipts_seem_late() {
        let mut book = book(1);
        book.handle_receipt(receipt(1, 5), ByteCount(5), at(0));
        let last = book.poll_claims(at(EPOCH_MS)).unwrap();
        book.handle_receipt(receipt(1, 9), ByteCount(4), at(EPOCH_MS + 1_000));
        book.handle_close(ChannelId([1; 32]), at(EPOCH_MS + 1_000));
        book.flush();
        let next = book.poll_claims(at(EPOCH_MS + EPOCH_MS / 4)).unwrap();
        let since = [last, next].map(|claims| book.handle_saved(&claims, &[]).since);
        assert_eq!(since, [Some(Epoch(0)), Some(Epoch(1))]);
    }

    #[test]
    fn relays_do_not_sweep_together() {
        let moments = (0..100).map(|relay| book(relay).poll_timeout(at(1)).unwrap().0 / 1_000);
        assert!(moments.collect::<std::collections::BTreeSet<_>>().len() >= 9);
    }

    #[test]
    fn an_epoch_that_an_outage_stretched_is_flushed_again_at_its_real_end() {
        let mut book = book(1);
        let overdue = |ms| LedgerTime { now: Timestamp(ms), ..at(0) };
        assert_eq!(book.poll_claims(overdue(EPOCH_MS)), None);
        book.handle_receipt(receipt(1, 5), ByteCount(5), overdue(70_000));
        assert_eq!(book.poll_claims(overdue(79_000)), None);
        let resumed = LedgerTime { epoch_ends: Timestamp(140_000), ..at(80_100) };
        assert_eq!(book.poll_claims(resumed).unwrap().receipts, [receipt(1, 5)]);
    }

    #[test]
    fn what_came_while_an_epochs_last_claims_were_held_up_follows_them_at_once() {
        let follows = |waited_ms, fails| {
            let mut book = book(1);
            book.handle_receipt(receipt(1, 5), ByteCount(5), at(0));
            let mut last = book.poll_claims(at(EPOCH_MS));
            let later = at(EPOCH_MS + waited_ms);
            if fails {
                book.handle_failure(&last.take().unwrap());
            }
            let last = book.poll_claims(later).or(last).unwrap();
            book.handle_receipt(receipt(2, 7), ByteCount(7), later);
            book.handle_saved(&last, &[]);
            book.poll_claims(later).is_some_and(|claims| claims.receipts == [receipt(2, 7)])
        };
        assert!(!follows(500, false) && follows(500, true) && follows(EPOCH_MS / 20, false));
    }

    #[test]
    fn in_a_long_epoch_a_slow_answer_brings_nothing_more_and_a_postponed_end_brings_everything() {
        let follows = |epoch, epoch_ends| {
            let params = Params::for_epoch_ms(600_000);
            let mut book = PendingClaims::new(RelayId([1; 32]), &params, Vec::new());
            let end = Timestamp(600_000);
            let ending = LedgerTime { now: end, epoch: Epoch(0), epoch_ends: end };
            book.handle_receipt(receipt(1, 5), ByteCount(5), ending);
            let last = book.poll_claims(ending).unwrap();
            let late = LedgerTime { now: Timestamp(633_000), ..ending };
            assert_eq!(book.poll_claims(late), None);
            book.handle_receipt(receipt(2, 7), ByteCount(7), late);
            book.handle_saved(&last, &[]);
            let news =
                LedgerTime { epoch: Epoch(epoch), epoch_ends: Timestamp(epoch_ends), ..late };
            let follows = book.poll_claims(news).is_some();
            book.handle_receipt(receipt(3, 9), ByteCount(9), news);
            assert_eq!(book.poll_claims(news), None);
            follows
        };
        assert!(!follows(1, 1_200_000), "the grace is only slow");
        assert!(follows(0, 643_000) && follows(1, 1_243_000));
    }

    #[test]
    fn a_stall_leaves_no_pile_of_batches_for_the_validators_to_work_through() {
        let mut book = book(1);
        let much = PendingClaims::MUCH_AT_STAKE;
        let mut unanswered = 0;
        for second in 1..=EPOCH_MS / 1000 {
            book.handle_receipt(receipt(1, second * much.0), much, at(1000 * second));
            unanswered += usize::from(book.poll_claims(at(1000 * second)).is_some());
        }
        assert!(unanswered <= 2, "{unanswered} batches for one channel wait at the validators");
    }

    #[test]
    fn a_batch_that_is_never_answered_keeps_no_receipt_from_any_epochs_end() {
        let mut book = book(1);
        book.handle_receipt(receipt(1, 5), ByteCount(5), at(0));
        book.poll_claims(at(EPOCH_MS / 2)).unwrap();
        for epoch in 1..20 {
            book.handle_receipt(receipt(2, epoch), ByteCount(1), at(epoch * EPOCH_MS - 1));
            let last = book.poll_claims(at(epoch * EPOCH_MS)).unwrap();
            assert_eq!(last.receipts, [receipt(2, epoch)]);
        }
    }

    #[test]
    fn a_relay_whose_clock_is_far_ahead_of_the_ledgers_claims_in_every_epoch() {
        let mut book = book(1);
        for epoch in 1..20 {
            let time = LedgerTime { now: at((epoch + 10) * EPOCH_MS).now, ..at(epoch * EPOCH_MS) };
            book.handle_receipt(receipt(1, epoch), ByteCount(1), time);
            let claims = book.poll_claims(time).expect("an epoch went by with no claims");
            book.handle_saved(&claims, &[]);
        }
    }

    #[test]
    fn an_epochs_last_sweep_is_made_again_if_the_clock_that_brought_it_was_ahead() {
        let mut book = book(1);
        assert_eq!(book.poll_claims(LedgerTime { now: Timestamp(10 * EPOCH_MS), ..at(0) }), None);
        assert_eq!(book.poll_claims(at(EPOCH_MS - 2)), None);
        book.handle_receipt(receipt(1, 5), ByteCount(5), at(EPOCH_MS - 1));
        assert_eq!(book.poll_claims(at(EPOCH_MS)).unwrap().receipts, [receipt(1, 5)]);
    }

    #[test]
    fn what_waited_for_an_answer_leaves_as_soon_as_it_comes() {
        let mut book = book(1);
        book.handle_receipt(receipt(1, 5), ByteCount(5), at(0));
        let first = book.poll_claims(at(EPOCH_MS / 2)).unwrap();
        let later = at(EPOCH_MS * 3 / 4);
        book.handle_receipt(receipt(2, 7), ByteCount(7), later);
        book.handle_close(ChannelId([2; 32]), at(0));
        assert_eq!(book.poll_claims(later), None);
        book.handle_saved(&first, &[]);
        assert_eq!(book.poll_claims(later).unwrap().receipts, [receipt(2, 7)]);
    }

    #[test]
    fn a_refused_receipt_is_written_off_and_the_rest_of_its_batch_is_saved() {
        let mut book = book(1);
        book.handle_receipt(receipt(1, 5), ByteCount(5), at(0));
        book.handle_receipt(receipt(2, 7), ByteCount(7), at(0));
        let claims = book.poll_claims(at(EPOCH_MS)).unwrap();
        let outcome = book.handle_saved(&claims, &[(0, Refusal::ClosedChannel)]);
        assert_eq!((outcome.refused.0, outcome.saved.0), (5, 7));
        assert_eq!(outcome.dead, [ChannelId([1; 32])]);
    }

    proptest! {
            #[test]
            fn however_answers_are_lost_or_reordered_every_byte_is_saved_and_counted_once(
                steps in prop::collection::vec((0..4u8, 0..5u8, 1..9_000_000u64, 0..20_000u64), 0..150),
            ) {
    let mut book = book(1);
    let mut now = 0;
    let mut flying = Vec::new();
    let mut signed = [0; 5];
    let mut saved = [0; 5];
    let mut counted = 0;
                let mut history = Vec::new();
                let mut save = |book: &mut PendingClaims, claims: Claims| {
                    for receipt in &claims.receipts {
                        let total = &mut saved[usize::from(receipt.channel.0[0])];
                        *total = receipt.total.0.max(*total);
                    }
                    counted += book.handle_saved(&claims, &[]).saved.0;
                };
                for (action, which, bytes, pause) in steps {
                    now += pause;
                    let place = usize::from(which);
                    match action {
                        0 if place < flying.len() => book.handle_failure(&flying.remove(place)),
                        1 if place < flying.len() => save(&mut book, flying.remove(place)),
                        _ => {
                            signed[place] += bytes;
                            book.handle_receipt(receipt(which, signed[place]), ByteCount(bytes), at(now));
                            history.push((receipt(which, signed[place]), at(now).epoch));
                        }
                    }
                    for unsaved in book.unsaved() {
                        let saved = unsaved.receipt.unwrap().total - unsaved.bytes;
                        let oldest = history.iter().find(|(receipt, _)| {
                            receipt.channel == unsaved.channel && receipt.total > saved
                        });
                        prop_assert_eq!(unsaved.since, oldest.unwrap().1);
                    }
                    flying.extend(book.poll_claims(at(now)));
                }
                flying.extend(book.poll_claims(at(now + EPOCH_MS)));
                flying.into_iter().rev().for_each(|claims| save(&mut book, claims));
                prop_assert_eq!((saved, counted), (signed, signed.iter().sum::<u64>()));
                prop_assert_eq!(book.unsaved().len(), 0);
            }
        }
}
