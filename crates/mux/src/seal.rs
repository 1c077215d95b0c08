//! Encryption of a UDP lane's packets. An ordered lane's carrier does its own.
//!
//! ```text
//! mask(route: 4 bytes ‖ the packet number's low 4 bytes) ‖ AES-128-GCM(packet)
//! ```

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::{LaneId, Side};

const HEADER: usize = 8;
const TAG: usize = 16;
/// What sealing adds to a packet.
pub const SEAL_OVERHEAD: usize = HEADER + TAG;

/// Hides a datagram's header from anyone without the relay's secret. Its tag is the nonce.
#[derive(Clone)]
pub struct Mask([u8; 32]);

impl Mask {
    /// The mask for datagrams to and from the relay that has this secret.
    pub fn new(secret: &[u8]) -> Self {
        Self(blake3::derive_key("tollgate/lane-mask/1", secret))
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
    sending: LessSafeKey,
    receiving: LessSafeKey,
}

impl Seal {
    /// Derives them from a secret of the session's handshake.
    pub fn new(secret: &[u8; 32], lane: LaneId, side: Side) -> Self {
        let both = blake3::keyed_hash(secret, &lane.to_be_bytes());
        let (up, down) = both.as_bytes().split_at(16);
        let key = |bytes| LessSafeKey::new(UnboundKey::new(&AES_128_GCM, bytes).expect("16 bytes"));
        let (sending, receiving) = if side == Side::Client { (up, down) } else { (down, up) };
        Self { sending: key(sending), receiving: key(receiving) }
    }

    /// Begins a datagram at the end of `out`. Its packet is to be appended.
    pub fn begin(out: &mut Vec<u8>) {
        out.extend_from_slice(&[0; HEADER]);
    }

    /// Seals the datagram that was begun at `start`. It is still to be masked.
    pub fn seal(&self, route: u32, number: u64, out: &mut Vec<u8>, start: usize) {
        let (header, packet) = out[start..].split_at_mut(HEADER);
        header.copy_from_slice(&(u64::from(route) << 32 | number & 0xffff_ffff).to_be_bytes());
        let tag = self.sending.seal_in_place_separate_tag(nonce(number), Aad::empty(), packet);
        out.extend_from_slice(tag.expect("a packet is short").as_ref());
    }

    /// Opens an unmasked datagram in place, and returns its number and where its packet lies.
    pub fn open(
        &self,
        datagram: &mut [u8],
        expected: u64,
    ) -> Option<(u64, std::ops::Range<usize>)> {
        let (header, sealed) = datagram.split_first_chunk_mut::<HEADER>()?;
        let ahead = (u64::from_be_bytes(*header) as u32).wrapping_sub(expected as u32) as i32;
        let number = expected.checked_add_signed(ahead.into())?;
        let packet = self.receiving.open_in_place(nonce(number), Aad::empty(), sealed).ok()?;
        Some((number, HEADER..HEADER + packet.len()))
    }
}

fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}
