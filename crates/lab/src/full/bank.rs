//! Blind notes for everyone, withdrawn from the real mint as the run goes.
//!
//! They are bought in bulk, as a reseller would, and kept in stock. Validators sign and check every
//! note as they would for separate wallets, but see fewer orders.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_protocol::{
    AccountId, Action, Allocation, Amount, Blank, Denomination, Note, NoteRequest, Order,
    SecretKey, Signed, Transaction,
};
use tollgate_wallet::ChannelSize;

use super::world::World;
use crate::rig::{Keys, persist};

type Cash = (Note, SecretKey);

pub struct Bank {
    /// Where change is paid back to.
    pub account: AccountId,
    /// One for each denomination.
    drawers: Vec<Drawer>,
    /// Notes that newcomers have brought, and that the stock is still to shrink by.
    gifts: Semaphore,
}

/// Takers never queue while there is stock. In a queue each would wait for the one before to be
/// scheduled, and a busy generator would open a few hundred channels a second.
struct Drawer {
    notes: Mutex<VecDeque<Cash>>,
    stock: Semaphore,
    room: Semaphore,
}

impl Bank {
    /// For each denomination. Each has an account, since an account's orders go one at a time.
    /// Each gets about 120 notes a second, and Driftway needs 1,400 besides the stock for its crowd.
    const TELLERS: usize = 40;
    const NOTES_AT_ONCE: usize = 128;

    /// A bank that keeps enough of the commonest notes in stock for so many channels.
    pub fn new(keys: &Keys, channels: usize) -> Self {
        let drawer = |size: Denomination| {
            let stock = match size.value() {
                usual if usual == ChannelSize::FIRST.value() => channels,
                large if large > ChannelSize::FIRST.value() => channels / 8,
                _ => 0,
            };
            let room = Semaphore::new(stock.max(3 * Self::NOTES_AT_ONCE));
            Drawer { notes: Mutex::default(), stock: Semaphore::new(0), room }
        };
        Self {
            account: keys.of("teller", 0).id(),
            gifts: Semaphore::new(0),
            drawers: Denomination::all().map(drawer).collect(),
        }
    }

    pub fn allocations(keys: &Keys) -> impl Iterator<Item = Allocation> {
        let allocation =
            |it| Allocation { account: keys.of("teller", it).id(), amount: Amount(1 << 54) };
        (0..Denomination::COUNT * Self::TELLERS).map(allocation)
    }

    /// Starts keeping the drawers full.
    pub fn open(world: &Arc<World>) {
        let used = Denomination::all().filter(|it| it.value() >= ChannelSize::SMALLEST.value());
        for size in used {
            for teller in (0..Self::TELLERS).map(|it| size.index() * Self::TELLERS + it) {
                world.foreman.spawn(teller, restock(world.clone(), size, teller));
            }
        }
    }

    /// A newcomer has arrived. What was kept in stock for it need not be replaced.
    pub fn welcome(&self) {
        self.gifts.add_permits(1);
    }

    /// The notes for a channel, once there are any.
    pub async fn take(&self, world: &World, size: ChannelSize) -> Option<Vec<Cash>> {
        let mut notes = Vec::new();
        let usual = size == ChannelSize::FIRST;
        for size in size.notes() {
            let drawer = &self.drawers[size.index()];
            let soon = world.cast.params.generation(world.ledger_time().epoch.next());
            notes.push(loop {
                drawer.stock.acquire().await.ok()?.forget();
                let cash = drawer.notes.lock().pop_front()?;
                match self.gifts.try_acquire().ok().filter(|_| usual) {
                    Some(gift) => gift.forget(),
                    None => drawer.room.add_permits(1),
                }
                if cash.0.generation.0 + 1 >= soon.0 {
                    break cash;
                }
            });
        }
        Some(notes)
    }
}

async fn restock(world: Arc<World>, denomination: Denomination, teller: usize) {
    let key = world.cast.keys.of("teller", teller);
    let uplink = world.lines.uplink(teller);
    let network = world.network.id();
    let mut nonce = 0;
    let drawer = &world.bank.drawers[denomination.index()];
    while let Ok(room) = drawer.room.acquire_many(Bank::NOTES_AT_ONCE as u32).await {
        let epoch = world.ledger_time().epoch;
        let generation = world.cast.params.generation(epoch);
        let keys: Vec<_> = (0..Bank::NOTES_AT_ONCE).map(|_| SecretKey::generate()).collect();
        let blanks: Vec<_> = keys.iter().map(|key| Blank::new(key, generation)).collect();
        let request = |blank: &Blank| NoteRequest { denomination, blinded: blank.blind(network) };
        let action =
            tokio::task::block_in_place(|| Action::Withdraw(blanks.iter().map(request).collect()));
        let order = Order { nonce, valid_through: epoch.plus(Order::LIFE_EPOCHS), action };
        let order = Transaction::Order(Signed::new(network, &key, order));
        if let Err(refusal) = persist(|| uplink.submit(order.clone())).await {
            return tracing::error!(%refusal, "a withdrawal was refused");
        }
        nonce += 1;
        if let Ok(notes) = persist(|| uplink.notes(&blanks)).await {
            room.forget();
            drawer.notes.lock().extend(notes.into_iter().zip(keys));
            drawer.stock.add_permits(Bank::NOTES_AT_ONCE);
        }
    }
}
