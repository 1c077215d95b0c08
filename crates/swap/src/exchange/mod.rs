//! An exchange: it lists its prices on the ledger, and takes the other side of whatever is ordered and paid for.
//!
//! It holds only its own money, and needs no open port. It also carries every final claim's preimage to the ledger,
//! whoever made the swap, so that a buyer who cannot see the chain needs just one honest exchange.

mod config;
mod inbox;
mod watchtower;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tollgate_platform::clock;
use tollgate_protocol::{
    AccountId, Action, Amount, ChainAddress, Letter, ListedOffer, LockId, LockStatus, Offer,
    SecretKey, SwapAction, Timestamp, codec,
};
use tollgate_uplink::Uplink;

pub use self::config::Config;
pub use self::inbox::{Inbox, Waiting};
use self::watchtower::Watchtower;
use crate::chain::{Call, ChainKey, Node};
use crate::driver::Driver;
use crate::report::Label;
use crate::store::{Store, Writer};
use crate::{Message, Order, Quote, Report, Swap, SwapError, ledger};

/// A swap that has ended is kept this long after its deadline, in case a restart of the ledger undoes it.
const KEPT_MS: u64 = 28 * 24 * 3_600_000;

/// See the module.
pub struct Exchange {
    config: Config,
    key: SecretKey,
    uplink: Uplink,
    driver: Driver,
    disk: Writer,
    swaps: BTreeMap<LockId, Swap>,
    inbox: Inbox,
    next_letter: u64,
    watchtower: Watchtower,
    /// The first block whose claims have not been carried to the ledger.
    next_block: Option<u64>,
    /// Its node and its terms, once that node has answered.
    market: Option<Arc<(Node, Offer)>>,
    listed: Option<ListedOffer>,
    problem: Option<String>,
}

/// How an exchange is doing.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Where its credit is.
    pub account: AccountId,
    /// Where its tokens and its gas are.
    pub address: ChainAddress,
    /// What went wrong in its last round.
    pub problem: Option<String>,
    /// Its offer, as customers see it.
    pub offer: Option<Quote>,
    /// How many orders nobody has paid for yet.
    pub unpaid_orders: usize,
    /// How many swaps are under way.
    pub open_swaps: usize,
    /// Its newest swaps, newest first.
    pub swaps: Vec<Report>,
}

impl Exchange {
    /// The pause between two rounds.
    pub const POLL: Duration = Duration::from_secs(2);

    /// Takes the data folder, and reads the swaps in it. It waits for nothing else.
    pub fn open(config: Config, key: SecretKey, uplink: Uplink) -> Result<Self, SwapError> {
        config.check()?;
        let store = Store(config.data.clone());
        let disk = store.take()?;
        let own = store
            .swaps(None)?
            .into_iter()
            .filter(|swap| swap.order.network == uplink.network().id());
        Ok(Self {
            swaps: own.map(|swap| (swap.order.id(), swap)).collect(),
            driver: Driver::new(key.clone(), uplink.clone()),
            inbox: Inbox::default(),
            next_letter: 0,
            watchtower: Watchtower::default(),
            next_block: None,
            market: None,
            listed: None,
            problem: Some("it is starting".into()),
            config,
            key,
            uplink,
            disk,
        })
    }

    /// How it is doing.
    pub fn status(&self) -> Status {
        const SHOWN: usize = 50;
        let mut swaps = Vec::from_iter(self.swaps.values());
        swaps.sort_by_key(|swap| std::cmp::Reverse(swap.order.deadline_s));
        let report = |swap: &Swap| {
            let offer = self
                .market
                .as_ref()
                .map(|market| &market.1)
                .filter(|offer| offer.token == swap.order.token);
            let label =
                offer.map(|offer| Label { symbol: offer.symbol.clone(), decimals: offer.decimals });
            Report::new(swap, label.unwrap_or_default())
        };
        Status {
            account: self.key.id(),
            address: ChainKey::of(&self.key).address(),
            problem: self.problem.clone(),
            offer: self.listed.clone().map(Quote::from),
            unpaid_orders: self.inbox.count(),
            open_swaps: self.unfinished().len(),
            swaps: swaps.into_iter().take(SHOWN).map(report).collect(),
        }
    }

    /// Does all that can be done now, and returns the first thing that could not.
    pub async fn advance(&mut self) -> Result<(), SwapError> {
        let market = self.market().await;
        if let Some(market) = self.driver.note(market) {
            let (node, offer) = &*market;
            let listed = self.list(node, offer).await;
            self.driver.note(listed);
            let read = self.read_letters(offer).await;
            self.driver.note(read);
            self.admit(node).await;
            let mut swaps = self.unfinished();
            swaps.retain(|swap| swap.order.chain == node.chain() && self.driver.is_due(swap));
            self.driver.advance(&self.disk, Some(node), &mut swaps).await;
            self.swaps.extend(swaps.into_iter().map(|swap| (swap.order.id(), swap)));
            let carried = self.carry_claims(node).await;
            self.driver.note(carried);
            let watched = self.watch_others(offer).await;
            self.driver.note(watched);
        }
        self.prune();
        let result = self.driver.end_round();
        self.problem = result.as_ref().err().map(ToString::to_string);
        result
    }

    /// Takes its prices off the board, so that nobody pays an exchange that has stopped.
    pub async fn close(self) -> Result<(), SwapError> {
        let Some(ListedOffer { offer, .. }) = self.listed.clone() else { return Ok(()) };
        self.publish(Offer { sells_at: None, buys_at: None, ..offer }).await
    }

    async fn market(&mut self) -> Result<Arc<(Node, Offer)>, SwapError> {
        if let Some(market) = &self.market {
            return Ok(market.clone());
        }
        let node = Node::connect(&self.config.rpc, ChainKey::of(&self.key)).await?;
        let offer = self.config.offer(&node).await?;
        Ok(self.market.insert((node, offer).into()).clone())
    }

    /// Keeps its offer on the board, with prices only while it can honour them.
    async fn list(&mut self, node: &Node, offer: &Offer) -> Result<(), SwapError> {
        let (offers, now) = ledger::board(&self.uplink).await?;
        self.watchtower.handle_board(&offers, self.key.id(), offer);
        let own = offers.into_iter().find(|listed| listed.account == self.key.id());
        self.listed = own.filter(|listed| ledger::is_current(listed, now));
        let ready = prepare(node, offer, now).await;
        let wanted = match ready {
            Ok(budget) => Offer { budget, ..offer.clone() },
            Err(_) => Offer { sells_at: None, buys_at: None, ..offer.clone() },
        };
        self.driver.note(ready);
        match &self.listed {
            Some(listed)
                if listed.offer == wanted && now.ms_since(listed.renewed) < ledger::RENEWAL_MS =>
            {
                Ok(())
            }
            _ => self.publish(wanted).await,
        }
    }

    async fn publish(&self, offer: Offer) -> Result<(), SwapError> {
        let needed = self.uplink.network().params().transfer_fee();
        let available: Amount = ledger::in_time(self.uplink.account(self.key.id())).await?.balance;
        if self.listed.is_none() && needed > available {
            return Err(SwapError::Unlisted(self.key.id()));
        }
        Ok(ledger::act(&self.uplink, &self.key, Action::Swap(SwapAction::Offer(offer.into())))
            .await?)
    }

    async fn read_letters(&mut self, offer: &Offer) -> Result<(), SwapError> {
        if self.listed.is_none() {
            return Ok(());
        }
        let log = self.uplink.network().log();
        for _ in 0..Letter::MAX_KEPT / Letter::MAX_AT_ONCE {
            let (letters, next) =
                ledger::letters(&self.uplink, self.key.id(), self.next_letter).await?;
            let now = self.uplink.latest().map_or_else(clock::now, |block| block.time);
            for letter in &letters {
                match codec::decode(&letter.body, Letter::MAX_BYTES) {
                    Ok(Message::Order(order)) if order.network != self.uplink.network().id() => {}
                    Ok(Message::Order(order)) => {
                        // Tokens may have been sent to the vault of one that had ended.
                        if self.swaps.get(&order.id()).is_none_or(|swap| swap.has_ended(log)) {
                            self.inbox.handle_order(order, self.key.id(), offer, now);
                        }
                    }
                    Ok(Message::Consent(id, consent)) => {
                        let Some(swap) =
                            self.swaps.get_mut(&id).filter(|swap| !swap.has_ended(log))
                        else {
                            continue;
                        };
                        let mut next = *swap;
                        next.handle_consent(&self.key, consent);
                        self.disk.replace_swap(swap, next).await?;
                    }
                    Err(_) => {}
                }
            }
            self.next_letter = next;
            if letters.len() < Letter::MAX_AT_ONCE {
                break;
            }
        }
        Ok(())
    }

    /// Reads a page of another exchange's mailbox, and queues overdue orders for a look at their vaults.
    async fn watch_others(&mut self, offer: &Offer) -> Result<(), SwapError> {
        let Some(now) = self.uplink.latest().map(|block| block.time) else { return Ok(()) };
        let network = self.uplink.network();
        if let Some((other, first)) = self.watchtower.next_mailbox() {
            let (letters, next) = ledger::letters(&self.uplink, other, first).await?;
            self.watchtower.handle_page(other, next);
            for letter in letters {
                if let Ok(Message::Order(order)) = codec::decode(&letter.body, Letter::MAX_BYTES)
                    && order.network == network.id()
                    && inbox::is_in_reach(&order, offer, now)
                {
                    self.watchtower.handle_order(order);
                }
            }
        }
        for order in self.watchtower.take_overdue(now) {
            if self.swaps.get(&order.id()).is_none_or(|swap| swap.has_ended(network.log())) {
                self.inbox.handle_order(order, self.key.id(), offer, now);
            }
        }
        Ok(())
    }

    /// Makes swaps of some of the orders that have been paid for.
    async fn admit(&mut self, node: &Node) {
        let batch = self.inbox.next_batch();
        let orders = Vec::from_iter(batch.iter().map(|waiting| waiting.order));
        let views = self.driver.look(Some(node), &orders).await;
        for (waiting, view) in batch.into_iter().zip(views) {
            let Some(new) = self.inbox.handle_view(waiting, &view) else { continue };
            let id = new.order.id();
            let swap = self.swaps.get(&id).map_or(new, |ended| ended.reopened());
            if self.driver.note(self.disk.save_swap(swap).await).is_some() {
                self.swaps.insert(id, swap);
            }
        }
    }

    async fn carry_claims(&mut self, node: &Node) -> Result<(), SwapError> {
        let first = match self.next_block {
            Some(first) => first,
            None => node.block_before(Order::LIFE_MS + Order::UNLOCK_MS).await?,
        };
        self.next_block = Some(first);
        let (claims, next) = node.claims(first).await?;
        let ids = Vec::from_iter(claims.iter().map(|(id, _)| *id));
        let locks = ledger::locks(&self.uplink, &ids).await?;
        for ((id, preimage), (lock, _)) in claims.into_iter().zip(locks) {
            if lock.is_some_and(|lock| {
                lock.status == LockStatus::Locked && lock.terms.hash == preimage.hash()
            }) {
                ledger::unlock(&self.uplink, id, preimage).await?;
            }
        }
        self.next_block = Some(next);
        Ok(())
    }

    fn unfinished(&self) -> Vec<Swap> {
        let log = self.uplink.network().log();
        self.swaps.values().filter(|swap| !swap.has_ended(log)).copied().collect()
    }

    fn prune(&mut self) {
        let Some(block) = self.uplink.latest() else { return };
        let log = self.uplink.network().log();
        let is_old = |_: &_, swap: &mut Swap| {
            swap.has_ended(log) && block.time.ms_since(swap.order.deadline()) > KEPT_MS
        };
        for (_, swap) in self.swaps.extract_if(.., is_old) {
            self.disk.remove_swap(&swap);
        }
    }
}

/// Deploys the contract and approves it if need be. Once all is ready, it returns the tokens that there are to buy with.
async fn prepare(node: &Node, offer: &Offer, now: Timestamp) -> Result<u128, SwapError> {
    if offer.sells_at.or(offer.buys_at).is_none() {
        return Ok(0);
    }
    node.ensure_current(now).await?;
    node.ensure_gas().await?;
    if offer.buys_at.is_some() && node.allowance(offer.token).await? == 0 {
        node.send(Call::Approve(offer.token)).await?;
    }
    if !node.has_contract("finalized").await? {
        if !node.has_contract("latest").await? {
            node.send(Call::Deploy).await?;
        }
        return Err(SwapError::Deploying);
    }
    if offer.buys_at.is_some() { Ok(node.tokens(offer.token).await?) } else { Ok(0) }
}
