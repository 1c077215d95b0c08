//! Timeouts that blame a peer, and so must not count the time for which this process did not run.
//!
//! A phone freezes a program in the background, and a loaded machine starves it. When it runs again
//! every deadline has passed, while the answers lie unread in its sockets. So the wait is made in
//! slices, and one that ends late counts for no more than was meant.

use std::pin::pin;
use std::time::Duration;

use tokio::time::error::Elapsed;
use tokio::time::timeout;

/// A pause uses up at most one of these, however long it is.
const SLICES: u32 = 8;

/// Like [`tokio::time::timeout`], but for time in which an answer could have been noticed.
pub async fn waking_timeout<F: Future>(limit: Duration, wait: F) -> Result<F::Output, Elapsed> {
    let mut wait = pin!(wait);
    let slice = limit / SLICES;
    for _ in 1..SLICES {
        if let Ok(answer) = timeout(slice, &mut wait).await {
            return Ok(answer);
        }
    }
    timeout(slice, wait).await
}
