//! Hands a witness's copies over in a file, from which validators export the ledger for a restart.
//!
//! The file says that the witness's head is final. So from then on it cosigns no more of that log.

use std::cell::{Cell, RefCell};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{
    CopiesHeader, FiledCopy, FinalHead, Head, Network, NetworkId, SecretKey, Signed, WitnessId,
};

use crate::journal::{self, Journal};
use crate::record::{Entry, Record};
use crate::{Config, StartError, keys, memory};

/// Names the log whose copies were exported.
const FILE: &str = "exported";
const FORMAT: u32 = 1;

/// What a witness has of one log.
pub struct KeptLog<I> {
    /// That [log](Network::log).
    pub log: NetworkId,
    /// Its head and its keys.
    pub record: Record,
    /// Oldest first.
    pub entries: I,
}

/// What went into a file of copies.
#[derive(Debug, serde::Serialize)]
pub struct ExportedCopies {
    /// Whose they are.
    pub witness: WitnessId,
    /// The last block that it has cosigned.
    pub height: u64,
    /// How many blocks of that log the file has.
    pub blocks: u64,
    /// How many others are missing, between the first of those and its last block.
    pub missing_blocks: u64,
    /// Its disk was emptied, so the file does not show how far the log has come.
    pub has_forgotten: bool,
}

/// The blocks of one log that have gone into a file.
#[derive(Clone, Copy, Default)]
struct Count {
    first: Option<u64>,
    last: u64,
    blocks: u64,
}

/// Writes a stopped witness's copies to the file `to`: of its log, and of those before its restarts. If a
/// backup is known to have the block `after`, the earlier ones are left out. It blocks.
pub fn export_copies(
    config: &Config,
    to: &Path,
    after: Option<u64>,
) -> Result<ExportedCopies, StartError> {
    let key = files::read_key(&config.key)?;
    let network = tollgate_uplink::local_network_warily(&config.network, &config.data)?.network;
    // Otherwise a mistyped folder would say that this witness has cosigned nothing.
    std::fs::read_dir(&config.data).map_err(FileError::at(&config.data))?;
    let (_journal, mut record) = Journal::open(&config.data, network.log())?;
    let has_forgotten = record.head().is_none() && memory::has_forgotten(&config.data, key.id())?;
    record.has_forgotten = has_forgotten;
    let height = record.head().map_or(0, Head::height);
    let unreadable = &RefCell::new(None);
    let count = &Cell::new(Count::default());
    let present = network.log();
    let mut record = Some(record);
    let mut logs = Vec::new();
    for (log, first) in wanted(&network, after) {
        let mut record = record.take().unwrap_or_default();
        record.keys = keys::load(&config.data, log)?;
        let entries = journal::entries_from(&config.data, log, first)
            .map_while(|entry| entry.map_err(|error| unreadable.replace(Some(error))).ok())
            .filter(move |entry| entry.height() >= first)
            .inspect(move |entry| {
                if log == present {
                    count.set(count.get().with(entry, first));
                }
            });
        logs.push(KeptLog { log, record, entries });
    }
    // The file is named last, so no file outlives a witness that goes on, and a failed export ends nothing.
    let written = files::write_with(to, |file| {
        write_copies(&network, &key, logs, BufWriter::new(file))?;
        if unreadable.borrow().is_some() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        files::save(&config.data.join(FILE), FORMAT, &present).map_err(io::Error::other)
    });
    if let Err(error) = written {
        // It may have filled the witness's own disk.
        files::remove(&to.with_added_extension("draft")).ok();
        return Err(unreadable.take().map_or(error.into(), StartError::UnreadableCopies));
    }
    let Count { first, blocks, .. } = count.get();
    let missing_blocks = first.map_or(0, |first| (height + 1).saturating_sub(first + blocks));
    Ok(ExportedCopies { witness: key.id(), height, blocks, missing_blocks, has_forgotten })
}

/// The logs to export, newest first, each with its first height.
///
/// Each log counts its blocks from 1, so the backup may be of any that has reached the block `after`.
fn wanted(network: &Network, after: Option<u64>) -> Vec<(NetworkId, u64)> {
    let logs =
        Vec::from_iter(std::iter::successors(Some(network.clone()), Network::before_restart));
    let mut wanted = Vec::from_iter(logs.iter().map(|it| (it.log(), 0)));
    if let Some(after) = after {
        let has_ended_later = |next: &Network| next.origin().start.height >= after;
        let oldest =
            logs[..logs.len() - 1].iter().rposition(has_ended_later).map_or(0, |it| it + 1);
        wanted.truncate(oldest + 1);
        wanted[oldest].1 = after.saturating_add(1);
    }
    wanted
}

impl Count {
    /// Adds an entry's blocks from the height `first` on.
    fn with(mut self, entry: &Entry, first: u64) -> Self {
        for &(height, _) in &entry.copies {
            if height >= first && height > self.last {
                self = Self {
                    first: self.first.or(Some(height)),
                    last: height,
                    blocks: self.blocks + 1,
                };
            }
        }
        self
    }
}

/// Writes a file of copies. The first of the `logs` is the network's present one.
pub fn write_copies(
    network: &Network,
    key: &SecretKey,
    logs: Vec<KeptLog<impl Iterator<Item = Entry>>>,
    to: impl Write,
) -> io::Result<()> {
    let head = logs.first().and_then(|present| present.record.certified_head().cloned());
    let has_forgotten = logs.first().is_none_or(|present| present.record.has_forgotten);
    let mut keys = Vec::new();
    for KeptLog { log, record, .. } in &logs {
        keys.extend(record.keys.iter().map(|(&owner, sealed)| (*log, owner, sealed.clone())));
    }
    let header = CopiesHeader {
        last: Signed::new(network.id(), key, FinalHead { log: network.log(), head, has_forgotten }),
        eras: network.saved_eras().proofs,
        keys,
    };
    let copies = logs.into_iter().flat_map(|KeptLog { log, entries, .. }| {
        let copies = entries.flat_map(|entry| entry.copies);
        copies.map(move |(height, sealed)| FiledCopy { log, height, sealed })
    });
    header.write(copies, to)
}

/// Fails if this witness has exported its copies of this log.
pub(crate) fn ensure_unexported(data: &Path, log: NetworkId) -> Result<(), StartError> {
    let note = data.join(FILE);
    if files::load(&note, FORMAT)? == Some(log) { Err(StartError::Exported(note)) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{
        Ancestry, Boundary, Digest, Endpoint, Era, EraProof, NetworkFile, Restart, Timestamp,
    };

    use super::*;
    use crate::archive::Span;

    /// A stopped witness that has cosigned these blocks.
    fn stopped(folder: &Path, heights: &[u64]) -> (Config, Network) {
        let [network, key, data] = ["network.toml", "key", "data"].map(|name| folder.join(name));
        let config = Config { network, key, data, ..Config::default() };
        files::read_or_create_key(&config.key).unwrap();
        let authority = Authority::default();
        let network = authority.network().clone();
        let endpoint =
            |&id| Endpoint { id, peers: "127.0.0.1:1".into(), api: "127.0.0.1:2".into() };
        let endpoints = network.genesis().validators.iter().map(endpoint).collect();
        let file = NetworkFile { genesis: network.genesis().clone(), endpoints };
        tollgate_config::save(&config.network, &file).unwrap();
        let entry = |&height: &u64| {
            let ancestry = Ancestry { height, chain: Digest::ZERO };
            let head =
                Head { ancestry, time: Timestamp(0), settled: None, witnesses: Default::default() };
            Entry { head: authority.certify(head), copies: vec![(height, vec![7]); 2] }
        };
        let entries = Vec::from_iter(heights.iter().map(entry));
        Journal::open(&config.data, network.log()).unwrap().0.append(&entries).unwrap();
        (config, network)
    }

    #[test]
    fn a_file_that_cannot_be_read_fails_the_export_and_ends_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (config, network) = stopped(folder.path(), &[5, 6]);
        let unreadable = Span { after: 0, last: 4 }.file(&config.data, network.log());
        fs::create_dir(&unreadable).unwrap();
        let to = folder.path().join("copies");
        let refusal = export_copies(&config, &to, None).unwrap_err().to_string();
        assert!(refusal.contains(unreadable.to_str().unwrap()), "{refusal}");
        assert!(!to.exists() && !to.with_added_extension("draft").exists());
        ensure_unexported(&config.data, network.log()).unwrap();

        fs::remove_dir(&unreadable).unwrap();
        fs::write(&unreadable, "rotten").unwrap();
        assert_eq!(export_copies(&config, &to, None).unwrap().blocks, 2);
    }

    #[test]
    fn a_witness_that_was_released_at_a_later_block_counts_the_blocks_before_the_gap() {
        let folder = tempfile::tempdir().unwrap();
        let (config, _) = stopped(folder.path(), &[1, 2, 3, 4, 9]);
        let exported = export_copies(&config, &folder.path().join("copies"), None).unwrap();
        assert_eq!((exported.height, exported.blocks, exported.missing_blocks), (9, 5, 4));
    }

    #[test]
    fn a_height_that_may_be_of_the_log_before_a_restart_leaves_out_none_of_the_new_log() {
        let ended = Authority::default().network().clone();
        let last = ended.newest_era();
        let era = Era {
            number: last.number.next(),
            previous: ended.digest_of(last.number).unwrap(),
            start: Boundary { height: 100, ..Boundary::ORIGIN },
            restart: Some(Restart { handover: Digest::ZERO, lost: None }),
            ..Era::clone(&last)
        };
        let proof = EraProof { era, certificate: None, approvals: Vec::new() };
        let present = Network::with_eras(ended.genesis().clone(), &[proof]).unwrap();
        assert_eq!(wanted(&ended, Some(60)), [(ended.log(), 61)]);
        assert_eq!(wanted(&present, Some(60)), [(present.log(), 0), (ended.log(), 61)]);
        assert_eq!(wanted(&present, Some(101)), [(present.log(), 102)]);
        assert_eq!(wanted(&present, None), [(present.log(), 0), (ended.log(), 0)]);
    }
}
