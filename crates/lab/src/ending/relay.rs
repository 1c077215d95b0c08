//! A relay: the real [`Claimer`] and the real wait for a payout, over one uplink of its own.

use std::cmp::Ordering;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tollgate_protocol::{
    ByteCount, ChannelId, Claims, Epoch, Params, Refusal, SecretKey, Timestamp,
};
use tollgate_relay::{Claimer, LedgerTime, PendingClaims, ReceiptStore};
use tollgate_uplink::{Followed, Uplink};

use super::EPOCH;
use super::books::Books;
use crate::generator::{follow_payout, ledger_time, sign_receipt, until_payout_is_due};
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
        if let Some(time) = ledger_time(&self.uplink) {
            self.books.lock().pending.handle_close(channel, time);
        }
    }

    /// Whether it still has to claim or close a channel.
    pub fn holds(&self, channel: ChannelId) -> bool {
        self.books.lock().pending.get(channel).is_some()
    }

    async fn collect(&self) {
        until_payout_is_due(&self.uplink, EPOCH).await;
        let signed = match follow_payout(&self.uplink, EPOCH, self.key.id()).await {
            Followed::Row(row, _) => row.signed_bytes,
            Followed::Absent(_) => ByteCount::ZERO,
            Followed::Unavailable => return,
        };
        let credit = signed.cmp(&self.books.lock().owed);
        self.paid.get_or_init(|| Paid { at: true_time(), credit });
    }

    fn params(&self) -> &Params {
        self.uplink.network().params()
    }
}

impl ReceiptStore for Store {
    fn time(&self, uplink: &Uplink) -> Option<LedgerTime> {
        ledger_time(uplink)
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
