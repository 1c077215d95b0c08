//! When an epoch ends, and when it settles.
//!
//! **An outage postpones the end.** After a gap of over 5 s between blocks, the oldest epoch that is
//! not settled is given time for relays to reconnect and for the probes that it lost, even if it had
//! ended. So what queued up counts in it, and its cap covers the outage. A further outage postpones
//! it again, unless the first one's backlog would then wait longer than the new one's would for the
//! next epoch. No epoch is shorter than `epoch_ms`, and no hour is in two.
//!
//! **The grace counts only time in which the log runs.** It is over once `grace_ms` of that have
//! passed and f + 1 proposers have since said that they know of no backlog, or, after
//! `max_grace_ms`, have made a block at all. One of those was honest and had its say, so a liar can
//! neither end a grace nor keep claims out of it. What counts as a backlog is for validators to
//! judge, and is no part of the ledger's state.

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
        outages: Outages,
    }

    /// What outages have done to the oldest epoch that is not settled.
    #[derive(Default)]
    struct Outages {
        /// How much of its time they have taken.
        lost_ms: u64,
        postponements: u8,
        /// For how long the log has run since the first postponement.
        waited_ms: u64,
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
        /// Whether all its extra hours were [carried over](Clock::carry_over) from the one before.
        inherited: bool,
    }

    struct Grace {
        of: Span,
        /// For how long the log has run since the end.
        ran_ms: u64,
        /// It does not end before `ran_ms` reaches this.
        least_ms: u64,
        satisfied: BTreeSet<ValidatorId>,
    }
}

/// Idle blocks come a second apart and a failed leader costs a few more, whatever the epoch.
const SHORTEST_OUTAGE_MS: u64 = 5_000;
/// Lest a network that stumbles at every block, and so never runs, never settle.
const MAX_POSTPONEMENTS: u8 = 4;
/// A block that saves this many receipts anew bears out its proposer's talk of a backlog.
const BACKLOG_RECEIPTS: usize = 256;

impl Clock {
    /// The epoch in which traffic now falls.
    pub fn running(&self) -> Span {
        self.running
    }

    /// The oldest epoch that is not settled, in which claims now count.
    pub fn claiming(&self) -> Epoch {
        self.oldest().epoch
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
        let gap_ms = now.ms_since(before);
        let is_outage = gap_ms > SHORTEST_OUTAGE_MS;
        if is_outage {
            self.postpone(params, before, now);
        } else if self.outages.postponements > 0 {
            self.outages.waited_ms += gap_ms;
        }
        if self.grace.is_none() && now >= self.running.end {
            self.begin_grace(params, self.running);
        }
        if let Some(grace) = &mut self.grace {
            if is_outage && now >= grace.of.end {
                // It has postponed nothing, so its claims are the next epoch's and are not waited for.
                grace.ran_ms = grace.ran_ms.max(params.max_grace_ms);
            } else {
                // While a failed leader is replaced, claims have no way into the log.
                let ran_ms = now.ms_since(before.max(grace.of.end));
                grace.ran_ms += ran_ms.min(params.grace_ms.div_ceil(2));
            }
            // The next epoch's probers are drawn only when this one settles.
            self.running.end = self.running.end.max(now.plus_ms(probing_ms(params)));
        }
        now
    }

    /// Weighs a block that saved so many receipts anew, and returns the epoch that it settles.
    pub fn conclude(&mut self, params: &Params, block: &Block, saved: usize) -> Option<Span> {
        let grace = self.grace.as_mut()?;
        let is_overdue = grace.ran_ms >= params.max_grace_ms;
        // One proposer can do this with receipts of its own making, so it can only double the grace.
        let wanted_ms = (grace.ran_ms + params.grace_ms / 4).min(2 * params.grace_ms);
        if block.backlog && saved >= BACKLOG_RECEIPTS && grace.ran_ms < wanted_ms && !is_overdue {
            grace.least_ms = grace.least_ms.max(wanted_ms);
            grace.satisfied.clear();
        }
        if is_overdue || (grace.ran_ms >= params.grace_ms && !block.backlog) {
            grace.satisfied.insert(block.proposer);
        } else {
            grace.satisfied.remove(&block.proposer);
        }
        let may_lie = block.committee.saturating_sub(1) / 3;
        let is_due = is_overdue || grace.ran_ms >= grace.least_ms;
        let concluded = self.grace.take_if(|grace| is_due && grace.satisfied.len() > may_lie)?;
        self.outages = Outages::default();
        Some(concluded.of)
    }

    /// Gives the extra hours of an epoch that has just been concluded to the running one, if they are
    /// many. Hours that it was itself left go no further.
    pub fn carry_over(&mut self, params: &Params, concluded: &mut Span) {
        if concluded.is_long(params) && !concluded.inherited {
            concluded.end = concluded.start.plus_ms(params.epoch_ms);
            self.running.start = concluded.end;
            self.running.inherited = true;
        }
    }

    fn oldest(&self) -> Span {
        self.grace.as_ref().map_or(self.running, |grace| grace.of)
    }

    fn begin_grace(&mut self, params: &Params, of: Span) {
        self.running = Span::new(params, of.epoch.next(), of.end);
        let satisfied = BTreeSet::new();
        self.grace = Some(Grace { of, ran_ms: 0, least_ms: params.grace_ms, satisfied });
    }

    /// Makes up for an outage from `before` until `now`.
    fn postpone(&mut self, params: &Params, before: Timestamp, now: Timestamp) {
        let oldest = self.oldest();
        let reconnect_ms = reconnect_ms(params);
        let probing_ms = probing_ms(params);
        let lost_ms = now.min(oldest.end).ms_since(before);
        self.outages.lost_ms = self.outages.lost_ms.saturating_add(lost_ms);
        let wanted_ms = if self.outages.postponements == 0 {
            // A whole epoch's probes can be made in `probing_ms`.
            let lost_ms = self.outages.lost_ms.min(params.epoch_ms);
            reconnect_ms + lost_ms * (probing_ms - reconnect_ms) / params.epoch_ms
        } else {
            // Probers were already hurrying.
            reconnect_ms.max(lost_ms)
        };
        let end = now.plus_ms(wanted_ms);
        let next_end =
            oldest.end.plus_ms(params.epoch_ms).max(oldest.end.max(now).plus_ms(probing_ms));
        let is_lesser_wait = self.outages.waited_ms + wanted_ms <= next_end.ms_since(now);
        if end <= oldest.end || !is_lesser_wait || self.outages.postponements == MAX_POSTPONEMENTS {
            return;
        }
        self.outages.postponements += 1;
        let postponed = Span { end, inherited: false, ..oldest };
        if self.in_grace() {
            self.begin_grace(params, postponed);
        } else {
            self.running = postponed;
        }
    }
}

impl Span {
    /// How long it is.
    pub fn length_ms(&self) -> u64 {
        self.end.ms_since(self.start)
    }

    /// Whether it has over half an epoch's hours more than usual.
    pub fn is_long(&self, params: &Params) -> bool {
        self.length_ms() > params.epoch_ms + params.epoch_ms / 2
    }

    fn new(params: &Params, epoch: Epoch, start: Timestamp) -> Self {
        Self { epoch, start, end: start.plus_ms(params.epoch_ms), inherited: false }
    }
}

/// How long relays and probers get to find the ledger again: a dead connection takes 10 s to notice.
fn reconnect_ms(params: &Params) -> u64 {
    (params.epoch_ms / 4).min(10_000)
}

/// The least in which an epoch's probes can all be made. A committee's 9 probes of one relay come one
/// after another, and each takes about 1 s.
fn probing_ms(params: &Params) -> u64 {
    10_000.clamp(params.epoch_ms / 8 * 3, params.epoch_ms / 2)
}

#[cfg(test)]
mod tests;
