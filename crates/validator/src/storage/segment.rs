//! One file of the nullifier store, like an SSTable: the nullifiers of a span of epochs, in order.
//!
//! Fingerprints are spread evenly, so a nullifier's own value says which [page](super::page) it is on, and
//! finding it takes about one read and no index in memory. Pages are planned 96% full. What does not fit
//! spills to the next, and nullifiers that were ground to pile up are found by bisection.
//!
//! ```text
//! file  = chunk..., index          chunk = up to 63 pages, their XOR          page = checksum, content
//! index = for each chunk, the hash of its pages' checksums          digest = the index's hash
//! ```
//!
//! After the loss of a quorum a file may be the only copy. The XOR is a parity page, as in RAID 4, from
//! which any one page of a chunk is [repaired](Segment::repair_into).
//!
//! A wrong "not there" would let a note be spent twice, so whatever is missing or garbled is an error,
//! never an answer. A page from this disk is checked by its checksum, which covers its position. One
//! from a peer is checked against the digest, through that Merkle tree.
//!
//! [Idle channels](super::idle) are kept in the same kind of file, with another content in the pages.

use std::cmp::Ordering;
use std::ops::Range;

use blake3::OUT_LEN;
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{ARCHIVE_RUNS, Fingerprint, Keysets, Nullifier};
use tollgate_protocol::{Digest, Epoch};

use crate::storage::disk::{Disk, NOTES_DIR, SYNC_BYTES};
use crate::storage::page::{self, Counts, PageReader, PageWriter};
use crate::wire::message::{CHUNK_BYTES, Span};

const PAGE_BYTES: usize = OUT_LEN + page::CONTENT_BYTES;
const PAGES_PER_CHUNK: u64 = (CHUNK_BYTES / PAGE_BYTES) as u64 - 1;
const PLANNED_BITS_PER_PAGE: u64 = page::CAPACITY_BITS as u64 * 96 / 100;

/// What a snapshot says of a segment. It is the same on every validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub span: Span,
    pub counts: Counts,
    pub pages: u64,
    pub digest: Digest,
}

/// A segment's index, which has been checked against its digest.
pub struct Index {
    segment: Segment,
    pub bytes: Vec<u8>,
}

/// This segment's file is missing, cut short or garbled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damaged(pub Segment);

/// Nullifiers in order.
pub type Source<'a> = Box<dyn Iterator<Item = Result<Nullifier, Damaged>> + 'a>;

/// A search for one fingerprint. The caller supplies its pages, from the disk or from a peer.
pub struct Search {
    wanted: Fingerprint,
    /// The pages on which it can still be.
    candidates: Range<u64>,
    stride: u64,
    pub found: Option<Nullifier>,
}

impl Span {
    pub(crate) fn of_run(name: Epoch) -> Self {
        Self { start: name, end: name }
    }

    /// Whether it names a run, of idle channels or of the archive.
    pub(crate) fn is_run(self) -> bool {
        self.start == self.end
    }

    /// Whether it names a run of the archive. That holds balances, so no ledger can go on without it.
    pub(crate) fn is_archive(self) -> bool {
        self.start >= ARCHIVE_RUNS
    }

    /// Its first epoch, or the one in which its run began.
    pub(crate) fn began(self) -> Epoch {
        Epoch(self.start.0 % ARCHIVE_RUNS.0)
    }

    /// The span that holds an epoch once all before `flushed` are flushed.
    ///
    /// An era that is over is one span, and the last is divided as the bits of its length are. So spans only
    /// ever merge. In an era of 13 weeks a nullifier is rewritten 14 times at most, and there are as many spans.
    pub(crate) fn of(keysets: &Keysets, epoch: Epoch, flushed: Epoch) -> Self {
        let first = match keysets.period(epoch, flushed) {
            (start, Some(end)) => return Self { start, end },
            (start, None) => start.0,
        };
        let place = epoch.0 - first;
        let length = flushed.0 - first;
        let bit = (place ^ length).ilog2();
        let start = Epoch(first + (place >> bit << bit));
        Self { start, end: start.plus(1 << bit) }
    }

    /// Whether a nullifier store flushed this far has any use for it, now or later. A period that ends at
    /// `flushed` is merged only by the next flush.
    pub(crate) fn is_wanted(self, keysets: &Keysets, flushed: Epoch) -> bool {
        self.end >= flushed || self == Self::of(keysets, self.start, flushed)
    }

    pub(crate) fn file(self) -> String {
        if self.is_run() {
            let kind = if self.is_archive() { "accounts" } else { "channels" };
            return format!("{NOTES_DIR}/{kind}-{}", self.began().0);
        }
        format!("{NOTES_DIR}/{}-{}", self.start.0, self.end.0)
    }

    /// The span of a name on the directory.
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (start, end) = name.split_once('-')?;
        let end = Epoch(end.parse().ok()?);
        if start == "channels" {
            return Some(Self::of_run(end));
        } else if start == "accounts" {
            return Some(Self::of_run(ARCHIVE_RUNS.plus(end.0)));
        }
        let start = Epoch(start.parse().ok()?);
        (start < end).then_some(Self { start, end })
    }
}

impl Segment {
    /// Merges sources that have these `counts` in all into a new file. It blocks.
    pub fn write(
        disk: &dyn Disk,
        span: Span,
        counts: Counts,
        sources: Vec<Source>,
    ) -> Result<Self, Damaged> {
        let mut writer = Writer::new(disk, span, counts);
        let mut page = PageWriter::new(counts);
        let mut heads = Vec::new();
        for mut source in sources {
            heads.extend(source.next().transpose()?.map(|nullifier| (nullifier, source)));
        }
        while let Some(least) = (0..heads.len()).min_by_key(|&place| heads[place].0) {
            writer.push(&mut page, heads[least].0);
            match heads[least].1.next().transpose()? {
                Some(next) => heads[least].0 = next,
                None => drop(heads.swap_remove(least)),
            }
        }
        writer.add_page(page.finish(false));
        Ok(writer.finish())
    }

    /// Writes a file with these contents in its pages. It blocks.
    pub fn write_pages(
        disk: &dyn Disk,
        span: Span,
        counts: Counts,
        contents: impl Iterator<Item = Vec<u8>>,
    ) -> Self {
        let mut writer = Writer::new(disk, span, counts);
        contents.for_each(|content| writer.add_page(content));
        writer.finish()
    }

    /// One page's content, checked by its checksum. It blocks.
    pub fn page(&self, disk: &dyn Disk, number: u64) -> Result<Vec<u8>, Damaged> {
        Ok(self.read_bytes(disk, number..number + 1)?.split_off(OUT_LEN))
    }

    /// The same for each of a few pages.
    pub fn each_page(&self, disk: &dyn Disk, numbers: &[u64]) -> Result<Vec<Vec<u8>>, Damaged> {
        let offsets = Vec::from_iter(numbers.iter().copied().map(offset));
        let pages =
            disk.read_each(&self.span.file(), &offsets, PAGE_BYTES).ok_or(Damaged(*self))?;
        let content = |(&number, mut page): (&u64, Vec<u8>)| {
            self.are_sound(number..number + 1, &page).then(|| page.split_off(OUT_LEN))
        };
        numbers.iter().zip(pages).map(content).collect::<Option<_>>().ok_or(Damaged(*self))
    }

    /// Every page's content, checked against the digest. They are read as they are asked for, which blocks.
    pub fn certified_pages(
        self,
        disk: &dyn Disk,
    ) -> impl Iterator<Item = Result<Vec<u8>, Damaged>> {
        let index = self.read_index(disk);
        (0..self.chunks()).flat_map(move |chunk| {
            let Some(bytes) = index.as_ref().and_then(|index| index.read_chunk(disk, chunk)) else {
                return vec![Err(Damaged(self))];
            };
            let pages = self.pages_of(chunk).zip(bytes.chunks(PAGE_BYTES));
            pages.map(|(_, page)| Ok(page[OUT_LEN..].to_vec())).collect()
        })
    }

    /// The nullifier with this fingerprint, if it has one. It blocks.
    pub fn find(&self, disk: &dyn Disk, wanted: Fingerprint) -> Result<Option<Nullifier>, Damaged> {
        let mut search = self.search(wanted);
        while let Some(page) = search.next_page() {
            search.advance(self.read(disk, page..page + 1)?.remove(0));
        }
        Ok(search.found)
    }

    pub fn search(&self, wanted: Fingerprint) -> Search {
        Search { wanted, candidates: self.home(wanted)..self.pages, stride: 0, found: None }
    }

    /// All its nullifiers. They are read as they are asked for, which blocks.
    pub fn source(self, disk: &dyn Disk) -> Source<'_> {
        Box::new((0..self.chunks()).flat_map(move |chunk| {
            let (pages, damage) = match self.read(disk, self.pages_of(chunk)) {
                Ok(pages) => (pages, None),
                Err(damage) => (Vec::new(), Some(Err(damage))),
            };
            pages.into_iter().flatten().map(Ok).chain(damage)
        }))
    }

    /// Whether the file is all there, as it was written. It blocks.
    pub fn is_whole(&self, disk: &dyn Disk) -> bool {
        let Some(index) = self.read_index(disk) else { return false };
        (0..self.chunks()).all(|chunk| index.read_chunk(disk, chunk).is_some())
    }

    /// Writes a whole copy of a damaged file from what is left of it, and returns whether that was
    /// enough: each chunk may lack one page, and the index may be gone. It blocks.
    pub fn repair_into(&self, disk: &dyn Disk, copy: &str) -> bool {
        disk.remove(copy);
        let mut unsynced = Vec::new();
        let mut index = Vec::new();
        for chunk in 0..self.chunks() {
            let Some(pages) = self.repaired_pages(disk, chunk) else { break };
            index.extend(blake3::hash(&checksums(&pages)).as_bytes());
            unsynced.extend(&pages);
            unsynced.extend(parity(&pages));
            if unsynced.len() >= SYNC_BYTES {
                disk.append(copy, &std::mem::take(&mut unsynced));
            }
        }
        let Some(index) = self.check_index(index) else {
            disk.remove(copy);
            return false;
        };
        unsynced.extend(index.bytes);
        disk.append(copy, &unsynced);
        tracing::warn!(file = self.span.file(), "repaired a file from its parity");
        true
    }

    /// A chunk's pages, if at most one of them or the parity is unreadable or unsound.
    fn repaired_pages(&self, disk: &dyn Disk, chunk: u64) -> Option<Vec<u8>> {
        // One at a time, since a bad sector fails every read that includes it.
        let read = |offset| {
            disk.read(&self.span.file(), offset, PAGE_BYTES).filter(|page| page.len() == PAGE_BYTES)
        };
        let numbers = self.pages_of(chunk);
        let mut pages = Vec::new();
        let mut lost = None;
        for number in numbers.clone() {
            let page = read(offset(number)).filter(|page| self.are_sound(number..number + 1, page));
            if page.is_none() && lost.replace(pages.len()).is_some() {
                return None;
            }
            pages.extend(page.or_else(|| read(offset(numbers.end - 1) + PAGE_BYTES as u64))?);
        }
        // The parity stands in the lost page's place, so the XOR of them all is that page.
        if let Some(start) = lost {
            let page = parity(&pages);
            pages[start..][..PAGE_BYTES].copy_from_slice(&page);
        }
        self.are_sound(numbers, &pages).then_some(pages)
    }

    /// The index on this disk, if it is sound. It is written last, so it shows that the file was
    /// finished. It blocks.
    pub fn read_index(&self, disk: &dyn Disk) -> Option<Index> {
        let Range { start, end } = self.index_range();
        self.check_index(disk.read(&self.span.file(), start, (end - start) as usize)?)
    }

    pub fn check_index(&self, bytes: Vec<u8>) -> Option<Index> {
        (blake3::hash(&bytes) == self.digest.0).then_some(Index { segment: *self, bytes })
    }

    /// Where in the file its index is. It ends the file.
    pub fn index_range(&self) -> Range<u64> {
        let start = (self.pages + self.chunks()) * PAGE_BYTES as u64;
        start..start + self.chunks() * OUT_LEN as u64
    }

    /// In how many pieces its pages travel.
    pub fn chunks(&self) -> u64 {
        self.pages.div_ceil(PAGES_PER_CHUNK)
    }

    fn pages_of(&self, chunk: u64) -> Range<u64> {
        chunk * PAGES_PER_CHUNK..self.pages.min((chunk + 1) * PAGES_PER_CHUNK)
    }

    /// The first page on which this fingerprint could be.
    fn home(&self, fingerprint: Fingerprint) -> u64 {
        let share = u64::from_be_bytes(std::array::from_fn(|place| fingerprint.0[place]));
        let planned_pages = self.counts.expected_bits().div_ceil(PLANNED_BITS_PER_PAGE);
        ((u128::from(share) * u128::from(planned_pages)) >> 64) as u64
    }

    /// Pages of one chunk.
    fn read(&self, disk: &dyn Disk, pages: Range<u64>) -> Result<Vec<PageReader>, Damaged> {
        let bytes = self.read_bytes(disk, pages)?;
        Ok(bytes.chunks(PAGE_BYTES).map(|page| self.reader(&page[OUT_LEN..])).collect())
    }

    fn read_bytes(&self, disk: &dyn Disk, pages: Range<u64>) -> Result<Vec<u8>, Damaged> {
        let length = (pages.end - pages.start) as usize * PAGE_BYTES;
        let bytes = disk.read(&self.span.file(), offset(pages.start), length);
        bytes.filter(|bytes| self.are_sound(pages, bytes)).ok_or(Damaged(*self))
    }

    /// The nullifiers in a page's content.
    pub fn reader(&self, content: &[u8]) -> PageReader {
        PageReader::new(self.counts, content)
    }

    /// Whether these bytes are exactly these pages, by their checksums.
    fn are_sound(&self, pages: Range<u64>, bytes: &[u8]) -> bool {
        bytes.len() as u64 == (pages.end - pages.start) * PAGE_BYTES as u64
            && (pages.zip(bytes.chunks(PAGE_BYTES)))
                .all(|(number, page)| self.checksum(number, &page[OUT_LEN..]) == page[..OUT_LEN])
    }

    fn checksum(&self, page: u64, content: &[u8]) -> blake3::Hash {
        let key = Digest::of("tollgate/notes/2", &(self.span, self.counts, page));
        blake3::keyed_hash(&key.0, content)
    }
}

impl Index {
    /// A chunk of pages from this disk, if it is the certified one. It blocks.
    pub fn read_chunk(&self, disk: &dyn Disk, chunk: u64) -> Option<Vec<u8>> {
        self.check_chunk(chunk, read_at(disk, self.segment.span, chunk * CHUNK_BYTES as u64)?)
    }

    /// What this disk has of a chunk, sound or not, and zeros for the rest. It blocks.
    pub fn remains_of_chunk(&self, disk: &dyn Disk, chunk: u64) -> Vec<u8> {
        let pages = self.segment.pages_of(chunk);
        let mut bytes = read_at(disk, self.segment.span, offset(pages.start)).unwrap_or_default();
        bytes.resize((pages.end - pages.start + 1) as usize * PAGE_BYTES, 0);
        bytes
    }

    /// A chunk's pages and parity without whatever follows them, if they are the certified ones.
    pub fn check_chunk(&self, chunk: u64, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let pages = self.segment.pages_of(chunk);
        let length = (pages.end - pages.start) as usize * PAGE_BYTES;
        bytes.truncate(length + PAGE_BYTES);
        let (content, rest) = bytes.split_at_checked(length)?;
        let is_right = self.segment.are_sound(pages, content)
            && self.covers(chunk, &checksums(content))
            && rest == parity(content);
        is_right.then_some(bytes)
    }

    /// The content of the page in a peer's [`prove_page`], if it is the certified one.
    pub fn check_page(&self, number: u64, proof: &[u8]) -> Option<Vec<u8>> {
        let chunk = number / PAGES_PER_CHUNK;
        let siblings = self.segment.pages_of(chunk);
        let (page, checksums) = proof.split_at_checked(PAGE_BYTES)?;
        let checksums = checksums.get(..(siblings.end - siblings.start) as usize * OUT_LEN)?;
        let listed = &checksums[(number - siblings.start) as usize * OUT_LEN..][..OUT_LEN];
        let is_right = self.covers(chunk, checksums)
            && page[..OUT_LEN] == *listed
            && self.segment.are_sound(number..number + 1, page);
        is_right.then(|| page[OUT_LEN..].to_vec())
    }

    fn covers(&self, chunk: u64, checksums: &[u8]) -> bool {
        blake3::hash(checksums) == self.bytes[chunk as usize * OUT_LEN..][..OUT_LEN]
    }
}

impl Search {
    /// The page to look at next, until the answer is known.
    pub fn next_page(&self) -> Option<u64> {
        let Range { start, end } = self.candidates;
        (start < end).then(|| start + self.stride.min((end - start) / 2))
    }

    /// Looks at the page that [`Self::next_page`] named.
    pub fn advance(&mut self, page: PageReader) {
        let Some(number) = self.next_page() else { return };
        let spills = page.spills;
        let mut has_lower = false;
        let mut has_higher = false;
        for nullifier in page {
            match nullifier.fingerprint.cmp(&self.wanted) {
                Ordering::Less => has_lower = true,
                order => {
                    self.found = order.is_eq().then_some(nullifier);
                    has_higher = true;
                    break;
                }
            }
        }
        self.stride = 2 * self.stride + 1;
        if !has_lower && self.found.is_none() {
            self.candidates.end = number;
        } else if !has_higher && spills {
            self.candidates.start = number + 1;
        } else {
            self.candidates = 0..0;
        }
    }
}

/// A chunk's worth of a span's file, unchecked. It blocks.
pub fn read_at(disk: &dyn Disk, span: Span, offset: u64) -> Option<Vec<u8>> {
    disk.read(&span.file(), offset, CHUNK_BYTES)
}

/// A page, followed by the checksums of its chunk. It blocks.
pub fn prove_page(disk: &dyn Disk, span: Span, page: u64) -> Option<Vec<u8>> {
    let chunk = read_at(disk, span, (page / PAGES_PER_CHUNK).checked_mul(CHUNK_BYTES as u64)?)?;
    let page = chunk.chunks_exact(PAGE_BYTES).nth((page % PAGES_PER_CHUNK) as usize)?;
    Some([page, &checksums(&chunk)].concat())
}

fn checksums(pages: &[u8]) -> Vec<u8> {
    pages.chunks_exact(PAGE_BYTES).flat_map(|page| &page[..OUT_LEN]).copied().collect()
}

fn parity(pages: &[u8]) -> Vec<u8> {
    let mut parity = vec![0; PAGE_BYTES];
    for page in pages.chunks_exact(PAGE_BYTES) {
        parity.iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte);
    }
    parity
}

/// Where in the file a page is.
fn offset(page: u64) -> u64 {
    (page + page / PAGES_PER_CHUNK) * PAGE_BYTES as u64
}

struct Writer<'a> {
    disk: &'a dyn Disk,
    /// With the pages that are finished.
    segment: Segment,
    /// It starts at a chunk's first page.
    unsynced: Vec<u8>,
    index: Vec<u8>,
}

impl<'a> Writer<'a> {
    fn new(disk: &'a dyn Disk, span: Span, counts: Counts) -> Self {
        disk.remove(&span.file());
        let segment = Segment { span, counts, pages: 0, digest: Digest::ZERO };
        Self { disk, segment, unsynced: Vec::new(), index: Vec::new() }
    }

    /// Adds a nullifier to `page`, which is the one that is being filled.
    fn push(&mut self, page: &mut PageWriter, nullifier: Nullifier) {
        let counts = self.segment.counts;
        let turn =
            |page: &mut _, spills| std::mem::replace(page, PageWriter::new(counts)).finish(spills);
        let home = self.segment.home(nullifier.fingerprint);
        while self.segment.pages < home {
            self.add_page(turn(page, false));
        }
        while !page.push(nullifier) {
            self.add_page(turn(page, true));
        }
    }

    fn finish(mut self) -> Segment {
        self.end_chunk();
        self.unsynced.extend(&self.index);
        self.disk.append(&self.segment.span.file(), &self.unsynced);
        Segment { digest: Digest(blake3::hash(&self.index).into()), ..self.segment }
    }

    fn add_page(&mut self, content: Vec<u8>) {
        if self.unsynced.len() % CHUNK_BYTES == CHUNK_BYTES - PAGE_BYTES {
            self.end_chunk();
        }
        if self.unsynced.len() == SYNC_BYTES {
            self.disk.append(&self.segment.span.file(), &self.unsynced);
            self.unsynced.clear();
        }
        self.unsynced.extend(self.segment.checksum(self.segment.pages, &content).as_bytes());
        self.unsynced.extend(content);
        self.segment.pages += 1;
    }

    fn end_chunk(&mut self) {
        let pages = &self.unsynced[self.unsynced.len() / CHUNK_BYTES * CHUNK_BYTES..];
        self.index.extend(blake3::hash(&checksums(pages)).as_bytes());
        self.unsynced.extend(parity(pages));
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Denomination, EraNumber};

    use super::*;
    use crate::storage::catalogue::Catalogue;
    use crate::storage::disk::MemoryDisk;

    const SPAN: Span = Span { start: Epoch(0), end: Epoch(1) };

    /// An even spread, or else one in which half were ground to start alike.
    fn nullifier(number: u32, ground: bool) -> Nullifier {
        let mut fingerprint = Fingerprint(Digest::of("nullifier", &number).prefix());
        if ground && number % 4 < 2 {
            fingerprint.0[..4].fill(0x40);
        }
        let denomination = Denomination::all().nth(number as usize % 7).unwrap();
        Nullifier { fingerprint, denomination }
    }

    fn spread(numbers: Range<u32>) -> Vec<Nullifier> {
        numbers.map(|number| nullifier(number, false)).collect()
    }

    fn write(disk: &MemoryDisk, span: Span, mut nullifiers: Vec<Nullifier>) -> Segment {
        nullifiers.sort();
        let counts = Counts::of(&nullifiers);
        Segment::write(disk, span, counts, vec![Box::new(nullifiers.into_iter().map(Ok))]).unwrap()
    }

    #[test]
    fn every_nullifier_is_found_and_no_other_however_they_pile_up() {
        for (count, ground) in
            [(1, false), (370, false), (800, true), (40_000, false), (9000, true)]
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
    fn the_widest_and_narrowest_differences_read_back() {
        let long = |byte, last| {
            let mut fingerprint = Fingerprint([byte; 15]);
            fingerprint.0[14] = last;
            Nullifier { fingerprint, denomination: Denomination::LARGEST }
        };
        // All at the two ends, with the same 80 bits, so that one difference is too wide for a page.
        for copies in [1, 100, 40_000] {
            let disk = MemoryDisk::default();
            let ends = [long(0, 0), long(0, 1), long(255, 254), long(255, 255)];
            let nullifiers = ends.map(|end| vec![end; copies]).concat();
            let segment = write(&disk, SPAN, nullifiers.clone());
            assert_eq!(segment.source(&disk).collect::<Result<Vec<_>, _>>(), Ok(nullifiers));
            for end in ends {
                assert_eq!(segment.find(&disk, end.fingerprint), Ok(Some(end)));
            }
        }
    }

    #[test]
    fn a_million_nullifiers_take_little_more_than_their_entropy_and_about_one_read_each() {
        let disk = MemoryDisk::default();
        let nullifiers = spread(0..1_000_000);
        let segment = write(&disk, SPAN, nullifiers.clone());
        // 120 - log2(n) + log2(e) bits each, and 3 for the denomination.
        let entropy_bytes = 104.5 / 8.0 * 1e6;
        assert!((segment.index_range().end as f64) < 1.08 * entropy_bytes, "{segment:?}");
        let mut reads = 0;
        for nullifier in nullifiers.iter().step_by(100) {
            let mut search = segment.search(nullifier.fingerprint);
            while let Some(page) = search.next_page() {
                search.advance(segment.read(&disk, page..page + 1).unwrap().remove(0));
                reads += 1;
            }
            assert_eq!(search.found, Some(*nullifier));
        }
        assert!(reads < 11_000, "{reads}");
        assert!(segment.is_whole(&disk));
    }

    #[test]
    fn a_merge_gives_the_same_file_as_writing_everything_at_once() {
        let disk = MemoryDisk::default();
        let both = Span { start: Epoch(0), end: Epoch(2) };
        let at_once = write(&disk, both, spread(0..40_000));
        let first = write(&disk, SPAN, spread(0..39_000));
        let second = write(&disk, Span { start: Epoch(1), ..both }, spread(39_000..40_000));
        let sources = vec![first.source(&disk), second.source(&disk)];
        assert_eq!(Segment::write(&disk, both, at_once.counts, sources), Ok(at_once));
        assert!(at_once.is_whole(&disk));
    }

    #[test]
    fn a_page_that_is_garbled_misplaced_or_gone_is_never_taken_for_an_answer() {
        let disk = MemoryDisk::default();
        let nullifiers = spread(0..1800);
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
            let find = |nullifier: &Nullifier| segment.find(&disk, nullifier.fingerprint);
            let found: Vec<_> = nullifiers.iter().map(find).collect();
            assert!(found.contains(&Err(Damaged(segment))) && !found.contains(&Ok(None)));
            assert!(!segment.is_whole(&disk));
            assert!(segment.source(&disk).any(|nullifier| nullifier.is_err()));
        }
    }

    #[test]
    fn any_one_page_of_each_chunk_is_repaired_and_two_are_not() {
        // One page, two chunks, and more than one sync's worth.
        for count in [1, 25_000, 700_000] {
            let disk = MemoryDisk::default();
            let segment = write(&disk, SPAN, spread(0..count));
            let sound = disk.read(&SPAN.file(), 0, usize::MAX).unwrap();
            let index = segment.index_range().start as usize;
            let repaired = |garbled: &[usize]| {
                let mut file = sound[..index].to_vec();
                for place in garbled {
                    file.chunks_mut(CHUNK_BYTES)
                        .filter_map(|chunk| chunk.chunks_mut(PAGE_BYTES).nth(*place))
                        .for_each(|page| page.fill(0xa5));
                }
                disk.write(&SPAN.file(), &file);
                let is_repaired = segment.repair_into(&disk, "notes/copy");
                let copy = disk.read("notes/copy", 0, usize::MAX);
                assert!(copy.as_ref() == is_repaired.then_some(&sound));
                is_repaired
            };
            assert!([0, 1, 30, 62, 63].into_iter().all(|place| repaired(&[place])));
            assert!(!repaired(&[0, 1]));
        }
    }

    #[test]
    fn files_that_end_around_a_chunks_edge_are_repaired_and_lose_no_nullifier() {
        let mut lengths = vec![62, 63, 64, 126, 127];
        for count in (16_000..50_000).step_by(150) {
            let disk = MemoryDisk::default();
            let nullifiers = spread(0..count);
            let segment = write(&disk, SPAN, nullifiers.clone());
            if lengths.extract_if(.., |pages| *pages == segment.pages).count() == 0 {
                continue;
            }
            let sound = disk.read(&SPAN.file(), 0, usize::MAX).unwrap();
            let mut file = sound.clone();
            // The last page of each chunk, however short that is.
            for chunk in 0..segment.chunks() {
                file[offset(segment.pages_of(chunk).end - 1) as usize + PAGE_BYTES / 2] ^= 1;
            }
            disk.write(&SPAN.file(), &file);
            let catalogue =
                Catalogue { flushed: SPAN.end, segments: vec![segment], ..Default::default() };
            assert_eq!(catalogue.repair(&disk), []);
            assert!(disk.read(&SPAN.file(), 0, usize::MAX) == Some(sound));
            assert_eq!(segment.source(&disk).flatten().count(), nullifiers.len());
            for nullifier in nullifiers.into_iter().step_by(50) {
                assert_eq!(segment.find(&disk, nullifier.fingerprint), Ok(Some(nullifier)));
            }
        }
        assert!(lengths.is_empty(), "no file had {lengths:?} pages");
    }

    #[test]
    fn a_peer_cannot_leave_a_nullifier_out_even_with_good_checksums() {
        let honest = MemoryDisk::default();
        let mut nullifiers = spread(0..40_000);
        let segment = write(&honest, SPAN, nullifiers.clone());
        let index = segment.read_index(&honest).unwrap();
        // The same counts give the same checksum keys.
        let liar = MemoryDisk::default();
        let spent = std::mem::replace(&mut nullifiers[1], nullifier(40_000, false));
        assert_eq!(write(&liar, SPAN, nullifiers).counts, segment.counts);
        assert_eq!(segment.find(&liar, spent.fingerprint), Ok(None));
        assert!(segment.read_index(&liar).is_none());

        let holds_spent = |page| {
            let proof = prove_page(&honest, SPAN, page).unwrap();
            segment
                .reader(&index.check_page(page, &proof).unwrap())
                .any(|nullifier| nullifier == spent)
        };
        let [page] = Vec::from_iter((0..segment.pages).filter(|page| holds_spent(*page)))[..]
        else {
            panic!("a nullifier is on one page")
        };
        let [true_proof, false_proof] =
            [&honest, &liar].map(|disk| prove_page(disk, SPAN, page).unwrap());
        let spliced = |at: usize, from: usize| {
            [&true_proof[..from], &false_proof[from..at], &true_proof[at..]].concat()
        };
        for proof in
            [false_proof.clone(), spliced(PAGE_BYTES, 0), spliced(PAGE_BYTES, OUT_LEN), Vec::new()]
        {
            assert!(index.check_page(page, &proof).is_none());
        }
        assert!(index.check_page(page ^ 1, &true_proof).is_none());
        assert!(index.read_chunk(&liar, page / PAGES_PER_CHUNK).is_none());
    }

    #[test]
    fn spans_cover_every_flushed_epoch_once_and_only_ever_merge() {
        // It left format 1 in epoch 23, with generations of 9 epochs, none of them void.
        let upgraded = borsh::to_vec(&(Some((9_u64, 0_u64)), vec![Epoch(23)])).unwrap();
        let mut keysets: Keysets = borsh::from_slice(&upgraded).unwrap();
        for (era, began) in [(1, 23), (2, 24), (3, 45)] {
            keysets.begin(EraNumber(era), Epoch(began));
        }
        for (epoch, flushed) in
            (0..70).flat_map(|flushed| (0..flushed).map(move |epoch| (epoch, flushed)))
        {
            let [now, next] = [flushed, flushed + 1]
                .map(|flushed| Span::of(&keysets, Epoch(epoch), Epoch(flushed)));
            assert!(now.start.0 <= epoch && epoch < now.end.0 && now.end.0 <= flushed);
            assert_eq!(now, Span::of(&keysets, now.start, Epoch(flushed)));
            assert!(next.start <= now.start && now.end <= next.end);
            assert_eq!(now.is_wanted(&keysets, Epoch(flushed + 1)), now == next);
            assert!(next.is_wanted(&keysets, Epoch(flushed)), "{next:?} is pruned once written");
        }
    }
}
