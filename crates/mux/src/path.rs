//! What a UDP lane must show before it carries anything: that the peer is at its address (path
//! validation, RFC 9000, section 8.2), and that full packets get through.

use crate::SEAL_OVERHEAD;

/// A sealed packet is 1,400 bytes, which fits PPPoE and IPv6.
pub const MAX_DATAGRAM_PACKET: usize = 1400 - SEAL_OVERHEAD;
/// If none of those gets through, it is 1,200, which fits any path.
const SAFE_DATAGRAM_PACKET: usize = 1200 - SEAL_OVERHEAD;
/// So many full pings are tried first. At 5% loss each way, all fail once in 1,000.
const FULL_TRIES: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct Path {
    /// The token that the peer has yet to send back.
    pub challenge: Option<u64>,
    /// The token to send back to the peer.
    pub response: Option<u64>,
    /// Until then, one short packet may be sent for each that comes, so a forged address gains no flood.
    replies: u32,
    is_size_known: bool,
    failed_tries: u32,
}

impl Path {
    pub fn is_proven(&self) -> bool {
        self.is_size_known && self.challenge.is_none()
    }

    /// Whether a ping should be padded to [`Self::packet_size`].
    pub fn is_probing(&self) -> bool {
        !self.is_size_known && self.challenge.is_none()
    }

    pub fn packet_size(&self) -> usize {
        if self.failed_tries < FULL_TRIES { MAX_DATAGRAM_PACKET } else { SAFE_DATAGRAM_PACKET }
    }

    pub fn may_send(&self) -> bool {
        self.challenge.is_none() || self.replies > 0
    }

    pub fn handle_moved(&mut self, token: u64) {
        self.challenge = Some(token);
        self.replies = 1;
    }

    /// Returns whether the packet answered the challenge.
    pub fn handle_packet(&mut self, challenge: Option<u64>, response: Option<u64>) -> bool {
        self.replies = 1;
        self.response = challenge.or(self.response);
        self.challenge.take_if(|token| Some(*token) == response).is_some()
    }

    pub fn handle_sent(&mut self) {
        self.replies = 0;
        self.response = None;
    }

    pub fn handle_acked(&mut self, bytes: u64) {
        self.is_size_known |= bytes >= self.packet_size() as u64;
    }

    pub fn handle_probe_lost(&mut self) {
        self.failed_tries = self.failed_tries.saturating_add(1);
    }
}
