//! Idle channels, which wait on disk for a claim or for their deadline.
//!
//! Most channels are abandoned within hours, and stay for two days. So every few epochs a *sweep* goes through
//! the active table, a little in each block, and moves the channels that nothing has changed for as long to a new
//! [run](runs). A record is taken back by a transaction that changes it, or in the last epoch before its deadline.
//! So only the active table expires channels.

mod lookups;
mod lost;
mod runs;

use tollgate_protocol::{Amount, ChannelId, Epoch, Version};

pub(crate) use self::lookups::Answers;
pub use self::lookups::{IdleAnswers, IdleLookups, IdleRecord, LedgerView, Slot};
pub use self::runs::FlushedRun;
pub(crate) use self::runs::{Records, Runs};
use crate::channels::Channel;
use crate::table::{Deadline, Position, Record, Table};

/// The most epochs between two sweeps: an hour. Every lookup on disk goes through the index of each run of 2 days.
pub const IDLE_EPOCHS: u64 = 6;
/// A few milliseconds' work. At one block a second, a sweep gets through 59 million active channels in an hour.
const SWEPT_AT_ONCE: usize = 16_384;

state! {
    #[derive(Default)]
    pub(crate) struct Idle {
        /// Each is named by the epoch that was taking claims when its sweep began.
        runs: Runs<Channel>,
        /// The last channel that the sweep of the last run has looked at, until it is over.
        swept: Option<Position>,
        next_sweep: Epoch,
        /// Of the channels that have not been taken back.
        count: u64,
        escrow: Amount,
        /// For the block that is running.
        #[borsh(skip)]
        answers: Answers<ChannelId, Channel>,
        /// What that block has taken back.
        #[borsh(skip)]
        woken: Vec<(Slot, IdleRecord)>,
    }
}

impl Idle {
    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn escrow(&self) -> Amount {
        self.escrow
    }

    /// Forgets the answers, and returns the records that the block has taken back.
    pub fn end_block(&mut self) -> Vec<(Slot, IdleRecord)> {
        self.answers = Answers::default();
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
        answers: &'a Answers<ChannelId, Channel>,
    ) -> Option<Option<(Slot, &'a Channel)>> {
        match self.runs.in_memory(id).next() {
            None => Some(self.runs.on_disk(id, answers)?.pop()),
            found => Some(found),
        }
    }

    /// Moves an idle channel back to the active table.
    pub fn wake(&mut self, active: &mut Table<Channel>, id: &ChannelId) {
        if let Some((slot, channel)) = self.get(id) {
            let channel = channel.clone();
            let deadline = self.runs.take(slot);
            self.put_back(active, slot, deadline, channel);
        }
    }

    /// Moves back some of the channels whose last epoch is `claiming`.
    pub fn recall(&mut self, active: &mut Table<Channel>, claiming: Epoch, now: Epoch) {
        for (slot, deadline, channel) in self.runs.recall(claiming, now, &self.answers) {
            self.put_back(active, slot, deadline, channel);
        }
    }

    /// Goes on with the sweep, or begins one if it is time.
    pub fn sweep(
        &mut self,
        active: &mut Table<Channel>,
        version: Version,
        claiming: Epoch,
        now: Epoch,
    ) {
        let idle_epochs = if version < Version::FOURTH { IDLE_EPOCHS } else { IDLE_EPOCHS / 2 };
        if self.swept.is_none() && claiming >= self.next_sweep {
            self.next_sweep = Epoch((claiming.0 / idle_epochs + 1) * idle_epochs);
            // Those with earlier deadlines would be back too soon.
            let deadline = claiming.plus(IDLE_EPOCHS).into();
            self.swept = Some(Position { deadline, offset: u32::MAX });
            self.runs.begin(claiming);
        }
        let Some(mut swept) = self.swept else { return };
        let (began, _) = self.runs.unfinished();
        for _ in 0..SWEPT_AT_ONCE {
            let Some(position) = active.next_after(swept) else {
                self.swept = None;
                return self.runs.finish(now);
            };
            swept = position;
            let channel = active.at(position);
            // A run takes no channel twice: one that it gave back has changed since, or is due.
            if position.deadline > claiming.into() && channel.is_idle(began, idle_epochs) {
                self.count += 1;
                self.escrow += channel.escrow();
                self.runs.push(position.deadline, active.remove(position));
            }
        }
        self.swept = Some(swept);
    }

    /// Gives up the records of the runs that were finished before this epoch, and lists all such runs.
    pub fn flush(&mut self, before: Epoch) -> Vec<FlushedRun> {
        self.runs.flush(before, Records::Channels)
    }

    pub fn build_index(&self) {
        self.runs.build_index();
    }

    fn put_back(
        &mut self,
        active: &mut Table<Channel>,
        slot: Slot,
        deadline: Deadline,
        channel: Channel,
    ) {
        debug_assert!(active.find(channel.key()).is_none(), "a channel is in one place");
        self.count -= 1;
        self.escrow -= channel.escrow();
        self.woken.push((slot, IdleRecord::of(&channel)));
        active.insert(deadline, channel);
    }
}
