//! Whether a census counts, and the figures that stand after each epoch.
//!
//! Only the newest census that counts is used: identities that take turns would gain from any memory.

use std::sync::Arc;

use tollgate_protocol::census::{self, CensusStatus, Timing, VoidCause, VoidCensus};
use tollgate_protocol::{
    AddressTag, Epoch, Measurement, Params, Rate, RelayId, Roster, RosterRelay, Version, parallel,
};

use crate::Discrepancy;
use crate::settle::are_tags_renamed;

state! {
    /// What one epoch's rows hand on to the next one's.
    #[derive(Default)]
    pub struct CensusStandings {
        status: CensusStatus,
        /// In order of relay.
        figures: Arc<Vec<Figure>>,
    }

    #[derive(Copy)]
    struct Figure {
        relay: RelayId,
        /// The IP prefix in which it was shown.
        tag: AddressTag,
        bps: Rate,
    }
}

impl CensusStandings {
    /// The standings that an epoch's rows show, taken on trust.
    pub fn after(roster: &Roster, rows: &[Measurement]) -> Self {
        let figure = |(relay, row): (&RosterRelay, &Measurement)| {
            Some(Figure { relay: relay.id, tag: relay.tag, bps: row.census.figure_bps? })
        };
        Self {
            status: rows.first().map(|row| row.census.status).unwrap_or_default(),
            figures: Arc::new(roster.relays.iter().zip(rows).filter_map(figure).collect()),
        }
    }

    /// Works the next epoch's figures out again, from the turnout and the rates in its rows. They are
    /// those of the relays on `roster`, if the epoch had a draw.
    pub fn replay(
        &mut self,
        params: &Params,
        version: Version,
        roster: Option<&Roster>,
        rows: &[Measurement],
    ) -> Result<(), Discrepancy> {
        let mut due = rows.to_vec();
        self.enter(params, version, roster, &mut due);
        let is_wrong = |(row, due): &(&Measurement, Measurement)| {
            row.census != due.census || row.census.turnout != rows[0].census.turnout
        };
        let wrong = rows.iter().zip(due).find(is_wrong);
        wrong.map_or(Ok(()), |(row, _)| Err(Discrepancy::Census(row.relay)))
    }

    /// Keeps the figures through a restart of the network in the epoch `restarted`, which changes every prefix's tag.
    /// Call it with each epoch's roster, before that epoch is entered.
    pub fn follow_restart(&mut self, version: Version, restarted: Epoch, roster: &Roster) {
        if !are_tags_renamed(version, restarted, roster) {
            return;
        }
        for figure in Arc::make_mut(&mut self.figures) {
            if let Some(place) = roster.relay_place(figure.relay) {
                figure.tag = roster.relays[place].tag;
            }
        }
    }

    pub(super) fn status(&self) -> CensusStatus {
        self.status
    }

    /// Gives each row its figure and the status, by any census that the rows hold.
    pub(super) fn enter(
        &mut self,
        params: &Params,
        version: Version,
        roster: Option<&Roster>,
        rows: &mut [Measurement],
    ) {
        self.carry_over(roster, rows);
        if let Some(roster) = roster
            && Timing::of(params).is_some()
            && let Some(turnout) = rows.first().and_then(|row| row.census.turnout)
        {
            let shown = parallel::map(rows, |row| census::figure(&row.census.places_bps));
            let outage = self.is_outage(roster, rows, &shown).then_some(VoidCause::Outage);
            if let Some(cause) = turnout.shortfall().or(outage) {
                let before = self.status.void.filter(|void| void.cause == cause);
                let run = before.map_or(1, |void| void.run.saturating_add(1));
                self.status.void = Some(VoidCensus { epoch: roster.epoch, cause, run });
            } else {
                self.status = CensusStatus { in_force: Some(roster.epoch), void: None };
                for (row, bps) in rows.iter_mut().zip(shown) {
                    let was_at_work = bps > Rate::ZERO || row.capacity_bps.is_some();
                    row.census.figure_bps = was_at_work.then_some(bps);
                }
            }
        }
        if let Some((roster, timing)) = roster.zip(Timing::of(params)) {
            self.expire(version, roster.epoch, timing);
        }
        for row in rows.iter_mut() {
            row.census.status = self.status;
            row.census.figure_bps.take_if(|_| self.status.in_force.is_none());
        }
        if let Some(roster) = roster {
            *self = Self::after(roster, rows);
        }
    }

    /// Whether the census in these rows, which follow these standings, has more than halved relays that had over
    /// 1/64 of all capacity. They may only have been paused, and the directory gives absent relays no more than that.
    pub(super) fn have_many_fallen(&self, rows: &[Measurement]) -> bool {
        let mut weights = Weights::default();
        for row in rows {
            let Some((score, dealt)) = row.capacity_bps.zip(row.dealt_bps()) else { continue };
            let place = self.figures.binary_search_by_key(&row.relay, |figure| figure.relay);
            let before = place.map_or(score, |place| self.figures[place].bps.min(score));
            weights.add(before.0, dealt.0 < before.0 / 2);
        }
        64 * weights.short > weights.whole
    }

    /// Ends a census that has lived its time. Before version 3 only an epoch with a void census did so.
    fn expire(&mut self, version: Version, epoch: Epoch, timing: Timing) {
        let CensusStatus { in_force, void } = &mut self.status;
        if (version >= Version::THIRD || void.is_some_and(|void| void.epoch == epoch))
            && in_force.take_if(|held| held.plus(timing.life_epochs()) <= epoch).is_some()
        {
            // One census from now on may still be void for an outage.
            void.take_if(|void| void.cause == VoidCause::Outage && void.epoch < epoch);
        }
    }

    /// Gives each row the figure that stood before, unless its relay has moved to another IP prefix.
    fn carry_over(&self, roster: Option<&Roster>, rows: &mut [Measurement]) {
        let mut figures = self.figures.iter().peekable();
        for (index, row) in rows.iter_mut().enumerate() {
            while figures.next_if(|figure| figure.relay < row.relay).is_some() {}
            let has_stayed = |figure: &&Figure| {
                roster.is_none_or(|roster| roster.relays[index].tag == figure.tag)
            };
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
    fn is_outage(&self, roster: &Roster, rows: &[Measurement], shown: &[Rate]) -> bool {
        let has_figures = self.status.in_force.is_some();
        if !has_figures && self.status.void.is_some_and(|void| void.cause == VoidCause::Outage) {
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
}

/// The least that does not fall short of a rate.
pub(super) fn nearly(rate: Rate) -> Rate {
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
