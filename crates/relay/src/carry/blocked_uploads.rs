//! Keeps uploads that their destinations are not reading from taking a connection's whole window.
//!
//! What waits for such a destination counts against HTTP/2's connection window. So the window grows
//! by that much, up to twice its size. When even that is nearly used up, the upload that has been
//! blocked longest is reset, since otherwise no stream could send a byte.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use h2::FlowControl;
use parking_lot::Mutex;
use tokio::time::Instant;

/// One connection's streams whose destinations take no more, by stream number.
#[derive(Default)]
pub(super) struct BlockedUploads(Mutex<BTreeMap<u32, Blocked>>);

struct Blocked {
    since: Instant,
    flow: FlowControl,
    waker: Waker,
    is_evicted: bool,
}

impl BlockedUploads {
    /// A destination that reads at all takes something within this time.
    const MIN_BLOCKED: Duration = Duration::from_secs(5);

    /// Notes that a stream is blocked, until it is [removed](Self::remove). It is ready once the
    /// stream has to be reset.
    pub fn poll_evicted(&self, stream: u32, flow: &FlowControl, cx: &Context<'_>) -> Poll<()> {
        let mut streams = self.0.lock();
        let blocked = streams.entry(stream).or_insert_with(|| Blocked {
            since: Instant::now(),
            flow: flow.clone(),
            waker: cx.waker().clone(),
            is_evicted: false,
        });
        if blocked.is_evicted { Poll::Ready(()) } else { Poll::Pending }
    }

    pub fn remove(&self, stream: u32) {
        self.0.lock().remove(&stream);
    }

    /// The connection window that leaves the other streams `wanted`, or at least half of that.
    pub fn make_room(&self, wanted: u32) -> u32 {
        let mut streams = self.0.lock();
        let held_by = |blocked: &Blocked| blocked.flow.used_capacity() as u32;
        let held: u32 = streams.values().map(held_by).sum();
        let mut excess = held.saturating_sub(wanted + wanted / 2);
        if excess > 0 {
            let mut oldest_first: Vec<_> = streams.values_mut().collect();
            oldest_first.sort_by_key(|blocked| blocked.since);
            for blocked in oldest_first {
                if excess == 0 || blocked.since.elapsed() < Self::MIN_BLOCKED {
                    break;
                }
                excess = excess.saturating_sub(held_by(blocked));
                if !std::mem::replace(&mut blocked.is_evicted, true) {
                    blocked.waker.wake_by_ref();
                }
            }
        }
        wanted + held.min(wanted)
    }
}
