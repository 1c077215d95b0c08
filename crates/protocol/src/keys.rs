//! Ed25519 keys, under the ZIP-215 rules: a signature is valid in a batch exactly when it is valid
//! alone, so validators that batch differently still agree.
//!
//! Everything in Tollgate is named by its public key. The types differ so that a relay is never
//! mistaken for a channel, but any of them can hold money as an [`AccountId`].

use std::io;
use std::iter::successors;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeFixed;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use commonware_utils::union_unique;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Sha512, VerifyingKey};

use crate::{Boundary, Digest, NetworkId, codec};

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
    ProberId,
    /// Orders and executes the log.
    ValidatorId,
    /// Cosigns the head of the log.
    WitnessId,
    /// A channel's one-time key. Being the name too, it lets a receipt be checked with no state.
    ChannelId
}

/// The secret half of a key.
#[derive(Clone)]
pub struct SecretKey(Arc<Secret>);

struct Secret {
    seed: [u8; 32],
    form: Form,
    expanded: ExpandedSecretKey,
    public: VerifyingKey,
}

/// How a key follows from its 32 bytes.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Form {
    /// As in RFC 8032.
    Seed,
    /// That key, [bound](SecretKey::bind) to a generation.
    Bound(u64),
    /// They are the scalar itself.
    Scalar,
}

impl SecretKey {
    /// A new key from the system's randomness.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// The key that these bytes stand for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self::new(seed, Form::Seed, ExpandedSecretKey::from(&seed))
    }

    /// The key of the channel or pass that a note with this key bought in format 1.
    pub fn bind(&self, generation: u64) -> Self {
        let tweak = Digest::of("tollgate/bound-key/1", &(self.public(), generation));
        let expanded = ExpandedSecretKey {
            scalar: self.0.expanded.scalar + Scalar::from_bytes_mod_order(tweak.0),
            // Two related keys that shared a nonce would give both away.
            hash_prefix: self.derive("tollgate/bound-nonce/1", &generation),
        };
        Self::new(self.seed(), Form::Bound(generation), expanded)
    }

    /// The secret half of [`PublicKey::tweaked`].
    pub(crate) fn tweaked(&self, tweak: Digest) -> Self {
        Self::from_scalar(self.0.expanded.scalar + Scalar::from_bytes_mod_order(tweak.0))
    }

    fn from_scalar(scalar: Scalar) -> Self {
        let hash_prefix = Digest::of("tollgate/scalar-nonce/1", scalar.as_bytes()).0;
        Self::new(scalar.to_bytes(), Form::Scalar, ExpandedSecretKey { scalar, hash_prefix })
    }

    /// The same key, with signatures of its own: no other copy signs a statement to the same bytes. The nonce
    /// prefix is hashed with noise, as in hedged EdDSA, so it is as safe as before whatever the noise is.
    pub fn hedged(&self, noise: [u8; 32]) -> Self {
        let hash_prefix = self.derive("tollgate/hedged-nonce/1", &(self.0.form, noise));
        let expanded = ExpandedSecretKey { scalar: self.0.expanded.scalar, hash_prefix };
        Self::new(self.0.seed, self.0.form, expanded)
    }

    /// The bytes to keep secret.
    ///
    /// # Panics
    ///
    /// If it is a channel's or a pass's. Such a key has no seed; store its Borsh encoding.
    pub fn seed(&self) -> [u8; 32] {
        assert!(self.0.form == Form::Seed, "a tweaked key has no seed of its own");
        self.0.seed
    }

    /// A secret that this key alone can reproduce, and that says nothing about it.
    pub fn derive<T: BorshSerialize + ?Sized>(&self, domain: &str, path: &T) -> [u8; 32] {
        Digest::of(domain, &(self.0.seed, path)).0
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.public.to_bytes())
    }

    /// The public half, as the name of an account, relay, prober, validator or channel.
    pub fn id<Id: From<PublicKey>>(&self) -> Id {
        self.public().into()
    }

    /// Signs a statement for one network.
    pub fn sign<T: Statement>(&self, network: NetworkId, statement: &T) -> Signature {
        let message = union_unique(T::DOMAIN.as_bytes(), &statement.message(network));
        Signature(raw_sign::<Sha512>(&self.0.expanded, &message, &self.0.public).to_bytes())
    }

    fn new(seed: [u8; 32], form: Form, expanded: ExpandedSecretKey) -> Self {
        let public = VerifyingKey::from(&expanded);
        Self(Arc::new(Secret { seed, form, expanded, public }))
    }
}

impl BorshSerialize for SecretKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.seed, self.0.form).serialize(writer)
    }
}

impl BorshDeserialize for SecretKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (bytes, form) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(match form {
            Form::Seed => Self::from_seed(bytes),
            Form::Bound(generation) => Self::from_seed(bytes).bind(generation),
            Form::Scalar => Self::from_scalar(Scalar::from_bytes_mod_order(bytes)),
        })
    }
}

bounded_by_its_input!(SecretKey, |key| size_of_val(&*key.0));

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

    /// Whether its signature is a secret or a tag that must not change. The key of the log's first era is handed
    /// from committee to committee for these alone.
    const IS_LASTING: bool = false;

    /// Its root, if it is an epoch's summary.
    fn epoch_root(&self) -> Option<Digest> {
        None
    }

    /// Whether the retired era between these two boundaries still vouches for it.
    fn is_within(&self, _start: &Boundary, _end: &Boundary) -> bool {
        false
    }

    /// Whether a committee that a restart in format 1 replaced could rightly have certified this.
    fn is_history_of(&self, _earlier: &crate::Predecessor) -> bool {
        false
    }
}

impl PublicKey {
    /// `A + tweak * B`. If the tweak is a hash of `A` and a message, the result commits to both, as in
    /// pay-to-contract (Gerhardt and Hanke, 2012): no other pair can be found that gives the same.
    ///
    /// Bytes that are not a curve point stay as they are. Nothing verifies under them.
    pub(crate) fn tweaked(self, tweak: Digest) -> Self {
        let Some(point) = CompressedEdwardsY(self.0).decompress() else { return self };
        // Every validator does this for every payment. The tweak is public, so a table may be indexed by it.
        static MULTIPLES: LazyLock<Vec<Vec<EdwardsPoint>>> = LazyLock::new(|| {
            let row = |unit: EdwardsPoint| {
                successors(Some(EdwardsPoint::default()), |it| Some(it + unit)).take(256).collect()
            };
            let next = |last: &Vec<EdwardsPoint>| Some(row(last[255] + last[1]));
            successors(Some(row(EdwardsPoint::mul_base(&Scalar::ONE))), next).take(32).collect()
        });
        let terms = MULTIPLES.iter().zip(tweak.0).map(|(row, byte)| &row[usize::from(byte)]);
        Self(terms.fold(point, |sum, term| sum + term).compress().0)
    }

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
        Library::fastest().all_hold(checks)
    }
}

struct Check {
    key: PublicKey,
    domain: &'static str,
    message: Vec<u8>,
    signature: Signature,
}

impl Check {
    fn new<T: Statement>(key: PublicKey, network: NetworkId, said: &T, by: &Signature) -> Self {
        Self { key, domain: T::DOMAIN, message: said.message(network), signature: *by }
    }

    fn holds(&self) -> bool {
        Library::fastest().holds(self)
    }

    fn for_commonware(&self) -> (signing::VerifyingKey, signing::Signature) {
        const LAZY: &str = "points are only parsed when they are verified";
        let key = signing::VerifyingKey::decode_fixed(self.key.0).expect(LAZY);
        (key, signing::Signature::decode_fixed(self.signature.0).expect(LAZY))
    }

    fn for_zebra(&self) -> ed25519_zebra::batch::Item {
        let message = union_unique(self.domain.as_bytes(), &self.message);
        let signature = ed25519_zebra::Signature::from_bytes(&self.signature.0);
        (self.key.0.into(), signature, &message).into()
    }
}

/// Two implementations of ZIP-215, which give the same verdicts at different speeds.
#[derive(Clone, Copy, Debug)]
enum Library {
    /// It has vector arithmetic for AVX-512 IFMA and for NEON, and is slow without.
    Commonware,
    /// The reference implementation. It has vector arithmetic for AVX2.
    Zebra,
}

impl Library {
    fn fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        let suits_commonware = is_x86_feature_detected!("avx512ifma");
        #[cfg(not(target_arch = "x86_64"))]
        let suits_commonware = cfg!(target_arch = "aarch64");
        if suits_commonware { Self::Commonware } else { Self::Zebra }
    }

    fn holds(self, check: &Check) -> bool {
        match self {
            Self::Commonware => {
                let (key, signature) = check.for_commonware();
                key.verify(check.domain.as_bytes(), &check.message, &signature)
            }
            Self::Zebra => check.for_zebra().verify_single().is_ok(),
        }
    }

    fn all_hold(self, checks: &[Check]) -> bool {
        match self {
            Self::Commonware => {
                let parsed = checks.iter().map(|check| (check, check.for_commonware()));
                signing::VerifyingKey::verify_batch(
                    &mut rand::rng(),
                    &Vec::from_iter(parsed),
                    |_, (check, (public_key, signature))| BatchEntry {
                        namespace: check.domain.as_bytes(),
                        message: &check.message,
                        public_key,
                        signature,
                    },
                    &Sequential,
                )
            }
            Self::Zebra => {
                let mut verifier = ed25519_zebra::batch::Verifier::new();
                for check in checks {
                    verifier.queue(check.for_zebra());
                }
                verifier.verify(rand::rng()).is_ok()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ByteCount, Receipt};

    #[test]
    fn both_libraries_give_the_same_verdicts_whichever_this_processor_uses() {
        let network = NetworkId([1; 32]);
        let key = SecretKey::generate();
        let said = crate::Delivery { channel: key.id(), bytes: ByteCount(1) };
        let check = |signature| Check::new(key.public(), network, &said, &signature);
        let good = key.sign(network, &said);
        for library in [Library::Commonware, Library::Zebra] {
            assert!(library.holds(&check(good)) && library.all_hold(&[check(good), check(good)]));
            for byte in 0..64 {
                let mut forged = good;
                forged.0[byte] ^= 0x80;
                assert!(!library.holds(&check(forged)), "{library:?}, byte {byte}");
                assert!(!library.all_hold(&[check(good), check(forged)]), "{library:?}");
            }
        }
    }

    #[test]
    fn a_bound_key_is_stored_as_in_format_1_and_signs_for_no_other() {
        let network = NetworkId([1; 32]);
        let key = SecretKey::generate();
        let bound = key.bind(7);
        assert_eq!(codec::encode(&bound), codec::encode(&(key.seed(), Some(7u64))));
        let restored: SecretKey = codec::decode(&codec::encode(&bound), 64).expect("it decodes");
        let receipt = *Receipt::sign(network, &restored, ByteCount(1));
        assert_eq!(receipt.channel, bound.id());
        assert!(receipt.verify(network).is_ok());
        for other in [key.public(), key.bind(8).public()] {
            let moved = Receipt { channel: other.into(), ..receipt };
            assert_eq!(moved.verify(network), Err(BadSignature));
        }
    }
}
