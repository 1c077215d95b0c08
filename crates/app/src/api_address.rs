//! Where a running node serves its API. A flag, or a port of 0, makes that differ from its configuration.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tollgate_platform::files;

const EXTENSION: &str = "api";

/// Records a node's address for commands, beside its key or else in its data folder.
pub fn record(key: &Path, data: &Path, address: Option<SocketAddr>) {
    let Some(address) = address else { return };
    if recorded(key, data).first() == Some(&address) {
        return;
    }
    let write = |path: &Path| files::write(path, format!("{address}\n").as_bytes());
    let [beside_key, in_data] = paths(key, data);
    if let Err(error) = write(&beside_key).or_else(|_| write(&in_data)) {
        tracing::debug!(
            "commands will look for this node only where its configuration says: {error}"
        );
    }
}

/// Where to look for a node, likeliest first. A record outlives its node, so whoever answers must be checked.
pub fn candidates(key: &Path, data: &Path, configured: Option<SocketAddr>) -> Vec<SocketAddr> {
    let mut addresses = recorded(key, data);
    addresses.extend(configured.filter(|address| !addresses.contains(address)));
    addresses
}

fn recorded(key: &Path, data: &Path) -> Vec<SocketAddr> {
    let read = |path| std::fs::read_to_string(path).ok()?.trim().parse().ok();
    paths(key, data).into_iter().filter_map(read).collect()
}

fn paths(key: &Path, data: &Path) -> [PathBuf; 2] {
    [key.with_added_extension(EXTENSION), data.join(EXTENSION)]
}
