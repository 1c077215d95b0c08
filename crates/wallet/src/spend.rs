//! Spending notes: set them aside, write that down, and repeat the spend until the ledger answers.

use tollgate_protocol::{Amount, Denomination, Purpose, Refusal, Spend, Transaction, TxResult};
use tollgate_uplink::{Answer, CallError};

use super::book::{Intent, Payer, Slot};
use super::{Change, ChannelSize, Claim, Core, State, WalletError, stock};

/// How often a step is tried again after the ledger has shown the wallet to be out of date.
pub(super) const ATTEMPTS: usize = 6;

impl Core {
    /// Buys something with notes of this size, and returns the slot that names it.
    pub(super) async fn spend(
        &self,
        size: ChannelSize,
        purpose: Purpose,
    ) -> Result<Slot, WalletError> {
        for _ in 0..ATTEMPTS {
            match self.try_spend(size, purpose).await {
                Ok(Some(slot)) => return Ok(slot),
                Ok(None) => {}
                Err(WalletError::Ledger(CallError::Refused(refusal)))
                    if shows_old_book(refusal) =>
                {
                    self.catch_up().await?;
                }
                Err(error) => return Err(error),
            }
        }
        Err(WalletError::Contested)
    }

    /// Returns `None` if another call took the notes that were obtained for this one.
    async fn try_spend(
        &self,
        size: ChannelSize,
        purpose: Purpose,
    ) -> Result<Option<Slot>, WalletError> {
        let mut ready = self.set_aside(size, purpose);
        if ready.is_none() {
            let _turn = self.account.lock().await;
            self.obtain(size).await?;
            ready = self.set_aside(size, purpose);
        }
        let Some((_claim, intent)) = ready else { return Ok(None) };
        self.chores.notify_one();
        self.conclude(&intent).await?;
        Ok(Some(intent.first()))
    }

    /// Trades notes for new ones, through a one-time account that nothing links to the wallet's.
    /// `needed` is a size that the new ones must be able to make up.
    pub(super) async fn exchange(
        &self,
        choose: impl FnOnce(&State) -> Vec<Slot>,
        needed: Option<ChannelSize>,
    ) -> Result<(), WalletError> {
        let _turn = self.sweep.lock().await;
        match self.deposit(choose, Change::Notes).await? {
            Some(purse) => self.empty_purse(purse.slots[0], needed).await,
            None => Ok(()),
        }
    }

    /// Exchanges the notes that have been shown, or that grew too old while the wallet was shut.
    pub(super) async fn exchange_unusable(&self) -> Result<(), WalletError> {
        while !self.state.lock().unusable().is_empty() {
            self.exchange(State::unusable, None).await?;
        }
        Ok(())
    }

    /// Pays notes into the wallet's account, or into the account of the first one's key, on their way
    /// to being new notes. It returns `None` if none is chosen.
    pub(super) async fn deposit(
        &self,
        choose: impl FnOnce(&State) -> Vec<Slot>,
        destination: Change,
    ) -> Result<Option<Claim<'_>>, WalletError> {
        let (claim, intent) = {
            let mut state = self.state.lock();
            let slots = choose(&state);
            let Some(&first) = slots.first() else { return Ok(None) };
            let account = match destination {
                Change::Notes => self.key_of(first).id(),
                Change::Account => self.key.id(),
            };
            let intent = state.book.intend(&slots, Purpose::Deposit(account));
            (self.claim(&mut state, vec![first]), intent)
        };
        self.conclude(&intent).await?;
        Ok(Some(claim))
    }

    /// Takes up every spend that was begun and that no call is waiting for. It claims none, so a
    /// caller that tries again joins in, and does not set more notes aside.
    pub(super) async fn conclude_abandoned(&self) -> Result<(), WalletError> {
        let abandoned: Vec<_> = {
            let state = self.state.lock();
            let idle = state.book.intents.values().filter(|it| !state.busy.contains(&it.first()));
            idle.cloned().collect()
        };
        for intent in abandoned {
            match self.conclude(&intent).await {
                Ok(()) | Err(WalletError::Ledger(CallError::Refused(_))) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn set_aside(&self, size: ChannelSize, purpose: Purpose) -> Option<(Claim<'_>, Intent)> {
        let mut state = self.state.lock();
        let same = |it: &&Intent| {
            it.purpose == purpose && it.value() == size.value() && !state.busy.contains(&it.first())
        };
        let intent = match state.book.intents.values().find(same) {
            Some(intent) => intent.clone(),
            None => {
                let slots = stock::pick(&state.held(), size)?;
                state.book.intend(&slots, purpose)
            }
        };
        Some((self.claim(&mut state, vec![intent.first()]), intent))
    }

    async fn conclude(&self, intent: &Intent) -> Result<(), WalletError> {
        self.save().await?;
        let notes: Vec<_> =
            intent.notes.iter().map(|(at, note)| (*note, self.note_key(*at))).collect();
        let spend = Spend::new(self.uplink.network().id(), &notes, intent.purpose);
        let is_home = intent.purpose == Purpose::Deposit(self.key.id());
        let uplink = if is_home { &self.bank } else { &self.uplink };
        let outcome = uplink.submit(Transaction::Spend(spend)).await;
        self.take_outcome(intent, &outcome);
        let answer = outcome?;
        if is_home {
            self.note_account(self.key.id(), &answer)?;
        }
        // A spare channel is for when the ledger is away, so its proof must not depend on asking
        // again. If this fails the intent is still on disk, and nothing is lost.
        self.save().await.ok();
        Ok(())
    }

    fn take_outcome(&self, intent: &Intent, outcome: &Result<Answer, CallError>) {
        let first = intent.first();
        let book = &mut self.state.lock().book;
        if book.intents.get(&first) != Some(intent) {
            return;
        }
        let answer = match outcome {
            Ok(answer) => answer,
            Err(CallError::Refused(refusal)) => {
                book.retract(first);
                book.behind |= shows_old_book(*refusal);
                return;
            }
            Err(_) => return,
        };
        book.intents.remove(&first);
        match (&answer.result, answer.result.channel(intent.notes[0].1.purchase_key().into())) {
            (_, Some(channel)) => book.update(first, channel, &answer.proof),
            (TxResult::Pass { .. }, _) => drop(book.passes.insert(first, answer.proof.clone())),
            (TxResult::Accounts(accounts), _)
                if intent.purpose != Purpose::Deposit(self.key.id()) =>
            {
                book.purses.insert(first, (intent.value(), Change::Notes));
                book.set_purse(first, accounts.iter().map(|account| account.balance).sum());
            }
            _ => {}
        }
    }

    /// Gets notes for one size from wherever the wallet has money.
    ///
    /// What has left the account already is used first, if it is enough. Otherwise every restart or
    /// renewal would draw on the account for notes that the wallet has in another form.
    async fn obtain(&self, size: ChannelSize) -> Result<(), WalletError> {
        const OWN: [Source; 3] = [Source::Unusable, Source::Change, Source::Large];
        let enough = || stock::pick(&self.state.lock().held(), size).is_some();
        let mut sources = vec![Source::Paid];
        if self.state.lock().withdrawn() >= size.value() {
            sources.extend(OWN);
        }
        sources.extend([Source::Account, Source::Forgotten]);
        sources.extend(OWN);
        for source in sources {
            if enough() {
                return Ok(());
            }
            match source {
                Source::Paid => self.collect_blanks().await?,
                Source::Account => {
                    self.empty_gifts().await?;
                    self.withdraw(Payer::Account, self.recent_reading(), |state, budget| {
                        stock::cover(&state.held(), &state.wanted(), size, budget)
                    })
                    .await?;
                }
                Source::Forgotten => self.catch_up().await?,
                Source::Unusable => self.exchange_unusable().await?,
                Source::Change => self.empty_purses().await?,
                Source::Large => self.exchange(|state| breakable(state, size), Some(size)).await?,
            }
        }
        if enough() {
            return Ok(());
        }
        let available: Amount = self.state.lock().book.balance().free();
        Err(WalletError::Empty { needed: size.value(), available })
    }
}

/// Such a refusal may even be of a spend that went through, so long ago that the ledger forgot it.
fn shows_old_book(refusal: Refusal) -> bool {
    matches!(refusal, Refusal::SpentNote | Refusal::ExpiredNote)
}

enum Source {
    Paid,
    Account,
    Forgotten,
    Unusable,
    Change,
    Large,
}

/// The notes whose exchange would make up a size: one that is too large, or else many too small.
fn breakable(state: &State, size: ChannelSize) -> Vec<Slot> {
    let mut held = state.held();
    held.sort_by_key(|&(slot, denomination)| (denomination, slot));
    if let Some((slot, _)) = held.iter().find(|(_, it)| it.value() > size.value()) {
        return vec![*slot];
    }
    let worth: Amount = held.iter().map(|(_, it)| Denomination::value(*it)).sum();
    let count = if worth >= size.value() { Spend::MAX_NOTES } else { 0 };
    held.into_iter().take(count).map(|(slot, _)| slot).collect()
}
