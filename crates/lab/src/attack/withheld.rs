//! Receipts that a cheater keeps back or keeps copies of, and the route on which it catches them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_protocol::rpc::{self, Request, RpcError};
use tollgate_protocol::{Receipt, Transaction};
use tollgate_uplink::Route;

use super::Attacker;

/// What a node has tried to submit.
#[derive(Debug, Default)]
pub struct WithheldReceipts {
    transactions: Mutex<VecDeque<Transaction>>,
    pub(super) withholding: AtomicBool,
}

impl WithheldReceipts {
    const KEPT: usize = 4096;

    /// The same route, with every transaction copied here.
    pub fn watch(self: &Arc<Self>, route: Arc<dyn Route>) -> Arc<dyn Route> {
        Arc::new(Watched { withheld: self.clone(), route })
    }

    /// Makes receipts of its own, for a cheater that is given none.
    pub(super) async fn fill(&self, attacker: &Attacker) -> anyhow::Result<()> {
        let channel = attacker.open(attacker.victim()?.id, 1 << 20).await?;
        self.keep(attacker.claims((1..=64).map(|total| attacker.sign(&channel, total)).collect()));
        Ok(())
    }

    pub(super) fn transactions(&self) -> Vec<Transaction> {
        self.transactions.lock().iter().cloned().collect()
    }

    pub(super) fn receipts(&self) -> Vec<Receipt> {
        let transactions = self.transactions.lock();
        let claims = transactions.iter().filter_map(|transaction| match transaction {
            Transaction::Claims(claims) => Some(&claims.unverified().receipts),
            _ => None,
        });
        claims.flatten().copied().collect()
    }

    pub(super) fn clear(&self) {
        self.transactions.lock().clear();
    }

    fn keep(&self, transaction: Transaction) {
        let mut kept = self.transactions.lock();
        if !kept.contains(&transaction) {
            kept.truncate(Self::KEPT - 1);
            kept.push_front(transaction);
        }
    }
}

struct Watched {
    withheld: Arc<WithheldReceipts>,
    route: Arc<dyn Route>,
}

#[async_trait]
impl Route for Watched {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if let Ok(Request::Submit(transaction)) = rpc::decode_request(&request)
            && !matches!(transaction, Transaction::Query { .. })
        {
            let is_claims = matches!(transaction, Transaction::Claims(_));
            self.withheld.keep(transaction);
            if is_claims && self.withheld.withholding.load(Relaxed) {
                return Err(RpcError::Unreachable);
            }
        }
        self.route.exchange(request).await
    }
}
