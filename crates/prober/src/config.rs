//! What an operator decides.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollgate_config::anchor;
use tollgate_platform::files::FileError;
use tollgate_protocol::{Amount, Rate};
use tollgate_wallet::Invitation;

use crate::StartError;

/// A prober's configuration, `prober.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The prober's key, which is also the account that pays for its channels.
    pub key: PathBuf,
    /// Where it keeps its wallet.
    pub data: PathBuf,
    /// Where the page, the metrics and the JSON are served, if anywhere.
    pub api: Option<SocketAddr>,
    /// The address to reach validators and other measurers from, if this machine has several.
    pub source: Option<IpAddr>,
    /// What to bond, if more than the network's least. It is the prober's weight in draws.
    pub stake: Option<Amount>,
    /// Where this process serves as an origin, if it does.
    pub listen: Option<SocketAddr>,
    /// This process as a measurer. With no link it only directs the others.
    pub measurer: MeasurerConfig,
    /// An invitation to relays through which to make every probe, so that none shows the prober's
    /// addresses. They must be as fast as its link and trusted not to slow it: its owner's, say.
    // Off by default, since it needs fast relays that the operator trusts, and pays them. Its own
    // gain was not measured; hiding the source address alone left a relay that favours probes its
    // gain (3.06 and 3.02, against 3.04 and 3.05). Set it if you run such relays. See
    // journal/attackers.md.
    pub first_hops: Option<Invitation>,
    /// The prober's other measurers.
    pub hosts: Vec<RemoteMeasurer>,
    /// This process has seen the prober's owner unstake it, so it does not bond again.
    #[serde(skip)]
    pub has_left: bool,
}

/// How one machine measures.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MeasurerConfig {
    /// What it can really download. Too high a figure lowers honest relays' scores.
    #[serde(deserialize_with = "speed")]
    pub link_mbps: f64,
    /// Addresses to probe relays from, each in turn. A relay can learn one that it sees twice.
    // Off by default, since few machines have addresses in several IP prefixes. It hides where
    // probes come from, though by itself that left a relay that favours probes its gain (3.06 and
    // 3.02, against 3.04 and 3.05). Set it if you have such addresses. See journal/attackers.md.
    pub sources: Vec<IpAddr>,
    /// The prober's hosts to fetch from, as relays reach them. By default, `listen`.
    pub origins: Vec<SocketAddr>,
    /// Large files on fast HTTPS sites, to fetch through exits instead. A relay can learn a prober's
    /// hosts, but users visit these sites too.
    // Off by default, since every relay would know a list that we shipped, and the sites have not
    // agreed. With it, a probe's destination named it no better than chance (AUC about 0.5, against
    // 1.000), though its shape still does. Set it wherever you have such files. See
    // journal/lab-fairness.md.
    pub files: Vec<String>,
}

/// Another machine of the same prober.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteMeasurer {
    /// Where it listens.
    pub address: SocketAddr,
    /// What it can really download.
    #[serde(deserialize_with = "speed")]
    pub link_mbps: f64,
}

/// The configuration of such a machine. It needs neither the prober's key nor the validators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    /// The network file.
    pub network: PathBuf,
    /// The key that a prober's hosts share.
    pub key: PathBuf,
    /// Where it takes commands, and serves as an origin.
    pub listen: SocketAddr,
    /// As in [`MeasurerConfig`].
    #[serde(default)]
    pub sources: Vec<IpAddr>,
    /// As in [`MeasurerConfig`].
    #[serde(default)]
    pub origins: Vec<SocketAddr>,
    /// As in [`MeasurerConfig`].
    #[serde(default)]
    pub files: Vec<String>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network.toml".into(),
            key: "prober.key".into(),
            data: "data".into(),
            api: None,
            source: None,
            stake: None,
            listen: None,
            measurer: MeasurerConfig::default(),
            first_hops: None,
            hosts: Vec::new(),
            has_left: false,
        }
    }
}

impl Config {
    /// Reads a file, whose paths are relative to itself.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = tollgate_config::load(path)?;
        anchor(path, [&mut config.network, &mut config.key, &mut config.data]);
        Ok(config)
    }
}

/// Refuses an origin that can only be listened on, such as `0.0.0.0:8444`.
pub fn check_origin(origin: SocketAddr) -> Result<(), StartError> {
    let address = origin.ip().to_canonical();
    let is_group = address.is_multicast() || address == Ipv4Addr::BROADCAST;
    if address.is_unspecified() || is_group || origin.port() == 0 {
        return Err(StartError::BadOrigin(origin));
    }
    Ok(())
}

impl HostConfig {
    /// Reads a file, whose paths are relative to itself.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = tollgate_config::load(path)?;
        anchor(path, [&mut config.network, &mut config.key]);
        Ok(config)
    }
}

/// Nonsense, such as a negative figure, is no link at all.
pub(crate) fn rate(mbps: f64) -> Rate {
    Rate((mbps * 1e6) as u64)
}

/// Refuses a figure that would silently leave its machine unused, or without a limit.
fn speed<'de, D: serde::Deserializer<'de>>(setting: D) -> Result<f64, D::Error> {
    let mbps = f64::deserialize(setting)?;
    if !mbps.is_finite() || mbps < 0.0 {
        return Err(serde::de::Error::custom("link_mbps is the link's download speed, like 300"));
    }
    Ok(mbps)
}

#[cfg(test)]
mod tests {
    use serde::de::value::{Error, F64Deserializer};

    use super::*;

    #[test]
    fn a_speed_that_is_nonsense_is_refused() {
        let read = |mbps| speed(F64Deserializer::<Error>::new(mbps)).ok();
        assert_eq!([0.0, 300.0].map(read), [Some(0.0), Some(300.0)]);
        assert_eq!([-300.0, f64::INFINITY, f64::NAN].map(read), [None; 3]);
    }
}
