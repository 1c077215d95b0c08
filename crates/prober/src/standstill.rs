//! Notices that this machine stood still during a fetch: it was paused, or had no processor. A relay cannot cause that.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::timers;

/// Does the work, and says whether the machine stood still for over 1/32 of the time.
pub async fn watch<T>(work: impl Future<Output = T>) -> (T, bool) {
    const TICK: Duration = Duration::from_millis(100);
    let mut work = pin!(work);
    let began = Instant::now();
    let mut lost = Duration::ZERO;
    loop {
        let due = Instant::now() + TICK;
        let outcome = timeout(TICK, &mut work).await;
        if due.elapsed() > timers::STANDSTILL {
            lost += due.elapsed();
        }
        if let Ok(done) = outcome {
            return (done, lost > began.elapsed() / 32);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    async fn is_noticed_in_a_pull(pause_ms: u64) -> bool {
        let pause = async move {
            sleep(Duration::from_secs(10)).await;
            advance(Duration::from_millis(pause_ms)).await;
        };
        let pausing = tokio::spawn(pause);
        let ((), stood_still) = watch(sleep(Duration::from_secs(35))).await;
        pausing.await.unwrap();
        stood_still
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_is_noticed_though_it_ends_in_time_unless_it_is_too_short_to_matter() {
        assert!(is_noticed_in_a_pull(2_000).await);
        assert!(!is_noticed_in_a_pull(500).await);
    }
}
