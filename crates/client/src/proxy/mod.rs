//! The local proxies. They pass names on unresolved, and never log a destination.

mod address;
mod deadlock;
pub(crate) mod flows;
pub(crate) mod framing;
pub(crate) mod http;
mod pipe;
pub(crate) mod socks;
mod socks4;
pub(crate) mod udp;
pub(crate) mod upload;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use tollgate_platform::files::is_out_of_files;
use tollgate_runtime::net::{TcpListener, TcpStream};
use tollgate_transport::Target;

use self::upload::Opening;
use crate::connection::Connection;
use crate::dial::{Dialer, EarlyData};
use crate::error::ConnectError;
use crate::timers;

/// For each of the two proxies.
const MAX_CONNECTIONS: usize = 4096;
/// Both proxies' connections, and as much again for UDP, relays and the disk.
const WANTED_FILES: u64 = 4 * MAX_CONNECTIONS as u64;

pub(crate) async fn serve<F>(
    listener: TcpListener,
    dialer: Arc<Dialer>,
    handle: impl Fn(TcpStream, Arc<Dialer>) -> F,
) where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    // The usual limit is 1,024 files, or 256 on macOS.
    let _ = rlimit::increase_nofile_limit(WANTED_FILES);
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut next_eviction = Instant::now();
    loop {
        let is_full = match room.clone().try_acquire_owned() {
            Err(_) => true,
            Ok(permit) => {
                match dialer.tasks.draining.run_until_cancelled(listener.accept()).await {
                    None => return,
                    Some(Err(error)) => is_out_of_files(&error),
                    Some(Ok((application, _))) => {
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
        sleep(Duration::from_millis(100)).await;
    }
}

/// Another device can vanish without closing its connections.
fn watch_if_remote(application: &TcpStream) {
    if let (Ok(peer), Ok(local)) = (application.peer_addr(), application.local_addr())
        && peer.ip() != local.ip()
    {
        application.probe_when_idle(timers::DEVICE_PROBE, timers::SILENT_DEVICE);
    }
}

/// A request whose application is about to be told of success.
struct Accepted {
    stage: Stage,
    opening: Opening,
}

/// What has been done about it by then.
enum Stage {
    Connected(Box<Connection>),
    Optimistic(Box<Target>),
}

impl Accepted {
    /// Even an optimistic reply waits for there to be a path, so an empty wallet still gets its error.
    async fn new(dialer: &Dialer, target: Target) -> Result<Self, ConnectError> {
        let stage = if dialer.is_optimistic {
            dialer.ready().await?;
            Stage::Optimistic(Box::new(target))
        } else {
            let connection = dialer.dial(&target, &mut EarlyData::new(tokio::io::empty())).await?;
            Stage::Connected(Box::new(connection))
        };
        Ok(Self { stage, opening: Opening::new(&dialer.tasks)? })
    }

    /// Carries the connection to its end. `early` was read from the application along with its
    /// request, and `reply` is what it has yet to be told. Any failure, stop or kill resets it, so
    /// that a cut download cannot pass for a whole one.
    async fn carry(
        self,
        dialer: &Dialer,
        mut application: TcpStream,
        early: &[u8],
        reply: &[u8],
    ) -> io::Result<()> {
        application.reset_unless_shut_down()?;
        let (reader, mut writer) = application.split();
        let mut early_data = EarlyData::new(early.chain(reader));
        let dialled = async {
            match self.stage {
                Stage::Connected(connection) => Ok(*connection),
                Stage::Optimistic(target) => dialer.dial(&target, &mut early_data).await,
            }
        };
        // The request to the relay has much further to go, so it leaves first.
        let replied = async {
            yield_now().await;
            writer.write_all(reply).await
        };
        let (connection, replied) = tokio::join!(dialled, replied);
        let mut connection = replied.and(connection.map_err(io::Error::other))?;
        let (reader, already_sent) = early_data.into_parts();
        let (unsent, _) = reader.into_inner();
        let upload = connection.linger(&dialer.tasks);
        upload.handle_write(already_sent.len());
        drop(self.opening);
        let on_late_upload = || upload.handle_early_answer();
        let taken = deadlock::taken_by;
        pipe::carry(application, taken, on_late_upload, connection, &already_sent, unsent).await
    }
}
