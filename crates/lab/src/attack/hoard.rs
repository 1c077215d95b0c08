//! Keeps its receipts back for some epochs, and submits them all, uncompacted, as an epoch ends.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tollgate_protocol::Transaction;

use super::{Attacker, WithheldReceipts};

pub(super) async fn round(
    attacker: &Attacker,
    withheld: &WithheldReceipts,
    hold: Option<f64>,
) -> anyhow::Result<()> {
    withheld.clear();
    withheld.withholding.store(true, Relaxed);
    let epochs = hold.unwrap_or(3.0);
    tokio::time::sleep(attacker.epoch_length().mul_f64((epochs - 1.0).max(0.0))).await;
    if withheld.receipts().is_empty() {
        withheld.fill(attacker).await?;
    }
    attacker.before_epoch_ends(Duration::from_millis(200)).await?;
    withheld.withholding.store(false, Relaxed);
    let receipts = withheld.receipts();
    join_all(receipts.chunks(Transaction::MAX_ITEMS).map(|batch| attacker.claim(batch.into())))
        .await;
    (attacker.tell)(attacker.flooded(receipts.len()));
    // The relay itself must hear that they are saved, or it would offer the same ones for ever.
    tokio::time::sleep(attacker.epoch_length() / 4).await;
    Ok(())
}
