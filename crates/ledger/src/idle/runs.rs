//! Runs: lists of records that are written to disk once, and read back by key or by deadline.
//!
//! A run is never changed, and is in order of deadline. One bit says of each record that it has been taken back.
//! All of that follows from the log. Whether a run's records are in memory does not: a snapshot *flushes* finished
//! runs as it does [nullifiers](crate::nullifiers), and the caller then [looks up](super::IdleLookups) what a block needs.

use std::ops::Range;
use std::sync::Arc;

use borsh::BorshSerialize;
use tollgate_protocol::Epoch;

use super::lookups::Answers;
use super::{IdleRecord, Slot};
use crate::archive::Part;
use crate::channels::Channel;
use crate::table::{Deadline, Position, Record, Table};

/// As many channels as one block expires.
const RECALLED_AT_ONCE: u32 = 8192;

state! {
    /// Oldest first. Only the last can be unfinished.
    pub(crate) struct Runs<R: Record>(pub(super) Vec<Run<R>>);

    pub(super) struct Run<R: Record> {
        pub name: Epoch,
        finished_in: Option<Epoch>,
        /// When its last record was taken back.
        emptied_in: Option<Epoch>,
        /// Until they are flushed. All are in one bucket, so a record's offset is its place.
        pub records: Option<Table<R>>,
        /// Each deadline, and the place after its last record.
        deadlines: Vec<(Deadline, u32)>,
        /// A bit for each record.
        taken: Arc<Vec<u64>>,
        /// The records before this place were taken back for their deadlines.
        recalled: u32,
    }
}

/// A run that a snapshot needs on disk.
#[derive(Debug)]
pub struct FlushedRun {
    /// No other has this name. It is the epoch in which the run began, plus [`crate::ARCHIVE_RUNS`] for the archive's.
    pub name: Epoch,
    records: Option<Records>,
}

#[derive(Debug)]
pub(crate) enum Records {
    Channels(Table<Channel>),
    Archive(Table<Part>),
}

impl FlushedRun {
    /// How many records it has, and those in order, unless an earlier snapshot has flushed them.
    pub fn records(&self) -> Option<(usize, Box<dyn Iterator<Item = IdleRecord> + '_>)> {
        fn encode<R: Record + BorshSerialize>(
            table: &Table<R>,
        ) -> (usize, Box<dyn Iterator<Item = IdleRecord> + '_>) {
            (table.len(), Box::new(table.iter().map(IdleRecord::of)))
        }
        Some(match self.records.as_ref()? {
            Records::Channels(table) => encode(table),
            Records::Archive(table) => encode(table),
        })
    }
}

impl<R: Record<Key: Ord>> Runs<R> {
    /// The records with this key that are in memory, and have not been taken back.
    pub fn in_memory(&self, key: &R::Key) -> impl Iterator<Item = (Slot, &R)> {
        let runs = self.0.iter().filter_map(|run| Some((run, run.records.as_ref()?)));
        runs.flat_map(move |(run, records)| {
            let positions = records.positions_of(key).filter(|at| !run.is_taken(at.offset));
            positions.map(|at| (Slot { run: run.name, place: at.offset }, records.at(at)))
        })
    }

    /// The same for those on disk, unless that takes an answer which is not among these.
    pub fn on_disk<'a>(
        &self,
        key: &R::Key,
        answers: &'a Answers<R::Key, R>,
    ) -> Option<Vec<(Slot, &'a R)>> {
        if self.flushed().next().is_none() {
            return Some(Vec::new());
        }
        let copies = answers.copies(key, self.flushed())?.iter();
        Some(copies.filter(|(slot, _)| self.has(*slot)).map(|(slot, it)| (*slot, it)).collect())
    }

    /// Whether a record is in one of these runs, and has not been taken back.
    pub fn has(&self, slot: Slot) -> bool {
        self.0.iter().any(|run| run.name == slot.run && !run.is_taken(slot.place))
    }

    /// The runs whose records are on disk, and may be needed.
    pub fn flushed(&self) -> impl Iterator<Item = Epoch> {
        let runs = self.0.iter().filter(|run| run.records.is_none() && run.emptied_in.is_none());
        runs.map(|run| run.name)
    }

    /// Begins a run, once the last is finished.
    pub fn begin(&mut self, name: Epoch) {
        self.0.push(Run {
            name,
            finished_in: None,
            emptied_in: None,
            records: Some(Table::default()),
            deadlines: Vec::new(),
            taken: Arc::default(),
            recalled: 0,
        });
    }

    /// The name of the unfinished run, and how many records it has.
    pub fn unfinished(&self) -> (Epoch, u32) {
        let run = self.0.last().expect("a run has begun");
        (run.name, run.len())
    }

    /// Adds to the unfinished run. No record of it may have a later deadline.
    pub fn push(&mut self, deadline: Deadline, record: R) {
        let run = self.0.last_mut().expect("a run has begun");
        let end = run.len() + 1;
        run.deadlines.pop_if(|(last, _)| *last == deadline);
        run.deadlines.push((deadline, end));
        Arc::make_mut(&mut run.taken).resize(end.div_ceil(64) as usize, 0);
        let records = run.records.as_mut().expect("only a finished run is flushed");
        records.insert(Deadline::NEVER, record);
    }

    pub fn finish(&mut self, now: Epoch) {
        self.0.last_mut().expect("a run has begun").finished_in = Some(now);
        self.0.pop_if(|run| run.recalled == run.len());
    }

    /// Marks a record as taken back, and returns its deadline.
    pub fn take(&mut self, slot: Slot) -> Deadline {
        let run = self.run(slot.run);
        Arc::make_mut(&mut run.taken)[slot.place as usize / 64] |= 1 << (slot.place % 64);
        run.deadlines[run.deadlines.partition_point(|&(_, end)| end <= slot.place)].0
    }

    /// The places that the next [recall](Self::recall) takes, earliest deadline first.
    pub fn due(&self, claiming: Epoch) -> Vec<(Epoch, Range<u32>)> {
        let mut due = Vec::new();
        for run in &self.0 {
            let mut start = run.recalled;
            let left = run.deadlines.partition_point(|&(_, end)| end <= start);
            for &(deadline, end) in &run.deadlines[left..] {
                if deadline > claiming.into() {
                    break;
                }
                due.push((deadline, run.name, std::mem::replace(&mut start, end)..end));
            }
        }
        due.sort_by_key(|&(deadline, name, _)| (deadline, name));
        let mut room = RECALLED_AT_ONCE;
        let fit = |(_, name, places): (_, _, Range<u32>)| {
            let count = room.min(places.end - places.start);
            room -= count;
            (count > 0).then_some((name, places.start..places.start + count))
        };
        due.into_iter().map_while(fit).collect()
    }

    /// Takes back some of the records whose last epoch is `claiming`.
    pub fn recall(
        &mut self,
        claiming: Epoch,
        now: Epoch,
        answers: &Answers<R::Key, R>,
    ) -> Vec<(Slot, Deadline, R)> {
        let mut recalled = Vec::new();
        for (name, places) in self.due(claiming) {
            for place in places.clone() {
                let run = self.run(name);
                let slot = Slot { run: name, place };
                let record = match &run.records {
                    _ if run.is_taken(place) => continue,
                    Some(records) => {
                        records.at(Position { deadline: Deadline::NEVER, offset: place }).clone()
                    }
                    None => answers.at(slot).expect("a due record was not read").clone(),
                };
                recalled.push((slot, self.take(slot), record));
            }
            let run = self.run(name);
            run.recalled = places.end;
            if run.finished_in.is_some() && run.recalled == run.len() {
                run.emptied_in = Some(now);
            }
        }
        self.forget_emptied(now);
        recalled
    }

    /// Until its epoch is over a snapshot lists an emptied run's file, so that the list follows from the epoch alone.
    pub fn forget_emptied(&mut self, now: Epoch) {
        self.0.retain(|run| run.emptied_in.is_none_or(|emptied| emptied >= now));
    }

    /// Gives up the records of the runs that were finished before this epoch, and lists all such runs.
    pub fn flush(&mut self, before: Epoch, kind: fn(Table<R>) -> Records) -> Vec<FlushedRun> {
        let finished =
            self.0.iter_mut().filter(|run| run.finished_in.is_some_and(|at| at < before));
        finished
            .map(|run| FlushedRun { name: run.name, records: run.records.take().map(kind) })
            .collect()
    }

    pub fn build_index(&self) {
        self.0.iter().flat_map(|run| &run.records).for_each(Table::build_index);
    }

    fn run(&mut self, name: Epoch) -> &mut Run<R> {
        self.0.iter_mut().find(|run| run.name == name).expect("the run was just seen")
    }
}

impl<R: Record> Default for Runs<R> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<R: Record> Run<R> {
    pub fn is_taken(&self, place: u32) -> bool {
        self.taken[place as usize / 64] >> (place % 64) & 1 == 1
    }

    fn len(&self) -> u32 {
        self.deadlines.last().map_or(0, |&(_, end)| end)
    }
}
