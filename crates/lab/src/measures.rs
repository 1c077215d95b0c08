//! From what a run saw to the numbers that targets bound. Both forms share these definitions.
//!
//! Scores, waits and probe budgets count from the end of the warm-up to the last busy epoch. Money
//! counts over the whole run, quiet epochs included, since a byte may be paid long after it moved.
//! A measure with nothing to go on is left out, never guessed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::population::{Member, Population, Relay};
use crate::report::{Measures, Report};
use crate::scenario::{Attack, Nat, Scenario};

/// What a run saw of each relay, in the population's order.
pub type Histories = Vec<RelayHistory>;

/// One relay over a run. A relay that changes keys is still one relay.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RelayHistory {
    /// From epoch 0, quiet epochs included.
    pub epochs: Vec<RelayEpoch>,
    /// Payload that honest users and the destinations checked.
    pub delivered_bytes: u64,
    /// The part of that for which users reached it with no relay in between.
    pub direct_bytes: u64,
    /// What the ledger saved on honest users' channels to it.
    pub honest_saved_bytes: u64,
    /// All that its payouts added to its account.
    pub credited: u64,
    /// What seats signed for, and no report named as a probe's.
    pub unnamed_probe_bytes: u64,
}

/// One relay in one epoch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RelayEpoch {
    /// Whether it was running and connected throughout.
    pub up: bool,
    /// What its link could truly carry.
    pub link_bps: f64,
    /// What it offered honest users: its link, unless it cheats.
    pub offered_bps: f64,
    /// What probes and audits really moved through it.
    pub probed_bytes: u64,
    /// Its published score.
    pub score_bps: Option<f64>,
    /// Newly saved for it, less what reports named as probes.
    pub earned_bytes: u64,
    /// What it was paid for, before the fee.
    pub paid_bytes: u64,
    /// From the epoch's end until it held a verified payout that covered the epoch's receipts.
    pub payout_wait_s: Option<f64>,
}

/// Adds every measure that follows from the relays' histories.
pub fn of_relays(scenario: &Scenario, all: &Population, seen: &Histories, report: &mut Report) {
    let run = Run { scenario, all, seen };
    run.honest_scores(&mut report.measures);
    run.honest_pay(&mut report.measures);
    run.costs(&mut report.measures);
    run.cheaters(report);
    let has_demand = all.users.iter().any(|user| user.traits.honest() && user.demand_bps > 0.0);
    if has_demand && seen.iter().all(|relay| relay.delivered_bytes == 0) {
        report.violations.push("no honest user got a byte through any relay".to_owned());
    }
}

/// The honest relays that smearing seats go after: the best, by their true links.
pub fn victims(scenario: &Scenario, all: &Population) -> Vec<usize> {
    let shares = scenario.adversaries.iter().filter_map(|adversary| match adversary.kind {
        Attack::BiasedReports { victim_share, .. } => victim_share,
        _ => None,
    });
    let mut honest: Vec<_> = (0..scenario.size.relays).collect();
    honest.retain(|&index| all.relays[index].traits.honest());
    honest.sort_by(|&a, &b| all.relays[b].up_mbps.total_cmp(&all.relays[a].up_mbps));
    honest.truncate(crate::dice::portion(shares.fold(0.0, f64::max), honest.len()));
    honest
}

/// Smeared relays' scores over the control's, in the epochs that they were up in both.
pub fn victim_score_share(
    scenario: &Scenario,
    all: &Population,
    seen: &Histories,
    control: &Histories,
) -> Option<f64> {
    let (mut smeared, mut fair) = (0.0, 0.0);
    for index in victims(scenario, all) {
        let pairs = seen[index].epochs.iter().zip(&control[index].epochs);
        let judged = pairs.take(scenario.epochs as usize).skip(scenario.warmup_epochs as usize);
        for (here, there) in judged.filter(|(here, there)| here.up && there.up) {
            smeared += here.score_bps.unwrap_or(0.0);
            fair += there.score_bps.unwrap_or(0.0);
        }
    }
    ratio(smeared, fair)
}

/// The smallest value that `share` of all values are at or below.
pub fn quantile(values: &[f64], share: f64) -> Option<f64> {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted.get(((share * sorted.len() as f64).ceil() as usize).saturating_sub(1)).copied()
}

/// A quotient, unless there is nothing to divide by.
pub fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

impl RelayHistory {
    /// Its pay from honest users, before the fee. Pay that is held is held alike from every payer.
    pub fn honest_pay_bytes(&self) -> f64 {
        let paid: u64 = self.epochs.iter().map(|epoch| epoch.paid_bytes).sum();
        let earned: u64 = self.epochs.iter().map(|epoch| epoch.earned_bytes).sum();
        let honest = ratio(self.honest_saved_bytes as f64, earned as f64).unwrap_or(0.0);
        paid as f64 * honest.min(1.0)
    }

    /// Whether it was up for this epoch and the two before.
    pub fn seasoned(&self, epoch: usize) -> bool {
        let three = epoch.checked_sub(2).and_then(|first| self.epochs.get(first..=epoch));
        three.is_some_and(|epochs| epochs.iter().all(|epoch| epoch.up))
    }
}

struct Run<'a> {
    scenario: &'a Scenario,
    all: &'a Population,
    seen: &'a Histories,
}

impl Run<'_> {
    fn honest(&self) -> impl Iterator<Item = (&Relay, &RelayHistory)> {
        self.all.relays.iter().zip(self.seen).filter(|(relay, _)| relay.traits.honest())
    }

    fn honest_scores(&self, measures: &mut Measures) {
        let (mut scores, mut due, mut first_scores) = (Vec::new(), 0.0, Vec::new());
        for (relay, history) in self.honest() {
            for epoch in self.scenario.judged().filter(|&epoch| history.seasoned(epoch)) {
                let RelayEpoch { link_bps, score_bps, .. } = history.epochs[epoch];
                due += 1.0;
                scores.extend(score_bps.map(|score| score / link_bps.min(relay.claim_mbps * 1e6)));
            }
            if relay.traits.arrives > 0.0 {
                // One that is never scored has waited at least until the end. That says something
                // only if it is longer than anyone else had to wait.
                let first = history.epochs.iter().position(|epoch| epoch.score_bps.is_some());
                let until = first.map_or(history.epochs.len(), |epoch| epoch + 1);
                first_scores.push((until as f64 - relay.traits.arrives, first.is_some()));
            }
        }
        measures.set("honest_score_p5", quantile(&scores, 0.05));
        measures.set("honest_score_p50", quantile(&scores, 0.5));
        measures.set("honest_score_top", quantile(&scores, 1.0));
        measures.set("scored_share", ratio(scores.len() as f64, due));
        let longest = first_scores.iter().filter(|it| it.1).map(|it| it.0).reduce(f64::max);
        first_scores.retain(|&(wait, scored)| scored || longest.is_some_and(|most| wait > most));
        let waits: Vec<_> = first_scores.into_iter().map(|(wait, _)| wait).collect();
        measures.set("new_relay_scored_p95_epochs", quantile(&waits, 0.95));
    }

    fn honest_pay(&self, measures: &mut Measures) {
        let (mut paid, mut delivered, mut shares) = (0.0, 0.0, Vec::new());
        let (mut behind_nat, mut earning) = (0.0, 0.0);
        for (relay, history) in self.honest() {
            let (pay, bytes) = (history.honest_pay_bytes(), history.delivered_bytes as f64);
            paid += pay;
            delivered += bytes;
            if relay.departure.is_none_or(|departure| departure.returns.is_some()) {
                shares.extend(ratio(pay, bytes));
            }
            let seasoned = self.scenario.judged().any(|epoch| history.seasoned(epoch));
            if seasoned && matches!(relay.nat, Nat::Mapped | Nat::Cone) {
                let scored = history.epochs.iter().any(|epoch| epoch.score_bps.is_some());
                behind_nat += 1.0;
                earning += f64::from(scored && pay > 0.0 && history.direct_bytes > 0);
            }
        }
        measures.set("honest_pay_share", ratio(paid, delivered));
        measures.set("honest_pay_share_p1", quantile(&shares, 0.01));
        measures.set("nat_relay_earning_share", ratio(earning, behind_nat));
    }

    fn costs(&self, measures: &mut Measures) {
        let (mut probed_bits, mut links_bps) = (0.0, 0.0);
        for (index, (relay, history)) in self.all.relays.iter().zip(self.seen).enumerate() {
            for (epoch, seen) in
                self.scenario.judged().filter_map(|n| Some((n, history.epochs.get(n)?)))
            {
                probed_bits += seen.probed_bytes as f64 * 8.0;
                if relay.link == index && relay.present_at(epoch as f64 + 0.5) {
                    links_bps += seen.link_bps;
                }
            }
        }
        measures.set("probe_link_seconds", ratio(probed_bits, links_bps));

        let counted =
            self.scenario.judged().filter(|&epoch| self.scenario.targets.waits_for(epoch as u64));
        let waits: Vec<_> = counted
            .flat_map(|epoch| self.honest().filter_map(move |(_, it)| it.epochs.get(epoch)))
            .filter_map(|epoch| epoch.payout_wait_s)
            .collect();
        measures.set("payout_wait_p99_s", quantile(&waits, 0.99));
        measures.set("payout_wait_max_s", quantile(&waits, 1.0));
    }

    fn cheaters(&self, report: &mut Report) {
        let mut kinds: BTreeMap<&str, (BTreeSet<usize>, Option<f64>)> = BTreeMap::new();
        for (adversary, group) in self.scenario.adversaries.iter().zip(&self.all.groups) {
            // Lying seats and ground draws are there to lift the ring's relays, so they are judged
            // by those of them that do nothing else.
            let lifts =
                matches!(adversary.kind, Attack::BiasedReports { .. } | Attack::SteerDraw { .. });
            let belongs = |&index: &usize| {
                let traits = &self.all.relays[index].traits;
                if lifts {
                    traits.ring && traits.adversary.is_none()
                } else {
                    group.contains(&Member::Relay(index))
                }
            };
            let suspects = (0..self.seen.len()).filter(|&it| !self.all.relays[it].traits.honest());
            let relays: Vec<_> = suspects.filter(belongs).collect();
            let first = (adversary.from.floor() as usize + 3).max(self.scenario.judged().start);
            let ratios =
                (first..self.scenario.judged().end).filter_map(|it| self.score_ratio(&relays, it));
            let (members, worst) = kinds.entry(&adversary.name).or_default();
            *worst = ratios.chain(*worst).reduce(f64::max);
            members.extend(relays);
        }
        for (kind, (relays, score_ratio)) in &kinds {
            let measures = report.by_adversary.entry((*kind).to_owned()).or_default();
            measures.set("cheater_score_ratio", *score_ratio);
            measures.set("cheater_pay_ratio", self.pay_ratio(relays));
        }
        let worst = kinds.values().filter_map(|(_, ratio)| *ratio).reduce(f64::max);
        let cheaters = kinds.into_values().flat_map(|(relays, _)| relays).collect();
        report.measures.set("cheater_score_ratio", worst);
        report.measures.set("cheater_pay_ratio", self.pay_ratio(&cheaters));
    }

    fn score_ratio(&self, relays: &[usize], epoch: usize) -> Option<f64> {
        let (mut score, mut links) = (0.0, BTreeMap::new());
        for &index in relays {
            let relay = &self.all.relays[index];
            let seen = self.seen[index].epochs.get(epoch)?;
            score += seen.score_bps.unwrap_or(0.0);
            if relay.present_at(epoch as f64 + 1.0) {
                links.insert(relay.link, seen.offered_bps);
            }
        }
        // A group that offers nothing is taken to offer a kilobit, to keep the ratio a number.
        (!links.is_empty()).then(|| score / links.values().sum::<f64>().max(1e3))
    }

    fn pay_ratio(&self, relays: &BTreeSet<usize>) -> Option<f64> {
        let histories = || relays.iter().map(|&index| &self.seen[index]);
        let delivered: u64 = histories().map(|history| history.delivered_bytes).sum();
        let paid: f64 = histories().map(RelayHistory::honest_pay_bytes).sum();
        (!relays.is_empty()).then(|| paid / delivered.max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::live;

    /// Six epochs in which each 20 Mbps relay delivers, earns and is paid 600 bytes.
    fn steady(all: &Population) -> Histories {
        let epoch = RelayEpoch {
            up: true,
            link_bps: 20e6,
            offered_bps: 20e6,
            probed_bytes: 10_000_000,
            score_bps: Some(19e6),
            earned_bytes: 100,
            paid_bytes: 100,
            payout_wait_s: Some(2.0),
        };
        let epochs = vec![epoch; 6];
        let history = RelayHistory {
            epochs,
            delivered_bytes: 600,
            honest_saved_bytes: 600,
            ..RelayHistory::default()
        };
        vec![history; all.relays.len()]
    }

    fn measure(scenario: &Scenario, change: impl FnOnce(&mut Histories)) -> Report {
        let (all, mut report) = (Population::of(scenario), Report::default());
        let mut seen = steady(&all);
        change(&mut seen);
        of_relays(scenario, &all, &seen, &mut report);
        report
    }

    #[test]
    fn a_shared_link_counts_once_against_all_its_identities_scores() {
        let scenario = live("relays = 4\n[[adversaries]]\nkind = 'shared_link'\ntarget = 'relays'");
        let report = measure(&scenario, |_| ());
        assert_eq!(report.by_adversary["shared_link"].get("cheater_score_ratio"), Some(3.8));
        assert_eq!(report.measures.get("probe_link_seconds"), Some(16.0));
        assert_eq!(report.measures.get("honest_pay_share"), None);
    }

    #[test]
    fn held_pay_and_withheld_scores_count_against_the_system() {
        let report = measure(&live("relays = 2"), |seen| {
            seen[0].epochs[5].paid_bytes = 40;
            seen[0].epochs[5].score_bps = None;
        });
        assert_eq!(report.measures.get("honest_pay_share"), Some(0.95));
        assert_eq!(report.measures.get("honest_pay_share_p1"), Some(0.9));
        assert_eq!(report.measures.get("scored_share"), Some(7.0 / 8.0));
    }

    #[test]
    fn a_run_in_which_no_user_connects_fails() {
        let scenario = live("users = 3\noffered_mbps = 1");
        assert!(measure(&scenario, |_| ()).violations.is_empty());
        let report = measure(&scenario, |seen| {
            seen.iter_mut().for_each(|relay| relay.delivered_bytes = 0);
        });
        assert_eq!(report.violations.len(), 1);
    }

    #[test]
    fn only_epochs_that_end_in_an_exempt_span_may_be_paid_late() {
        let report = measure(&live("[targets]\nwait_exempt = [[2.5, 3.5]]"), |seen| {
            seen[0].epochs[2].payout_wait_s = Some(90.0);
            seen[0].epochs[3].payout_wait_s = Some(7.0);
        });
        assert_eq!(report.measures.get("payout_wait_max_s"), Some(7.0));
    }
}
