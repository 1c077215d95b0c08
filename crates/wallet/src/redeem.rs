//! Moving all that another key holds into the wallet's account: a gift, or a probe's change.
//!
//! A gift moves in one transfer, so only one taker gets any of it. It is counted as credit once the
//! ledger has certified that transfer, and from then on the phrase alone finds it.

use tollgate_protocol::{AccountTx, Action, Amount, Epoch, Refusal, SecretKey};
use tollgate_uplink::CallError;

use crate::error::WalletError;
use crate::gift::Gift;
use crate::record::{GiftStage, PayingAccount};
use crate::spend::ATTEMPTS;
use crate::state::{Core, State};
use crate::stock;

impl Core {
    /// Takes a gift, and returns what arrived. If the ledger does not answer, maintenance goes on with it.
    pub(crate) async fn redeem(&self, gift: Gift) -> Result<Amount, WalletError> {
        let _gifts = self.gift_lock.lock().await;
        {
            let record = &mut self.state.lock().record;
            match record.stage_of(gift) {
                Some(GiftStage::Taken(..)) => return Ok(Amount::ZERO),
                Some(GiftStage::Unknown(..)) => return Err(WalletError::UnconfirmedGift),
                Some(GiftStage::Taking(_)) => {}
                // It may not have been paid for yet when it was last read.
                Some(GiftStage::Gone) | None => record.set_stage(gift, GiftStage::Taking(None)),
            }
        }
        self.wake_maintenance.notify_one();
        // The caller may give up waiting, and forget the link.
        self.save().await?;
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
        let gifts = self.state.lock().record.gifts.clone();
        let mut outcome = Ok(());
        for (gift, _) in gifts.iter().filter(|(_, stage)| matches!(stage, GiftStage::Taking(_))) {
            match self.take(*gift).await {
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
        let (moved, left) = self.empty_into_account(&gift.key(), Some(gift)).await?;
        // Even an empty gift may have gone there, by a transfer whose answer was lost.
        self.read_account(self.key.id()).await?;
        let now = self.uplink.now().unwrap_or_default();
        let stage = self.state.lock().record.stage_of(gift);
        let (stage, outcome) = match stage {
            _ if moved > Amount::ZERO => (GiftStage::Taken(now, moved), Ok(moved)),
            _ if left > Amount::ZERO => (GiftStage::Gone, Err(WalletError::SmallGift { left })),
            // It expired with no answer, and may have run.
            Some(GiftStage::Taking(Some(AccountTx {
                valid_through,
                action: Action::Transfer { amount, .. },
                ..
            }))) => {
                let sent = Epoch(valid_through.0.saturating_sub(AccountTx::LIFE_EPOCHS));
                let sent = self.uplink.start_of(sent).unwrap_or(now);
                (GiftStage::Unknown(sent, amount), Err(WalletError::UnconfirmedGift))
            }
            _ => (GiftStage::Gone, Err(WalletError::SpentGift)),
        };
        self.state.lock().record.set_stage(gift, stage);
        // If this fails, the outcome still stands, and the next run learns it again from what is on disk.
        self.save().await.ok();
        outcome
    }

    /// Returns what it moved, and what is left because it would not cover the fee. A gift's transfer is on
    /// disk before it is sent, so that a repeat can tell its own taking from someone else's.
    pub(crate) async fn empty_into_account(
        &self,
        key: &SecretKey,
        gift: Option<Gift>,
    ) -> Result<(Amount, Amount), WalletError> {
        let mut sent = match gift.and_then(|gift| self.state.lock().record.stage_of(gift)) {
            Some(GiftStage::Taking(sent)) => sent,
            _ => None,
        };
        // Only a refusal shows that an account may not be emptied for free.
        let mut charged_balance = None;
        for _ in 0..ATTEMPTS {
            let (account, epoch) = self.read_account(key.id()).await?;
            let is_charged = charged_balance == Some(account.balance);
            let fee = self.uplink.network().params().transfer_fee();
            let rest = account.balance.saturating_sub(if is_charged { fee } else { Amount::ZERO });
            let action = Action::Transfer { to: self.key.id(), amount: rest };
            let valid_through = epoch.plus(AccountTx::LIFE_EPOCHS);
            let new = AccountTx { nonce: account.next_nonce, valid_through, action };
            let order = sent.take().filter(|sent| sent.valid_through >= epoch).unwrap_or(new);
            let amount = match order.action {
                Action::Transfer { amount, .. } if amount > Amount::ZERO => amount,
                _ => return Ok((Amount::ZERO, account.balance)),
            };
            if let Some(gift) = gift {
                self.state.lock().record.set_stage(gift, GiftStage::Taking(Some(order.clone())));
                self.save().await?;
            }
            match self.order(key, order).await {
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
            if let Some(gift) = gift {
                self.state.lock().record.set_stage(gift, GiftStage::Taking(None));
            }
        }
        Err(WalletError::Contested)
    }
}
