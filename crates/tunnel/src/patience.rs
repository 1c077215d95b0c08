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
pub async fn waking_timeout<F: Future>(patience: Duration, wait: F) -> Result<F::Output, Elapsed> {
    let (mut wait, slice) = (pin!(wait), patience / SLICES);
    for _ in 1..SLICES {
        if let Ok(answer) = timeout(slice, &mut wait).await {
            return Ok(answer);
        }
    }
    timeout(slice, wait).await
}

/// Likewise, but it begins again if `progress` has changed meanwhile.
pub(crate) async fn stalling_timeout<F: Future, Progress: PartialEq>(
    patience: Duration,
    progress: impl Fn() -> Progress,
    wait: F,
) -> Result<F::Output, Elapsed> {
    let mut wait = pin!(wait);
    loop {
        let before = progress();
        let answer = waking_timeout(patience, &mut wait).await;
        if answer.is_ok() || progress() == before {
            return answer;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_answer_is_waited_for_as_long_as_what_is_ahead_of_it_keeps_coming() {
        let patience = Duration::from_secs(40);
        for (coming_for, is_waited_for) in [(100, true), (30, false)] {
            let began = tokio::time::Instant::now();
            let progress = || began.elapsed().as_secs().min(coming_for);
            let answer = tokio::time::sleep(Duration::from_secs(110));
            assert_eq!(stalling_timeout(patience, progress, answer).await.is_ok(), is_waited_for);
        }
    }
}
