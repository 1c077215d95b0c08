//! Keeps an exchange's offer on the board, with prices only while it can honour them.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{Action, ListedOffer, Offer, SwapAction, Timestamp};

use super::Exchange;
use crate::chain::{Call, ChainError, Node};
use crate::{Order, SwapError, ledger};

/// Each change of the offer costs a fee, so the prices stay while its node fails for no longer than this.
const NODE_GRACE: Duration = Duration::from_secs(20);

impl Exchange {
    /// Takes its prices off the board, so that nobody pays an exchange that has stopped.
    pub async fn close(mut self) -> Result<(), SwapError> {
        // Prices may be on their way to the board. This takes their nonce, or is refused because they have arrived.
        if let Some(market) = self.market.as_ref().filter(|_| self.last_ready.is_some())
            && self.publish(unpriced(&market.1)).await.is_ok()
        {
            return Ok(());
        }
        self.withdraw().await
    }

    /// Takes off whatever prices the board has, which may be those of an earlier run.
    pub(super) async fn withdraw(&mut self) -> Result<(), SwapError> {
        self.read_board().await?;
        match &self.listed {
            Some(ListedOffer { offer, .. }) if *offer != unpriced(offer) => {
                self.publish(unpriced(offer)).await
            }
            _ => Ok(()),
        }
    }

    pub(super) async fn list(&mut self, node: &Node, offer: &Offer) -> Result<(), SwapError> {
        let (board, now) = self.read_board().await?;
        self.watchtower.handle_board(&board, self.key.id(), offer);
        let ready = if let Some(error) = self.driver.recent_disk_error() {
            Err(SwapError::DiskFailing(error))
        } else if self.inbox.is_flooded() {
            Err(SwapError::Flooded)
        } else {
            prepare(node, offer, now).await
        };
        if let Ok(budget) = ready {
            self.last_ready = Some((Instant::now(), budget));
        }
        let may_pass = matches!(ready, Err(SwapError::Chain(_)));
        let is_ready = self.driver.note(ready).is_some();
        self.last_ready.take_if(|(at, _)| !(is_ready || may_pass && at.elapsed() < NODE_GRACE));
        let wanted = match self.last_ready {
            Some((_, budget)) => Offer { budget, ..offer.clone() },
            None => unpriced(offer),
        };
        let is_listed = self.listed.as_ref().is_some_and(|listed| {
            listed.offer == wanted && now.ms_since(listed.renewed) < ledger::RENEWAL_MS
        });
        if is_listed { Ok(()) } else { self.publish(wanted).await }
    }

    async fn read_board(&mut self) -> Result<(Vec<ListedOffer>, Timestamp), SwapError> {
        let (board, now) = ledger::board(&self.uplink).await?;
        self.listed = board.iter().find(|listed| listed.account == self.key.id()).cloned();
        Ok((board, now))
    }

    async fn publish(&self, offer: Offer) -> Result<(), SwapError> {
        let needed = self.uplink.network().params().transfer_fee();
        let available = ledger::in_time(self.uplink.account(self.key.id())).await?.balance;
        if self.listed.is_none() && needed > available {
            return Err(SwapError::Unlisted(self.key.id()));
        }
        Ok(ledger::act(&self.uplink, &self.key, Action::Swap(SwapAction::Offer(offer.into())))
            .await?)
    }
}

fn unpriced(offer: &Offer) -> Offer {
    Offer { sells_at: None, buys_at: None, ..offer.clone() }
}

/// Deploys the contract and approves it if need be. Once all is ready, it returns the tokens that there are to buy with.
async fn prepare(node: &Node, offer: &Offer, now: Timestamp) -> Result<u128, SwapError> {
    node.ensure_chain().await?;
    node.ensure_current(now).await?;
    node.ensure_gas().await?;
    if offer.buys_at.is_some() && node.allowance(offer.token).await? == 0 {
        node.send(Call::Approve(offer.token)).await?;
    }
    if !node.has_contract("latest").await? {
        node.send(Call::Deploy).await?;
        return Err(SwapError::Deploying);
    }
    // A node that has pruned that block's state cannot say.
    if let Ok(false) = node.has_contract("finalized").await {
        return Err(SwapError::Deploying);
    }
    let last_final = node.block("finalized").await?.time();
    if now.ms_since(last_final) > Order::FINALITY_MS {
        return Err(ChainError::Stalled(last_final).into());
    }
    if offer.buys_at.is_some() { Ok(node.tokens(offer.token).await?) } else { Ok(0) }
}
