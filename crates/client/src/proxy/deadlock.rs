//! Ends a connection whose two directions wait for each other.
//!
//! The news that a site has gone comes after the last of its answer. An application that reads nothing
//! until its upload has been taken would never get that far.

use std::io;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Sleep, sleep};

/// Runs while the application takes none of its download, and its upload is not taken either.
#[derive(Default)]
pub(super) struct DeadlockTimer(Option<Pin<Box<Sleep>>>);

impl DeadlockTimer {
    /// An exit gives up on a site that has taken nothing for 75 s.
    const TIMEOUT: Duration = Duration::from_secs(80);

    pub fn stop(&mut self) {
        self.0 = None;
    }

    /// Starts the timer if need be, and fails once it has run out.
    pub fn run(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        let timer = self.0.get_or_insert_with(|| Box::pin(sleep(Self::TIMEOUT)));
        if timer.as_mut().poll(cx).is_ready() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(())
    }
}
