//! Slows the clocks and timeouts of several processes alike, so that one core stands for several.
//!
//! This is time dilation, as in DieCast (NSDI 2008). The processes map one small file, which lists each change of
//! pace. Until a process has done so, every call here goes to the kernel unchanged.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicUsize};

use nix::errno::Errno;
use nix::libc::{self, c_int, c_long, clockid_t, timespec};

use super::{NANOS, real_clock};

static JOINED: OnceLock<&'static SlowMotion> = OnceLock::new();

/// The shared clock. All zeros is one that keeps real time.
#[repr(C)]
pub struct SlowMotion {
    count: AtomicUsize,
    spans: [Span; 8],
}

/// A stretch of time at one pace. Times are the monotonic clock's, in nanoseconds.
#[repr(C)]
struct Span {
    real_start: AtomicI64,
    slowed_start: AtomicI64,
    /// How many real microseconds a millisecond takes.
    factor: AtomicI64,
}

impl SlowMotion {
    /// Has this process follow the clock in a file, which is made if need be.
    pub fn join(path: &Path) -> io::Result<&'static Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let length = size_of::<Self>();
        file.set_len(length as u64)?;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the file is long enough, the mapping is never removed, and any bytes are valid atomics.
        let clock = unsafe {
            match libc::mmap(null_mut(), length, access, libc::MAP_SHARED, file.as_raw_fd(), 0) {
                libc::MAP_FAILED => return Err(io::Error::last_os_error()),
                address => &*address.cast::<Self>(),
            }
        };
        Ok(JOINED.get_or_init(|| clock))
    }

    /// From now on a second takes so many real ones. A wait that is under way keeps its real length, so this
    /// should only ever slow the clock further. One process may call it, a few times.
    pub fn slow_by(&self, factor: f64) {
        /// So that no process has read a time past the change before it hears of it.
        const NOTICE_NS: i64 = 20_000_000;
        let real_start = real_now() + NOTICE_NS;
        let count = self.count.load(Relaxed);
        let span = &self.spans[count];
        span.slowed_start.store(self.slowed(real_start), Relaxed);
        span.real_start.store(real_start, Relaxed);
        span.factor.store(((factor * 1e3) as i64).max(1), Relaxed);
        self.count.store(count + 1, Release);
    }

    fn spans(&self) -> &[Span] {
        &self.spans[..self.count.load(Acquire)]
    }

    fn slowed(&self, real: i64) -> i64 {
        let has_begun = |span: &&Span| span.real_start.load(Relaxed) <= real;
        let Some(span) = self.spans().iter().rfind(has_begun) else { return real };
        let passed = real - span.real_start.load(Relaxed);
        span.slowed_start.load(Relaxed) + passed * 1000 / span.factor.load(Relaxed)
    }

    /// How long a wait really takes.
    fn stretch(&self, wait_ns: i64) -> i64 {
        let factor = self.spans().last().map_or(1000, |span| span.factor.load(Relaxed));
        wait_ns.max(0).saturating_mul(factor) / 1000
    }
}

/// Whether this process follows a shared clock.
pub(super) fn is_on() -> bool {
    JOINED.get().is_some()
}

/// Turns a reading of one of the kernel's clocks into slowed time.
pub(super) fn adjust(clock: clockid_t, time: &mut timespec) {
    let Some(shared) = JOINED.get() else { return };
    let real = match clock {
        libc::CLOCK_MONOTONIC => to_nanos(time),
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_BOOTTIME => real_now(),
        _ => return,
    };
    *time = from_nanos(to_nanos(time) - real + shared.slowed(real));
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    poll: c_int,
    events: *mut libc::epoll_event,
    most: c_int,
    wait_ms: c_int,
) -> c_int {
    let wait_ms = match JOINED.get() {
        Some(shared) if wait_ms > 0 => shared.stretch(wait_ms.into()).min(c_int::MAX.into()),
        _ => wait_ms.into(),
    };
    let arguments = [poll.into(), events as c_long, most.into(), wait_ms, 0, 0];
    // SAFETY: with no signal mask, this is the call that the caller meant.
    unsafe { kernel(libc::SYS_epoll_pwait, arguments) as c_int }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(wait: *const timespec, left: *mut timespec) -> c_int {
    // SAFETY: the caller has promised the same.
    if unsafe { clock_nanosleep(libc::CLOCK_MONOTONIC, 0, wait, left) } == 0 { 0 } else { -1 }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    wait: *const timespec,
    left: *mut timespec,
) -> c_int {
    let sleep = |flags: c_int, wait: *const timespec, left: *mut timespec| {
        let arguments = [clock.into(), flags.into(), wait as c_long, left as c_long, 0, 0];
        // SAFETY: the pointers are the caller's, or to a local that outlives the call.
        let failed = unsafe { kernel(libc::SYS_clock_nanosleep, arguments) };
        if failed == 0 { 0 } else { Errno::last_raw() }
    };
    let Some(shared) = JOINED.get() else { return sleep(flags, wait, left) };
    let mut now = from_nanos(0);
    if flags & libc::TIMER_ABSTIME != 0 {
        // SAFETY: `now` outlives the call.
        unsafe { super::clock_gettime(clock, &raw mut now) };
    }
    // SAFETY: the caller has promised that it can be read.
    let mut wait = from_nanos(shared.stretch(to_nanos(unsafe { &*wait }) - to_nanos(&now)));
    while sleep(0, &raw const wait, &raw mut wait) == libc::EINTR {}
    0
}

/// The allocator's background thread waits through this. It would spin, since a slowed deadline has really passed.
#[cfg(target_env = "gnu")]
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_timedwait(
    condition: *mut libc::pthread_cond_t,
    lock: *mut libc::pthread_mutex_t,
    deadline: *const timespec,
) -> c_int {
    unsafe extern "C" {
        fn pthread_cond_clockwait(
            condition: *mut libc::pthread_cond_t,
            lock: *mut libc::pthread_mutex_t,
            clock: clockid_t,
            deadline: *const timespec,
        ) -> c_int;
    }
    let wait_by = |clock| {
        let mut now = from_nanos(0);
        // SAFETY: `now` outlives the call, and the caller has promised that the deadline can be read.
        unsafe {
            super::clock_gettime(clock, &raw mut now);
            to_nanos(&*deadline) - to_nanos(&now)
        }
    };
    // The condition does not tell which clock it goes by, but the two are decades apart.
    let waits = [libc::CLOCK_MONOTONIC, libc::CLOCK_REALTIME].map(wait_by);
    let wait = std::cmp::min_by_key(waits[0], waits[1], |wait| wait.abs()).max(0);
    let wait = JOINED.get().map_or(wait, |shared| shared.stretch(wait));
    let deadline = from_nanos(real_now().saturating_add(wait));
    // SAFETY: it is the caller's call, with another deadline, which outlives it.
    unsafe { pthread_cond_clockwait(condition, lock, libc::CLOCK_MONOTONIC, &raw const deadline) }
}

/// Rust's locks, channels and parked threads wait through this. Its variable arguments are passed as fixed ones are.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    call: c_long,
    first: c_long,
    operation: c_long,
    third: c_long,
    mut timeout: c_long,
    fifth: c_long,
    sixth: c_long,
) -> c_long {
    let stretched;
    let command = operation as c_int & libc::FUTEX_CMD_MASK;
    if call == libc::SYS_futex
        && matches!(command, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET)
        && timeout != 0
        && let Some(shared) = JOINED.get()
    {
        // SAFETY: for these commands it points to a time.
        let given = to_nanos(unsafe { &*(timeout as *const timespec) });
        // The first command takes a length of time, and the second a deadline.
        let now = if command == libc::FUTEX_WAIT { None } else { Some(real_now()) };
        let wait = shared.stretch(given - now.map_or(0, |now| shared.slowed(now)));
        stretched = from_nanos(now.unwrap_or(0) + wait);
        timeout = &raw const stretched as c_long;
    }
    // SAFETY: it is the caller's call, with at most another timeout, which outlives it.
    unsafe { kernel(call, [first, operation, third, timeout, fifth, sixth]) }
}

/// What the C library's `syscall` does. That one cannot be looked up, since the allocator calls it as it starts.
pub(super) unsafe fn kernel(call: c_long, arguments: [c_long; 6]) -> c_long {
    let result: c_long;
    // SAFETY: the registers are those of Linux's convention, and the caller answers for the call.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!(
            "syscall",
            inlateout("rax") call => result,
            in("rdi") arguments[0], in("rsi") arguments[1], in("rdx") arguments[2],
            in("r10") arguments[3], in("r8") arguments[4], in("r9") arguments[5],
            lateout("rcx") _, lateout("r11") _,
            options(nostack),
        );
    }
    // SAFETY: the same.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!(
            "svc 0",
            in("x8") call,
            inlateout("x0") arguments[0] => result,
            in("x1") arguments[1], in("x2") arguments[2], in("x3") arguments[3],
            in("x4") arguments[4], in("x5") arguments[5],
            options(nostack),
        );
    }
    if (-4095..0).contains(&result) {
        Errno::set_raw(-result as c_int);
        return -1;
    }
    result
}

fn real_now() -> i64 {
    let mut time = from_nanos(0);
    // SAFETY: `time` outlives the call.
    unsafe { real_clock()(libc::CLOCK_MONOTONIC, &raw mut time) };
    to_nanos(&time)
}

fn to_nanos(time: &timespec) -> i64 {
    time.tv_sec.saturating_mul(NANOS).saturating_add(time.tv_nsec)
}

fn from_nanos(nanos: i64) -> timespec {
    timespec { tv_sec: nanos / NANOS, tv_nsec: nanos % NANOS }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_goes_on_from_where_it_was_at_each_change_of_pace() {
        // SAFETY: all zeros is a clock that keeps real time.
        let clock: SlowMotion = unsafe { std::mem::zeroed() };
        assert_eq!((clock.slowed(77), clock.stretch(5)), (77, 5));
        clock.slow_by(2.0);
        clock.slow_by(5.0);
        let [first, second] = [0, 1].map(|span| clock.spans[span].real_start.load(Relaxed));
        assert_eq!(clock.slowed(first - 9), first - 9);
        assert_eq!(clock.slowed(second), first + (second - first) / 2);
        assert_eq!(clock.slowed(second + 5 * NANOS), clock.slowed(second) + NANOS);
        assert_eq!([clock.stretch(NANOS), clock.stretch(-1)], [5 * NANOS, 0]);
    }
}
