//! Idle channels, which wait on disk for a claim or for their deadline.
//!
//! Most channels are abandoned within hours, and stay for two days. So every [`IDLE_EPOCHS`] a *sweep* goes through
//! the active table, a little in each block, and moves the channels that nothing has changed for as long to a new
//! *run*. A run is never changed, and is in order of deadline. One bit says of each record that it has been taken back:
//! by a transaction that changes it, or in the last epoch before its deadline. So only the active table expires channels.
//!
//! All of that follows from the log. Whether a run's records are in memory does not: a snapshot *flushes* finished
//! runs as it does [nullifiers](crate::nullifiers), and the caller then [looks up](IdleLookups) what a block needs.

mod lookups;
mod lost;

use std::ops::Range;
use std::sync::Arc;

use tollgate_protocol::{Amount, ChannelId, Epoch};

pub use self::lookups::{IdleAnswers, IdleChannel, IdleLookups, LedgerView, Slot};
use crate::channels::Channel;
use crate::table::{Deadline, Position, Record, Table};

/// An hour. Every lookup on disk goes through each run's index, and there are `2 days / IDLE_EPOCHS` runs.
pub const IDLE_EPOCHS: u64 = 6;
/// A few milliseconds' work. At one block a second, a sweep gets through 59 million active channels in its hour.
const SWEPT_AT_ONCE: usize = 16_384;
/// As many as one block expires.
const RECALLED_AT_ONCE: u32 = 8192;

state! {
    #[derive(Default)]
    pub(crate) struct Idle {
        /// Oldest first.
        runs: Vec<Run>,
        /// The last channel that the sweep of the last run has looked at, until it is over.
        swept: Option<Position>,
        next_sweep: Epoch,
        /// Of the channels that have not been taken back.
        count: u64,
        escrow: Amount,
        /// For the block that is running.
        #[borsh(skip)]
        answers: IdleAnswers,
        /// What that block has taken back.
        #[borsh(skip)]
        woken: Vec<(Slot, IdleChannel)>,
    }

    struct Run {
        /// The epoch that was taking claims when its sweep began.
        name: Epoch,
        finished_in: Option<Epoch>,
        /// When its last record was taken back.
        emptied_in: Option<Epoch>,
        /// Until they are flushed. All are in one bucket, so a record's offset is its place.
        records: Option<Table<Channel>>,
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
    /// No other has this name.
    pub name: Epoch,
    records: Option<Table<Channel>>,
}

impl FlushedRun {
    /// How many records it has, and those in order, unless an earlier snapshot has flushed them.
    pub fn records(&self) -> Option<(usize, impl Iterator<Item = IdleChannel>)> {
        let records = self.records.as_ref()?;
        Some((records.len(), records.iter().cloned().map(IdleChannel)))
    }
}

impl Idle {
    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn escrow(&self) -> Amount {
        self.escrow
    }

    pub fn set_answers(&mut self, answers: IdleAnswers) {
        self.answers = answers;
    }

    /// Forgets the answers, and returns the records that the block has taken back.
    pub fn end_block(&mut self) -> Vec<(Slot, IdleChannel)> {
        self.answers = IdleAnswers::default();
        std::mem::take(&mut self.woken)
    }

    /// An idle channel, for the block that is running.
    ///
    /// # Panics
    ///
    /// If it may be on disk and was not looked up. To go on could lose a receipt that is saved.
    pub fn get(&self, id: &ChannelId) -> Option<(Slot, &Channel)> {
        self.find(id, &self.answers).expect("a channel was not looked up")
    }

    /// Whether there is such an idle channel, unless that takes an answer which is not among these.
    pub fn find<'a>(
        &'a self,
        id: &ChannelId,
        answers: &'a IdleAnswers,
    ) -> Option<Option<(Slot, &'a Channel)>> {
        let in_memory = self.runs.iter().rev().find_map(|run| {
            let records = run.records.as_ref()?;
            let position = records.find(id).filter(|position| !run.is_taken(position.offset))?;
            Some((Slot { run: run.name, place: position.offset }, records.at(position)))
        });
        if in_memory.is_some() || self.on_disk().next().is_none() {
            return Some(in_memory);
        }
        let is_current = |slot: &Slot| {
            self.runs.iter().any(|run| run.name == slot.run && !run.is_taken(slot.place))
        };
        let mut copies = answers.copies(id, self.on_disk())?.iter();
        Some(copies.find(|(slot, _)| is_current(slot)).map(|(slot, channel)| (*slot, channel)))
    }

    /// Moves an idle channel back to the active table.
    pub fn wake(&mut self, active: &mut Table<Channel>, id: &ChannelId) {
        if let Some((slot, channel)) = self.get(id) {
            let channel = channel.clone();
            self.take_back(active, slot, channel);
        }
    }

    /// Moves back some of the channels whose last epoch is `claiming`.
    pub fn recall(&mut self, active: &mut Table<Channel>, claiming: Epoch, now: Epoch) {
        for (name, places) in self.due(claiming) {
            for place in places.clone() {
                let run = self.run(name);
                let slot = Slot { run: name, place };
                let channel = match &run.records {
                    _ if run.is_taken(place) => continue,
                    Some(records) => {
                        records.at(Position { deadline: Deadline::NEVER, offset: place }).clone()
                    }
                    None => self.answers.at(slot).expect("a due channel was not read").clone(),
                };
                self.take_back(active, slot, channel);
            }
            let run = self.run(name);
            run.recalled = places.end;
            if run.finished_in.is_some() && run.recalled == run.len() {
                run.emptied_in = Some(now);
            }
        }
        // Until then a snapshot lists its file, so that the list follows from the epoch alone.
        self.runs.retain(|run| run.emptied_in.is_none_or(|emptied| emptied >= now));
    }

    /// Goes on with the sweep, or begins one if it is time.
    pub fn sweep(&mut self, active: &mut Table<Channel>, claiming: Epoch, now: Epoch) {
        if self.swept.is_none() && claiming >= self.next_sweep {
            self.next_sweep = Epoch((claiming.0 / IDLE_EPOCHS + 1) * IDLE_EPOCHS);
            // Those with earlier deadlines would be back too soon.
            let deadline = claiming.plus(IDLE_EPOCHS).into();
            self.swept = Some(Position { deadline, offset: u32::MAX });
            self.runs.push(Run::new(claiming));
        }
        let (Some(mut swept), Some(run)) = (self.swept, self.runs.last_mut()) else { return };
        for _ in 0..SWEPT_AT_ONCE {
            let Some(position) = active.next_after(swept) else {
                self.swept = None;
                run.finished_in = Some(now);
                self.runs.pop_if(|run| run.recalled == run.len());
                return;
            };
            swept = position;
            let channel = active.at(position);
            // A run takes no channel twice: one that it gave back has changed since, or is due.
            if position.deadline > claiming.into() && channel.is_idle(run.name, IDLE_EPOCHS) {
                self.count += 1;
                self.escrow += channel.escrow();
                run.push(position.deadline, active.remove(position));
            }
        }
        self.swept = Some(swept);
    }

    /// Gives up the records of the runs that were finished before this epoch, and lists all such runs.
    pub fn flush(&mut self, before: Epoch) -> Vec<FlushedRun> {
        let finished = self.runs.iter_mut().filter(|run| run.was_finished(before));
        finished.map(|run| FlushedRun { name: run.name, records: run.records.take() }).collect()
    }

    pub fn build_index(&self) {
        self.runs.iter().flat_map(|run| &run.records).for_each(Table::build_index);
    }

    /// The runs whose records are on disk, and may be needed.
    fn on_disk(&self) -> impl Iterator<Item = Epoch> {
        let runs = self.runs.iter().filter(|run| run.records.is_none() && run.emptied_in.is_none());
        runs.map(|run| run.name)
    }

    /// The places that the next block recalls, earliest deadline first.
    fn due(&self, claiming: Epoch) -> Vec<(Epoch, Range<u32>)> {
        let mut due = Vec::new();
        for run in &self.runs {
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

    fn take_back(&mut self, active: &mut Table<Channel>, slot: Slot, channel: Channel) {
        debug_assert!(active.find(channel.key()).is_none(), "a channel is in one place");
        self.count -= 1;
        self.escrow -= channel.escrow();
        self.woken.push((slot, IdleChannel(channel.clone())));
        let run = self.run(slot.run);
        Arc::make_mut(&mut run.taken)[slot.place as usize / 64] |= 1 << (slot.place % 64);
        let group = run.deadlines.partition_point(|&(_, end)| end <= slot.place);
        active.insert(run.deadlines[group].0, channel);
    }

    fn run(&mut self, name: Epoch) -> &mut Run {
        self.runs.iter_mut().find(|run| run.name == name).expect("the run was just seen")
    }
}

impl Run {
    fn new(name: Epoch) -> Self {
        Self {
            name,
            finished_in: None,
            emptied_in: None,
            records: Some(Table::default()),
            deadlines: Vec::new(),
            taken: Arc::default(),
            recalled: 0,
        }
    }

    fn len(&self) -> u32 {
        self.deadlines.last().map_or(0, |&(_, end)| end)
    }

    fn is_taken(&self, place: u32) -> bool {
        self.taken[place as usize / 64] >> (place % 64) & 1 == 1
    }

    fn was_finished(&self, before: Epoch) -> bool {
        self.finished_in.is_some_and(|finished| finished < before)
    }

    fn push(&mut self, deadline: Deadline, channel: Channel) {
        let end = self.len() + 1;
        self.deadlines.pop_if(|(last, _)| *last == deadline);
        self.deadlines.push((deadline, end));
        Arc::make_mut(&mut self.taken).resize(end.div_ceil(64) as usize, 0);
        let records = self.records.as_mut().expect("only a finished run is flushed");
        records.insert(Deadline::NEVER, channel);
    }
}
