//! Runs the [sweep of format 1](crate::format1), one step at a time.

use tollgate_protocol::Amount;

use super::{Job, Machine};
use crate::call::Call;
use crate::format1::{Step, Sweep, Swept};
use crate::record::{Channel, PurseId, Source, Stage};

impl Machine {
    pub(super) fn plan_sweep(&mut self) {
        // The memo may say that there is nothing to do.
        if self.record.account.is_some()
            && let Some(step) = self.record.sweep.next_step()
        {
            self.start(Job::Sweep, Call::Format1(step));
        }
        for (id, slot, is_returning) in
            Vec::from_iter(self.record.channels.values().filter_map(old_channel))
        {
            let job = Job::OldChannel(id);
            let is_doubted = self.record.doubts.old_channels.contains(&id) && self.has_room();
            if is_doubted || is_returning && self.is_poll_due(job) {
                self.start(job, Call::Format1(Step::Channel(slot)));
            }
        }
    }

    pub(super) fn handle_swept(&mut self, step: Step, swept: Swept, is_overtaken: bool) {
        let mut has_moved = swept.has_moved;
        if let Step::Channel(slot) = step {
            let id = slot.bound_key(&self.keys).id();
            let is_open = swept.channels.iter().any(|(_, state)| !state.closed);
            if !is_overtaken || !is_open {
                self.record.doubts.old_channels.remove(&id);
            }
            if !is_open {
                self.record.channels.entry(id).and_modify(|channel| channel.stage = Stage::Closed);
                self.polls.remove(&Job::OldChannel(id));
                has_moved = true;
            }
        } else if self.record.sweep.next_step() == Some(step) {
            self.record.sweep.advance(&swept);
            // Another device, or a run that was killed, may have moved what this one did not find.
            has_moved = self.record.sweep.is_over() && !matches!(step, Step::Begin);
        }
        for (slot, state) in swept.channels {
            let is_known = self.record.channels.get(&state.terms.id).map(Channel::is_live);
            // One that is known, and has closed, waits for its own step to collect its change.
            if !state.closed || is_known.is_none() {
                self.update_channel(Source::Format1(slot), state);
            } else if is_known == Some(true) {
                self.record.doubts.old_channels.insert(state.terms.id);
            }
        }
        if has_moved {
            self.record.may_lack_credit = true;
            self.reread([PurseId::FORMAT_1]);
            self.doubt_purse(PurseId::FORMAT_1);
            if !matches!(step, Step::Channel(_)) {
                self.doubt_account();
            }
        }
        self.save();
    }

    /// The memo says that another run has finished.
    pub(super) fn end_sweep(&mut self) {
        if !self.record.sweep.is_over() {
            self.record.sweep = Sweep::Over;
            self.record.doubts.all_purses = true;
            self.doubt_old_channels();
        }
    }

    pub(super) fn doubt_old_channels(&mut self) {
        for (id, ..) in Vec::from_iter(self.record.channels.values().filter_map(old_channel)) {
            self.record.doubts.old_channels.insert(id);
            self.overtake(Job::OldChannel(id));
        }
    }

    /// Whether all of format 1's credit is where a restore finds it without a sweep.
    pub(super) fn is_swept(&self) -> bool {
        self.record.sweep.is_over()
            && self.record.sweep.unswept() == Amount::ZERO
            && self.record.channels.values().all(|channel| old_channel(channel).is_none())
    }
}

/// A live channel from format 1: its id, its slot, and whether it has been given back.
fn old_channel(
    channel: &Channel,
) -> Option<(tollgate_protocol::ChannelId, crate::format1::Slot, bool)> {
    let Source::Format1(slot) = channel.source else { return None };
    channel.is_live().then_some((channel.terms.id, slot, channel.stage == Stage::Returning))
}
