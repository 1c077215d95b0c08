//! The wallet's file as the first release wrote it. The sweep finds the money without it. It gives the gifts that were
//! being taken, the open channels, which serve at once, and a balance to show meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{
    AccountId, AccountTx, Action, Amount, ByteCount, ChannelId, ChannelTerms, Denomination, Epoch,
    Network, NetworkId, Proof, PublicKey, RelayId, Signature, Signed, ThresholdSignature,
    Timestamp,
};

use super::{Chain, Slot, Step, Sweep};
use crate::gift::Gift;
use crate::outbox::{Entry, Event, Outcome};
use crate::record::{self, Record, Source, Stage};

#[derive(BorshDeserialize)]
pub(crate) struct File {
    owner: (NetworkId, AccountId),
    recovered_relays: BTreeSet<RelayId>,
    account: Amount,
    cursors: BTreeMap<(u64, Chain), u32>,
    blinded_notes: BTreeMap<Slot, PendingNote>,
    notes: BTreeMap<Slot, Note>,
    unchecked: BTreeMap<Slot, Note>,
    _shown: BTreeSet<Slot>,
    intents: BTreeMap<Slot, (Vec<(Slot, Note)>, Purpose)>,
    channels: BTreeMap<ChannelId, Channel>,
    _passes: BTreeMap<Slot, Proof>,
    one_time_accounts: BTreeMap<Slot, (Amount, u8)>,
    gifts: Vec<(Gift, GiftStage)>,
    synced: u64,
    behind: bool,
    _searched: BTreeSet<(u64, Chain)>,
    _checked_in: Option<String>,
    spending: BTreeMap<Epoch, ByteCount>,
}

#[derive(BorshDeserialize)]
struct Note {
    _key: PublicKey,
    _generation: u64,
    size: Denomination,
    _signature: ThresholdSignature,
}

#[derive(BorshDeserialize)]
struct PendingNote {
    /// The slot of a one-time account, or else the wallet's own.
    _payer: Option<Option<Slot>>,
    paid: Option<Denomination>,
}

#[derive(BorshDeserialize)]
#[expect(dead_code, reason = "it is only read past")]
enum Purpose {
    Channel(RelayId),
    Pass,
    Deposit(AccountId),
}

#[derive(BorshDeserialize)]
struct Channel {
    slot: Slot,
    terms: ChannelTerms,
    signed: ByteCount,
    stage: ChannelStage,
}

#[derive(BorshDeserialize)]
enum ChannelStage {
    Open(Box<Proof>),
    Returning(#[expect(dead_code, reason = "all change now goes to one purse")] u8),
    Closed,
}

#[derive(BorshDeserialize)]
enum GiftStage {
    Taking(Option<AccountTx>),
    Taken(Timestamp, Amount),
    Gone,
    Unknown(Timestamp, Amount),
}

/// In a saved pass, the place of the spend that could renew it. It is read past, and written as absent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct PassRenewal;

impl BorshDeserialize for PassRenewal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Option::<(Slot, Vec<Note>, Purpose, Vec<Signature>)>::deserialize_reader(reader)
            .and(Ok(Self))
    }
}

impl BorshSerialize for PassRenewal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        None::<()>.serialize(writer)
    }
}

impl File {
    pub const FORMAT: u32 = 7;

    pub fn read(path: &Path) -> Result<Option<Self>, FileError> {
        files::load(path, Self::FORMAT)
    }

    /// Its gifts, if it is this account's on this network.
    pub fn into_gifts(self, network: &Network, account: AccountId, now: Timestamp) -> Vec<Entry> {
        let (genesis, owner) = self.owner;
        if owner != account || genesis != network.genesis_hash() && !network.succeeds(genesis) {
            return Vec::new();
        }
        let convert = |(gift, stage): (Gift, GiftStage)| {
            let (outcome, time, amount, sent) = match stage {
                GiftStage::Taking(sent) => match sent.as_ref().map(|sent| &sent.action) {
                    Some(&Action::Transfer { amount, .. }) => (Outcome::Pending, now, amount, sent),
                    _ => (Outcome::Pending, now, gift.amount(), None),
                },
                GiftStage::Taken(time, amount) => (Outcome::Done, time, amount, None),
                GiftStage::Gone => (Outcome::NotDone, now, gift.amount(), None),
                GiftStage::Unknown(time, amount) => (Outcome::Unknown, time, amount, None),
            };
            // A gift's signature is deterministic, so these are the very bytes that were sent.
            let order = sent.map(|sent| Signed::new(network.id(), &gift.key(), sent));
            Entry {
                outcome,
                order,
                event: Event::Redeemed { amount },
                ..Entry::of_gift(gift, time)
            }
        };
        self.gifts.into_iter().map(convert).collect()
    }

    pub fn into_record(self) -> Record {
        let mut record = Record::of(self.owner, self.owner.0);
        record.sweep =
            Sweep::Under { next: Step::Begin, saved: self.saved(), unbought: self.unbought() };
        record.account = Some(record::Account { balance: self.account, next_nonce: 0 });
        record.doubts.account = true;
        record.recovered_relays = self.recovered_relays;
        record.spending = self.spending;
        for (id, Channel { slot, terms, signed, stage }) in self.channels {
            let stage = match stage {
                ChannelStage::Open(proof) => Stage::Open(proof),
                ChannelStage::Returning(_) => Stage::Returning,
                ChannelStage::Closed => Stage::Closed,
            };
            let source = Source::Format1(slot);
            record.channels.insert(id, record::Channel { source, terms, signed, stage });
        }
        record
    }

    fn saved(&self) -> Amount {
        let spending = self.intents.values().flat_map(|(notes, _)| notes).map(|(_, note)| note);
        let held = self.notes.values().chain(spending).map(|note| note.size);
        let paid = self.blinded_notes.values().filter_map(|note| note.paid);
        let in_accounts: Amount = self.one_time_accounts.values().map(|(amount, _)| *amount).sum();
        in_accounts + held.chain(paid).map(Denomination::value).sum()
    }

    /// There are none if the file knew itself to be out of date.
    fn unbought(&self) -> Vec<Slot> {
        if self.behind || !self.unchecked.is_empty() {
            return Vec::new();
        }
        let newest =
            self.cursors.keys().map(|(generation, _)| *generation).fold(self.synced, u64::max);
        let cursor = |generation| {
            let index = self.cursors.get(&(generation, Chain::Account)).copied().unwrap_or(0);
            Slot { generation, chain: Chain::Account, index }
        };
        let ordered = self.blinded_notes.iter().filter(|(_, note)| note.paid.is_none());
        let ordered = ordered.map(|(slot, _)| *slot).filter(|slot| slot.chain == Chain::Account);
        ordered.chain((self.synced..=newest).map(cursor)).collect()
    }
}
