//! Makes sure that a read of the ledger is not stale.
//!
//! A validator that was paused or cut off cannot know it. So before it answers from its own state,
//! it sends an empty query through the log: once that is back, it has executed everything that was
//! saved before the read began. Reads that wait together share one, which no reader can cancel.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tollgate_protocol::{Query, Transaction};

use crate::admission::service::Admission;
use crate::context::Context;

/// Resolves when a query is back, or fails if it was lost.
pub type Passage = Shared<oneshot::Receiver<()>>;

#[derive(Default)]
pub struct ReadBarrier {
    /// The query that readers wait for, and that has not been sent yet.
    next: Mutex<Option<(oneshot::Sender<()>, Passage)>>,
    wanted: Notify,
}

impl ReadBarrier {
    pub fn start(context: Arc<Context>, admission: Arc<Admission>) -> Arc<Self> {
        let barrier = Arc::new(Self::default());
        context.spawn(barrier.clone().send_queries(context.clone(), admission));
        barrier
    }

    /// Joins a query that is sent after this call.
    pub fn join(&self) -> Passage {
        let mut next = self.next.lock();
        let (_, passage) = next.get_or_insert_with(|| {
            self.wanted.notify_one();
            let (open, passage) = oneshot::channel();
            (open, passage.shared())
        });
        passage.clone()
    }

    async fn send_queries(self: Arc<Self>, context: Arc<Context>, admission: Arc<Admission>) {
        loop {
            self.wanted.notified().await;
            let Some((open, _)) = self.next.lock().take() else { continue };
            let query = Query::Accounts(Vec::new());
            let nonce = context.random();
            if admission.submit_own(Transaction::Query { nonce, query }).await.is_ok() {
                open.send(()).ok();
            }
        }
    }
}
