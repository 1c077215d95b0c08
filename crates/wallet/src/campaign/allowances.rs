//! Making a campaign's gifts renew, and capping and revoking them afterwards.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_protocol::{
    Action, AllowanceAction, AllowanceQuery, AllowanceTerms, AllowanceUse, Amount, Digest, GiftTx,
    GivenAllowances, Query, Transaction, TxResult,
};
use tollgate_uplink::CallError;

use super::decisions::Change;
use super::file::Saved;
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
    /// What the giver's account lacks to pay each of those that renew once more, with fees.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<Amount>,
}

impl Wallet {
    /// Changes the most that each of a campaign's links pays in all, in whole periods and counting the first.
    pub async fn cap_allowances(
        &self,
        name: &str,
        cap: Option<Amount>,
    ) -> Result<Gifts, CampaignError> {
        let mut campaign = self.open_allowances(name).await?;
        // The ledger has nothing to hold the cap yet. Otherwise the rest will take it from the batches that have it.
        if campaign.caps().next().is_none() {
            return Err(CampaignError::Unfinished(name.into()));
        }
        let max_periods = cap.map(|cap| periods_within(cap, campaign.order.amount));
        self.decide(Some(&mut campaign), Change::Cap(max_periods)).await?;
        Ok(Gifts::Campaign(campaign.into()))
    }

    /// Ends the allowances of the links with these [numbers](super::Row::number) for good, or else all of them. Links that
    /// nobody has taken return their credit.
    pub async fn revoke_allowances(
        &self,
        name: &str,
        numbers: Option<&[u32]>,
    ) -> Result<Gifts, CampaignError> {
        let mut campaign = self.open_allowances(name).await?;
        let count = campaign.order.count;
        let change = if let Some(numbers) = numbers {
            if let Some(&number) = numbers.iter().find(|it| !(1..=count).contains(it)) {
                return Err(CampaignError::NoSuchLink { number, count });
            }
            let mut places = Vec::from_iter(numbers.iter().map(|number| number - 1));
            places.sort_unstable();
            places.dedup();
            // A command that was cut short may have left some batches unable to be revoked in part.
            if campaign.lacks_allowances() {
                return Err(CampaignError::Unfinished(name.into()));
            }
            Change::Revoke(campaign.by_batch(&places))
        } else {
            self.decide(Some(&mut campaign), Change::Reclaim).await?;
            Change::RevokeAll
        };
        self.decide(Some(&mut campaign), change).await?;
        self.read_batches(&mut campaign).await?;
        Ok(Gifts::Campaign(campaign.into()))
    }

    /// How many of the account's allowances go on though no campaign here has them: they were given from another
    /// machine, or before a restore.
    pub async fn count_unlisted_allowances(&self) -> Result<usize, WalletError> {
        Ok(self.unlisted().await?.iter().map(|(_, places)| places.len()).sum())
    }

    /// Ends all of those, and says how many they were.
    pub async fn revoke_unlisted_allowances(&self) -> Result<usize, CampaignError> {
        let batches = self.unlisted().await?;
        let count = batches.iter().map(|(_, places)| places.len()).sum();
        if count > 0 {
            self.decide(None, Change::Revoke(batches)).await?;
        }
        Ok(count)
    }

    pub(super) async fn ensure_allowances_exist(&self) -> Result<(), CampaignError> {
        if !self.are_allowances_in_force().await? {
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

    pub(crate) async fn read_given(
        &self,
        ids: &[Digest],
    ) -> Result<Vec<Option<GivenAllowances>>, WalletError> {
        let read = async |ids: Vec<Digest>| {
            let query = Transaction::query(Query::Allowances(AllowanceQuery::Given(ids)));
            match retry(|| self.account_uplink().submit(query.clone())).await?.result {
                TxResult::GivenAllowances(given) => Ok(given),
                _ => Err(WalletError::from(CallError::Forged)),
            }
        };
        let queries = Vec::from_iter(ids.chunks(Transaction::MAX_BATCHES).map(<[_]>::to_vec));
        stream::iter(queries).map(read).buffered(BATCHES_AT_ONCE).try_concat().await
    }

    /// Reads the account, if any of a campaign's allowances will ask it for more.
    pub(super) async fn read_funds(&self, campaign: &mut Campaign) -> Result<(), WalletError> {
        if campaign.allowance_summary().is_some_and(|summary| summary.running > 0) {
            let (account, _) = retry(|| self.driver.read_account(self.account())).await?;
            campaign.funds = Some((account.balance, self.network().params().transfer_fee()));
        }
        Ok(())
    }

    /// The allowances of no campaign here that have not ended, as the places in each serial's batch.
    async fn unlisted(&self) -> Result<Vec<(Digest, Vec<u16>)>, WalletError> {
        self.follow_ledger().await?;
        let mut serials = Vec::new();
        let mut has_more = self.are_allowances_in_force().await?;
        while has_more {
            let query = AllowanceQuery::Serials(self.account(), serials.last().copied());
            let query = Transaction::query(Query::Allowances(query));
            let answer = retry(|| self.account_uplink().submit(query.clone())).await?;
            let TxResult::Serials(page) = answer.result else {
                return Err(CallError::Forged.into());
            };
            has_more = page.len() == Transaction::MAX_ITEMS;
            serials.extend(page);
        }
        let mut listed = BTreeSet::new();
        for Saved { campaign: Campaign { order, seed, .. }, .. } in self.saved_campaigns()? {
            let batches = order.allowance.map_or(0, |_| order.count.div_ceil(BATCH));
            listed.extend((0..batches).map(|batch| seed.serial(batch)));
        }
        serials.retain(|serial| !listed.contains(serial));
        let ids = Vec::from_iter(serials.iter().map(|&it| GiftTx::batch_id(self.account(), it)));
        let live = |given: Option<GivenAllowances>| {
            let uses = (0..).zip(given.into_iter().flat_map(|given| given.uses));
            Vec::from_iter(uses.filter(|(_, it)| !it.is_ended).map(|(place, _)| place))
        };
        let places = self.read_given(&ids).await?.into_iter().map(live);
        Ok(serials.into_iter().zip(places).filter(|(_, places)| !places.is_empty()).collect())
    }

    async fn open_allowances(&self, name: &str) -> Result<Campaign, CampaignError> {
        let campaign = self.open_campaign(name).await?.campaign;
        campaign.order.allowance.ok_or(CampaignError::NoAllowances(name.into()))?;
        Ok(campaign)
    }

    pub(super) async fn act_as_giver(&self, action: AllowanceAction) -> Result<(), CampaignError> {
        self.payment(RequestId::random()).act(Action::Allowance(action)).await?;
        Ok(())
    }
}

/// How many whole periods of an allowance fit in a cap. The first is a gift that is paid for already, so no cap stops that.
pub fn periods_within(cap: Amount, amount: Amount) -> u32 {
    u32::try_from(cap.0.checked_div(amount.0).unwrap_or(0)).unwrap_or(u32::MAX).max(1)
}

/// A period's length, in the largest unit that divides it, such as `30d`.
pub fn describe_period(ms: u64) -> String {
    // A year and a month are as long as `--every` takes them. A bare `m` could be read as a month.
    let units = [
        (31_557_600_000, "y"),
        (2_630_016_000, if ms == 2_630_016_000 { "month" } else { "months" }),
        (86_400_000, "d"),
        (3_600_000, "h"),
        (60_000, "min"),
        (1_000, "s"),
    ];
    let whole = units.into_iter().find(|(unit_ms, _)| ms.is_multiple_of(*unit_ms));
    let (unit_ms, unit) = whole.unwrap_or((1, "ms"));
    format!("{}{unit}", ms / unit_ms)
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
            0 if self.taken_back.contains_key(&place) => Some(State::Returned),
            0 if !is_ended || self.state_of_gift(place) != State::Taken => None,
            _ if is_ended => Some(State::Revoked),
            _ if most.is_some_and(|most| periods >= most) => Some(State::Capped),
            _ => Some(State::Taken),
        }
    }

    /// How many periods a link has paid. The ledger does not count a gift that its holder spent without moving it.
    pub(super) fn periods_of(&self, place: u32) -> u32 {
        let Some(used) = self.use_of(place) else { return 0 };
        used.periods.max(self.state(place).is_taken().into())
    }

    /// The cap of each batch that renews.
    pub(super) fn caps(&self) -> impl Iterator<Item = Option<u32>> {
        self.allowances.iter().flatten().map(|given| given.terms.max_periods)
    }

    /// The terms for the batches that have yet to renew. The cap may have been changed since the order.
    pub(super) fn terms_for_rest(&self) -> Option<AllowanceTerms> {
        let ordered = self.order.allowance.filter(|_| self.lacks_allowances())?;
        let lowest = self.caps().min_by_key(|cap| cap.unwrap_or(u32::MAX));
        Some(AllowanceTerms { max_periods: lowest.unwrap_or(ordered.max_periods), ..ordered })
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
        let highest = self.caps().max_by_key(|cap| cap.unwrap_or(u32::MAX));
        let amount = self.order.amount;
        let worth = |periods: u64| Amount(amount.0.saturating_mul(periods));
        let places = || 0..self.order.count;
        let is_running = |&place: &u32| self.state_of_allowance(place) == Some(State::Taken);
        let running = places().filter(is_running).count() as u32;
        let shortfall = self.funds.map(|(balance, fee)| {
            let needed = amount.saturating_add(fee).0.saturating_mul(running.into());
            Amount(needed).saturating_sub(balance)
        });
        Some(AllowanceSummary {
            amount,
            every_ms: ordered.every_ms,
            cap: highest.unwrap_or(ordered.max_periods).map(|periods| worth(periods.into())),
            running,
            paid: worth(places().map(|place| u64::from(self.periods_of(place))).sum()),
            shortfall: shortfall.filter(|lacking| *lacking > Amount::ZERO),
        })
    }
}
