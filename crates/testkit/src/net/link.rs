//! One direction of a machine's access link: a rate, a drop-tail queue and random loss.

use std::time::Duration;

use rand::{Rng, RngExt};

/// What a link can carry.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Its rate.
    pub mbps: f64,
    /// How long a full queue takes to drain.
    pub queue: Duration,
    /// The share of packets that are lost whatever the load.
    pub loss: f64,
}

pub struct Link {
    pub shape: Shape,
    busy_until: Duration,
}

impl Link {
    /// However slow the link, its queue has room for an initial window.
    const SMALLEST_QUEUE_BYTES: usize = 15_000;

    pub fn new(shape: Shape) -> Self {
        Self { shape, busy_until: Duration::ZERO }
    }

    /// Queues a packet, and returns when its last bit leaves, unless it is dropped.
    pub fn carry(&mut self, now: Duration, bytes: usize, rng: &mut impl Rng) -> Option<Duration> {
        let room = self.shape.queue.max(self.time_for(Self::SMALLEST_QUEUE_BYTES));
        if self.busy_until > now + room || rng.random_bool(self.shape.loss) {
            return None;
        }
        self.busy_until = self.busy_until.max(now) + self.time_for(bytes);
        Some(self.busy_until)
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos((bytes as f64 * 8e3 / self.shape.mbps) as u64)
    }
}
