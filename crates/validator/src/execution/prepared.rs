//! The executor's first stage: all that a final block needs which takes no change to the ledger.

use tollgate_engine::Priority;
use tollgate_ledger::{Hints, IdleAnswers, Lookup, LookupResults};
use tollgate_protocol::{Checked, Verified, parallel};

use crate::execution::executor::Executor;
use crate::mempool::checking::Transactions;

/// What the ledger is given with a block.
pub struct Prepared {
    pub hints: Hints,
    /// The flushed nullifiers that it may need.
    pub nullifiers: LookupResults,
    pub idle_channels: IdleAnswers,
}

impl Prepared {
    /// For the next block, which has these batches. It waits for the disk or for peers, and is safe to cancel.
    pub async fn of(executor: &Executor, batches: &[Transactions]) -> Self {
        let ledger = executor.context.ledger.clone().read_owned().await;
        let batches = batches.to_vec();
        let search = move || {
            let count = batches.iter().map(|batch| batch.len()).sum();
            let lookups = || {
                Vec::from_iter(batches.iter().flat_map(|batch| Lookup::all(ledger.era(), batch)))
            };
            parallel::join(count, || ledger.locate(in_order(&batches)), lookups)
        };
        let ((hints, idle), lookups) =
            executor.context.host.compute_at(Priority::Ledger, search).await;
        let (found, idle_channels) =
            futures::join!(executor.nullifiers.look_up(&lookups), executor.idle.answer(idle));
        let nullifiers = lookups.into_iter().zip(found).collect();
        Self { hints, nullifiers, idle_channels }
    }
}

/// A block's transactions.
pub fn in_order(batches: &[Transactions]) -> impl Iterator<Item = &Verified<Checked>> {
    batches.iter().flat_map(|batch| batch.iter())
}
