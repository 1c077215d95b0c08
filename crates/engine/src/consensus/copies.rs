//! Final blocks on their way to and from a keeper that is no validator.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::Activity;
use commonware_consensus::types::Height;
use commonware_consensus::{Epochable, Reporter};
use commonware_cryptography::{Digested, Digestible, blake3};
use commonware_parallel::Sequential;
use tollgate_protocol::{NetworkId, Timestamp};

use super::archive::Committees;
use super::{Finalization, Scheme};
use crate::block::Framed;
use crate::{Block, Engine, EngineState, MAX_VALIDATORS};

/// A final block, or the votes that made it so, or both.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockCopy {
    pub(super) block: Vec<u8>,
    /// `None` if it became final through a later block.
    pub(super) finalization: Option<Vec<u8>>,
}

/// What tells one block from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopiedBlock {
    /// Its place in the log.
    pub height: u64,
    /// When it was proposed.
    pub time: Timestamp,
    digest: blake3::Digest,
    parent: blake3::Digest,
}

impl CopiedBlock {
    /// Whether that block is its parent.
    pub fn follows(&self, other: &Self) -> bool {
        self.parent == other.digest
    }
}

impl BlockCopy {
    pub(super) fn without_votes(framed: &Framed) -> Self {
        Self { block: framed.encode().into(), finalization: None }
    }

    /// Which block it has, if any.
    pub fn identify(&self) -> Option<CopiedBlock> {
        let framed = Framed::decode(self.block.clone()).ok()?;
        Some(CopiedBlock {
            height: framed.block.height,
            time: framed.block.time,
            digest: framed.digest(),
            parent: framed.parent,
        })
    }

    /// The block's length.
    pub fn size(&self) -> usize {
        self.block.len()
    }

    /// Whether it has the votes.
    pub fn is_proved(&self) -> bool {
        self.finalization.is_some()
    }

    /// Splits the votes off. What is left is the same on every validator.
    pub fn take_votes(&mut self) -> Self {
        Self { block: Vec::new(), finalization: self.finalization.take() }
    }
}

impl Engine {
    /// A copy of a final block that is on this disk.
    pub async fn copy_block(&self, height: u64) -> Option<BlockCopy> {
        let marshal = self.0.marshal.get()?;
        let height = Height::new(height);
        let (block, finalization) =
            futures::join!(marshal.get_block(height), marshal.get_finalization(height));
        Some(BlockCopy {
            block: block?.inner().encode().into(),
            finalization: finalization.map(|finalization| finalization.encode().into()),
        })
    }

    /// Adds to the log as many of these blocks as lead on from it, and are proved final. Returns those.
    /// Some may be repeated or false.
    pub async fn restore_blocks(&self, copies: Vec<BlockCopy>) -> Vec<Block> {
        let mut restored = Vec::new();
        let Some(mut marshal) = self.0.marshal.get() else { return restored };
        let at = self.0.position.get();
        let committees = Committees(self.0.clone());
        let check = |votes, last: &Framed| committees.check(votes, last);
        for (way, finalization) in proved(&at, &copies, check) {
            for (digest, framed) in way {
                restored.push(framed.block.clone());
                let block = Digested::precomputed(framed, digest);
                if !marshal.verified(finalization.round(), block).await {
                    return restored;
                }
            }
            marshal.report(Activity::Finalization(finalization));
        }
        restored
    }
}

impl Committees {
    /// Decodes a finalization, if it is a known committee's for this block.
    pub(super) fn check(&self, finalization: Vec<u8>, framed: &Framed) -> Option<Finalization> {
        self.0.position.get().check_finalization(self.0.log, finalization, framed)
    }
}

impl EngineState {
    /// Decodes a finalization, if it is this term's or the last one's committee's for this block.
    pub(crate) fn check_finalization(
        &self,
        log: NetworkId,
        votes: Vec<u8>,
        framed: &Framed,
    ) -> Option<Finalization> {
        let finalization = Finalization::decode_cfg(votes, &MAX_VALIDATORS).ok()?;
        let scheme = Scheme::verifier(log, self.committee_of(finalization.epoch().get())?);
        let is_sound = finalization.proposal.payload == framed.digest()
            && finalization.verify(&mut rand::rng(), &scheme, &Sequential);
        is_sound.then_some(finalization)
    }
}

/// The blocks among these copies that lead on from `at`, oldest first, in runs that each end with one that passes `check`.
pub(crate) fn proved(
    at: &EngineState,
    copies: &[BlockCopy],
    check: impl Fn(Vec<u8>, &Framed) -> Option<Finalization>,
) -> impl Iterator<Item = (Vec<(blake3::Digest, Framed)>, Finalization)> {
    let mut parent = at.digest();
    let mut reached = at.height();
    let decoded = copies.iter().filter_map(|copy| Framed::decode(copy.block.clone()).ok());
    let later = decoded.filter(|framed| framed.block.height > at.height());
    let blocks = BTreeMap::from_iter(later.map(|framed| (framed.digest(), framed)));
    let finalizations = Vec::from_iter(copies.iter().filter_map(|copy| copy.finalization.clone()));
    finalizations.into_iter().filter_map(move |votes| {
        let claimed = Finalization::decode_cfg(votes.clone(), &MAX_VALIDATORS).ok()?;
        let last = blocks.get_key_value(&claimed.proposal.payload);
        let ancestors =
            std::iter::successors(last, |(_, framed)| blocks.get_key_value(&framed.parent));
        let way = Vec::from_iter(ancestors.take_while(|(_, framed)| framed.block.height > reached));
        way.last().filter(|(_, first)| first.parent == parent)?;
        let finalization = check(votes, way[0].1)?;
        parent = *way[0].0;
        reached += way.len() as u64;
        let way = way.into_iter().rev().map(|(digest, framed)| (*digest, framed.clone()));
        Some((way.collect(), finalization))
    })
}

/// The distinct children of `at` among these copies from which a chain of them leads to one that passes `check`.
pub(crate) fn successors(
    at: &EngineState,
    copies: &[BlockCopy],
    check: impl Fn(Vec<u8>, &Framed) -> Option<Finalization>,
) -> Vec<Framed> {
    let decoded = copies.iter().filter_map(|copy| Framed::decode(copy.block.clone()).ok());
    let blocks = BTreeMap::from_iter(decoded.map(|framed| (framed.digest(), framed)));
    let mut found = BTreeMap::new();
    for votes in copies.iter().filter_map(|copy| copy.finalization.clone()) {
        let claimed = Finalization::decode_cfg(votes.clone(), &MAX_VALIDATORS).ok();
        let last = claimed.and_then(|claimed| blocks.get_key_value(&claimed.proposal.payload));
        let mut ancestors =
            std::iter::successors(last, |(_, framed)| blocks.get_key_value(&framed.parent));
        let child = ancestors.find(|(_, framed)| framed.parent == at.digest());
        if let Some(((digest, child), (_, last))) = child.zip(last)
            && !found.contains_key(digest)
            && check(votes, last).is_some()
        {
            found.insert(*digest, child.clone());
        }
    }
    found.into_values().collect()
}
