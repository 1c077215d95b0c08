//! A ledger on its own, which takes snapshots and keeps its idle channels in real files, as a validator's does.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::Context;
use tollgate_ledger::{Ledger, Lookup, LookupResults, Preload};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Allocation, Checked, Epoch, Genesis, Network, Params, Verified, Version};
use tollgate_validator::{Folder, IdleArchive};

pub struct StoredLedger {
    pub ledger: Ledger,
    disk: Arc<Folder>,
    archive: IdleArchive,
    /// Gives the epoch before which all is flushed, the files that then exist, and the snapshot's length.
    snapshot_writer: Option<JoinHandle<Option<(Epoch, IdleArchive, u64)>>>,
}

/// Counts the bytes that are written to it.
struct Counter(u64);

impl StoredLedger {
    /// Founds a network, and keeps its ledger's files in a folder.
    pub fn found(
        params: Params,
        version: Version,
        accounts: Vec<Allocation>,
        folder: &Path,
        fill: impl FnOnce(&mut Preload),
    ) -> anyhow::Result<(Network, Self)> {
        let authority = Authority::new(params, accounts).founded_at(version);
        let mut preload = Preload::new(authority.network());
        fill(&mut preload);
        let mut bytes = Vec::new();
        let snapshot = Some(preload.finish().write(&mut bytes)?);
        let network = Network::new(Genesis { snapshot, ..authority.network().genesis().clone() })?;
        let ledger = Ledger::inherit(&network, &*bytes)?;
        let disk = Arc::new(Folder::new(folder));
        Ok((network, Self { ledger, disk, archive: IdleArchive::default(), snapshot_writer: None }))
    }

    /// Gives the ledger the idle channels that the next block needs, and returns the answers about its notes.
    /// Every note must be new, since no nullifier is kept once it is flushed.
    pub fn look_up(&mut self, transactions: &[Verified<Checked>]) -> anyhow::Result<LookupResults> {
        let (hints, lookups) = self.ledger.locate(transactions);
        self.ledger.hint(hints);
        let idle = self.archive.answer(&*self.disk, &lookups);
        self.ledger.provide(idle.context("a file of idle channels is damaged")?);
        let lookups = Lookup::all(self.ledger.era(), transactions);
        Ok(lookups.into_iter().map(|lookup| (lookup, None)).collect())
    }

    /// Takes a snapshot, which another thread flushes and encodes.
    pub fn begin_snapshot(&mut self) {
        let archive = self.archive.clone();
        let disk = self.disk.clone();
        let mut snapshot = self.ledger.snapshot();
        self.snapshot_writer = Some(thread::spawn(move || {
            let flushed = snapshot.flush_nullifiers();
            let archive = archive.flush(&*disk, &flushed.runs)?;
            let mut written = Counter(0);
            snapshot.write(&mut written).ok()?;
            Some((flushed.before, archive, written.0))
        }));
    }

    /// Waits for that thread, lets go of what it has flushed, and returns the snapshot's length.
    pub fn end_snapshot(&mut self) -> anyhow::Result<u64> {
        let written = self.snapshot_writer.take().and_then(|writer| writer.join().ok()?);
        let (flushed, archive, bytes) = written.context("a snapshot failed")?;
        self.archive = archive;
        self.ledger.drop_nullifiers(flushed);
        self.ledger.drop_idle_channels(flushed);
        Ok(bytes)
    }

    /// The size of the idle channels' files.
    pub fn file_bytes(&self) -> u64 {
        self.archive.bytes()
    }
}

impl Write for Counter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
