//! A giver's revocations, caps and reclaims, which must outlast a restart of the network that loses their blocks.
//!
//! Each is saved before it is sent, and again with the block that confirmed it. Unlike a payment, one does no harm if
//! it runs twice, so the wallet sends a lost one again unasked, and tells its user. One whose command was cut short
//! stands only if the ledger has it when the wallet next looks, or if a restart has made that unknowable.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tollgate_protocol::{
    AccountId, AllowanceAction, AllowanceTerms, Digest, GiftTx, GivenAllowances, NetworkId,
    Timestamp, Transaction,
};

use super::{BATCH, Campaign, CampaignError};
use crate::outbox::Confirmation;
use crate::{Wallet, WalletError};

/// A change to gifts that have been made.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Change {
    /// Ends the allowances at these places of each serial's batch.
    Revoke(Vec<(Digest, Vec<u16>)>),
    /// Ends all of a campaign's allowances.
    RevokeAll,
    /// Sets the most periods that each of a campaign's allowances pays.
    Cap(Option<u32>),
    /// Takes back a campaign's gifts that are waiting.
    Reclaim,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    /// It stands unless a restart loses this block.
    Sent(Confirmation),
    /// A restart has lost its gifts too. It applies if they are paid for again.
    Dormant,
    /// A restart has lost this cap, and another device has since set a lower one.
    Overruled,
    /// Its command was cut short before it took effect.
    Dropped,
}

/// When a link was revoked by its number, or as unlisted.
#[derive(Clone, Copy)]
pub(super) struct Revocation {
    pub time: Timestamp,
    /// See [`Decision::names_returns`].
    pub names_returns: bool,
}

/// A line of the campaigns' file. A later one for the same [subject](Self::has_subject_of) replaces it.
#[derive(Clone, Serialize, Deserialize)]
struct Decision {
    giver: (NetworkId, AccountId),
    /// Absent for allowances that have no name here.
    campaign: Option<String>,
    change: Change,
    time_ms: Timestamp,
    status: Status,
    /// The caps that this one, and those before it, have replaced.
    former_caps: BTreeSet<Option<u32>>,
    was_lost: bool,
    /// Whether it [takes back](Wallet::take_back) the gifts that wait. That needs their campaign, and release 30d6a837
    /// did not.
    #[serde(default)]
    names_returns: bool,
}

impl Decision {
    fn is_awaited(&self) -> bool {
        matches!(self.status, Status::Sent(block) if block.is_awaited())
    }

    fn has_subject_of(&self, other: &Self) -> bool {
        let are_caps = matches!((&self.change, &other.change), (Change::Cap(_), Change::Cap(_)));
        self.campaign == other.campaign && (are_caps || self.change == other.change)
    }

    fn describe(&self) -> String {
        let whose = self.campaign.as_ref().map_or("unlisted gifts".into(), |it| format!("`{it}`"));
        let what = match self.change {
            Change::Revoke(_) | Change::RevokeAll => "a revocation",
            Change::Cap(_) => "a change of cap",
            Change::Reclaim => "a reclaim",
        };
        format!("{what} of {whose}, made on {}", self.time_ms.utc())
    }
}

impl Wallet {
    /// A sentence for each revocation, cap or reclaim that a restart of the network has lost.
    pub async fn lost_decisions(&self) -> Result<Vec<String>, WalletError> {
        let remarks = self.decisions()?.into_iter().filter_map(|it| self.remark_on(&it));
        Ok(remarks.collect())
    }

    /// Makes a change, and sees that it lasts.
    pub(super) async fn decide(
        &self,
        campaign: Option<&mut Campaign>,
        change: Change,
    ) -> Result<(), CampaignError> {
        let _turn = self.driver.decision_lock.lock().await;
        let mut decision = Decision {
            giver: (self.network().id(), self.account()),
            campaign: campaign.as_ref().map(|campaign| campaign.order.name.clone()),
            change,
            time_ms: self.driver.earliest_now(),
            status: Status::Sent(Confirmation::awaited(self.network())),
            former_caps: campaign.iter().flat_map(|campaign| campaign.caps()).collect(),
            was_lost: false,
            names_returns: campaign.is_some(),
        };
        if let Some(earlier) = self.decisions()?.into_iter().find(|it| it.has_subject_of(&decision))
        {
            decision.former_caps.extend(earlier.former_caps);
            // What the earlier one has returned without a name is no longer there to take back.
            if matches!(earlier.status, Status::Sent(_)) {
                decision.names_returns &= earlier.names_returns;
            }
        }
        self.append_to_campaigns(&decision).await?;
        decision.status = self.carry_out(campaign, &decision.change).await?;
        // If this fails, it is only looked into again.
        self.append_to_campaigns(&decision).await.ok();
        Ok(())
    }

    /// Makes again each decision that a restart has lost, or whose gifts have been paid for again since. It also settles
    /// those that were cut short.
    pub(crate) async fn redo_decisions(&self) -> Result<(), CampaignError> {
        let is_due =
            |it: &Decision| self.is_lost(it) || it.is_awaited() || it.status == Status::Dormant;
        self.redo(is_due).await.map(drop)
    }

    /// Applies what was decided about a campaign that a restart has lost, and that has now been paid for again.
    pub(super) async fn redo_dormant_decisions(&self, name: &str) -> Result<bool, CampaignError> {
        let is_own = |it: &Decision| it.campaign.as_deref() == Some(name);
        self.redo(|decision| decision.status == Status::Dormant && is_own(decision)).await
    }

    /// Whether a campaign was reclaimed, before a restart lost it.
    pub(super) fn was_reclaimed(&self, name: &str) -> Result<bool, WalletError> {
        Ok(self.decisions()?.iter().any(|decision| {
            decision.campaign.as_deref() == Some(name)
                && (&decision.change, decision.status) == (&Change::Reclaim, Status::Dormant)
        }))
    }

    /// The first revocation of each of a campaign's places that has one of its own.
    pub(super) fn revocations(
        &self,
        campaign: &Campaign,
    ) -> Result<BTreeMap<u32, Revocation>, WalletError> {
        let mut first = BTreeMap::new();
        for Decision { change, time_ms: time, status, names_returns, .. } in self.decisions()? {
            if let (Change::Revoke(batches), Status::Sent(_)) = (change, status) {
                for place in campaign.places_in(&batches) {
                    first.entry(place).or_insert(Revocation { time, names_returns });
                }
            }
        }
        Ok(first)
    }

    /// Returns whether any was due. One that fails holds up no other.
    async fn redo(&self, is_due: impl Fn(&Decision) -> bool) -> Result<bool, CampaignError> {
        let _turn = self.driver.decision_lock.lock().await;
        let mut outcome = Ok(false);
        for decision in self.decisions()?.into_iter().filter(is_due) {
            let what = decision.describe();
            outcome = match self.redo_one(decision).await {
                Ok(()) => outcome.map(|_| true),
                Err(error) => Err(CampaignError::NotRedone { what, why: error.to_string() }),
            };
        }
        outcome
    }

    async fn redo_one(&self, mut decision: Decision) -> Result<(), CampaignError> {
        let mut campaign = match &decision.campaign {
            Some(name) => Some(self.read_campaign(name).await?.campaign),
            None => None,
        };
        if decision.is_awaited() {
            let is_in_force = self.is_in_force(campaign.as_ref(), &decision.change).await?;
            // Those answers may have told of a restart.
            if !self.is_lost(&decision) {
                return Ok(self.settle_decision(decision, is_in_force).await?);
            }
        }
        let was_dormant = decision.status == Status::Dormant;
        let caps = Vec::from_iter(campaign.iter().flat_map(Campaign::caps));
        // A cap that this device has never seen is another's, and may be newer. The lower of the two stands.
        let overrules = |cap: &Option<u32>| {
            matches!(decision.change, Change::Cap(own) if cap.unwrap_or(u32::MAX) < own.unwrap_or(u32::MAX))
                && !decision.former_caps.contains(cap)
        };
        decision.status = if caps.iter().any(overrules) {
            Status::Overruled
        } else {
            self.carry_out(campaign.as_mut(), &decision.change).await?
        };
        if let Some(campaign) = campaign.filter(|_| decision.status != Status::Overruled)
            && (campaign.batches.contains(&None) || campaign.lacks_allowances())
        {
            if was_dormant {
                return Ok(());
            }
            decision.status = Status::Dormant;
        }
        decision.was_lost = true;
        self.append_to_campaigns(&decision).await?;
        self.remark_on(&decision).inspect(|remark| tracing::warn!("{remark}"));
        Ok(())
    }

    /// Records how a decision whose command was cut short has ended. If it never took effect, the one before it stands.
    async fn settle_decision(
        &self,
        mut decision: Decision,
        is_in_force: bool,
    ) -> Result<(), WalletError> {
        let mut lines = self.own_decisions()?.into_iter();
        if is_in_force {
            decision.status = self.as_of_now(Confirmation::awaited(self.network()));
        } else if let Some(earlier) =
            lines.rfind(|it| it.has_subject_of(&decision) && !it.is_awaited())
        {
            decision = earlier;
        } else {
            decision.status = Status::Dropped;
        }
        self.append_to_campaigns(&decision).await
    }

    /// Whether the ledger has all of a change.
    async fn is_in_force(
        &self,
        campaign: Option<&Campaign>,
        change: &Change,
    ) -> Result<bool, WalletError> {
        Ok(match (change, campaign) {
            (Change::Revoke(batches), _) => self.still_live(batches).await?.is_empty(),
            (Change::RevokeAll, Some(campaign)) => {
                campaign.allowances.iter().flatten().flat_map(|it| &it.uses).all(|it| it.is_ended)
            }
            (Change::Cap(cap), Some(campaign)) => campaign.caps().all(|it| it == *cap),
            (Change::Reclaim, Some(campaign)) => {
                campaign.batches.iter().flatten().all(|batch| batch.closed.is_some())
            }
            (_, None) => true,
        })
    }

    /// Sends whatever part of a change the ledger lacks. All but `Revoke` need their campaign.
    async fn carry_out(
        &self,
        campaign: Option<&mut Campaign>,
        change: &Change,
    ) -> Result<Status, CampaignError> {
        let awaited = Confirmation::awaited(self.network());
        match (change, campaign) {
            (Change::Revoke(batches), campaign) => {
                if let Some(campaign) = campaign {
                    self.take_back(campaign, campaign.places_in(batches)).await?;
                }
                self.revoke_live(batches).await?;
            }
            (Change::RevokeAll, Some(campaign)) => {
                let places = Vec::from_iter(0..campaign.order.count);
                self.revoke_live(&campaign.by_batch(&places)).await?;
            }
            (&Change::Cap(max_periods), Some(campaign)) => {
                if let Some(terms) = campaign.order.allowance {
                    self.set_terms(campaign, AllowanceTerms { max_periods, ..terms }, true).await?;
                }
            }
            (Change::Reclaim, Some(campaign)) => self.send_batches(campaign, None).await?,
            (_, None) => {}
        }
        Ok(self.as_of_now(awaited))
    }

    /// The status of a decision that the newest block has.
    fn as_of_now(&self, awaited: Confirmation) -> Status {
        let block = self.account_uplink().latest();
        Status::Sent(block.map_or(awaited, |it| awaited.by(&it)))
    }

    async fn revoke_live(&self, batches: &[(Digest, Vec<u16>)]) -> Result<(), CampaignError> {
        for batches in self.still_live(batches).await?.chunks(Transaction::MAX_BATCHES) {
            self.act_as_giver(AllowanceAction::Revoke(batches.to_vec())).await?;
        }
        Ok(())
    }

    /// Those of these allowances that have not ended.
    async fn still_live(
        &self,
        batches: &[(Digest, Vec<u16>)],
    ) -> Result<Vec<(Digest, Vec<u16>)>, WalletError> {
        let id = |(serial, _): &(Digest, _)| GiftTx::batch_id(self.account(), *serial);
        let given = self.read_given(&Vec::from_iter(batches.iter().map(id))).await?;
        let live = batches.iter().zip(given).filter_map(|((serial, places), given)| {
            let GivenAllowances { uses, .. } = given?;
            let is_live =
                |place: &u16| uses.get(usize::from(*place)).is_some_and(|it| !it.is_ended);
            let places = Vec::from_iter(places.iter().copied().filter(is_live));
            (!places.is_empty()).then_some((*serial, places))
        });
        Ok(live.collect())
    }

    fn is_lost(&self, decision: &Decision) -> bool {
        matches!(decision.status, Status::Sent(block) if block.is_lost(self.network()))
    }

    fn remark_on(&self, decision: &Decision) -> Option<String> {
        let since = match decision.status {
            _ if self.is_lost(decision) => "It has not been made again yet.",
            _ if !decision.was_lost => return None,
            Status::Dropped => return None,
            Status::Sent(_) => "It has been made again. What holders took meanwhile stays theirs.",
            Status::Dormant => {
                "Gifts were lost with it, and it applies if they are paid for again."
            }
            Status::Overruled => "The lower cap that another device has set stands.",
        };
        Some(format!("A restart of the network lost {}. {since}", decision.describe()))
    }

    /// The newest line on each subject, in the order of their first.
    fn decisions(&self) -> Result<Vec<Decision>, WalletError> {
        let mut newest = Vec::<Decision>::new();
        for line in self.own_decisions()? {
            match newest.iter_mut().find(|known| known.has_subject_of(&line)) {
                Some(known) => *known = line,
                None => newest.push(line),
            }
        }
        Ok(newest)
    }

    /// Every line of this key's, oldest first.
    fn own_decisions(&self) -> Result<Vec<Decision>, WalletError> {
        let mut lines = self.read_from_campaigns::<Decision>()?;
        lines.retain(|line| line.giver == (self.network().id(), self.account()));
        Ok(lines)
    }
}

impl Campaign {
    /// These places, which are in order, as places within each serial's batch.
    pub(super) fn by_batch(&self, places: &[u32]) -> Vec<(Digest, Vec<u16>)> {
        let of_batch = |places: &[u32]| {
            let within = places.iter().map(|place| (place % BATCH) as u16);
            (self.seed.serial(places[0] / BATCH), within.collect())
        };
        places.chunk_by(|a, b| a / BATCH == b / BATCH).map(of_batch).collect()
    }

    /// The reverse. Other campaigns' batches are passed over.
    fn places_in(&self, batches: &[(Digest, Vec<u16>)]) -> Vec<u32> {
        let numbers = 0..self.order.count.div_ceil(BATCH);
        let firsts = BTreeMap::from_iter(numbers.map(|it| (self.seed.serial(it), it * BATCH)));
        let own =
            batches.iter().filter_map(|(serial, within)| Some((*firsts.get(serial)?, within)));
        own.flat_map(|(first, within)| within.iter().map(move |&it| first + u32::from(it)))
            .collect()
    }
}
