//! A witness's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tollgate_platform::files::FileError;

use crate::archive::Retention;

/// A witness's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key that it cosigns with.
    pub key: PathBuf,
    /// The folder for its head. It must never be restored from a backup.
    pub data: PathBuf,
    /// Where to serve its page, status and metrics.
    pub api: Option<SocketAddr>,
    /// How many hours of the log it keeps, and at least 4 GB, as far as its disk has room. It also keeps all that
    /// validators' backups do not cover.
    pub copy_hours: u32,
    /// The most that it keeps, beyond the last 16 MiB.
    pub max_copy_bytes: Option<u64>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network.toml".into(),
            key: "witness.key".into(),
            data: "data".into(),
            api: None,
            copy_hours: 6,
            max_copy_bytes: None,
        }
    }
}

impl Config {
    /// Reads a configuration file, whose paths are relative to its own folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = tollgate_config::load(path)?;
        tollgate_config::anchor(path, [&mut config.network, &mut config.key, &mut config.data]);
        Ok(config)
    }

    pub(crate) fn retention(&self) -> Retention {
        let time = Duration::from_secs(3600 * u64::from(self.copy_hours));
        Retention { time, max_bytes: self.max_copy_bytes.unwrap_or(u64::MAX) }
    }
}
