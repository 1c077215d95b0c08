//! Blind notes: Chaumian e-cash (Chaum, 1982), which cannot be traced to the account that bought it.
//!
//! A wallet makes a one-time key, hashes it to a curve point and multiplies that by a secret. The
//! validators sign the product with the mint key of its denomination, the wallet divides the secret
//! out, and what is left is a plain BLS signature that they have never seen (Boldyreva, 2003).
//!
//! The signed message names a [`Generation`], and a note can be spent in that one and the next.
//! For much longer it can still be paid into an account. After that the ledger forgets a generation's
//! spent notes for good, and so the mint's keys never have to change.

use std::io;

use borsh::BorshDeserialize;
use commonware_cryptography::bls12381::primitives::group::{G1, Scalar, SmallScalar};
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::variant::{MinSig, Variant};
use commonware_math::algebra::{Field, Space};
use commonware_parallel::Sequential;

use crate::{
    Amount, BadCertificate, Network, NetworkId, Params, PublicKey, SecretKey, Statement,
    ThresholdSignature,
};

integer! {
    /// A span of epochs whose notes expire together.
    #[derive(serde::Deserialize)]
    Generation(u64)
}

impl Generation {
    /// Whether a note of this generation can be spent while `current` lasts.
    pub fn is_live_in(self, current: Generation) -> bool {
        current.0.checked_sub(self.0).is_some_and(|age| age <= 1)
    }

    /// Whether one can still be paid into an account. After that it is void.
    pub fn is_redeemable_in(self, current: Generation, params: &Params) -> bool {
        current.0.checked_sub(self.0).is_some_and(|age| age <= params.redeem_generations)
    }
}

/// A note's size: 64 KiB of credit times a power of four, up to 256 MiB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, borsh::BorshSerialize)]
pub struct Denomination(u8);

impl Denomination {
    /// How many there are, and so how many keys the mint has.
    pub const COUNT: usize = 7;
    /// An amount under this one's value cannot be withdrawn.
    pub const SMALLEST: Self = Self(0);
    /// Greater amounts take several notes.
    pub const LARGEST: Self = Self(Self::COUNT as u8 - 1);

    /// Every denomination, smallest first.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..Self::COUNT as u8).map(Self)
    }

    /// The fewest notes for an amount, largest first. Less than the smallest note is left over.
    pub fn split(amount: Amount) -> impl Iterator<Item = Self> {
        let mut left = amount;
        std::iter::from_fn(move || {
            let next = Self::all().rfind(|denomination| denomination.value() <= left)?;
            left -= next.value();
            Some(next)
        })
    }

    /// What a note of this size is worth.
    pub const fn value(self) -> Amount {
        Amount((64 << 10) << (2 * self.0))
    }

    /// Its place among the mint's keys.
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

impl BorshDeserialize for Denomination {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let index = u8::deserialize_reader(reader)?;
        Self::all().nth(index.into()).ok_or_else(|| io::Error::other("no such denomination"))
    }
}

byte_string! {
    /// A note as the mint sees it: a curve point that says nothing about the note.
    BlindedMessage, 48
}

impl BlindedMessage {
    /// The point for a signer to multiply by its share, if these bytes are one.
    pub fn point(&self) -> Option<G1> {
        ThresholdSignature(self.0).point()
    }
}

message! {
    /// What a withdrawal asks the mint to sign.
    #[derive(Copy)]
    pub struct NoteRequest {
        /// The size paid for.
        pub denomination: Denomination,
        /// The hidden note.
        pub blinded: BlindedMessage,
    }

    /// The mint's signature over a [`BlindedMessage`] note.
    #[derive(Copy)]
    pub struct BlindSignature {
        /// The size that was paid for, and so the key that signed.
        pub denomination: Denomination,
        /// The blinded point times that key's secret.
        pub signature: ThresholdSignature,
    }

    /// Credit that whoever holds `key`'s secret can spend once.
    #[derive(Copy)]
    pub struct Note {
        /// Its serial number, and the key that says what it is spent on.
        pub key: PublicKey,
        /// When it can be spent.
        pub generation: Generation,
        /// Its size.
        pub denomination: Denomination,
        /// The mint's signature over the key and the generation.
        pub signature: ThresholdSignature,
    }

    struct Serial {
        key: PublicKey,
        generation: Generation,
    }
}

impl Statement for Serial {
    const DOMAIN: &'static str = "tollgate/note/1";
}

impl Serial {
    fn point(&self, network: NetworkId) -> G1 {
        let domain = Self::DOMAIN.as_bytes();
        let message = self.message(network);
        ops::hash_with_namespace::<MinSig>(MinSig::MESSAGE, domain, &message)
    }
}

/// A note that is not signed yet. All of it follows from its key, so a seed phrase restores it.
///
/// ```
/// use tollgate_protocol::testing::Authority;
/// use tollgate_protocol::{BlindedNote, Denomination, Generation, Note, NoteRequest, SecretKey};
///
/// let validators = Authority::default();
/// let network = validators.network();
///
/// let pending = BlindedNote::new(&SecretKey::generate(), Generation(0));
/// let blinded = pending.blind(network.id());
/// let signed = validators.mint(NoteRequest { denomination: Denomination::SMALLEST, blinded });
/// let note = pending.unblind(&signed)?;
///
/// // The note is valid, and its signature is not one that the mint has seen.
/// assert_eq!(Note::verify_all(network, &[note]), [true]);
/// assert_ne!(note.signature, signed.signature);
/// # Ok::<(), tollgate_protocol::BadCertificate>(())
/// ```
#[derive(Clone)]
pub struct BlindedNote {
    serial: Serial,
    factor: Scalar,
}

impl BlindedNote {
    /// The note with this key. Use a key for one generation only.
    pub fn new(key: &SecretKey, generation: Generation) -> Self {
        let factor = Scalar::map(b"tollgate/blinding/1", &key.derive("blinding", &generation));
        Self { serial: Serial { key: key.public(), generation }, factor }
    }

    /// The generation that its note is of.
    pub fn generation(&self) -> Generation {
        self.serial.generation
    }

    /// What to show the mint.
    pub fn blind(&self, network: NetworkId) -> BlindedMessage {
        BlindedMessage(ThresholdSignature::from(self.serial.point(network) * &self.factor).0)
    }

    /// Takes the blinding off. The note is worth nothing until [`Note::verify_all`] has passed it.
    pub fn unblind(&self, signed: &BlindSignature) -> Result<Note, BadCertificate> {
        let point = signed.signature.point().ok_or(BadCertificate::Forged)?;
        Ok(Note {
            key: self.serial.key,
            generation: self.serial.generation,
            denomination: signed.denomination,
            signature: (point * &self.factor.inv()).into(),
        })
    }
}

impl Note {
    /// A busy mint signs requests for at most this many notes first. It is what a newcomer needs to
    /// connect: a pass, and a channel for each of two hops.
    pub const URGENT_COUNT: usize = 3;

    /// The key of the channel or pass that a spend buys, if this is its first note.
    ///
    /// The mint cannot see a note's key, so a buyer can use one key in two generations. Binding the
    /// generation in makes this as unique as the nullifier, so no channel's id ever comes back.
    pub fn purchase_key(&self) -> PublicKey {
        self.key.bind(self.generation)
    }

    /// Whether the mint signed each note. It costs one multi-pairing, with a term for each denomination,
    /// plus a few more for each forgery.
    pub fn verify_all(network: &Network, notes: &[Note]) -> Vec<bool> {
        let mut candidates = Vec::new();
        for (place, note) in notes.iter().enumerate() {
            let Some(signature) = note.signature.point() else { continue };
            let serial = Serial { key: note.key, generation: note.generation }.point(network.id());
            candidates.push(Candidate {
                place,
                denomination: note.denomination,
                serial,
                signature,
            });
        }
        candidates.sort_by_key(|candidate| candidate.denomination);
        let mut valid = vec![false; notes.len()];
        verify_batch(network, &candidates, &mut valid);
        valid
    }
}

struct Candidate {
    place: usize,
    denomination: Denomination,
    serial: G1,
    signature: G1,
}

/// Checks notes that are sorted by denomination, and bisects them if any is forged.
fn verify_batch(network: &Network, notes: &[Candidate], valid: &mut [bool]) {
    let mut keys = Vec::new();
    let mut serials = Vec::new();
    let mut signatures = Vec::new();
    for alike in notes.chunk_by(|a, b| a.denomination == b.denomination) {
        // Without secret weights, two forgeries could cancel each other out.
        let weights: Vec<_> = alike.iter().map(|_| SmallScalar::random(rand::rng())).collect();
        let sum = |part: fn(&Candidate) -> G1| {
            G1::msm(&alike.iter().map(part).collect::<Vec<_>>(), &weights, &Sequential)
        };
        let key = network.mint_key(network.era(), alike[0].denomination);
        keys.push(key.expect("the newest era is known"));
        serials.push(sum(|note| note.serial));
        signatures.push(sum(|note| note.signature));
    }
    let verdict = match keys[..] {
        [] => return,
        [key] => MinSig::verify(&key, &serials[0], &signatures[0]),
        _ => MinSig::batch_verify(&mut rand::rng(), &keys, &serials, &signatures, &Sequential),
    };
    if verdict.is_ok() {
        for note in notes {
            valid[note.place] = true;
        }
    } else if notes.len() > 1 {
        for half in notes.chunks(notes.len().div_ceil(2)) {
            verify_batch(network, half, valid);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Authority;

    #[test]
    fn a_note_is_good_only_for_the_size_and_generation_that_were_signed() {
        let authority = Authority::default();
        let note = |size| authority.note(&SecretKey::generate(), Generation(3), Denomination(size));
        let notes = [
            note(0),
            Note { denomination: Denomination(6), ..note(0) },
            note(6),
            Note { generation: Generation(4), ..note(6) },
            Note { key: SecretKey::generate().public(), ..note(6) },
            Note { signature: ThresholdSignature([0; 48]), ..note(6) },
            note(6),
        ];
        let valid = Note::verify_all(authority.network(), &notes);
        assert_eq!(valid, [true, false, true, false, false, false, true]);
    }

    #[test]
    fn two_forgeries_that_add_up_to_a_valid_pair_both_fail() {
        let authority = Authority::default();
        let note = || authority.note(&SecretKey::generate(), Generation(0), Denomination(1));
        let a = note();
        let b = note();
        let swapped = [Note { signature: b.signature, ..a }, Note { signature: a.signature, ..b }];
        assert_eq!(Note::verify_all(authority.network(), &swapped), [false, false]);
    }

    #[test]
    fn a_split_leaves_less_than_the_smallest_note() {
        let amount = Amount(1_000_000_000);
        let left = amount - Denomination::split(amount).map(Denomination::value).sum();
        assert!(left < Denomination(0).value());
    }
}
