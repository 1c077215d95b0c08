//! A surge's users, who open channels from purses that have the credit, and read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tollgate_ledger::Preload;
use tollgate_protocol::{
    Amount, ByteCount, Epoch, Pay, Purchase, Query, SecretKey, Signed, Transaction,
};

use super::relays::Relays;
use super::{Wait, Waits};
use crate::rig::{Keys, retry};

const PURSES: usize = 10_000;
const GIVES_UP_AFTER: Duration = Duration::from_secs(15);

pub struct Users {
    purses: Vec<SecretKey>,
    relays: Arc<Relays>,
    nonces: AtomicU64,
    refusals: AtomicU64,
    pub openings: Waits,
    pub reads: Waits,
}

impl Users {
    pub fn new(keys: &Keys, relays: Arc<Relays>) -> Self {
        Self {
            purses: (0..PURSES).map(|index| keys.of("purse", index)).collect(),
            relays,
            nonces: AtomicU64::new(0),
            refusals: AtomicU64::new(0),
            openings: Waits::default(),
            reads: Waits::default(),
        }
    }

    pub fn fill(&self, preload: &mut Preload) {
        for purse in &self.purses {
            preload.account(purse.id(), Amount(1 << 38));
        }
    }

    /// Opens a channel, or else reads one.
    pub async fn ask(self: Arc<Self>, opens: bool, came: Instant) {
        let (relay, channel, uplink) = self.relays.pick();
        let transaction = if opens {
            let nonce = self.nonces.fetch_add(1, Relaxed);
            let purchase = Purchase::Channel { relay, deposit: ByteCount(64 << 20) };
            let pay = Pay { valid_through: Epoch(1), nonce, notes: Vec::new(), purchase };
            let purse = &self.purses[nonce as usize % PURSES];
            Transaction::Pay(Signed::new(uplink.network().id(), purse, pay))
        } else {
            Transaction::query(Query::Channels(vec![channel]))
        };
        let submit = retry(|| uplink.submit(transaction.clone()));
        let answer = timeout_at(came + GIVES_UP_AFTER, submit).await;
        self.refusals.fetch_add(matches!(answer, Ok(Err(_))).into(), Relaxed);
        let waits = if opens { &self.openings } else { &self.reads };
        waits.lock().push(Wait { came, ended: Instant::now(), is_answered: answer.is_ok() });
    }

    pub fn violation(&self) -> Option<String> {
        let refusals = self.refusals.load(Relaxed);
        (refusals > 0).then(|| format!("{refusals} good requests of users were refused"))
    }
}
