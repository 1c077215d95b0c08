//! Making, reading and closing campaigns. Any call may be dropped halfway, and is finished by making it again.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_protocol::{
    AccountTx, Amount, BatchState, Consent, Epoch, GiftBatch, GiftTerms, GiftTx, Query, Signed,
    Transaction, TxResult, Version,
};
use tollgate_uplink::CallError;

use super::decisions::Change;
use super::file::{Saved, Step};
use super::{BATCH, Campaign, CampaignError, Gifts, Kind, Order, SINGLES, Summary};
use crate::{Event, Movement, Outcome, Wallet, WalletError, retry};

/// A validator takes this many full batches from one address before their fees have paid for them.
pub(super) const BATCHES_AT_ONCE: usize = 4;
/// A full batch is 100 kB, which a slow link should not have to send twice.
const HEDGE_DELAY: Duration = Duration::from_secs(4);

impl Wallet {
    /// Records an order, unless it is unsound or the account is short, and returns the name to [pay for](Self::pay_for).
    /// No other order may be under way.
    pub async fn order_gifts(&self, order: Order) -> Result<String, CampaignError> {
        order.check()?;
        if order.allowance.is_some() {
            self.ensure_allowances_exist().await?;
        }
        let mut all = self.saved_campaigns()?;
        if let Some(known) = all.iter().find(|saved| saved.campaign.order.name == order.name) {
            let is_same = known.campaign.order.asks_the_same_as(&order);
            return if is_same {
                Ok(order.name)
            } else {
                Err(CampaignError::NameInUse(order.name))
            };
        }
        for Saved { campaign, is_reported, is_listed, .. } in &mut all {
            let was_cut_short = !*is_reported && !campaign.order.is_named;
            if !order.is_named && was_cut_short && campaign.order.asks_the_same_as(&order) {
                self.read_batches(campaign).await?;
                let is_used = (0..order.count).any(|place| campaign.state(place).is_taken());
                let is_shown = *is_listed || is_used || self.is_old(campaign);
                match (campaign.is_over(), is_shown) {
                    (true, _) => {}
                    (false, false) => return Ok(campaign.order.name.clone()),
                    (false, true) => {
                        self.acknowledge_gifts(&campaign.order.name).await?;
                        return Err(CampaignError::MayRepeat(campaign.order.name.clone()));
                    }
                }
            }
        }
        let mut saved = Saved::new(self, order.clone());
        self.read_batches(&mut saved.campaign).await?;
        saved.campaign.check_batches()?;
        let paid = saved.campaign.batches.iter().flatten().map(|batch| batch.count).sum();
        if paid > 0 && saved.campaign.batches.last() == Some(&None) {
            return Err(CampaignError::OtherCount { name: order.name, paid });
        }
        let renews = saved.campaign.allowances.iter().any(Option::is_some);
        if paid > 0 && !renews && order.allowance.is_some() {
            return Err(CampaignError::OtherPeriod { name: order.name, every_ms: None });
        }
        // Gifts that are paid for already must be found again even by an account that is empty.
        if paid == 0 {
            self.ensure_funds(&saved).await?;
            if saved.lacks_deals() {
                self.ensure_relays().await?;
            }
        }
        saved.record(self, Step::Ordered(order.clone())).await?;
        Ok(order.name)
    }

    /// Pays for whatever of an order is not paid for yet, and says whether any had been.
    pub async fn pay_for(&self, name: &str) -> Result<(Gifts, bool), CampaignError> {
        let mut saved = self.open_campaign(name).await?;
        if saved.campaign.is_over() || self.was_reclaimed(name)? {
            return Err(CampaignError::Over(name.into()));
        }
        // Relays are dealt before any batch is paid for, so only another machine's file has these.
        if saved.campaign.batches.iter().any(Option::is_some) && saved.lacks_deals() {
            return Err(CampaignError::DealtElsewhere(name.into()));
        }
        self.ensure_funds(&saved).await?;
        self.deal_relays(&mut saved).await?;
        let Order { amount, life_ms, kind, count, .. } = saved.campaign.order;
        if kind != Kind::Volunteer && !saved.is_kept {
            let gifts = (0..count).map(|place| saved.campaign.seed.gift(place, amount));
            self.keep_links(gifts.collect(), saved.campaign.order.is_named).await?;
            saved.record(self, Step::Kept).await?;
        }
        let mut campaign = saved.campaign;
        let earlier = campaign.batches.iter().flatten().next().map(|batch| batch.terms);
        let epochs = life_ms.map(|life_ms| life_ms.div_ceil(self.network().params().epoch_ms));
        let last_epoch = epochs.map(|epochs| self.latest_epoch().plus(epochs));
        let terms =
            earlier.unwrap_or(GiftTerms { amount, last_epoch, is_stake: kind == Kind::Volunteer });
        self.send_batches(&mut campaign, Some(terms)).await?;
        campaign.check_batches()?;
        if let Some(terms) = campaign.terms_for_rest() {
            self.set_terms(&mut campaign, terms, false).await?;
        }
        if self.redo_dormant_decisions(name).await? {
            self.read_batches(&mut campaign).await?;
        }
        Ok((Gifts::Campaign(campaign.into()), earlier.is_some()))
    }

    /// Records that the user has been shown a campaign's links, after which an equal order means more gifts.
    pub async fn acknowledge_gifts(&self, name: &str) -> Result<(), WalletError> {
        self.append_step(self.seed_of(name), Step::Reported).await
    }

    /// The gifts of one name.
    pub async fn gifts(&self, name: &str) -> Result<Gifts, CampaignError> {
        if name == SINGLES {
            return Ok(Gifts::Singles(self.show_singles().await?));
        }
        let mut saved = self.open_campaign(name).await?;
        self.read_funds(&mut saved.campaign).await?;
        Ok(self.show(saved).await)
    }

    /// A campaign for a user who will see its links. It then answers no new order unasked.
    async fn show(&self, mut saved: Saved) -> Gifts {
        let has_links = saved.campaign.batches.iter().any(Option::is_some);
        if has_links
            && !(saved.is_reported || saved.is_listed)
            && let Err(error) = saved.record(self, Step::Listed).await
        {
            tracing::warn!("the listing could not be recorded: {error}");
        }
        Gifts::Campaign(saved.campaign.into())
    }

    /// The totals for every name that has cost anything, oldest first.
    pub async fn gift_summaries(&self) -> Result<Vec<Summary>, WalletError> {
        let mut summaries = vec![Gifts::Singles(self.singles().await?).summary()];
        summaries.retain(|singles| singles.count > 0);
        for Saved { mut campaign, .. } in self.saved_campaigns()? {
            self.read_batches(&mut campaign).await?;
            self.read_funds(&mut campaign).await?;
            if campaign.batches.iter().any(Option::is_some) || !campaign.deals.is_empty() {
                summaries.push(Gifts::Campaign(campaign.into()).summary());
            }
        }
        Ok(summaries)
    }

    /// Takes back the gifts of one name that are still waiting.
    pub async fn reclaim_gifts(&self, name: &str) -> Result<Gifts, CampaignError> {
        if name == SINGLES {
            return Ok(Gifts::Singles(self.reclaim_singles().await?));
        }
        let mut campaign = self.open_campaign(name).await?.campaign;
        self.decide(Some(&mut campaign), Change::Reclaim).await?;
        Ok(Gifts::Campaign(campaign.into()))
    }

    /// Gives the invitations that are still waiting new relays. Their old links hold the same gifts.
    pub async fn refresh_invitations(&self, name: &str) -> Result<Gifts, CampaignError> {
        let mut saved = self.open_campaign(name).await?;
        if saved.campaign.order.kind != Kind::Invitation {
            return Err(CampaignError::BadOrder(format!("the links of `{name}` name no relays")));
        }
        // A refresh that was cut short long ago has left relays that are no longer new.
        let is_late = saved.tickets.is_some_and(|it| it.valid_through < self.latest_epoch());
        if is_late || saved.wanted_deals().is_empty() {
            saved.record(self, Step::Stale).await?;
        }
        self.deal_relays(&mut saved).await?;
        Ok(self.show(saved).await)
    }

    /// What campaigns add to the [history](Self::history). One that has no name of its user's has a line for each gift.
    pub async fn campaign_history(&self) -> Result<Vec<Movement>, WalletError> {
        let mut history = Vec::new();
        for Saved { mut campaign, .. } in self.saved_campaigns()? {
            self.read_batches(&mut campaign).await?;
            let Order { amount, is_named, .. } = campaign.order;
            let batches = || campaign.batches.iter().flatten();
            let Some(opened) = batches().map(|batch| batch.opened).min() else { continue };
            let time_ms = self.account_uplink().start_of(opened).unwrap_or_default();
            let paid: u32 = batches().map(|batch| batch.count).sum();
            let gave = |amount, gifts| {
                let event = Event::Gave { amount };
                Movement { time_ms, event, outcome: Outcome::Done, is_lost: false, gifts }
            };
            if is_named {
                history.push(gave(Amount(amount.0.saturating_mul(paid.into())), Some(paid)));
            } else {
                history.extend(vec![gave(amount, None); paid as usize]);
            }
            history.extend(self.returns_of(&campaign, time_ms));
        }
        Ok(history)
    }

    pub(super) fn latest_epoch(&self) -> Epoch {
        self.account_uplink().latest().map_or(Epoch(0), |tip| tip.epoch)
    }

    /// Whether it was paid for over a channel's life ago, which is a day by default.
    fn is_old(&self, campaign: &Campaign) -> bool {
        let day = self.network().params().channel_epochs;
        campaign.batches.iter().flatten().any(|batch| batch.opened.plus(day) < self.latest_epoch())
    }

    /// A campaign as the ledger has it, once that has all that was decided about it.
    pub(super) async fn open_campaign(&self, name: &str) -> Result<Saved, CampaignError> {
        self.follow_ledger().await?;
        self.read_campaign(name).await
    }

    pub(super) async fn read_campaign(&self, name: &str) -> Result<Saved, CampaignError> {
        let found = self.saved_campaigns()?.into_iter().find(|it| it.campaign.order.name == name);
        let mut saved = found.ok_or_else(|| CampaignError::Unknown(name.into()))?;
        self.read_batches(&mut saved.campaign).await?;
        Ok(saved)
    }

    async fn ensure_funds(&self, saved: &Saved) -> Result<(), CampaignError> {
        let params = self.network().params();
        let Campaign { order, batches, .. } = &saved.campaign;
        let paid: u32 = batches.iter().flatten().map(|batch| batch.count).sum();
        let terms = GiftTerms { amount: order.amount, last_epoch: None, is_stake: false };
        let passes = Amount(params.pass_fee.0 * saved.wanted_deals().len() as u64);
        let unpaid = order.count.saturating_sub(paid) as usize;
        let renewals =
            Amount(params.transfer_fee().0 * u64::from(saved.campaign.unpaid_allowances()));
        let needed = terms.price(params, unpaid).saturating_add(passes).saturating_add(renewals);
        let available = retry(|| self.driver.read_account(self.account())).await?.0.balance;
        let release = || self.release(needed.saturating_sub(params.transfer_fee()));
        let is_covered = needed <= available || retry(release).await?;
        is_covered.then_some(()).ok_or(CampaignError::Short { needed, available })
    }

    pub(super) async fn read_batches(&self, campaign: &mut Campaign) -> Result<(), WalletError> {
        let id = |batch| GiftTx::batch_id(self.account(), campaign.seed.serial(batch));
        let ids = Vec::from_iter((0..campaign.order.count.div_ceil(BATCH)).map(id));
        let queries = Vec::from_iter(ids.chunks(Transaction::MAX_BATCHES).map(<[_]>::to_vec));
        let read = |ids| self.submit_for_batches(Transaction::query(Query::Gifts(ids)));
        campaign.batches =
            stream::iter(queries).map(read).buffered(BATCHES_AT_ONCE).try_concat().await?;
        // Another copy of the key may have made gifts of this name renew.
        let may_renew = campaign.batches.iter().any(Option::is_some)
            && self.account_uplink().latest().is_some_and(|tip| tip.version >= Version::FOURTH);
        if may_renew || campaign.order.allowance.is_some() {
            campaign.allowances = self.read_given(&ids).await?;
            self.read_returns(campaign).await?;
        }
        if campaign.order.kind == Kind::Volunteer {
            self.read_volunteers(campaign).await?;
        }
        self.date(campaign);
        Ok(())
    }

    /// Pays for the batches that are missing, or without `terms` closes those that are open.
    pub(super) async fn send_batches(
        &self,
        campaign: &mut Campaign,
        terms: Option<GiftTerms>,
    ) -> Result<(), WalletError> {
        let is_due = |batch: &u32| match &campaign.batches[*batch as usize] {
            None => terms.is_some(),
            Some(state) => terms.is_none() && state.closed.is_none(),
        };
        let due = Vec::from_iter((0..campaign.batches.len() as u32).filter(is_due));
        // The last batch goes first and alone, so the ledger always shows where a campaign ends.
        let (others, last) = due.split_at(due.len().saturating_sub(1));
        for due in [last, others] {
            let sent =
                stream::iter(due.to_vec()).map(|batch| self.send_batch(campaign, batch, terms));
            let states: Vec<_> = sent.buffered(BATCHES_AT_ONCE).try_concat().await?;
            for (batch, state) in due.iter().zip(states) {
                campaign.batches[*batch as usize] = state;
            }
        }
        self.date(campaign);
        if self.has_notes() {
            self.refresh().await.ok();
        }
        Ok(())
    }

    async fn send_batch(
        &self,
        campaign: &Campaign,
        batch: u32,
        terms: Option<GiftTerms>,
    ) -> Result<Vec<Option<BatchState>>, WalletError> {
        let network = self.network().id();
        let Campaign { seed, giver, .. } = *campaign;
        let places = campaign.places_of(batch);
        let sign = move |terms: GiftTerms| {
            let keys = places.map(|place| seed.gift(place, terms.amount).key());
            let consent = Consent { to: giver };
            GiftBatch {
                terms,
                keys: keys.map(|key| (key.public(), key.sign(network, &consent))).collect(),
            }
        };
        let signed = tollgate_runtime::spawn_blocking(move || terms.map(sign)).await;
        let tx = GiftTx {
            valid_through: self.latest_epoch().plus(AccountTx::LIFE_EPOCHS),
            serial: seed.serial(batch),
            batch: signed.or(Err(WalletError::Stopped))?,
        };
        self.submit_for_batches(Transaction::Gifts(Signed::new(network, self.key(), tx))).await
    }

    async fn submit_for_batches(
        &self,
        transaction: Transaction,
    ) -> Result<Vec<Option<BatchState>>, WalletError> {
        let uplink = match transaction {
            Transaction::Gifts(_) => self.account_uplink().with_hedge_delay(HEDGE_DELAY),
            _ => self.account_uplink().clone(),
        };
        match retry(|| uplink.submit(transaction.clone())).await?.result {
            TxResult::Gifts(states) => Ok(states),
            _ => Err(CallError::Forged.into()),
        }
    }

    fn date(&self, campaign: &mut Campaign) {
        let last = campaign.batches.iter().flatten().filter_map(|it| it.terms.last_epoch).min();
        campaign.expires = last.and_then(|last| self.account_uplink().start_of(last.next()));
    }
}

impl Campaign {
    /// Another copy of the key may have used the name for something else.
    fn check_batches(&self) -> Result<(), CampaignError> {
        let Order { amount, kind, ref name, .. } = self.order;
        for (batch, state) in (0..).zip(&self.batches) {
            let ordered = (amount, kind == Kind::Volunteer, self.places_of(batch).len() as u32);
            if let Some(BatchState { terms, count, .. }) = *state
                && (terms.amount, terms.is_stake, count) != ordered
            {
                return Err(CampaignError::NameInUse(name.clone()));
            }
        }
        let ordered = self.order.allowance.map(|terms| terms.every_ms);
        let mut periods = self.allowances.iter().flatten().map(|given| Some(given.terms.every_ms));
        if let Some(every_ms) = periods.find(|every_ms| *every_ms != ordered) {
            return Err(CampaignError::OtherPeriod { name: name.clone(), every_ms });
        }
        Ok(())
    }
}
