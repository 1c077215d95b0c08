//! The local proxies. They pass names on unresolved, and never log a destination.

mod address;
mod deadlock;
mod exchange;
pub(crate) mod framing;
pub(crate) mod http;
mod http_socket;
mod pipe;
pub(crate) mod socks;
mod socks4;
pub(crate) mod udp;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tollgate_runtime::net::{TcpListener, TcpStream};
use tollgate_transport::Target;

use crate::connection::Connection;
use crate::dial::{Dialer, EarlyData};
use crate::error::ConnectError;

/// How long an application may take to say where it wants to go.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONNECTIONS: usize = 4096;

pub(crate) async fn serve<F>(
    listener: TcpListener,
    dialer: Arc<Dialer>,
    handle: impl Fn(TcpStream, Arc<Dialer>) -> F,
) where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = room.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((application, _)) => {
                let connection = handle(application, dialer.clone());
                dialer.tasks.serve(async move { drop((connection.await, permit)) });
                // It is answered before the next is looked for, which is seldom there.
                yield_now().await;
            }
            // Out of file descriptors, most likely, until some connection ends.
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

/// What has been done about a request by the time that the application is told of success.
enum Accepted {
    Connected(Box<Connection>),
    Optimistic(Box<Target>),
}

impl Accepted {
    /// Even an optimistic reply waits for there to be a path, so an empty wallet still gets its error.
    async fn new(dialer: &Dialer, target: Target) -> Result<Self, ConnectError> {
        if dialer.is_optimistic {
            return dialer.ready().await.map(|()| Self::Optimistic(Box::new(target)));
        }
        let connection = dialer.dial(&target, &mut EarlyData::new(tokio::io::empty())).await?;
        Ok(Self::Connected(Box::new(connection)))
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
            match self {
                Self::Connected(connection) => Ok(*connection),
                Self::Optimistic(target) => dialer.dial(&target, &mut early_data).await,
            }
        };
        // The request to the relay has much further to go, so it leaves first.
        let replied = async {
            yield_now().await;
            writer.write_all(reply).await
        };
        let (connection, replied) = tokio::join!(dialled, replied);
        let connection = replied.and(connection.map_err(io::Error::other))?;
        let (reader, already_sent) = early_data.into_parts();
        let (unsent, _) = reader.into_inner();
        pipe::carry(application, deadlock::taken_by, connection, &already_sent, unsent).await
    }
}
