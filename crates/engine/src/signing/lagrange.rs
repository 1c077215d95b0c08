//! Lagrange interpolation at zero, with its weights kept as small integers.
//!
//! Holder `i` of `n` has the sharing polynomial's value at `x = i + 1`. If those at the places `A` are absent,
//! the weight of the one at `x` is
//!
//! ```text
//! (-1)^(x - 1) * C(n, x) * product over a in A of (a - x) / a
//! ```
//!
//! Among four validators that is 3, -3 and 1, for example. As field elements the same weights are 255 bits
//! long, and multiplying by them cost more than signing. All inputs are public, so timing gives nothing away.
//! Beyond about 40 holders the integers outgrow 128 bits and gain little, so those weights are field elements.

use blst::MultiPoint;
use blst::min_sig::Signature as CurvePoint;
use commonware_codec::EncodeFixed;
use commonware_cryptography::bls12381::primitives::group::{G1, Scalar};
use commonware_math::algebra::{Field, Ring};
use tollgate_protocol::ThresholdSignature;

/// In the first byte of a compressed point.
const SIGN_OF_Y: u8 = 0x20;
const SCALAR_BITS: usize = 255;

/// The weights of one quorum's parts, as fractions with a common denominator.
pub(super) struct Weights {
    /// The numerators' magnitudes: little-endian, and each in the bytes that `bits` take.
    magnitudes: Vec<u8>,
    bits: usize,
    is_negative: Vec<bool>,
    /// None where the denominator is 1.
    inverse_denominator: Option<Scalar>,
}

impl Weights {
    /// For these signers, who are a quorum of so many holders.
    pub fn new(holders: usize, signers: &[usize]) -> Self {
        Self::small(holders, signers).unwrap_or_else(|| Self::large(signers))
    }

    /// The weighted sum of the signers' parts, which come in the signers' order, if it is a point of the group.
    ///
    /// Only the sum is checked to be in the prime-order subgroup, since that is three quarters of the cost of decoding
    /// a point. A part from outside it can spoil the sum, but cannot make it another point that passes as the signature.
    pub fn apply(&self, parts: impl Iterator<Item = ThresholdSignature>) -> Option<G1> {
        let decode = |(ThresholdSignature(mut bytes), &is_negative)| {
            if is_negative {
                bytes[0] ^= SIGN_OF_Y;
            }
            CurvePoint::uncompress(&bytes).ok()
        };
        let points: Vec<_> = parts.zip(&self.is_negative).map(decode).collect::<Option<_>>()?;
        let sum = points.mult(&self.magnitudes, self.bits).to_signature();
        let sum = ThresholdSignature(sum.compress()).point()?;
        Some(self.inverse_denominator.as_ref().map_or(sum, |inverse| sum * inverse))
    }

    /// With 32 holders a numerator has under 80 bits, and the denominator at most 50.
    fn small(holders: usize, signers: &[usize]) -> Option<Self> {
        let place = |index: usize| index as i128 + 1;
        let absent: Vec<_> =
            (0..holders).filter(|index| !signers.contains(index)).map(place).collect();
        let numerator = |x: i128| {
            let binomial = (1..=x).fold(1, |product, k| product * (holders as i128 - k + 1) / k);
            let sign = if x % 2 == 1 { 1 } else { -1 };
            absent.iter().map(|a| a - x).try_fold(sign * binomial, i128::checked_mul)
        };
        let numerators = signers.iter().map(|index| numerator(place(*index)));
        let numerators: Vec<_> = numerators.collect::<Option<_>>()?;
        let denominator = absent.iter().copied().try_fold(1, i128::checked_mul)?;
        let common = numerators.iter().fold(denominator, |common, next| gcd(common, next.abs()));
        let denominator = u64::try_from(denominator / common).ok()?;
        let magnitudes = numerators.iter().map(|numerator| (numerator / common).unsigned_abs());
        let bits = magnitudes.clone().max()?.checked_ilog2()? as usize + 1;
        let bytes = |magnitude: u128| magnitude.to_le_bytes().into_iter().take(bits.div_ceil(8));
        Some(Self {
            magnitudes: magnitudes.flat_map(bytes).collect(),
            bits,
            is_negative: numerators.iter().map(|numerator| *numerator < 0).collect(),
            inverse_denominator: (denominator > 1).then(|| Scalar::from_u64(denominator).inv()),
        })
    }

    /// The weight at `x` is the product over the other signers `y` of `y / (y - x)`.
    fn large(signers: &[usize]) -> Self {
        let place = |index: usize| Scalar::from_u64(index as u64 + 1);
        let weight = |signer: &usize| {
            let mut numerator = Scalar::one();
            let mut denominator = Scalar::one();
            for other in signers.iter().filter(|other| *other != signer) {
                numerator *= &place(*other);
                denominator *= &(place(*other) - &place(*signer));
            }
            let big_endian: [u8; 32] = (numerator * &denominator.inv()).encode_fixed();
            big_endian.into_iter().rev()
        };
        Self {
            magnitudes: signers.iter().flat_map(weight).collect(),
            bits: SCALAR_BITS,
            is_negative: vec![false; signers.len()],
            inverse_denominator: None,
        }
    }
}

fn gcd(a: i128, b: i128) -> i128 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use commonware_math::algebra::{Additive, CryptoGroup, Random};
    use rand::seq::SliceRandom;

    use super::*;
    use crate::committee::MAX_VALIDATORS;

    #[test]
    fn any_quorum_of_any_committee_recovers_the_secret() {
        for holders in 1..=MAX_VALIDATORS {
            let quorum = holders - (holders - 1) / 3;
            let polynomial: Vec<_> = (0..quorum).map(|_| Scalar::random(rand::rng())).collect();
            let part = |index: usize| {
                let x = Scalar::from_u64(index as u64 + 1);
                let horner = |sum: Scalar, coefficient| sum * &x + coefficient;
                G1::generator() * &polynomial.iter().rev().fold(Scalar::zero(), horner)
            };
            let parts: Vec<_> = (0..holders).map(part).collect();
            let mut order: Vec<_> = (0..holders).collect();
            for _ in 0..4 {
                // The first and the last holders have the most extreme weights.
                for signers in [&order[..quorum], &order[holders - quorum..]] {
                    let sum = Weights::new(holders, signers)
                        .apply(signers.iter().map(|index| parts[*index].into()));
                    assert_eq!(
                        sum,
                        Some(G1::generator() * &polynomial[0]),
                        "{signers:?} of {holders}"
                    );
                }
                order.shuffle(&mut rand::rng());
            }
        }
    }
}
