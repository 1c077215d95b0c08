//! Keeps a restarted exit off the UDP mappings of its earlier runs, whose quarantine was in their own memory.
//!
//! The log is a [`MemoryFile`], so a kill keeps it and no backup brings back an old one. It is *complete* if it has
//! every mapping of the last 2 minutes. Until then the exit serves no UDP. It is complete:
//!
//! - 2 minutes after the exit's start;
//! - if the last run's was, and that run was alive under 2 minutes ago. A run elsewhere in between would have had to
//!   wait that long, and so has served none;
//! - if the relay's key has not been bonded, since it has then had no users.
//!
//! An entry is a port, and 6 bits of a checksum of its destination, which are too few to say what that was.
//! `journal/udp-ports-across-restarts.md` has the alternatives.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;
use tollgate_platform::memory_file::MemoryFile;
use tollgate_platform::{clock, files};
use tollgate_protocol::{Digest, Timestamp, codec};

use super::quarantine::{Mapping, QUARANTINE};
use super::shared_ports::SharedPorts;
use crate::Config;

/// How often the log is to be [rewritten](PortLog::rewrite).
pub(super) const REWRITE_EVERY: Duration = Duration::from_secs(10);

/// A port, and the checksum of its destination.
pub(super) type Key = [u8; 3];
pub(super) const CHECKSUMS: u8 = 64;
/// How long other exits keep off an open flow's mapping, in case this one is killed before its next rewrite.
const WHILE_OPEN: Duration = QUARANTINE.saturating_add(REWRITE_EVERY);

/// [`Entry`]s follow it, up to the end of the file.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    written: Timestamp,
    seconds_until_complete: u8,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    key: Key,
    /// The rest of its quarantine, or all of it while a flow is open.
    seconds_left: u8,
}

pub(super) struct PortLog {
    place: Option<MemoryFile>,
    /// Open for appending, unless a write has failed.
    file: Option<File>,
    complete_at: Instant,
    /// When the quarantine of each mapping of an earlier run ends.
    inherited: HashMap<Key, Instant>,
    own: HashMap<Key, Flows>,
    shared: SharedPorts,
}

struct Flows {
    open: usize,
    last_end: Instant,
}

impl PortLog {
    pub fn load(config: &Config) -> Self {
        let place = place_of(config);
        let content = place.as_ref().and_then(MemoryFile::read).unwrap_or_default();
        let mut rest = &content[..];
        let header = Header::deserialize(&mut rest).ok().filter(|header| {
            let age = Duration::from_millis(clock::now().0.abs_diff(header.written.0));
            age < QUARANTINE
        });
        let now = Instant::now();
        let after = |seconds: u8| now + Duration::from_secs(seconds.into());
        let mut inherited = HashMap::new();
        // Of two entries with one key, the later has more time left.
        while let Ok(Entry { key, seconds_left }) = Entry::deserialize(&mut rest) {
            inherited.insert(key, after(seconds_left));
        }
        let complete_at =
            header.map_or(now + QUARANTINE, |header| after(header.seconds_until_complete));
        let mut log = Self {
            place,
            file: None,
            complete_at,
            inherited,
            own: HashMap::new(),
            shared: SharedPorts::default(),
        };
        log.rewrite();
        log
    }

    /// From now on it also tells the machine's other exits of its mappings, and avoids theirs.
    pub fn share(&mut self, shared: SharedPorts) {
        self.shared = shared;
    }

    pub fn is_complete(&self) -> bool {
        Instant::now() >= self.complete_at
    }

    /// The relay has had no users before this run.
    pub fn handle_first_run(&mut self) {
        self.complete_at = Instant::now();
        self.rewrite();
    }

    /// Whether an earlier run, or another exit, may have had this mapping in the last 2 minutes.
    pub fn is_inherited(&self, mapping: Mapping) -> bool {
        let key = key_of(mapping);
        self.inherited.get(&key).is_some_and(|&until| Instant::now() < until)
            || self.shared.is_anothers(key)
    }

    /// Call it before the flow sends.
    pub fn handle_open(&mut self, mapping: Mapping) {
        let key = key_of(mapping);
        self.own.entry(key).or_insert(Flows { open: 0, last_end: Instant::now() }).open += 1;
        self.shared.reserve(key, WHILE_OPEN);
        let entry = codec::encode(&Entry { key, seconds_left: whole_seconds(QUARANTINE) });
        if let Some(Err(error)) = self.file.as_mut().map(|file| file.write_all(&entry)) {
            self.discard(&error);
        }
    }

    pub fn handle_close(&mut self, mapping: Mapping) {
        if let Some(flows) = self.own.get_mut(&key_of(mapping)) {
            *flows = Flows { open: flows.open - 1, last_end: Instant::now() };
            self.shared.reserve(key_of(mapping), WHILE_OPEN);
        }
    }

    /// Notes that this run is alive, and drops the entries whose quarantine is over.
    pub fn rewrite(&mut self) {
        let now = Instant::now();
        self.inherited.retain(|_, until| now < *until);
        self.own.retain(|_, flows| flows.open > 0 || now < flows.last_end + QUARANTINE);
        let is_new_table = self.shared.reopen();
        for (&key, _) in self.own.iter().filter(|(_, flows)| flows.open > 0 || is_new_table) {
            self.shared.reserve(key, WHILE_OPEN);
        }
        let Some(place) = &self.place else { return };
        let left = |until: Instant| whole_seconds(until.saturating_duration_since(now));
        let header =
            Header { written: clock::now(), seconds_until_complete: left(self.complete_at) };
        let mut content = codec::encode(&header);
        let own = self.own.iter().map(|(&key, flows)| {
            (key, if flows.open > 0 { now } else { flows.last_end } + QUARANTINE)
        });
        for (key, until) in self.inherited.iter().map(|(&key, &until)| (key, until)).chain(own) {
            content.extend(codec::encode(&Entry { key, seconds_left: left(until) }));
        }
        match place.replace(&content) {
            Ok(file) => self.file = Some(file),
            Err(error) => self.discard(&error),
        }
    }

    /// A log that lacks an entry must not be found by the next run.
    fn discard(&mut self, error: &io::Error) {
        tracing::debug!(%error, "the UDP ports in use were not logged");
        self.file = None;
        if let Some(place) = &self.place {
            place.remove();
        }
    }
}

/// Containers that share their memory may each have another key, and the same path to `data`.
fn place_of(config: &Config) -> Option<MemoryFile> {
    let secret = files::read_key(&config.key).ok().map(|key| key.seed());
    let data = std::path::absolute(&config.data).ok()?;
    let name = Digest::of("tollgate/port-log/1", &(secret, data.as_os_str().as_encoded_bytes()));
    MemoryFile::named(name)
}

/// Rounded up.
fn whole_seconds(time: Duration) -> u8 {
    time.as_millis().div_ceil(1000).try_into().unwrap_or(u8::MAX)
}

fn key_of(Mapping { port, destination }: Mapping) -> Key {
    let add = |sum: u8, byte| sum.wrapping_mul(37).wrapping_add(byte);
    let [low, high] = port.to_le_bytes();
    [low, high, destination.to_string().bytes().fold(0, add) % CHECKSUMS]
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// The configuration of a relay whose first run has just begun, and that run's log.
    fn first_run(folder: &tempfile::TempDir) -> (Config, PortLog) {
        let config = Config { data: folder.path().into(), ..Config::default() };
        let mut log = PortLog::load(&config);
        log.handle_first_run();
        (config, log)
    }

    #[tokio::test(start_paused = true)]
    async fn a_run_inherits_open_and_recent_mappings_and_no_old_one() {
        let folder = tempfile::tempdir().unwrap();
        let destination = ([192, 0, 2, 1], 53).into();
        let [long, old, recent] = [1, 2, 3].map(|port| Mapping { port, destination });
        let (config, mut log) = first_run(&folder);
        log.handle_open(long);
        for mapping in [old, recent] {
            advance(QUARANTINE).await;
            log.rewrite();
            log.handle_open(mapping);
            log.handle_close(mapping);
        }
        let next = PortLog::load(&config);
        assert!(next.is_complete());
        assert_eq!(
            [long, old, recent].map(|mapping| next.is_inherited(mapping)),
            [true, false, true]
        );
        advance(QUARANTINE).await;
        assert!(!next.is_inherited(long));
    }

    #[tokio::test(start_paused = true)]
    async fn a_restart_does_not_end_the_wait_of_a_run_that_had_no_log() {
        let folder = tempfile::tempdir().unwrap();
        let config = Config { data: folder.path().into(), ..Config::default() };
        let mut log = PortLog::load(&config);
        advance(Duration::from_secs(100)).await;
        log.rewrite();
        let next = PortLog::load(&config);
        advance(Duration::from_secs(19)).await;
        assert!(!next.is_complete());
        advance(Duration::from_secs(1)).await;
        assert!(next.is_complete());
    }

    #[tokio::test(start_paused = true)]
    async fn a_log_is_not_trusted_if_another_run_may_have_served_since() {
        let folder = tempfile::tempdir().unwrap();
        let (config, _log) = first_run(&folder);
        let written = Timestamp(clock::now().0 - 120_000);
        let old = codec::encode(&Header { written, seconds_until_complete: 0 });
        place_of(&config).unwrap().replace(&old).unwrap();
        assert!(!PortLog::load(&config).is_complete(), "a standby machine has had 2 minutes");
    }
}
