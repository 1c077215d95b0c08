//! The validators' joint word: a threshold BLS signature under the key of their [era](crate::Era).
//!
//! It takes a quorum to make, and is the same 48 bytes whichever quorum made it. So it cannot be
//! known or chosen in advance, which makes it a source of randomness too.

use std::io::{self, Read, Write};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use commonware_codec::{DecodeFixed, EncodeFixed};
use commonware_cryptography::bls12381::primitives::group::{G1, G2};
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::variant::{MinSig, Variant};

use crate::bls_batch::{Candidate, verify_batch};
use crate::merkle::Path;
use crate::{Digest, EraNumber, Network, NetworkId, Statement};

byte_string! {
    /// A BLS12-381 public key in G2, whose secret is shared among the validators.
    ThresholdKey, 96
}
byte_string! {
    /// A BLS12-381 signature in G1.
    ThresholdSignature, 48
}

message! {
    /// A statement that a quorum of validators is said to have signed.
    ///
    /// ```
    /// use tollgate_protocol::testing::Authority;
    /// use tollgate_protocol::{Beacon, Certified, Digest, Epoch};
    ///
    /// let validators = Authority::default();
    /// let beacon = Beacon { epoch: Epoch(3), roster: Digest::ZERO };
    /// let certified = validators.certify(beacon);
    /// assert_eq!(certified.verify(validators.network()), Ok(&beacon));
    ///
    /// let forged = Certified::new(Beacon { epoch: Epoch(4), ..beacon }, certified.signature());
    /// assert!(forged.verify(validators.network()).is_err());
    /// ```
    pub struct Certified<T> {
        statement: T,
        seal: Seal,
    }

    /// Shows that an epoch is among those that a later era took over.
    struct Inclusion {
        era: EraNumber,
        path: Path,
    }
}

/// In era 0 its encoding is the signature alone, as format 1 stored it.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Seal {
    era: EraNumber,
    inclusion: Option<Box<Inclusion>>,
    signature: ThresholdSignature,
}

impl Seal {
    /// Begins every other encoding. A compressed point's first byte is at least 0x80.
    const TAG: u8 = 0x7e;

    fn is_tagged(&self) -> bool {
        self.era != EraNumber::GENESIS
            || self.inclusion.is_some()
            || self.signature.0[0] == Self::TAG
    }
}

impl BorshSerialize for Seal {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        if self.is_tagged() {
            (Self::TAG, self.era, &self.inclusion).serialize(to)?;
        }
        self.signature.serialize(to)
    }
}

impl BorshDeserializeBounded for Seal {
    fn deserialize_bounded_alloc<R: Read>(from: &mut R, budget: &mut Budget) -> io::Result<Self> {
        let first = u8::deserialize_bounded_alloc(from, budget)?;
        if first != Self::TAG {
            let signature =
                ThresholdSignature::deserialize_bounded_alloc(&mut [first].chain(from), budget)?;
            return Ok(Self { era: EraNumber::GENESIS, inclusion: None, signature });
        }
        let (era, inclusion, signature) =
            BorshDeserializeBounded::deserialize_bounded_alloc(from, budget)?;
        let seal = Self { era, inclusion, signature };
        seal.is_tagged().then_some(seal).ok_or_else(|| io::Error::other("era 0 is not named"))
    }
}

unbounded_when_stored!(Seal);

impl<T: Statement> Certified<T> {
    /// Joins a statement to its signature in era 0: Commonware's `sign_message` for `MinSig`, with
    /// [`Statement::DOMAIN`] as the namespace and [`Statement::message`] as the message.
    pub fn new(statement: T, signature: ThresholdSignature) -> Self {
        Self::in_era(EraNumber::GENESIS, statement, signature)
    }

    /// The same, for a signature under that era's key.
    pub fn in_era(era: EraNumber, statement: T, signature: ThresholdSignature) -> Self {
        Self { statement, seal: Seal { era, inclusion: None, signature } }
    }

    /// Adds an epoch's path to the [`epochs_root`](crate::Boundary::epochs_root) of a later era.
    pub fn included_in(mut self, era: EraNumber, path: Path) -> Self {
        self.seal.inclusion = Some(Box::new(Inclusion { era, path }));
        self
    }

    /// The statement, if the sitting validators vouch for it. A retired key is good only for what a later era confirms.
    pub fn verify(&self, network: &Network) -> Result<&T, BadCertificate> {
        let era = self.era();
        if era == Self::era_in_force(network) {
            return self.verify_in_own_era(network);
        }
        if self.newest_era() > network.era() {
            return Err(BadCertificate::UnknownEra);
        }
        if self.is_included(network) {
            return Ok(&self.statement);
        }
        match network.era_at(era).zip(network.era_at(era.next())) {
            Some((own, next)) if self.statement.is_within(&own.start, &next.start) => {
                self.verify_in_own_era(network)
            }
            _ => Err(BadCertificate::Retired),
        }
    }

    /// Whether each would [verify](Self::verify). Those of the era in force share one pairing.
    pub fn verify_all(network: &Network, all: &[&Self]) -> Vec<bool> {
        let era = Self::era_in_force(network);
        let mut valid = vec![false; all.len()];
        if all.len() > 1
            && let Some(key) = network.key_for::<T>(era)
        {
            let candidate = |(place, certified): (usize, &&Self)| {
                let signature = certified.seal.signature.point()?;
                let said = certified.statement.message(network.id());
                let message = ops::hash_with_namespace::<MinSig>(
                    MinSig::MESSAGE,
                    T::DOMAIN.as_bytes(),
                    &said,
                );
                Some(Candidate { place, signer: era, key, message, signature })
            };
            let in_force = all.iter().enumerate().filter(|(_, certified)| certified.era() == era);
            verify_batch(&Vec::from_iter(in_force.filter_map(candidate)), &mut valid);
        }
        let verdicts = all.iter().zip(valid);
        verdicts
            .map(|(certified, is_valid)| is_valid || certified.verify(network).is_ok())
            .collect()
    }

    fn era_in_force(network: &Network) -> EraNumber {
        if T::IS_LASTING { network.origin().number } else { network.era() }
    }

    /// The statement, if its era's key signed it, at any time. That key may be retired, so the caller needs
    /// another reason to believe it, such as that it comes from its own disk.
    pub fn verify_in_own_era(&self, network: &Network) -> Result<&T, BadCertificate> {
        network.check(&self.statement, self.seal.era, &self.seal.signature)?;
        Ok(&self.statement)
    }

    /// An era before a restart may have epochs that were lost in it.
    fn is_included(&self, network: &Network) -> bool {
        let (Some(inclusion), Some(root)) = (&self.seal.inclusion, self.statement.epoch_root())
        else {
            return false;
        };
        let era = network.era_at(inclusion.era).filter(|era| era.number >= network.origin().number);
        era.is_some_and(|era| inclusion.path.proves(&root, era.start.epochs_root))
    }

    /// The era whose key is said to have signed it.
    pub fn era(&self) -> EraNumber {
        self.seal.era
    }

    /// The newest era that a node must know to check it.
    pub fn newest_era(&self) -> EraNumber {
        self.seal.inclusion.as_ref().map_or(self.seal.era, |it| it.era.max(self.seal.era))
    }

    /// The statement, for routing and cheap refusals. Believe nothing in it.
    pub fn unverified(&self) -> &T {
        &self.statement
    }

    /// The signature alone.
    pub fn signature(&self) -> ThresholdSignature {
        self.seal.signature
    }
}

pub(crate) fn is_signed<T: Statement>(
    network: NetworkId,
    statement: &T,
    signature: &ThresholdSignature,
    key: &G2,
) -> bool {
    let message = statement.message(network);
    signature.point().is_some_and(|point| {
        ops::verify_message::<MinSig>(key, T::DOMAIN.as_bytes(), &message, &point).is_ok()
    })
}

/// Something did not come from the validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadCertificate {
    #[error("the certificate was not made by this network's validators")]
    Forged,
    #[error("the certificate does not cover what came with it")]
    NotCovered,
    #[error("the certificate was made with keys that have been retired")]
    Retired,
    #[error("the certificate is of an era that this node has not heard of")]
    UnknownEra,
}

impl ThresholdSignature {
    /// Bytes that nobody could predict or steer before a quorum had signed.
    pub fn randomness(&self) -> Digest {
        Digest::of("tollgate/randomness/1", self)
    }

    /// The curve point, if these bytes are one.
    pub fn point(&self) -> Option<G1> {
        G1::decode_fixed(self.0).ok()
    }
}

impl From<G1> for ThresholdSignature {
    fn from(point: G1) -> Self {
        Self(point.encode_fixed())
    }
}

impl ThresholdKey {
    /// The curve point, if these bytes are one.
    pub fn point(&self) -> Option<G2> {
        G2::decode_fixed(self.0).ok()
    }
}

impl From<G2> for ThresholdKey {
    fn from(point: G2) -> Self {
        Self(point.encode_fixed())
    }
}
