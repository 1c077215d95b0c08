//! Counts the uploads that were cut, for a user whose applications could not be told.
//!
//! The count is saved together with the uploads that are in doubt, so that the next start reports what a kill has cut.
//! The file has a number and a time, and no site.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tollgate_platform::files;
use tollgate_protocol::Timestamp;

use crate::error::CutUploads;

const FILE: &str = "uploads";
const FORMAT: u32 = 1;
/// An upload that is confirmed sooner costs no write.
const SAVE_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Cuts {
    file: PathBuf,
    /// What the last run left.
    inherited: Tally,
    counts: Mutex<Counts>,
    cut_before_stop: OnceLock<u64>,
    changed: Notify,
    /// What the file has. It is locked during a write.
    saved: Mutex<Tally>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    pub count: u64,
    pub latest: Option<Timestamp>,
}

#[derive(Default)]
struct Counts {
    cut: Tally,
    in_doubt: Tally,
}

/// An upload that would be cut if the client ended now. Dropping it before the client has stopped says that it has arrived.
pub(crate) struct UnconfirmedUpload {
    cuts: Arc<Cuts>,
    stopping: CancellationToken,
}

impl Cuts {
    /// Logs what the last run left.
    pub fn load(data: &Path) -> Arc<Self> {
        let file = data.join(FILE);
        let loaded = files::load::<Tally>(&file, FORMAT).inspect_err(|error| {
            tracing::warn!("it is not known whether the last run cut any upload: {error}");
        });
        // A count that no run could have makes the next save replace a damaged file.
        let saved = loaded
            .as_ref()
            .map_or(Tally { count: u64::MAX, latest: None }, |tally| tally.unwrap_or_default());
        let inherited = loaded.ok().flatten().unwrap_or_default();
        if let Some(latest) = inherited.latest {
            let cut = CutUploads(inherited.count as usize);
            tracing::warn!("the last run has left {cut}; the latest was at {}", latest.utc());
        }
        Arc::new(Self {
            file,
            inherited,
            counts: Mutex::default(),
            cut_before_stop: OnceLock::new(),
            changed: Notify::new(),
            saved: Mutex::new(saved),
        })
    }

    pub fn doubt(self: &Arc<Self>, stopping: CancellationToken) -> UnconfirmedUpload {
        self.change(|counts| counts.in_doubt.add_one());
        UnconfirmedUpload { cuts: self.clone(), stopping }
    }

    /// Those of this run, and those that the last one left.
    pub fn known(&self) -> Tally {
        self.inherited.plus(self.counts.lock().cut)
    }

    pub fn handle_stop(&self) {
        self.cut_before_stop.get_or_init(|| self.counts.lock().cut.count);
    }

    /// Fails if a stop has cut any, or is waiting for any.
    pub fn check_stop(&self) -> Result<(), CutUploads> {
        match self.cut_before_stop.get().map_or(0, |before| self.at_risk().count - before) {
            0 => Ok(()),
            count => Err(CutUploads(count as usize)),
        }
    }

    pub async fn keep_saved(self: Arc<Self>) {
        loop {
            self.clone().save().await;
            self.changed.notified().await;
            sleep(SAVE_DELAY).await;
        }
    }

    pub async fn save(self: Arc<Self>) {
        if self.saved.try_lock().is_some_and(|saved| *saved == self.at_risk()) {
            return;
        }
        let save = move || {
            let mut saved = self.saved.lock();
            let tally = self.at_risk();
            match files::save(&self.file, FORMAT, &tally) {
                Ok(()) => *saved = tally,
                Err(error) => {
                    tracing::debug!(%error, "the count of uploads in doubt was not saved")
                }
            }
        };
        tollgate_runtime::spawn_blocking(save).await.ok();
    }

    fn at_risk(&self) -> Tally {
        let counts = self.counts.lock();
        counts.cut.plus(counts.in_doubt)
    }

    fn change(&self, change: impl FnOnce(&mut Counts)) {
        change(&mut self.counts.lock());
        self.changed.notify_one();
    }
}

impl Tally {
    fn add_one(&mut self) {
        let now = tollgate_runtime::wall_time().duration_since(UNIX_EPOCH).unwrap_or_default();
        *self = Self { count: self.count + 1, latest: Some(Timestamp(now.as_millis() as u64)) };
    }

    fn plus(self, other: Self) -> Self {
        Self {
            count: self.count.saturating_add(other.count),
            latest: self.latest.max(other.latest),
        }
    }
}

impl UnconfirmedUpload {
    /// Counts it as cut.
    pub fn give_up(self) {
        if !self.stopping.is_cancelled() {
            tracing::warn!("an upload was cut, and may not have reached its site");
            self.cuts.change(|counts| counts.cut.add_one());
        }
    }
}

impl Drop for UnconfirmedUpload {
    fn drop(&mut self) {
        if !self.stopping.is_cancelled() {
            self.cuts.change(|Counts { in_doubt, .. }| {
                in_doubt.count -= 1;
                in_doubt.latest = in_doubt.latest.filter(|_| in_doubt.count > 0);
            });
        }
    }
}
