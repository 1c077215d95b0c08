//! Whole datagrams that wait for their reader.
//!
//! A sender is limited only in bytes, so the memory for a datagram must stay in proportion to its size.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

/// So many sizes count as one fragment, which lets a buffer fill with datagrams of one byte.
const SIZES_PER_FRAGMENT: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct DatagramQueue {
    bytes: BytesMut,
    sizes: VecDeque<u32>,
}

impl DatagramQueue {
    /// Adds the datagram that these pieces make up, unless it is empty.
    pub fn push(&mut self, pieces: impl Iterator<Item = Bytes>) {
        let before = self.bytes.len();
        self.bytes.extend(pieces);
        if self.bytes.len() > before {
            self.sizes.push_back((self.bytes.len() - before) as u32);
        }
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        let datagram = self.bytes.split_to(self.sizes.pop_front()? as usize).freeze();
        // A queue that was long once must not keep that memory.
        if self.sizes.len() < self.sizes.capacity() / 4 {
            self.sizes.shrink_to_fit();
            self.bytes = BytesMut::from(&self.bytes[..]);
        }
        Some(datagram)
    }

    pub fn fragments(&self) -> usize {
        self.sizes.len() / SIZES_PER_FRAGMENT
    }
}
