//! Turning balances into notes: the wallet's own account, gifts, and the change of channels.

use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AccountId, AccountState, AccountTx, Action, Amount, BlindedNote, Denomination, Epoch,
    NoteRequest, Query, Refusal, SecretKey, Signed, Transaction, TxResult,
};
use tollgate_uplink::{Answer, CallError};

use super::book::{Payer, Series, Slot, TakenGift};
use super::spend::ATTEMPTS;
use super::{Change, ChannelSize, Core, State, WalletError, stock};
use crate::Gift;

/// Withdrawals under way at one time. It bounds the gaps that recovery has to look across.
pub(super) const AT_ONCE: usize = 4;
/// The longest run of unused slots that can come before a used one: those of the withdrawals under
/// way, and the unpaid blanks that [`Book::allot`](super::book::Book::allot) passes over.
pub(super) const GAP: usize = (AT_ONCE + 1) * stock::MAX_NOTES;
/// Ledger calls that the wallet's chores keep under way at one time.
pub(super) const CHORES_AT_ONCE: usize = 16;

/// An account, and an epoch in which it was so.
pub(super) type Reading = (AccountState, Epoch);

/// The newest reading of the wallet's own account.
pub(super) struct OwnReading {
    reading: Reading,
    /// The block's height and the account's nonce, which put two readings in order.
    version: (u64, u64),
    at: Instant,
}

impl Core {
    /// Withdraws the notes that `plan` chooses for the payer's balance, and returns what is left.
    /// `guess` saves a read, and does no harm if it is wrong.
    pub(super) async fn withdraw(
        &self,
        payer: Payer,
        mut guess: Option<Reading>,
        plan: impl Fn(&State, Amount) -> Vec<Denomination>,
    ) -> Result<Amount, WalletError> {
        let key = match payer {
            Payer::Account => self.key.clone(),
            Payer::Gift(gift) => gift.key(),
            Payer::Purse(slot) => self.key_of(slot),
        };
        for _ in 0..ATTEMPTS {
            let guessed = guess.is_some();
            let (account, epoch) = match guess.take() {
                Some(guess) => guess,
                None => self.read_account(key.id()).await?,
            };
            if let Payer::Purse(slot) = payer {
                self.state.lock().book.set_purse(slot, account.balance);
            }
            let sizes = plan(&self.state.lock(), account.balance);
            if sizes.is_empty() {
                return Ok(account.balance);
            }
            match self.buy_notes(payer, &key, account.next_nonce, epoch, &sizes).await {
                Err(WalletError::Ledger(CallError::Refused(refusal))) => {
                    // Another copy of this order may have been first, or another copy of the wallet.
                    self.collect_blanks().await?;
                    if refusal == Refusal::IssuedNote {
                        self.catch_up().await?;
                    }
                }
                // Validators keep an empty account's orders out of the log. A read will settle it.
                Err(WalletError::Ledger(CallError::Unanswered(RpcError::NotAdmitted(_))))
                    if guessed => {}
                outcome => return outcome,
            }
        }
        Err(WalletError::Contested)
    }

    /// Fetches the notes of withdrawals that were cut short.
    pub(super) async fn collect_blanks(&self) -> Result<(), WalletError> {
        // An old one that was probably never paid for is not worth a question every round.
        self.collect(|state, slot| {
            !state.has_lapsed(slot) || state.book.blinded_notes[slot].paid.is_some()
        })
        .await
    }

    /// Asks the mint about some of the blanks.
    pub(super) async fn collect(
        &self,
        is_wanted: impl Fn(&State, &Slot) -> bool,
    ) -> Result<(), WalletError> {
        let slots: Vec<_> = {
            let state = self.state.lock();
            let idle = state.book.blinded_notes.keys().filter(|slot| !state.busy.contains(slot));
            idle.filter(|slot| is_wanted(&state, slot)).copied().collect()
        };
        self.find_notes(&slots).await.map(drop)
    }

    /// Takes in whichever of these notes have been paid for, and returns their slots.
    pub(super) async fn find_notes(&self, slots: &[Slot]) -> Result<Vec<Slot>, WalletError> {
        let mut found = Vec::new();
        for (series, uplink) in [(Series::Account, &self.bank), (Series::Change, &self.uplink)] {
            let slots: Vec<_> =
                slots.iter().filter(|slot| slot.series == series).copied().collect();
            for slots in slots.chunks(GAP) {
                let notes = uplink.find_notes(&self.blinded_notes(slots)).await?;
                let book = &mut self.state.lock().book;
                for (slot, note) in slots.iter().zip(notes) {
                    let Some(note) = note else { continue };
                    book.receive(*slot, note);
                    found.push(*slot);
                    self.save_later();
                }
            }
        }
        if found.iter().any(|slot| slot.series == Series::Account) {
            self.refresh_later();
        }
        Ok(found)
    }

    pub(super) async fn read_account(&self, id: AccountId) -> Result<Reading, WalletError> {
        let answer =
            self.uplink_of(id).submit(Transaction::query(Query::Accounts(vec![id]))).await?;
        Ok(self.note_account(id, &answer)?)
    }

    pub(super) async fn redeem(&self, gift: Gift) -> Result<(), WalletError> {
        let _turn = self.account.lock().await;
        if self.state.lock().book.gifts.iter().any(|taken| taken.gift == gift) {
            return Ok(());
        }
        let checkpoint = match self.uplink.latest() {
            Some(checkpoint) => checkpoint,
            None => self.uplink.tip().await?,
        };
        let before = self.state.lock().book.balance().notes;
        let untouched = AccountState { balance: gift.amount(), ..AccountState::default() };
        let plan = |state: &State, budget| stock::restock(&state.held(), &state.wanted(), budget);
        let guess = Some((untouched, checkpoint.epoch));
        let guess = guess.filter(|_| !plan(&self.state.lock(), gift.amount()).is_empty());
        let left = self.withdraw(Payer::Gift(gift), guess, plan).await?;
        if left == Amount::ZERO && self.state.lock().book.balance().notes <= before {
            return Err(WalletError::SpentGift);
        }
        self.state.lock().book.gifts.push(TakenGift { gift, left, emptied: left == Amount::ZERO });
        self.save().await?;
        self.chores.notify_one();
        Ok(())
    }

    /// Moves what is left of gifts out of their givers' reach.
    pub(super) async fn empty_gifts(&self) -> Result<(), WalletError> {
        let gifts = self.state.lock().book.gifts.clone();
        for TakenGift { gift, .. } in gifts.into_iter().filter(|taken| !taken.emptied) {
            self.bring_home(&gift.key()).await?;
            self.read_account(self.key.id()).await?;
            let book = &mut self.state.lock().book;
            for taken in book.gifts.iter_mut().filter(|taken| taken.gift == gift) {
                *taken = TakenGift { gift, left: Amount::ZERO, emptied: true };
            }
            self.save_later();
        }
        Ok(())
    }

    pub(super) async fn empty_purses(&self) -> Result<(), WalletError> {
        let _turn = self.sweep.lock().await;
        let claim = {
            let mut state = self.state.lock();
            let idle = state.book.purses.keys().filter(|slot| !state.busy.contains(slot));
            let idle = idle.copied().collect();
            self.claim(&mut state, idle)
        };
        let work = stream::iter(claim.slots.clone()).map(|slot| self.empty_purse(slot, None));
        work.buffer_unordered(CHORES_AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
    }

    /// Empties a one-time account. `needed` is a size that its notes should be able to make up.
    pub(super) async fn empty_purse(
        &self,
        slot: Slot,
        needed: Option<ChannelSize>,
    ) -> Result<(), WalletError> {
        let Some((_, change)) = self.state.lock().book.purses.get(&slot).copied() else {
            return Ok(());
        };
        let plan =
            |state: &State, balance| stock::refill(&state.held(), &state.wanted(), needed, balance);
        let smallest = Denomination::SMALLEST.value();
        match change {
            Change::Notes => {
                while self.withdraw(Payer::Purse(slot), None, plan).await? >= smallest {}
            }
            Change::Account => {
                self.bring_home(&self.key_of(slot)).await?;
                self.refresh_later();
            }
        }
        self.state.lock().book.purses.remove(&slot);
        self.save_later();
        Ok(())
    }

    /// Sends all of another key's balance to the wallet's account.
    async fn bring_home(&self, key: &SecretKey) -> Result<(), WalletError> {
        let (AccountState { balance, next_nonce, .. }, epoch) = self.read_account(key.id()).await?;
        if balance > Amount::ZERO {
            let action = Action::Transfer { to: self.key.id(), amount: balance };
            self.order(key, next_nonce, epoch.plus(AccountTx::LIFE_EPOCHS), action).await?;
        }
        Ok(())
    }

    async fn buy_notes(
        &self,
        payer: Payer,
        key: &SecretKey,
        nonce: u64,
        epoch: Epoch,
        sizes: &[Denomination],
    ) -> Result<Amount, WalletError> {
        let _permit = self.withdrawals.acquire().await;
        let network = self.uplink.network().id();
        let params = self.uplink.network().params();
        let generation = params.generation(epoch);
        let claim = {
            let state = &mut *self.state.lock();
            let slots = state.book.allot(generation, payer, sizes.len(), &state.busy);
            self.claim(state, slots)
        };
        let (saved, (blinded_notes, requests)) = tokio::join!(self.save(), async {
            let blinded_notes = self.blinded_notes(&claim.slots);
            let request = |(blinded_note, size): (&BlindedNote, &Denomination)| NoteRequest {
                denomination: *size,
                blinded: blinded_note.blind(network),
            };
            let requests = blinded_notes.iter().zip(sizes).map(request).collect();
            (blinded_notes, requests)
        });
        saved?;
        // A relay can pass off an old epoch as the present. The order then expires, where it would
        // otherwise have bought notes that had.
        let next_generation = Epoch((generation.0 + 1).saturating_mul(params.generation_epochs));
        let valid_through = epoch.plus(AccountTx::LIFE_EPOCHS).min(next_generation);
        let outcome = self.order(key, nonce, valid_through, Action::Withdraw(requests)).await;
        let account = {
            let book = &mut self.state.lock().book;
            for (slot, size) in claim.slots.iter().zip(sizes) {
                let Some(blinded_note) = book.blinded_notes.get_mut(slot) else { continue };
                match &outcome {
                    Ok(_) => blinded_note.paid = Some(*size),
                    Err(
                        CallError::Refused(_) | CallError::Unanswered(RpcError::NotAdmitted(_)),
                    ) => {
                        blinded_note.refused = true;
                    }
                    Err(_) => {}
                }
            }
            let account = outcome?;
            if let Payer::Purse(slot) = payer {
                book.purses.entry(slot).and_modify(|(amount, _)| *amount = account.balance);
            }
            account
        };
        let notes = self.uplink_of(key.id()).notes(&blinded_notes).await?;
        let book = &mut self.state.lock().book;
        claim.slots.iter().zip(notes).for_each(|(slot, note)| book.receive(*slot, note));
        self.save_later();
        Ok(account.balance)
    }

    async fn order(
        &self,
        key: &SecretKey,
        nonce: u64,
        valid_through: Epoch,
        action: Action,
    ) -> Result<AccountState, CallError> {
        let payee = if let Action::Transfer { to, .. } = action { to } else { key.id() };
        let order = AccountTx { nonce, valid_through, action };
        let order = Transaction::Account(Signed::new(self.uplink.network().id(), key, order));
        Ok(self.note_account(key.id(), &self.uplink_of(payee).submit(order).await?)?.0)
    }

    /// Reads an answer about one account. The book takes it if that is the wallet's own, unless it
    /// has had a later one: answers can overtake each other.
    pub(super) fn note_account(
        &self,
        id: AccountId,
        answer: &Answer,
    ) -> Result<Reading, CallError> {
        let TxResult::Accounts(accounts) = &answer.result else { return Err(CallError::Forged) };
        let account = accounts.first().ok_or(CallError::Forged)?;
        self.uplink.observe(answer.checkpoint);
        let reading = (account.clone(), answer.checkpoint.epoch);
        if id == self.key.id() {
            let mut state = self.state.lock();
            let version = (answer.checkpoint.height, account.next_nonce);
            if state.reading.as_ref().is_none_or(|last| last.version <= version) {
                state.book.set_account(account.balance);
                state.reading =
                    Some(OwnReading { reading: reading.clone(), version, at: Instant::now() });
            }
        }
        Ok(reading)
    }

    /// The wallet's own account, if it was read a moment ago.
    pub(super) fn recent_reading(&self) -> Option<Reading> {
        let state = self.state.lock();
        let recent =
            state.reading.as_ref().filter(|last| last.at.elapsed() < Duration::from_secs(1));
        recent.map(|last| last.reading.clone())
    }

    pub(super) fn blinded_notes(&self, slots: &[Slot]) -> Vec<BlindedNote> {
        slots.iter().map(|slot| BlindedNote::new(&self.note_key(*slot), slot.generation)).collect()
    }
}
