//! Turning balances into notes: the wallet's own account, and the change of channels.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AccountId, AccountState, Action, Amount, BlindedNote, Checkpoint, Denomination, Epoch, Note,
    NoteRequest, Query, Refusal, SecretKey, Transaction, TxResult,
};
use tollgate_uplink::{Answer, CallError, Uplink};

use crate::error::WalletError;
use crate::outbox::{self, Order};
use crate::record::{KeyChain, KeySlot, MAX_NOTES, PayingAccount};
use crate::size::ChannelSize;
use crate::spend::ATTEMPTS;
use crate::state::{Core, OwnReading, Reading, State};
use crate::stock;

/// Withdrawals under way at one time. It bounds the gaps that recovery has to look across.
pub(crate) const CONCURRENT_WITHDRAWALS: usize = 4;
/// As in BIP-44, the longest run of unused slots that can come before a used one: those of the withdrawals under
/// way, and the unpaid pending notes that [`WalletRecord::allot`](crate::record::Book::allot) passes over.
pub(crate) const GAP_LIMIT: usize = (CONCURRENT_WITHDRAWALS + 1) * MAX_NOTES;
/// Ledger calls that the wallet's maintenance keeps under way at one time.
pub(crate) const CONCURRENT_JOBS: usize = 16;

impl Core {
    /// Withdraws the notes that `plan` chooses for the payer's balance, and returns what is left.
    /// `guess` saves a read, and does no harm if it is wrong.
    pub(crate) async fn withdraw(
        &self,
        payer: PayingAccount,
        mut guess: Option<Reading>,
        plan: impl Fn(&State, Amount) -> Vec<Denomination>,
    ) -> Result<Amount, WalletError> {
        let key = match payer {
            PayingAccount::Account => self.key.clone(),
            PayingAccount::OneTime(slot) => self.key_of(slot),
        };
        for _ in 0..ATTEMPTS {
            let mut turn = None;
            if payer == PayingAccount::Account {
                turn = Some(self.nonce_lock.lock().await);
                guess = guess.and_then(|_| self.recent_reading());
            }
            let guessed = guess.is_some();
            let reading = match guess.take() {
                Some(guess) => guess,
                None => self.read_account(key.id()).await?,
            };
            let account = &reading.0;
            if let PayingAccount::OneTime(slot) = payer {
                self.take_one_time_balance(slot, account.balance).await?;
            }
            let sizes = plan(&self.state.lock(), account.balance);
            if sizes.is_empty() {
                return Ok(account.balance);
            }
            let bought = self.buy_notes(payer, &key, &reading, &sizes).await;
            drop(turn);
            match bought {
                Err(WalletError::Ledger(CallError::Refused(refusal))) => {
                    // Another copy of this order may have been first, or another copy of the wallet.
                    self.collect_pending().await?;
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

    /// Takes a reading of a one-time account. If credit has left it, any notes that it bought are taken in first.
    pub(crate) async fn take_one_time_balance(
        &self,
        slot: KeySlot,
        balance: Amount,
    ) -> Result<(), WalletError> {
        let ordered: Vec<_> = {
            let record = &self.state.lock().record;
            let has_paid =
                record.one_time_accounts.get(&slot).is_some_and(|(had, _)| balance < *had);
            record.ordered_by(PayingAccount::OneTime(slot)).filter(|_| has_paid).collect()
        };
        self.find_notes(&ordered).await?;
        self.state.lock().record.set_one_time_balance(slot, balance);
        Ok(())
    }

    /// Fetches the notes of withdrawals that were cut short.
    pub(crate) async fn collect_pending(&self) -> Result<(), WalletError> {
        // An old one that was probably never paid for is not worth a question every round.
        self.collect(|state, slot| {
            !state.is_stale(slot) || state.record.blinded_notes[slot].paid.is_some()
        })
        .await
    }

    /// Asks the mint about some of the pending notes.
    pub(crate) async fn collect(
        &self,
        is_wanted: impl Fn(&State, &KeySlot) -> bool,
    ) -> Result<(), WalletError> {
        let slots: Vec<_> = {
            let state = self.state.lock();
            let idle = state.record.blinded_notes.keys().filter(|slot| !state.busy.contains(slot));
            idle.filter(|slot| is_wanted(&state, slot)).copied().collect()
        };
        self.find_notes(&slots).await.map(drop)
    }

    /// Takes in whichever of these notes have been paid for, and returns their slots.
    pub(crate) async fn find_notes(&self, slots: &[KeySlot]) -> Result<Vec<KeySlot>, WalletError> {
        let mut found = Vec::new();
        for chain in KeyChain::BOTH {
            let uplink = self.uplink_for(chain);
            let slots: Vec<_> = slots.iter().filter(|slot| slot.chain == chain).copied().collect();
            for slots in slots.chunks(GAP_LIMIT) {
                let notes = self.ask_mint(uplink, slots).await?;
                let State { record, signs, busy, .. } = &mut *self.state.lock();
                for (slot, note) in slots.iter().zip(notes) {
                    let Some(note) = note else { continue };
                    let is_news = match record.blinded_notes.get(slot) {
                        Some(pending) => pending.paid.is_none(),
                        None => record.cursor(slot.generation, chain) <= *slot,
                    };
                    // Whether the account's last reading came before this note or after, only another can say.
                    if is_news && chain == KeyChain::Account {
                        *signs += 1;
                        self.wake_maintenance.notify_one();
                    }
                    // An order that is under way is about to learn whether this is its own.
                    if !(is_news && busy.contains(slot)) {
                        record.receive(*slot, note);
                    }
                    found.push(*slot);
                    self.save_later();
                }
            }
        }
        Ok(found)
    }

    /// A search goes through the log, which notes that are known to be paid for can do without.
    async fn ask_mint(
        &self,
        uplink: &Uplink,
        slots: &[KeySlot],
    ) -> Result<Vec<Option<Note>>, CallError> {
        let blinded_notes = self.blinded_notes(slots);
        let is_paid = |slot| {
            self.state.lock().record.blinded_notes.get(slot).is_some_and(|note| note.paid.is_some())
        };
        if slots.iter().all(is_paid)
            && let Some(notes) = uplink.notes_if_whole(&blinded_notes).await?
        {
            return Ok(notes.into_iter().map(Some).collect());
        }
        uplink.find_notes(&blinded_notes).await
    }

    pub(crate) async fn read_account(&self, id: AccountId) -> Result<Reading, WalletError> {
        let answer =
            self.uplink_of(id).submit(Transaction::query(Query::Accounts(vec![id]))).await?;
        Ok(self.record_account(id, &answer)?)
    }

    pub(crate) async fn empty_one_time_accounts(&self) -> Result<(), WalletError> {
        let _guard = self.sweep_lock.lock().await;
        let reservation = {
            let mut state = self.state.lock();
            let idle = state
                .record
                .one_time_accounts
                .keys()
                .filter(|slot| !state.busy.contains(slot) && !state.is_pinned(slot));
            let idle = idle.copied().collect();
            self.reserve(&mut state, idle)
        };
        let incoming: BTreeSet<_> = self.state.lock().record.incoming().collect();
        let (to_account, to_notes): (Vec<_>, Vec<_>) =
            reservation.slots.iter().copied().partition(|slot| incoming.contains(slot));
        let moved = self.move_change(to_account).await;
        let work = stream::iter(to_notes).map(|slot| self.empty_one_time_account(slot, None));
        let withdrawn = work.buffer_unordered(CONCURRENT_JOBS).collect::<Vec<_>>().await;
        withdrawn.into_iter().chain([moved]).collect()
    }

    /// Empties one-time accounts into the wallet's. Each is counted until a reading of that includes it.
    async fn move_change(&self, slots: Vec<KeySlot>) -> Result<(), WalletError> {
        if slots.is_empty() {
            return Ok(());
        }
        // Otherwise a command would add the file's change to an account that already has it.
        self.save().await?;
        let transfer = |slot: KeySlot| async move {
            let is_first_try = self.state.lock().transfers.insert(slot);
            let (moved, left) = self.empty_into_account(&self.key_of(slot)).await?;
            if is_first_try && moved == Amount::ZERO {
                self.state.lock().record.set_one_time_balance(slot, left);
            }
            Ok(slot)
        };
        let transfers = stream::iter(slots).map(transfer).buffer_unordered(CONCURRENT_JOBS);
        let outcomes: Vec<Result<_, WalletError>> = transfers.collect().await;
        if outcomes.iter().any(Result::is_ok) {
            self.read_account(self.key.id()).await?;
            let state = &mut *self.state.lock();
            for slot in outcomes.iter().flatten() {
                state.record.one_time_accounts.remove(slot);
                state.transfers.remove(slot);
            }
            self.save_later();
        }
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
    }

    /// Turns a one-time account into notes. `needed` is a size that they should be able to make up.
    pub(crate) async fn empty_one_time_account(
        &self,
        slot: KeySlot,
        needed: Option<ChannelSize>,
    ) -> Result<(), WalletError> {
        if !self.state.lock().record.one_time_accounts.contains_key(&slot) {
            return Ok(());
        }
        let plan =
            |state: &State, balance| stock::refill(&state.held(), &state.wanted(), needed, balance);
        let payer = PayingAccount::OneTime(slot);
        let mut reading = Some(self.round_up_change(slot).await?);
        while self.withdraw(payer, reading.take(), plan).await? >= Denomination::SMALLEST.value() {}
        self.state.lock().record.one_time_accounts.remove(&slot);
        self.save_later();
        Ok(())
    }

    async fn buy_notes(
        &self,
        payer: PayingAccount,
        key: &SecretKey,
        reading: &Reading,
        sizes: &[Denomination],
    ) -> Result<Amount, WalletError> {
        let _permit = self.withdrawals.acquire().await;
        if self.stop.is_cancelled() {
            return Err(WalletError::Stopped);
        }
        let network = self.uplink.network().id();
        let params = self.uplink.network().params();
        let generation = params.generation(reading.1);
        let reservation = {
            let state = &mut *self.state.lock();
            let slots = state.record.allot(generation, payer, sizes.len(), &state.busy);
            self.reserve(state, slots)
        };
        let (saved, (blinded_notes, requests)) = tokio::join!(self.save(), async {
            let blinded_notes = self.blinded_notes(&reservation.slots);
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
        let action = Action::Withdraw(requests);
        let order = outbox::sign(network, key, reading, action, Some(next_generation));
        let nonce = order.unverified().nonce;
        let first = reservation.slots[0];
        {
            let State { record, unanswered, .. } = &mut *self.state.lock();
            unanswered.retain(|slot, _| record.blinded_notes.contains_key(slot));
            unanswered.insert(first, Transaction::Account(order.clone()));
        }
        let ordered = Instant::now();
        let outcome = self.order(order).await;
        if matches!(outcome, Ok(_) | Err(CallError::Refused(_))) {
            self.state.lock().unanswered.remove(&first);
        }
        let (account, checkpoint) = outcome?;
        {
            let state = &mut *self.state.lock();
            state.bought.retain(|_, at| at.elapsed() < State::FRESH_FOR);
            for (slot, size) in reservation.slots.iter().zip(sizes) {
                let Some(blinded_note) = state.record.blinded_notes.get_mut(slot) else { continue };
                blinded_note.paid = Some(*size);
                // The ledger sells a note only once, so no other run has had this one.
                state.record.shown.remove(slot);
                state.bought.insert(*slot, ordered);
            }
            match payer {
                PayingAccount::Account => {
                    // The cost must not hide a rise.
                    if state.reading.as_ref().is_some_and(|last| last.version.1 == nonce) {
                        let cost = sizes.iter().map(|size| size.value()).sum();
                        state.record.account = state.record.account.saturating_sub(cost);
                    }
                    self.take_reading(state, &account, checkpoint, Some(nonce))
                }
                PayingAccount::OneTime(slot) => {
                    let one_time = state.record.one_time_accounts.entry(slot);
                    one_time.and_modify(|(amount, _)| *amount = account.balance);
                }
            }
        }
        let notes = self.uplink_of(key.id()).notes(&blinded_notes).await?;
        let record = &mut self.state.lock().record;
        for (slot, note) in reservation.slots.iter().zip(notes) {
            record.receive(*slot, note);
        }
        self.save_later();
        Ok(account.balance)
    }

    /// Returns the signer's account afterwards. The record is not told.
    pub(crate) async fn order(
        &self,
        order: Order,
    ) -> Result<(AccountState, Checkpoint), CallError> {
        let own = self.key.id();
        let named = match order.unverified().action {
            Action::Transfer { to, .. } if to == own => own,
            _ => order.signer(),
        };
        let answer = self.uplink_of(named).submit(Transaction::Account(order)).await?;
        Ok((self.account_in(&answer)?, answer.checkpoint))
    }

    /// Reads an answer about one account. The record takes it if that is the wallet's own.
    pub(crate) fn record_account(
        &self,
        id: AccountId,
        answer: &Answer,
    ) -> Result<Reading, CallError> {
        let account = self.account_in(answer)?;
        if id == self.key.id() {
            self.take_reading(&mut self.state.lock(), &account, answer.checkpoint, None);
        }
        Ok((account, answer.checkpoint.epoch))
    }

    fn account_in(&self, answer: &Answer) -> Result<AccountState, CallError> {
        let TxResult::Accounts(accounts) = &answer.result else { return Err(CallError::Forged) };
        self.uplink.observe(answer.checkpoint);
        accounts.first().cloned().ok_or(CallError::Forged)
    }

    /// Takes a reading of the wallet's own account, unless it has had a later one: answers can overtake each
    /// other. `answered` is the nonce of the order that it answers, of which any notes are now counted.
    pub(crate) fn take_reading(
        &self,
        state: &mut State,
        account: &AccountState,
        checkpoint: Checkpoint,
        answered: Option<u64>,
    ) {
        let version = (checkpoint.rank(), account.next_nonce, account.balance);
        if let Some(last) = &state.reading {
            if version < last.version {
                return;
            }
            let (_, nonce, balance) = last.version;
            // An emptied account is forgotten in time, and its nonce starts again.
            let was_used = account.next_nonce != nonce || account.balance < balance;
            if was_used && (answered, account.next_nonce) != (Some(nonce), nonce + 1) {
                state.signs += 1;
                self.wake_maintenance.notify_one();
            }
        }
        let is_change_out = || {
            state.record.one_time_accounts.keys().any(|slot| !state.transfers.contains(slot))
                || !state.shared_channels().is_empty()
        };
        if account.balance > state.record.account && state.reading.is_some() && is_change_out() {
            state.rises += 1;
            self.wake_maintenance.notify_one();
        }
        if account.balance != state.record.account || answered.is_some() {
            state.overtaken = state.record.incoming().collect();
        }
        state.record.account = account.balance;
        let reading = (account.clone(), checkpoint.epoch);
        state.reading = Some(OwnReading { reading, version, at: Instant::now() });
    }

    /// The wallet's own account, if it was read a moment ago.
    pub(crate) fn recent_reading(&self) -> Option<Reading> {
        let state = self.state.lock();
        let recent =
            state.reading.as_ref().filter(|last| last.at.elapsed() < Duration::from_secs(1));
        recent.map(|last| last.reading.clone())
    }

    pub(crate) fn blinded_notes(&self, slots: &[KeySlot]) -> Vec<BlindedNote> {
        slots.iter().map(|slot| BlindedNote::new(&self.note_key(*slot), slot.generation)).collect()
    }
}
