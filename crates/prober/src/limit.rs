//! What limited each measurement, and so what may be reported of it. It has no sockets or clocks.
//!
//! A short probe that the prober limited is a floor: it bounds the epoch's majority, and is no failure. Such a pull has no
//! figure, unless a whole team filled its links and the figure cannot lower the score. Without those, a relay that is
//! faster than every team would never have one.
//!
//! A relay must not be able to have its pull dropped. So a starved partner excuses only a team that would have
//! been too slow with it. And slow readings of other relays excuse nothing, since relays can slow down together.

use tollgate_protocol::{ProbeStatus, Rate, Report, RosterRelay};

use crate::fault::Fault;
use crate::fills;

/// Why a reading is no higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Limit {
    /// The relay sent no faster, or was asked for no more.
    Relay,
    /// The relay failed.
    Failure(ProbeStatus),
    /// The links of the whole team were full.
    Links,
    /// The lead had too little help.
    Partners,
    /// The prober lacked money or time, stood still, or lost a machine, its origin or its way there.
    Prober,
}

/// What came of one relay's short probe or pull.
#[derive(Clone, Copy, Debug, Default)]
pub struct Figure {
    pub bps: Rate,
    /// What the lead's own machines got.
    pub own_bps: Rate,
    pub fault: Option<Fault>,
    /// A partner fell behind in a short probe, while the others got their shares.
    pub is_short_handed: bool,
}

/// All that was read of one relay.
#[derive(Clone, Copy, Debug)]
pub struct Finding {
    pub relay: RosterRelay,
    pub probe: Figure,
    pub pull: Option<Figure>,
}

/// What the probe of a prefix could take in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Means {
    /// The links of the lead's machines.
    pub link: Rate,
    /// How much of them was free when the short probes began.
    pub free: Rate,
    /// The partners' weights.
    pub partners: Rate,
    /// The team is smaller than it should be.
    pub lacks_partners: bool,
}

impl Figure {
    /// That of a fetch which could not be made.
    pub fn missed() -> Self {
        Self { fault: Some(Fault::Prober), ..Self::default() }
    }
}

impl Means {
    /// The reports on a prefix's relays. There is none on a relay that gave nothing through the prober's own fault.
    pub fn reports(&self, findings: &[Finding]) -> Vec<Report> {
        let probes = findings.iter().map(|found| (found.relay, found.probe));
        let pulls = findings.iter().filter_map(|found| Some((found.relay, found.pull?)));
        let of_probes = self.shared_limit(probes, self.free);
        let of_pulls = self.shared_limit(pulls, self.link);
        let report = |&Finding { relay, probe, pull }: &Finding| {
            let limit = limit_of(probe, of_probes);
            let pull = pull.map(|pull| (pull.bps, limit_of(pull, of_pulls)));
            tracing::debug!(relay = %relay.id, bps = %probe.bps, ?limit, ?pull, "measured");
            let pull_bps = pull.and_then(|(bps, limit)| pull_figure(&relay, bps, limit));
            let (mut bps, status) = match limit {
                Limit::Relay => (probe.bps, ProbeStatus::Measured),
                Limit::Failure(status) => (Rate::ZERO, status),
                _ if probe.bps == Rate::ZERO => return None,
                // A floor does the relay more good than silence, which counts as zero.
                _ => (probe.bps, ProbeStatus::ProberLimited),
            };
            let were_cut = [of_probes, of_pulls] == [Limit::Links; 2] && self.lacks_partners;
            if let Some(pull) = pull_bps.filter(|_| were_cut) {
                // Equal figures tell the ledger that both were cut, so it orders more pulls if whole teams read higher.
                bps = bps.min(pull);
                return Some(Report { relay: relay.id, bps, status, pull_bps: Some(bps) });
            }
            Some(Report { relay: relay.id, bps, status, pull_bps })
        };
        findings.iter().filter_map(report).collect()
    }

    /// What limited these simultaneous fetches together, if the lead had so much of its `own` links.
    fn shared_limit(
        &self,
        figures: impl Iterator<Item = (RosterRelay, Figure)>,
        own: Rate,
    ) -> Limit {
        let [mut bps, mut own_bps, mut expected] = [Rate::ZERO; 3];
        for (relay, figure) in figures.filter(|(_, figure)| figure.bps > Rate::ZERO) {
            bps += figure.bps;
            own_bps += figure.own_bps;
            // What is expected of a newcomer may be only its own word.
            if !relay.newcomer {
                expected += relay.expected;
            }
        }
        let whole = own + self.partners;
        if fills(bps, whole) {
            Limit::Links
        } else if self.partners > Rate::ZERO && whole < expected && fills(own_bps, own) {
            Limit::Partners
        } else {
            Limit::Relay
        }
    }
}

fn limit_of(figure: Figure, shared: Limit) -> Limit {
    match figure.fault {
        Some(Fault::Relay(status)) => Limit::Failure(status),
        Some(_) => Limit::Prober,
        None if figure.is_short_handed => Limit::Partners,
        // No limit of the prober's explains a relay that has stopped.
        None if figure.bps == Rate::ZERO && shared != Limit::Links => Limit::Relay,
        None => shared,
    }
}

fn pull_figure(relay: &RosterRelay, bps: Rate, limit: Limit) -> Option<Rate> {
    match limit {
        Limit::Relay => Some(bps),
        Limit::Failure(_) => Some(Rate::ZERO),
        // A low figure would only outvote pulls by faster probers.
        Limit::Links => Some(bps).filter(|_| relay.newcomer || bps >= relay.expected),
        Limit::Partners | Limit::Prober => None,
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AddressTag, RelayId};

    use super::*;

    /// The status and the pull of a relay of 40 Mbps, at which a lead and its team read so many in both fetches.
    fn reported(means: Means, own: u64, all: u64) -> (ProbeStatus, Option<u64>) {
        let relay = RosterRelay::new(RelayId([0; 32]), Rate::mbps(40), AddressTag([0; 16]));
        let relay = RosterRelay { newcomer: false, ..relay };
        let probe = Figure { bps: Rate::mbps(all), own_bps: Rate::mbps(own), ..Figure::default() };
        let [report] = means.reports(&[Finding { relay, probe, pull: Some(probe) }])[..] else {
            panic!("there is no report")
        };
        (report.status, report.pull_bps.map(|rate| rate.0 / 1_000_000))
    }

    fn team_of_three(each_mbps: u64) -> Means {
        let link = Rate::mbps(each_mbps);
        Means { link, free: link, partners: link + link, ..Means::default() }
    }

    #[test]
    fn a_full_lead_of_a_team_that_is_too_slow_has_a_floor_and_no_pull_though_a_partner_is_idle() {
        assert_eq!(reported(team_of_three(6), 6, 17), (ProbeStatus::ProberLimited, None));
        assert_eq!(reported(team_of_three(6), 6, 11), (ProbeStatus::ProberLimited, None));
        assert_eq!(reported(team_of_three(6), 3, 9), (ProbeStatus::Measured, Some(9)));
    }

    #[test]
    fn a_relay_cannot_skip_a_pull_by_starving_the_partners_of_a_team_that_is_fast_enough() {
        assert_eq!(reported(team_of_three(14), 14, 28).1, Some(28));
        assert_eq!(reported(team_of_three(14), 14, 14).1, Some(14));
    }

    #[test]
    fn a_relay_cannot_skip_a_pull_by_the_claims_of_new_neighbours() {
        let finding = |id, newcomer, bps| {
            let relay = RosterRelay::new(RelayId([id; 32]), Rate::mbps(40), AddressTag([0; 16]));
            let probe = Figure { bps, own_bps: bps, ..Figure::default() };
            Finding { relay: RosterRelay { newcomer, ..relay }, probe, pull: Some(probe) }
        };
        let findings = [finding(0, false, Rate::mbps(14)), finding(1, true, Rate(1_000))];
        assert_eq!(team_of_three(14).reports(&findings)[0].pull_bps, Some(Rate::mbps(14)));
    }

    #[test]
    fn a_full_team_reports_a_pull_that_confirms_the_score() {
        assert_eq!(reported(team_of_three(15), 14, 42), (ProbeStatus::ProberLimited, Some(42)));
    }
}
