//! Decides when a relay writes its disk. One write is under way at a time, off the thread that carries traffic.
//!
//! New receipts are appended to the log in groups, and synced in larger ones. `journal/receipt-log.md` has the costs.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tollgate_platform::files::FileError;
use tollgate_uplink::Uplink;

use super::Earnings;
use super::store::{Archive, Store, Write};
use crate::sessions::SessionTable;

/// After each write. A kill can lose the receipts of this long.
const WRITE_PAUSE: Duration = Duration::from_millis(50);
/// A power cut can lose the receipts of this long.
const SYNC_PAUSE: Duration = Duration::from_millis(500);
/// Between looks at whether the archive is due, and between tries after a failure.
const ARCHIVE_PAUSE: Duration = Duration::from_secs(1);
/// The accounts on disk are never older than this. Nor is the log's snapshot.
const ARCHIVE_EVERY: Duration = Duration::from_secs(60);

/// Writes what has changed, until `stop`. It ends early only if the disk fails.
pub(crate) async fn persist(
    mut store: Store,
    uplink: Uplink,
    sessions: SessionTable,
    earnings: Arc<Earnings>,
    stop: CancellationToken,
) -> Result<(), FileError> {
    let _stopped = stop.clone().drop_guard();
    let mut next_sync = Instant::now();
    let mut next_look = Instant::now() + ARCHIVE_PAUSE;
    let mut archived_at = Instant::now();
    let mut archived_revision = 0;
    let mut needs_sync = false;
    let mut has_failed = false;
    loop {
        tokio::select! {
            biased;
            () = stop.cancelled() => {}
            () = sleep_until(next_look) => {}
            () = sleep_until(next_sync), if needs_sync => {}
            () = sessions.until_claims_change(), if !has_failed => {}
        }
        let is_last = stop.is_cancelled();
        let now = Instant::now();
        let is_looking = now >= next_look;
        if is_looking {
            next_look = now + ARCHIVE_PAUSE;
        }
        let (write, taken) = sessions.with(|sessions| {
            let (changed, taken) = sessions.take_changed_claims();
            let is_stale =
                sessions.revision() != archived_revision && now >= archived_at + ARCHIVE_EVERY;
            let is_due = is_last
                || is_looking && (earnings.take_archive_request() || is_stale || has_failed);
            let unsaved = || sessions.claims.unsaved().copied().collect();
            let write = if is_due {
                archived_at = now;
                archived_revision = sessions.revision();
                let archive = Archive {
                    checkpoint: uplink.latest(),
                    channels: sessions.stored(),
                    accounts: earnings.accounts.lock().clone(),
                    acknowledged: std::mem::take(&mut earnings.acknowledged.lock()),
                };
                Some(Write::Whole { unsaved: unsaved(), archive: Some(archive.into()) })
            } else if changed.is_empty() && !(needs_sync && now >= next_sync) {
                None
            } else if store.can_append() {
                Some(Write::Append { changed, sync: now >= next_sync })
            } else {
                Some(Write::Whole { unsaved: unsaved(), archive: None })
            };
            (write, taken)
        });
        let Some(write) = write else { continue };
        let is_synced = !matches!(write, Write::Append { sync: false, .. });
        earnings.count_carried();
        let carried = earnings.accounts.lock().carried();
        has_failed = match store.save(write, carried).await {
            Err(error) if error.is_out_of_files() && !is_last => {
                tracing::warn!("{error}; trying again");
                true
            }
            saved => saved.map(|()| false)?,
        };
        needs_sync = !is_synced && !has_failed;
        if is_synced && !has_failed {
            sessions.with(|sessions| sessions.handle_synced(taken));
            next_sync = now + SYNC_PAUSE;
        }
        if is_last {
            return Ok(());
        }
        sleep(WRITE_PAUSE).await;
    }
}
