//! Ed25519 keys, under the ZIP-215 rules: a signature is valid in a batch exactly when it is valid
//! alone, so validators that batch differently still agree.
//!
//! Everything in Tollgate is named by its public key. The types differ so that a relay is never
//! mistaken for a channel, but any of them can hold money as an [`AccountId`].

use borsh::BorshSerialize;
use commonware_codec::{DecodeFixed, EncodeFixed};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;

use crate::{Digest, NetworkId, codec};

byte_string! {
    /// An Ed25519 public key. It may not be a curve point, and then nothing verifies under it.
    PublicKey, 32
}
byte_string! {
    /// An Ed25519 signature.
    Signature, 64
}

macro_rules! identities {
    ($($(#[$doc:meta])* $name:ident),*) => {$(
        byte_string!($(#[$doc])* $name, 32);

        impl $name {
            /// The key that signs for it.
            pub const fn key(self) -> PublicKey {
                PublicKey(self.0)
            }

            /// Where its money is.
            pub const fn account(self) -> AccountId {
                AccountId(self.0)
            }
        }

        impl From<PublicKey> for $name {
            fn from(key: PublicKey) -> Self {
                Self(key.0)
            }
        }
    )*};
}

identities! {
    /// Holds money in the open.
    AccountId,
    /// Carries bytes.
    RelayId,
    /// A prober's staked place in the draw.
    SeatId,
    /// Orders and executes the log.
    ValidatorId,
    /// A channel's one-time key. Being the name too, it lets a receipt be checked with no state.
    ChannelId
}

/// The secret half of a key.
#[derive(Clone)]
pub struct SecretKey(signing::SigningKey);

impl SecretKey {
    /// A new key from the system's randomness.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// The key that these bytes stand for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(signing::SigningKey::decode_fixed(seed).expect("any 32 bytes are a seed"))
    }

    /// The bytes to keep secret.
    pub fn seed(&self) -> [u8; 32] {
        self.0.encode_fixed()
    }

    /// A secret that this key alone can reproduce, and that says nothing about it.
    pub fn derive<T: BorshSerialize + ?Sized>(&self, domain: &str, path: &T) -> [u8; 32] {
        Digest::of(domain, &(self.seed(), path)).0
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().encode_fixed())
    }

    /// The public half, as the name of an account, relay, seat, validator or channel.
    pub fn id<Id: From<PublicKey>>(&self) -> Id {
        self.public().into()
    }

    /// Signs a statement for one network.
    pub fn sign<T: Statement>(&self, network: NetworkId, statement: &T) -> Signature {
        Signature(self.0.sign(T::DOMAIN.as_bytes(), &statement.message(network)).encode_fixed())
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(of {:.12})", self.public())
    }
}

/// Something that can be signed, by one key or by the validators together.
pub trait Statement: BorshSerialize {
    /// Unique to this type, so that a signature over one never verifies as another.
    const DOMAIN: &'static str;

    /// The bytes signed under [`Self::DOMAIN`].
    fn message(&self, network: NetworkId) -> Vec<u8> {
        codec::encode(&(network, self))
    }
}

impl PublicKey {
    /// Checks that this key signed the statement.
    pub fn verify<T: Statement>(
        self,
        network: NetworkId,
        statement: &T,
        signature: &Signature,
    ) -> Result<(), BadSignature> {
        Check::new(self, network, statement, signature).holds().then_some(()).ok_or(BadSignature)
    }
}

/// A signature is not what it claims to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature is forged, or was made for something else")]
pub struct BadSignature;

/// Signatures waiting to be checked together, at about a third of the cost of checking each.
pub struct SignatureBatch {
    network: NetworkId,
    checks: Vec<Check>,
}

impl SignatureBatch {
    /// Below this size, halving a failed batch costs more than checking its signatures singly.
    const SMALLEST_SPLIT: usize = 32;

    /// An empty batch.
    pub fn new(network: NetworkId) -> Self {
        Self { network, checks: Vec::new() }
    }

    /// Adds a signature.
    pub fn push<T: Statement>(&mut self, key: PublicKey, said: &T, signature: &Signature) {
        self.checks.push(Check::new(key, self.network, said, signature));
    }

    /// Whether each signature is valid, in the order added. Bad ones cost time, and never sink
    /// good ones.
    pub fn verify(&self) -> Vec<bool> {
        let mut valid = vec![true; self.checks.len()];
        if !Self::all_hold(&self.checks) {
            Self::find_bad(&self.checks, &mut valid);
        }
        valid
    }

    /// Halves while that isolates the damage. Once both halves are bad, the batch was poisoned on
    /// purpose, and checking singly bounds the whole cost at about twice that of no batching.
    fn find_bad(checks: &[Check], valid: &mut [bool]) {
        if checks.len() >= Self::SMALLEST_SPLIT {
            let (left, right) = checks.split_at(checks.len() / 2);
            let (left_valid, right_valid) = valid.split_at_mut(left.len());
            if Self::all_hold(left) {
                return Self::find_bad(right, right_valid);
            }
            if Self::all_hold(right) {
                return Self::find_bad(left, left_valid);
            }
        }
        for (check, valid) in checks.iter().zip(valid) {
            *valid = check.holds();
        }
    }

    fn all_hold(checks: &[Check]) -> bool {
        signing::VerifyingKey::verify_batch(
            &mut rand::rng(),
            checks,
            |_, check| BatchEntry {
                namespace: check.domain.as_bytes(),
                message: &check.message,
                public_key: &check.key,
                signature: &check.signature,
            },
            &Sequential,
        )
    }
}

struct Check {
    key: signing::VerifyingKey,
    domain: &'static str,
    message: Vec<u8>,
    signature: signing::Signature,
}

impl Check {
    fn new<T: Statement>(key: PublicKey, network: NetworkId, said: &T, by: &Signature) -> Self {
        const LAZY: &str = "points are only parsed when they are verified";
        Self {
            key: signing::VerifyingKey::decode_fixed(key.0).expect(LAZY),
            domain: T::DOMAIN,
            message: said.message(network),
            signature: signing::Signature::decode_fixed(by.0).expect(LAZY),
        }
    }

    fn holds(&self) -> bool {
        self.key.verify(self.domain.as_bytes(), &self.message, &self.signature)
    }
}
