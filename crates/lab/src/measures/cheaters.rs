//! What each kind of cheating relay gains: in score, in traffic and in pay.

use std::collections::{BTreeMap, BTreeSet};

use super::{Histories, RelayEpoch, RelayHistory, Run, ratio};
use crate::population::{Member, Population};
use crate::report::Report;
use crate::scenario::{Adversary, Attack, Scenario};

/// Adds `cheater_gain`: each kind's pay from honest users, over the same relays' in the truthful control.
pub fn gain(
    scenario: &Scenario,
    all: &Population,
    seen: &Histories,
    truthful: &Histories,
    report: &mut Report,
) {
    let pay = |run: &Histories, relays: &BTreeSet<usize>| {
        relays.iter().map(|&relay| run[relay].honest_pay_bytes()).sum::<f64>()
    };
    let run = Run { scenario, all, seen };
    // A group that earned nothing by the truth is taken to have earned a byte, to keep the ratio a number.
    run.set_by_kind(report, "cheater_gain", |relays| {
        Some(pay(seen, relays) / pay(truthful, relays).max(1.0))
    });
}

impl Run<'_> {
    pub(super) fn cheaters(&self, report: &mut Report) {
        for (adversary, relays) in self.groups() {
            let first = (adversary.from.floor() as usize + 3).max(self.scenario.judged().start);
            let epochs = first..self.scenario.judged().end;
            let mut set_worst = |name, figure: fn(&RelayEpoch) -> f64| {
                let ratios =
                    epochs.clone().filter_map(|epoch| self.over_links(&relays, epoch, figure));
                let worst = ratios.reduce(f64::max);
                report.by_adversary.entry(adversary.name.clone()).or_default().raise(name, worst);
                report.measures.raise(name, worst);
            };
            set_worst("cheater_score_ratio", |seen| seen.score_bps.unwrap_or(0.0));
            set_worst("cheater_dealt_ratio", |seen| seen.dealt_bps);
        }
        self.set_by_kind(report, "cheater_pay_ratio", |relays| self.pay_ratio(relays));
        let cheaters = self.groups().flat_map(|(_, relays)| relays).collect();
        report.measures.set("cheater_pay_ratio", self.pay_ratio(&cheaters));

        // Where there is a ring, cheats outside it are not its traffic.
        let ring = (0..self.seen.len()).filter(|&relay| self.all.relays[relay].traits.ring);
        let ring: BTreeSet<_> = ring.collect();
        self.set_by_kind(report, "ring_traffic_ratio", |relays| {
            self.traffic_ratio(&if ring.is_empty() { relays.clone() } else { relays & &ring })
        });
        if ring.is_disjoint(&cheaters) {
            report.measures.raise("ring_traffic_ratio", self.traffic_ratio(&ring));
        }
    }

    /// Each adversary, and the relays that it is judged by.
    fn groups(&self) -> impl Iterator<Item = (&Adversary, BTreeSet<usize>)> {
        self.scenario.adversaries.iter().zip(&self.all.groups).map(|(adversary, group)| {
            // Lying probers and ground draws are there to lift the ring's relays, so they are judged
            // by those of them that do nothing else.
            let lifts =
                matches!(adversary.kind, Attack::BiasedReports { .. } | Attack::SteerDraw { .. });
            let belongs = |&index: &usize| {
                let traits = &self.all.relays[index].traits;
                if lifts {
                    traits.ring && traits.adversary.is_none()
                } else {
                    !traits.honest() && group.contains(&Member::Relay(index))
                }
            };
            (adversary, (0..self.seen.len()).filter(belongs).collect())
        })
    }

    /// Sets a measure for each kind that has relays, and for the run as that of the worst kind.
    fn set_by_kind(
        &self,
        report: &mut Report,
        name: &str,
        measure: impl Fn(&BTreeSet<usize>) -> Option<f64>,
    ) {
        let mut kinds = BTreeMap::<_, BTreeSet<usize>>::new();
        for (adversary, relays) in self.groups() {
            kinds.entry(&adversary.name).or_default().extend(relays);
        }
        for (kind, relays) in kinds.iter().filter(|(_, relays)| !relays.is_empty()) {
            let value = measure(relays);
            report.by_adversary.entry((*kind).clone()).or_default().set(name, value);
            report.measures.raise(name, value);
        }
    }

    /// The sum of a figure over what their links offer users. A shared link counts once.
    fn over_links(
        &self,
        relays: &BTreeSet<usize>,
        epoch: usize,
        figure: fn(&RelayEpoch) -> f64,
    ) -> Option<f64> {
        let mut sum = 0.0;
        let mut links = BTreeMap::new();
        for &index in relays {
            let relay = &self.all.relays[index];
            let seen = self.seen[index].epochs.get(epoch)?;
            sum += figure(seen);
            if relay.present_at(epoch as f64 + 1.0) {
                links.insert(relay.link, seen.offered_bps);
            }
        }
        // A group that offers nothing is taken to offer a kilobit, to keep the ratio a number.
        (!links.is_empty()).then(|| sum / links.values().sum::<f64>().max(1e3))
    }

    fn pay_ratio(&self, relays: &BTreeSet<usize>) -> Option<f64> {
        let histories = || relays.iter().map(|&index| &self.seen[index]);
        let delivered: u64 = histories().map(|history| history.delivered_bytes).sum();
        let paid: f64 = histories().map(RelayHistory::honest_pay_bytes).sum();
        (!relays.is_empty()).then(|| paid / delivered.max(1) as f64)
    }

    /// Their share of honest users' bytes, over their share of identities, in the judged epochs.
    fn traffic_ratio(&self, relays: &BTreeSet<usize>) -> Option<f64> {
        let share = |amount: &dyn Fn(usize, usize) -> f64| {
            let over_run =
                |relay| self.scenario.judged().map(|epoch| amount(relay, epoch)).sum::<f64>();
            ratio(
                relays.iter().copied().map(over_run).sum(),
                (0..self.seen.len()).map(over_run).sum(),
            )
        };
        let bytes = share(&|relay, epoch| {
            self.seen[relay].epochs.get(epoch).map_or(0.0, |seen| seen.delivered_bytes as f64)
        });
        let identities =
            share(&|relay, epoch| f64::from(self.all.relays[relay].present_at(epoch as f64 + 0.5)));
        ratio(bytes?, identities?)
    }
}
