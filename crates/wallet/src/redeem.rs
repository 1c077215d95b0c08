//! Taking a gift.
//!
//! A gift moves in one transaction, so only one taker gets any of it. It is counted as credit once the
//! ledger has certified that, and from then on the phrase alone finds it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tollgate_platform::clock;
use tollgate_protocol::{Action, Amount, Digest, Refusal, Timestamp, Transaction};
use tollgate_uplink::CallError;

use crate::driver::Driver;
use crate::error::WalletError;
use crate::gift::Gift;
use crate::machine::{ATTEMPTS, Request};
use crate::outbox::{self, Confirmation, Entry, Event, Outcome, RequestId};
use crate::retry::retry;

impl Driver {
    /// Takes a gift, and returns what arrived unless that has been reported. If the ledger does not answer,
    /// the wallet goes on with it. A key that `is_only_copy` is spared asking what its other copies have done.
    pub(crate) async fn redeem(
        self: &Arc<Self>,
        gift: Gift,
        is_only_copy: bool,
    ) -> Result<Amount, WalletError> {
        let _gifts = self.gift_lock.lock().await;
        self.follow_losses();
        self.allowances.lock().ask_again_about(gift.account());
        let entry = self.entry_of(gift).unwrap_or_else(|| Entry::of_gift(gift, self.now()));
        if let (Outcome::Done, Event::Redeemed { amount }) = (entry.outcome, entry.event) {
            return Ok(if entry.is_unreported { amount } else { Amount::ZERO });
        }
        // One that was empty may not have been paid for yet when it was last read.
        let taking = Entry { outcome: Outcome::Pending, gift: Some(gift), ..entry };
        self.outbox.lock().put(Entry { is_unreported: true, ..taking });
        self.has_leftovers.notify_one();
        // The caller may give up waiting, and forget the link.
        self.save_outbox().await?;
        self.take(gift, is_only_copy).await
    }

    /// Goes on with each gift whose taking was cut short.
    pub(crate) async fn finish_gifts(self: &Arc<Self>) {
        let _gifts = self.gift_lock.lock().await;
        let gifts: Vec<_> = self.outbox.lock().pending().filter_map(|it| it.gift).collect();
        for gift in gifts {
            match self.take(gift, false).await {
                Ok(Amount::ZERO) => {}
                Ok(arrived) => tracing::info!("a gift of {arrived} has arrived"),
                Err(error) if error.is_empty_gift() => tracing::warn!("{error}"),
                Err(error) => tracing::debug!("a gift will be tried again: {error}"),
            }
        }
    }

    /// Takes again each gift whose taking a restart has lost, unless someone else has been quicker.
    pub(crate) async fn retake_lost_gifts(self: &Arc<Self>) -> Result<(), WalletError> {
        self.follow_losses();
        let lost = || self.outbox.lock().pending().filter(|it| it.is_lost).find_map(|it| it.gift);
        while lost().is_some() {
            let _gifts = self.gift_lock.lock().await;
            let Some(gift) = lost() else { break };
            let undone = format!(
                "A restart of the network undid this wallet's taking of a gift of {}",
                gift.amount()
            );
            match retry(|| self.take(gift, false)).await {
                Ok(_) => tracing::warn!("{undone}. It has been taken again."),
                Err(error) if error.is_empty_gift() => {
                    tracing::warn!("{undone}, and that gift is now empty.")
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Learns who got each gift whose transfer was cut short, and which is now empty.
    pub(crate) async fn settle_gifts(self: &Arc<Self>) -> Result<(), WalletError> {
        let signed = |entry: &Entry| entry.gift.filter(|_| entry.order.is_some());
        let gifts = Vec::from_iter(self.outbox.lock().pending().filter_map(signed));
        for gift in gifts {
            let _gifts = self.gift_lock.lock().await;
            if self.entry_of(gift).is_some_and(|entry| entry.outcome == Outcome::Pending)
                && self.read_account(gift.account()).await?.0.balance == Amount::ZERO
                && let Err(error) = self.take(gift, false).await
                && !error.is_empty_gift()
            {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn take(self: &Arc<Self>, gift: Gift, is_only_copy: bool) -> Result<Amount, WalletError> {
        let lost = self.entry_of(gift).filter(|entry| entry.is_lost).map(|entry| entry.event);
        let joined = || {
            let amount = self.machine.lock().joined_with(gift.account())?;
            // If the withdrawal has survived, some of it may have been spent since.
            Some(match lost {
                Some(Event::Redeemed { amount }) => amount,
                // If its answer was lost, other credit may have come before the account was read.
                _ if gift.amount() > Amount::ZERO => amount.min(gift.amount()),
                _ => amount,
            })
        };
        let is_signed = || self.entry_of(gift).is_some_and(|entry| entry.order.is_some());
        // A newcomer's first withdrawal takes it, which saves her three requests. The answer shows only her balance
        // afterwards, so that is for a key which has just been made, and which nobody else can have paid.
        let has_begun_joining = || self.machine.lock().first_gift() == Some(gift.account());
        let may_join = is_only_copy || self.is_new_key.load(Relaxed) && has_begun_joining();
        if may_join
            && !is_signed()
            && let Err(error) = self.request(Request::Join(gift)).await
            && error.is_unanswered()
            && error.refusal().is_none()
        {
            return Err(error);
        }
        let (mut moved, mut left) = (Amount::ZERO, Amount::ZERO);
        if joined().is_none() {
            (moved, left) = self.transfer(gift).await?;
            // Even an empty gift may have gone there, by a transaction whose answer was lost.
            self.read_account(self.keys.id()).await?;
        }
        // This key may have taken it on another device, or before a restore. A first withdrawal then runs all the
        // same, if that device's transfer has just paid for it.
        let mut earlier = None;
        if moved == Amount::ZERO {
            if !is_only_copy {
                earlier = self.transferred(&[gift]).await?[0];
            }
            if earlier.is_none() {
                moved = joined().unwrap_or_default();
            }
            if moved == Amount::ZERO && self.machine.lock().has_key_joined_with(gift.account()) {
                earlier = earlier.or(Some(gift.amount()));
            }
        }
        let (outcome, result) = if moved > Amount::ZERO || earlier.is_some() {
            (Outcome::Done, Ok(moved))
        } else if left > Amount::ZERO {
            (Outcome::NotDone, Err(WalletError::SmallGift { left }))
        } else if is_signed() || lost.is_some() {
            // It expired with no answer, or the answer was lost in a restart, and it may have run.
            (Outcome::Unknown, Err(WalletError::UnconfirmedGift))
        } else {
            (Outcome::NotDone, Err(WalletError::SpentGift))
        };
        let uplink = &self.ways.account;
        let confirmation =
            uplink.latest().map(|it| Confirmation::awaited(uplink.network()).by(&it));
        self.change_entry_of(gift, |entry| {
            entry.outcome = outcome;
            if let Ok(amount) = result {
                entry.event = Event::Redeemed { amount: earlier.unwrap_or(amount) };
                entry.is_unreported &= earlier.is_none();
                entry.confirmation = confirmation;
                entry.is_lost = false;
            }
        });
        // If this fails, the outcome still stands, and the next run learns it again from what is on disk.
        self.save_outbox().await.ok();
        // It may have an allowance.
        self.account_used.notify_one();
        result
    }

    /// Returns what it moved, and what is left because it would not cover the fee. The transfer is on disk
    /// before it is sent, so that a repeat can tell its own taking from someone else's.
    async fn transfer(self: &Arc<Self>, gift: Gift) -> Result<(Amount, Amount), WalletError> {
        let network = self.ways.anonymous.network();
        // Otherwise two copies of this key would sign the same bytes, and the ledger would tell both that theirs ran.
        let key = gift.key().hedged(tollgate_runtime::random());
        let mut sent = self.entry_of(gift);
        // Only a refusal shows that an account may not be emptied for free.
        let mut charged_balance = None;
        let mut name = self.redemption_name(gift);
        for _ in 0..ATTEMPTS {
            let reading = self.read_account(key.id()).await?;
            let balance = reading.0.balance;
            let is_charged = charged_balance == Some(balance);
            let fee = if is_charged { network.params().transfer_fee() } else { Amount::ZERO };
            let rest = Action::NamedTransfer {
                to: self.keys.id(),
                amount: balance.saturating_sub(fee),
                name,
            };
            let earlier = sent.take();
            let live = earlier.as_ref().and_then(|entry| entry.live_order(reading.1).cloned());
            if let Some(Entry { order: Some(order), event: Event::Redeemed { amount }, .. }) =
                earlier
                && live.is_none()
                && outbox::is_remembered(&order)
            {
                if self.have_executed(&[Transaction::Account(order).digest()]).await? == [true] {
                    return Ok((amount, balance));
                }
                self.change_entry_of(gift, |entry| entry.order = None);
            }
            // The ledger keeps a nonce while its order is live, so this one has not run. Validators would turn it
            // away with no certificate.
            if balance == Amount::ZERO
                && live.as_ref().is_some_and(|it| it.unverified().nonce >= reading.0.next_nonce)
            {
                self.change_entry_of(gift, |entry| entry.order = None);
                return Ok((Amount::ZERO, balance));
            }
            let order = live.unwrap_or_else(|| outbox::sign(network.id(), &key, &reading, rest));
            let amount = match order.unverified().action.transfer() {
                Some((_, amount)) if amount > Amount::ZERO => amount,
                _ => return Ok((Amount::ZERO, balance)),
            };
            self.change_entry_of(gift, |entry| {
                entry.order = Some(order.clone());
                entry.event = Event::Redeemed { amount };
                entry.time = self.now();
            });
            self.save_outbox().await?;
            match self.order(order).await {
                Ok((account, _)) => return Ok((amount, account.balance)),
                // An earlier copy of it may have run.
                Err(CallError::Refused(Refusal::TxExpired)) => continue,
                Err(CallError::Refused(Refusal::InsufficientFunds { available, .. }))
                    if available == amount =>
                {
                    charged_balance = Some(available);
                }
                // The gift has been paid into again since this key took it.
                Err(CallError::Refused(Refusal::NameUsed)) => {
                    name = Digest(tollgate_runtime::random())
                }
                Err(CallError::Refused(_)) => {}
                Err(error) => return Err(error.into()),
            }
            self.change_entry_of(gift, |entry| entry.order = None);
        }
        Err(WalletError::Contested)
    }

    fn entry_of(&self, gift: Gift) -> Option<Entry> {
        self.outbox.lock().get(RequestId::of_gift(gift.account())).cloned()
    }

    fn change_entry_of(&self, gift: Gift, change: impl FnOnce(&mut Entry)) {
        if let Some(entry) = self.entry_of(gift) {
            self.outbox.lock().change(entry.id, change);
        }
    }

    fn now(&self) -> Timestamp {
        self.ways.anonymous.now().unwrap_or_else(clock::now)
    }
}
