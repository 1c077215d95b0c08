//! The tasks that keep the [`Bank`] stocked, by withdrawing notes from the real mint.

use std::sync::Arc;

use tollgate_protocol::{
    AccountTx, Action, BlindedNote, Denomination, NoteRequest, SecretKey, Signed, Transaction,
};
use tollgate_wallet::ChannelSize;

use super::bank::Bank;
use super::world::World;
use crate::rig::retry;

/// Starts keeping the bank's queues full.
pub fn start(world: &Arc<World>) {
    let used = Denomination::all()
        .filter(|denomination| denomination.value() >= ChannelSize::SMALLEST.value());
    for size in used {
        for buyer in (0..Bank::BUYERS).map(|offset| size.index() * Bank::BUYERS + offset) {
            world.spawner.spawn(buyer, restock(world.clone(), size, buyer));
        }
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
