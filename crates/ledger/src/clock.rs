//! When an epoch ends, and when it has waited long enough for its claims.
//!
//! **An outage** is a gap between blocks longer than the longest grace. It ends no epoch. The oldest
//! one that is not settled goes on for another half of an epoch's length, so that the reports and
//! receipts that queued up all count in it, and its cap covers the whole outage. That holds even if
//! it had ended, and was in its grace: the next could not be measured soon enough to take its place.
//! Only a short outage there leaves both epochs as they were, and just starts the grace again.
//! An epoch is stretched at most three times. After that, an outage in its grace stretches the next.
//!
//! **The grace** lasts `grace_ms` at the least. It is over when more proposers than may lie have
//! since said that they know of no backlog, or, after `max_grace_ms`, have made a block at all. So one
//! of them was honest and had its say: a liar can neither end the grace nor keep claims out of it.
//! The count starts again after a block that both says there is a backlog and shows part of it,
//! and, once, after a silence in which a leader was replaced and relays had to find another.

use std::collections::BTreeSet;

use tollgate_protocol::{Epoch, Params, Timestamp, ValidatorId};

use crate::Block;

state! {
    /// The ledger's time. It starts with the first block.
    #[derive(Default)]
    pub struct Clock {
        /// The time of the last block.
        now: Option<Timestamp>,
        running: Span,
        stretches: u8,
        grace: Option<Grace>,
    }

    /// An epoch and its hours.
    #[derive(Copy, Default)]
    pub struct Span {
        /// Which.
        pub epoch: Epoch,
        /// When the one before it ended.
        pub start: Timestamp,
        /// When it ended, or is due to.
        pub end: Timestamp,
    }

    struct Grace {
        of: Span,
        stretches: u8,
        /// Before this, no proposer's word counts.
        least: Timestamp,
        /// After this, every proposer's word is taken for "no backlog".
        most: Timestamp,
        waited_for_leader: bool,
        satisfied: BTreeSet<ValidatorId>,
    }
}

impl Clock {
    /// Idle blocks come a second apart and a failed leader costs a few more, whatever the epoch.
    const SHORTEST_OUTAGE_MS: u64 = 5_000;
    /// Between two blocks of a grace, when proposers hurry, this is a leader that failed.
    const LOST_LEADER_MS: u64 = 1_500;
    /// Lest a network that keeps stumbling never settle.
    const MOST_STRETCHES: u8 = 3;
    /// A block that saves this many receipts anew bears out its proposer's talk of a backlog.
    const BACKLOG_RECEIPTS: usize = 256;

    /// The epoch in which traffic now falls.
    pub fn running(&self) -> Span {
        self.running
    }

    /// The oldest epoch that is not settled, in which claims now count.
    pub fn claiming(&self) -> Epoch {
        self.grace.as_ref().map_or(self.running.epoch, |grace| grace.of.epoch)
    }

    /// Whether an epoch has ended and not settled.
    pub fn in_grace(&self) -> bool {
        self.grace.is_some()
    }

    /// Moves on to a block's time.
    pub fn advance(&mut self, params: &Params, time: Timestamp) -> Timestamp {
        let Some(before) = self.now else {
            self.running =
                Span { epoch: Epoch(0), start: time, end: time.plus_ms(params.epoch_ms) };
            return *self.now.insert(time);
        };
        let now = *self.now.insert(time.max(before));
        let silence_ms = now.ms_since(before);
        if silence_ms > params.max_grace_ms.max(Self::SHORTEST_OUTAGE_MS) {
            self.recover(params, now);
        }
        if self.grace.is_none() && now >= self.running.end {
            let ended = self.running;
            // After a grace that overran, the next epoch must not be over before it has begun.
            let end = ended.end.plus_ms(params.epoch_ms).max(now.plus_ms(params.epoch_ms / 2));
            self.running = Span { epoch: ended.epoch.next(), start: ended.end, end };
            let stretches = std::mem::take(&mut self.stretches);
            self.grace = Some(Grace::new(params, ended, ended.end, stretches));
        }
        if let Some(grace) = &mut self.grace
            && silence_ms >= Self::LOST_LEADER_MS
            && !std::mem::replace(&mut grace.waited_for_leader, true)
        {
            grace.hold_until(now.plus_ms(params.grace_ms));
        }
        now
    }

    /// Weighs a block that saved so many receipts anew, and returns the epoch that it settles.
    pub fn conclude(&mut self, params: &Params, block: &Block, saved: usize) -> Option<Span> {
        let (now, grace) = (self.now?, self.grace.as_mut()?);
        if now >= grace.most || (now >= grace.least && !block.backlog) {
            grace.satisfied.insert(block.proposer);
        } else if block.backlog && saved >= Self::BACKLOG_RECEIPTS {
            grace.hold_until(now.plus_ms(params.grace_ms / 4));
        } else {
            grace.satisfied.remove(&block.proposer);
        }
        let may_lie = block.committee.saturating_sub(1) / 3;
        let over = grace.satisfied.len() > may_lie || now >= self.running.end;
        self.grace.take_if(|_| over).map(|grace| grace.of)
    }

    fn recover(&mut self, params: &Params, now: Timestamp) {
        let end = now.plus_ms(params.epoch_ms / 2);
        if let Some(grace) = &mut self.grace
            && grace.stretches < Self::MOST_STRETCHES
        {
            let is_short =
                (grace.of.end..=grace.of.end.plus_ms(params.epoch_ms / 3)).contains(&now);
            if !is_short {
                grace.of.end = end;
                (self.running.start, self.running.end) = (end, end.plus_ms(params.epoch_ms));
            }
            *grace = Grace::new(params, grace.of, now.max(grace.of.end), grace.stretches + 1);
        } else if self.stretches < Self::MOST_STRETCHES {
            self.stretches += 1;
            self.running.end = self.running.end.max(end);
            if let Some(grace) = &mut self.grace {
                *grace = Grace::new(params, grace.of, now.max(grace.of.end), grace.stretches);
                self.running.end = self.running.end.max(now.plus_ms(params.epoch_ms));
            }
        } else {
            self.running.end = self.running.end.max(now);
        }
    }
}

impl Grace {
    fn new(params: &Params, of: Span, from: Timestamp, stretches: u8) -> Self {
        Self {
            of,
            stretches,
            least: from.plus_ms(params.grace_ms),
            most: from.plus_ms(params.max_grace_ms),
            waited_for_leader: false,
            satisfied: BTreeSet::new(),
        }
    }

    fn hold_until(&mut self, time: Timestamp) {
        self.least = self.least.max(time);
        self.satisfied.clear();
    }
}
