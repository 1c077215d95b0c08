//! What the machine says of the network that it is on. That changes, so ask at each use.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::sync::LazyLock;

use if_addrs::IfAddr;
use ipnet::IpNet;
use resolv_conf::ScopedIp;

use crate::dns::{DNS_PORT, is_made_up};

/// Private, link-local, multicast and broadcast addresses, which no exit could reach.
const PRIVATE_RANGES: &str = "10.0.0.0/8 100.64.0.0/10 169.254.0.0/16 172.16.0.0/12 192.168.0.0/16 224.0.0.0/3 \
    fc00::/7 fe80::/10 ff00::/8";
static PRIVATE: LazyLock<Vec<IpNet>> =
    LazyLock::new(|| PRIVATE_RANGES.split(' ').filter_map(|range| range.parse().ok()).collect());
/// The last two name the network's resolvers where the first has only a stub.
const RESOLVER_FILES: [&str; 3] = [
    "/etc/resolv.conf",
    "/run/systemd/resolve/resolv.conf",
    "/run/NetworkManager/no-stub-resolv.conf",
];

/// How the machine looks names up.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Lookups {
    /// Without those on the machine itself, whose own queries would come back to the interface.
    pub resolvers: Vec<SocketAddr>,
    pub search: Vec<String>,
    /// A name with fewer dots is tried under the search domains first.
    ndots: usize,
    /// Whether a file has a search list, even an empty one.
    has_list: bool,
}

impl Lookups {
    pub fn read() -> Self {
        let mut lookups = Self::default();
        for text in RESOLVER_FILES.iter().flat_map(std::fs::read) {
            lookups.add(&text);
        }
        for own in if_addrs::get_if_addrs().into_iter().flatten() {
            lookups.resolvers.retain(|resolver| resolver.ip() != own.ip());
        }
        lookups
    }

    /// Whether a site's name is tried under a search domain before it is tried alone. Such a query cannot be told from
    /// one for a local name, so no answer to it is safe.
    pub fn searches_first(&self) -> bool {
        // With no list, the C library searches the domain of the machine's own name.
        let has_domain = || {
            std::fs::read_to_string("/proc/sys/kernel/hostname")
                .is_ok_and(|name| name.contains('.'))
        };
        self.ndots > 1 && (!self.search.is_empty() || !self.has_list && has_domain())
    }

    fn add(&mut self, text: &[u8]) {
        let (file, _unknown_lines) = resolv_conf::Config::parse_with_errors(text);
        self.ndots = self.ndots.max(file.ndots as usize);
        self.has_list |= file.get_last_search_or_domain().next().is_some();
        let domains = file.get_last_search_or_domain();
        self.search.extend(domains.map(|domain| domain.trim_matches('.').to_ascii_lowercase()));
        self.search.retain(|domain| !domain.is_empty());
        for resolver in &file.nameservers {
            let address = resolver_address(resolver);
            let ip = address.ip();
            if !(ip.is_loopback()
                || ip.is_unspecified()
                || is_made_up(ip)
                || self.resolvers.contains(&address))
            {
                self.resolvers.push(address);
            }
        }
    }
}

/// Whether it is in a range that no site has. An exit that was given such an address could pose as the user's router.
pub(crate) fn is_private(address: IpAddr) -> bool {
    PRIVATE.iter().any(|range| range.contains(&address.to_canonical()))
}

/// The private ranges, and the subnets that the machine has an address in.
pub(crate) fn local_ranges() -> Vec<IpNet> {
    let subnets = if_addrs::get_if_addrs().into_iter().flatten().filter_map(|interface| {
        // The network chooses the prefix. A shorter one is no single link, and could cover the internet.
        let (length, shortest) = match &interface.addr {
            IfAddr::V4(own) => (own.prefixlen, 20),
            IfAddr::V6(own) => (own.prefixlen, 64),
        };
        let is_link = length >= shortest && !interface.is_loopback() && !is_made_up(interface.ip());
        IpNet::new(interface.ip(), length).ok().filter(|_| is_link)
    });
    PRIVATE.iter().copied().chain(subnets.map(|subnet| subnet.trunc())).collect()
}

/// A name's addresses in hosts(5).
pub(crate) fn listed_addresses(name: &str) -> Vec<IpAddr> {
    let hosts = std::fs::read("/etc/hosts").unwrap_or_default();
    let address = |line: &str| {
        let mut words = line.split('#').next()?.split_whitespace();
        let address = words.next()?.parse().ok()?;
        words.any(|word| word.eq_ignore_ascii_case(name)).then_some(address)
    };
    String::from_utf8_lossy(&hosts).lines().filter_map(address).collect()
}

/// Where a resolver takes queries.
pub(crate) fn resolver_address(resolver: &ScopedIp) -> SocketAddr {
    match resolver {
        ScopedIp::V4(address) => SocketAddr::from((*address, DNS_PORT)),
        ScopedIp::V6(address, link) => {
            let link = link.as_deref().and_then(link_number).unwrap_or(0);
            SocketAddrV6::new(*address, DNS_PORT, 0, link).into()
        }
    }
}

fn link_number(link: &str) -> Option<u32> {
    let named = || {
        if_addrs::get_if_addrs().ok()?.into_iter().find(|interface| interface.name == link)?.index
    };
    link.parse().ok().or_else(named)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_local_resolver_keeps_its_link_and_a_stub_is_left_out() {
        let mut lookups = Lookups::default();
        lookups.add(b"nameserver 127.0.0.53\noptions novel\nsearch Fritz.Box. .\n");
        lookups
            .add(b"nameserver 198.18.0.2\nnameserver\tfe80::1%7 # router\nnameserver 10.0.0.1\n");
        let resolvers = ["[fe80::1%7]:53", "10.0.0.1:53"].map(|it| it.parse().unwrap()).into();
        let search = vec!["fritz.box".into()];
        assert_eq!(lookups, Lookups { resolvers, search, ndots: 1, has_list: true });
    }

    #[test]
    fn a_search_comes_first_only_with_several_dots_and_a_domain() {
        for (file, is_first) in [
            ("search lan\noptions ndots:2", true),
            ("options ndots:5\ndomain fritz.box", true),
            ("search lan", false),
            ("search .\noptions ndots:5", false),
        ] {
            let mut lookups = Lookups::default();
            lookups.add(file.as_bytes());
            assert_eq!(lookups.searches_first(), is_first, "{file}");
        }
    }
}
