//! A wall clock that a test can step, for every library in this program however deep.

#![allow(unsafe_code, reason = "it stands in for a function of the C library")]

use std::process::Command;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

const ALONE: &str = "TOLLGATE_TEST_ALONE";

static AHEAD_S: AtomicI64 = AtomicI64::new(0);

/// The whole process's wall clock.
pub struct WallClock(());

impl WallClock {
    /// Other tests share the clock, so this runs the calling test again in a process of its own, and
    /// gives the clock only there.
    pub fn take() -> Option<Self> {
        if std::env::var_os(ALONE).is_some() {
            return Some(Self(()));
        }
        let program = std::env::current_exe().expect("a path");
        let test = std::thread::current();
        let mut again = Command::new(program);
        again.args(["--exact", test.name().expect("a test's thread has its name")]).env(ALONE, "1");
        let said = String::from_utf8(again.output().expect("it runs").stdout).expect("text");
        assert!(said.contains("test result: ok. 1 passed"), "{said}");
        None
    }

    pub fn set_ahead_s(&self, seconds: i64) {
        AHEAD_S.store(seconds, Relaxed);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(
    clock: libc::clockid_t,
    time: *mut libc::timespec,
) -> libc::c_int {
    // SAFETY: the caller has promised what the system call asks, which then writes there.
    unsafe {
        let failed = libc::syscall(libc::SYS_clock_gettime, clock, time);
        if failed == 0 && clock == libc::CLOCK_REALTIME {
            (*time).tv_sec += AHEAD_S.load(Relaxed);
        }
        failed as libc::c_int
    }
}
