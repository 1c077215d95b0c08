//! Blind notes for everyone, withdrawn from the real mint as the run goes.
//!
//! They are bought in bulk, as a reseller would, and kept in stock. Validators sign and check every
//! note as they would for separate wallets, but see fewer transactions.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_protocol::{AccountId, Allocation, Amount, Denomination, Generation, Note, SecretKey};
use tollgate_wallet::ChannelSize;

use crate::rig::Keys;

type Cash = (Note, SecretKey);

pub struct Bank {
    /// Where change is paid back to.
    pub account: AccountId,
    /// One for each denomination.
    pub queues: Vec<NoteQueue>,
    /// Notes that newcomers have brought, and that the stock is still to shrink by.
    gifts: Semaphore,
}

/// Takers never queue while there is stock. In a queue each would wait for the one before to be
/// scheduled, and a busy generator would open a few hundred channels a second.
pub struct NoteQueue {
    pub notes: Mutex<VecDeque<Cash>>,
    pub stock: Semaphore,
    pub room: Semaphore,
}

impl Bank {
    /// For each denomination. Each has an account, since an account's transactions go one at a time.
    /// Each gets about 120 notes a second, and Driftway needs 1,400 besides the stock for its crowd.
    pub const BUYERS: usize = 40;
    pub const NOTES_AT_ONCE: usize = 128;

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

    /// A newcomer has arrived. What was kept in stock for it need not be replaced.
    pub fn welcome(&self) {
        self.gifts.add_permits(1);
    }

    /// The notes for a channel, once there are any that will still be good in generation `soon`.
    pub async fn take(&self, soon: Generation, size: ChannelSize) -> Option<Vec<Cash>> {
        let mut notes = Vec::new();
        let usual = size == ChannelSize::FIRST;
        for size in size.notes() {
            let queue = &self.queues[size.index()];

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
