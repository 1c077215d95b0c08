//! The packets that have arrived on a lane, and when to acknowledge them.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::frame::{Frame, MAX_ACK_RANGES};
use crate::ranges::ReplayWindow;

/// As in QUIC.
pub(crate) const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
/// Each packet is reported in this many acknowledgements, in case some are lost.
const REPORTS: usize = 6;
const REMEMBERED_RANGES: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Inbound {
    seen: ReplayWindow,
    /// When the newest packet that wants an acknowledgement arrived.
    newest_at: Time,
    pub ack_at: Option<Time>,
    /// Where `seen` ended at each of the last acknowledgements.
    reported: VecDeque<u64>,
}

impl Inbound {
    pub fn expected(&self) -> u64 {
        self.seen.ranges.end()
    }

    /// Whether the packet is new.
    pub fn admit(&mut self, number: u64) -> bool {
        self.seen.admit(number, REMEMBERED_RANGES)
    }

    pub fn owe_ack(&mut self, is_newest: bool, delay: Duration, now: Time) {
        if is_newest {
            self.newest_at = now;
        }
        let due = now + delay;
        self.ack_at = Some(self.ack_at.map_or(due, |at| at.min(due)));
    }

    pub fn ack(&self, now: Time) -> Frame {
        let floor = if self.reported.len() == REPORTS { self.reported[0] } else { 0 };
        let ranges = self.seen.ranges.newest_first().take(MAX_ACK_RANGES);
        Frame::Ack {
            delay: now.saturating_sub(self.newest_at),
            ranges: ranges.take_while(|range| range.end >= floor).collect(),
        }
    }

    pub fn handle_ack_sent(&mut self) {
        self.ack_at = None;
        if self.reported.len() == REPORTS {
            self.reported.pop_front();
        }
        self.reported.push_back(self.seen.ranges.end());
    }
}
