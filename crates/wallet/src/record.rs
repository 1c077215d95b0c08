//! What a wallet remembers. All of it can be rebuilt from the key and the ledger, at a cost in time
//! and privacy, so an old or missing copy loses nothing.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, ChannelState, ChannelTerms, Denomination, Epoch,
    Generation, NetworkId, Note, Params, Proof, Purpose, RelayId, Reports, SecretKey, Timestamp,
};

/// The most notes in one withdrawal.
pub(crate) const MAX_NOTES: usize = 64;

/// Where a channel's change goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChangeTo {
    /// Into new notes, which nothing links to the channel.
    Notes,
    /// Openly into the wallet's account. It spares the mint, and suits a channel that its owner has
    /// named in a report anyway.
    Account,
}

/// One bit that an owner can attach to a channel. It is the parity of the channel key's place in the wallet's
/// sequence, so nobody else can see it, and a lost disk does not lose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parity {
    /// The first place, the third, and so on.
    Even,
    /// The others.
    Odd,
}

/// Where a wallet's money is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// In its account, when it last looked.
    pub account: Amount,
    /// In notes.
    pub notes: Amount,
    /// Unspent in channels that are open, or are being opened.
    pub channels: Amount,
    /// Unspent in channels that were given back or have expired, and on its way back.
    pub returning: Amount,
}

impl Balance {
    /// What could pay for a new channel.
    pub fn free(&self) -> Amount {
        self.account.saturating_add(self.notes)
    }

    /// All of it.
    pub fn total(&self) -> Amount {
        self.free().saturating_add(self.channels).saturating_add(self.returning)
    }
}

/// A place in the wallet's sequences of one-time keys. Its key is a note's, and if that note comes
/// first in a spend, it goes on to be the channel's and to own the change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeySlot {
    pub generation: Generation,
    pub chain: KeyChain,
    pub index: u32,
}

impl KeySlot {
    /// How far a recovery searches a void generation that has no [marker](crate::park).
    const UNMARKED_REACH: u32 = 1024;
    const MARKERS: u32 = 16;

    pub fn parity(self) -> Parity {
        if self.index.is_multiple_of(2) { Parity::Even } else { Parity::Odd }
    }

    /// A generation's markers, at the far end of its change chain. Each says to search twice as far as the last.
    pub fn markers(generation: Generation) -> impl Iterator<Item = Self> {
        (0..Self::MARKERS).map(move |rank| Self {
            generation,
            chain: KeyChain::Change,
            index: u32::MAX - rank,
        })
    }

    /// If this is a marker, how many slots of each chain it says to search.
    pub fn reach(&self) -> Option<u32> {
        let rank = u32::MAX - self.index;
        (rank < Self::MARKERS).then(|| (2 * Self::UNMARKED_REACH) << rank)
    }

    /// The key that spends this slot's note, in the wallet that has this key.
    pub fn note_key(self, wallet: &SecretKey, network: NetworkId) -> SecretKey {
        SecretKey::from_seed(wallet.derive("tollgate/wallet/2", &(network, self)))
    }

    /// This slot, and those after it in its sequence.
    pub fn onwards(self) -> impl Iterator<Item = Self> {
        (self.index..).map(move |index| Self { index, ..self })
    }
}

/// One of the two key sequences of a generation, like BIP-44's external and change chains.
///
/// A blinded point is public once it has been in a request. Keeping the sequences apart means that no
/// point is seen both beside the wallet's account and in an order that a channel's key signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum KeyChain {
    /// Notes paid for by the wallet's account.
    Account,
    /// Notes paid for by a one-time account.
    Change,
}

impl KeyChain {
    pub const BOTH: [Self; 2] = [Self::Account, Self::Change];
}

/// The account that pays for a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum PayingAccount {
    Account,
    OneTime(KeySlot),
}

impl PayingAccount {
    fn chain(self) -> KeyChain {
        match self {
            Self::Account => KeyChain::Account,
            Self::OneTime(_) => KeyChain::Change,
        }
    }
}

/// A slot behind its cursor that has no note yet.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingNote {
    /// Who last ordered it. `None` if a scan passed over it.
    pub payer: Option<PayingAccount>,
    /// Its size, once the ledger has certified that order.
    pub paid: Option<Denomination>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct WalletRecord {
    pub owner: (NetworkId, AccountId),
    /// The relays of channels that another copy of the wallet opened, until the client has been told.
    pub recovered_relays: BTreeSet<RelayId>,
    pub account: Amount,
    /// The first slot of each sequence that has never been in a withdrawal.
    pub cursors: BTreeMap<(Generation, KeyChain), u32>,
    /// Those that are not known to be paid for may have been, so they are used again: the ledger
    /// refuses to sell a note twice, and that refusal is the proof that it is there to collect.
    pub blinded_notes: BTreeMap<KeySlot, PendingNote>,
    pub notes: BTreeMap<KeySlot, Note>,
    /// Notes that another copy of the wallet may have spent. They are neither counted nor used until
    /// the ledger has said that they are unspent.
    pub unchecked: BTreeMap<KeySlot, Note>,
    /// Notes whose serial numbers others have seen, or that are in doubt. They are exchanged, and never buy anything.
    pub shown: BTreeSet<KeySlot>,
    /// Spends whose outcome is not known, under their first note.
    pub intents: BTreeMap<KeySlot, Intent>,
    pub channels: BTreeMap<ChannelId, Channel>,
    /// Paid for, and not yet handed out.
    pub passes: BTreeMap<KeySlot, Proof>,
    /// One-time accounts that may hold money, and how much it is thought to be.
    pub one_time_accounts: BTreeMap<KeySlot, (Amount, ChangeTo)>,
    /// The last generation in which the record was up to date. For a new record, which may be replacing
    /// a lost one, it is the network's first.
    pub synced: Generation,
    /// Whether the record has to be recovered, from `synced` on.
    pub behind: bool,
    /// The sequences that an unfinished recovery has followed to their ends, and that can grow no more.
    pub searched: BTreeSet<(Generation, KeyChain)>,
    /// When it was last saved by a wallet whose notes and channels the ledger had borne out.
    pub as_of: Option<Timestamp>,
    pub spending: BTreeMap<Epoch, ByteCount>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Intent {
    pub notes: Vec<(KeySlot, Note)>,
    pub purpose: Purpose,
}

impl Intent {
    pub fn first(&self) -> KeySlot {
        self.notes[0].0
    }

    /// The account that it pays into, if it is a deposit.
    pub fn payee(&self) -> Option<AccountId> {
        match self.purpose {
            Purpose::Deposit(account) => Some(account),
            Purpose::Channel(_) | Purpose::Pass => None,
        }
    }

    pub fn value(&self) -> Amount {
        self.notes.iter().map(|(_, note)| note.denomination.value()).sum()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Channel {
    pub slot: KeySlot,
    pub terms: ChannelTerms,
    pub signed: ByteCount,
    pub stage: ChannelStage,
}

impl Channel {
    pub fn left(&self) -> Amount {
        self.terms.deposit.saturating_sub(self.signed).price()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum ChannelStage {
    Open(Box<Proof>),
    /// Of no more use, and not yet seen closed.
    Returning(ChangeTo),
    Closed,
}

impl WalletRecord {
    const EPOCHS_OF_SPENDING: usize = 48;
    const CLOSED_CHANNELS: usize = 256;

    pub fn new(network: NetworkId, account: AccountId) -> Self {
        Self {
            owner: (network, account),
            recovered_relays: BTreeSet::new(),
            account: Amount::ZERO,
            cursors: BTreeMap::new(),
            blinded_notes: BTreeMap::new(),
            notes: BTreeMap::new(),
            unchecked: BTreeMap::new(),
            shown: BTreeSet::new(),
            intents: BTreeMap::new(),
            channels: BTreeMap::new(),
            passes: BTreeMap::new(),
            one_time_accounts: BTreeMap::new(),
            synced: Generation(0),
            behind: false,
            searched: BTreeSet::new(),
            as_of: None,
            spending: BTreeMap::new(),
        }
    }

    pub fn balance(&self) -> Balance {
        let in_hand = self.notes.values().map(|note| note.denomination);
        let paid_for = self.blinded_notes.values().filter_map(|blinded_note| blinded_note.paid);
        let mut balance = Balance {
            account: self.account,
            notes: in_hand.chain(paid_for).map(Denomination::value).sum(),
            channels: Amount::ZERO,
            returning: self.one_time_accounts.values().map(|(amount, _)| *amount).sum(),
        };
        for intent in self.intents.values() {
            match intent.purpose {
                Purpose::Channel(_) | Purpose::Pass => balance.channels += intent.value(),
                Purpose::Deposit(_) => balance.notes += intent.value(),
            }
        }
        for channel in self.channels.values() {
            match channel.stage {
                ChannelStage::Open(_) => balance.channels += channel.left(),
                ChannelStage::Returning(_) => balance.returning += channel.left(),
                ChannelStage::Closed => {}
            }
        }
        balance
    }

    /// Records a one-time account's certified balance. Only the wallet's keys can empty one, so if
    /// this record did not, another copy of the wallet has.
    pub fn set_one_time_balance(&mut self, slot: KeySlot, balance: Amount) {
        let Some((amount, _)) = self.one_time_accounts.get_mut(&slot) else { return };
        let smallest = Denomination::SMALLEST.value();
        let emptied = *amount >= smallest && balance < smallest;
        *amount = balance;
        if emptied {
            self.fall_behind(slot);
        }
    }

    /// Another copy has taken what this slot held. It may have done so in any generation since the slot's own,
    /// unseen by a look at that generation's next slot, which a lost order leaves unpaid.
    pub fn fall_behind(&mut self, slot: KeySlot) {
        self.behind = true;
        self.synced = self.synced.min(slot.generation);
    }

    /// The generation from which a recovery searches: the oldest in which another copy may have been at work.
    pub fn in_doubt_since(&self) -> Generation {
        let held = self.notes.keys().chain(self.unchecked.keys()).chain(self.intents.keys());
        let is_live = |channel: &&Channel| !matches!(channel.stage, ChannelStage::Closed);
        let channels = self.channels.values().filter(is_live).map(|channel| &channel.slot);
        let slots = held.chain(self.one_time_accounts.keys()).chain(channels);
        slots.map(|slot| slot.generation).fold(self.synced, Generation::min)
    }

    /// The deposits and the change that are on their way to the wallet's account.
    pub fn incoming(&self) -> impl Iterator<Item = KeySlot> {
        let deposits = self.intents.values().filter(|intent| intent.payee() == Some(self.owner.1));
        let change = self.one_time_accounts.iter().filter(|(_, (_, to))| *to == ChangeTo::Account);
        deposits.map(Intent::first).chain(change.map(|(slot, _)| *slot))
    }

    /// The notes that an account has ordered, and may have paid for without the record knowing.
    pub fn ordered_by(&self, payer: PayingAccount) -> impl Iterator<Item = KeySlot> {
        let pending = self.blinded_notes.iter();
        let ordered =
            pending.filter(move |(_, note)| note.payer == Some(payer) && note.paid.is_none());
        ordered.map(|(slot, _)| *slot)
    }

    /// Has the record recovered from the network's beginning. What is already `searched` stays so.
    pub fn require_full_recovery(&mut self) {
        self.synced = Generation(0);
        self.behind = true;
    }

    /// Whether a generation has become void since the record was up to date. The mint has forgotten it, and the
    /// ledger forgets an empty account, so only a recovery can show whether the record has missed something.
    pub fn has_missed_void(&self, current: Generation, params: &Params) -> bool {
        is_void(self.synced, current, params)
    }

    /// The slots that another copy would have used first, since the record was up to date, and those of the
    /// account's orders that have had no answer.
    pub fn next_slots(&self, current: Generation, params: &Params) -> Vec<KeySlot> {
        let mut next: Vec<_> = self.ordered_by(PayingAccount::Account).collect();
        for generation in redeemable(self.synced, current, params) {
            next.push(self.cursor(generation, KeyChain::Account));
            // This generation's next change point will be in an order that a channel's key signs.
            if generation < current {
                next.push(self.cursor(generation, KeyChain::Change));
            }
        }
        next
    }

    /// Whether only the ledger can say what this record holds.
    pub fn needs_checking(&self) -> bool {
        self.behind || !self.unchecked.is_empty()
    }

    /// The marker that covers twice the slots that a generation has used, unless that takes none.
    pub fn needed_marker(&self, generation: Generation) -> Option<KeySlot> {
        let used = KeyChain::BOTH.map(|chain| self.cursor(generation, chain).index);
        let needed = used.into_iter().max()?.saturating_mul(2);
        let marker = KeySlot::markers(generation).find(|marker| marker.reach() >= Some(needed));
        marker.filter(|_| needed > KeySlot::UNMARKED_REACH)
    }

    /// How far a generation's markers say to search, if any holds credit.
    pub fn reach_of(&self, generation: Generation) -> Option<u32> {
        let is_funded = |marker: &KeySlot| {
            self.one_time_accounts.get(marker).is_some_and(|(amount, _)| *amount > Amount::ZERO)
        };
        KeySlot::markers(generation).filter(is_funded).last()?.reach()
    }

    /// Whether any slot of a generation has credit, besides its markers.
    pub fn holds_any_of(&self, generation: Generation) -> bool {
        let is_open = |channel: &&Channel| !matches!(channel.stage, ChannelStage::Closed);
        let channels = self.channels.values().filter(is_open).map(|channel| &channel.slot);
        let accounts = self.one_time_accounts.keys().filter(|slot| slot.reach().is_none());
        let mut slots =
            channels.chain(accounts).chain(self.notes.keys()).chain(self.intents.keys());
        slots.any(|slot| slot.generation == generation)
    }

    /// The slot of the channel whose change goes to this account.
    pub fn slot_of(&self, account: AccountId) -> Option<KeySlot> {
        self.channels.get(&ChannelId(account.0)).map(|channel| channel.slot)
    }

    /// A spend for this purpose whose outcome is not known.
    pub fn intent_for(&self, purpose: Purpose) -> Option<&Intent> {
        self.intents.values().find(|intent| intent.purpose == purpose)
    }

    /// The first slot of a sequence that has never been in a withdrawal.
    pub fn cursor(&self, generation: Generation, chain: KeyChain) -> KeySlot {
        let index = self.cursors.get(&(generation, chain)).copied().unwrap_or(0);
        KeySlot { generation, chain, index }
    }

    /// Slots for a withdrawal, lowest first so that a search for them meets no long gap.
    ///
    /// Using a pending note that another one-time account ordered would link the two, so that is done only
    /// when the gap would otherwise grow beyond what recovery looks across.
    pub fn allot(
        &mut self,
        generation: Generation,
        payer: PayingAccount,
        count: usize,
        busy: &BTreeSet<KeySlot>,
    ) -> Vec<KeySlot> {
        let cursor = self.cursor(generation, payer.chain());
        let behind_cursor = self.blinded_notes.range(KeySlot { index: 0, ..cursor }..cursor);
        let mut unpaid: Vec<_> = behind_cursor
            .filter(|(slot, blinded_note)| blinded_note.paid.is_none() && !busy.contains(slot))
            .collect();
        if cursor.chain == KeyChain::Change && unpaid.len() < MAX_NOTES {
            unpaid.retain(|(_, blinded_note)| blinded_note.payer == Some(payer));
        }
        let reused = unpaid.into_iter().map(|(slot, _)| *slot);
        let slots: Vec<_> = reused.chain(cursor.onwards()).take(count).collect();
        for slot in &slots {
            self.reach(*slot);
            self.blinded_notes.entry(*slot).or_default().payer = Some(payer);
        }
        slots
    }

    /// Takes in a note whose signature has been checked, unless it has been here before.
    pub fn receive(&mut self, slot: KeySlot, note: Note) {
        self.reach(slot);
        let Some(blinded_note) = self.blinded_notes.remove(&slot) else { return };
        if blinded_note.paid.is_none() {
            // The order's answer never came, so its payer's balance may still include this note.
            let balance = match blinded_note.payer {
                Some(PayingAccount::Account) => Some(&mut self.account),
                Some(PayingAccount::OneTime(one_time)) => {
                    self.one_time_accounts.get_mut(&one_time).map(|(amount, _)| amount)
                }
                None => None,
            };
            if let Some(balance) = balance {
                *balance = balance.saturating_sub(note.denomination.value());
            }
        }
        // Only the answer to its order shows that it was not another copy that bought it, and may have spent it.
        if blinded_note.paid.is_some() {
            self.notes.insert(slot, note);
        } else {
            self.unchecked.insert(slot, note);
        }
    }

    /// Takes the ledger's word that an unchecked note is unspent. Asking has shown its serial number.
    pub fn confirm(&mut self, slot: KeySlot) {
        if let Some(note) = self.unchecked.remove(&slot) {
            self.notes.insert(slot, note);
            self.shown.insert(slot);
        }
    }

    /// Has every note exchanged, so that a refusal shows whether another copy has spent any. That links them to
    /// each other, as parking does, but none of them will buy anything.
    pub fn doubt_notes(&mut self) {
        self.shown.extend(self.notes.keys());
    }

    /// At a start, does the same for all that is on order, since a later run may have fetched and spent it.
    pub fn doubt_orders(&mut self) {
        self.shown.extend(self.blinded_notes.keys());
    }

    /// Sets notes aside for one purpose.
    pub fn intend(&mut self, slots: &[KeySlot], purpose: Purpose) -> Intent {
        let notes: Vec<_> = slots.iter().filter_map(|slot| self.notes.remove_entry(slot)).collect();
        assert_eq!(notes.len(), slots.len(), "only notes in hand can be spent");
        self.intents.entry(slots[0]).or_insert(Intent { notes, purpose }).clone()
    }

    /// Takes back the notes of a spend that the ledger refused. The log has shown them.
    pub fn retract(&mut self, first: KeySlot) {
        for (slot, note) in self.intents.remove(&first).into_iter().flat_map(|intent| intent.notes)
        {
            self.notes.insert(slot, note);
            self.shown.insert(slot);
        }
    }

    /// Takes the ledger's word on a channel. `proof` is needed only for one that is new here.
    pub fn update(&mut self, slot: KeySlot, state: &ChannelState, proof: &Proof) {
        let ChannelState { terms, saved, closed } = *state;
        let opened = || ChannelStage::Open(Box::new(proof.clone()));
        let new = || Channel { slot, terms, signed: saved, stage: opened() };
        let channel = self.channels.entry(terms.id).or_insert_with(new);
        channel.signed = channel.signed.max(saved);
        if closed {
            self.close(terms.id);
        }
    }

    /// The ledger has closed a channel, so its change is in the account of its key.
    pub fn close(&mut self, id: ChannelId) {
        let Some(channel) = self.channels.get_mut(&id) else { return };
        let change = match std::mem::replace(&mut channel.stage, ChannelStage::Closed) {
            ChannelStage::Open(_) => ChangeTo::Notes,
            ChannelStage::Returning(change) => change,
            ChannelStage::Closed => return,
        };
        self.one_time_accounts.insert(channel.slot, (channel.left(), change));
    }

    /// Raises a channel's total, and returns by how much.
    pub fn raise(&mut self, id: ChannelId, total: ByteCount) -> ByteCount {
        let Some(channel) = self.channels.get_mut(&id) else { return ByteCount::ZERO };
        let more = total.saturating_sub(channel.signed);
        channel.signed += more;
        more
    }

    /// Drops what a certified epoch has made worthless, and history beyond the limits.
    pub fn expire(&mut self, epoch: Epoch, params: &Params) {
        let current = params.generation(epoch);
        let alive = |generation: Generation| !is_void(generation, current, params);
        // A sequence whose notes are dropped here must be searched again, as a void one.
        self.searched.retain(|sequence| alive(sequence.0) || !self.cursors.contains_key(sequence));
        self.cursors.retain(|(generation, _), _| alive(*generation));
        self.blinded_notes.retain(|slot, _| alive(slot.generation));
        self.notes.retain(|slot, _| alive(slot.generation));
        self.shown
            .retain(|slot| self.notes.contains_key(slot) || self.blinded_notes.contains_key(slot));
        for channel in self.channels.values_mut() {
            if matches!(channel.stage, ChannelStage::Open(_)) && channel.terms.expires <= epoch {
                channel.stage = ChannelStage::Returning(ChangeTo::Notes);
            }
        }
        let closed =
            self.channels.values().filter(|channel| matches!(channel.stage, ChannelStage::Closed));
        let mut closed: Vec<_> =
            closed.map(|channel| (channel.terms.expires, channel.terms.id)).collect();
        closed.sort_unstable();
        // A prober may still have to disclose the newest, however many they are.
        let is_old = |(expires, _): &&(Epoch, _)| {
            params.opening(*expires).plus(Reports::LATE_EPOCHS) < epoch
        };
        for (_, id) in closed.iter().rev().skip(Self::CLOSED_CHANNELS).filter(is_old) {
            // A deposit's outcome is booked to its account by way of the channel.
            if self.intent_for(Purpose::Deposit(id.account())).is_none() {
                self.channels.remove(id);
            }
        }
        while self.spending.len() > Self::EPOCHS_OF_SPENDING {
            self.spending.pop_first();
        }
    }

    /// Moves a cursor past this slot. Those that it passes over become pending notes.
    fn reach(&mut self, slot: KeySlot) {
        let cursor = self.cursor(slot.generation, slot.chain);
        for passed in cursor.onwards().take_while(|passed| *passed <= slot) {
            self.blinded_notes.insert(passed, PendingNote::default());
            self.cursors.insert((slot.generation, slot.chain), passed.index + 1);
        }
    }
}

/// Whether a generation is too old for its notes to be good. One that is later than `now` is not.
pub(crate) fn is_void(generation: Generation, now: Generation, params: &Params) -> bool {
    generation < now && !generation.is_redeemable_in(now, params)
}

/// The generations from `since` on whose notes are still good.
pub(crate) fn redeemable(
    since: Generation,
    now: Generation,
    params: &Params,
) -> impl Iterator<Item = Generation> + use<> {
    let oldest = now.0.saturating_sub(params.redeem_generations);
    (since.min(now).0.max(oldest)..=now.0).map(Generation)
}
