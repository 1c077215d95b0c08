//! The arithmetic of one subject. Statements and notes alike are points, each to be multiplied by
//! one of the keys.
//!
//! Parts are combined first and the result is checked, which costs one pairing check however many
//! signers and notes there are. Only when that fails is each part checked, to name the liars.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::bls12381::primitives::group::{G1, G2, SmallScalar};
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::variant::{MinSig, Variant};
use commonware_math::algebra::Space;
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use tollgate_protocol::{Digest, EraNumber, ThresholdSignature, ValidatorId};

use super::lagrange::Weights;
use crate::Subject;
use crate::keys::{KeyRing, LASTING_KEY};

/// The most notes in one request, which fit in a message with room for evidence.
pub(super) const MAX_NOTES: usize = 2048;

/// Notes that no mint could sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a request must have 1 to {MAX_NOTES} notes, each blinded to a curve point")]
pub struct BadNotes;

/// What a validator says when asked to sign.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) enum Reply {
    /// Each point times its share in this era.
    Part { era: EraNumber, values: Vec<ThresholdSignature> },
    /// A statement's finished signature.
    Whole { era: EraNumber, signature: ThresholdSignature },
}

/// Replies that should make a signature.
pub(super) enum Attempt {
    Parts(Vec<(ValidatorId, Vec<ThresholdSignature>)>),
    Whole(ValidatorId, ThresholdSignature),
}

pub(super) struct Job {
    /// Each point, and the place of the key that signs it.
    points: Vec<(usize, G1)>,
    /// Each point's [name](names).
    pub names: Vec<Digest>,
}

pub(super) fn id(subject: &Subject) -> Digest {
    Digest::of("tollgate/subject/1", subject)
}

/// A name for each of a subject's points, which is the same in any other subject that has that point.
pub(super) fn names(subject: &Subject) -> Vec<Digest> {
    match subject {
        Subject::Statement { .. } => vec![id(subject)],
        Subject::Notes(_, notes) => {
            notes.iter().map(|note| Digest::of("tollgate/subject-note/1", note)).collect()
        }
    }
}

/// What to try next, leaving out those who lied before.
pub(super) fn attempt(
    ring: &KeyRing,
    replies: &BTreeMap<ValidatorId, Reply>,
    liars: &BTreeSet<ValidatorId>,
    me: ValidatorId,
) -> Option<Attempt> {
    let mut parts = Vec::new();
    for (&from, reply) in replies.iter().filter(|(from, _)| !liars.contains(from)) {
        match reply {
            Reply::Whole { era, signature } if *era == ring.era => {
                return Some(Attempt::Whole(from, *signature));
            }
            Reply::Part { values, .. } if reply.counts_in(ring) && ring.holders.contains(from) => {
                parts.push((from, values));
            }
            Reply::Whole { .. } | Reply::Part { .. } => {}
        }
    }
    // Our own part is the one that is surely good.
    parts.sort_by_key(|&(from, _)| from != me);
    let quorum = parts.get(..ring.holders.quorum())?;
    Some(Attempt::Parts(quorum.iter().map(|&(from, values)| (from, values.clone())).collect()))
}

impl Reply {
    pub fn counts_in(&self, ring: &KeyRing) -> bool {
        matches!(self, Self::Part { era, .. } if *era == ring.era)
    }

    pub fn is_single(&self) -> bool {
        matches!(self, Self::Part { values, .. } if values.len() == 1)
    }
}

impl Job {
    /// Only a hash ever meets the network's key, so that nothing can be signed with it blindly.
    pub fn new(subject: &Subject) -> Result<Self, BadNotes> {
        let points = match subject {
            Subject::Statement { domain, message, is_lasting } => {
                let key = if *is_lasting { LASTING_KEY } else { 0 };
                let domain = domain.as_bytes();
                vec![(key, ops::hash_with_namespace::<MinSig>(MinSig::MESSAGE, domain, message))]
            }
            Subject::Notes(_, notes) if notes.is_empty() || notes.len() > MAX_NOTES => {
                return Err(BadNotes);
            }
            Subject::Notes(_, notes) => (notes.iter())
                .map(|note| Some((1 + note.denomination.index(), note.blinded.point()?)))
                .collect::<Option<_>>()
                .ok_or(BadNotes)?,
        };
        Ok(Self { points, names: names(subject) })
    }

    /// This validator's part, if it holds shares.
    pub fn part(&self, ring: &KeyRing) -> Option<Vec<ThresholdSignature>> {
        let shares = ring.shares.as_ref()?;
        let sign = |&(key, point): &(usize, G1)| shares[key].private.expose(|share| point * share);
        Some(self.points.iter().map(sign).map(Into::into).collect())
    }

    /// The checked signatures, or those whose replies were bad: at least one.
    pub fn combine(
        &self,
        ring: &KeyRing,
        attempt: &Attempt,
    ) -> Result<Vec<ThresholdSignature>, Vec<ValidatorId>> {
        let group_key = |key: usize| Some(*ring.sharings[key].public());
        let parts = match attempt {
            Attempt::Parts(parts) => parts,
            Attempt::Whole(from, signature) => {
                let good = self
                    .decode(&[*signature])
                    .is_some_and(|decoded| self.holds(&decoded, group_key));
                return if good { Ok(vec![*signature]) } else { Err(vec![*from]) };
            }
        };
        let index = |from| ring.holders.index(from).expect("an attempt has only holders' parts");
        let signers: Vec<_> = parts.iter().map(|(from, _)| index(*from)).collect();
        // Every key is shared among the same holders in the same way, so one set of weights does.
        let weights = Weights::new(ring.holders.members().len(), &signers);
        let is_whole = parts.iter().all(|(_, values)| values.len() == self.points.len());
        let at = |place: usize| weights.apply(parts.iter().map(|(_, values)| values[place]));
        if is_whole
            && let Some(signatures) = (0..self.points.len()).map(at).collect::<Option<Vec<_>>>()
            && self.holds(&signatures, group_key)
        {
            return Ok(signatures.into_iter().map(Into::into).collect());
        }
        let lies = |(from, values): &&(ValidatorId, Vec<ThresholdSignature>)| {
            let holder = Participant::from_usize(index(*from));
            let public = |key: usize| ring.sharings[key].partial_public(holder).ok();
            !self.decode(values).is_some_and(|values| self.holds(&values, public))
        };
        let liars: Vec<_> = parts.iter().filter(lies).map(|(from, _)| *from).collect();
        assert!(!liars.is_empty(), "a quorum's good parts always make a good signature");
        Err(liars)
    }

    fn decode(&self, values: &[ThresholdSignature]) -> Option<Vec<G1>> {
        let all = values.len() == self.points.len();
        all.then(|| values.iter().map(ThresholdSignature::point).collect())?
    }

    /// Whether each value is its point times the secret behind `public` of its key.
    fn holds(&self, values: &[G1], public: impl Fn(usize) -> Option<G2>) -> bool {
        let mut keys = Vec::new();
        let mut points = Vec::new();
        let mut signatures = Vec::new();
        for key in 0..=LASTING_KEY {
            let (of_key, signed): (Vec<G1>, Vec<G1>) = (self.points.iter().zip(values))
                .filter(|((signer, _), _)| *signer == key)
                .map(|((_, point), value)| (*point, *value))
                .unzip();
            let (point, signature) = match (&of_key[..], &signed[..]) {
                ([], _) => continue,
                ([point], [signature]) => (*point, *signature),
                _ => {
                    // Without secret weights, two bad values could cancel each other out.
                    let weight = |_| SmallScalar::random(rand::rng());
                    let weights: Vec<_> = of_key.iter().map(weight).collect();
                    let sum = |points| G1::msm(points, &weights, &Sequential);
                    (sum(&of_key), sum(&signed))
                }
            };
            let Some(public) = public(key) else { return false };
            keys.push(public);
            points.push(point);
            signatures.push(signature);
        }
        match keys[..] {
            [key] => MinSig::verify(&key, &points[0], &signatures[0]).is_ok(),
            _ => MinSig::batch_verify(&mut rand::rng(), &keys, &points, &signatures, &Sequential)
                .is_ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{BlindedNote, Denomination, NetworkId, NoteRequest, SecretKey};

    use super::*;
    use crate::Founding;
    use crate::keys::EraKeys;

    #[test]
    fn whoever_sends_a_part_that_is_no_point_of_the_group_is_named() {
        let founders = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let founding = Founding::seeded(&founders, [0; 32]).unwrap();
        let keys = EraKeys::founded(EraNumber::GENESIS, founding.keys());
        let blinded = BlindedNote::new(&founders[0], EraNumber::GENESIS).blind(NetworkId([0; 32]));
        let note = NoteRequest { denomination: Denomination::SMALLEST, blinded };
        let job = Job::new(&Subject::Notes(EraNumber::GENESIS, vec![note])).unwrap();
        let part = |key: &SecretKey| (key.id(), job.part(&keys.open(key)).unwrap());
        let good: Vec<_> = founders[..3].iter().map(part).collect();
        let ring = keys.open(&founders[0]);
        assert!(job.combine(&ring, &Attempt::Parts(good.clone())).is_ok());

        let with_x = |flags, x| {
            ThresholdSignature(std::array::from_fn(|at| match at {
                0 => flags,
                47 => x,
                _ => 0,
            }))
        };
        // About half of these are on the curve, and none is in its subgroup.
        let outside = (0..16).map(|x| vec![with_x(0x80, x)]);
        let infinity = vec![with_x(0xc0, 0)];
        for bad in outside.chain([infinity, Vec::new(), good[0].1.repeat(2)]) {
            for liar in 0..3 {
                let mut parts = good.clone();
                parts[liar].1 = bad.clone();
                assert_eq!(job.combine(&ring, &Attempt::Parts(parts)), Err(vec![good[liar].0]));
            }
        }
    }
}
