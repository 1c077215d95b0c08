//! The [`Inbox`] on disk: one file for each order in memory, and one for each page of its overflow.

use std::path::{Path, PathBuf};

use borsh::BorshSerialize;
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::{LockId, Timestamp};

use super::inbox::{Inbox, Watched};
use super::overflow::{Page, PageId};
use crate::Order;
use crate::store::list;

const FORMAT: u32 = 1;
const ORDER: &str = "order";
const PAGE: &str = "page";
/// So that a flood of letters does not hold up claims.
const SAVES_A_ROUND: usize = 256;

/// See the module.
pub struct OrderFiles(PathBuf);

impl OrderFiles {
    /// Those of the exchange that has this data folder.
    pub fn within(data: &Path) -> Self {
        Self(data.join("orders"))
    }

    /// An order that cannot be read is still known to its customer, and to the other exchanges.
    pub fn load(
        &self,
        is_wanted: impl Fn(&Order) -> bool,
        now: Timestamp,
    ) -> Result<Inbox, FileError> {
        let mut inbox = Inbox::default();
        for path in list(&self.0, ORDER)? {
            match files::load::<Watched>(&path, FORMAT) {
                Ok(Some(watched)) if is_wanted(&watched.order) => inbox.restore(watched, now),
                Ok(_) => {}
                Err(error) => tracing::warn!("{error}"),
            }
        }
        for path in list(&self.0, PAGE)? {
            let is_own = read_page(&path)?.iter().all(|(watched, _)| is_wanted(&watched.order));
            inbox.overflow.saved.extend(page_id(&path).filter(|_| is_own).map(|id| (id, None)));
        }
        Ok(inbox)
    }

    /// Saves the inbox's changes, and reads back a page that is due. An order's old file is removed only once its new
    /// one is written.
    pub async fn sync(&self, inbox: &mut Inbox, now: Timestamp) -> Result<(), FileError> {
        while let Some((&id, page)) = inbox.overflow.unsaved.first_key_value() {
            self.write(self.page_path(id), page.clone()).await?;
            inbox.overflow.unsaved.remove(&id);
            inbox.overflow.saved.insert(id, None);
        }
        let mut saves = 0;
        for id in inbox.unsaved.clone() {
            match inbox.get(id) {
                Some(_) if saves == SAVES_A_ROUND => continue,
                Some(watched) => {
                    self.write(self.order_path(id), watched).await?;
                    saves += 1;
                }
                None => drop(std::fs::remove_file(self.order_path(id))),
            }
            inbox.unsaved.remove(&id);
        }
        if inbox.unsaved.is_empty() {
            for id in inbox.overflow.spent.drain(..) {
                std::fs::remove_file(self.page_path(id)).ok();
            }
        }
        if let Some(id) = inbox.overflow.wanted(now) {
            inbox.overflow.saved.insert(id, Some(read_page(&self.page_path(id))?));
        }
        Ok(())
    }

    async fn write(
        &self,
        path: PathBuf,
        value: impl BorshSerialize + Send + 'static,
    ) -> Result<(), FileError> {
        let folder = self.0.clone();
        let written = tollgate_runtime::spawn_blocking(move || {
            files::create_folder(&folder)?;
            files::save(&path, FORMAT, &value)
        });
        written.await.map_err(std::io::Error::other).map_err(FileError::at(&self.0))?
    }

    fn order_path(&self, id: LockId) -> PathBuf {
        self.0.join(format!("{id}.{ORDER}"))
    }

    fn page_path(&self, PageId { due, nonce }: PageId) -> PathBuf {
        self.0.join(format!("{}-{nonce}.{PAGE}", due.0))
    }
}

fn page_id(path: &Path) -> Option<PageId> {
    let (due, nonce) = path.file_stem()?.to_str()?.split_once('-')?;
    Some(PageId { due: Timestamp(due.parse().ok()?), nonce: nonce.parse().ok()? })
}

/// A damaged page must not hold up the later ones.
fn read_page(path: &Path) -> Result<Page, FileError> {
    match files::load(path, FORMAT) {
        Err(error) if !matches!(error.problem, Problem::Io(_)) => {
            tracing::warn!("{error}");
            Ok(Page::new())
        }
        page => Ok(page?.unwrap_or_default()),
    }
}
