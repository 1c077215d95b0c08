//! Carries the lab's packets between hosts, many to a UDP datagram.
//!
//! A datagram costs far more than the bytes in it. A packet has to be delayed anyway, so it spends that
//! time waiting for others to the same host, and travels with the time at which it is due. The receiver
//! holds it for whatever is left. So batching adds no delay, and the real network's own is hidden too.
//!
//! Overlay networks and NATs forget a path that is idle, and take seconds to find it again. So each host
//! sends every other an empty datagram now and then.
//!
//! On the wire each packet follows its length (4 bytes) and its due time (8 bytes), little-endian.

use std::collections::{BTreeSet, HashSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::Context;
use nix::sys::socket::{setsockopt, sockopt};

/// Nanoseconds on the clock that all hosts share.
pub type Nanos = i64;

/// The least delay between members on different hosts. With none, their packets could not be batched.
pub const LEAST_DELAY: Duration = Duration::from_millis(8);
/// A datagram leaves this long before its first packet is due, to allow for the real network.
const TRANSIT_NS: Nanos = 3_000_000;
/// With its headers, a datagram must fit UDP's 65,535 bytes.
const DATAGRAM_BYTES: usize = 56 << 10;
const HEADER_BYTES: usize = 12;
const KEEPALIVE_NS: Nanos = 10_000_000_000;

/// One thread's way to the other hosts.
pub struct Tunnel {
    pub socket: UdpSocket,
    hosts: Vec<SocketAddr>,
    known: HashSet<IpAddr>,
    outbox: Outbox,
    /// When the next keepalive is due, and for which host. They go round evenly.
    keepalive: (Nanos, usize),
}

/// The datagram that is being filled for each host. It has no sockets or clocks.
struct Outbox {
    datagrams: Vec<Datagram>,
    /// When each datagram that is not empty must leave, and its host.
    deadlines: BTreeSet<(Nanos, usize)>,
}

#[derive(Clone, Default)]
struct Datagram {
    bytes: Vec<u8>,
    deadline: Option<Nanos>,
}

impl Tunnel {
    /// Listens on the port of the host in place `here`, beside this host's other threads.
    pub fn open(hosts: &[SocketAddr], here: usize) -> anyhow::Result<Self> {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::RcvBufForce, &(32 << 20))?;
        setsockopt(&socket, sockopt::SndBufForce, &(32 << 20))?;
        let port = hosts[here].port();
        let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
        socket
            .bind(&address.into())
            .with_context(|| format!("cannot listen on UDP port {port}"))?;
        Ok(Self {
            socket: socket.into(),
            hosts: hosts.to_vec(),
            known: hosts.iter().map(SocketAddr::ip).collect(),
            outbox: Outbox::new(hosts.len()),
            keepalive: (0, here),
        })
    }

    /// Takes a packet that is due at another host at this time.
    pub fn send(&mut self, host: usize, due: Nanos, packet: &[u8]) {
        if let Some(full) = self.outbox.push(host, due, packet) {
            self.transmit(host, &full);
        }
    }

    /// Sends the datagrams that can wait no longer.
    pub fn flush(&mut self, now: Nanos) {
        while let Some((host, datagram)) = self.outbox.pop(now) {
            self.transmit(host, &datagram);
        }
        let (due, host) = self.keepalive;
        if due <= now {
            self.transmit(host, &[]);
            let hosts = self.hosts.len();
            self.keepalive = (now + KEEPALIVE_NS / hosts as Nanos, (host + 1) % hosts);
        }
    }

    /// When to flush next.
    pub fn deadline(&self) -> Option<Nanos> {
        self.outbox.deadlines.first().map(|&(deadline, _)| deadline)
    }

    /// The packets of the next datagram, if one has come, each with when it is due.
    pub fn receive<'a>(
        &self,
        buffer: &'a mut [u8],
    ) -> Option<impl Iterator<Item = (Nanos, &'a [u8])> + use<'a>> {
        let (length, from) = self.socket.recv_from(buffer).ok()?;
        Some(unpack(&buffer[..if self.known.contains(&from.ip()) { length } else { 0 }]))
    }

    /// A datagram that the kernel will not take is lost, as on any network.
    fn transmit(&self, host: usize, datagram: &[u8]) {
        let _ = self.socket.send_to(datagram, self.hosts[host]);
    }
}

impl Outbox {
    fn new(hosts: usize) -> Self {
        Self { datagrams: vec![Datagram::default(); hosts], deadlines: BTreeSet::new() }
    }

    /// Adds a packet. If the host's datagram had no room for it, that is returned to be sent.
    fn push(&mut self, host: usize, due: Nanos, packet: &[u8]) -> Option<Vec<u8>> {
        let is_full =
            self.datagrams[host].bytes.len() + HEADER_BYTES + packet.len() > DATAGRAM_BYTES;
        let full = is_full.then(|| self.take(host));
        let Datagram { bytes, deadline } = &mut self.datagrams[host];
        bytes.extend((packet.len() as u32).to_le_bytes());
        bytes.extend(due.to_le_bytes());
        bytes.extend_from_slice(packet);
        let leave = due - TRANSIT_NS;
        if deadline.is_none_or(|deadline| leave < deadline) {
            if let Some(later) = deadline.replace(leave) {
                self.deadlines.remove(&(later, host));
            }
            self.deadlines.insert((leave, host));
        }
        full
    }

    /// A datagram that must leave by now, and its host.
    fn pop(&mut self, now: Nanos) -> Option<(usize, Vec<u8>)> {
        let &(deadline, host) = self.deadlines.first()?;
        (deadline <= now).then(|| (host, self.take(host)))
    }

    fn take(&mut self, host: usize) -> Vec<u8> {
        let Datagram { bytes, deadline } = std::mem::take(&mut self.datagrams[host]);
        if let Some(deadline) = deadline {
            self.deadlines.remove(&(deadline, host));
        }
        bytes
    }
}

fn unpack(mut datagram: &[u8]) -> impl Iterator<Item = (Nanos, &[u8])> {
    std::iter::from_fn(move || {
        let (length, rest) = datagram.split_first_chunk()?;
        let (due, rest) = rest.split_first_chunk()?;
        let (packet, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        datagram = rest;
        Some((Nanos::from_le_bytes(*due), packet))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Nanos = 1_000_000;

    #[test]
    fn packets_share_datagrams_and_each_leaves_in_order_before_it_is_due() {
        let mut outbox = Outbox::new(2);
        let mut sent = Vec::new();
        let mut left = Vec::new();
        for now in (0..1_100).map(|ms| ms * MS) {
            if now < 1_000 * MS {
                // Host 0 gets small packets of mixed delays, and host 1 fills its datagrams.
                let delay = if now % (100 * MS) == 50 * MS { 8 * MS } else { 40 * MS };
                for (host, packet) in [(0, vec![0; 60]), (1, vec![1; 9_000])] {
                    left.extend(
                        outbox.push(host, now + delay, &packet).map(|full| (now, host, full)),
                    );
                    sent.push((host, now + delay, packet));
                }
            }
            while let Some((host, datagram)) = outbox.pop(now) {
                left.push((now, host, datagram));
            }
        }
        let mut arrived = Vec::new();
        for (at, host, datagram) in &left {
            assert!(datagram.len() <= DATAGRAM_BYTES);
            for (due, packet) in unpack(datagram) {
                assert!(at + TRANSIT_NS <= due);
                arrived.push((*host, due, packet.to_vec()));
            }
        }
        sent.sort_by_key(|&(host, ..)| host);
        arrived.sort_by_key(|&(host, ..)| host);
        assert!(arrived == sent && outbox.deadlines.is_empty());
        assert!(left.len() < sent.len() / 8, "{} datagrams", left.len());
    }
}
