//! Reading vaults, in the newest block and in a final one.
//!
//! A full node keeps the state of only its last 128 blocks, and the final one may be older. It keeps every header,
//! though. So behind such a node, what was read in the newest block is kept until that block has become final.

use std::collections::BTreeMap;

use tollgate_protocol::{LockId, Preimage, Timestamp};

use super::contract::{Word, number_in};
use super::node::Block;
use super::{CONTRACT, ChainError, Node, Terms};
use crate::Order;
use crate::machine::{ChainView, Vault};

/// A vault changes 3 times in a swap: it is paid, claimed or closed, and refunded.
const MAX_READINGS: usize = 8;

/// Which blocks a look needs.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    Latest,
    Final,
}

/// What is kept of the vaults whose final state the node has not served.
#[derive(Default)]
pub(super) struct Readings(BTreeMap<LockId, History>);

#[derive(Default)]
struct History {
    finalized: Option<Vault>,
    /// The first reading of each later state, oldest first.
    later: Vec<(Block, Vault)>,
    last_used: Timestamp,
}

impl Node {
    /// Reads a vault. The caller says whether there is gas for it.
    pub(crate) async fn look(
        &self,
        terms: Terms,
        newest: Block,
        last_final: Option<Block>,
    ) -> Result<ChainView, ChainError> {
        let (latest, is_exact) = match self.vault(&terms, newest, &newest.tag()).await {
            Ok(vault) => (vault, true),
            // Behind a load balancer, this node may not have that block yet.
            Err(ChainError::Refused(_)) => (self.vault(&terms, newest, "latest").await?, false),
            Err(error) => return Err(error),
        };
        // Where there is no contract, nothing can be claimed and nothing has been.
        let empty = |block: Block| Vault { time: block.time(), ..Vault::default() };
        let mut view =
            ChainView { latest: latest.unwrap_or(empty(newest)), finalized: None, has_gas: false };
        let Some(last_final) = last_final else { return Ok(view) };
        view.finalized = match self.vault(&terms, last_final, &last_final.tag()).await {
            Ok(Some(vault)) => Some(vault),
            Ok(None) if latest.is_none() => Some(empty(last_final)),
            _ => {
                let reading = is_exact.then_some(view.latest);
                self.recall(&terms, (newest, reading), last_final).await
            }
        };
        Ok(view)
    }

    /// Keeps a reading, and returns the newest one whose block has become final.
    async fn recall(
        &self,
        terms: &Terms,
        (newest, reading): (Block, Option<Vault>),
        last_final: Block,
    ) -> Option<Vault> {
        let mut history = self.readings.lock().0.remove(&terms.lock).unwrap_or_default();
        while let Some(&(block, vault)) = history.later.first()
            && block.height() <= last_final.height()
            && let Ok(canonical) = self.block(&block.tag()).await
        {
            history.later.remove(0);
            if canonical.hash == block.hash {
                history.finalized = Some(vault);
            }
        }
        let state =
            |vault: Vault| (vault.balance, vault.preimage, vault.time.0 / 1000 >= terms.deadline_s);
        let last = history.later.last().map(|(_, vault)| *vault).or(history.finalized);
        if let Some(vault) = reading
            && last.map(state) != Some(state(vault))
            && history.later.len() < MAX_READINGS
        {
            history.later.push((newest, vault));
        }
        history.last_used = newest.time();
        let Readings(all) = &mut *self.readings.lock();
        all.retain(|_, other| newest.time().ms_since(other.last_used) < Order::UNLOCK_MS);
        all.entry(terms.lock).or_insert(history).finalized
    }

    /// `None` if the contract is not in that block.
    async fn vault(
        &self,
        terms: &Terms,
        block: Block,
        tag: &str,
    ) -> Result<Option<Vault>, ChainError> {
        let words = self.read(*CONTRACT, &terms.call("inspect", "", &[]), tag).await?;
        let [balance, preimage] = words[..] else { return Ok(None) };
        let preimage = (preimage != Word::default()).then_some(Preimage(preimage));
        Ok(Some(Vault { time: block.time(), balance: number_in(balance), preimage }))
    }
}
