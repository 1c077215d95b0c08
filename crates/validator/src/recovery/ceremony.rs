//! What a restart adds to the key ceremony: the era that it begins, and the survivors' approvals of that. It has no I/O.

use std::io::Read;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::Founding;
use tollgate_ledger::BadSnapshot;
use tollgate_protocol::{
    self as protocol, Approval, BadGenesis, Digest, Era, Loss, Network, Remembered, SecretKey,
    Witnesses, codec,
};

use crate::execution::restart::Handover;
use crate::head::appointment::had_to_choose_witnesses;

/// What a survivor says of its export. Its encoding is that founder's remark, and a newcomer's remark is empty.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub struct Declaration {
    /// Set if it accepts a loss, to any certificates that show one.
    pub loss: Option<Remembered>,
    /// What shows that the export is the end of the log.
    pub evidence: Evidence,
    /// Its files name no witnesses. The handover may not show that, since an older genesis does not name them.
    pub names_no_witnesses: bool,
}

/// Why an export has every confirmed block.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub enum Evidence {
    /// Its disk was emptied or restored, and is only a copy of another's.
    None,
    /// Its disk has voted. That is enough once over a third of the members say so.
    OwnVotes,
    /// It has passed the final heads of a quorum of witnesses.
    Witnesses,
}

/// A restart from one handover.
#[derive(Clone)]
pub struct Restart {
    /// As it stopped.
    network: Network,
    handover: Digest,
    /// With stand-ins for its keys and members.
    draft: Era,
}

/// Why a handover cannot be restarted from.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadHandover {
    #[error(transparent)]
    Snapshot(#[from] BadSnapshot),
    #[error(transparent)]
    Genesis(#[from] BadGenesis),
}

/// Why a survivor does not approve a restart.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum UndeclaredLoss {
    #[error(
        "too few of the last validators vouch for the handover, or one has declared a loss, so it may lack confirmed \
         payments; export with the witnesses' --copies, or find the disks of over a third of the validators; only if \
         those are lost, export again with --declare-loss"
    )]
    Possible,
    #[error(
        "the handover ends at block {kept}, and the network has certified block {certified}; export with the \
         witnesses' --copies, or find a later disk; only if those are lost, export again with --declare-loss"
    )]
    Certain { kept: u64, certified: u64 },
}

impl Restart {
    /// Founders compare only a handover's head, so each checks that its validator could start from the `rest`.
    pub fn new(
        handover: &Handover,
        rest: impl Read,
        witnesses: Witnesses,
    ) -> Result<Self, BadHandover> {
        let network = handover.network()?;
        let draft = Era { witnesses, ..handover.successor(&network, rest)? };
        Ok(Self { network, handover: handover.digest(), draft })
    }

    /// The network as it stopped.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The handover's digest.
    pub fn handover(&self) -> Digest {
        self.handover
    }

    /// The new era, with stand-ins for its keys and members.
    pub fn draft(&self) -> &Era {
        &self.draft
    }

    /// Whether the stopped network's founders chose to have no witnesses, and it has none, as far as a founder with
    /// this declaration can tell. A ceremony takes every founder, so one survivor that knows better is enough.
    pub fn has_opted_out(&self, own: Option<&Declaration>) -> bool {
        had_to_choose_witnesses(self.network.genesis())
            && self.network.newest_era().witnesses.is_empty()
            && own.is_none_or(|declared| declared.names_no_witnesses)
    }

    /// A survivor's approval of the era, if it has declared any loss that the era has.
    pub fn approve(
        &self,
        era: &Era,
        own: &Declaration,
        identity: &SecretKey,
    ) -> Result<Approval, UndeclaredLoss> {
        match era.restart.and_then(|restart| restart.lost).filter(|_| own.loss.is_none()) {
            Some(lost) if lost.is_certain(&era.start) => {
                Err(UndeclaredLoss::Certain { kept: era.start.height, certified: lost.height })
            }
            Some(_) => Err(UndeclaredLoss::Possible),
            None => Ok(era.approve(self.network.id(), identity)),
        }
    }

    /// The era that these founders begin, with the loss that their remarks come to.
    pub fn era(&self, founding: &Founding, remarks: &[Vec<u8>]) -> Era {
        let last = self.network.newest_era();
        let mut survivors = 0;
        let mut is_witnessed = false;
        let mut declared = Vec::new();
        for (founder, remark) in founding.validators().iter().zip(remarks) {
            if let Ok(declaration) = codec::decode::<Declaration>(remark, remark.len()) {
                let has_voted = declaration.evidence == Evidence::OwnVotes;
                survivors += usize::from(has_voted && last.members.contains(founder));
                is_witnessed |= declaration.evidence == Evidence::Witnesses;
                declared.extend(declaration.loss);
            }
        }
        // Only over a third of the disks are sure to include one that has every certified block.
        let is_whole = is_witnessed || survivors > last.max_liars();
        let is_in_doubt = !is_whole || !declared.is_empty();
        let shown = |shown: Remembered| shown.verify(&self.network).ok()?.as_loss();
        let known = self.draft.restart.and_then(|restart| restart.lost);
        let start = &self.draft.start;
        let losses = declared.into_iter().filter_map(shown).chain(known);
        let lost = losses.filter(|lost| lost.is_certain(start)).max();
        let lost = lost.or(is_in_doubt.then(|| Loss::unknown(start)));
        Era {
            key: founding.key(),
            mint: founding.mint(),
            members: founding.validators(),
            restart: Some(protocol::Restart { handover: self.handover, lost }),
            ..self.draft.clone()
        }
    }
}
