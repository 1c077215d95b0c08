//! One settled epoch, in memory and as a file.
//!
//! The file is `checksum, version, certified summary, zstd(payouts, measurements, draw)`. The
//! checksum lets a scrub find damage cheaply. What makes a file believable, from this disk or a peer's, is
//! that its rows hash to the roots under the certificate.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{
    Certified, Digest, DrawProof, Epoch, EpochSummary, Measurement, Network, Payout, RelayId, Row,
    RowAnswer, Version, codec,
};

const VERSION: u8 = 5;
const CHECKSUM_BYTES: usize = 32;
/// Committees name the same probers over and over, which the fastest level already finds.
const ZSTD_LEVEL: i32 = 1;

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
pub(crate) trait Listed: Row + Clone + serde::Serialize + 'static {
    /// Its size, in hundreds of bytes.
    const WEIGHT: usize;

    fn of(settled: &Settled) -> &Table<Self>;
}

impl Listed for Payout {
    const WEIGHT: usize = 1;

    fn of(settled: &Settled) -> &Table<Self> {
        &settled.payouts
    }
}

impl Listed for Measurement {
    const WEIGHT: usize = 8;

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
        let digits = digits.trim();
        let [Ok(first), Ok(last)] =
            [format!("{digits:0<64}"), format!("{digits:f<64}")].map(|id| id.parse::<RelayId>())
        else {
            return &[];
        };
        let rest = &self.rows[self.rows.partition_point(|row| row.relay() < first)..];
        &rest[..rest.partition_point(|row| row.relay() <= last)]
    }

    pub(crate) fn prove(&self, relay: RelayId, summary: &Certified<EpochSummary>) -> RowAnswer<R> {
        RowAnswer::new(&self.rows, &self.tree, summary.clone(), relay)
    }

    fn is_covered_by(&self, summary: &EpochSummary) -> bool {
        self.tree.root() == R::table(summary)
    }
}

impl Settled {
    /// The longest file, and the most that it may unpack to: several times Driftway's.
    pub(crate) const MAX_BYTES: usize = 256 << 20;
    /// Enough of a file for [`Self::summary_of`].
    pub(crate) const HEAD_BYTES: usize = 1024;

    /// Which epoch it is.
    pub fn epoch(&self) -> Epoch {
        self.summary.unverified().epoch
    }

    /// The file that holds it.
    pub fn to_file(&self) -> Vec<u8> {
        let mut file = head(&self.summary);
        let version = self.summary.unverified().version;
        let mut pack = || {
            let mut rows = Vec::new();
            write_rows(&self.payouts.rows, version, &mut rows)?;
            write_rows(&self.probes.rows, version, &mut rows)?;
            self.draw.serialize(&mut rows)?;
            zstd::stream::copy_encode(&*rows, &mut file, ZSTD_LEVEL)
        };
        pack().expect("memory takes any write");
        with_checksum(file)
    }

    /// Whether it ends after the summary, as format 1 left a pruned epoch. One that was only cut short fails its checksum.
    pub(crate) fn is_pruned(file: &[u8]) -> bool {
        borsh::from_slice::<Head>(file).is_ok() && Self::is_whole(file)
    }

    /// The epoch in a file, if every row of it is what the network certified for that epoch.
    pub fn from_file(network: &Network, epoch: Epoch, file: &[u8]) -> Option<Self> {
        let (summary, packed) = split(network, epoch, file).filter(|_| Self::is_whole(file))?;
        let unpacker = zstd::Decoder::with_buffer(packed).ok()?;
        let mut rows = Vec::new();
        unpacker.take(Self::MAX_BYTES as u64).read_to_end(&mut rows).ok()?;
        let version = summary.unverified().version;
        let mut rest = &rows[..];
        let payouts = Table::new(read_rows(version, &mut rest).ok()?, version);
        let probes = Table::<Measurement>::new(read_rows(version, &mut rest).ok()?, version);
        let draw: Option<DrawProof> = borsh::from_slice(rest).ok()?;
        let drawn = match &draw {
            Some(DrawProof { roster, beacon }) => {
                roster.epoch == epoch && beacon.verify(network) == Ok(&roster.beacon())
            }
            None => probes.rows.iter().all(|row| row.committee.is_empty()),
        };
        let roots = summary.unverified();
        let covered = payouts.is_covered_by(roots) && probes.is_covered_by(roots);
        (covered && drawn).then(|| Self { summary, payouts, probes, draw: draw.map(Arc::new) })
    }

    /// The certified summary at the head of that epoch's file.
    pub(crate) fn summary_of(
        network: &Network,
        epoch: Epoch,
        head: &[u8],
    ) -> Option<Certified<EpochSummary>> {
        split(network, epoch, head).map(|(summary, _)| summary)
    }

    /// The root of the summary at the head of a file, certified or not.
    pub(crate) fn root_of(head: &[u8]) -> Option<Digest> {
        let (_, _, summary) = Head::deserialize(&mut &*head).ok()?;
        Some(summary.unverified().root())
    }

    pub(crate) fn is_whole(file: &[u8]) -> bool {
        let parts = file.split_first_chunk::<CHECKSUM_BYTES>();
        parts.is_some_and(|(checksum, content)| blake3::hash(content) == *checksum)
    }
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

type Head = ([u8; CHECKSUM_BYTES], u8, Certified<EpochSummary>);

fn head(summary: &Certified<EpochSummary>) -> Vec<u8> {
    codec::encode::<Head>(&([0; CHECKSUM_BYTES], VERSION, summary.clone()))
}

fn with_checksum(mut file: Vec<u8>) -> Vec<u8> {
    let (checksum, content) = file.split_at_mut(CHECKSUM_BYTES);
    checksum.copy_from_slice(blake3::hash(content).as_bytes());
    file
}

fn split<'a>(
    network: &Network,
    epoch: Epoch,
    file: &'a [u8],
) -> Option<(Certified<EpochSummary>, &'a [u8])> {
    let mut rest = file.get(CHECKSUM_BYTES..)?.strip_prefix(&[VERSION])?;
    let summary = Certified::<EpochSummary>::deserialize(&mut rest).ok()?;
    (summary.verify(network).ok()?.epoch == epoch).then_some((summary, rest))
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Supply, Timestamp};

    use super::*;

    #[test]
    fn a_search_finds_exactly_the_relays_whose_id_starts_so() {
        let row: Payout = BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let table = Table::new(
            (0..=255).map(|byte| Payout { relay: RelayId([byte; 32]), ..row }).collect(),
            Version::FIRST,
        );
        let found = ["", "a", " AB ", "aba", "abb", "xyz", &"0".repeat(65)]
            .map(|prefix| table.search(prefix).len());
        assert_eq!(found, [256, 16, 1, 1, 0, 0, 0]);
    }

    #[test]
    fn a_file_is_believed_only_for_its_own_epoch_with_the_certified_rows() {
        let authority = Authority::default();
        let row: Payout = BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let summary = authority.certify(EpochSummary {
            epoch: Epoch(4),
            start_ms: Timestamp(0),
            end_ms: Timestamp(1),
            previous: Digest::ZERO,
            payouts: Tree::new(&[row]).root(),
            probes: Tree::new::<Measurement>(&[]).root(),
            supply: Supply::default(),
            version: Version::FIRST,
        });
        let file = |rows| {
            let payouts = Table::new(rows, Version::FIRST);
            let probes = Table::new(Vec::new(), Version::FIRST);
            Settled { summary: summary.clone(), payouts, probes, draw: None }.to_file()
        };
        let read = |epoch, file: &[u8]| Settled::from_file(authority.network(), Epoch(epoch), file);

        let honest = file(vec![row]);
        assert_eq!(read(4, &honest).unwrap().payouts.rows(), [row]);
        assert!(read(5, &honest).is_none());
        assert!(read(4, &file(vec![row, row])).is_none());
        for place in 0..honest.len() {
            let mut garbled = honest.clone();
            garbled[place] ^= 1;
            assert!(!Settled::is_whole(&garbled) && read(4, &honest[..place]).is_none());
            assert!(!Settled::is_pruned(&honest[..place]));
        }
    }
}
