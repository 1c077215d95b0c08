//! Blind notes: Chaumian e-cash (Chaum, 1982), which cannot be traced to the account that bought it.
//!
//! A wallet makes a one-time key, hashes it to a curve point and multiplies that by a secret. The
//! validators sign the product with the mint key of its denomination, the wallet divides the secret
//! out, and what is left is a plain BLS signature that they have never seen (Boldyreva, 2003).
//!
//! The signed message names an era, and a note can be spent only while that era lasts. Then the mint's keys are
//! retired, and its signatures are worth nothing. An unspent note still comes back, at any time, by proof of its
//! purchase: a [`Reclaim`] reveals the secret, and so shows which paid-for point was this note's.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

use borsh::BorshDeserialize;
use commonware_codec::{Copying, Decode, EncodeFixed};
use commonware_cryptography::bls12381::primitives::group::{G1, Scalar, ScalarReadCfg};
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::variant::{MinSig, Variant};
use commonware_math::algebra::Field;

use crate::bls_batch::{Candidate, verify_batch};
use crate::{
    AccountId, Amount, BadCertificate, Consent, Digest, EraNumber, Network, NetworkId, PublicKey,
    SecretKey, Signature, ThresholdSignature, codec,
};

message! {
    /// The notes that were bought in one period. A note's serial is its keyset and its key.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub enum Keyset {
        /// Format 1 counted in generations of [`Params::generation_epochs`](crate::Params::generation_epochs).
        /// Such a note can only be reclaimed.
        Generation(u64),
        /// The notes that this era's mint signs.
        Era(EraNumber),
    }
}

impl Keyset {
    /// What the mint's signature on a note is over.
    fn serial(self, network: NetworkId, key: PublicKey) -> G1 {
        let (domain, number) = match self {
            Self::Generation(generation) => (b"tollgate/note/1", generation),
            Self::Era(era) => (b"tollgate/note/2", era.0),
        };
        let message = codec::encode(&(network, key, number));
        ops::hash_with_namespace::<MinSig>(MinSig::MESSAGE, domain, &message)
    }

    fn blinding_factor(self, key: &SecretKey) -> Scalar {
        let secret = match self {
            Self::Generation(generation) => key.derive("blinding", &generation),
            Self::Era(era) => key.derive("tollgate/blinding/2", &era),
        };
        Scalar::map(b"tollgate/blinding/1", &secret)
    }
}

impl From<EraNumber> for Keyset {
    fn from(era: EraNumber) -> Self {
        Self::Era(era)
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

bounded_by_its_input!(Denomination, |_| 0);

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

byte_string! {
    /// What a wallet keeps in its account, to be restored from its phrase. The wallet encrypts it.
    Memo, 64
}

message! {
    /// Pays for notes from an account.
    pub struct Withdrawal {
        /// The era that the notes are blinded for. It is refused in any other.
        pub era: EraNumber,
        /// At most [`Note::MAX_AT_ONCE`].
        pub notes: Vec<NoteRequest>,
        /// Replaces the account's memo. An account that has one is never forgotten.
        pub memo: Option<Memo>,
        /// Another account, with its [`Consent`] to be emptied into this one first. So a newcomer's first request
        /// takes her gift and buys her notes.
        pub gift: Option<(AccountId, Signature)>,
    }

    /// Puts notes of the running era into an account, whoever paid for them. So a purse can return credit to its
    /// owner, and name nobody.
    pub struct Deposit {
        /// At most [`Note::MAX_AT_ONCE`], each with its key's [`Consent`].
        pub notes: Vec<(Note, Signature)>,
        /// Replaces the account's memo, or erases it. Only a deposit that erases one may have no notes.
        pub memo: Option<Memo>,
    }

    /// Pays unspent notes into an account, with no need of the mint's signatures. It has no deadline.
    ///
    /// A note that is spent, or was never paid for, is passed over. So afterwards none of them is worth anything.
    pub struct Reclaim {
        /// Who gets their worth. If the ledger does not know that account, it pays a transfer's fee, unless all
        /// the notes are from format 1.
        pub to: AccountId,
        /// From 1 to [`Note::MAX_AT_ONCE`].
        pub notes: Vec<Opening>,
    }

    /// Shows which blinded note was a serial's. That links the note to its buyer, so never open one that is spent.
    #[derive(Copy)]
    pub struct Opening {
        /// When it was bought.
        pub keyset: Keyset,
        /// Its key.
        pub key: PublicKey,
        /// What was paid for.
        pub blinded: BlindedMessage,
        /// The scalar that takes the serial's point to `blinded`.
        pub factor: [u8; 32],
        /// The key's [`Consent`].
        pub consent: Signature,
    }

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
        pub era: EraNumber,
        /// Its size.
        pub denomination: Denomination,
        /// The mint's signature over the key and the era.
        pub signature: ThresholdSignature,
    }
}

impl Withdrawal {
    /// One that only buys notes.
    pub fn new(era: EraNumber, notes: Vec<NoteRequest>) -> Self {
        Self { era, notes, memo: None, gift: None }
    }
}

impl Deposit {
    /// A deposit of these notes, each with its key.
    pub fn new(
        network: NetworkId,
        to: AccountId,
        notes: impl IntoIterator<Item = (Note, SecretKey)>,
        memo: Option<Memo>,
    ) -> Self {
        let consent = |(note, key): (Note, SecretKey)| (note, key.sign(network, &Consent { to }));
        Self { notes: notes.into_iter().map(consent).collect(), memo }
    }
}

impl Reclaim {
    /// Reclaims the notes with these keys.
    pub fn new(network: NetworkId, to: AccountId, notes: &[(Keyset, SecretKey)]) -> Self {
        let open = |(keyset, key): &(Keyset, SecretKey)| {
            let note = BlindedNote::new(key, *keyset);
            Opening {
                keyset: *keyset,
                key: key.public(),
                blinded: note.blind(network),
                factor: note.factor.encode_fixed(),
                consent: key.sign(network, &Consent { to }),
            }
        };
        Self { to, notes: notes.iter().map(open).collect() }
    }
}

impl Opening {
    /// Whether `blinded` is this serial's. Opening one point as two serials takes a discrete logarithm, except
    /// with a factor of zero, which would open the identity as any.
    pub fn holds(&self, network: NetworkId) -> bool {
        let Ok(factor) = Scalar::decode_cfg(Copying(&self.factor), &ScalarReadCfg::RejectZero)
        else {
            return false;
        };
        BlindedNote { keyset: self.keyset, key: self.key, factor }.blind(network) == self.blinded
    }
}

/// A note that is not signed yet. All of it follows from its key, so a seed phrase restores it.
///
/// ```
/// use tollgate_protocol::testing::Authority;
/// use tollgate_protocol::{BlindedNote, Denomination, Note, NoteRequest, SecretKey};
///
/// let validators = Authority::default();
/// let network = validators.network();
///
/// let pending = BlindedNote::new(&SecretKey::generate(), network.era());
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
    keyset: Keyset,
    key: PublicKey,
    factor: Scalar,
}

impl BlindedNote {
    /// The note with this key. Use a key in one keyset only.
    pub fn new(key: &SecretKey, keyset: impl Into<Keyset>) -> Self {
        let keyset = keyset.into();
        Self { keyset, key: key.public(), factor: keyset.blinding_factor(key) }
    }

    /// When it is bought.
    pub fn keyset(&self) -> Keyset {
        self.keyset
    }

    /// What to show the mint.
    pub fn blind(&self, network: NetworkId) -> BlindedMessage {
        let point = self.keyset.serial(network, self.key) * &self.factor;
        BlindedMessage(ThresholdSignature::from(point).0)
    }

    /// Takes the blinding off. The note is worth nothing until [`Note::verify_all`] has passed it.
    pub fn unblind(&self, signed: &BlindSignature) -> Result<Note, BadCertificate> {
        let Keyset::Era(era) = self.keyset else { return Err(BadCertificate::NotCovered) };
        let point = signed.signature.point().ok_or(BadCertificate::Forged)?;
        let signature = (point * &self.factor.inv()).into();
        Ok(Note { key: self.key, era, denomination: signed.denomination, signature })
    }
}

impl Note {
    /// The most that one transaction buys, spends or reclaims.
    pub const MAX_AT_ONCE: usize = 32;
    /// A busy mint signs requests for at most this many notes first. A newcomer needs one for each hop's purse.
    pub const URGENT_COUNT: usize = 3;

    /// Whether the mint signed each note. It costs one multi-pairing, with a term for each denomination,
    /// plus a few more for each forgery.
    pub fn verify_all(network: &Network, notes: &[Note]) -> Vec<bool> {
        let names = Vec::from_iter(notes.iter().map(|note| Digest::of("tollgate/checked/1", note)));
        let mut verdicts: BTreeMap<_, _> = {
            let checked = network.checked_notes();
            names.iter().filter(|name| checked.contains(name)).map(|name| (name, true)).collect()
        };
        let mut candidates = Vec::new();
        for (place, note) in notes.iter().enumerate() {
            let Entry::Vacant(verdict) = verdicts.entry(&names[place]) else { continue };
            verdict.insert(false);
            let Some(signature) = note.signature.point() else { continue };
            let Some(key) = network.mint_key(note.era, note.denomination) else { continue };
            let message = Keyset::Era(note.era).serial(network.id(), note.key);
            let signer = (note.era, note.denomination);
            candidates.push(Candidate { place, signer, key, message, signature });
        }
        candidates.sort_by_key(|candidate| candidate.signer);
        let mut valid = vec![false; notes.len()];
        verify_batch(&candidates, &mut valid);
        let genuine = names.iter().zip(valid).filter_map(|(name, valid)| valid.then_some(name));
        network.checked_notes().extend(genuine.clone());
        verdicts.extend(genuine.map(|name| (name, true)));
        names.iter().map(|name| verdicts[name]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Authority;

    #[test]
    fn a_note_is_good_only_for_the_size_and_era_that_were_signed() {
        let authority = Authority::default();
        let note = |size| authority.note(&SecretKey::generate(), Denomination(size));
        let notes = [
            note(0),
            Note { denomination: Denomination(6), ..note(0) },
            note(6),
            Note { era: EraNumber(4), ..note(6) },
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
        let note = || authority.note(&SecretKey::generate(), Denomination(1));
        let a = note();
        let b = note();
        let swapped = [Note { signature: b.signature, ..a }, Note { signature: a.signature, ..b }];
        assert_eq!(Note::verify_all(authority.network(), &swapped), [false, false]);
    }

    #[test]
    fn an_opening_holds_only_for_its_own_serial_and_never_with_a_factor_of_zero() {
        let network = NetworkId([1; 32]);
        let notes = [(Keyset::Generation(0), SecretKey::from_seed([2; 32]))];
        let opening = Reclaim::new(network, AccountId([3; 32]), &notes).notes[0];
        assert!(opening.holds(network));
        let mut identity = BlindedMessage([0; 48]);
        identity.0[0] = 0xc0;
        for other in [
            Opening { keyset: Keyset::Generation(1), ..opening },
            Opening { keyset: Keyset::Era(EraNumber(0)), ..opening },
            Opening { key: SecretKey::from_seed([4; 32]).public(), ..opening },
            Opening { factor: [0; 32], blinded: identity, ..opening },
        ] {
            assert!(!other.holds(network));
        }
    }

    #[test]
    fn a_split_leaves_less_than_the_smallest_note() {
        let amount = Amount(1_000_000_000);
        let left = amount - Denomination::split(amount).map(Denomination::value).sum();
        assert!(left < Denomination(0).value());
    }
}
