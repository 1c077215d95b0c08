//! Slows down once its score is published.
//!
//! Staying slow would only earn it a slow relay's score. So whenever a published score shows that
//! the bait is gone, it speeds up until the next good one is out, and then switches again.

use super::{RelayView, Strategy};

pub(super) fn strategy(honest: Strategy, factor: Option<f64>, view: RelayView) -> Strategy {
    let slow = factor.unwrap_or(0.25).clamp(0.0, 1.0);
    let halfway_mbps = view.link_mbps.min(view.claim_mbps) * (1.0 + slow) / 2.0;
    let pace = if view.score_mbps.is_some_and(|score| score > halfway_mbps) { slow } else { 1.0 };
    Strategy { user_pace: pace, probe_pace: pace, ..honest }
}
