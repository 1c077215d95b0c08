//! How an engine is set up, and why it might not start or go on.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{Endpoint, Network, SecretKey};

use crate::net::Interceptor;
use crate::{EngineState, Founding, Host};

/// All that an engine needs, wherever it runs.
#[derive(Clone)]
pub struct Config {
    /// The network that it serves.
    pub network: Network,
    /// What the network's key ceremony produced.
    pub founding: Founding,
    /// The validator's long-term key. It signs votes, and opens the validator's shares.
    pub identity: SecretKey,
    /// Where other validators were last known to be. [`Engine::locate`](crate::Engine::locate) adds more.
    pub endpoints: Vec<Endpoint>,
    /// The engine state in the application's snapshot, or `None` to deliver from the first block.
    pub resume: Option<EngineState>,
    /// Its pace.
    pub timing: Timing,
    /// Its clock and threads.
    pub host: Arc<dyn Host>,
    /// Stands between the engine and its connections, to shape or record traffic.
    pub interceptor: Option<Arc<dyn Interceptor>>,
}

/// The pace of the log. Validators need not agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// The least time between blocks. Each costs every validator a few syncs and a signature.
    #[serde(with = "humantime_serde")]
    pub busy_block: Duration,
    /// The time between empty blocks, which only move the log's clock.
    #[serde(with = "humantime_serde")]
    pub idle_block: Duration,
    /// How long to wait for a resting leader's block on a fast network. All timeouts of consensus scale with
    /// it, and grow by themselves with slow links and disks.
    #[serde(with = "humantime_serde")]
    pub leader_timeout: Duration,
}

impl Timing {
    /// The time between empty blocks while the application [can rest](crate::Application::can_rest). It
    /// leaves the other half of the leader's time for the block to arrive.
    pub fn resting_block(&self) -> Duration {
        self.idle_block.max(self.leader_timeout / 2)
    }
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            busy_block: Duration::from_millis(25),
            idle_block: Duration::from_millis(150),
            // An idle wait, two trips of 200 ms, and as much again for slow disks.
            leader_timeout: Duration::from_secs(1),
        }
    }
}

/// Why an engine did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum StartError {
    #[error("the founding file belongs to another network, or is from before its last restart")]
    WrongFounding,
    #[error("the snapshot belongs to another network")]
    WrongEngineState,
    #[error("busy_block must not exceed idle_block, which must be less than leader_timeout")]
    BadTiming,
    #[error("cannot listen for validators on {address}: {cause}")]
    Listen { address: std::net::SocketAddr, cause: std::io::Error },
    #[error("cannot use {path} for the log: {cause}")]
    Folder { path: std::path::PathBuf, cause: std::io::Error },
    #[error("the log on this disk cannot be read: {0}")]
    UnreadableLog(String),
    #[error("cannot start the engine's thread: {0}")]
    Thread(std::io::Error),
}

/// Why an engine stopped. After anything but a request, the process should end.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Stop {
    #[error("the engine was asked to stop")]
    Requested,
    #[error("the disk is full or failing, so the engine stopped: {0}")]
    Disk(String),
    #[error("the engine failed: {0}")]
    Failed(String),
}
