//! What an operator decides.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollgate_node::config::anchor;
use tollgate_node::files::FileError;
use tollgate_protocol::Rate;

use crate::{ExitConfig, Hours};

/// A relay's configuration, `relay.toml`. Only `claim_mbps` has no useful default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The relay's key, which is also the account that it is paid into.
    pub key: PathBuf,
    /// Where it keeps everything else.
    pub data: PathBuf,
    /// Where clients connect.
    pub listen: SocketAddr,
    /// Where the page, the metrics and the JSON are served, if anywhere.
    pub api: Option<SocketAddr>,
    /// The address to connect from, if this machine has several.
    pub source: Option<IpAddr>,
    /// Where clients reach `listen` from outside, if the operator forwards a port by hand.
    pub public_address: Option<SocketAddr>,
    /// Whether to ask the router to forward the port, with UPnP, PCP or NAT-PMP.
    pub map_port: bool,
    /// The speed to register. No score can exceed it.
    pub claim_mbps: f64,
    /// The speed to hold all traffic to, if it is not the claim.
    pub limit_mbps: Option<f64>,
    /// The most to carry in a calendar month.
    pub monthly_quota_gb: Option<u64>,
    /// When to carry traffic, in local time, such as `"22:00-07:00"`.
    pub hours: Option<Hours>,
    /// The most paying connections at once.
    pub max_clients: usize,
    /// The processor time that one address may take on connections with no channel, in milliseconds
    /// a second. All addresses together get five times as much.
    pub guests_ms_per_s: u16,
    /// How long open streams may take to finish when the relay is stopped.
    pub drain_seconds: u64,
    /// A file to show strangers as the home page of an ordinary web server.
    pub decoy_page: Option<PathBuf>,
    /// Where it will connect.
    pub exit: ExitConfig,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network.toml".into(),
            key: "relay.key".into(),
            data: "data".into(),
            listen: ([0, 0, 0, 0], 8443).into(),
            api: None,
            source: None,
            public_address: None,
            map_port: true,
            claim_mbps: 0.0,
            limit_mbps: None,
            monthly_quota_gb: None,
            hours: None,
            max_clients: 4096,
            guests_ms_per_s: 200,
            drain_seconds: 10,
            decoy_page: None,
            exit: ExitConfig::default(),
        }
    }
}

impl Config {
    /// Reads a configuration. Its paths count from its own folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = tollgate_node::config::load(path)?;
        let Self { network, key, data, decoy_page, .. } = &mut config;
        anchor(path, [network, key, data].into_iter().chain(decoy_page));
        Ok(config)
    }

    /// The speed that it registers.
    pub fn claim(&self) -> Rate {
        rate(self.claim_mbps)
    }

    /// The speed that it holds itself to.
    pub fn limit(&self) -> Rate {
        rate(self.limit_mbps.unwrap_or(self.claim_mbps))
    }

    /// The first setting that makes no sense, if there is one.
    pub fn flaw(&self) -> Option<&'static str> {
        const SLOWEST: Rate = Rate(100_000);
        let rules = [
            (
                self.claim() >= SLOWEST,
                "claim_mbps must be set to the link's upload speed, at least 0.1",
            ),
            (self.limit() >= SLOWEST, "limit_mbps must be at least 0.1"),
            (
                self.exit.published().is_none_or(|policy| policy.fits()),
                "[exit] lists too many ports and allowed hosts: about 100 hosts or 1,000 ports fit",
            ),
            (self.max_clients > 0, "max_clients must be at least 1"),
            (self.guests_ms_per_s > 0, "guests_ms_per_s must be at least 1"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map(|(_, rule)| rule)
    }
}

fn rate(mbps: f64) -> Rate {
    Rate((mbps * 1e6).round() as u64)
}
