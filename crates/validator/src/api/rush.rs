//! Users' work waits out an epoch's last claims.
//!
//! Every relay's payout waits for those, and under load they want every core. So from just before the end until the
//! payout, whatever can wait is held before it is checked. Nothing is refused, since that only brings it back.
//! `journal/waiting-out-the-rush.md` has the reasons.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Epoch, Purchase, Query, Transaction};

use crate::timers;
use crate::validator::Validator;

/// Half of an epoch's last claims leave in this time.
const BEFORE_END_MS: u64 = 6_000;
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// In a shorter epoch, over 3% of newcomers would wait.
const SHORTEST_EPOCH_MS: u64 = 300_000;
/// A copy waits this much longer, in which the validator that was asked first usually answers.
const BACKUP_WAIT: Duration = Duration::from_millis(1_500);

/// The epoch after the last whose end found the log busy. The log is not busy at every moment of a rush.
#[derive(Default)]
pub struct Rush(AtomicU64);

impl Validator {
    /// The epoch whose payout this request is to wait for, if any.
    pub(super) fn rush_for(&self, request: &Request) -> Option<Epoch> {
        let context = &self.context;
        if context.network.params().epoch_ms < SHORTEST_EPOCH_MS || !can_wait(request) {
            return None;
        }
        let (tip, executed_at) = context.progress.read(|at| (at.tip, at.executed_at));
        let is_near = tip.epoch_ends.ms_since(context.host.now()) <= BEFORE_END_MS;
        let epoch = tip.closing().or(is_near.then_some(tip.epoch))?;
        if context.now() > executed_at + timers::STALLED_AFTER {
            return None;
        }
        if self.mempool.is_busy() {
            self.rush.0.store(epoch.next().0, Relaxed);
        }
        (self.rush.0.load(Relaxed) == epoch.next().0).then_some(epoch)
    }

    pub(super) async fn wait_out_rush(&self, epoch: Epoch, is_backup: bool) {
        let host = &self.context.host;
        let paid = async {
            self.archive.summary(epoch).await.ok();
            if is_backup {
                host.sleep(BACKUP_WAIT).await;
            }
        };
        host.within(LONGEST_WAIT, paid).await;
    }
}

/// A user whose channel runs out would stall, so renewals cannot. Nor can what relays and probers need for the end.
fn can_wait(request: &Request) -> bool {
    match request.transaction() {
        Some(Transaction::Pay(pay)) => {
            !matches!(pay.unverified().purchase, Purchase::Renewal { .. })
        }
        // An empty one reads the ledger's clock.
        Some(Transaction::Query { query: Query::Accounts(accounts), .. }) => !accounts.is_empty(),
        Some(Transaction::Query { query, .. }) => {
            matches!(
                query,
                Query::Channels(_) | Query::Notes(_) | Query::Issued(_) | Query::Purses(_)
            )
        }
        Some(other) => other.withdrawal().is_some(),
        None => matches!(request, Request::Heartbeat(_)),
    }
}
