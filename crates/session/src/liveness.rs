//! Measures a session's round trip, and notices when its relay goes silent.
//!
//! A blocked relay looks like a quiet destination, so any use of a session is followed by a ping.
//! That gives about one sample a second while the session is busy, and one after the last byte. An
//! idle session sends only keepalives, so its first request takes a ping along.
//!
//! The samples give a timeout, `srtt + 4 rttvar` as in RFC 6298 section 2, and every deadline of the
//! client is a multiple of it. Silence is the time for which a ping has been outstanding and not one
//! byte has arrived, since on a full link the pong waits behind data.
//!
//! Time is counted in ticks of half a timeout, and a late tick counts for no more than a prompt one.
//! So a client that was frozen, with the answers unread in its sockets, blames nobody.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_runtime::Instant;

use crate::jitter::Jitter;

/// Decides when to ping one relay, and says how long it has been silent.
#[derive(Debug)]
pub struct Liveness {
    round_trip: Option<RoundTrip>,
    /// When each unanswered ping was sent.
    pings: VecDeque<Instant>,
    /// How many of them were sent on an earlier connection.
    stale_pings: usize,
    /// The next tick while a ping is outstanding, and otherwise the next ping.
    deadline: Instant,
    /// The session has been used since the last ping was sent.
    is_used: bool,
    pub(crate) jitter: Jitter,
    pub(crate) is_frugal: bool,
    /// The transport's count of bytes received, at the last tick.
    heard: u64,
    /// When the last pong or payload came.
    answered_at: Instant,
    silent_ticks: u32,
    /// Time since the last pong or payload. Other bytes do not restart it, or junk could hold a
    /// session open for ever.
    fruitless: Duration,
    /// Time for which a ping has been outstanding since the last pong or new connection.
    unanswered: Duration,
}

/// How promptly a relay answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Responsiveness {
    /// The smoothed round trip, once a ping has been answered.
    pub round_trip: Option<Duration>,
    /// How long an answer can reasonably take.
    pub timeout: Duration,
    /// How many such timeouts in a row have passed in silence.
    pub missed: u32,
    /// A pong is overdue by [`Liveness::CRAWL_TIMEOUT`], whether or not other bytes have come.
    pub is_crawling: bool,
}

impl Default for Responsiveness {
    fn default() -> Self {
        Self { round_trip: None, timeout: Liveness::MAX_TIMEOUT, missed: 0, is_crawling: false }
    }
}

/// What has fallen due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Due {
    Ping,
    Tick,
    IdleTimeout,
}

impl Liveness {
    /// RFC 6298 section 2.4. Under this, one retransmission beneath us would look like silence.
    pub const MIN_TIMEOUT: Duration = Duration::from_secs(1);
    /// A relay controls its own round trip, and must not gain an unbounded timeout by it.
    pub const MAX_TIMEOUT: Duration = Duration::from_secs(5);
    /// Under the half minute after which the strictest NATs forget a mapping.
    pub const KEEPALIVE: Duration = Duration::from_secs(25);
    /// A session ends when a ping has brought neither a pong nor payload for this long.
    pub const IDLE_TIMEOUT: Duration = Self::MAX_TIMEOUT.saturating_mul(8);
    /// A relay keeps a download's queue to seconds, so a pong this late means that the way has slowed.
    pub const CRAWL_TIMEOUT: Duration = Self::MAX_TIMEOUT.saturating_mul(3);
    /// For connecting to a relay. It is enough for three lost SYNs on a long path.
    pub const DIAL_TIMEOUT: Duration = Self::MAX_TIMEOUT.saturating_mul(2);
    /// For either end's half of a handshake. Whoever took the connection is there, and may be overloaded.
    pub const HANDSHAKE_TIMEOUT: Duration = Self::MAX_TIMEOUT.saturating_mul(6);
    /// A relay gives up a client or a site that has been silent for three keepalives.
    pub const GIVE_UP_AFTER: Duration = Self::KEEPALIVE.saturating_mul(3);
    /// An exit waits this long for a site that answers TCP's probes, and reads nothing. Without a limit, an upload
    /// whose application has gone would hold its stream and its session for ever.
    pub const UNREAD_UPLOAD: Duration = Duration::from_secs(3600);
    /// By then it has given that site up, and has said so.
    pub const LONGEST_UPLOAD_PAUSE: Duration =
        Self::UNREAD_UPLOAD.saturating_add(Self::MAX_TIMEOUT);
    /// A frugal session's least timeout, and its time between pings. Its relay may hold a pong for 1 s, and an
    /// acknowledgement for 2.
    const FRUGAL_TIMEOUT: Duration = Duration::from_millis(2500);
    const TICKS_PER_TIMEOUT: u32 = 2;

    /// The first ping is due at once, so that there is a sample before the session is needed.
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            round_trip: None,
            pings: VecDeque::new(),
            stale_pings: 0,
            deadline: now,
            is_used: false,
            jitter: Jitter::default(),
            is_frugal: false,
            heard: 0,
            answered_at: now,
            silent_ticks: 0,
            fruitless: Duration::ZERO,
            unanswered: Duration::ZERO,
        }
    }

    pub(crate) fn responsiveness(&self) -> Responsiveness {
        Responsiveness {
            round_trip: self.round_trip.map(|estimate| estimate.smoothed),
            timeout: self.timeout(),
            is_crawling: self.unanswered >= Self::CRAWL_TIMEOUT,
            missed: self.silent_ticks / Self::TICKS_PER_TIMEOUT,
        }
    }

    /// Something was asked of the relay.
    pub(crate) fn handle_use(&mut self, now: Instant) {
        if !self.is_used && self.pings.is_empty() {
            self.deadline = self.deadline.min(now + self.busy_interval());
        }
        self.is_used = true;
    }

    /// Whether the relay could have been silent for longer than a busy session takes to notice.
    pub(crate) fn is_quiet(&self, now: Instant) -> bool {
        now > self.answered_at + self.least_timeout() + self.timeout()
    }

    /// A stream was asked for, which could still go to another relay.
    pub(crate) fn handle_request(&mut self, now: Instant) {
        self.handle_use(now);
        if self.is_quiet(now) && self.pings.is_empty() {
            self.deadline = now;
        }
    }

    /// Payload has got through, in either direction.
    pub(crate) fn handle_payload(&mut self, now: Instant) {
        self.answered_at = now;
        self.fruitless = Duration::ZERO;
        self.handle_use(now);
    }

    pub(crate) fn handle_message(&mut self) {
        self.silent_ticks = 0;
    }

    /// The session has moved to a new connection. As in Karn's algorithm, pings that were sent on the
    /// old one give no sample.
    pub(crate) fn handle_new_leg(&mut self, now: Instant) {
        self.silent_ticks = 0;
        self.unanswered = Duration::ZERO;
        // The new connection gets a whole idle timeout, but a relay that only shakes hands gets no third.
        if self.stale_pings == 0 {
            self.fruitless = Duration::ZERO;
        }
        self.stale_pings = self.pings.len();
        // The replay is ahead of any pong, so the first tick is a whole timeout away.
        if !self.pings.is_empty() {
            self.deadline = now + self.timeout();
        }
    }

    pub(crate) fn handle_ping(&mut self, now: Instant, heard: u64) {
        if self.pings.is_empty() {
            self.deadline = now + self.tick();
            self.heard = heard;
            self.fruitless = Duration::ZERO;
        }
        self.pings.push_back(now);
        self.is_used = false;
    }

    /// Returns the round trip, unless no ping was outstanding.
    pub(crate) fn handle_pong(&mut self, now: Instant) -> Option<Duration> {
        let elapsed = now.saturating_duration_since(self.pings.pop_front()?);
        // A pong that is read after the tick was due has waited for this process, not for the relay.
        let sample = elapsed.saturating_sub(now.saturating_duration_since(self.deadline));
        match self.stale_pings.checked_sub(1) {
            Some(fewer) => self.stale_pings = fewer,
            None => self.round_trip = Some(RoundTrip::update(self.round_trip, sample)),
        }
        self.answered_at = now;
        self.fruitless = Duration::ZERO;
        self.unanswered = Duration::ZERO;
        if self.pings.is_empty() {
            self.jitter.redraw();
            let keepalive = self.jitter.shorten(Self::KEEPALIVE);
            self.deadline = now + if self.is_used { self.busy_interval() } else { keepalive };
        }
        Some(elapsed)
    }

    pub(crate) fn poll_timeout(&self) -> Instant {
        self.deadline
    }

    /// `heard` is the transport's count of bytes received.
    pub(crate) fn handle_timeout(&mut self, now: Instant, heard: u64) -> Option<Due> {
        if now < self.deadline {
            return None;
        }
        if self.pings.is_empty() {
            return Some(Due::Ping);
        }
        self.silent_ticks = if heard == self.heard { self.silent_ticks + 1 } else { 0 };
        self.heard = heard;
        self.fruitless += self.tick();
        self.unanswered += self.tick();
        self.deadline = now + self.tick();
        Some(if self.fruitless >= Self::IDLE_TIMEOUT { Due::IdleTimeout } else { Due::Tick })
    }

    /// From use to the ping that follows it.
    fn busy_interval(&self) -> Duration {
        self.least_timeout().mul_f64(self.jitter.factor())
    }

    fn least_timeout(&self) -> Duration {
        if self.is_frugal { Self::FRUGAL_TIMEOUT } else { Self::MIN_TIMEOUT }
    }

    fn timeout(&self) -> Duration {
        let Some(RoundTrip { smoothed, variation }) = self.round_trip else {
            return Self::MAX_TIMEOUT;
        };
        (smoothed + 4 * variation).clamp(self.least_timeout(), Self::MAX_TIMEOUT)
    }

    fn tick(&self) -> Duration {
        self.timeout() / Self::TICKS_PER_TIMEOUT
    }
}

/// RFC 6298's SRTT and RTTVAR.
#[derive(Clone, Copy, Debug)]
struct RoundTrip {
    smoothed: Duration,
    variation: Duration,
}

impl RoundTrip {
    fn update(estimate: Option<Self>, sample: Duration) -> Self {
        match estimate {
            None => Self { smoothed: sample, variation: sample / 2 },
            Some(Self { smoothed, variation }) => Self {
                smoothed: (7 * smoothed + sample) / 8,
                variation: (3 * variation + smoothed.abs_diff(sample)) / 4,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// A session on virtual time.
    struct Bench {
        liveness: Liveness,
        now: Instant,
        heard: u64,
    }

    impl Bench {
        fn with_round_trips(samples: &[u64]) -> Self {
            let now = Instant::now();
            let mut bench = Self { liveness: Liveness::new(now), now, heard: 0 };
            for &sample in samples {
                assert_eq!(bench.step(), Due::Ping);
                let answered = bench.now + ms(sample);
                while bench.liveness.poll_timeout() < answered {
                    bench.step();
                }
                bench.now = answered;
                bench.liveness.handle_message();
                assert_eq!(bench.liveness.handle_pong(answered), Some(ms(sample)));
            }
            bench
        }

        fn step(&mut self) -> Due {
            self.now = self.now.max(self.liveness.poll_timeout());
            let due = self.liveness.handle_timeout(self.now, self.heard).unwrap();
            if due == Due::Ping {
                self.liveness.handle_ping(self.now, self.heard);
            }
            due
        }

        /// From a request until the relay counts as silent.
        fn time_to_notice_silence(mut self) -> Duration {
            let asked = self.now;
            self.liveness.handle_use(asked);
            while self.liveness.responsiveness().missed == 0 {
                self.step();
            }
            self.now - asked
        }
    }

    #[test]
    fn silence_is_noticed_sooner_on_a_steady_path_than_on_a_congested_one() {
        let notice = |samples| Bench::with_round_trips(samples).time_to_notice_silence();
        assert_eq!(notice(&[80, 90, 85]), ms(2000));
        assert!((ms(3500)..ms(5000)).contains(&notice(&[300, 1500, 600, 2000])));
        assert_eq!(notice(&[80, 30_000]), ms(6000));
    }

    #[test]
    fn a_quiet_sessions_request_finds_silence_within_one_timeout() {
        let mut bench = Bench::with_round_trips(&[80, 90, 85]);
        bench.now += ms(2100);
        bench.liveness.handle_request(bench.now);
        assert_eq!(bench.time_to_notice_silence(), ms(1000));
    }

    #[test]
    fn with_jitter_keepalives_are_irregular_and_never_late() {
        let mut now = Instant::now();
        let mut liveness = Liveness { jitter: Jitter::new(30, 1), ..Liveness::new(now) };
        let mut seconds = std::collections::BTreeSet::new();
        for _ in 0..1000 {
            liveness.handle_ping(now, 0);
            liveness.handle_pong(now);
            seconds.insert((liveness.poll_timeout() - now).as_secs());
            now = liveness.poll_timeout();
        }
        assert_eq!(seconds, (10..25).collect());
    }

    #[test]
    fn an_idle_session_sends_only_keepalives() {
        let mut bench = Bench::with_round_trips(&[80]);
        let idle_since = bench.now;
        assert_eq!(bench.step(), Due::Ping);
        assert!((ms(20_000)..ms(30_000)).contains(&(bench.now - idle_since)));
    }

    #[test]
    fn a_client_that_was_frozen_neither_finds_silence_nor_learns_a_long_round_trip() {
        let mut bench = Bench::with_round_trips(&[80]);
        bench.step();
        bench.now += ms(240_000);
        bench.liveness.handle_pong(bench.now);
        assert!(bench.liveness.responsiveness().round_trip < Some(ms(200)));
        bench.step();
        bench.now += ms(240_000);
        assert_eq!(bench.step(), Due::Tick);
        assert_eq!(bench.liveness.responsiveness().missed, 0);
    }

    #[test]
    fn a_new_connection_restarts_the_idle_timeout_only_once() {
        let mut bench = Bench::with_round_trips(&[80]);
        bench.step();
        let asked = bench.now;
        let mut resumed = asked;
        while bench.step() == Due::Tick {
            if bench.now >= resumed + ms(30_000) {
                resumed = bench.now;
                bench.liveness.handle_new_leg(resumed);
            }
        }
        assert!((ms(70_000)..ms(72_000)).contains(&(bench.now - asked)));
    }

    #[test]
    fn a_pong_is_waited_for_behind_payload_but_not_behind_junk() {
        for is_payload in [true, false] {
            let mut bench = Bench::with_round_trips(&[80]);
            bench.step();
            let asked = bench.now;
            let mut due = Due::Tick;
            while due == Due::Tick && bench.now < asked + ms(300_000) {
                bench.heard += 100;
                if is_payload {
                    bench.liveness.handle_payload(bench.now);
                }
                due = bench.step();
                assert_eq!(bench.liveness.responsiveness().missed, 0);
            }
            assert_eq!(bench.now - asked, ms(if is_payload { 300_000 } else { 40_000 }));
            assert!(bench.liveness.responsiveness().is_crawling);
            bench.liveness.handle_new_leg(bench.now);
            assert!(!bench.liveness.responsiveness().is_crawling);
        }
    }
}
