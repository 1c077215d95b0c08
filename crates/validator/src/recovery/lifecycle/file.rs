//! The [`Lifecycle`] on disk, and the notes that earlier releases kept in its place.
//!
//! An earlier release may still have written its notes last, so what they say comes first. Saving deletes them.

use std::fs;
use std::path::{Path, PathBuf};

use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::Digest;

use super::{ANY_CEREMONY, Lifecycle, OwnExport};
use crate::recovery::ceremony::{Declaration, Evidence};

const FORMAT: u32 = 1;
const NAME: &str = "lifecycle";
/// Had a ceremony's digest. An operator may still make an empty one.
const FIRST_START: &str = "first-start";
/// Had an export's digest, or zeros once that was void.
const EXPORTED: &str = "exported";
const EXPORTED_FORMAT: u32 = 1;
/// Had an export's digest and its declaration.
const DECLARED: &str = "declared";

/// Where a validator keeps its [`Lifecycle`]. One that has never exported, and has no log to begin, has no file.
pub struct LifecycleFile {
    key: PathBuf,
    path: PathBuf,
    first_start: PathBuf,
}

impl LifecycleFile {
    /// The one beside a validator's key.
    pub fn beside(key: &Path) -> Self {
        let [path, first_start] = [NAME, FIRST_START].map(|name| key.with_added_extension(name));
        Self { key: key.to_owned(), path, first_start }
    }

    /// The same, unless its operator has moved it to the data folder, since the key's is read-only.
    pub fn find(key: &Path, data: &Path) -> Self {
        let beside = Self::beside(key);
        let mut moved = Self {
            key: key.to_owned(),
            path: data.join(NAME),
            first_start: data.join(FIRST_START),
        };
        if beside.exists() || !moved.exists() {
            moved.path = beside.path;
        }
        if beside.first_start.exists() || !moved.first_start.exists() {
            moved.first_start = beside.first_start;
        }
        moved
    }

    /// The file that has the record, for a message.
    pub fn path(&self) -> PathBuf {
        let earlier = [self.first_start.clone(), self.note(EXPORTED)];
        let found = earlier.into_iter().find(|note| note.exists() && !self.path.exists());
        found.unwrap_or_else(|| self.path.clone())
    }

    /// The empty file by which an operator says that the network has never run.
    pub fn first_start(&self) -> &Path {
        &self.first_start
    }

    /// A damaged record holds no export, and begins no log.
    pub fn load(&self) -> Result<Lifecycle, FileError> {
        let survivor = Lifecycle::Running { is_survivor: true };
        let mut record =
            unless_damaged(files::load(&self.path, FORMAT), survivor)?.unwrap_or_default();
        let exported = files::load(&self.note(EXPORTED), EXPORTED_FORMAT);
        if let Some(handover) = unless_damaged(exported, Digest::ZERO)?
            && record.export().is_none_or(|own| own.handover != handover)
        {
            let export = (handover != Digest::ZERO).then(|| self.earlier_export(handover));
            record = Lifecycle::of(record.ceremony(), true, export.transpose()?);
        }
        if self.first_start.exists() {
            let named = fs::read(&self.first_start).map_err(FileError::at(&self.first_start))?;
            let ceremony = match named.as_slice().try_into() {
                Ok(digest) => Digest(digest),
                Err(_) if named.is_empty() => ANY_CEREMONY,
                Err(_) => return Ok(record),
            };
            record = record.founded(ceremony);
        }
        Ok(record)
    }

    /// Replaces the record, durably.
    pub fn save(&self, record: &Lifecycle) -> Result<(), FileError> {
        if *record == Lifecycle::default() {
            remove(&self.path)?;
        } else {
            files::save(&self.path, FORMAT, record)?;
        }
        let exported = self.note(EXPORTED);
        match record.export() {
            // The release that wrote this note can still be started on the folder, and then voids only this.
            Some(own) if exported.exists() => {
                files::save(&exported, EXPORTED_FORMAT, &own.handover)?
            }
            _ => remove(&exported)?,
        }
        remove(&self.note(DECLARED))?;
        remove(&self.first_start)
    }

    /// Saves what a transition comes to, if that is a change.
    pub fn update(&self, change: impl FnOnce(&Lifecycle) -> Lifecycle) -> Result<(), FileError> {
        let before = self.load()?;
        let after = change(&before);
        if after == before { Ok(()) } else { self.save(&after) }
    }

    fn exists(&self) -> bool {
        self.path.exists() || self.first_start.exists()
    }

    fn note(&self, name: &str) -> PathBuf {
        self.key.with_added_extension(name)
    }

    fn earlier_export(&self, handover: Digest) -> Result<OwnExport, FileError> {
        let note = self.note(DECLARED);
        let declared = match files::load(&note, 2) {
            Err(FileError { problem: Problem::Format { found: 1, .. }, .. }) => {
                files::load(&note, 1)?.map(|(of, loss)| (of, loss, true))
            }
            loaded => loaded?,
        };
        let (_, loss, has_voted) =
            declared.filter(|(of, ..)| *of == handover).unwrap_or((handover, None, true));
        let evidence = if has_voted { Evidence::OwnVotes } else { Evidence::None };
        let declaration = Declaration { loss, evidence, names_no_witnesses: false };
        Ok(OwnExport { handover, declaration })
    }
}

/// A file that this user cannot read may be in force for another, so that stays an error.
fn unless_damaged<T>(
    loaded: Result<Option<T>, FileError>,
    instead: T,
) -> Result<Option<T>, FileError> {
    match loaded {
        Err(error @ FileError { problem: Problem::Damaged, .. }) => {
            tracing::warn!("{error}");
            Ok(Some(instead))
        }
        loaded => loaded,
    }
}

/// A read-only folder refuses even to delete a file that it lacks.
fn remove(path: &Path) -> Result<(), FileError> {
    if path.exists() { files::remove(path).map_err(FileError::at(path)) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Remembered;

    use super::super::tests::{HANDOVER, NEW, OLD, export};
    use super::*;

    fn names(folder: &Path) -> Vec<String> {
        let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name());
        let mut names = Vec::from_iter(entries.map(|name| name.into_string().unwrap()));
        names.sort();
        names
    }

    #[test]
    fn the_three_notes_of_earlier_releases_become_one_record_that_those_releases_can_still_void() {
        for format in [1, 2] {
            let folder = tempfile::tempdir().unwrap();
            let file = LifecycleFile::beside(&folder.path().join("key"));
            let loss = Some(Remembered::default());
            fs::write(file.first_start(), NEW.0).unwrap();
            files::save(&file.note(EXPORTED), 1, &HANDOVER).unwrap();
            match format {
                1 => files::save(&file.note(DECLARED), 1, &(HANDOVER, &loss)).unwrap(),
                _ => files::save(&file.note(DECLARED), 2, &(HANDOVER, &loss, true)).unwrap(),
            }
            let mut own = export(HANDOVER);
            own.declaration.loss = loss;
            let record = Lifecycle::Restarting { ceremony: NEW, export: Some(own) };
            assert_eq!(file.load().unwrap(), record);
            file.save(&record).unwrap();
            assert_eq!(file.load().unwrap(), record);

            files::save(&file.note(EXPORTED), 1, &Digest::ZERO).unwrap();
            assert!(!file.load().unwrap().may_take(HANDOVER));
            file.update(|record| record.begun(NEW)).unwrap();
            assert_eq!(names(folder.path()), ["key.lifecycle"]);
        }
    }

    #[test]
    fn an_empty_note_begins_any_log_once_even_from_the_data_folder() {
        let [keys, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::write(data.path().join(FIRST_START), []).unwrap();
        let find = || LifecycleFile::find(&keys.path().join("key"), data.path());
        find().save(&find().load().unwrap()).unwrap();
        assert!(find().load().unwrap().may_begin(OLD));
        assert_eq!(names(data.path()), [NAME]);
        find().update(|record| record.begun(OLD)).unwrap();
        assert!(names(data.path()).is_empty() && names(keys.path()).is_empty());
    }

    #[test]
    fn a_damaged_record_begins_no_log_and_takes_no_handover() {
        let folder = tempfile::tempdir().unwrap();
        let file = LifecycleFile::beside(&folder.path().join("key"));
        fs::write(file.path(), b"damaged").unwrap();
        let record = file.load().unwrap();
        assert!(!record.may_begin(NEW) && !record.may_take(HANDOVER));
    }
}
