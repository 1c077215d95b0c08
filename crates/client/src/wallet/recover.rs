//! Reading a wallet back from the ledger, after a lost disk, an old backup or a clone.
//!
//! The mint is asked for the notes that would come next, until a long run of them was never paid
//! for. The ledger is asked which notes are spent, and what became of those: a channel, change, or
//! neither. Asking shows the notes together, so the unspent ones are exchanged afterwards.
//!
//! This is done for every generation since the book was last up to date, because a copy of the wallet
//! may have been killed in any of them, with notes in hand.

use std::ops::Range;

use futures::future::try_join_all;
use tollgate_protocol::{Amount, Fact, Generation, Query, Transaction};
use tollgate_uplink::CallError;

use super::book::{Lag, Slot};
use super::{Change, Core, State, WalletError, stock, withdraw};

/// The longest run of unused slots that can come before a used one.
const GAP: u32 = (withdraw::AT_ONCE * stock::MAX_NOTES) as u32;
const GENERATIONS_AT_ONCE: usize = 4;
/// Enough slots to notice that another copy of the wallet has gone further.
const GLANCE: u32 = 2;

impl Core {
    /// Recovers if there is any sign that the book is out of date. Once in each run it looks for one.
    pub(super) async fn catch_up(&self) -> Result<(), WalletError> {
        let lag = || self.state.lock().book.behind;
        if lag() == Lag::None {
            self.looked_ahead.get_or_try_init(|| self.look_ahead()).await?;
        }
        let _turn = self.recovery.lock().await;
        let known = self.state.lock().generation;
        match lag() {
            Lag::None => Ok(()),
            Lag::Recent => self.read_back(known.unwrap_or(Generation(0))).await,
            Lag::Unknown => self.read_back(Generation(0)).await,
        }
    }

    async fn look_ahead(&self) -> Result<(), WalletError> {
        let (_, epoch) = self.read_account(self.key.id()).await?;
        let current = self.uplink.network().params().generation(epoch);
        let next = |generation| {
            let cursor = self.state.lock().book.cursor(generation);
            slots(generation, cursor..cursor + GLANCE)
        };
        let known = self.state.lock().generation.unwrap_or(current);
        let asked: Vec<_> = self.redeemable(known, current).flat_map(next).collect();
        self.collect(State::has_lapsed).await?;
        for asked in asked.chunks(GAP as usize) {
            let found = self.bank.find_notes(&self.blanks(asked)).await?;
            let book = &mut self.state.lock().book;
            // A slot that this run has come to use meanwhile is no news.
            let news = |slot: &Slot| slot.index >= book.cursor(slot.generation);
            if asked.iter().zip(found).any(|(slot, note)| note.is_some() && news(slot)) {
                book.fall_behind();
                break;
            }
        }
        Ok(())
    }

    /// Looks for the notes, channels and change of all that has happened since a generation.
    async fn read_back(&self, since: Generation) -> Result<(), WalletError> {
        tracing::info!("reading the wallet back from the ledger");

        let (_, epoch) = self.read_account(self.key.id()).await?;
        let params = self.uplink.network().params();
        let current = params.generation(epoch);
        self.collect(|_, _| true).await?;
        let generations: Vec<_> = self.redeemable(since, current).collect();
        for generations in generations.chunks(GENERATIONS_AT_ONCE) {
            try_join_all(generations.iter().map(|generation| self.scan(*generation))).await?;
        }

        let held: Vec<_> = self.state.lock().book.notes.clone().into_iter().collect();
        for held in held.chunks(Transaction::MAX_ITEMS) {
            let serials = held.iter().map(|(_, note)| (note.generation, note.key)).collect();
            let Fact::Notes(spent) = self.ask(Query::Notes(serials)).await? else {
                return Err(CallError::Forged.into());
            };
            // The ledger forgets which notes of a void generation were spent.
            let gone =
                |slot: &Slot, spent| spent || !slot.generation.is_redeemable_in(current, params);
            let slots = held.iter().map(|(slot, _)| *slot);
            let gone: Vec<_> =
                slots.zip(spent).filter(|it| gone(&it.0, it.1)).map(|it| it.0).collect();
            self.trace(&gone).await?;
            let book = &mut self.state.lock().book;
            book.notes.retain(|slot, _| gone.binary_search(slot).is_err());
            book.shown.extend(held.iter().map(|(slot, _)| *slot));
        }

        for generation in
            since.0.saturating_sub(1)..current.0.saturating_sub(params.redeem_generations)
        {
            // The mint has forgotten these, so only what they left behind shows how far they went.
            let window = Transaction::MAX_ITEMS as u32;
            for start in (0..).step_by(window as usize) {
                let asked: Vec<_> = slots(Generation(generation), start..start + window).collect();
                if !self.trace(&asked).await? {
                    break;
                }
            }
        }
        self.state.lock().book.behind = Lag::None;
        self.state.lock().catch_up_to(current);
        self.chores.notify_one();
        self.save().await
    }

    /// The generations in which notes that are still good can have been bought since `since`.
    fn redeemable(&self, since: Generation, now: Generation) -> impl Iterator<Item = Generation> {
        let oldest = now.0.saturating_sub(self.uplink.network().params().redeem_generations);
        (since.min(now).0.saturating_sub(1).max(oldest)..=now.0).map(Generation)
    }

    async fn scan(&self, generation: Generation) -> Result<(), WalletError> {
        loop {
            let cursor = self.state.lock().book.cursor(generation);
            let asked: Vec<_> = slots(generation, cursor..cursor + GAP).collect();
            if !self.find_notes(&asked).await? {
                return Ok(());
            }
        }
    }

    /// Adopts the channels and change that these keys own, and says whether there were any.
    async fn trace(&self, slots: &[Slot]) -> Result<bool, WalletError> {
        if slots.is_empty() {
            return Ok(false);
        }
        let keys: Vec<_> = slots.iter().map(|slot| self.key_of(*slot).public()).collect();
        // In this order, a channel that closes between the two reads is seen by both.
        let channels = self.uplink.channels(keys.iter().map(|&key| key.into()).collect()).await?;
        let accounts = Query::Accounts(keys.iter().map(|&key| key.into()).collect());
        let Fact::Accounts(accounts) = self.ask(accounts).await? else {
            return Err(CallError::Forged.into());
        };
        let found = slots.iter().zip(&channels).filter(|(_, channel)| channel.is_some());
        let found: Vec<_> = found.map(|(slot, _)| *slot).collect();
        for found in found.chunks(withdraw::CHORES_AT_ONCE) {
            // Each is read again alone, since its proof will be shown to its relay.
            try_join_all(found.iter().map(|slot| self.read_channel(*slot))).await?;
        }
        let mut any = !found.is_empty();
        let book = &mut self.state.lock().book;
        for (slot, account) in slots.iter().zip(accounts) {
            if account.balance > Amount::ZERO {
                book.purses.entry(*slot).or_insert((Amount::ZERO, Change::Notes)).0 =
                    account.balance;
                any = true;
            }
        }
        Ok(any)
    }

    /// Brings one channel up to date.
    pub(super) async fn read_channel(&self, slot: Slot) -> Result<(), WalletError> {
        let id = self.key_of(slot).id();
        let answer = self.uplink.submit(Transaction::query(Query::Channels(vec![id]))).await?;
        let book = &mut self.state.lock().book;
        match answer.fact.channel(id) {
            Some(channel) => book.update(slot, channel, &answer.proof),
            None => book.close(id),
        }
        self.save_later();
        Ok(())
    }

    async fn ask(&self, query: Query) -> Result<Fact, CallError> {
        Ok(self.uplink.submit(Transaction::query(query)).await?.fact)
    }
}

fn slots(generation: Generation, indices: Range<u32>) -> impl Iterator<Item = Slot> {
    indices.map(move |index| Slot { generation, index })
}
