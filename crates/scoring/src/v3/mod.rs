//! Version 3's rule. It is released, so nothing that it computes or stores may change.

pub(crate) mod census;
pub(crate) mod pulls;
mod roster;
pub(crate) mod score;
mod scrutiny;

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Measurement, Params, Rate, RelayId, Roster};

use self::pulls::{Budgets, WantedPulls};
use self::roster::RelayRecord;
use self::score::Formula;
use self::scrutiny::Scrutiny;
use crate::Round;

/// [`crate::History`] describes the methods.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    /// Of the relays on the last settled roster.
    records: BTreeMap<RelayId, RelayRecord>,
    budgets: Arc<Budgets>,
    scrutiny: Arc<Scrutiny>,
}

impl History {
    pub fn shown_by(rows: &[Measurement]) -> Self {
        let record = |row: &Measurement| (row.relay, RelayRecord::new(row.before.clone()));
        Self { records: rows.iter().map(record).collect(), ..Self::default() }
    }

    pub fn plan(&self, params: &Params, roster: Roster) -> Roster {
        self.plan_by(pulls::wanted, params, roster)
    }

    pub fn plan_by(&self, wanted: WantedPulls, params: &Params, mut roster: Roster) -> Roster {
        roster.relays =
            roster::fill_in(wanted, params, &roster.relays, &self.records, &self.budgets);
        for relay in &mut roster.relays {
            relay.scrutiny = self.scrutiny.level(relay.tag);
        }
        roster
    }

    pub fn settle(&self, params: &Params, round: Round) -> (Vec<Measurement>, Self) {
        self.settle_by(&Formula::THIRD, params, round)
    }

    pub fn settle_by(
        &self,
        formula: &Formula,
        params: &Params,
        round: Round,
    ) -> (Vec<Measurement>, Self) {
        let before = |relay| {
            self.records.get(&relay).map(|record| record.history.clone()).unwrap_or_default()
        };
        let results = match round {
            Round::Undrawn(roster) => score::undrawn(formula, roster, before),
            Round::Drawn(draw, evidence) => score::epoch(formula, draw, evidence, before),
        };
        let mut rows = Vec::with_capacity(results.len());
        let mut records = Vec::with_capacity(results.len());
        for ((row, history), relay) in results.into_iter().zip(&round.roster().relays) {
            let before = self.records.get(&row.relay);
            let mut record = RelayRecord::after(&row, relay, history, before);
            if formula.keeps_carried && record.history.epochs_unpulled > 0 {
                record.carried = before.map(|before| before.carried).unwrap_or_default();
            }
            records.push((row.relay, record));
            rows.push(row);
        }
        let mut budgets = self.budgets.clone();
        let mut scrutiny = self.scrutiny.clone();
        let mut pulled = Vec::new();
        if let Round::Drawn(draw, _) = round {
            pulled = pulls::charged(draw, &rows, |index, tag| records[index].1.is_known_in(tag));
            Arc::make_mut(&mut scrutiny).update(formula, params, draw, &rows);
        }
        Arc::make_mut(&mut budgets).charge(params, pulled.into_iter());
        // Keys that come in order fill a map without a search for each.
        (rows, Self { records: BTreeMap::from_iter(records), budgets, scrutiny })
    }

    pub fn earned(&mut self, relay: RelayId, paid: ByteCount, carried: Rate) {
        if let Some(record) = self.records.get_mut(&relay) {
            record.earned = paid;
            record.carried = record.carried.max(carried);
        }
    }

    pub fn rename_prefixes(&mut self, roster: &Roster) {
        for relay in &roster.relays {
            if let Some(record) = self.records.get_mut(&relay.id) {
                record.rename_prefix(relay.tag);
            }
        }
    }

    pub fn inherit(&mut self, relay: RelayId, level: Rate) {
        self.records.insert(relay, RelayRecord::settled_at(level));
    }

    pub fn was_listed(&self, relay: RelayId) -> bool {
        self.records.contains_key(&relay)
    }
}
