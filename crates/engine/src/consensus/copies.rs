//! Final blocks on their way to and from a keeper that is no validator.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::Activity;
use commonware_consensus::types::Height;
use commonware_consensus::{Epochable, Reporter};
use commonware_cryptography::certificate::Provider;
use commonware_cryptography::{Digested, Digestible};
use commonware_parallel::Sequential;

use super::Finalization;
use super::archive::Committees;
use crate::block::Framed;
use crate::{Block, Engine, MAX_VALIDATORS};

/// A final block, with the votes that made it so.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockCopy {
    block: Vec<u8>,
    /// `None` if it became final through a later block.
    finalization: Option<Vec<u8>>,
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
    pub async fn restore_blocks(&self, copies: Vec<BlockCopy>) -> Vec<Block> {
        let mut restored = Vec::new();
        let Some(mut marshal) = self.0.marshal.get() else { return restored };
        let at = self.0.position.get();
        let mut parent = at.digest();
        let mut unproved = Vec::new();
        for BlockCopy { block, finalization } in copies {
            let Ok(framed) = Framed::decode(block) else { break };
            if framed.block.height <= at.height() {
                continue;
            } else if framed.parent != parent {
                break;
            }
            parent = framed.digest();
            unproved.push(Digested::precomputed(framed.clone(), parent));
            let Some(finalization) = finalization else { continue };
            let committees = Committees(self.0.clone());
            let Some(finalization) = committees.check(finalization, &framed) else { break };
            for block in unproved.drain(..) {
                let content = block.inner().block.clone();
                if !marshal.verified(finalization.round(), block).await {
                    return restored;
                }
                restored.push(content);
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
