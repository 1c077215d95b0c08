//! Shares the [`Sessions`] state machine among a relay's tasks, and wakes those that it names.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Wake, Waker};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tollgate_session::relay::{self, SessionId, Sessions};
use tollgate_transport::wire::MAX_STREAMS;

/// Clones share it. Its lock is taken before any other.
#[derive(Clone)]
pub(crate) struct SessionTable(Arc<Mutex<Table>>);

struct Table {
    sessions: Sessions,
    wakers: HashMap<SessionId, SessionWakers>,
    /// Of the task that writes the disk, while it waits.
    writer: Option<Waker>,
    /// Whoever waits for that task's next sync.
    sync_requests: Vec<oneshot::Sender<()>>,
}

/// How to wake one connection.
#[derive(Clone, Default)]
pub(crate) struct SessionWakers {
    pub control: Arc<Notify>,
    pub streams: Arc<WaitList>,
    pub ended: CancellationToken,
}

impl SessionTable {
    pub fn new(sessions: Sessions) -> Self {
        let table =
            Table { sessions, wakers: HashMap::new(), writer: None, sync_requests: Vec::new() };
        Self(Arc::new(Mutex::new(table)))
    }

    pub fn with<T>(&self, act: impl FnOnce(&mut Sessions) -> T) -> T {
        let table = &mut *self.0.lock();
        let result = act(&mut table.sessions);
        while let Some((id, wake)) = table.sessions.poll_wake() {
            match (table.wakers.get(&id), wake) {
                (Some(wakers), relay::Wake::Control) => wakers.control.notify_one(),
                (Some(wakers), relay::Wake::Streams) => wakers.streams.wake_by_ref(),
                (Some(wakers), relay::Wake::Ended) => wakers.ended.cancel(),
                (None, _) => {}
            }
        }
        if let Some(writer) = table.writer.take_if(|_| table.sessions.has_changed_claims()) {
            writer.wake();
        }
        result
    }

    /// Waits until every receipt so far is synced to the disk, or a write has failed.
    pub async fn until_synced(&self) {
        let (request, synced) = oneshot::channel();
        {
            let mut table = self.0.lock();
            // While the disk hangs, nothing else removes those that have given up.
            table.sync_requests.retain(|request| !request.is_closed());
            table.sync_requests.push(request);
            table.writer.take().into_iter().for_each(Waker::wake);
        }
        synced.await.ok();
    }

    /// For the writer, which takes these before it takes the claims, and drops them once those are synced.
    pub fn take_sync_requests(&self) -> Vec<oneshot::Sender<()>> {
        std::mem::take(&mut self.0.lock().sync_requests)
    }

    /// Waits until there are claims to write to the disk, or to sync. Only one task may.
    pub async fn until_claims_change(&self) {
        poll_fn(|cx| {
            let mut table = self.0.lock();
            if table.sessions.has_changed_claims() || !table.sync_requests.is_empty() {
                return Poll::Ready(());
            }
            table.writer = Some(cx.waker().clone());
            Poll::Pending
        })
        .await;
    }

    pub fn open(&self) -> (SessionId, SessionWakers) {
        let mut table = self.0.lock();
        let id = table.sessions.open(Instant::now());
        (id, table.wakers.entry(id).or_default().clone())
    }

    pub fn close(&self, id: SessionId) {
        self.0.lock().wakers.remove(&id);
        self.with(|sessions| sessions.close(id));
    }
}

/// A connection's streams that are waiting for credit or a quantum, in the order in which they began to.
#[derive(Default)]
pub(crate) struct WaitList(Mutex<Vec<Waker>>);

impl WaitList {
    /// Streams that have ended stay listed until the next waking, so a long list is woken early.
    const LONGEST: usize = 4 * MAX_STREAMS as usize;

    pub fn add<T>(&self, waker: &Waker) -> Poll<T> {
        let mut wakers = self.0.lock();
        if wakers.len() >= Self::LONGEST {
            wakers.drain(..).for_each(Waker::wake);
        }
        if !wakers.iter().any(|listed| listed.will_wake(waker)) {
            wakers.push(waker.clone());
        }
        Poll::Pending
    }

    pub fn remove(&self, waker: &Waker) {
        self.0.lock().retain(|listed| !listed.will_wake(waker));
    }
}

impl Wake for WaitList {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.lock().drain(..).for_each(Waker::wake);
    }
}
