//! The machine's own TCP servers, which may go on answering, so that a remote login survives.
//!
//! A peer-to-peer program also dials from the port that it listens on. Conntrack cannot tell who began a connection
//! that is older than it is, but the socket's counters can: only the side that dialled counts its SYN as acknowledged.
//! A send that has failed spoils that count. What is left to go by is whether the listener shares its port at all.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

use super::SetupError;
use super::command::run;

pub(super) const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

#[derive(Debug, Default, PartialEq)]
pub(super) struct Servers {
    pub ports: BTreeSet<u16>,
    /// Those of them that other machines can reach, and that nobody dials from. Only these are exempt from the
    /// [gate](super::gate), since a route cannot tell an answer from a dial.
    pub answering: BTreeSet<u16>,
    /// The connections that were dialled from those ports: each one's port and peer.
    pub dialled: Vec<(u16, SocketAddr)>,
}

impl Servers {
    pub fn read() -> Result<Self, SetupError> {
        Ok(Self::parse(&run(
            "ss",
            &["--tcp", "--all", "--numeric", "--info", "--extended", "--no-header"],
            "",
        )?))
    }

    fn parse(listing: &str) -> Self {
        let listing = listing.replace("\n\t", " ");
        let mut servers = Self::default();
        let mut owners = BTreeMap::new();
        let mut unclear = Vec::new();
        for line in listing.lines() {
            let words = Vec::from_iter(line.split_whitespace());
            let [state, _, queued, own, peer, ref counters @ ..] = words[..] else { continue };
            let Some(port) = own.rsplit(':').next().and_then(|port| port.parse().ok()) else {
                continue;
            };
            if state == "LISTEN" {
                servers.ports.insert(port);
                let owner = counter(counters, "uid:") as u32;
                owners.insert(port, owner);
                let own = address(own).unwrap_or((Ipv6Addr::UNSPECIFIED, port).into());
                if !own.ip().is_loopback() && !may_be_shared(own, owner) {
                    servers.answering.insert(port);
                }
            } else if let Some((own, peer)) = address(own).zip(address(peer)) {
                match was_dialled(state, queued, counters) {
                    Some(true) => servers.dialled.push((port, peer)),
                    Some(false) => {}
                    None => unclear.push((own, peer)),
                }
            }
        }
        for (own, peer) in unclear {
            if owners.get(&own.port()).is_some_and(|&owner| may_be_shared(own, owner)) {
                servers.dialled.push((own.port(), peer));
            }
        }
        servers.dialled.retain(|(port, _)| servers.ports.contains(port));
        servers.answering.retain(|port| servers.dialled.iter().all(|(from, _)| from != port));
        servers
    }
}

/// The system's own servers get the benefit of the doubt.
fn may_be_shared(address: SocketAddr, owner: u32) -> bool {
    address.port() >= FIRST_UNPRIVILEGED_PORT && !is_exclusive(address, owner)
}

/// Whether not even the listener's owner can bind another socket to this address, as a dial from it needs.
fn is_exclusive(address: SocketAddr, owner: u32) -> bool {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        std::os::unix::fs::fchown(&socket, Some(owner), None)?;
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())
    };
    bind().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
}

/// `ss` leaves out those that are 0.
fn counter(counters: &[&str], name: &str) -> i64 {
    counters.iter().find_map(|word| word.strip_prefix(name)?.parse().ok()).unwrap_or(0)
}

fn was_dialled(state: &str, queued: &str, counters: &[&str]) -> Option<bool> {
    let counter = |name| counter(counters, name);
    let unsent = counter("notsent:");
    let has_sent_fin =
        unsent == 0 && matches!(state, "FIN-WAIT-1" | "FIN-WAIT-2" | "CLOSING" | "LAST-ACK");
    let numbers = counter("bytes_acked:") + queued.parse::<i64>().ok()? - unsent;
    match numbers - (counter("bytes_sent:") - counter("bytes_retrans:")) - i64::from(has_sent_fin) {
        0 => Some(false),
        1 => Some(true),
        _ => None,
    }
}

fn address(text: &str) -> Option<SocketAddr> {
    let (host, port) = text.rsplit_once(':')?;
    let host: IpAddr = host.split('%').next()?.trim_matches(['[', ']']).parse().ok()?;
    Some(SocketAddr::new(host.to_canonical(), port.parse().ok()?))
}
