//! How much of a download may be on its way to the client, for each stream.
//!
//! A first hop buffers whatever an exit sends it, so behind a slow one a whole credit window can
//! stand before every new request's answer, and is sent again when the session is resumed. The window
//! cuts such a queue to [`DownloadWindow::LONGEST_QUEUE`] of traffic.
//!
//! Like CoDel (RFC 8289) it goes by how long bytes wait, so it is no limit until a queue has been seen.
//! A *round* lasts until the client has taken all that was on its way when the round began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_protocol::ByteCount;
use tollgate_runtime::Instant;

#[derive(Debug)]
pub(super) struct DownloadWindow {
    size: ByteCount,
    /// The last round ended with bytes still on their way.
    was_late: bool,
    round: Round,
}

#[derive(Debug)]
struct Round {
    began: Instant,
    /// What each stream has yet to take of the bytes that were on their way when it began.
    queued: BTreeMap<u32, ByteCount>,
    taken: ByteCount,
    /// The streams that were read from. One that its application has paused is no sign of a queue.
    streams: BTreeSet<u32>,
}

impl DownloadWindow {
    const SMALLEST: ByteCount = ByteCount(16 << 10);
    /// Twice the round trip of any path worth serving.
    const LONGEST_QUEUE: Duration = Duration::from_secs(2);

    pub fn new(now: Instant) -> Self {
        Self { size: ByteCount(u64::MAX), was_late: false, round: Round::new(BTreeMap::new(), now) }
    }

    /// How much more a stream may be sent, when its application has yet to take `unread`.
    pub fn room(&self, unread: ByteCount) -> ByteCount {
        self.size.saturating_sub(unread)
    }

    /// The client has taken bytes from these streams. `unread` is what a stream still has, if it is open.
    pub fn handle_taken(
        &mut self,
        taken: &[(u32, ByteCount)],
        unread: impl Fn(u32) -> Option<ByteCount>,
        now: Instant,
    ) {
        let round = &mut self.round;
        for &(stream, bytes) in taken {
            round.streams.extend(unread(stream).map(|_| stream));
            round.taken = round.taken.saturating_add(bytes);
            round.queued.entry(stream).and_modify(|left| *left = left.saturating_sub(bytes));
        }
        round.queued.retain(|&stream, left| left.0 > 0 && unread(stream).is_some());
        let elapsed = now.saturating_duration_since(round.began);
        if !round.queued.is_empty() && elapsed < Self::LONGEST_QUEUE {
            return;
        }
        // What each stream took in `LONGEST_QUEUE`, and at most twice what it took in the round.
        let gain = Self::LONGEST_QUEUE.div_duration_f64(elapsed).min(2.0);
        let share =
            ByteCount((gain * round.taken.0 as f64) as u64 / round.streams.len().max(1) as u64);
        // Only a stream that is still being read shows that its bytes are late.
        let is_late = taken.iter().any(|(stream, _)| round.queued.contains_key(stream));
        // A queue makes every round late. A stream that goes on after a pause makes only one so.
        let is_queue = std::mem::replace(&mut self.was_late, is_late) && is_late;
        self.size = share.max(if is_queue { Self::SMALLEST } else { self.size });
        let queued = round.streams.iter().filter_map(|&stream| Some((stream, unread(stream)?)));
        self.round = Round::new(queued.collect(), now);
    }
}

impl Round {
    fn new(queued: BTreeMap<u32, ByteCount>, now: Instant) -> Self {
        Self { began: now, queued, taken: ByteCount::ZERO, streams: BTreeSet::new() }
    }
}
