//! An exchange: it lists its prices on the ledger, and takes the other side of whatever is ordered and paid for.
//!
//! It holds only its own money, and needs no open port. It also carries every final claim's preimage to the ledger,
//! whoever made the swap, so that a buyer who cannot see the chain needs just one honest exchange.

mod config;
mod inbox;
mod listing;
mod order_files;
mod overflow;
mod watchtower;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;
use tollgate_platform::clock;
use tollgate_platform::files::{FileError, FolderLock};
use tollgate_protocol::{
    AccountId, ChainAddress, Epoch, Letter, ListedOffer, LockId, LockStatus, Offer, SecretKey,
    Timestamp, codec,
};
use tollgate_uplink::Uplink;

pub use self::config::Config;
pub use self::inbox::Inbox;
use self::inbox::KEPT_MS;
pub use self::order_files::OrderFiles;
use self::watchtower::Watchtower;
use crate::chain::{ChainKey, ClaimLog, Depth, Node};
use crate::driver::Driver;
use crate::machine::RefundRule;
use crate::report::Label;
use crate::store::{Loaded, Store};
use crate::{Message, Order, Quote, Report, Swap, SwapError, ledger, price};

/// See the module.
pub struct Exchange {
    config: Config,
    key: SecretKey,
    uplink: Uplink,
    driver: Driver,
    store: Store,
    _lock: FolderLock,
    swaps: BTreeMap<LockId, Swap>,
    unreadable: Vec<FileError>,
    inbox: Inbox,
    order_files: OrderFiles,
    next_letter: u64,
    watchtower: Watchtower,
    claims: Option<ClaimLog>,
    /// The newest settled epoch when it last asked how far back to read them.
    asked_for_week: Option<Epoch>,
    /// Its node and its terms, once that node has answered.
    market: Option<Arc<(Node, Offer)>>,
    /// Its offer, while that has a mailbox.
    listed: Option<ListedOffer>,
    /// When it could last honour its prices, and its budget then, until it withdraws them.
    last_ready: Option<(Instant, u128)>,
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
        let lock = FolderLock::take(&config.data)?;
        let Loaded { swaps, unreadable } = store.swaps(None)?;
        let own = swaps.into_iter().filter(|swap| swap.order.network == uplink.network().id());
        Ok(Self {
            swaps: own.map(|swap| (swap.order.id(), swap)).collect(),
            driver: Driver::new(key.clone(), uplink.clone(), store.clone()),
            unreadable,
            order_files: OrderFiles::within(&config.data),
            inbox: Inbox::default(),
            next_letter: 0,
            watchtower: Watchtower::default(),
            claims: None,
            asked_for_week: None,
            last_ready: None,
            market: None,
            listed: None,
            problem: Some("it is starting".into()),
            config,
            key,
            uplink,
            store,
            _lock: lock,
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
            offer: self
                .listed
                .clone()
                .filter(|own| ledger::is_current(own, self.now()))
                .map(Quote::from),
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
            let watched = self.watch_others(offer).await;
            self.driver.note(watched);
            let now = self.now();
            let saved = self.order_files.sync(&mut self.inbox, now).await;
            self.driver.note(saved);
            let admitted = self.admit(node).await;
            let mut swaps = self.unfinished();
            swaps.retain(|swap| swap.order.chain == node.chain());
            swaps.retain(|swap| self.driver.is_due(swap) || admitted.contains(&swap.order));
            swaps.sort_by_key(|swap| (swap.stage.is_decided(), swap.order.deadline_s));
            self.driver.advance(Some(node), &mut swaps).await;
            for swap in swaps {
                if swap.notes.refund == RefundRule::Refused {
                    self.inbox.handle_refund_refused(swap.order.id());
                }
                self.swaps.insert(swap.order.id(), swap);
            }
            let carried = self.carry_claims(node).await;
            self.driver.note(carried);
        } else {
            let withdrawn = self.withdraw().await;
            self.driver.note(withdrawn);
        }
        self.prune();
        self.unreadable.retain(|error| error.path.exists());
        self.driver.note(SwapError::if_any_is(&self.unreadable));
        let result = self.driver.end_round();
        self.problem = result.as_ref().err().map(ToString::to_string);
        result
    }

    async fn market(&mut self) -> Result<Arc<(Node, Offer)>, SwapError> {
        if let Some(market) = &self.market {
            return Ok(market.clone());
        }
        let node = Node::connect(&self.config.rpc, ChainKey::of(&self.key)).await?;
        let offer = self.config.offer(&node).await?;
        let market = (self.uplink.network().id(), offer.chain);
        self.inbox =
            self.order_files.load(|order| (order.network, order.chain) == market, self.now())?;
        for swap in self.swaps.values() {
            self.inbox.watch(swap.order, self.key.id(), &offer, self.now());
        }
        Ok(self.market.insert((node, offer).into()).clone())
    }

    async fn read_letters(&mut self, offer: &Offer) -> Result<(), SwapError> {
        let Some(listed) = self.listed.clone() else { return Ok(()) };
        let log = self.uplink.network().log();
        let mut first = self.next_letter;
        // A consent that cannot be saved is read again, but hides no later order.
        let mut is_saved = true;
        for _ in 0..Letter::MAX_KEPT / Letter::MAX_AT_ONCE {
            let (letters, next) = ledger::letters(&self.uplink, self.key.id(), first).await?;
            let now = self.now();
            for letter in &letters {
                match codec::decode(&letter.body, Letter::MAX_BYTES) {
                    Ok(Message::Order(order)) if order.network != self.uplink.network().id() => {}
                    Ok(Message::Order(order)) => {
                        // The customer saw the board, which may still have had the last run's prices.
                        let was_listed =
                            order.chain == offer.chain && price::covers(&listed.offer, &order);
                        let terms = if was_listed { &listed.offer } else { offer };
                        self.inbox.handle_order(order, self.key.id(), terms, now);
                    }
                    Ok(Message::Consent(id, consent)) => {
                        let Some(swap) =
                            self.swaps.get_mut(&id).filter(|swap| !swap.has_ended(log))
                        else {
                            continue;
                        };
                        let mut next = *swap;
                        next.handle_consent(&self.key, consent);
                        is_saved &= self.driver.save(swap, next).await;
                    }
                    Err(_) => {}
                }
            }
            first = next;
            if is_saved {
                self.next_letter = next;
            }
            if letters.len() < Letter::MAX_AT_ONCE {
                break;
            }
        }
        Ok(())
    }

    /// Reads a page of another exchange's mailbox.
    async fn watch_others(&mut self, offer: &Offer) -> Result<(), SwapError> {
        let Some((other, first)) = self.watchtower.next_mailbox() else { return Ok(()) };
        let (letters, next) = ledger::letters(&self.uplink, other, first).await?;
        self.watchtower.handle_page(other, next);
        for letter in letters {
            if let Ok(Message::Order(order)) = codec::decode(&letter.body, Letter::MAX_BYTES)
                && order.network == self.uplink.network().id()
            {
                self.inbox.watch(order, self.key.id(), offer, self.now());
            }
        }
        Ok(())
    }

    /// Makes swaps of some of the orders that have been paid for, and returns those.
    async fn admit(&mut self, node: &Node) -> Vec<Order> {
        let mut admitted = Vec::new();
        let orders = self.inbox.next_batch(self.now());
        let views = self.driver.look(Some(node), &orders, Depth::Latest).await;
        for (order, view) in orders.into_iter().zip(views) {
            let earlier = self.swaps.get(&order.id()).copied();
            let Some(swap) = self.inbox.handle_view(order, &view, earlier) else { continue };
            // It has promised nothing yet, and each later change is saved before it counts.
            self.swaps.insert(order.id(), swap);
            let saved = async { self.store.writer().await?.save_swap(swap).await }.await;
            self.driver.note(saved);
            admitted.push(order);
        }
        admitted
    }

    async fn carry_claims(&mut self, node: &Node) -> Result<(), SwapError> {
        let last_final = node.block("finalized").await?;
        let log = self.claims.get_or_insert_with(|| ClaimLog::new(last_final));
        // A summary may be lost for good, so it asks once in each epoch, each time for the next one.
        let settled = self.uplink.latest().and_then(|block| block.settled);
        if log.ledgers_week_began.is_none()
            && let Some(settled) = settled
            && self.asked_for_week.replace(settled) != Some(settled)
        {
            let epochs = ClaimLog::HISTORY_MS.div_ceil(self.uplink.network().params().epoch_ms);
            let first = ledger::in_time(self.uplink.epoch(Epoch(settled.0.saturating_sub(epochs))));
            log.ledgers_week_began = first.await.ok().map(|summary| summary.start_ms);
        }
        let read = log.read(node, last_final).await;
        let ids = Vec::from_iter(log.found.iter().map(|(id, _)| *id));
        let locks = ledger::locks(&self.uplink, &ids).await?;
        for ((id, preimage), (lock, _)) in log.found.clone().into_iter().zip(locks) {
            if lock.is_some_and(|lock| {
                lock.status == LockStatus::Locked && lock.terms.hash == preimage.hash()
            }) {
                ledger::unlock(&self.uplink, id, preimage).await?;
            }
            log.found.remove(&(id, preimage));
        }
        Ok(read?)
    }

    fn now(&self) -> Timestamp {
        self.uplink.latest().map_or_else(clock::now, |block| block.time)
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
            self.store.remove_swap(&swap);
        }
    }
}
