//! Encryption of a UDP lane's packets. An ordered lane's carrier does its own.
//!
//! ```text
//! mask(route: 4 bytes ‖ the packet number's low 4 bytes) ‖ AES-128-GCM(packet)
//! ```

use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::Side;

const HEADER: usize = 8;
const TAG: usize = 16;
/// What sealing adds to a packet.
pub const SEAL_OVERHEAD: usize = HEADER + TAG;
/// A key seals 2 to the power of this many packets, which is QUIC's limit (RFC 9001, section 6.6).
const KEY_LIFE_BITS: u32 = 23;

/// Hides a datagram's header from an observer. Its tag is the nonce.
#[derive(Clone)]
pub struct Mask([u8; 32]);

impl Mask {
    /// The mask with this key.
    pub fn new(key: [u8; 32]) -> Self {
        Self(key)
    }

    /// Its key.
    pub fn key(&self) -> [u8; 32] {
        self.0
    }

    /// Masks or unmasks a datagram, and returns what its first 4 bytes then say: its route, if unmasked.
    pub fn apply(&self, datagram: &mut [u8]) -> Option<u32> {
        let (header, rest) = datagram.split_first_chunk_mut::<HEADER>()?;
        let stream = blake3::keyed_hash(&self.0, rest.last_chunk::<TAG>()?);
        header.iter_mut().zip(stream.as_bytes()).for_each(|(byte, key)| *byte ^= key);
        header.first_chunk().copied().map(u32::from_be_bytes)
    }
}

/// The keys of one lane, which only the session's two ends have.
pub struct Seal {
    sending: Keys,
    receiving: Keys,
}

/// One direction's series of keys, and the last that was used.
struct Keys {
    secret: [u8; 32],
    sender: Side,
    current: Option<(u64, LessSafeKey)>,
}

impl Keys {
    fn of(&mut self, number: u64) -> &LessSafeKey {
        let phase = number >> KEY_LIFE_BITS;
        self.current.take_if(|(current, _)| *current != phase);
        let derive = || {
            let mut hasher = blake3::Hasher::new_keyed(&self.secret);
            hasher.update(&[u8::from(self.sender == Side::Relay)]).update(&phase.to_be_bytes());
            let key = UnboundKey::new(&AES_128_GCM, &hasher.finalize().as_bytes()[..16]);
            (phase, LessSafeKey::new(key.expect("16 bytes")))
        };
        &self.current.get_or_insert_with(derive).1
    }
}

impl Seal {
    /// Derives them from a secret that is used for no other lane.
    pub fn new(secret: &[u8; 32], side: Side) -> Self {
        let keys = |sender| Keys { secret: *secret, sender, current: None };
        let peer = if side == Side::Client { Side::Relay } else { Side::Client };
        Self { sending: keys(side), receiving: keys(peer) }
    }

    /// Begins a datagram at the end of `out`. Its packet is to be appended.
    pub fn begin(out: &mut Vec<u8>) {
        out.extend_from_slice(&[0; HEADER]);
    }

    /// Seals the datagram that was begun at `start`. It is still to be masked.
    pub fn seal(&mut self, route: u32, number: u64, out: &mut Vec<u8>, start: usize) {
        let (header, packet) = out[start..].split_at_mut(HEADER);
        header.copy_from_slice(&(u64::from(route) << 32 | number & 0xffff_ffff).to_be_bytes());
        let tag =
            self.sending.of(number).seal_in_place_separate_tag(nonce(number), Aad::empty(), packet);
        out.extend_from_slice(tag.expect("a packet is short").as_ref());
    }

    /// Opens an unmasked datagram in place, and returns its number and where its packet lies.
    pub fn open(&mut self, datagram: &mut [u8], expected: u64) -> Option<(u64, Range<usize>)> {
        let (header, sealed) = datagram.split_first_chunk_mut::<HEADER>()?;
        let ahead = (u64::from_be_bytes(*header) as u32).wrapping_sub(expected as u32) as i32;
        let number = expected.checked_add_signed(ahead.into())?;
        let packet =
            self.receiving.of(number).open_in_place(nonce(number), Aad::empty(), sealed).ok()?;
        Some((number, HEADER..HEADER + packet.len()))
    }
}

fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealed(number: u64) -> Vec<u8> {
        let mut datagram = Vec::new();
        Seal::begin(&mut datagram);
        datagram.extend(b"packet");
        Seal::new(&[1; 32], Side::Client).seal(7, number, &mut datagram, 0);
        datagram
    }

    #[test]
    fn a_packet_opens_across_a_change_of_key_and_a_wrap_of_its_number() {
        let mut relay = Seal::new(&[1; 32], Side::Relay);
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
        assert!(Seal::new(&[1; 32], Side::Client).open(&mut sealed(3), 0).is_none());
        for at in 4..sealed(3).len() {
            let mut datagram = sealed(3);
            datagram[at] ^= 1;
            assert!(Seal::new(&[1; 32], Side::Relay).open(&mut datagram, 0).is_none());
        }
    }

    #[test]
    fn a_masked_header_shows_no_bit_of_its_route() {
        let mask = Mask::new([2; 32]);
        let mut ones = [0; 8 * HEADER];
        for number in 0..1200 {
            let mut datagram = sealed(number);
            mask.apply(&mut datagram);
            for (bit, count) in ones.iter_mut().enumerate() {
                *count += usize::from(datagram[bit / 8] >> (bit % 8) & 1);
            }
            assert_eq!(mask.apply(&mut datagram), Some(7));
        }
        // Of 1,200 fair bits, 600 are ones, with a standard deviation of 17.
        assert!(ones.iter().all(|count| (500..700).contains(count)), "{ones:?}");
    }
}
