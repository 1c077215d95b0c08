//! Which session may sign on a channel.
//!
//! A receipt is a running total, so only one session at a time can *hold* a channel. It is taken from
//! its holder in two steps:
//!
//! 1. *Revoke.* The channel gives no more credit, and the client is sent a `Revoke`. It pays what it
//!    owes and answers `Yield`.
//! 2. *Reclaim.* The channel leaves the session, with its share of the debt, and the session joins the
//!    channel's queue. Once it has yielded and the channel is free, it is sent `Returned` with proof
//!    of the total, or is told that the channel is over.
//!
//! | Reason | Reclaimed |
//! | --- | --- |
//! | A newer session attaches it | At once, since the older one is usually dead |
//! | The ledger has a higher total than the holder is adding to | At once |
//! | It has expired | At the `Yield`, and closed. Without one the session is ended. |
//! | A session has waited in the queue for [`LEASE_TERM`] | At the `Yield`, or after [`YIELD_TIMEOUT`] |
//!
//! The last lets copies of one wallet share a channel in a partition, when neither can open another.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_protocol::{ByteCount, ChannelId};
use tollgate_runtime::Instant;

use super::{CreditShortage, LedgerTime, Session, SessionId, Sessions, Wake};
use crate::wire::{Ending, FromRelay, Rejection, Revoke};

/// Several round trips, so that handing over is a small part of it, and too short to be a stall.
const LEASE_TERM: Duration = Duration::from_millis(400);
/// A holder that has not yielded by now loses the channel, and the relay its last receipts.
const YIELD_TIMEOUT: Duration = Duration::from_secs(2);
/// How many sessions a channel's one fee keeps open beside its holder's: those in its queue, and those
/// that have left it for no other.
const MAX_SHARERS: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Lease {
    holder: Option<SessionId>,
    is_revoked: bool,
    /// When the holder's turn ends, or its time to yield if it has been revoked.
    until: Option<Instant>,
    /// The last session to attach the channel. The others are advised to get one of their own.
    newest: Option<SessionId>,
    queue: VecDeque<SessionId>,
    /// The sessions that have released it, oldest first. Those that have another channel do not count.
    departed: Vec<SessionId>,
}

impl Lease {
    pub fn holder(&self) -> Option<SessionId> {
        self.holder
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked
    }

    pub fn is_in_use(&self) -> bool {
        self.holder.is_some() || !self.queue.is_empty()
    }
}

impl Sessions {
    /// A client has stopped signing on a channel, and wants it again.
    pub fn handle_yield(&mut self, id: SessionId, channel_id: ChannelId, time: LedgerTime) {
        if let Some(channel) = self.channels.get(&channel_id)
            && channel.lease.holder == Some(id)
            && channel.lease.is_revoked
        {
            if channel.expired_in.is_some() {
                self.handle_release(id, channel_id, time);
            } else {
                self.reclaim(channel_id);
            }
        }
        let Some(session) = self.sessions.get_mut(&id) else { return };
        match session.queued.get_mut(&channel_id) {
            Some(has_yielded) => *has_yielded = true,
            None => session.send(FromRelay::Returned(channel_id, Err(Rejection::Closed))),
        }
        self.wake_queue(channel_id);
    }

    /// A client gives a channel up. It is closed unless another session wants it. One that is left
    /// owing more than its fee covered gets no early refund: its change stays locked until it expires.
    pub fn handle_release(&mut self, id: SessionId, channel_id: ChannelId, time: LedgerTime) {
        let is_holder = self.holder(channel_id) == Some(id);
        let was_queued = self.dequeue(id, channel_id);
        if (is_holder || was_queued)
            && let Some(channel) = self.channels.get_mut(&channel_id)
        {
            channel.lease.departed.retain(|departed| *departed != id);
            channel.lease.departed.push(id);
        }
        if self.first_in_queue(channel_id).is_some() {
            if is_holder {
                self.reclaim(channel_id);
                self.dequeue(id, channel_id);
            }
            return;
        }
        let is_last_user = is_holder || (was_queued && self.holder(channel_id).is_none());
        let Some(channel) = self.channels.get(&channel_id).filter(|_| is_last_user) else { return };
        let session_debt =
            self.sessions.get(&id).map_or(ByteCount::ZERO, |session| session.meter.debt());
        if session_debt + channel.account.debt <= self.rule.first_window() {
            self.claims.handle_close(channel_id, time);
            self.note_changed_claim(channel_id);
        }
        self.retire(channel_id);
    }

    /// Gives a free channel to a session, after those that it has.
    pub(super) fn grant(&mut self, id: SessionId, channel_id: ChannelId, now: Instant) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        channel.lease.holder = Some(id);
        channel.lease.until = Some(now + LEASE_TERM);
        session.channels.push(channel_id);
        session.meter.attach(&mut channel.account);
        session.shortage = CreditShortage::None;
        self.wakes.push((id, Wake::Streams));
        self.wake_queue(channel_id);
    }

    /// Stops a channel's credit, and asks its holder to yield it.
    pub(super) fn revoke(&mut self, channel_id: ChannelId, superseded: bool) {
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        let Some(id) = channel.lease.holder.filter(|_| !channel.lease.is_revoked) else { return };
        let Some(session) = self.sessions.get_mut(&id) else { return };
        channel.lease.is_revoked = true;
        session.acknowledge();
        session.send(FromRelay::Revoke(Revoke { channel: channel_id, superseded }));
        self.wakes.push((id, Wake::Control));
    }

    /// Frees a channel at once, for a newcomer or for its own holder to take up afresh.
    pub(super) fn preempt(&mut self, channel_id: ChannelId, newcomer: SessionId) {
        self.revoke(channel_id, true);
        self.reclaim(channel_id);
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        channel.lease.newest = Some(newcomer);
        let Lease { queue, departed, .. } = &mut channel.lease;
        departed
            .retain(|id| *id != newcomer && self.sessions.get(id).is_some_and(Session::is_adrift));
        if queue.len() + departed.len() > MAX_SHARERS
            && let Some(&oldest) = departed.first().or(queue.front())
        {
            self.end(oldest, Ending::Superseded(channel_id));
        }
    }

    /// Closes a channel that is spent or released. Its holder keeps the debt, and the credit history.
    pub(super) fn retire(&mut self, channel_id: ChannelId) {
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        channel.is_closed = true;
        let lifetime_paid = channel.account.lifetime_paid;
        if let Some(session) = self.detach(channel_id).and_then(|id| self.sessions.get_mut(&id)) {
            let successor = session.channels.first().and_then(|id| self.channels.get_mut(id));
            session.meter.carry_over(lifetime_paid, successor.map(|channel| &mut channel.account));
        }
    }

    /// Takes a session that is ending out of every lease. Each channel leaves with as much of the debt
    /// as its window answered for, or one could lend its window again and again and never be blamed.
    pub(super) fn vacate(&mut self, id: SessionId) {
        let Some(session) = self.sessions.get(&id) else { return };
        let held = session.channels.clone();
        let queued: Vec<ChannelId> = session.queued.keys().copied().collect();
        for &channel_id in &held {
            self.detach(channel_id);
            let Some(session) = self.sessions.get_mut(&id) else { continue };
            let Some(channel) = self.channels.get_mut(&channel_id) else { continue };
            let is_last = session.channels.is_empty();
            let window = self.rule.window(channel.account.lifetime_paid);
            let debt = if is_last { session.meter.debt() } else { window };
            channel.account.debt = session.meter.take_debt(debt);
        }
        for channel_id in queued {
            self.dequeue(id, channel_id);
        }
    }

    /// Returns to a session each channel that it has yielded and whose turn has come.
    pub(super) fn claim_leases(&mut self, id: SessionId, now: Instant) {
        let Some(session) = self.sessions.get(&id) else { return };
        let yielded = session.queued.iter().filter(|(_, has_yielded)| **has_yielded);
        for channel_id in yielded.map(|(channel_id, _)| *channel_id).collect::<Vec<_>>() {
            let verdict = match self.channels.get(&channel_id) {
                None => Err(Rejection::Expired),
                Some(channel) if channel.is_closed || channel.expired_in.is_some() => {
                    Err(Rejection::Closed)
                }
                Some(channel) => Ok(channel.evidence()),
            };
            if verdict.is_ok() {
                if self.first_in_queue(channel_id) != Some(id) || !self.end_lease(channel_id, now) {
                    continue;
                }
                self.give_turn(id, channel_id, now);
            }
            self.dequeue(id, channel_id);
            if let Some(session) = self.sessions.get_mut(&id) {
                session.send(FromRelay::Returned(channel_id, verdict));
            }
        }
    }

    /// When [`Self::claim_leases`] will next have something to do, unless the session is woken first.
    pub(super) fn next_handover(&self, id: SessionId) -> Option<Instant> {
        let queued = self.sessions.get(&id)?.queued.keys();
        let awaited = queued.filter(|channel_id| self.first_in_queue(**channel_id) == Some(id));
        awaited.filter_map(|channel_id| self.channels.get(channel_id)?.lease.until).min()
    }

    /// Has the sessions that wait for a channel look at it again.
    pub(super) fn wake_queue(&mut self, channel_id: ChannelId) {
        let queue =
            self.channels.get(&channel_id).into_iter().flat_map(|channel| &channel.lease.queue);
        self.wakes.extend(queue.map(|id| (*id, Wake::Control)));
    }

    pub(super) fn holder(&self, channel_id: ChannelId) -> Option<SessionId> {
        self.channels.get(&channel_id)?.lease.holder
    }

    /// A turn is shorter than the wait before a shortage is acted on, so one that brings no credit does not
    /// restart that wait. If it ran out between turns, while the debt was away with the channel, it is acted on now.
    fn give_turn(&mut self, id: SessionId, channel_id: ChannelId, now: Instant) {
        let shortage = self.sessions[&id].shortage;
        self.grant(id, channel_id, now);
        let credit = self.credit(id);
        if let CreditShortage::Due(at) = shortage
            && let Some(session) = self.sessions.get_mut(&id)
            && session.meter.is_short(credit)
        {
            if now < at {
                session.shortage = shortage;
            } else {
                session.meter.handle_shortage();
            }
        }
    }

    /// Takes the step that is due towards freeing a channel, and says whether it is free.
    fn end_lease(&mut self, channel_id: ChannelId, now: Instant) -> bool {
        let Some(lease) = self.channels.get_mut(&channel_id).map(|channel| &mut channel.lease)
        else {
            return false;
        };
        if lease.until.is_some_and(|until| now < until) {
            return false;
        }
        if lease.holder.is_some() && !lease.is_revoked {
            lease.until = Some(now + YIELD_TIMEOUT);
            let superseded = lease.newest != lease.holder;
            self.revoke(channel_id, superseded);
            return false;
        }
        self.reclaim(channel_id);
        true
    }

    /// Moves a channel's holder to its queue. The channel takes the debt that the session's other
    /// channels cannot answer for, so it has one credit window however many sessions share it.
    fn reclaim(&mut self, channel_id: ChannelId) {
        let Some(id) = self.detach(channel_id) else { return };
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let others = self
            .rule
            .credit(session.channels.iter().map(|id| &self.channels[id].account), session.is_probe);
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        let uncovered = session.meter.debt().saturating_sub(others.window);
        channel.account.debt = session.meter.take_debt(uncovered);
        channel.lease.queue.push_back(id);
        session.queued.insert(channel_id, false);
    }

    /// Parts a channel from its holder, and returns that.
    fn detach(&mut self, channel_id: ChannelId) -> Option<SessionId> {
        self.wake_queue(channel_id);
        let lease = &mut self.channels.get_mut(&channel_id)?.lease;
        lease.is_revoked = false;
        lease.until = None;
        let id = lease.holder.take()?;
        self.sessions.get_mut(&id)?.channels.retain(|held| *held != channel_id);
        Some(id)
    }

    /// Takes a session out of a channel's queue, and says whether it was there.
    fn dequeue(&mut self, id: SessionId, channel_id: ChannelId) -> bool {
        if let Some(channel) = self.channels.get_mut(&channel_id) {
            channel.lease.queue.retain(|queued| *queued != id);
        }
        self.wake_queue(channel_id);
        self.sessions
            .get_mut(&id)
            .is_some_and(|session| session.queued.remove(&channel_id).is_some())
    }

    /// The first that has yielded. One that never does is a dead connection.
    fn first_in_queue(&self, channel_id: ChannelId) -> Option<SessionId> {
        let has_yielded = |id: &SessionId| self.sessions[id].queued.get(&channel_id) == Some(&true);
        self.channels.get(&channel_id)?.lease.queue.iter().copied().find(has_yielded)
    }
}
