//! What a wallet remembers. All of it can be rebuilt from the key and the ledger, at a cost in time
//! and privacy, so an old or missing copy loses nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, ChannelTerms, Denomination, Epoch, EraNumber, Memo,
    Network, NetworkId, Note, Params, Proof, PublicKey, Purchase, RelayId, Reports, Timestamp,
};

use crate::format1::{Slot, Sweep};
use crate::pass::Pass;
use crate::refund::Refund;

/// Which of a wallet's purses pay for something. No purse serves two lanes, so the log does not link them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Relays that may see the user's address.
    Direct,
    /// A two-hop user's exits.
    Hidden,
    /// Probes. Their purses serve for one epoch, and are then emptied into the account.
    Probe,
}

/// Where a wallet's money is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// In its account, when it last looked.
    pub account: Amount,
    /// In notes, and in the purses that they have filled.
    pub notes: Amount,
    /// Unspent in channels that are open.
    pub channels: Amount,
    /// Unspent in channels that were given back or have expired, and on its way back.
    pub returning: Amount,
}

impl Balance {
    /// What could pay for new channels.
    pub fn free(&self) -> Amount {
        self.account.saturating_add(self.notes)
    }

    /// All of it.
    pub fn total(&self) -> Amount {
        self.free().saturating_add(self.channels).saturating_add(self.returning)
    }
}

/// One of a wallet's channels, as `/v1/channels` shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ChannelRecord {
    /// Its one-time key.
    pub id: ChannelId,
    /// Whom it pays.
    pub relay: RelayId,
    /// The most that it can pay for.
    pub deposit_bytes: ByteCount,
    /// The highest total signed on it.
    pub signed_bytes: ByteCount,
    /// The first epoch in which it is not served.
    pub expires: Epoch,
    /// Whether it can still be used.
    pub open: bool,
    /// Whether a restart of the network has lost the block that opened it, so that it cost nothing.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_lost: bool,
}

/// All that a wallet saves.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub(crate) owner: (NetworkId, AccountId),
    /// The log whose word all this is.
    pub(crate) log: NetworkId,
    /// The account and its memo, from one reading. `None` if it has never been read.
    pub(crate) account: Option<Account>,
    pub(crate) outline: Outline,
    /// The last withdrawal that was signed, until a reading shows that it ran.
    pub(crate) ordered: Option<Ordered>,
    /// By index: every note under `outline.next` that is not known to be spent.
    pub(crate) notes: BTreeMap<u32, NoteState>,
    pub(crate) purses: BTreeMap<PurseId, Purse>,
    pub(crate) channels: BTreeMap<ChannelId, Channel>,
    /// Paid for, and not yet handed out.
    pub(crate) passes: Vec<(Lane, Pass)>,
    pub(crate) doubts: Doubts,
    /// Credit has been seen to leave one place, and the doubts about where it went are not yet settled.
    pub(crate) may_lack_credit: bool,
    pub(crate) sweep: Sweep,
    /// Relays that validators can tie to one of this wallet's purses, so that no other of that lane should pay
    /// them. The newest is last.
    pub(crate) tied: VecDeque<(RelayId, Lane)>,
    /// The relays of channels that another device opened, until the client has been told.
    pub(crate) recovered_relays: BTreeSet<RelayId>,
    /// The gift that this device's first withdrawal was to take, and what it brought once that is seen.
    pub(crate) first_gift: Option<(AccountId, Option<Amount>)>,
    /// When it was last saved by a wallet whose balance was known.
    pub(crate) as_of: Option<Timestamp>,
    pub(crate) spending: BTreeMap<Epoch, ByteCount>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Account {
    pub balance: Amount,
    pub next_nonce: u64,
}

/// The plaintext of the account's memo: where a restore has to look.
///
/// A device with an old record may refill a purse that this one has seen empty. So `oldest` follows `floor` one
/// step behind, and moves only once every note that was bought under an earlier floor is spent.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// That of every note from `first` on.
    #[borsh(serialize_with = "write_short_era", deserialize_with = "read_short_era")]
    pub(crate) era: EraNumber,
    /// How many deposits the account has made.
    pub(crate) deposits: u32,
    /// Every note before this one is spent.
    pub(crate) first: u32,
    /// Every note before this one has been paid for.
    pub(crate) next: u32,
    /// No purse with a lower number holds anything, or ever will.
    pub(crate) oldest: u32,
    /// No note from `fence` on goes into a purse with a lower number.
    pub(crate) floor: u32,
    pub(crate) fence: u32,
    /// Notes may be spent in any order, and purses emptied into the account.
    pub(crate) is_prober: bool,
    /// Nothing is left from format 1.
    pub(crate) is_swept: bool,
    /// How the account begins of the gift that the first withdrawal took, if it took one.
    pub(crate) gift: [u8; 6],
}

fn write_short_era(era: &EraNumber, to: &mut impl io::Write) -> io::Result<()> {
    BorshSerialize::serialize(&u32::try_from(era.0).map_err(io::Error::other)?, to)
}

fn read_short_era(from: &mut impl io::Read) -> io::Result<EraNumber> {
    Ok(EraNumber(u32::deserialize_reader(from)?.into()))
}

impl Default for Outline {
    /// Notes count from 1, so that purse 0 is free for format 1's credit.
    fn default() -> Self {
        Self {
            era: EraNumber(0),
            deposits: 0,
            first: 1,
            next: 1,
            oldest: 0,
            floor: 0,
            fence: 0,
            is_prober: false,
            is_swept: false,
            gift: [0; 6],
        }
    }
}

/// A withdrawal, or a deposit.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Ordered {
    pub(crate) outline: Outline,
    pub(crate) memo: Memo,
    pub(crate) notes: Vec<(u32, Denomination)>,
    pub(crate) deposit: Vec<(NoteId, Note)>,
}

impl Ordered {
    pub(crate) fn withdrawn(&self) -> Amount {
        self.notes.iter().map(|(_, size)| size.value()).sum()
    }

    pub(crate) fn deposited(&self) -> Amount {
        self.deposit.iter().map(|(_, note)| note.denomination.value()).sum()
    }
}

/// What a note's key follows from.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum NoteId {
    /// The index of one that the account bought.
    Stock(u32),
    /// A refund's salt, and the note's place in it.
    Refund([u8; 20], u8),
}

/// Where one note is. A note that is spent or reclaimed leaves the record.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum NoteState {
    /// The mint has yet to sign it. Its size is known if this device bought it.
    Paid(Option<Denomination>),
    Held(Note),
    /// It is in an order of this purse's.
    Spending(Note, PurseId),
    /// It was in an order that did not run. It goes into no other purse, or the log would link the two.
    Shown(Note, PurseId),
    /// The ledger has said that it is unspent, and it is going back to the account, or to the purse that it was
    /// shown with.
    Reclaiming(Option<Denomination>, Option<PurseId>),
    /// The ledger has said that it is unspent, and the account is to deposit it. So it goes into no purse.
    Leaving(Note),
}

impl NoteState {
    pub fn size(self) -> Option<Denomination> {
        match self {
            Self::Paid(size) | Self::Reclaiming(size, _) => size,
            Self::Held(note)
            | Self::Leaving(note)
            | Self::Spending(note, _)
            | Self::Shown(note, _) => Some(note.denomination),
        }
    }

    pub fn value(self) -> Amount {
        self.size().map_or(Amount::ZERO, Denomination::value)
    }

    pub fn purse(self) -> Option<PurseId> {
        match self {
            Self::Spending(_, purse) | Self::Shown(_, purse) => Some(purse),
            Self::Reclaiming(_, to) => to,
            _ => None,
        }
    }
}

/// Names a purse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PurseId {
    pub(crate) lane: Lane,
    /// The index of its first note. So a restore needs no gap limit, and names no purse that is yet to be used.
    pub(crate) number: u32,
}

impl PurseId {
    /// It takes what format 1 had outside the account.
    pub(crate) const FORMAT_1: Self = Self { lane: Lane::Direct, number: 0 };
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Purse {
    pub balance: Amount,
    /// Present while it takes notes. At most one of a user's purses in each lane does.
    pub intake: Option<Intake>,
    /// The epoch of its last purchase.
    pub used: Epoch,
    /// Those that its passes have shown, and any of an invitation's that it was the first to pay.
    pub relays: BTreeSet<RelayId>,
    pub passes: BTreeSet<PublicKey>,
    /// Sent, or about to be, with no answer yet.
    pub orders: BTreeMap<Ticket, Order>,
    /// No channel's order has a lower ticket. It moves past those that another device has used.
    pub least_ticket: Ticket,
    /// The last epoch in which an order that was given up could still run, and the relays of such orders.
    pub dropped: Option<(Epoch, BTreeSet<RelayId>)>,
    /// It must be checked before it is counted or used. The number counts the checks that have not settled it.
    pub doubt: Option<u32>,
    pub refund: Option<Refund>,
    /// The orders whose notes have come in with another.
    pub credited: BTreeSet<Ticket>,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Intake {
    pub since: Epoch,
    pub taken: Amount,
}

/// What makes a purse's payment unique, and gives the key of what it buys. Channels count nonces from 0, so that
/// they can be searched for.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Ticket {
    pub(crate) valid_through: Epoch,
    pub(crate) nonce: u64,
}

/// A purchase, and the notes that go into its purse first.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub(crate) purchase: Purchase,
    pub(crate) notes: Vec<(u32, Note)>,
}

impl Order {
    pub(crate) fn brings(&self) -> Amount {
        self.notes.iter().map(|(_, note)| note.denomination.value()).sum()
    }
}

impl Purse {
    pub fn memo(&self) -> Option<Memo> {
        self.refund.as_ref().map(|refund| refund.memo)
    }

    /// What is left if all its orders run. Their notes count only once they have.
    pub fn available(&self, params: &Params) -> Amount {
        let brings_none =
            |ticket, order: &Order| order.notes.is_empty() || self.credited.contains(ticket);
        let plain = self.orders.iter().filter(|(ticket, order)| brings_none(ticket, order));
        let cost = plain.map(|(_, order)| order.purchase.price(params)).sum();
        self.balance.saturating_sub(cost).min(self.expected(params))
    }

    /// The same with their notes.
    pub fn expected(&self, params: &Params) -> Amount {
        let worth: Amount = self.incoming().values().map(|note| note.denomination.value()).sum();
        let cost = self.orders.values().map(|order| order.purchase.price(params)).sum();
        (self.balance + worth).saturating_sub(cost)
    }

    /// The notes that its orders bring. Several may carry the same.
    pub fn incoming(&self) -> BTreeMap<u32, Note> {
        let orders = self.orders.iter().filter(|(ticket, _)| !self.credited.contains(ticket));
        orders.flat_map(|(_, order)| order.notes.iter().copied()).collect()
    }

    /// Takes out an order that has run, and returns what its notes have added.
    pub fn settle(&mut self, ticket: Ticket, params: &Params) -> Option<(Order, Amount)> {
        let order = self.orders.remove(&ticket)?;
        let added = if self.credited.remove(&ticket) { Amount::ZERO } else { order.brings() };
        let alike = self.orders.iter().filter(|(_, other)| other.notes == order.notes);
        self.credited.extend(alike.map(|(ticket, _)| *ticket));
        self.balance = (self.balance + added).saturating_sub(order.purchase.price(params));
        Some((order, added))
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Channel {
    pub source: Source,
    pub terms: ChannelTerms,
    pub signed: ByteCount,
    pub stage: Stage,
}

/// What a channel's key follows from, and where its change goes.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Source {
    Purse(PurseId, Ticket),
    Format1(Slot),
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stage {
    /// Open, and its proof has yet to be fetched.
    Unproved,
    Open(Box<Proof>),
    /// Of no more use, and not yet seen closed.
    Returning,
    Closed,
    /// A restart of the network has lost the block that opened it.
    Undone,
}

impl Channel {
    pub fn left(&self) -> Amount {
        self.terms.deposit.saturating_sub(self.signed).price()
    }

    pub fn is_live(&self) -> bool {
        !matches!(self.stage, Stage::Closed | Stage::Undone)
    }

    pub fn purse(&self) -> Option<PurseId> {
        match self.source {
            Source::Purse(purse, _) => Some(purse),
            Source::Format1(_) => None,
        }
    }
}

/// What the ledger has to be asked before the balance is known. Credit moves from the account to notes, from notes to
/// purses, and back to the account. Whenever one place differs from the record, its neighbours are doubted.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Doubts {
    pub account: bool,
    pub notes: NoteDoubt,
    /// Another device has spent notes, so any purse from `outline.oldest` on may hold them.
    pub all_purses: bool,
    /// Purses to be read together. Those that differ from the record are then checked.
    pub purses: BTreeSet<PurseId>,
    /// Channels of format 1, whose change another device may have collected.
    pub old_channels: BTreeSet<ChannelId>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) enum NoteDoubt {
    #[default]
    None,
    /// A user's notes are spent in order, so if the first is unspent they all are.
    First,
    /// A prober's are not.
    All,
}

impl Record {
    const EPOCHS_OF_SPENDING: usize = 48;
    const CLOSED_CHANNELS: usize = 256;

    /// The record of a wallet that knows nothing yet.
    pub fn new(network: &Network, account: AccountId) -> Self {
        Self::of((network.genesis_hash(), account), network.log())
    }

    pub(crate) fn of(owner: (NetworkId, AccountId), log: NetworkId) -> Self {
        Self {
            owner,
            log,
            may_lack_credit: false,
            account: None,
            outline: Outline::default(),
            ordered: None,
            notes: BTreeMap::new(),
            purses: BTreeMap::new(),
            channels: BTreeMap::new(),
            passes: Vec::new(),
            doubts: Doubts::default(),
            sweep: Sweep::default(),
            tied: VecDeque::new(),
            recovered_relays: BTreeSet::new(),
            first_gift: None,
            as_of: None,
            spending: BTreeMap::new(),
        }
    }

    /// Where the money is, if the record is right.
    pub fn balance(&self) -> Balance {
        let refunds = self.purses.values().flat_map(|purse| &purse.refund);
        let in_purses = self.in_purses() + refunds.map(Refund::value).sum();
        let mut balance = Balance {
            account: self.in_account(),
            notes: self.in_notes() + in_purses + self.sweep.unswept(),
            ..Balance::default()
        };
        for channel in self.channels.values() {
            match channel.stage {
                Stage::Unproved | Stage::Open(_) => balance.channels += channel.left(),
                Stage::Returning => balance.returning += channel.left(),
                Stage::Closed | Stage::Undone => {}
            }
        }
        balance
    }

    /// Every channel, spent ones too, oldest first.
    pub fn channels(&self) -> Vec<ChannelRecord> {
        let describe = |channel: &Channel| ChannelRecord {
            id: channel.terms.id,
            relay: channel.terms.relay,
            deposit_bytes: channel.terms.deposit,
            signed_bytes: channel.signed,
            expires: channel.terms.expires,
            open: matches!(channel.stage, Stage::Open(_)),
            is_lost: channel.stage == Stage::Undone,
        };
        let mut channels: Vec<_> = self.channels.values().map(describe).collect();
        channels.sort_by_key(|channel| (channel.expires, channel.deposit_bytes));
        channels
    }

    /// Has all that it says read back from the ledger, which may even have gone back. It keeps what the ledger does
    /// not know: signed totals, and which relays go with which purse.
    pub fn start_over(&mut self) {
        self.account = None;
        self.outline = Outline::default();
        self.ordered = None;
        self.notes.clear();
        self.doubts.account = true;
        self.doubts.all_purses = true;
        for purse in self.purses.values_mut() {
            purse.doubt = Some(0);
            purse.refund = None;
            for (ticket, order) in std::mem::take(&mut purse.orders) {
                purse.drop_order(ticket, &order);
            }
        }
    }

    pub(crate) fn in_account(&self) -> Amount {
        self.account.unwrap_or_default().balance
    }

    pub(crate) fn in_notes(&self) -> Amount {
        self.notes.values().map(|note| note.value()).sum()
    }

    pub(crate) fn in_purses(&self) -> Amount {
        self.purses.values().map(|purse| purse.balance).sum()
    }

    /// Whether its balance may be too low.
    pub(crate) fn is_short(&self) -> bool {
        let is_unsized = self.notes.values().any(|note| note.size().is_none());
        self.may_lack_credit || self.doubts.all_purses || is_unsized
    }

    /// Whether some credit may be counted twice, or not at all.
    pub(crate) fn is_in_doubt(&self) -> bool {
        let is_moving =
            |note: &NoteState| matches!(note, NoteState::Paid(None) | NoteState::Reclaiming(..));
        self.doubts != Doubts::default()
            || self.purses.values().any(|purse| purse.doubt.is_some())
            || self.purses.values().flat_map(|purse| &purse.refund).any(Refund::is_in_doubt)
            || self.notes.values().any(is_moving)
    }

    pub(crate) fn live_channels(&self, purse: PurseId) -> impl Iterator<Item = &Channel> {
        self.channels.values().filter(move |it| it.is_live() && it.purse() == Some(purse))
    }

    /// A lane's purses, oldest first.
    pub(crate) fn purses_of(&self, lane: Lane) -> impl Iterator<Item = (PurseId, &Purse)> + Clone {
        let all = PurseId { lane, number: 0 }..=PurseId { lane, number: u32::MAX };
        self.purses.range(all).map(|(id, purse)| (*id, purse))
    }

    /// Raises a channel's total, and returns by how much.
    pub(crate) fn raise(&mut self, id: ChannelId, total: ByteCount) -> ByteCount {
        let Some(channel) = self.channels.get_mut(&id) else { return ByteCount::ZERO };
        let more = total.saturating_sub(channel.signed);
        channel.signed += more;
        more
    }

    /// Gives back the channels that have expired by a certified epoch, and drops history beyond the limits.
    pub(crate) fn expire(&mut self, epoch: Epoch, params: &Params) {
        let mut closed = Vec::new();
        for channel in self.channels.values_mut() {
            if !channel.is_live() {
                closed.push((channel.terms.expires, channel.terms.id));
            } else if channel.terms.expires <= epoch {
                channel.stage = Stage::Returning;
            }
        }
        closed.sort_unstable();
        let last_epochs = closed.chunk_by(|a, b| a.0 == b.0).rev().take(Reports::AWAITED_EPOCHS);
        let awaited: usize = last_epochs.map(<[_]>::len).sum();
        for (rank, (expires, id)) in
            closed.into_iter().rev().enumerate().skip(Self::CLOSED_CHANNELS)
        {
            // A prober may still have to disclose the newest, however many they are.
            let absence = if rank < awaited { params.hold_epochs } else { 0 };
            if params.opening(expires).plus(absence.max(Reports::LATE_EPOCHS)) < epoch {
                self.channels.remove(&id);
            }
        }
        while self.spending.len() > Self::EPOCHS_OF_SPENDING {
            self.spending.pop_first();
        }
    }
}

impl Purse {
    /// Stops sending an order. Anyone who kept it can still have it run, so the purse is checked once it has expired.
    pub fn drop_order(&mut self, ticket: Ticket, order: &Order) {
        self.credited.remove(&ticket);
        let (until, relays) = self.dropped.get_or_insert_default();
        *until = ticket.valid_through.max(*until);
        if let Purchase::Channel { relay, .. } = order.purchase {
            relays.insert(relay);
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::SecretKey;
    use tollgate_protocol::testing::Authority;

    use super::*;

    #[test]
    fn a_wallet_keeps_all_the_closed_channels_of_its_last_epochs_for_as_long_as_pay_is_held() {
        let params = Params::for_epoch_ms(600_000);
        let mut record = Record::new(Authority::default().network(), AccountId([1; 32]));
        for nonce in 0..600 {
            let opened = Epoch(nonce / 100);
            let terms = ChannelTerms {
                id: SecretKey::generate().id(),
                relay: RelayId([2; 32]),
                deposit: ByteCount(1),
                expires: params.expiry(opened),
            };
            let purse = PurseId { lane: crate::Lane::Probe, number: 0 };
            let source = Source::Purse(purse, Ticket { valid_through: opened, nonce });
            let channel = Channel { source, terms, signed: terms.deposit, stage: Stage::Closed };
            record.channels.insert(terms.id, channel);
        }
        let kept = [12, 1_000, 1_100].map(|epoch| {
            record.expire(Epoch(epoch), &params);
            record.channels.len()
        });
        assert_eq!(kept, [600, 400, Record::CLOSED_CHANNELS]);
    }
}
