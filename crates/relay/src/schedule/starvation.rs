//! Makes room for TCP on a machine that limits it more than UDP, as a `tc` rule for TCP's ports does.
//!
//! Downloads then leave by UDP at full speed, and the estimator sees a link with room. But they arrive by TCP,
//! and at 20 Mbps their acknowledgements alone take 400 kbps. A queue that those keep full never has room for a
//! long packet, so no handshake ends, and a user without UDP gets nothing.
//!
//! So when the machine's own queue starves a socket while UDP lanes lose little, the round-robin slows down for
//! a few seconds. Peers can stage loss, but not that. See `journal/tcp-beside-udp.md`.

use std::time::Duration;

use tollgate_transport::monitor::CongestionSignal;

use super::estimator::MODEST_RATE;

/// Sites first fill their sockets' buffers, and the starved socket may then wait 1.5 s for its next try.
const HOLD_TIME: Duration = Duration::from_secs(5);
/// The part of the link's capacity that the round-robin keeps meanwhile.
const HELD_SHARE: f64 = 1.0 / 16.0;
/// UDP's loss is judged over this many packets, of all lanes together.
const JUDGED_PACKETS: f64 = 100.0;
/// A queue that starves TCP would drop more of UDP's packets than this, if they shared it.
const CLEAR_LOSS: f64 = 0.04;
/// For how long that verdict stands.
const VERDICT_LIFE: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct StarvationGuard {
    /// UDP's packets since the last verdict, and how many of them were lost.
    packets: f64,
    lost: f64,
    udp_clear_until: Duration,
    held_until: Duration,
}

impl StarvationGuard {
    pub fn handle_udp_signal(&mut self, signal: CongestionSignal, now: Duration) {
        self.packets += f64::from(signal.packets);
        self.lost += f64::from(signal.packets) * signal.loss;
        if self.packets >= JUDGED_PACKETS {
            let loss = std::mem::take(&mut self.lost) / std::mem::take(&mut self.packets);
            self.udp_clear_until = if loss < CLEAR_LOSS { now + VERDICT_LIFE } else { now };
        }
    }

    pub fn handle_starved_socket(&mut self, now: Duration) {
        if now < self.udp_clear_until {
            self.held_until = now + HOLD_TIME;
        }
    }

    /// The most that the round-robin may have of a link with this capacity.
    pub fn most_rate(&self, capacity: f64, now: Duration) -> f64 {
        if now < self.held_until { (HELD_SHARE * capacity).max(MODEST_RATE) } else { f64::INFINITY }
    }
}
