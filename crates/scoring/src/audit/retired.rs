//! Where versions 1 and 2 differ from version 3, as far as rows show it. No ledger runs these any more.

use tollgate_protocol::{Measurement, Params, Rate, Roster, Version};

use crate::history::Form;
use crate::v3::census;
use crate::v3::score::{self, Formula};
use crate::{History, Round, Standings};

const SECOND: Formula = Formula {
    probe_limit: |_| Rate(u64::MAX),
    why_unprobed: score::why_unprobed,
    ..Formula::THIRD
};

const FIRST: Formula = Formula { few_pulls: 0, ..SECOND };

/// What [`History::settle`] gave, if this is one of those versions.
pub(super) fn settle(
    history: &History,
    params: &Params,
    version: Version,
    round: Round,
) -> Option<(Vec<Measurement>, History)> {
    let formula = match version {
        Version::FORMAT_1 => FIRST,
        Version::SECOND => SECOND,
        _ => return None,
    };
    let Form::Third(history) = &history.0 else { return None };
    let (rows, next) = history.settle_by(&formula, params, round);
    Some((rows, History(Form::Third(next))))
}

/// A census expired only in an epoch with a void one, and no figure outlasted a restart's new tags.
pub(super) fn enter_census(
    standings: &mut Standings,
    params: &Params,
    roster: Option<&Roster>,
    rows: &mut [Measurement],
) {
    census::count(standings, params, roster, rows);
    if let Some(roster) = roster
        && standings.status.void.is_some_and(|void| void.epoch == roster.epoch)
    {
        census::expire(&mut standings.status, params, roster.epoch);
    }
    census::publish(standings, roster, rows);
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::census::{CensusRecord, CensusStatus};
    use tollgate_protocol::*;

    use crate::audit::{Auditor, Discrepancy};
    use crate::{Evidence, History, Round};

    const RELAY: RelayId = RelayId([1; 32]);
    const SPEED: Rate = Rate::mbps(100);

    fn params() -> Params {
        Params::for_epoch_ms(600_000)
    }

    fn roster(epoch: u64, relay: RosterRelay) -> Roster {
        let prober = |id| RosterProber::new(ProberId([id; 32]), Amount(1), Rate::mbps(1000));
        Roster { epoch: Epoch(epoch), relays: vec![relay], probers: (0..9).map(prober).collect() }
    }

    fn relay(claim: Rate) -> RosterRelay {
        RosterRelay::new(RELAY, claim, AddressTag([0; 16]))
    }

    /// Version 3's rows, when every probe and ordered pull reads [`SPEED`].
    fn settle(history: &mut History, relay: RosterRelay) -> (Draw, Vec<Measurement>) {
        let draw = Draw::new(&params(), roster(1, relay), Digest::ZERO);
        let evidence = |_, group: &PrefixGroup| {
            let report = |(place, prober)| {
                let pull_bps = group.orders_pull(place).then_some(SPEED);
                ProberReport { prober, bps: SPEED, status: ProbeStatus::Measured, pull_bps }
            };
            Evidence { reports: draw.probers(group).map(report).collect(), ..Evidence::default() }
        };
        let rows;
        (rows, *history) =
            history.settle(&params(), Version::THIRD, Round::Drawn(&draw, &evidence));
        (draw, rows)
    }

    #[test]
    fn under_version_2_a_pull_remembered_a_short_probe_that_was_over_the_claim() {
        let claim = Rate::mbps(40);
        let mut history = History::default();
        let (draw, first) = settle(&mut history, RosterRelay { pulls: 3, ..relay(claim) });
        let (next_draw, next) = settle(&mut history, relay(claim));
        let verdict = |version, remembered| {
            let mut next = next.clone();
            for pull in &mut next[0].before.pulls {
                pull.probe_bps = remembered;
            }
            let mut auditor = Auditor::from_genesis();
            auditor.check_scores(&params(), version, Some(&draw), &first).unwrap();
            auditor.check_scores(&params(), version, Some(&next_draw), &next)
        };
        let due = [Ok(()), Err(Discrepancy::History(RELAY))];
        assert_eq!([SPEED, claim].map(|probe| verdict(Version::SECOND, probe)), due);
        assert_eq!([claim, SPEED].map(|probe| verdict(Version::THIRD, probe)), due);
    }

    #[test]
    fn under_version_2_a_claim_of_nothing_had_no_reason_of_its_own() {
        let barred = RosterRelay { barred: true, ..relay(Rate::ZERO) };
        let (draw, rows) = settle(&mut History::default(), barred);
        let passes = |reason| {
            let rows = [Measurement { reason, ..rows[0].clone() }];
            [Version::SECOND, Version::THIRD].map(|version| {
                Auditor::from_genesis().check_scores(&params(), version, Some(&draw), &rows).is_ok()
            })
        };
        assert_eq!(passes(Reason::OpenProbeChannels), [true, false]);
        assert_eq!(passes(Reason::NoQuorum), [false, true]);
    }

    #[test]
    fn under_version_2_a_census_did_not_lapse_on_time_or_outlast_a_restarts_new_tags() {
        let status = CensusStatus { in_force: Some(Epoch(1)), void: None };
        let census = CensusRecord { status, figure_bps: Some(SPEED), ..CensusRecord::default() };
        let rows =
            [Measurement { census, ..settle(&mut History::default(), relay(SPEED)).1.remove(0) }];
        let keeps_figure = |later: Roster| {
            [Version::SECOND, Version::THIRD].map(|version| {
                let mut auditor = Auditor::after_gap();
                [roster(1, relay(SPEED)), later.clone()].iter().all(|roster| {
                    auditor
                        .check_census(&params(), version, Some(Epoch(1)), Some(roster), &rows)
                        .is_ok()
                })
            })
        };
        assert_eq!(keeps_figure(roster(49, relay(SPEED))), [true, false]);
        let renamed = RosterRelay { tag: AddressTag([9; 16]), ..relay(SPEED) };
        assert_eq!(keeps_figure(roster(2, renamed)), [false, true]);
    }
}
