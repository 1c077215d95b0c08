//! The QUIC handshake that opens a UDP lane. Anyone on the path can answer it, so the packets are sealed.

use tollgate_protocol::{BrowserId, Disguise};
use tollgate_transport::http3::{Kind, LongHeader, Visit};
use tollgate_transport::tls::SiteKey;

use crate::world::{join_packets, split_packets};

const HANDSHAKE: u8 = 1;
const UNSEALED: u8 = 2;
const LATE: u8 = 4;
/// The other bits of a packet's choices are its number.
const NUMBER_SHIFT: u8 = 3;
const LONGEST_FRAMES: usize = 16_000;
/// The start of an Ed25519 key's `SubjectPublicKeyInfo`.
const ED25519: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

pub fn from_site(bytes: &[u8]) {
    for browser in [BrowserId::CHROMIUM, BrowserId::FIREFOX] {
        let disguise = Disguise { site: "example.org".parse().ok(), browser };
        let key = SiteKey([ED25519, &crate::world::key(0).public().0].concat());
        let mut visit =
            Visit::new(disguise, [7; 8], vec![key], false).expect("there is randomness");
        for (choices, packet) in split_packets(bytes) {
            let mut datagram = if choices & UNSEALED == 0 {
                seal(&mut visit, choices, packet)
            } else {
                packet.to_vec()
            };
            if let Some(header) = LongHeader::read(&datagram) {
                assert!(header.number_at <= header.end && header.end <= datagram.len());
            }
            if choices & LATE != 0 {
                visit.handle_timeout();
            }
            visit.handle_datagram(&mut datagram);
            visit.take_datagrams();
            if let Some(has_succeeded) = visit.outcome() {
                assert!(!has_succeeded, "a server without the site's key cannot have finished");
                break;
            }
        }
    }
}

fn seal(visit: &mut Visit, choices: u8, frames: &[u8]) -> Vec<u8> {
    let kind = if choices & HANDSHAKE == 0 { Kind::Initial } else { Kind::Handshake };
    let frames = &frames[..frames.len().min(LONGEST_FRAMES)];
    let mut packet = vec![0xc3 | (kind as u8) << 4, 0, 0, 0, 1, visit.own_id.len() as u8];
    packet.extend(&visit.own_id);
    packet.extend([1, 9]);
    packet.extend((kind == Kind::Initial).then_some(0));
    packet.extend(varint(4 + frames.len() + tollgate_mux::PacketKeys::TAG_BYTES));
    let number_at = packet.len();
    packet.extend([&[0; 4], frames].concat());
    visit.site_packet_keys(kind).seal(&mut packet, 0, number_at, (choices >> NUMBER_SHIFT).into());
    packet
}

fn varint(number: usize) -> [u8; 2] {
    (0x4000 | number as u16).to_be_bytes()
}

pub fn flights() -> Vec<Vec<u8>> {
    let crypto = |bytes: &[u8]| [&[6, 0][..], &varint(bytes.len()), bytes].concat();
    let message = |kind, body: &[u8]| [&[kind, 0, 0, body.len() as u8], body].concat();
    let share = [&[0, 0x33, 0, 36, 0, 0x1d, 0, 32][..], &[9; 32]].concat();
    let hello =
        [&[3, 3][..], &[5; 32], &[0, 0x13, 1, 0, 0, 46], &share, &[0, 0x2b, 0, 2, 3, 4]].concat();
    let rest = [
        message(8, &[0, 4, 0x44, 0xcd, 0, 0]),
        message(11, &[0; 4]),
        message(15, &[&[8, 7, 0, 64][..], &[1; 64]].concat()),
        message(20, &[0; 32]),
    ];
    let ack_and_ping = vec![2, 1, 0, 0, 0, 1];
    vec![
        join_packets(&[
            (LATE, ack_and_ping),
            (2 << NUMBER_SHIFT, crypto(&message(2, &hello))),
            (HANDSHAKE | LATE, crypto(&rest.concat())),
        ]),
        join_packets(&[(UNSEALED, [&[0xf0, 0, 0, 0, 1, 0, 1, 9][..], &[3; 24]].concat())]),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_seed_is_read_up_to_its_false_signature() {
        let mut visit = Visit::new(Disguise::default(), [7; 8], Vec::new(), false).unwrap();
        let mut outcomes = Vec::new();
        for (choices, packet) in split_packets(&flights()[0]) {
            let mut datagram = seal(&mut visit, choices, packet);
            visit.handle_datagram(&mut datagram);
            outcomes.push(visit.outcome());
        }
        assert_eq!(outcomes, [None, None, Some(false)]);
    }
}
