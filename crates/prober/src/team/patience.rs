//! How long a lead waits for a partner. Each exchange has its own timeout, but a partner that met each of them just in
//! time would make the probe miss its part of the epoch. So all its delays come out of one allowance.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::timers;

/// What is left of [`timers::PARTNER_DELAYS`].
pub struct Patience(Mutex<Duration>);

impl Default for Patience {
    fn default() -> Self {
        Self(Mutex::new(timers::PARTNER_DELAYS))
    }
}

impl Patience {
    /// Waits for a partner's `work`. That is free until it is `due`.
    pub async fn wait<T>(&self, due: impl Future, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        tokio::select! {
            biased;
            done = &mut work => return Some(done),
            _ = due => {}
        }
        let late_since = Instant::now();
        let left = *self.0.lock();
        let done = timeout(left, work).await.ok();
        self.spend(late_since.elapsed());
        done
    }

    /// Notes a delay.
    pub fn spend(&self, delay: Duration) {
        let mut left = self.0.lock();
        *left = left.saturating_sub(delay);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_partner_that_is_a_little_late_every_time_delays_its_lead_once() {
        const STEP: Duration = Duration::from_secs(1);
        let patience = Patience::default();
        let began = Instant::now();
        let mut answered = 0;
        for _ in 0..10 {
            answered += patience.wait(sleep(STEP), sleep(STEP * 5 / 2)).await.iter().count();
        }
        assert_eq!(answered, 2);
        assert_eq!(began.elapsed(), 10 * STEP + timers::PARTNER_DELAYS);
        assert!(patience.wait(sleep(STEP), sleep(STEP / 2)).await.is_some());
    }
}
