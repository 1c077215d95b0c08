//! What a relay is dealt by: never over its score, and under it only by a census that enough probers took part
//! in. Its figure follows from rates that its own sinks signed, and changes at no other time unless it moves.

use std::collections::{BTreeSet, HashMap};

use tollgate_protocol::census::{Offset, PLACES, StakeArc, Timing};
use tollgate_protocol::{
    ByteCount, DrawProof, Epoch, Measurement, Params, ProberId, Rate, RelayId,
};

use super::Violations;
use crate::Breach;
use crate::history::{EpochHistory, History};

/// What was signed in one epoch's census.
#[derive(Default)]
pub(crate) struct Signings {
    pub had_room: BTreeSet<ProberId>,
    pub totals: Vec<(ProberId, Vec<(u32, u32)>)>,
    pub tallies: Vec<(ProberId, RelayId, ByteCount)>,
}

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    for (&epoch, heard) in &history.epochs {
        for payout in heard.payouts.iter().flatten() {
            let is_right = match find(heard, payout.relay).map(|row| &row.census) {
                None => payout.dealt_bps <= payout.capacity_bps,
                Some(census) if census.status.in_force.is_none() => {
                    payout.dealt_bps == payout.capacity_bps
                }
                Some(census) => payout.dealt_bps == payout.capacity_bps.min(census.figure_bps),
            };
            if !is_right {
                let detail = format_args!(
                    "epoch {epoch}: {:.12} is dealt by {:?}",
                    payout.relay, payout.dealt_bps
                );
                violations.add(Breach::Misdealt, detail);
            }
        }
        let Some(rows @ [first, ..]) = heard.measurements.as_deref() else { continue };
        if first.census.status.in_force == Some(epoch) {
            if let Some(draw) = heard.draws.first() {
                check_count(draw, &heard.census, rows, params, violations);
            }
        } else if let Some(before) = epoch.previous().and_then(|before| history.epochs.get(&before))
        {
            check_unchanged(epoch, before, heard, params, violations);
        }
    }
}

fn find(heard: &EpochHistory, relay: RelayId) -> Option<&Measurement> {
    let rows = heard.measurements.as_ref()?;
    rows.get(rows.binary_search_by_key(&relay, |row| row.relay).ok()?)
}

fn check_count(
    draw: &DrawProof,
    signings: &Signings,
    rows: &[Measurement],
    params: &Params,
    violations: &mut Violations,
) {
    let roster = &draw.roster;
    let epoch = roster.epoch;
    let mut all = 0;
    let mut present = 0;
    for prober in roster.bonded_probers() {
        all += u128::from(prober.stake.0);
        present += u128::from(prober.stake.0) * u128::from(signings.had_room.contains(&prober.id));
    }
    // The ledger rounds the turnout up to a millionth.
    if present * 1_000_000 < all * 749_999 {
        violations.add(Breach::Misdealt, format_args!("epoch {epoch}: its census should be void"));
    }
    let signed = signed_rates(draw, signings, params);
    for row in rows {
        let relay = row.relay;
        let counted = &row.census.places_bps;
        let signed = roster.relay_place(relay).map_or([0; PLACES], |index| signed[index]);
        if counted.len() != PLACES
            || counted.iter().zip(signed).any(|(&counted, signed)| counted > signed)
        {
            let detail =
                format_args!("epoch {epoch}: {relay:.12}'s sinks did not sign for what it showed");
            violations.add(Breach::Misdealt, detail);
        }
        let figure = row.census.figure_bps.unwrap_or_default();
        let due = due_figure(counted);
        if figure.0.abs_diff(due.0) > PLACES as u64 {
            let detail =
                format_args!("epoch {epoch}: {relay:.12} showed {due}, and its figure is {figure}");
            violations.add(Breach::Misdealt, detail);
        }
    }
}

/// In an epoch with no census that counts, each relay that has stayed in its IP prefix keeps its figure.
fn check_unchanged(
    epoch: Epoch,
    before: &EpochHistory,
    now: &EpochHistory,
    params: &Params,
    violations: &mut Violations,
) {
    let tag = |heard: &EpochHistory, relay| {
        let roster = &heard.draws.first()?.roster;
        Some(roster.relays[roster.relay_place(relay)?].tag)
    };
    for Measurement { relay, census, .. } in now.measurements.iter().flatten() {
        let Some(old) = find(before, *relay).map(|row| &row.census) else { continue };
        let life = Timing::of(params).map_or(0, |timing| timing.life_epochs());
        let is_old = old.status.in_force.is_some_and(|held| held.plus(life) <= epoch);
        let has_lapsed = census.status.in_force.is_none() && is_old;
        let may_have_moved = tag(before, *relay).is_none_or(|old| Some(old) != tag(now, *relay));
        let is_kept =
            census.figure_bps == old.figure_bps || may_have_moved && census.figure_bps.is_none();
        if !(has_lapsed || is_kept && census.status.in_force == old.status.in_force) {
            let detail = format_args!("epoch {epoch}: {relay:.12}'s figure changed with no census");
            violations.add(Breach::Misdealt, detail);
        }
    }
}

/// For each relay on the roster, the most that the holder of each place signed for.
fn signed_rates(draw: &DrawProof, signings: &Signings, params: &Params) -> Vec<[u32; PLACES]> {
    let roster = &draw.roster;
    let randomness = draw.beacon.signature().randomness();
    let ids = roster.probers.iter().map(|prober| prober.id);
    let arcs: HashMap<_, _> = ids.zip(StakeArc::draw(&roster.probers, randomness)).collect();
    let offsets =
        Vec::from_iter(roster.relays.iter().map(|relay| Offset::of(randomness, relay.id)));
    let held = |prober, relay: usize| {
        arcs.get(prober).zip(offsets.get(relay)).map_or(0..0, |(arc, &offset)| arc.places(offset))
    };
    let mut rates = vec![[0; PLACES]; offsets.len()];
    let mut raise = |prober, relay: usize, bps: u32| {
        for place in held(prober, relay) {
            rates[relay][place] = bps.max(rates[relay][place]);
        }
    };
    for (prober, totals) in &signings.totals {
        for &(relay, bps) in totals {
            raise(prober, relay as usize, bps);
        }
    }
    for (prober, relay, bytes) in &signings.tallies {
        if let Some((relay, timing)) = roster.relay_place(*relay).zip(Timing::of(params)) {
            raise(prober, relay, timing.place_bps(*bytes, held(prober, relay).len()));
        }
    }
    rates
}

/// The figure by its definition, and not by the ledger's method. It may be a few bits a second lower.
fn due_figure(rates: &[u32]) -> Rate {
    let with = |n: u64| {
        // The highest level at which rates, cut down to that level, still add up to `n` times it.
        let mut level = 0;
        for bit in (0..34).rev() {
            let higher = level | 1 << bit;
            if rates.iter().map(|&rate| u64::from(rate).min(higher)).sum::<u64>() >= n * higher {
                level = higher;
            }
        }
        n * level * n * 7 / (34 * 6)
    };
    Rate((25..=34).map(with).max().unwrap_or(0))
}
