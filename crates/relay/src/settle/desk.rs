//! Every channel that a relay knows, and the checks on a client who presents one.
//!
//! A proof of a channel never goes stale, because only this relay's service can spend the deposit
//! and only this relay can close it early. So the check is offline, provided that the relay
//! remembers what it has been paid. A relay cannot tell whether its disk was rolled back, so it
//! trusts its memory only for what happened after a *horizon*: the ledger's height when this process
//! started. For an older proof it asks the ledger, and carries on without the answer if none comes.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    ByteCount, ChannelId, ChannelState, Checkpoint, Epoch, Network, Proof, Receipt, RelayId, Terms,
    Verified,
};
use tollgate_tunnel::wire::{Attach, Binding, Highest, MAX_CHANNELS};
use tollgate_tunnel::{Account, CreditRule, Ending, Rejection};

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
    receipt: Option<Receipt>,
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
    closed: bool,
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

    /// Takes the ledger's fresh answer about a channel.
    pub fn handle_lookup(&mut self, terms: Terms, proof: Proof) {
        // Once the ledger has forgotten a channel, its key can open another, to any relay.
        let state =
            proof.unverified().fact.channel(terms.id).copied().filter(|it| it.terms == terms);
        let record = Self::record(&mut self.records, &self.book, terms);
        let is_over = state.is_none_or(|state| state.closed);
        let saved = state.map_or(ByteCount::ZERO, |state| state.saved);
        let holder = record.holder.upgrade().filter(|_| is_over || saved > record.account.paid);
        if let Some(holder) = holder {
            let ending = if is_over { Ending::Expired } else { Ending::Behind };
            self.end(&holder, ending(terms.id));
        }
        let record = Self::record(&mut self.records, &self.book, terms);
        if record.account.raise(saved).0 > 0 {
            record.saved = Some(Box::new(proof));
        }
        (record.closed, record.confirmed) = (record.closed || is_over, true);
    }

    /// Moves a channel onto a connection, from any other that has it. It also says whether the
    /// channel has never been paid on.
    pub fn attach(
        &mut self,
        credentials: &Credentials,
        meter: &Arc<Meter>,
        time: LedgerTime,
    ) -> Result<(Highest, bool), Rejection> {
        let Credentials { state, receipt, .. } = credentials;
        let (id, is_in_doubt) = (state.terms.id, self.is_in_doubt(credentials));
        if self.records.len() >= Self::MAX_RECORDS {
            self.forget_idle(id);
        }
        let holder = self.records.get(&id).and_then(|record| record.holder.upgrade());
        let is_here = holder.as_ref().is_some_and(|holder| Arc::ptr_eq(holder, meter));
        if is_here || meter.with_tab(|tab| tab.accounts().len()) >= MAX_CHANNELS {
            return Err(Rejection::TooMany);
        }
        if let Some(holder) = holder {
            self.end(&holder, Ending::Superseded(id));
        }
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
        let highest = match (record.receipt.filter(|it| it.total == paid), &record.saved) {
            _ if offered >= paid => Highest::AsOffered,
            (Some(receipt), _) => Highest::Signed(receipt),
            (None, Some(proof)) => Highest::Saved(proof.clone()),
            (None, None) => Highest::AsOffered,
        };
        record.holder = Arc::downgrade(meter);
        meter.with_tab(|tab| tab.attach(record.account));
        Ok((highest, paid.0 == 0))
    }

    /// Takes a receipt from a connection, and returns what it adds.
    pub fn pay(
        &mut self,
        meter: &Meter,
        receipt: &Verified<Receipt>,
        time: LedgerTime,
    ) -> Result<ByteCount, Ending> {
        let account = meter.with_tab(|tab| tab.handle_receipt(receipt))?;
        let record = Self::record(&mut self.records, &self.book, account.terms);
        let more = account.paid.saturating_sub(record.account.paid);
        (record.account, record.receipt, record.saved) = (account, Some(**receipt), None);
        if account.left().0 == 0 {
            (record.closed, record.holder) = (true, Weak::new());
        }
        self.book.handle_receipt(**receipt, more, time);
        self.revision += 1;
        Ok(more)
    }

    /// A client gives a channel up. One that leaves owing more than its fee covered gets no early
    /// refund: its change stays locked until the channel expires.
    pub fn release(&mut self, meter: &Meter, channel: ChannelId, time: LedgerTime) {
        let (account, debt) = meter.with_tab(|tab| (tab.release(channel), tab.debt()));
        let Some(account) = account else { return };
        let record = Self::record(&mut self.records, &self.book, account.terms);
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

    /// Closes and forgets the channels that have expired by this epoch.
    pub fn expire(&mut self, epoch: Epoch, time: LedgerTime) {
        let expired = self.records.values().filter(|it| it.account.terms.expires <= epoch);
        for (id, closed) in expired.map(|it| (it.account.terms.id, it.closed)).collect::<Vec<_>>() {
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
            receipt: receipt.filter(|_| !closed),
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
            *id == attaching || it.holder.strong_count() > 0 || book.get(*id).is_some()
        });
        // Any proof may now be of a forgotten channel, until the ledger has answered again.
        self.horizon = None;
        tracing::info!("the table of channels was full, and has forgotten the idle ones");
    }
}

impl Record {
    fn new(terms: Terms, paid: ByteCount) -> Self {
        let (account, holder) = (Account::new(terms, paid), Weak::new());
        Self { account, receipt: None, saved: None, holder, closed: false, confirmed: false }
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
