//! The head of the log, as others than validators remember it.
//!
//! Old copies of a quorum's disks agree with each other, so only outsiders can tell that they are old. Every
//! node keeps the newest certified [`Head`] that it has seen. Appointed [`Witnesses`] also cosign each head
//! before validators certify anything that follows from it, as in transparency logs.

use std::collections::BTreeSet;

use crate::{
    BadCertificate, Certified, Checkpoint, Digest, Epoch, EraNumber, Loss, Network, NetworkId,
    Signed, Statement, Timestamp, ValidatorId, WitnessId,
};

message! {
    /// A block together with all its ancestors. A witness's signature on one is a *cosignature*.
    #[derive(Copy)]
    pub struct Ancestry {
        /// The block's height.
        pub height: u64,
        /// A hash chain over the digests of the blocks up to there.
        pub chain: Digest,
    }

    /// The end of the log. Its certificate says that a quorum has that block on disk, and is no acknowledgement.
    pub struct Head {
        /// The block.
        pub ancestry: Ancestry,
        /// The ledger's time after it.
        pub time: Timestamp,
        /// The newest settled epoch, and its root.
        pub settled: Option<(Epoch, Digest)>,
        /// Who must cosign it.
        pub witnesses: Witnesses,
    }

    /// The validators' word that a head is not on their log.
    pub struct Disowned {
        /// That head.
        pub head: Head,
    }

    /// The newest certificates that a node has seen.
    #[derive(Default)]
    pub struct Remembered {
        /// It proves ancestry.
        pub head: Option<Certified<Head>>,
        /// It comes with every answer, and so is often further on.
        pub checkpoint: Option<Certified<Checkpoint>>,
    }

    /// What a witness or a bonded node tells one validator.
    pub struct Testimony {
        /// That validator, so that it cannot pass this on to another.
        pub to: ValidatorId,
        /// The number that the validator drew at its start.
        pub nonce: u128,
        /// How far the log has come.
        pub remembered: Remembered,
        /// A witness's, on the head that it remembers, or on [`Ancestry::ORIGIN`] if it has never cosigned this log. One
        /// whose disk was emptied gives none.
        pub cosignature: Option<Signed<Ancestry>>,
        /// The [copies](Extension::copies) that the validator has asked to have back, oldest first.
        pub copies: Vec<Vec<u8>>,
    }

    /// A newer head for a witness, and the way there.
    pub struct Extension {
        /// The head.
        pub head: Certified<Head>,
        /// Where the way begins.
        pub from: Ancestry,
        /// The digests of the blocks after that, up to the head's.
        pub blocks: Vec<Digest>,
        /// A quorum's, on that way, for a witness whose own head is before it.
        pub cosignatures: Vec<Signed<Ancestry>>,
        /// An [`OfferedCopy`](crate::OfferedCopy) of each of those blocks, by height. From version 4 there is also the
        /// sender's encrypted key to them, at [`Self::KEY_HEIGHT`], and any [word of its backup](Self::backup).
        pub copies: Vec<(u64, Vec<u8>)>,
    }
}

document! {
    /// A network's witnesses. There may be none.
    #[derive(Default)]
    #[serde(try_from = "Vec<WitnessId>")]
    pub struct Witnesses(BTreeSet<WitnessId>);
}

impl Statement for Ancestry {
    const DOMAIN: &'static str = "tollgate/cosignature/1";
}

impl Statement for Head {
    const DOMAIN: &'static str = "tollgate/head/1";
}

impl Statement for Disowned {
    const DOMAIN: &'static str = "tollgate/disowned/1";
}

impl Statement for Testimony {
    const DOMAIN: &'static str = "tollgate/testimony/1";
}

/// Why a witness does not cosign a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadExtension {
    #[error("a validator sent a head that is not genuine")]
    Forged,
    #[error("the validators' log does not lead on from this witness's head")]
    Unlinked,
}

/// A list of witnesses breaks a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("list each witness once, by the id that it prints, and at most {} of them", Witnesses::MAX)]
pub struct BadWitnesses;

impl Ancestry {
    /// Before a log's first block.
    pub const ORIGIN: Self = Self { height: 0, chain: Digest::ZERO };

    /// With one more block.
    pub fn after(self, block: Digest) -> Self {
        let chain = Digest::of("tollgate/chain/1", &(self.chain, block));
        Self { height: self.height.saturating_add(1), chain }
    }
}

impl Head {
    /// Its block's height.
    pub fn height(&self) -> u64 {
        self.ancestry.height
    }
}

impl Remembered {
    /// The greatest height that it claims.
    pub fn height(&self) -> u64 {
        let head = self.head.as_ref().map_or(0, |head| head.unverified().height());
        head.max(self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.unverified().rank()))
    }

    /// The newest era that it names.
    pub fn era(&self) -> EraNumber {
        let head = self.head.as_ref().map(Certified::era);
        head.max(self.checkpoint.as_ref().map(Certified::era)).unwrap_or_default()
    }

    /// Those of its certificates that the newest era made. The next era's own start is further on than the rest.
    pub fn verify(&self, network: &Network) -> Result<Self, BadCertificate> {
        let era = network.era();
        let head = self.head.clone().filter(|head| head.era() >= era);
        let checkpoint = self.checkpoint.clone().filter(|checkpoint| checkpoint.era() >= era);
        if let Some(head) = &head {
            head.verify(network)?;
        }
        if let Some(checkpoint) = &checkpoint {
            checkpoint.verify(network)?;
        }
        Ok(Self { head, checkpoint })
    }

    /// The furthest block that it names, as a restart from before it would declare it.
    pub fn as_loss(&self) -> Option<Loss> {
        let head = self.head.as_ref().map(Certified::unverified).map(|head| Loss {
            height: head.height(),
            time: head.time,
            settled: head.settled.map(|(epoch, _)| epoch),
        });
        let block = self.checkpoint.as_ref().map(Certified::unverified);
        head.max(block.map(|block| Loss {
            height: block.rank(),
            time: block.time,
            settled: block.settled,
        }))
    }
}

impl Extension {
    /// The longest way. Validators keep no more.
    pub const MAX_BLOCKS: usize = 1 << 14;
    /// The most copies of blocks that a quorum has cosigned already. A witness that is further behind has a gap, which the others cover.
    pub const MAX_COPIES: usize = 64;
    /// The longest copy, without its parts.
    pub const MAX_COPY_BYTES: usize = 64 << 10;

    /// No block has this height.
    pub const KEY_HEIGHT: u64 = 0;
    /// The longest encrypted key.
    pub const MAX_KEY_BYTES: usize = 128;
    /// Nor has any block this one, so a witness of an earlier release passes over it.
    const BACKUP_HEIGHT: u64 = u64::MAX;

    /// The item of `copies` which says that the sender has a backup of this log, as of this block.
    pub fn backup_item(log: NetworkId, height: u64) -> (u64, Vec<u8>) {
        (Self::BACKUP_HEIGHT, crate::codec::encode(&(log, height)))
    }

    /// The height of the sender's newest backup of this log, by its own word.
    pub fn backup(&self, log: NetworkId) -> Option<u64> {
        let (_, item) = self.copies.iter().find(|(of, _)| *of == Self::BACKUP_HEIGHT)?;
        let (of, height): (NetworkId, u64) = borsh::from_slice(item).ok()?;
        (of == log).then_some(height)
    }

    /// Each block from `from` on.
    pub fn way(&self) -> Vec<Ancestry> {
        let mut way = vec![self.from];
        for &block in self.blocks.iter().take(Self::MAX_BLOCKS) {
            way.push(way[way.len() - 1].after(block));
        }
        way
    }

    /// The head, if a witness that has cosigned `own` may cosign it.
    ///
    /// It may if `own` is on the way, or if a quorum has cosigned something on the way that is higher. Any two
    /// quorums share a sound witness, so all that quorums cosign is on one chain. The quorum may be of the list that
    /// `own` names, since that of a list that has changed meanwhile may need this witness.
    ///
    /// A head that does not name the witness needs neither, since that log runs without it. Such a head *releases* it.
    pub fn verify(
        &self,
        network: &Network,
        me: WitnessId,
        own: Option<&Head>,
    ) -> Result<&Head, BadExtension> {
        let way = self.way();
        let head = self.head.verify(network).or(Err(BadExtension::Forged))?;
        if way.last() != Some(&head.ancestry) {
            return Err(BadExtension::Forged);
        }
        let unlinked =
            own.filter(|own| head.witnesses.contains(me) && !way.contains(&own.ancestry));
        let Some(own) = unlinked else { return Ok(head) };
        let has_cosigned = |witness: &WitnessId| {
            let signed = self.cosignatures.iter().find(|signed| *witness == signed.signer());
            let ancestry = signed.and_then(|signed| signed.verify(network.id()).ok());
            ancestry
                .is_some_and(|ancestry| ancestry.height > own.height() && way.contains(ancestry))
        };
        let has_quorum =
            |list: &Witnesses| list.iter().filter(has_cosigned).count() >= list.quorum().max(1);
        if has_quorum(&head.witnesses) || has_quorum(&own.witnesses) {
            Ok(head)
        } else {
            Err(BadExtension::Unlinked)
        }
    }
}

impl Witnesses {
    /// Each asks every validator about every block.
    pub const MAX: usize = 16;

    /// In order of id.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = WitnessId> {
        self.0.iter().copied()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this is one of them.
    pub fn contains(&self, witness: WitnessId) -> bool {
        self.0.contains(&witness)
    }

    /// How many may be away, lie or forget: fewer than a third.
    pub fn max_faults(&self) -> usize {
        self.0.len().saturating_sub(1) / 3
    }

    /// How many must cosign.
    pub fn quorum(&self) -> usize {
        self.0.len() - self.max_faults()
    }
}

impl TryFrom<Vec<WitnessId>> for Witnesses {
    type Error = BadWitnesses;

    fn try_from(listed: Vec<WitnessId>) -> Result<Self, BadWitnesses> {
        let distinct = BTreeSet::from_iter(listed.iter().copied());
        // Anyone can sign for a weak key, such as a placeholder of zeros.
        let is_key = |id: &WitnessId| {
            ed25519_dalek::VerifyingKey::from_bytes(&id.0).is_ok_and(|key| !key.is_weak())
        };
        let is_sound = distinct.len() == listed.len()
            && listed.len() <= Self::MAX
            && listed.iter().all(is_key);
        is_sound.then_some(Self(distinct)).ok_or(BadWitnesses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;
    use crate::testing::Authority;

    fn keys() -> [SecretKey; 4] {
        [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]))
    }

    /// Each byte stands for a block.
    fn ancestry(log: &str) -> Ancestry {
        log.bytes().fold(Ancestry::ORIGIN, |before, block| before.after(Digest([block; 32])))
    }

    fn extension(from: &str, blocks: &str, cosigned: &[(usize, &str)]) -> Extension {
        let validators = Authority::default();
        let cosign = |&(witness, log): &(usize, &str)| {
            Signed::new(validators.network().id(), &keys()[witness], ancestry(log))
        };
        Extension {
            head: validators.certify(Head {
                ancestry: ancestry(&format!("{from}{blocks}")),
                time: Timestamp(0),
                settled: None,
                witnesses: Vec::from(keys().map(|key| key.id())).try_into().unwrap(),
            }),
            from: ancestry(from),
            blocks: blocks.bytes().map(|block| Digest([block; 32])).collect(),
            cosignatures: cosigned.iter().map(cosign).collect(),
            copies: Vec::new(),
        }
    }

    fn judge(own: &str, extension: &Extension) -> Result<u64, BadExtension> {
        extension
            .verify(
                Authority::default().network(),
                keys()[0].id(),
                Some(self::extension(own, "", &[]).head.unverified()),
            )
            .map(Head::height)
    }

    #[test]
    fn a_witness_follows_its_own_head_and_no_longer_fork() {
        assert_eq!(judge("abc", &extension("ab", "cde", &[])), Ok(5));
        assert_eq!(judge("abc", &extension("ab", "xyzw", &[])), Err(BadExtension::Unlinked));
    }

    #[test]
    fn a_way_that_does_not_end_at_the_certified_head_is_forged() {
        let forged = Extension { from: ancestry("abc"), ..extension("abx", "yz", &[]) };
        assert_eq!(judge("abc", &forged), Err(BadExtension::Forged));
    }

    #[test]
    fn a_witness_that_is_behind_jumps_only_to_what_a_quorum_has_cosigned() {
        let jumps = |cosigned| judge("a", &extension("abc", "de", cosigned)).is_ok();
        assert!(jumps(&[(1, "abc"), (2, "abcd"), (3, "abcde")]));
        assert!(!jumps(&[(1, "abc"), (2, "abcd"), (2, "abcde")]));
        assert!(!jumps(&[(1, "abc"), (2, "abcd"), (3, "abcx")]));
    }

    #[test]
    fn cosignatures_from_before_a_fork_do_not_lead_a_witness_onto_it() {
        let fork = extension("ab", "xyz", &[(1, "ab"), (2, "ab"), (3, "ab")]);
        assert_eq!(judge("abc", &fork), Err(BadExtension::Unlinked));
    }

    #[test]
    fn a_witness_that_is_listed_twice_or_has_no_key_is_refused() {
        assert_eq!(Witnesses::try_from(vec![WitnessId([0; 32])]), Err(BadWitnesses));
        assert_eq!(Witnesses::try_from(vec![keys()[0].id(); 2]), Err(BadWitnesses));
    }
}
