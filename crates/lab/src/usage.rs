//! What a process costs, by the kernel's count.

use serde::{Deserialize, Serialize};
use tollgate_protocol::Timestamp;

use crate::libc_shim::true_time;

/// Reports give memory in these.
pub const GIB: f64 = (1u64 << 30) as f64;

/// What a process is using.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// When it was read, which on a busy host may be long after it was asked for.
    pub at: Timestamp,
    /// Resident memory.
    pub bytes: u64,
    /// The most that there has been.
    pub peak_bytes: u64,
    /// Processor time.
    pub cpu_s: f64,
    /// What it has had written to disks, in whole pages.
    pub written_bytes: u64,
}

impl Usage {
    /// Asks the kernel. A child that has only just been spawned has no figures.
    pub fn of(pid: u32) -> Option<Self> {
        const TICKS_PER_S: f64 = 100.0;
        let read = |file| std::fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        // `spawn` can return while the child still shares our memory, and so our command line.
        let own = std::fs::read("/proc/self/cmdline").ok()?;
        if pid != std::process::id() && std::fs::read(format!("/proc/{pid}/cmdline")).ok()? == own {
            return None;
        }
        let status = read("status")?;
        let stat = read("stat")?;
        let bytes = |name| {
            let line = status.lines().find_map(|line| line.strip_prefix(name))?;
            Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
        };
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let cpu_s = times.filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / TICKS_PER_S;
        let io = read("io").unwrap_or_default();
        let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
        let written_bytes = written.unwrap_or_default();
        let peak_bytes = bytes("VmHWM:")?;
        Some(Self { at: true_time(), bytes: bytes("VmRSS:")?, peak_bytes, cpu_s, written_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A thread shares our memory under an id of its own, as a child does until it has started its program.
    #[test]
    fn our_own_memory_is_not_counted_as_anothers() {
        let of_a_thread = || {
            let path = std::fs::read_link("/proc/thread-self").unwrap();
            Usage::of(path.file_name().unwrap().to_str().unwrap().parse().unwrap())
        };
        assert!(std::thread::spawn(of_a_thread).join().unwrap().is_none());
        assert!(Usage::of(std::process::id()).is_some());
    }
}
