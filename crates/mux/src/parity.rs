//! Reed-Solomon parity behind a burst on a lossy UDP lane.
//!
//! A packet that is lost in the last round trip of a download costs one more round trip, in which
//! the link is idle. So when a relay's lane runs dry, it sends parity over what it has in flight, and
//! the client rebuilds what it missed. A rebuilt packet is not acknowledged, so it still counts as lost.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use crate::Time;
use crate::header::{Header, PADDING, Shard};

/// A packet of parity is this much longer than those that it covers, with a byte of padding.
pub const PARITY_OVERHEAD: usize = 8;
/// A block has so many packets, which is a round trip of 200 ms at 28 Mbit/s.
const MOST_PACKETS: usize = 512;
/// For fewer than these, parity would be a copy.
const FEWEST_PACKETS: usize = 4;
const MOST_SHARDS: usize = 64;
/// Parity is not paid for, so it may be only this part of a lane's packets.
const SHARE: f64 = 1.0 / 16.0;
/// There is enough for the mean loss and this many standard deviations.
const MARGIN: f64 = 2.0;
/// A lane that has been dry for this long is not just waiting for its source's next write.
const DRY_TIME: Duration = Duration::from_millis(8);

/// The sending side.
#[derive(Debug, Default)]
pub(crate) struct Protector {
    /// The packets up to the newest, with their numbers.
    block: VecDeque<(u64, Vec<u8>)>,
    dry_since: Option<Time>,
    /// How many packets of parity have been earned.
    earned: f64,
    /// Parity that has yet to be sent, last first, and the first packet that it covers.
    shards: Vec<(Shard, Vec<u8>)>,
    first: u64,
}

impl Protector {
    pub fn handle_sent(&mut self, number: u64, packet: &[u8], is_dry: bool, now: Time) {
        if self.block.back().is_some_and(|(last, _)| last + 1 != number) {
            self.block.clear();
        }
        if self.block.len() == MOST_PACKETS {
            self.block.pop_front();
        }
        self.block.push_back((number, packet.to_vec()));
        self.earned = (self.earned + SHARE).min(MOST_SHARDS as f64);
        self.dry_since = is_dry.then(|| self.dry_since.unwrap_or(now));
    }

    /// The fate of the packets before `end` is known.
    pub fn handle_acked(&mut self, end: u64) {
        while self.block.pop_front_if(|(number, _)| *number < end).is_some() {}
    }

    pub fn has_shards(&self) -> bool {
        !self.shards.is_empty()
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.dry_since.filter(|_| self.block.len() >= FEWEST_PACKETS).map(|since| since + DRY_TIME)
    }

    /// Covers the block, if it is time. Its packets are padded to `size`.
    pub fn handle_timeout(&mut self, loss: f64, size: usize, now: Time) {
        if self.next_timer().is_none_or(|at| now < at) {
            return;
        }
        self.dry_since = None;
        let count = self.block.len();
        let expected = loss * count as f64;
        let total = (expected + MARGIN * expected.sqrt()).ceil().min(self.earned.floor());
        if total <= expected {
            return;
        }
        self.earned -= total;
        self.first = self.block[0].0;
        let packets = self.block.drain(..).map(|(_, packet)| padded(packet, size));
        let shards = reed_solomon_simd::encode(count, total as usize, packets).unwrap_or_default();
        let place = |index| Shard { back: 0, count: count as u16, total: total as u8, index };
        self.shards = shards
            .into_iter()
            .zip(0..total as u8)
            .map(|(bytes, index)| (place(index), bytes))
            .rev()
            .collect();
    }

    /// Appends a packet of parity, which will have this number.
    pub fn emit(&mut self, number: u64, out: &mut Vec<u8>) {
        if let Some((shard, bytes)) = self.shards.pop() {
            let back = u16::try_from(number - self.first).unwrap_or(0);
            Header {
                is_ping: self.shards.is_empty(),
                shard: Some(Shard { back, ..shard }),
                ..Header::default()
            }
            .encode(out);
            out.extend_from_slice(&bytes);
        }
    }
}

/// The receiving side.
#[derive(Debug, Default)]
pub(crate) struct Rebuilder {
    packets: BTreeMap<u64, Bytes>,
    /// The block that the shards are of: its first packet, its packets and its shards.
    block: (u64, u16, u8),
    shards: BTreeMap<usize, Bytes>,
}

impl Rebuilder {
    pub fn handle_packet(&mut self, number: u64, packet: Bytes) {
        self.packets.insert(number, packet);
        if self.packets.len() > MOST_PACKETS + MOST_SHARDS {
            self.packets.pop_first();
        }
    }

    /// Returns the packets that can now be rebuilt.
    pub fn handle_shard(&mut self, number: u64, shard: Shard, bytes: Bytes) -> Vec<Bytes> {
        let Shard { back, count, total, index } = shard;
        let is_sound = back >= count && usize::from(count) <= MOST_PACKETS && index < total;
        let Some(first) = number.checked_sub(back.into()).filter(|_| is_sound) else {
            return Vec::new();
        };
        if std::mem::replace(&mut self.block, (first, count, total)) != self.block {
            self.shards.clear();
        }
        let size = bytes.len() & !1;
        self.shards.insert(index.into(), bytes.slice(..size));
        let packets = self.packets.range(first..first + u64::from(count));
        let missing = usize::from(count) - packets.clone().count();
        if missing == 0 || self.shards.len() != missing {
            return Vec::new();
        }
        let packets = packets
            .map(|(number, packet)| ((number - first) as usize, padded(packet.to_vec(), size)));
        let shards = self.shards.iter().map(|(index, bytes)| (*index, bytes));
        let rebuilt = reed_solomon_simd::decode(count.into(), total.into(), packets, shards);
        rebuilt.unwrap_or_default().into_values().map(Bytes::from).collect()
    }
}

fn padded(mut packet: Vec<u8>, size: usize) -> Vec<u8> {
    packet.resize(size, PADDING);
    packet
}
