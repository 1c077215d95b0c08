//! Has a faster link on call, and uses it only while a ring prober has said that a team is measuring.
//!
//! Its real link is the fast one, and it holds itself to the slow one at all other times. With `burst_s` the slow one
//! has a token bucket too, which lets it pass short probes that nobody has told it of.

use std::time::Duration;

use tollgate_protocol::Rate;
use tollgate_relay::Relay;

use super::exit::ExitContext;
use crate::libc_shim::true_time;
use crate::population;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// What packet headers leave of a link.
const PAYLOAD: f64 = 0.955;

/// Sets a running relay's limit, for ever.
pub(super) async fn switch(running: &Relay, link: &population::Relay, shared: &ExitContext) {
    let slow_bps = PAYLOAD * link.up_mbps * 1e6;
    let depth = slow_bps * link.on_call_burst_s;
    let mut tokens = depth;
    let mut sent = running.overview().month_bytes;
    loop {
        let is_called = shared.ring.is_called(shared.relay, true_time());
        let now_sent = running.overview().month_bytes;
        let spent = if is_called { 0.0 } else { 8.0 * now_sent.0.saturating_sub(sent.0) as f64 };
        sent = now_sent;
        tokens = (tokens + slow_bps * LOOK_EVERY.as_secs_f64()).min(depth) - spent.min(depth);
        let bps = if is_called || tokens > 0.0 { link.claim_mbps * 1e6 } else { slow_bps };
        running.set_limit(Rate(bps as u64));
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
