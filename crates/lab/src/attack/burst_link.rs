//! Hides a slow link behind a token bucket. The relay itself is unmodified.
//!
//! A pull of `T` seconds that finds the bucket full gets `link x (T + burst_s)` in all. Pulls are
//! sized by the claim, so the best claim is that mean rate: a higher one outlasts the bucket and
//! leaves it emptier for the next prober.

use tollgate_protocol::Params;

use crate::population::Relay;
use crate::scenario::Scenario;

/// Gives a relay its bucket and its claim.
pub fn equip(
    relay: &mut Relay,
    scenario: &Scenario,
    burst_s: Option<f64>,
    peak_factor: Option<f64>,
) {
    let pull_s = Params::for_epoch_ms((scenario.size.epoch_s * 1e3) as u64).pull_ms as f64 / 1e3;
    let peak_mbps = relay.up_mbps * peak_factor.unwrap_or(8.0).max(1.01);
    relay.burst_s = burst_s.unwrap_or(10.0);
    relay.peak_mbps = Some(peak_mbps);
    relay.down_mbps = relay.down_mbps.max(peak_mbps);
    let best_mbps = relay.up_mbps * (1.0 + relay.burst_s / pull_s);
    relay.claim_mbps = best_mbps.min(peak_mbps).min(scenario.form.claims_mbps().1);
}
