//! When each keyset's notes were bought, and so in which epochs their records can have been made.

use std::ops::RangeInclusive;

use tollgate_protocol::{Epoch, EraNumber, Keyset};

use crate::nullifiers::{Fact, Lookup};

state! {
    /// Divides the ledger's past into *periods*: format 1's generations, if any, and then the eras.
    #[derive(PartialEq, Eq)]
    pub struct Keysets {
        generations: Option<Generations>,
        /// The epoch in which each era began. There is at least one.
        eras: Vec<Epoch>,
    }

    #[derive(Copy, PartialEq, Eq)]
    struct Generations {
        epochs: u64,
        /// Earlier ones were void already, and their nullifiers are gone.
        oldest: u64,
    }
}

impl Keysets {
    /// The era that is running.
    pub fn era(&self) -> EraNumber {
        EraNumber(self.eras.len() as u64 - 1)
    }

    /// Ends the running era in this epoch, unless `era` has begun already.
    pub fn begin(&mut self, era: EraNumber, epoch: Epoch) {
        while self.era() < era {
            self.eras.push(epoch);
        }
    }

    /// The epoch in which the running era began. Only reclaims, and questions about them, read older records.
    pub fn era_began(&self) -> Epoch {
        self.eras[self.eras.len() - 1]
    }

    /// The first and the last generation that can be reclaimed. A wallet may have blinded notes for the next.
    pub(crate) fn generations(&self) -> Option<(u64, u64)> {
        self.generations.map(|all| (all.oldest, self.eras[0].0 / all.epochs + 1))
    }

    /// The epochs in which a lookup's nullifier can have been made, if there are any.
    pub fn made_in(&self, lookup: &Lookup) -> Option<RangeInclusive<Epoch>> {
        let (first, last_issued) = match lookup.keyset {
            Keyset::Era(EraNumber(era)) => {
                let era = usize::try_from(era).ok()?;
                (*self.eras.get(era)?, self.eras.get(era + 1).copied())
            }
            Keyset::Generation(generation) => {
                let (oldest, newest) = self.generations()?;
                let epochs = self.generations?.epochs;
                let start = |generation: u64| Epoch(generation.saturating_mul(epochs));
                if !(oldest..=newest).contains(&generation) {
                    return None;
                }
                // Its withdrawal ran in that generation or the next. After those, anyone could pay for the same
                // point again in a smaller size, which must not count.
                let first = start(generation).min(self.eras[0]);
                (first, start(generation + 2).previous().min(Some(self.eras[0])))
            }
        };
        let last = last_issued.filter(|_| lookup.fact == Fact::Issued);
        Some(first..=last.unwrap_or(Epoch(u64::MAX)))
    }

    /// The start of the period that has this epoch, and its end if the next began before `now`.
    /// An epoch in which an era began belongs to that era's period.
    pub fn period(&self, epoch: Epoch, now: Epoch) -> (Epoch, Option<Epoch>) {
        let later = self.eras.partition_point(|began| *began <= epoch);
        let next_era = self.eras.get(later).copied().filter(|began| *began < now);
        match (later.checked_sub(1), self.generations) {
            (Some(era), _) => (self.eras[era], next_era),
            (None, Some(Generations { epochs, .. })) => {
                let start = Epoch(epoch.0 - epoch.0 % epochs);
                let end = Some(start.plus(epochs)).filter(|end| *end <= now.min(self.eras[0]));
                (start, end.or(next_era))
            }
            (None, None) => (Epoch(0), next_era),
        }
    }

    pub(crate) fn is_sound(&self) -> bool {
        !self.eras.is_empty()
            && self.eras.is_sorted()
            && self.generations.is_none_or(|generations| generations.epochs > 0)
    }
}

impl Default for Keysets {
    fn default() -> Self {
        Self { generations: None, eras: vec![Epoch(0)] }
    }
}
