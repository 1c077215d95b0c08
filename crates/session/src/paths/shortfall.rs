//! The speed under which a relay has fallen so far short of its score that the client remembers it for long.
//!
//! A relay that shows probers more than it gives users earns from each client's first download. Clients that forgot
//! it after 3 epochs would keep trying it again.
//!
//! ```text
//! bar = 0.4 × min(kept² × its score, the fastest relay's speed)
//! ```
//!
//! `kept` is the largest share of its score that any relay has given this client. When the whole network is busy,
//! every relay falls short, and small honest ones most. The bar then falls too, so that they keep their traffic.
//! `journal/shortfall.md` has the figures.

use tollgate_protocol::Rate;

use super::Relay;

/// How a client's relays have served it, taken together.
#[derive(Clone, Copy, Default)]
pub(super) struct Yardstick {
    /// In bytes a second.
    fastest: f64,
    kept: f64,
}

impl Yardstick {
    /// A lower bar pays a relay that pauses, and a higher one pays a link that is shared among several.
    const FAR_SHORT: f64 = 0.4;

    pub fn of<'a>(relays: impl Iterator<Item = &'a Relay>) -> Self {
        let mut yardstick = Self::default();
        for relay in relays {
            let Some(speed) = relay.reputation.service().speed() else { continue };
            yardstick.fastest = yardstick.fastest.max(speed);
            if let Some(promised) = promised(relay.candidate.score) {
                yardstick.kept = yardstick.kept.max(speed / promised).min(1.0);
            }
        }
        yardstick
    }

    /// In bytes a second. A relay with no score has promised nothing.
    pub fn bar(self, score: Option<Rate>) -> f64 {
        let expected = self.kept.powi(2) * promised(score).unwrap_or(0.0);
        Self::FAR_SHORT * expected.min(self.fastest)
    }
}

fn promised(score: Option<Rate>) -> Option<f64> {
    score.filter(|score| score.0 > 0).map(|score| score.0 as f64 / 8.0)
}
