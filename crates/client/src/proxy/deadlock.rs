//! Ends a connection whose two directions wait for each other.
//!
//! The news that a site has gone comes after the last of its answer. An application that reads nothing
//! until its upload has been taken would never get that far. So the exit also says it on the control stream.
//!
//! While its site is there, nothing is ended: a reader that is too slow to open its TCP window looks
//! the same as one that never reads.

use std::io;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Sleep, sleep};
use tollgate_runtime::net::TcpStream;

use crate::timers;

/// Runs while nothing can be written to the application, and its upload is not taken either.
#[derive(Default)]
pub(super) struct DeadlockTimer(Option<Wait>);

struct Wait {
    next_look: Pin<Box<Sleep>>,
    taken: Option<u64>,
    /// How long `taken` has stayed the same.
    still: Duration,
}

impl DeadlockTimer {
    const LOOK_INTERVAL: Duration = Duration::from_secs(2);

    pub fn stop(&mut self) {
        self.0 = None;
    }

    /// Starts the timer if need be, and fails once it has run out and the site has gone. It starts again
    /// if `taken` changes.
    pub fn run(
        &mut self,
        cx: &mut Context<'_>,
        is_site_gone: bool,
        taken: impl Fn() -> Option<u64>,
    ) -> io::Result<()> {
        let wait = self.0.get_or_insert_with(|| Wait {
            next_look: Box::pin(sleep(Self::LOOK_INTERVAL)),
            taken: None,
            still: Duration::ZERO,
        });
        while wait.next_look.as_mut().poll(cx).is_ready() {
            let before = std::mem::replace(&mut wait.taken, taken());
            wait.still = if before == wait.taken {
                wait.still + Self::LOOK_INTERVAL
            } else {
                Duration::ZERO
            };
            if wait.still >= timers::PAUSED_APPLICATION && is_site_gone {
                return Err(io::ErrorKind::TimedOut.into());
            }
            wait.next_look.set(sleep(Self::LOOK_INTERVAL));
        }
        Ok(())
    }
}

/// How much has reached the application's end of its socket, where the system tells. Writes would not
/// show a slow reader: Linux allows the next only once a third of a 4 MB buffer is free.
pub(super) fn taken_by(application: &TcpStream) -> Option<u64> {
    application.info().map(|info| info.bytes_acked)
}
