//! Spending notes: set them aside, write that down, and repeat the spend until the ledger answers.

use tollgate_protocol::{
    AccountId, Amount, Denomination, Purpose, Refusal, Spend, Transaction, TxResult,
};
use tollgate_uplink::{Answer, CallError};

use crate::error::WalletError;
use crate::record::{ChangeTo, Intent, KeySlot, Parity, PayingAccount};
use crate::size::ChannelSize;
use crate::state::{Core, Reading, Reservation, State};
use crate::stock;

/// How often a step is tried again after the ledger has shown the wallet to be out of date.
pub(crate) const ATTEMPTS: usize = 6;

impl Core {
    /// Buys something with notes of this size, and returns the notes that paid, the first of which has any
    /// `parity` that is asked for.
    pub(crate) async fn spend(
        &self,
        size: ChannelSize,
        purpose: Purpose,
        parity: Option<Parity>,
    ) -> Result<Intent, WalletError> {
        for _ in 0..ATTEMPTS {
            match self.try_spend(size, purpose, parity).await {
                Ok(Some(intent)) => return Ok(intent),
                Ok(None) => {}
                Err(WalletError::Ledger(CallError::Refused(refusal)))
                    if shows_stale_record(refusal) =>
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
        parity: Option<Parity>,
    ) -> Result<Option<Intent>, WalletError> {
        let mut ready = self.set_aside(size, purpose, parity);
        if ready.is_none() {
            let _guard = self.account_lock.lock().await;
            self.obtain(size).await?;
            ready = self.set_aside(size, purpose, parity);
        }
        let Some((_reservation, intent)) = ready else {
            if let Some(parity) = parity {
                // New notes are of each parity in turn.
                self.exchange(|state| unfit_lead(state, size, parity), Some(size)).await?;
            }
            return Ok(None);
        };
        self.wake_maintenance.notify_one();
        self.conclude(&intent).await?;
        Ok(Some(intent))
    }

    /// Trades notes for new ones, through a one-time account that nothing links to the wallet's.
    /// `needed` is a size that the new ones must be able to make up.
    pub(crate) async fn exchange(
        &self,
        choose: impl FnOnce(&State) -> Vec<KeySlot>,
        needed: Option<ChannelSize>,
    ) -> Result<(), WalletError> {
        let _guard = self.sweep_lock.lock().await;
        match self.deposit(choose, ChangeTo::Notes).await? {
            Some(one_time) => self.empty_one_time_account(one_time.slots[0], needed).await,
            None => Ok(()),
        }
    }

    /// Exchanges the notes that have been shown, or that grew too old while the wallet was shut.
    pub(crate) async fn exchange_unusable(&self) -> Result<(), WalletError> {
        while !self.state.lock().unusable().is_empty() {
            self.exchange(State::unusable, None).await?;
        }
        Ok(())
    }

    /// Pays notes into the wallet's account, or into the account of the first one's key, on their way
    /// to being new notes. It returns `None` if none is chosen.
    pub(crate) async fn deposit(
        &self,
        choose: impl FnOnce(&State) -> Vec<KeySlot>,
        destination: ChangeTo,
    ) -> Result<Option<Reservation<'_>>, WalletError> {
        let account = |first| match destination {
            ChangeTo::Notes => self.key_of(first).id(),
            ChangeTo::Account => self.key.id(),
        };
        self.deposit_into(choose, account).await
    }

    /// The same, into the account that follows from the first note.
    pub(crate) async fn deposit_into(
        &self,
        choose: impl FnOnce(&State) -> Vec<KeySlot>,
        account: impl FnOnce(KeySlot) -> AccountId,
    ) -> Result<Option<Reservation<'_>>, WalletError> {
        let (reservation, intent) = {
            let mut state = self.state.lock();
            let slots = choose(&state);
            let Some(&first) = slots.first() else { return Ok(None) };
            let intent = state.record.intend(&slots, Purpose::Deposit(account(first)));
            (self.reserve(&mut state, vec![first]), intent)
        };
        self.conclude(&intent).await?;
        Ok(Some(reservation))
    }

    /// Pays small notes into a closed channel's account, so that its change comes out as fewer, and
    /// returns that account as it then is.
    pub(crate) async fn round_up_change(&self, slot: KeySlot) -> Result<Reading, WalletError> {
        let account = self.key_of(slot).id();
        let purpose = Purpose::Deposit(account);
        // Otherwise the reading below might count notes that are still counted in their intent.
        let begun = self.state.lock().record.intent_for(purpose).cloned();
        if let Some(intent) = begun {
            self.conclude(&intent).await?;
        }
        let (reading, epoch) = self.read_account(account).await?;
        self.take_one_time_balance(slot, reading.balance).await?;
        let (_reservation, intent) = {
            let mut state = self.state.lock();
            let slots = stock::round_up(&state.held(), &state.wanted(), reading.balance);
            if slots.is_empty() || state.record.slot_of(account).is_none() {
                return Ok((reading, epoch));
            }
            let intent = state.record.intend(&slots, purpose);
            (self.reserve(&mut state, vec![intent.first()]), intent)
        };
        let answer = self.conclude(&intent).await?;
        Ok(self.record_account(account, &answer)?)
    }

    /// Takes up every spend that was begun and that no call is waiting for. It reserves none, so a
    /// caller that tries again joins in, and does not set more notes aside.
    pub(crate) async fn conclude_abandoned(&self) -> Result<(), WalletError> {
        let abandoned: Vec<_> = {
            let state = self.state.lock();
            let idle = state
                .record
                .intents
                .values()
                .filter(|intent| !state.busy.contains(&intent.first()));
            idle.cloned().collect()
        };
        self.conclude_all(abandoned).await
    }

    pub(crate) async fn conclude_all(&self, intents: Vec<Intent>) -> Result<(), WalletError> {
        let mut outcome = Ok(());
        for intent in intents {
            match self.conclude(&intent).await {
                Ok(_) | Err(WalletError::Ledger(CallError::Refused(_))) => {}
                Err(error) if error.is_outage() => return Err(error),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    fn set_aside(
        &self,
        size: ChannelSize,
        purpose: Purpose,
        parity: Option<Parity>,
    ) -> Option<(Reservation<'_>, Intent)> {
        let mut state = self.state.lock();
        let same = |intent: &&Intent| {
            intent.purpose == purpose
                && intent.value() == size.value()
                && parity.is_none_or(|parity| intent.first().parity() == parity)
                && !state.busy.contains(&intent.first())
        };
        let intent = match state.record.intents.values().find(same) {
            Some(intent) => intent.clone(),
            None => {
                let held = state.held();
                let mut slots = stock::pick(&held, size)?;
                if let Some(parity) = parity {
                    slots = stock::lead_with(parity, &held, slots)?;
                }
                state.record.intend(&slots, purpose)
            }
        };
        Some((self.reserve(&mut state, vec![intent.first()]), intent))
    }

    pub(crate) fn sign_spend(&self, intent: &Intent) -> Spend {
        let notes: Vec<_> =
            intent.notes.iter().map(|(at, note)| (*note, self.note_key(*at))).collect();
        Spend::new(self.uplink.network().id(), &notes, intent.purpose)
    }

    async fn conclude(&self, intent: &Intent) -> Result<Answer, WalletError> {
        self.save().await?;
        let spend = self.sign_spend(intent);
        let is_to_account = intent.purpose == Purpose::Deposit(self.key.id());
        let uplink = if is_to_account { &self.account_uplink } else { &self.uplink };
        let outcome = match self.check_before_opening(intent).await {
            Ok(()) => uplink.submit(Transaction::Spend(spend)).await,
            Err(error) => Err(error),
        };
        // The reading comes first, so that the notes are never in neither place.
        if is_to_account && let Ok(answer) = &outcome {
            self.record_account(self.key.id(), answer)?;
        }
        self.take_outcome(intent, &outcome);
        let answer = outcome?;
        // A spare channel is for when the ledger is away, so its proof must not depend on asking
        // again. If this fails the intent is still on disk, and nothing is lost.
        self.save().await.ok();
        Ok(answer)
    }

    /// Gives the refusal that the ledger would, if another copy of the wallet has taken an opening's notes.
    ///
    /// That copy showed them beside the account, and even a refused opening names its relay. The question
    /// shows only what the opening would.
    async fn check_before_opening(&self, intent: &Intent) -> Result<(), CallError> {
        let Purpose::Channel(relay) = intent.purpose else { return Ok(()) };
        let slots: Vec<_> = intent.notes.iter().map(|(slot, _)| *slot).collect();
        let are_fresh = slots.iter().all(|slot| self.state.lock().is_fresh(slot));
        if are_fresh || self.spent_among(&slots).await?.is_empty() {
            return Ok(());
        }
        // This very opening may have spent them, and lost its answer.
        let channel = self.uplink.channels(vec![self.channel_id(intent.first())]).await?.pop();
        match channel.flatten() {
            Some(channel) if channel.terms.relay == relay => Ok(()),
            _ => Err(Refusal::SpentNote.into()),
        }
    }

    fn take_outcome(&self, intent: &Intent, outcome: &Result<Answer, CallError>) {
        let first = intent.first();
        let record = &mut self.state.lock().record;
        if record.intents.get(&first) != Some(intent) {
            return;
        }
        let answer = match outcome {
            Ok(answer) => answer,
            Err(CallError::Refused(refusal)) => {
                record.retract(first);
                record.behind |= shows_stale_record(*refusal);
                return;
            }
            Err(_) => return,
        };
        record.intents.remove(&first);
        if intent.purpose == Purpose::Pass {
            if let TxResult::Pass(_) = answer.result {
                record.passes.insert(first, answer.proof.clone());
            }
            let change = intent.value().saturating_sub(self.uplink.network().params().pass_fee);
            let change = Denomination::split(change).map(Denomination::value).sum();
            if change > Amount::ZERO {
                record.one_time_accounts.insert(first, (change, ChangeTo::Notes));
            }
            return;
        }
        match (&answer.result, answer.result.channel(intent.notes[0].1.purchase_key().into())) {
            (_, Some(channel)) => record.update(first, channel, &answer.proof),
            (TxResult::Accounts(accounts), _)
                if intent.purpose != Purpose::Deposit(self.key.id()) =>
            {
                let payee = intent.payee().filter(|account| *account != self.key_of(first).id());
                let generations = record.cursors.keys().rev().map(|(generation, _)| *generation);
                let payee = payee.and_then(|account| {
                    record.slot_of(account).or_else(|| self.marker_of(account, generations))
                });
                let payee = payee.unwrap_or(first);
                record.one_time_accounts.insert(payee, (intent.value(), ChangeTo::Notes));
                record.set_one_time_balance(
                    payee,
                    accounts.iter().map(|account| account.balance).sum(),
                );
            }
            _ => {}
        }
    }

    /// Gets notes for one size from wherever the wallet has money.
    ///
    /// What has left the account already is used first, if it is enough. Otherwise every restart or
    /// renewal would draw on the account for notes that the wallet has in another form.
    pub(crate) async fn obtain(&self, size: ChannelSize) -> Result<(), WalletError> {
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
                Source::Paid => self.collect_pending().await?,
                Source::Account => {
                    self.withdraw(
                        PayingAccount::Account,
                        self.recent_reading(),
                        |state, budget| stock::cover(&state.held(), &state.wanted(), size, budget),
                    )
                    .await?;
                }
                Source::Forgotten => self.catch_up().await?,
                Source::Unusable => self.exchange_unusable().await?,
                Source::Change => self.empty_one_time_accounts().await?,
                Source::Large => self.exchange(|state| breakable(state, size), Some(size)).await?,
            }
        }
        if enough() {
            return Ok(());
        }
        let available: Amount = self.state.lock().record.balance().free();
        Err(WalletError::Empty { needed: size.value(), available })
    }
}

/// Such a refusal may even be of a spend that went through, so long ago that the ledger forgot it.
fn shows_stale_record(refusal: Refusal) -> bool {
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

/// The note that would come first in a spend of this size, if none of this parity can take its place.
fn unfit_lead(state: &State, size: ChannelSize, parity: Parity) -> Vec<KeySlot> {
    let held = state.held();
    let unfit = stock::pick(&held, size)
        .filter(|chosen| stock::lead_with(parity, &held, chosen.clone()).is_none());
    unfit.into_iter().flatten().take(1).collect()
}

/// The notes whose exchange would make up a size: one that is too large, or else many too small.
fn breakable(state: &State, size: ChannelSize) -> Vec<KeySlot> {
    let mut held = state.held();
    held.sort_by_key(|&(slot, denomination)| (denomination, slot));
    if let Some((slot, _)) = held.iter().find(|(_, note)| note.value() > size.value()) {
        return vec![*slot];
    }
    let worth: Amount = held.iter().map(|(_, note)| note.value()).sum();
    let count = if worth >= size.value() { Spend::MAX_NOTES } else { 0 };
    held.into_iter().take(count).map(|(slot, _)| slot).collect()
}
