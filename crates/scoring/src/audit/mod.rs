//! Checks published rows of any version, by running its rule on the evidence that they show.
//!
//! This module alone has the rules of versions 1 and 2. The ledger's `clippy.toml` keeps it out of the ledger.

mod retired;

use tollgate_protocol::{
    AddressTag, Draw, Epoch, Lottery, Measurement, Params, PrefixGroup, ProberId, RelayId, Roster,
    RosterRelay, Version,
};

use crate::{Evidence, History, Round, Standings};

/// Follows a log's scores and censuses from epoch to epoch.
#[derive(Clone, Debug)]
pub struct Auditor {
    /// Each is unknown after a gap, until rows show it.
    history: Option<History>,
    standings: Option<Standings>,
}

/// Published rows are not what the rules give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Discrepancy {
    #[error("it has committees, and no certified draw")]
    Undrawn,
    #[error("the relays measured are not those on the roster")]
    Roster,
    #[error("relay {0}'s score rests on a past that it did not have")]
    History(RelayId),
    #[error("relay {0}'s committee is not the one that was drawn")]
    Committee(RelayId),
    #[error("relay {0} has a long pull that neither the draw nor the lottery chose")]
    Pull(RelayId),
    #[error("relay {0}'s score does not follow from its reports")]
    Score(RelayId),
    #[error("relay {0}'s standing in the census does not follow from what probers counted")]
    Census(RelayId),
}

impl Auditor {
    /// For the first epoch of a network that began with nothing.
    pub fn from_genesis() -> Self {
        Self { history: Some(History::default()), standings: Some(Standings::default()) }
    }

    /// For an epoch whose past is hidden by pruned rows or a snapshot. What its rows say of that is taken on trust.
    pub fn after_gap() -> Self {
        Self { history: None, standings: None }
    }

    /// Checks the next epoch's scores. `version` is that epoch's.
    pub fn check_scores(
        &mut self,
        params: &Params,
        version: Version,
        draw: Option<&Draw>,
        rows: &[Measurement],
    ) -> Result<(), Discrepancy> {
        let history = self.history.get_or_insert_with(|| History::shown_by(version, rows));
        let settle = |round: Round| match retired::settle(history, params, version, round) {
            Some(settled) => settled,
            None => history.settle(params, version, round),
        };
        let (due, next) = match draw {
            Some(draw) => {
                let listed = draw.roster().relays.iter().map(|relay| relay.id);
                if !rows.iter().map(|row| row.relay).eq(listed) {
                    return Err(Discrepancy::Roster);
                }
                settle(Round::Drawn(draw, &|index, group| evidence(draw, group, &rows[index])))
            }
            None if rows.iter().any(|row| !row.committee.is_empty()) => {
                return Err(Discrepancy::Undrawn);
            }
            None => settle(Round::Undrawn(&unpublished_roster(rows))),
        };
        for (due, row) in due.into_iter().zip(rows) {
            if due.before != row.before {
                return Err(Discrepancy::History(row.relay));
            }
            if let Some(draw) = draw {
                check_row(params, draw, due, row)?;
            }
        }
        *history = next;
        Ok(())
    }

    /// Checks the next epoch's figures against the turnout and the rates in its rows. They are those of the
    /// relays on `roster`, if the epoch had a draw. `restarted` is the epoch of the network's last restart.
    pub fn check_census(
        &mut self,
        params: &Params,
        version: Version,
        restarted: Option<Epoch>,
        roster: Option<&Roster>,
        rows: &[Measurement],
    ) -> Result<(), Discrepancy> {
        let Some(standings) = &mut self.standings else {
            self.standings = roster.map(|roster| Standings::after(roster, rows));
            return Ok(());
        };
        let mut due = rows.to_vec();
        if version < Version::THIRD {
            retired::enter_census(standings, params, roster, &mut due);
        } else {
            if let Some((restarted, roster)) = restarted.zip(roster) {
                standings.follow_restart(restarted, roster);
            }
            standings.enter(params, version, roster, &mut due);
        }
        let is_wrong = |(row, due): &(&Measurement, Measurement)| {
            row.census != due.census || row.census.turnout != rows[0].census.turnout
        };
        let wrong = rows.iter().zip(due).find(is_wrong);
        wrong.map_or(Ok(()), |(row, _)| Err(Discrepancy::Census(row.relay)))
    }
}

fn evidence(draw: &Draw, group: &PrefixGroup, row: &Measurement) -> Evidence {
    let reports = draw.probers(group).filter_map(|(_, prober)| row.report_by(prober).copied());
    Evidence { reports: reports.collect(), tickets: row.tickets.clone() }
}

/// A roster is published only with its draw. This has all that the rows show of one that got none.
fn unpublished_roster(rows: &[Measurement]) -> Roster {
    let relay = |row: &Measurement| RosterRelay::new(row.relay, row.claim_bps, AddressTag([0; 16]));
    Roster { epoch: Epoch(0), relays: rows.iter().map(relay).collect(), probers: Vec::new() }
}

fn check_row(
    params: &Params,
    draw: &Draw,
    mut due: Measurement,
    row: &Measurement,
) -> Result<(), Discrepancy> {
    if due.committee != row.committee {
        return Err(Discrepancy::Committee(row.relay));
    }
    // The census and the open channels are no part of the score.
    due.census.clone_from(&row.census);
    due.open_probe_channels.clone_from(&row.open_probe_channels);
    if due != *row {
        return Err(Discrepancy::Score(row.relay));
    }
    let mut pullers = row.reports.iter().filter(|report| report.pull_bps.is_some());
    if !pullers.all(|report| was_chosen(params, draw, row, report.prober)) {
        return Err(Discrepancy::Pull(row.relay));
    }
    Ok(())
}

fn was_chosen(params: &Params, draw: &Draw, row: &Measurement, prober: ProberId) -> bool {
    let Some((group, place)) = draw.group_of(row.relay).zip(draw.place(prober, row.relay)) else {
        return false;
    };
    let ticket = row.tickets.iter().find(|(owner, _)| *owner == prober);
    let lottery =
        ticket.and_then(|&(_, ticket)| Lottery::verify(prober, draw.randomness(), ticket));
    group.orders_pull(place) || lottery.is_some_and(|lottery| lottery.picks(params, group))
}
