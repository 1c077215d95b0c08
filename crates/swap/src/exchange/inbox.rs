//! Every order that an exchange has seen, when to look at each one's vault, and which of them become swaps.
//!
//! Only someone who knows an order can refund its vault, and tokens can arrive there at any time. So an order is
//! watched, ever more rarely, for 4 weeks, and for as long as its vault holds more than dust. An order costs its writer
//! nothing, so the others have a bounded number of places in memory. The rest wait in the [`Overflow`].
//!
//! That has a limit too. Well before it, the exchange stops trading, so that nobody pays for an order that it cannot keep.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{AccountId, LockId, Offer, Timestamp};

use super::overflow::Overflow;
use crate::machine::{RefundRule, View};
use crate::{Order, Side, Swap, price};

/// An order, and a swap that has ended, are kept this long after the deadline.
pub(super) const KEPT_MS: u64 = 28 * Order::UNLOCK_MS;
const MAX_UNPAID: usize = 16_384;
/// How many orders move to the overflow at once.
const PAGE_ORDERS: usize = 256;
const LOOKS_A_ROUND: usize = 16;
/// The shortest pause between two looks at a vault for which no customer is waiting.
const PAUSE_MS: u64 = Order::FINALITY_MS / 6;

/// See the module.
#[derive(Default)]
pub struct Inbox {
    entries: BTreeMap<LockId, Entry>,
    /// The orders that have changed or gone. The caller removes each once it has saved that.
    pub(super) unsaved: BTreeSet<LockId>,
    pub(super) overflow: Overflow,
    /// The last day's refunds that count towards a quota.
    favours: Vec<(Quota, LockId, Timestamp)>,
    looks: u64,
}

record! {
    /// What is saved of an order.
    #[derive(Copy)]
    pub(super) struct Watched {
        pub order: Order,
        /// Whether it is to this exchange, and pays it at its address.
        is_own: bool,
        /// Whether the offer covered it when it came. A later change of price does not undo that.
        is_covered: bool,
        /// The most tokens that count as dust.
        dust: u128,
        /// Whether its vault had more at the last look.
        is_paid: bool,
    }
}

struct Entry {
    watched: Watched,
    /// Whether someone has posted it to this exchange, and waits for a swap or a refund.
    is_urgent: bool,
    due: Timestamp,
    last_look: u64,
}

/// A refund costs gas and earns nothing, so only the exchange's own customers have no daily limit.
#[derive(Clone, Copy, PartialEq)]
enum Quota {
    Strangers = 100,
    Dust = 10,
}

impl Inbox {
    /// One that keeps so many orders on disk, in place of a million.
    pub fn with_room_on_disk(orders: usize) -> Self {
        Self { overflow: Overflow::new(orders / PAGE_ORDERS), ..Self::default() }
    }

    /// How many orders wait for their customers to pay.
    pub fn count(&self) -> usize {
        self.entries.values().filter(|entry| entry.is_urgent).count()
    }

    /// Whether it may soon have no room for new orders. Empty vaults are then watched for a day after their deadlines.
    pub fn is_flooded(&mut self) -> bool {
        self.overflow.is_crowded()
    }

    /// Takes in an order that was posted to the exchange that has this account and this offer.
    pub fn handle_order(&mut self, order: Order, own: AccountId, offer: &Offer, now: Timestamp) {
        self.watch(order, own, offer, now);
        self.entries.entry(order.id()).and_modify(|entry| entry.is_urgent = true);
    }

    /// Takes in one that it has learnt of in any other way.
    pub fn watch(&mut self, order: Order, own: AccountId, offer: &Offer, now: Timestamp) {
        if (order.chain, order.token) != (offer.chain, offer.token)
            || order.deadline() > now.plus_ms(Order::LIFE_MS)
            || self.entries.contains_key(&order.id())
            || self.overflow.is_full()
        {
            return;
        }
        let is_own = (order.exchange, order.exchanges_address) == (own, offer.address)
            && order.customer != own;
        let is_covered = price::covers(offer, &order);
        // An order that the offer does not cover has whatever size its writer likes.
        let floor =
            if is_covered { 0 } else { 10u128.saturating_pow(offer.decimals.into()) / 10_000 };
        let dust = (order.tokens / 100).max(floor);
        self.make_room();
        self.restore(Watched { order, is_own, is_covered, dust, is_paid: false }, now);
        self.unsaved.insert(order.id());
    }

    /// The orders whose turn it is. Give a view of each to [`Self::handle_view`]. Customers get most of the looks.
    pub fn next_batch(&mut self, now: Timestamp) -> Vec<Order> {
        if self.entries.values().all(|entry| entry.is_urgent || entry.due > now) {
            self.take_page(now);
        }
        let due = self.entries.values_mut().filter(|entry| entry.is_urgent || entry.due <= now);
        let mut due = Vec::from_iter(due);
        due.sort_by_key(|entry| {
            (entry.last_look, std::cmp::Reverse(entry.watched.order.deadline_s))
        });
        let (mut batch, others): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|entry| entry.is_urgent);
        batch.truncate(LOOKS_A_ROUND);
        batch.extend(others.into_iter().take(LOOKS_A_ROUND / 4));
        self.looks += 1;
        batch.iter_mut().for_each(|entry| entry.last_look = self.looks);
        batch.into_iter().map(|entry| entry.watched.order).collect()
    }

    /// Returns a swap to begin, or the order's `earlier` one to reopen, if there is something to do.
    pub fn handle_view(
        &mut self,
        order: Order,
        view: &View,
        earlier: Option<Swap>,
    ) -> Option<Swap> {
        let (ledger, vault) = (view.ledger?, view.chain?.latest);
        let id = order.id();
        let entry = self.entries.get_mut(&id)?;
        let is_paid = vault.balance > entry.watched.dust;
        if std::mem::replace(&mut entry.watched.is_paid, is_paid) != is_paid {
            self.unsaved.insert(id);
        }
        let watched = entry.watched;
        let age_ms = view.now.ms_since(order.deadline());
        entry.due = view.now.plus_ms(PAUSE_MS.max(age_ms / 8));
        let was_urgent = std::mem::take(&mut entry.is_urgent);
        match earlier {
            Some(swap) if !swap.has_ended(ledger.log) => return None,
            None if watched.is_party(view) => return Some(Swap::new(order, order.exchange)),
            _ => {}
        }
        if !vault.is_closed(&order) {
            entry.is_urgent = was_urgent;
            return None;
        }
        // Its own exchange gets an hour to see to it.
        if !(watched.is_own || was_urgent || age_ms >= Order::FINALITY_MS) {
            entry.due = entry.due.min(order.deadline().plus_ms(Order::FINALITY_MS));
            return None;
        }
        let mut swap = earlier.map_or(Swap::bystander(order), Swap::reopened);
        if vault.balance > 0 && self.grant_refund(watched, view.now) {
            swap.notes.refund = RefundRule::EvenDust;
            return Some(swap);
        }
        if vault.preimage.zip(view.locked()).is_some_and(|(own, lock)| own.hash() == lock.hash) {
            return Some(swap);
        }
        if watched.is_own && vault.preimage.is_none() && view.can_give_back(order.exchange) {
            return Some(swap);
        }
        let kept_ms = if self.is_flooded() { Order::UNLOCK_MS } else { KEPT_MS };
        if age_ms > kept_ms && !is_paid {
            self.remove(id);
        }
        None
    }

    /// The token has refused this order's refund. That took no gas, so it counts towards no quota.
    pub(super) fn handle_refund_refused(&mut self, id: LockId) {
        self.favours.retain(|(_, own, _)| *own != id);
    }

    pub(super) fn get(&self, id: LockId) -> Option<Watched> {
        self.entries.get(&id).map(|entry| entry.watched)
    }

    /// Takes in an order as it was saved.
    pub(super) fn restore(&mut self, watched: Watched, now: Timestamp) {
        let is_urgent = watched.is_own && now < watched.order.deadline();
        let entry = Entry { watched, is_urgent, due: Timestamp(0), last_look: self.looks };
        self.entries.insert(watched.order.id(), entry);
    }

    /// An order that is over its quota is looked at again once that has room.
    fn grant_refund(&mut self, watched: Watched, now: Timestamp) -> bool {
        let quota = match watched {
            Watched { is_paid: false, .. } => Quota::Dust,
            Watched { is_own: true, is_covered: true, .. } => return true,
            _ => Quota::Strangers,
        };
        let id = watched.order.id();
        self.favours.retain(|(_, _, since)| now.ms_since(*since) < Order::UNLOCK_MS);
        let mut newest_first = self.favours.iter().rev().filter(|(own, ..)| *own == quota);
        let Some((_, _, oldest)) = newest_first.nth(quota as usize - 1) else {
            self.favours.push((quota, id, now));
            return true;
        };
        self.entries.entry(id).and_modify(|entry| entry.due = oldest.plus_ms(Order::UNLOCK_MS));
        false
    }

    /// Moves the unpaid orders whose next looks are furthest off to the overflow. Until its deadline, only a new letter
    /// brings such an order back. Ties are broken at random, so that a flood cannot choose whom it delays.
    fn make_room(&mut self) {
        if self.entries.len() < MAX_UNPAID {
            return;
        }
        let unpaid = self.entries.iter().filter(|(_, entry)| !entry.watched.is_paid);
        if unpaid.clone().count() < MAX_UNPAID {
            return;
        }
        let mut ranked = Vec::from_iter(
            unpaid.map(|(id, entry)| (entry.due, tollgate_runtime::random::<u32>(), *id)),
        );
        ranked.sort_unstable();
        let mut page = Vec::new();
        for (due, _, id) in ranked.into_iter().rev().take(PAGE_ORDERS) {
            let watched = self.entries[&id].watched;
            page.push((watched, due.max(watched.order.deadline())));
            self.remove(id);
        }
        self.overflow.push(page);
    }

    fn take_page(&mut self, now: Timestamp) {
        for (watched, due) in self.overflow.pop(now).unwrap_or_default() {
            self.make_room();
            let entry = Entry { watched, is_urgent: false, due, last_look: self.looks };
            self.entries.entry(watched.order.id()).or_insert(entry);
            self.unsaved.insert(watched.order.id());
        }
    }

    fn remove(&mut self, id: LockId) {
        self.entries.remove(&id);
        self.unsaved.insert(id);
    }
}

impl Watched {
    /// Whether the exchange is to take the other side.
    fn is_party(&self, view: &View) -> bool {
        let Self { order, is_own, is_covered, .. } = *self;
        let lock = view.ledger.and_then(|ledger| ledger.lock);
        let has_paid_in = match order.side() {
            // Only the exchange can have made that lock, and must have lost its disk since.
            Side::Buy if lock.is_some() => return is_own,
            Side::Buy => {
                view.now <= order.reveal_by()
                    && view.chain.is_some_and(|chain| chain.latest.is_claimable(&order))
            }
            Side::Sell => lock.is_some_and(|lock| {
                (lock.terms.to, lock.terms.amount) == (order.exchange, order.credit)
            }),
        };
        is_own && is_covered && has_paid_in
    }
}
