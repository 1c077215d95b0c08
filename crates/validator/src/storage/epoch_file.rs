//! A settled epoch as a file, of which any one piece can be read alone.
//!
//! ```text
//! file  = checksum, version, certified summary, contents, payouts' pieces, measurements' pieces, draw
//! frame = length: u32, zstd(part)                for each part from the contents on
//! ```
//!
//! The checksum lets a scrub find damage cheaply. What makes a piece believable, from this disk or a peer's, is
//! its path to a root under the certificate. So a file needs no limit on its size: a liar is caught at its first
//! false piece. Format 1 wrote one zstd stream of all the rows, and such a file is read whole.

use std::io::Read;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{
    BadCertificate, Certified, Digest, DrawProof, Epoch, EpochSummary, Measurement, Network,
    PIECE_ROWS, Payout, Piece, RelayId, Row, RowAnswer, codec,
};

use crate::storage::epoch::{Listed, Settled, Table, read_rows};
use crate::storage::epoch_files::is_signed;

const VERSION: u8 = 6;
const FORMAT_1: u8 = 5;
const CHECKSUM_BYTES: usize = 32;
const ZSTD_LEVEL: i32 = 1;
/// The longest frame, and the most that it may unpack to. That is all of format 1's rows, or a draw of 3 million relays.
const MAX_FRAME_BYTES: usize = 256 << 20;
/// Enough of a file for its summary.
pub const HEAD_BYTES: usize = 1024;

type Head = ([u8; CHECKSUM_BYTES], u8, Certified<EpochSummary>);
/// For each table, and each of its pieces: the first relay, and the length of the frame.
type Contents = [Vec<(RelayId, u32)>; 2];

impl Settled {
    /// The file that holds it.
    pub fn to_file(&self) -> Vec<u8> {
        let mut contents = Contents::default();
        let mut frames = Vec::new();
        write_table::<Payout>(self, &mut contents, &mut frames);
        write_table::<Measurement>(self, &mut contents, &mut frames);
        let head = codec::encode::<Head>(&([0; CHECKSUM_BYTES], VERSION, self.summary.clone()));
        let mut file = [head, frame(&contents), frames, frame(&self.draw)].concat();
        let (checksum, content) = file.split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(blake3::hash(content).as_bytes());
        file
    }

    /// The epoch in a file, if every row of it is what the network certified for that epoch.
    pub fn from_file(network: &Network, epoch: Epoch, file: &[u8]) -> Option<Self> {
        Unpacker::start(network, epoch, file)?.finish(network)
    }
}

fn write_table<R: Listed>(settled: &Settled, contents: &mut Contents, frames: &mut Vec<u8>) {
    for piece in (0..).map_while(|number| R::of(settled).piece(number)) {
        let frame = frame(&piece);
        contents[R::PLACE].push(entry(&piece, &frame));
        frames.extend(frame);
    }
}

fn entry<R: Row>(piece: &Piece<R>, frame: &[u8]) -> (RelayId, u32) {
    (piece.rows.first().map_or(RelayId([0; 32]), R::relay), frame.len() as u32)
}

fn frame(part: &impl BorshSerialize) -> Vec<u8> {
    let packed = zstd::bulk::compress(&codec::encode(part), ZSTD_LEVEL);
    codec::encode(&packed.expect("memory takes any write"))
}

/// The length of the frame that begins these bytes.
fn frame_bytes(bytes: &[u8]) -> Option<usize> {
    Some(size_of::<u32>() + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

fn read_frame<T: borsh::BorshDeserializeBounded>(frame: &[u8]) -> Option<T> {
    codec::decode(&unpack(frame.get(size_of::<u32>()..)?)?, MAX_FRAME_BYTES).ok()
}

fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    let unpacker = zstd::Decoder::with_buffer(packed).ok()?;
    unpacker.take(MAX_FRAME_BYTES as u64).read_to_end(&mut bytes).ok()?;
    Some(bytes)
}

/// Whether a file ends after the summary, as format 1 left a pruned epoch. One that was only cut short fails its checksum.
pub fn is_pruned(file: &[u8]) -> bool {
    borsh::from_slice::<Head>(file).is_ok() && is_whole([file.to_vec()])
}

/// Whether a file, given in parts, passes its checksum.
pub fn is_whole(parts: impl IntoIterator<Item = Vec<u8>>) -> bool {
    let mut parts = parts.into_iter();
    let first = parts.next().unwrap_or_default();
    let Some((checksum, content)) = first.split_first_chunk::<CHECKSUM_BYTES>() else {
        return false;
    };
    let mut hasher = blake3::Hasher::new();
    hasher.update(content);
    parts.for_each(|part| _ = hasher.update(&part));
    hasher.finalize() == *checksum
}

/// The certified summary at the head of that epoch's file.
pub fn summary_of(network: &Network, epoch: Epoch, head: &[u8]) -> Option<Certified<EpochSummary>> {
    read_head(network, epoch, &mut &*head).map(|(_, _, summary)| summary)
}

/// The root of the summary at the head of a file, certified or not.
pub fn root_of(head: &[u8]) -> Option<Digest> {
    let (_, _, summary) = Head::deserialize(&mut &*head).ok()?;
    Some(summary.unverified().root())
}

fn read_head(network: &Network, epoch: Epoch, from: &mut &[u8]) -> Option<Head> {
    let head @ (_, VERSION | FORMAT_1, _) = Head::deserialize(from).ok()? else { return None };
    (head.2.unverified().epoch == epoch && is_signed(network, &head.2)).then_some(head)
}

/// Reads a whole file as its bytes come, and checks each piece at once.
pub struct Unpacker {
    head: Head,
    hasher: blake3::Hasher,
    unread: Vec<u8>,
    listed: Option<Contents>,
    seen: Contents,
    payouts: Pieces<Payout>,
    probes: Pieces<Measurement>,
    draw: Option<Option<DrawProof>>,
}

/// The pieces of one table that have come.
struct Pieces<R> {
    rows: Vec<R>,
    trees: Vec<Tree>,
    is_whole: bool,
}

impl Unpacker {
    /// Takes the first bytes, which must hold the summary.
    pub fn start(network: &Network, epoch: Epoch, first: &[u8]) -> Option<Self> {
        let mut rest = first;
        let head = read_head(network, epoch, &mut rest)?;
        let mut hasher = blake3::Hasher::new();
        hasher.update(&first[CHECKSUM_BYTES..first.len() - rest.len()]);
        let unpacker = Self {
            head,
            hasher,
            unread: Vec::new(),
            listed: None,
            seen: Contents::default(),
            payouts: Pieces::new(),
            probes: Pieces::new(),
            draw: None,
        };
        unpacker.push(rest)
    }

    /// Takes the next bytes, unless they show that the file is unsound.
    pub fn push(mut self, bytes: &[u8]) -> Option<Self> {
        self.hasher.update(bytes);
        self.unread.extend(bytes);
        let unread = std::mem::take(&mut self.unread);
        let mut read = 0;
        while self.head.1 == VERSION
            && let Some(frame) = frame_bytes(&unread[read..]).and_then(|n| unread[read..].get(..n))
        {
            self.take(frame)?;
            read += frame.len();
        }
        self.unread = if read == 0 { unread } else { unread[read..].to_vec() };
        let is_over = self.draw.is_some() && !self.unread.is_empty();
        (self.unread.len() <= MAX_FRAME_BYTES && !is_over).then_some(self)
    }

    /// The epoch, if the file was all there.
    pub fn finish(self, network: &Network) -> Option<Settled> {
        let (checksum, version, summary) = self.head;
        let roots = summary.unverified();
        (self.hasher.finalize() == checksum).then_some(())?;
        let (payouts, probes, draw) = if version == FORMAT_1 {
            let rows = unpack(&self.unread)?;
            let mut rest = &rows[..];
            let payouts = Table::new(read_rows(roots.version, &mut rest).ok()?, roots.version);
            let probes = Table::new(read_rows(roots.version, &mut rest).ok()?, roots.version);
            (payouts, probes, borsh::from_slice(rest).ok()?)
        } else {
            (self.listed == Some(self.seen)).then_some(())?;
            (self.payouts.into_table(), self.probes.into_table(), self.draw?)
        };
        let is_drawn = match &draw {
            Some(DrawProof { roster, beacon }) => {
                roster.epoch == roots.epoch && beacon.verify(network) == Ok(&roster.beacon())
            }
            None => probes.rows().iter().all(|row: &Measurement| row.committee.is_empty()),
        };
        (is_drawn && payouts.is_covered_by(roots) && probes.is_covered_by(roots)).then(|| Settled {
            summary,
            payouts,
            probes,
            draw: draw.map(Arc::new),
        })
    }

    fn take(&mut self, frame: &[u8]) -> Option<()> {
        let summary = self.head.2.unverified();
        if self.listed.is_none() {
            self.listed = Some(read_frame(frame)?);
        } else if !self.payouts.is_whole {
            self.payouts.take(summary, frame, &mut self.seen)?;
        } else if !self.probes.is_whole {
            self.probes.take(summary, frame, &mut self.seen)?;
        } else if self.draw.replace(read_frame(frame)?).is_some() {
            return None;
        }
        Some(())
    }
}

impl<R: Listed> Pieces<R> {
    fn new() -> Self {
        Self { rows: Vec::new(), trees: Vec::new(), is_whole: false }
    }

    fn take(&mut self, summary: &EpochSummary, frame: &[u8], seen: &mut Contents) -> Option<()> {
        let piece: Piece<R> = read_frame(frame)?;
        self.trees.push(piece.verify(summary, self.trees.len() as u32)?);
        self.is_whole = self.trees.len() as u32 == piece.count();
        seen[R::PLACE].push(entry(&piece, frame));
        self.rows.extend(piece.rows);
        Some(())
    }

    fn into_table(self) -> Table<R> {
        Table::with_tree(self.rows, Tree::joining(self.trees))
    }
}

/// A file from which single pieces are read. Each method returns `None` if what it needs is damaged.
pub struct EpochFile<'a> {
    network: &'a Network,
    /// Gives up to so many bytes from an offset on.
    read: Box<dyn Fn(u64, usize) -> Option<Vec<u8>> + 'a>,
    pub summary: Certified<EpochSummary>,
    contents: Contents,
    /// Where the first piece is.
    start: u64,
}

impl<'a> EpochFile<'a> {
    /// Reads the head and the contents of a file with this root. One of format 1 has no contents, and gives `Some(None)`.
    pub fn open(
        network: &'a Network,
        epoch: Epoch,
        root: Digest,
        read: impl Fn(u64, usize) -> Option<Vec<u8>> + 'a,
    ) -> Option<Option<Self>> {
        let first = read(0, HEAD_BYTES)?;
        let mut rest = &first[..];
        let (_, VERSION, summary) = read_head(network, epoch, &mut rest)? else {
            return Some(None);
        };
        let offset = (first.len() - rest.len()) as u64;
        let length = frame_bytes(rest).filter(|_| summary.unverified().root() == root)?;
        let contents = read_frame(&read(offset, length.min(MAX_FRAME_BYTES))?)?;
        let start = offset + length as u64;
        Some(Some(Self { network, read: Box::new(read), summary, contents, start }))
    }

    /// How many pieces a table has.
    pub fn count<R: Listed>(&self) -> usize {
        self.contents[R::PLACE].len()
    }

    /// A piece, and the tree over its rows.
    pub fn piece<R: Listed>(&self, number: usize) -> Option<(Piece<R>, Tree)> {
        let (before, [(_, length), ..]) = self.contents[R::PLACE].split_at_checked(number)? else {
            return None;
        };
        let earlier = self.contents[..R::PLACE].iter().flatten().chain(before);
        let offset = self.start + earlier.map(|&(_, length)| u64::from(length)).sum::<u64>();
        let frame = (self.read)(offset, MAX_FRAME_BYTES.min(*length as usize))?;
        let piece: Piece<R> = read_frame(&frame)?;
        let tree = piece.verify(self.summary.unverified(), number as u32)?;
        Some((piece, tree))
    }

    /// A relay's row, or the proof that it has none. That takes one piece, or two.
    pub fn row<R: Listed>(&self, relay: RelayId) -> Option<RowAnswer<R>> {
        let after = self.contents[R::PLACE].partition_point(|&(first, _)| first <= relay);
        let number = after.saturating_sub(1);
        let (piece, tree) = self.piece::<R>(number)?;
        let place = number * PIECE_ROWS + piece.rows.partition_point(|row| row.relay() < relay);
        let proved = |place: usize| match place / PIECE_ROWS {
            same if same == number => piece.prove(&tree, place % PIECE_ROWS),
            other => self
                .piece::<R>(other)
                .and_then(|(piece, tree)| piece.prove(&tree, place % PIECE_ROWS)),
        };
        let answer = RowAnswer::at(place, proved, self.summary.clone(), relay);
        // A new era may have begun since the summary was chosen, which says nothing against the file.
        let verdict = answer.verify(self.network, relay).map(drop);
        matches!(verdict, Ok(()) | Err(BadCertificate::Retired)).then_some(answer)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tollgate_protocol::testing::{self, Authority};
    use tollgate_protocol::{AddressTag, Boundary, ByteCount, Rate, Roster, RosterRelay, Version};

    use super::*;

    const EPOCH: Epoch = Epoch(4);

    fn settled(authority: &Authority, relays: usize) -> Settled {
        let probes = testing::measurements(relays, 2_000);
        let payout = |row: &Measurement| {
            testing::payout(row.relay, row.capacity_bps, ByteCount(row.sustained_bps.0 * 20))
        };
        let payouts = Table::new(probes.iter().map(payout).collect(), Version::SECOND);
        let listed = |row: &Measurement| RosterRelay::new(row.relay, Rate(1), AddressTag([0; 16]));
        let roster =
            Roster { epoch: EPOCH, relays: probes.iter().map(listed).collect(), probers: vec![] };
        let probes = Table::new(probes, Version::SECOND);
        let summary = authority.certify(EpochSummary {
            epoch: EPOCH,
            payouts: payouts.root(),
            probes: probes.root(),
            version: Version::SECOND,
            ..EpochSummary::deserialize(&mut &[0; 256][..]).unwrap()
        });
        let draw = DrawProof { beacon: authority.certify(roster.beacon()), roster };
        Settled { summary, payouts, probes, draw: Some(Arc::new(draw)) }
    }

    fn open<'a>(network: &'a Network, file: &'a [u8]) -> Option<EpochFile<'a>> {
        let read = |offset: u64, limit: usize| {
            Some(file.get(offset as usize..)?.iter().take(limit).copied().collect())
        };
        EpochFile::open(network, EPOCH, root_of(file)?, read)?
    }

    #[test]
    fn a_file_is_believed_only_for_its_own_epoch_with_the_certified_rows() {
        let authority = Authority::default();
        let read = |epoch, file: &[u8]| Settled::from_file(authority.network(), epoch, file);
        let honest = settled(&authority, 1);
        let file = honest.to_file();
        assert_eq!(read(EPOCH, &file).unwrap().payouts.rows(), honest.payouts.rows());
        assert!(read(EPOCH.next(), &file).is_none());
        assert!(read(EPOCH, &[&file[..], &[0]].concat()).is_none());
        let doubled = Table::new(honest.payouts.rows().repeat(2), Version::SECOND);
        assert!(read(EPOCH, &Settled { payouts: doubled, ..honest }.to_file()).is_none());
        for place in 0..file.len() {
            let mut garbled = file.clone();
            garbled[place] ^= 1;
            assert!(!is_whole([garbled]) && read(EPOCH, &file[..place]).is_none());
            assert!(!is_pruned(&file[..place]));
        }
    }

    #[test]
    fn any_row_or_absence_is_proved_from_the_file_and_damage_gives_no_answer() {
        let authority = Authority::default();
        let network = authority.network();
        for relays in [0, 2 * PIECE_ROWS + 3] {
            let settled = settled(&authority, relays);
            let mut file = settled.to_file();
            let rows = settled.payouts.rows();
            let mut asked = vec![RelayId([0; 32]), RelayId([255; 32])];
            for row in [0, PIECE_ROWS - 1, PIECE_ROWS].iter().filter_map(|&place| rows.get(place)) {
                let mut beside = row.relay;
                beside.0[31] = beside.0[31].wrapping_add(1);
                asked.extend([row.relay, beside]);
            }
            for &relay in &asked {
                let whole = settled.payouts.prove(relay, &settled.summary);
                assert_eq!(open(network, &file).unwrap().row(relay), Some(whole));
            }
            let start = open(network, &file).unwrap().start as usize;
            file[start + 30] ^= 1;
            // That a table is empty follows from its root.
            assert_eq!(
                open(network, &file).unwrap().row::<Payout>(asked[0]).is_some(),
                relays == 0
            );
        }
    }

    #[test]
    fn an_era_that_begins_during_a_read_does_not_make_a_sound_file_look_damaged() {
        let authority = Authority::default();
        let settled = settled(&authority, 3);
        let bytes = settled.to_file();
        let file = open(authority.network(), &bytes).unwrap();
        authority.begin_era(Boundary { unsettled: EPOCH.plus(3), ..Boundary::ORIGIN });
        assert_eq!(settled.summary.verify(authority.network()), Err(BadCertificate::Retired));
        for relay in [settled.payouts.rows()[1].relay, RelayId([0; 32])] {
            assert_eq!(file.row(relay), Some(settled.payouts.prove(relay, &settled.summary)));
        }
    }

    #[test]
    fn a_liar_is_caught_at_its_first_false_piece() {
        let authority = Authority::default();
        let honest = settled(&authority, 3 * PIECE_ROWS);
        let mut rows = honest.payouts.rows().to_vec();
        rows[0].amount.0 += 1;
        let file = Settled { payouts: Table::new(rows, Version::SECOND), ..honest }.to_file();
        assert!(Unpacker::start(authority.network(), EPOCH, &file[..file.len() / 4]).is_none());
    }

    /// Format 1's file could not hold these rows, nor one reply either table.
    #[test]
    fn an_epoch_of_300_000_relays_is_stored_and_read_in_pieces() {
        let authority = Authority::default();
        let network = authority.network();
        let settled = settled(&authority, 300_000);
        let unpacked = codec::encode(&(settled.payouts.rows(), settled.probes.rows())).len();
        assert!(unpacked > MAX_FRAME_BYTES);
        let began = Instant::now();
        let file = settled.to_file();
        let written = began.elapsed();
        let mut chunks = file.chunks(1 << 20);
        let first = Unpacker::start(network, EPOCH, chunks.next().unwrap()).unwrap();
        let read = chunks.try_fold(first, Unpacker::push).unwrap().finish(network).unwrap();
        let whole = began.elapsed() - written;
        assert!(read.payouts.rows() == settled.payouts.rows());
        assert!(read.probes.rows() == settled.probes.rows());
        let relay = settled.probes.rows()[250_000].relay;
        let began = Instant::now();
        let row = open(network, &file).unwrap().row::<Measurement>(relay);
        assert_eq!(row, Some(settled.probes.prove(relay, &settled.summary)));
        tracing::info!(unpacked, file = file.len(), ?written, ?whole, row = ?began.elapsed());
    }
}
