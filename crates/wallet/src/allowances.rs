//! Collecting the allowances that this account holds.
//!
//! The ledger says which there are, and what is due. A period is a [payment](crate::Payment) like any other, whose name
//! follows from the period. So a kill, a restore or a second device can neither miss one nor collect it twice. The file
//! beside the key only spares the wallet from asking, which would name its account, until something is due.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tollgate_platform::{clock, files};
use tollgate_protocol::{
    AccountId, Action, Allowance, AllowanceAction, AllowanceQuery, Amount, HeldAllowances,
    NetworkId, Period, Query, Refusal, Timestamp, Transaction, TxResult, Version,
};
use tollgate_uplink::CallError;

use crate::history::History;
use crate::store::on_disk;
use crate::{Event, Origin, Outcome, PaymentError, RequestId, Wallet, WalletError, retry};

const EXTENSION: &str = "allowances";
const FORMAT: u32 = 1;
/// The most gifts to ask about in one query.
const GIFTS_AT_ONCE: usize = Transaction::MAX_ITEMS - Allowance::MAX_HELD as usize;
/// The first pause after a round that has left something to do. It doubles up to an epoch.
const LEAST_PAUSE: Duration = Duration::from_millis(500);
/// How long a holder whose account is being read anyway, as for an open page, goes without asking about revocations.
const REVIEW_MS: u64 = 30_000;

/// An allowance of this wallet's, as the ledger last showed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldAllowance {
    /// What each period brings.
    pub amount: Amount,
    /// A period's length.
    pub every_ms: u64,
    /// Whose account pays.
    pub giver: AccountId,
    /// Whether more will come.
    pub state: AllowanceState,
    /// When the next period is due, unless it is capped or revoked.
    pub next_ms: Option<Timestamp>,
}

/// Whether an allowance goes on.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AllowanceState {
    /// It does.
    Running,
    /// A period is due, and its giver's account cannot pay it.
    Unfunded,
    /// It has paid all that its giver allows, for now.
    Capped,
    /// Its giver has ended it.
    Revoked,
}

/// What a round of collecting has come to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collected {
    /// What it has brought. A period that another copy of the key got first does not count.
    pub collected: Amount,
    /// How they stand now.
    pub allowances: Vec<HeldAllowance>,
    /// How many more are on offer, and wait until the account has room for them.
    #[serde(default)]
    pub postponed: usize,
}

/// The ledger's last answer, and after it the allowances that have been revoked since a new one last came.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct KnownAllowances {
    /// Its log and its time.
    read: Option<(NetworkId, Timestamp)>,
    held: Vec<(Allowance, AllowanceState)>,
    /// The gifts that this wallet had taken by then.
    gifts: BTreeSet<AccountId>,
    /// Those of them whose allowances it has had no room for.
    postponed: Vec<AccountId>,
}

impl KnownAllowances {
    /// A file that is missing or damaged costs one query.
    pub fn load(history: &History) -> Self {
        let saved = files::load(&history.ownership.file(EXTENSION), FORMAT).ok().flatten();
        let own = saved.filter(|(owner, _): &(AccountId, Self)| *owner == history.account);
        own.map(|(_, known)| known).unwrap_or_default()
    }

    /// When to go to the ledger, and the length of the period that calls for it.
    fn first_due(&self) -> Option<(Timestamp, Duration)> {
        let read = self.read.map(|(_, time)| time).unwrap_or_default();
        let due = |&(Allowance { next, every_ms, .. }, state): &(Allowance, AllowanceState)| {
            let time = match state {
                AllowanceState::Running | AllowanceState::Unfunded => next.due_ms,
                // Its cap may be raised, and no period should then be missed.
                AllowanceState::Capped => next.due_ms.max(read.plus_ms(every_ms / 2)),
                AllowanceState::Revoked => return None,
            };
            Some((time, Duration::from_millis(every_ms)))
        };
        self.held.iter().filter_map(due).min()
    }

    /// Has the next round ask whether this gift has an allowance on offer.
    pub fn ask_again_about(&mut self, gift: AccountId) {
        self.gifts.remove(&gift);
    }

    /// Forgets what another log than this one has said about gifts.
    fn follow(&mut self, log: NetworkId) {
        if self.read.is_some_and(|(read, _)| read != log) {
            self.read = None;
            self.gifts.clear();
            self.postponed.clear();
        }
    }
}

impl Wallet {
    /// Its allowances, without asking the ledger.
    pub fn allowances(&self) -> Vec<HeldAllowance> {
        let describe = |&(allowance, state): &(Allowance, AllowanceState)| HeldAllowance {
            amount: allowance.amount,
            every_ms: allowance.every_ms,
            giver: allowance.next.giver,
            state,
            next_ms: matches!(state, AllowanceState::Running | AllowanceState::Unfunded)
                .then_some(allowance.next.due_ms),
        };
        self.driver.allowances.lock().held.iter().map(describe).collect()
    }

    /// When an allowance next brings credit, if one is running.
    pub fn next_allowance(&self) -> Option<Timestamp> {
        let running =
            self.allowances().into_iter().filter(|it| it.state == AllowanceState::Running);
        running.filter_map(|allowance| allowance.next_ms).min()
    }

    /// Reads its allowances, accepts those of the gifts that it has taken, and collects whatever is due.
    pub async fn collect_allowances(&self) -> Result<Collected, PaymentError> {
        self.follow_ledger().await?;
        self.collect_due().await
    }

    /// Reads its allowances, and sends nothing.
    pub async fn review_allowances(&self) -> Result<(), WalletError> {
        let _turn = self.driver.allowance_lock.lock().await;
        if !self.are_allowances_in_force().await? {
            return Ok(());
        }
        let log = self.network().log();
        let (answer, time) = self.read_allowances(&[]).await?;
        let mut known = self.driver.allowances.lock().clone();
        known.follow(log);
        let unfunded = known.held.iter().filter(|(_, state)| *state == AllowanceState::Unfunded);
        let unfunded = Vec::from_iter(unfunded.map(|(allowance, _)| allowance.next));
        known.held = self.states_of(answer.held, &unfunded).await?;
        known.read = Some((log, time));
        self.keep_allowances(known).await;
        Ok(())
    }

    async fn collect_due(&self) -> Result<Collected, PaymentError> {
        let _turn = self.driver.allowance_lock.lock().await;
        if !self.are_allowances_in_force().await? {
            return Ok(Collected::default());
        }
        // If an answer tells of a restart, what this round learns about gifts must not count for the new log.
        let log = self.network().log();
        let mut gifts = self.new_gifts();
        gifts.extend(&self.driver.allowances.lock().postponed);
        let (mut answer, mut time) = self.read_allowances(&gifts).await?;
        let kept = answer.held.iter().filter(|it| !it.is_capped).count();
        let room = usize::from(Allowance::MAX_HELD).saturating_sub(kept);
        let postponed = answer.offered.split_off(room.min(answer.offered.len()));
        for &gift in &answer.offered {
            let accept = Action::Allowance(AllowanceAction::Accept(gift));
            self.payment(RequestId::random()).act(accept).await?;
        }
        let mut collected = Amount::ZERO;
        let mut unfunded = Vec::new();
        let is_due = |it: &&Allowance| !it.is_capped && it.next.due_ms <= time;
        let due = Vec::from_iter(answer.held.iter().filter(is_due));
        for allowance in &due {
            match self.collect_period(allowance).await {
                Err(PaymentError::Short(_)) => unfunded.push(allowance.next),
                arrived => collected = collected.saturating_add(arrived?),
            }
        }
        if due.len() > unfunded.len() || !answer.offered.is_empty() {
            (answer, time) = self.read_allowances(&[]).await?;
        }
        let held = self.states_of(answer.held, &unfunded).await?;
        let mut known = self.driver.allowances.lock().clone();
        known.gifts.extend(gifts);
        let count = postponed.len();
        let read = Some((log, time));
        self.keep_allowances(KnownAllowances { read, held, gifts: known.gifts, postponed }).await;
        Ok(Collected { collected, allowances: self.allowances(), postponed: count })
    }

    /// What to show, now that the ledger lists these. One that has gone from its list may have been revoked, lost in a
    /// restart, or pushed out by a new one after it had reached its cap.
    async fn states_of(
        &self,
        listed: Vec<Allowance>,
        unfunded: &[Period],
    ) -> Result<Vec<(Allowance, AllowanceState)>, WalletError> {
        let id = |it: &Allowance| (it.next.batch, it.next.place);
        let mut gone = self.driver.allowances.lock().held.clone();
        let has_new = listed.iter().any(|it| gone.iter().all(|(known, _)| id(known) != id(it)));
        let is_full = listed.len() == usize::from(Allowance::MAX_HELD);
        gone.retain(|(known, state)| match state {
            AllowanceState::Revoked if has_new => false,
            AllowanceState::Capped if has_new && is_full => false,
            _ => listed.iter().all(|it| id(it) != id(known)),
        });
        let with_state = |allowance: Allowance| match allowance {
            Allowance { is_capped: true, .. } => (allowance, AllowanceState::Capped),
            _ if unfunded.contains(&allowance.next) => (allowance, AllowanceState::Unfunded),
            _ => (allowance, AllowanceState::Running),
        };
        let mut held = Vec::from_iter(listed.into_iter().map(with_state));
        held.extend(gone.extract_if(.., |(_, state)| *state == AllowanceState::Revoked));
        let batches = Vec::from_iter(gone.iter().map(|(allowance, _)| allowance.next.batch));
        for ((allowance, _), given) in gone.into_iter().zip(self.read_given(&batches).await?) {
            let used = given.and_then(|it| it.uses.get(usize::from(allowance.next.place)).copied());
            if used.is_some_and(|used| used.is_ended) {
                held.push((allowance, AllowanceState::Revoked));
            }
        }
        Ok(held)
    }

    async fn keep_allowances(&self, known: KnownAllowances) {
        *self.driver.allowances.lock() = known.clone();
        self.driver.account_used.notify_one();
        if let Some(history) = self.driver.history.clone() {
            let saved = (history.account, known);
            let save =
                move || history.ownership.write(EXTENSION, |it| files::save(it, FORMAT, &saved));
            on_disk(save).await.ok();
        }
    }

    /// Collects each period when it falls due, however much credit is left, so that its giver learns nothing of that.
    /// Any other question waits until the account has been used anyway, unless the wallet cannot know when one is due.
    pub async fn keep_collecting(self) {
        let epoch = Duration::from_millis(self.network().params().epoch_ms);
        let used = || self.driver.account_used.notified();
        // A start is when a client's purses are busy too, and validators could link the two by their time.
        let mut is_used = self.may_lack_allowances();
        let due = self.until_due();
        if (is_used || due.is_some_and(|(wait, _)| wait.is_zero())) && !self.is_nearly_empty() {
            let longest = (epoch / 4).min(due.map_or(epoch, |(_, every)| every / 8));
            timeout(longest.mul_f32(tollgate_runtime::random_range(0.0..1.0)), used()).await.ok();
        }
        let mut pause = LEAST_PAUSE;
        loop {
            let due = self.until_due();
            if !(due.is_some_and(|(wait, _)| wait.is_zero()) || is_used && self.is_stale()) {
                pause = LEAST_PAUSE;
                is_used = match due {
                    // Tokio's clock stands still while the machine sleeps.
                    Some((wait, _)) => timeout(wait.min(epoch), used()).await.is_ok(),
                    None => (used().await, true).1,
                };
                continue;
            }
            let outcome = self.collect_due().await;
            match &outcome {
                Ok(Collected { collected: Amount::ZERO, .. }) => {}
                Ok(done) => {
                    tracing::info!("an allowance of {} has arrived", done.collected);
                    pause = LEAST_PAUSE;
                }
                Err(error) => tracing::debug!("allowances will be read again: {error}"),
            }
            is_used &= outcome.is_err();
            sleep(LEAST_PAUSE).await;
            let rest = pause.mul_f32(tollgate_runtime::random_range(0.5..1.0));
            if matches!(&outcome, Err(PaymentError::Unsent(error)) if error.is_unanswered()) {
                // An answer about the account shows that the ledger is back in reach.
                timeout(rest, used()).await.ok();
            } else if outcome.is_err() || self.until_due().is_some_and(|(wait, _)| wait.is_zero()) {
                sleep(rest).await;
            }
            pause = (2 * pause).min(due.map_or(epoch, |(_, every)| epoch.min(every / 4)));
        }
    }

    /// Whether the network runs a version that has them.
    pub(crate) async fn are_allowances_in_force(&self) -> Result<bool, WalletError> {
        let uplink = self.account_uplink();
        Ok(uplink.latest().is_some_and(|tip| tip.version >= Version::FOURTH)
            || retry(|| uplink.tip()).await?.version >= Version::FOURTH)
    }

    /// Returns what has arrived by this wallet's doing.
    async fn collect_period(&self, allowance: &Allowance) -> Result<Amount, PaymentError> {
        let &Allowance { next, amount, .. } = allowance;
        // Each refusal would add to the history, for as long as the giver stays short.
        let needed = amount.saturating_add(self.network().params().transfer_fee());
        let available = retry(|| self.account_uplink().account(next.giver)).await?.balance;
        if needed > available {
            return Err(PaymentError::Short(Refusal::InsufficientFunds { needed, available }));
        }
        let action = Action::Allowance(AllowanceAction::Collect(next));
        let request = RequestId::of_period(&next);
        self.payment(request).pay(action, Event::Allowance { amount }, Origin::KeepsId).await?;
        // It may have been signed for in an earlier round, in which it was refused.
        let outcome = self.driver.outbox.lock().get(request).map(|entry| entry.outcome);
        Ok(if outcome == Some(Outcome::Done) { amount } else { Amount::ZERO })
    }

    /// With the ledger's time.
    async fn read_allowances(
        &self,
        mut gifts: &[AccountId],
    ) -> Result<(HeldAllowances, Timestamp), WalletError> {
        let mut offered = Vec::new();
        loop {
            let (asked, rest) = gifts.split_at(gifts.len().min(GIFTS_AT_ONCE));
            let query = Query::Allowances(AllowanceQuery::Held(self.account(), asked.to_vec()));
            let ask = || self.account_uplink().submit(Transaction::query(query.clone()));
            let answer = retry(ask).await?;
            let TxResult::HeldAllowances(found) = answer.result else {
                return Err(CallError::Forged.into());
            };
            offered.extend(found.offered);
            if rest.is_empty() {
                return Ok((HeldAllowances { held: found.held, offered }, answer.checkpoint.time));
            }
            gifts = rest;
        }
    }

    /// The gifts that it has taken, and that the present log has not been asked about.
    fn new_gifts(&self) -> Vec<AccountId> {
        self.driver.follow_losses();
        let mut known = self.driver.allowances.lock();
        known.follow(self.network().log());
        let outbox = self.driver.outbox.lock();
        let taken = outbox.entries().filter(|entry| entry.outcome == Outcome::Done);
        let taken = taken.filter_map(|entry| Some(entry.gift?.account()));
        taken.filter(|gift| !known.gifts.contains(gift)).collect()
    }

    /// Whether it may hold one that it does not know of: its file is lost or from another log, or it was stopped just
    /// after it took a gift.
    fn may_lack_allowances(&self) -> bool {
        !self.new_gifts().is_empty()
            || self.driver.allowances.lock().read.is_none() && !self.driver.is_new_key.load(Relaxed)
    }

    /// Whether to ask though nothing is due: another device may have taken an allowance, or a giver have ended one.
    fn is_stale(&self) -> bool {
        if self.account_uplink().latest().is_some_and(|tip| tip.version < Version::FOURTH) {
            return false;
        }
        let params = self.network().params();
        let epochs = if self.is_nearly_empty() { 1 } else { params.channel_epochs };
        let has_new_gift = !self.new_gifts().is_empty();
        let read = self.driver.allowances.lock().read;
        let age_ms = read.map_or(u64::MAX, |(_, time)| self.ledger_time().ms_since(time));
        let is_promised = self.allowances().iter().any(|it| it.state != AllowanceState::Revoked);
        has_new_gift
            || is_promised && age_ms >= REVIEW_MS
            || age_ms >= epochs.saturating_mul(params.epoch_ms)
    }

    /// How long it is until a period is due, and the length of that period.
    fn until_due(&self) -> Option<(Duration, Duration)> {
        let (due, every) = self.driver.allowances.lock().first_due()?;
        Some((Duration::from_millis(due.ms_since(self.ledger_time())), every))
    }

    fn is_nearly_empty(&self) -> bool {
        self.balance().free() < self.least_size().value()
    }

    fn ledger_time(&self) -> Timestamp {
        self.account_uplink().now().max(self.uplink().now()).unwrap_or_else(clock::now)
    }
}
