//! Reading vaults, in the newest block and in a final one.
//!
//! A full node keeps the state of only its last 128 blocks, and the final one may be older. It keeps every header,
//! though. So behind such a node, what was read in the newest block is kept until that block has become final.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tollgate_protocol::{LockId, Preimage};

use super::contract::{Word, number_in};
use super::node::Block;
use super::{CONTRACT, ChainError, Node, Terms};
use crate::machine::{ChainView, Vault};

/// A vault changes 3 times in a swap: it is paid, claimed or closed, and refunded.
const MAX_READINGS: usize = 8;
const DAY_MS: u64 = 86_400_000;
/// How long the readings of a vault are kept after the last look at it.
const KEPT_DAYS: u64 = 7;

/// Which blocks a look needs.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    Latest,
    Final,
}

record! {
    /// What is kept of the vaults whose final state a node has not served.
    #[derive(Default)]
    pub struct Readings(BTreeMap<LockId, History>);

    #[derive(Default)]
    struct History {
        finalized: Option<Vault>,
        /// The first reading of each later state, oldest first.
        later: Vec<Reading>,
        /// Counted from 1970. It is this coarse so that most looks change nothing.
        last_used_day: u64,
    }

    #[derive(Copy)]
    struct Reading {
        height: u64,
        hash: Word,
        vault: Vault,
    }
}

impl Node {
    /// Reads a vault. The caller says whether there is gas for it.
    pub(crate) async fn look(
        &self,
        terms: Terms,
        newest: Block,
        last_final: Option<Block>,
        readings: &Mutex<Readings>,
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
                self.recall(&terms, (newest, reading), last_final, readings).await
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
        readings: &Mutex<Readings>,
    ) -> Option<Vault> {
        let mut history = readings.lock().0.remove(&terms.lock).unwrap_or_default();
        while let Some(&Reading { height, hash, vault }) = history.later.first()
            && height <= last_final.height()
            && let Ok(canonical) = self.block(&format!("{height:#x}")).await
        {
            history.later.remove(0);
            if canonical.hash == hash {
                history.finalized = Some(vault);
            }
        }
        let state =
            |vault: Vault| (vault.balance, vault.preimage, vault.time.0 / 1000 >= terms.deadline_s);
        let last = history.later.last().map(|reading| reading.vault).or(history.finalized);
        if let Some(vault) = reading
            && last.map(state) != Some(state(vault))
            && history.later.len() < MAX_READINGS
        {
            history.later.push(Reading { height: newest.height(), hash: newest.hash, vault });
        }
        let today = newest.time().0 / DAY_MS;
        history.last_used_day = today;
        let Readings(all) = &mut *readings.lock();
        all.retain(|_, other| today <= other.last_used_day + KEPT_DAYS);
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
