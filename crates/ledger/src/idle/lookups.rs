//! What a ledger asks about the runs that it has flushed, and how it is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, ChannelId, ChannelState, Checked, Digest, Epoch, Query, Transaction, Verified,
};

use crate::archive::{Part, Subject};
use crate::channels::Channel;
use crate::table::Record;
use crate::{ARCHIVE_RUNS, Ledger};

/// A record of a run, as it is kept on disk: an idle channel, or a part of the archive. It begins with its key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct IdleRecord([u8; IdleRecord::ENCODED_BYTES]);

/// Where a record is on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    /// The [name](crate::FlushedRun::name) of its run.
    pub run: Epoch,
    /// How many records of that run come before it.
    pub place: u32,
}

/// The records that a ledger needs from disk.
#[derive(Clone, Debug, Default)]
pub struct IdleLookups {
    /// The runs to look in, in order.
    pub runs: Vec<Epoch>,
    /// Every record with one of these ids. A channel that has been idle before has several.
    channels: BTreeSet<[u8; 32]>,
    /// The same, in the archive's runs.
    archived: BTreeSet<[u8; 32]>,
    /// And those at these places of these runs.
    pub due: Vec<(Epoch, Range<u32>)>,
}

/// What the disk had for some [`IdleLookups`].
#[derive(Clone, Debug, Default)]
pub struct IdleAnswers {
    channels: Answers<ChannelId, Channel>,
    archive: Answers<Digest, Part>,
}

/// The same, for one kind of run.
#[derive(Clone, Debug)]
pub(crate) struct Answers<K, R> {
    runs: Vec<Epoch>,
    by_key: BTreeMap<K, Vec<(Slot, R)>>,
    due: BTreeMap<Slot, R>,
}

/// A ledger, and what is known of its records on disk.
#[derive(Clone, Copy, Debug)]
pub struct LedgerView<'a> {
    ledger: &'a Ledger,
    answers: &'a IdleAnswers,
}

impl IdleRecord {
    /// The room that each has in a file.
    pub const BYTES: usize = 72;
    pub(crate) const ENCODED_BYTES: usize = 68;

    pub(super) fn of(record: &impl BorshSerialize) -> Self {
        let mut bytes = [0; Self::ENCODED_BYTES];
        record.serialize(&mut &mut bytes[..]).expect("both kinds of record have this length");
        Self(bytes)
    }

    pub(super) fn decode<R: BorshDeserialize>(&self) -> R {
        R::try_from_slice(&self.0).expect("a run holds what was written")
    }

    /// What it is found by.
    pub fn key(&self) -> &[u8; 32] {
        self.0.first_chunk().expect("a record is longer than its key")
    }

    /// Its encoding.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..Self::ENCODED_BYTES].copy_from_slice(&self.0);
        bytes
    }

    /// Reads one.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.first_chunk().copied().map(Self)
    }
}

impl IdleLookups {
    /// Whether there is nothing to read.
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty() && self.archived.is_empty() && self.due.is_empty()
    }

    /// The keys to look for in one run.
    pub fn keys(&self, run: Epoch) -> &BTreeSet<[u8; 32]> {
        if run < ARCHIVE_RUNS { &self.channels } else { &self.archived }
    }

    /// Whether this is one of the records that are needed.
    pub fn wants(&self, slot: Slot, record: &IdleRecord) -> bool {
        self.is_due(slot) || self.keys(slot.run).contains(record.key())
    }

    /// The answers, given all the records that are needed. One that is left out is taken not to exist.
    pub fn answer(&self, records: impl IntoIterator<Item = (Slot, IdleRecord)>) -> IdleAnswers {
        let mut channels = Answers::new(&self.runs, self.channels.iter().copied().map(ChannelId));
        let mut archive = Answers::new(&self.runs, self.archived.iter().copied().map(Digest));
        for (slot, record) in records {
            if slot.run < ARCHIVE_RUNS {
                channels.add(slot, record.decode(), self.is_due(slot));
            } else {
                archive.add(slot, record.decode(), self.is_due(slot));
            }
        }
        IdleAnswers { channels, archive }
    }

    fn is_due(&self, slot: Slot) -> bool {
        self.due.iter().any(|(run, places)| *run == slot.run && places.contains(&slot.place))
    }
}

impl<K: Ord, R: Record<Key = K>> Answers<K, R> {
    fn new(runs: &[Epoch], keys: impl Iterator<Item = K>) -> Self {
        let by_key = keys.map(|key| (key, Vec::new())).collect();
        Self { runs: runs.to_vec(), by_key, due: BTreeMap::new() }
    }

    fn add(&mut self, slot: Slot, record: R, is_due: bool) {
        if let Some(copies) = self.by_key.get_mut(record.key()) {
            copies.push((slot, record.clone()));
        }
        if is_due {
            self.due.insert(slot, record);
        }
    }

    /// The records with a key, if it was looked for in all of these runs.
    pub(super) fn copies(
        &self,
        key: &K,
        mut runs: impl Iterator<Item = Epoch>,
    ) -> Option<&[(Slot, R)]> {
        let copies = self.by_key.get(key)?;
        runs.all(|run| self.runs.binary_search(&run).is_ok()).then_some(copies)
    }

    pub(super) fn at(&self, slot: Slot) -> Option<&R> {
        self.due.get(&slot)
    }
}

impl<K, R> Default for Answers<K, R> {
    fn default() -> Self {
        Self { runs: Vec::new(), by_key: BTreeMap::new(), due: BTreeMap::new() }
    }
}

impl Ledger {
    /// What the next block needs from disk, if it has these transactions.
    pub fn idle_lookups<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Verified<Checked>>,
    ) -> IdleLookups {
        self.locate(transactions).1
    }

    /// The same, given its channels that are not in memory, and its keys in the archive.
    pub(crate) fn block_lookups(
        &self,
        absent: Vec<ChannelId>,
        archived: Vec<Digest>,
    ) -> IdleLookups {
        let claiming = self.state.clock.claiming();
        let mut lookups = self.lookups_of_absent(absent.into_iter());
        self.add_archived(&mut lookups, archived);
        lookups.due = self.state.channels.idle().runs.due(claiming);
        lookups.due.extend(self.state.accounts.archive.due(claiming));
        lookups.due.retain(|(run, _)| lookups.runs.contains(run));
        lookups
    }

    /// What it needs from disk to know of these channels, or of the first so many that are not in memory.
    pub fn lookups_of(&self, ids: impl IntoIterator<Item = ChannelId>, most: usize) -> IdleLookups {
        self.lookups_of_absent(ids.into_iter().filter(|&id| self.channel(id).is_none()).take(most))
    }

    fn lookups_of_absent(&self, absent: impl Iterator<Item = ChannelId>) -> IdleLookups {
        let runs = Vec::from_iter(self.state.channels.idle().runs.flushed());
        if runs.is_empty() {
            return IdleLookups::default();
        }
        IdleLookups { runs, channels: absent.map(|id| id.0).collect(), ..IdleLookups::default() }
    }

    /// What it needs from disk to run an account's transaction, or to answer a question.
    pub fn lookups_for(&self, transaction: &Transaction) -> IdleLookups {
        let mut lookups = IdleLookups::default();
        let mut named = Vec::new();
        match transaction {
            Transaction::Query { query: Query::Channels(ids), .. } => {
                return self.lookups_of(ids.iter().copied(), usize::MAX);
            }
            Transaction::Query { query, .. } => Subject::of_query(query, &mut named),
            Transaction::Account(tx) => {
                Subject::of_account_tx(
                    transaction.digest(),
                    tx.signer(),
                    tx.unverified(),
                    &mut named,
                );
            }
            _ => {}
        }
        self.add_archived(&mut lookups, self.state.archive_keys(&named));
        lookups
    }

    fn add_archived(&self, lookups: &mut IdleLookups, keys: Vec<Digest>) {
        lookups.runs.extend(self.state.accounts.archive.flushed());
        lookups.archived = keys.into_iter().map(|key| key.0).collect();
    }

    /// Whether any channel is on disk.
    pub fn has_flushed_channels(&self) -> bool {
        self.state.channels.idle().runs.flushed().next().is_some()
    }

    /// Whether these answers have every channel that falls due in the next block.
    pub fn has_due_channels(&self, answers: &IdleAnswers) -> bool {
        let runs = &self.state.channels.idle().runs;
        let mut due = self.idle_lookups([]).due.into_iter();
        due.all(|(run, places)| {
            let mut slots = places.map(|place| Slot { run, place });
            slots.all(|slot| !runs.has(slot) || answers.channels.at(slot).is_some())
        })
    }

    /// Gives the next block the answers to its [lookups](Self::idle_lookups).
    pub fn provide(&mut self, answers: IdleAnswers) {
        self.state.channels.idle_mut().answers = answers.channels;
        self.state.accounts.archive.set_answers(answers.archive);
    }

    /// Lets go of the runs' records that a snapshot in this epoch has flushed.
    pub fn drop_idle_channels(&mut self, flushed: Epoch) {
        self.state.flush_runs(flushed);
    }

    /// This ledger, with the records that were looked up.
    pub fn view<'a>(&'a self, answers: &'a IdleAnswers) -> LedgerView<'a> {
        LedgerView { ledger: self, answers }
    }
}

impl LedgerView<'_> {
    /// A channel or that there is none, unless it may be on disk and was not looked up.
    pub fn look_up(&self, id: ChannelId) -> Option<Option<ChannelState>> {
        let state = &self.ledger.state;
        state.channels.state_given(&state.earnings, id, &self.answers.channels)
    }

    /// A channel, if it is in memory or was found on disk.
    pub fn channel(&self, id: ChannelId) -> Option<ChannelState> {
        self.look_up(id).flatten()
    }

    /// Whether a channel is known, and no prober has disclosed it yet.
    pub fn is_undisclosed(&self, id: ChannelId) -> bool {
        self.channel(id).is_some() && !self.ledger.state.channels.is_disclosed(id)
    }

    /// Whether an account is known to be unused. One that may be on disk and was not looked up is not.
    pub fn is_unused(&self, id: AccountId) -> bool {
        let state = &self.ledger.state;
        let account = state.whole_account(id, &self.answers.archive);
        account.is_some_and(|account| state.describe(id, account.as_ref()).is_unused())
    }

    /// Whether an account transaction has run and is remembered, or may be on disk and was not looked up.
    pub fn may_have_executed(&self, transaction: &Transaction) -> bool {
        let accounts = &self.ledger.state.accounts;
        let digest = transaction.digest();
        let is_named = matches!(transaction, Transaction::Account(tx) if tx.unverified().action.names().next().is_some());
        accounts.has_executed(digest)
            || is_named
                && !matches!(
                    accounts.archive.find::<()>(Subject::Name(digest), &self.answers.archive),
                    Some(None)
                )
    }
}

impl Deref for LedgerView<'_> {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        self.ledger
    }
}
