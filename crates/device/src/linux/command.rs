//! Runs `ip`, `nft` and the like.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use super::SetupError;

/// Returns what the program has printed.
pub(super) fn run(
    program: &'static str,
    arguments: &[&str],
    input: &str,
) -> Result<String, SetupError> {
    let mut command = system_program(program);
    command.args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
    let missing = |error| SetupError::Missing(program, error);
    let mut child = command.spawn().map_err(missing)?;
    if let Some(mut stdin) = child.stdin.take() {
        // If it stops reading, its own message says why.
        stdin.write_all(input.as_bytes()).ok();
    }
    let output = child.wait_with_output().map_err(missing)?;
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() {
        Ok(text(&output.stdout))
    } else {
        Err(SetupError::Command(program, text(&output.stderr)))
    }
}

/// Its input is a pipe.
pub(super) fn system_program(program: &str) -> Command {
    let mut command = Command::new(program);
    // It runs as root, and a user's own path may lack the system's programs.
    command.env("PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin");
    // Ctrl-C must not leave a change half made.
    command.process_group(0).stdin(Stdio::piped());
    command
}
