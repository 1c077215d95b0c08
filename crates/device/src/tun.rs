//! IP packets to and from a TUN descriptor.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::Arc;

use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{
    IpAddress, IpProtocol, IpRepr, Ipv4Packet, Ipv6Packet, TcpPacket, TcpRepr, TcpSeqNumber,
    UdpPacket, UdpRepr,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::fragments::{LEAST_IPV6_MTU, send_over_any_link};

/// The largest that IPv4 allows, so that the machine's own programs need few packets.
pub const MTU: usize = u16::MAX as usize;

/// Clones share the descriptor.
#[derive(Clone)]
pub(crate) struct Tun(Arc<AsyncFd<File>>);

/// The two ends of a connection or a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[doc(hidden)]
pub struct Ends {
    pub application: SocketAddr,
    pub destination: SocketAddr,
}

/// What an application has sent.
#[derive(Debug, PartialEq)]
#[doc(hidden)]
pub enum Packet<'a> {
    Tcp {
        ends: Ends,
        segment: TcpRepr<'a>,
    },
    Udp {
        ends: Ends,
        payload: &'a [u8],
    },
    /// An ICMP error, which says that a flow's application has closed its socket or gone.
    Closed(Ends),
    /// An ICMP error, which says that the segment that began at `first` was too big for a link (RFC 1191, RFC 8201).
    TooBig {
        ends: Ends,
        first: TcpSeqNumber,
        /// The most payload that passes.
        segment_bytes: usize,
    },
}

impl Tun {
    pub fn new(descriptor: OwnedFd) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&descriptor, true)?;
        // SAFETY: a `File` owns its descriptor, and this one is never replaced.
        #[allow(unsafe_code, reason = "Tokio has no safe way to watch a device")]
        let file =
            unsafe { AsyncFd::register_with_interest(descriptor.into(), Interest::READABLE) }?;
        Ok(Self(Arc::new(file)))
    }

    pub async fn receive<'a>(&self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        // An interface that has been deleted is never readable.
        let interest = Interest::READABLE | Interest::ERROR;
        match self.0.async_io(interest, |mut file| file.read(buffer)).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            size => Ok(&buffer[..size]),
        }
    }

    /// A packet that the system does not take at once is lost, as on any link.
    fn send(&self, packet: &[u8]) {
        let _ = self.0.get_ref().write(packet);
    }

    /// Sends an application a segment from its destination.
    pub fn send_segment(&self, ends: Ends, segment: TcpRepr<'_>) {
        if let Some(packet) = segment_packet(ends, segment) {
            self.send(&packet);
        }
    }

    /// Sends an application a datagram from its destination.
    pub fn answer(&self, ends: Ends, payload: &[u8]) {
        if let Some(packet) = answer_packet(ends, payload) {
            send_over_any_link(packet, |packet| self.send(packet));
        }
    }
}

impl<'a> Packet<'a> {
    /// Fragments must be joined first. Multicast and other protocols have no way to an exit.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (from, to, protocol, payload): (IpAddress, IpAddress, _, _) =
            if bytes.first()? >> 4 == 4 {
                let ip = Ipv4Packet::new_checked(bytes).ok()?;
                if ip.more_frags() || ip.frag_offset() > 0 {
                    return None;
                }
                (ip.src_addr().into(), ip.dst_addr().into(), ip.next_header(), ip.payload())
            } else {
                let ip = Ipv6Packet::new_checked(bytes).ok()?;
                (ip.src_addr().into(), ip.dst_addr().into(), ip.next_header(), ip.payload())
            };
        let ends = |from_port, to_port| {
            let is_unicast = from.is_unicast() && to.is_unicast() && from_port != 0 && to_port != 0;
            is_unicast.then_some(Ends {
                application: SocketAddr::new(from.into(), from_port),
                destination: SocketAddr::new(to.into(), to_port),
            })
        };
        match protocol {
            IpProtocol::Tcp => {
                let tcp = TcpPacket::new_checked(payload).ok()?;
                // What arrives has crossed no more than the machine's own link.
                let segment =
                    TcpRepr::parse(&tcp, &from, &to, &ChecksumCapabilities::ignored()).ok()?;
                Some(Self::Tcp { ends: ends(tcp.src_port(), tcp.dst_port())?, segment })
            }
            IpProtocol::Udp => {
                let udp = UdpPacket::new_checked(payload).ok()?;
                Some(Self::Udp {
                    ends: ends(udp.src_port(), udp.dst_port())?,
                    payload: udp.payload(),
                })
            }
            // "Fragmentation needed", "packet too big" and "destination unreachable" (RFC 792, RFC 4443).
            _ => match (protocol, payload) {
                (IpProtocol::Icmp, &[3, 4, _, _, _, _, high, low, ..]) => {
                    too_big(payload, u16::from_be_bytes([high, low]))
                }
                (IpProtocol::Icmpv6, &[2, _, _, _, 0, 0, high, low, ..]) => {
                    too_big(payload, u16::from_be_bytes([high, low]))
                }
                (IpProtocol::Icmp, [3, ..]) | (IpProtocol::Icmpv6, [1, ..]) => {
                    quoted(payload, IpProtocol::Udp).map(|(ends, _)| Self::Closed(ends))
                }
                _ => None,
            },
        }
    }
}

fn too_big(error: &[u8], mtu: u16) -> Option<Packet<'static>> {
    /// As in Linux, so that a forged error cannot make segments tiny.
    const LEAST_IPV4_MTU: usize = 552;
    let (ends, first) = quoted(error, IpProtocol::Tcp)?;
    let (least, headers) =
        if ends.application.is_ipv4() { (LEAST_IPV4_MTU, 40) } else { (LEAST_IPV6_MTU, 60) };
    let first = TcpSeqNumber(i32::from_be_bytes(first));
    Some(Packet::TooBig { ends, first, segment_bytes: least.max(mtu.into()) - headers })
}

/// The ends of the packet that an ICMP error quotes, and the 4 bytes after its ports. The quote is cut short, so its
/// lengths are not checked.
fn quoted(error: &[u8], wanted: IpProtocol) -> Option<(Ends, [u8; 4])> {
    let quote = error.get(8..)?;
    let (from, to, protocol, header_len) = if quote.first()? >> 4 == 4 {
        let ip = Ipv4Packet::new_unchecked(quote.get(..20)?);
        (ip.src_addr().into(), ip.dst_addr().into(), ip.next_header(), ip.header_len().into())
    } else {
        let ip = Ipv6Packet::new_unchecked(quote.get(..40)?);
        (ip.src_addr().into(), ip.dst_addr().into(), ip.next_header(), ip.header_len())
    };
    let (ports, rest) = quote.get(header_len..)?.split_first_chunk::<4>()?;
    let port = |at: usize| u16::from_be_bytes([ports[at], ports[at + 1]]);
    let ends = Ends {
        application: SocketAddr::new(to, port(2)),
        destination: SocketAddr::new(from, port(0)),
    };
    (protocol == wanted).then_some((ends, *rest.first_chunk()?))
}

fn answer_packet(ends: Ends, payload: &[u8]) -> Option<Vec<u8>> {
    let udp = UdpRepr { src_port: ends.destination.port(), dst_port: ends.application.port() };
    packet(ends, IpProtocol::Udp, udp.header_len() + payload.len(), |space, from, to| {
        let fill = |space: &mut [u8]| space.copy_from_slice(payload);
        udp.emit(
            &mut UdpPacket::new_unchecked(space),
            from,
            to,
            payload.len(),
            fill,
            &ChecksumCapabilities::default(),
        );
    })
}

#[doc(hidden)]
pub fn segment_packet(ends: Ends, segment: TcpRepr<'_>) -> Option<Vec<u8>> {
    let tcp =
        TcpRepr { src_port: ends.destination.port(), dst_port: ends.application.port(), ..segment };
    packet(ends, IpProtocol::Tcp, tcp.buffer_len(), |space, from, to| {
        tcp.emit(&mut TcpPacket::new_unchecked(space), from, to, &ChecksumCapabilities::default());
    })
}

/// A packet to an application. An exit may send more than one can hold.
fn packet(
    ends: Ends,
    protocol: IpProtocol,
    size: usize,
    fill: impl FnOnce(&mut [u8], &IpAddress, &IpAddress),
) -> Option<Vec<u8>> {
    packet_between(ends.destination.ip(), ends.application.ip(), protocol, size, fill)
}

pub(crate) fn packet_between(
    from: IpAddr,
    to: IpAddr,
    protocol: IpProtocol,
    size: usize,
    fill: impl FnOnce(&mut [u8], &IpAddress, &IpAddress),
) -> Option<Vec<u8>> {
    const HOP_LIMIT: u8 = 64;
    let [from, to] = [from, to].map(IpAddress::from);
    let ip = IpRepr::new(from, to, protocol, size, HOP_LIMIT);
    let mut packet = vec![0; Some(ip.buffer_len()).filter(|&size| size <= MTU)?];
    ip.emit(&mut packet, &ChecksumCapabilities::default());
    fill(&mut packet[ip.header_len()..], &from, &to);
    Some(packet)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_reads_back_and_no_part_of_it_does() {
        for (one, other) in [("192.0.2.1:5", "192.0.2.2:6"), ("[2001:db8::1]:5", "[2001:db8::2]:6")]
        {
            let [one, other] = [one, other].map(|address| address.parse().unwrap());
            let ends = Ends { application: one, destination: other };
            let packet = answer_packet(ends, b"hello").unwrap();
            let reversed = Ends { application: other, destination: one };
            assert_eq!(
                Packet::parse(&packet),
                Some(Packet::Udp { ends: reversed, payload: b"hello" })
            );
            assert!((0..packet.len()).all(|cut| Packet::parse(&packet[..cut]).is_none()));
            assert_eq!(answer_packet(ends, &[0; MTU]), None);
        }
    }

    #[test]
    fn port_unreachable_names_the_flow_that_it_quotes_however_it_is_cut() {
        for (address, protocol, header) in
            [("192.0.2.1", IpProtocol::Icmp, [3, 3]), ("2001:db8::1", IpProtocol::Icmpv6, [1, 4])]
        {
            let end = |port| SocketAddr::new(address.parse().unwrap(), port);
            let ends = Ends { application: end(5), destination: end(6) };
            let error = [&header[..], &[0; 6], &answer_packet(ends, &[0; 100]).unwrap()].concat();
            for size in 0..error.len() {
                let fill = |space: &mut [u8], _: &_, _: &_| space.copy_from_slice(&error[..size]);
                let packet = packet(ends, protocol, size, fill).unwrap();
                assert_eq!(
                    Packet::parse(&packet),
                    (size >= error.len() - 100).then_some(Packet::Closed(ends))
                );
            }
        }
    }
}
