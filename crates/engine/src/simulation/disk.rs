//! A disk in memory, on which only what was synced is sure to outlast a power cut.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::{Blob, Buf, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use parking_lot::Mutex;

use crate::consensus::salvage::{self, BLOCKS, FINALIZATIONS, HEADER_BYTES, Salvage, StoredLog};
use crate::consensus::{FORMAT, Runtime};
use crate::{BlockCopy, EngineState, Host, floor_files};

/// Begins the names of the files with records that are yet to be put back in the log.
const SPARE: &str = "engine/spare/";

/// A machine's disk: the engine's files, and whole files of the program's own. Clones share it.
#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<Contents>>);

/// A copy of a disk at one instant. The default is an empty one.
#[derive(Clone, Default)]
pub struct Image {
    partitions: BTreeMap<String, BTreeMap<Vec<u8>, Vec<u8>>>,
    files: BTreeMap<String, Bytes>,
}

#[derive(Default)]
struct Contents {
    partitions: BTreeMap<String, BTreeMap<Vec<u8>, Arc<Mutex<File>>>>,
    files: BTreeMap<String, Bytes>,
    sync_time: Duration,
}

#[derive(Default)]
struct File {
    current: Vec<u8>,
    durable: Vec<u8>,
    /// Each with its place among all the changes ever made.
    unsynced: Vec<(u64, Change)>,
    changes: u64,
    open: bool,
}

enum Change {
    Write { offset: usize, bytes: Bytes },
    Resize(usize),
}

pub(super) struct OpenFile {
    file: Arc<Mutex<File>>,
    disk: Disk,
    host: Arc<dyn Host>,
}

impl Disk {
    /// Replaces a file of the program's, atomically and durably.
    pub fn write(&self, name: &str, content: Bytes) {
        self.0.lock().files.insert(name.into(), content);
    }

    /// Adds to a file of the program's, atomically and durably.
    pub fn append(&self, name: &str, more: &[u8]) {
        let files = &mut self.0.lock().files;
        let mut content = Vec::from(files.remove(name).unwrap_or_default());
        content.extend(more);
        files.insert(name.into(), content.into());
    }

    /// A file of the program's.
    pub fn read(&self, name: &str) -> Option<Bytes> {
        self.0.lock().files.get(name).cloned()
    }

    /// Removes a file of the program's, if it is there.
    pub fn remove(&self, name: &str) {
        self.0.lock().files.remove(name);
    }

    /// The names of the program's files, in order.
    pub fn list(&self) -> Vec<String> {
        self.0.lock().files.keys().cloned().collect()
    }

    /// The size of the engine's files.
    pub fn engine_bytes(&self) -> usize {
        self.image(|_, _| 0).partitions.values().flat_map(BTreeMap::values).map(Vec::len).sum()
    }

    /// Leaves a backup's floor for the engine's next start, as [`crate::floor_files`] do.
    pub fn put_floor(&self, floor: &[BlockCopy]) {
        for (archive, (_, content)) in [BLOCKS, FINALIZATIONS].into_iter().zip(floor_files(floor)) {
            let records = Bytes::from(content).slice(HEADER_BYTES..);
            self.write(&format!("{SPARE}{archive}"), records);
        }
    }

    /// Deletes the engine's files, for a machine that goes on to another log.
    pub fn clear_log(&self) {
        let contents = &mut *self.0.lock();
        contents.partitions.clear();
        contents.files.retain(|name, _| !name.starts_with(SPARE));
    }

    /// Gives the log the floor that was [left](Self::put_floor) for it, if one was.
    pub(super) async fn put_back<E: Runtime>(&self, context: &E, at: &EngineState) {
        if self.read(&format!("{SPARE}{BLOCKS}")).is_some() {
            let salvage = Salvage::read(self, 0).expect("memory can be read");
            salvage.put_back(context, at).await.expect("memory takes any write");
            self.0.lock().files.retain(|name, _| !name.starts_with(SPARE));
        }
    }

    /// Makes each of the engine's syncs take this long.
    pub fn set_sync_time(&self, time: Duration) {
        self.0.lock().sync_time = time;
    }

    /// A copy in which `keep` says, for each file of a partition, how many of its unsynced changes survive.
    pub(super) fn image(&self, mut keep: impl FnMut(&str, usize) -> usize) -> Image {
        let contents = self.0.lock();
        let mut image = Image { partitions: BTreeMap::new(), files: contents.files.clone() };
        for (partition, files) in &contents.partitions {
            let copies = image.partitions.entry(partition.clone()).or_default();
            for (name, file) in files {
                let file = file.lock();
                let mut content = file.durable.clone();
                let kept = &file.unsynced[..keep(partition, file.unsynced.len())];
                kept.iter().for_each(|(_, change)| change.apply(&mut content));
                copies.insert(name.clone(), content);
            }
        }
        image
    }

    /// Another disk, as slow as this one, that holds an image.
    pub(super) fn with(&self, image: Image) -> Self {
        let file = |content: Vec<u8>| File {
            durable: content.clone(),
            current: content,
            ..File::default()
        };
        let partition = |files: BTreeMap<_, _>| {
            files
                .into_iter()
                .map(|(name, content)| (name, Arc::new(file(content).into())))
                .collect()
        };
        let partitions = image.partitions.into_iter().map(|(name, files)| (name, partition(files)));
        let sync_time = self.0.lock().sync_time;
        Self(Arc::new(
            Contents { partitions: partitions.collect(), files: image.files, sync_time }.into(),
        ))
    }

    pub(super) async fn open(
        &self,
        host: Arc<dyn Host>,
        partition: &str,
        name: &[u8],
    ) -> Result<(OpenFile, u64), Error> {
        let (file, is_new) = {
            let mut contents = self.0.lock();
            let files = contents.partitions.entry(partition.into()).or_default();
            let is_new = !files.contains_key(name);
            (files.entry(name.into()).or_default().clone(), is_new)
        };
        if std::mem::replace(&mut file.lock().open, true) {
            return Err(Error::BlobAlreadyOpen(partition.into(), format!("{name:?}")));
        }
        let size = file.lock().current.len() as u64;
        let file = OpenFile { file, disk: self.clone(), host };
        if is_new {
            file.sync().await?;
        }
        Ok((file, size))
    }

    pub(super) fn unlink(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let partitions = &mut self.0.lock().partitions;
        let missing = || Error::PartitionMissing(partition.into());
        let Some(name) = name else {
            return partitions.remove(partition).map(drop).ok_or_else(missing);
        };
        let removed = partitions.get_mut(partition).ok_or_else(missing)?.remove(name);
        removed.map(drop).ok_or_else(|| Error::BlobMissing(partition.into(), format!("{name:?}")))
    }

    pub(super) fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let names =
            self.0.lock().partitions.get(partition).map(|all| all.keys().cloned().collect());
        names.ok_or_else(|| Error::PartitionMissing(partition.into()))
    }
}

impl StoredLog for Disk {
    fn read_archive(&self, name: &str, visit: &mut dyn FnMut(Bytes)) -> io::Result<()> {
        let contents = self.0.lock();
        let partition = contents.partitions.get(&format!("{FORMAT}-{name}-values"));
        for file in partition.into_iter().flat_map(BTreeMap::values) {
            visit(file.lock().current.clone().into());
        }
        contents.files.get(&format!("{SPARE}{name}")).cloned().into_iter().for_each(visit);
        Ok(())
    }

    fn has_voted(&self) -> bool {
        self.0.lock().partitions.keys().any(|partition| salvage::is_journal(partition))
    }

    fn blocks_folder(&self) -> PathBuf {
        BLOCKS.into()
    }
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Self::Resize(size) => content.resize(*size, 0),
            Self::Write { offset, bytes } => {
                content.resize(content.len().max(offset + bytes.len()), 0);
                content[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
        }
    }
}

impl OpenFile {
    fn change(&self, change: Change) {
        let file = &mut *self.file.lock();
        change.apply(&mut file.current);
        file.changes += 1;
        file.unsynced.push((file.changes, change));
    }
}

impl Blob for OpenFile {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let file = self.file.lock();
        let bytes = file.current.get(offset as usize..offset as usize + len);
        Ok(bytes.ok_or(Error::BlobInsufficientLength)?.to_vec().into())
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let mut bufs = bufs.into();
        let bytes = bufs.copy_to_bytes(bufs.remaining());
        self.change(Change::Write { offset: offset as usize, bytes });
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.change(Change::Resize(len as usize));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        let file = self.file.clone();
        let covered = self.file.lock().changes;
        let delay = self.host.sleep(self.disk.0.lock().sync_time);
        let (done, synced) = tokio::sync::oneshot::channel();
        self.host.spawn(Box::pin(async move {
            delay.await;
            let File { durable, unsynced, .. } = &mut *file.lock();
            let count = unsynced.partition_point(|(place, _)| *place <= covered);
            unsynced.drain(..count).for_each(|(_, change)| change.apply(durable));
            let _ = done.send(());
        }));
        Handle::from_future(async {
            // A machine's tasks outlive it by an instant, and must not see its death as an error.
            if synced.await.is_err() {
                std::future::pending::<()>().await;
            }
            Ok(())
        })
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.file.lock().open = false;
    }
}
