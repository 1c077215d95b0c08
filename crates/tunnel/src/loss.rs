//! What a connection tells the relay of its losses, and is told of the link in return. TCP and QUIC
//! count in their own ways, and report alike.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::Rate;

/// Segments that a connection has lately sent, and how many of those were repeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loss {
    /// All that carried data.
    pub sent: u32,
    /// Those that had been sent before.
    pub resent: u32,
    /// How many it has sent since its last loss while the link was said to be overfull.
    pub spared: u32,
}

/// What a connection is told of the link that it shares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    /// It is losing much, whatever has been done about it.
    pub is_overfull: bool,
    /// What it is being held to, if it has been found slower than was thought.
    pub ceiling: Option<Rate>,
}

impl Advice {
    /// Whether a connection with this loss is part of the trouble.
    pub(crate) fn bids_yield(&self, loss: Loss) -> bool {
        self.is_overfull && loss.resent > loss.sent / 8
    }
}

/// Turns a connection's running totals into a report twice a second.
pub(crate) struct Reporter<Report> {
    report: Report,
    /// The totals at the last report, and when that was.
    last: (Loss, Instant),
}

impl<Report: Fn(Loss) -> Advice> Reporter<Report> {
    const EVERY: Duration = Duration::from_millis(500);

    pub fn new(report: Report) -> Self {
        Self { report, last: (Loss::default(), Instant::now()) }
    }

    /// Reports if it is time to. `totals` gives all that has been sent and resent, if that is known.
    pub fn poll(&mut self, totals: impl FnOnce() -> Option<(u32, u32)>) -> Option<(Loss, Advice)> {
        let (before, at) = self.last;
        if at.elapsed() < Self::EVERY {
            return None;
        }
        let total = totals().unwrap_or((before.sent, before.resent));
        let (sent, resent) =
            (total.0.wrapping_sub(before.sent), total.1.wrapping_sub(before.resent));
        let loss = Loss { sent, resent, spared: if resent == 0 { before.spared } else { 0 } };
        let advice = (self.report)(loss);
        let spared = if advice.is_overfull && resent == 0 { sent } else { 0 };
        let spared = loss.spared.saturating_add(spared);
        self.last = (Loss { sent: total.0, resent: total.1, spared }, Instant::now());
        Some((loss, advice))
    }
}
