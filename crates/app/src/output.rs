//! What commands print.

use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::time::Duration;

use anyhow::Context;
use indicatif::ProgressBar;
use serde::Serialize;

/// Whether results are for a person or for a program.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    /// One line of JSON for each result.
    pub json: bool,
}

impl Output {
    /// Prints a result: `value` as one line of JSON, or else `text`.
    pub fn show(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        if self.json { line(serde_json::to_string(value)?) } else { line(text) }
    }
}

/// Prints a line. Unlike `println!`, it does not mind a reader that has gone, as `head` does.
/// Any other failure is an error, since the line may be a seed phrase or a gift on its way to a file.
pub fn line(text: impl Display) -> anyhow::Result<()> {
    written(writeln!(std::io::stdout(), "{text}"))
}

pub(crate) fn written(outcome: std::io::Result<()>) -> anyhow::Result<()> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => written.context("the output could not be written"),
    }
}

/// Prints a line on standard error. Unlike `eprintln!`, it does not panic when that is a full disk.
pub fn error_line(text: impl Display) {
    let _ = writeln!(std::io::stderr(), "{text}");
}

/// Shows on a terminal until it is dropped.
pub fn spinner(doing: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(doing);
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}
