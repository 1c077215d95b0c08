//! Proofs that a relay has a row in one of an epoch's tables, or that it has none.

use super::Leaf;
use crate::merkle::{Path, Tree};
use crate::{BadCertificate, Certified, EpochSummary, EraNumber, Network, RelayId, Row};

message! {
    /// One row and the certificate that covers it.
    pub struct RowProof<R> {
        row: R,
        path: Path,
        summary: Certified<EpochSummary>,
    }

    /// The rows on either side of the place where a relay's would be. Tables are sorted by relay.
    pub struct Absence<R> {
        below: Option<(R, Path)>,
        above: Option<(R, Path)>,
        summary: Certified<EpochSummary>,
    }

    /// What a table has on one relay.
    pub enum RowAnswer<R> {
        /// Its row.
        Row(RowProof<R>),
        /// That it has none.
        Absent(Absence<R>),
    }
}

impl<R: Row> RowProof<R> {
    /// Puts a proof together.
    pub fn new(row: R, path: Path, summary: Certified<EpochSummary>) -> Self {
        Self { row, path, summary }
    }

    /// The row and its epoch, if a quorum certified them.
    pub fn verify(&self, network: &Network) -> Result<(&R, &EpochSummary), BadCertificate> {
        if !covers(self.summary.unverified(), &self.row, &self.path) {
            return Err(BadCertificate::NotCovered);
        }
        Ok((&self.row, self.summary.verify(network)?))
    }

    /// As [`Certified::newest_era`].
    pub fn newest_era(&self) -> EraNumber {
        self.summary.newest_era()
    }
}

impl<R: Row> Absence<R> {
    fn excludes(&self, relay: RelayId) -> bool {
        let summary = self.summary.unverified();
        let below = self.below.as_ref();
        let above = self.above.as_ref();
        let are_either_side = below
            .is_none_or(|(row, path)| row.relay() < relay && covers(summary, row, path))
            && above.is_none_or(|(row, path)| row.relay() > relay && covers(summary, row, path));
        are_either_side
            && match (below, above) {
                (Some((_, below)), Some((_, above))) => below.index() + 1 == above.index(),
                (Some((_, last)), None) => last.index() + 1 == last.leaves(),
                (None, Some((_, first))) => first.index() == 0,
                (None, None) => R::table(summary) == R::tree(&[], summary.version).root(),
            }
    }
}

impl<R: Row> RowAnswer<R> {
    /// Looks a relay up in a whole table, of which `tree` is the tree.
    pub fn new(rows: &[R], tree: &Tree, summary: Certified<EpochSummary>, relay: RelayId) -> Self {
        let proved = |place: usize| Some((rows.get(place)?.clone(), tree.path(place)?));
        Self::at(rows.partition_point(|row| row.relay() < relay), proved, summary, relay)
    }

    /// The same, given the relay's [place](Self::place), and the row and its path for any place.
    pub fn at(
        place: usize,
        proved: impl Fn(usize) -> Option<(R, Path)>,
        summary: Certified<EpochSummary>,
        relay: RelayId,
    ) -> Self {
        match proved(place) {
            Some((row, path)) if row.relay() == relay => Self::Row(RowProof { row, path, summary }),
            above => Self::Absent(Absence {
                below: place.checked_sub(1).and_then(proved),
                above,
                summary,
            }),
        }
    }

    /// The relay's row or that it has none, and the epoch, if a quorum certified that.
    pub fn verify(
        &self,
        network: &Network,
        relay: RelayId,
    ) -> Result<(Option<&R>, &EpochSummary), BadCertificate> {
        match self {
            Self::Row(proof) if proof.row.relay() == relay => {
                proof.verify(network).map(|(row, summary)| (Some(row), summary))
            }
            Self::Absent(absence) if absence.excludes(relay) => {
                Ok((None, absence.summary.verify(network)?))
            }
            _ => Err(BadCertificate::NotCovered),
        }
    }

    /// As [`Certified::newest_era`].
    pub fn newest_era(&self) -> EraNumber {
        match self {
            Self::Row(proof) => proof.newest_era(),
            Self::Absent(absence) => absence.summary.newest_era(),
        }
    }

    /// How many rows come before the relay's, or before where it would be.
    pub fn place(&self) -> usize {
        match self {
            Self::Row(proof) => proof.path.index() as usize,
            Self::Absent(Absence { below, .. }) => {
                below.as_ref().map_or(0, |(_, path)| path.index() as usize + 1)
            }
        }
    }

    /// The proof of the row, if there is one.
    pub fn into_row(self) -> Option<RowProof<R>> {
        match self {
            Self::Row(proof) => Some(proof),
            Self::Absent(_) => None,
        }
    }
}

fn covers<R: Row>(summary: &EpochSummary, row: &R, path: &Path) -> bool {
    path.proves(&Leaf(row, summary.version), R::table(summary))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Authority, payout};
    use crate::{ByteCount, Digest, Epoch, Payout, Supply, Timestamp, Version};

    /// A table of relays 1, 3, 5 and so on.
    fn table(
        authority: &Authority,
        size: u8,
        version: Version,
    ) -> (Vec<Payout>, Tree, Certified<EpochSummary>) {
        let row = |place| payout(RelayId([2 * place + 1; 32]), None, ByteCount(7));
        let rows = Vec::from_iter((0..size).map(row));
        let tree = Payout::tree(&rows, version);
        let summary = authority.certify(EpochSummary {
            epoch: Epoch(0),
            start_ms: Timestamp(0),
            end_ms: Timestamp(1),
            previous: Digest::ZERO,
            payouts: tree.root(),
            probes: Digest::ZERO,
            supply: Supply::default(),
            version,
        });
        (rows, tree, summary)
    }

    #[test]
    fn every_relay_gets_a_proof_that_answers_for_it_alone() {
        let authority = Authority::default();
        for (size, version) in
            (0..7).flat_map(|size| [(size, Version::FORMAT_1), (size, Version::SECOND)])
        {
            let (rows, tree, summary) = table(&authority, size, version);
            let relays = || (0..=2 * size).map(|byte| RelayId([byte; 32]));
            for relay in relays() {
                let answer = RowAnswer::new(&rows, &tree, summary.clone(), relay);
                let found = answer.verify(authority.network(), relay).unwrap().0;
                assert_eq!(found, rows.iter().find(|row| row.relay == relay));
                let fits = |other: &RelayId| answer.verify(authority.network(), *other).is_ok();
                assert_eq!(Vec::from_iter(relays().filter(fits)), [relay]);
            }
        }
    }

    #[test]
    fn no_choice_of_neighbours_hides_a_row() {
        let authority = Authority::default();
        let (rows, tree, summary) = table(&authority, 5, Version::SECOND);
        let mut choices = vec![None];
        for (place, &row) in rows.iter().enumerate() {
            let renamed = [0, 255].map(|byte| Payout { relay: RelayId([byte; 32]), ..row });
            choices.extend(
                renamed.into_iter().chain([row]).map(|row| Some(row).zip(tree.path(place))),
            );
        }
        for below in &choices {
            for above in &choices {
                let absence = Absence {
                    below: below.clone(),
                    above: above.clone(),
                    summary: summary.clone(),
                };
                assert!(!rows.iter().any(|row| absence.excludes(row.relay)), "{absence:?}");
            }
        }
    }
}
