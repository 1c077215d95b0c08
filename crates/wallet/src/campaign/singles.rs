//! The gifts that were made one at a time. The ledger knows each only as an account.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_protocol::{AccountId, Amount, Denomination};

use super::file::Saved;
use super::{Gifts, Row, State};
use crate::give::KeptLink;
use crate::{Event, Gift, Invitation, Outcome, RequestId, Wallet, WalletError, retry};

impl Wallet {
    /// Gives the single invitations that are still waiting these relays. Earlier releases did not record which
    /// gifts were in invitations, so theirs all get them.
    pub async fn refresh_singles(&self, relays: &Invitation) -> Result<Gifts, WalletError> {
        let mut waiting = self.waiting_singles().await?;
        waiting.retain(|link| link.invitation.is_some() || !link.is_own);
        let gifts = Vec::from_iter(waiting.iter().map(|link| link.gift));
        self.keep_singles(&gifts, Some(relays)).await?;
        Ok(Gifts::Singles(self.show_singles().await?))
    }

    /// The rows for a user who will see their links. None then answers a new request unasked.
    pub(super) async fn show_singles(&self) -> Result<Vec<Row>, WalletError> {
        let rows = self.singles().await?;
        {
            let mut outbox = self.driver.outbox.lock();
            let gifts = outbox.entries().filter(|entry| matches!(entry.event, Event::Gave { .. }));
            for id in
                Vec::from_iter(gifts.filter(|entry| entry.is_unreported).map(|entry| entry.id))
            {
                outbox.change(id, |entry| entry.was_mentioned = true);
            }
        }
        if let Err(error) = self.driver.save_outbox().await {
            tracing::warn!("the history is not up to date: {error}");
        }
        Ok(rows)
    }

    pub(super) async fn singles(&self) -> Result<Vec<Row>, WalletError> {
        let row = |(number, (KeptLink { gift, invitation, .. }, state))| Row {
            number,
            label: String::new(),
            periods: None,
            relay: None,
            amount: gift.amount(),
            state,
            link: invitation.or_else(|| Some(gift.to_string())),
        };
        Ok((1..).zip(self.read_singles().await?).map(row).collect())
    }

    pub(super) async fn reclaim_singles(&self) -> Result<Vec<Row>, WalletError> {
        for KeptLink { gift, .. } in self.waiting_singles().await? {
            if let Err(error) = retry(|| self.redeem(gift)).await
                && !error.is_empty_gift()
            {
                return Err(error);
            }
        }
        self.singles().await
    }

    async fn waiting_singles(&self) -> Result<Vec<KeptLink>, WalletError> {
        let singles = self.read_singles().await?.into_iter();
        Ok(singles.filter_map(|(link, state)| (state == State::Waiting).then_some(link)).collect())
    }

    async fn read_singles(&self) -> Result<Vec<(KeptLink, State)>, WalletError> {
        self.follow_ledger().await?;
        retry(|| self.settle()).await?;
        let wallet = self.clone();
        let links = tollgate_runtime::spawn_blocking(move || wallet.kept_singles()).await;
        let links = links.or(Err(WalletError::Stopped))??;
        let accounts = self.read_gifts(links.iter().map(|(link, _)| link.gift).collect()).await?;
        let states = links.into_iter().zip(accounts).filter_map(|((link, payment), account)| {
            let state = self.state_of(link.gift, payment, account.balance)?;
            Some((link, state))
        });
        Ok(states.collect())
    }

    /// There is none for a gift that was refused, though its link had been saved.
    fn state_of(&self, gift: Gift, payment: Option<Outcome>, balance: Amount) -> Option<State> {
        let outbox = self.driver.outbox.lock();
        let redeemed = outbox.get(RequestId::of_gift(gift.account()));
        let returned = redeemed.filter(|it| it.outcome == Outcome::Done).map(|entry| entry.event);
        let amount = gift.amount();
        let least = amount.saturating_sub(self.network().params().transfer_fee());
        let is_whole = |event| matches!(event, Event::Redeemed { amount } if amount >= least);
        Some(match payment {
            None if balance == amount => State::Waiting,
            None if returned == Some(Event::Redeemed { amount }) => State::Returned,
            None => return None,
            _ if balance >= amount.max(Amount(1)) => State::Waiting,
            // Its holder may have left only a part of it.
            _ if returned.is_some_and(is_whole) => State::Returned,
            // The ledger forgets a smaller one by itself.
            Some(Outcome::Done) if amount >= Denomination::SMALLEST.value() => State::Taken,
            _ => State::Empty,
        })
    }

    /// The links that the file or the history shows to be this key's single gifts, and how each payment ended.
    fn kept_singles(&self) -> Result<Vec<(KeptLink, Option<Outcome>)>, WalletError> {
        let mut payments = BTreeMap::<Amount, BTreeMap<AccountId, Outcome>>::new();
        for entry in self.driver.outbox.lock().entries() {
            if let (Event::Gave { amount }, Some(order)) = (entry.event, &entry.order)
                && let Some((to, _)) = order.unverified().action.transfer()
                && (entry.outcome != Outcome::NotDone || entry.is_lost)
            {
                let outcome =
                    payments.entry(amount).or_default().entry(to).or_insert(entry.outcome);
                if entry.outcome == Outcome::Done {
                    *outcome = Outcome::Done;
                }
            }
        }
        // Earlier releases marked no link. Those are this key's, if no other has used its files.
        let (campaigns, has_foreign_campaign) = self.read_campaigns()?;
        let is_shared = self.driver.history.as_ref().map(|history| history.is_shared());
        let is_shared =
            has_foreign_campaign || is_shared.transpose().map_err(Arc::new)? == Some(true);
        let mut of_campaigns = BTreeSet::new();
        for Saved { campaign, .. } in campaigns {
            let gift = |place| campaign.seed.gift(place, campaign.order.amount);
            of_campaigns.extend((0..campaign.order.count).map(gift));
        }
        let singles = self.kept_links()?.into_iter().filter_map(|link| {
            let equal = payments.get(&link.gift.amount());
            let payment = equal.and_then(|equal| equal.get(&link.gift.account())).copied();
            let is_unclaimed = !is_shared && !link.is_marked && !of_campaigns.contains(&link.gift);
            (link.is_own || payment.is_some() || is_unclaimed).then_some((link, payment))
        });
        Ok(singles.collect())
    }
}
