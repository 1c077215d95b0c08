//! Final blocks on their way to and from a keeper that is no validator.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::Activity;
use commonware_consensus::types::Height;
use commonware_consensus::{Epochable, Reporter};
use commonware_cryptography::certificate::Provider;
use commonware_cryptography::{Digested, Digestible};
use commonware_parallel::Sequential;
use tollgate_protocol::Timestamp;

use super::Finalization;
use super::archive::Committees;
use crate::block::Framed;
use crate::{Block, Engine, MAX_VALIDATORS};

/// A final block, or the votes that made it so, or both.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct BlockCopy {
    block: Vec<u8>,
    /// `None` if it became final through a later block.
    finalization: Option<Vec<u8>>,
}

/// What tells one block from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopiedBlock {
    /// Its place in the log.
    pub height: u64,
    /// When it was proposed.
    pub time: Timestamp,
    digest: commonware_cryptography::blake3::Digest,
}

impl BlockCopy {
    /// Which block it has, if any.
    pub fn identify(&self) -> Option<CopiedBlock> {
        let framed = Framed::decode(self.block.clone()).ok()?;
        Some(CopiedBlock {
            height: framed.block.height,
            time: framed.block.time,
            digest: framed.digest(),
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
        let mut parent = at.digest();
        let decoded = copies.iter().filter_map(|copy| Framed::decode(copy.block.clone()).ok());
        let later = decoded.filter(|framed| framed.block.height > at.height());
        let blocks = BTreeMap::from_iter(later.map(|framed| (framed.digest(), framed)));
        let committees = Committees(self.0.clone());
        for votes in copies.into_iter().filter_map(|copy| copy.finalization) {
            let claimed = Finalization::decode_cfg(votes.clone(), &MAX_VALIDATORS).ok();
            let last = claimed.and_then(|claimed| blocks.get(&claimed.proposal.payload));
            let reached = at.height() + restored.len() as u64;
            let ancestors = std::iter::successors(last, |framed| blocks.get(&framed.parent));
            let way = Vec::from_iter(ancestors.take_while(|framed| framed.block.height > reached));
            if way.last().is_none_or(|first| first.parent != parent) {
                continue;
            }
            let Some(finalization) = committees.check(votes, way[0]) else { continue };
            for framed in way.into_iter().rev() {
                parent = framed.digest();
                restored.push(framed.block.clone());
                let block = Digested::precomputed(framed.clone(), parent);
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
        let finalization = Finalization::decode_cfg(finalization, &MAX_VALIDATORS).ok()?;
        let committee = self.scoped(finalization.epoch())?;
        let is_sound = finalization.proposal.payload == framed.digest()
            && finalization.verify(&mut rand::rng(), &committee, &Sequential);
        is_sound.then_some(finalization)
    }
}
