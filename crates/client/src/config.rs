//! What a client is told.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollgate_platform::home::Home;
use tollgate_protocol::{ByteCount, HostRule, Mirror, RelayId};
use tollgate_session::paths::Hops;
use tollgate_transport::{ReceiptObserver, Target};
use tollgate_uplink::Route;
use tollgate_wallet::{ChannelSize, Invitation};

use crate::detour::UpstreamProxy;
use crate::proxy::password::ProxyPassword;
use crate::proxy::ports::KeptPorts;
use crate::relays::FailureReason;

/// A client's configuration file. It needs `network`, `invite`, or a data folder that has had one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The wallet's key. It is made if it is missing.
    pub key: PathBuf,
    /// Notes, channels and known relays. The money can be recovered without it.
    pub data: PathBuf,
    /// The network file, for a client that can reach validators.
    pub network: Option<PathBuf>,
    /// The way in for a client that can reach only relays.
    pub invite: Option<Invitation>,
    /// Where to ask for new relays when none answers, besides the network's own mirrors.
    pub mirrors: Vec<Mirror>,
    /// Another tool's proxy, for the same. It carries no other traffic.
    pub upstream_proxy: Option<UpstreamProxy>,
    /// Where the SOCKS5 proxy listens. Whoever can use it spends this wallet's credit.
    pub socks: Option<SocketAddr>,
    /// Where the HTTP proxy listens, likewise.
    pub http: Option<SocketAddr>,
    /// What both proxies ask of every application, if anything.
    pub proxy_password: Option<ProxyPassword>,
    /// Where the `tollgate` program serves the page, metrics and JSON. The library serves none.
    pub api: Option<SocketAddr>,
    /// Whether the `tollgate` program sends all of this machine's traffic through the client.
    // Off by default, since it needs root and every byte is paid for. Turn it on for programs that take no
    // proxy, and for calls. See journal/whole-device.md.
    pub tun: bool,
    /// The domains and ranges that the proxies and the TUN reach directly.
    pub bypass: Vec<HostRule>,
    /// Files of more of those, which the `tollgate` program reads when it starts.
    pub bypass_files: Vec<PathBuf>,
    /// With `tun`, who is asked through an exit for DNS records other than addresses.
    pub resolver: IpAddr,
    /// The address to connect from, on a machine that has several.
    pub source: Option<IpAddr>,
    /// How many paths a busy client spreads its connections over. With one, a second stands by.
    pub relays_at_once: usize,
    /// How many relays a path goes through.
    pub hops: Hops,
    /// Whether a wallet that was restored from its phrase, or copied, may use two hops without its old device's record of dials.
    // Off by default, since its exit may then have seen the user's address. Turn it on if that record is gone for good.
    // It has no gain to measure. See journal/bugs/bug-p8-forgotten-dials.md.
    pub accept_lost_dials: bool,
    /// Whether to use UDP beside TCP, with relays at which it passes for HTTP/3.
    pub udp: bool,
    /// Whether to go back to relays that still hold a channel, which saves its opening fee.
    pub keep_relays: bool,
    /// Whether the proxies report success before the relay has, which saves a round trip on every
    /// connection. A destination that fails then shows as a reset, not as an error code.
    pub optimistic: bool,
    /// What to prepay at a new relay. It is rounded up to a standard size, and held to an eighth of
    /// the wallet.
    pub first_channel_bytes: ByteCount,
    /// Carries the proxies' listeners across a restart of the network. It is no setting.
    #[serde(skip)]
    pub kept_ports: KeptPorts,
    /// Where `hops` comes from. It is no setting.
    #[serde(skip)]
    pub hops_source: HopsSource,
}

/// Decides whether a client keeps the two hops of its last run.
#[derive(Clone, Copy, Debug, Default)]
pub enum HopsSource {
    /// The program that embeds the client says so at each start.
    #[default]
    Caller,
    /// The user's settings. If she has chosen two hops since she last changed them, those stay.
    Settings,
    /// The user's choice at this start, over what her settings say.
    ChosenOver(Hops),
}

impl Default for Config {
    fn default() -> Self {
        Self {
            key: "wallet.key".into(),
            data: "data".into(),
            network: None,
            invite: None,
            mirrors: Vec::new(),
            upstream_proxy: None,
            socks: None,
            http: None,
            proxy_password: None,
            api: None,
            tun: false,
            bypass: Vec::new(),
            bypass_files: Vec::new(),
            resolver: [9, 9, 9, 9].into(),
            source: None,
            relays_at_once: 3,
            accept_lost_dials: false,
            hops: Hops::Auto,
            udp: true,
            keep_relays: true,
            optimistic: true,
            first_channel_bytes: ChannelSize::FIRST.value().buys(),
            kept_ports: KeptPorts::default(),
            hops_source: HopsSource::default(),
        }
    }
}

impl Config {
    /// Where the files that go with its key are.
    pub fn home(&self) -> Home {
        Home::of(&self.key, Some(&self.data))
    }

    /// The same, with its relative paths taken to be in this folder.
    pub fn within(self, folder: &Path) -> Self {
        Self {
            key: folder.join(&self.key),
            data: folder.join(&self.data),
            network: self.network.as_ref().map(|network| folder.join(network)),
            bypass_files: self.bypass_files.iter().map(|file| folder.join(file)).collect(),
            ..self
        }
    }
}

/// Ways for a program that embeds a client to watch and steer it. Each must be quick.
#[derive(Clone, Default)]
pub struct Hooks {
    /// Multiplies a relay's weight in the choice. Zero rules it out.
    pub weight: Option<Arc<dyn Fn(RelayId) -> f64 + Send + Sync>>,
    /// Told of each total before its receipt leaves.
    pub signed: Option<ReceiptObserver>,
    /// Told when a relay fails or is left, and why.
    pub left: Option<FailureHook>,
    /// Told of each connection that reaches its destination, with its relays.
    pub connected: Option<ConnectionHook>,
    /// Wraps each way to the ledger.
    pub route: Option<RouteHook>,
}

/// See [`Hooks::connected`].
pub type ConnectionHook = Arc<dyn Fn(&Target, &[RelayId]) + Send + Sync>;
/// See [`Hooks::left`].
pub type FailureHook = Arc<dyn Fn(RelayId, &FailureReason) + Send + Sync>;
/// See [`Hooks::route`].
pub type RouteHook = Arc<dyn Fn(Arc<dyn Route>) -> Arc<dyn Route> + Send + Sync>;
