//! Whether a census counts, and the figures that stand after each epoch.
//!
//! Only the newest census that counts is used: identities that take turns would gain from any memory.

mod figure;

use tollgate_protocol::census::{CensusStatus, Timing, VoidCause, VoidCensus};
use tollgate_protocol::{Epoch, Measurement, Params, Rate, Roster, parallel};

pub(crate) use self::figure::figure;
use crate::standings::{Figure, Standings};

pub(crate) fn dealt_bps(row: &Measurement) -> Option<Rate> {
    let score = row.capacity_bps;
    if row.census.status.in_force.is_some() { score.min(row.census.figure_bps) } else { score }
}

pub(crate) fn is_cut(row: &Measurement) -> bool {
    dealt_bps(row) < row.capacity_bps.map(nearly)
}

pub(crate) fn enter(
    standings: &mut Standings,
    params: &Params,
    roster: Option<&Roster>,
    rows: &mut [Measurement],
) {
    count(standings, params, roster, rows);
    if let Some(roster) = roster {
        expire(&mut standings.status, params, roster.epoch);
    }
    publish(standings, roster, rows);
}

/// Gives each row its figure: from this epoch's census if that counts, or else the one that stood.
pub(crate) fn count(
    standings: &mut Standings,
    params: &Params,
    roster: Option<&Roster>,
    rows: &mut [Measurement],
) {
    carry_over(standings, roster, rows);
    let Some(roster) = roster.filter(|_| Timing::of(params).is_some()) else { return };
    let Some(turnout) = rows.first().and_then(|row| row.census.turnout) else { return };
    let status = &mut standings.status;
    let shown = parallel::map(rows, |row| figure(&row.census.places_bps));
    let outage = is_outage(*status, roster, rows, &shown).then_some(VoidCause::Outage);
    if let Some(cause) = turnout.shortfall().or(outage) {
        let before = status.void.filter(|void| void.cause == cause);
        let run = before.map_or(1, |void| void.run.saturating_add(1));
        status.void = Some(VoidCensus { epoch: roster.epoch, cause, run });
    } else {
        *status = CensusStatus { in_force: Some(roster.epoch), void: None };
        for (row, bps) in rows.iter_mut().zip(shown) {
            let was_at_work = bps > Rate::ZERO || row.capacity_bps.is_some();
            row.census.figure_bps = was_at_work.then_some(bps);
        }
    }
}

/// Puts the status into the rows, and keeps their figures for the next epoch.
pub(crate) fn publish(
    standings: &mut Standings,
    roster: Option<&Roster>,
    rows: &mut [Measurement],
) {
    for row in rows.iter_mut() {
        row.census.status = standings.status;
        row.census.figure_bps.take_if(|_| standings.status.in_force.is_none());
    }
    if let Some(roster) = roster {
        *standings = Standings::after(roster, rows);
    }
}

/// Whether the census in these rows, which follow these standings, has more than halved relays that had over
/// 1/64 of all capacity. They may only have been paused, and the directory gives absent relays no more than that.
pub(crate) fn have_many_fallen(standings: &Standings, rows: &[Measurement]) -> bool {
    let mut weights = Weights::default();
    for row in rows {
        let Some((score, dealt)) = row.capacity_bps.zip(dealt_bps(row)) else { continue };
        let place = standings.figures.binary_search_by_key(&row.relay, |figure| figure.relay);
        let before = place.map_or(score, |place| standings.figures[place].bps.min(score));
        weights.add(before.0, dealt.0 < before.0 / 2);
    }
    64 * weights.short > weights.whole
}

/// Ends a census that has lived its time.
pub(crate) fn expire(
    CensusStatus { in_force, void }: &mut CensusStatus,
    params: &Params,
    epoch: Epoch,
) {
    let Some(timing) = Timing::of(params) else { return };
    if in_force.take_if(|held| held.plus(timing.life_epochs()) <= epoch).is_some() {
        // One census from now on may still be void for an outage.
        void.take_if(|void| void.cause == VoidCause::Outage && void.epoch < epoch);
    }
}

/// Gives each row the figure that stood before, unless its relay has moved to another IP prefix.
fn carry_over(standings: &Standings, roster: Option<&Roster>, rows: &mut [Measurement]) {
    let mut figures = standings.figures.iter().peekable();
    for (index, row) in rows.iter_mut().enumerate() {
        while figures.next_if(|figure| figure.relay < row.relay).is_some() {}
        let has_stayed =
            |figure: &&Figure| roster.is_none_or(|roster| roster.relays[index].tag == figure.tag);
        let figure = figures.next_if(|figure| figure.relay == row.relay);
        row.census.figure_bps = figure.filter(has_stayed).map(|figure| figure.bps);
    }
}

/// Whether so many relays fell short that the fault is probably not theirs: over 1/4 of those that
/// answered their last committee, or over 1/2 of all that had figures.
///
/// Relays weigh what the last census gave them, so a ring's identities add nothing. If together they
/// have shown more than then, it is no outage: a poor census must not outlast a better one.
///
/// With no census in force each weighs the same, and a ring can stage an outage. So then only one
/// census in a row is void for that.
fn is_outage(status: CensusStatus, roster: &Roster, rows: &[Measurement], shown: &[Rate]) -> bool {
    let has_figures = status.in_force.is_some();
    if !has_figures && status.void.is_some_and(|void| void.cause == VoidCause::Outage) {
        return false;
    }
    let mut all = Weights::default();
    let mut answering = Weights::default();
    let mut shown_together = 0;
    for ((relay, row), shown) in roster.relays.iter().zip(rows).zip(shown) {
        let (due, weight) = if has_figures {
            let due = row.census.figure_bps.unwrap_or_default().min(relay.expected);
            (due, due.0)
        } else {
            (relay.expected, u64::from(!relay.newcomer))
        };
        let is_short = *shown < nearly(due);
        if row.census.figure_bps.is_some() {
            shown_together += u128::from(relay.expected.min(*shown).0);
        }
        all.add(weight, is_short);
        if row.before.majority_bps > Rate::ZERO {
            answering.add(weight, is_short);
        }
    }
    if has_figures && shown_together >= all.whole {
        return false;
    }
    4 * answering.short > answering.whole || (has_figures && 2 * all.short > all.whole)
}

/// The least that does not fall short of a rate.
fn nearly(rate: Rate) -> Rate {
    Rate(rate.0 / 8 * 7)
}

#[derive(Default)]
struct Weights {
    whole: u128,
    short: u128,
}

impl Weights {
    fn add(&mut self, weight: u64, is_short: bool) {
        self.whole += u128::from(weight);
        if is_short {
            self.short += u128::from(weight);
        }
    }
}

#[cfg(test)]
mod model;
