//! Runs one test, on a simulated machine or on the real one.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Builder;
use tokio::time::{Instant, timeout, timeout_at};
use tollgate_runtime::host;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::time::uptime;
use tracing_subscriber::util::SubscriberInitExt;

use crate::libc_overrides;
use crate::machine::System;
use crate::net::{Access, Network, Shape, SharedNetwork};

/// A test that is still running after this much virtual time has hung.
const LONGEST: Duration = Duration::from_secs(3600);
/// Whole nodes' futures are made on the stack before they are spawned.
const STACK_BYTES: usize = 16 << 20;

type Test = fn() -> LocalBoxFuture<'static, ()>;

/// Runs a test on the real clock and the kernel's sockets.
pub fn run_real(test: Test) {
    let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build();
    runtime.expect("the system has room for a runtime").block_on(test());
}

/// Runs a test on virtual time, which passes only while every task waits. So the real machine's speed
/// cannot change the result.
///
/// `TOLLGATE_SEED` (by default 0) decides keys and every random choice. `RUST_LOG` turns the nodes' logs on.
pub fn run_simulated(test: Test) {
    run_simulated_for(LONGEST, test);
}

/// The same for a test that has to wait for over an hour.
pub fn run_simulated_for(longest: Duration, test: Test) {
    let seed = std::env::var("TOLLGATE_SEED")
        .map_or(0, |seed| seed.parse().expect("TOLLGATE_SEED should be a number"));
    run_on_thread(seed, longest, test);
}

/// The same with a given seed, for a test that tries several.
pub fn run_seeded(seed: u64, test: impl FnOnce() -> LocalBoxFuture<'static, ()> + Send + 'static) {
    run_on_thread(seed, LONGEST, test);
}

/// In how many of the first `seeds` a trial holds. One seed cannot show a bug that depends on chance.
pub fn count_seeds(seeds: u64, trial: impl AsyncFn() -> bool + Copy + Send + 'static) -> u64 {
    let held = Arc::new(Mutex::new(0));
    for seed in 0..seeds {
        let held = held.clone();
        run_seeded(seed, move || {
            Box::pin(async move {
                let holds = trial().await;
                *held.lock() += u64::from(holds);
            })
        });
    }
    *held.lock()
}

fn run_on_thread(
    seed: u64,
    longest: Duration,
    test: impl FnOnce() -> LocalBoxFuture<'static, ()> + Send + 'static,
) {
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
    let thread = thread
        .spawn(move || simulate(seed, longest, test))
        .expect("the system has room for a thread");
    if let Err(panic) = thread.join() {
        std::panic::resume_unwind(panic);
    }
}

fn simulate(seed: u64, longest: Duration, test: impl FnOnce() -> LocalBoxFuture<'static, ()>) {
    // This seeds the thread's generator of temporary names, which must differ between tests.
    drop(tempfile::tempdir());
    libc_overrides::take_over(seed);
    let logs = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
    let _logs = logs.with_timer(uptime()).with_ansi(false).with_test_writer().set_default();

    let network = Arc::new(Mutex::new(Network::new(seed)));
    let link = Shape { mbps: 1000.0, queue: Duration::from_millis(100), loss: 0.0 };
    let access =
        Access { up: link, down: link, delay: Duration::from_millis(1), caps_backoff: true };
    host::enter(Rc::new(System::new(&network, access, seed)), || {
        let start = Instant::now();
        let woken = network.clone();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            // Tokio has just moved its clock to the next timer. The other two follow before any task runs.
            .on_thread_unpark(move || {
                libc_overrides::set_now(start.elapsed());
                woken.lock().advance_to(start.elapsed());
            })
            .build()
            .expect("a runtime without I/O needs nothing from the system");
        runtime.spawn(keep_timer_for(network, start, longest));
        runtime.block_on(async { timeout(longest, test()).await }).expect("the test has hung");
    });
}

/// Keeps a timer set for the network's next event, so that the clock does not jump over it.
async fn keep_timer_for(network: SharedNetwork, start: Instant, longest: Duration) {
    let has_earlier_event = network.lock().has_earlier_event();
    loop {
        let due = network.lock().next_event().unwrap_or(2 * longest);
        timeout_at(start + due, has_earlier_event.notified()).await.ok();
        network.lock().advance_to(start.elapsed());
    }
}
