//! What validators say and sign to end an epoch's grace.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::Committee;
use tollgate_ledger::Closing;
use tollgate_protocol::{Digest, Epoch, Signed, Statement, Timestamp, ValidatorId, Version};

/// Names a grace.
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
pub struct EpochEnd {
    /// Which epoch.
    pub epoch: Epoch,
    /// Its end. All that was said of it is void if an outage postpones that.
    pub end: Timestamp,
}

/// A validator's statement that a block may settle an epoch, on these conditions.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub struct Drained {
    /// Which epoch.
    pub of: EpochEnd,
    /// What brings the last claims that came to the signer in time into the log.
    pub after: After,
    /// It must carry the statements of exactly [these members](Self::company), each with its `after` met.
    pub among: Option<Digest>,
}

/// What must be in the log before an epoch settles.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub enum After {
    /// The claims are executed.
    Nothing,
    /// This block of the grace must be an ancestor of the settling block.
    Block(Digest),
    /// The same for a block, if any. And these batches must be in the settling block, or in an ancestor that is of the
    /// grace. From version 4.
    Batches(Option<Digest>, Vec<Digest>),
}

/// Where a validator stands in a grace.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub enum Word {
    /// It still takes claims, or holds some that came in time.
    Waiting(EpochEnd),
    /// Its newest statement.
    Signed(Signed<Drained>),
}

impl Statement for Drained {
    const DOMAIN: &'static str = "tollgate/drained/2";
}

impl From<Closing> for EpochEnd {
    fn from(Closing { epoch, end, .. }: Closing) -> Self {
        Self { epoch, end }
    }
}

impl EpochEnd {
    /// Whether a block with these signatures, which have been checked, meets the conditions of a quorum.
    pub fn is_drained(
        self,
        signatures: &[Signed<Drained>],
        committee: &Committee,
        is_met: impl Fn(&After) -> bool,
    ) -> bool {
        let mut wanted_by = BTreeMap::<ValidatorId, Option<Digest>>::new();
        for signed in signatures {
            let Drained { of, after, among } = signed.unverified();
            if *of == self && committee.contains(signed.signer()) && is_met(after) {
                wanted_by.insert(signed.signer(), *among);
            }
        }
        let present = Drained::company(wanted_by.keys().copied());
        let content = wanted_by.values().filter(|among| among.is_none_or(|among| among == present));
        content.count() >= committee.quorum()
    }
}

impl After {
    /// The batches of 2 s at one validator.
    pub const MAX_BATCHES: usize = 64;

    /// The block that it names.
    pub fn block(&self) -> Option<Digest> {
        match *self {
            Self::Nothing => None,
            Self::Block(block) => Some(block),
            Self::Batches(block, _) => block,
        }
    }

    /// The batches that it names.
    pub fn batches(&self) -> &[Digest] {
        match self {
            Self::Nothing | Self::Block(_) => &[],
            Self::Batches(_, batches) => batches,
        }
    }

    /// Whether validators may say this under a version of the protocol.
    pub fn is_allowed(&self, version: Version) -> bool {
        match self {
            Self::Nothing | Self::Block(_) => true,
            Self::Batches(_, batches) => {
                version >= Version::FOURTH && batches.len() <= Self::MAX_BATCHES
            }
        }
    }
}

impl Drained {
    /// Says that the signer holds no claims to wait for, and lends no vote to the quorum. No block meets its condition,
    /// but it fills the signer's place in the others' [companies](Self::company).
    pub fn abstention(of: EpochEnd) -> Self {
        Self { of, after: After::Nothing, among: Some(Self::company([])) }
    }

    /// Names a set of members.
    pub fn company(members: impl IntoIterator<Item = ValidatorId>) -> Digest {
        Digest::of("tollgate/company/1", &BTreeSet::from_iter(members))
    }
}

impl Word {
    /// Whether it is an [abstention](Drained::abstention) from this grace.
    pub fn abstains_from(&self, of: EpochEnd) -> bool {
        matches!(self, Self::Signed(signed) if *signed.unverified() == Drained::abstention(of))
    }

    /// The grace that it is about.
    pub fn subject(&self) -> EpochEnd {
        match self {
            Self::Waiting(of) => *of,
            Self::Signed(signed) => signed.unverified().of,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tollgate_protocol::{NetworkId, SecretKey, codec};

    use super::*;

    const OF: EpochEnd = EpochEnd { epoch: Epoch(3), end: Timestamp(9) };
    const FINAL: Digest = Digest([1; 32]);
    const SKIPPED: Digest = Digest([2; 32]);

    fn key(number: u8) -> SecretKey {
        SecretKey::from_seed([number; 32])
    }

    fn sign(signers: Range<u8>, after: Digest, among: Option<Range<u8>>) -> Vec<Signed<Drained>> {
        let among = among.map(|members| Drained::company(members.map(|number| key(number).id())));
        let drained = Drained { of: OF, after: After::Block(after), among };
        signers
            .map(|number| Signed::new(NetworkId([0; 32]), &key(number), drained.clone()))
            .collect()
    }

    /// Among 7 members, of whom 5 are a quorum.
    fn settles(signatures: &[Vec<Signed<Drained>>]) -> bool {
        let members = Vec::from_iter((0..7).map(|number| key(number).id()));
        OF.is_drained(&signatures.concat(), &Committee::new(&members).unwrap(), |it| {
            it.block().is_none_or(|block| block == FINAL)
        })
    }

    #[test]
    fn a_leader_cannot_leave_out_a_member_that_the_others_wait_for() {
        assert!(settles(&[sign(0..7, FINAL, Some(0..7))]));
        assert!(settles(&[sign(0..5, FINAL, Some(0..5))]));
        assert!(!settles(&[sign(0..6, FINAL, Some(0..7))]));
        assert!(!settles(&[sign(0..2, FINAL, None), sign(2..6, FINAL, Some(0..7))]));
        assert!(settles(&[sign(0..5, FINAL, None)]));
    }

    #[test]
    fn a_leader_cannot_use_a_signature_without_the_block_that_it_names() {
        assert!(!settles(&[sign(0..6, FINAL, Some(0..7)), sign(6..7, SKIPPED, Some(0..7))]));
        assert!(!settles(&[sign(0..4, FINAL, None), sign(4..7, SKIPPED, None)]));
    }

    #[test]
    fn an_abstention_fills_its_signers_place_and_counts_towards_no_quorum() {
        let abstain = |signers: Range<u8>| {
            let sign = |it| Signed::new(NetworkId([0; 32]), &key(it), Drained::abstention(OF));
            Vec::from_iter(signers.map(sign))
        };
        assert!(settles(&[sign(0..5, FINAL, Some(0..7)), abstain(5..7)]));
        assert!(!settles(&[sign(0..4, FINAL, Some(0..7)), abstain(4..7)]));
        assert!(!settles(&[sign(0..5, FINAL, Some(0..7)), abstain(6..7)]));
        assert!(!settles(&[abstain(0..7)]));
    }

    #[test]
    fn a_condition_that_version_3_knows_has_the_bytes_of_its_optional_block() {
        assert_eq!(codec::encode(&After::Nothing), codec::encode(&None::<Digest>));
        assert_eq!(codec::encode(&After::Block(FINAL)), codec::encode(&Some(FINAL)));
    }

    #[test]
    fn batches_are_named_only_from_version_4_and_only_so_many() {
        let naming = |count| After::Batches(None, vec![FINAL; count]);
        assert!(naming(After::MAX_BATCHES).is_allowed(Version::FOURTH));
        assert!(!naming(After::MAX_BATCHES + 1).is_allowed(Version::FOURTH));
        assert!(!naming(1).is_allowed(Version::THIRD));
    }

    #[test]
    fn repeats_and_strangers_make_no_quorum() {
        assert!(!settles(&[sign(0..4, FINAL, None), sign(0..4, FINAL, None)]));
        assert!(!settles(&[sign(3..9, FINAL, None)]));
        assert!(!settles(&[sign(0..4, FINAL, Some(0..4))]));
    }
}
