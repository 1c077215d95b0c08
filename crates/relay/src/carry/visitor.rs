//! Passes one peer's datagrams to the cover site's UDP port and back, as a NAT would.
//!
//! A peer's address may be forged. So until it has used a connection id that the site chose, it is sent
//! at most 3 times what it has sent, whatever the site does (RFC 9000, section 8).

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::sleep;
use tollgate_transport::Link;
use tollgate_transport::http3::{Kind, LongHeader, is_short};
use tollgate_transport::link::{Addresses, PendingLane, UdpPort, bind_towards};

use super::Cover;

const AMPLIFICATION: usize = 3;
/// Twice the idle timeout that browsers ask for.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Caddy drops the second datagram of a client's hello unless this is left before it.
const FIRST_GAP: Duration = Duration::from_millis(1);
/// No longer datagram crosses the internet whole.
pub(super) const LONGEST_DATAGRAM: usize = 1500;

/// A peer that talks to the site: a stranger, or a client that is opening its lane.
pub(super) struct Visitor {
    pub port: Arc<UdpPort>,
    pub cover: Arc<Cover>,
    pub from: Addresses,
    pub datagrams: mpsc::Receiver<Vec<u8>>,
    /// A client's session, and the lane that it has been offered.
    pub client: Option<(Link, PendingLane)>,
}

/// What the headers of a visit have shown.
#[derive(Debug, Default)]
struct Seen {
    /// The id that the peer chose for the site, and the one that the site chose.
    first_id: Option<Vec<u8>>,
    site_id: Option<Vec<u8>>,
    /// The site's longest datagram in the handshake.
    longest: usize,
    /// How much more the peer may be sent, unless it has shown that it is at its address.
    credit: usize,
    is_proven: bool,
}

impl Visitor {
    /// Runs until the visit is idle, or a lane has taken its place.
    pub async fn serve(self, site: SocketAddr, source: Option<IpAddr>) -> Option<()> {
        let Self { port, cover, from, mut datagrams, client } = self;
        let (link, mut lane) = client.unzip();
        let socket = bind_towards(site, source.filter(|_| !site.ip().is_loopback())).await.ok()?;
        socket.connect(site).await.ok()?;
        let mut seen = Seen::default();
        let mut needs_gap = link.is_some();
        // Strangers cannot use up what a client's handshake needs.
        let mut free = if link.is_some() { PendingLane::HANDSHAKE_BYTES } else { 0 };
        let mut may_pass = |bytes: usize| {
            free = free.saturating_sub(bytes);
            free > 0 || cover.try_charge(bytes)
        };
        let mut space = vec![0; LONGEST_DATAGRAM];
        loop {
            tokio::select! {
                datagram = datagrams.recv() => {
                    let datagram = datagram?;
                    // A lane's first packets may have queued here before it had its route.
                    if port.deliver(&datagram, from) || !may_pass(datagram.len()) {
                        continue;
                    }
                    if let Some(finished) = seen.handle_from_peer(&datagram)
                        && let (Some(link), Some(lane)) = (&link, lane.take())
                    {
                        link.set_udp(lane.open(&port, finished, seen.longest));
                    }
                    let _ = socket.send(&datagram).await;
                    if std::mem::take(&mut needs_gap) {
                        sleep(FIRST_GAP).await;
                    }
                }
                size = socket.recv(&mut space) => {
                    // From here on the site only repeats what nobody will acknowledge.
                    if lane.is_none() && link.as_ref().is_some_and(Link::has_udp) {
                        break;
                    }
                    let datagram = &space[..size.ok()?];
                    if may_pass(datagram.len()) && seen.handle_from_site(datagram) {
                        port.send(from, datagram, datagram.len());
                    }
                }
                () = sleep(IDLE_TIMEOUT) => break,
            }
        }
        Some(())
    }
}

impl Seen {
    /// Returns its header if it ends a handshake, as one with a short packet behind a Handshake does.
    fn handle_from_peer(&mut self, datagram: &[u8]) -> Option<LongHeader> {
        self.credit = self.credit.saturating_add(AMPLIFICATION * datagram.len());
        let header = LongHeader::read(datagram)?;
        let first_id = self.first_id.get_or_insert_with(|| header.destination.clone());
        let has_site_id = self.site_id.as_ref() == Some(&header.destination);
        // Some sites keep the id that the peer chose, and then only the site can tell a forger.
        let is_handshake = header.kind == Kind::Handshake;
        self.is_proven |= has_site_id && (is_handshake || *first_id != header.destination);
        (has_site_id && is_handshake && is_short(&datagram[header.end..])).then_some(header)
    }

    /// Returns whether the peer may be sent it.
    fn handle_from_site(&mut self, datagram: &[u8]) -> bool {
        if !self.is_proven && datagram.len() > self.credit {
            return false;
        }
        self.credit = self.credit.saturating_sub(datagram.len());
        if let Some(header) = LongHeader::read(datagram) {
            self.site_id = Some(header.source);
            self.longest = self.longest.max(datagram.len());
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn initial(destination: u8, source: u8) -> Vec<u8> {
        let ids = [[8].as_slice(), &[destination; 8], &[8], &[source; 8]].concat();
        let mut datagram = [&[0xc0, 0, 0, 0, 1], &ids[..], &[0, 20]].concat();
        datagram.resize(1200, 0);
        datagram
    }

    #[test]
    fn a_site_that_would_flood_a_forged_address_is_held_to_three_times_what_came_from_it() {
        let mut seen = Seen::default();
        let mut answers = |datagram: &[u8]| {
            seen.handle_from_peer(datagram);
            (0..100).filter(|_| seen.handle_from_site(&initial(2, 3))).count()
        };
        assert_eq!(answers(&initial(1, 2)), 3);
        assert_eq!(answers(&[7; 100]), 0);
        assert_eq!(answers(&initial(4, 2)), 3);
        assert_eq!(answers(&initial(3, 2)), 100);
    }
}
