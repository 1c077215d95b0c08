//! Keeps a restarted exit off the UDP mappings of its earlier runs, whose quarantine was only in memory.
//!
//! Each run has a file of *marks*, named by the time of its first flow. A mark is a port, and 6 bits of a checksum of
//! its destination, which are too few to say what that was. It is written before the flow sends, and is not synced.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use tokio::time::Instant;
use tollgate_platform::{clock, files};

use super::quarantine::{Mapping, QUARANTINE};

const FOLDER: &str = "recent-ports";

type Mark = [u8; 3];

pub(super) struct PortLog {
    folder: PathBuf,
    started: Instant,
    /// Those of earlier runs, whose flows may have lasted until this one's start.
    inherited: HashSet<Mark>,
    /// The name of the newest earlier file.
    last_run: u64,
    own: HashMap<Mark, Flows>,
    /// This run's, and when it was last written whole.
    file: Option<(File, Instant)>,
}

struct Flows {
    open: usize,
    last_end: Instant,
}

impl PortLog {
    pub fn load(data: &Path) -> Self {
        let folder = data.join(FOLDER);
        let entries = std::fs::read_dir(&folder).into_iter().flatten().flatten();
        let runs: BTreeSet<u64> =
            entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
        let now = clock::now().0;
        let mut ended_by = now;
        let mut inherited = HashSet::new();
        for &run in runs.iter().rev() {
            let path = folder.join(run.to_string());
            if u128::from(now.abs_diff(ended_by)) < QUARANTINE.as_millis() {
                inherited.extend(std::fs::read(path).unwrap_or_default().as_chunks::<3>().0);
            } else {
                files::remove(&path).ok();
            }
            ended_by = run;
        }
        let last_run = runs.last().copied().unwrap_or(0);
        Self {
            folder,
            started: Instant::now(),
            inherited,
            last_run,
            own: HashMap::new(),
            file: None,
        }
    }

    /// Whether an earlier run's mappings may still be in quarantine.
    pub fn is_new_run(&self) -> bool {
        self.started.elapsed() < QUARANTINE
    }

    /// Whether an earlier run may have had this mapping in the last 2 minutes.
    pub fn is_inherited(&self, mapping: Mapping) -> bool {
        self.is_new_run() && self.inherited.contains(&mark_of(mapping))
    }

    pub fn handle_open(&mut self, mapping: Mapping) {
        let mark = mark_of(mapping);
        let is_new = !self.own.contains_key(&mark);
        self.own.entry(mark).or_insert(Flows { open: 0, last_end: Instant::now() }).open += 1;
        if is_new && let Err(error) = self.write(mark) {
            tracing::debug!(%error, "a UDP port was not logged");
        }
    }

    pub fn handle_close(&mut self, mapping: Mapping) {
        if let Some(flows) = self.own.get_mut(&mark_of(mapping)) {
            *flows = Flows { open: flows.open - 1, last_end: Instant::now() };
        }
    }

    fn write(&mut self, mark: Mark) -> io::Result<()> {
        let Some((file, rewritten)) = &mut self.file else {
            return self.create();
        };
        if rewritten.elapsed() < QUARANTINE / 4 {
            return file.write_all(&mark);
        }
        *rewritten = Instant::now();
        rewrite(file, &mut self.own)
    }

    fn create(&mut self) -> io::Result<()> {
        files::create_folder(&self.folder).map_err(io::Error::other)?;
        // The clock may have gone back.
        let name = clock::now().0.max(self.last_run.saturating_add(1)).to_string();
        let file = files::open(&self.folder.join(name), File::options().write(true).create(true))?;
        rewrite(&mut self.file.insert((file, Instant::now())).0, &mut self.own)
    }
}

/// Drops the marks whose quarantine is over.
fn rewrite(file: &mut File, marks: &mut HashMap<Mark, Flows>) -> io::Result<()> {
    marks.retain(|_, flows| flows.open > 0 || flows.last_end.elapsed() < QUARANTINE);
    let bytes = Vec::from_iter(marks.keys().flatten().copied());
    file.rewind()?;
    file.write_all(&bytes)?;
    file.set_len(bytes.len() as u64)
}

fn mark_of(Mapping { port, destination }: Mapping) -> Mark {
    let add = |sum: u8, byte| sum.wrapping_mul(37).wrapping_add(byte);
    let [low, high] = port.to_le_bytes();
    [low, high, destination.to_string().bytes().fold(0, add) % 64]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_run_inherits_open_and_recent_mappings_and_no_old_one() {
        let folder = tempfile::tempdir().unwrap();
        let destination = ([192, 0, 2, 1], 53).into();
        let [long, old, recent] = [1, 2, 3].map(|port| Mapping { port, destination });
        let mut log = PortLog::load(folder.path());
        log.handle_open(long);
        for mapping in [old, recent] {
            log.handle_open(mapping);
            log.handle_close(mapping);
            tokio::time::advance(QUARANTINE).await;
        }
        let next = PortLog::load(folder.path());
        assert_eq!(
            [long, old, recent].map(|mapping| next.is_inherited(mapping)),
            [true, false, true]
        );
        tokio::time::advance(QUARANTINE).await;
        assert!(!next.is_inherited(long));
    }
}
