//! A witness's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollgate_platform::files::FileError;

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
    /// How much of the log it keeps, beyond the last 16 MiB. Validators' backups from before that are of no use alone.
    pub max_copy_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network.toml".into(),
            key: "witness.key".into(),
            data: "data".into(),
            api: None,
            max_copy_bytes: 4_000_000_000,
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
}
