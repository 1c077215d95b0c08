//! Which addresses a prober dials on another's word. A private one would be on the prober's own network.

use std::net::IpAddr;

use tollgate_protocol::{embedded_ipv4_or_same, is_public};

/// Whether an address that somebody has `named` may be dialled in the probe of a relay. Validators have seen that `relay`
/// at its address, so a private one shows a private network.
pub fn may_dial(named: IpAddr, relay: IpAddr) -> bool {
    reach(named) >= reach(relay)
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    /// This machine, or its own link.
    Local,
    Private,
    Public,
}

fn reach(address: IpAddr) -> Reach {
    let address = embedded_ipv4_or_same(address);
    let is_link_local = match address {
        IpAddr::V4(address) => address.is_link_local(),
        IpAddr::V6(address) => address.is_unicast_link_local(),
    };
    if is_public(address) {
        Reach::Public
    } else if address.is_loopback() || address.is_unspecified() || is_link_local {
        Reach::Local
    } else {
        Reach::Private
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_can_name_an_address_that_is_more_private_than_the_relays() {
        let may =
            |named: &str, relay: &str| may_dial(named.parse().unwrap(), relay.parse().unwrap());
        for local in ["127.0.0.1", "0.0.0.0", "::1", "::ffff:127.0.0.1", "169.254.0.9", "fe80::1"] {
            assert!(!may(local, "11.0.0.1") && !may(local, "10.0.0.1"), "{local}");
            assert!(may(local, "127.0.0.2"), "{local}");
        }
        assert!(!may("10.0.0.2", "11.0.0.1") && may("10.0.0.2", "10.0.0.1"));
        assert!(may("12.0.0.1", "11.0.0.1") && may("12.0.0.1", "10.0.0.1"));
    }
}
