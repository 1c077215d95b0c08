//! Keeps a restarted exit off the UDP ports of its earlier runs, whose quarantine was only in memory.
//!
//! Ports fall into 32 *classes*, by their remainder. For its first 2 minutes a run uses only *spare* classes that no
//! recent run has had, and after that only the other 24. A file says which spare classes were taken, and nothing of
//! any flow.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;
use tollgate_platform::{clock, files};
use tollgate_protocol::Timestamp;

use super::quarantine::QUARANTINE;

const CLASSES: usize = 32;
const SPARE_CLASSES: usize = 8;
/// The rest are left for the next run.
const MOST_TAKEN: usize = SPARE_CLASSES / 2;
/// RFC 6335. Linux has more.
const DYNAMIC_PORTS: usize = 1 << 14;
const FILE: &str = "udp-ports";
const FORMAT: u32 = 1;

/// The ports that new flows may have.
pub(super) struct PortRange {
    file: PathBuf,
    started: Instant,
    /// The wall clock is read only at the start, since it often jumps soon after a boot.
    started_at: Timestamp,
    spares: [Spare; SPARE_CLASSES],
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
enum Spare {
    #[default]
    Unused,
    /// A flow can last as long as its run, so a class is never given back sooner.
    Taken,
    /// The run that took it had ended by then.
    Left(Timestamp),
}

impl PortRange {
    pub fn load(folder: &Path) -> Self {
        let file = folder.join(FILE);
        let saved = files::load(&file, FORMAT).inspect_err(|error| tracing::warn!("{error}"));
        let spares: [Spare; SPARE_CLASSES] = saved.ok().flatten().unwrap_or_default();
        let started_at = clock::now();
        let left = Spare::Left(started_at);
        let spares = spares.map(|spare| if spare == Spare::Taken { left } else { spare });
        Self { file, started: Instant::now(), started_at, spares }
    }

    pub fn contains(&self, port: u16) -> bool {
        match self.spares.get(usize::from(port) % CLASSES) {
            Some(&spare) => self.is_starting() && spare == Spare::Taken,
            None => !self.is_starting(),
        }
    }

    /// How many ports it can grow to, on any system.
    pub fn full_size(&self) -> usize {
        let classes = if self.is_starting() { MOST_TAKEN } else { CLASSES - SPARE_CLASSES };
        DYNAMIC_PORTS / CLASSES * classes
    }

    /// Takes another spare class, if it can. That waits for the disk, at most 4 times in a run.
    pub fn grow(&mut self) -> bool {
        let taken = self.spares.iter().filter(|&&spare| spare == Spare::Taken).count();
        let Some(class) = self.free_class().filter(|_| self.is_starting() && taken < MOST_TAKEN)
        else {
            return false;
        };
        let mut spares = self.spares;
        spares[class] = Spare::Taken;
        let saved = files::save(&self.file, FORMAT, &spares);
        match &saved {
            Ok(()) => self.spares = spares,
            Err(error) => tracing::warn!("{error}, so a UDP flow is refused"),
        }
        saved.is_ok()
    }

    /// It is drawn, so that a run that has lost the file seldom takes its predecessor's.
    fn free_class(&self) -> Option<usize> {
        let now = u128::from(self.started_at.0) + self.started.elapsed().as_millis();
        let first = usize::from(tollgate_runtime::random::<u8>());
        let mut classes = (first..first + SPARE_CLASSES).map(|class| class % SPARE_CLASSES);
        classes.find(|&class| match self.spares[class] {
            Spare::Unused => true,
            Spare::Taken => false,
            Spare::Left(at) => now.abs_diff(at.0.into()) >= QUARANTINE.as_millis(),
        })
    }

    fn is_starting(&self) -> bool {
        self.started.elapsed() < QUARANTINE
    }
}
