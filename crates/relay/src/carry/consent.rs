//! Decides which of a client's datagrams an exit forwards. The others are dropped before they are metered.
//!
//! Unlike TCP, UDP lets a client send to a host that never agreed to it. So a flow needs *consent*, as
//! in WebRTC (RFC 7675): it sends freely only while its destination has answered in the last 30 s.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_limit::rate::Bucket;
use tollgate_transport::wire;

pub(super) const CONSENT_LASTS: Duration = Duration::from_secs(30);
/// Without consent: QUIC's initial window (RFC 9002, section 7.2) with room for retries, and then
/// enough for keepalives.
const UNANSWERED_BURST: f64 = 16.0;
const UNANSWERED_PER_S: f64 = 1.0;

pub(super) struct Consent {
    opened: Instant,
    answered: Option<Instant>,
    unanswered: Bucket,
    /// The start of a frame from the client.
    partial: Vec<u8>,
}

/// What becomes of the frames that a chunk completes.
#[derive(Default)]
pub(super) struct Filtered {
    /// The frames to forward, and how many they are.
    pub frames: Vec<u8>,
    pub count: usize,
    pub dropped_bytes: usize,
}

impl Consent {
    pub fn new() -> Self {
        let unanswered = Bucket::full(UNANSWERED_PER_S, UNANSWERED_BURST, Duration::ZERO);
        Self { opened: Instant::now(), answered: None, unanswered, partial: Vec::new() }
    }

    pub fn handle_answer(&mut self) {
        self.answered = Some(Instant::now());
    }

    pub fn filter(&mut self, chunk: &[u8]) -> Filtered {
        let mut arrived = std::mem::take(&mut self.partial);
        arrived.extend_from_slice(chunk);
        let mut filtered = Filtered::default();
        let mut rest = &arrived[..];
        while let Some((_, after)) = wire::split_datagram(rest) {
            let frame = &rest[..rest.len() - after.len()];
            if self.allows_one() {
                filtered.frames.extend_from_slice(frame);
                filtered.count += 1;
            } else {
                filtered.dropped_bytes += frame.len();
            }
            rest = after;
        }
        self.partial = rest.to_vec();
        filtered
    }

    fn allows_one(&mut self) -> bool {
        if self.answered.is_some_and(|time| time.elapsed() < CONSENT_LASTS) {
            return true;
        }
        let is_allowed = self.unanswered.is_open(self.opened.elapsed());
        if is_allowed {
            self.unanswered.charge(1.0);
        }
        is_allowed
    }
}
