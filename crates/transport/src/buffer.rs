//! Buffers for bulk, which each thread lends out and takes back.
//!
//! An allocation of this size misses the allocator's fast path, and its memory is in no cache. So the one that
//! came back last is lent first. A connection has one only while it uses it, so an idle one costs no memory.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;

/// The most that a thread keeps.
const MOST_SPARE: usize = 16;

thread_local! {
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// A vector that is *wide*, with a lent allocation, or has one of its own.
#[derive(Debug, Default)]
pub struct Buffer(Vec<u8>);

impl Buffer {
    /// The capacity of a wide one. It holds the longest packet with all its framing.
    pub const BYTES: usize = 256 << 10;
    /// Fewer bytes than this may not keep a wide buffer while they wait.
    const WELL_FILLED: usize = Self::BYTES / 4 * 3;

    /// An empty wide buffer.
    pub fn wide() -> Self {
        Self(SPARE.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(Self::BYTES)))
    }

    /// An empty buffer for exactly so many bytes.
    pub(crate) fn with_capacity(bytes: usize) -> Self {
        if bytes >= Self::WELL_FILLED { Self::wide() } else { Self(Vec::with_capacity(bytes)) }
    }

    /// Drops the bytes before `start`, and makes room for bulk after the rest.
    pub(crate) fn widen(&mut self, start: usize) {
        if self.is_wide() {
            self.0.drain(..start);
        } else {
            let narrow = std::mem::replace(self, Self::wide());
            self.0.extend_from_slice(&narrow[start..]);
        }
    }

    /// Readies it for a wait.
    pub(crate) fn narrow(&mut self) {
        if self.is_wide() && self.len() < Self::WELL_FILLED {
            *self = Self(self.to_vec());
        }
    }

    /// Its bytes, in at most 4/3 of their size.
    pub fn freeze(mut self) -> Bytes {
        self.narrow();
        if self.is_wide() { Bytes::from_owner(self) } else { std::mem::take(&mut self.0).into() }
    }

    fn is_wide(&self) -> bool {
        self.0.capacity() == Self::BYTES
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.is_wide() {
            self.0.clear();
            // The thread may be ending.
            let _ = SPARE.try_with(|spare| {
                let mut spare = spare.borrow_mut();
                if spare.len() == MOST_SPARE {
                    spare.remove(0);
                }
                spare.push(std::mem::take(&mut self.0));
            });
        }
    }
}

impl Deref for Buffer {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_chunk_keeps_its_buffer() {
        let filled = |length| {
            let mut buffer = Buffer::wide();
            assert!(buffer.is_empty());
            buffer.resize(length, 7);
            (buffer.as_ptr(), buffer.freeze())
        };
        let (first, short) = filled(Buffer::BYTES / 2);
        assert_ne!(short.as_ptr(), first);
        let (second, long) = filled(Buffer::BYTES - 1);
        assert_eq!([second, long.as_ptr()], [first; 2]);
        assert_ne!(filled(1).0, first);
        drop(long);
        assert_eq!(filled(1).0, first);
        assert_eq!(short, vec![7; Buffer::BYTES / 2]);
    }
}
