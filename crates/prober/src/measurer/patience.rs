//! When to give up on a fetch.
//!
//! A busy relay lets one connection burst at a time, and gives those in line a trickle. A fetch that was
//! cut off there would report the trickle as the relay's speed. So its time counts only from when
//! more than a trickle has come, or the burst ahead of it must be over.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_protocol::Finding;

use super::Limits;
use crate::Trace;

/// For a handshake or a first byte. A user would have gone elsewhere by then.
pub const FIRST_BYTE: Duration = Duration::from_secs(6);
/// The longest that an honest relay lets one connection burst.
const LINE: Duration = Duration::from_secs(4);
/// Twice what a relay sends after any pause without a wait.
const LEAST_TRICKLE_BYTES: u64 = 64 << 10;

/// Returns when a fetch has had its time, given how many of its bytes have `arrived`.
pub async fn run_out(limits: Limits, mut arrived: watch::Receiver<u64>) -> Result<(), Finding> {
    let mut exceeds = async |wait, bytes| {
        matches!(timeout(wait, arrived.wait_for(|&it| it > bytes)).await, Ok(Ok(_)))
    };
    if !exceeds(FIRST_BYTE, 0).await {
        return Err(Finding::Stalled);
    }
    exceeds(LINE, LEAST_TRICKLE_BYTES.max(limits.size.0 / 8)).await;
    sleep(Duration::from_millis(limits.patience_ms)).await;
    Ok(())
}

/// What a fetch shows that was given up `at` this time, for this reason.
pub fn salvage(mut trace: Trace, limits: Limits, at: Duration, why: Result<(), Finding>) -> Trace {
    if why == Err(Finding::SeatLimited) && trace.bytes().0 < limits.size.0 / 2 {
        // The epoch ended, perhaps before its turn. A score is better withheld than made of such figures.
        return Trace::default();
    }
    // Otherwise a relay could send half of a fetch quickly, and sit out the rest.
    trace.cut(at);
    trace
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;
    use tollgate_protocol::ByteCount;

    use super::*;

    const LIMITS: Limits =
        Limits { size: ByteCount(2_000_000), patience_ms: 1_500, deadline_ms: 60_000 };

    /// When a fetch is given up, if so many bytes have come by each of these times.
    async fn given_up(arrivals: &[(u64, u64)]) -> (u128, Result<(), Finding>) {
        let ((count, arrived), began) = (watch::channel(0), Instant::now());
        let feed = async {
            for &(at_ms, bytes) in arrivals {
                tokio::time::sleep_until(began + Duration::from_millis(at_ms)).await;
                count.send_replace(bytes);
            }
        };
        let wait = async {
            let ending = run_out(LIMITS, arrived).await;
            (began.elapsed().as_millis(), ending)
        };
        tokio::join!(feed, wait).1
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_in_a_busy_relays_line_is_not_taken_from_a_fetchs_time() {
        assert_eq!(given_up(&[(100, 300_000)]).await, (1_600, Ok(())));
        assert_eq!(given_up(&[(100, 32_000), (3_000, 300_000)]).await, (4_500, Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn a_relay_that_only_trickles_or_sends_nothing_is_given_up_on() {
        assert_eq!(given_up(&[(100, 32_000)]).await, (5_600, Ok(())));
        assert_eq!(given_up(&[]).await, (6_000, Err(Finding::Stalled)));
    }

    #[test]
    fn a_trickle_is_a_vote_if_the_relay_had_its_time_and_none_if_the_epoch_ended() {
        let is_vote = |bytes: usize, why| {
            let mut trace = Trace::default();
            (1..=10).for_each(|it| trace.push(Duration::from_millis(100 * it), bytes / 10));
            salvage(trace, LIMITS, Duration::from_secs(2), why).speed().0 > 0
        };
        let ended = Err(Finding::SeatLimited);
        assert!(is_vote(50_000, Ok(())) && !is_vote(50_000, ended) && is_vote(1_500_000, ended));
    }
}
