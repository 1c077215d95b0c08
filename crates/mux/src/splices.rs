//! Payload that a packet refers to, and has no copy of.

use std::ops::Range;

use bytes::Bytes;

/// A shorter part is cheaper to copy.
const SHORTEST: usize = 2048;

/// The parts of a packet that are not in its vector, each with its place in that.
#[derive(Debug, Default)]
pub struct Splices(Vec<(usize, Bytes)>);

impl Splices {
    /// The whole packet in order, given its vector.
    pub fn interleave<'a>(&'a self, out: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let last = self.0.last().map_or(0, |(at, _)| *at);
        let mut start = 0;
        (self.0.iter())
            .flat_map(move |(at, bytes)| [&out[std::mem::replace(&mut start, *at)..*at], bytes])
            .chain([&out[last..]])
    }

    /// How many bytes they add to the packet.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, bytes)| bytes.len()).sum()
    }

    /// Lets go of them.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Takes a part of `chunk` if it is long enough, and returns whether it was.
    pub(crate) fn offer(&mut self, at: usize, chunk: &Bytes, part: Range<usize>) -> bool {
        let is_long = part.len() >= SHORTEST;
        self.0.extend(is_long.then(|| (at, chunk.slice(part))));
        is_long
    }
}
