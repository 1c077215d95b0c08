//! What each relay's uplink carried, so that every byte of a full link is accounted for.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::link::OFFLOAD_HEADER;
use crate::live::address::Owner;
use crate::population::Member;

/// IPv4, and TCP with timestamps. A QUIC packet's headers and tag come to about the same.
const HEADER_BYTES: usize = 52;
/// A segment with less payload is an acknowledgement, a pong, a grant of credit or the like.
const SMALL_PAYLOAD: usize = 200;

/// What bytes on an uplink were for. Each byte is of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Headers,
    SmallSegments,
    ToUsers,
    ToOrigins,
    ToRelays,
    ToProbers,
    ToValidators,
    /// Data that was lost beyond the link.
    Lost,
}

/// The bytes that one uplink has sent since they were last taken.
#[derive(Debug, Default)]
pub struct LinkUse([AtomicU64; Self::KINDS.len()]);

impl LinkUse {
    /// The names of the totals, in the order of [`Self::take`].
    pub const KINDS: [&str; 8] = [
        "headers",
        "small_segments",
        "to_users",
        "to_origins",
        "to_relays",
        "to_probers",
        "to_validators",
        "lost",
    ];

    /// Counts a packet as the shaper did: with headers for each of its segments.
    pub fn record(&self, packet: &[u8], to: Owner, is_lost: bool) {
        let length = packet.len() - OFFLOAD_HEADER;
        let payload = length.saturating_sub(HEADER_BYTES);
        if payload < SMALL_PAYLOAD {
            return self.add(Kind::SmallSegments, length);
        }
        // `gso_size` in `struct virtio_net_hdr`, which is 0 for a single segment.
        let segment = usize::from(u16::from_ne_bytes([packet[4], packet[5]]));
        let segments = if segment == 0 { 1 } else { payload.div_ceil(segment) };
        self.add(Kind::Headers, segments * HEADER_BYTES);
        let kind = match to {
            _ if is_lost => Kind::Lost,
            Owner::Member(Member::User(_), _) => Kind::ToUsers,
            Owner::Member(Member::Relay(_), _) => Kind::ToRelays,
            Owner::Member(Member::Prober(_), _) => Kind::ToProbers,
            Owner::Member(Member::Validator(_), _) => Kind::ToValidators,
            Owner::Origin(_) | Owner::Observer(_) => Kind::ToOrigins,
        };
        self.add(kind, payload);
    }

    /// Returns the totals, and starts them again from zero.
    pub fn take(&self) -> Vec<u64> {
        self.0.iter().map(|total| total.swap(0, Relaxed)).collect()
    }

    fn add(&self, kind: Kind, bytes: usize) {
        self.0[kind as usize].fetch_add(bytes as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_that_the_shaper_counts_is_of_one_kind() {
        let user = Owner::Member(Member::User(0), 0);
        let packet = |payload| vec![0; OFFLOAD_HEADER + HEADER_BYTES + payload];
        let mut three_segments = packet(3000);
        three_segments[4..6].copy_from_slice(&1448u16.to_ne_bytes());
        let link = LinkUse::default();
        link.record(&three_segments, user, false);
        link.record(&packet(0), user, false);
        link.record(&packet(1000), user, true);
        link.record(&packet(500), Owner::Member(Member::Validator(0), 0), false);
        assert_eq!(link.take(), [5 * 52, 52, 3000, 0, 0, 0, 500, 1000]);
        assert_eq!(link.take(), [0; 8]);
    }
}
