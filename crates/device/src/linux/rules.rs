//! The routes and the filter that send a Linux machine's traffic into the interface, as text for `ip` and `nft`.
//!
//! No route that the machine has is changed. Policy rules send sockets that have no address yet to tables of our
//! own, and they then take the interface's address. Any other socket could leave by its own route, so the filter
//! refuses it. That does not depend on which network the machine is on.

use std::fmt::Write;
use std::net::Ipv6Addr;

use ipnet::IpNet;

use crate::names::OWN_ADDRESS;

pub(super) const NAME: &str = "tollgate0";
/// On the client's own sockets. It is "toll" in ASCII.
pub(super) const MARK: u32 = 0x746f_6c6c;
const OWN_IPV6: Ipv6Addr = Ipv6Addr::new(0xfd74, 0x6f6c, 0x6c67, 0, 0, 0, 0, 1);
/// The table that sends everything into the interface.
const ALL: u32 = MARK;
/// The same, but for what is reached directly.
const MOST: u32 = MARK + 1;
const FIRST_RULE: u32 = 9100;
const LAST_RULE: u32 = FIRST_RULE + 9;
/// Private, link-local, multicast and broadcast addresses, which no exit could reach.
const LOCAL: &str = "10.0.0.0/8 100.64.0.0/10 169.254.0.0/16 172.16.0.0/12 192.168.0.0/16 224.0.0.0/3 \
    fc00::/7 fe80::/10 ff00::/8";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Family {
    V4,
    V6,
}

/// The ranges that are reached directly.
pub(super) struct Ranges(Vec<IpNet>);

impl Ranges {
    pub fn new(bypassed: impl Iterator<Item = IpNet>) -> Self {
        let local = LOCAL.split(' ').filter_map(|range| range.parse().ok());
        Self(IpNet::aggregate(&local.chain(bypassed).collect()))
    }

    fn of(&self, family: Family) -> impl Iterator<Item = &IpNet> {
        self.0.iter().filter(move |range| range.addr().is_ipv4() == (family == Family::V4))
    }

    /// For `ip -batch`.
    pub fn routes(&self, family: Family) -> String {
        let own = if family == Family::V4 { OWN_ADDRESS.to_string() } else { OWN_IPV6.to_string() };
        let mut text = format!("address add {own} dev {NAME}\n");
        // With the scope of a link, a new network's gateway would be taken to be behind this interface.
        for table in [ALL, MOST] {
            let _ = writeln!(text, "route replace default dev {NAME} scope global table {table}");
        }
        for range in self.of(family) {
            let _ = writeln!(text, "route replace throw {range} table {MOST}");
        }
        let mut rules = vec![format!("from {own} lookup {ALL}")];
        let unbound = match family {
            Family::V4 => {
                // The client's own lookups get stand-ins too.
                rules.push(format!("to 198.18.0.0/15 lookup {ALL}"));
                "from 0.0.0.0/32 iif lo"
            }
            // An IPv6 rule cannot ask for a socket with no address, so all the others skip ahead.
            Family::V6 => {
                rules.extend(
                    ["::/1", "8000::/1"].map(|half| format!("from {half} goto {LAST_RULE}")),
                );
                "iif lo"
            }
        };
        rules.push(format!("fwmark {MARK} goto {LAST_RULE}"));
        rules.push(format!("{unbound} dport 53 lookup {ALL}"));
        rules.push(format!("{unbound} lookup {MOST}"));
        let _ = writeln!(text, "rule add priority {LAST_RULE} nop");
        for (priority, rule) in (FIRST_RULE..).zip(rules) {
            let _ = writeln!(text, "rule add priority {priority} {rule}");
        }
        text
    }

    /// For `nft -f`. Servers on `listening` ports may answer whoever calls, so that a remote login survives.
    pub fn filter(&self, listening: &[u16]) -> String {
        let list = |family| Vec::from_iter(self.of(family).map(IpNet::to_string)).join(", ");
        let ipv4 = list(Family::V4);
        let ipv6 = list(Family::V6);
        let servers =
            String::from_iter(listening.iter().map(|port| format!("tcp sport {port} accept\n")));
        format!(
            "table inet tollgate {{ chain output {{
                type filter hook output priority filter
                oifname {{ lo, {NAME} }} accept
                meta mark {MARK} accept
                meta l4proto {{ tcp, udp }} th dport 53 reject
                ip daddr {{ {ipv4} }} accept
                ip6 daddr {{ {ipv6} }} accept
                {servers}
                icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert }} accept
                udp sport 68 udp dport 67 accept
                meta l4proto tcp reject with tcp reset
                reject
            }}\n}}\n"
        )
    }
}

/// A shell script that undoes all of those, or whichever are there.
pub(super) fn removal() -> String {
    format!(
        "nft delete table inet tollgate
        for family in -4 -6; do
            for priority in $(seq {FIRST_RULE} {LAST_RULE}); do ip $family rule del priority $priority; done
            ip $family route flush table {ALL}
            ip $family route flush table {MOST}
        done
        true"
    )
}
