//! Keeps BBR out of its PROBE_RTT state while a socket's rate is being measured.
//!
//! If BBR has seen no shorter round trip for 10 s, it sends next to nothing for 200 ms and a round trip. From far away
//! that takes 4% off a long pull, at the relay and again at its origin. Restarting BBR resets that clock. A restart
//! would send at 2.9 times the link for three rounds, so the socket is held to its old rate meanwhile.

use std::time::Duration;

use crate::monitor::SocketTotals;

/// Under BBR's 10 s by more than the longest gap between samples.
const RESTART_EVERY: Duration = Duration::from_secs(9);
/// BBR's startup ends after 3 rounds without growth. One that is short of data stays in it.
const MOST_HELD_ROUNDS: u32 = 8;
/// In PROBE_RTT a socket still has 4 packets in flight, so one that delivers less in a sample loses little.
const FEWEST_BYTES: u64 = 6000;

#[derive(Debug, Default)]
pub(crate) struct ProbeRttGuard {
    /// When BBR last started, counted from the connection's beginning.
    started: Duration,
    /// The cap in bytes a second, until BBR has settled again.
    hold: Option<u32>,
}

impl ProbeRttGuard {
    /// Whether to restart BBR now, on a measured socket that has delivered so many bytes since its last sample.
    pub fn is_due(&self, delivered: u64, now: Duration) -> bool {
        delivered >= FEWEST_BYTES && now >= self.started + RESTART_EVERY
    }

    /// BBR is about to be restarted for this guard. Returns the cap, if it had an estimate.
    pub fn hold(&mut self, totals: SocketTotals) -> Option<u32> {
        let cap = |estimate: u64| u32::try_from(estimate + estimate / 16).ok();
        self.hold = totals.settled_rate.and_then(cap);
        self.hold
    }

    /// BBR has been restarted, for whatever reason.
    pub fn handle_restart(&mut self, now: Duration) {
        self.started = now;
    }

    /// The cap in bytes a second, while there is one.
    pub fn cap(&mut self, totals: SocketTotals, now: Duration) -> Option<u32> {
        let longest = MOST_HELD_ROUNDS * (totals.min_rtt + totals.queueing_delay);
        self.hold.take_if(|_| totals.settled_rate.is_some() || now > self.started + longest);
        self.hold
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::sync::Arc;

    use parking_lot::Mutex;
    use tokio::io::{AsyncWriteExt, Empty};
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::io::Transport;
    use crate::monitor::{Monitored, Pacing, Socket};

    const RATE: u64 = 1_600_000;
    const ROUND_TRIP: Duration = Duration::from_millis(200);

    /// When it was restarted, and each cap with the time at which it was set.
    #[derive(Default)]
    struct Log {
        restarts: Vec<Duration>,
        caps: Vec<(Duration, Option<u32>)>,
    }

    /// A socket that fills its link, and whose BBR takes 4 rounds to settle.
    struct Steady {
        stream: Empty,
        began: Instant,
        log: Arc<Mutex<Log>>,
    }

    impl Socket for Steady {
        const CAN_LIMIT_RATE: bool = true;

        fn stream(&mut self) -> Pin<&mut impl Transport> {
            Pin::new(&mut self.stream)
        }

        fn totals(&self) -> Option<SocketTotals> {
            let now = self.began.elapsed();
            let started = self.log.lock().restarts.last().copied().unwrap_or_default();
            Some(SocketTotals {
                delivered: RATE * now.as_millis() as u64 / 1000,
                min_rtt: ROUND_TRIP,
                settled_rate: (now >= started + 4 * ROUND_TRIP).then_some(RATE),
                ..SocketTotals::default()
            })
        }

        fn limit_unsent(&self, _: u32) {}

        fn restart_search(&self) {
            self.log.lock().restarts.push(self.began.elapsed());
        }

        fn limit_rate(&self, cap: Option<u32>) {
            self.log.lock().caps.push((self.began.elapsed(), cap));
        }
    }

    async fn pull(is_measured: bool) -> Log {
        let log = Arc::<Mutex<Log>>::default();
        let socket = Steady { stream: tokio::io::empty(), began: Instant::now(), log: log.clone() };
        let mut stream =
            Monitored::new(socket, 1 << 20, move |_, _| Pacing { rate_limit: None, is_measured });
        for _ in 0..350 {
            sleep(Duration::from_millis(100)).await;
            stream.write_u8(0).await.unwrap();
        }
        std::mem::take(&mut *log.lock())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_measured_socket_is_restarted_before_probe_rtt_and_held_until_it_settles() {
        let Log { restarts, caps } = pull(true).await;
        assert_eq!(restarts, [9, 18, 27].map(Duration::from_secs));
        let held = |&at: &Duration| [(at, Some(1_700_000)), (at + 4 * ROUND_TRIP, None)];
        assert_eq!(caps, Vec::from_iter(restarts.iter().flat_map(held)));

        let Log { restarts, caps } = pull(false).await;
        assert!(restarts.is_empty() && caps.is_empty());
    }
}
