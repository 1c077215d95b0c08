//! Makes every UDP datagram look like random bytes, in the manner of Hysteria 2's Salamander.
//!
//! Each is masked under the relay's bridge secret, with its own last 16 bytes as the nonce.
//!
//! ```text
//! QUIC packet with a short header:  mask(first 32 bytes) | the rest, which ends in its AEAD tag
//! STUN, handshake or a small one:   mask(0x80 | length: u16 | datagram | padding) | nonce
//! ```
//!
//! The first form carries the bulk. Only its header needs hiding, and it does not grow.

use tollgate_protocol::{BridgeSecret, Digest};
use tollgate_runtime::{random, random_range};

use crate::mask::mask;

const NONCE_BYTES: usize = 16;
/// Covers the flags, the longest connection id and the packet number.
const SHORT_HEADER_BYTES: usize = 32;
/// QUIC's bit for a long header (RFC 8999, section 5).
const WRAPPED: u8 = 0x80;
const WRAPPER_BYTES: usize = 3;
/// A wrapped datagram is padded to no more than this, unless it is nearly that long already.
pub const LONGEST_SHORT_DATAGRAM: usize = 512;
/// What a longer one gets at most. QUIC's 1,200 bytes then still fit in an IPv4 packet of 1,280.
const MOST_LONG_PADDING: usize = 32;

/// A QUIC packet this small, such as an acknowledgement, would have one of a few sizes.
const LONGEST_SMALL_PACKET: usize = 256;

/// Masks and unmasks the datagrams to and from one relay.
#[derive(Clone, Copy, Debug)]
pub struct DatagramMask(Digest);

impl DatagramMask {
    /// The mask of the relay with this secret.
    pub fn new(secret: BridgeSecret) -> Self {
        Self(Digest::of("tollgate/datagram/1", &secret))
    }

    /// Masks and pads any datagram.
    pub fn wrap(&self, datagram: &[u8]) -> Vec<u8> {
        let unpadded = WRAPPER_BYTES + datagram.len() + NONCE_BYTES;
        let is_short = unpadded <= LONGEST_SHORT_DATAGRAM;
        self.wrap_within(
            datagram,
            if is_short { LONGEST_SHORT_DATAGRAM } else { unpadded + MOST_LONG_PADDING },
        )
    }

    /// Masks a datagram, and pads it to no more than `longest` bytes in all.
    pub fn wrap_within(&self, datagram: &[u8], longest: usize) -> Vec<u8> {
        let mut body = [&[WRAPPED][..], &(datagram.len() as u16).to_be_bytes(), datagram].concat();
        let room = longest.saturating_sub(body.len() + NONCE_BYTES);
        body.resize(body.len() + random_range(0..=room), 0);
        let nonce: [u8; NONCE_BYTES] = random();
        mask(&self.0, &nonce, &mut body);
        body.extend(nonce);
        body
    }

    /// Wraps a QUIC packet if it is small. Acknowledgements are many, so it adds little.
    pub fn wrap_if_small(&self, packet: &[u8]) -> Option<Vec<u8>> {
        let longest = WRAPPER_BYTES + packet.len() + NONCE_BYTES + MOST_LONG_PADDING;
        (packet.len() <= LONGEST_SMALL_PACKET).then(|| self.wrap_within(packet, longest))
    }

    /// Whether a QUIC datagram needs [`Self::wrap`], and not [`Self::mask_short_header`].
    pub fn needs_wrapping(datagram: &[u8]) -> bool {
        datagram.len() <= NONCE_BYTES || datagram[0] & WRAPPED != 0
    }

    /// Masks a QUIC packet with a short header, in place.
    pub fn mask_short_header(&self, packet: &mut [u8]) {
        if let Some((body, nonce)) = packet.split_last_chunk_mut::<NONCE_BYTES>() {
            let header = body.len().min(SHORT_HEADER_BYTES);
            mask(&self.0, nonce, &mut body[..header]);
        }
    }

    /// Undoes either form in place, and returns the datagram, which starts where the buffer does.
    /// Nothing is authenticated here: what was not masked with this key comes out as noise.
    pub fn unmask<'a>(&self, received: &'a mut [u8]) -> &'a [u8] {
        self.mask_short_header(received);
        if received.first().is_none_or(|first| first & WRAPPED == 0) {
            return received;
        }
        self.mask_short_header(received);
        let Some((body, nonce)) = received.split_last_chunk_mut::<NONCE_BYTES>() else {
            return &[];
        };
        mask(&self.0, nonce, body);
        let &[WRAPPED, high, low, ..] = &*body else { return &[] };
        let length = usize::from(u16::from_be_bytes([high, low]));
        if WRAPPER_BYTES + length > body.len() {
            return &[];
        }
        body.copy_within(WRAPPER_BYTES..WRAPPER_BYTES + length, 0);
        &body[..length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_come_back_whole_and_show_no_bit_of_a_header() {
        let mask = DatagramMask::new(BridgeSecret([1; 16]));
        let mut ones = [[0; 17 * 8]; 2];
        for length in 40..1240 {
            let packet = [vec![0x40; length - NONCE_BYTES], random::<[u8; 16]>().into()].concat();
            let mut short = packet.clone();
            mask.mask_short_header(&mut short);
            for (mut sent, ones) in [short, mask.wrap(&packet)].into_iter().zip(&mut ones) {
                for (bit, count) in ones.iter_mut().enumerate() {
                    *count += usize::from(sent[bit / 8] >> (bit % 8) & 1);
                }
                assert_eq!(mask.unmask(&mut sent), packet);
            }
        }
        // Of 1,200 fair bits, 600 are ones, with a standard deviation of 17.
        assert!(ones.as_flattened().iter().all(|count| (450..750).contains(count)), "{ones:?}");
    }

    #[test]
    fn noise_of_any_length_is_survived() {
        let mask = DatagramMask::new(BridgeSecret([1; 16]));
        for length in (0..64).cycle().take(100_000) {
            assert!(mask.unmask(&mut random::<[u8; 64]>()[..length]).len() <= length);
        }
    }
}
