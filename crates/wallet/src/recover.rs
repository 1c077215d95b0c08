//! Reading a wallet back from the ledger, after a lost disk, an old backup or a clone.
//!
//! The mint is asked for the notes that would come next, until a long run of them was never paid
//! for. The ledger is asked which notes are spent, and what became of those: a channel, change, or
//! neither. This is done for every generation since the book was last up to date, because a copy of
//! the wallet may have been killed in any of them, with notes in hand.
//!
//! Recovery shows all of the wallet's notes and channels together, so it starts only on evidence that
//! takes the wallet's keys to make: a spent note, or an emptied one-time account. An issued note is
//! not such evidence, since anyone who has seen a blinded point can pay for it.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_protocol::{AccountState, Amount, Generation, Query, Transaction, TxResult};
use tollgate_uplink::{Answer, CallError};

use super::book::{Series, Slot, Stage};
use super::withdraw::{CHORES_AT_ONCE, GAP};
use super::{Change, Core, State, WalletError};

const SCANS_AT_ONCE: usize = 4;

impl Core {
    /// Recovers if there is evidence that the book is out of date. Once in each run it looks for some.
    pub(super) async fn catch_up(&self) -> Result<(), WalletError> {
        let is_behind = || self.state.lock().book.behind;
        if !is_behind() {
            self.looked_ahead.get_or_try_init(|| self.look_ahead()).await?;
        }
        let _turn = self.recovery.lock().await;
        if !is_behind() {
            self.check_found_notes().await?;
        }
        if is_behind() {
            self.read_back().await?;
        }
        Ok(())
    }

    /// Asks the mint whether another copy of the wallet has gone beyond this book's cursors.
    async fn look_ahead(&self) -> Result<(), WalletError> {
        let (account, epoch) = self.read_account(self.key.id()).await?;
        let params = self.uplink.network().params();
        let current = params.generation(epoch);
        let mut next = Vec::new();
        {
            let book = &mut self.state.lock().book;
            // The mint has forgotten void generations, so any use of the account has to do as a sign.
            let missed_void =
                book.synced < current && !book.synced.is_redeemable_in(current, params);
            book.behind |= missed_void && account.next_nonce > 0;
            for generation in self.redeemable(book.synced, current) {
                next.push(book.cursor(generation, Series::Account));
                // This generation's next change point will be in an order that a channel's key signs.
                if generation < current {
                    next.push(book.cursor(generation, Series::Change));
                }
            }
        }
        self.collect(State::has_lapsed).await?;
        let mut found = self.find_notes(&next).await?;
        // A slot that this run has come to use meanwhile is no news.
        found.retain(|slot| self.state.lock().book.unchecked.contains_key(slot));
        self.scan_all(found.iter().map(|slot| (slot.generation, slot.series)).collect()).await
    }

    /// Asks about the notes that someone else paid for, and about no others.
    async fn check_found_notes(&self) -> Result<(), WalletError> {
        while let Some(batch) = self.unchecked_batch() {
            if !self.spent_among(&batch).await?.is_empty() {
                self.state.lock().book.behind = true;
                break;
            }
            let book = &mut self.state.lock().book;
            batch.into_iter().for_each(|slot| book.confirm(slot));
            self.save_later();
            self.chores.notify_one();
        }
        Ok(())
    }

    /// Looks for the notes, channels and change of all that has happened since the book was up to date.
    async fn read_back(&self) -> Result<(), WalletError> {
        tracing::info!("reading the wallet back from the ledger");
        self.conclude_abandoned().await?;
        let (_, epoch) = self.read_account(self.key.id()).await?;
        let params = self.uplink.network().params();
        let current = params.generation(epoch);
        // A copy that had not heard of a new generation went on withdrawing in the one before.
        let since = Generation(self.state.lock().book.synced.min(current).0.saturating_sub(1));

        self.collect(|_, _| true).await?;
        let sequences = self.redeemable(since, current);
        let sequences =
            sequences.flat_map(|generation| Series::BOTH.map(|series| (generation, series)));
        self.scan_all(sequences.collect()).await?;

        let known: Vec<_> = {
            let book = &mut self.state.lock().book;
            book.unchecked.append(&mut book.notes);
            let live =
                book.channels.values().filter(|channel| !matches!(channel.stage, Stage::Closed));
            live.map(|channel| channel.slot).chain(book.purses.keys().copied()).collect()
        };
        for slots in known.chunks(Transaction::MAX_ITEMS) {
            self.trace(slots).await?;
        }
        while let Some(batch) = self.unchecked_batch() {
            let mut gone = self.spent_among(&batch).await?;
            // The ledger forgets which notes of a void generation were spent.
            gone.extend(
                batch.iter().filter(|slot| !slot.generation.is_redeemable_in(current, params)),
            );
            self.trace(&Vec::from_iter(gone.iter().copied())).await?;
            let book = &mut self.state.lock().book;
            book.unchecked.retain(|slot, _| !gone.contains(slot));
            batch.into_iter().for_each(|slot| book.confirm(slot));
        }
        for generation in since.0..current.0.saturating_sub(params.redeem_generations) {
            for series in Series::BOTH {
                self.trace_void(Generation(generation), series).await?;
            }
        }

        self.state.lock().book.behind = false;
        self.state.lock().catch_up_to(current);
        self.looked_ahead.set(()).ok();
        self.chores.notify_one();
        self.save().await
    }

    /// The generations from `since` on whose notes are still good.
    fn redeemable(&self, since: Generation, now: Generation) -> impl Iterator<Item = Generation> {
        let oldest = now.0.saturating_sub(self.uplink.network().params().redeem_generations);
        (since.min(now).0.max(oldest)..=now.0).map(Generation)
    }

    async fn scan_all(&self, sequences: Vec<(Generation, Series)>) -> Result<(), WalletError> {
        let scans =
            stream::iter(sequences).map(|(generation, series)| self.scan(generation, series));
        scans.buffer_unordered(SCANS_AT_ONCE).try_collect().await
    }

    async fn scan(&self, generation: Generation, series: Series) -> Result<(), WalletError> {
        loop {
            let cursor = self.state.lock().book.cursor(generation, series);
            let asked: Vec<_> = cursor.onwards().take(GAP).collect();
            if self.find_notes(&asked).await?.is_empty() {
                return Ok(());
            }
        }
    }

    fn unchecked_batch(&self) -> Option<Vec<Slot>> {
        let state = self.state.lock();
        let batch: Vec<_> =
            state.book.unchecked.keys().take(Transaction::MAX_ITEMS).copied().collect();
        (!batch.is_empty()).then_some(batch)
    }

    async fn spent_among(&self, slots: &[Slot]) -> Result<BTreeSet<Slot>, CallError> {
        let serials = slots.iter().map(|slot| (slot.generation, self.note_key(*slot).public()));
        let TxResult::Notes(spent) = self.ask(Query::Notes(serials.collect())).await?.result else {
            return Err(CallError::Forged);
        };
        Ok(slots.iter().zip(spent).filter(|(_, spent)| *spent).map(|(slot, _)| *slot).collect())
    }

    /// The mint has forgotten a void generation, so only what it left behind shows how far it went.
    async fn trace_void(&self, generation: Generation, series: Series) -> Result<(), WalletError> {
        let mut slots = Slot { generation, series, index: 0 }.onwards();
        loop {
            let window: Vec<_> = slots.by_ref().take(Transaction::MAX_ITEMS).collect();
            if !self.trace(&window).await? {
                return Ok(());
            }
        }
    }

    /// Adopts the channels and change that these keys own, and says whether there were any.
    async fn trace(&self, slots: &[Slot]) -> Result<bool, WalletError> {
        if slots.is_empty() {
            return Ok(false);
        }
        let purses_before = self.state.lock().book.purses.clone();
        let ids: Vec<_> = slots.iter().map(|slot| self.channel_id(*slot)).collect();
        let channels = self.uplink.channels(ids.clone()).await?;
        let found = ids.iter().zip(&channels).filter(|(_, channel)| channel.is_some());
        let found: Vec<_> = found.map(|(id, _)| *id).collect();
        let mut answers = Vec::new();
        for found in found.chunks(CHORES_AT_ONCE) {
            // Each is read again alone, since its proof will be shown to its relay.
            let reads = found.iter().map(|id| self.ask(Query::Channels(vec![*id])));
            answers.extend(try_join_all(reads).await?);
        }
        // Accounts are read last, so that they hold the change of every channel that was seen closed.
        let accounts = Query::Accounts(slots.iter().map(|slot| self.key_of(*slot).id()).collect());
        let TxResult::Accounts(accounts) = self.ask(accounts).await?.result else {
            return Err(CallError::Forged.into());
        };

        let State { book, busy, .. } = &mut *self.state.lock();
        let mut any = !found.is_empty();
        for ((slot, id), AccountState { balance, .. }) in slots.iter().zip(ids).zip(accounts) {
            if busy.contains(slot) || book.purses.get(slot) != purses_before.get(slot) {
                // The wallet is at work on this one, and may know better by now.
                continue;
            }
            let channel =
                answers.iter().find_map(|answer| Some((answer.result.channel(id)?, answer)));
            match channel {
                Some((channel, answer)) => book.update(*slot, channel, &answer.proof),
                None => book.close(id),
            }
            if balance == Amount::ZERO {
                book.purses.remove(slot);
            } else if channel.is_none_or(|(channel, _)| channel.closed) {
                book.purses.entry(*slot).or_insert((balance, Change::Notes)).0 = balance;
                any = true;
            }
        }
        Ok(any)
    }

    /// Brings one channel up to date.
    pub(super) async fn read_channel(&self, slot: Slot) -> Result<(), WalletError> {
        let id = self.channel_id(slot);
        let answer = self.ask(Query::Channels(vec![id])).await?;
        let book = &mut self.state.lock().book;
        match answer.result.channel(id) {
            Some(channel) => book.update(slot, channel, &answer.proof),
            None => book.close(id),
        }
        self.save_later();
        Ok(())
    }

    async fn ask(&self, query: Query) -> Result<Answer, CallError> {
        self.uplink.submit(Transaction::query(query)).await
    }
}
