//! The parts that this validator has made lately.
//!
//! Whoever gets a slow answer asks more validators, and each of those asks all its peers, again and again.
//! Notes come in other company each time, so parts are remembered point by point.

use parking_lot::Mutex;
use tollgate_protocol::{Digest, EraNumber, ThresholdSignature};

use super::job::{self, Job, Reply};
use super::recent::Recent;
use crate::Subject;
use crate::keys::KeyRing;

/// Several seconds of the mint at its fastest, in about 12 MB.
const REMEMBERED: usize = 1 << 16;

/// By the era of the shares, and the point's name.
pub(super) struct OwnParts(Mutex<Recent<(EraNumber, Digest), ThresholdSignature>>);

impl Default for OwnParts {
    fn default() -> Self {
        Self(Mutex::new(Recent::new(REMEMBERED)))
    }
}

impl OwnParts {
    /// Signs all of a job's points, if this validator holds shares.
    pub fn make(&self, job: &Job, ring: &KeyRing) -> Option<Reply> {
        Some(Reply::Part { era: ring.era, values: self.sign(job, ring)? })
    }

    /// The part, if it takes no arithmetic.
    pub fn recall(&self, subject: &Subject, ring: &KeyRing) -> Option<Reply> {
        let values = self.known(subject, ring)?.into_iter().collect::<Option<_>>()?;
        Some(Reply::Part { era: ring.era, values })
    }

    /// The part, for which only new points are signed.
    pub fn recall_or_make(&self, subject: &Subject, ring: &KeyRing) -> Option<Reply> {
        let mut values = self.known(subject, ring)?;
        if values.contains(&None) {
            let mut rest = subject.clone();
            if let Subject::Notes(_, notes) = &mut rest {
                let mut known = values.iter();
                notes.retain(|_| known.next() == Some(&None));
            }
            let made = self.sign(&Job::new(&rest).ok()?, ring)?;
            for (value, made) in values.iter_mut().filter(|value| value.is_none()).zip(made) {
                *value = Some(made);
            }
        }
        Some(Reply::Part { era: ring.era, values: values.into_iter().flatten().collect() })
    }

    /// What is remembered for each point, unless there are none or too many.
    fn known(&self, subject: &Subject, ring: &KeyRing) -> Option<Vec<Option<ThresholdSignature>>> {
        let names = job::names(subject);
        let parts = self.0.lock();
        let known = names.iter().map(|name| parts.get(&(ring.era, *name)).copied());
        (1..=job::MAX_NOTES).contains(&names.len()).then(|| known.collect())
    }

    fn sign(&self, job: &Job, ring: &KeyRing) -> Option<Vec<ThresholdSignature>> {
        let values = job.part(ring)?;
        let mut parts = self.0.lock();
        for (name, value) in job.names.iter().zip(&values) {
            parts.or_insert((ring.era, *name), *value);
        }
        Some(values)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{
        BlindedNote, Denomination, EraNumber, NetworkId, NoteRequest, SecretKey, codec,
    };

    use super::*;
    use crate::Founding;
    use crate::keys::EraKeys;

    fn notes(seeds: &[u8], denomination: Denomination) -> Subject {
        let request = |seed: &u8| {
            let note = BlindedNote::new(&SecretKey::from_seed([*seed; 32]), EraNumber(0));
            NoteRequest { denomination, blinded: note.blind(NetworkId([0; 32])) }
        };
        Subject::Notes(EraNumber::GENESIS, seeds.iter().map(request).collect())
    }

    #[test]
    fn a_note_is_signed_once_in_any_company_but_afresh_for_another_size_or_other_shares() {
        let founders = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let founding = Founding::seeded(&founders, [0; 32]).unwrap();
        let mut ring = EraKeys::founded(EraNumber::GENESIS, founding.keys()).open(&founders[0]);
        let size = Denomination::SMALLEST;
        let parts = OwnParts::default();
        parts.recall_or_make(&notes(&[1, 2], size), &ring).unwrap();

        let mixed = notes(&[3, 2, 4, 1], size);
        let afresh = OwnParts::default().make(&Job::new(&mixed).unwrap(), &ring).unwrap();
        assert!(parts.recall(&mixed, &ring).is_none());
        for part in [parts.recall_or_make(&mixed, &ring), parts.recall(&mixed, &ring)] {
            assert_eq!(codec::encode(&part.unwrap()), codec::encode(&afresh));
        }

        assert!(parts.recall(&notes(&[1], Denomination::all().last().unwrap()), &ring).is_none());
        assert!(parts.recall_or_make(&notes(&[], size), &ring).is_none());
        ring.era = ring.era.next();
        assert!(parts.recall(&mixed, &ring).is_none());
    }
}
