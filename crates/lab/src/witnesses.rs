//! A run's witnesses. They are the real ones, in the processes that follow the run, and no event hits them.

use std::path::{Path, PathBuf};

use tollgate_protocol::{SecretKey, Witnesses};
use tollgate_uplink::Uplink;
use tollgate_witness::{Config, Witness};

/// Their keys, each with its place among all.
pub struct WitnessKeys(Vec<(usize, SecretKey)>);

impl WitnessKeys {
    /// They follow from the first validator's key, which every host can work out.
    pub fn new(first_validator: &SecretKey, count: usize) -> Self {
        let key = |place: u64| SecretKey::from_seed(first_validator.derive("lab/witness", &place));
        Self((0..count as u64).map(key).enumerate().collect())
    }

    /// What validators are to name in their configuration.
    pub fn appointment(&self) -> anyhow::Result<Option<Witnesses>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        Ok(Some(Vec::from_iter(self.0.iter().map(|(_, key)| key.id())).try_into()?))
    }

    /// Those at some places.
    pub fn only(mut self, is_kept: impl Fn(usize) -> bool) -> Self {
        self.0.retain(|&(place, _)| is_kept(place));
        self
    }

    /// The data folder of one that is started beside this network file.
    pub fn data(network: &Path, place: usize) -> PathBuf {
        network.with_file_name(format!("witness-{place}"))
    }

    /// Starts them on the caller's runtime, with their files beside this network file.
    pub fn start(
        &self,
        network: &Path,
        uplink: impl Fn(usize) -> Uplink,
    ) -> anyhow::Result<Vec<Witness>> {
        let start = |&(place, ref key): &(usize, SecretKey)| {
            let config = Config {
                network: network.into(),
                key: network.with_file_name(format!("witness-{place}.key")),
                data: Self::data(network, place),
                api: None,
                // No run restores from them, and five times Driftway would fill a host's disk.
                max_copy_bytes: Some(4_000_000_000),
                ..Default::default()
            };
            // An earlier run may have used the same folder.
            std::fs::remove_file(&config.key).ok();
            std::fs::remove_dir_all(&config.data).ok();
            tollgate_platform::files::write_key(&config.key, key)?;
            Ok(tollgate_witness::start_with(&config, uplink(place))?)
        };
        self.0.iter().map(start).collect()
    }
}
