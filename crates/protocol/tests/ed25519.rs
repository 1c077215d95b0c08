//! Holds Tollgate's signature checks to `ed25519-zebra`, the reference implementation of ZIP-215.
//!
//! Commonware checks signatures with AVX-512 IFMA or NEON, and zebra itself on other processors.
//! Two validators that disagreed on one signature would fork the ledger, so every case also goes to
//! Commonware, whichever library this processor uses. That exercises its arithmetic for this machine;
//! `scripts/ed25519-backends` runs the test on all three.
//!
//! Random signatures are nearly all plainly good or plainly bad, so the generator aims at the edges:
//! torsion components, small-order points, non-canonical encodings and limbs that are about to carry.
//! `ED25519_CASES` sets how many it makes, and `ED25519_SEED` repeats a run.

use borsh::BorshSerialize;
use commonware_codec::DecodeFixed;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use commonware_utils::union_unique;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::Sha512;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{NetworkId, PublicKey, SecretKey, Signature, SignatureBatch, Statement};

const NETWORK: NetworkId = NetworkId([7; 32]);

#[derive(Clone, Debug, BorshSerialize)]
struct Message(Vec<u8>);

impl Statement for Message {
    const DOMAIN: &'static str = "tollgate/test-message/1";
}

#[derive(Clone, Debug)]
struct Case {
    key: [u8; 32],
    message: Message,
    r: [u8; 32],
    s: [u8; 32],
}

impl Message {
    fn signed_bytes(&self) -> Vec<u8> {
        union_unique(Self::DOMAIN.as_bytes(), &self.message(NETWORK))
    }
}

impl Case {
    /// Signs with the secret `a` and the nonce `k`. It is valid if `key` and `r` are their multiples
    /// of the base point, give or take a point of small order.
    fn sign(message: Message, key: [u8; 32], a: Scalar, r: [u8; 32], k: Scalar) -> Self {
        let challenge = [&r[..], &key, &message.signed_bytes()].concat();
        let s = k + Scalar::hash_from_bytes::<Sha512>(&challenge) * a;
        Self { key, message, r, s: s.to_bytes() }
    }

    fn signature(&self) -> [u8; 64] {
        std::array::from_fn(|at| if at < 32 { self.r[at] } else { self.s[at - 32] })
    }

    fn reference_verdict(&self) -> bool {
        let signature = ed25519_zebra::Signature::from_bytes(&self.signature());
        ed25519_zebra::VerificationKey::try_from(self.key)
            .is_ok_and(|key| key.verify(&signature, &self.message.signed_bytes()).is_ok())
    }

    fn verdict(&self) -> bool {
        let ours = PublicKey(self.key).verify(NETWORK, &self.message, &Signature(self.signature()));
        let (key, message, signature) = self.for_commonware();
        let commonwares = key.verify(Message::DOMAIN.as_bytes(), &message, &signature);
        assert_eq!(commonwares, ours.is_ok(), "{self:?}");
        commonwares
    }

    fn for_commonware(&self) -> (signing::VerifyingKey, Vec<u8>, signing::Signature) {
        let key = signing::VerifyingKey::decode_fixed(self.key).expect("it is parsed later");
        let signature = signing::Signature::decode_fixed(self.signature()).expect("so is this");
        (key, self.message.message(NETWORK), signature)
    }
}

fn batch_verdicts(cases: &[&Case]) -> Vec<bool> {
    let mut batch = SignatureBatch::new(NETWORK);
    for case in cases {
        batch.push(PublicKey(case.key), &case.message, &Signature(case.signature()));
    }
    let verdicts = batch.verify();
    if !cases.is_empty() {
        assert_eq!(does_commonware_accept(cases), !verdicts.contains(&false), "{cases:?}");
    }
    verdicts
}

fn does_commonware_accept(cases: &[&Case]) -> bool {
    let parsed: Vec<_> = cases.iter().map(|case| case.for_commonware()).collect();
    let namespace = Message::DOMAIN.as_bytes();
    signing::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &parsed,
        |_, (public_key, message, signature)| BatchEntry {
            namespace,
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

/// The encoding of `y = 2^255 - 19 + offset`, which is not canonical.
fn above_the_prime(offset: u8, sign: u8) -> [u8; 32] {
    let mut bytes = [0xff; 32];
    bytes[0] = 0xed + offset;
    bytes[31] = 0x7f | sign << 7;
    bytes
}

/// The 8 points of small order, and their 6 other encodings.
fn small_order_encodings() -> Vec<[u8; 32]> {
    let mut all: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    // These two have x = 0, so their sign bit means nothing.
    for mut bytes in [all[0], all[4]] {
        bytes[31] |= 0x80;
        all.push(bytes);
    }
    all.extend([(0, 0), (0, 1), (1, 0), (1, 1)].map(|(y, sign)| above_the_prime(y, sign)));
    all
}

/// Long runs of ones and zeros, which is where limbs carry.
fn patterned(rng: &mut StdRng) -> [u8; 32] {
    let mut bytes = [0; 32];
    let mut bit = rng.random::<bool>();
    for at in 0..256 {
        bit ^= rng.random_ratio(1, 50);
        bytes[at / 8] |= u8::from(bit) << (at % 8);
    }
    bytes
}

/// An encoded point, and the discrete logarithm of its part of large order.
fn point(rng: &mut StdRng) -> ([u8; 32], Scalar) {
    let scalar = match rng.random_range(0..8) {
        0 => return (*small_order_encodings().choose(rng).expect("there are 14"), Scalar::ZERO),
        1 => Scalar::from_bytes_mod_order(patterned(rng)),
        2 => -Scalar::from(rng.random_range(0..4u8)),
        _ => Scalar::from_bytes_mod_order(rng.random()),
    };
    let torsion = if rng.random() { rng.random_range(0..8) } else { 0 };
    ((EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion]).compress().0, scalar)
}

/// Adds the group's order, which leaves the same scalar in an encoding that must be refused.
fn plus_order(mut s: [u8; 32]) -> [u8; 32] {
    let mut carry = 1;
    for (byte, order_less_one) in s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(order_less_one) + carry;
        *byte = sum as u8;
        carry = sum >> 8;
    }
    s
}

fn case(rng: &mut StdRng) -> Case {
    let message = Message((0..rng.random_range(0..200)).map(|_| rng.random()).collect());
    let (key, a) = point(rng);
    let (r, k) = point(rng);
    let mut case = Case::sign(message, key, a, r, k);
    let fault = rng.random_range(0..10);
    let field = match rng.random_range(0..3) {
        0 => &mut case.key,
        1 => &mut case.r,
        _ => &mut case.s,
    };
    match fault {
        0 => field[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8),
        1 => *field = patterned(rng),
        2 => *field = above_the_prime(rng.random_range(0..19), rng.random_range(0..2)),
        3 => case.s = plus_order(case.s),
        4 => case.message.0.push(0),
        _ => {}
    }
    case
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("it must be a number"))
}

#[test]
fn all_196_small_order_signatures_of_zip_215_are_valid_alone_and_in_a_batch() {
    let points = small_order_encodings();
    let mut cases = Vec::new();
    for &key in &points {
        let sign = |&r| Case { key, message: Message(b"any".into()), r, s: [0; 32] };
        cases.extend(points.iter().map(sign));
    }
    for case in &cases {
        assert!(case.reference_verdict() && case.verdict(), "{case:?}");
    }
    assert_eq!(batch_verdicts(&Vec::from_iter(&cases)), [true; 196]);
}

#[test]
fn two_forgeries_whose_errors_cancel_both_fail() {
    let forge = |error: Scalar| {
        let base = EdwardsPoint::mul_base(&Scalar::ONE).compress().0;
        Case::sign(Message(Vec::new()), base, Scalar::ONE, base, Scalar::ONE + error)
    };
    assert_eq!(batch_verdicts(&[&forge(Scalar::ONE), &forge(-Scalar::ONE)]), [false; 2]);
}

#[test]
fn a_seed_gives_the_key_and_the_signature_of_rfc_8032() {
    let message = Message(b"any".into());
    let ours = SecretKey::from_seed([9; 32]);
    let theirs = ed25519_zebra::SigningKey::from([9; 32]);
    assert_eq!(ours.public().0, <[u8; 32]>::from(theirs.verification_key()));
    assert_eq!(ours.sign(NETWORK, &message).0, theirs.sign(&message.signed_bytes()).to_bytes());
}

#[test]
fn every_verdict_is_the_reference_s_alone_and_in_batches_of_any_size() {
    let seed = setting("ED25519_SEED").unwrap_or_else(rand::random);
    println!("ED25519_SEED={seed}");
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut counts = [0; 2];
    while counts.iter().sum::<u64>() < setting("ED25519_CASES").unwrap_or(20_000) {
        // The library changes its algorithm with the size, and fills vector lanes by it.
        let largest = 1 << rng.random_range(1..=12);
        let cases: Vec<_> = (0..rng.random_range(1..=largest)).map(|_| case(rng)).collect();
        let expected: Vec<_> = cases.iter().map(Case::reference_verdict).collect();
        let mut good = Vec::new();
        let mut bad = Vec::new();
        for (case, &is_valid) in cases.iter().zip(&expected) {
            assert_eq!(case.verdict(), is_valid, "{case:?}");
            if is_valid { &mut good } else { &mut bad }.push(case);
            counts[usize::from(is_valid)] += 1;
        }
        assert_eq!(batch_verdicts(&Vec::from_iter(&cases)), expected);
        assert_eq!(batch_verdicts(&good), vec![true; good.len()]);

        // A batch that wrongly passes shows only if it has no other bad signature.
        for &forgery in &bad {
            let size = if rng.random_ratio(1, 256) { good.len() } else { rng.random_range(0..18) };
            let mut batch: Vec<_> = good.sample(rng, size).copied().chain([forgery]).collect();
            batch.shuffle(rng);
            let expected: Vec<_> = batch.iter().map(|&case| !std::ptr::eq(case, forgery)).collect();
            assert_eq!(batch_verdicts(&batch), expected, "{forgery:?}");
        }
    }
    let [invalid, valid] = counts;
    println!("{valid} valid and {invalid} invalid signatures");
    assert!(valid > invalid / 2 && invalid > valid / 2);
}
