//! The local proxies. They pass names on unresolved, unless they are to be bypassed, and never log a destination.

mod accepted;
mod address;
pub(crate) mod cuts;
pub(crate) mod flow_limit;
pub(crate) mod flows;
pub(crate) mod framing;
pub(crate) mod http;
mod onward;
pub(crate) mod password;
mod pipe;
pub(crate) mod ports;
mod read_ahead;
pub(crate) mod recipient;
pub(crate) mod socks;
mod socks4;
pub(crate) mod udp;
pub(crate) mod upload;
pub(crate) mod uploads;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::Semaphore;
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use tollgate_platform::files::is_out_of_files;
use tollgate_runtime::net::{TcpListener, TcpStream};

pub use self::accepted::Accepted;
use self::ports::{KeptPorts, Port};
use crate::dial::Dialer;
use crate::timers;

/// For each of the two proxies.
const MAX_CONNECTIONS: usize = 4096;
/// Both proxies' connections, and as much again for bypassed sites, UDP, relays and the disk.
const WANTED_FILES: u64 = 4 * MAX_CONNECTIONS as u64;
/// A download is paid for once it is in its application's socket, where Linux would let 4 MB wait.
const UNSENT_BYTES: u32 = 128 << 10;

/// The usual limit is 1,024 files, or 256 on macOS.
pub(crate) fn raise_file_limit() {
    let _ = rlimit::increase_nofile_limit(WANTED_FILES);
}

pub(crate) async fn serve<F>(
    (port, listener): (Port, TcpListener),
    kept_ports: KeptPorts,
    dialer: Arc<Dialer>,
    handle: impl Fn(TcpStream, Arc<Dialer>) -> F,
) where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    raise_file_limit();
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut next_eviction = Instant::now();
    loop {
        let is_full = match room.clone().try_acquire_owned() {
            Err(_) => true,
            Ok(permit) => {
                match dialer.tasks.draining.run_until_cancelled(listener.accept()).await {
                    None => break,
                    Some(Err(error)) => is_out_of_files(&error),
                    Some(Ok((application, _))) => {
                        next_eviction = Instant::now();
                        application.limit_unsent(UNSENT_BYTES);
                        watch_if_remote(&application);
                        let connection = handle(application, dialer.clone());
                        dialer.tasks.serve(async move { drop((connection.await, permit)) });
                        // It is answered before the next is looked for, which is seldom there.
                        yield_now().await;
                        continue;
                    }
                }
            }
        };
        if is_full && Instant::now() >= next_eviction {
            next_eviction = Instant::now() + timers::EVICT_AFTER;
            dialer.free_sockets();
        }
        if dialer
            .tasks
            .draining
            .run_until_cancelled(sleep(Duration::from_millis(100)))
            .await
            .is_none()
        {
            break;
        }
    }
    if dialer.tasks.is_restarting() {
        return kept_ports.keep(port, listener);
    }
    // The system has told the applications in the backlog that they are connected.
    yield_now().await;
    let waiting = || unconstrained(listener.accept()).now_or_never()?.ok();
    for (application, _) in std::iter::from_fn(waiting).take(MAX_CONNECTIONS) {
        let connection = handle(application, dialer.clone());
        dialer.tasks.serve(connection.map(drop));
    }
}

/// Another device can vanish without closing its connections.
fn watch_if_remote(application: &TcpStream) {
    if is_remote(application) {
        application.probe_when_idle(timers::DEVICE_PROBE, timers::SILENT_DEVICE);
    }
}

/// Whether an application is on another device. One that has gone counts as such.
fn is_remote(application: &TcpStream) -> bool {
    match (application.peer_addr(), application.local_addr()) {
        (Ok(peer), Ok(local)) => peer.ip() != local.ip(),
        _ => true,
    }
}

/// How much has reached the application's end of its socket, where the system tells.
fn acknowledged_by(application: &TcpStream) -> Option<u64> {
    application.info().map(|info| info.bytes_acked)
}
