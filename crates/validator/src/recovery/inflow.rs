//! Whether a validator that executes no block is making progress all the same. It has no I/O and no clock.

use std::time::Duration;

use crate::timers;

/// What it is waiting for, from peers or witnesses or by its own choice.
#[derive(Default)]
pub struct Inflow {
    /// The height of the snapshot that is being fetched.
    snapshot: Option<u64>,
    /// That of the last one of which peers lacked a part. To try it again is no progress.
    incomplete: Option<u64>,
    /// Until then it counts as busy with what peers last sent.
    fed_until: Duration,
    replay_resumes: Option<Duration>,
    /// Until then the log may still be starting again, after a wait for witnesses.
    resuming_until: Duration,
}

impl Inflow {
    /// The height of the snapshot that is being fetched.
    pub fn snapshot(&self) -> Option<u64> {
        self.snapshot
    }

    pub fn begin_snapshot(&mut self, height: u64) {
        self.snapshot = Some(height);
    }

    /// Peers lack a part of the snapshot that is being fetched.
    pub fn lack_snapshot(&mut self) {
        self.incomplete = self.snapshot;
    }

    pub fn end_snapshot(&mut self, now: Duration) {
        if self.has_snapshot_coming() {
            self.fed_until = now + timers::OWN_LOG_FIRST;
        }
        self.snapshot = None;
    }

    /// A peer has sent batches of final blocks, and the next may take this much longer than usual.
    pub fn take_batches(&mut self, now: Duration, delay: Duration) {
        self.fed_until = self.fed_until.max(now + timers::STALLED_AFTER + delay);
    }

    /// A quorum of witnesses has cosigned a later block.
    pub fn take_cosignatures(&mut self, now: Duration) {
        self.resuming_until = now + timers::STALLED_AFTER;
    }

    /// Whether nothing is coming that could bring another block.
    pub fn is_dry(&self, now: Duration) -> bool {
        self.snapshot.is_none() && now >= self.fed_until.max(self.resuming_until)
    }

    /// The executor waits for pledges, and for nothing that its disk may have lost.
    pub fn pause_replay_until(&mut self, moment: Duration) {
        self.replay_resumes = Some(moment);
    }

    pub fn has_snapshot_coming(&self) -> bool {
        self.snapshot.is_some() && self.snapshot != self.incomplete
    }

    /// Whether peers are sending what it lacks.
    pub fn is_from_peers(&self, now: Duration) -> bool {
        self.has_snapshot_coming() || now < self.fed_until
    }

    /// Whether the replay has had no time yet to go on from such a pause.
    pub fn is_replay_paused(&self, now: Duration) -> bool {
        self.replay_resumes.is_some_and(|at| now < at + timers::OWN_LOG_FIRST)
    }
}
