//! Keeps uploads that their destinations are slow to read from taking a connection's whole window.
//!
//! What waits for such a destination counts against HTTP/2's connection window. So the window grows
//! by that much, up to twice its size. When even that is nearly used up, every stream's window is cut, so
//! that those which are full take no more, and the connection's grows by enough for all the others.
//!
//! None is reset: for many seconds, a destination that reads slowly looks like one that has stopped.

use std::collections::BTreeMap;

use h2::FlowControl;
use parking_lot::Mutex;
use tollgate_transport::wire;

/// One connection's streams whose destinations are behind, by stream number.
#[derive(Default)]
pub(super) struct BlockedUploads(Mutex<BTreeMap<u32, FlowControl>>);

impl BlockedUploads {
    /// A stream's window while those hold too much: one frame.
    pub const CUT_WINDOW: u32 = 16 << 10;

    pub fn insert(&self, stream: u32, flow: FlowControl) {
        self.0.lock().insert(stream, flow);
    }

    pub fn remove(&self, stream: u32) {
        self.0.lock().remove(&stream);
    }

    /// How much they hold.
    pub fn held(&self) -> u32 {
        self.0.lock().values().map(|flow| flow.used_capacity() as u32).sum()
    }

    /// Whether streams' windows have to be cut, on a connection whose other streams should have `wanted`.
    pub fn is_too_much(held: u32, wanted: u32) -> bool {
        held > wanted + wanted / 2
    }

    /// The connection window that leaves the other streams `wanted`, or half of that once `is_cut`.
    pub fn connection_window(held: u32, wanted: u32, is_cut: bool) -> u32 {
        let usual = wanted + held.min(wanted);
        let reserve = if is_cut { wire::MAX_STREAMS * Self::CUT_WINDOW } else { 0 };
        (held + wanted / 2).clamp(usual, usual + reserve)
    }
}
