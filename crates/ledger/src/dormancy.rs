//! What moves to the [archive](crate::archive), and when an account comes back.
//!
//! The sweep gives each account a second chance, as the clock algorithm does a page: it marks the account as stale,
//! any change clears the mark, and the next sweep takes those that still have it.
//!
//! Much pays into accounts that no transaction names, such as a channel's change. That reads no disk. It makes a
//! *partial* account in memory, which is added to the archived one when either is read, and merged with it when a
//! transaction changes it or the sweep takes it. Accounts whose balances are read in the same way never leave the memory.

use tollgate_protocol::{AccountId, Digest, Epoch, Role, Version, parallel};

use crate::FlushedRun;
use crate::accounts::{Account, Now};
use crate::archive::{Part, Subject, Sweep};
use crate::execute::BlockRun;
use crate::idle::Answers;
use crate::ledger::State;
use crate::purses::Payer;
use crate::table::{AT_ONCE, Deadline, Position, Record, Table};

/// A few milliseconds' work. At 7 blocks a second, a sweep gets through 17 million accounts in an epoch.
const SWEPT_AT_ONCE: u32 = 4096;

impl BlockRun<'_> {
    /// Does something that needs all of an account, and may open it. The account must have been looked up.
    pub fn with_account<T>(&mut self, id: AccountId, act: impl FnOnce(&mut Self) -> T) -> T {
        self.state.wake(self.now, id);
        let result = act(self);
        self.state.wake(self.now, id);
        result
    }
}

impl State {
    /// An account or that there is none, unless that takes an answer which is not among these.
    pub fn whole_account(
        &self,
        id: AccountId,
        answers: &Answers<Digest, Part>,
    ) -> Option<Option<Account>> {
        let mut account = self.accounts.whole(id, answers)?;
        if let Some(account) = &mut account {
            account.payer = self.present_payer(account);
        }
        Some(account)
    }

    /// The keys of those of these whose reading would go to the archive's files.
    pub fn archive_keys(&self, subjects: &[Subject]) -> Vec<Digest> {
        if self.accounts.archive.flushed().next().is_none() {
            return Vec::new();
        }
        let may_be_archived = |subject: &&Subject| match **subject {
            Subject::Account(id) => !self.accounts.is_whole(id),
            Subject::Name(digest) => !self.accounts.has_executed(digest),
            Subject::Batch(id) => self.gifts.batches.find(&id).is_none(),
        };
        parallel::flat_map_chunks(subjects, AT_ONCE, |subjects| {
            self.accounts.table().find_together(subjects.iter().filter_map(Subject::account));
            subjects.iter().filter(may_be_archived).map(|subject| subject.key()).collect()
        })
    }

    /// The accounts that the next block's sweep may merge.
    pub fn swept_next(&self) -> Vec<Subject> {
        let table = self.accounts.table();
        let is_in_grace = self.clock.claiming() != self.clock.running().epoch;
        let before = match self.accounts.archive.sweep {
            Some(Sweep::Accounts(before)) if !is_in_grace => before,
            _ => 0,
        };
        let coming = steps(table, before).0.map(|position| table.at(position));
        let merged = coming.filter(|it| it.is_stale() && it.is_partial());
        merged.map(|it| Subject::Account(*it.key())).collect()
    }

    /// Goes on with the sweep, or begins one if it is time. It comes before all else that changes an account in its block.
    pub fn sweep_to_archive(&mut self, now: Now, claiming: Epoch) {
        self.accounts.archive.forget_emptied_runs(now.epoch);
        // Payouts wait for the blocks of a grace.
        if self.upgrades.version() < Version::FOURTH || claiming != now.epoch {
            return;
        }
        let next = match self.accounts.archive.sweep {
            None => return self.accounts.archive.begin_sweep(claiming),
            Some(Sweep::Accounts(before)) => {
                let (positions, left) = steps(self.accounts.table(), before);
                positions.for_each(|position| self.sweep_account(now, position));
                left.map_or(Sweep::Names(u32::MAX), Sweep::Accounts)
            }
            Some(Sweep::Names(before)) => {
                let (positions, left) = steps(self.accounts.executed(), before);
                positions.for_each(|position| self.accounts.archive_name(now, position));
                left.map_or(Sweep::Batches(u32::MAX), Sweep::Names)
            }
            Some(Sweep::Batches(before)) => {
                let (positions, left) = steps(&self.gifts.batches, before);
                positions.for_each(|position| self.archive_if_closed(now, position));
                left.map_or(Sweep::OldRuns, Sweep::Batches)
            }
            Some(Sweep::OldRuns) => return self.accounts.archive.rewrite_old_runs(now, claiming),
        };
        self.accounts.archive.sweep = Some(next);
    }

    /// Gives up the records of the runs that were finished before this epoch, and lists all such runs.
    pub fn flush_runs(&mut self, before: Epoch) -> Vec<FlushedRun> {
        let mut runs = self.channels.idle_mut().flush(before);
        runs.extend(self.accounts.archive.flush(before));
        runs
    }

    /// Brings all of an account into memory, if there is one.
    fn wake(&mut self, now: Now, id: AccountId) {
        if self.accounts.archive.is_in_use()
            && let Some(account) = self.accounts.merge(now, id)
        {
            let payer = self.present_payer(&account);
            self.accounts.set_payer(now, id, payer);
        }
    }

    /// An archived purse still has its number once its last channel has closed, and that may be another's by then.
    fn present_payer(&self, account: &Account) -> Payer {
        let purse = self.purses.get(account.payer);
        let is_own = purse.is_some_and(|purse| purse.id == *account.key() && purse.channels > 0);
        if is_own { account.payer } else { Payer::NONE }
    }

    fn sweep_account(&mut self, now: Now, position: Position) {
        let account = self.accounts.table().at(position);
        let id = *account.key();
        if !account.is_stale() {
            return self.accounts.mark_stale(position);
        }
        self.wake(now, id);
        let has_bond = |role| self.stakes.bond(role, id).is_some();
        let is_read_unnamed =
            [Role::Relay, Role::Prober].into_iter().any(has_bond) || self.board.lists(id);
        if !is_read_unnamed {
            self.accounts.archive_if_lasting(now, id);
        }
    }
}

/// One block's steps through a table's records that never expire, and where the next block's begin, if any are left.
/// Removing the record at each step moves none of the later steps' records.
fn steps<R: Record>(
    table: &Table<R>,
    before: u32,
) -> (impl Iterator<Item = Position> + use<R>, Option<u32>) {
    let first = table.next_after(Position { deadline: Deadline::NEVER, offset: before });
    let end = first.map_or(0, |first| first.offset + 1);
    let start = end.saturating_sub(SWEPT_AT_ONCE);
    let positions = (start..end).rev().map(|offset| Position { deadline: Deadline::NEVER, offset });
    (positions, (start > 0).then_some(start))
}
