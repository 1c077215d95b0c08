//! One settled epoch in memory.

use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::Settlement;
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{
    Certified, Digest, DrawProof, Epoch, EpochSummary, Measurement, Payout, Piece, RelayId, Row,
    RowAnswer, Version,
};

/// A settled epoch with all its rows.
#[derive(Debug)]
pub struct Settled {
    /// What the validators certified.
    pub summary: Certified<EpochSummary>,
    /// What each relay was paid.
    pub payouts: Table<Payout>,
    /// How each relay was measured.
    pub probes: Table<Measurement>,
    /// Who was to measure whom, unless the epoch ended before its beacon came.
    pub draw: Option<Arc<DrawProof>>,
}

/// Rows in order of relay, and the tree that proves them.
#[derive(Debug)]
pub struct Table<R> {
    rows: Vec<R>,
    tree: Tree,
}

/// A row of one of an epoch's tables.
pub(crate) trait Listed: Row + Clone + serde::Serialize + Send + Sync + 'static {
    /// Its size in a piece, in hundreds of bytes.
    const WEIGHT: usize;
    /// Which of a file's tables it is in.
    const PLACE: usize;

    fn of(settled: &Settled) -> &Table<Self>;
}

impl Listed for Payout {
    const WEIGHT: usize = 1;
    const PLACE: usize = 0;

    fn of(settled: &Settled) -> &Table<Self> {
        &settled.payouts
    }
}

impl Listed for Measurement {
    const WEIGHT: usize = 5;
    const PLACE: usize = 1;

    fn of(settled: &Settled) -> &Table<Self> {
        &settled.probes
    }
}

impl<R: Row + Clone> Table<R> {
    /// A table of these rows, which must be in order, in an epoch that `version` settled.
    pub fn new(rows: Vec<R>, version: Version) -> Self {
        Self { tree: R::tree(&rows, version), rows }
    }

    pub(crate) fn with_tree(rows: Vec<R>, tree: Tree) -> Self {
        Self { rows, tree }
    }

    /// All of them.
    pub fn rows(&self) -> &[R] {
        &self.rows
    }

    /// Those whose relay's id starts with these hexadecimal digits.
    pub fn search(&self, digits: &str) -> &[R] {
        let Some((first, last)) = ids_starting(digits).map(RangeInclusive::into_inner) else {
            return &[];
        };
        let rest = &self.rows[self.rows.partition_point(|row| row.relay() < first)..];
        &rest[..rest.partition_point(|row| row.relay() <= last)]
    }

    pub(crate) fn prove(&self, relay: RelayId, summary: &Certified<EpochSummary>) -> RowAnswer<R> {
        RowAnswer::new(&self.rows, &self.tree, summary.clone(), relay)
    }

    pub(crate) fn piece(&self, number: u32) -> Option<Piece<R>> {
        Piece::of(&self.rows, &self.tree, number)
    }

    pub(crate) fn root(&self) -> Digest {
        self.tree.root()
    }

    pub(crate) fn is_covered_by(&self, summary: &EpochSummary) -> bool {
        self.root() == R::table(summary)
    }
}

impl Settled {
    pub(crate) fn of(
        summary: Certified<EpochSummary>,
        settlement: Settlement,
        draw: Option<Arc<DrawProof>>,
    ) -> Self {
        let payouts = Table::with_tree(settlement.payouts, settlement.payout_tree);
        let probes = Table::with_tree(settlement.measurements, settlement.measurement_tree);
        Self { summary, payouts, probes, draw }
    }

    /// Which epoch it is.
    pub fn epoch(&self) -> Epoch {
        self.summary.unverified().epoch
    }
}

/// The ids that start with these hexadecimal digits.
pub(crate) fn ids_starting(digits: &str) -> Option<RangeInclusive<RelayId>> {
    let digits = digits.trim();
    Some(format!("{digits:0<64}").parse().ok()?..=format!("{digits:f<64}").parse().ok()?)
}

/// Writes a table in the encoding of the version that settled it.
pub(crate) fn write_rows<R: Row>(
    rows: &[R],
    version: Version,
    to: &mut impl Write,
) -> io::Result<()> {
    if version == Version::FORMAT_1 {
        return Vec::from_iter(rows.iter().cloned().map(R::V1::from)).serialize(to);
    }
    rows.serialize(to)
}

/// Reads what [`write_rows`] wrote.
pub(crate) fn read_rows<R: Row + BorshDeserialize>(
    version: Version,
    from: &mut impl Read,
) -> io::Result<Vec<R>> {
    if version == Version::FORMAT_1 {
        return Ok(Vec::<R::V1>::deserialize_reader(from)?.into_iter().map(Into::into).collect());
    }
    Vec::deserialize_reader(from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_exactly_the_relays_whose_id_starts_so() {
        let row: Payout = BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let table = Table::new(
            (0..=255).map(|byte| Payout { relay: RelayId([byte; 32]), ..row }).collect(),
            Version::SECOND,
        );
        let found = ["", "a", " AB ", "aba", "abb", "xyz", &"0".repeat(65)]
            .map(|prefix| table.search(prefix).len());
        assert_eq!(found, [256, 16, 1, 1, 0, 0, 0]);
    }
}
