//! Everything outside a node that its behaviour depends on: clocks, randomness, the network, and
//! work on other threads.
//!
//! Each function here uses the operating system, unless the thread has [entered](host::enter) a
//! simulated [`Host`](host::Host). Only `tollgate-testkit` implements one; the `tollgate` program has
//! none. The client, relay, tunnel, uplink, prober and node crates must call these functions and not
//! what they wrap, which the workspace's `clippy.toml` enforces. Tokio's tasks, timers and channels
//! need no wrapper.

pub mod host;
pub mod net;
pub mod protect;
mod socket_options;
mod tcp_info;

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::time::{Duration, SystemTime};

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
use rand::{Rng as _, RngExt, TryRng};
use tokio::task::JoinHandle;
/// The monotonic clock. Unlike the standard library's, it follows a test's paused time.
pub use tokio::time::Instant;

/// What this machine thinks the time is. It may be minutes wrong, or jump.
pub fn wall_time() -> SystemTime {
    host::with(|host| host.wall_time()).unwrap_or_else(SystemTime::now)
}

/// The CPU time that this thread has used. Computing takes no time in a simulation.
pub fn thread_cpu_time() -> Duration {
    if host::is_simulated() {
        return Duration::ZERO;
    }
    cpu_time::ThreadTime::now().as_duration()
}

/// The source of a node's random choices.
#[derive(Clone, Copy, Debug)]
pub struct Rng;

impl TryRng for Rng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.try_next_u64().map(|bits| bits as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(host::with(|host| host.random()).unwrap_or_else(|| rand::rng().next_u64()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&self.try_next_u64()?.to_le_bytes()[..chunk.len()]);
        }
        Ok(())
    }
}

/// Like [`rand::rng`].
pub fn rng() -> Rng {
    Rng
}

/// Like [`rand::random`].
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    Rng.random()
}

/// Like [`rand::random_range`].
pub fn random_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    Rng.random_range(range)
}

/// Like [`tokio::task::spawn_blocking`]. A simulation has one thread, and runs the work on it after
/// a delay of the host's choosing.
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    match host::with(|host| host.blocking_delay()) {
        None => tokio::task::spawn_blocking(work),
        Some(delay) => tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            work()
        }),
    }
}

/// Like [`File::sync_all`]. A simulation only takes note of it.
pub fn sync(file: &File) -> io::Result<()> {
    host::with(|host| host.sync(file)).unwrap_or_else(|| file.sync_all())
}
