//! An epoch's tables travel, and are stored, in pieces that each prove themselves.
//!
//! A piece is a subtree of the table's Merkle tree, so tables that were certified whole have pieces too.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

use crate::merkle::{Path, Tree};
use crate::{EpochSummary, LotteryTicket, Measurement, ProberId, ProberReport, Row};

/// The rows in each piece but the last: 220 kB of payouts, or 970 kB of measurements.
pub const PIECE_ROWS: usize = 1 << PIECE_HEIGHT;
const PIECE_HEIGHT: usize = 11;

/// Consecutive rows of a table, and the path from them to its root. An empty table has one empty piece.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece<R> {
    path: Path,
    /// Believe them only after [`Self::verify`].
    pub rows: Vec<R>,
}

impl<R: Row> Piece<R> {
    /// A piece of a whole table, of which `tree` is the tree, if it has so many.
    pub fn of(rows: &[R], tree: &Tree, number: u32) -> Option<Self> {
        let path = tree.subtree_path(PIECE_HEIGHT, number as usize)?;
        let rest = &rows[path.index() as usize..];
        Some(Self { rows: rest[..rest.len().min(PIECE_ROWS)].to_vec(), path })
    }

    /// The tree over its rows, if it is that piece of that epoch's table.
    pub fn verify(&self, summary: &EpochSummary, number: u32) -> Option<Tree> {
        let tree = R::tree(&self.rows, summary.version);
        let is_covered = self.path.proves_subtree(PIECE_HEIGHT, &tree, R::table(summary));
        (is_covered && self.number() == number).then_some(tree)
    }

    /// Which piece it is, from 0.
    pub fn number(&self) -> u32 {
        u32::try_from(self.path.index() / PIECE_ROWS as u64).unwrap_or(u32::MAX)
    }

    /// How many pieces its table has.
    pub fn count(&self) -> u32 {
        u32::try_from(self.path.leaves().div_ceil(PIECE_ROWS as u64).max(1)).unwrap_or(u32::MAX)
    }

    /// One of its rows, and the path to the table's root. `tree` is what [`Self::verify`] returned.
    pub fn prove(&self, tree: &Tree, place: usize) -> Option<(R, Path)> {
        Some((self.rows.get(place)?.clone(), tree.path(place)?.followed_by(&self.path)))
    }
}

impl<R: Row> BorshSerialize for Piece<R> {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        self.path.serialize(to)?;
        R::pack(&self.rows, to)
    }
}

impl<R: Row> BorshDeserializeBounded for Piece<R> {
    fn deserialize_bounded_alloc<From: Read>(
        from: &mut From,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        Ok(Self {
            path: Path::deserialize_bounded_alloc(from, budget)?,
            rows: R::unpack(from, budget)?,
        })
    }
}

unbounded_when_stored!(Piece<R> where R: Row);

/// A measurement that names probers by their places in a list. Their keys would be two thirds of it.
#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Numbered {
    committee: Vec<u32>,
    /// Each is a [`ProberReport`], with a number for its prober.
    reports: Vec<(u32, crate::Rate, crate::ProbeStatus, Option<crate::Rate>)>,
    tickets: Vec<(u32, LotteryTicket)>,
    /// With those three empty.
    rest: Measurement,
}

/// Far more than a piece of any committee's measurements has. Each number of 4 bytes becomes a key of 32.
const MAX_NAMES: usize = 512 * PIECE_ROWS;

fn names(row: &Measurement) -> impl Iterator<Item = ProberId> {
    let reporters = row.reports.iter().map(|report| report.prober);
    row.committee.iter().copied().chain(reporters).chain(row.tickets.iter().map(|(id, _)| *id))
}

pub(super) fn pack_measurements(rows: &[Measurement], to: &mut impl Write) -> io::Result<()> {
    let probers = Vec::from_iter(BTreeSet::from_iter(rows.iter().flat_map(names)));
    let number = |prober| probers.partition_point(|&other| other < prober) as u32;
    let numbered = |row: &Measurement| {
        let mut rest = row.clone();
        let report = |ProberReport { prober, bps, status, pull_bps }| {
            (number(prober), bps, status, pull_bps)
        };
        Numbered {
            committee: rest.committee.drain(..).map(number).collect(),
            reports: rest.reports.drain(..).map(report).collect(),
            tickets: rest.tickets.drain(..).map(|(id, ticket)| (number(id), ticket)).collect(),
            rest,
        }
    };
    (&probers, Vec::from_iter(rows.iter().map(numbered))).serialize(to)
}

pub(super) fn unpack_measurements(
    from: &mut impl Read,
    budget: &mut Budget,
) -> io::Result<Vec<Measurement>> {
    let (probers, rows) =
        <(Vec<ProberId>, Vec<Numbered>)>::deserialize_bounded_alloc(from, budget)?;
    budget.charge_array::<Measurement>(rows.len())?;
    for row in &rows {
        budget.charge_array::<ProberId>(row.committee.len())?;
        budget.charge_array::<ProberReport>(row.reports.len())?;
        budget.charge_array::<(ProberId, LotteryTicket)>(row.tickets.len())?;
    }
    let mut names_left = 0..MAX_NAMES;
    let mut used = vec![false; probers.len()];
    let mut name = |number: u32| {
        names_left.next()?;
        *used.get_mut(number as usize)? = true;
        Some(probers[number as usize])
    };
    let named = |Numbered { committee, reports, tickets, mut rest }| {
        if names(&rest).next().is_some() {
            return None;
        }
        rest.committee.reserve_exact(committee.len());
        rest.reports.reserve_exact(reports.len());
        rest.tickets.reserve_exact(tickets.len());
        for number in committee {
            rest.committee.push(name(number)?);
        }
        for (number, bps, status, pull_bps) in reports {
            rest.reports.push(ProberReport { prober: name(number)?, bps, status, pull_bps });
        }
        for (number, ticket) in tickets {
            rest.tickets.push((name(number)?, ticket));
        }
        Some(rest)
    };
    let rows: Option<_> = rows.into_iter().map(named).collect();
    // Each value has one encoding.
    let is_tidy = probers.is_sorted_by(|a, b| a < b) && !used.contains(&false);
    rows.filter(|_| is_tidy).ok_or_else(|| io::Error::other("the probers are misnumbered"))
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;

    use super::*;
    use crate::testing::{measurements, payout};
    use crate::{ByteCount, Digest, Payout, RelayId, Version, codec};

    fn summary<R: Row>(rows: &[R], version: Version) -> (Tree, EpochSummary) {
        let tree = R::tree(rows, version);
        let blank = EpochSummary::deserialize(&mut &[0; 256][..]).unwrap();
        let summary = EpochSummary { payouts: tree.root(), probes: tree.root(), version, ..blank };
        (tree, summary)
    }

    #[test]
    fn pieces_make_up_exactly_their_table_in_either_format() {
        let sizes = [0, 1, PIECE_ROWS, PIECE_ROWS + 1, 2 * PIECE_ROWS + 5];
        for (size, version) in sizes.into_iter().zip([Version::FORMAT_1, Version::SECOND].repeat(3))
        {
            let row =
                |number: usize| payout(RelayId(Digest::of("", &number).0), None, ByteCount(7));
            let rows: Vec<Payout> = (0..size).map(row).collect();
            let (tree, summary) = summary(&rows, version);
            let pieces = Vec::from_iter((0..).map_while(|number| Piece::of(&rows, &tree, number)));
            assert_eq!(Vec::from_iter(pieces.iter().flat_map(|piece| piece.rows.clone())), rows);
            for (number, piece) in (0..).zip(&pieces) {
                assert_eq!(piece.count() as usize, pieces.len());
                let subtree = piece.verify(&summary, number).unwrap();
                if let Some(last) = piece.rows.len().checked_sub(1) {
                    let whole = tree.path(number as usize * PIECE_ROWS + last);
                    assert_eq!(piece.prove(&subtree, last).map(|(_, path)| path), whole);
                }
                assert!(piece.verify(&summary, number + 1).is_none());
                let mut longer = piece.clone();
                longer.rows.push(row(size));
                assert!(longer.verify(&summary, number).is_none());
                let mut shorter = piece.clone();
                assert!(shorter.rows.pop().is_none() || shorter.verify(&summary, number).is_none());
            }
        }
    }

    #[test]
    fn a_piece_of_measurements_reads_back_from_under_51_percent_of_the_bytes_of_its_rows() {
        let rows = measurements(PIECE_ROWS, 2_000);
        let (tree, summary) = summary(&rows, Version::SECOND);
        let piece = Piece::of(&rows, &tree, 0).unwrap();
        let bytes = codec::encode(&piece);
        assert!(100 * bytes.len() < 51 * codec::encode(&rows).len(), "{}", bytes.len());
        let read: Piece<Measurement> = codec::decode(&bytes, bytes.len()).unwrap();
        assert!(read == piece && read.verify(&summary, 0).is_some());
    }
}
