//! How much a peer may send over QUIC before it has been read.
//!
//! The kernel bounds what TCP buffers, but QUIC's buffers are the process's own. A relay has many
//! peers, and stops reading whenever credit runs out. So its windows start small, double while they
//! limit a connection that is being read (dynamic right-sizing: Fisk and Feng, 2001), and grow out of one pool.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(super) const LARGEST: u32 = 16 << 20;
const SMALLEST: u32 = 64 << 10;
/// A window doubles if all of it is read within this many round trips, or within [`SHORTEST_PERIOD`].
const PERIOD_RTTS: u32 = 4;
const SHORTEST_PERIOD: Duration = Duration::from_millis(200);

/// The memory that connections' windows may grow into. Clones share it.
#[derive(Clone, Debug)]
pub struct WindowPool(Arc<Mutex<u32>>);

/// One connection's window, which goes back to its pool when dropped.
#[derive(Debug)]
pub(super) struct ReceiveWindow {
    pool: WindowPool,
    size: u32,
    /// When the current period began, and what has been read in it.
    since: Instant,
    read: usize,
}

impl Default for WindowPool {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(8 * LARGEST)))
    }
}

impl ReceiveWindow {
    pub fn new(pool: &WindowPool) -> Self {
        Self { pool: pool.clone(), size: SMALLEST, since: Instant::now(), read: 0 }
    }

    pub fn size(&self) -> u32 {
        self.size
    }

    /// Counts bytes that were read, and says whether the window has grown.
    pub fn handle_read(&mut self, bytes: usize, round_trip: impl FnOnce() -> Duration) -> bool {
        self.read += bytes;
        if self.read < self.size as usize || self.size == LARGEST {
            return false;
        }
        let took = std::mem::replace(&mut self.since, Instant::now()).elapsed();
        self.read = 0;
        let is_limiting = took <= SHORTEST_PERIOD.max(PERIOD_RTTS * round_trip());
        let mut free = self.pool.0.lock();
        // No step takes over an eighth of what is left, so a few connections cannot take it all.
        let grows = is_limiting && self.size <= *free / 8;
        if grows {
            *free -= self.size;
            self.size *= 2;
        }
        grows
    }
}

impl Drop for ReceiveWindow {
    fn drop(&mut self) {
        *self.pool.0.lock() += self.size - SMALLEST;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_at_once(pool: &WindowPool) -> ReceiveWindow {
        let mut window = ReceiveWindow::new(pool);
        while window.handle_read(window.size as usize, || Duration::ZERO) {}
        window
    }

    #[tokio::test(start_paused = true)]
    async fn windows_grow_only_when_they_are_read_quickly_and_no_further_than_their_pool() {
        let pool = WindowPool::default();
        let mut slow = ReceiveWindow::new(&pool);
        tokio::time::advance(2 * SHORTEST_PERIOD).await;
        assert!(!slow.handle_read(SMALLEST as usize, || Duration::ZERO));

        let windows: Vec<_> = (0..1000).map(|_| read_at_once(&pool)).collect();
        assert!(windows[0].size == LARGEST && windows[20].size > SMALLEST);
        assert!(windows.iter().map(|window| window.size - SMALLEST).sum::<u32>() <= 8 * LARGEST);
        drop(windows);
        assert_eq!(*pool.0.lock(), 8 * LARGEST);
    }
}
