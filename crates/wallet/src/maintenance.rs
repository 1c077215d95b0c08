//! The wallet's background task. Nothing that it does is urgent, so it does each thing at a random
//! moment, which keeps one act from being linked to another by its time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_protocol::{Amount, ChannelId, Epoch, Generation, Spend};

use crate::error::WalletError;
use crate::record::{Balance, ChangeTo, ChannelStage, KeySlot, MAX_NOTES, PayingAccount};
use crate::state::{Core, State};
use crate::{stock, withdraw};

/// The longest that a signed total stays off the disk. Relays and the ledger have it meanwhile.
const SAVE_EVERY: Duration = Duration::from_secs(20);
/// The pause after a failure, and between rounds when there is always more to do.
const RETRY: Duration = Duration::from_secs(4);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
/// The least time between reads of the account that nothing is waiting for.
const REVIEW_PAUSE: Duration = Duration::from_secs(10);
/// For how many epochs the wallet goes by its own clock before it asks the ledger.
const EPOCHS_UNASKED: u32 = 6;

pub(crate) async fn run(core: Arc<Core>) {
    let epoch = Duration::from_millis(core.uplink.network().params().epoch_ms);
    let epoch = epoch / core.load_test.users.get();
    let mut maintenance = Maintenance {
        core: &core,
        epoch,
        checks: BTreeMap::new(),
        unread: BTreeSet::new(),
        restock: None,
        renew: None,
        return_surplus: None,
        reviewed: Instant::now(),
        review: Instant::now() + EPOCHS_UNASKED * epoch,
    };
    // While the wallet was shut, totals may have risen on another device, and channels closed.
    for channel in core.state.lock().record.channels.values() {
        if !matches!(channel.stage, ChannelStage::Closed) {
            let check =
                Check { due: Instant::now() + within(RETRY), pause: maintenance.first_pause() };
            maintenance.checks.insert(channel.terms.id, check);
            maintenance.unread.insert(channel.terms.id);
        }
    }
    let jobs = async {
        loop {
            match maintenance.round().await {
                Ok(()) => {
                    sleep(PAUSE_BETWEEN_ROUNDS).await;
                    let _ =
                        timeout_at(maintenance.next_due(), core.wake_maintenance.notified()).await;
                }
                Err(error) => {
                    tracing::debug!("the wallet's maintenance will be tried again: {error}");
                    sleep(RETRY / 4 + within(RETRY)).await;
                }
            }
        }
    };
    let saving = async {
        loop {
            sleep(SAVE_EVERY / 2 + within(SAVE_EVERY / 2)).await;
            if core.store.has_unsaved_changes()
                && let Err(error) = core.save().await
            {
                tracing::warn!("the wallet cannot be saved, and so cannot open channels: {error}");
            }
            core.save_outbox().await.ok();
        }
    };
    tokio::join!(jobs, saving);
}

struct Maintenance<'a> {
    core: &'a Core,
    epoch: Duration,
    checks: BTreeMap<ChannelId, Check>,
    /// The channels from before the start that have not been asked about since.
    unread: BTreeSet<ChannelId>,
    restock: Option<Instant>,
    renew: Option<Instant>,
    return_surplus: Option<Instant>,
    review: Instant,
    reviewed: Instant,
}

/// When to next ask about a channel, and how long to wait after that.
struct Check {
    due: Instant,
    pause: Duration,
}

impl Maintenance<'_> {
    /// Does what is due, and saves the record if money has moved, since `wallet balance` reads it.
    async fn round(&mut self) -> Result<(), WalletError> {
        let core = self.core;
        // What is in channels moves with every receipt, and is saved at its own pace.
        let balance = || Balance { channels: Amount::ZERO, ..core.state.lock().record.balance() };
        let is_checked = || core.state.lock().is_checked;
        let before = (balance(), is_checked());
        let outcome = self.run_jobs().await;
        if (balance(), is_checked()) != before {
            core.save().await?;
        }
        outcome
    }

    /// Only an outage ends a round early. Any other trouble with one gift, note or account waits for its end.
    async fn run_jobs(&mut self) -> Result<(), WalletError> {
        let core = self.core;
        let mut trouble = Ok(());
        let payments = core.state.lock().unread_payments;
        if payments > 0 {
            core.read_account(core.key.id()).await?;
            core.state.lock().unread_payments -= payments;
        }
        carry_on(&mut trouble, core.conclude_abandoned().await)?;
        carry_on(&mut trouble, core.collect_pending().await)?;
        carry_on(&mut trouble, core.catch_up().await)?;
        if core.account_may_have_changed.load(SeqCst) {
            self.review = self.review.min(self.reviewed + REVIEW_PAUSE);
        }
        if self.review <= Instant::now() {
            core.account_may_have_changed.store(false, SeqCst);
            core.read_account(core.key.id()).await?;
            self.reviewed = Instant::now();
            self.review = Instant::now() + EPOCHS_UNASKED * self.epoch;
            carry_on(&mut trouble, core.read_traced_channels().await)?;
            // A payment that is in doubt says nothing about the notes, so it is no trouble.
            carry_on(&mut Ok(()), core.settle().await)?;
        }
        if !core.state.lock().outbox.abandoned_signers().is_empty() {
            self.review = self.review.min(self.reviewed + REVIEW_PAUSE);
        }
        let Some(epoch) = core.uplink.latest().map(|checkpoint| checkpoint.epoch) else {
            return trouble;
        };
        let params = core.uplink.network().params();
        let current = params.generation(epoch);
        core.state.lock().enter(current);
        core.state.lock().record.expire(epoch, params);
        // Before restocking, or the account would be drawn on for notes that the wallet has.
        carry_on(&mut trouble, core.exchange_unusable().await)?;
        carry_on(&mut trouble, self.check_channels().await)?;
        // A rise of the account may be change that another device has moved there.
        let rises = core.state.lock().rises;
        if rises > 0 {
            let shared = core.state.lock().shared_channels();
            let reads = stream::iter(shared).map(|slot| core.read_channel(slot));
            reads.buffer_unordered(withdraw::CONCURRENT_JOBS).try_collect::<()>().await?;
        }
        carry_on(&mut trouble, core.empty_one_time_accounts().await)?;
        if trouble.is_ok() {
            core.state.lock().rises -= rises;
        }
        // An empty one-time account may have shown that the record is behind.
        carry_on(&mut trouble, core.catch_up().await)?;
        carry_on(&mut trouble, core.exchange_unusable().await)?;
        if trouble.is_ok() && self.unread.is_empty() {
            // A call that runs beside this one may have left some in doubt.
            let State { record, busy, is_checked, .. } = &mut *core.state.lock();
            *is_checked |= record.notes.keys().all(|slot| !record.shown.contains(slot))
                && record.intents.keys().all(|slot| busy.contains(slot));
        }
        carry_on(&mut trouble, core.finish_gifts().await)?;
        carry_on(&mut trouble, core.place_markers().await)?;
        carry_on(&mut trouble, self.restock().await)?;
        carry_on(&mut trouble, self.return_surplus().await)?;
        carry_on(&mut trouble, self.renew(epoch, current).await)?;
        trouble
    }

    async fn restock(&mut self) -> Result<(), WalletError> {
        let core = self.core;
        let plan = |state: &State, budget| stock::restock(&state.held(), &state.wanted(), budget);
        let wanted = || {
            let state = core.state.lock();
            !plan(&state, state.record.account).is_empty()
        };
        if !wanted() {
            self.restock = None;
            return Ok(());
        }
        // With nothing in hand, waiting would only push the withdrawal up against the next opening.
        let bare = core.state.lock().record.notes.is_empty();
        let due = *self.restock.get_or_insert_with(|| Instant::now() + within(self.epoch / 4));
        if bare || due <= Instant::now() {
            let _guard = core.account_lock.lock().await;
            core.withdraw(PayingAccount::Account, core.recent_reading(), plan).await?;
            // A large stock is bought at twice the pace at which it is expected to go. Probers all want
            // theirs at the same moment, and would otherwise fill the mint for half a minute.
            let expected: usize = core.state.lock().wanted().values().sum();
            let pause = self.epoch.mul_f32(MAX_NOTES as f32 / expected.max(4 * MAX_NOTES) as f32);
            self.restock = wanted().then(|| Instant::now() + within(pause));
        }
        Ok(())
    }

    /// Pays surplus notes back into the account. They come from large channels' change, so this waits
    /// up to a quarter of a channel's life, which keeps the two from being linked by time.
    async fn return_surplus(&mut self) -> Result<(), WalletError> {
        let surplus = |state: &State| stock::surplus(&state.held(), &state.wanted());
        let channel_epochs = self.core.uplink.network().params().channel_epochs;
        let longest_wait = self.epoch.mul_f64(channel_epochs as f64 / 4.0);
        if self.return_surplus.take_if(|due| *due <= Instant::now()).is_some() {
            self.core.deposit(surplus, ChangeTo::Account).await?;
        }
        if surplus(&self.core.state.lock()).is_empty() {
            self.return_surplus = None;
        } else {
            self.return_surplus.get_or_insert_with(|| Instant::now() + within(longest_wait));
        }
        Ok(())
    }

    /// Asks about each channel alone, since one question about two would link them.
    async fn check_channels(&mut self) -> Result<(), WalletError> {
        let now = Instant::now();
        let first_pause = self.first_pause();
        let mut due = Vec::new();
        self.unread.retain(|id| self.core.state.lock().record.channels.contains_key(id));
        for channel in self.core.state.lock().record.channels.values() {
            let id = channel.terms.id;
            if matches!(channel.stage, ChannelStage::Returning(_)) {
                let check =
                    Check { due: now + first_pause + within(first_pause), pause: first_pause };
                self.checks.entry(id).or_insert(check);
            }
            if self.checks.get(&id).is_some_and(|check| check.due <= now) {
                due.push((id, channel.slot));
            }
        }
        let core = self.core;
        let read =
            |(id, slot): (ChannelId, KeySlot)| async move { (id, core.read_channel(slot).await) };
        let mut reads = stream::iter(due).map(read).buffer_unordered(withdraw::CONCURRENT_JOBS);
        while let Some((id, read)) = reads.next().await {
            read?;
            self.unread.remove(&id);
            let stage =
                core.state.lock().record.channels.get(&id).map(|channel| channel.stage.clone());
            if let (Some(Check { pause, .. }), Some(ChannelStage::Returning(_))) =
                (self.checks.remove(&id), stage)
            {
                let pause = (pause * 2).min(EPOCHS_UNASKED * self.epoch);
                self.checks.insert(id, Check { due: now + pause + within(pause), pause });
            }
        }
        Ok(())
    }

    /// Exchanges notes that are in their last generation.
    async fn renew(&mut self, epoch: Epoch, current: Generation) -> Result<(), WalletError> {
        let aging = |state: &State| -> Vec<KeySlot> {
            let aging = |slot: &&KeySlot| slot.generation < current;
            state.record.notes.keys().filter(aging).take(Spend::MAX_NOTES).copied().collect()
        };
        let any = || !aging(&self.core.state.lock()).is_empty();
        if !any() {
            self.renew = None;
            return Ok(());
        }
        // Everyone's notes age at once, so the work is spread, unless time is getting short.
        let length = self.core.uplink.network().params().generation_epochs;
        let late = 4 * (epoch.0 % length) >= length;
        let spread = if late { 1 } else { u32::try_from(length / 8).unwrap_or(u32::MAX).max(1) };
        let wait = within(self.epoch.saturating_mul(spread) / 4);
        if *self.renew.get_or_insert_with(|| Instant::now() + wait) <= Instant::now() {
            while any() {
                self.core.exchange(aging, None).await?;
            }
            self.renew = None;
        }
        Ok(())
    }

    /// About how long a relay takes to close a channel.
    fn first_pause(&self) -> Duration {
        self.epoch / 8
    }

    fn next_due(&self) -> Instant {
        let checks = self.checks.values().map(|check| check.due);
        checks
            .chain(self.restock)
            .chain(self.renew)
            .chain(self.return_surplus)
            .fold(self.review, Instant::min)
    }
}

/// Keeps a job's error for the end of the round, unless it is an outage.
fn carry_on(
    trouble: &mut Result<(), WalletError>,
    outcome: Result<(), WalletError>,
) -> Result<(), WalletError> {
    match outcome {
        Err(error) if error.is_outage() => return Err(error),
        Err(error) => *trouble = Err(error),
        Ok(()) => {}
    }
    Ok(())
}

/// A random part of a span.
pub(crate) fn within(span: Duration) -> Duration {
    span.mul_f32(tollgate_runtime::random())
}
