//! Reading every final claim from the contract's log, whatever range a node serves.
//!
//! New blocks are read forwards and earlier ones backwards, so history that a node has pruned holds up nothing newer.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::json;
use tollgate_protocol::{LockId, Preimage, Timestamp, keccak};

use super::node::{Block, hexadecimal};
use super::rpc::Data;
use super::{CONTRACT, ChainError, Node};
use crate::Order;

/// Most public nodes refuse a longer range.
const MAX_BLOCKS: u64 = 500;
/// These last blocks are read again, since a node that lags may have left their logs out.
const OVERLAP: u64 = 64;
const REQUESTS_A_ROUND: usize = 8;
/// By how much the chain's clock may be behind the ledger's.
const SKEW_MS: u64 = Order::FINALITY_MS;
/// A node that refuses one old block this often in a row has pruned it.
const MAX_REFUSALS: u32 = 30;
/// Reading pauses while this many claims wait for the ledger.
const MAX_FOUND: usize = 4096;

/// See the module.
pub struct ClaimLog {
    /// The claims that have been read. The caller removes those that it has dealt with.
    pub found: BTreeSet<(LockId, Preimage)>,
    /// When the ledger's last week of epochs began, once the caller knows. After a halt, that is over a week ago.
    pub ledgers_week_began: Option<Timestamp>,
    next: u64,
    /// The final block at which the last pass ended.
    caught_up: Option<u64>,
    /// The newest of the earlier blocks that are still to be read.
    earlier: Option<u64>,
    /// The time of the oldest block that has been read.
    reached: Timestamp,
    refusals: u32,
    forwards: Range,
    backwards: Range,
}

/// How many blocks to ask for: half as many after a failure, and one more after an answer.
struct Range(u64);

#[derive(Deserialize)]
struct Log {
    topics: Vec<Data>,
    data: Data,
}

impl ClaimLog {
    /// How far back claims are read. A lock lasts 30 hours, and any halt of the ledger.
    pub const HISTORY_MS: u64 = 7 * Order::UNLOCK_MS;

    pub fn new(last_final: Block) -> Self {
        let next = last_final.height().saturating_sub(OVERLAP);
        Self {
            found: BTreeSet::new(),
            ledgers_week_began: None,
            next,
            caught_up: None,
            earlier: next.checked_sub(1),
            reached: last_final.time(),
            refusals: 0,
            forwards: Range(MAX_BLOCKS),
            backwards: Range(MAX_BLOCKS),
        }
    }

    /// Reads a little more in each direction.
    pub async fn read(&mut self, node: &Node, last_final: Block) -> Result<(), ChainError> {
        if self.found.len() >= MAX_FOUND {
            return Ok(());
        }
        let newer = self.read_newer(node, last_final.height()).await;
        newer.and(self.read_earlier(node, last_final).await)
    }

    async fn read_newer(&mut self, node: &Node, end: u64) -> Result<(), ChainError> {
        for _ in 0..REQUESTS_A_ROUND {
            if self.caught_up >= Some(end) || self.next > end {
                break;
            }
            let last = end.min(self.next + self.forwards.0 - 1);
            let Some(claims) = self.forwards.ask(node, self.next, last).await? else { continue };
            self.found.extend(claims);
            self.next = last + 1;
            if last == end {
                self.caught_up = Some(end);
                self.next = end.saturating_sub(OVERLAP);
            }
        }
        Ok(())
    }

    async fn read_earlier(&mut self, node: &Node, last_final: Block) -> Result<(), ChainError> {
        for _ in 0..REQUESTS_A_ROUND / 2 {
            let is_enough = last_final.time().ms_since(self.reached) >= Self::HISTORY_MS
                && self
                    .ledgers_week_began
                    .is_none_or(|began| began.ms_since(self.reached) >= SKEW_MS);
            let Some(last) = self.earlier.filter(|_| !is_enough) else { break };
            let first = last.saturating_sub(self.backwards.0 - 1);
            match self.backwards.ask(node, first, last).await {
                Ok(None) => {}
                Ok(Some(claims)) => {
                    self.found.extend(claims);
                    self.refusals = 0;
                    let oldest = node.block(&format!("{first:#x}")).await;
                    self.reached = oldest.map_or(self.reached, |block| block.time());
                    self.earlier = first.checked_sub(1);
                }
                Err(error @ ChainError::Refused(_)) => {
                    self.refusals += 1;
                    if self.refusals == MAX_REFUSALS {
                        tracing::warn!("claims up to block {last} are not carried: {error}");
                        self.earlier = None;
                    }
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

impl Range {
    /// The claims in these blocks, or `None` if fewer blocks should be tried.
    async fn ask(
        &mut self,
        node: &Node,
        first: u64,
        last: u64,
    ) -> Result<Option<Vec<(LockId, Preimage)>>, ChainError> {
        let filter = json!([{
            "address": *CONTRACT,
            "topics": [hexadecimal(&keccak(b"Claimed(bytes32,bytes32)"))],
            "fromBlock": format!("{first:#x}"),
            "toBlock": format!("{last:#x}"),
        }]);
        let logs = node.rpc.call::<Vec<Log>>("eth_getLogs", filter).await;
        let blocks = if logs.is_ok() { self.0 + 1 } else { (last - first).div_ceil(2) };
        self.0 = blocks.clamp(1, MAX_BLOCKS);
        let claim = |mut log: Log| {
            Some((
                LockId(log.topics.pop()?.0.try_into().ok()?),
                Preimage(log.data.0.try_into().ok()?),
            ))
        };
        match logs {
            Err(ChainError::Refused(_)) if first < last => Ok(None),
            logs => Ok(Some(logs?.into_iter().filter_map(claim).collect())),
        }
    }
}
