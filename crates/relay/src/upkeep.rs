//! A relay's routine: counting traffic, keeping its hours, writing its disk, and hearing the ledger.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tollgate_node::files::FileError;
use tollgate_protocol::{ByteCount, Rate};

use crate::settle::store::{Archive, Store};
use crate::shared::Shared;

/// Why a relay takes no new streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Rest {
    #[error("outside its hours")]
    OutsideHours,
    #[error("this month's quota is used up")]
    QuotaUsed,
    #[error("stopping")]
    Stopping,
}

const TICK: Duration = Duration::from_secs(1);
const KEPT_TICKS: usize = 120;
/// The count of bytes carried, which the quota rests on, is never older than this on disk.
const ARCHIVE_EVERY: Duration = Duration::from_secs(60);

/// Counts each second's traffic, and starts or ends a rest.
pub(crate) async fn keep_hours(relay: &Shared) {
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut resting_since, mut expired) = (None, None);
    let mut carried = count_carried(relay);
    loop {
        ticks.tick().await;
        let before = std::mem::replace(&mut carried, count_carried(relay));
        let mut traffic = relay.traffic.lock();
        if traffic.len() >= KEPT_TICKS {
            traffic.pop_front();
        }
        traffic.push_back(Rate((carried - before).0.saturating_mul(8)));
        drop(traffic);

        let rest = due_rest(relay);
        resting_since = rest.map(|_| resting_since.unwrap_or_else(Instant::now));
        let drain = Duration::from_secs(relay.config.drain_seconds);
        let is_shut = resting_since.is_some_and(|since| since.elapsed() >= drain);
        relay.change_status(|status| {
            if status.rest != Some(Rest::Stopping) {
                (status.rest, status.is_shut) = (rest, is_shut);
            }
        });

        let (epoch, time) = (relay.expiry_epoch(), relay.ledger_time());
        if expired.replace(epoch) != Some(epoch) {
            // With the half that a relay may have spent cut off, a quarter is left to claim in.
            let grace = relay.network().params().claim_epochs / 4;
            relay.desk.lock().expire(epoch, grace, time);
        }
    }
}

/// Writes what has changed, each second, until `stop`. It ends early only if the disk fails.
pub(crate) async fn keep_disk(
    relay: &Shared,
    store: &Store,
    stop: impl Future<Output = ()>,
) -> Result<(), FileError> {
    let (mut stop, mut written) = (std::pin::pin!(stop), 0);
    let mut archived = Instant::now();
    loop {
        let is_last = timeout(TICK, &mut stop).await.is_ok();
        let is_busy = relay.desk.lock().revision != written;
        let is_due = is_last || (is_busy && archived.elapsed() >= ARCHIVE_EVERY);
        let (unsaved, archive) = {
            let desk = relay.desk.lock();
            let archive =
                (relay.is_archive_stale.swap(false, Relaxed) || is_due).then(|| Archive {
                    checkpoint: relay.uplink.latest(),
                    channels: desk.kept(),
                    accounts: relay.accounts.lock().clone(),
                });
            if std::mem::replace(&mut written, desk.revision) == written && archive.is_none() {
                continue;
            }
            (desk.unsaved(), archive)
        };
        if archive.is_some() {
            archived = Instant::now();
        }
        store.save(unsaved, archive).await?;
        if is_last {
            return Ok(());
        }
    }
}

/// Keeps the ledger's clock, and knows whether the ledger can be reached.
pub(crate) async fn keep_in_touch(relay: &Shared) {
    const PATIENCE: Duration = Duration::from_secs(8);
    let pause =
        Duration::from_millis(relay.network().params().epoch_ms / 6).min(Duration::from_secs(30));
    loop {
        // Only the answer to a question of its own proves that the ledger is running now.
        let heard = if relay.status.borrow().is_in_touch {
            let before = relay.uplink.latest().map(|it| it.height);
            let tip = timeout(PATIENCE, relay.uplink.tip()).await;
            tip.is_ok_and(|tip| tip.is_ok_and(|tip| Some(tip.height) > before))
        } else {
            false
        };
        let heard = heard || timeout(PATIENCE, ask_afresh(relay)).await.unwrap_or(false);
        relay.change_status(|status| {
            (status.is_in_touch, status.has_heard_ledger) =
                (heard, heard || status.has_heard_ledger);
        });
        sleep(if heard { pause } else { TICK }.mul_f32(tollgate_runtime::random_range(0.5..1.0)))
            .await;
    }
}

/// Moves the bytes that streams have counted into the accounts, and returns their total.
pub(crate) fn count_carried(relay: &Shared) -> ByteCount {
    let (bytes, today) = (ByteCount(relay.carried.swap(0, Relaxed)), crate::hours::now());
    relay.accounts.lock().handle_carried(bytes, (today.year(), today.month()))
}

async fn ask_afresh(relay: &Shared) -> bool {
    let Ok(account) = relay.uplink.account(relay.id.account()).await else { return false };
    relay.enrolment.send_modify(|enrolment| enrolment.account = Some(account));
    relay.uplink.latest().inspect(|latest| relay.desk.lock().handle_height(latest.height));
    true
}

fn due_rest(relay: &Shared) -> Option<Rest> {
    let used = relay.accounts.lock().carried_this_month();
    let quota = relay.config.monthly_quota_gb.map(|gb| ByteCount(gb.saturating_mul(1_000_000_000)));
    if quota.is_some_and(|quota| used >= quota) {
        return Some(Rest::QuotaUsed);
    }
    let is_outside = relay.config.hours.is_some_and(|it| !it.contains(crate::hours::now().time()));
    is_outside.then_some(Rest::OutsideHours)
}
