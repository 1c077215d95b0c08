//! Slows down once its score is published.
//!
//! Staying slow would only earn it a slow relay's score. So whenever a published score shows that
//! the bait is gone, it speeds up until the next good one is out, and then switches again.

use super::{Posture, Sight};

pub(super) fn posture(honest: Posture, factor: Option<f64>, sight: Sight) -> Posture {
    let slow = factor.unwrap_or(0.25).clamp(0.0, 1.0);
    let halfway_mbps = sight.link_mbps.min(sight.claim_mbps) * (1.0 + slow) / 2.0;
    let pace = if sight.score_mbps.is_some_and(|score| score > halfway_mbps) { slow } else { 1.0 };
    Posture { user_pace: pace, probe_pace: pace, ..honest }
}
