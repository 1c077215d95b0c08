//! Checking many BLS signatures with one multi-pairing, which has a term for each key.

use commonware_cryptography::bls12381::primitives::group::{G1, G2, SmallScalar};
use commonware_cryptography::bls12381::primitives::variant::{MinSig, Variant};
use commonware_math::algebra::Space;
use commonware_parallel::Sequential;

/// A signature to be checked.
pub(crate) struct Candidate<Signer> {
    /// Where its verdict goes.
    pub place: usize,
    /// Names the key.
    pub signer: Signer,
    pub key: G2,
    pub message: G1,
    pub signature: G1,
}

/// Marks the valid ones among candidates that are sorted by signer. It bisects them if any is forged.
pub(crate) fn verify_batch<Signer: Eq>(candidates: &[Candidate<Signer>], valid: &mut [bool]) {
    let mut keys = Vec::new();
    let mut messages = Vec::new();
    let mut signatures = Vec::new();
    for alike in candidates.chunk_by(|a, b| a.signer == b.signer) {
        // Without secret weights, two forgeries could cancel each other out.
        let weights: Vec<_> = alike.iter().map(|_| SmallScalar::random(rand::rng())).collect();
        let sum = |part: fn(&Candidate<Signer>) -> G1| {
            G1::msm(&alike.iter().map(part).collect::<Vec<_>>(), &weights, &Sequential)
        };
        keys.push(alike[0].key);
        messages.push(sum(|candidate| candidate.message));
        signatures.push(sum(|candidate| candidate.signature));
    }
    let verdict = match keys[..] {
        [] => return,
        [key] => MinSig::verify(&key, &messages[0], &signatures[0]),
        _ => MinSig::batch_verify(&mut rand::rng(), &keys, &messages, &signatures, &Sequential),
    };
    if verdict.is_ok() {
        for candidate in candidates {
            valid[candidate.place] = true;
        }
    } else if candidates.len() > 1 {
        for half in candidates.chunks(candidates.len().div_ceil(2)) {
            verify_batch(half, valid);
        }
    }
}
