//! The routes and the filter that send a Linux machine's traffic into the interface, as text for `ip` and `nft`.
//!
//! No route that the machine has is changed. Policy rules send sockets that have no address yet to tables of our
//! own, and they then take the interface's address. Any other socket could leave by its own route, so the filter
//! refuses it. Packets that the machine forwards, as for a container, are marked and sent to the same tables.
//! Their answers may leave only by the link that the guest spoke on, and never by a default route.

use std::fmt::Write;
use std::net::Ipv6Addr;

use ipnet::IpNet;

use super::link_local::Ports;
use super::servers::Servers;
use crate::dns::OWN_ADDRESS;
use crate::machine;
use crate::tun::MTU;

pub(super) const NAME: &str = "tollgate0";
/// On the client's own sockets. It is "toll" in ASCII.
pub(super) const MARK: u32 = 0x746f_6c6c;
/// On forwarded packets that go into the interface.
const FORWARDED: u32 = MARK + 1;
/// On answers that the held table has let out, since the plain one may have lost their guest.
const ANSWER: u32 = MARK & 0xff00_0000;
const OWN_IPV6: Ipv6Addr = Ipv6Addr::new(0xfd74, 0x6f6c, 0x6c67, 0, 0, 0, 0, 1);
/// The table that sends everything into the interface.
const ALL: u32 = MARK;
/// The same, but for what is reached directly.
const MOST: u32 = MARK + 1;
const FIRST_RULE: u32 = 9100;
const LAST_RULE: u32 = FIRST_RULE + 9;
/// A route with this prefix or a shorter one is a default route, or a part of one as VPNs add.
const DEFAULT_PREFIX: u8 = 7;
/// The first NAT to match decides. A masquerade would make a guest's packets pass for this machine's.
const BEFORE_OTHER_NATS: i32 = -199;
/// For `nft -f`. The first line lets the second succeed.
pub(super) const FILTER_REMOVAL: &str = "table inet tollgate\ndelete table inet tollgate\n";

/// A copy of the filter.
#[derive(Clone, Copy)]
pub(super) enum Table {
    Plain,
    /// See [`super::held`].
    Held,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Family {
    V4,
    V6,
}

impl Family {
    pub fn flag(self) -> &'static str {
        if self == Self::V4 { "-4" } else { "-6" }
    }

    fn own_address(self) -> String {
        if self == Self::V4 { OWN_ADDRESS.to_string() } else { OWN_IPV6.to_string() }
    }
}

/// The ranges that are reached directly.
#[derive(Clone, PartialEq)]
pub(super) struct Ranges(Vec<IpNet>);

impl Ranges {
    pub fn now(bypassed: &[IpNet]) -> Self {
        Self(IpNet::aggregate(&[&machine::local_ranges(), bypassed].concat()))
    }

    pub fn of(&self, family: Family) -> impl Iterator<Item = &IpNet> {
        self.0.iter().filter(move |range| range.addr().is_ipv4() == (family == Family::V4))
    }

    /// For `ip -batch`: the tables, in place of those for the `old` ranges. It may be repeated.
    pub fn routes(&self, family: Family, old: &Self) -> String {
        let mut text = format!("link set {NAME} mtu {MTU} up\n");
        let _ = writeln!(text, "address replace {} dev {NAME}", family.own_address());
        // With the scope of a link, a new network's gateway would be taken to be behind this interface.
        for table in [ALL, MOST] {
            let _ = writeln!(text, "route replace default dev {NAME} scope global table {table}");
        }
        for range in self.of(family) {
            let _ = writeln!(text, "route replace throw {range} table {MOST}");
        }
        for range in old.of(family).filter(|range| self.0.binary_search(range).is_err()) {
            for verb in ["replace", "delete"] {
                let _ = writeln!(text, "route {verb} throw {range} table {MOST}");
            }
        }
        text
    }

    /// Whether this output of [`route_query`] has all that [`Self::routes`] adds.
    pub fn are_routed(&self, family: Family, listing: &str) -> bool {
        let is_route = |line: &&str| line.starts_with("default ") || line.starts_with("throw ");
        let throws = self.of(family).filter(|range| range.prefix_len() > 0).count();
        listing.contains(&format!(" {}/", family.own_address()))
            && listing.lines().filter(is_route).count() >= [ALL, MOST].len() + throws
    }

    /// For `nft -f`. It replaces any earlier rules in one step. Guests are remembered for as long as conntrack
    /// keeps an idle connection.
    pub fn filter(&self, table: Table, servers: &Servers, forwarder: Option<Ports>) -> String {
        let (table, flags, forward_priority) = match table {
            Table::Plain => ("tollgate", "", "filter"),
            Table::Held => ("tollgate_held", "flags owner;", "filter - 1"),
        };
        let link_local = forwarder.map(link_local_chains).unwrap_or_default();
        let list = |family| Vec::from_iter(self.of(family).map(IpNet::to_string)).join(", ");
        let ipv4 = list(Family::V4);
        let ipv6 = list(Family::V6);
        let mut answers = String::new();
        for (port, peer) in &servers.dialled {
            let family = if peer.is_ipv4() { "ip" } else { "ip6" };
            let peer = format!("{family} daddr {} tcp dport {}", peer.ip(), peer.port());
            let _ = writeln!(answers, "{peer} tcp sport {port} reject with tcp reset");
        }
        for port in &servers.ports {
            let _ = writeln!(answers, "tcp sport {port} tcp flags & (syn | ack) != syn accept");
        }
        format!(
            "table inet {table} {{ {flags} }}
            flush table inet {table}
            table inet {table} {{ {flags}
            set guests4 {{ type ipv4_addr . ifname; flags dynamic, timeout; timeout 5d; size 65535; }}
            set guests6 {{ type ipv6_addr . ifname; flags dynamic, timeout; timeout 5d; size 65535; }}
            chain direct {{
                meta l4proto {{ tcp, udp }} th dport 53 return
                ip daddr {{ {ipv4} }} accept
                ip6 daddr {{ {ipv6} }} accept
            }}
            chain output {{
                type filter hook output priority filter
                oifname {{ lo, {NAME} }} accept
                meta mark {MARK} accept
                jump direct
                {answers}
                icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert }} accept
                udp sport 68 udp dport 67 accept
                meta l4proto tcp reject with tcp reset
                reject
            }}
            chain prerouting {{
                type filter hook prerouting priority filter
                iifname {{ lo, {NAME} }} accept
                fib daddr type {{ local, broadcast, anycast, multicast }} accept
                ct status dnat ct direction reply accept
                jump direct
                meta mark set {FORWARDED}
            }}
            chain forward {{
                type filter hook forward priority {forward_priority}
                meta mark {FORWARDED} oifname != {NAME} reject
                oifname {NAME} update @guests4 {{ ip saddr . iifname }}
                oifname {NAME} update @guests6 {{ ip6 saddr . iifname }}
                iifname {NAME} ip daddr . oifname @guests4 meta mark set {ANSWER}
                iifname {NAME} ip6 daddr . oifname @guests6 meta mark set {ANSWER}
                iifname {NAME} meta mark {ANSWER} accept
                iifname {NAME} reject
            }}
            chain keep_sources {{
                type nat hook postrouting priority {BEFORE_OTHER_NATS}
                oifname {NAME} meta nfproto ipv4 snat ip to ip saddr
                oifname {NAME} meta nfproto ipv6 snat ip6 to ip6 saddr
            }}
            {link_local}
            }}\n"
        )
    }
}

/// For `nft -f`: puts what was listed of the plain table into the held one.
pub(super) fn as_held(listing: &str) -> String {
    listing.replace("table inet tollgate {", "table inet tollgate_held { flags owner;")
}

/// Sends the machine's queries for link-local resolvers, and nothing else, to the forwarder.
fn link_local_chains(Ports { udp, tcp }: Ports) -> String {
    let query = format!("ip6 daddr fe80::/10 meta mark != {MARK} fib daddr type != local");
    format!(
        "chain queries {{
            type nat hook output priority -100
            {query} udp dport 53 dnat ip6 to ip6 saddr : {udp}
            {query} tcp dport 53 dnat ip6 to ip6 saddr : {tcp}
        }}
        chain input {{
            type filter hook input priority filter
            ct status dnat accept
            meta nfproto ipv6 udp dport {udp} drop
            meta nfproto ipv6 tcp dport {tcp} drop
        }}"
    )
}

/// For `ip -batch`: lists the interface's addresses, and the tables.
pub(super) fn route_query() -> String {
    format!("address show dev {NAME} up\nroute show table {ALL}\nroute show table {MOST}\n")
}

/// For `ip -batch`: the policy rules that are not in this listing by `ip rule`.
pub(super) fn policy(family: Family, listing: &str) -> String {
    let mut rules = vec![
        format!("from {} lookup {ALL}", family.own_address()),
        format!("fwmark {FORWARDED} lookup {ALL}"),
        format!("iif {NAME} lookup main suppress_prefixlength {DEFAULT_PREFIX}"),
        format!("iif {NAME} unreachable"),
    ];
    let unbound = match family {
        Family::V4 => {
            // A stand-in has no other way, whatever the socket's address.
            rules.push(format!("to 198.18.0.0/15 lookup {ALL}"));
            "from 0.0.0.0/32 iif lo"
        }
        // An IPv6 rule cannot ask for a socket with no address, so all the others skip ahead.
        Family::V6 => {
            rules.extend(["::/1", "8000::/1"].map(|half| format!("from {half} goto {LAST_RULE}")));
            "iif lo"
        }
    };
    rules.push(format!("fwmark {MARK} goto {LAST_RULE}"));
    rules.push(format!("{unbound} dport 53 lookup {ALL}"));
    rules.push(format!("{unbound} lookup {MOST}"));
    let mut text = String::new();
    for (priority, rule) in
        std::iter::once((LAST_RULE, "nop".into())).chain((FIRST_RULE..).zip(rules))
    {
        if !listing.lines().any(|line| line.starts_with(&format!("{priority}:"))) {
            // systemd-networkd deletes the rules of any other protocol.
            let _ = writeln!(text, "rule add priority {priority} protocol kernel {rule}");
        }
    }
    text
}

/// A shell script that undoes the policy rules and the tables, or whichever are there.
pub(super) fn route_removal() -> String {
    format!(
        "for family in -4 -6; do
            ip $family route flush table {ALL}
            ip $family route flush table {MOST}
            for priority in $(seq {FIRST_RULE} {LAST_RULE}); do ip $family rule del priority $priority; done
        done
        true"
    )
}
