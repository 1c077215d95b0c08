//! What the roster tells seats about each relay: how large a turn to take, how many of them audit,
//! and whom to leave out when they cannot fit everyone in.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Measurement, Params, Rate, RosterRelay, Track};

/// A relay between two epochs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Standing {
    pub track: Track,
    pub earned: ByteCount,
    claim: Rate,
    /// For how many epochs running its score has been withheld.
    withheld: u8,
}

impl Standing {
    pub fn confirmed(level: Rate) -> Self {
        let track = Track { measured_bps: [level; 2], ..Track::default() };
        Self { track, earned: ByteCount::ZERO, claim: level, withheld: 0 }
    }

    pub fn after(row: &Measurement, track: Track, before: Option<&Self>) -> Self {
        let withheld = match row.capacity_bps {
            Some(_) => 0,
            None => before.map_or(0, |it| it.withheld).saturating_add(1),
        };
        Self { track, earned: ByteCount::ZERO, claim: row.claim_bps, withheld }
    }
}

pub(super) fn fill_in(params: &Params, relay: &mut RosterRelay, standing: Option<&Standing>) {
    /// Below this a turn is too few packets to time.
    const SLOWEST: Rate = Rate::mbps(2);
    /// How many starter scores a newcomer's claim is believed to be, at most.
    const BENEFIT_OF_DOUBT: u64 = 4;

    let [last, before] = standing.map_or([Rate::ZERO; 2], |it| it.track.measured_bps);
    let found = match last.max(before) {
        Rate::ZERO => Rate(params.starter_bps.0.saturating_mul(BENEFIT_OF_DOUBT)),
        found => found,
    };
    relay.expected = found.min(relay.claim).max(SLOWEST);
    relay.newcomer = last == Rate::ZERO;
    relay.auditors = match standing {
        _ if params.audit_ms == 0 || relay.newcomer => 0,
        Some(standing) if is_suspect(&standing.track) => 3,
        _ => 1,
    };
    relay.priority = priority(relay, standing);
}

/// One poor audit may be a liar's, so it only calls in more auditors. They stay while they agree.
fn is_suspect(track: &Track) -> bool {
    let poor = |audit: &Rate| audit.0 < track.measured_bps[0].0 / 3 * 2;
    let audits = &track.audits_bps;
    audits.first().is_some_and(poor) || audits.iter().filter(|audit| poor(audit)).count() > 2
}

/// Newcomers and raised claims, then big earners. Each epoch left out counts as much as earning
/// twice as much, so nobody is left out for ever.
fn priority(relay: &RosterRelay, standing: Option<&Standing>) -> u32 {
    const FIRST: u32 = 1000;
    let Some(standing) = standing else { return FIRST };
    let unconfirmed = standing.track.measured_bps[1] == Rate::ZERO && standing.withheld < 3;
    if unconfirmed || relay.claim > standing.claim {
        return FIRST;
    }
    standing.earned.0.checked_ilog2().unwrap_or(0) + u32::from(standing.withheld)
}
