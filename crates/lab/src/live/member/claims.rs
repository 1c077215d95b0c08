//! Watches a relay's receipts from their arrival to their payout, for the payout wait.
//!
//! It goes by what passes on the relay's routes to the validators, not by the relay's own books.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{ByteCount, ChannelId, Epoch, Receipt, Timestamp, Transaction, TxResult};
use tollgate_uplink::Route;

use super::MemberContext;
use crate::libc_shim::true_time;
use crate::live::Observation;

/// One relay's receipts.
#[derive(Clone)]
pub struct Claims {
    context: MemberContext,
    relay: usize,
    receipts: Arc<Mutex<Receipts>>,
}

#[derive(Default)]
struct Receipts {
    /// Totals that are not known to be saved, rising, with when each was given.
    waiting: HashMap<ChannelId, VecDeque<(ByteCount, Timestamp)>>,
    saved: HashMap<ChannelId, ByteCount>,
    noted: BTreeMap<Epoch, Timestamp>,
}

struct Watched {
    claims: Claims,
    route: Arc<dyn Route>,
}

impl Claims {
    /// For the relay in this place.
    pub fn new(context: &MemberContext, relay: usize) -> Self {
        Self { context: context.clone(), relay, receipts: Arc::default() }
    }

    /// The relay has accepted a receipt.
    pub fn given(&self, receipt: &Receipt) {
        let mut receipts = self.receipts.lock();
        if receipts.saved.get(&receipt.channel).map_or(ByteCount::ZERO, |saved| *saved)
            < receipt.total
        {
            receipts
                .waiting
                .entry(receipt.channel)
                .or_default()
                .push_back((receipt.total, true_time()));
        }
    }

    /// The same route, watched.
    pub fn watch(&self, route: Arc<dyn Route>) -> Arc<dyn Route> {
        Arc::new(Watched { claims: self.clone(), route })
    }

    fn hear(&self, request: Request, response: Response) -> Option<()> {
        let network = &self.context.setup.network;
        match (request, response) {
            (Request::Payout(..), Response::Payout(proof)) => {
                let (row, summary) = proof.verify(network, self.context.key().id()).ok()?;
                row.map(|_| {
                    self.context.observe(&Observation::Paid {
                        relay: self.relay,
                        epoch: summary.epoch,
                        at: true_time(),
                    })
                })
            }
            (Request::Submit(sent), Response::Proof(proof)) => {
                let outcome = proof.verify(network).ok()?.0;
                let (TxResult::Saved { epoch, refused, .. }, Transaction::Claims(claims)) =
                    (&outcome.result, &sent)
                else {
                    return None;
                };
                if outcome.transaction != sent.digest() {
                    return None;
                }
                for (place, receipt) in claims.unverified().receipts.iter().enumerate() {
                    let taken = !refused.iter().any(|(refusal, _)| usize::from(*refusal) == place);
                    self.settle(receipt, taken.then_some(*epoch));
                }
                Some(())
            }
            _ => None,
        }
    }

    /// A receipt has been saved to count in an epoch, or refused for good, and with it all lower ones.
    fn settle(&self, receipt: &Receipt, epoch: Option<Epoch>) {
        let Receipts { waiting, saved, noted } = &mut *self.receipts.lock();
        saved
            .entry(receipt.channel)
            .and_modify(|highest| *highest = receipt.total.max(*highest))
            .or_insert(receipt.total);
        let Some(waiting) = waiting.get_mut(&receipt.channel) else { return };
        let covered = waiting.partition_point(|(total, _)| *total <= receipt.total);
        let given = waiting.drain(..covered).map(|(_, at)| at).min();
        if let Some((epoch, given)) = epoch.zip(given)
            && noted.get(&epoch).is_none_or(|earliest| given < *earliest)
        {
            noted.insert(epoch, given);
            self.context.observe(&Observation::Claimed {
                relay: self.relay,
                epoch: Some(epoch),
                given,
            });
        }
    }

    /// Notes the oldest receipt that is still waiting. Call it once all should have been saved.
    pub fn close(&self) {
        let oldest = self.receipts.lock().waiting.values().flatten().map(|(_, given)| *given).min();
        if let Some(given) = oldest {
            self.context.observe(&Observation::Claimed { relay: self.relay, epoch: None, given });
        }
    }
}

#[async_trait]
impl Route for Watched {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let reply = self.route.exchange(request.clone()).await?;
        if let (Ok(request), Ok(Ok(response))) =
            (rpc::decode_request(&request), rpc::decode_reply(&reply))
        {
            self.claims.hear(request, response);
        }
        Ok(reply)
    }
}
