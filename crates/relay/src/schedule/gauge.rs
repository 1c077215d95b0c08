//! Estimates of speed, in bytes a second.

use std::time::Duration;

use tokio::time::Instant;

/// An average that forgets exponentially.
#[derive(Debug)]
pub(super) struct Gauge {
    memory: Duration,
    bytes: f64,
    updated: Instant,
}

impl Gauge {
    pub fn new(memory: Duration, now: Instant) -> Self {
        Self { memory, bytes: 0.0, updated: now }
    }

    pub fn add(&mut self, bytes: f64, now: Instant) {
        self.bytes = self.remembered(now) + bytes;
        self.updated = now.max(self.updated);
    }

    pub fn speed(&self, now: Instant) -> f64 {
        self.remembered(now) / self.memory.as_secs_f64()
    }

    fn remembered(&self, now: Instant) -> f64 {
        let age = now.saturating_duration_since(self.updated);
        self.bytes * (-age.div_duration_f64(self.memory)).exp()
    }
}

/// The most that the link has lately been seen to carry.
#[derive(Debug)]
pub(super) struct Peak {
    /// Slow enough that filling a deep queue once does not pass for speed.
    speed: Gauge,
    this_span: f64,
    last_span: f64,
    span_began: Instant,
}

impl Peak {
    /// An epoch, in which probes fill the link several times.
    const SPAN: Duration = Duration::from_secs(600);

    pub fn new(now: Instant) -> Self {
        let speed = Gauge::new(Duration::from_secs(4), now);
        Self { speed, this_span: 0.0, last_span: 0.0, span_began: now }
    }

    pub fn add(&mut self, bytes: f64, now: Instant) {
        if now.saturating_duration_since(self.span_began) > Self::SPAN {
            (self.last_span, self.span_began) = (std::mem::take(&mut self.this_span), now);
        }
        self.speed.add(bytes, now);
        self.this_span = self.this_span.max(self.speed.speed(now));
    }

    pub fn speed(&self) -> f64 {
        self.this_span.max(self.last_span)
    }
}
