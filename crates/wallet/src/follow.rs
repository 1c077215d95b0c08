//! Bringing a wallet up to date with the ledger, however it was opened.
//!
//! A restart of the network can lose what the wallet was told had happened. A lost payment is left to its user. A lost
//! [decision](crate::campaign) about gifts, and the lost taking of a gift, do no harm if they run twice, and cost credit
//! for as long as they are missing. So the wallet makes those again unasked.

use std::time::Duration;

use tokio::time::sleep;
use tollgate_platform::home::Home;

use crate::{Wallet, WalletError, campaign, history, retry};

impl Wallet {
    /// Asks whether the network has been restarted, and [makes again](Self::redo_losses) what that has lost.
    pub async fn follow_ledger(&self) -> Result<(), WalletError> {
        // Any answer tells of a restart.
        retry(|| self.account_uplink().tip()).await?;
        self.redo_losses().await;
        Ok(())
    }

    /// Makes again each revocation, cap, reclaim and taking of a gift that a known restart has lost, and returns whether
    /// none is left. With none, it asks the ledger nothing.
    pub async fn redo_losses(&self) -> bool {
        let decided = self.redo_decisions().await;
        let taken = self.driver.retake_lost_gifts().await;
        let decided = decided.inspect_err(|error| tracing::warn!("{error}"));
        let taken = taken.inspect_err(|error| {
            tracing::warn!("a restart of the network undid the taking of a gift, and it could not be taken again yet: {error}")
        });
        decided.is_ok() && taken.is_ok()
    }

    /// Whether a key's files may record anything that a restart could lose.
    pub fn has_past(home: &Home) -> bool {
        [history::EXTENSION, campaign::EXTENSION].iter().any(|it| !home.files(it).is_empty())
    }

    /// Looks for losses at the start, and after each restart of the network.
    pub(crate) async fn keep_following(self) {
        const PAUSE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(600));
        loop {
            let log = self.network().log();
            let mut pause = PAUSE.0;
            while !self.redo_losses().await {
                sleep(pause).await;
                pause = (2 * pause).min(PAUSE.1);
            }
            self.network().leave(log).await;
        }
    }
}
