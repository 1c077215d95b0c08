//! Spreading a campaign's invitations over the relays.
//!
//! The giver buys ordinary passes at the ordinary price, so a campaign shows nobody more than passes would. Each pass
//! serves a run of consecutive invitations, so a block of links that leaks gives away few relays.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    AccountTx, Descriptor, Discover, ExitPolicy, Mirror, Pay, Purchase, Refusal, Signed,
};
use tollgate_uplink::CallError;

use super::file::{Saved, Step, Tickets};
use super::returns::AT_ONCE;
use super::{Campaign, CampaignError, Kind, State};
use crate::{Introduction, Invitation, RequestId, Wallet, WalletError, retry};

impl Campaign {
    /// `n` invitations have about `√n` passes. A validator shows one address only a few hundred for free.
    pub(super) fn deal_of(&self, place: u32) -> u32 {
        place / self.order.count.isqrt()
    }

    pub(super) fn relay_count(&self) -> usize {
        let relays = self.deals.values().flat_map(|deal| &deal.relays);
        BTreeSet::from_iter(relays.map(|relay| relay.contact.relay)).len()
    }
}

impl Saved {
    /// Whether an invitation that someone may yet use has no relays at all.
    pub fn lacks_deals(&self) -> bool {
        self.wanted_deals().iter().any(|deal| !self.campaign.deals.contains_key(deal))
    }

    /// The deals that are stale or missing, and that someone may yet use.
    pub fn wanted_deals(&self) -> BTreeSet<u32> {
        let campaign = &self.campaign;
        if campaign.order.kind != Kind::Invitation {
            return BTreeSet::new();
        }
        let is_open = |place: &u32| matches!(campaign.state(*place), State::Empty | State::Waiting);
        let deals = (0..campaign.order.count).filter(is_open).map(|place| campaign.deal_of(place));
        deals.filter(|deal| !self.fresh.contains(deal)).collect()
    }
}

impl Wallet {
    /// Buys one pass from the account, and returns an invitation to its relays, with no gift. A request that is
    /// repeated in the same epoch uses the same pass.
    pub async fn buy_invitation(&self, request: RequestId) -> Result<Invitation, CampaignError> {
        let epoch = retry(|| self.account_uplink().tip()).await?.epoch;
        self.ensure_relays().await?;
        let tickets = Tickets {
            valid_through: epoch.plus(AccountTx::LIFE_EPOCHS),
            first_nonce: u64::from_le_bytes(request.0.prefix()),
        };
        Ok(self.buy_deal(tickets, 0, &self.mirrors().await).await?.1)
    }

    async fn mirrors(&self) -> Vec<Mirror> {
        Vec::from_iter(self.account_uplink().mirrors(&BTreeSet::new()).await.unwrap_or_default())
    }

    pub(super) async fn deal_relays(&self, saved: &mut Saved) -> Result<(), CampaignError> {
        if saved.wanted_deals().is_empty() {
            return Ok(());
        }
        self.ensure_relays().await?;
        let mirrors = &self.mirrors().await;
        self.recover_deals(saved, mirrors).await?;
        let wanted = saved.wanted_deals();
        if wanted.is_empty() {
            return Ok(());
        }
        let life = self.latest_epoch()..=self.latest_epoch().plus(AccountTx::LIFE_EPOCHS);
        let tickets = saved.tickets.filter(|tickets| life.contains(&tickets.valid_through));
        let tickets = tickets.unwrap_or_else(|| Tickets {
            valid_through: *life.end(),
            first_nonce: tollgate_runtime::random(),
        });
        saved.record(self, Step::Buying(tickets)).await?;
        // The first pass is bought alone, so that finding no relay after all costs only one.
        let wanted = Vec::from_iter(wanted);
        for wanted in [wanted[..1].to_vec(), wanted[1..].to_vec()] {
            let deals = stream::iter(wanted).map(|deal| self.buy_deal(tickets, deal, mirrors));
            let mut deals = deals.buffer_unordered(AT_ONCE).ready_chunks(AT_ONCE);
            while let Some(deals) = deals.next().await {
                saved.record(self, Step::Dealt(deals.iter().flatten().cloned().collect())).await?;
                deals.into_iter().try_for_each(|deal| deal.map(drop))?;
            }
        }
        Ok(())
    }

    /// Uses the passes that an earlier run paid for with tickets that have expired since. The ledger refuses the rest.
    async fn recover_deals(
        &self,
        saved: &mut Saved,
        mirrors: &[Mirror],
    ) -> Result<(), CampaignError> {
        let expired = saved.tickets.filter(|tickets| tickets.valid_through < self.latest_epoch());
        let Some(tickets) = expired else { return Ok(()) };
        // So many were on their way, and as many more may have been waiting for the disk.
        let unsure = Vec::from_iter(saved.wanted_deals().into_iter().take(2 * AT_ONCE));
        let deals = stream::iter(unsure).map(|deal| self.buy_deal(tickets, deal, mirrors));
        let mut deals: Vec<_> = deals.buffer_unordered(AT_ONCE).collect().await;
        deals.retain(|deal| {
            !matches!(deal, Err(CampaignError::Wallet(WalletError::Ledger(CallError::Refused(_)))))
        });
        saved.record(self, Step::Dealt(deals.iter().flatten().cloned().collect())).await?;
        deals.into_iter().try_for_each(|deal| deal.map(drop))
    }

    /// Fails if each validator that answers says that a pass would show no relay.
    pub(super) async fn ensure_relays(&self) -> Result<(), CampaignError> {
        let uplink = self.account_uplink();
        let none = Response::HasRelays(false);
        if uplink.ask(&Request::HasRelays, Some).await.ok().is_none_or(|first| first != none) {
            return Ok(());
        }
        let others = uplink.ask_several(&Request::HasRelays).await.unwrap_or_default();
        others.contains(&Response::HasRelays(true)).then_some(()).ok_or(CampaignError::NoRelay)
    }

    async fn buy_deal(
        &self,
        Tickets { valid_through, first_nonce }: Tickets,
        deal: u32,
        mirrors: &[Mirror],
    ) -> Result<(u32, Invitation), CampaignError> {
        let uplink = self.account_uplink();
        let network = self.network().id();
        let nonce = first_nonce.wrapping_add(deal.into());
        let buy = |purchase| {
            let pay = Pay::new(network, self.account(), valid_through, nonce, &[], purchase);
            let (transaction, _) = pay.sign(network, self.key());
            retry(move || uplink.submit(transaction.clone()))
        };
        let mut answer = buy(Purchase::DatedPass).await;
        if let Err(WalletError::Ledger(CallError::Refused(Refusal::WrongNonce { .. }))) = answer {
            // This ticket bought its pass before version 3.
            answer = buy(Purchase::Pass).await;
        }
        let key = Pay::key_for(self.key(), valid_through, nonce);
        let pass = Signed::new(network, &key, Discover { pass: answer?.proof });
        let listings = retry(|| uplink.deal(pass.clone())).await?;
        let mut dealt = Vec::from_iter(listings.iter().map(|it| it.descriptor.unverified()));
        dealt.retain(|relay| relay.prefix.is_some() && !relay.is_second_hop_only());
        if dealt.is_empty() {
            return Err(CampaignError::NoRelay);
        }
        // A newcomer's first connection is quickest through an exit that is not behind NAT.
        dealt.sort_by_key(|relay| {
            (!relay.exit.as_ref().is_some_and(ExitPolicy::is_general), relay.contact.via.is_some())
        });
        let introduce = |relay: &Descriptor| Introduction {
            contact: relay.contact.clone(),
            exit: relay.exit.is_some(),
        };
        let relays = dealt.into_iter().map(introduce).collect();
        Ok((deal, Invitation::to(self.network(), relays, mirrors.to_vec())))
    }
}
