//! What a user runs: the [`client`] command with its page, and the [`wallet`] commands.
//!
//! They are part of the `tollgate` program, and all of the smaller `tollgate-client`.

mod actions;
pub mod api_address;
mod bypass_choice;
mod bypass_file;
mod bypass_list;
pub mod client;
mod device;
mod embedded;
mod folder;
pub mod output;
pub mod owner;
pub mod pass_on;
pub mod restarts;
mod sheet;
pub mod site;
pub mod status;
pub mod wallet;

use std::process::ExitCode;

use tollgate_platform::process;

pub use crate::actions::Cause;
pub use crate::embedded::Embedded;
use crate::output::Output;

/// Starts logging, runs a command, and prints its error if it fails.
pub fn run_command(json: bool, command: impl FnOnce(Output) -> anyhow::Result<()>) -> ExitCode {
    process::start_logging(json);
    process::stop_on_panic();
    match command(Output { json }) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::error_line(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
