//! QUIC's packet protection (RFC 9001, section 5). A UDP lane's datagram is a 1-RTT packet:
//!
//! ```text
//! flags ‖ the receiver's connection id ‖ the packet number's low 3 bytes ‖ AES-128-GCM(packet)
//! ```

use std::ops::Range;

use aws_lc_rs::aead::quic::{self, HeaderProtectionKey};
use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::Side;

const NUMBER_BYTES: usize = 3;
/// A short header with the spin bit off, as browsers have it.
const FLAGS: u8 = 0x40 | (NUMBER_BYTES as u8 - 1);
const LONG_HEADER: u8 = 0x80;
/// A lane's key seals 2 to the power of this many packets, which is QUIC's limit (section 6.6).
const KEY_LIFE_BITS: u32 = 23;

/// The keys of one sender's packets.
pub struct PacketKeys {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    header: HeaderProtectionKey,
    /// A lane's secret, and which of the keys that follow from it `key` is.
    series: Option<([u8; 32], u64)>,
}

impl PacketKeys {
    /// What sealing adds.
    pub const TAG_BYTES: usize = 16;

    /// `derive` is given each of QUIC's labels, and the length that is wanted.
    pub fn new(
        cipher: &'static aead::Algorithm,
        header: &'static quic::Algorithm,
        derive: impl Fn(&str, usize) -> Vec<u8>,
    ) -> Self {
        const ASKED: &str = "it has the length that was asked for";
        let key = UnboundKey::new(cipher, &derive("quic key", cipher.key_len())).expect(ASKED);
        let header = HeaderProtectionKey::new(header, &derive("quic hp", header.key_len()));
        Self {
            key: LessSafeKey::new(key),
            iv: derive("quic iv", NONCE_LEN).try_into().expect(ASKED),
            header: header.expect(ASKED),
            series: None,
        }
    }

    fn of_series(secret: [u8; 32], phase: u64) -> Self {
        let derive = |label: &str, length| {
            let phase = if label == "quic hp" { 0 } else { phase };
            let input = [label.as_bytes(), &phase.to_be_bytes()].concat();
            blake3::keyed_hash(&secret, &input).as_bytes()[..length].to_vec()
        };
        let keys = Self::new(&aead::AES_128_GCM, &quic::AES_128, derive);
        Self { series: Some((secret, phase)), ..keys }
    }

    /// Seals the packet from `start` on. Its header has room for `number` at `number_at`, of the length
    /// that its first byte gives, and at least 4 bytes follow from there.
    pub fn seal(&mut self, out: &mut Vec<u8>, start: usize, number_at: usize, number: u64) {
        let width = number_width(out[start]);
        let (header, frames) = out[start..].split_at_mut(number_at + width);
        header[number_at..].copy_from_slice(&number.to_be_bytes()[8 - width..]);
        let nonce = self.nonce(number);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), frames);
        out.extend_from_slice(tag.expect("a packet is short").as_ref());
        let packet = &mut out[start..];
        let [flags, mask @ ..] = self.mask(packet, number_at).expect("it is long enough");
        packet[0] ^= flags;
        xor(&mut packet[number_at..][..width], &mask);
    }

    /// Opens a packet in place, and returns its number and where its frames lie.
    pub fn open(
        &mut self,
        packet: &mut [u8],
        number_at: usize,
        expected: u64,
    ) -> Option<(u64, Range<usize>)> {
        let [flags, mask @ ..] = self.mask(packet, number_at)?;
        packet[0] ^= flags;
        let width = number_width(packet[0]);
        let (header, sealed) = packet.split_at_mut(number_at + width);
        xor(&mut header[number_at..], &mask);
        let low = header[number_at..].iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
        let span = 1 << (8 * width);
        let least = expected.saturating_sub(span / 2);
        let number = least + low.wrapping_sub(least) % span;
        let nonce = self.nonce(number);
        let frames = self.key.open_in_place(nonce, Aad::from(&*header), sealed).ok()?;
        Some((number, header.len()..header.len() + frames.len()))
    }

    /// Also moves on to that packet's key.
    fn nonce(&mut self, number: u64) -> Nonce {
        let phase = number >> KEY_LIFE_BITS;
        if let Some((secret, _)) = self.series.filter(|&(_, current)| current != phase) {
            *self = Self::of_series(secret, phase);
        }
        let mut nonce = self.iv;
        xor(&mut nonce[NONCE_LEN - 8..], &number.to_be_bytes());
        Nonce::assume_unique_for_key(nonce)
    }

    fn mask(&self, packet: &[u8], number_at: usize) -> Option<[u8; 5]> {
        let sample = packet.get(number_at + 4..)?.get(..self.header.algorithm().sample_len())?;
        let mut mask = self.header.new_mask(sample).ok()?;
        mask[0] &= if packet[0] & LONG_HEADER == 0 { 0x1f } else { 0x0f };
        Some(mask)
    }
}

fn number_width(flags: u8) -> usize {
    usize::from(flags & 3) + 1
}

fn xor(bytes: &mut [u8], mask: &[u8]) {
    bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

/// The keys of one lane, which only the session's two ends have.
pub struct Seal {
    sending: PacketKeys,
    receiving: PacketKeys,
    peer_id: Vec<u8>,
    own_id_bytes: usize,
}

impl Seal {
    /// Derives them from a secret that is used for no other lane.
    pub fn new(secret: &[u8; 32], side: Side, own_id: &[u8], peer_id: &[u8]) -> Self {
        let keys = |is_relays: bool| {
            PacketKeys::of_series(blake3::keyed_hash(secret, &[is_relays.into()]).into(), 0)
        };
        Self {
            sending: keys(side == Side::Relay),
            receiving: keys(side == Side::Client),
            peer_id: peer_id.to_vec(),
            own_id_bytes: own_id.len(),
        }
    }

    /// What sealing adds to a packet.
    pub fn overhead(&self) -> usize {
        1 + self.peer_id.len() + NUMBER_BYTES + PacketKeys::TAG_BYTES
    }

    /// Begins a datagram at the end of `out`. Its packet is to be appended.
    pub fn begin(&self, out: &mut Vec<u8>) {
        out.push(FLAGS);
        out.extend_from_slice(&self.peer_id);
        out.extend_from_slice(&[0; NUMBER_BYTES]);
    }

    /// Seals the datagram that was begun at `start`.
    pub fn seal(&mut self, number: u64, out: &mut Vec<u8>, start: usize) {
        self.sending.seal(out, start, 1 + self.peer_id.len(), number);
    }

    /// Opens a datagram in place, and returns its number and where its packet lies.
    pub fn open(&mut self, datagram: &mut [u8], expected: u64) -> Option<(u64, Range<usize>)> {
        self.receiving.open(datagram, 1 + self.own_id_bytes, expected)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: [u8; 4] = [7; 4];

    fn seal_of(side: Side) -> Seal {
        Seal::new(&[1; 32], side, &ID, &ID)
    }

    fn sealed(number: u64) -> Vec<u8> {
        let mut seal = seal_of(Side::Client);
        let mut datagram = Vec::new();
        seal.begin(&mut datagram);
        datagram.extend(b"packet");
        seal.seal(number, &mut datagram, 0);
        datagram
    }

    #[test]
    fn a_packet_opens_across_a_change_of_key_and_a_wrap_of_its_number() {
        let mut relay = seal_of(Side::Relay);
        for (number, expected) in
            [(0, 0), (1 << 23, 5), (5, 1 << 23), ((1 << 32) + 1, (1 << 32) - 9)]
        {
            let mut datagram = sealed(number);
            let (found, packet) = relay.open(&mut datagram, expected).unwrap();
            assert_eq!((found, &datagram[packet]), (number, &b"packet"[..]));
        }
    }

    #[test]
    fn a_packet_that_is_changed_or_reflected_does_not_open() {
        assert!(seal_of(Side::Client).open(&mut sealed(3), 0).is_none());
        for at in 0..sealed(3).len() {
            let mut datagram = sealed(3);
            datagram[at] ^= 1;
            assert!(seal_of(Side::Relay).open(&mut datagram, 0).is_none());
        }
    }

    #[test]
    fn a_header_shows_what_quics_does_and_no_bit_more() {
        let mut ones = [0; 8 * (1 + NUMBER_BYTES)];
        for number in 0..1200 {
            let mut datagram = sealed(number);
            assert!(datagram.drain(1..5).eq(ID));
            for (bit, count) in ones.iter_mut().enumerate() {
                *count += usize::from(datagram[bit / 8] << (bit % 8) >> 7);
            }
        }
        assert_eq!(ones[..3], [0, 1200, 0]);
        // Of 1,200 fair bits, 600 are ones, with a standard deviation of 17.
        assert!(ones[3..].iter().all(|count| (500..700).contains(count)), "{ones:?}");
    }
}
