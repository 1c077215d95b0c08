//! What the roster tells probers about each relay: how fast to expect it, how many long pulls to make,
//! and whom to leave out when they cannot fit everyone in.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AddressTag, ByteCount, Measurement, Params, Rate, Reason, RelayId, RosterRelay, ScoreHistory,
    parallel,
};

use super::pulls::{self, Budgets, Wanted, WantedPulls};
use super::score::{self, Formula};

/// Below this a short probe is too few packets to time. Only a relay's own claim takes it lower.
const SLOWEST: Rate = Rate::mbps(2);

/// No claim counts for more, and so no score.
const FASTEST: Rate = Rate::mbps(10_000);

/// For how long a prefix's committees are narrowed once a minority of places has held a score down. A ring
/// gets one epoch in a day that way, and elsewhere small probers keep their places and their pay.
const CONTESTED_EPOCHS: u8 = 144;

/// A relay between two epochs.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RelayRecord {
    pub history: ScoreHistory,
    pub earned: ByteCount,
    /// The mean rate that its users signed for in the last epoch, or [the most of several](Formula::keeps_carried).
    pub carried: Rate,
    /// The [`pulls::upper_bound`] of the last epoch in which it was not barred.
    upper_bound: Option<Rate>,
    /// For how many epochs running too few probers have reported on it.
    left_out: u8,
    /// For how many more epochs it is [contested](RosterRelay::contested).
    contested: u8,
    /// Whether the last committee with a quorum got anything through it, if there has been one.
    answered: Option<bool>,
    /// The IP prefix in which a committee last got anything through it.
    answered_in: Option<AddressTag>,
    /// The IP prefix that it was in at its last pull.
    pulled_in: Option<AddressTag>,
}

impl RelayRecord {
    pub fn new(history: ScoreHistory) -> Self {
        Self { history, ..Self::default() }
    }

    pub fn settled_at(rate: Rate) -> Self {
        Self { answered: Some(true), ..Self::new(pulls::settled_at(rate)) }
    }

    pub fn after(
        row: &Measurement,
        &RosterRelay { tag, barred: is_barred, .. }: &RosterRelay,
        history: ScoreHistory,
        before: Option<&Self>,
    ) -> Self {
        let left_out = match row.reason {
            Reason::NoQuorum => before.map_or(0, |record| record.left_out).saturating_add(1),
            _ => 0,
        };
        // A relay can choose to be barred, so that must wipe out nothing that would order a pull.
        let is_unheard = is_barred || matches!(row.reason, Reason::NoQuorum | Reason::NoCommittee);
        let has_answered = !is_unheard && row.reason != Reason::Failed;
        let answered =
            if is_unheard { before.and_then(|record| record.answered) } else { Some(has_answered) };
        let upper_bound = if is_barred {
            before.and_then(|record| record.upper_bound)
        } else {
            pulls::upper_bound(row)
        };
        let answered_in =
            has_answered.then_some(tag).or(before.and_then(|record| record.answered_in));
        let was_pulled = !is_barred && row.reports.iter().any(|report| report.pull_bps.is_some());
        let pulled_in = was_pulled.then_some(tag).or(before.and_then(|record| record.pulled_in));
        let contested = if score::is_held_down_by_number(row) {
            CONTESTED_EPOCHS
        } else if row.reason == Reason::NoQuorum || score::is_held_down_by_places(row) {
            // A narrowed committee can depend on one prober, which may be down or unable to reach the relay.
            0
        } else {
            before.map_or(0, |record| record.contested).saturating_sub(1)
        };
        Self {
            history,
            earned: ByteCount::ZERO,
            carried: Rate::ZERO,
            upper_bound,
            left_out,
            contested,
            answered,
            answered_in,
            pulled_in,
        }
    }

    /// Gives a new tag to the prefix in which it was last both found and pulled, if there is one.
    pub fn rename_prefix(&mut self, tag: AddressTag) {
        if self.pulled_in.is_some() && self.pulled_in == self.answered_in {
            self.pulled_in = Some(tag);
            self.answered_in = Some(tag);
        }
    }

    /// Whether probers last found it in this prefix. Anyone can register under any tag.
    pub fn is_known_in(&self, tag: AddressTag) -> bool {
        self.answered_in == Some(tag)
    }

    /// Whether probers last found it in another prefix than this.
    fn is_known_outside(&self, tag: AddressTag) -> bool {
        self.answered_in.is_some_and(|found| found != tag)
    }
}

pub(super) fn fill_in(
    wanted_pulls: WantedPulls,
    params: &Params,
    relays: &[RosterRelay],
    records: &BTreeMap<RelayId, RelayRecord>,
    budgets: &Budgets,
) -> Vec<RosterRelay> {
    let unknown = RelayRecord::default();
    let record = |relay: &RosterRelay| records.get(&relay.id).unwrap_or(&unknown);
    let working = relays.iter().filter(|relay| {
        record(relay).answered == Some(true) && !record(relay).is_known_outside(relay.tag)
    });
    let occupied: BTreeSet<_> = working.map(|relay| relay.tag).collect();
    parallel::map(relays, |&(mut relay)| {
        let record = record(&relay);
        relay.claim = relay.claim.min(FASTEST);
        // One that claims nothing could have no score, and may have no quota to spare.
        relay.barred |= relay.claim == Rate::ZERO;
        // A pull takes the links of a whole prefix, and anyone can register under any tag. So only
        // a relay that has answered there orders one, or one that has the prefix to itself.
        let is_occupied = occupied.contains(&relay.tag);
        let is_stranger = record.is_known_outside(relay.tag);
        let may_order = !relay.barred
            && record.answered.unwrap_or(!is_occupied)
            && !(is_stranger && is_occupied);
        let history = &record.history;
        // Otherwise one fast link could qualify identities for any number of slow ones.
        let has_moved = record.pulled_in.is_some_and(|tag| tag != relay.tag);
        let wanted = if has_moved {
            Wanted::Urgent(pulls::QUORUM)
        } else {
            wanted_pulls(params, history, relay.claim, record.carried, record.upper_bound)
        };
        let mut found = pulls::sustained(&Formula::THIRD, history);
        // One that still lacks a second pull has earned nothing, and would wait behind everyone who has.
        relay.newcomer = found == Rate::ZERO || has_moved;
        // Otherwise it could answer in one prefix, and then order empty pulls in another for nothing.
        let has_strayed = found == Rate::ZERO && is_stranger;
        relay.pulls =
            if may_order && !has_strayed { budgets.allow(params, relay.tag, wanted) } else { 0 };
        if relay.newcomer || relay.pulls > 0 {
            found = found.max(history.majority_bps);
        }
        let expected = if found == Rate::ZERO { RosterRelay::FIRST_GUESS } else { found };
        relay.expected = expected.max(SLOWEST).min(relay.claim);
        relay.contested = record.contested > 0;
        relay.priority = priority(record);
        relay
    })
}

/// Big earners come first, and bonds that answer nobody last. Each epoch of being left out counts as
/// much as earning twice as much, so nobody is left out for ever.
fn priority(record: &RelayRecord) -> u32 {
    // Having answered counts as having earned a mebibyte.
    let earned = record.earned.0.max(u64::from(record.answered == Some(true)) << 20);
    earned.checked_ilog2().unwrap_or(0) + u32::from(record.left_out)
}
