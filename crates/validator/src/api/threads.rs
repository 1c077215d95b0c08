//! Which threads serve callers.
//!
//! Tokio runs tasks in turn, so among a crowd's requests each step of the log would wait for all of them. Connections
//! are therefore served on threads of their own. Those are half as many as the cores, which leaves the other half to
//! the log and its checks. What they do not get to stays in the sockets.
//!
//! Their priority is no lower than the log's. That halved what was carried in overload, since a socket cannot put
//! claims first, recognise a copy or drop what its caller has given up, as admission's queues do.
//!
//! - A request that has to wait goes on among the log's threads. Work that has begun is thus finished first, and a
//!   fair lock, such as the ledger's, is never handed to a task that queues behind callers.
//! - A witness's connection moves there for good, since every acknowledgement waits for it.
//! - An epoch's grace [waits](watch_lag) for claims that are still in the sockets.
//!
//! `journal/port-apart.md` has the runs.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Wake};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::validator::Validator;

const LAG_POLL: Duration = Duration::from_millis(40);
/// Polling alone makes it look like twice [`LAG_POLL`]. A relay's last copy leaves 200 ms before the cutoff.
const IGNORED_LAG: Duration = Duration::from_millis(150);

/// It is never shut down, since requests that have moved on still use its timers.
static PORT: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(cores.div_ceil(2)).thread_name("port");
    builder.enable_all().build().expect("threads can be started")
});

/// Where one connection is served. Clones share it.
#[derive(Clone)]
pub struct Threads {
    log: Handle,
    is_witness: Arc<AtomicBool>,
}

/// A request that waits. It becomes one of the log's tasks only when it is woken, which is usually from there and with
/// many others. To move each at once took a context switch.
struct Parked {
    log: Handle,
    task: Mutex<Option<BoxFuture<'static, ()>>>,
    is_woken: AtomicBool,
}

/// Drops a request that is still parked.
struct Unpark(Arc<Parked>);

impl Threads {
    /// For a new connection. The caller must be on the log's threads.
    pub fn new() -> Self {
        Self { log: Handle::current(), is_witness: Arc::default() }
    }

    /// Runs the connection's own task.
    pub async fn serve(self, connection: impl Future<Output = ()> + Send + 'static) {
        let mut connection = Box::pin(connection);
        let until_promoted = async move {
            let has_ended = poll_fn(|cx| match self.is_witness() {
                true => Poll::Ready(false),
                false => connection.as_mut().poll(cx).map(|()| true),
            });
            (!has_ended.await).then_some(connection)
        };
        if let Ok(Some(rest)) = AbortOnDropHandle::new(PORT.spawn(until_promoted)).await {
            rest.await;
        }
    }

    /// Begins an answer here, and finishes it on the log's threads if it has to wait. It is `None` if those have ended.
    pub async fn answer<T: Send + 'static>(
        &self,
        answer: Pin<Box<impl Future<Output = T> + Send + 'static>>,
    ) -> Option<T> {
        let (mut reply, mut replied) = oneshot::channel();
        let mut task = Box::pin(async move {
            tokio::select! {
                biased;
                answer = answer => drop(reply.send(answer)),
                () = reply.closed() => {}
            }
        });
        let parked = Arc::new(Parked {
            log: self.log.clone(),
            task: Mutex::default(),
            is_woken: false.into(),
        });
        if task.as_mut().poll(&mut Context::from_waker(&parked.clone().into())).is_pending() {
            *parked.task.lock() = Some(task);
            if parked.is_woken.load(SeqCst) {
                parked.wake_by_ref();
            }
        }
        // Declared last, so that a request whose caller has gone is dropped here and not woken.
        let _unpark = Unpark(parked);
        (&mut replied).await.ok()
    }

    /// The caller has proved to be a witness.
    pub fn promote(&self) {
        self.is_witness.store(true, Relaxed);
    }

    pub fn is_witness(&self) -> bool {
        self.is_witness.load(Relaxed)
    }
}

impl Wake for Parked {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, SeqCst);
        let task = self.task.lock().take();
        if let Some(task) = task {
            self.log.spawn(task);
        }
    }
}

impl Drop for Unpark {
    fn drop(&mut self) {
        let task = self.0.task.lock().take();
        drop(task);
    }
}

/// Tells the grace whenever callers' sockets are read late.
pub async fn watch_lag(validator: Arc<Validator>) {
    let Validator { context, admission, .. } = &*validator;
    let mut read_until = context.now();
    loop {
        let began = context.now();
        // A request queues twice: as its connection's task, and then as its own.
        let lap = tokio::spawn(async {
            PORT.spawn(async {}).await.ok();
            PORT.spawn(async {}).await.ok();
        });
        loop {
            context.host.sleep(LAG_POLL).await;
            let has_lapped = lap.is_finished();
            if has_lapped {
                read_until = began;
            }
            let now = context.now();
            if now > read_until + IGNORED_LAG {
                admission.backlog(|backlog| backlog.handle_lag(read_until, now + 2 * LAG_POLL));
            }
            if has_lapped {
                break;
            }
        }
    }
}
