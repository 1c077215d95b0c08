//! What a [machine](super::machine) asks of the node that runs on it, and what it tells it.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::Timetable;
use crate::disk::Disk;
use crate::libc_shim::Condition;

/// A running node: a process, or for a user, a thread.
pub trait Node: Send + std::fmt::Debug {
    /// Stops it in its tracks, or lets it go on.
    fn freeze(&mut self, frozen: bool);
    /// Tells it of a change in its environment.
    fn update(&mut self, environment: &Environment);
    /// Asks it to finish.
    fn terminate(&mut self);
    /// Ends it at once, and waits until it is gone.
    fn kill(&mut self);
    /// What it last said, if it has ended.
    fn ended(&mut self) -> Option<String>;
    /// Its process, if it has one to itself.
    fn pid(&self) -> Option<u32>;
}

/// What the lab changes about a machine while its node runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Environment {
    /// Its clock and disk.
    pub condition: Condition,
    /// How far its host's real clock is behind the first host's.
    pub host_behind_ns: i64,
    /// When epoch 0 began, once that is known.
    pub timetable: Option<Timetable>,
    /// Which of its links it is on.
    pub line: u8,
    /// The adversary that it has become, where that depended on who was leading.
    pub turned: Option<usize>,
    /// The place of the event that made it, if it is a second copy of its member.
    pub twin: Option<usize>,
}

impl Environment {
    /// The node's data folder, on a machine whose disk is under `home`.
    pub fn data(&self, home: &Path) -> PathBuf {
        self.twin.map_or(Disk::data_under(home), |event| Disk::twin_under(home, event))
    }
}
