//! Hands a witness's copies over in a file, from which validators export the ledger for a restart.
//!
//! The file says that the witness's head is final. So from then on it cosigns no more of that log.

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
    /// How many blocks it has copies of, counted back from there with no gap.
    pub blocks: u64,
    /// Its disk was emptied, so the file does not show how far the log has come.
    pub has_forgotten: bool,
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
    let (journal, mut record) = Journal::open(&config.data, network.log())?;
    let has_forgotten = record.head().is_none() && memory::has_forgotten(&config.data, key.id())?;
    record.has_forgotten = has_forgotten;
    let height = record.head().map_or(0, Head::height);
    let blocks = journal.restorable_blocks().min(height.saturating_sub(after.unwrap_or(0)));
    let kept = |log, mut record: Record, first| {
        record.keys = keys::load(&config.data, log)?;
        let entries = journal::entries_from(&config.data, log, first);
        let entries = entries.filter(move |entry| entry.height() >= first);
        Ok::<_, FileError>(KeptLog { log, record, entries })
    };
    let mut logs = vec![kept(network.log(), record, after.map_or(0, |it| it.saturating_add(1)))?];
    let first_ended = network.before_restart().filter(|_| after.is_none());
    for ended in std::iter::successors(first_ended, Network::before_restart) {
        logs.push(kept(ended.log(), Record::default(), 0)?);
    }
    // The file is named last, so no file outlives a witness that goes on, and a failed export ends nothing.
    let note = || files::save(&config.data.join(FILE), FORMAT, &network.log());
    files::write_with(to, |file| {
        write_copies(&network, &key, logs, BufWriter::new(file))?;
        note().map_err(io::Error::other)
    })?;
    Ok(ExportedCopies { witness: key.id(), height, blocks, has_forgotten })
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
