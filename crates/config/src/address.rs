//! Addresses that an operator publishes, for other machines to dial.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use crate::split_port;

/// Why nobody could dial an address.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadAddress {
    #[error(
        "`{0}` has no port, or no valid host; write it like v1.example.org:7000 or [2001:db8::1]:7000"
    )]
    Malformed(String),
    #[error(
        "`{0}` is not an address that others can dial, though one such as 0.0.0.0 can be listened on; give the \
         machine's public name or address"
    )]
    NoOneMachine(String),
}

/// Checks that `host:port` names one machine.
pub fn check_dialable(address: &str) -> Result<(), BadAddress> {
    split_port(address).ok_or_else(|| BadAddress::Malformed(address.into()))?;
    if ip_of(address).is_some_and(|ip| !is_one_machine(ip)) {
        return Err(BadAddress::NoOneMachine(address.into()));
    }
    Ok(())
}

/// Whether an IP address is neither a wildcard nor a group's.
pub fn is_one_machine(ip: IpAddr) -> bool {
    let ip = ip.to_canonical();
    !ip.is_unspecified() && !ip.is_multicast() && ip != Ipv4Addr::BROADCAST
}

/// Whether `host:port` leads every machine to itself.
pub fn is_loopback(address: &str) -> bool {
    ip_of(address).is_some_and(|ip| ip.is_loopback())
        || split_port(address).is_some_and(|(host, _)| host.eq_ignore_ascii_case("localhost"))
}

fn ip_of(address: &str) -> Option<IpAddr> {
    Some(address.parse::<SocketAddr>().ok()?.ip().to_canonical())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_names_no_one_machine_is_refused_and_named() {
        for host in [
            "0.0.0.0",
            "[::]",
            "[::ffff:0.0.0.0]",
            "224.0.0.1",
            "[ff02::1]",
            "255.255.255.255",
            "*",
            "",
            "0",
        ] {
            let address = format!("{host}:7001");
            let refusal = check_dialable(&address).expect_err(&address).to_string();
            assert!(refusal.contains(&address), "{refusal}");
        }
        for address in ["v1.example.org:7001", "127.0.0.1:7001", "[2001:db8::1]:7001"] {
            check_dialable(address).unwrap();
        }
    }
}
