//! Spaces a client's handshakes to one relay. Firewalls are reported to block a name that gets several at once
//! (net4people/bbs #546).

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Says when the next TCP connection to each address may begin. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct DialPacer(Arc<Mutex<BTreeMap<SocketAddr, Instant>>>);

impl DialPacer {
    /// Reported rules look at up to 500 ms, and a busy machine may send one SYN late.
    pub const LEAST_GAP: Duration = Duration::from_millis(600);
    /// A gap is up to this much longer, so that it is no mark in itself.
    const MOST_STRETCH: f32 = 1.25;

    /// Waits until a dial may begin, which it then must. A wait that is dropped delays no other.
    pub(crate) async fn take_turn(&self, to: SocketAddr) {
        while let Err(next) = self.try_turn(to) {
            sleep_until(next).await;
        }
    }

    /// Whether a dial could begin now.
    pub(crate) fn is_free(&self, to: SocketAddr) -> bool {
        self.0.lock().get(&to).is_none_or(|next| *next <= Instant::now())
    }

    fn try_turn(&self, to: SocketAddr) -> Result<(), Instant> {
        let mut turns = self.0.lock();
        let now = Instant::now();
        turns.retain(|_, next| *next > now);
        if let Some(&next) = turns.get(&to) {
            return Err(next);
        }
        let stretch = tollgate_runtime::random_range(1.0..Self::MOST_STRETCH);
        turns.insert(to, now + Self::LEAST_GAP.mul_f32(stretch));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn dials_to_one_relay_take_turns_and_hold_up_no_other() {
        let pacer = DialPacer::default();
        let [relay, other] = [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 443)));
        let mut times =
            join_all((0..5).map(|_| pacer.take_turn(relay).map(|()| Instant::now()))).await;
        times.sort();
        for gap in times.windows(2).map(|pair| pair[1] - pair[0]) {
            assert!((501..800).contains(&gap.as_millis()), "{gap:?}");
        }
        assert!(!pacer.is_free(relay) && pacer.take_turn(other).now_or_never().is_some());
    }
}
