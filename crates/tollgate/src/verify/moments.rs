//! Holds the times in seats' votes against the plans that their secrets fixed.
//!
//! A seat gives up an epoch's secret during the next, and the roster after that publishes it. Being
//! late breaks no rule, since links fill and machines restart; a seat that is never on time is
//! choosing its own moments.

use std::collections::VecDeque;

use serde::Serialize;
use tollgate_prober::Plan;
use tollgate_protocol::{Draw, Measurement, Params, RosterSeat};

/// How many turns could be held against a plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Punctuality {
    pub turns_checked: u64,
    pub turns_on_time: u64,
}

/// Epochs whose secrets are not public yet.
#[derive(Default)]
pub struct Moments {
    waiting: VecDeque<(Draw, Vec<Measurement>)>,
    pub found: Punctuality,
}

impl Moments {
    /// Takes the next drawn epoch, and checks the one whose secrets its roster reveals.
    pub fn enter(&mut self, params: &Params, draw: Draw, rows: Vec<Measurement>) {
        let epoch = draw.roster().epoch;
        while let Some((old, rows)) =
            self.waiting.pop_front_if(|(old, _)| old.roster().epoch.next() < epoch)
        {
            for seat in &draw.roster().seats {
                self.check(params, &old, &rows, seat);
            }
        }
        self.waiting.push_back((draw, rows));
    }

    fn check(&mut self, params: &Params, draw: &Draw, rows: &[Measurement], seat: &RosterSeat) {
        let Some(secret) = seat.revealed.and_then(|it| it.secret_of(draw.roster().epoch)) else {
            return;
        };
        let plan = Plan::new(params, draw, (seat.id, secret), Plan::span(params), |_| true);
        for visit in plan.visits {
            let rows = visit
                .relays
                .iter()
                .filter_map(|relay| rows.get(draw.roster().relay_place(relay.id)?));
            for vote in rows.flat_map(|row| &row.reports).filter(|vote| vote.seat == seat.id) {
                let off_ms = u64::from(vote.at_ms).abs_diff(visit.fetches[0].at_ms);
                self.found.turns_checked += 1;
                self.found.turns_on_time += u64::from(off_ms <= Plan::leeway_ms(params));
            }
        }
    }
}
