//! Carries out what [swaps](Swap) decide: it reads both sides, saves, and only then sends.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::Instant;
use tollgate_platform::clock;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{ListedOffer, Refusal, SecretKey, SwapAction};
use tollgate_uplink::{CallError, Uplink};

use crate::chain::{Call, ChainError, Depth, Node, Readings};
use crate::ledger::Release;
use crate::machine::{Action, ChainView, LedgerView, RefundRule, View};
use crate::store::Store;
use crate::{Message, Order, Side, Stage, Swap, SwapError, ledger, price};

/// A letter that has reached a mailbox is posted again after this long, in case it was pushed out or forgotten.
const REPOST_AFTER: Duration = Duration::from_secs(60);

/// A swap that is off waits for hours, so it is looked at only in one round of this many.
const SLOW_ROUNDS: u64 = 16;

/// A buyer reads the board in one round of this many, to see whether she should still pay.
const BOARD_ROUNDS: u64 = 4;

const READS_AT_ONCE: usize = 8;

const READINGS: &str = "readings";

pub struct Driver {
    store: Store,
    key: SecretKey,
    uplink: Uplink,
    posted: Vec<(Message, Instant)>,
    rounds: u64,
    /// Loaded at the first look at a chain.
    readings: Option<Readings>,
    /// The first thing to have gone wrong in this round, unless a claim has.
    trouble: Option<SwapError>,
    /// The disk's last failure, and its round.
    disk_error: Option<(String, u64)>,
    pub release: Option<Release>,
}

impl Driver {
    pub fn new(key: SecretKey, uplink: Uplink, store: Store) -> Self {
        Self {
            store,
            key,
            uplink,
            posted: Vec::new(),
            rounds: 0,
            readings: None,
            trouble: None,
            disk_error: None,
            release: None,
        }
    }

    pub fn is_due(&self, swap: &Swap) -> bool {
        self.rounds.is_multiple_of(SLOW_ROUNDS)
            || !matches!(swap.stage, Stage::Returning | Stage::Cancelled | Stage::Unknown)
    }

    pub fn end_round(&mut self) -> Result<(), SwapError> {
        self.rounds += 1;
        self.trouble.take().map_or(Ok(()), Err)
    }

    /// No failure stops a round, since other swaps may be near their deadlines.
    pub fn note<T>(&mut self, result: Result<T, impl Into<SwapError>>) -> Option<T> {
        let result = result.map_err(Into::into);
        if let Err(SwapError::File(error)) = &result {
            self.disk_error = Some((error.to_string(), self.rounds));
        }
        result.map_err(|error| self.trouble.get_or_insert(error)).ok()
    }

    /// The disk's last failure, until every swap has had a round without one.
    pub fn recent_disk_error(&self) -> Option<String> {
        let (error, round) = self.disk_error.as_ref()?;
        (self.rounds <= round + SLOW_ROUNDS).then(|| error.clone())
    }

    /// What can be seen of these orders, which are all on the node's chain.
    pub async fn look(&mut self, node: Option<&Node>, orders: &[Order], depth: Depth) -> Vec<View> {
        let ids = Vec::from_iter(orders.iter().map(Order::id));
        let log = self.uplink.network().log();
        let locks = ledger::locks(&self.uplink, &ids).await;
        let mut locks = self.note(locks).unwrap_or_default().into_iter();
        let mut vaults = Vec::new().into_iter();
        if let Some(node) = node.filter(|_| !orders.is_empty()) {
            let read = self.read_vaults(node, orders, depth).await;
            vaults = self.note(read).unwrap_or_default().into_iter();
        }
        let mut views = Vec::new();
        for _ in orders {
            let ledger = locks.next().map(|(lock, block)| LedgerView { log, block, lock });
            let chain = vaults.next().and_then(|vault| self.note(vault));
            let now = ledger.map_or_else(clock::now, |ledger| ledger.block.time);
            views.push(View { now, ledger, chain, is_offered: None });
        }
        views
    }

    /// Takes each of these swaps one step on.
    pub async fn advance(&mut self, node: Option<&Node>, swaps: &mut [Swap]) {
        let orders = Vec::from_iter(swaps.iter().map(|swap| swap.order));
        let began = clock::now();
        // A machine that was suspended meanwhile would act on what is no longer so.
        let is_stale = || clock::now().ms_since(began) > Order::MAX_BLOCK_AGE_MS;
        let mut views = self.look(node, &orders, Depth::Final).await;
        self.note(views.iter().try_for_each(ensure_current));
        self.check_offers(swaps, &mut views).await;
        let mut covered = 0;
        if let Some(node) = node.filter(|_| views.iter().any(|view| view.chain.is_some())) {
            covered = self.note(node.claims_covered().await).unwrap_or(0);
        }
        // Each claim keeps its gas until it is final, and each other call for this round.
        let claiming = swaps.iter().zip(&views).filter(|(swap, view)| swap.is_claiming(view));
        let mut promised = claiming.count() as u128;
        let mut actions = Vec::new();
        let mut waiting_for_gas = 0;
        for (place, (swap, view)) in swaps.iter_mut().zip(views).enumerate() {
            let step = |has_gas| {
                let chain = view.chain.map(|chain| ChainView { has_gas, ..chain });
                let mut next = *swap;
                let wanted =
                    next.step(&self.key, self.uplink.network().params(), &View { chain, ..view });
                (next, wanted.iter().any(|action| matches!(action, Action::Call(_))), wanted)
            };
            let has_gas = covered > promised;
            let (next, takes_gas, wanted) = step(has_gas);
            waiting_for_gas += u128::from(!has_gas && !takes_gas && step(true).1);
            promised += u128::from(takes_gas && !swap.is_claiming(&view));
            // A first claim is saved only at the moment that it can be sent.
            let is_first_claim = next.has_revealed() && !swap.has_revealed();
            if is_first_claim || !is_stale() && self.save(swap, next).await {
                actions.extend(wanted.into_iter().map(|action| (place, next, action)));
            } else {
                // A disk that fails must hold up neither what promises nothing, nor a claim that it has already.
                let needs_no_save = |action: &Action| match action {
                    Action::Call(Call::Claim(..)) => swap.has_revealed(),
                    Action::Call(Call::Refund(_)) | Action::Unlock(_) | Action::TakeBack => true,
                    _ => false,
                };
                actions.extend(
                    wanted.into_iter().filter(needs_no_save).map(|action| (place, *swap, action)),
                );
            }
        }
        actions.sort_by_key(|(_, swap, action)| match action {
            Action::Call(Call::Claim(..)) => 0,
            Action::Call(_) => 1,
            // Credit that has been paid for comes before any new sale.
            _ if swap.stage == Stage::Done => 2,
            _ => 3,
        });
        self.posted.retain(|(_, at)| at.elapsed() < REPOST_AFTER);
        for (place, next, action) in actions.into_iter().take_while(|_| !is_stale()) {
            let swap = &mut swaps[place];
            if let Action::Call(claim @ Call::Claim(..)) = action {
                let Some(node) = node else { continue };
                let sent = async {
                    let account = node.account().await?;
                    if !is_stale() && self.store.replace_swap(swap, next).await? {
                        node.send_from(account, claim, promised).await?;
                    }
                    Ok::<_, SwapError>(())
                }
                .await;
                self.trouble.take_if(|_| sent.is_err());
                self.note(sent);
                continue;
            }
            let sent = self.send(node, swap, action, promised).await;
            let is_halted = matches!(
                sent,
                Err(SwapError::Ledger(CallError::Unanswered(RpcError::Unreachable)))
            );
            self.note(sent);
            if is_halted {
                break;
            }
        }
        if let Some(node) = node.filter(|_| waiting_for_gas > 0) {
            self.note(node.ensure_gas_for(promised + waiting_for_gas).await);
        }
    }

    /// Returns whether the swap is now `next`.
    pub async fn save(&mut self, swap: &mut Swap, next: Swap) -> bool {
        let replaced = self.store.replace_swap(swap, next).await;
        self.note(replaced) == Some(true)
    }

    /// Only a failure to read the newest block, or a wrong chain, fails them all.
    async fn read_vaults(
        &mut self,
        node: &Node,
        orders: &[Order],
        depth: Depth,
    ) -> Result<Vec<Result<ChainView, ChainError>>, ChainError> {
        let mut last_final = None;
        match node.ensure_chain().await {
            Err(error @ ChainError::WrongChain(_)) => return Err(error),
            Ok(()) if depth == Depth::Final => {
                last_final = self.note(node.block("finalized").await)
            }
            checked => drop(self.note(checked)),
        }
        let newest = node.block("latest").await?;
        let all = stream::iter(Vec::from_iter(orders.iter().map(Order::terms)));
        let load = || self.store.load(READINGS).unwrap_or_default();
        let readings = parking_lot::Mutex::new(self.readings.get_or_insert_with(load).clone());
        let looks = all.map(|terms| node.look(terms, newest, last_final, &readings));
        let vaults = looks.buffered(READS_AT_ONCE).collect().await;
        let readings = readings.into_inner();
        // A command that takes one step has ended by the time that the blocks it read are final.
        if self.readings.replace(readings.clone()).as_ref() != Some(&readings) {
            let saved = async { self.store.writer().await?.save(READINGS, readings).await }.await;
            self.note(saved);
        }
        Ok(vaults)
    }

    /// Adds what the board says to the views of this party's unpaid purchases.
    async fn check_offers(&mut self, swaps: &[Swap], views: &mut [View]) {
        let is_unpaid = |swap: &Swap| {
            (swap.order.side(), swap.order.customer) == (Side::Buy, self.key.id())
                && matches!(swap.stage, Stage::AwaitingPayment | Stage::AwaitingLock)
        };
        let has_ledger = views.iter().any(|view| view.ledger.is_some());
        if !(self.rounds.is_multiple_of(BOARD_ROUNDS) && has_ledger && swaps.iter().any(is_unpaid))
        {
            return;
        }
        let offers = ledger::offers(&self.uplink).await;
        let Some((offers, _)) = self.note(offers) else { return };
        let fee = self.uplink.network().params().transfer_fee();
        for (Swap { order, .. }, view) in swaps.iter().zip(views) {
            view.is_offered = Some(offers.iter().any(|listed| {
                listed.account == order.exchange
                    && price::covers(&listed.offer, order)
                    && order.credit.saturating_add(fee) <= listed.balance
            }));
        }
    }

    async fn send(
        &mut self,
        node: Option<&Node>,
        swap: &mut Swap,
        action: Action,
        gas_shares: u128,
    ) -> Result<(), SwapError> {
        let Self { store, key, uplink, posted, release, .. } = self;
        let order = swap.order;
        let act = |action| ledger::act(uplink, key, tollgate_protocol::Action::Swap(action));
        match action {
            Action::Lock(terms) => {
                // A running client may have bought notes since the sale began.
                if release.is_some() {
                    let needed =
                        order.credit.saturating_add(uplink.network().params().transfer_fee());
                    ledger::top_up(uplink, key.id(), needed, release.as_ref()).await?;
                }
                // Every lock has a name, since the ledger may take no other from this key. Credit that has been paid
                // for is locked again whatever became of its sale's name.
                let name = match order.side() == Side::Sell && !swap.has_revealed() {
                    true => ledger::name_of_sale(order.nonce),
                    false => ledger::name_of_lock(terms),
                };
                act(SwapAction::NamedLock(terms, name)).await?
            }
            Action::TakeBack => act(SwapAction::Refund(order.id())).await?,
            Action::Unlock(preimage) => ledger::unlock(uplink, order.id(), preimage).await?,
            Action::Post(message) if posted.iter().any(|(known, _)| *known == message) => {}
            Action::Post(message) => {
                match ledger::post(uplink, order.exchange, message).await {
                    // She writes only for the exchange's sake, if it ever comes back.
                    Err(CallError::Refused(Refusal::NoOffer))
                        if order.side() == Side::Sell && swap.stage != Stage::AwaitingPayment => {}
                    sent => sent?,
                }
                posted.push((message, Instant::now()));
                let mut next = *swap;
                next.handle_order_posted();
                store.replace_swap(swap, next).await?;
            }
            Action::Appeal => {
                let (mut offers, _) = ledger::offers(uplink).await?;
                offers.retain(|listed| {
                    (listed.offer.chain, listed.offer.token) == (order.chain, order.token)
                });
                let post = |listed: ListedOffer| {
                    ledger::post(uplink, listed.account, Message::Order(order))
                };
                if join_all(offers.into_iter().map(post)).await.iter().any(Result::is_ok) {
                    let mut next = *swap;
                    next.handle_appeal_posted();
                    store.replace_swap(swap, next).await?;
                }
            }
            Action::Call(call) => {
                let node = node.ok_or(SwapError::NoNode)?;
                match (call, node.send_from(node.account().await?, call, gas_shares).await) {
                    // A node that lags has not seen the vault close.
                    (Call::Refund(_), Err(ChainError::Reverted(why)))
                        if !why.contains("too early") =>
                    {
                        tracing::warn!(
                            "the token refuses the refund of swap {:.8}: {why}",
                            order.id()
                        );
                        let mut next = *swap;
                        next.notes.refund = RefundRule::Refused;
                        store.replace_swap(swap, next).await?;
                    }
                    (_, sent) => sent?,
                }
            }
        }
        Ok(())
    }
}

fn ensure_current(view: &View) -> Result<(), ChainError> {
    let newest = view.chain.map_or(view.now, |chain| chain.latest.time);
    let is_current = view.now.ms_since(newest) <= Order::MAX_BLOCK_AGE_MS;
    is_current.then_some(()).ok_or(ChainError::Stale(newest))
}
