//! The census, as the ledger keeps it: which epochs have one, and the figures that stand.
//!
//! [`count`] takes one census's reports. The rule that turns them into figures is in `tollgate-scoring`.

mod count;

use std::sync::Arc;

use tollgate_protocol::census::{Timing, VoidCause};
use tollgate_protocol::{Draw, Epoch, Measurement, Params, Roster, Timestamp, Version};
use tollgate_scoring::{Standings, is_cut_by_census};

pub use self::count::CensusCount;

state! {
    /// All that the ledger keeps for the census.
    #[derive(Default)]
    pub struct Census {
        standings: Standings,
        /// The epoch of the newest census that a beacon picked.
        regular: Option<Epoch>,
        /// That of the newest other. A block of epochs has at most one.
        extra: Option<Epoch>,
        is_extra_wanted: bool,
        /// How many relays the census in force left well under their scores, in its own epoch.
        cut: u64,
        running: Option<CensusCount>,
    }
}

impl Census {
    /// Begins a census in the epoch of this draw, if one is due.
    pub fn begin_epoch(&mut self, params: &Params, draw: &Arc<Draw>, epoch_ends: Timestamp) {
        let epoch = draw.roster().epoch;
        let Some(timing) = Timing::of(params) else { return };
        let Some(block) = timing.block(epoch) else { return };
        if draw.groups().iter().all(|group| group.committee.is_empty()) {
            return;
        }
        if self.regular < Some(block.start) && timing.is_picked(epoch, draw.randomness()) {
            self.regular = Some(epoch);
        } else if self.extra < Some(block.start) && self.is_extra_wanted {
            self.extra = Some(epoch);
        } else {
            return;
        }
        self.running = Some(CensusCount::new(draw.clone(), timing, epoch_ends));
    }

    /// The census of the epoch being measured, if it has one.
    pub fn running(&self) -> Option<&CensusCount> {
        self.running.as_ref()
    }

    /// The same, to take reports.
    pub fn running_mut(&mut self) -> Option<&mut CensusCount> {
        self.running.as_mut()
    }

    /// See [`Standings::follow_restart`].
    pub fn follow_restart(&mut self, restarted: Epoch, roster: &Roster) {
        self.standings.follow_restart(restarted, roster);
    }

    /// Ends an epoch: fills in the census's part of its rows, which are in the order of its roster.
    pub fn end_epoch(
        &mut self,
        params: &Params,
        version: Version,
        roster: Option<&Roster>,
        rows: &mut [Measurement],
    ) {
        if let Some(count) = self.running.take() {
            count.publish(rows);
        }
        let before = self.standings.clone();
        self.standings.enter(params, version, roster, rows);
        // Probers whose links were full would be full again.
        let mut is_worth_repeating =
            self.standings.status().void.is_some_and(|void| void.cause != VoidCause::ProbersFull);
        let scored = || rows.iter().filter(|row| row.capacity_bps.is_some());
        let cut = scored().filter(|row| is_cut_by_census(version, row)).count() as u64;
        if roster.is_some_and(|roster| self.standings.status().in_force == Some(roster.epoch)) {
            self.cut = cut;
            is_worth_repeating = before.have_many_fallen(version, rows);
        }
        // These have joined, moved or become faster since.
        let waiting = cut.saturating_sub(self.cut);
        self.is_extra_wanted = is_worth_repeating || 4 * waiting > scored().count() as u64;
    }
}

#[cfg(test)]
mod tests;
