//! The [`Inbox`] on disk, one file for each order.

use std::path::{Path, PathBuf};

use tollgate_platform::files::{self, FileError};

use super::inbox::{Inbox, Watched};
use crate::store::list;

const FORMAT: u32 = 1;
const ORDER: &str = "order";
/// So that a flood of letters does not hold up claims.
const SAVES_A_ROUND: usize = 256;

pub struct OrderFiles(PathBuf);

impl OrderFiles {
    pub fn within(data: &Path) -> Self {
        Self(data.join("orders"))
    }

    /// An order that cannot be read is still known to its customer, and to the other exchanges.
    pub(super) fn load(&self) -> Result<Vec<Watched>, FileError> {
        let load = |path: PathBuf| {
            files::load(&path, FORMAT).inspect_err(|error| tracing::warn!("{error}")).ok()?
        };
        Ok(list(&self.0, ORDER)?.into_iter().filter_map(load).collect())
    }

    pub async fn save(&self, inbox: &mut Inbox) -> Result<(), FileError> {
        for _ in 0..SAVES_A_ROUND {
            let Some(&id) = inbox.unsaved.first() else { break };
            let watched = inbox.get(id);
            let folder = self.0.clone();
            let written = tollgate_runtime::spawn_blocking(move || {
                let path = folder.join(format!("{id}.{ORDER}"));
                let Some(watched) = watched else {
                    std::fs::remove_file(path).ok();
                    return Ok(());
                };
                files::create_folder(&folder)?;
                files::save(&path, FORMAT, &watched)
            });
            written.await.map_err(std::io::Error::other).map_err(FileError::at(&self.0))??;
            inbox.unsaved.remove(&id);
        }
        Ok(())
    }
}
