//! Wrong clocks and slow syncs, put between a node and the kernel.
//!
//! This program defines `clock_gettime`, `fsync` and `fdatasync` itself, so every library linked into
//! it, however deep, gets them in place of the C library's. The nodes need no switch, and cannot tell.
//! A process has one set of [`MachineFaults`]; a thread that acts out a user adopts that user's own.
//! It also defines the calls that wait, so that a whole rig can run in [`SlowMotion`].

#![allow(unsafe_code, reason = "it stands in for functions of the C library")]

mod slow_motion;

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use nix::libc::{self, c_int, clockid_t, timespec};
use serde::{Deserialize, Serialize};
use tollgate_protocol::Timestamp;

pub use self::slow_motion::SlowMotion;

const NANOS: i64 = 1_000_000_000;

/// The faults of every thread that has adopted no others.
pub static PROCESS: MachineFaults = MachineFaults::none();

/// How far this host's real clock is behind that of the run's first host, which is the right time.
static HOST_BEHIND_NS: AtomicI64 = AtomicI64::new(0);

thread_local! {
    static ADOPTED: Cell<&'static MachineFaults> = const { Cell::new(&PROCESS) };
    static SKEW_NS: Cell<i64> = const { Cell::new(0) };
}

/// What is wrong with one machine just now.
#[derive(Debug)]
pub struct MachineFaults {
    clock_ahead_ns: AtomicI64,
    sync_us: AtomicU64,
}

/// A value for [`MachineFaults`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Condition {
    /// How far ahead the wall clock is.
    pub clock_ahead_s: f64,
    /// What each sync takes, on top of its real time.
    pub sync_ms: f64,
}

impl MachineFaults {
    /// A machine with nothing wrong.
    pub const fn none() -> Self {
        Self { clock_ahead_ns: AtomicI64::new(0), sync_us: AtomicU64::new(0) }
    }

    /// Changes what is wrong.
    pub fn set(&self, condition: Condition) {
        self.clock_ahead_ns.store((condition.clock_ahead_s * 1e9) as i64, Relaxed);
        self.sync_us.store((condition.sync_ms * 1e3) as u64, Relaxed);
    }

    /// Makes these the calling thread's.
    pub fn adopt(&'static self) {
        ADOPTED.set(self);
    }
}

/// Does something while the calling thread's clock is so much further ahead.
pub fn skewed<T>(ahead_s: f64, act: impl FnOnce() -> T) -> T {
    let before = SKEW_NS.replace((ahead_s * 1e9) as i64);
    let outcome = act();
    SKEW_NS.set(before);
    outcome
}

/// Puts every clock in this process on by so much, to agree with the first host's.
pub fn set_host_behind_ns(nanos: i64) {
    HOST_BEHIND_NS.store(nanos, Relaxed);
}

/// What [`set_host_behind_ns`] set.
pub fn host_behind_ns() -> i64 {
    HOST_BEHIND_NS.load(Relaxed)
}

/// The right time, whatever the caller's clock says.
pub fn true_time() -> Timestamp {
    Timestamp((true_time_ns() / 1_000_000) as u64)
}

/// The same, in nanoseconds since 1970.
pub fn true_time_ns() -> i64 {
    let mut time = timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` outlives the call.
    unsafe { real_clock()(libc::CLOCK_REALTIME, &raw mut time) };
    slow_motion::adjust(libc::CLOCK_REALTIME, &mut time);
    time.tv_sec * NANOS + time.tv_nsec + host_behind_ns()
}

type Clock = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

/// The C library's own, which needs no system call.
fn real_clock() -> Clock {
    static REAL: OnceLock<Clock> = OnceLock::new();
    // SAFETY: every C library has this function, with this type.
    *REAL.get_or_init(|| unsafe {
        std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr()))
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: the caller has promised what the real function asks.
    let failed = unsafe { real_clock()(clock, time) };
    if failed != 0 {
        return failed;
    }
    // SAFETY: the real function has just written there.
    let time = unsafe { &mut *time };
    slow_motion::adjust(clock, time);
    if matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE) {
        let nanos = time.tv_nsec
            + host_behind_ns()
            + ADOPTED.get().clock_ahead_ns.load(Relaxed)
            + SKEW_NS.get();
        time.tv_sec = (time.tv_sec + nanos.div_euclid(NANOS)).max(0);
        time.tv_nsec = nanos.rem_euclid(NANOS);
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    sync(libc::SYS_fsync, file)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    sync(libc::SYS_fdatasync, file)
}

fn sync(call: libc::c_long, file: c_int) -> c_int {
    std::thread::sleep(Duration::from_micros(ADOPTED.get().sync_us.load(Relaxed)));
    // One disk cannot stand for a whole committee's.
    if slow_motion::is_on() {
        return 0;
    }
    // SAFETY: both calls take one integer.
    unsafe { slow_motion::kernel(call, [file.into(), 0, 0, 0, 0, 0]) as c_int }
}

#[cfg(test)]
mod tests {
    use std::time::{Instant, SystemTime, UNIX_EPOCH};

    use super::*;

    #[test]
    fn the_standard_library_gets_a_threads_wrong_clock_and_slow_disk() {
        static FAULTS: MachineFaults = MachineFaults::none();
        let wall_ms = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        FAULTS.set(Condition { clock_ahead_s: -86_400.5, sync_ms: 30.0 });
        let afflicted = std::thread::spawn(move || {
            FAULTS.adopt();
            let started = Instant::now();
            tempfile::tempfile().unwrap().sync_data().unwrap();
            (true_time().0 - wall_ms(), started.elapsed())
        });
        let (behind_ms, sync) = afflicted.join().unwrap();
        assert!(behind_ms.abs_diff(86_400_500) < 60_000 && sync >= Duration::from_millis(30));
        assert!(wall_ms().abs_diff(true_time().0) < 60_000, "other threads keep the right time");
    }
}
