//! A channel as its payer has it, with both ends' real meters.

use std::sync::Arc;

use tokio::time::Instant;
use tollgate_checker::Entry;
use tollgate_protocol::{ByteCount, ChannelTerms, Purpose, Receipt, SecretKey, Spend, Transaction};
use tollgate_session::relay::ChannelCredit;
use tollgate_transport::Payer;
use tollgate_uplink::Uplink;
use tollgate_wallet::ChannelSize;

use super::identity::Identity;
use super::world::World;
use crate::rig::retry;

pub struct Channel {
    pub key: SecretKey,
    pub relay: Arc<Identity>,
    /// The relay's view of it.
    pub account: ChannelCredit,
    /// Whether it pays for a user's traffic, rather than for a probe or an attack.
    pub honest: bool,
    /// The epoch in which it was opened.
    pub opened: f32,
}

impl Channel {
    /// Buys a channel with notes from the bank, unless the ledger refuses.
    pub async fn open(
        world: &World,
        uplink: &Uplink,
        relay: Arc<Identity>,
        size: ChannelSize,
        honest: bool,
    ) -> Option<Self> {
        let soon = world.setup.params.generation(world.ledger_time().epoch.next());
        let notes = world.bank.take(soon, size).await?;
        let spend = Spend::new(world.network.id(), &notes, Purpose::Channel(relay.id));
        let answer = retry(|| uplink.submit(Transaction::Spend(spend.clone()))).await.ok()?;
        let key = notes[0].1.bind(notes[0].0.generation);
        let terms = answer.result.channel(key.id())?.terms;
        world.counters.opened.add(1);
        Some(Self { opened: world.now() as f32, ..Self::new(key, relay, terms, honest) })
    }

    pub fn new(key: SecretKey, relay: Arc<Identity>, terms: ChannelTerms, honest: bool) -> Self {
        Self {
            key,
            relay,
            account: ChannelCredit::new(terms, ByteCount::ZERO),
            honest,
            opened: 0.0,
        }
    }

    /// Signs for as much of `bytes` as it can afford, and hands the receipt to its relay.
    ///
    /// The payer is set up for the occasion, since three million of them would not fit in memory.
    pub fn pay(&mut self, world: &World, bytes: ByteCount) -> Option<Receipt> {
        let ChannelCredit { terms, paid, .. } = self.account;
        let bytes = bytes.min(self.account.left());
        let mut payer = Payer::default();
        let now = Instant::now();
        payer.attach(world.network.id(), self.key.clone(), terms, paid);
        payer.handle_taken(0, bytes, now);
        payer.flush();
        let receipt = payer.poll_payment(now)?.receipts.pop()?;
        world.recorder.signed(terms.id, receipt.total);
        if !self.honest && paid == ByteCount::ZERO {
            world.recorder.record(Entry::NoUser(terms.id));
        }

        let verified = receipt.verify(world.network.id()).expect("the real payer signs well");
        self.account.pay(verified.total).expect("the real payer signs what it owes");
        self.relay.take_receipt(world, receipt, bytes, self.honest);
        Some(receipt)
    }

    /// How far its relay will run ahead of its receipts.
    pub fn credit(&self) -> ByteCount {
        self.relay.credit.window(self.account.lifetime_paid).min(self.account.left())
    }

    /// Says goodbye, so that the relay closes it and the change can be collected.
    pub fn release(self, world: &World) {
        if self.account.left() > ByteCount::ZERO {
            self.relay.close(world, self.key, self.account);
        }
    }
}
