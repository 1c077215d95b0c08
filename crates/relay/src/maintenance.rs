//! A relay's periodic jobs: counting traffic, keeping its hours, and following the ledger.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tollgate_protocol::{ByteCount, Rate, RelayId};
use tollgate_uplink::Uplink;

use crate::Config;
use crate::registration::Registration;
use crate::sessions::SessionTable;
use crate::settle::{Earnings, PAY_AT_RISK, is_pay_at_risk, ledger_time};
use crate::status::{self, Status};
use crate::timers;

/// Why a relay takes no new streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum DrainReason {
    #[error("outside its hours")]
    OutsideHours,
    #[error("its owner has paused it")]
    Paused,
    #[error("this month's quota is used up")]
    QuotaUsed,
    #[error("stopping")]
    Stopping,
}

const TICK: Duration = Duration::from_secs(1);
const KEPT_TICKS: usize = 120;

/// The relay's speed in each of the last few seconds.
pub(crate) type Traffic = Arc<Mutex<VecDeque<Rate>>>;

/// Counts each second's traffic, and drains the relay outside its hours or over its quota.
pub(crate) async fn enforce_hours_and_quota(
    config: watch::Receiver<Arc<Config>>,
    earnings: Arc<Earnings>,
    traffic: Traffic,
    status: watch::Sender<Status>,
) {
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut draining_since = None;
    let mut carried = earnings.count_carried();
    loop {
        ticks.tick().await;
        let before = std::mem::replace(&mut carried, earnings.count_carried());
        let mut traffic = traffic.lock();
        if traffic.len() >= KEPT_TICKS {
            traffic.pop_front();
        }
        traffic.push_back(Rate((carried - before).0.saturating_mul(8)));
        drop(traffic);

        let config = config.borrow().clone();
        let reason = drain_reason(&config, earnings.accounts.lock().carried_this_month());
        draining_since = reason.map(|_| draining_since.unwrap_or_else(Instant::now));
        let drain = Duration::from_secs(config.drain_seconds);
        let is_shut = draining_since.is_some_and(|since| since.elapsed() >= drain);
        status::change(&status, |status| {
            if status.drain_reason != Some(DrainReason::Stopping) {
                status.drain_reason = reason;
                status.is_shut = is_shut;
            }
        });
    }
}

/// Ends channels as certified epochs expire them, and warns when none has come for too long.
pub(crate) async fn expire_channels(uplink: Uplink, sessions: SessionTable) {
    // A holder has this long to yield a channel, which leaves three quarters to claim in.
    let grace = uplink.network().params().claim_epochs / 4;
    let mut expired = None;
    let mut warned = None;
    loop {
        let time = ledger_time(&uplink);
        if expired.replace(time.epoch) != Some(time.epoch) {
            sessions.with(|sessions| sessions.expire(time.epoch, grace, time));
        }
        if is_pay_at_risk(&uplink) && warned.replace(time.epoch) != Some(time.epoch) {
            tracing::warn!("{}", PAY_AT_RISK.join(" "));
        }
        sleep(TICK).await;
    }
}

/// Keeps the ledger's clock, and knows whether the ledger can be reached.
pub(crate) async fn follow_ledger(
    id: RelayId,
    uplink: Uplink,
    sessions: SessionTable,
    status: watch::Sender<Status>,
    registration: watch::Sender<Registration>,
) {
    let pause =
        Duration::from_millis(uplink.network().params().epoch_ms / 6).min(Duration::from_secs(30));
    // Every relay loses the ledger at the same moment. If each then asked every validator again and again, that
    // would be many times the usual load, and would keep a ledger that had only stalled from coming back.
    let uplink = uplink.with_hedge_delay(timers::LEDGER_HEALTH / 3);
    let mut unheard_since = None;
    loop {
        let asked = Instant::now();
        // Only the answer to a question of its own proves that the ledger is running now.
        let mut heard = false;
        if status.borrow().is_ledger_reachable {
            let before = uplink.latest().map(|latest| latest.height);
            let tip = timeout(timers::LEDGER_HEALTH, uplink.tip()).await;
            heard = tip.is_ok_and(|tip| tip.is_ok_and(|tip| Some(tip.height) > before));
        }
        if !heard
            && let Ok(Ok(account)) =
                timeout(timers::LEDGER_HEALTH, uplink.account(id.account())).await
        {
            registration.send_modify(|registration| registration.account = Some(account));
            if let Some(latest) = uplink.latest() {
                sessions.with(|sessions| sessions.handle_height(latest.height));
            }
            heard = true;
        }
        status::change(&status, |status| {
            status.is_ledger_reachable = heard;
            status.has_heard_ledger |= heard;
        });
        unheard_since = (!heard).then(|| unheard_since.unwrap_or(asked));
        let pause = unheard_since.map_or(pause, |since| since.elapsed().min(pause).max(TICK));
        sleep(pause.mul_f32(tollgate_runtime::random_range(0.5..1.0))).await;
    }
}

pub(crate) fn drain_reason(config: &Config, used: ByteCount) -> Option<DrainReason> {
    if config.paused {
        return Some(DrainReason::Paused);
    }
    if config.quota().is_some_and(|quota| used >= quota) {
        return Some(DrainReason::QuotaUsed);
    }
    let is_outside =
        config.hours.as_ref().is_some_and(|hours| !hours.contains(crate::hours::now().datetime()));
    is_outside.then_some(DrainReason::OutsideHours)
}
