//! Carries out what [swaps](Swap) decide: it reads both sides, saves, and only then sends.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use tollgate_platform::clock;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{ListedOffer, SecretKey, SwapAction};
use tollgate_uplink::{CallError, Uplink};

use crate::chain::{Call, Node};
use crate::machine::{Action, LedgerView, View};
use crate::store::Writer;
use crate::{Message, Order, Stage, Swap, SwapError, ledger};

/// A letter that has reached a mailbox is posted again after this long, in case it was pushed out or forgotten.
const REPOST_AFTER: Duration = Duration::from_secs(60);

/// A swap that is off waits for hours, so it is looked at only in one round of this many.
const SLOW_ROUNDS: u64 = 16;

pub struct Driver {
    key: SecretKey,
    uplink: Uplink,
    posted: Vec<(Message, Instant)>,
    rounds: u64,
    /// The first thing to have gone wrong in this round.
    trouble: Option<SwapError>,
}

impl Driver {
    pub fn new(key: SecretKey, uplink: Uplink) -> Self {
        Self { key, uplink, posted: Vec::new(), rounds: 0, trouble: None }
    }

    pub fn is_due(&self, swap: &Swap) -> bool {
        self.rounds.is_multiple_of(SLOW_ROUNDS)
            || !matches!(swap.stage, Stage::Returning | Stage::Cancelled)
    }

    pub fn end_round(&mut self) -> Result<(), SwapError> {
        self.rounds += 1;
        self.trouble.take().map_or(Ok(()), Err)
    }

    /// No failure stops a round, since other swaps may be near their deadlines.
    pub fn note<T>(&mut self, result: Result<T, impl Into<SwapError>>) -> Option<T> {
        result.map_err(|error| self.trouble.get_or_insert(error.into())).ok()
    }

    /// What can be seen of these orders, which are all on the node's chain.
    pub async fn look(&mut self, node: Option<&Node>, orders: &[Order]) -> Vec<View> {
        let ids = Vec::from_iter(orders.iter().map(Order::id));
        let log = self.uplink.network().log();
        let locks = ledger::locks(&self.uplink, &ids).await;
        let mut locks = self.note(locks).unwrap_or_default().into_iter();
        let mut vaults = Vec::new().into_iter();
        if let Some(node) = node.filter(|_| !orders.is_empty()) {
            let read = node.look(orders.iter().map(Order::terms).collect()).await;
            vaults = self.note(read).unwrap_or_default().into_iter();
        }
        let mut views = Vec::new();
        for _ in orders {
            let ledger = locks.next().map(|(lock, block)| LedgerView { log, block, lock });
            let chain = vaults.next().and_then(|vault| self.note(vault));
            let now = ledger.map_or_else(clock::now, |ledger| ledger.block.time);
            views.push(View { now, ledger, chain });
        }
        views
    }

    /// Takes each of these swaps one step on.
    pub async fn advance(&mut self, disk: &Writer, node: Option<&Node>, swaps: &mut [Swap]) {
        let orders = Vec::from_iter(swaps.iter().map(|swap| swap.order));
        let began = clock::now();
        // A machine that was suspended meanwhile would act on what is no longer so.
        let is_stale = || clock::now().ms_since(began) > Order::FINALITY_MS / 4;
        let views = self.look(node, &orders).await;
        let mut actions = Vec::new();
        for (place, (swap, view)) in swaps.iter_mut().zip(views).enumerate() {
            let mut next = *swap;
            let wanted = next.step(&self.key, self.uplink.network().params(), &view);
            if !is_stale() && self.note(disk.replace_swap(swap, next).await).is_some() {
                actions.extend(wanted.into_iter().map(|action| (place, action)));
            }
        }
        actions.sort_by_key(|(_, action)| match action {
            Action::Call(Call::Claim(..)) => 0,
            Action::Call(_) => 1,
            _ => 2,
        });
        self.posted.retain(|(_, at)| at.elapsed() < REPOST_AFTER);
        for (place, action) in actions.into_iter().take_while(|_| !is_stale()) {
            let sent = self.send(disk, node, &mut swaps[place], action).await;
            let is_halted = matches!(
                sent,
                Err(SwapError::Ledger(CallError::Unanswered(RpcError::Unreachable)))
            );
            self.note(sent);
            if is_halted {
                break;
            }
        }
    }

    async fn send(
        &mut self,
        disk: &Writer,
        node: Option<&Node>,
        swap: &mut Swap,
        action: Action,
    ) -> Result<(), SwapError> {
        let Self { key, uplink, posted, .. } = self;
        let order = swap.order;
        let act = |action| ledger::act(uplink, key, tollgate_protocol::Action::Swap(action));
        match action {
            Action::Lock(terms) => act(SwapAction::Lock(terms)).await?,
            Action::TakeBack => act(SwapAction::Refund(order.id())).await?,
            Action::Unlock(preimage) => ledger::unlock(uplink, order.id(), preimage).await?,
            Action::Post(message) if posted.iter().any(|(known, _)| *known == message) => {}
            Action::Post(message) => {
                ledger::post(uplink, order.exchange, message).await?;
                posted.push((message, Instant::now()));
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
                    disk.replace_swap(swap, next).await?;
                }
            }
            Action::Call(call) => node.ok_or(SwapError::NoNode)?.send(call).await?,
        }
        Ok(())
    }
}
