//! Putting a wallet's notes where they cannot expire, before its process stops.

use std::time::Duration;

use tokio::time::timeout;
use tollgate_wallet::{Balance, Wallet};

/// How long to wait for a ledger that takes nothing in. A prober's large stock takes many deposits.
const TIMEOUT: Duration = Duration::from_secs(3);

/// Moves the notes to safety, or says what is at stake if the ledger does not answer.
pub async fn sweep_notes(wallet: &Wallet) {
    let mut sweeping = std::pin::pin!(wallet.sweep_to_accounts());
    loop {
        let before = wallet.balance();
        match timeout(TIMEOUT, &mut sweeping).await {
            Ok(Ok(())) => return,
            Err(_) if Balance { channels: before.channels, ..wallet.balance() } != before => {}
            _ => break,
        }
    }
    crate::output::error_line(
        "The ledger did not answer. Run this again within a year, or its notes will expire.",
    );
}
