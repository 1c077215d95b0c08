//! The files in which a node keeps the eras that it has followed, so that it never goes back to a retired key.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tollgate_platform::files;
use tollgate_protocol::{Digest, Network, SavedEras, codec};

/// The name of a node's own copy, in its data folder.
pub const FILE: &str = "eras";

const FORMAT: u8 = 1;
const RETRY: Duration = Duration::from_secs(1);

/// What a file holds. One that is missing or damaged holds nothing, and its eras are fetched again.
pub fn read(path: &Path) -> SavedEras {
    let bytes = std::fs::read(path).unwrap_or_default();
    match codec::decode_stored::<(u8, SavedEras, Digest)>(&bytes) {
        Ok((FORMAT, saved, sum)) if sum == checksum(&saved) => saved,
        _ => SavedEras::default(),
    }
}

/// Has the network follow the eras in these files, as far as they are proven, and keeps every file current from now
/// on. Several processes may share one.
pub fn keep(network: &Network, paths: Vec<PathBuf>) {
    for path in &paths {
        network.restore(&read(path));
    }
    let files = Arc::new(Files { paths, unsaved: Mutex::default() });
    let save = move |eras: &SavedEras| files.save(eras);
    save(&network.saved_eras());
    network.save_with(save);
}

/// A node's copies.
struct Files {
    paths: Vec<PathBuf>,
    /// What no file has taken yet.
    unsaved: Mutex<Option<SavedEras>>,
}

impl Files {
    /// An era lasts months, so a disk that is full just then must be tried again.
    fn save(self: &Arc<Self>, eras: &SavedEras) {
        let mut unsaved = self.unsaved.lock().unwrap_or_else(PoisonError::into_inner);
        let was_unsaved = unsaved.take().is_some();
        let Err(error) = self.write(eras) else { return };
        *unsaved = Some(eras.clone());
        if !was_unsaved {
            tracing::warn!(%error, "the validators' new keys are not saved yet");
            let files = Arc::downgrade(self);
            std::thread::spawn(move || {
                while files.upgrade().is_some_and(|files| !files.retry()) {
                    std::thread::sleep(RETRY);
                }
            });
        }
    }

    /// Returns whether all is saved.
    fn retry(&self) -> bool {
        let mut unsaved = self.unsaved.lock().unwrap_or_else(PoisonError::into_inner);
        unsaved.take_if(|eras| self.write(eras).is_ok());
        unsaved.is_none()
    }

    /// Writes every file. One is enough.
    fn write(&self, eras: &SavedEras) -> Result<(), files::FileError> {
        self.paths.iter().map(|path| write(path, eras)).reduce(Result::or).unwrap_or(Ok(()))
    }
}

fn write(path: &Path, eras: &SavedEras) -> Result<(), files::FileError> {
    let old = read(path);
    // Another process may be further on, and the file may have a restart that only a network file vouches for.
    let is_ahead = old.proofs.len() > eras.proofs.len()
        && old.proofs.iter().zip(&eras.proofs).all(|(theirs, ours)| theirs.era == ours.era);
    if old == *eras || is_ahead {
        return Ok(());
    }
    path.parent()
        .filter(|folder| !folder.as_os_str().is_empty())
        .map(files::create_folder)
        .transpose()?;
    files::write_public(path, &codec::encode(&(FORMAT, eras, checksum(eras))))
}

fn checksum(eras: &SavedEras) -> Digest {
    Digest::of("tollgate/saved-eras/1", eras)
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Boundary, EraNumber};

    use super::*;

    #[test]
    fn a_node_starts_again_in_the_newest_era_that_any_of_its_files_has() {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["shared", "own"].map(|name| folder.path().join(name));
        let start = || {
            let network = Authority::default().network().clone();
            keep(&network, paths.to_vec());
            network
        };
        let [slow, quick] = [start(), start()];
        let validators = Authority::default();
        validators.begin_era(Boundary::ORIGIN);
        let first = validators.network().saved_eras();
        validators.begin_era(Boundary::ORIGIN);
        quick.restore(&validators.network().saved_eras());
        slow.restore(&first);
        assert_eq!(start().era(), EraNumber(2));
        for path in &paths {
            std::fs::write(path, "damaged").unwrap();
            assert_eq!(start().era(), EraNumber(2));
        }
    }

    #[test]
    fn an_era_that_could_not_be_saved_is_saved_once_the_disk_takes_it() {
        let folder = tempfile::tempdir().unwrap();
        let obstacle = folder.path().join("data");
        std::fs::write(&obstacle, "no folder").unwrap();
        let path = obstacle.join(FILE);
        let network = Authority::default().network().clone();
        keep(&network, vec![path.clone()]);
        let validators = Authority::default();
        validators.begin_era(Boundary::ORIGIN);
        network.restore(&validators.network().saved_eras());
        assert!(!path.exists());
        std::fs::remove_file(obstacle).unwrap();
        let is_saved = |_| {
            std::thread::sleep(RETRY);
            read(&path) == network.saved_eras()
        };
        assert!((0..30).any(is_saved), "the next start would trust the retired keys");
    }
}
