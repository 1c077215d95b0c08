//! The receiving half of a stream.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::Violation;
use crate::ranges::Ranges;

const FIRST_WINDOW: u64 = 512 << 10;
const MAX_WINDOW: u64 = 32 << 20;
/// Bounds the work that a peer can cause with scattered bytes. A full window with 15% loss has fewer.
const MAX_HOLES: usize = 4096;

/// The offset up to which a stream may be sent, once its reader has taken `taken` bytes. Both ends
/// compute it, so it is never sent.
pub(crate) fn window_end(taken: u64) -> u64 {
    taken + (FIRST_WINDOW + taken).min(MAX_WINDOW)
}

/// What a stream has for its reader.
#[derive(Debug, PartialEq, Eq)]
pub enum Read {
    /// The next bytes.
    Data(Bytes),
    /// Nothing yet.
    Blocked,
    /// Every byte has been read, and the writer ended it with this code.
    End(u64),
    /// One side abandoned it, with this code.
    Reset(u64),
}

#[derive(Debug, Default)]
pub(crate) struct Recv {
    chunks: BTreeMap<u64, Bytes>,
    arrived: Ranges,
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
    /// Returns how many of the bytes are new.
    pub fn handle_data(&mut self, offset: u64, bytes: &Bytes) -> Result<u64, Violation> {
        let mut rest = offset..offset + bytes.len() as u64;
        self.reach(rest.end)?;
        let mut new = 0;
        while let Some(gap) = self.arrived.first_gap(rest.clone()) {
            if self.abandoned.is_none() {
                let part = (gap.start - offset) as usize..(gap.end - offset) as usize;
                self.chunks.insert(gap.start, bytes.slice(part));
            }
            new += gap.end - gap.start;
            rest.start = gap.end;
            self.arrived.insert(gap);
        }
        if self.arrived.len() > MAX_HOLES { Err(Violation::Overflow) } else { Ok(new) }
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
        if offset > self.end.map_or(window_end(self.taken), |(size, _)| size) {
            return Err(Violation::Overflow);
        }
        self.highest = self.highest.max(offset);
        Ok(())
    }

    pub fn abandon(&mut self, code: u64) {
        self.abandoned.get_or_insert(code);
        self.chunks.clear();
    }

    /// The bytes that no longer take up any of the session's buffer.
    pub fn released(&self) -> u64 {
        if self.abandoned.is_some() { self.highest } else { self.taken }
    }

    pub fn read(&mut self) -> Read {
        if let Some(code) = self.abandoned {
            return Read::Reset(code);
        }
        if let Some(next) = self.chunks.first_entry().filter(|next| *next.key() == self.read) {
            self.read += next.get().len() as u64;
            return Read::Data(next.remove());
        }
        match self.end {
            Some((size, code)) if size == self.read => Read::End(code),
            _ => Read::Blocked,
        }
    }

    pub fn is_over(&self) -> bool {
        self.is_end_taken || self.abandoned.is_some() && self.end.is_some()
    }
}
