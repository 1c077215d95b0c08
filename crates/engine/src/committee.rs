//! The validators who vote in a term and hold the keys. Each has one vote, whatever its stake.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeFixed;
use commonware_cryptography::ed25519;
use commonware_utils::ordered::Set;
use tollgate_protocol::{Genesis, SecretKey, ValidatorId};

/// The largest committee.
pub const MAX_VALIDATORS: usize = Genesis::MAX_VALIDATORS;

/// Room for two whole committees, one handing over to the other.
pub(crate) const MAX_PEERS: usize = 2 * MAX_VALIDATORS;

/// At least one validator, each with a real key, in the order of their keys.
#[derive(Clone, Debug, Eq)]
pub struct Committee {
    members: Arc<[ValidatorId]>,
    keys: Arc<Set<ed25519::PublicKey>>,
}

impl PartialEq for Committee {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.members, &other.members) || self.members == other.members
    }
}

impl Committee {
    /// The first [`MAX_VALIDATORS`] of these whose keys are curve points, if there are any.
    pub fn new(validators: &[ValidatorId]) -> Option<Self> {
        let keys = validators.iter().copied().filter_map(peer_key).take(MAX_VALIDATORS);
        let keys = Set::from_iter_dedup(keys);
        let members: Arc<[_]> = keys.iter().map(validator_id).collect();
        (!members.is_empty()).then(|| Self { members, keys: Arc::new(keys) })
    }

    /// Its members.
    pub fn members(&self) -> &[ValidatorId] {
        &self.members
    }

    /// Whether this validator is a member.
    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.members.contains(&validator)
    }

    /// How many members may lie: fewer than a third.
    pub fn max_faults(&self) -> usize {
        (self.members.len() - 1) / 3
    }

    /// How many members it takes to decide or to sign.
    pub fn quorum(&self) -> usize {
        self.members.len() - self.max_faults()
    }

    /// Whether it is exactly these validators, in any order.
    pub(crate) fn is(&self, validators: &[ValidatorId]) -> bool {
        validators.len() == self.members.len()
            && self.members.iter().all(|member| validators.contains(member))
    }

    pub(crate) fn index(&self, validator: ValidatorId) -> Option<usize> {
        self.members.iter().position(|member| *member == validator)
    }

    pub(crate) fn keys(&self) -> Set<ed25519::PublicKey> {
        Set::clone(&self.keys)
    }
}

impl BorshSerialize for Committee {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.members().serialize(writer)
    }
}

impl BorshDeserialize for Committee {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let members = Vec::<ValidatorId>::deserialize_reader(reader)?;
        Self::new(&members)
            .filter(|committee| committee.members() == members)
            .ok_or_else(|| io::Error::other("not a committee"))
    }
}

impl borsh::BorshDeserializeBounded for Committee {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut borsh::Budget,
    ) -> io::Result<Self> {
        let committee = Self::deserialize_reader(reader)?;
        budget.charge_array::<ValidatorId>(committee.members().len())?;
        Ok(committee)
    }
}

/// A validator's key as Commonware has it, if it is a curve point.
pub fn peer_key(validator: ValidatorId) -> Option<ed25519::PublicKey> {
    ed25519::PublicKey::decode_fixed(validator.0).ok()
}

/// The validator with this key.
pub fn validator_id(key: &ed25519::PublicKey) -> ValidatorId {
    ValidatorId(key.as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
}

/// A validator's secret as Commonware has it.
pub fn signing_key(identity: &SecretKey) -> ed25519::PrivateKey {
    ed25519::PrivateKey::decode_fixed(identity.seed()).expect("any 32 bytes are a seed")
}
