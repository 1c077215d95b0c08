//! One channel on several connections: a wallet that was copied, or a user who is back before its old
//! connection has timed out. In a partition neither can open another, so both must go on.
//!
//! A receipt is a running total, so only one connection can sign at a time. A newcomer gets the
//! channel at once, since its rival is usually dead, and the rival is *recalled*. If it is alive it
//! *yields*, which puts it in line. From then on the channel goes round: the holder is recalled
//! after [`TURN`], pays what it owes, and yields to the head of the line.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::ChannelId;
use tollgate_tunnel::wire::{Highest, Recall};
use tollgate_tunnel::{Ending, Rejection};

use super::{Desk, LedgerTime, Record};
use crate::carry::Meter;

/// Several round trips, so that handing over is a small part of it, and too short to be a stall.
const TURN: Duration = Duration::from_millis(400);
/// A holder that has not yielded by now loses the channel, and the relay its last receipts.
const YIELD_PATIENCE: Duration = Duration::from_secs(2);
/// Beyond this many besides the holder, the one that has waited longest is ended.
const MAX_WAITING: usize = 3;

pub(super) struct Turns {
    /// When the holder's time is up, or its time to yield if it has been recalled.
    until: Instant,
    is_recalled: bool,
    newest: Weak<Meter>,
    waiting: VecDeque<Waiter>,
}

struct Waiter {
    meter: Weak<Meter>,
    has_yielded: bool,
}

impl Desk {
    /// A client has stopped signing on a channel, and wants it again.
    pub fn handle_yield(&mut self, meter: &Meter, channel: ChannelId, time: LedgerTime) {
        let Some(record) = self.records.get_mut(&channel) else { return };
        if record.is_lapsing {
            return self.release(meter, channel, time);
        }
        if record.is_held_by(meter) && record.turns.as_ref().is_some_and(|it| it.is_recalled) {
            record.take_back();
        }
        let waiting = record.turns.iter_mut().flat_map(|turns| &mut turns.waiting);
        waiting.filter(|waiter| waiter.is(meter)).for_each(|waiter| waiter.has_yielded = true);
        record.next_in_line().inspect(|next| next.nudge());
    }

    /// Gives a channel back to a connection that yielded it, or says why never, or has it wait.
    pub fn poll_turn(
        &mut self,
        meter: &Arc<Meter>,
        channel: ChannelId,
        now: Instant,
    ) -> Option<Result<Highest, Rejection>> {
        let Some(record) = self.records.get_mut(&channel) else {
            return Some(Err(Rejection::Expired));
        };
        if record.closed || !record.is_owed_to(meter) {
            record.leave_line(meter);
            return Some(Err(Rejection::Closed));
        }
        record.next_in_line().filter(|next| Arc::ptr_eq(next, meter))?;
        if let Some(holder) = record.holder.upgrade() {
            let turns = record.turns.as_mut().filter(|turns| now >= turns.until)?;
            if !turns.is_recalled {
                (turns.until, turns.is_recalled) = (now + YIELD_PATIENCE, true);
                holder.recall(Recall { channel, superseded: !turns.newest.ptr_eq(&record.holder) });
                return None;
            }
            record.take_back();
        }
        record.leave_line(meter);
        record.turns.as_mut()?.begin(now);
        record.hand_to(meter);
        Some(Ok(record.highest()))
    }

    /// Frees a channel for a newcomer, or for its own holder to take up afresh.
    pub(super) fn displace(&mut self, newcomer: &Arc<Meter>, channel: ChannelId, now: Instant) {
        let Some(record) = self.records.get_mut(&channel) else { return };
        if let Some(holder) = record.holder.upgrade() {
            let new = || Turns {
                until: now,
                is_recalled: false,
                newest: Weak::new(),
                waiting: VecDeque::new(),
            };
            if !record.turns.get_or_insert_with(|| new().into()).is_recalled {
                holder.recall(Recall { channel, superseded: true });
            }
            record.take_back();
        }
        let Some(turns) = &mut record.turns else { return };
        turns.begin(now);
        turns.newest = Arc::downgrade(newcomer);
        turns.waiting.retain(|waiter| waiter.running().is_some());
        if turns.waiting.len() > MAX_WAITING
            && let Some(oldest) = turns.waiting.pop_front().and_then(|waiter| waiter.running())
        {
            self.end(&oldest, Ending::Superseded(channel));
        }
    }
}

impl Record {
    /// Whether this connection has lost the channel to another, for now.
    pub(super) fn is_owed_to(&self, meter: &Meter) -> bool {
        self.waiting().any(|waiter| waiter.is(meter))
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.next_in_line().is_some()
    }

    /// A connection gives the channel up. It says whether that was the last to want it.
    pub(super) fn give_up(&mut self, meter: &Meter) -> bool {
        let (held, waited) = (self.is_held_by(meter), self.is_owed_to(meter));
        if held && self.is_awaited() {
            self.take_back();
        }
        self.leave_line(meter);
        !self.is_awaited() && (held || (waited && self.holder.strong_count() == 0))
    }

    /// Sends the holder to the back of the line.
    fn take_back(&mut self) {
        let (meter, id) = (std::mem::take(&mut self.holder), self.account.terms.id);
        let lent = meter.upgrade().and_then(|holder| holder.with_tab(|tab| tab.lend(id)));
        self.account = lent.unwrap_or(self.account);
        if let Some(turns) = &mut self.turns {
            turns.waiting.push_back(Waiter { meter, has_yielded: false });
        }
    }

    fn leave_line(&mut self, meter: &Meter) {
        self.turns.iter_mut().for_each(|turns| turns.waiting.retain(|waiter| !waiter.is(meter)));
    }

    fn next_in_line(&self) -> Option<Arc<Meter>> {
        self.waiting().filter(|waiter| waiter.has_yielded).find_map(Waiter::running)
    }

    fn waiting(&self) -> impl Iterator<Item = &Waiter> {
        self.turns.iter().flat_map(|turns| &turns.waiting)
    }
}

impl Turns {
    fn begin(&mut self, now: Instant) {
        (self.until, self.is_recalled) = (now + TURN, false);
    }
}

impl Waiter {
    fn is(&self, meter: &Meter) -> bool {
        std::ptr::eq(self.meter.as_ptr(), meter)
    }

    fn running(&self) -> Option<Arc<Meter>> {
        self.meter.upgrade().filter(|meter| meter.is_running())
    }
}
