//! Keeps the record: in memory for a run in one process, or in a folder for a run in many.
//!
//! Each process appends to a file of its own, a frame at a time and without a buffer, so that one
//! which is killed has recorded every receipt that it let out. The folder must be on a disk that
//! the run's faults leave alone.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};

use parking_lot::Mutex;
use tollgate_protocol::rpc::{Reply, Request};
use tollgate_protocol::{ByteCount, ChannelId, Network, Timestamp, codec};

use crate::history::History;
use crate::query::RecorderId;
use crate::{Entry, Violation, exchange, promises, system_time};

const EXTENSION: &str = "record";
const WAITING_AT_MOST: usize = 1 << 18;
/// How much of others' one caller adds to the history before it gets on with its own work.
const ADDED_AT_ONCE: usize = 256;

/// One process's handle on the record. Clones share it.
#[derive(Clone)]
pub struct Recorder(Arc<Inner>, Option<Filter>);

/// Is given entries and when they were heard, and returns those to record.
type Filter = Arc<dyn Fn(Timestamp, Vec<Entry>) -> Vec<Entry> + Send + Sync>;

struct Inner {
    clock: fn() -> Timestamp,
    disk: Option<Disk>,
    /// Callers leave their entries here, and whoever finds the history free adds them. If they all
    /// queued for it, one that lost its processor while holding it would stop a whole run.
    waiting: SyncSender<Frame>,
    history: Mutex<(History, Receiver<Frame>)>,
}

type Frame = (Timestamp, Vec<Entry>);

struct Disk {
    folder: PathBuf,
    own: Mutex<File>,
    /// Whose each file is, and how much of it is in the history.
    read: Mutex<HashMap<PathBuf, (RecorderId, u64)>>,
}

impl Recorder {
    /// A record that only this process writes.
    pub fn in_memory() -> Self {
        Self::in_memory_by(system_time)
    }

    /// The same, in a process whose nodes have wrong clocks. `clock` tells the true time.
    pub fn in_memory_by(clock: fn() -> Timestamp) -> Self {
        Self::new(clock, None)
    }

    /// A new file in the run's folder. `name` is for people, and need not be unique. `clock`
    /// tells the true time, whatever this process's nodes have been made to believe.
    pub fn create(folder: &Path, name: &str, clock: fn() -> Timestamp) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let name = format!("{name}-{:016x}.{EXTENSION}", rand::random::<u64>());
        let own = Mutex::new(File::create_new(folder.join(name))?);
        let disk = Some(Disk { folder: folder.into(), own, read: Mutex::default() });
        Ok(Self::new(clock, disk))
    }

    /// Another handle on the same record, for a run that is too large for one. Its filter must pass whatever
    /// it leaves out to the record that is kept [elsewhere](Entry::Elsewhere).
    pub fn filtered(&self, filter: Filter) -> Self {
        Self(self.0.clone(), Some(filter))
    }

    /// Makes room for so many more channels. Growing a table of millions holds up every caller for
    /// seconds.
    pub fn reserve(&self, channels: usize) {
        let (history, _) = &mut *self.0.history.lock();
        history.channels.reserve(channels);
        history.payments.reserve(channels);
    }

    /// The true time.
    pub fn now(&self) -> Timestamp {
        (self.0.clock)()
    }

    /// Records a receipt. Call it before the receipt leaves its signer.
    pub fn signed(&self, channel: ChannelId, total: ByteCount) {
        self.record(Entry::Signed { channel, total });
    }

    /// Records a request to the validators. Call it before the request leaves.
    pub fn request(&self, network: &Network, request: &Request) {
        self.record_all(exchange::sent(network, request));
    }

    /// Records what the reply to a request proves. `asked` is when the request left.
    pub fn reply(&self, network: &Network, asked: Timestamp, request: &Request, reply: &Reply) {
        let response = reply.as_ref().ok();
        let entries =
            response.and_then(|response| exchange::answered(network, asked, request, response));
        self.record_all(entries.unwrap_or_default());
    }

    /// Records one thing, as heard now.
    pub fn record(&self, entry: Entry) {
        self.record_all(vec![entry]);
    }

    /// Records many things, as heard now, for the cost of one lock or write.
    pub fn record_all(&self, entries: Vec<Entry>) {
        self.record_at(self.now(), entries);
    }

    /// Records things that were heard at another time.
    ///
    /// # Panics
    /// If the record cannot be written: a run with half a record proves nothing.
    pub fn record_at(&self, heard: Timestamp, mut entries: Vec<Entry>) {
        if let Some(filter) = &self.1 {
            entries = filter(heard, entries);
        }
        match &self.0.disk {
            _ if entries.is_empty() => {}
            Some(disk) => {
                let frame = codec::encode(&codec::encode(&(heard, entries)));
                disk.own.lock().write_all(&frame).expect("the record should be writable");
            }
            None => {
                let (mut held, own) = match self.0.waiting.try_send((heard, entries)) {
                    Ok(()) => (self.0.history.try_lock(), None),
                    Err(TrySendError::Full(own) | TrySendError::Disconnected(own)) => {
                        (Some(self.0.history.lock()), Some(own))
                    }
                };
                if let Some((history, waiting)) = held.as_deref_mut() {
                    let count = if own.is_some() { WAITING_AT_MOST } else { ADDED_AT_ONCE };
                    add(history, waiting.try_iter().take(count).chain(own));
                }
            }
        }
    }

    /// Holds all that every process has recorded so far to the promises.
    pub fn check(&self, network: &Network) -> io::Result<Vec<Violation>> {
        self.with_history(|history| promises::check(history, network))
    }

    /// Says how much that is, since silence about a thin record means little.
    pub fn size(&self) -> io::Result<String> {
        self.with_history(History::size)
    }

    pub(crate) fn with_history<T>(&self, look: impl FnOnce(&History) -> T) -> io::Result<T> {
        let (history, waiting) = &mut *self.0.history.lock();
        add(history, waiting.try_iter().take(WAITING_AT_MOST));
        if let Some(disk) = &self.0.disk {
            disk.catch_up(history)?;
        }
        Ok(look(history))
    }

    fn new(clock: fn() -> Timestamp, disk: Option<Disk>) -> Self {
        let (waiting, left) = mpsc::sync_channel(if disk.is_some() { 0 } else { WAITING_AT_MOST });
        let history = Mutex::new((History::default(), left));
        Self(Arc::new(Inner { clock, disk, waiting, history }), None)
    }
}

fn add(history: &mut History, all: impl Iterator<Item = Frame>) {
    for (heard, entries) in all {
        for entry in entries {
            history.add(RecorderId::default(), heard, entry);
        }
    }
}

impl Disk {
    fn catch_up(&self, history: &mut History) -> io::Result<()> {
        let mut read = self.read.lock();
        for file in fs::read_dir(&self.folder)? {
            let path = file?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                let file = File::open(&path)?;
                let next = RecorderId(read.len() as u32);
                let (recorder, offset) = read.entry(path).or_insert((next, 0));
                read_frames(file, *recorder, offset, history)?;
            }
        }
        Ok(())
    }
}

/// Stops before a frame that is still being written, or whose writer was killed.
fn read_frames(
    mut file: File,
    recorder: RecorderId,
    offset: &mut u64,
    history: &mut History,
) -> io::Result<()> {
    let end = file.metadata()?.len();
    file.seek(SeekFrom::Start(*offset))?;
    let mut file = BufReader::new(file);
    let mut header = [0; 4];
    while *offset + 4 <= end {
        file.read_exact(&mut header)?;
        let length = u32::from_le_bytes(header);
        let next = *offset + 4 + u64::from(length);
        if next > end {
            break;
        }
        let mut frame = vec![0; length as usize];
        file.read_exact(&mut frame)?;
        let (heard, entries): (Timestamp, Vec<Entry>) = borsh::from_slice(&frame)?;
        for entry in entries {
            history.add(recorder, heard, entry);
        }
        *offset = next;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_share_a_folder_and_a_torn_last_frame_waits_until_it_is_whole() {
        let folder = tempfile::tempdir().unwrap();
        let [writer, reader] =
            ["a", "a"].map(|name| Recorder::create(folder.path(), name, system_time).unwrap());
        let channel = ChannelId([1; 32]);
        let signed = || reader.with_history(|history| history.channels[&channel].signed).unwrap();
        writer.signed(channel, ByteCount(5));

        let entries = vec![Entry::Signed { channel, total: ByteCount(9) }];
        let frame = codec::encode(&codec::encode(&(system_time(), entries)));
        let mut file = writer.0.disk.as_ref().unwrap().own.lock();
        file.write_all(&frame[..20]).unwrap();
        assert_eq!(signed(), ByteCount(5));
        file.write_all(&frame[20..]).unwrap();
        assert_eq!(signed(), ByteCount(9));
    }
}
