//! Which of a campaign's gifts have come back to their giver.
//!
//! A batch that closes says which it returned. Of any other gift, the ledger says only that it has gone, and that its
//! allowance ended unpaid, and the link's holder can bring that about too. So a giver takes a waiting gift back by a
//! [named](crate::names) transfer, which the ledger remembers for ever, and which no holder can imitate.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_protocol::{
    AccountState, Action, AllowanceUse, Amount, Query, Timestamp, Transaction, TxResult,
};
use tollgate_uplink::CallError;

use super::{BATCH, Campaign, State};
use crate::{Event, Gift, Movement, Outcome, RequestId, Wallet, WalletError, outbox, retry};

/// Fewer than one connection to a relay may have under way.
pub(super) const AT_ONCE: usize = 24;

impl Wallet {
    /// Takes back the gifts at those of these places that are waiting, which ends their allowances.
    pub(super) async fn take_back(
        &self,
        campaign: &Campaign,
        mut places: Vec<u32>,
    ) -> Result<(), WalletError> {
        places.retain(|&it| campaign.state(it) == State::Waiting && campaign.use_of(it).is_some());
        if places.is_empty() {
            return Ok(());
        }
        let gifts = campaign.gifts_at(&places);
        let accounts = self.read_gifts(gifts.clone()).await?;
        let transfers = stream::iter(gifts.into_iter().zip(accounts));
        let transfers = transfers.map(|(gift, account)| self.take_one_back(gift, account));
        transfers.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        self.refresh().await.ok();
        Ok(())
    }

    /// Learns which of the gifts that have gone with their allowances unpaid went to their giver.
    pub(super) async fn read_returns(&self, campaign: &mut Campaign) -> Result<(), WalletError> {
        campaign.taken_back.clear();
        let is_in_doubt = |&place: &u32| {
            campaign.use_of(place) == Some(AllowanceUse { periods: 0, is_ended: true })
                && campaign.state_of_gift(place) == State::Taken
        };
        let places = Vec::from_iter((0..campaign.order.count).filter(is_in_doubt));
        if places.is_empty() {
            return Ok(());
        }
        let gifts = campaign.gifts_at(&places);
        let transferred = retry(|| self.driver.transferred(&gifts)).await?;
        let revocations = self.revocations(campaign)?;
        let mut unnamed = Vec::new();
        for (place, amount) in places.into_iter().zip(transferred) {
            let revocation = revocations.get(&place);
            if amount.is_some() {
                campaign.taken_back.insert(place, revocation.map(|it| it.time));
            } else if revocation.is_some_and(|it| !it.names_returns) {
                unnamed.push(place);
            }
        }
        // The revocation itself has returned those whose keys show no sign of use.
        let accounts = self.read_gifts(campaign.gifts_at(&unnamed)).await?;
        for (place, _) in unnamed.into_iter().zip(accounts).filter(|(_, it)| it.is_unused()) {
            campaign.taken_back.insert(place, Some(revocations[&place].time));
        }
        Ok(())
    }

    /// The lines of the history for what has come back, but for the gifts that `wallet redeem` has a line for.
    pub(super) fn returns_of(&self, campaign: &Campaign, opened: Timestamp) -> Vec<Movement> {
        let mut counts = BTreeMap::<Timestamp, u32>::new();
        let closed = campaign.batches.iter().flatten().filter_map(|batch| batch.closed).max();
        let places = 0..campaign.order.count;
        let count = places.filter(|&it| campaign.state_of_gift(it) == State::Returned).count();
        if let Some(closed) = closed.filter(|_| count > 0) {
            counts.insert(self.account_uplink().start_of(closed).unwrap_or_default(), count as u32);
        }
        for (&place, time) in &campaign.taken_back {
            let request = RequestId::of_gift(campaign.gift_at(place).account());
            if self.driver.outbox.lock().get(request).is_none_or(|it| it.outcome != Outcome::Done) {
                *counts.entry(time.unwrap_or(opened)).or_default() += 1;
            }
        }
        let movement = |(time_ms, count): (Timestamp, u32)| {
            let amount = Amount(campaign.order.amount.0.saturating_mul(count.into()));
            let event = Event::Redeemed { amount };
            Movement { time_ms, event, outcome: Outcome::Done, is_lost: false, gifts: Some(count) }
        };
        counts.into_iter().map(movement).collect()
    }

    /// The accounts of these gifts.
    pub(super) async fn read_gifts(
        &self,
        gifts: Vec<Gift>,
    ) -> Result<Vec<AccountState>, WalletError> {
        let mut all = Vec::new();
        for gifts in gifts.chunks(Transaction::MAX_ITEMS) {
            let query =
                Transaction::query(Query::Accounts(gifts.iter().map(Gift::account).collect()));
            let answer = retry(|| self.account_uplink().submit(query.clone())).await?;
            let TxResult::Accounts(accounts) = answer.result else {
                return Err(CallError::Forged.into());
            };
            all.extend(accounts);
        }
        Ok(all)
    }

    async fn take_one_back(&self, gift: Gift, account: AccountState) -> Result<(), WalletError> {
        let name = self.driver.redemption_name(gift);
        let action = Action::NamedTransfer { to: self.account(), amount: gift.amount(), name };
        let reading = (account, self.latest_epoch());
        let order = outbox::sign(self.network().id(), &gift.key(), &reading, action);
        let submit = async || {
            let answer = self.account_uplink().submit(Transaction::Account(order.clone())).await;
            match answer.map_err(WalletError::from) {
                // Its holder has been quicker.
                Err(error) if error.refusal().is_some() => Ok(()),
                answer => answer.map(drop),
            }
        };
        retry(submit).await
    }
}

impl Campaign {
    /// What has become of a gift, going by its batch alone.
    pub(super) fn state_of_gift(&self, place: u32) -> State {
        match &self.batches[(place / BATCH) as usize] {
            None => State::Empty,
            Some(batch) if batch.is_taken((place % BATCH) as usize) => State::Taken,
            Some(batch) if batch.closed.is_some() => State::Returned,
            Some(_) => State::Waiting,
        }
    }

    fn gift_at(&self, place: u32) -> Gift {
        self.seed.gift(place, self.order.amount)
    }

    fn gifts_at(&self, places: &[u32]) -> Vec<Gift> {
        places.iter().map(|&place| self.gift_at(place)).collect()
    }
}
