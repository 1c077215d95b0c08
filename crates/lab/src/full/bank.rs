//! Blind notes for everyone, withdrawn from the real mint as the run goes.
//!
//! They are bought in bulk, as a reseller would, and kept in stock. Validators sign and check every
//! note as they would for separate wallets, but see fewer orders.

use std::sync::Arc;

use tokio::sync::{Mutex, mpsc};
use tollgate_client::ChannelSize;
use tollgate_protocol::{
    AccountId, Action, Allocation, Amount, Blank, Denomination, Note, NoteRequest, Order,
    SecretKey, Signed, Transaction,
};

use super::world::World;
use crate::rig::{Keys, persist};

type Cash = (Note, SecretKey);

pub struct Bank {
    /// Where change is paid back to.
    pub account: AccountId,
    /// One for each denomination.
    drawers: Vec<Drawer>,
}

struct Drawer {
    put: mpsc::Sender<Cash>,
    take: Mutex<mpsc::Receiver<Cash>>,
}

impl Bank {
    /// For each denomination. Each has an account, since an account's orders go one at a time.
    const TELLERS: usize = 12;
    const NOTES_AT_ONCE: usize = 128;

    /// A bank that keeps enough of the commonest notes in stock for so many channels.
    pub fn new(keys: &Keys, channels: usize) -> Self {
        let drawer = |size: Denomination| {
            let stock = match size.value() {
                usual if usual == ChannelSize::FIRST.value() => channels,
                large if large > ChannelSize::FIRST.value() => channels / 8,
                _ => 0,
            };
            let (put, take) = mpsc::channel(stock.max(Self::TELLERS * Self::NOTES_AT_ONCE / 4));
            Drawer { put, take: Mutex::new(take) }
        };
        Self {
            account: keys.of("teller", 0).id(),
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
                tokio::spawn(restock(world.clone(), size, teller));
            }
        }
    }

    /// The notes for a channel, once there are any.
    pub async fn take(&self, world: &World, size: ChannelSize) -> Option<Vec<Cash>> {
        let mut notes = Vec::new();
        for size in size.notes() {
            let mut drawer = self.drawers[size.index()].take.lock().await;
            let soon = world.cast.params.generation(world.ledger_time().epoch.next());
            notes.push(loop {
                let cash = drawer.recv().await?;
                if cash.0.generation.0 + 1 >= soon.0 {
                    break cash;
                }
            });
        }
        Some(notes)
    }
}

async fn restock(world: Arc<World>, denomination: Denomination, teller: usize) {
    let (key, uplink) = (world.cast.keys.of("teller", teller), world.lines.uplink(teller));
    let (network, mut nonce) = (world.network.id(), 0);
    let drawer = &world.bank.drawers[denomination.index()].put;
    while let Ok(room) = drawer.reserve_many(Bank::NOTES_AT_ONCE).await {
        let epoch = world.ledger_time().epoch;
        let generation = world.cast.params.generation(epoch);
        let keys: Vec<_> = (0..room.len()).map(|_| SecretKey::generate()).collect();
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
        let notes = persist(|| uplink.notes(&blanks)).await.unwrap_or_default();
        room.zip(notes.into_iter().zip(keys)).for_each(|(slot, cash)| slot.send(cash));
    }
}
