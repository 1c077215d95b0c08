//! The machine's own TCP servers, which may go on answering, so that a remote login survives.
//!
//! A peer-to-peer program also dials from the port that it listens on. Conntrack cannot tell who began a connection
//! that is older than it is, but the socket's counters can: only the side that dialled counts its SYN as acknowledged.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use super::SetupError;
use super::command::run;

#[derive(Debug, Default, PartialEq)]
pub(super) struct Servers {
    pub ports: BTreeSet<u16>,
    /// The connections that were dialled from those ports: each one's port and peer.
    pub dialled: Vec<(u16, SocketAddr)>,
}

impl Servers {
    pub fn read() -> Result<Self, SetupError> {
        Ok(Self::parse(&run("ss", &["--tcp", "--all", "--numeric", "--info", "--no-header"], "")?))
    }

    fn parse(listing: &str) -> Self {
        let listing = listing.replace("\n\t", " ");
        let mut servers = Self::default();
        for line in listing.lines() {
            let words = Vec::from_iter(line.split_whitespace());
            let [state, _, queued, own, peer, ref counters @ ..] = words[..] else { continue };
            let Some(port) = own.rsplit(':').next().and_then(|port| port.parse().ok()) else {
                continue;
            };
            if state == "LISTEN" {
                servers.ports.insert(port);
            // A send that failed spoils the count. Only the system's own servers then get the benefit of the doubt.
            } else if was_dialled(state, queued, counters).unwrap_or(port >= 1024) {
                servers.dialled.extend(address(peer).map(|peer| (port, peer)));
            }
        }
        servers.dialled.retain(|(port, _)| servers.ports.contains(port));
        servers
    }
}

fn was_dialled(state: &str, queued: &str, counters: &[&str]) -> Option<bool> {
    let counter = |name| {
        counters.iter().find_map(|word| word.strip_prefix(name)?.parse::<i64>().ok()).unwrap_or(0)
    };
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
