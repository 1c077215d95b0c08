//! One file of the nullifier store, like an SSTable: the nullifiers of a span of epochs, in order.
//!
//! Fingerprints are spread evenly, so a nullifier's own value says which page it is on, and finding it takes
//! one read and no index in memory. Pages are planned seven eighths full. What does not fit moves on to
//! the next, and nullifiers that were ground to pile up are found by bisection.
//!
//! Every page has a checksum that covers its place. A wrong "not there" would let a note be spent
//! twice, so whatever is missing or garbled is an error, never an answer.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{Fingerprint, Nullifier};
use tollgate_protocol::{Digest, Epoch, Generation, Params, codec};

use crate::storage::disk::{Disk, NOTES_DIR, SYNC_BYTES};
use crate::wire::message::{CHUNK_BYTES, Span};

/// A peer's file while it is being fetched.
pub const INCOMING: &str = "notes/incoming";
const PAGE_BYTES: usize = 4096;
const NULLIFIER_BYTES: usize = 16;
/// What is left of a page after its checksum and its count.
const MARKS_AT_MOST: usize = 253;
const MARKS_PLANNED: u64 = 220;

/// What a snapshot says of a segment. It is the same on every validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub span: Span,
    pub nullifiers: u64,
    pub pages: u64,
    /// Of the whole file.
    pub digest: Digest,
}

/// This segment's file is missing, cut short or garbled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damaged(pub Segment);

/// Nullifiers in order.
pub type Source<'a> = Box<dyn Iterator<Item = Result<Nullifier, Damaged>> + 'a>;

impl Span {
    /// The span that holds an epoch once all before `filed` are filed.
    ///
    /// A generation that is over is one span, and the last is divided as the bits of its length are.
    /// So spans only ever merge, a nullifier is rewritten ten times in all, and there are ten at most.
    pub(crate) fn of(params: &Params, epoch: Epoch, filed: Epoch) -> Self {
        let first = epoch.0 - epoch.0 % params.generation_epochs;
        let place = epoch.0 - first;
        let length = filed.0 - first;
        if length >= params.generation_epochs {
            return Self { start: Epoch(first), end: Epoch(first + params.generation_epochs) };
        }
        let bit = (place ^ length).ilog2();
        let start = Epoch(first + (place >> bit << bit));
        Self { start, end: start.plus(1 << bit) }
    }

    /// Whether a nullifier store filed this far has any use for it, now or later.
    pub(crate) fn is_wanted(self, params: &Params, filed: Epoch) -> bool {
        self.end > filed
            || (self == Self::of(params, self.start, filed)
                && self.generation(params).is_redeemable_in(params.generation(filed), params))
    }

    pub(crate) fn generation(self, params: &Params) -> Generation {
        params.generation(self.start)
    }

    pub(crate) fn file(self) -> String {
        format!("{NOTES_DIR}/{}-{}", self.start.0, self.end.0)
    }

    /// The span of a name on the directory.
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (start, end) = name.split_once('-')?;
        let start = Epoch(start.parse().ok()?);
        let end = Epoch(end.parse().ok()?);
        (start < end).then_some(Self { start, end })
    }
}

impl Segment {
    /// Merges sources that have so many `nullifiers` in all into a new file. It blocks.
    pub fn write(
        disk: &dyn Disk,
        span: Span,
        nullifiers: u64,
        sources: Vec<Source>,
    ) -> Result<Self, Damaged> {
        let segment = Self { span, nullifiers, pages: 0, digest: Digest::ZERO };
        let page = Default::default();
        let unsynced = Default::default();
        let hasher = Default::default();
        let mut writer = Writer { disk, segment, page, unsynced, hasher };
        disk.remove(&span.file());
        let mut heads = Vec::new();
        for mut source in sources {
            heads.extend(source.next().transpose()?.map(|nullifier| (nullifier, source)));
        }
        while let Some(least) = (0..heads.len()).min_by_key(|&place| heads[place].0) {
            writer.push(heads[least].0);
            match heads[least].1.next().transpose()? {
                Some(next) => heads[least].0 = next,
                None => drop(heads.swap_remove(least)),
            }
        }
        Ok(writer.finish())
    }

    /// The nullifier with this fingerprint, if it has one. It blocks.
    pub fn find(&self, disk: &dyn Disk, wanted: Fingerprint) -> Result<Option<Nullifier>, Damaged> {
        // No page before `low` can have it, and none from `high` on.
        let mut low = self.home(wanted);
        let mut high = self.pages;
        let mut stride = 0;
        while low < high {
            let page = low + stride.min((high - low) / 2);
            let nullifiers = self.read(disk, page..page + 1)?;
            match nullifiers.binary_search_by_key(&wanted, |nullifier| nullifier.fingerprint) {
                Ok(place) => return Ok(Some(nullifiers[place])),
                Err(MARKS_AT_MOST) => low = page + 1,
                Err(0) => high = page,
                Err(_) => break,
            }
            stride = 2 * stride + 1;
        }
        Ok(None)
    }

    /// All its nullifiers. They are read as they are asked for, which blocks.
    pub fn source(self, disk: &dyn Disk) -> Source<'_> {
        let at_once = CHUNK_BYTES / PAGE_BYTES;
        Box::new((0..self.pages).step_by(at_once).flat_map(move |first| {
            let (nullifiers, damage) =
                match self.read(disk, first..self.pages.min(first + at_once as u64)) {
                    Ok(nullifiers) => (nullifiers, None),
                    Err(damage) => (Vec::new(), Some(Err(damage))),
                };
            nullifiers.into_iter().map(Ok).chain(damage)
        }))
    }

    /// Whether the file is all there, as it was written. It blocks.
    pub fn is_whole(&self, disk: &dyn Disk) -> bool {
        let mut hasher = blake3::Hasher::new();
        for bytes in (0..self.chunks()).map_while(|chunk| read_chunk(disk, self.span, chunk)) {
            hasher.update(&bytes);
        }
        *hasher.finalize().as_bytes() == self.digest.0
    }

    /// In how many pieces it travels.
    pub fn chunks(&self) -> u64 {
        self.pages.div_ceil((CHUNK_BYTES / PAGE_BYTES) as u64)
    }

    /// The first page on which this fingerprint could be.
    fn home(&self, fingerprint: Fingerprint) -> u64 {
        let share = u64::from_be_bytes(std::array::from_fn(|place| fingerprint.0[place]));
        ((u128::from(share) * u128::from(self.nullifiers.div_ceil(MARKS_PLANNED))) >> 64) as u64
    }

    fn read(&self, disk: &dyn Disk, pages: Range<u64>) -> Result<Vec<Nullifier>, Damaged> {
        let length = (pages.end - pages.start) as usize * PAGE_BYTES;
        let bytes = disk.read(&self.span.file(), pages.start * PAGE_BYTES as u64, length);
        let bytes = bytes.filter(|bytes| bytes.len() == length).ok_or(Damaged(*self))?;
        let mut nullifiers = Vec::with_capacity(length / NULLIFIER_BYTES);
        for (number, page) in pages.zip(bytes.chunks(PAGE_BYTES)) {
            let (checksum, mut content) = page.split_at(blake3::OUT_LEN);
            let sound = checksum == self.checksum(number, content).as_bytes();
            let read = sound.then(|| Vec::<Nullifier>::deserialize(&mut content).ok()).flatten();
            nullifiers.extend(read.ok_or(Damaged(*self))?);
        }
        Ok(nullifiers)
    }

    fn checksum(&self, page: u64, content: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(
            &Digest::of("tollgate/notes/1", &(self.span, self.nullifiers, page)).0,
            content,
        )
    }
}

/// A piece of a span's file, unchecked. It blocks.
pub fn read_chunk(disk: &dyn Disk, span: Span, chunk: u64) -> Option<Vec<u8>> {
    let offset = chunk.checked_mul(CHUNK_BYTES as u64)?;
    disk.read(&span.file(), offset, CHUNK_BYTES)
}

struct Writer<'a> {
    disk: &'a dyn Disk,
    /// With the pages that are finished.
    segment: Segment,
    page: Vec<Nullifier>,
    unsynced: Vec<u8>,
    hasher: blake3::Hasher,
}

impl Writer<'_> {
    fn push(&mut self, nullifier: Nullifier) {
        let home = self.segment.home(nullifier.fingerprint);
        while self.segment.pages < home || self.page.len() == MARKS_AT_MOST {
            self.turn_page();
        }
        self.page.push(nullifier);
    }

    fn finish(mut self) -> Segment {
        self.turn_page();
        self.sync();
        Segment { digest: Digest(self.hasher.finalize().into()), ..self.segment }
    }

    fn turn_page(&mut self) {
        if self.unsynced.len() >= SYNC_BYTES {
            self.sync();
        }
        let mut content = codec::encode(&self.page);
        assert!(content.len() <= PAGE_BYTES - blake3::OUT_LEN, "a page has room for its marks");
        content.resize(PAGE_BYTES - blake3::OUT_LEN, 0);
        self.unsynced.extend(self.segment.checksum(self.segment.pages, &content).as_bytes());
        self.unsynced.extend(content);
        self.segment.pages += 1;
        self.page.clear();
    }

    fn sync(&mut self) {
        self.hasher.update(&self.unsynced);
        self.disk.append(&self.segment.span.file(), &self.unsynced);
        self.unsynced.clear();
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Denomination;

    use super::*;
    use crate::storage::disk::MemoryDisk;

    const SPAN: Span = Span { start: Epoch(0), end: Epoch(1) };

    /// An even spread, or else one in which every other nullifier was ground to start alike.
    fn nullifier(number: u32, ground: bool) -> Nullifier {
        let mut bytes = Digest::of("mark", &number).0;
        if ground && number % 4 < 2 {
            bytes[..8].fill(0x40);
        }
        let denomination = Denomination::all().nth(number as usize % 7).unwrap();
        Nullifier {
            fingerprint: Fingerprint(std::array::from_fn(|place| bytes[place])),
            denomination,
        }
    }

    fn write(disk: &MemoryDisk, span: Span, mut nullifiers: Vec<Nullifier>) -> Segment {
        nullifiers.sort();
        let count = nullifiers.len() as u64;
        Segment::write(disk, span, count, vec![Box::new(nullifiers.into_iter().map(Ok))]).unwrap()
    }

    #[test]
    fn every_mark_is_found_and_no_other_however_they_pile_up() {
        for (count, ground) in [(1, false), (253, false), (254, true), (9000, false), (9000, true)]
        {
            let disk = MemoryDisk::default();
            let nullifiers = (0..2 * count).map(|number| nullifier(number, ground));
            let segment = write(&disk, SPAN, nullifiers.clone().step_by(2).collect());
            for (number, nullifier) in nullifiers.enumerate() {
                let expected = (number % 2 == 0).then_some(nullifier);
                assert_eq!(segment.find(&disk, nullifier.fingerprint), Ok(expected));
            }
        }
    }

    #[test]
    fn a_merge_gives_the_same_file_as_writing_everything_at_once() {
        let disk = MemoryDisk::default();
        let nullifiers =
            |range: Range<u32>| range.map(|number| nullifier(number, false)).collect::<Vec<_>>();
        let both = Span { start: Epoch(0), end: Epoch(2) };
        let at_once = write(&disk, both, nullifiers(0..20_000));
        let first = write(&disk, SPAN, nullifiers(0..19_000));
        let second = write(&disk, Span { start: Epoch(1), ..both }, nullifiers(19_000..20_000));
        let sources = vec![first.source(&disk), second.source(&disk)];
        assert_eq!(Segment::write(&disk, both, 20_000, sources), Ok(at_once));
        assert!(at_once.is_whole(&disk));
    }

    #[test]
    fn a_page_that_is_garbled_misplaced_or_gone_is_never_taken_for_an_answer() {
        let disk = MemoryDisk::default();
        let nullifiers = Vec::from_iter((0..900).map(|number| nullifier(number, false)));
        let segment = write(&disk, SPAN, nullifiers.clone());
        let sound = disk.read(&SPAN.file(), 0, usize::MAX).unwrap();
        let harms: [fn(&mut Vec<u8>); 4] = [
            |file| file[PAGE_BYTES + 100] ^= 1,
            |file| file.copy_within(..PAGE_BYTES, PAGE_BYTES),
            |file| file[..PAGE_BYTES].fill(0),
            |file| file.truncate(2 * PAGE_BYTES),
        ];
        for harm in harms {
            let mut file = sound.clone();
            harm(&mut file);
            disk.write(&SPAN.file(), &file);
            let found: Vec<_> = nullifiers
                .iter()
                .map(|nullifier| segment.find(&disk, nullifier.fingerprint))
                .collect();
            assert!(found.contains(&Err(Damaged(segment))) && !found.contains(&Ok(None)));
            assert!(
                !segment.is_whole(&disk)
                    && segment.source(&disk).any(|nullifier| nullifier.is_err())
            );
        }
    }

    #[test]
    fn spans_cover_every_filed_epoch_once_and_only_ever_merge() {
        let params = Params { generation_epochs: 21, ..Params::for_epoch_ms(1000) };
        for (epoch, filed) in (0..70).flat_map(|filed| (0..filed).map(move |epoch| (epoch, filed)))
        {
            let [now, next] =
                [filed, filed + 1].map(|filed| Span::of(&params, Epoch(epoch), Epoch(filed)));
            assert!(now.start.0 <= epoch && epoch < now.end.0 && now.end.0 <= filed);
            assert_eq!(now, Span::of(&params, now.start, Epoch(filed)));
            assert!(next.start <= now.start && now.end <= next.end);
            assert_eq!(now.is_wanted(&params, Epoch(filed + 1)), now == next);
        }
    }
}
