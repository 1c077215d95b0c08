//! Notices when a steady flow of packets from a relay stops dead.
//!
//! Loss and queues thin a flow out, and a dead relay ends it. So the denser the flow was, the sooner
//! its silence means something.

use std::time::Duration;

use tollgate_runtime::Instant;

use crate::Liveness;

/// A steady flow has stopped, and the relay owes an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Halt {
    /// Since when the answer has been owed.
    pub since: Instant,
    /// The mean time between packets just before.
    pub usual_gap: Duration,
}

/// Follows the packets that a session receives.
#[derive(Debug)]
pub struct FlowWatch {
    packets: u64,
    /// Packets, as a sum that fades over [`Self::MEMORY`].
    recent: f64,
    began: Instant,
    heard_at: Instant,
    halt: Option<Halt>,
}

impl FlowWatch {
    /// A shorter burst does not show whether pauses are usual on its path.
    pub const STEADY: Duration = Liveness::MIN_TIMEOUT.saturating_mul(2);
    const MEMORY: Duration = Duration::from_millis(400);
    /// Beyond a round trip. TCP's quickest retransmission is 200 ms late.
    const OVERDUE: Duration = Duration::from_millis(300);

    /// For a session that has received nothing.
    pub fn new(now: Instant) -> Self {
        Self { packets: 0, recent: 0.0, began: now, heard_at: now, halt: None }
    }

    /// Takes the count of packets so far, and when the oldest was sent since which nothing has arrived.
    /// A busy session calls it several times a second.
    pub fn update(
        &mut self,
        packets: u64,
        unanswered_since: Option<Instant>,
        round_trip: Duration,
        now: Instant,
    ) -> Option<Halt> {
        let more = packets - std::mem::replace(&mut self.packets, packets);
        if more > 0 {
            if self.halt.take().is_some() || now > self.heard_at + Liveness::MIN_TIMEOUT {
                self.began = now;
            }
            self.recent = self.recent_at(now) + more as f64;
            self.heard_at = now;
        } else if let Some(since) = unanswered_since
            && now >= since + round_trip + Self::OVERDUE
            && self.heard_at >= self.began + Self::STEADY
            && self.recent_at(since) >= 1.0
        {
            let usual_gap = Self::MEMORY.div_f64(self.recent_at(since));
            self.halt.get_or_insert(Halt { since: since.max(self.heard_at), usual_gap });
        }
        self.halt
    }

    fn recent_at(&self, at: Instant) -> f64 {
        let age = at.saturating_duration_since(self.heard_at);
        self.recent * (-age.div_duration_f64(Self::MEMORY)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// What is seen a second after a question, which follows 1,000 packets a second and then a pause.
    fn halt_after(flow_ticks: u32, pause_ticks: u32, is_asked: bool) -> Option<Halt> {
        let start = Instant::now();
        let mut watch = FlowWatch::new(start);
        for tick in 1..=flow_ticks {
            assert_eq!(watch.update(100 * u64::from(tick), None, TICK, start + tick * TICK), None);
        }
        let asked = start + (flow_ticks + pause_ticks) * TICK;
        watch.update(watch.packets, is_asked.then_some(asked), TICK, asked + 10 * TICK)
    }

    #[test]
    fn only_a_steady_flow_that_stops_with_an_answer_owed_is_a_halt() {
        let gap = halt_after(30, 1, true).unwrap().usual_gap;
        assert!((900..1300).contains(&gap.as_micros()), "{gap:?}");
        assert!(halt_after(30, 15, true).unwrap().usual_gap > 30 * gap);
        assert_eq!(halt_after(30, 1, false), None);
        assert_eq!(halt_after(10, 1, true), None);
        assert_eq!(halt_after(30, 50, true), None);
    }
}
