//! Making a campaign's gifts renew, and capping and revoking them afterwards.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_protocol::{
    Action, AllowanceAction, AllowanceQuery, AllowanceTerms, AllowanceUse, Amount, Digest, Query,
    Transaction, TxResult, Version,
};
use tollgate_uplink::CallError;

use super::run::BATCHES_AT_ONCE;
use super::{BATCH, Campaign, CampaignError, Gifts, State};
use crate::{RequestId, Wallet, WalletError, retry};

/// How a campaign's gifts renew, and what that has cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AllowanceSummary {
    /// What each period brings.
    pub amount: Amount,
    /// A period's length.
    pub every_ms: u64,
    /// The most that each link pays in all.
    pub cap: Option<Amount>,
    /// How many of the links that were taken still renew.
    pub running: u32,
    /// What they have all paid so far, without fees.
    pub paid: Amount,
}

impl Wallet {
    /// Changes the most that each of a campaign's links pays in all, in whole periods and counting the first.
    pub async fn cap_allowances(
        &self,
        name: &str,
        cap: Option<Amount>,
    ) -> Result<Gifts, CampaignError> {
        let (mut campaign, terms) = self.open_allowances(name).await?;
        let max_periods = cap.map(|cap| periods_within(cap, campaign.order.amount));
        self.set_terms(&mut campaign, AllowanceTerms { max_periods, ..terms }, true).await?;
        Ok(Gifts::Campaign(campaign.into()))
    }

    /// Ends the allowances of the links with these [numbers](super::Row::number) for good, or else all of them. Links that
    /// nobody has taken return their credit.
    pub async fn revoke_allowances(
        &self,
        name: &str,
        numbers: Option<&[u32]>,
    ) -> Result<Gifts, CampaignError> {
        let (mut campaign, _) = self.open_allowances(name).await?;
        let count = campaign.order.count;
        let mut places = Vec::from_iter(0..count);
        if let Some(numbers) = numbers {
            if let Some(&number) = numbers.iter().find(|it| !(1..=count).contains(it)) {
                return Err(CampaignError::NoSuchLink { number, count });
            }
            places = numbers.iter().map(|number| number - 1).collect();
            places.sort_unstable();
            places.dedup();
            // A command that was cut short may have left some batches unable to be revoked in part.
            if campaign.lacks_allowances() {
                return Err(CampaignError::Unfinished(name.into()));
            }
        } else {
            self.send_batches(&mut campaign, None).await?;
        }
        places.retain(|&place| campaign.use_of(place).is_some_and(|it| !it.is_ended));
        let of_batch = |places: &[u32]| {
            let within = places.iter().map(|place| (place % BATCH) as u16);
            (campaign.seed.serial(places[0] / BATCH), within.collect())
        };
        let batches = Vec::from_iter(places.chunk_by(|a, b| a / BATCH == b / BATCH).map(of_batch));
        for batches in batches.chunks(Transaction::MAX_BATCHES) {
            self.act_as_giver(AllowanceAction::Revoke(batches.to_vec())).await?;
        }
        self.read_batches(&mut campaign).await?;
        Ok(Gifts::Campaign(campaign.into()))
    }

    pub(super) async fn ensure_allowances_exist(&self) -> Result<(), CampaignError> {
        if retry(|| self.account_uplink().tip()).await?.version < Version::FOURTH {
            let why = "allowances need protocol version 4, which this network does not run yet";
            return Err(CampaignError::BadOrder(why.into()));
        }
        Ok(())
    }

    /// Gives these terms to the batches that renew already, or else to those that are paid for and do not.
    pub(super) async fn set_terms(
        &self,
        campaign: &mut Campaign,
        terms: AllowanceTerms,
        renews: bool,
    ) -> Result<(), CampaignError> {
        let is_due = |&batch: &usize| match &campaign.allowances[batch] {
            Some(given) => renews && given.terms != terms,
            None => !renews && campaign.batches[batch].is_some(),
        };
        let due = (0..campaign.batches.len()).filter(is_due);
        let mut serials = Vec::from_iter(due.map(|batch| campaign.seed.serial(batch as u32)));
        serials.sort_unstable();
        for serials in serials.chunks(Transaction::MAX_BATCHES) {
            self.act_as_giver(AllowanceAction::Set { serials: serials.to_vec(), terms }).await?;
        }
        Ok(self.read_batches(campaign).await?)
    }

    pub(super) async fn read_given(
        &self,
        campaign: &mut Campaign,
        ids: &[Digest],
    ) -> Result<(), WalletError> {
        let read = async |ids: Vec<Digest>| {
            let query = Transaction::query(Query::Allowances(AllowanceQuery::Given(ids)));
            match retry(|| self.account_uplink().submit(query.clone())).await?.result {
                TxResult::GivenAllowances(given) => Ok(given),
                _ => Err(WalletError::from(CallError::Forged)),
            }
        };
        let queries = Vec::from_iter(ids.chunks(Transaction::MAX_BATCHES).map(<[_]>::to_vec));
        campaign.allowances =
            stream::iter(queries).map(read).buffered(BATCHES_AT_ONCE).try_concat().await?;
        Ok(())
    }

    async fn open_allowances(
        &self,
        name: &str,
    ) -> Result<(Campaign, AllowanceTerms), CampaignError> {
        let campaign = self.open_campaign(name).await?.campaign;
        let terms = campaign.order.allowance.ok_or(CampaignError::NoAllowances(name.into()))?;
        Ok((campaign, terms))
    }

    async fn act_as_giver(&self, action: AllowanceAction) -> Result<(), CampaignError> {
        self.payment(RequestId::random()).act(Action::Allowance(action)).await?;
        Ok(())
    }
}

/// How many whole periods of an allowance fit in a cap.
pub fn periods_within(cap: Amount, amount: Amount) -> u32 {
    u32::try_from(cap.0.checked_div(amount.0).unwrap_or(0)).unwrap_or(u32::MAX)
}

impl Campaign {
    pub(super) fn use_of(&self, place: u32) -> Option<AllowanceUse> {
        let given = self.allowances.get((place / BATCH) as usize)?.as_ref()?;
        given.uses.get((place % BATCH) as usize).copied()
    }

    /// What has become of a link, if its allowance says more than its gift does.
    pub(super) fn state_of_allowance(&self, place: u32) -> Option<State> {
        let AllowanceUse { periods, is_ended } = self.use_of(place)?;
        let most = self.allowances[(place / BATCH) as usize].as_ref()?.terms.max_periods;
        match periods {
            0 => is_ended.then_some(State::Returned),
            _ if is_ended => Some(State::Revoked),
            _ if most.is_some_and(|most| periods >= most) => Some(State::Capped),
            _ => Some(State::Taken),
        }
    }

    /// How many of its gifts have yet to be made to renew.
    pub(super) fn unpaid_allowances(&self) -> u32 {
        let paid = self.allowances.iter().flatten().map(|given| given.uses.len() as u32).sum();
        self.order.allowance.map_or(0, |_| self.order.count.saturating_sub(paid))
    }

    pub(super) fn lacks_allowances(&self) -> bool {
        self.unpaid_allowances() > 0
    }

    pub(super) fn allowance_summary(&self) -> Option<AllowanceSummary> {
        let ordered = self.order.allowance?;
        let terms = self.allowances.iter().flatten().next().map_or(ordered, |given| given.terms);
        let amount = self.order.amount;
        let worth = |periods: u64| Amount(amount.0.saturating_mul(periods));
        let places = || 0..self.order.count;
        let uses = places().filter_map(|place| self.use_of(place));
        let is_running = |&place: &u32| self.state_of_allowance(place) == Some(State::Taken);
        Some(AllowanceSummary {
            amount,
            every_ms: terms.every_ms,
            cap: terms.max_periods.map(|periods| worth(periods.into())),
            running: places().filter(is_running).count() as u32,
            paid: worth(uses.map(|it| u64::from(it.periods)).sum()),
        })
    }
}
