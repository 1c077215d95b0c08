//! The validators' joint word: a threshold BLS signature under the network's one key.
//!
//! It takes a quorum to make, and is the same 48 bytes whichever quorum made it. So it cannot be
//! known or chosen in advance, which makes it a source of randomness too. The key outlives every
//! change of validators.

use commonware_codec::{DecodeFixed, EncodeFixed};
use commonware_cryptography::bls12381::primitives::group::{G1, G2};

use crate::{Digest, Network, Statement};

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
        signature: ThresholdSignature,
    }
}

impl<T: Statement> Certified<T> {
    /// Joins a statement to its signature: Commonware's `sign_message` for `MinSig`, with
    /// [`Statement::DOMAIN`] as the namespace and [`Statement::message`] as the message.
    pub fn new(statement: T, signature: ThresholdSignature) -> Self {
        Self { statement, signature }
    }

    /// The statement, if a quorum really signed it.
    pub fn verify(&self, network: &Network) -> Result<&T, BadCertificate> {
        network.check(&self.statement, &self.signature)?;
        Ok(&self.statement)
    }

    /// The statement, for routing and cheap refusals. Believe nothing in it.
    pub fn unverified(&self) -> &T {
        &self.statement
    }

    /// The signature alone.
    pub fn signature(&self) -> ThresholdSignature {
        self.signature
    }
}

/// Something did not come from the validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadCertificate {
    #[error("the certificate was not made by this network's validators")]
    Forged,
    #[error("the certificate does not cover what came with it")]
    NotCovered,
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
