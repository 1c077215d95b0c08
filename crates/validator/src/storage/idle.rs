//! Idle channels and the archive on disk: each of the ledger's runs is one [segment](super::segment), of records of a fixed length.
//!
//! A run is in order of deadline, so the records that fall due are read in sequence. To find one by its key, each
//! run has a hash table in memory, of 4.5 bytes a record, which says what pages to look on. That is no state: it is
//! built from the file, under a secret of this validator's, and building it checks the file against its digest. A copy on
//! disk spares the next start from reading the runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{FlushedRun, IdleAnswers, IdleLookups, IdleRecord, Slot};
use tollgate_protocol::{Epoch, codec, parallel};

use crate::storage::catalogue::Catalogue;
use crate::storage::disk::{Disk, INDEXES_DIR, SYNC_BYTES};
use crate::storage::page::{CONTENT_BYTES, Counts};
use crate::storage::segment::{Damaged, Segment};
use crate::wire::message::Span;

const RECORDS_PER_PAGE: usize = CONTENT_BYTES / IdleRecord::BYTES;
/// So many are read from one opening of their file.
const PAGES_AT_ONCE: usize = 32;
/// Half a cache line of entries, or up to twice that.
const ENTRIES_PER_BUCKET: u64 = 8;
/// Keys a saved index's checksum, so that one of another format is built again.
const INDEX_FORMAT: &str = "tollgate/idle-index/1";

/// The indexes of some runs.
#[derive(Clone)]
pub struct IdleFiles {
    /// For multiply-shift hashing (Dietzfelbinger et al., 1997), so that chosen ids cannot pile up in a new index.
    secret: u64,
    runs: BTreeMap<Epoch, Arc<RunIndex>>,
}

/// A page of a run.
#[derive(Clone, Copy)]
pub struct PageId {
    pub segment: Segment,
    pub number: u64,
    /// A Bloom filter of the keys that are looked for on it. It spares most of its records a search.
    filter: u64,
}

/// An id's hash is `bucket, tag`, and an entry is `tag, page`. In a run of 5 million a tag has 15 bits, so 1 lookup in
/// 3,000 reads a page for nothing.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RunIndex {
    segment: Segment,
    secret: u64,
    bucket_bits: u32,
    page_bits: u32,
    /// Where each bucket's entries begin, and where the last one's end.
    starts: Vec<u32>,
    entries: Vec<u32>,
}

/// Writes a run's file, unless an earlier snapshot has its records. It blocks.
pub fn write(disk: &dyn Disk, run: &FlushedRun) -> Option<Segment> {
    let (count, mut records) = run.records()?;
    let pages = (0..count.div_ceil(RECORDS_PER_PAGE)).map(|_| {
        let mut content = Vec::with_capacity(CONTENT_BYTES);
        records.by_ref().take(RECORDS_PER_PAGE).for_each(|it| content.extend(it.to_bytes()));
        content.resize(CONTENT_BYTES, 0);
        content
    });
    Some(Segment::write_pages(disk, Span::of_run(run.name), Counts { all: count as u64 }, pages))
}

impl Default for IdleFiles {
    /// For a program that takes no requests, and so needs no secret.
    fn default() -> Self {
        Self::new(0x9e37_79b9_7f4a_7c15)
    }
}

impl IdleFiles {
    pub fn new(secret: u64) -> Self {
        Self { secret: secret | 1, runs: BTreeMap::new() }
    }

    /// Forgets the runs that a catalogue no longer has, and returns those that are still to be indexed.
    pub fn follow(&mut self, catalogue: &Catalogue) -> Vec<Segment> {
        self.runs.retain(|_, index| catalogue.segments.contains(&index.segment));
        catalogue.runs().filter(|run| !self.runs.contains_key(&run.span.start)).copied().collect()
    }

    /// Reads a whole run. It blocks.
    pub fn index(&self, disk: &dyn Disk, segment: Segment) -> Result<RunIndex, Damaged> {
        let mut hashes = Vec::with_capacity(segment.counts.all as usize);
        for (number, content) in (0..).zip(segment.certified_pages(disk)) {
            let content = content?;
            let records = page_records(segment, number, &content);
            hashes.extend(records.map(|(_, record)| hash(self.secret, record.key())));
        }
        Ok(RunIndex::of(segment, self.secret, &hashes))
    }

    /// The same, unless the index was saved before. It blocks.
    pub fn load_or_index(&self, disk: &dyn Disk, segment: Segment) -> Result<RunIndex, Damaged> {
        // A fork's file of the same name may have pages that pass their own checksums.
        segment.read_index(disk).ok_or(Damaged(segment))?;
        if let Some(saved) = RunIndex::load(disk, segment) {
            return Ok(saved);
        }
        let index = self.index(disk, segment)?;
        index.save(disk);
        Ok(index)
    }

    /// Deletes the saved indexes of all other runs. It blocks.
    pub fn prune(&self, disk: &dyn Disk) {
        for name in disk.list(INDEXES_DIR) {
            if !name.parse().is_ok_and(|run| self.runs.contains_key(&Epoch(run))) {
                disk.remove(&format!("{INDEXES_DIR}/{name}"));
            }
        }
    }

    pub fn insert(&mut self, index: RunIndex) {
        self.runs.insert(index.segment.span.start, Arc::new(index));
    }

    /// The pages that have all that is looked up, unless a run is not indexed.
    pub fn pages(&self, lookups: &IdleLookups) -> Option<Vec<PageId>> {
        let page = |place: u32| u64::from(place) / RECORDS_PER_PAGE as u64;
        let mut pages = Vec::new();
        for name in &lookups.runs {
            let index = self.runs.get(name)?;
            let mut filters = BTreeMap::<u64, u64>::new();
            for key in lookups.keys(*name) {
                for number in index.pages(key) {
                    *filters.entry(number).or_default() |= filter_bit(key);
                }
            }
            for (_, places) in lookups.due.iter().filter(|(run, _)| run == name) {
                let numbers = page(places.start)..=page(places.end - 1);
                filters.extend(numbers.map(|number| (number, u64::MAX)));
            }
            let segment = index.segment;
            pages.extend(filters.into_iter().map(|(number, filter)| PageId {
                segment,
                number,
                filter,
            }));
        }
        Some(pages)
    }

    /// About how many pages one question's keys, which are all of one kind, are on. It goes by a sample that their sender cannot predict.
    pub fn estimate_pages(&self, lookups: &IdleLookups) -> usize {
        const SAMPLE: usize = 32;
        let Some(keys) = lookups.runs.first().map(|run| lookups.keys(*run)) else { return 0 };
        let stride = keys.len().div_ceil(SAMPLE);
        let is_sampled =
            |key: &&_| ((hash(self.secret, key) >> 32) as usize).is_multiple_of(stride);
        let indexes = Vec::from_iter(lookups.runs.iter().filter_map(|run| self.runs.get(run)));
        let copies = |key| indexes.iter().filter(|index| index.pages(key).next().is_some()).count();
        stride * keys.iter().filter(is_sampled).map(copies).sum::<usize>()
    }

    /// The records that are looked up in this catalogue's runs, from this disk alone. It blocks.
    pub fn find(
        &mut self,
        catalogue: &Catalogue,
        disk: &dyn Disk,
        lookups: &IdleLookups,
    ) -> Result<Vec<(Slot, IdleRecord)>, Damaged> {
        for segment in self.follow(catalogue) {
            self.insert(self.index(disk, segment)?);
        }
        let pages = self.pages(lookups).expect("a ledger's runs are in its catalogue");
        let read = |pages: &[PageId]| vec![read(disk, pages, lookups)];
        let found = parallel::flat_map_chunks(&pages, PAGES_AT_ONCE, read);
        Ok(found.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }
}

fn hash(secret: u64, key: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|place| key[place])).wrapping_mul(secret)
}

/// Every record of a run that has just been found whole. It blocks.
pub fn records(disk: &dyn Disk, segment: Segment) -> impl Iterator<Item = (Slot, IdleRecord)> {
    (0..segment.pages).flat_map(move |number| {
        let content = segment.page(disk, number).expect("it was just read");
        Vec::from_iter(page_records(segment, number, &content))
    })
}

/// The records on these pages that are looked up. It blocks.
pub fn read(
    disk: &dyn Disk,
    pages: &[PageId],
    lookups: &IdleLookups,
) -> Result<Vec<(Slot, IdleRecord)>, Damaged> {
    let mut found = Vec::new();
    let of_runs = pages.chunk_by(|one, other| one.segment.span == other.segment.span);
    for pages in of_runs.flat_map(|pages| pages.chunks(PAGES_AT_ONCE)) {
        let numbers = Vec::from_iter(pages.iter().map(|page| page.number));
        for (page, content) in pages.iter().zip(pages[0].segment.each_page(disk, &numbers)?) {
            found.extend(page.wanted(&content, lookups));
        }
    }
    Ok(found)
}

impl PageId {
    /// The records in its content that are looked up.
    pub fn wanted(self, content: &[u8], lookups: &IdleLookups) -> Vec<(Slot, IdleRecord)> {
        let is_wanted = |(slot, record): &(Slot, IdleRecord)| {
            self.filter & filter_bit(record.key()) != 0 && lookups.wants(*slot, record)
        };
        page_records(self.segment, self.number, content).filter(is_wanted).collect()
    }
}

fn filter_bit(key: &[u8; 32]) -> u64 {
    1 << (u32::from(key[0]) % u64::BITS)
}

fn page_records(
    segment: Segment,
    number: u64,
    content: &[u8],
) -> impl Iterator<Item = (Slot, IdleRecord)> {
    let places = number * RECORDS_PER_PAGE as u64..segment.counts.all;
    let record = move |(place, bytes)| {
        let slot = Slot { run: segment.span.start, place: place as u32 };
        (slot, IdleRecord::from_bytes(bytes).expect("a page holds what was written"))
    };
    places.zip(content.chunks_exact(IdleRecord::BYTES)).map(record)
}

impl RunIndex {
    /// A counting sort, by bucket.
    fn of(segment: Segment, secret: u64, hashes: &[u64]) -> Self {
        let bucket_bits = (segment.counts.all / ENTRIES_PER_BUCKET).max(2).ilog2();
        let mut index = Self {
            segment,
            secret,
            bucket_bits,
            page_bits: segment.pages.next_power_of_two().ilog2(),
            starts: vec![0; (1 << bucket_bits) + 1],
            entries: vec![0; hashes.len()],
        };
        for &hash in hashes {
            let (bucket, _) = index.split(hash);
            index.starts[bucket] += 1;
        }
        let mut end = 0;
        for start in &mut index.starts {
            end += *start;
            *start = end;
        }
        for (place, &hash) in hashes.iter().enumerate() {
            let (bucket, tag) = index.split(hash);
            index.starts[bucket] -= 1;
            index.entries[index.starts[bucket] as usize] = tag | (place / RECORDS_PER_PAGE) as u32;
        }
        index
    }

    fn save(&self, disk: &dyn Disk) {
        let mut bytes = codec::encode(self);
        bytes.extend(blake3::derive_key(INDEX_FORMAT, &bytes));
        let file = index_file(self.segment);
        disk.remove(&file);
        bytes.chunks(SYNC_BYTES).for_each(|part| disk.append(&file, part));
    }

    fn load(disk: &dyn Disk, segment: Segment) -> Option<Self> {
        let file = disk.read(&index_file(segment), 0, usize::MAX)?;
        let (bytes, checksum) = file.split_last_chunk()?;
        if blake3::derive_key(INDEX_FORMAT, bytes) != *checksum {
            return None;
        }
        Self::try_from_slice(bytes).ok().filter(|index| index.segment == segment)
    }

    /// The pages that a key may be on.
    fn pages(&self, key: &[u8; 32]) -> impl Iterator<Item = u64> + use<'_> {
        let (bucket, tag) = self.split(hash(self.secret, key));
        let entries = &self.entries[self.starts[bucket] as usize..self.starts[bucket + 1] as usize];
        let pages = entries.iter().map(move |entry| u64::from(entry ^ tag));
        pages.filter(|page| page >> self.page_bits == 0)
    }

    fn split(&self, hash: u64) -> (usize, u32) {
        let tag =
            (hash << self.bucket_bits >> u32::BITS) as u32 >> self.page_bits << self.page_bits;
        ((hash >> (u64::BITS - self.bucket_bits)) as usize, tag)
    }
}

fn index_file(run: Segment) -> String {
    format!("{INDEXES_DIR}/{}", run.span.start.0)
}

/// A validator's files of idle channels, with no validator around them, for measuring a ledger.
#[derive(Clone, Default)]
pub struct IdleArchive {
    catalogue: Catalogue,
    files: IdleFiles,
}

impl IdleArchive {
    /// Writes and indexes the runs that a snapshot has given up, and deletes those that are over. It blocks.
    pub fn flush(&self, disk: &dyn Disk, runs: &[FlushedRun]) -> Option<Self> {
        let catalogue =
            Catalogue { segments: self.catalogue.with_runs(disk, runs), ..self.catalogue.clone() };
        for old in self.catalogue.runs().filter(|old| !catalogue.segments.contains(old)) {
            disk.remove(&old.span.file());
        }
        let mut flushed = Self { catalogue, files: self.files.clone() };
        flushed.answer(disk, &IdleLookups::default())?;
        Some(flushed)
    }

    /// Answers a ledger's lookups, unless a file is damaged. It blocks.
    pub fn answer(&mut self, disk: &dyn Disk, lookups: &IdleLookups) -> Option<IdleAnswers> {
        Some(lookups.answer(self.files.find(&self.catalogue, disk, lookups).ok()?))
    }

    /// The size of its files.
    pub fn bytes(&self) -> u64 {
        self.catalogue.runs().map(|run| run.index_range().end).sum()
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Block, Ledger, Preload};
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{
        ByteCount, ChannelId, ChannelTerms, Digest, Genesis, Network, Params, RelayId, Timestamp,
    };

    use super::*;
    use crate::storage::disk::MemoryDisk;

    const CHANNELS: u32 = 40_000;

    fn id(number: u32) -> ChannelId {
        ChannelId(Digest::of("channel", &number).0)
    }

    /// A ledger whose channels are all on disk, and expire in epochs 30 to 32.
    struct World {
        ledger: Ledger,
        disk: MemoryDisk,
        archive: IdleArchive,
        height: u64,
    }

    impl World {
        fn new() -> Self {
            let params =
                Params { channel_epochs: 30, claim_epochs: 1, ..Params::for_epoch_ms(12_000) };
            let draft = Authority::new(params, Vec::new()).network().clone();
            let mut preload = Preload::new(&draft);
            for number in 0..CHANNELS {
                let deposit = ByteCount(u64::from(number + 1) << 16);
                let expires = Epoch(30 + u64::from(number % 3));
                preload.channel(ChannelTerms {
                    id: id(number),
                    relay: RelayId([1; 32]),
                    deposit,
                    expires,
                });
            }
            let mut bytes = Vec::new();
            let snapshot = preload.finish().write(&mut bytes).ok();
            let network = Network::new(Genesis { snapshot, ..draft.genesis().clone() }).unwrap();
            let ledger = Ledger::inherit(&network, &*bytes).unwrap();
            let mut world = Self {
                ledger,
                disk: MemoryDisk::default(),
                archive: IdleArchive::default(),
                height: 0,
            };
            world.settle_through(15);
            world
        }

        fn settle_through(&mut self, epoch: u64) {
            while self.ledger.checkpoint().and_then(|tip| tip.settled) < Some(Epoch(epoch)) {
                let answers = self.archive.answer(&self.disk, &self.ledger.idle_lookups([]));
                self.ledger.provide(answers.unwrap());
                self.height += 1;
                self.ledger.execute(&Block {
                    height: self.height,
                    time: Timestamp(500 * self.height),
                    drained: true,
                    transactions: &[],
                });
                let flushed = self.ledger.snapshot().flush_nullifiers();
                self.archive = self.archive.flush(&self.disk, &flushed.runs).unwrap();
                self.ledger.drop_idle_channels(flushed.before);
            }
        }

        fn deposit(&mut self, number: u32) -> Option<Option<u64>> {
            let answers =
                self.archive.answer(&self.disk, &self.ledger.lookups_of([id(number)], 1))?;
            Some(self.ledger.view(&answers).look_up(id(number))?.map(|it| it.terms.deposit.0 >> 16))
        }
    }

    #[test]
    fn a_question_is_priced_by_about_as_many_pages_as_it_reads() {
        let world = World::new();
        let pages = |numbers: std::ops::Range<u32>| {
            world
                .archive
                .files
                .estimate_pages(&world.ledger.lookups_of(numbers.map(id), usize::MAX))
        };
        assert!((512..2048).contains(&pages(0..1024)), "{}", pages(0..1024));
        assert_eq!(pages(0..20), 20);
        assert_eq!(pages(CHANNELS..CHANNELS + 1024), 0);
    }

    #[test]
    fn every_idle_channel_is_found_in_about_one_read_and_refunded_in_its_last_epoch() {
        let mut world = World::new();
        assert!(world.ledger.snapshot_bytes() < 1_000 && world.ledger.channel(id(0)).is_none());
        for number in (0..2 * CHANNELS).step_by(37) {
            let expected = (number < CHANNELS).then_some(u64::from(number) + 1);
            assert_eq!(world.deposit(number), Some(expected));
        }
        let strangers = world.ledger.lookups_of((CHANNELS..2 * CHANNELS).map(id), usize::MAX);
        assert!(world.archive.files.pages(&strangers).unwrap().len() < 10);

        let escrow = world.ledger.supply().escrow;
        world.settle_through(29);
        assert_eq!(world.ledger.supply().escrow, escrow);
        world.settle_through(31);
        assert_eq!([0, 2].map(|number| world.deposit(number)), [Some(None), Some(Some(3))]);
        world.settle_through(34);
        let supply = world.ledger.supply();
        assert_eq!((supply.escrow.0, supply.total()), (0, world.ledger.issued()));
        assert_eq!(world.ledger.account(id(6).account()).balance.0, 7 << 16);
        assert_eq!((world.ledger.record_counts().channels, world.disk.list("notes").len()), (0, 0));
    }

    #[test]
    fn a_damaged_page_is_never_taken_to_say_that_there_is_no_such_channel() {
        let mut world = World::new();
        let segment = *world.archive.catalogue.runs().next().unwrap();
        let mut file = world.disk.read(&segment.span.file(), 0, usize::MAX).unwrap();
        file[100] ^= 1;
        world.disk.write(&segment.span.file(), &file);
        let found = Vec::from_iter((0..CHANNELS).step_by(3).map(|number| world.deposit(number)));
        assert!(found.contains(&None) && !found.contains(&Some(None)));
        assert!(world.archive.files.index(&world.disk, segment).is_err());
        assert_eq!(world.archive.catalogue.repair(&world.disk), []);
        assert!(world.archive.files.index(&world.disk, segment).is_ok());
    }

    #[test]
    fn a_start_reads_no_run_whose_index_it_has_saved_and_trusts_no_damaged_index() {
        let world = World::new();
        let disk = &world.disk;
        let segment = *world.archive.catalogue.runs().next().unwrap();
        let start = |secret| IdleFiles::new(secret).load_or_index(disk, segment);
        let pages = |index: RunIndex| {
            Vec::from_iter((0..CHANNELS).flat_map(|number| index.pages(&id(number).0)))
        };
        let secret = IdleFiles::default().secret;
        let expected = pages(start(secret).unwrap());

        // Whoever reads a page of the run now fails.
        let run = disk.read(&segment.span.file(), 0, usize::MAX).unwrap();
        let mut garbled = run.clone();
        garbled[..segment.index_range().start as usize].fill(0);
        disk.write(&segment.span.file(), &garbled);
        assert_eq!(pages(start(!secret).expect("it has read the run")), expected);

        disk.write(&segment.span.file(), &run);
        let saved = disk.read(&index_file(segment), 0, usize::MAX).unwrap();
        let mut flipped = saved.clone();
        flipped[saved.len() / 2] ^= 1;
        for damaged in [&flipped[..], &saved[..saved.len() / 2], &[]] {
            disk.write(&index_file(segment), damaged);
            assert_eq!(pages(start(secret).unwrap()), expected);
        }
        disk.remove(&segment.span.file());
        assert!(start(secret).is_err());

        world.archive.files.prune(disk);
        assert!(disk.exists(&index_file(segment)));
        IdleFiles::default().prune(disk);
        assert!(!disk.exists(&index_file(segment)));
    }
}
