//! Chooses the address that a relay listens on. There is no fixed port for a censor to scan or block.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use tollgate_config::split_port;
use tollgate_protocol::{Contact, SecretKey, is_public};
use tollgate_runtime::net::{self, TcpListener};
use tollgate_transport::link::UdpPort;
use tollgate_web::ListenError;

use crate::Config;

/// Below the ports that systems give to outgoing connections.
const RANDOM_PORTS: std::ops::Range<u16> = 10_000..32_768;
const ATTEMPTS: usize = 8;
/// Finding a route sends nothing, so addresses for documentation will do (RFC 5737 and RFC 3849).
const ANYWHERE_V4: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const ANYWHERE_V6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1);

/// Listens where the configuration says. If that leaves the choice open, it takes the port that the
/// operator forwards, or else 443, or else a random one that stays the same from run to run.
/// Of those it takes the first that is free for UDP too, if there is one.
pub(crate) fn listen(
    config: &Config,
    key: &SecretKey,
) -> Result<(TcpListener, Option<Arc<UdpPort>>), ListenError> {
    let ip = listen_ip(config);
    let mut fallback = None;
    for port in candidates(config, key) {
        let listener = tollgate_web::listen(SocketAddr::new(ip, port));
        if let Ok(bound) = &listener {
            let udp = bound.local_addr().and_then(net::bind_udp_now);
            if !udp.as_ref().is_err_and(|error| error.kind() == ErrorKind::AddrInUse) {
                return Ok((listener?, udp.and_then(UdpPort::new).ok()));
            }
        }
        fallback = fallback.filter(Result::is_ok).or(Some(listener));
    }
    Ok((fallback.expect("there is always a candidate")?, None))
}

fn candidates(config: &Config, key: &SecretKey) -> Vec<u16> {
    if config.listen.port() != 0 {
        return vec![config.listen.port()];
    }
    if let Some((_, forwarded)) = config.public_address.as_deref().and_then(split_port) {
        return vec![forwarded];
    }
    // Nobody else can reach it there, so any port will do.
    if config.listen.ip().is_loopback() {
        return vec![0; ATTEMPTS];
    }
    // Behind NAT a low port is a handicap, since most routers refuse to map one.
    let https = is_public(own_ip(config)).then_some(Contact::HTTPS_PORT);
    https.into_iter().chain(random_ports(config, key)).collect()
}

/// With the choice left open, a relay takes IPv4, which all users have, unless it has only IPv6.
pub(crate) fn listen_ip(config: &Config) -> IpAddr {
    let has_only_ipv6 = || match stated_ip(config).or(config.source) {
        Some(chosen) => chosen.is_ipv6(),
        None => routed_ip(ANYWHERE_V4).is_none() && routed_ip(ANYWHERE_V6).is_some(),
    };
    let is_open = config.listen.ip().is_unspecified() && config.listen.port() == 0;
    if is_open && has_only_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { config.listen.ip() }
}

/// This machine's address towards the internet, as far as it can tell without asking anyone.
pub(crate) fn own_ip(config: &Config) -> IpAddr {
    stated_ip(config).unwrap_or_else(|| local_ip(config))
}

/// The address of the interface at which users arrive.
pub(crate) fn local_ip(config: &Config) -> IpAddr {
    let bound = Some(config.listen.ip()).filter(|ip| !ip.is_unspecified());
    let routed = || routed_ip(ANYWHERE_V4).or_else(|| routed_ip(ANYWHERE_V6));
    bound.or(config.source).or_else(routed).unwrap_or(Ipv4Addr::LOCALHOST.into())
}

/// The address in `public_address`, unless that is a name.
pub(crate) fn stated_ip(config: &Config) -> Option<IpAddr> {
    Some(config.public_address.as_ref()?.parse::<SocketAddr>().ok()?.ip())
}

/// Ports to try in turn, which are the same from run to run.
pub(crate) fn random_ports(config: &Config, key: &SecretKey) -> [u16; ATTEMPTS] {
    std::array::from_fn(|index| {
        let attempt = index as u8 + 1;
        let [a, b, c, d, ..] = key.derive("tollgate/port/1", &(config.secret_generation, attempt));
        RANDOM_PORTS.start + (u32::from_le_bytes([a, b, c, d]) % RANDOM_PORTS.len() as u32) as u16
    })
}

/// The address that this machine's default route leaves from, in the family of another address.
pub(crate) fn default_source(family: IpAddr) -> Option<IpAddr> {
    if family.is_ipv4() { routed_ip(ANYWHERE_V4) } else { routed_ip(ANYWHERE_V6) }
}

fn routed_ip(towards: impl Into<IpAddr>) -> Option<IpAddr> {
    net::local_ip_towards(SocketAddr::new(towards.into(), Contact::HTTPS_PORT)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn behind_nat_a_relay_keeps_a_random_port_and_takes_another_if_that_is_in_use() {
        let config = Config { source: Some([192, 168, 1, 2].into()), ..Config::default() };
        let key = SecretKey::generate();
        let port = |(listener, _): &(TcpListener, _)| listener.local_addr().unwrap().port();
        let first = port(&listen(&config, &key).unwrap());
        let again = listen(&config, &key).unwrap();
        let beside = listen(&config, &key).unwrap();
        assert_eq!(port(&again), first);
        assert!(RANDOM_PORTS.contains(&first) && RANDOM_PORTS.contains(&port(&beside)));
    }

    #[tokio::test]
    async fn a_port_that_is_taken_only_for_udp_is_passed_over() {
        let config = Config { source: Some([192, 168, 1, 2].into()), ..Config::default() };
        let key = SecretKey::generate();
        let (first, _held) = listen(&config, &key).unwrap();
        let taken = first.local_addr().unwrap();
        drop(first);
        let (second, udp) = listen(&config, &key).unwrap();
        assert!(udp.is_some() && second.local_addr().unwrap() != taken);
    }

    #[test]
    fn port_zero_means_the_same_on_one_address_as_on_all() {
        let key = SecretKey::generate();
        for rest in ["public_address = '203.0.113.1:8443'", "source = '192.168.1.2'"] {
            let ports = |ip| {
                candidates(&toml::from_str(&format!("listen = '{ip}:0'\n{rest}")).unwrap(), &key)
            };
            assert_eq!(ports("192.168.1.2"), ports("0.0.0.0"));
        }
    }

    #[test]
    fn a_relay_calls_validators_in_the_family_that_it_listens_in() {
        for settings in [
            "",
            "listen = '0.0.0.0:443'",
            "listen = '[2001:db8::1]:443'",
            "source = '203.0.113.1'",
            "source = '2001:db8::1'",
            "public_address = '203.0.113.1:443'",
            "public_address = '[2001:db8::1]:443'",
        ] {
            let config: Config = toml::from_str(settings).unwrap();
            let source = config.uplink_source().unwrap();
            assert_eq!(source.is_ipv4(), listen_ip(&config).is_ipv4(), "{settings}");
        }
    }
}
