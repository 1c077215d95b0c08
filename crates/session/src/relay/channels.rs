//! Every channel that a relay knows, and the checks on a client who presents one.
//!
//! A proof of a channel never goes stale, because only this relay's service can spend the deposit
//! and only this relay can close it early. A newer proof may show a higher deposit. So the check is offline, provided that the relay
//! remembers what it has been paid. A relay cannot tell whether its disk was rolled back, so it
//! trusts its memory only for what happened after a *horizon*: the ledger's height when this process
//! started. For an older proof it asks the ledger, and carries on without the answer if none comes.
//!
//! Anyone may save a receipt, so a row can also have bytes that the relay has no receipt for: *unplaced*
//! bytes. Their receipts may still come. So after such a row the relay checks each channel's total on the
//! ledger, and counts as news only what is above it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    ByteCount, ChannelId, ChannelState, ChannelTerms, Checkpoint, Epoch, Network, Proof, Receipt,
    RelayId, Verified,
};
use tollgate_runtime::Instant;

use super::lease::Lease;
use super::{
    ChannelCredit, CreditShortage, LedgerTime, Output, PendingClaims, SessionId, Sessions, Unsaved,
    Wake,
};
use crate::wire::{Attach, Binding, Ending, FromRelay, Highest, MAX_CHANNELS, Rejection};

/// About 20 MB. Beyond it, idle channels are forgotten, and looked up again if they return.
pub(super) const MAX_KNOWN_CHANNELS: usize = 50_000;

/// A wallet hands in what the ledger lacks within this many epochs of its last receipt, if the channel is about to expire.
const HAND_IN_EPOCHS: u64 = 4;

/// A channel whose proof, key and receipt have been checked.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub(super) state: ChannelState,
    pub(super) checkpoint: Checkpoint,
    pub(super) receipt: Option<Verified<Receipt>>,
    pub(super) is_retired: bool,
}

impl Credentials {
    /// Checks an offer, cheapest test first. It takes about a millisecond.
    pub fn check(
        offer: &Attach,
        network: &Network,
        relay: RelayId,
        binding: Binding,
    ) -> Result<Self, Rejection> {
        let Attach { channel, proof, signature, receipt } = offer;
        let state = *proof.unverified().result.channel(*channel).ok_or(Rejection::BadProof)?;
        if state.terms.relay != relay {
            return Err(Rejection::OtherRelay);
        }
        channel.key().verify(network.id(), &binding, signature).map_err(|_| Rejection::NotOwner)?;
        let check = |receipt: Receipt| {
            let fits = receipt.channel == *channel && receipt.total <= state.terms.deposit;
            receipt.verify(network.id()).ok().filter(|_| fits).ok_or(Rejection::BadReceipt)
        };
        let receipt = receipt.map(check).transpose()?;
        let (_, &checkpoint) = proof.verify_credential(network).map_err(|_| Rejection::BadProof)?;
        Ok(Self { state, checkpoint, receipt, is_retired: proof.era() < network.era() })
    }

    /// What the ledger certified.
    pub fn terms(&self) -> ChannelTerms {
        self.state.terms
    }

    /// Whether that was with keys that are now retired, and so counts only until the ledger can be asked.
    pub fn is_retired(&self) -> bool {
        self.is_retired
    }

    /// When it did.
    pub fn checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }
}

/// What is kept on disk of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredChannel {
    pub(super) terms: ChannelTerms,
    pub(super) paid: ByteCount,
    /// Its newest receipt, unless that is of no more use.
    pub receipt: Option<Receipt>,
    pub(super) is_closed: bool,
}

#[derive(Debug)]
pub(super) struct Channel {
    pub account: ChannelCredit,
    pub lease: Lease,
    pub is_closed: bool,
    /// It closed only because its deposit was used up. The ledger may have had a renewal first.
    is_only_spent: bool,
    /// If it has been renewed, the sessions that have shown the newest renewal.
    renewal_shown_by: Option<BTreeSet<SessionId>>,
    /// When it was first seen to have expired. From then on it is kept only until its holder has paid up.
    pub expired_in: Option<Epoch>,
    receipt: Option<Receipt>,
    /// It came from the disk, which may be old or lack a crash's last receipts, and its client has not been back.
    pub may_lack_receipt: bool,
    /// The ledger's proof, if that is the only evidence of the total.
    proof: Option<Box<Proof>>,
    /// Nothing can have happened to it that this record lacks.
    is_confirmed: bool,
    /// The highest total that the ledger has given, and the newest epoch that had settled when it gave one.
    saved: ByteCount,
    checked: Option<Epoch>,
}

impl Channel {
    /// Unsaved receipts reach the disk sooner than channels do, so after a crash they may be ahead.
    pub fn restore(stored: StoredChannel, claims: &PendingClaims) -> (ChannelId, Self) {
        let mut channel = Self {
            account: ChannelCredit::new(stored.terms, stored.paid),
            lease: Lease::default(),
            is_closed: stored.is_closed,
            is_only_spent: false,
            renewal_shown_by: None,
            expired_in: None,
            receipt: stored.receipt,
            may_lack_receipt: false,
            proof: None,
            is_confirmed: false,
            saved: ByteCount::ZERO,
            checked: None,
        };
        if let Some(unsaved) = claims.get(stored.terms.id) {
            if unsaved.receipt.is_some_and(|receipt| channel.account.raise(receipt.total).0 > 0) {
                channel.receipt = unsaved.receipt;
            }
            channel.is_closed |= unsaved.close;
        }
        (stored.terms.id, channel)
    }

    /// Takes a deposit that the ledger has certified.
    fn raise_deposit(&mut self, deposit: ByteCount) {
        if deposit > self.account.terms.deposit {
            self.renewal_shown_by = Some(BTreeSet::new());
            self.account.terms.deposit = deposit;
            self.is_closed &= !std::mem::take(&mut self.is_only_spent);
        }
    }

    fn note_saved(&mut self, saved: ByteCount, settled: Option<Epoch>) {
        self.saved = self.saved.max(saved);
        self.checked = self.checked.max(settled);
    }

    /// The evidence for its total.
    pub fn evidence(&self) -> Highest {
        match (self.receipt.filter(|receipt| receipt.total == self.account.paid), &self.proof) {
            (Some(receipt), _) => Highest::Signed(receipt),
            (None, Some(proof)) => Highest::Saved(proof.clone()),
            (None, None) => Highest::AsOffered,
        }
    }
}

impl Sessions {
    /// Answers a client's offer of a channel, which the driver may have turned down already. If the
    /// channel is taken, it says whether it had never been paid on.
    pub fn handle_attach(
        &mut self,
        id: SessionId,
        offer: Result<&Credentials, Rejection>,
        time: LedgerTime,
        now: Instant,
    ) -> Option<bool> {
        let verdict = offer.and_then(|credentials| self.attach(id, credentials, time, now));
        let is_new = verdict.as_ref().ok().map(|(_, is_new)| *is_new);
        self.sessions.get_mut(&id)?.send(FromRelay::Attached(verdict.map(|(highest, _)| highest)));
        is_new
    }

    /// Takes a receipt, and returns what it adds. It returns nothing for one that crossed a revocation. A bad
    /// one ends the session.
    pub fn handle_receipt(
        &mut self,
        id: SessionId,
        receipt: &Verified<Receipt>,
        time: LedgerTime,
    ) -> Result<Option<ByteCount>, Ending> {
        self.pay(id, receipt, time).inspect_err(|offence| self.end(id, *offence))
    }

    /// The ledger has answered a fresh question at this height.
    pub fn handle_height(&mut self, height: u64) {
        self.horizon.get_or_insert(height);
    }

    /// Whether the ledger may know more of this channel than the relay does.
    pub fn is_in_doubt(&self, credentials: &Credentials) -> bool {
        let Checkpoint { settled, .. } = credentials.checkpoint;
        let height = credentials.checkpoint.rank();
        match self.channels.get(&credentials.state.terms.id) {
            Some(channel) if channel.is_closed => false,
            None if credentials.is_retired => true,
            Some(channel) => !channel.is_confirmed || settled.max(channel.checked) < self.unplaced,
            None => self.horizon.is_none_or(|horizon| height <= horizon) || settled < self.unplaced,
        }
    }

    /// The newest epoch whose row had unplaced bytes, if there was one.
    pub fn handle_unplaced(&mut self, epoch: Option<Epoch>) {
        self.unplaced = epoch;
    }

    /// The channels that are in use or have a receipt waiting, and were last checked before this epoch settled.
    pub fn unchecked(&self, epoch: Epoch) -> Vec<ChannelId> {
        let is_wanted = |(id, channel): &(&ChannelId, &Channel)| {
            channel.checked < Some(epoch)
                && (channel.lease.is_in_use() || self.claims.get(**id).is_some())
        };
        self.channels.iter().filter(is_wanted).map(|(id, _)| *id).collect()
    }

    /// Takes a channel as the ledger had it after this epoch had settled.
    pub fn handle_checked(&mut self, state: ChannelState, settled: Epoch) {
        let channel = self.channels.get_mut(&state.terms.id);
        if let Some(channel) =
            channel.filter(|channel| channel.account.terms.is_same_channel(&state.terms))
        {
            channel.note_saved(state.saved, Some(settled));
        }
    }

    /// How much of the waiting receipts may be in the rows up to this epoch's.
    pub fn waiting_in_rows(&self, epoch: Epoch) -> ByteCount {
        let in_rows = |unsaved: &Unsaved| {
            let channel = self.channels.get(&unsaved.channel);
            let checked = channel.filter(|channel| channel.checked >= Some(epoch));
            let above = checked.zip(unsaved.receipt);
            let above = above.map(|(channel, receipt)| receipt.total.saturating_sub(channel.saved));
            unsaved.bytes.saturating_sub(above.unwrap_or_default())
        };
        self.claims.unsaved().map(in_rows).sum()
    }

    /// Takes the ledger's fresh answer about a channel. A session that has been signing below the
    /// saved total loses the channel, and gets it back with the proof.
    pub fn handle_lookup(&mut self, terms: ChannelTerms, proof: Proof) {
        // Once the ledger has forgotten a channel, its key can open another, to any relay.
        let state = proof
            .unverified()
            .result
            .channel(terms.id)
            .filter(|state| state.terms.is_same_channel(&terms));
        if let Some(state) = state {
            let channel = self.channel(terms);
            channel.raise_deposit(state.terms.deposit);
        }
        let is_over = state.is_none_or(|state| state.closed);
        let saved = state.map_or(ByteCount::ZERO, |state| state.saved);
        let is_behind = saved > self.channel(terms).account.paid;
        if is_over {
            self.handle_dead(terms.id);
        } else if is_behind && let Some(holder) = self.holder(terms.id) {
            self.preempt(terms.id, holder);
        }
        let channel = self.channel(terms);
        channel.note_saved(saved, proof.checkpoint().unverified().settled);
        if channel.account.raise(saved).0 > 0 {
            channel.proof = Some(Box::new(proof));
        }
        channel.is_confirmed = true;
    }

    /// The ledger takes no more receipts for this channel.
    pub fn handle_dead(&mut self, channel_id: ChannelId) {
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        channel.is_closed = true;
        channel.is_only_spent = false;
        if let Some(holder) = channel.lease.holder() {
            self.end(holder, Ending::Expired(channel_id));
        }
        self.wake_queue(channel_id);
    }

    /// The ledger has refused a receipt of this channel in this epoch. A relay that was cut off may hear that
    /// before it has [expired](Self::expire) the channel, whose holder is then still asked to yield.
    pub fn handle_refused(&mut self, channel_id: ChannelId, epoch: Epoch) {
        match self.channels.get_mut(&channel_id) {
            Some(channel) if channel.account.terms.expires <= epoch => {
                channel.expired_in.get_or_insert(epoch);
                self.revoke(channel_id, true);
                self.wake_queue(channel_id);
            }
            _ => self.handle_dead(channel_id),
        }
    }

    /// A prober has disclosed this channel as its own, and wants its change. It may never have been
    /// shown here, and its record makes sure that it cannot be afterwards.
    pub fn handle_disclosed(&mut self, terms: ChannelTerms, time: LedgerTime) {
        self.channel(terms);
        self.handle_dead(terms.id);
        self.claims.handle_close(terms.id, time);
        self.note_changed_claim(terms.id);
    }

    /// Closes and forgets the channels that have expired by this epoch. One that is in use is first
    /// revoked, so that its streams can go on with another. Its holder has `grace` epochs from then to
    /// yield it, however late a relay that was cut off learns of the expiry.
    ///
    /// Closing is final, so one whose last receipts may be lost stays until its wallet has had time to hand them in.
    pub fn expire(&mut self, epoch: Epoch, grace: u64, time: LedgerTime) {
        // Until the ledger has answered, the epoch may be that of an old disk.
        if self.horizon.is_some() {
            self.closes_restored_from.get_or_insert(epoch.plus(HAND_IN_EPOCHS));
        }
        let awaits_wallets = self.closes_restored_from.is_none_or(|from| epoch < from);
        let all = self.channels.values().map(|channel| channel.account.terms);
        for terms in all.filter(|terms| terms.expires <= epoch).collect::<Vec<_>>() {
            let channel = self.channel(terms);
            let revoked_in = *channel.expired_in.get_or_insert(epoch);
            let was_closed = channel.is_closed;
            if awaits_wallets && channel.may_lack_receipt && !was_closed {
                continue;
            }
            if channel.lease.holder().is_some() && epoch < revoked_in.plus(grace.max(1)) {
                self.revoke(terms.id, true);
                self.wake_queue(terms.id);
                continue;
            }
            self.handle_dead(terms.id);
            self.channels.remove(&terms.id);
            if !was_closed {
                self.claims.handle_close(terms.id, time);
            }
        }
    }

    /// The channels, for the disk.
    pub fn stored(&self) -> Vec<StoredChannel> {
        let store = |(id, channel): (&ChannelId, &Channel)| StoredChannel {
            terms: channel.account.terms,
            paid: channel.account.paid,
            receipt: channel
                .receipt
                .filter(|_| !channel.is_closed || self.claims.get(*id).is_some()),
            is_closed: channel.is_closed,
        };
        self.channels.iter().map(store).collect()
    }

    /// Moves a channel onto a session, from any other that has it.
    fn attach(
        &mut self,
        id: SessionId,
        credentials: &Credentials,
        time: LedgerTime,
        now: Instant,
    ) -> Result<(Highest, bool), Rejection> {
        let Credentials { state, checkpoint, receipt, .. } = credentials;
        let channel_id = state.terms.id;
        let session = self.sessions.get(&id).filter(|session| session.ending.is_none());
        let session = session.ok_or(Rejection::Resting)?;
        let is_here =
            session.channels.contains(&channel_id) || session.queued.contains_key(&channel_id);
        if is_here && self.renew(id, state) {
            return Ok((Highest::AsOffered, false));
        }
        let session = &self.sessions[&id];
        if is_here || session.channels.len().max(session.queued.len()) >= MAX_CHANNELS {
            return Err(Rejection::TooMany);
        }
        let is_in_doubt = self.is_in_doubt(credentials);
        if self.channels.len() >= MAX_KNOWN_CHANNELS {
            self.forget_idle(channel_id);
        }
        if !self.channel(state.terms).account.terms.is_same_channel(&state.terms) {
            return Err(Rejection::Closed);
        }
        self.preempt(channel_id, id);

        let channel = self.channel(state.terms);
        channel.raise_deposit(state.terms.deposit);
        channel.is_confirmed = !is_in_doubt;
        channel.may_lack_receipt = false;
        channel.is_closed |= state.closed;
        channel.account.raise(state.saved);
        channel.note_saved(state.saved, checkpoint.settled);
        let newer =
            receipt.filter(|receipt| receipt.total > channel.account.paid && !channel.is_closed);
        if let Some(receipt) = newer {
            let more = channel.account.raise(receipt.total);
            channel.receipt = Some(*receipt);
            self.claim(*receipt, more, is_in_doubt, time);
        }
        let channel = self.channel(state.terms);
        if channel.is_closed || channel.account.left().0 == 0 {
            return Err(Rejection::Closed);
        } else if channel.expired_in.is_some() {
            return Err(Rejection::Expired);
        }
        let paid = channel.account.paid;
        let offered = receipt.map_or(state.saved, |receipt| receipt.total);
        let highest = if offered >= paid { Highest::AsOffered } else { channel.evidence() };
        self.grant(id, channel_id, now);
        Ok((highest, paid.0 == 0))
    }

    /// Takes a newer proof of a channel that the session has, and says whether that is what it was.
    fn renew(&mut self, id: SessionId, state: &ChannelState) -> bool {
        let Some(channel) = self.channels.get_mut(&state.terms.id) else { return false };
        let terms = channel.account.terms;
        if state.terms.deposit < terms.deposit || !terms.is_same_channel(&state.terms) {
            return false;
        }
        channel.raise_deposit(state.terms.deposit);
        // A lookup, or another copy of the wallet, may have brought the news first.
        if !channel.renewal_shown_by.as_mut().is_some_and(|shown| shown.insert(id)) {
            return false;
        }
        if let Some(session) = self.sessions.get_mut(&id) {
            session.shortage = CreditShortage::None;
        }
        self.wakes.push((id, Wake::Streams));
        self.revision += 1;
        true
    }

    fn pay(
        &mut self,
        id: SessionId,
        receipt: &Verified<Receipt>,
        time: LedgerTime,
    ) -> Result<Option<ByteCount>, Ending> {
        let session = self.sessions.get_mut(&id).ok_or(Ending::Stopped)?;
        // It would put the total ahead of what the channel's new holder is adding to.
        if session.queued.contains_key(&receipt.channel) {
            return Ok(None);
        }
        let channel = self.channels.get_mut(&receipt.channel);
        let held = channel.filter(|channel| channel.lease.holder() == Some(id));
        let channel = held.ok_or(Ending::MisdirectedReceipt)?;
        let more = channel.account.pay(receipt.total)?;
        channel.receipt = Some(**receipt);
        channel.proof = None;
        session.meter.handle_paid(more);
        session
            .outputs
            .extend(session.deliveries.handle_receipt(receipt.channel).map(Output::Sign));
        if channel.account.left().0 == 0 {
            channel.is_only_spent = !channel.is_closed;
            session.meter.write_off(self.rule.first_window());
            self.retire(receipt.channel);
        }
        self.claim(**receipt, more, false, time);
        Ok(Some(more))
    }

    /// Queues a receipt that is `more` above its channel's last.
    fn claim(&mut self, receipt: Receipt, more: ByteCount, is_in_doubt: bool, time: LedgerTime) {
        let channel = &self.channels[&receipt.channel];
        let news = more.min(receipt.total.saturating_sub(channel.saved));
        self.claims.handle_receipt(receipt, news, time);
        if is_in_doubt || channel.checked < self.unplaced {
            self.claims.doubt(receipt.channel, news);
        } else {
            self.taken_bytes += news;
        }
        self.note_changed_claim(receipt.channel);
    }

    /// A channel's record, which is made if there is none.
    fn channel(&mut self, terms: ChannelTerms) -> &mut Channel {
        self.channels.entry(terms.id).or_insert_with(|| {
            let unused =
                StoredChannel { terms, paid: ByteCount::ZERO, receipt: None, is_closed: false };
            Channel::restore(unused, &self.claims).1
        })
    }

    /// The channel that is `attaching` stays: its proof was trusted because of its record.
    fn forget_idle(&mut self, attaching: ChannelId) {
        self.channels.retain(|id, channel| {
            *id == attaching || channel.lease.is_in_use() || self.claims.get(*id).is_some()
        });
        // Any proof may now be of a forgotten channel, until the ledger has answered again.
        self.horizon = None;
    }
}
