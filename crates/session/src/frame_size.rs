//! How many bytes go into one frame.
//!
//! Either end can use only whole TLS records and HTTP/2 frames. Through a first hop that passes
//! 2 kB/s, a full one would be seconds of silence, and each resumption would begin its record again.
//! So a frame holds about 1/8 s of what the relay has lately passed on (dynamic record sizing).
//!
//! A frame that has been written cannot be made smaller, and a link may fall to a hundredth meanwhile.
//! What is left of it is shared, so on a crowded link a frame holds as little as 1/64 s.

use tollgate_protocol::ByteCount;
use tollgate_runtime::Instant;

use crate::wire::FRAME_BYTES;

/// The size of one sender's next frame.
#[derive(Debug)]
pub struct FrameSize {
    /// Bytes a second, as a moving average over about a second.
    rate: f64,
    updated: Instant,
}

impl FrameSize {
    /// Room for most requests, and for a TLS hello. Framing adds 2% to it.
    const SMALLEST: u64 = 2 << 10;
    /// A round 64 KiB would spill a few bytes into another of the kernel's units: see [`FRAME_BYTES`].
    const LARGEST: u64 = 2 * FRAME_BYTES as u64;
    const FRAMES_A_SECOND: f64 = 8.0;
    /// Each frame is a system call, so a fast sender keeps its large frames in any crowd.
    const LARGEST_CROWD: f64 = 8.0;

    /// It starts at the smallest size.
    pub fn new(now: Instant) -> Self {
        Self { rate: 0.0, updated: now }
    }

    /// These bytes have been passed on.
    pub fn handle_forwarded(&mut self, bytes: ByteCount, now: Instant) {
        self.rate = self.rate(now) + bytes.0 as f64;
        self.updated = now;
    }

    /// The most that a frame should hold.
    pub fn get(&self, now: Instant) -> ByteCount {
        self.among(1.0, now)
    }

    /// The same, on a link that has this many busy senders.
    pub fn among(&self, senders: f64, now: Instant) -> ByteCount {
        let frames = Self::FRAMES_A_SECOND * senders.clamp(1.0, Self::LARGEST_CROWD);
        let bytes = (self.rate(now) / frames) as u64;
        ByteCount(bytes.clamp(Self::SMALLEST, Self::LARGEST))
    }

    fn rate(&self, now: Instant) -> f64 {
        self.rate * (-now.saturating_duration_since(self.updated).as_secs_f64()).exp()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn frames_are_large_only_while_an_upload_is_fast() {
        let mut now = Instant::now();
        let mut size = FrameSize::new(now);
        let mut run = |bytes_a_second: u64| {
            for _ in 0..100 {
                now += Duration::from_millis(100);
                size.handle_forwarded(ByteCount(bytes_a_second / 10), now);
            }
            size.get(now).0
        };
        assert_eq!([2000, 4_000_000, 2000].map(&mut run), [2 << 10, 254 << 10, 2 << 10]);
    }
}
