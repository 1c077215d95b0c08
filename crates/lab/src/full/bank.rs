//! Blind notes for everyone, withdrawn from the real mint as the run goes.
//!
//! They are bought in bulk, as a reseller would, and kept in stock. Validators sign and check every
//! note as they would for separate wallets, but see fewer orders.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_protocol::{
    AccountId, AccountTx, Action, Allocation, Amount, BlindedNote, Denomination, Note, NoteRequest,
    SecretKey, Signed, Transaction,
};
use tollgate_wallet::ChannelSize;

use super::world::World;
use crate::rig::{Keys, retry};

type Cash = (Note, SecretKey);

pub struct Bank {
    /// Where change is paid back to.
    pub account: AccountId,
    /// One for each denomination.
    queues: Vec<NoteQueue>,
    /// Notes that newcomers have brought, and that the stock is still to shrink by.
    gifts: Semaphore,
}

/// Takers never queue while there is stock. In a queue each would wait for the one before to be
/// scheduled, and a busy generator would open a few hundred channels a second.
struct NoteQueue {
    notes: Mutex<VecDeque<Cash>>,
    stock: Semaphore,
    room: Semaphore,
}

impl Bank {
    /// For each denomination. Each has an account, since an account's orders go one at a time.
    /// Each gets about 120 notes a second, and Driftway needs 1,400 besides the stock for its crowd.
    const BUYERS: usize = 40;
    const NOTES_AT_ONCE: usize = 128;

    /// A bank that keeps enough of the commonest notes in stock for so many channels.
    pub fn new(keys: &Keys, channels: usize) -> Self {
        let queue = |size: Denomination| {
            let stock = match size.value() {
                usual if usual == ChannelSize::FIRST.value() => channels,
                large if large > ChannelSize::FIRST.value() => channels / 8,
                _ => 0,
            };
            let room = Semaphore::new(stock.max(3 * Self::NOTES_AT_ONCE));
            NoteQueue { notes: Mutex::default(), stock: Semaphore::new(0), room }
        };
        Self {
            account: keys.of("teller", 0).id(),
            gifts: Semaphore::new(0),
            queues: Denomination::all().map(queue).collect(),
        }
    }

    pub fn allocations(keys: &Keys) -> impl Iterator<Item = Allocation> {
        let allocation =
            |index| Allocation { account: keys.of("teller", index).id(), amount: Amount(1 << 54) };
        (0..Denomination::COUNT * Self::BUYERS).map(allocation)
    }

    /// Starts keeping the drawers full.
    pub fn open(world: &Arc<World>) {
        let used = Denomination::all()
            .filter(|denomination| denomination.value() >= ChannelSize::SMALLEST.value());
        for size in used {
            for buyer in (0..Self::BUYERS).map(|offset| size.index() * Self::BUYERS + offset) {
                world.spawner.spawn(buyer, restock(world.clone(), size, buyer));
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
            let queue = &self.queues[size.index()];
            let soon = world.setup.params.generation(world.ledger_time().epoch.next());
            notes.push(loop {
                queue.stock.acquire().await.ok()?.forget();
                let cash = queue.notes.lock().pop_front()?;
                match self.gifts.try_acquire().ok().filter(|_| usual) {
                    Some(gift) => gift.forget(),
                    None => queue.room.add_permits(1),
                }
                if cash.0.generation.0 + 1 >= soon.0 {
                    break cash;
                }
            });
        }
        Some(notes)
    }
}

async fn restock(world: Arc<World>, denomination: Denomination, buyer: usize) {
    let key = world.setup.keys.of("teller", buyer);
    let uplink = world.connections.uplink(buyer);
    let network = world.network.id();
    let mut nonce = 0;
    let queue = &world.bank.queues[denomination.index()];
    while let Ok(room) = queue.room.acquire_many(Bank::NOTES_AT_ONCE as u32).await {
        let epoch = world.ledger_time().epoch;
        let generation = world.setup.params.generation(epoch);
        let keys: Vec<_> = (0..Bank::NOTES_AT_ONCE).map(|_| SecretKey::generate()).collect();
        let blinded_notes: Vec<_> =
            keys.iter().map(|key| BlindedNote::new(key, generation)).collect();
        let request = |blinded_note: &BlindedNote| NoteRequest {
            denomination,
            blinded: blinded_note.blind(network),
        };
        let action = tokio::task::block_in_place(|| {
            Action::Withdraw(blinded_notes.iter().map(request).collect())
        });
        let order = AccountTx { nonce, valid_through: epoch.plus(AccountTx::LIFE_EPOCHS), action };
        let order = Transaction::Account(Signed::new(network, &key, order));
        if let Err(refusal) = retry(|| uplink.submit(order.clone())).await {
            return tracing::error!(%refusal, "a withdrawal was refused");
        }
        nonce += 1;
        if let Ok(notes) = retry(|| uplink.notes(&blinded_notes)).await {
            room.forget();
            queue.notes.lock().extend(notes.into_iter().zip(keys));
            queue.stock.add_permits(Bank::NOTES_AT_ONCE);
        }
    }
}
