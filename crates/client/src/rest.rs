//! Lets periodic work stop while the client rests, so that it wakes no processor.

use std::time::Duration;

use tokio::sync::watch;

/// Tells whether a client is resting: it has hung up, since it has had nothing to carry. Clones share it.
#[derive(Clone, Default)]
pub struct Rest(watch::Sender<bool>);

impl Rest {
    /// Waits until the client is not resting.
    pub async fn end(&self) {
        self.0.subscribe().wait_for(|is_resting| !is_resting).await.ok();
    }

    /// Waits for this long, and then until the client is not resting.
    pub async fn sleep(&self, least: Duration) {
        tokio::time::sleep(least).await;
        self.end().await;
    }

    pub(crate) fn set(&self, is_resting: bool) {
        self.0.send_if_modified(|old| std::mem::replace(old, is_resting) != is_resting);
    }
}
