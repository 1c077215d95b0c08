//! Putting a wallet's notes where they cannot expire, before its process stops.

use std::time::Duration;

use tokio::time::timeout;
use tollgate_protocol::Params;
use tollgate_wallet::{Balance, Wallet};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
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
    let params = wallet.network().params();
    if params.redeem_generations < Params::FOR_EVER {
        let epochs = params.redeem_generations.saturating_mul(params.generation_epochs);
        let days = epochs.saturating_mul(params.epoch_ms) / DAY_MS;
        crate::output::error_line(format_args!(
            "The ledger did not answer. Run this again within {days} days, or its notes will expire."
        ));
    }
}
