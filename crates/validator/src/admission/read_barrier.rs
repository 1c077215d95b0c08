//! Makes sure that a read of the ledger is not stale.
//!
//! A validator that was paused or cut off cannot know it. So before it answers from its own state,
//! it sends an empty query through the log: once that is back, it has executed everything that was
//! saved before the read began. Reads that overlap share one.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::Mutex;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Query, Transaction};

use crate::admission::service::Admission;
use crate::context::Context;

pub struct ReadBarrier {
    context: Arc<Context>,
    admission: Arc<Admission>,
    sent: AtomicU64,
    /// The number of the last query that came back.
    returned: Mutex<u64>,
}

impl ReadBarrier {
    pub fn new(context: Arc<Context>, admission: Arc<Admission>) -> Self {
        Self { context, admission, sent: AtomicU64::new(0), returned: Mutex::new(0) }
    }

    pub async fn pass(&self) -> Result<(), RpcError> {
        let too_early = self.sent.load(SeqCst);
        let mut returned = self.returned.lock().await;
        if *returned <= too_early {
            let number = self.sent.fetch_add(1, SeqCst) + 1;
            let query = Query::Accounts(Vec::new());
            let nonce = self.context.random();
            self.admission.submit_own(Transaction::Query { nonce, query }).await?;
            *returned = number;
        }
        Ok(())
    }
}
