//! Decides when a relay writes its disk. One write is under way at a time, off the thread that carries traffic.
//!
//! New receipts are appended to the log in groups, and synced in larger ones. `journal/receipt-log.md` has the costs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tollgate_platform::files::FileError;
use tollgate_protocol::{Epoch, Receipt};
use tollgate_session::relay::Sessions;
use tollgate_uplink::Uplink;

use super::Earnings;
use super::store::{Archive, Store, Write};
use crate::DrainReason;
use crate::sessions::SessionTable;
use crate::status::{self, Status};

/// After each write. A kill can lose the receipts of this long.
const WRITE_PAUSE: Duration = Duration::from_millis(50);
/// A power cut can lose the receipts of this long.
const SYNC_PAUSE: Duration = Duration::from_millis(500);
/// Between looks at whether the archive is due, and between tries after a failure.
const ARCHIVE_PAUSE: Duration = Duration::from_secs(1);
/// The accounts on disk are never older than this. Nor is the log's snapshot.
const ARCHIVE_EVERY: Duration = Duration::from_secs(60);

/// The task that writes a relay's receipts and accounts.
pub(crate) struct Writer {
    pub store: Store,
    /// Why the store could not [hold its reserve](Store::hold_reserve).
    pub reserve_error: Option<FileError>,
    pub uplink: Uplink,
    pub sessions: SessionTable,
    pub earnings: Arc<Earnings>,
    pub status: watch::Sender<Status>,
}

impl Writer {
    /// Writes what has changed, until `stop`. If the disk fails, it halts the relay, goes on trying to keep the
    /// receipts, and returns that first error in the end. A shortage of files only delays a write.
    pub async fn run(mut self, stop: CancellationToken) -> Result<(), FileError> {
        let _stopped = stop.clone().drop_guard();
        let mut failure = self.reserve_error.take().inspect(|error| self.halt(error));
        let mut next_sync = Instant::now();
        let mut next_look = Instant::now() + ARCHIVE_PAUSE;
        let mut archived_at = Instant::now();
        let mut archived_revision = 0;
        // Kept until a write has them.
        let mut acknowledged = BTreeMap::<Epoch, Vec<Receipt>>::new();
        let mut needs_sync = false;
        let mut must_retry = false;
        loop {
            tokio::select! {
                biased;
                () = stop.cancelled() => {}
                () = sleep_until(next_look) => {}
                () = sleep_until(next_sync), if needs_sync => {}
                () = self.sessions.until_claims_change(), if !must_retry || failure.is_some() => {}
            }
            let is_last = stop.is_cancelled();
            let now = Instant::now();
            let is_looking = now >= next_look;
            if is_looking {
                next_look = now + ARCHIVE_PAUSE;
            }
            let sync_requests = self.sessions.take_sync_requests();
            let is_sync_due = now >= next_sync || !sync_requests.is_empty();
            let Self { store, uplink, sessions, earnings, .. } = &self;
            let (write, taken) = sessions.with(|sessions| {
                let (changed, taken) = sessions.take_changed_claims();
                let is_stale =
                    sessions.revision() != archived_revision && now >= archived_at + ARCHIVE_EVERY;
                // What little room a full disk has is for the receipts first.
                let is_due = match failure {
                    Some(_) => is_last && !must_retry && changed.is_empty(),
                    None if is_last => true,
                    None => {
                        is_looking && (earnings.take_archive_request() || is_stale || must_retry)
                    }
                };
                let unsaved = || sessions.claims.unsaved().copied().collect();
                let write = if is_due {
                    archived_at = now;
                    archived_revision = sessions.revision();
                    for (epoch, receipts) in std::mem::take(&mut *earnings.acknowledged.lock()) {
                        acknowledged.entry(epoch).or_default().extend(receipts);
                    }
                    let archive = Archive {
                        checkpoint: uplink.latest(),
                        channels: sessions.stored(),
                        accounts: earnings.accounts.lock().clone(),
                        acknowledged: acknowledged.clone(),
                    };
                    Some(Write::Whole { unsaved: unsaved(), archive: Some(archive.into()) })
                } else if changed.is_empty() && !must_retry && !(needs_sync && is_sync_due) {
                    None
                } else if store.can_append() && !must_retry {
                    Some(Write::Append { changed, sync: is_sync_due })
                } else {
                    Some(Write::Whole { unsaved: unsaved(), archive: None })
                };
                (write, taken)
            });
            let Some(write) = write else { continue };
            let is_synced = !matches!(write, Write::Append { sync: false, .. });
            let has_archive = matches!(write, Write::Whole { archive: Some(_), .. });
            earnings.count_carried();
            let carried = earnings.accounts.lock().carried();
            let saved = self.store.save(write, carried).await;
            drop(sync_requests);
            must_retry = saved.is_err();
            needs_sync = !is_synced && !must_retry;
            let mut is_done = is_last && (has_archive || must_retry);
            match saved {
                Ok(()) => {
                    if has_archive {
                        acknowledged.clear();
                    }
                    if is_synced {
                        self.sessions.with(|sessions| sessions.handle_synced(taken));
                        next_sync = now + SYNC_PAUSE;
                    }
                }
                Err(error) if error.is_out_of_files() && !is_last => {
                    tracing::warn!("{error}; trying again");
                }
                Err(error) if failure.is_none() => {
                    self.halt(&error);
                    failure = Some(error);
                    self.store.free_reserve().await;
                    next_look = now;
                    is_done = false;
                }
                Err(_) => {}
            }
            if is_done {
                return failure.map_or(Ok(()), Err);
            }
            sleep(WRITE_PAUSE).await;
        }
    }

    fn halt(&self, error: &FileError) {
        tracing::error!("{error}; carrying nothing more, since receipts cannot be kept");
        self.sessions.with(Sessions::halt);
        status::change(&self.status, |status| {
            status.has_disk_failed = true;
            status.drain_reason = Some(DrainReason::Stopping);
        });
    }
}
