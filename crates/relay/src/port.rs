//! Chooses the port that a relay listens on. There is no fixed one for a censor to scan or block.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tollgate_protocol::{Contact, SecretKey, is_public};
use tollgate_runtime::net::{self, TcpListener};
use tollgate_web::ListenError;

use crate::config::{Config, split_port};

/// Below the ports that systems give to outgoing connections.
const RANDOM_PORTS: std::ops::Range<u16> = 10_000..32_768;
const ATTEMPTS: u8 = 8;

/// Listens where the configuration says. If that leaves the choice open, it takes the port that the
/// operator forwards, or else 443, or else a random one that stays the same from run to run.
pub(crate) fn listen(config: &Config, key: &SecretKey) -> Result<TcpListener, ListenError> {
    if !config.listen.ip().is_unspecified() || config.listen.port() != 0 {
        return tollgate_web::listen(config.listen);
    }
    let on = |port| tollgate_web::listen(SocketAddr::new(config.listen.ip(), port));
    if let Some((_, forwarded)) = config.public_address.as_deref().and_then(split_port) {
        return on(forwarded);
    }
    // Behind NAT a low port is a handicap, since most routers refuse to map one.
    if is_public(own_ip(config))
        && let Ok(listener) = on(Contact::HTTPS_PORT)
    {
        return Ok(listener);
    }
    for attempt in 1..ATTEMPTS {
        if let Ok(listener) = on(random_port(key, config.secret_generation, attempt)) {
            return Ok(listener);
        }
    }
    on(random_port(key, config.secret_generation, ATTEMPTS))
}

/// This machine's address towards the internet, as far as it can tell without asking anyone.
pub(crate) fn own_ip(config: &Config) -> IpAddr {
    // Finding the route sends nothing, so an address from RFC 5737 will do.
    let anywhere = SocketAddr::from(([192, 0, 2, 1], Contact::HTTPS_PORT));
    let stated = config.public_address.as_ref().and_then(|stated| stated.parse().ok());
    let stated = stated.map(|address: SocketAddr| address.ip());
    let bound = Some(config.listen.ip()).filter(|ip| !ip.is_unspecified());
    let routed = || net::local_ip_towards(anywhere).unwrap_or(Ipv4Addr::LOCALHOST.into());
    stated.or(bound).or(config.source).unwrap_or_else(routed)
}

fn random_port(key: &SecretKey, generation: u32, attempt: u8) -> u16 {
    let [a, b, c, d, ..] = key.derive("tollgate/port/1", &(generation, attempt));
    RANDOM_PORTS.start + (u32::from_le_bytes([a, b, c, d]) % RANDOM_PORTS.len() as u32) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn behind_nat_a_relay_keeps_a_random_port_and_takes_another_if_that_is_in_use() {
        let config = Config { source: Some([192, 168, 1, 2].into()), ..Config::default() };
        let key = SecretKey::generate();
        let port = |listener: &TcpListener| listener.local_addr().unwrap().port();
        let first = port(&listen(&config, &key).unwrap());
        let again = listen(&config, &key).unwrap();
        let beside = listen(&config, &key).unwrap();
        assert_eq!(port(&again), first);
        assert!(RANDOM_PORTS.contains(&first) && RANDOM_PORTS.contains(&port(&beside)));
    }
}
