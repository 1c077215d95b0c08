//! Keeps its receipts back for some epochs, and submits them all, uncompacted, as an epoch ends.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tollgate_protocol::Transaction;

use super::{Rogue, Stash};

pub(super) async fn round(rogue: &Rogue, stash: &Stash, hold: Option<f64>) -> anyhow::Result<()> {
    stash.clear();
    stash.withholding.store(true, Relaxed);
    let epochs = hold.unwrap_or(3.0);
    tokio::time::sleep(rogue.epoch_length().mul_f64((epochs - 1.0).max(0.0))).await;
    if stash.receipts().is_empty() {
        stash.fill(rogue).await?;
    }
    rogue.before_epoch_ends(Duration::from_millis(200)).await?;
    stash.withholding.store(false, Relaxed);
    let receipts = stash.receipts();
    join_all(receipts.chunks(Transaction::MAX_ITEMS).map(|it| rogue.claim(it.into()))).await;
    (rogue.tell)(rogue.flooded(receipts.len()));
    // The relay itself must hear that they are saved, or it would offer the same ones for ever.
    tokio::time::sleep(rogue.epoch_length() / 4).await;
    Ok(())
}
