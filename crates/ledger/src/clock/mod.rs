//! When an epoch ends, and when it has waited long enough for its claims.
//!
//! **An outage** is a gap of over five seconds between blocks. It ends no epoch, and the oldest one that
//! is not settled goes into an *extension*, so that the reports and receipts that queued up all count in it
//! and its cap covers the whole outage. It gets time for everyone to find the ledger again, and more for
//! the probes that it lost: three eighths of a long epoch in all, or half of a short one, if it lost them
//! all. That holds even if it had ended, and was in its grace.
//!
//! However many outages follow, an epoch's extension is over once the ledger has run for half an epoch.
//! An outage for which there is no room in that leaves the end where it was. Its hours and its backlog fall
//! to the next epoch, which has an extension of its own; if that one's end is far off, the grace waits for
//! the backlog instead, once. No epoch is ever shorter than usual, and no hour is in two.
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
        /// How much of its time for measuring outages have taken.
        lost_ms: u64,
        extension: Option<Extension>,
    }

    #[derive(Copy)]
    struct Extension {
        /// The latest end that the epoch may be given. Each further outage moves it along.
        limit: Timestamp,
        extensions: u8,
    }

    struct Grace {
        of: Span,
        /// Before this, no proposer's word counts.
        least: Timestamp,
        /// After this, every proposer's word is taken for "no backlog".
        most: Timestamp,
        waited_for_leader: bool,
        waited_for_relays: bool,
        satisfied: BTreeSet<ValidatorId>,
    }
}

impl Clock {
    /// Idle blocks come a second apart and a failed leader costs a few more, whatever the epoch.
    const SHORTEST_OUTAGE_MS: u64 = 5_000;
    /// Between two blocks of a grace, when proposers hurry, this is a leader that failed.
    const LOST_LEADER_MS: u64 = 1_500;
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
            self.running = Span::new(params, Epoch(0), time);
            return *self.now.insert(time);
        };
        let now = *self.now.insert(time.max(before));
        let silence_ms = now.ms_since(before);
        if silence_ms > Self::SHORTEST_OUTAGE_MS {
            self.recover(params, before, now);
        } else if self.end_if_due(params, now) {
            // After a grace that overran, the next epoch must not be over before it has begun.
            self.running.end = self.running.end.max(now.plus_ms(params.epoch_ms / 2));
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
        let now = self.now?;
        let grace = self.grace.as_mut()?;
        if now >= grace.most || (now >= grace.least && !block.backlog) {
            grace.satisfied.insert(block.proposer);
        } else if block.backlog && saved >= Self::BACKLOG_RECEIPTS {
            grace.hold_until(now.plus_ms(params.grace_ms / 4));
        } else {
            grace.satisfied.remove(&block.proposer);
        }
        let may_lie = block.committee.saturating_sub(1) / 3;
        let over = grace.satisfied.len() > may_lie || now >= self.running.end;
        let concluded = self.grace.take_if(|_| over)?.of;
        // Only now can the next be drawn, so only now does its extension begin.
        self.running.extension = self.running.extension.map(|_| Extension::new(params, now));
        self.running.extend(params, now, Span::measuring_ms(params));
        Some(concluded)
    }

    /// Gives the extra hours of an epoch that has just been concluded to the running one, if they are
    /// many and its own outages brought them. Hours that it was itself left go no further.
    pub fn carry_over(&mut self, params: &Params, concluded: &mut Span) {
        if concluded.extension.is_some() && concluded.is_long(params) {
            concluded.end = concluded.start.plus_ms(params.epoch_ms);
            self.running.start = concluded.end;
        }
    }

    fn end_if_due(&mut self, params: &Params, now: Timestamp) -> bool {
        let ended = self.running;
        let is_due = self.grace.is_none() && now >= self.running.end;
        if is_due {
            self.running = Span::new(params, ended.epoch.next(), ended.end);
            self.grace = Some(Grace::new(params, ended));
        }
        is_due
    }

    fn recover(&mut self, params: &Params, before: Timestamp, now: Timestamp) {
        let silence_ms = now.ms_since(before);
        self.running.stand_still(silence_ms);
        if let Some(grace) = &mut self.grace {
            grace.of.stand_still(silence_ms);
            if grace.of.make_up(params, before, now) {
                *grace = Grace::new(params, grace.of);
                self.running = Span::new(params, self.running.epoch, grace.of.end);
                return;
            }
        } else if !self.running.make_up(params, before, now) {
            // An end that is nearer than that would leave relays no time to return.
            self.end_if_due(params, now.plus_ms(Span::return_ms(params) - 1));
        }
        if let Some(grace) = &mut self.grace {
            // The backlog that it holds is kept waiting for this one only if the next epoch is far off.
            if self.running.end.ms_since(now) > params.epoch_ms / 8 * 5 {
                grace.resume(params, now);
            }
            grace.waited_for_leader = true;
            self.running.extend(params, now, Span::measuring_ms(params));
        }
    }
}

impl Span {
    /// As long as a dead connection takes to be noticed.
    const LONGEST_RETURN_MS: u64 = 10_000;
    /// A committee's turns at one relay come one after another, and each takes about a second.
    const SHORTEST_MEASURING_MS: u64 = 10_000;
    /// At least so much of a silence comes after the fault has healed, and so counts toward the extension.
    const RESTART_MS: u64 = 1_000;
    /// Lest a network that stumbles at every block, and so uses no extension, never settle.
    const MAX_EXTENSIONS: u8 = 3;

    /// How long it is.
    pub fn length_ms(&self) -> u64 {
        self.end.ms_since(self.start)
    }

    /// Whether it has over half an epoch's hours more than usual.
    pub fn is_long(&self, params: &Params) -> bool {
        self.length_ms() > params.epoch_ms + params.epoch_ms / 2
    }

    fn new(params: &Params, epoch: Epoch, start: Timestamp) -> Self {
        Self { epoch, start, end: start.plus_ms(params.epoch_ms), lost_ms: 0, extension: None }
    }

    /// How long relays and probers get to find the ledger again.
    fn return_ms(params: &Params) -> u64 {
        (params.epoch_ms / 4).min(Self::LONGEST_RETURN_MS)
    }

    /// The least in which probers can make all their probes.
    fn measuring_ms(params: &Params) -> u64 {
        Self::SHORTEST_MEASURING_MS.clamp(params.epoch_ms / 8 * 3, params.epoch_ms / 2)
    }

    fn stand_still(&mut self, silence_ms: u64) {
        if let Some(Extension { limit, .. }) = &mut self.extension {
            *limit = limit.plus_ms(silence_ms.saturating_sub(Self::RESTART_MS));
        }
    }

    /// Makes up for what an outage took from it.
    fn make_up(&mut self, params: &Params, before: Timestamp, now: Timestamp) -> bool {
        let least_ms = Self::return_ms(params);
        let most_ms = Self::measuring_ms(params);
        self.lost_ms = match now.min(self.end).ms_since(before) {
            // It had ended, so its probes are made.
            0 => 0,
            lost_ms => self.lost_ms.saturating_add(lost_ms),
        };
        let visits_ms = self.lost_ms.saturating_mul(most_ms - least_ms) / params.epoch_ms;
        self.extend(params, now, least_ms.saturating_add(visits_ms).min(most_ms))
    }

    /// Puts its end off for so long from `now`, as far as its extension allows. Returns whether it moved.
    fn extend(&mut self, params: &Params, now: Timestamp, wanted_ms: u64) -> bool {
        let Extension { limit, extensions } = self.extension.unwrap_or(Extension::new(params, now));
        let end = now.plus_ms(wanted_ms).min(limit);
        let is_enough = end.ms_since(now) >= Self::return_ms(params);
        let moves = end > self.end && is_enough && extensions < Self::MAX_EXTENSIONS;
        if moves {
            self.end = end;
            self.extension = Some(Extension { limit, extensions: extensions + 1 });
        }
        moves
    }
}

impl Extension {
    fn new(params: &Params, from: Timestamp) -> Self {
        Self { limit: from.plus_ms(params.epoch_ms / 2), extensions: 0 }
    }
}

impl Grace {
    fn new(params: &Params, of: Span) -> Self {
        Self {
            of,
            least: of.end.plus_ms(params.grace_ms),
            most: of.end.plus_ms(params.max_grace_ms),
            waited_for_leader: false,
            waited_for_relays: false,
            satisfied: BTreeSet::new(),
        }
    }

    /// Starts again after its first outage, and waits for relays to return.
    fn resume(&mut self, params: &Params, now: Timestamp) {
        if !std::mem::replace(&mut self.waited_for_relays, true) {
            self.hold_until(now.plus_ms(Span::return_ms(params)));
            self.most = self.least.max(now.plus_ms(params.max_grace_ms));
        }
    }

    fn hold_until(&mut self, time: Timestamp) {
        self.least = self.least.max(time);
        self.satisfied.clear();
    }
}

#[cfg(test)]
mod tests;
