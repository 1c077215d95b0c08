//! When an epoch ends, and when it settles.
//!
//! **An outage postpones the end.** After a gap of over 5 s between blocks, the oldest epoch that is
//! not settled is given time for relays to reconnect and for the probes that it lost, even if it had
//! ended. So what queued up counts in it, and its cap covers the outage. A further outage postpones
//! it again, unless the first one's backlog would then wait longer than the new one's would for the
//! next epoch. No epoch is shorter than `epoch_ms`, and no hour is in two.
//!
//! **The grace ends on a quorum's word**, and no sooner than `grace_ms` after the end, or twice that after a
//! postponed one. When to give that word
//! is for validators to judge, and is no part of the ledger's state. The ledger only tells them when the
//! log has run for `max_grace_ms` since the end.

use std::collections::VecDeque;

use tollgate_protocol::{Digest, Epoch, Params, Timestamp, Version};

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
        /// The digests of its last blocks, and from version 4 of their batches, oldest first.
        logged: VecDeque<Digest>,
    }
}

/// An epoch that has ended, and is not settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Closing {
    /// Which.
    pub epoch: Epoch,
    /// When it ended. An outage can still postpone that.
    pub end: Timestamp,
    /// Whether its grace has lasted its longest, so that no more claims should be waited for.
    pub is_overdue: bool,
}

/// Idle blocks come a second apart and a failed leader costs a few more, whatever the epoch.
const SHORTEST_OUTAGE_MS: u64 = 5_000;
/// Lest a network that stumbles at every block, and so never runs, never settle.
const MAX_POSTPONEMENTS: u8 = 4;
/// Twice as many as may be final and not yet executed. A word that names a block is replaced once that is.
const GRACE_BLOCKS: usize = 64;
/// Eight blocks of the most batches, or 3 s of the most that honest validators make.
const GRACE_DIGESTS: usize = 8_192;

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

    /// The same epoch, unless an outage has put its end ahead again.
    pub fn closing(&self, params: &Params) -> Option<Closing> {
        let Grace { of, ran_ms, .. } =
            self.grace.as_ref().filter(|it| self.now >= Some(it.of.end))?;
        Some(Closing { epoch: of.epoch, end: of.end, is_overdue: *ran_ms >= params.max_grace_ms })
    }

    /// Whether the oldest epoch is too near its end for reports. One that an outage has postponed needs all its time.
    pub fn is_past_reports(&self, params: &Params) -> bool {
        let is_past = |(now, lead_ms): (Timestamp, u64)| now.plus_ms(lead_ms) >= self.oldest().end;
        self.outages.postponements == 0
            && self.now.zip(params.reports_close_lead_ms()).is_some_and(is_past)
    }

    /// Takes note of the digest of a block or a batch, if that was in a grace.
    pub fn note(&mut self, digest: Digest, version: Version) {
        let Some(Grace { logged, .. }) = &mut self.grace else { return };
        if logged.len() >= remembered(version) {
            logged.pop_front();
        }
        logged.push_back(digest);
    }

    /// Whether a digest was noted in the running grace, and will outlast the next block's.
    pub fn has_noted(&self, digest: Digest, version: Version) -> bool {
        let newest = self.grace.iter().flat_map(|grace| grace.logged.iter().rev());
        newest.take(remembered(version) - 1).any(|noted| *noted == digest)
    }

    /// What the time and the newest settled epoch will be after a block.
    pub fn foresee(
        &self,
        params: &Params,
        time: Timestamp,
        drained: bool,
    ) -> (Timestamp, Option<Epoch>) {
        let may_settle = drained && self.closing(params).is_some();
        let mut clock = self.clone();
        let time = clock.advance(params, time);
        if may_settle {
            clock.conclude(params);
        }
        (time, clock.claiming().previous())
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
                grace.ran_ms += ran_ms.min(params.grace_ms);
            }
            // The next epoch's probers are drawn only when this one settles.
            self.running.end = self.running.end.max(now.plus_ms(probing_ms(params)));
        }
        now
    }

    /// Ends the grace on a quorum's word, if it has had its least length, and returns the epoch to settle.
    pub fn conclude(&mut self, params: &Params) -> Option<Span> {
        // Relays that have only just found the ledger again may hear of a postponed end late.
        let least_ms = params.grace_ms * if self.outages.postponements > 0 { 2 } else { 1 };
        let is_due = |grace: &mut Grace| self.now >= Some(grace.of.end.plus_ms(least_ms));
        let concluded = self.grace.take_if(is_due)?;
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
        self.grace = Some(Grace { of, ran_ms: 0, logged: VecDeque::new() });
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

fn remembered(version: Version) -> usize {
    if version >= Version::FOURTH { GRACE_DIGESTS } else { GRACE_BLOCKS }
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
