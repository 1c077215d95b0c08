//! Starts this program again, to play one node.

use std::os::unix::process::CommandExt;
use std::process::Command;

/// A command for a node that the lab may pause.
///
/// It gets a process group of its own. In the lab's, the kernel would hang up on it and wake it if
/// the shell that started the lab exited during the pause, since that orphans the group.
pub fn node() -> Command {
    // By this name it is still the same program if someone has rebuilt the file meanwhile.
    let mut command = Command::new("/proc/self/exe");
    command.process_group(0);
    command
}
