//! Every channel that a relay knows, and the checks on a client who presents one.
//!
//! A proof of a channel never goes stale, because only this relay's service can spend the deposit
//! and only this relay can close it early. So the check is offline, provided that the relay
//! remembers what it has been paid. A relay cannot tell whether its disk was rolled back, so it
//! trusts its memory only for what happened after a *horizon*: the ledger's height when this process
//! started. For an older proof it asks the ledger, and carries on without the answer if none comes.

mod turns;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;
use tollgate_protocol::{
    ByteCount, ChannelId, ChannelState, Checkpoint, Epoch, Network, Proof, Receipt, RelayId, Terms,
    Verified,
};
use tollgate_tunnel::wire::{Attach, Binding, Highest, MAX_CHANNELS, Recall};
use tollgate_tunnel::{Account, CreditRule, Ending, Rejection};

use self::turns::Turns;
use super::{ClaimBook, LedgerTime, Unsaved};
use crate::carry::Meter;

/// A channel whose proof, key and receipt have been checked.
#[derive(Debug)]
pub(crate) struct Credentials {
    pub state: ChannelState,
    pub checkpoint: Checkpoint,
    receipt: Option<Verified<Receipt>>,
}

impl Credentials {
    /// Checks an offer, cheapest test first.
    pub fn check(
        offer: &Attach,
        network: &Network,
        relay: RelayId,
        binding: Binding,
    ) -> Result<Self, Rejection> {
        let Attach { channel, proof, signature, receipt } = offer;
        let state = *proof.unverified().fact.channel(*channel).ok_or(Rejection::BadProof)?;
        if state.terms.relay != relay {
            return Err(Rejection::OtherRelay);
        }
        channel.key().verify(network.id(), &binding, signature).map_err(|_| Rejection::NotOwner)?;
        let check = |receipt: Receipt| {
            let fits = receipt.channel == *channel && receipt.total <= state.terms.deposit;
            receipt.verify(network.id()).ok().filter(|_| fits).ok_or(Rejection::BadReceipt)
        };
        let receipt = receipt.map(check).transpose()?;
        let (_, &checkpoint) = proof.verify(network).map_err(|_| Rejection::BadProof)?;
        Ok(Self { state, checkpoint, receipt })
    }
}

/// What is kept on disk of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Kept {
    terms: Terms,
    paid: ByteCount,
    pub receipt: Option<Receipt>,
    closed: bool,
}

pub(crate) struct Desk {
    pub book: ClaimBook,
    /// Counts changes to the book, so that the disk is written only when there is news.
    pub revision: u64,
    rule: CreditRule,
    records: HashMap<ChannelId, Record>,
    /// Unknown until the ledger has answered once.
    horizon: Option<u64>,
}

struct Record {
    /// Its debt and standing are in the holder's tab, while it has a holder.
    account: Account,
    receipt: Option<Receipt>,
    /// The ledger's proof, if that is the only evidence of `account.paid`.
    saved: Option<Box<Proof>>,
    holder: Weak<Meter>,
    /// Only if it has been on two connections at once.
    turns: Option<Box<Turns>>,
    closed: bool,
    /// It has expired, and its holder has been asked to pay up and yield it.
    is_lapsing: bool,
    /// Nothing can have happened to it that this record lacks.
    confirmed: bool,
}

impl Desk {
    /// About 20 MB. Beyond it, idle channels are forgotten and looked up again if they return.
    const MAX_RECORDS: usize = 50_000;

    pub fn new(book: ClaimBook, rule: CreditRule, kept: Vec<Kept>) -> Self {
        let records = HashMap::with_capacity(kept.len());
        let mut desk = Self { book, revision: 0, rule, records, horizon: None };
        for Kept { terms, paid, receipt, closed } in kept {
            let mut record = Record { receipt, closed, ..Record::new(terms, paid) };
            record.absorb(desk.book.get(terms.id));
            desk.records.insert(terms.id, record);
        }
        desk
    }

    /// The ledger has answered a fresh question at this height.
    pub fn handle_height(&mut self, height: u64) {
        self.horizon.get_or_insert(height);
    }

    /// Whether the ledger may know more of this channel than the relay does.
    pub fn is_in_doubt(&self, credentials: &Credentials) -> bool {
        let is_recent = self.horizon.is_some_and(|it| credentials.checkpoint.height > it);
        let record = self.records.get(&credentials.state.terms.id);
        !record.map_or(is_recent, |record| record.confirmed || record.closed)
    }

    /// Takes the ledger's fresh answer about a channel. A connection that has been signing below
    /// the saved total is recalled, and gets the channel back with the proof.
    pub fn handle_lookup(&mut self, terms: Terms, proof: Proof, now: Instant) {
        // Once the ledger has forgotten a channel, its key can open another, to any relay.
        let state =
            proof.unverified().fact.channel(terms.id).copied().filter(|it| it.terms == terms);
        let record = Self::record(&mut self.records, &self.book, terms);
        let is_over = state.is_none_or(|state| state.closed);
        let saved = state.map_or(ByteCount::ZERO, |state| state.saved);
        match record.holder.upgrade() {
            Some(holder) if is_over => self.end(&holder, Ending::Expired(terms.id)),
            Some(holder) if saved > record.account.paid => self.displace(&holder, terms.id, now),
            _ => {}
        }
        let record = Self::record(&mut self.records, &self.book, terms);
        if record.account.raise(saved).0 > 0 {
            record.saved = Some(Box::new(proof));
        }
        (record.closed, record.confirmed) = (record.closed || is_over, true);
    }

    /// Moves a channel onto a connection, from any other that has it, which may ask for turns. It
    /// also says whether the channel has never been paid on.
    pub fn attach(
        &mut self,
        credentials: &Credentials,
        meter: &Arc<Meter>,
        time: LedgerTime,
        now: Instant,
    ) -> Result<(Highest, bool), Rejection> {
        let Credentials { state, receipt, .. } = credentials;
        let (id, is_in_doubt) = (state.terms.id, self.is_in_doubt(credentials));
        if self.records.len() >= Self::MAX_RECORDS {
            self.forget_idle(id);
        }
        let is_here =
            self.records.get(&id).is_some_and(|it| it.is_held_by(meter) || it.is_owed_to(meter));
        if is_here || meter.with_tab(|tab| tab.accounts().len()) >= MAX_CHANNELS {
            return Err(Rejection::TooMany);
        }
        self.displace(meter, id, now);
        let record = Self::record(&mut self.records, &self.book, state.terms);
        if record.account.terms != state.terms {
            return Err(Rejection::Closed);
        }
        (record.confirmed, record.closed) = (!is_in_doubt, record.closed || state.closed);
        record.account.raise(state.saved);
        if let Some(receipt) = receipt.filter(|it| it.total > record.account.paid && !record.closed)
        {
            let more = record.account.raise(receipt.total);
            record.receipt = Some(*receipt);
            self.book.handle_receipt(*receipt, more, time);
            self.revision += 1;
        }
        if record.closed || record.account.left().0 == 0 {
            return Err(Rejection::Closed);
        }
        let (paid, offered) = (record.account.paid, receipt.map_or(state.saved, |it| it.total));
        record.hand_to(meter);
        Ok((if offered >= paid { Highest::AsOffered } else { record.highest() }, paid.0 == 0))
    }

    /// Takes a receipt from a connection, and returns what it adds, unless it crossed a recall.
    pub fn pay(
        &mut self,
        meter: &Meter,
        receipt: &Verified<Receipt>,
        time: LedgerTime,
    ) -> Result<Option<ByteCount>, Ending> {
        // It would put the total ahead of what the channel's new holder is adding to.
        if self.records.get(&receipt.channel).is_some_and(|record| record.is_owed_to(meter)) {
            return Ok(None);
        }
        let account = meter.with_tab(|tab| tab.handle_receipt(receipt))?;
        let record = Self::record(&mut self.records, &self.book, account.terms);
        let more = account.paid.saturating_sub(record.account.paid);
        (record.account, record.receipt, record.saved) = (account, Some(**receipt), None);
        if account.left().0 == 0 {
            (record.closed, record.holder) = (true, Weak::new());
        }
        self.book.handle_receipt(**receipt, more, time);
        self.revision += 1;
        Ok(Some(more))
    }

    /// A client gives a channel up. One that leaves owing more than its fee covered gets no early
    /// refund: its change stays locked until the channel expires.
    pub fn release(&mut self, meter: &Meter, channel: ChannelId, time: LedgerTime) {
        let Some(record) = self.records.get_mut(&channel) else { return };
        if !record.give_up(meter) {
            return;
        }
        let (held, debt) = meter.with_tab(|tab| (tab.release(channel), tab.debt()));
        let debt = if held.is_some() { debt } else { debt + record.account.debt };
        (record.closed, record.holder) = (true, Weak::new());
        if debt <= self.rule.first_window() {
            self.book.handle_close(channel, time);
            self.revision += 1;
        }
    }

    /// Ends a connection, and takes its channels back with their debts.
    pub fn end(&mut self, meter: &Meter, ending: Ending) {
        for account in meter.end(ending) {
            let record = Self::record(&mut self.records, &self.book, account.terms);
            (record.account, record.holder) = (account, Weak::new());
        }
    }

    /// The ledger takes no more receipts for this channel.
    pub fn handle_dead(&mut self, channel: ChannelId) {
        let Some(record) = self.records.get_mut(&channel) else { return };
        record.closed = true;
        if let Some(holder) = record.holder.upgrade() {
            self.end(&holder, Ending::Expired(channel));
        }
    }

    /// A seat has owned up to this channel, and wants its change. It may never have been shown here,
    /// and its record makes sure that it cannot be afterwards.
    pub fn handle_named(&mut self, terms: Terms, time: LedgerTime) {
        Self::record(&mut self.records, &self.book, terms);
        self.handle_dead(terms.id);
        self.book.handle_close(terms.id, time);
        self.revision += 1;
    }

    /// Closes and forgets the channels that have expired by this epoch. One that is in use is first
    /// recalled, so that its connection's streams can go on with another. Its holder has `grace`
    /// epochs to yield it.
    pub fn expire(&mut self, epoch: Epoch, grace: u64, time: LedgerTime) {
        let expired = self.records.values().filter(|it| it.account.terms.expires <= epoch);
        for (id, closed) in expired.map(|it| (it.account.terms.id, it.closed)).collect::<Vec<_>>() {
            let is_spared =
                |it: &mut Record| epoch < it.account.terms.expires.plus(grace) && it.lapse();
            if self.records.get_mut(&id).is_some_and(is_spared) {
                continue;
            }
            self.handle_dead(id);
            self.records.remove(&id);
            if !closed {
                self.book.handle_close(id, time);
            }
        }
    }

    /// The unsaved receipts, for the disk.
    pub fn unsaved(&self) -> Vec<Unsaved> {
        self.book.unsaved().copied().collect()
    }

    /// The channels, for the disk.
    pub fn kept(&self) -> Vec<Kept> {
        let keep = |&Record { account, receipt, closed, .. }: &Record| Kept {
            terms: account.terms,
            paid: account.paid,
            receipt: receipt.filter(|_| !closed || self.book.get(account.terms.id).is_some()),
            closed,
        };
        self.records.values().map(keep).collect()
    }

    fn record<'a>(
        records: &'a mut HashMap<ChannelId, Record>,
        book: &ClaimBook,
        terms: Terms,
    ) -> &'a mut Record {
        records.entry(terms.id).or_insert_with(|| {
            let mut record = Record::new(terms, ByteCount::ZERO);
            record.absorb(book.get(terms.id));
            record
        })
    }

    /// The channel that is `attaching` stays: its proof was trusted because of its record.
    fn forget_idle(&mut self, attaching: ChannelId) {
        let book = &self.book;
        self.records.retain(|id, it| {
            *id == attaching
                || it.holder.strong_count() > 0
                || it.is_awaited()
                || book.get(*id).is_some()
        });
        // Any proof may now be of a forgotten channel, until the ledger has answered again.
        self.horizon = None;
        tracing::info!("the table of channels was full, and has forgotten the idle ones");
    }
}

impl Record {
    fn new(terms: Terms, paid: ByteCount) -> Self {
        let (account, holder) = (Account::new(terms, paid), Weak::new());
        let (receipt, saved, turns) = (None, None, None);
        Self {
            account,
            receipt,
            saved,
            holder,
            turns,
            closed: false,
            is_lapsing: false,
            confirmed: false,
        }
    }

    fn is_held_by(&self, meter: &Meter) -> bool {
        std::ptr::eq(self.holder.as_ptr(), meter)
    }

    /// Stops its credit and asks its holder for it. It says whether it has a holder, and only one.
    fn lapse(&mut self) -> bool {
        let holder = self.holder.upgrade().filter(|_| self.turns.is_none());
        let Some(holder) = holder else { return false };
        if !std::mem::replace(&mut self.is_lapsing, true) {
            holder.recall(Recall { channel: self.account.terms.id, superseded: true });
        }
        true
    }

    fn hand_to(&mut self, meter: &Arc<Meter>) {
        self.holder = Arc::downgrade(meter);
        meter.with_tab(|tab| tab.attach(self.account));
    }

    /// The evidence for its total.
    fn highest(&self) -> Highest {
        match (self.receipt.filter(|it| it.total == self.account.paid), &self.saved) {
            (Some(receipt), _) => Highest::Signed(receipt),
            (None, Some(proof)) => Highest::Saved(proof.clone()),
            (None, None) => Highest::AsOffered,
        }
    }

    /// Unsaved receipts reach the disk sooner than records do, so after a crash they may be ahead.
    fn absorb(&mut self, unsaved: Option<&Unsaved>) {
        let Some(&Unsaved { receipt, close, .. }) = unsaved else { return };
        if receipt.is_some_and(|receipt| self.account.raise(receipt.total).0 > 0) {
            self.receipt = receipt;
        }
        self.closed |= close;
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Digest, Params, Rate, Timestamp};

    use super::*;

    #[test]
    fn a_client_that_does_not_yield_an_expired_channel_has_no_credit_and_is_ended_in_time() {
        let (params, relay) = (Params::for_epoch_ms(60_000), RelayId([1; 32]));
        let (book, rule) =
            (ClaimBook::new(relay, &params, Vec::new()), CreditRule::new(&params, Rate::mbps(5)));
        let (mut desk, meter) = (Desk::new(book, rule, Vec::new()), Arc::new(Meter::new(rule)));
        let terms =
            Terms { id: ChannelId([2; 32]), relay, deposit: ByteCount(1 << 20), expires: Epoch(9) };
        Desk::record(&mut desk.records, &desk.book, terms).hand_to(&meter);
        let time = LedgerTime { now: Timestamp(0), epoch: Epoch(9), epoch_ends: Timestamp(60_000) };
        desk.expire(Epoch(9), 2, time);
        desk.expire(Epoch(10), 2, time);
        assert!(meter.is_running() && meter.with_tab(|tab| tab.room_to_forward()).0 == 0);
        desk.expire(Epoch(11), 2, time);
        assert!(!meter.is_running() && desk.book.get(terms.id).is_some_and(|it| it.close));
    }

    #[test]
    fn a_spent_channel_stays_spent_when_its_own_return_makes_a_full_table_forget() {
        let (params, relay) = (Params::for_epoch_ms(60_000), RelayId([1; 32]));
        let spent = |number: usize| {
            let (id, deposit) = (ChannelId(Digest::of("test", &number).0), ByteCount(1 << 20));
            let terms = Terms { id, relay, deposit, expires: Epoch(9) };
            Kept { terms, paid: deposit, receipt: None, closed: true }
        };
        let (book, rule) =
            (ClaimBook::new(relay, &params, Vec::new()), CreditRule::new(&params, Rate::mbps(5)));
        let mut desk = Desk::new(book, rule, (0..Desk::MAX_RECORDS).map(spent).collect());
        desk.handle_height(1);
        let checkpoint = Checkpoint {
            height: 2,
            time: Timestamp(0),
            epoch: Epoch(0),
            epoch_ends: Timestamp(60_000),
            settled: None,
            outcomes: Digest([0; 32]),
        };
        let as_opened = |number| {
            let state =
                ChannelState { terms: spent(number).terms, saved: ByteCount::ZERO, closed: false };
            Credentials { state, checkpoint, receipt: None }
        };
        let (meter, time) =
            (Arc::new(Meter::new(rule)), LedgerTime::new(Timestamp(0), &checkpoint));
        let verdict = desk.attach(&as_opened(0), &meter, time, Instant::now());
        assert_eq!(verdict, Err(Rejection::Closed));
        assert!(desk.is_in_doubt(&as_opened(1)), "one that was forgotten has to be looked up");
    }
}
