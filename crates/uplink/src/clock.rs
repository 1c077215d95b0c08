//! The ledger's time, as learnt from checkpoints, whatever this machine's clock says.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{Checkpoint, Timestamp};

/// A time, and when it was heard of.
pub(crate) type Reading = (Timestamp, Instant);

/// A checkpoint is always a little old when it arrives, so each gives a lower bound on the
/// ledger's time, and the highest bound is the best.
///
/// The ledger's time can also fall behind, as when validators boot with no clock. An old checkpoint does not
/// prove that, since anyone may have kept it. The answer to a read does: its block was made after it was sent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LedgerClock {
    pub latest: Checkpoint,
    best: Reading,
    /// The middle one of some validators' clocks. Nothing certifies it.
    hint: Option<Reading>,
    /// When a read was last sent only to see whether this clock is ahead.
    checked: Option<Instant>,
}

impl LedgerClock {
    /// After this long a bound gives way to a newer one, since our oscillator may run fast.
    const TRUSTED_FOR: Duration = Duration::from_secs(600);

    /// One part in so many is left uncounted. A relay whose clock gained on the ledger's would send an
    /// epoch's last claims early, and leave the receipts of that moment waiting a whole epoch.
    const DRIFT: u64 = 5_000;

    /// A validator's newest checkpoint is up to a second old, and a slow leader repeats its parent's time.
    const TOLERANCE_MS: u64 = 3_000;

    /// How old a fresh checkpoint can be on the widest network, and so the most that a hint can add.
    const MOST_HINTED_MS: u64 = 1_000;

    pub fn new(checkpoint: Checkpoint) -> Self {
        Self {
            latest: checkpoint,
            best: (checkpoint.time, Instant::now()),
            hint: None,
            checked: None,
        }
    }

    pub fn observe(&mut self, checkpoint: Checkpoint) {
        // A restarted network counts its blocks afresh, but its time and epochs go on.
        let is_later = checkpoint.time > self.latest.time && checkpoint.epoch >= self.latest.epoch;
        if checkpoint.height <= self.latest.height && !is_later {
            return;
        }
        self.latest = checkpoint;
        if checkpoint.time > count_on(self.best) || self.best.1.elapsed() > Self::TRUSTED_FOR {
            self.best = (checkpoint.time, Instant::now());
        }
    }

    /// Takes note that a read, sent when this clock said `asked`, ran in a block of this time.
    pub fn handle_read(&mut self, asked: Timestamp, ran: Timestamp) {
        if asked.ms_since(ran) > Self::TOLERANCE_MS {
            self.best = (self.latest.time, Instant::now());
            self.hint = None;
        }
    }

    /// Takes what several validators' clocks said. The lower of two counts, and the middle one of three.
    pub fn handle_readings(&mut self, mut readings: Vec<Reading>) {
        readings.sort_by_key(|reading| count_on(*reading));
        self.hint = readings.get(readings.len().saturating_sub(1) / 2).copied();
    }

    /// Whether to send a read, since the newest checkpoint has only just come and seems old. An
    /// overloaded ledger's all do, so it says yes at most once in `every`.
    pub fn poll_check(&mut self, every: Duration) -> bool {
        let is_due = self.now().ms_since(self.latest.time) > Self::TOLERANCE_MS
            && self.checked.is_none_or(|checked| checked.elapsed() >= every);
        if is_due {
            self.checked = Some(Instant::now());
        }
        is_due
    }

    pub fn now(&self) -> Timestamp {
        let certain = count_on(self.best);
        let hinted = self.hint.map_or(certain, count_on);
        hinted.clamp(certain, certain.plus_ms(Self::MOST_HINTED_MS))
    }
}

fn count_on((time, seen): Reading) -> Timestamp {
    let elapsed_ms = u64::try_from(seen.elapsed().as_millis()).unwrap_or(u64::MAX);
    time.plus_ms(elapsed_ms - elapsed_ms / LedgerClock::DRIFT)
}
