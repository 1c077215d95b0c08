//! A relay: the real [`Claimer`] and the real wait for a payout, over one uplink of its own.

use std::cmp::Ordering;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tollgate_protocol::{
    ByteCount, ChannelId, Claims, Epoch, Params, Refusal, SecretKey, Timestamp,
};
use tollgate_relay::{Claimer, LedgerTime, PayoutPolling, PendingClaims, ReceiptStore};
use tollgate_uplink::{Followed, Uplink};

use super::EPOCH;
use super::books::Books;
use crate::generator::sign_receipt;
use crate::libc_shim::true_time;
use crate::rig::retry;

pub struct Relay {
    pub key: SecretKey,
    pub uplink: Uplink,
    books: Mutex<Books>,
    /// Until then it only keeps the ledger's time, and has nothing to claim.
    load_begins: Timestamp,
    /// How many receipts it has had saved.
    pub saved: AtomicU64,
    pub paid: OnceLock<Paid>,
}

/// A relay's verified payout.
#[derive(Clone, Copy)]
pub struct Paid {
    pub at: Timestamp,
    /// What it was credited, beside what its users signed.
    pub credit: Ordering,
}

struct Store(Arc<Relay>);

impl Relay {
    pub fn new(key: SecretKey, uplink: Uplink, books: Books, load_begins: Timestamp) -> Arc<Self> {
        let books = Mutex::new(books);
        let saved = AtomicU64::new(0);
        Arc::new(Self { key, uplink, books, load_begins, saved, paid: OnceLock::new() })
    }

    pub async fn run(self: Arc<Self>) {
        Box::pin(retry(|| self.uplink.tip())).await.ok();
        let store = Store(self.clone());
        let claimer = Claimer { key: self.key.clone(), uplink: self.uplink.clone(), store };
        tokio::join!(claimer.run(), self.collect());
    }

    /// A user has done with a channel.
    pub fn close(&self, channel: ChannelId) {
        if let Some(time) = self.time() {
            self.books.lock().pending.handle_close(channel, time);
        }
    }

    /// Whether it still has to claim or close a channel.
    pub fn holds(&self, channel: ChannelId) -> bool {
        self.books.lock().pending.get(channel).is_some()
    }

    async fn collect(&self) {
        let polling = PayoutPolling::new(self.params());
        while let Some(time) = self.time().filter(|time| time.current_epoch() == EPOCH) {
            sleep(Duration::from_millis((time.epoch_ends.ms_since(time.now) / 4).max(200))).await;
        }
        let uplink = self.uplink.with_hedge_delay(polling.hedge_delay);
        let signed = match Box::pin(uplink.follow_payout(EPOCH, self.key.id(), |_| {})).await {
            Followed::Row(row, _) => row.signed_bytes,
            Followed::Absent(_) => ByteCount::ZERO,
            Followed::Unavailable => return,
        };
        let credit = signed.cmp(&self.books.lock().owed);
        self.paid.get_or_init(|| Paid { at: true_time(), credit });
    }

    fn time(&self) -> Option<LedgerTime> {
        Some(LedgerTime::new(self.uplink.now()?, &self.uplink.latest()?))
    }

    fn params(&self) -> &Params {
        self.uplink.network().params()
    }
}

impl ReceiptStore for Store {
    fn time(&self, _: &Uplink) -> Option<LedgerTime> {
        self.0.time()
    }

    fn with_pending<R>(&self, act: impl FnOnce(&mut PendingClaims) -> R) -> R {
        let Self(relay) = self;
        // By the relay's own clock, which is a little behind, or it would make a modelled sweep again.
        if relay.uplink.now() < Some(relay.load_begins) {
            return act(&mut PendingClaims::new(relay.key.id(), relay.params(), Vec::new()));
        }
        let mut books = relay.books.lock();
        books.receive(true_time());
        act(&mut books.pending)
    }

    fn complete(&self, claims: &mut Claims) {
        for unsigned in &mut claims.receipts {
            *unsigned = sign_receipt(self.0.uplink.network().id(), unsigned);
        }
    }

    fn handle_saved(&self, claims: &Claims, _: Epoch, refused: &[(u16, Refusal)], _: ByteCount) {
        self.0.saved.fetch_add(claims.receipts.len() as u64, Relaxed);
        self.0.books.lock().pending.handle_saved(claims, refused);
    }
}
