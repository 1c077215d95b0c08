//! Tells this machine's own programs from its guests, such as containers and the devices on its hotspot.
//!
//! It goes by a packet's source address, which the Linux filter keeps any NAT from changing.

use std::net::IpAddr;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_client::Asker;

use crate::dns::{DNS_PORT, OWN_ADDRESS};

/// How long the machine's addresses are remembered. Listing them for each datagram would be slow.
const REMEMBERED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Sources {
    own: Vec<IpAddr>,
    listed: Option<Instant>,
}

impl Sources {
    pub fn asker_at(&mut self, source: IpAddr) -> Asker {
        if source == OWN_ADDRESS {
            return Asker::User;
        }
        if self.listed.is_none_or(|listed| listed.elapsed() >= REMEMBERED) {
            self.listed = Some(Instant::now());
            if let Ok(interfaces) = if_addrs::get_if_addrs() {
                self.own = interfaces.iter().map(if_addrs::Interface::ip).collect();
            }
        }
        if self.own.contains(&source) { Asker::User } else { Asker::Guest }
    }
}

/// Whether a resolver runs on this machine. Even one on loopback may serve guests, since Docker passes their queries to it.
pub(crate) fn has_forwarder() -> bool {
    let port = format!(":{DNS_PORT:04X}");
    let is_resolver =
        |line: &str| line.split_whitespace().nth(1).is_some_and(|own| own.ends_with(&port));
    let mut tables =
        ["/proc/net/udp", "/proc/net/udp6"].into_iter().flat_map(std::fs::read_to_string);
    tables.any(|table| table.lines().any(is_resolver))
}
