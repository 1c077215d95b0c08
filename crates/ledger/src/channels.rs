//! Unidirectional payment channels (as in Spilman, 2013), from opening until they are forgotten.
//!
//! A channel's saved total only rises, and never past its deposit. Each rise moves that much from
//! escrow to its relay's earnings. The channel closes when it is spent, when its relay says so, or when
//! the last epoch of its claim window has settled; its client has no way to hasten that.
//!
//! An open channel that nothing changes for half an hour or more moves out of the table, to the [idle](crate::idle) ones.

use tollgate_protocol::{
    Amount, ByteCount, ChannelId, ChannelState, ChannelTerms, Epoch, Params, Receipt, Refusal,
    RelayId, Reports, Version,
};

use crate::earnings::{Earnings, RelayIndex};
use crate::idle::{Answers, Idle};
use crate::prefetch::Hint;
use crate::probes::OpenChannel;
use crate::purses::Payer;
use crate::table::{Deadline, Position, Record, Table};

state! {
    /// Every channel that takes claims, or closed lately.
    #[derive(Default)]
    pub struct Channels {
        table: Table<Channel>,
        escrow: Amount,
        idle: Idle,
        /// The epoch in which the log was last restarted.
        restarted: Option<Epoch>,
    }

    pub(crate) struct Channel {
        id: ChannelId,
        deposit: ByteCount,
        saved: ByteCount,
        /// Bytes saved in the epoch `touched` that no report has named yet. No probe takes 4 GiB.
        fresh: u32,
        relay: RelayIndex,
        payer: Payer,
        expires: Deadline,
        /// When it last changed: the epoch's lowest bits, which repeat only long after any channel is gone.
        touched: u16,
        closed: bool,
        /// A prober has owned up to it.
        named: bool,
    }
}

const _: () = assert!(size_of::<Channel>() == 72, "there are tens of millions");

/// What was left in a channel when it closed.
#[must_use]
pub struct Change {
    /// Which channel.
    pub channel: ChannelId,
    /// Its purse, unless it was closed already.
    pub payer: Payer,
    /// How much.
    pub amount: Amount,
}

/// What a receipt has added to a channel's total.
#[must_use]
pub struct Rise {
    /// Whose channel it is.
    pub payer: Payer,
    /// How much.
    pub bytes: ByteCount,
    /// Whether that was the last of the deposit, which closes the channel.
    pub is_last: bool,
}

impl Channels {
    /// The deposits of open channels, less what is saved on them.
    pub fn escrow(&self) -> Amount {
        self.escrow
    }

    /// The same, counted afresh but for the idle ones.
    pub fn recount(&self) -> u128 {
        let active = self.table.iter().map(|channel| u128::from(channel.escrow().0));
        active.sum::<u128>() + u128::from(self.idle.escrow().0)
    }

    /// How many there are, closed and idle ones included.
    pub fn len(&self) -> usize {
        self.table.len() + self.idle.len()
    }

    pub(crate) fn active(&self) -> impl Iterator<Item = &Channel> {
        self.table.iter()
    }

    /// Gives up the escrow of channels whose records are lost.
    pub(crate) fn release(&mut self, amount: Amount) {
        self.escrow -= amount;
    }

    pub(crate) fn idle(&self) -> &Idle {
        &self.idle
    }

    pub(crate) fn idle_mut(&mut self) -> &mut Idle {
        &mut self.idle
    }

    /// A channel that the running block names, as it is now.
    pub fn state(&self, earnings: &Earnings, id: ChannelId) -> Option<ChannelState> {
        self.get(&id).map(|channel| channel.state(earnings))
    }

    /// Any channel or that there is none, unless that takes an answer from disk which is not among these.
    pub fn state_given(
        &self,
        earnings: &Earnings,
        id: ChannelId,
        answers: &Answers<ChannelId, Channel>,
    ) -> Option<Option<ChannelState>> {
        let channel = match self.table.get(&id) {
            None => self.idle.find(&id, answers)?.map(|(_, channel)| channel),
            active => active,
        };
        Some(channel.map(|channel| channel.state(earnings)))
    }

    /// Whether each of these disclosed channels passes a test. Such a channel is never idle, and one that is forgotten fails.
    pub(crate) fn test_probes(
        &self,
        probes: &[OpenChannel],
        test: impl Fn(&Channel) -> bool + Sync,
    ) -> Vec<bool> {
        self.table.find_each(
            probes,
            |probe| probe.id,
            |found| found.is_some_and(|(_, it)| test(it)),
        )
    }

    /// Before a block's transactions: takes back some idle channels, in time for them to expire.
    pub fn recall(&mut self, claiming: Epoch, now: Epoch) {
        self.idle.recall(&mut self.table, claiming, now);
    }

    /// After them: moves some idle channels out of the table.
    pub fn sweep(&mut self, version: Version, claiming: Epoch, now: Epoch) {
        self.idle.sweep(&mut self.table, version, claiming, now);
    }

    /// Opens a channel whose id is not in use.
    pub fn open(
        &mut self,
        params: &Params,
        earnings: &mut Earnings,
        terms: ChannelTerms,
        payer: Payer,
    ) {
        let channel = Channel {
            id: terms.id,
            deposit: terms.deposit,
            saved: ByteCount::ZERO,
            fresh: 0,
            relay: earnings.add_channel(terms.relay),
            payer,
            expires: terms.expires.into(),
            touched: params.opening(terms.expires).0 as u16,
            closed: false,
            named: false,
        };
        self.escrow += terms.deposit.price();
        self.table.insert(terms.expires.plus(params.claim_epochs - 1).into(), channel);
    }

    /// Who paid for a channel. Once it has closed, that number may be another purse's.
    pub fn payer(&self, id: ChannelId) -> Option<Payer> {
        self.get(&id).map(|channel| channel.payer)
    }

    /// Adds to the deposit of an open channel, while claims count in `epoch`.
    pub fn raise_deposit(&mut self, epoch: Epoch, id: ChannelId, amount: ByteCount) {
        let position = self.wake(&id).expect("the channel is open");
        let channel = self.table.at_mut(position);
        channel.deposit += amount;
        channel.fresh = channel.fresh_in(epoch);
        channel.touched = epoch.0 as u16;
        self.escrow += amount.price();
    }

    /// Notes that a new log begins in this epoch.
    pub fn restart(&mut self, epoch: Epoch) {
        self.restarted = Some(epoch);
    }

    /// The epoch that was running at the last restart.
    pub fn restarted(&self) -> Option<Epoch> {
        self.restarted
    }

    /// Whether a channel is old enough for a restart to have undone a renewal of it.
    pub fn may_have_lost_renewal(&self, params: &Params, id: ChannelId) -> bool {
        let opened = |channel: &Channel| params.opening(channel.expires.into());
        self.get(&id).is_some_and(|channel| Some(opened(channel)) <= self.restarted)
    }

    /// Saves a receipt whose signature is good, to count in `epoch`.
    pub fn claim(
        &mut self,
        params: &Params,
        earnings: &mut Earnings,
        epoch: Epoch,
        receipt: &Receipt,
        guess: Option<Position>,
    ) -> Result<Option<Rise>, Refusal> {
        let active = self.table.find_from(guess, &receipt.channel);
        let channel = active.map(|position| self.table.at(position));
        let &Channel { deposit, saved, closed, payer, .. } =
            channel.or_else(|| self.get(&receipt.channel)).ok_or(Refusal::UnknownChannel)?;
        if receipt.total <= saved {
            return Ok(None);
        } else if receipt.total > deposit {
            return Err(Refusal::OverDeposit { deposit });
        } else if closed {
            return Err(Refusal::ClosedChannel);
        }
        let position = active.or_else(|| self.wake(&receipt.channel)).expect("it was just seen");
        let channel = self.table.at_mut(position);
        let rise = receipt.total - saved;
        let fresh = u64::from(channel.fresh_in(epoch)).saturating_add(rise.0);
        channel.fresh = u32::try_from(fresh).unwrap_or(u32::MAX);
        channel.touched = epoch.0 as u16;
        channel.saved = receipt.total;
        self.escrow -= rise.price();
        earnings.add_signed(channel.relay, rise);
        if receipt.total == deposit {
            self.mark_closed(params, epoch, position);
        }
        Ok(Some(Rise { payer, bytes: rise, is_last: receipt.total == deposit }))
    }

    /// Where each of these channels is, if it is in the table. A [claim](Self::claim) is faster while that holds, and
    /// the same once it does not.
    pub fn locate(&self, ids: &[&ChannelId]) -> Vec<Option<Hint>> {
        self.table.find_each(
            ids,
            |id| **id,
            |found| {
                found.map(|(position, &Channel { relay, payer, .. })| Hint {
                    position,
                    relay,
                    payer,
                })
            },
        )
    }

    /// Who paid for those of a few channels that are in the table. They are then in the cache.
    pub fn payers(&self, ids: Vec<ChannelId>) -> Vec<Payer> {
        self.table.find_together(ids).into_iter().flatten().map(|(_, it)| it.payer).collect()
    }

    /// Brings the channels that are at these positions into the cache.
    pub fn prefetch(&self, positions: impl Iterator<Item = Position>) {
        for channel in Vec::from_iter(positions.filter_map(|position| self.table.peek(position))) {
            std::hint::black_box((channel.id.0[0], channel.saved, channel.closed));
        }
    }

    /// Closes a channel, if it is open and `relay` is the one that it pays.
    pub fn close(
        &mut self,
        params: &Params,
        earnings: &Earnings,
        epoch: Epoch,
        relay: RelayId,
        id: ChannelId,
    ) -> Option<Change> {
        let channel = self.get(&id)?;
        if channel.closed || earnings.relay(channel.relay) != relay {
            return None;
        }
        let change = channel.change();
        let position = self.wake(&id)?;
        self.escrow -= change.amount;
        self.mark_closed(params, epoch, position);
        Some(change)
    }

    /// Whether a prober has disclosed a channel.
    pub fn is_disclosed(&self, id: ChannelId) -> bool {
        self.table.get(&id).is_some_and(|channel| channel.named)
    }

    /// Marks a channel as a probe's, and returns what epochs before this one have counted on it.
    pub fn disclose(&mut self, epoch: Epoch, id: ChannelId) -> ByteCount {
        let Some(position) = self.wake(&id) else { return ByteCount::ZERO };
        let channel = self.table.at_mut(position);
        channel.named = true;
        channel.saved - ByteCount(channel.fresh_in(epoch).into())
    }

    /// Takes up to `most` of what was saved on a channel in this epoch out of its relay's earnings.
    /// No byte is taken twice.
    pub fn take_fresh(
        &mut self,
        earnings: &mut Earnings,
        epoch: Epoch,
        id: ChannelId,
        most: ByteCount,
    ) -> ByteCount {
        let Some(position) = self.table.find(&id) else { return ByteCount::ZERO };
        let channel = self.table.at_mut(position);
        let taken = channel.fresh_in(epoch).min(u32::try_from(most.0).unwrap_or(u32::MAX));
        channel.fresh -= taken;
        earnings.add_probe(channel.relay, ByteCount(taken.into()));
        ByteCount(taken.into())
    }

    /// Forgets one channel whose time ran out with this epoch, while there is one. A closed channel stays
    /// through the last epoch in which it can be disclosed, which `last_call` gives for its relay and expiry.
    /// Any channel stays, closed, while it `is_awaited`. From version 4, neither holds of one that has been disclosed.
    pub fn expire(
        &mut self,
        earnings: &mut Earnings,
        version: Version,
        settled: Epoch,
        last_call: impl Fn(RelayId, Epoch) -> Option<Epoch>,
        is_awaited: impl Fn(RelayId, Epoch) -> bool,
    ) -> Option<Change> {
        let channel = self.table.pop_due(settled)?;
        let change = channel.change();
        let may_be_disclosed = !channel.named || version < Version::FOURTH;
        if channel.closed
            && may_be_disclosed
            && let Some(last) = last_call(earnings.relay(channel.relay), channel.expires.into())
            && last > settled
        {
            self.table.insert(last.into(), channel);
            return Some(change);
        }
        if may_be_disclosed && is_awaited(earnings.relay(channel.relay), channel.expires.into()) {
            let next_look = settled.plus(Reports::LATE_EPOCHS);
            self.table.insert(next_look.into(), Channel { closed: true, ..channel });
        } else {
            earnings.remove_channel(channel.relay);
        }
        self.escrow -= change.amount;
        Some(change)
    }

    /// Builds the index.
    pub fn build_index(&self) {
        self.table.build_index();
        self.idle.build_index();
    }

    fn get(&self, id: &ChannelId) -> Option<&Channel> {
        self.table.get(id).or_else(|| self.idle.get(id).map(|(_, channel)| channel))
    }

    /// Where a channel is in the table, after it has been moved there if it was idle. The caller must then change it
    /// so that it is idle no longer. Only changes wake a channel, or anyone could fill memory by reading.
    fn wake(&mut self, id: &ChannelId) -> Option<Position> {
        self.table.find(id).or_else(|| {
            self.idle.wake(&mut self.table, id);
            self.table.find(id)
        })
    }

    fn mark_closed(&mut self, params: &Params, epoch: Epoch, position: Position) {
        self.table.at_mut(position).closed = true;
        self.table.set_deadline(position, epoch.plus(params.closed_epochs).into());
    }
}

impl Channel {
    /// Whether it is open, is no probe's, and by `epoch` had not changed for so many epochs.
    pub fn is_idle(&self, epoch: Epoch, epochs: u64) -> bool {
        let age = (epoch.0 as u16).wrapping_sub(self.touched).cast_signed();
        !self.closed && !self.named && u64::try_from(age).is_ok_and(|age| age >= epochs)
    }

    pub fn is_open(&self) -> bool {
        !self.closed
    }

    /// Whether anything was saved on it in this epoch that has not been taken for a probe's.
    pub fn has_risen(&self, epoch: Epoch) -> bool {
        self.fresh_in(epoch) > 0
    }

    /// What of its deposit is still in escrow.
    pub fn escrow(&self) -> Amount {
        if self.closed { Amount::ZERO } else { self.deposit.saturating_sub(self.saved).price() }
    }

    fn state(&self, earnings: &Earnings) -> ChannelState {
        let &Self { id, deposit, saved, relay, expires, closed, .. } = self;
        let terms =
            ChannelTerms { id, relay: earnings.relay(relay), deposit, expires: expires.into() };
        ChannelState { terms, saved, closed }
    }

    fn fresh_in(&self, epoch: Epoch) -> u32 {
        if self.touched == epoch.0 as u16 { self.fresh } else { 0 }
    }

    pub fn relay(&self) -> RelayIndex {
        self.relay
    }

    /// What closing it now would give back.
    pub fn change(&self) -> Change {
        if self.closed {
            return Change { channel: self.id, payer: Payer::NONE, amount: Amount::ZERO };
        }
        Change { channel: self.id, payer: self.payer, amount: self.escrow() }
    }
}

impl Record for Channel {
    type Key = ChannelId;

    fn key(&self) -> &ChannelId {
        &self.id
    }
}
