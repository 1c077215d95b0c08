//! The archive: what the ledger must never forget and seldom needs. From version 4 it waits on disk, in [runs](Runs).
//!
//! It holds accounts that nothing has changed for an hour or more, the names of payments, and closed batches of gifts.
//! Each hour a [sweep](crate::dormancy) writes one run. That also takes over what is left of the runs of two days ago, so
//! their number is bounded, and the room of records that were taken back is freed.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, AccountTx, Action, AllowanceAction, Body, Checked, Digest, Epoch, GiftTx, Query,
    codec,
};

use crate::accounts::Now;
use crate::idle::{Answers, FlushedRun, IDLE_EPOCHS, IdleRecord, Records, Runs, Slot};
use crate::table::Record;

/// A run of the archive is named by its epoch plus this, so no run of channels has its name.
pub const ARCHIVE_RUNS: Epoch = Epoch(1 << 62);
const PART_BYTES: usize = IdleRecord::ENCODED_BYTES - size_of::<Digest>() - 2;
/// So many of a run's records fall due in each epoch, so that one large run does not stay one for ever.
const DUE_IN_AN_EPOCH: u32 = 1 << 20;

state! {
    #[derive(Default)]
    pub(crate) struct Archive {
        runs: Runs<Part>,
        /// How many records it holds.
        parts: u64,
        pub sweep: Option<Sweep>,
        /// It is 0 until the first sweep has begun.
        next_sweep: Epoch,
        /// For the block that is running.
        #[borsh(skip)]
        answers: Answers<Digest, Part>,
    }

    /// How far a sweep has come. Each table is walked from its end, and is still to be looked at before this offset.
    #[derive(Copy)]
    pub(crate) enum Sweep {
        Accounts(u32),
        Names(u32),
        Batches(u32),
        OldRuns,
    }

    /// One of the records in which a value's encoding is kept.
    pub(crate) struct Part {
        key: Digest,
        number: u8,
        /// How many the value has.
        count: u8,
        bytes: [u8; PART_BYTES],
    }
}

/// What a value is found by.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub(crate) enum Subject {
    Account(AccountId),
    /// A digest that a named payment has left.
    Name(Digest),
    Batch(Digest),
}

impl Subject {
    pub fn key(self) -> Digest {
        Digest::of("tollgate/archive/1", &self)
    }

    pub fn account(&self) -> Option<AccountId> {
        if let Self::Account(id) = self { Some(*id) } else { None }
    }

    /// Adds all that a transaction may read.
    pub fn of_transaction(Checked { digest, body, .. }: &Checked, all: &mut Vec<Self>) {
        let Ok(body) = body else { return };
        match body {
            Body::Pay { purse, .. } => all.push(Self::Account(*purse)),
            Body::Reclaim(reclaim) => all.push(Self::Account(reclaim.to)),
            Body::Account { account, tx } => Self::of_account_tx(*digest, *account, tx, all),
            Body::Gifts { giver, tx } => {
                all.extend([
                    Self::Account(*giver),
                    Self::Batch(GiftTx::batch_id(*giver, tx.serial)),
                ]);
            }
            Body::Query(query) => Self::of_query(query, all),
            Body::Claims { .. }
            | Body::Reports { .. }
            | Body::Census { .. }
            | Body::Beacon(_)
            | Body::Swap(_) => {}
        }
    }

    pub fn of_account_tx(digest: Digest, account: AccountId, tx: &AccountTx, all: &mut Vec<Self>) {
        all.push(Self::Account(account));
        all.extend(tx.action.transfer().map(|(to, _)| Self::Account(to)));
        if let Action::Withdraw(withdrawal) = &tx.action {
            all.extend(withdrawal.gift.map(|(giver, _)| Self::Account(giver)));
        }
        if let Action::Allowance(AllowanceAction::Collect(period)) = tx.action {
            all.push(Self::Account(period.giver));
        }
        if tx.action.is_unnamed_payment() {
            all.push(Self::Name(AccountTx::name_id(account, AccountTx::NAMES_ONLY)));
        }
        for name in tx.action.names() {
            all.extend([digest, AccountTx::name_id(account, name)].map(Self::Name));
        }
    }

    pub fn of_query(query: &Query, all: &mut Vec<Self>) {
        match query {
            Query::Accounts(ids) | Query::Purses(ids) => {
                all.extend(ids.iter().copied().map(Self::Account))
            }
            Query::Executed(ids) => all.extend(ids.iter().copied().map(Self::Name)),
            Query::Gifts(ids) => all.extend(ids.iter().copied().map(Self::Batch)),
            _ => {}
        }
    }
}

impl Archive {
    /// Whether a sweep has ever begun. Until then it is empty, and no snapshot mentions it.
    pub fn is_in_use(&self) -> bool {
        self.next_sweep > Epoch(0)
    }

    /// How many records it holds.
    pub fn len(&self) -> usize {
        self.parts as usize
    }

    pub fn answers(&self) -> &Answers<Digest, Part> {
        &self.answers
    }

    pub fn set_answers(&mut self, answers: Answers<Digest, Part>) {
        self.answers = answers;
    }

    /// A value, for the block that is running.
    ///
    /// # Panics
    ///
    /// If it may be on disk and was not looked up. To go on could lose credit, or make a payment twice.
    pub fn get<T: BorshDeserialize>(&self, subject: Subject) -> Option<T> {
        self.find(subject, &self.answers).expect(NOT_LOOKED_UP)
    }

    /// A value or that there is none, unless that takes an answer which is not among these.
    pub fn find<T: BorshDeserialize>(
        &self,
        subject: Subject,
        answers: &Answers<Digest, Part>,
    ) -> Option<Option<T>> {
        Some(decode(&self.parts_of(subject, answers)?))
    }

    /// What [`Self::get`] gives, which it then no longer holds.
    pub fn take<T: BorshDeserialize>(&mut self, subject: Subject) -> Option<T> {
        let parts = self.parts_of(subject, &self.answers).expect(NOT_LOOKED_UP);
        let value = decode(&parts);
        for slot in Vec::from_iter(parts.into_iter().map(|(slot, _)| slot)) {
            self.runs.take(slot);
            self.parts -= 1;
        }
        value
    }

    /// During a sweep, adds a value whose subject it does not hold.
    pub fn put(&mut self, now: Now, subject: Subject, value: &impl BorshSerialize) {
        let key = subject.key();
        let mut bytes = codec::encode(value);
        bytes.resize(bytes.len().max(1).next_multiple_of(PART_BYTES), 0);
        let (chunks, _) = bytes.as_chunks();
        let count = u8::try_from(chunks.len()).expect("the longest value is a batch of 5 parts");
        for (number, &bytes) in (0..).zip(chunks) {
            self.push(now, Part { key, number, count, bytes });
        }
        self.parts += u64::from(count);
    }

    /// Begins a sweep if it is time. Every other sweep of channels begins in the same epoch.
    pub fn begin_sweep(&mut self, claiming: Epoch) {
        if claiming >= self.next_sweep {
            self.next_sweep = Epoch((claiming.0 / IDLE_EPOCHS + 1) * IDLE_EPOCHS);
            self.sweep = Some(Sweep::Accounts(u32::MAX));
            self.runs.begin(ARCHIVE_RUNS.plus(claiming.0));
        }
    }

    /// Moves some records that are due to the new run, and ends the sweep once there are none.
    pub fn rewrite_old_runs(&mut self, now: Now, claiming: Epoch) {
        for (_, _, part) in self.runs.recall(claiming, now.epoch, &self.answers) {
            self.push(now, part);
        }
        let (newest, _) = self.runs.unfinished();
        if self.runs.due(claiming).iter().all(|(run, _)| *run == newest) {
            self.runs.finish(now.epoch);
            self.sweep = None;
        }
    }

    /// The places that the next block rewrites.
    pub fn due(&self, claiming: Epoch) -> Vec<(Epoch, Range<u32>)> {
        if matches!(self.sweep, Some(Sweep::OldRuns)) {
            self.runs.due(claiming)
        } else {
            Vec::new()
        }
    }

    pub fn forget_emptied_runs(&mut self, now: Epoch) {
        self.runs.forget_emptied(now);
    }

    /// The runs whose records are on disk.
    pub fn flushed(&self) -> impl Iterator<Item = Epoch> {
        self.runs.flushed()
    }

    pub fn flush(&mut self, before: Epoch) -> Vec<FlushedRun> {
        self.runs.flush(before, Records::Archive)
    }

    pub fn build_index(&self) {
        self.runs.build_index();
    }

    /// A value's parts in order. They can be in two runs, while the older is being rewritten.
    fn parts_of<'a>(
        &'a self,
        subject: Subject,
        answers: &'a Answers<Digest, Part>,
    ) -> Option<Vec<(Slot, &'a Part)>> {
        if self.parts == 0 {
            return Some(Vec::new());
        }
        let key = subject.key();
        let mut parts = Vec::from_iter(self.runs.in_memory(&key));
        if parts.first().is_none_or(|(_, part)| usize::from(part.count) > parts.len()) {
            parts.extend(self.runs.on_disk(&key, answers)?);
        }
        parts.sort_by_key(|(_, part)| part.number);
        assert!(
            parts.iter().all(|(_, part)| usize::from(part.count) == parts.len()),
            "a value is torn"
        );
        Some(parts)
    }

    fn push(&mut self, Now { params, epoch }: Now, part: Part) {
        let (_, place) = self.runs.unfinished();
        // It lasts as long as a channel, so there are no more runs than of those.
        let life = params.channel_epochs.saturating_add(params.claim_epochs).max(2 * IDLE_EPOCHS);
        self.runs.push(epoch.plus(life).plus((place / DUE_IN_AN_EPOCH).into()).into(), part);
    }
}

pub(crate) const NOT_LOOKED_UP: &str = "a record of the archive was not looked up";

fn decode<T: BorshDeserialize>(parts: &[(Slot, &Part)]) -> Option<T> {
    let bytes = Vec::from_iter(parts.iter().flat_map(|(_, part)| part.bytes));
    let value = || T::deserialize(&mut &bytes[..]).expect("the archive holds what was put in it");
    (!parts.is_empty()).then(value)
}

impl Record for Part {
    type Key = Digest;

    fn key(&self) -> &Digest {
        &self.key
    }
}
