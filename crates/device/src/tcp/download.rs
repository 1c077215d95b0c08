//! What a connection sends: how much at once, and what again.
//!
//! A gap below a selective acknowledgement is lost (forward acknowledgement). A timeout, or three duplicates from a
//! peer without that option, goes back to the oldest byte. The congestion window is Reno's, cut as far as CUBIC's.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use smoltcp::wire::{TcpRepr, TcpSeqNumber};
use tokio::time::Instant;

use super::socket::{BUFFER_BYTES, distance};
use crate::ranges::Ranges;

/// Linux's least retransmission timeout, which outlasts its delayed acknowledgements.
const LEAST_RTO: Duration = Duration::from_millis(200);
const LONGEST_RTO: Duration = LEAST_RTO.saturating_mul(16);
/// RFC 6928.
const FIRST_SEGMENTS: usize = 10;
/// After a loss, enough are in flight that the next one too is found without a timeout.
const FEWEST_SEGMENTS: usize = 4;

/// Its counts begin at `oldest`, and include a SYN or a FIN.
pub(super) struct Download {
    pub unacknowledged: VecDeque<u8>,
    pub oldest: TcpSeqNumber,
    pub sent: usize,
    /// The most that `sent` has been, before it went back.
    pub most_sent: usize,
    pub window: usize,
    pub end: End,
    pub deadline: Option<Instant>,
    pub has_sack: bool,
    segment_bytes: usize,
    duplicate_acks: u8,
    /// What the peer has beyond a gap. It ends at or before `sent`.
    held: Ranges,
    /// The gaps before this have been sent again.
    repaired: usize,
    /// What `sent` was at the last repair. If more than that is held, the repairs were lost too.
    sent_at_repair: usize,
    congestion_window: usize,
    slow_start_threshold: usize,
    /// Losses before this belong to the last cut of the congestion window.
    recovery_end: usize,
    rto: Duration,
    round_trip: Duration,
    /// The end of one segment that has been sent only once, and when.
    timed: Option<(usize, Instant)>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum End {
    NotYet,
    Queued,
    Acknowledged,
    /// A cut download must not pass for a whole one.
    Withheld,
}

impl Download {
    pub fn new(first: TcpSeqNumber, segment_bytes: usize, has_sack: bool) -> Self {
        Self {
            unacknowledged: VecDeque::new(),
            oldest: first,
            sent: 0,
            most_sent: 0,
            window: 0,
            end: End::NotYet,
            deadline: None,
            has_sack,
            segment_bytes,
            duplicate_acks: 0,
            held: Ranges::default(),
            repaired: 0,
            sent_at_repair: 0,
            congestion_window: FIRST_SEGMENTS * segment_bytes,
            slow_start_threshold: usize::MAX,
            recovery_end: 0,
            rto: LEAST_RTO,
            round_trip: Duration::ZERO,
            timed: None,
        }
    }

    pub fn len(&self) -> usize {
        self.unacknowledged.len() + usize::from(self.end == End::Queued)
    }

    /// Where the next segment begins, and its payload, which is empty for the FIN.
    pub fn next_segment(&self) -> Option<(usize, &[u8])> {
        let repeated = |gap: Range<usize>| gap.end.min(self.repaired).saturating_sub(gap.start);
        let in_flight = self.sent - self.held.end() + self.held.gaps().map(repeated).sum::<usize>();
        let lost = self.held.gaps().find(|gap| gap.end > self.repaired);
        // The first repair does not wait for the window that its loss has just cut.
        let is_first_repair = lost.is_some() && self.repaired == 0;
        let due = match lost {
            Some(gap) => gap.start.max(self.repaired)..gap.end,
            None => self.sent..self.len().min(self.window),
        };
        if due.is_empty() || in_flight >= self.congestion_window && !is_first_repair {
            return None;
        }
        let (front, back) = self.unacknowledged.as_slices();
        let rest = match due.start.checked_sub(front.len()) {
            None => &front[due.start..],
            Some(start) => &back[start..],
        };
        Some((due.start, &rest[..rest.len().min(self.segment_bytes).min(due.len())]))
    }

    pub fn count_sent(&mut self, segment: Range<usize>, now: Instant) {
        if segment.start < self.most_sent {
            self.timed = None;
        } else {
            self.timed.get_or_insert((segment.end, now));
        }
        if segment.start < self.sent {
            self.repaired = segment.end;
            self.sent_at_repair = self.most_sent;
        } else {
            self.sent = segment.end;
            self.most_sent = self.most_sent.max(self.sent);
        }
    }

    pub fn handle_ack(&mut self, ack: TcpSeqNumber, window: usize, segment: &TcpRepr<'_>) {
        let Some(taken) = self.offset_of(ack) else { return };
        if taken > self.unacknowledged.len() {
            self.end = End::Acknowledged;
        }
        if taken > 0 {
            self.unacknowledged.drain(..taken.min(self.unacknowledged.len()));
            self.widen(taken);
            self.advance(taken);
        } else if !self.has_sack
            && segment.segment_len() == 0
            && window == self.window
            && self.sent > 0
        {
            self.duplicate_acks = self.duplicate_acks.saturating_add(1);
            if self.duplicate_acks == 3 {
                self.narrow();
                self.go_back();
            }
        }
        self.handle_blocks(segment);
        if self.window == 0 && window > 0 {
            self.reset_rto();
            self.deadline = None;
        }
        self.window = window;
        // A socket that is out of memory shuts its window, and drops what was already on the way.
        if window < self.held.end() {
            self.go_back();
        }
        self.sent = self.sent.min(window);
    }

    pub fn handle_timeout(&mut self) {
        if self.sent > 0 && self.window > 0 {
            self.narrow();
            self.congestion_window = self.segment_bytes;
            self.recovery_end = 0;
        }
        self.go_back();
        // It stays doubled until a round trip has been measured (Karn's algorithm).
        self.rto = LONGEST_RTO.min(2 * self.rto);
    }

    /// A router has dropped the segment that began at `first`, since it passes only smaller ones.
    pub fn handle_too_big(&mut self, first: TcpSeqNumber, segment_bytes: usize) {
        if self.offset_of(first).is_some() && segment_bytes < self.segment_bytes {
            self.segment_bytes = segment_bytes;
            self.go_back();
        }
    }

    /// Call it soon after each acknowledgement, and before sending.
    pub fn measure(&mut self, now: Instant) {
        if let Some((_, sent_at)) = self.timed.take_if(|(end, _)| *end == 0) {
            // It rises at once, and falls slowly.
            let sample = now - sent_at;
            self.round_trip = sample.max((7 * self.round_trip + sample) / 8);
            self.reset_rto();
        }
    }

    pub fn start_timer(&mut self, now: Instant) {
        self.deadline.get_or_insert(now + self.rto);
    }

    pub fn advance(&mut self, taken: usize) {
        self.oldest += taken;
        self.held.advance(taken);
        let counts = [
            &mut self.sent,
            &mut self.most_sent,
            &mut self.repaired,
            &mut self.sent_at_repair,
            &mut self.recovery_end,
        ];
        for count in counts.into_iter().chain(self.timed.as_mut().map(|(end, _)| end)) {
            *count = count.saturating_sub(taken);
        }
        self.duplicate_acks = 0;
        self.deadline = None;
    }

    fn handle_blocks(&mut self, segment: &TcpRepr<'_>) {
        for &(start, end) in segment.sack_ranges.iter().flatten() {
            let [start, end] = [start, end].map(|edge| self.offset_of(TcpSeqNumber(edge as i32)));
            if let (true, Some(start @ 1..), Some(end)) = (self.has_sack, start, end)
                && start < end
                && self.held.insert(start..end)
            {
                self.narrow();
            }
        }
        self.sent = self.sent.max(self.held.end());
        if self.held.end() > self.sent_at_repair {
            self.repaired = 0;
        }
    }

    /// Where a number is, if it has been sent and is not behind the oldest.
    fn offset_of(&self, number: TcpSeqNumber) -> Option<usize> {
        let offset = usize::try_from(distance(self.oldest, number)).ok();
        offset.filter(|&offset| offset <= self.most_sent)
    }

    /// The peer may have dropped what it held (RFC 2018, section 8).
    fn go_back(&mut self) {
        self.sent = 0;
        self.held = Ranges::default();
        self.repaired = 0;
    }

    fn widen(&mut self, taken: usize) {
        if self.recovery_end > 0 || self.congestion_window >= BUFFER_BYTES {
            return;
        }
        self.congestion_window += if self.congestion_window < self.slow_start_threshold {
            taken.min(self.slow_start_threshold - self.congestion_window)
        } else {
            taken.min(self.congestion_window).saturating_mul(self.segment_bytes)
                / self.congestion_window
        };
    }

    fn narrow(&mut self) {
        if self.recovery_end == 0 {
            let kept = self.congestion_window.min(self.most_sent) * 7 / 10;
            self.slow_start_threshold = kept.max(FEWEST_SEGMENTS * self.segment_bytes);
            self.congestion_window = self.slow_start_threshold;
            self.recovery_end = self.most_sent;
        }
    }

    fn reset_rto(&mut self) {
        self.rto = LONGEST_RTO.min(LEAST_RTO + 2 * self.round_trip);
    }
}
