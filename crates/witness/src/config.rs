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
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network.toml".into(),
            key: "witness.key".into(),
            data: "data".into(),
            api: None,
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
