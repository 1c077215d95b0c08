//! Starting to log, and stopping.

use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::pin::Pin;
use std::task::{Context, Waker};

use tracing_subscriber::EnvFilter;

/// Logs to standard error, as text or as one JSON object a line. `TOLLGATE_LOG` sets the levels.
///
/// No level ever shows a user's address or destination: those are simply never passed to a log.
pub fn start_logging(json: bool) {
    let levels = EnvFilter::try_from_env("TOLLGATE_LOG");
    let logs = tracing_subscriber::fmt()
        .with_env_filter(levels.unwrap_or_else(|_| EnvFilter::new("error,tollgate=info")))
        .with_ansi(io::stderr().is_terminal())
        // It would report a failed write on standard error too, and panic when that is the full disk.
        .log_internal_errors(false)
        .with_writer(io::stderr);
    if json { logs.json().init() } else { logs.init() }
}

/// Makes a panic on any thread stop the process. A node whose invariant broke must not limp on
/// with one task missing.
pub fn stop_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101);
    }));
}

/// Stops the process now. For a failed write or sync, after which the disk's state is unknown.
pub fn halt(reason: impl Display) -> ! {
    tracing::error!("stopping: {reason}");
    std::process::exit(1)
}

/// Starts catching SIGINT, SIGTERM and, except under `nohup`, SIGHUP (on Windows, Ctrl-C and a closing
/// console) at once, and resolves when one comes. It logs which, since the system too can send SIGHUP.
pub fn stop_signal() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    let request = stop_request()?;
    let hangup = crate::os::hangup()?;
    Ok(async move {
        tokio::select! {
            () = hangup => tracing::info!("stopping: received SIGHUP"),
            () = request => {}
        }
    })
}

/// Like [`stop_signal`] without SIGHUP, which says only that a terminal has gone, and often comes twice.
pub fn stop_request() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    let request = crate::os::stop_request()?;
    Ok(async move {
        let name = request.await;
        tracing::info!("stopping: received {name}");
    })
}

/// Remembers the signals to stop, for a process that must know at its end why it has stopped. It outlives runtimes.
pub struct StopSignals {
    request: Pin<Box<dyn Future<Output = &'static str>>>,
    hangup: Pin<Box<dyn Future<Output = ()>>>,
}

impl StopSignals {
    /// Starts catching them.
    pub fn listen() -> io::Result<Self> {
        let request = Box::pin(crate::os::stop_request()?);
        Ok(Self { request, hangup: Box::pin(crate::os::hangup()?) })
    }

    /// Whether somebody has asked for the stop. A SIGTERM does not count beside a SIGHUP, since `sudo` and logind
    /// send both when a session is lost.
    pub async fn was_requested(mut self) -> bool {
        // The runtime delivers any signal that has come since the last one ended.
        tokio::task::yield_now().await;
        let context = &mut Context::from_waker(Waker::noop());
        self.request.as_mut().poll(context).is_ready()
            && self.hangup.as_mut().poll(context).is_pending()
    }
}
