//! The record as the first release wrote it. It had the gifts that are now in the [outbox](crate::outbox).

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use borsh::BorshDeserialize;
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{
    AccountId, AccountTx, Action, Amount, ByteCount, ChannelId, Epoch, Generation, Network,
    NetworkId, Note, Proof, RelayId, Signed, Timestamp,
};

use crate::gift::Gift;
use crate::outbox::{Entry, Event, Outcome};
use crate::record::{ChangeTo, Channel, Intent, KeyChain, KeySlot, PendingNote, WalletRecord};

pub(crate) const FORMAT: u32 = 7;

#[derive(BorshDeserialize)]
pub(crate) struct Record {
    owner: (NetworkId, AccountId),
    recovered_relays: BTreeSet<RelayId>,
    account: Amount,
    cursors: BTreeMap<(Generation, KeyChain), u32>,
    blinded_notes: BTreeMap<KeySlot, PendingNote>,
    notes: BTreeMap<KeySlot, Note>,
    unchecked: BTreeMap<KeySlot, Note>,
    shown: BTreeSet<KeySlot>,
    intents: BTreeMap<KeySlot, Intent>,
    channels: BTreeMap<ChannelId, Channel>,
    passes: BTreeMap<KeySlot, Proof>,
    one_time_accounts: BTreeMap<KeySlot, (Amount, ChangeTo)>,
    gifts: Vec<(Gift, GiftStage)>,
    synced: Generation,
    behind: bool,
    searched: BTreeSet<(Generation, KeyChain)>,
    _checked_in: Option<String>,
    spending: BTreeMap<Epoch, ByteCount>,
}

#[derive(BorshDeserialize)]
enum GiftStage {
    Taking(Option<AccountTx>),
    Taken(Timestamp, Amount),
    Gone,
    Unknown(Timestamp, Amount),
}

impl Record {
    pub fn read(path: &Path) -> Result<Option<Self>, FileError> {
        files::load(path, FORMAT)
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
}

impl From<Record> for WalletRecord {
    fn from(old: Record) -> Self {
        Self {
            owner: old.owner,
            recovered_relays: old.recovered_relays,
            account: old.account,
            cursors: old.cursors,
            blinded_notes: old.blinded_notes,
            notes: old.notes,
            unchecked: old.unchecked,
            shown: old.shown,
            intents: old.intents,
            channels: old.channels,
            passes: old.passes,
            one_time_accounts: old.one_time_accounts,
            synced: old.synced,
            behind: old.behind,
            searched: old.searched,
            as_of: None,
            spending: old.spending,
        }
    }
}
