//! One of a handshake's packet number spaces: its keys, and what has arrived in it (RFC 9000, section 12.3).

use std::collections::{BTreeMap, BTreeSet};

use tollgate_mux::PacketKeys;
use tollgate_runtime::random_range;

use super::packet::{put_varint, take_counted, take_varint};

pub(super) const PADDING: u8 = 0x00;
pub(super) const PING: u8 = 0x01;
const ACK: u8 = 0x02;
const ACK_WITH_ECN: u8 = 0x03;
pub(super) const CRYPTO: u8 = 0x06;
pub(super) const CONNECTION_CLOSE: u8 = 0x1c;

/// Twice what the longest chain of certificates takes.
const MOST_PACKETS: usize = 128;
const MOST_ACK_RANGES: usize = 16;

pub(super) struct Space {
    pub sending: PacketKeys,
    pub receiving: PacketKeys,
    arrived: BTreeSet<u64>,
    pub owes_ack: bool,
    /// TLS's bytes that have come ahead of others, by offset.
    pieces: BTreeMap<(u64, usize), Vec<u8>>,
    joined: u64,
    /// Those that are in order, and have not been taken.
    pub unread: Vec<u8>,
}

/// What became of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    Ignored,
    Taken,
    /// It closes the connection, or has a frame that does not belong in a handshake.
    Fatal,
}

impl Space {
    pub fn new([sending, receiving]: [PacketKeys; 2]) -> Self {
        Self {
            sending,
            receiving,
            arrived: BTreeSet::new(),
            owes_ack: false,
            pieces: BTreeMap::new(),
            joined: 0,
            unread: Vec::new(),
        }
    }

    pub fn has_heard(&self) -> bool {
        !self.arrived.is_empty()
    }

    pub fn handle_packet(&mut self, packet: &mut [u8], number_at: usize) -> Arrival {
        let expected = self.arrived.last().map_or(0, |last| last + 1);
        let Some((number, frames)) = self.receiving.open(packet, number_at, expected) else {
            return Arrival::Ignored;
        };
        if !self.arrived.insert(number) {
            return Arrival::Ignored;
        }
        if self.arrived.len() > MOST_PACKETS || self.handle_frames(&packet[frames]).is_none() {
            return Arrival::Fatal;
        }
        while let Some(next) = self.pieces.first_entry().filter(|it| it.key().0 <= self.joined) {
            let ((offset, _), piece) = next.remove_entry();
            let new = piece.get((self.joined - offset) as usize..).unwrap_or_default();
            self.unread.extend(new);
            self.joined += new.len() as u64;
        }
        Arrival::Taken
    }

    fn handle_frames(&mut self, mut frames: &[u8]) -> Option<()> {
        let frames = &mut frames;
        while let Some(&kind) = frames.split_off_first() {
            self.owes_ack |= kind == PING || kind == CRYPTO;
            match kind {
                PADDING | PING => {}
                CRYPTO => {
                    let offset = take_varint(frames)?;
                    let piece = take_counted(frames)?;
                    self.pieces.insert((offset, piece.len()), piece.to_vec());
                }
                ACK | ACK_WITH_ECN => {
                    let _largest_and_delay = (take_varint(frames)?, take_varint(frames)?);
                    let ranges = take_varint(frames)?;
                    for _ in 0..1 + 2 * ranges + 3 * u64::from(kind == ACK_WITH_ECN) {
                        take_varint(frames)?;
                    }
                }
                _ => return None,
            }
        }
        Some(())
    }

    /// An `ACK` frame, or nothing if nothing has arrived.
    pub fn ack(&mut self) -> Vec<u8> {
        self.owes_ack = false;
        let numbers = Vec::from_iter(self.arrived.iter().rev().copied());
        let runs = numbers.chunk_by(|higher, lower| *higher == lower + 1).take(MOST_ACK_RANGES);
        let runs = Vec::from_iter(runs);
        let Some(first) = runs.first() else { return Vec::new() };
        // From 1 to 3 ms, in units of 8 microseconds.
        let delay = random_range(125..375);
        let mut fields = vec![first[0], delay, runs.len() as u64 - 1, first.len() as u64 - 1];
        for [above, run] in runs.array_windows() {
            fields.extend([above[above.len() - 1] - run[0] - 2, run.len() as u64 - 1]);
        }
        let mut frame = vec![ACK];
        fields.into_iter().for_each(|field| put_varint(&mut frame, field));
        frame
    }
}
