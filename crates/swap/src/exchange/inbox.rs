//! The orders that nobody has paid for yet, and which of them become swaps.
//!
//! An order costs its writer nothing, so it gets no disk and none of the exchange's money: only a place in a bounded
//! queue, and a look now and then. A customer whose order is pushed out posts it again.

use std::collections::VecDeque;

use tollgate_protocol::{AccountId, Offer, Timestamp};

use crate::machine::View;
use crate::{Order, Side, Swap, price};

const MAX_WAITING: usize = 1024;
pub(super) const LOOKS_A_ROUND: usize = 16;
/// A refund for a stranger costs gas and earns nothing, so there are at most this many in [`Order::UNLOCK_MS`].
const MAX_FAVOURS: usize = 100;

/// See the module.
#[derive(Default)]
pub struct Inbox {
    /// The next to be looked at is first.
    waiting: VecDeque<Waiting>,
    /// When each recent favour was taken on.
    favours: VecDeque<Timestamp>,
}

/// An order in the [`Inbox`].
#[derive(Clone, Copy)]
pub struct Waiting {
    /// What was asked.
    pub order: Order,
    /// Whether it is to this exchange, and pays it at its address.
    is_own: bool,
    /// Whether the offer covered it when it came. A later change of price does not undo that.
    is_covered: bool,
}

/// Whether an exchange with this offer can see the order's vault, and would not wait too long for its deadline.
pub(super) fn is_in_reach(order: &Order, offer: &Offer, now: Timestamp) -> bool {
    (order.chain, order.token) == (offer.chain, offer.token)
        && order.deadline() <= now.plus_ms(Order::LIFE_MS)
}

impl Inbox {
    /// How many orders it has.
    pub fn count(&self) -> usize {
        self.waiting.len()
    }

    /// Takes in an order for the exchange that has this account and this offer.
    pub fn handle_order(&mut self, order: Order, own: AccountId, offer: &Offer, now: Timestamp) {
        if !is_in_reach(&order, offer, now)
            || self.waiting.iter().any(|waiting| waiting.order == order)
        {
            return;
        }
        let is_own = (order.exchange, order.exchanges_address) == (own, offer.address)
            && order.customer != own;
        let is_covered =
            price::tokens_for(offer, order.side(), order.credit).is_some_and(|tokens| match order
                .side()
            {
                Side::Buy => order.tokens >= tokens,
                Side::Sell => (1..=tokens).contains(&order.tokens),
            });
        if self.waiting.len() >= MAX_WAITING {
            // At random, since a flood could keep any fixed place from being looked at.
            self.waiting.remove(tollgate_runtime::random_range(0..self.waiting.len()));
        }
        self.waiting.push_back(Waiting { order, is_own, is_covered });
    }

    /// Takes out the orders whose turn it is. Give each to [`Self::handle_view`].
    pub fn next_batch(&mut self) -> Vec<Waiting> {
        self.waiting.drain(..self.waiting.len().min(LOOKS_A_ROUND)).collect()
    }

    /// Returns the order's swap if its customer has paid. Otherwise the order waits on, until its deadline.
    pub fn handle_view(&mut self, waiting: Waiting, view: &View) -> Option<Swap> {
        let Waiting { order, is_own, is_covered } = waiting;
        let (Some(ledger), Some(chain)) = (view.ledger, view.chain) else {
            self.waiting.push_back(waiting);
            return None;
        };
        let is_party = match order.side() {
            // Only the exchange can have made that lock, and must have lost its disk since.
            Side::Buy => {
                ledger.lock.is_some()
                    || is_covered
                        && view.now <= order.reveal_by()
                        && chain.latest.is_claimable(&order)
            }
            Side::Sell => {
                is_covered
                    && ledger.lock.is_some_and(|lock| {
                        (lock.terms.to, lock.terms.amount) == (order.exchange, order.credit)
                    })
            }
        };
        if is_own && is_party {
            return Some(Swap::new(order, order.exchange));
        }
        if !chain.latest.is_closed(&order) {
            self.waiting.push_back(waiting);
            return None;
        }
        self.favours.retain(|since| view.now.ms_since(*since) < Order::UNLOCK_MS);
        let is_stuck = chain.latest.preimage.is_some() && view.locked().is_some();
        if !(is_stuck || chain.latest.is_worth_refunding(&order))
            || self.favours.len() == MAX_FAVOURS
        {
            return None;
        }
        self.favours.push_back(view.now);
        Some(Swap::bystander(order))
    }
}
