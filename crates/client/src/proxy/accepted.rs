//! A connection between its request and its first byte.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::task::yield_now;
use tollgate_runtime::net::TcpStream;
use tollgate_transport::Target;

use super::read_ahead::Waiting;
use super::upload::Opening;
use super::{deadlock, pipe};
use crate::connection::Connection;
use crate::dial::Dialer;
use crate::early_data::EarlyData;
use crate::error::ConnectError;
use crate::tasks::Tasks;

/// A request whose application is about to be told of success.
pub struct Accepted {
    dialer: Arc<Dialer>,
    tasks: Tasks,
    target: Box<Target>,
    /// It has none yet if the reply is optimistic.
    connection: Option<Box<Connection>>,
    opening: Opening,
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
            target: Box::new(target),
            connection,
            opening: Opening::new(tasks)?,
        })
    }

    /// Carries the connection until it ends, or the client stops. A stop first waits for its upload.
    ///
    /// The application's socket is shut down only at the end of a whole download. After an error, reset it.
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
        self.pipe(application, deadlock::taken_by, early, reply).await
    }

    async fn pipe<A: AsyncRead + AsyncWrite + Unpin>(
        self,
        mut application: A,
        taken: impl Fn(&A) -> Option<u64>,
        early: &[u8],
        reply: &[u8],
    ) -> io::Result<()> {
        let (reader, mut writer) = tokio::io::split(&mut application);
        let waiting = Waiting::new(early, reader);
        let mut early_data = EarlyData::new(&waiting);
        let dialled = async {
            match self.connection {
                Some(connection) => Ok(*connection),
                None => self.dialer.dial(&self.target, &mut early_data).await,
            }
        };
        // The request to the relay has much further to go, so it leaves first.
        let replied = async {
            yield_now().await;
            writer.write_all(reply).await
        };
        let (connection, replied) = tokio::join!(waiting.during(&self.tasks, dialled), replied);
        let mut connection = replied.and(connection.map_err(io::Error::other))?;
        let stop_begins = &self.tasks.draining;
        self.dialer
            .move_until_tied(&mut connection, &self.target, &mut early_data, stop_begins)
            .await?;
        let (already_sent, mut unsent) = early_data.into_parts();
        unsent.extend(waiting.into_unread()?);
        let upload = connection.linger(&self.tasks);
        upload.handle_write(already_sent.len());
        drop(self.opening);
        pipe::carry(application, taken, Some(upload), connection, &already_sent, &unsent).await
    }
}
