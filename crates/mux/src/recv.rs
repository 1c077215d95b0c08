//! The receiving half of a stream.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::Violation;
use crate::datagrams::DatagramQueue;
use crate::ranges::Ranges;

/// A shorter piece is copied and joined to the one before, so that it pins no packet's memory.
const SHARED_BYTES: usize = 4096;
const JOINED_BYTES: usize = 64 << 10;
/// An abandoned stream only counts what still arrives, and stops when that is this scattered.
const MAX_ABANDONED_RANGES: usize = 16;

/// What a stream has for its reader.
#[derive(Debug, PartialEq, Eq)]
pub enum Read {
    /// The next bytes, or a whole datagram.
    Data(Bytes),
    /// Nothing yet.
    Blocked,
    /// Every byte has been read, and the writer ended it with this code.
    End(u64),
    /// One side abandoned it, with this code.
    Reset(u64),
}

#[derive(Debug)]
enum Piece {
    Shared(Bytes),
    Joined(Vec<u8>),
}

impl From<Piece> for Bytes {
    fn from(piece: Piece) -> Self {
        match piece {
            Piece::Shared(bytes) => bytes,
            Piece::Joined(bytes) => bytes.into(),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Recv {
    pieces: BTreeMap<u64, Piece>,
    /// It has datagrams, and these are whole and unread.
    is_unordered: bool,
    datagrams: DatagramQueue,
    arrived: Ranges,
    pub arrived_bytes: u64,
    /// The highest offset that the peer is known to have reached.
    pub highest: u64,
    pub read: u64,
    pub taken: u64,
    /// The final size, and the writer's code.
    pub end: Option<(u64, u64)>,
    pub is_end_taken: bool,
    pub abandoned: Option<u64>,
}

impl Recv {
    /// Takes bytes from a packet of `packet_size`, which may be part of a `datagram`. Returns how many are new.
    pub fn handle_data(
        &mut self,
        offset: u64,
        bytes: &Bytes,
        datagram: Option<Range<u64>>,
        packet_size: usize,
    ) -> Result<u64, Violation> {
        let mut rest = offset..offset + bytes.len() as u64;
        self.reach(rest.end)?;
        if self.abandoned.is_some() && self.arrived.len() >= MAX_ABANDONED_RANGES {
            return Ok(0);
        }
        if self.arrived_bytes > 0 && self.is_unordered != datagram.is_some() {
            return Err(Violation::Malformed);
        }
        self.is_unordered = datagram.is_some();
        let before = self.arrived_bytes;
        while let Some(gap) = self.arrived.first_gap(rest.clone()) {
            if self.abandoned.is_none() {
                let part = (gap.start - offset) as usize..(gap.end - offset) as usize;
                self.keep(gap.start, bytes.slice(part), packet_size);
            }
            self.arrived_bytes += gap.end - gap.start;
            rest.start = gap.end;
            self.arrived.insert(gap);
        }
        if self.arrived_bytes > before
            && let Some(whole) =
                datagram.filter(|all| self.arrived.first_gap(all.clone()).is_none())
        {
            let pieces = self.pieces.extract_if(whole, |_, _| true);
            self.datagrams.push(pieces.map(|(_, piece)| piece.into()));
        }
        Ok(self.arrived_bytes - before)
    }

    fn keep(&mut self, offset: u64, bytes: Bytes, packet_size: usize) {
        if bytes.len() >= SHARED_BYTES.max(packet_size / 4) {
            self.pieces.insert(offset, Piece::Shared(bytes));
        } else if let Some((start, Piece::Joined(last))) =
            self.pieces.range_mut(..offset).next_back()
            && start + last.len() as u64 == offset
            && last.len() < JOINED_BYTES
            && !self.is_unordered
        {
            last.extend_from_slice(&bytes);
        } else {
            self.pieces.insert(offset, Piece::Joined(bytes.to_vec()));
        }
    }

    pub fn handle_end(&mut self, size: u64, code: u64) -> Result<(), Violation> {
        if size < self.highest {
            return Err(Violation::Overflow);
        }
        self.reach(size)?;
        self.end = Some((size, code));
        Ok(())
    }

    fn reach(&mut self, offset: u64) -> Result<(), Violation> {
        if self.end.is_some_and(|(size, _)| offset > size) {
            return Err(Violation::Overflow);
        }
        self.highest = self.highest.max(offset);
        Ok(())
    }

    pub fn abandon(&mut self, code: u64) {
        self.abandoned.get_or_insert(code);
        self.pieces.clear();
        self.datagrams = DatagramQueue::default();
    }

    /// The bytes that no longer take up any of the session's buffer.
    pub fn released(&self) -> u64 {
        if self.abandoned.is_some() { self.highest } else { self.taken }
    }

    /// How many pieces and holes it keeps track of.
    pub fn fragments(&self) -> u64 {
        if self.abandoned.is_some() {
            return 0;
        }
        (self.pieces.len() + self.arrived.len().saturating_sub(1) + self.datagrams.fragments())
            as u64
    }

    pub fn read(&mut self) -> Read {
        if let Some(code) = self.abandoned {
            return Read::Reset(code);
        }
        if let Some(bytes) =
            if self.is_unordered { self.datagrams.pop() } else { self.next_piece() }
        {
            self.read += bytes.len() as u64;
            return Read::Data(bytes);
        }
        match self.end {
            Some((size, code)) if size == self.read => Read::End(code),
            _ => Read::Blocked,
        }
    }

    fn next_piece(&mut self) -> Option<Bytes> {
        Some(self.pieces.first_entry().filter(|next| *next.key() == self.read)?.remove().into())
    }

    pub fn is_over(&self) -> bool {
        self.is_end_taken || self.abandoned.is_some() && self.end.is_some()
    }
}
