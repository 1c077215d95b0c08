//! Eras: each committee deals fresh keys, and the one before certifies them.
//!
//! Era 0 is the genesis. Each later [`Era`] names the digest of the last, so they form a chain that any node can
//! check from the genesis hash alone. A node that knows a later era takes nothing new from an earlier one's key.

mod chain;

use std::collections::BTreeSet;
use std::fmt;

use commonware_cryptography::bls12381::primitives::group::G2;

pub(crate) use self::chain::Chain;
pub use self::chain::{Rivals, SavedEras};
use crate::merkle::Tree;
use crate::{
    Beacon, Digest, Epoch, NetworkId, PublicKey, SecretKey, Signature, Statement, ThresholdKey,
    ThresholdSignature, Timestamp, ValidatorId, Witnesses, certificate,
};

integer! {
    /// Counts eras. The genesis is era 0.
    #[derive(serde::Deserialize)]
    EraNumber(u64)
}

document! {
    /// One committee's keys, and where the ledger stood when it took over.
    #[serde(deny_unknown_fields)]
    pub struct Era {
        /// Its place in the chain.
        pub number: EraNumber,
        /// The [digest](Self::digest) of the era before. For era 1 that is the genesis hash.
        pub previous: Digest,
        /// Verifies its certificates.
        pub key: ThresholdKey,
        /// Verifies its notes: one key for each denomination. A restart has the new log's lasting key last.
        pub mint: Vec<ThresholdKey>,
        /// Who holds those keys, in order of id.
        pub members: Vec<ValidatorId>,
        /// Who was appointed to cosign the log.
        pub witnesses: Witnesses,
        /// The end of the era before.
        pub start: Boundary,
        /// Set if the era before lost its quorum. This one then begins a new log.
        pub restart: Option<Restart>,
    }

    /// The ledger after an era's last block. That era's key proves nothing beyond it.
    #[derive(Copy)]
    #[serde(deny_unknown_fields)]
    pub struct Boundary {
        /// That block's height.
        pub height: u64,
        /// Its time.
        pub time: Timestamp,
        /// The epoch that was running.
        pub epoch: Epoch,
        /// The first epoch that had not settled.
        pub unsettled: Epoch,
        /// The Merkle root over the roots of all epochs before that one.
        pub epochs_root: Digest,
        /// The beacon of the unsettled epoch, if it had been drawn.
        pub draw: Option<Beacon>,
    }

    /// The state from which a new log begins.
    #[derive(Copy)]
    #[serde(deny_unknown_fields)]
    pub struct Restart {
        /// The digest of the survivors' export.
        pub handover: Digest,
        /// Set if the old log went beyond that export, or [may have](Loss::unknown).
        pub lost: Option<Loss>,
    }

    /// The end of what a restart gave up. It begins after the era's [`Boundary`].
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(deny_unknown_fields)]
    pub struct Loss {
        /// The highest block that is known to have been certified.
        pub height: u64,
        /// Its time.
        pub time: Timestamp,
        /// The newest epoch that had settled by then.
        pub settled: Option<Epoch>,
    }

    /// An era, and why it follows the one before.
    #[serde(deny_unknown_fields)]
    pub struct EraProof {
        /// The era.
        pub era: Era,
        /// The last era's certificate on it. A restart has none.
        pub certificate: Option<ThresholdSignature>,
        /// For a restart: of over a third of the last era's members, and of a quorum of its witnesses.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub approvals: Vec<Approval>,
    }

    /// One member's or witness's signature on a restart.
    #[derive(Copy)]
    #[serde(deny_unknown_fields)]
    pub struct Approval {
        /// Whose it is.
        pub signer: PublicKey,
        /// On the era.
        pub signature: Signature,
    }
}

impl Statement for Era {
    const DOMAIN: &'static str = "tollgate/era/1";
}

impl EraNumber {
    /// The era of the genesis.
    pub const GENESIS: Self = Self(0);

    /// The one after.
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for EraNumber {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(to)
    }
}

impl Era {
    /// Names it, and all eras before it. Era 0 is named by the genesis hash instead.
    pub fn digest(&self) -> Digest {
        Digest::of(Self::DOMAIN, self)
    }

    /// A member's or a witness's word that this restart should be followed.
    pub fn approve(&self, network: NetworkId, key: &SecretKey) -> Approval {
        Approval { signer: key.public(), signature: key.sign(network, self) }
    }

    /// How many of its members may lie.
    pub fn max_liars(&self) -> usize {
        self.members.len().saturating_sub(1) / 3
    }

    fn has_say(&self, signer: PublicKey) -> bool {
        self.members.contains(&signer.into()) || self.witnesses.contains(signer.into())
    }
}

impl Boundary {
    /// Before the first block.
    pub const ORIGIN: Self = Self {
        height: 0,
        time: Timestamp(0),
        epoch: Epoch(0),
        unsettled: Epoch(0),
        epochs_root: Digest::ZERO,
        draw: None,
    };

    /// The tree behind `epochs_root`, from the root of each settled epoch.
    pub fn epochs_tree(roots: &[Digest]) -> Tree {
        Tree::new(roots)
    }
}

impl Loss {
    /// A loss that no certificate shows the end of. It ends where it begins.
    pub fn unknown(kept: &Boundary) -> Self {
        Self { height: kept.height, time: kept.time, settled: kept.unsettled.previous() }
    }

    /// Whether a block after `kept` is known to have been certified.
    pub fn is_certain(&self, kept: &Boundary) -> bool {
        self.height > kept.height
    }

    /// What was lost by a restart from `kept`, for people.
    pub fn describe(&self, kept: &Boundary) -> String {
        if !self.is_certain(kept) {
            return format!(
                "The restart was from too few disks, or from damaged ones. It may have lost blocks after {}, in epoch \
                 {} or later, or the record of unspent notes or idle channels.",
                kept.height, kept.unsettled
            );
        }
        let epochs = match self.settled.filter(|last| *last >= kept.unsettled) {
            Some(last) => format!("epochs {} to {last}, which are settled again", kept.unsettled),
            None => format!("a part of epoch {}", kept.unsettled),
        };
        format!(
            "The restart lost blocks {} to {} at least: {epochs}.",
            kept.height + 1,
            self.height
        )
    }
}

/// Whose approvals a restart still lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingApprovals {
    /// How many more of the last era's members must approve.
    pub members: usize,
    /// The same for its witnesses.
    pub witnesses: usize,
}

impl EraProof {
    /// The most in one message.
    pub const MAX_AT_ONCE: usize = 16;

    /// Whether one message may hold these. Each can cost a pairing, so no era is offered twice.
    pub fn is_page(eras: &[Self]) -> bool {
        eras.len() <= Self::MAX_AT_ONCE
            && eras.is_sorted_by(|one, next| one.era.number < next.era.number)
    }

    /// Whose approvals it lacks, if it is a restart after `last`.
    pub fn missing_approvals(&self, network: NetworkId, last: &Era) -> MissingApprovals {
        let genuine = self.genuine_approvals(network, last, &[]);
        let count = |is_one: &dyn Fn(PublicKey) -> bool| {
            genuine.iter().filter(|approval| is_one(approval.signer)).count()
        };
        let members = count(&|signer| last.members.contains(&signer.into()));
        let witnesses = count(&|signer| last.witnesses.contains(signer.into()));
        MissingApprovals {
            members: (last.max_liars() + 1).saturating_sub(members),
            witnesses: last.witnesses.quorum().saturating_sub(witnesses),
        }
    }

    /// Whether the era before, whose key this is, vouches for it.
    fn is_proven(&self, network: NetworkId, last: &Era, key: &G2) -> bool {
        if self.era.restart.is_some() {
            return self.missing_approvals(network, last) == MissingApprovals::default();
        }
        self.certificate
            .is_some_and(|signature| certificate::is_signed(network, &self.era, &signature, key))
    }

    /// One for each signer that has a say and is not among `known`. Only a signer's first is checked.
    fn genuine_approvals(
        &self,
        network: NetworkId,
        last: &Era,
        known: &[Approval],
    ) -> Vec<Approval> {
        let mut seen = BTreeSet::from_iter(known.iter().map(|approval| approval.signer));
        let mut approvals = self.approvals.clone();
        approvals.retain(|Approval { signer, signature }| {
            last.has_say(*signer)
                && seen.insert(*signer)
                && signer.verify(network, &self.era, signature).is_ok()
        });
        approvals
    }
}

#[cfg(test)]
mod tests;
