//! A network namespace with no name, which lasts while anything refers to it.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use anyhow::Context;
use nix::sched::{CloneFlags, setns, unshare};

use crate::tool;

/// One machine's view of the network.
#[derive(Clone, Debug)]
pub struct Namespace(Arc<File>);

impl Namespace {
    /// A new one, with only loopback.
    pub fn new() -> anyhow::Result<Self> {
        elsewhere(|| {
            unshare(CloneFlags::CLONE_NEWNET).context("cannot make a network namespace")?;
            std::fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
            // A node that wants better than the usual congestion control has to ask for it. A kernel
            // may refuse the first of these, or lack the second.
            let _ = std::fs::write("/proc/sys/net/ipv4/tcp_congestion_control", "cubic");
            let _ = std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
            Ok(Self(Arc::new(File::open("/proc/thread-self/ns/net")?)))
        })
    }

    /// Has TCP put as many segments in a packet as the device takes. On a slow link it otherwise puts two.
    pub fn fill_packets(&self) -> anyhow::Result<()> {
        // Paths of under 2^24 microseconds then count as short. Kernels before 5.18 lack the setting.
        self.run(|| Ok(std::fs::write("/proc/sys/net/ipv4/tcp_tso_rtt_log", "24").ok())).map(drop)
    }

    /// Moves the calling thread in for good, and with it the threads and programs that it starts.
    pub fn enter(&self) -> anyhow::Result<()> {
        setns(&*self.0, CloneFlags::CLONE_NEWNET).context("cannot enter a network namespace")
    }

    /// Does something inside. Sockets and programs made there stay there.
    pub fn run<T: Send>(
        &self,
        work: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        elsewhere(|| self.enter().and_then(|()| work()))
    }

    /// Gives `ip` or `tc` some lines, inside.
    pub fn batch(&self, program: &str, lines: &[String]) -> anyhow::Result<String> {
        self.run(|| tool::run(program, &["-batch", "-"], &(lines.join("\n") + "\n")))
    }

    /// Gives `nft` some rules, inside.
    pub fn nft(&self, rules: &str) -> anyhow::Result<()> {
        self.run(|| tool::run("nft", &["-f", "-"], rules)).map(drop)
    }

    /// What other programs can call it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }
}

fn elsewhere<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let outcome = std::thread::scope(|scope| scope.spawn(work).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
