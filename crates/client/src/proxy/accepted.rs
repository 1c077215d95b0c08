//! A connection between its request and its first byte.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::task::yield_now;
use tollgate_runtime::net::TcpStream;
use tollgate_transport::Target;

use super::acknowledged_by;
use super::onward::Onward;
use super::pipe::Pipe;
use super::read_ahead::Waiting;
use super::upload::Opening;
use crate::connection::Connection;
use crate::dial::Dialer;
use crate::direct::{Bypassed, Site};
use crate::early_data::EarlyData;
use crate::error::ConnectError;
use crate::tasks::Tasks;

/// A request whose application is about to be told of success.
pub struct Accepted {
    dialer: Arc<Dialer>,
    tasks: Tasks,
    way: Way,
    opening: Opening,
}

enum Way {
    /// It has no connection yet if the reply is optimistic.
    Exit(Box<Target>, Option<Box<Connection>>),
    Direct(Site),
}

impl Accepted {
    /// Even an optimistic reply waits for there to be a path, so an empty wallet still gets its error.
    pub(crate) async fn new(dialer: &Arc<Dialer>, target: Target) -> Result<Self, ConnectError> {
        Self::among(&dialer.tasks, dialer, target).await
    }

    pub(super) async fn among(
        tasks: &Tasks,
        dialer: &Arc<Dialer>,
        target: Target,
    ) -> Result<Self, ConnectError> {
        let connection = if dialer.is_optimistic {
            dialer.ready().await?;
            None
        } else {
            let connection = dialer.dial(&target, &mut EarlyData::new(tokio::io::empty())).await?;
            Some(Box::new(connection))
        };
        Ok(Self {
            dialer: dialer.clone(),
            tasks: tasks.clone(),
            way: Way::Exit(Box::new(target), connection),
            opening: Opening::new(tasks)?,
        })
    }

    pub(super) async fn bypassing(
        tasks: &Tasks,
        dialer: &Arc<Dialer>,
        bypassed: Bypassed,
    ) -> io::Result<Self> {
        let site = bypassed.connect(&dialer.direct_sites).await?;
        Ok(Self {
            dialer: dialer.clone(),
            tasks: tasks.clone(),
            way: Way::Direct(site),
            opening: Opening::new(tasks).map_err(io::Error::other)?,
        })
    }

    /// Carries the connection until it ends, or the client stops. A stop first waits for its upload.
    ///
    /// The application's socket is shut down only at the end of a whole download. After an error it has been flushed: reset it.
    pub async fn carry(self, application: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let stopping = self.dialer.tasks.stopping.clone();
        let carried =
            stopping.run_until_cancelled(self.pipe(application, |_| None, &[], &[])).await;
        carried.unwrap_or_else(|| Err(io::Error::other(ConnectError::Stopped)))
    }

    /// The same for a proxy. `early` was read from the application along with its request, and `reply`
    /// is what it has yet to be told. Any failure, stop or kill resets it, so that a cut download cannot
    /// pass for a whole one.
    pub(super) async fn reply_and_carry(
        self,
        mut application: TcpStream,
        early: &[u8],
        reply: &[u8],
    ) -> io::Result<()> {
        application.reset_unless_shut_down()?;
        self.pipe(application, acknowledged_by, early, reply).await
    }

    async fn pipe<A: AsyncRead + AsyncWrite + Unpin>(
        self,
        mut application: A,
        acknowledged: fn(&A) -> Option<u64>,
        early: &[u8],
        reply: &[u8],
    ) -> io::Result<()> {
        let Self { dialer, tasks, way, opening } = self;
        let (reader, mut writer) = tokio::io::split(&mut application);
        let waiting = Waiting::new(early, reader);
        let mut early_data = EarlyData::new(&waiting);
        let opened = async {
            let (target, connection) = match way {
                Way::Exit(target, connection) => (target, connection),
                Way::Direct(site) => return Ok(Onward::from(site)),
            };
            let mut connection = match connection {
                Some(connection) => *connection,
                None => dialer.dial(&target, &mut early_data).await.map_err(io::Error::other)?,
            };
            dialer
                .move_until_tied(&mut connection, &target, &mut early_data, &tasks.draining)
                .await?;
            io::Result::Ok(Onward::from(connection))
        };
        // The request to the relay has much further to go, so it leaves first.
        let replied = async {
            yield_now().await;
            writer.write_all(reply).await
        };
        let (onward, replied) = tokio::join!(waiting.during(&tasks, opened), replied);
        let onward = onward?;
        let (already_sent, unsent) = early_data.into_parts();
        let reader = waiting.into_unread(&unsent).then(application);
        let upload = onward.linger(&tasks);
        let pipe =
            Pipe::new(reader, onward, Some(upload)).watching(acknowledged).after(&already_sent);
        drop(opening);
        pipe.carry(replied).await
    }
}
