//! Replaces the C library's `clock_gettime` and `getrandom` in a program that links this crate, on Linux.
//!
//! Tollgate's own code can be handed a [`Host`](tollgate_runtime::host::Host), but its dependencies
//! cannot. Tokio picks a `select!` branch at random, `HashMap` seeds its hasher, and h2 expires
//! streams by `Instant::now`. All of them end in these two functions, as does key generation. Some
//! also keep counters in statics, which is why each seed runs in a process of its own.

#![allow(unsafe_code, reason = "it defines two C functions")]

use std::cell::{Cell, RefCell};
use std::time::Duration;

thread_local! {
    static NOW: Cell<Option<Duration>> = const { Cell::new(None) };
    static ENTROPY: RefCell<Option<blake3::OutputReader>> = const { RefCell::new(None) };
}

/// From now on this thread's entropy follows from `seed`, and its monotonic clock moves only by
/// [`set_now`]. The thread must be new, or it may have seeded its generators already.
pub fn take_over(seed: u64) {
    ENTROPY.set(Some(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof()));
    set_now(Duration::ZERO);
}

/// The time since the simulation began.
pub fn now() -> Duration {
    NOW.get().unwrap_or_default()
}

/// Moves this thread's clock.
pub fn set_now(now: Duration) {
    NOW.set(Some(now));
}

#[cfg(target_os = "linux")]
mod linux {
    use std::time::Duration;

    use libc::{c_int, c_uint, c_void, clockid_t, size_t, ssize_t, timespec};

    use super::{ENTROPY, NOW};

    /// The simulated machines have been up for a while, so that an `Instant` can be moved back.
    const UPTIME: Duration = Duration::from_secs(1_000_000);

    /// # Safety
    ///
    /// `time` must be valid for writes.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
        let Some(now) = NOW.get().filter(|_| clock == libc::CLOCK_MONOTONIC) else {
            // SAFETY: the arguments are those of the system call, and the caller vouches for `time`.
            return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) } as c_int;
        };
        let now = UPTIME + now;
        // SAFETY: the caller vouches for `time`.
        unsafe {
            time.write(timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos() as _ })
        };
        0
    }

    /// # Safety
    ///
    /// `buffer` must be valid for writes of `length` bytes.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn getrandom(buffer: *mut c_void, length: size_t, flags: c_uint) -> ssize_t {
        ENTROPY.with_borrow_mut(|entropy| match entropy {
            Some(entropy) if length > 0 => {
                let mut bytes = vec![0; length];
                entropy.fill(&mut bytes);
                // SAFETY: the caller vouches for `buffer`, and `bytes` is another allocation.
                unsafe { buffer.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), length) };
                length as ssize_t
            }
            // SAFETY: the arguments are those of the system call, and the caller vouches for `buffer`.
            _ => unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) as ssize_t },
        })
    }
}
