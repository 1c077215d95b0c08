//! A second copy of the filter, which a firewall's reload cannot remove.
//!
//! Since Linux 5.12 a table can be owned by a process. `flush ruleset` passes over it, and it goes when the process
//! does. So this copy guards the time until a repair, and the plain one the time after a crash.

use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Stdio};

use super::command::system_program;

/// An `nft` that owns the table, and ends when its input does.
pub(super) struct Holder(Child);

impl Holder {
    pub fn start() -> std::io::Result<Self> {
        let mut nft = system_program("nft");
        // It would keep a history of its commands there.
        nft.env("HOME", "/dev/null");
        nft.arg("--interactive").stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }

    /// Whether a signal has ended it, and so taken the table away.
    pub fn is_killed(&mut self) -> bool {
        matches!(self.0.try_wait(), Ok(Some(status)) if status.signal().is_some())
    }

    /// Takes text for `nft -f`. An older system refuses it, and has only the plain copy.
    pub fn load(&mut self, filter: &str) {
        // One line is one transaction. A list goes on after a comma.
        let filter = filter.replace(",\n", ",").replace('\t', " ");
        let line = Vec::from_iter(filter.lines().map(str::trim)).join("; ") + "\n";
        if let Some(input) = &mut self.0.stdin {
            input.write_all(line.as_bytes()).ok();
        }
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
