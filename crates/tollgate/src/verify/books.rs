//! One relay's held pay and spare cap, worked out again from its rows.
//!
//! Spare cap runs out by the relay's own clock, which ticks in an epoch that scores it.
//!
//! Before version 4 held pay ran out too, and the clock also ticked after the relay had left. Rows do not say
//! whether a relay that is off the roster has left, so an auditor keeps the least and the most that the clock can
//! read. For a relay that stays on the roster they are equal.

use std::collections::VecDeque;

use tollgate_protocol::{ByteCount, EpochSummary, Params, Payout, Version};

use super::audit::{BrokenRule, require};

/// Held pay was burned in groups, so up to this fraction of `hold_epochs` late.
const HELD_GROUPS: u64 = 8;

#[derive(Clone, Default)]
pub struct Books {
    clock: Clock,
    held: Buckets,
    spare_cap: Buckets,
    /// Paid, and not taken back. It is unknown if the relay's first rows were not seen.
    kept: Option<ByteCount>,
}

/// Ticks that surely happened, and ticks that may have.
#[derive(Clone, Copy, Default)]
struct Clock {
    sure: u64,
    possible: u64,
}

/// Oldest first, each with the readings at which it must have run out, and at which it may have.
#[derive(Clone, Default)]
struct Buckets(VecDeque<(Clock, ByteCount)>);

impl Books {
    /// Of a relay that has never had a row.
    pub fn new() -> Self {
        Self { kept: Some(ByteCount::ZERO), ..Self::default() }
    }

    /// Takes a row's word for what a relay has, of whatever age, since its earlier rows are pruned.
    pub fn after(params: &Params, row: &Payout) -> Self {
        let of_any_age = |sure, bytes| Buckets([(Clock { sure, possible: 0 }, bytes)].into());
        Self {
            held: of_any_age(longest_hold(params), row.held_bytes),
            spare_cap: of_any_age(params.cap_epochs, row.spare_cap_bytes),
            ..Self::default()
        }
    }

    pub fn held(&self) -> ByteCount {
        self.held.total()
    }

    /// The same, if the ledger has forgotten the relay, as it does one that has left and is owed nothing.
    pub fn forgotten(&self) -> Self {
        Self { spare_cap: Buckets::default(), ..self.clone() }
    }

    /// Checks the next row.
    pub fn enter(
        &mut self,
        params: &Params,
        summary: &EpochSummary,
        row: &Payout,
        is_on_roster: bool,
    ) -> Result<(), BrokenRule> {
        let relay = row.relay;
        let length_ms = summary.end_ms.ms_since(summary.start_ms);
        let burns = summary.version < Version::FOURTH;
        self.clock.sure += u64::from(row.capacity_bps.is_some());
        self.clock.possible += u64::from(row.capacity_bps.is_some() || burns && !is_on_roster);
        if let Some(score) = row.capacity_bps {
            let end = self.clock.plus(params.cap_epochs, params.cap_epochs);
            self.spare_cap.0.push_back((end, score.over_ms(length_ms)));
        }
        require(row.paid_bytes <= self.spare_cap.total(), BrokenRule::Cap(relay))?;

        let earned = row.signed_bytes.checked_sub(row.probe_bytes).ok_or(BrokenRule::Sum(relay))?;
        self.held.0.push_back((self.clock.plus(longest_hold(params), params.hold_epochs), earned));
        let out = [row.paid_bytes, row.burned_bytes, row.held_bytes];
        let out: u128 = out.iter().map(|part| u128::from(part.0)).sum();
        require(out == u128::from(self.held.total().0), BrokenRule::Sum(relay))?;
        let due = self.held.total().min(self.spare_cap.total());
        require(row.paid_bytes == due, BrokenRule::Underpaid(relay))?;
        self.held.take(due);
        self.spare_cap.take(due);

        let is_burn_right = if burns {
            self.held.expire(self.clock, row.held_bytes)
        } else {
            row.burned_bytes == ByteCount::ZERO
        };
        require(is_burn_right, BrokenRule::Burned(relay))?;
        require(
            self.spare_cap.expire(self.clock, row.spare_cap_bytes),
            BrokenRule::SpareCap(relay),
        )?;
        if let Some(kept) = &mut self.kept {
            let left = kept.saturating_add(due).checked_sub(row.returned_bytes);
            *kept = left.ok_or(BrokenRule::Returned(relay))?;
        }
        Ok(())
    }
}

impl Clock {
    fn plus(self, sure: u64, possible: u64) -> Self {
        Self {
            sure: self.sure.saturating_add(sure),
            possible: self.possible.saturating_add(possible),
        }
    }
}

impl Buckets {
    fn total(&self) -> ByteCount {
        self.sum(|_| true)
    }

    fn sum(&self, counts: impl Fn(Clock) -> bool) -> ByteCount {
        let counted = self.0.iter().filter(|(end, _)| counts(*end));
        counted.fold(ByteCount::ZERO, |sum, &(_, bytes)| sum.saturating_add(bytes))
    }

    fn take(&mut self, mut wanted: ByteCount) {
        self.0.retain_mut(|(_, bytes)| {
            let taken = wanted.min(*bytes);
            wanted -= taken;
            *bytes -= taken;
            *bytes > ByteCount::ZERO
        });
    }

    /// Drops the oldest until so much is `left`, and returns whether the clock allows that.
    fn expire(&mut self, now: Clock, left: ByteCount) -> bool {
        let least = self.sum(|end| now.possible < end.possible);
        let most = self.sum(|end| now.sure < end.sure);
        self.take(self.total().saturating_sub(left));
        (least..=most).contains(&left)
    }
}

fn longest_hold(params: &Params) -> u64 {
    params.hold_epochs.saturating_add(params.hold_epochs.div_ceil(HELD_GROUPS) - 1)
}

#[cfg(test)]
impl Books {
    /// Of a relay that has never been paid, and has just come by this held pay and this cap.
    pub fn fresh(params: &Params, held: ByteCount, cap: ByteCount) -> Self {
        let lasting =
            |epochs, bytes| Buckets([(Clock::default().plus(epochs, epochs), bytes)].into());
        Self {
            held: lasting(params.hold_epochs, held),
            spare_cap: lasting(params.cap_epochs, cap),
            ..Self::new()
        }
    }
}
