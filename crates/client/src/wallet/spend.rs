//! Spending notes: set them aside, write that down, and repeat the spend until the ledger answers.

use tollgate_protocol::{Amount, Denomination, Fact, Purpose, Refusal, Spend, Transaction};
use tollgate_uplink::{Answer, CallError};

use super::book::{Intent, Slot};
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
            let (claim, intent) = match self.set_aside(size, purpose) {
                Some(ready) => ready,
                None => {
                    let _turn = self.account.lock().await;
                    self.obtain(size).await?;
                    let Some(ready) = self.set_aside(size, purpose) else { continue };
                    ready
                }
            };
            self.chores.notify_one();
            match self.conclude(&intent).await {
                Err(WalletError::Ledger(CallError::Refused(refusal)))
                    if shows_old_book(refusal) =>
                {
                    drop(claim);
                    self.catch_up().await?;
                }
                outcome => return outcome.map(|()| intent.first()),
            }
        }
        Err(WalletError::Contested)
    }

    /// Trades notes for new ones, through a one-time account that nothing links to the wallet's.
    /// `needed` is a size that the new ones must be able to make up.
    pub(super) async fn exchange(
        &self,
        choose: impl FnOnce(&State) -> Vec<Slot>,
        needed: Option<ChannelSize>,
    ) -> Result<(), WalletError> {
        let _turn = self.sweep.lock().await;
        match self.deposit(choose).await? {
            Some(purse) => self.empty_purse(purse.slots[0], needed).await,
            None => Ok(()),
        }
    }

    /// Exchanges the notes that grew too old to buy anything while the wallet was shut.
    pub(super) async fn exchange_lapsed(&self) -> Result<(), WalletError> {
        while !self.state.lock().lapsed().is_empty() {
            self.exchange(State::lapsed, None).await?;
        }
        Ok(())
    }

    /// Puts notes into the account of the first one's key, unless none is chosen.
    pub(super) async fn deposit(
        &self,
        choose: impl FnOnce(&State) -> Vec<Slot>,
    ) -> Result<Option<Claim<'_>>, WalletError> {
        let (claim, intent) = {
            let mut state = self.state.lock();
            let slots = choose(&state);
            let Some(&first) = slots.first() else { return Ok(None) };
            let intent = state.book.intend(&slots, Purpose::Deposit(self.key_of(first).id()));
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
        self.take_outcome(intent, self.uplink.submit(Transaction::Spend(spend)).await)?;
        // A spare channel is for when the ledger is away, so its proof must not depend on asking
        // again. If this fails the intent is still on disk, and nothing is lost.
        self.save().await.ok();
        Ok(())
    }

    fn take_outcome(
        &self,
        intent: &Intent,
        outcome: Result<Answer, CallError>,
    ) -> Result<(), CallError> {
        let (first, book) = (intent.first(), &mut self.state.lock().book);
        if book.intents.get(&first) != Some(intent) {
            return outcome.map(drop);
        }
        let answer = outcome.inspect_err(|error| {
            if let CallError::Refused(refusal) = error {
                book.retract(first);
                if shows_old_book(*refusal) {
                    book.fall_behind();
                }
            }
        })?;
        match (&answer.fact, answer.fact.channel(intent.notes[0].1.purchase_key().into())) {
            (_, Some(channel)) => book.update(first, channel, &answer.proof),
            (Fact::Pass { .. }, _) => drop(book.passes.insert(first, answer.proof)),
            _ => drop(book.purses.insert(first, (intent.value(), Change::Notes))),
        }
        book.intents.remove(&first);
        Ok(())
    }

    /// Gets notes for one size from wherever the wallet has money, trying the quickest place first.
    async fn obtain(&self, size: ChannelSize) -> Result<(), WalletError> {
        let enough = || stock::pick(&self.state.lock().held(), size).is_some();
        for source in [
            Source::Paid,
            Source::Account,
            Source::Forgotten,
            Source::Lapsed,
            Source::Change,
            Source::Large,
        ] {
            if enough() {
                return Ok(());
            }
            match source {
                Source::Paid => self.collect_blanks().await?,
                Source::Account => {
                    self.empty_gifts().await?;
                    self.withdraw(&self.key, self.recent_reading(), |state, budget| {
                        stock::cover(&state.held(), &state.wanted(), size, budget)
                    })
                    .await?;
                }
                Source::Forgotten => self.catch_up().await?,
                Source::Lapsed => self.exchange_lapsed().await?,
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
    Lapsed,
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
