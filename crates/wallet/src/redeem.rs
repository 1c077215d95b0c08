//! Moving all that another key holds into the wallet's account: a gift, or a probe's change.
//!
//! A gift moves in one transfer, so only one taker gets any of it. It is counted as credit once the
//! ledger has certified that transfer, and from then on the phrase alone finds it.

use tollgate_platform::clock;
use tollgate_protocol::{Action, Amount, Refusal, SecretKey, Timestamp};
use tollgate_uplink::CallError;

use crate::error::WalletError;
use crate::gift::Gift;
use crate::outbox::{self, Entry, Event, Outcome, RequestId};
use crate::record::PayingAccount;
use crate::spend::ATTEMPTS;
use crate::state::{Core, State};
use crate::stock;

impl Core {
    /// Takes a gift, and returns what arrived unless that has been reported. If the ledger does not answer,
    /// maintenance goes on with it.
    pub(crate) async fn redeem(&self, gift: Gift) -> Result<Amount, WalletError> {
        let _gifts = self.gift_lock.lock().await;
        let entry = self.entry_of(&gift.key()).unwrap_or_else(|| Entry::of_gift(gift, self.now()));
        if let (Outcome::Done, Event::Redeemed { amount }) = (entry.outcome, entry.event) {
            return Ok(if entry.is_unreported { amount } else { Amount::ZERO });
        }
        // One that was empty may not have been paid for yet when it was last read.
        let taking = Entry { outcome: Outcome::Pending, gift: Some(gift), ..entry };
        self.state.lock().outbox.put(Entry { is_unreported: true, ..taking });
        self.wake_maintenance.notify_one();
        // The caller may give up waiting, and forget the link.
        self.save_outbox().await?;
        let arrived = self.take(gift).await?;
        let _account = self.account_lock.lock().await;
        if self.state.lock().withdrawn() == Amount::ZERO {
            let plan =
                |state: &State, budget| stock::starter(&state.held(), &state.wanted(), budget);
            // The gift is safe whatever becomes of these.
            self.withdraw(PayingAccount::Account, self.recent_reading(), plan).await.ok();
        }
        self.save().await.ok();
        self.wake_maintenance.notify_one();
        Ok(arrived)
    }

    /// Goes on with each gift whose taking was cut short.
    pub(crate) async fn finish_gifts(&self) -> Result<(), WalletError> {
        let _gifts = self.gift_lock.lock().await;
        let gifts: Vec<_> = self.state.lock().outbox.pending().filter_map(|it| it.gift).collect();
        let mut outcome = Ok(());
        for gift in gifts {
            match self.take(gift).await {
                Ok(arrived) => tracing::info!("a gift of {arrived} has arrived"),
                Err(error) if error.is_empty_gift() => {
                    tracing::warn!("{error}");
                }
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    async fn take(&self, gift: Gift) -> Result<Amount, WalletError> {
        let key = gift.key();
        let (moved, left) = self.empty_into_account(&key).await?;
        // Even an empty gift may have gone there, by a transfer whose answer was lost.
        self.read_account(self.key.id()).await?;
        let (outcome, result) = if moved > Amount::ZERO {
            (Outcome::Done, Ok(moved))
        } else if left > Amount::ZERO {
            (Outcome::NotDone, Err(WalletError::SmallGift { left }))
        } else if self.entry_of(&key).is_some_and(|entry| entry.order.is_some()) {
            // It expired with no answer, and may have run.
            (Outcome::Unknown, Err(WalletError::UnconfirmedGift))
        } else {
            (Outcome::NotDone, Err(WalletError::SpentGift))
        };
        self.change_entry_of(&key, |entry| entry.outcome = outcome);
        // If this fails, the outcome still stands, and the next run learns it again from what is on disk.
        self.save_outbox().await.ok();
        result
    }

    /// Returns what it moved, and what is left because it would not cover the fee. A gift's transfer is on
    /// disk before it is sent, so that a repeat can tell its own taking from someone else's.
    pub(crate) async fn empty_into_account(
        &self,
        key: &SecretKey,
    ) -> Result<(Amount, Amount), WalletError> {
        let network = self.uplink.network();
        let mut sent = self.entry_of(key);
        // Only a refusal shows that an account may not be emptied for free.
        let mut charged_balance = None;
        for _ in 0..ATTEMPTS {
            let reading = self.read_account(key.id()).await?;
            let balance = reading.0.balance;
            let is_charged = charged_balance == Some(balance);
            let fee = if is_charged { network.params().transfer_fee() } else { Amount::ZERO };
            let rest = Action::Transfer { to: self.key.id(), amount: balance.saturating_sub(fee) };
            let live = sent.take().and_then(|entry| entry.live_order(reading.1).cloned());
            let order =
                live.unwrap_or_else(|| outbox::sign(network.id(), key, &reading, rest, None));
            let amount = match order.unverified().action {
                Action::Transfer { amount, .. } if amount > Amount::ZERO => amount,
                _ => return Ok((Amount::ZERO, balance)),
            };
            let is_gift = self.change_entry_of(key, |entry| {
                entry.order = Some(order.clone());
                entry.event = Event::Redeemed { amount };
                entry.time = self.now();
            });
            if is_gift {
                self.save_outbox().await?;
            }
            match self.order(order).await {
                Ok((account, _)) => return Ok((amount, account.balance)),
                // An earlier copy of it may have run.
                Err(CallError::Refused(Refusal::TxExpired)) => continue,
                Err(CallError::Refused(Refusal::InsufficientFunds { available, .. }))
                    if available == amount =>
                {
                    charged_balance = Some(available);
                }
                Err(CallError::Refused(_)) => {}
                Err(error) => return Err(error.into()),
            }
            self.change_entry_of(key, |entry| entry.order = None);
        }
        Err(WalletError::Contested)
    }

    /// The outbox's entry for the gift that has this key, if it is a gift's.
    fn entry_of(&self, key: &SecretKey) -> Option<Entry> {
        self.state.lock().outbox.get(RequestId::of_gift(key.id())).cloned()
    }

    /// Says whether there was one.
    fn change_entry_of(&self, key: &SecretKey, change: impl FnOnce(&mut Entry)) -> bool {
        self.entry_of(key).map(|entry| self.state.lock().outbox.change(entry.id, change)).is_some()
    }

    fn now(&self) -> Timestamp {
        self.uplink.now().unwrap_or_else(clock::now)
    }
}
