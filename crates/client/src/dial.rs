//! Putting a new connection on a path, and on another if the first lets it down.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_tunnel::{Denial, Target, TunnelError, waking_timeout};
use tollgate_uplink::Backoff;

use crate::client::Shared;
use crate::path::{Health, Path, lane};
use crate::proxy::framing;
use crate::relays::roster::Need;
use crate::{ConnectError, Connection, Stall};

/// How long a connection waits for there to be a path.
const PATH_PATIENCE: Duration = Duration::from_secs(20);
/// How long one path may take to reach a destination, when there is another to try.
const ANSWER_PATIENCE: Duration = Duration::from_secs(4);
const ATTEMPTS: usize = 4;

/// What an application says before the relay has answered. It is sent on at once, which saves a
/// round trip, and kept in case another path has to be tried.
pub(crate) struct Opening<R> {
    application: R,
    said: Vec<u8>,
    done: bool,
}

impl<R: AsyncRead + Unpin> Opening<R> {
    const LONGEST: usize = 16 << 10;

    pub fn new(application: R) -> Self {
        Self { application, said: Vec::new(), done: false }
    }

    pub fn into_parts(self) -> (R, Vec<u8>) {
        (self.application, self.said)
    }

    /// Whether saying it twice could do no harm. A request could; a TLS hello cannot.
    fn is_repeatable(&self) -> bool {
        self.said.is_empty() || framing::is_only_a_hello(&self.said)
    }

    /// Reads more, and returns where in `said` it begins.
    async fn listen(&mut self) -> std::io::Result<usize> {
        let start = self.said.len();
        if self.done || start >= Self::LONGEST {
            return std::future::pending().await;
        }
        self.said.reserve(2048);
        self.done = self.application.read_buf(&mut self.said).await? == 0;
        Ok(start)
    }
}

impl Shared {
    /// Opens a connection, and waits until a relay has reached the destination.
    pub(crate) async fn dial<R: AsyncRead + Unpin>(
        &self,
        target: &Target,
        opening: &mut Opening<R>,
    ) -> Result<Connection, ConnectError> {
        let (mut tried, mut failures) = (Vec::new(), Vec::new());
        let mut path = self.wait_for_path_to(target).await?;
        let error = loop {
            tried.push(path.clone());
            let began = Instant::now();
            let error = match self.attempt(&tried, target, opening).await {
                Ok(connection) => {
                    // The destination was there, so the others had no excuse.
                    let others = tried.iter().zip(failures);
                    others.for_each(|(path, (asked, stall))| path.let_down(asked, stall));
                    return Ok(connection);
                }
                Err(ConnectError::Relay(error)) => error,
                Err(error) => return Err(error),
            };
            if error == Denial::Forbidden.into() || error == Denial::NotAnExit.into() {
                // The exit's policy may have changed, and then this was no fair try.
                timeout(ANSWER_PATIENCE, self.refresh_descriptors()).await.ok();
                if !self.allows(&path, target) {
                    tried.pop();
                    path = self.wait_for_path_to(target).await?;
                    continue;
                }
            }
            failures.push((began, Stall::of(&error)));
            let denied = matches!(error, TunnelError::Denied(_));
            if tried.len() == ATTEMPTS
                || error == Denial::BadTarget.into()
                || !(denied || opening.is_repeatable())
            {
                break error;
            }
            let final_word = error.is_destinations_fault() || error == Denial::Forbidden.into();
            path = match self.pick_path(Some(target), &tried) {
                Some(_) if final_word && tried.len() > 1 => break error,
                Some(other) => other,
                None if final_word => break error,
                None => {
                    path.let_down(began, Stall::of(&error));
                    sleep(Duration::from_millis(250)).await;
                    self.wait_for_path_to(target).await?
                }
            };
        };
        self.counts.failures.fetch_add(1, Relaxed);
        Err(error.into())
    }

    /// Waits for a path whose exit allows a destination, and builds one if the others do not.
    async fn wait_for_path_to(&self, target: &Target) -> Result<Arc<Path>, ConnectError> {
        let mut backoff = Backoff::default();
        let deadline = Instant::now() + PATH_PATIENCE;
        loop {
            let shared = self.wait_for_path().await?.shared().clone();
            if let Some(path) = self.pick_path(Some(target), &[]) {
                return Ok(path);
            }
            let error = match timeout_at(deadline, lane::add_path_to(&shared, target)).await {
                Ok(Ok(())) => continue,
                Ok(Err(error)) => error,
                Err(_) => ConnectError::NoRelay,
            };
            if matches!(error, ConnectError::NoExit)
                || error.is_empty_wallet()
                || Instant::now() >= deadline
            {
                self.counts.failures.fetch_add(1, Relaxed);
                tracing::warn!("a connection found no path: {error}");
                return Err(error);
            }
            backoff.pause().await;
        }
    }

    fn allows(&self, path: &Path, target: &Target) -> bool {
        self.access.roster.lock().suits(path.exit().hold.relay(), Need::Destination(target))
    }

    /// Waits until some path can take a stream. An empty wallet is not waited for.
    pub(crate) async fn wait_for_path(&self) -> Result<Arc<Path>, ConnectError> {
        let (deadline, mut changes) = (Instant::now() + PATH_PATIENCE, self.paths.subscribe());
        loop {
            if let Some(path) = self.pick_path(None, &[]) {
                return Ok(path);
            }
            if self.stopping.is_cancelled() {
                return Err(ConnectError::Stopped);
            }
            let empty = self.trouble.lock().as_ref().is_some_and(ConnectError::is_empty_wallet);
            if (empty && self.wallet.balance().channels.0 == 0)
                || timeout_at(deadline, changes.changed()).await.is_err()
            {
                self.counts.failures.fetch_add(1, Relaxed);
                return Err(self.trouble.lock().clone().unwrap_or(ConnectError::NoRelay));
            }
        }
    }

    /// The least busy of the healthiest paths whose exits allow the target, if one is given.
    pub(crate) fn pick_path(
        &self,
        target: Option<&Target>,
        besides: &[Arc<Path>],
    ) -> Option<Arc<Path>> {
        let mut paths = self.paths.borrow().clone();
        paths.retain(|path| target.is_none_or(|target| self.allows(path, target)));
        let untried =
            paths.into_iter().filter(|it| !besides.iter().any(|old| Arc::ptr_eq(it, old)));
        let mut ranked: Vec<_> = untried.map(|path| (path.health(), path)).collect();
        ranked.sort_by_key(|(health, path)| (*health, path.lane));
        let best = ranked.first().map(|it| it.0).filter(|health| *health <= Health::Poor)?;
        let sharing = ranked.into_iter().take(self.config.relays_at_once).filter(|it| it.0 == best);
        sharing.map(|(_, path)| path).min_by_key(|path| path.traffic.streams.load(Relaxed))
    }

    /// Tries the last of `tried`.
    async fn attempt<R: AsyncRead + Unpin>(
        &self,
        tried: &[Arc<Path>],
        target: &Target,
        opening: &mut Opening<R>,
    ) -> Result<Connection, ConnectError> {
        let path = &tried[tried.len() - 1];
        let impatient = async {
            waking_timeout(ANSWER_PATIENCE, path.doubted()).await.ok();
            let mut changes = self.paths.subscribe();
            while self.pick_path(Some(target), tried).is_none() {
                changes.changed().await.ok();
            }
        };
        let mut impatient = std::pin::pin!(impatient);
        let mut connection = tokio::select! {
            biased;
            opened = Connection::open(path.clone(), target) => opened?,
            () = &mut impatient => return Err(TunnelError::Silent.into()),
        };
        let mut sent = 0;
        loop {
            if connection.write_all(&opening.said[sent..]).await.is_err() {
                // The relay's answer, if it gave one, is the better explanation.
                return connection.connected().await.map(|()| connection).map_err(Into::into);
            }
            let repeatable = opening.is_repeatable();
            tokio::select! {
                biased;
                answer = connection.connected() => return Ok(answer.map(|()| connection)?),
                more = opening.listen() => sent = more.map_err(|it| ConnectError::Application(it.into()))?,
                () = &mut impatient, if repeatable => return Err(TunnelError::Silent.into()),
            }
        }
    }
}
