//! What a user is shown of a wallet: its balance and its history.
//!
//! To ask the ledger about notes or channels beside the account would tell validators whose they are. So only the
//! account is read afresh, and the rest is an upper bound: another device of the same key may have spent some.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tollgate_platform::files::Problem;
use tollgate_protocol::{AccountState, Timestamp};

use crate::allowances::HeldAllowance;
use crate::driver::Driver;
use crate::error::WalletError;
use crate::outbox::{Event, Outcome};
use crate::record::{Balance, ChannelRecord, Record};
use crate::store::Store;
use crate::wallet::Wallet;

/// A balance whose account has just been read. The wallet has at most the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The account, with its bonds.
    pub account: AccountState,
    /// Absent if the wallet may have notes or channels that its record lacks.
    pub balance: Option<Balance>,
    /// Whether the notes and channels are from a file, and not from a wallet that is running.
    pub is_saved: bool,
    /// When that file was last known to be right, if it says.
    pub as_of: Option<Timestamp>,
    /// As the ledger last showed them.
    #[serde(default)]
    pub allowances: Vec<HeldAllowance>,
}

/// A line of `wallet history`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    /// When.
    pub time_ms: Timestamp,
    /// What.
    #[serde(flatten)]
    pub event: Event,
    /// Whether it ran.
    pub outcome: Outcome,
    /// Whether a restart of the network lost the block that had confirmed it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lost: bool,
    /// How many gifts of a campaign it stands for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gifts: Option<u32>,
}

impl Wallet {
    /// The wallet's balance. For one that [has only its account](Self::open_account), the rest is as saved in `folder`.
    pub async fn statement(&self, folder: &Path) -> Result<Statement, WalletError> {
        /// How long a running wallet gets to catch up, or to finish what it is moving.
        const TIMEOUT: Duration = Duration::from_secs(30);
        let (account, _) = self.driver.read_account(self.account()).await?;
        let allowances = self.allowances();
        if self.has_notes() {
            let balance = self.known_balance_within(TIMEOUT).await;
            return Ok(Statement { account, balance, is_saved: false, as_of: None, allowances });
        }
        let record = self.saved_record(folder, &account).await?;
        let balance = record.as_ref().map(|record| {
            let saved = record.balance();
            let ordered =
                record.ordered.as_ref().filter(|ordered| Some(ordered.memo) == account.memo);
            let notes = ordered.map_or(saved.notes, |ordered| {
                (saved.notes + ordered.withdrawn()).saturating_sub(ordered.deposited())
            });
            Balance { account: account.balance, notes, ..saved }
        });
        Ok(Statement {
            account,
            balance,
            is_saved: true,
            as_of: record.and_then(|it| it.as_of),
            allowances,
        })
    }

    /// Waits up to this long for the balance to be [known](Self::known_balance).
    pub async fn known_balance_within(&self, timeout: Duration) -> Option<Balance> {
        let deadline = Instant::now() + timeout;
        loop {
            let balance = self.known_balance();
            if balance.is_some() || Instant::now() >= deadline {
                return balance;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Whether the ledger shows that a key which was made lately, and its folder, hold nothing, and that no gift
    /// is on its way to it.
    pub async fn is_unused(&self, folder: &Path) -> Result<bool, WalletError> {
        self.assume_no_old_notes();
        // This comes first, since a transfer can run after the account is read and then expire.
        let (_, epoch) = self.driver.read_account(self.account()).await?;
        // A gift that a first withdrawal takes has no order of its own.
        let joining = self.driver.machine.lock().first_gift();
        let may_run = self.driver.outbox.lock().pending().any(|entry| {
            entry.live_order(epoch).is_some()
                || entry.gift.is_some_and(|gift| Some(gift.account()) == joining)
        });
        if may_run {
            return Ok(false);
        }
        let Statement { account, balance, .. } = self.statement(folder).await?;
        Ok(account.is_unused() && balance == Some(Balance::default()))
    }

    /// What has been sent, given and redeemed here, and paid on these channels, oldest first. The uplink must have
    /// seen a checkpoint, to date the channels by.
    pub fn history(&self, channels: &[ChannelRecord]) -> Vec<Movement> {
        let params = self.network().params();
        let mut history = Vec::new();
        self.driver.follow_losses();
        for entry in self.driver.outbox.lock().entries() {
            // A gift that waits for the ledger may turn out to be empty.
            let is_unsent = entry.outcome == Outcome::Pending && entry.order.is_none();
            let is_shown = entry.is_lost || entry.outcome != Outcome::NotDone && !is_unsent;
            if entry.event != Event::Other && is_shown {
                history.push(Movement {
                    time_ms: entry.time,
                    event: entry.event,
                    outcome: entry.outcome,
                    is_lost: entry.is_lost,
                    gifts: None,
                });
            }
        }
        for &ChannelRecord { relay, signed_bytes, expires, is_lost, .. } in channels {
            history.push(Movement {
                time_ms: self.uplink().start_of(params.opening(expires)).unwrap_or_default(),
                event: Event::Channel { relay, signed_bytes, fee: params.open_fee },
                outcome: if is_lost { Outcome::NotDone } else { Outcome::Done },
                is_lost,
                gifts: None,
            });
        }
        history.sort_by_key(|movement| movement.time_ms);
        history
    }

    /// A folder's record, unless the account may have paid for notes that it lacks.
    async fn saved_record(
        &self,
        folder: &Path,
        account: &AccountState,
    ) -> Result<Option<Record>, WalletError> {
        let new = Record::new(self.network(), self.account());
        let record = match Store::read(folder) {
            Err(error) if matches!(error.problem, Problem::Damaged | Problem::Format { .. }) => {
                return Ok(None);
            }
            Ok(Some(it)) if (it.owner, it.log) != (new.owner, new.log) || it.is_short() => {
                return Ok(None);
            }
            saved => saved?.unwrap_or(new),
        };
        let Driver { keys, ways, is_new_key, .. } = &*self.driver;
        let outline = account.memo.and_then(|memo| keys.open(&memo)).unwrap_or_default();
        let is_own_order = record.ordered.as_ref().is_some_and(|it| Some(it.memo) == account.memo);
        // Another device's reclaim moves a past era's notes to the account, and changes no memo.
        let may_count_twice = record.outline.era < self.network().era()
            && !record.notes.is_empty()
            && account.balance > record.in_account();
        let is_whole = (outline == record.outline || is_own_order)
            && !may_count_twice
            && !record.sweep.may_lack_notes(keys, ways, is_new_key.load(Relaxed)).await?;
        Ok(is_whole.then_some(record))
    }
}
