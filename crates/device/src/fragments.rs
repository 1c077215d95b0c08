//! Splits and joins datagrams that a guest's link cannot carry whole.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use smoltcp::wire::{IpProtocol, Ipv4Packet, Ipv6Packet};
use tokio::time::Instant;

use crate::ranges::Ranges;
use crate::tun::MTU;

const IPV6_HEADER: usize = 40;
const FRAGMENT_HEADER: usize = 8;
/// Every IPv6 link carries a packet of this size.
pub(crate) const LEAST_IPV6_MTU: usize = 1280;
/// So at most 4 MiB wait.
const MAX_PENDING: usize = 64;
/// Fragments have crossed only a home's links. A short wait keeps a reused identifier from joining two datagrams.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// The datagrams of which a part has arrived, oldest first.
#[derive(Default)]
pub(crate) struct Fragments(VecDeque<Pending>);

struct Pending {
    name: Name,
    began: Instant,
    payload: Vec<u8>,
    arrived: Ranges,
    size: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
struct Name {
    from: IpAddr,
    to: IpAddr,
    identifier: u32,
    protocol: IpProtocol,
}

struct Fragment<'a> {
    name: Name,
    offset: usize,
    is_last: bool,
    payload: &'a [u8],
}

impl Fragments {
    /// Returns a whole packet, if this is the last of its fragments to arrive.
    pub fn join(&mut self, packet: &[u8], now: impl FnOnce() -> Instant) -> Option<Vec<u8>> {
        let Fragment { name, offset, is_last, payload } = Fragment::parse(packet)?;
        let end = Some(offset + payload.len()).filter(|&end| end <= MTU)?;
        let now = now();
        self.0.retain(|pending| now - pending.began < LONGEST_WAIT);
        let place = self.0.iter().position(|pending| pending.name == name).unwrap_or_else(|| {
            if self.0.len() == MAX_PENDING {
                self.0.pop_front();
            }
            let arrived = Ranges::default();
            self.0.push_back(Pending {
                name,
                began: now,
                payload: Vec::new(),
                arrived,
                size: None,
            });
            self.0.len() - 1
        });
        let pending = &mut self.0[place];
        // Overlapping fragments void their datagram (RFC 5722).
        if pending.arrived.iter().any(|range| range.start < end && offset < range.end) {
            self.0.remove(place);
            return None;
        }
        pending.arrived.insert(offset..end).then_some(())?;
        pending.payload.resize(pending.arrived.end(), 0);
        pending.payload[offset..end].copy_from_slice(payload);
        pending.size = pending.size.or(is_last.then_some(end));
        let size = pending.size.filter(|&size| size == pending.arrived.leading())?;
        let payload = self.0.remove(place)?.payload;
        crate::tun::packet_between(name.from, name.to, name.protocol, size, |space, _, _| {
            space.copy_from_slice(&payload[..size]);
        })
    }
}

impl<'a> Fragment<'a> {
    fn parse(packet: &'a [u8]) -> Option<Self> {
        if packet.first()? >> 4 == 4 {
            let ip = Ipv4Packet::new_checked(packet).ok()?;
            let name = Name {
                from: ip.src_addr().into(),
                to: ip.dst_addr().into(),
                identifier: ip.ident().into(),
                protocol: ip.next_header(),
            };
            let offset = ip.frag_offset().into();
            let is_last = !ip.more_frags();
            return (offset > 0 || !is_last).then(|| Self {
                name,
                offset,
                is_last,
                payload: ip.payload(),
            });
        }
        let ip = Ipv6Packet::new_checked(packet).ok();
        let ip = ip.filter(|ip| ip.next_header() == IpProtocol::Ipv6Frag)?;
        let (&[protocol, _, high, low, ref identifier @ ..], payload) =
            ip.payload().split_first_chunk::<FRAGMENT_HEADER>()?;
        let name = Name {
            from: ip.src_addr().into(),
            to: ip.dst_addr().into(),
            identifier: u32::from_be_bytes(*identifier),
            protocol: protocol.into(),
        };
        let offset = u16::from_be_bytes([high, low & !7]).into();
        Some(Self { name, offset, is_last: low & 1 == 0, payload })
    }
}

/// Sends a datagram so that it passes any link. It could not be sent again after a "too big" error.
pub(crate) fn send_over_any_link(mut packet: Vec<u8>, mut send: impl FnMut(&[u8])) {
    if packet[0] >> 4 == 4 {
        // Routers split it where they must.
        let mut ip = Ipv4Packet::new_unchecked(&mut packet);
        ip.set_dont_frag(false);
        ip.set_ident(tollgate_runtime::random());
        ip.fill_checksum();
        return send(&packet);
    }
    if packet.len() <= LEAST_IPV6_MTU {
        return send(&packet);
    }
    let (header, payload) = packet.split_at(IPV6_HEADER);
    let protocol = Ipv6Packet::new_unchecked(header).next_header().into();
    let identifier: [u8; 4] = tollgate_runtime::random();
    let step = LEAST_IPV6_MTU - IPV6_HEADER - FRAGMENT_HEADER;
    for (offset, piece) in (0..).step_by(step).zip(payload.chunks(step)) {
        let has_more = offset + piece.len() < payload.len();
        let place = (offset as u16 | u16::from(has_more)).to_be_bytes();
        let mut fragment = [header, &[protocol, 0], &place, &identifier, piece].concat();
        let mut ip = Ipv6Packet::new_unchecked(&mut fragment);
        ip.set_next_header(IpProtocol::Ipv6Frag);
        ip.set_payload_len((FRAGMENT_HEADER + piece.len()) as u16);
        send(&fragment);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn datagram(size: usize) -> (Vec<u8>, Vec<Vec<u8>>) {
        let [from, to] = ["2001:db8::1", "2001:db8::2"].map(|address| address.parse().unwrap());
        let fill = |space: &mut [u8], _: &_, _: &_| rand::fill(space);
        let whole = crate::tun::packet_between(from, to, IpProtocol::Udp, size, fill).unwrap();
        let mut parts = Vec::new();
        send_over_any_link(whole.clone(), |part| parts.push(part.to_vec()));
        (whole, parts)
    }

    #[test]
    fn fragments_join_in_any_order_but_not_after_an_overlap_a_wait_or_a_flood() {
        let now = Instant::now();
        let join = |fragments: &mut Fragments, parts: &[Vec<u8>], now| {
            parts.iter().filter_map(|part| fragments.join(part, || now)).collect::<Vec<_>>()
        };
        for size in [1241, 2464, MTU - IPV6_HEADER] {
            let (whole, mut parts) = datagram(size);
            assert!(parts.iter().all(|part| part.len() <= LEAST_IPV6_MTU));
            for _ in 0..parts.len() {
                parts.rotate_left(1);
                assert_eq!(join(&mut Fragments::default(), &parts, now), [&whole[..]]);
            }
            let (first, rest) = parts.split_at(1);
            let flood = Vec::from_iter((0..MAX_PENDING).map(|_| datagram(2000).1.remove(0)));
            for (between, wait) in
                [(first, Duration::ZERO), (&[], LONGEST_WAIT), (&flood, Duration::ZERO)]
            {
                let mut fragments = Fragments::default();
                join(&mut fragments, first, now);
                join(&mut fragments, between, now);
                assert!(join(&mut fragments, rest, now + wait).is_empty());
            }
        }
    }
}
