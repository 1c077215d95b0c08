//! What a UDP lane must show before it carries anything: that the peer is at its address (path
//! validation, RFC 9000, section 8.2), and that a ping gets through. The handshake that opened it has
//! shown that full packets do.

use crate::parity::PARITY_OVERHEAD;

/// What a datagram of 1,250 bytes holds.
pub const USUAL_DATAGRAM_PACKET: usize = 1230;

#[derive(Debug, Default)]
pub(crate) struct Path {
    /// The token that the peer has yet to send back.
    pub challenge: Option<u64>,
    /// The token to send back to the peer.
    pub response: Option<u64>,
    /// Until then, one short packet may be sent for each that comes, so a forged address gains no flood.
    replies: u32,
    is_answered: bool,
    /// The longest packet, if the host has said.
    pub size: Option<usize>,
}

impl Path {
    pub fn is_proven(&self) -> bool {
        self.is_answered && self.challenge.is_none()
    }

    /// Whether a ping has yet to be answered.
    pub fn is_probing(&self) -> bool {
        !self.is_answered && self.challenge.is_none()
    }

    /// The longest packet of frames. Parity needs room for its own header, and an even length.
    pub fn packet_size(&self) -> usize {
        (self.size.unwrap_or(USUAL_DATAGRAM_PACKET) + 1 - PARITY_OVERHEAD) & !1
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

    pub fn handle_acked(&mut self) {
        self.is_answered = true;
    }
}
