//! How often the lottery picks each IP prefix.
//!
//! Ordered pulls are public, so a relay could borrow a fast link for those epochs alone. Routine pulls are
//! secret, and so have the last word. While a prefix's scores add up to over 5/4 of what its last routine
//! pull found, the lottery's odds there are 8 times the usual. Each routine pull that bears the scores
//! out halves them. This is exponential backoff: a relay must stay fast for about as long as it can then
//! be slow unseen. The record is the prefix's, so a new key does not clear it.
//!
//! Three ordered pulls in a row have a liar in their teams 1 time in 50, and a cheat that keeps moving to new prefixes
//! has had no routine pull to compare them with. So from version 4 the record falls to the least that the prefix has
//! sustained since, and begins with its first sustained rate.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AddressTag, Draw, Epoch, Measurement, Params, PrefixGroup, Rate, parallel,
};

use super::score::Formula;

/// The prefixes that have had a routine pull lately, or from version 4 a sustained rate.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Scrutiny(BTreeMap<AddressTag, LastPull>);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct LastPull {
    epoch: Epoch,
    /// From all the prefix's relays together.
    bps: Rate,
    /// How many times the odds are doubled.
    level: u8,
}

impl Scrutiny {
    const HIGHEST: u8 = 3;
    /// A prefix is forgotten after this many mean intervals with no routine pull: two days.
    const KEPT_INTERVALS: u64 = 12;

    /// How many times the odds of a routine pull of this prefix are doubled.
    pub fn level(&self, tag: AddressTag) -> u8 {
        self.0.get(&tag).map_or(0, |last| last.level)
    }

    /// Ends an epoch. `rows` are in the order of the draw's roster.
    pub fn update(
        &mut self,
        formula: &Formula,
        params: &Params,
        draw: &Draw,
        rows: &[Measurement],
    ) {
        let epoch = draw.roster().epoch;
        let findings = parallel::map(draw.groups(), |group| {
            let rows: Vec<_> = group.members.iter().map(|&place| &rows[place as usize]).collect();
            let scores: Rate = rows.iter().filter_map(|row| row.capacity_bps).sum();
            let sustained: Rate = rows.iter().map(|row| row.sustained_bps).sum();
            (routine_pull(draw, group, &rows), scores, sustained)
        });
        for (group, (pulled, scores, sustained)) in draw.groups().iter().zip(findings) {
            if let Some(bps) = pulled {
                let level = self.level(group.tag).saturating_sub(1);
                self.0.insert(group.tag, LastPull { epoch, bps, level });
            }
            // Anyone can register under any tag, so only a prefix with a score gets a record.
            if formula.doubts_rises && scores > Rate::ZERO {
                let first = LastPull { epoch, bps: sustained, level: 0 };
                let last = self.0.entry(group.tag).or_insert(first);
                last.bps = last.bps.min(sustained);
            }
            if let Some(last) = self.0.get_mut(&group.tag)
                && last.bps.0 < scores.0 / 5 * 4
            {
                last.level = Self::HIGHEST;
            }
        }
        let kept_epochs = params.pull_epochs.saturating_mul(Self::KEPT_INTERVALS);
        self.0.retain(|_, last| last.epoch.plus(kept_epochs) > epoch);
    }
}

/// The least that a routine pull got from a prefix in this epoch. A relay for which the prober gave no
/// figure, since its own link was full, counts at its score.
fn routine_pull(draw: &Draw, group: &PrefixGroup, rows: &[&Measurement]) -> Option<Rate> {
    let mut totals = Vec::new();
    for (_, prober) in draw.probers(group).filter(|&(place, _)| !group.orders_pull(place)) {
        let pulled = |row: &Measurement| row.report_by(prober)?.pull_bps;
        if rows.iter().any(|row| pulled(row).is_some()) {
            let figures = rows.iter().filter_map(|row| pulled(row).or(row.capacity_bps));
            totals.push(figures.fold(Rate::ZERO, Rate::saturating_add));
        }
    }
    totals.into_iter().min()
}
