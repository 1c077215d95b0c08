//! What a ledger asks about the idle channels that it has flushed, and how it is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ChannelId, ChannelState, Checked, Epoch, Verified};

use crate::Ledger;
use crate::channels::Channel;
use crate::table::Record;

/// A channel's record, as it is kept on disk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct IdleChannel(pub(super) Channel);

/// Where a record is on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    /// The [name](crate::FlushedRun::name) of its run.
    pub run: Epoch,
    /// How many records of that run come before it.
    pub place: u32,
}

/// The records that a ledger needs from disk.
#[derive(Clone, Debug, Default)]
pub struct IdleLookups {
    /// The runs to look in.
    pub runs: Vec<Epoch>,
    /// Every record with one of these ids. A channel that has been idle before has several.
    pub ids: BTreeSet<ChannelId>,
    /// And those at these places of these runs.
    pub due: Vec<(Epoch, Range<u32>)>,
}

/// What the disk had for some [`IdleLookups`].
#[derive(Clone, Debug, Default)]
pub struct IdleAnswers {
    runs: Vec<Epoch>,
    by_id: BTreeMap<ChannelId, Vec<(Slot, Channel)>>,
    due: BTreeMap<Slot, Channel>,
}

/// A ledger, and what is known of its channels on disk.
#[derive(Clone, Copy, Debug)]
pub struct LedgerView<'a> {
    ledger: &'a Ledger,
    answers: &'a IdleAnswers,
}

impl IdleChannel {
    /// The length of each.
    pub const BYTES: usize = size_of::<Channel>();

    /// Whose it is.
    pub fn id(&self) -> ChannelId {
        *self.0.key()
    }

    /// Its encoding.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        self.0.serialize(&mut &mut bytes[..]).expect("an encoding is no longer than its record");
        bytes
    }

    /// Reads one.
    pub fn from_bytes(mut bytes: &[u8]) -> Option<Self> {
        Channel::deserialize(&mut bytes).ok().map(Self)
    }
}

impl IdleLookups {
    /// Whether there is nothing to read.
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty() && self.due.is_empty()
    }

    /// Whether this is one of the records that are needed.
    pub fn wants(&self, slot: Slot, record: &IdleChannel) -> bool {
        self.is_due(slot) || self.ids.contains(&record.id())
    }

    /// The answers, given all the records that are needed. One that is left out is taken not to exist.
    pub fn answer(&self, records: impl IntoIterator<Item = (Slot, IdleChannel)>) -> IdleAnswers {
        let mut by_id = BTreeMap::from_iter(self.ids.iter().map(|&id| (id, Vec::new())));
        let mut due = BTreeMap::new();
        for (slot, IdleChannel(channel)) in records {
            if let Some(copies) = by_id.get_mut(channel.key()) {
                copies.push((slot, channel.clone()));
            }
            if self.is_due(slot) {
                due.insert(slot, channel);
            }
        }
        IdleAnswers { runs: self.runs.clone(), by_id, due }
    }

    fn is_due(&self, slot: Slot) -> bool {
        self.due.iter().any(|(run, places)| *run == slot.run && places.contains(&slot.place))
    }
}

impl IdleAnswers {
    /// A channel's records, if it was looked for in all of these runs.
    pub(super) fn copies(
        &self,
        id: &ChannelId,
        mut runs: impl Iterator<Item = Epoch>,
    ) -> Option<&[(Slot, Channel)]> {
        let copies = self.by_id.get(id)?;
        runs.all(|run| self.runs.binary_search(&run).is_ok()).then_some(copies)
    }

    pub(super) fn at(&self, slot: Slot) -> Option<&Channel> {
        self.due.get(&slot)
    }
}

impl Ledger {
    /// What the next block needs from disk, if it has these transactions.
    pub fn idle_lookups<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Verified<Checked>>,
    ) -> IdleLookups {
        self.locate(transactions).1
    }

    /// The same, given those of its channels that are not in the active table.
    pub(crate) fn block_lookups(&self, inactive: impl Iterator<Item = ChannelId>) -> IdleLookups {
        let mut lookups = self.lookups_of(inactive, usize::MAX);
        lookups.due = self.state.channels.idle().due(self.state.clock.claiming());
        lookups.due.retain(|(run, _)| lookups.runs.contains(run));
        lookups
    }

    /// What it needs from disk to know of these channels, or of the first so many that are not in memory.
    pub fn lookups_of(&self, ids: impl IntoIterator<Item = ChannelId>, most: usize) -> IdleLookups {
        let runs = Vec::from_iter(self.state.channels.idle().on_disk());
        if runs.is_empty() {
            return IdleLookups::default();
        }
        let ids = ids.into_iter().filter(|&id| self.channel(id).is_none()).take(most).collect();
        IdleLookups { runs, ids, due: Vec::new() }
    }

    /// Whether any channel is on disk.
    pub fn has_flushed_channels(&self) -> bool {
        self.state.channels.idle().on_disk().next().is_some()
    }

    /// Whether these answers have every record that falls due in the next block.
    pub fn has_due_channels(&self, answers: &IdleAnswers) -> bool {
        let runs = &self.state.channels.idle().runs;
        self.idle_lookups([]).due.into_iter().all(|(name, mut places)| {
            let run = runs.iter().find(|run| run.name == name).expect("the run was just seen");
            places
                .all(|place| run.is_taken(place) || answers.at(Slot { run: name, place }).is_some())
        })
    }

    /// Gives the next block the answers to its [lookups](Self::idle_lookups).
    pub fn provide(&mut self, answers: IdleAnswers) {
        self.state.channels.idle_mut().set_answers(answers);
    }

    /// Lets go of the records that a snapshot in this epoch has flushed.
    pub fn drop_idle_channels(&mut self, flushed: Epoch) {
        self.state.channels.idle_mut().flush(flushed);
    }

    /// This ledger, with the channels that were looked up.
    pub fn view<'a>(&'a self, answers: &'a IdleAnswers) -> LedgerView<'a> {
        LedgerView { ledger: self, answers }
    }
}

impl LedgerView<'_> {
    /// A channel or that there is none, unless it may be on disk and was not looked up.
    pub fn look_up(&self, id: ChannelId) -> Option<Option<ChannelState>> {
        let state = &self.ledger.state;
        state.channels.state_given(&state.earnings, id, self.answers)
    }

    /// A channel, if it is in memory or was found on disk.
    pub fn channel(&self, id: ChannelId) -> Option<ChannelState> {
        self.look_up(id).flatten()
    }

    /// Whether a channel is known, and no prober has disclosed it yet.
    pub fn is_undisclosed(&self, id: ChannelId) -> bool {
        self.channel(id).is_some() && !self.ledger.state.channels.is_disclosed(id)
    }
}

impl Deref for LedgerView<'_> {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        self.ledger
    }
}
