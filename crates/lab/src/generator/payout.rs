//! A modelled relay's wait for its payout. Every delay in it is the real relay's [`PayoutPolling`].

use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::{Epoch, RelayId};
use tollgate_relay::{LedgerTime, PayoutPolling};
use tollgate_uplink::{Followed, Uplink};

/// The ledger's time, as the owner of this uplink knows it.
pub fn ledger_time(uplink: &Uplink) -> Option<LedgerTime> {
    Some(LedgerTime::new(uplink.now()?, &uplink.latest()?))
}

/// Waits until a real relay would ask for an epoch's payout.
pub async fn until_payout_is_due(uplink: &Uplink, epoch: Epoch) {
    const LEAST_NAP: Duration = Duration::from_millis(200);
    const LONGEST_NAP: Duration = Duration::from_secs(10);
    let lead = PayoutPolling::new(uplink.network().params()).lead();
    loop {
        let mut nap = LEAST_NAP;
        if let Some(time) = ledger_time(uplink) {
            let time = LedgerTime { now: time.now.plus_ms(lead.as_millis() as u64), ..time };
            if epoch < time.current_epoch() {
                return;
            }
            nap = nap.max(Duration::from_millis(time.epoch_ends.ms_since(time.now) / 4));
        }
        sleep(nap.min(LONGEST_NAP)).await;
    }
}

/// Asks for it, as a real relay does.
pub async fn follow_payout(uplink: &Uplink, epoch: Epoch, relay: RelayId) -> Followed {
    let polling = PayoutPolling::new(uplink.network().params());
    let uplink = uplink.with_hedge_delay(polling.hedge_delay);
    Box::pin(uplink.follow_payout(epoch, relay, |_| {})).await
}
