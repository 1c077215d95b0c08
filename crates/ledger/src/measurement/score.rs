//! From votes to a score. Every step can only lower the one before, so a score never exceeds what a
//! majority measured.
//!
//! 1. The highest figure that a majority of the committee reached, a missing report being zero, and
//!    no more than the relay's claim. If that is zero the score is withheld.
//! 2. Less the share by which turns fell short of that figure, on average. Otherwise being fast for
//!    five turns in nine would be as good as being fast. Liars cause shortfalls too, so either the
//!    worst two of this epoch are forgiven, or a tenth of the last four epochs, whichever is less kind.
//! 3. The relays at one address get no more together than a majority found them to carry at once.
//! 4. No more than one of the last two committees found, or the starter level if there was none.
//! 5. No more than an eighth over what most of the last five audits found.
//!
//! `journal/scoring.md` has the reasons.

use tollgate_protocol::{
    Draw, Finding, Measurement, Params, Rate, Reason, RelayId, Roster, RosterRelay, SeatId, Track,
    Vote,
};

/// How many audits are remembered.
const AUDITS: usize = 5;
/// Shares are in millionths.
const WHOLE: u64 = 1_000_000;

/// What is known about one relay.
pub(super) struct Evidence {
    pub votes: Vec<Vote>,
    pub before: Track,
}

/// Published rows are not what the rules give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Discrepancy {
    #[error("the relays measured are not those on the roster")]
    Roster,
    #[error("relay {0}'s committee is not the one that was drawn")]
    Committee(RelayId),
    #[error("relay {0}'s score does not follow from its votes")]
    Score(RelayId),
}

/// Works an epoch's scores out again from its draw and the votes in its rows. It returns each
/// relay's track, which is what its row in the next epoch must start from.
pub fn replay_scores(
    params: &Params,
    draw: &Draw,
    rows: &[Measurement],
) -> Result<Vec<Track>, Discrepancy> {
    if !rows.iter().map(|row| row.relay).eq(draw.roster().relays.iter().map(|relay| relay.id)) {
        return Err(Discrepancy::Roster);
    }
    let verdicts = epoch(params, draw, |place, committee| {
        let Measurement { reports, before, .. } = &rows[place];
        let vote = |seat: &SeatId| reports.iter().find(|vote| vote.seat == *seat).copied();
        Evidence { votes: committee.iter().filter_map(vote).collect(), before: before.clone() }
    });
    let check = |((due, track), row): ((Measurement, Track), &Measurement)| {
        // Which channels are open is no part of the score.
        match (Measurement { unclosed: row.unclosed.clone(), ..due }) {
            due if due.committee != row.committee => Err(Discrepancy::Committee(row.relay)),
            due if due != *row => Err(Discrepancy::Score(row.relay)),
            _ => Ok(track),
        }
    };
    verdicts.into_iter().zip(rows).map(check).collect()
}

/// Every relay's row and new track, in the roster's order. `evidence` is given a relay's place in
/// the roster, and its committee.
pub(super) fn epoch(
    params: &Params,
    draw: &Draw,
    mut evidence: impl FnMut(usize, &[SeatId]) -> Evidence,
) -> Vec<(Measurement, Track)> {
    let mut verdicts = Vec::with_capacity(draw.roster().relays.len());
    for group in draw.groups() {
        let committee: Vec<_> = draw.committee(group).collect();
        let row = |(&place, relay)| blank(relay, &committee, evidence(place as usize, &committee));
        let mut rows: Vec<_> = group.members.iter().zip(draw.members(group)).map(row).collect();
        rows.iter_mut().for_each(count_votes);
        share_link(&mut rows);
        verdicts.extend(rows.into_iter().map(|row| weigh_history(params, row)));
    }
    verdicts.sort_unstable_by_key(|(row, _)| row.relay);
    verdicts
}

/// The rows of an epoch that ended before its beacon came.
pub(super) fn undrawn(
    roster: &Roster,
    evidence: impl Fn(RelayId) -> Evidence,
) -> Vec<(Measurement, Track)> {
    let rows = roster.relays.iter().map(|relay| blank(relay, &[], evidence(relay.id)));
    rows.map(|row| (row.clone(), row.before)).collect()
}

fn blank(relay: &RosterRelay, committee: &[SeatId], evidence: Evidence) -> Measurement {
    Measurement {
        relay: relay.id,
        committee: committee.to_vec(),
        reports: evidence.votes,
        capacity_bps: None,
        reason: if relay.barred { Reason::Unclosed } else { Reason::NoCommittee },
        claim_bps: relay.claim,
        before: evidence.before,
        unclosed: Vec::new(),
    }
}

/// Steps 1 and 2.
fn count_votes(row: &mut Measurement) {
    let seats = row.committee.len();
    let reached = reached(row);
    let figure = reached.min(row.claim_bps);
    if figure == Rate::ZERO || row.reason == Reason::Unclosed {
        row.reason = match row.reports.len() {
            _ if seats == 0 || row.reason == Reason::Unclosed => row.reason,
            few if few <= seats / 2 => Reason::NoQuorum,
            _ => Reason::Failed,
        };
        return;
    }
    row.capacity_bps = Some(figure);
    row.reason = if figure < reached { Reason::Claim } else { Reason::Majority };
    let (shortfalls, [a, b, c]) = (shortfalls(row), row.before.shortfalls_ppm);
    let now = mean(&shortfalls[..shortfalls.len().saturating_sub(2)]);
    let lately = mean(&[mean(&shortfalls), a, b, c]).saturating_sub(WHOLE / 10);
    lower(row, figure.part(Rate(WHOLE - now.max(lately)), Rate(WHOLE)), Reason::Uneven);
}

fn reached(row: &Measurement) -> Rate {
    majority(row.reports.iter().map(|vote| vote.bps), row.committee.len())
}

/// The highest figure that more than half of so many seats reached.
fn majority(figures: impl Iterator<Item = Rate>, seats: usize) -> Rate {
    let mut figures: Vec<_> = figures.collect();
    figures.sort_unstable_by(|a, b| b.cmp(a));
    figures.get(seats / 2).copied().unwrap_or(Rate::ZERO)
}

/// By how many millionths each turn fell short, least first. A seat that was silent, or whose own
/// link was full, saw nothing slow; nor did one within a sixth, since honest turns differ by that.
fn shortfalls(row: &Measurement) -> Vec<u64> {
    let figure = reached(row).min(row.claim_bps);
    let shortfall = |vote: &Vote| match vote.finding {
        Finding::SeatLimited => 0,
        _ if vote.bps.0 >= figure.0 / 6 * 5 => 0,
        _ => Rate(WHOLE).part(figure - vote.bps, figure).0,
    };
    let mut shortfalls: Vec<_> = row.reports.iter().map(shortfall).collect();
    shortfalls.sort_unstable();
    shortfalls
}

fn mean(shares: &[u64]) -> u64 {
    let sum = shares.iter().map(|&share| share.min(WHOLE)).sum::<u64>();
    sum.checked_div(shares.len() as u64).unwrap_or(0)
}

/// Step 3. Without it, identities on one link could each be fast for a different majority.
fn share_link(rows: &mut [Measurement]) {
    let [first, _, ..] = &*rows else { return };
    let together = |seat: &SeatId| {
        let votes = rows.iter().flat_map(|row| &row.reports).filter(|vote| vote.seat == *seat);
        votes.map(|vote| vote.bps).fold(Rate::ZERO, Rate::saturating_add)
    };
    let link = majority(first.committee.iter().map(together), first.committee.len());
    let apart: u128 =
        rows.iter().filter_map(|row| row.capacity_bps).map(|it| u128::from(it.0)).sum();
    for row in rows {
        let share = |own: Rate| u128::from(own.0) * u128::from(link.0) / apart;
        if let Some(Ok(share)) = row.capacity_bps.map(share).map(u64::try_from) {
            lower(row, Rate(share), Reason::SharedLink);
        }
    }
}

/// Steps 4 and 5. An epoch that is withheld through the relay's own fault counts as finding zero.
/// Otherwise a relay could go dark between two colluding committees, however far apart.
fn weigh_history(params: &Params, mut row: Measurement) -> (Measurement, Track) {
    let [last, before] = row.before.measured_bps;
    // A turn that failed has been counted once, and must not haunt a relay that was merely down.
    let audits = row.reports.iter().filter(|it| it.bps > Rate::ZERO).filter_map(|it| it.audit_bps);
    let [a, b, c] = row.before.shortfalls_ppm;
    let track = Track {
        shortfalls_ppm: row.capacity_bps.map_or([a, b, c], |_| [mean(&shortfalls(&row)), a, b]),
        measured_bps: match row.reason {
            Reason::NoCommittee | Reason::NoQuorum => [last, before],
            _ => [row.capacity_bps.unwrap_or_default(), last],
        },
        audits_bps: audits.chain(row.before.audits_bps.iter().copied()).take(AUDITS).collect(),
    };
    match last.max(before) {
        Rate::ZERO => lower(&mut row, params.starter_bps, Reason::Starter),
        confirmed => lower(&mut row, confirmed, Reason::Unconfirmed),
    }
    let mut audits = track.audits_bps.clone();
    audits.sort_unstable();
    if let Some(&most) = audits.get(AUDITS / 2) {
        lower(&mut row, most.saturating_add(Rate(most.0 / 8)), Reason::Audited);
    }
    (row, track)
}

/// Holds a score to a ceiling. A cut of under a twentieth is noise, and not given as the reason.
fn lower(row: &mut Measurement, ceiling: Rate, reason: Reason) {
    let Some(score) = row.capacity_bps.filter(|&score| score > ceiling) else { return };
    if score.0 - ceiling.0 > score.0 / 20 {
        row.reason = reason;
    }
    row.capacity_bps = Some(ceiling).filter(|&ceiling| ceiling > Rate::ZERO);
}
