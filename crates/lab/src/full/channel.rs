//! A user's channel, with the relay's real meter.

use std::sync::Arc;

use tokio::time::sleep;
use tollgate_protocol::{ByteCount, ChannelTerms};
use tollgate_session::relay::ChannelCredit;
use tollgate_wallet::ChannelSize;

use super::identity::Identity;
use super::wallets::SharedWallet;
use super::world::World;
use crate::generator::PackedKey;

pub struct Channel {
    key: PackedKey,
    pub relay: Arc<Identity>,
    /// The relay's view of it.
    pub account: ChannelCredit,
    /// The epoch in which it was opened, unless it is in the genesis.
    pub opened: Option<f32>,
}

impl Channel {
    /// Has a wallet open a channel, unless the ledger refuses.
    pub async fn open(
        world: &Arc<World>,
        wallet: &Arc<SharedWallet>,
        relay: Arc<Identity>,
        size: Option<ChannelSize>,
    ) -> Option<Self> {
        wallet.fall_back_on(relay.index);
        let opening = wallet.started(world).open_channel(relay.id, size);
        let (key, terms) = opening.await.inspect_err(|error| world.note_refusal(error)).ok()?;
        world.counters.opened.add(1);
        let opened = Some(world.now() as f32);
        Some(Self { opened, ..Self::new(PackedKey::new(&key), relay, terms) })
    }

    pub fn new(key: PackedKey, relay: Arc<Identity>, terms: ChannelTerms) -> Self {
        Self { key, relay, account: ChannelCredit::new(terms, ByteCount::ZERO), opened: None }
    }

    /// Pays for as much of `bytes` as it can afford.
    pub fn pay(&mut self, world: &World, bytes: ByteCount) {
        let id = self.account.terms.id;
        let total = self.account.paid + bytes.min(self.account.left());
        if let Ok(more) = self.account.pay(total) {
            world.own_record.signed(id, total);
            self.relay.take_receipt(world, self.key.unsigned_receipt(id, total), more, true);
        }
    }

    /// How far its relay will run ahead of its receipts.
    pub fn credit(&self) -> ByteCount {
        self.relay.credit.window(self.account.lifetime_paid).min(self.account.left())
    }

    /// Has the relay close it, unless it is spent, and the wallet look for its change. One from the genesis is in
    /// no wallet.
    ///
    /// A wallet asks about a channel after 1/8 to 1/4 of an epoch. A shared wallet runs faster, and would
    /// ask many times before the relay's next claim, so it is told only then.
    pub fn release(self, world: &Arc<World>, wallet: &Arc<SharedWallet>) {
        let ChannelCredit { terms, paid, .. } = self.account;
        if self.account.left() > ByteCount::ZERO {
            self.relay.close(world, terms.id);
        }
        if self.opened.is_none() {
            return;
        }
        let world = world.clone();
        let wallet = wallet.clone();
        tokio::spawn(async move {
            loop {
                sleep(world.epochs(rand::random_range(0.125..0.25))).await;
                if self.relay.receipt_state.lock().book.get(terms.id).is_none() {
                    break;
                }
            }
            world.counters.given_back.add(1);
            let wallet = wallet.started(&world).wallet();
            wallet.resume(terms.id, paid);
            wallet.give_back(terms.id);
        });
    }
}
