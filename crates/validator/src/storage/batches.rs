//! Batches on disk, from before a vote names them until the log is pruned past their expiry.
//!
//! They are appended to numbered segments as `length, digest, bytes`. Every run starts a new
//! segment, so a torn tail is never written after. A record that fails its digest is simply not
//! there, and is fetched again if a block needs it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use tollgate_protocol::Digest;

use crate::storage::disk::{BATCHES_DIR as DIR, Disk};
use crate::wire::batch::Batch;

const SEGMENT_BYTES: u64 = 32 << 20;
const PREFIX_BYTES: usize = 4 + 32;

pub struct BatchStore {
    disk: Arc<dyn Disk>,
    index: Mutex<BTreeMap<Digest, Stored>>,
    /// Held across a sync, so it is apart from the index, which tasks read.
    tail: Mutex<Tail>,
}

/// What is known of a durable batch without reading it.
#[derive(Clone, Copy, Debug)]
pub struct Stored {
    pub size: u32,
    pub expires: u64,
    /// A block has named it since this validator started.
    pub executed: bool,
    segment: u64,
    offset: u64,
}

#[derive(Default)]
struct Tail {
    segment: u64,
    length: u64,
    /// The latest expiry in each segment.
    expiries: BTreeMap<u64, u64>,
}

impl BatchStore {
    /// Reads what earlier runs left. One that was killed may not have synced it, but the engine syncs
    /// the whole file system as it starts, and so before any vote.
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let mut index = BTreeMap::new();
        let mut tail = Tail::default();
        let mut segments: Vec<u64> = disk.list(DIR).iter().flat_map(|name| name.parse()).collect();
        segments.sort_unstable();
        for segment in segments {
            tail.segment = segment + 1;
            // One that cannot be read is not pruned, since the next start may read it.
            let Some(content) = disk.read(&name(segment), 0, usize::MAX) else { continue };
            tail.expiries.insert(segment, 0);
            let content = Bytes::from(content);
            let mut offset = 0;
            while offset < content.len() {
                let Some(batch) = first_record(content.slice(offset..)) else {
                    // A bad record's length may be bad too, so the next may begin anywhere.
                    offset += 1;
                    continue;
                };
                index.insert(batch.digest, tail.note(segment, offset as u64, &batch));
                offset += PREFIX_BYTES + batch.bytes.len();
            }
        }
        Self { disk, index: Mutex::new(index), tail: Mutex::new(tail) }
    }

    pub fn get(&self, digest: Digest) -> Option<Stored> {
        self.index.lock().get(&digest).copied()
    }

    pub fn mark_executed(&self, digest: Digest) {
        self.index.lock().entry(digest).and_modify(|stored| stored.executed = true);
    }

    /// Makes batches durable, with one sync. It blocks.
    pub fn put(&self, batches: &[Batch]) {
        let mut tail = self.tail.lock();
        if tail.length >= SEGMENT_BYTES {
            tail.roll();
        }
        let size = batches.iter().map(|batch| PREFIX_BYTES + batch.bytes.len()).sum();
        let mut content = Vec::with_capacity(size);
        let mut added = BTreeMap::new();
        for batch in batches {
            if self.get(batch.digest).is_none() && !added.contains_key(&batch.digest) {
                let segment = tail.segment;
                let offset = tail.length + content.len() as u64;
                added.insert(batch.digest, tail.note(segment, offset, batch));
                content.put_u32_le(batch.bytes.len() as u32);
                content.put_slice(&batch.digest.0);
                content.put_slice(&batch.bytes);
            }
        }
        if !content.is_empty() {
            self.disk.append(&name(tail.segment), &content);
            tail.length += content.len() as u64;
            self.index.lock().extend(added);
        }
    }

    /// A batch, then as many of those written after it as fit in `limit` bytes with it. They came
    /// at about the same time, so a validator that is catching up will want them next. It blocks.
    pub fn read(&self, digest: Digest, limit: usize) -> Vec<Batch> {
        let Some(stored) = self.get(digest) else { return Vec::new() };
        let limit = limit.max(PREFIX_BYTES + stored.size as usize);
        let content = self.disk.read(&name(stored.segment), stored.offset, limit);
        let content = content.unwrap_or_default();
        let left = limit - content.len();
        let mut run: Vec<_> = records(content.into()).collect();
        if run.first().is_some_and(|first| first.digest == digest) {
            let more = (left > 0).then(|| self.disk.read(&name(stored.segment + 1), 0, left));
            run.extend(records(more.flatten().unwrap_or_default().into()));
            return run;
        }
        tracing::warn!(segment = stored.segment, "a stored batch is damaged");
        self.index.lock().remove(&digest);
        Vec::new()
    }

    /// Deletes what no block above this height can name. It blocks.
    pub fn prune(&self, height: u64) {
        let mut tail = self.tail.lock();
        tail.roll();
        let dead: Vec<_> = tail.expiries.extract_if(.., |_, last| *last <= height).collect();
        self.index.lock().retain(|_, stored| tail.expiries.contains_key(&stored.segment));
        drop(tail);
        for (segment, _) in dead {
            self.disk.remove(&name(segment));
        }
    }
}

impl Tail {
    fn roll(&mut self) {
        self.segment += 1;
        self.length = 0;
    }

    fn note(&mut self, segment: u64, offset: u64, batch: &Batch) -> Stored {
        let last = self.expiries.entry(segment).or_default();
        *last = batch.expires.max(*last);
        Stored {
            size: batch.entry().size,
            expires: batch.expires,
            executed: false,
            segment,
            offset,
        }
    }
}

fn name(segment: u64) -> String {
    format!("{DIR}/{segment}")
}

/// The whole records that these bytes begin with.
fn records(mut content: Bytes) -> impl Iterator<Item = Batch> {
    std::iter::from_fn(move || {
        let batch = first_record(content.clone())?;
        content.advance(PREFIX_BYTES + batch.bytes.len());
        Some(batch)
    })
}

fn first_record(mut content: Bytes) -> Option<Batch> {
    let size = content.try_get_u32_le().ok()? as usize;
    let mut digest = Digest::ZERO;
    content.try_copy_to_slice(&mut digest.0).ok()?;
    let bytes = (size <= content.len()).then(|| content.split_to(size))?;
    Batch::parse(bytes).filter(|batch| batch.digest == digest)
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::ValidatorId;

    use super::*;
    use crate::storage::disk::MemoryDisk;

    fn batch(height: u64) -> Batch {
        Batch::new(ValidatorId([0; 32]), height, &[[7; 100]])
    }

    #[test]
    fn a_restart_keeps_whole_records_and_forgets_garbled_and_torn_ones() {
        let disk = Arc::new(MemoryDisk::default());
        let batches = [0, 1, 2, 3].map(batch);
        BatchStore::open(disk.clone()).put(&batches);
        let mut content = disk.read(&name(0), 0, usize::MAX).unwrap();
        let record = content.len() / 4;
        content[2 * record - 1] ^= 1;
        content.pop();
        disk.write(&name(0), &content);

        let store = BatchStore::open(disk.clone());
        let kept = |store: &BatchStore| {
            batches.each_ref().map(|batch| !store.read(batch.digest, 0).is_empty())
        };
        assert_eq!(kept(&store), [true, false, true, false]);
        store.put(&batches);
        assert_eq!(kept(&BatchStore::open(disk)), [true; 4]);
    }

    #[test]
    fn a_garbled_length_hides_no_other_batch() {
        let disk = Arc::new(MemoryDisk::default());
        let batches = [0, 1, 2, 3].map(batch);
        BatchStore::open(disk.clone()).put(&batches);
        let sound = disk.read(&name(0), 0, usize::MAX).unwrap();
        for bit in 0..32 {
            let mut content = sound.clone();
            content[sound.len() / 4 + bit / 8] ^= 1 << (bit % 8);
            disk.write(&name(0), &content);
            let store = BatchStore::open(disk.clone());
            let kept = batches.each_ref().map(|batch| !store.read(batch.digest, 0).is_empty());
            assert_eq!(kept, [true, false, true, true], "bit {bit}");
        }
    }

    #[test]
    fn a_run_of_batches_goes_on_into_the_next_segment() {
        let disk = Arc::new(MemoryDisk::default());
        let batches = [0, 1, 2, 3].map(batch);
        BatchStore::open(disk.clone()).put(&batches[..2]);
        let store = BatchStore::open(disk);
        store.put(&batches[2..]);
        let run = store.read(batches[1].digest, 2 * (PREFIX_BYTES + batches[0].bytes.len()));
        assert_eq!(
            Vec::from_iter(run.iter().map(|batch| batch.digest)),
            [1, 2].map(|place| batches[place].digest)
        );
    }

    #[test]
    fn a_batch_is_kept_for_as_long_as_an_unpruned_block_could_name_it() {
        let disk = Arc::new(MemoryDisk::default());
        let batch = batch(5);
        let store = BatchStore::open(disk.clone());
        store.put(std::slice::from_ref(&batch));
        store.prune(batch.expires - 1);
        assert_eq!(store.read(batch.digest, 0)[0].bytes, batch.bytes);
        store.prune(batch.expires);
        assert!(store.get(batch.digest).is_none() && disk.list(DIR).is_empty());
    }
}
