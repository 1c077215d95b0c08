//! The [`AddressGuard`], and the addresses that are an operator's own though they look public.
//!
//! Services on the relay's host, the router's administration page and devices on an IPv6 LAN all
//! rely on a firewall that a connection from the relay would bypass.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use tokio::sync::Mutex;
use tokio::time::Instant;
use tollgate_platform::files;
use tollgate_protocol::{IpPrefix, embedded_ipv4_or_same, is_public};
use tollgate_runtime::net;
use tollgate_transport::Denial;

use crate::small_files::SmallFiles;
use crate::{Config, ExitConfig, port};

const FILE: &str = "public-address";
const FORMAT: u32 = 1;

/// Records where validators see this relay: behind NAT, that is the router's public address. It is
/// kept on disk because a relay that restarts serves users before any validator has answered.
pub(crate) fn record_public_address(files: &SmallFiles, ip_prefix: IpPrefix) {
    files.save(FILE, FORMAT, &ip_prefix);
}

/// What [`record_public_address`] last wrote.
pub(crate) fn recorded_public_address(data: &Path) -> Option<IpPrefix> {
    files::load(&data.join(FILE), FORMAT).ok()?
}

/// The one check on every address that a peer can make a relay dial or send to: a destination, a next
/// hop, a rendezvous, a caller, or a port to call back.
#[derive(Debug)]
pub(crate) struct AddressGuard {
    rules: parking_lot::RwLock<Arc<ExitConfig>>,
    own_network: OwnNetworkCache,
}

impl AddressGuard {
    pub fn new(config: &Config) -> Self {
        Self {
            rules: Arc::new(config.exit.clone()).into(),
            own_network: OwnNetworkCache::new(&config.data),
        }
    }

    /// The rules in force.
    pub fn rules(&self) -> Arc<ExitConfig> {
        self.rules.read().clone()
    }

    pub fn set_rules(&self, rules: &ExitConfig) {
        *self.rules.write() = Arc::new(rules.clone());
    }

    /// Replaces the public address that was on disk at the start.
    pub fn set_public_address(&self, ip_prefix: IpPrefix) {
        *self.own_network.public_address.lock() = Some(ip_prefix);
    }

    /// It gives `Busy` while it cannot tell which addresses are the operator's.
    pub async fn check(&self, address: IpAddr) -> Result<(), Denial> {
        if !self.rules().may_contact(address) {
            return Err(Denial::Forbidden);
        }
        self.check_outside(address).await
    }

    /// The same check without `deny_hosts`: it refuses only private addresses and the operator's own.
    pub async fn check_outside(&self, address: IpAddr) -> Result<(), Denial> {
        let is_allowed = self.rules().allow_private
            || is_public(address)
                && !self.own_network.get().await.ok_or(Denial::Busy)?.contains(address);
        if is_allowed { Ok(()) } else { Err(Denial::Forbidden) }
    }

    /// Whether the machine's default route leaves from `source`, and on the link that leads to `peer`. That is not so
    /// of a second address, nor of a VPN that carries only one IP family. With no default route there is no other way.
    pub async fn is_usual_way_out(&self, source: IpAddr, peer: SocketAddr) -> bool {
        let Some(usual) = port::default_source(source) else { return true };
        let Some(own) = self.own_network.get().await else { return false };
        usual == source
            && net::local_ip_towards(peer).ok().is_none_or(|other| own.share_a_link(source, other))
    }
}

/// This host's addresses, its on-link prefixes, its gateways and its public address, at one moment.
#[derive(Debug)]
struct OwnNetwork {
    prefixes: Vec<IpNet>,
    /// The addresses of each link.
    links: Vec<Vec<IpAddr>>,
}

impl OwnNetwork {
    fn read(public_address: Option<IpPrefix>) -> Self {
        let mut prefixes = Vec::new();
        let mut links = Vec::new();
        for interface in netdev::get_interfaces() {
            links.push(interface.ip_addrs());
            prefixes.extend(interface.ip_addrs_with_prefix());
            if let Some(gateway) = interface.gateway {
                prefixes.extend(gateway.ipv4.into_iter().map(|ip| IpNet::from(IpAddr::from(ip))));
                prefixes.extend(gateway.ipv6.into_iter().map(|ip| IpNet::from(IpAddr::from(ip))));
            }
        }
        prefixes.extend(public_address.map(|ip_prefix| IpNet::from(ip_prefix.first_address())));
        Self { prefixes, links }
    }

    fn share_a_link(&self, one: IpAddr, other: IpAddr) -> bool {
        self.links.iter().any(|link| link.contains(&one) && link.contains(&other))
    }

    /// An IPv6 address stands for its whole /56: a home is often delegated that much, and an address
    /// from DHCPv6 comes as a /128 whatever the LAN's prefix is.
    pub fn contains(&self, address: IpAddr) -> bool {
        let address = embedded_ipv4_or_same(address);
        let ip_prefix = IpPrefix::of(address);
        self.prefixes
            .iter()
            .any(|own| own.contains(&address) || IpPrefix::of(own.addr()) == ip_prefix)
    }
}

/// Reads the [`OwnNetwork`] on demand, since addresses change while a relay runs.
#[derive(Debug)]
struct OwnNetworkCache {
    public_address: parking_lot::Mutex<Option<IpPrefix>>,
    last: Mutex<Option<(Instant, Arc<OwnNetwork>)>>,
}

impl OwnNetworkCache {
    const MAX_AGE: Duration = Duration::from_secs(1);

    pub fn new(data: &Path) -> Self {
        Self { public_address: recorded_public_address(data).into(), last: Mutex::default() }
    }

    /// `None` if the system lists no address at all, which means that it could not be asked.
    pub async fn get(&self) -> Option<Arc<OwnNetwork>> {
        let mut last = self.last.lock().await;
        if last.as_ref().is_none_or(|(read_at, _)| read_at.elapsed() > Self::MAX_AGE) {
            let public_address = *self.public_address.lock();
            let read = move || OwnNetwork::read(public_address);
            let own = tollgate_runtime::spawn_blocking(read).await.ok()?;
            *last = Some((Instant::now(), Arc::new(own)));
        }
        let (_, own) = last.as_ref()?;
        own.contains(std::net::Ipv4Addr::LOCALHOST.into()).then(|| own.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn contains(own: &OwnNetwork, address: &str) -> bool {
        own.contains(address.parse().unwrap())
    }

    #[test]
    fn neighbours_on_the_link_and_in_the_homes_ipv6_prefix_are_the_operators() {
        let prefixes =
            ["81.2.3.4/24", "2a02:8070:1:4500::17/128"].map(|text| text.parse().unwrap());
        let own = OwnNetwork { prefixes: prefixes.into(), links: Vec::new() };
        for near in ["81.2.3.1", "::ffff:81.2.3.4", "64:ff9b::81.2.3.4", "2a02:8070:1:45ff::1"] {
            assert!(contains(&own, near), "{near}");
        }
        for far in ["81.2.4.1", "2a02:8070:1:4600::1"] {
            assert!(!contains(&own, far), "{far}");
        }
    }

    #[tokio::test]
    async fn the_routers_public_address_is_known_after_a_restart() {
        let data = tempfile::tempdir().unwrap();
        let files = SmallFiles::new(data.path());
        record_public_address(&files, IpPrefix::of([81, 2, 3, 4].into()));
        tokio::spawn(files.keep_saved());
        while recorded_public_address(data.path()).is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let own = OwnNetworkCache::new(data.path()).get().await.unwrap();
        assert!(contains(&own, "81.2.3.4") && !contains(&own, "81.2.3.5"));
    }
}
