//! A run cleans up after itself by owning nothing that can outlive it.
//!
//! It starts again as the first process of new PID and mount namespaces. However it ends, even by
//! SIGKILL, the kernel then kills every node, and with them go the network namespaces, mounts and loop
//! devices. None of those has a name outside, so any number of runs can share a machine.

use std::process::{Command, ExitCode};

use anyhow::{Context, bail};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;

use crate::disk;

/// Set in the environment of whatever is inside a sandbox.
pub const INSIDE: &str = "TOLLGATE_LAB_SANDBOX";

/// Outside the sandbox, runs this same command line inside one and returns its exit code. Inside,
/// returns `None`. Call it before starting any thread.
pub fn enter() -> anyhow::Result<Option<ExitCode>> {
    if std::env::var_os(INSIDE).is_none() {
        unshare(CloneFlags::CLONE_NEWPID)
            .context("the live form needs root, to make namespaces")?;
        let mut inside = Command::new("/proc/self/exe");
        let status = inside.args(std::env::args_os().skip(1)).env(INSIDE, "1").status()?;
        let Some(code) = status.code() else { bail!("the run ended by {status}") };
        return Ok(Some(ExitCode::from(code as u8)));
    }
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    disk::keep_mounts_private()?;
    mount(Some("proc"), "/proc", Some("proc"), MsFlags::empty(), None::<&str>)?;
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    Ok(None)
}
