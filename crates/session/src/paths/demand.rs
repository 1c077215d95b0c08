//! The speed beyond which a faster path gets no more of a user's traffic.
//!
//! A client that always took its fastest path would hand its traffic to whoever has the largest link,
//! under however many names (Bauer et al., "Low-resource routing attacks against Tor", 2007). So a path
//! counts as equal to the fastest once it delivers
//!
//! ```text
//! sufficient speed = max(typical download / 3 s, min(its own score, the fastest path) / 2, 2 Mbit/s)
//! ```
//!
//! A long download raises the first term with every lap, so a user who needs the fastest path still
//! finds it. The second holds a relay to its word: a score can only count against it. It stops
//! at what the user's own line has shown, or a ring would win ties by claiming little.

use tollgate_protocol::Rate;

use super::delivery::MODEST_SPEED;
use super::{ServiceRecord, Transfer};

/// A moving average of the sizes of a user's downloads, in bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand(f64);

impl Default for Demand {
    /// About the size of a median web page.
    fn default() -> Self {
        Self(2e6)
    }
}

impl Demand {
    /// `journal/market-attacks.md` has what other values cost users, and give to large links.
    const DOWNLOAD_SECONDS: f64 = 3.0;

    pub fn record(&mut self, transfer: Transfer) {
        let decay = ServiceRecord::DECAY;
        self.0 = decay * self.0 + (1.0 - decay) * transfer.download.0 as f64;
    }

    /// The speed at which a typical download takes 1 s, so that round trips are most of the wait.
    pub fn ample_speed(self) -> f64 {
        self.0
    }

    /// In bytes a second, for a path with this score, when the fastest path gives `best`.
    pub fn sufficient_speed(self, score: Option<Rate>, best: f64) -> f64 {
        let promised = (score.unwrap_or(Rate::ZERO).0 as f64 / 8.0).min(best);
        (self.0 / Self::DOWNLOAD_SECONDS).max(promised / 2.0).max(MODEST_SPEED).min(best)
    }
}
