//! What a wallet remembers. All of it can be rebuilt from the key and the ledger, at a cost in time
//! and privacy, so an old or missing copy loses nothing.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, ChannelState, Denomination, Epoch, Generation,
    NetworkId, Note, Params, Proof, Purpose, Terms,
};

use crate::Gift;

/// Where a channel's change goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Into new notes, which nothing links to the channel.
    Notes,
    /// Openly into the wallet's account. It spares the mint, and suits a channel that its owner has
    /// named in a report anyway.
    Account,
}

/// Where a wallet's money is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Balance {
    /// In its account, when it last looked.
    pub account: Amount,
    /// In notes.
    pub notes: Amount,
    /// Unspent in channels that are open, or are being opened.
    pub channels: Amount,
    /// Unspent in channels that were given back or have expired, and on its way home.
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

/// A place in the wallet's sequence of one-time keys. Its key is a note's, and if that note comes
/// first in a spend, it goes on to be the channel's and to own the change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Slot {
    pub generation: Generation,
    pub index: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Book {
    pub owner: (NetworkId, AccountId),
    pub account: Amount,
    /// Each generation's first slot that has never been shown to the mint.
    pub cursors: BTreeMap<Generation, u32>,
    /// Slots behind the cursors with no note yet, and their size once the ledger has certified
    /// payment. The others may have been paid for or not, so they are used again: the ledger
    /// refuses to sell a note twice, and that refusal is the proof that it is there to collect.
    pub blanks: BTreeMap<Slot, Option<Denomination>>,
    pub notes: BTreeMap<Slot, Note>,
    /// Notes that the ledger was asked about, and which could so be linked to each other.
    pub shown: BTreeSet<Slot>,
    /// Spends whose outcome is not known, under their first note.
    pub intents: BTreeMap<Slot, Intent>,
    pub channels: BTreeMap<ChannelId, Channel>,
    /// Paid for, and not yet handed out.
    pub passes: BTreeMap<Slot, Proof>,
    /// One-time accounts that may hold money, and how much it is thought to be.
    pub purses: BTreeMap<Slot, (Amount, Change)>,
    /// Gifts taken, and what is still to be moved from each.
    pub gifts: Vec<(Gift, Amount)>,
    pub behind: Lag,
    pub spending: BTreeMap<Epoch, ByteCount>,
}

/// How much the ledger may know that a book does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Lag {
    None,
    /// It has shown that another copy of the wallet has been at work.
    Recent,
    /// The book was lost, and nobody knows when it was last used.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Intent {
    pub notes: Vec<(Slot, Note)>,
    pub purpose: Purpose,
}

impl Intent {
    pub fn first(&self) -> Slot {
        self.notes[0].0
    }

    pub fn value(&self) -> Amount {
        self.notes.iter().map(|(_, note)| note.denomination.value()).sum()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Channel {
    pub slot: Slot,
    pub terms: Terms,
    pub signed: ByteCount,
    pub stage: Stage,
}

impl Channel {
    pub fn left(&self) -> Amount {
        self.terms.deposit.saturating_sub(self.signed).price()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Stage {
    Open(Box<Proof>),
    /// Of no more use, and not yet seen closed.
    Returning(Change),
    Closed,
}

impl Book {
    const EPOCHS_OF_SPENDING: usize = 48;
    const CLOSED_CHANNELS: usize = 256;
    const GIFTS: usize = 64;

    pub fn new(network: NetworkId, account: AccountId) -> Self {
        Self {
            owner: (network, account),
            account: Amount::ZERO,
            cursors: BTreeMap::new(),
            blanks: BTreeMap::new(),
            notes: BTreeMap::new(),
            shown: BTreeSet::new(),
            intents: BTreeMap::new(),
            channels: BTreeMap::new(),
            passes: BTreeMap::new(),
            purses: BTreeMap::new(),
            gifts: Vec::new(),
            behind: Lag::None,
            spending: BTreeMap::new(),
        }
    }

    pub fn balance(&self) -> Balance {
        let sizes = self.notes.values().map(|note| note.denomination);
        let sizes = sizes.chain(self.blanks.values().flatten().copied());
        let gifts = self.gifts.iter().map(|(_, left)| *left);
        let mut balance = Balance {
            account: gifts.fold(self.account, Amount::saturating_add),
            notes: sizes.map(Denomination::value).sum(),
            channels: self.intents.values().map(Intent::value).sum(),
            returning: self.purses.values().map(|(amount, _)| *amount).sum(),
        };
        for channel in self.channels.values() {
            match channel.stage {
                Stage::Open(_) => balance.channels += channel.left(),
                Stage::Returning(_) => balance.returning += channel.left(),
                Stage::Closed => {}
            }
        }
        balance
    }

    /// Takes note that the ledger knows something that this book does not.
    pub fn fall_behind(&mut self) {
        self.behind = self.behind.max(Lag::Recent);
    }

    pub fn cursor(&self, generation: Generation) -> u32 {
        self.cursors.get(&generation).copied().unwrap_or(0)
    }

    /// Slots for a withdrawal, lowest first so that a search for them meets no long gap.
    pub fn allot(
        &mut self,
        generation: Generation,
        count: usize,
        busy: &BTreeSet<Slot>,
    ) -> Vec<Slot> {
        let unpaid = self.blanks.iter().filter(|(_, paid)| paid.is_none()).map(|(slot, _)| *slot);
        let reused = unpaid.filter(|slot| slot.generation == generation && !busy.contains(slot));
        let fresh = (self.cursor(generation)..).map(|index| Slot { generation, index });
        let slots: Vec<_> = reused.chain(fresh).take(count).collect();
        slots.iter().for_each(|slot| self.reach(*slot));
        slots
    }

    /// Takes in a checked note, unless it has been here before.
    pub fn receive(&mut self, slot: Slot, note: Note) {
        self.reach(slot);
        if self.blanks.remove(&slot).is_some() {
            self.notes.insert(slot, note);
        }
    }

    /// Sets notes aside for one purpose.
    pub fn intend(&mut self, slots: &[Slot], purpose: Purpose) -> Intent {
        let notes: Vec<_> = slots.iter().filter_map(|slot| self.notes.remove_entry(slot)).collect();
        assert_eq!(notes.len(), slots.len(), "only notes in hand can be spent");
        self.intents.entry(slots[0]).or_insert(Intent { notes, purpose }).clone()
    }

    /// Takes back the notes of a spend that the ledger refused.
    pub fn retract(&mut self, first: Slot) {
        self.notes.extend(self.intents.remove(&first).into_iter().flat_map(|intent| intent.notes));
    }

    /// Takes the ledger's word on a channel. `proof` is needed only for one that is new here.
    pub fn update(&mut self, slot: Slot, state: &ChannelState, proof: &Proof) {
        let ChannelState { terms, saved, closed } = *state;
        let opened = || Stage::Open(Box::new(proof.clone()));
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
        let change = match std::mem::replace(&mut channel.stage, Stage::Closed) {
            Stage::Open(_) => Change::Notes,
            Stage::Returning(change) => change,
            Stage::Closed => return,
        };
        self.purses.insert(channel.slot, (channel.left(), change));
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
        let alive = |it: Generation| it >= current || it.is_redeemable_in(current, params);
        self.cursors.retain(|generation, _| alive(*generation));
        self.blanks.retain(|slot, _| alive(slot.generation));
        self.notes.retain(|slot, _| alive(slot.generation));
        self.shown.retain(|slot| self.notes.contains_key(slot));
        for channel in self.channels.values_mut() {
            if matches!(channel.stage, Stage::Open(_)) && channel.terms.expires <= epoch {
                channel.stage = Stage::Returning(Change::Notes);
            }
        }
        let closed = self.channels.values().filter(|it| matches!(it.stage, Stage::Closed));
        let mut closed: Vec<_> = closed.map(|it| (it.terms.expires, it.terms.id)).collect();
        closed.sort_unstable();
        for (_, id) in closed.iter().rev().skip(Self::CLOSED_CHANNELS) {
            self.channels.remove(id);
        }
        while self.spending.len() > Self::EPOCHS_OF_SPENDING {
            self.spending.pop_first();
        }
        if self.gifts.len() > Self::GIFTS && self.gifts[0].1 == Amount::ZERO {
            self.gifts.remove(0);
        }
    }

    /// Moves a cursor past this slot. Those that it passes over become blanks.
    fn reach(&mut self, Slot { generation, index }: Slot) {
        let cursor = self.cursors.entry(generation).or_default();
        self.blanks.extend((*cursor..=index).map(|index| (Slot { generation, index }, None)));
        *cursor = (*cursor).max(index + 1);
    }
}
