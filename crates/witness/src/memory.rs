//! Whether a witness's data folder has everything that its key has cosigned.
//!
//! An empty folder looks the same whether the witness is new or has lost its disk. So a folder counts only if it was
//! made together with the key, or has a head. Validators give a first head only once they know where the log ends.

use std::path::Path;

use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::WitnessId;

use crate::journal;

/// Names the key that was made together with the folder.
const FILE: &str = "first-folder";
const FORMAT: u32 = 1;

/// Makes the data folder of a witness whose key has just been generated, and so has cosigned nothing.
pub fn create_data(data: &Path, new_key: WitnessId) -> Result<(), FileError> {
    files::create_folder(data)?;
    files::save(&data.join(FILE), FORMAT, &new_key)
}

/// Whether this witness may have cosigned blocks of which the folder has no trace. It blocks.
pub(crate) fn has_forgotten(data: &Path, me: WitnessId) -> Result<bool, FileError> {
    let is_first_folder = match files::load(&data.join(FILE), FORMAT) {
        Err(FileError { problem: Problem::Damaged, .. }) => false,
        loaded => loaded? == Some(me),
    };
    Ok(!is_first_folder && journal::last_of_other_logs(data, &[])?.is_empty())
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Ancestry, Digest, Head, NetworkId, Timestamp};

    use super::*;
    use crate::journal::Journal;
    use crate::record::Entry;

    #[test]
    fn a_folder_knows_only_if_it_was_made_with_the_key_or_has_a_head_of_some_log() {
        let folder = tempfile::tempdir().unwrap();
        let [first, emptied] = ["first", "emptied"].map(|name| folder.path().join(name));
        let [me, other] = [1, 2].map(|byte| WitnessId([byte; 32]));
        create_data(&first, me).unwrap();
        assert!(!has_forgotten(&first, me).unwrap() && has_forgotten(&first, other).unwrap());

        let (mut journal, _) = Journal::open(&emptied, NetworkId([1; 32])).unwrap();
        assert!(has_forgotten(&emptied, me).unwrap());
        let ancestry = Ancestry { height: 7, chain: Digest::ZERO };
        let head =
            Head { ancestry, time: Timestamp(0), settled: None, witnesses: Default::default() };
        let entry = Entry { head: Authority::default().certify(head), copies: Vec::new() };
        journal.append(&[entry]).unwrap();
        assert!(!has_forgotten(&emptied, me).unwrap());
    }
}
