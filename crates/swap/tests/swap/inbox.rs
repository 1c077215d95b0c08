//! Which of many orders an exchange refunds, and when.

use std::collections::BTreeMap;

use tollgate_protocol::{AccountId, LockId, Timestamp};
use tollgate_swap::exchange::{Inbox, OrderFiles};
use tollgate_swap::machine::{ChainView, Vault, View};
use tollgate_swap::{Order, Side};

use crate::model::World;
use crate::rig::HOUR_MS;

const OTHER_EXCHANGE: AccountId = AccountId([9; 32]);

/// One exchange's inbox, and the tokens that are in vaults.
struct Desk {
    world: World,
    inbox: Inbox,
    vaults: BTreeMap<LockId, u128>,
    orders: u128,
}

impl Desk {
    fn new() -> Self {
        Self {
            world: World::new(Side::Buy),
            inbox: Inbox::default(),
            vaults: BTreeMap::new(),
            orders: 0,
        }
    }

    /// It learns of an order to this exchange for so many tokens, of which so many are paid.
    fn add(&mut self, exchange: AccountId, tokens: u128, paid: u128) -> LockId {
        self.orders += 1;
        let order =
            Order { nonce: self.orders.to_le_bytes(), exchange, tokens, ..self.world.order };
        self.inbox.watch(order, self.world.order.exchange, &self.world.offer, Timestamp(0));
        self.vaults.extend((paid > 0).then_some((order.id(), paid)));
        order.id()
    }

    /// Takes every look that is due so many hours after the orders, and returns how many vaults it refunds.
    fn refund_at(&mut self, hours: u64) -> usize {
        let now = Timestamp(hours * HOUR_MS);
        let ledger = self.world.read_lock();
        let before = self.vaults.len();
        while let batch @ [_, ..] = &self.inbox.next_batch(now)[..] {
            for &order in batch {
                let balance = self.vaults.get(&order.id()).copied().unwrap_or(0);
                let latest = Vault { time: now, balance, preimage: None };
                let chain = Some(ChainView { latest, finalized: Some(latest), has_gas: true });
                let view = View { now, ledger, chain, is_offered: None };
                if self.inbox.handle_view(order, &view, None).is_some() {
                    self.vaults.remove(&order.id());
                }
            }
        }
        before - self.vaults.len()
    }
}

#[test]
fn refunds_beyond_a_days_100_are_made_on_the_next_days() {
    let mut desk = Desk::new();
    for _ in 0..201 {
        desk.add(OTHER_EXCHANGE, 150_000, 150_000);
    }
    assert_eq!([7, 30, 31, 55].map(|hours| desk.refund_at(hours)), [100, 0, 100, 1]);
}

#[test]
fn dust_in_many_tiny_orders_costs_little_gas_and_delays_no_real_refund() {
    let mut desk = Desk::new();
    for _ in 0..200 {
        desk.add(OTHER_EXCHANGE, 1, 1);
    }
    assert_eq!(desk.refund_at(7), 10);
    let real = desk.add(OTHER_EXCHANGE, 150_000, 150_000);
    assert_eq!((desk.refund_at(8), desk.vaults.get(&real)), (1, None));
}

#[test]
fn an_exchange_refunds_all_its_own_customers_short_payments_however_dear_the_token() {
    for decimals in [6, 18] {
        let mut desk = Desk::new();
        desk.world.offer.decimals = decimals;
        for _ in 0..150 {
            desk.add(desk.world.order.exchange, 150_000, 75_000);
        }
        assert_eq!(desk.refund_at(6), 150);
    }
}

// J59. An order costs its writer nothing, and until it is paid nothing tells it from a flood's.
#[test]
fn orders_that_are_paid_after_a_flood_and_never_posted_again_are_refunded() {
    let mut desk = Desk::new();
    let real = Vec::from_iter((0..2000).map(|_| desk.add(desk.world.order.exchange, 150_000, 0)));
    for _ in 0..15_000 {
        desk.add(OTHER_EXCHANGE, 150_000, 0);
    }
    desk.vaults.extend(real.iter().map(|id| (*id, 150_000)));
    assert_eq!(desk.refund_at(7), real.len(), "a flood has pushed out orders");
}

#[tokio::test]
async fn orders_that_a_flood_has_moved_to_disk_are_refunded_across_restarts() {
    let folder = tempfile::tempdir().unwrap();
    let files = OrderFiles::within(folder.path());
    let restart = async |desk: &mut Desk, hours| {
        let now = Timestamp(hours * HOUR_MS);
        for _ in 0..70 {
            files.sync(&mut desk.inbox, now).await.unwrap();
        }
        desk.inbox = files.load(|_| true, now).unwrap();
    };
    let mut desk = Desk::new();
    let all = Vec::from_iter((0..17_000).map(|_| desk.add(desk.world.order.exchange, 150_000, 0)));
    restart(&mut desk, 0).await;
    assert!(desk.inbox.count() <= 16_384);
    for (hours, first) in [(7, 0), (72, 1)] {
        desk.vaults.extend(all.iter().skip(first).step_by(100).map(|id| (*id, 150_000)));
        for _ in 0..10 {
            files.sync(&mut desk.inbox, Timestamp(hours * HOUR_MS)).await.unwrap();
            desk.refund_at(hours);
        }
        assert_eq!(desk.vaults.len(), 0, "after {hours} hours");
        restart(&mut desk, hours).await;
    }
}

#[test]
fn a_flood_stops_trading_well_before_orders_are_turned_away_and_costs_no_earlier_one() {
    let mut desk = Desk { inbox: Inbox::with_room_on_disk(4096), ..Desk::new() };
    let own = desk.world.order.exchange;
    let first = desk.add(own, 150_000, 0);
    while !desk.inbox.is_flooded() {
        desk.add(OTHER_EXCHANGE, 150_000, 0);
        assert!(desk.orders < 19_500, "it never stops trading");
    }
    let last = desk.add(own, 150_000, 0);
    while desk.orders < 20_500 {
        desk.add(OTHER_EXCHANGE, 150_000, 0);
    }
    let beyond = desk.add(OTHER_EXCHANGE, 150_000, 150_000);
    desk.vaults.extend([(first, 150_000), (last, 150_000)]);
    desk.refund_at(31);
    assert_eq!(Vec::from_iter(desk.vaults.into_keys()), [beyond]);
    assert!(!desk.inbox.is_flooded());
}

/// See `journal/bugs/bug-orders-1-flood-fills-the-disk.md`.
#[test]
#[should_panic(expected = "the exchange is still closed")]
fn an_exchange_trades_again_once_a_floods_orders_have_lapsed_unpaid() {
    let mut desk = Desk { inbox: Inbox::with_room_on_disk(4096), ..Desk::new() };
    for _ in 0..20_000 {
        desk.add(OTHER_EXCHANGE, 150_000, 0);
    }
    desk.refund_at(8);
    assert!(!desk.inbox.is_flooded(), "the exchange is still closed");
}
