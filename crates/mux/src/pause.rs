//! Notices when a download pauses for longer than its usual gaps.

use std::time::Duration;

use crate::Time;

const SHORTEST: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct PauseWatch {
    payload_at: Time,
    usual_gap: Duration,
    /// When the wait for more becomes a pause.
    pub due_at: Option<Time>,
}

impl PauseWatch {
    pub fn new(now: Time) -> Self {
        Self { payload_at: now, usual_gap: Duration::ZERO, due_at: None }
    }

    pub fn handle_payload(&mut self, now: Time) {
        let gap = (now - std::mem::replace(&mut self.payload_at, now)).min(LONGEST);
        self.usual_gap = (7 * self.usual_gap + gap) / 8;
        self.due_at = Some(now + (4 * self.usual_gap).clamp(SHORTEST, LONGEST));
    }

    /// It is true once for each pause.
    pub fn poll_pause(&mut self, now: Time) -> bool {
        self.due_at.take_if(|at| *at <= now).is_some()
    }
}
