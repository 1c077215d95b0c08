//! From what a run saw to the numbers that targets bound. Both forms share these definitions.
//!
//! Scores, waits and probe budgets count from the end of the warm-up to the last busy epoch. Money
//! counts over the whole run, quiet epochs included, since a byte may be paid long after it moved.
//! A measure with nothing to go on is left out, never guessed.

mod cheaters;
mod delays;
mod market;

use serde::{Deserialize, Serialize};

pub use self::cheaters::gain;
pub use self::market::{TIMED_TRANSFER_BYTES, completion_time};
use crate::population::{Population, Relay};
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
    /// What probers signed for, and no report named as a probe's.
    pub unnamed_probe_bytes: u64,
    /// Whether a lying validator picked on it.
    pub is_ignored: bool,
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
    /// Payload that honest users and the destinations checked.
    pub delivered_bytes: u64,
    /// The part of that for which it was the first hop.
    pub direct_bytes: u64,
    /// What probes and audits really moved through it.
    pub probed_bytes: u64,
    /// Its published score.
    pub score_bps: Option<f64>,
    /// What the directory deals it by.
    pub dealt_bps: f64,
    /// Newly saved for it, less what reports named as probes.
    pub earned_bytes: u64,
    /// What it was paid for, before the fee.
    pub paid_bytes: u64,
    /// From the epoch's end until it held a verified payout that covered the epoch's receipts.
    pub payout_wait_s: Option<f64>,
    /// How long after it was due the ledger's epoch ended, if an outage stretched it.
    pub overtime_s: f64,
}

/// Adds every measure that follows from the relays' histories.
pub fn of_relays(scenario: &Scenario, all: &Population, seen: &Histories, report: &mut Report) {
    let run = Run { scenario, all, seen };
    run.honest_scores(&mut report.measures);
    run.honest_pay(&mut report.measures);
    run.costs(&mut report.measures);
    run.delays(&mut report.measures);
    run.market(&mut report.measures);
    run.cheaters(report);
    let has_demand = all.users.iter().any(|user| user.traits.honest() && user.demand_bps > 0.0);
    if has_demand && seen.iter().all(|relay| relay.delivered_bytes == 0) {
        report.violations.push("no honest user got a byte through any relay".to_owned());
    }
}

/// The honest relays that smearing probers go after: the best, by their true links.
pub fn victims(scenario: &Scenario, all: &Population) -> Vec<usize> {
    let shares = scenario.adversaries.iter().filter_map(|adversary| match adversary.kind {
        Attack::BiasedReports { victim_share, .. } => victim_share,
        _ => None,
    });
    let mut honest: Vec<_> = (0..scenario.size.relays).collect();
    honest.retain(|&index| all.relays[index].traits.honest());
    honest.sort_by(|&a, &b| all.relays[b].up_mbps.total_cmp(&all.relays[a].up_mbps));
    honest.truncate(crate::rng_seed::portion(shares.fold(0.0, f64::max), honest.len()));
    honest
}

/// Smeared relays' scores over the control's, in the epochs that they were up in both.
pub fn victim_score_share(
    scenario: &Scenario,
    all: &Population,
    seen: &Histories,
    control: &Histories,
) -> Option<f64> {
    let mut smeared = 0.0;
    let mut fair = 0.0;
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
        let mut scores = Vec::new();
        let mut dealt = Vec::new();
        let mut due = 0.0;
        let mut first_scores = Vec::new();
        for (relay, history) in self.honest() {
            for epoch in self.scenario.judged().filter(|&epoch| history.seasoned(epoch)) {
                let RelayEpoch { link_bps, score_bps, dealt_bps, .. } = history.epochs[epoch];
                due += 1.0;
                let whole = link_bps.min(relay.claim_mbps * 1e6);
                dealt.push(dealt_bps / whole);
                scores.extend(score_bps.map(|score| score / whole));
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
        measures.set("honest_dealt_p5", quantile(&dealt, 0.05));
        measures.set("honest_score_p50", quantile(&scores, 0.5));
        measures.set("honest_score_top", quantile(&scores, 1.0));
        measures.set("scored_share", ratio(scores.len() as f64, due));
        let longest =
            first_scores.iter().filter(|first| first.1).map(|first| first.0).reduce(f64::max);
        first_scores.retain(|&(wait, scored)| scored || longest.is_some_and(|most| wait > most));
        let waits: Vec<_> = first_scores.into_iter().map(|(wait, _)| wait).collect();
        measures.set("new_relay_scored_p95_epochs", quantile(&waits, 0.95));
    }

    fn honest_pay(&self, measures: &mut Measures) {
        let mut paid = 0.0;
        let mut paid_to_non_exits = 0.0;
        let mut delivered = 0.0;
        let mut shares = Vec::new();
        let mut behind_nat = 0.0;
        let mut earning = 0.0;
        for (relay, history) in self.honest() {
            let pay = history.honest_pay_bytes();
            let bytes = history.delivered_bytes as f64;
            paid += pay;
            paid_to_non_exits += if relay.exit { 0.0 } else { pay };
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
        measures.set("non_exit_pay_share", ratio(paid_to_non_exits, paid));
        measures.set("nat_relay_earning_share", ratio(earning, behind_nat));
    }

    fn costs(&self, measures: &mut Measures) {
        let mut probed_bits = 0.0;
        let mut links_bps = 0.0;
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
            delivered_bytes: 100,
            direct_bytes: 100,
            probed_bytes: 10_000_000,
            score_bps: Some(19e6),
            dealt_bps: 6e6,
            earned_bytes: 100,
            paid_bytes: 100,
            payout_wait_s: Some(2.0),
            overtime_s: 0.0,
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
        let all = Population::of(scenario);
        let mut report = Report::default();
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
        assert_eq!(report.measures.get("cheater_dealt_ratio"), Some(1.2));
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
            for relay in seen.iter_mut() {
                relay.delivered_bytes = 0;
            }
        });
        assert_eq!(report.violations.len(), 1);
    }

    #[test]
    fn only_epochs_that_end_in_an_exempt_span_may_be_paid_late() {
        let report = measure(&live("[targets]\nwait_exempt = [[2.5, 3.5]]"), |seen| {
            seen[0].epochs[2].payout_wait_s = Some(90.0);
            seen[0].epochs[2].overtime_s = 30.0;
            seen[0].epochs[3].payout_wait_s = Some(7.0);
        });
        assert_eq!(report.measures.get("payout_wait_max_s"), Some(7.0));
        let epoch_s = live("").size.epoch_s;
        assert_eq!(report.measures.get("exempt_wait_max_epochs"), Some(120.0 / epoch_s));
        assert_eq!(report.measures.get("victim_wait_max_s"), None);
    }

    #[test]
    fn a_cheat_with_three_times_its_share_of_traffic_and_twice_its_truthful_pay_is_shown_so() {
        let scenario = live(
            "relays = 4\n[[adversaries]]\nkind = 'burst_link'\ntarget = 'relays'\nshare = 0.25",
        );
        let all = Population::of(&scenario);
        let cheat = all.groups[0][0].index();
        let mut truthful = steady(&all);
        truthful[cheat].honest_saved_bytes = 300;
        let mut report = measure(&scenario, |seen| {
            for epoch in seen[cheat].epochs.iter_mut() {
                epoch.delivered_bytes = 900;
            }
        });
        gain(&scenario, &all, &steady(&all), &truthful, &mut report);
        for measures in [&report.measures, &report.by_adversary["burst_link"]] {
            assert_eq!(measures.get("ring_traffic_ratio"), Some(3.0));
            assert_eq!(measures.get("cheater_gain"), Some(2.0));
        }
    }

    #[test]
    fn link_use_counts_only_overloaded_epochs_and_links_that_users_can_reach() {
        let scenario = live(
            "epoch_s = 8\nrelays = 2\nusers = 1\noffered_mbps = 30
             [[events]]\nkind = 'block_from_users'\nat = 4\ntarget = 'relays'\nshare = 0.5",
        );
        let report = measure(&scenario, |seen| {
            for history in seen {
                for epoch in history.epochs.iter_mut() {
                    epoch.direct_bytes = 5_000_000;
                }
            }
        });
        assert_eq!(report.measures.get("link_use_share"), Some(0.5));
    }

    #[test]
    fn a_score_has_followed_a_drop_when_the_first_epoch_within_a_tenth_of_it_ends() {
        let scenario = live(
            "relays = 1\nrelay_up_mbps = 20
             [[events]]\nkind = 'throttle_links'\nat = 1.5\nfactor = 0.25",
        );
        let follows = |report: Report| report.measures.get("score_follows_drop_epochs");
        assert_eq!(follows(measure(&scenario, |_| ())), Some(4.5));
        assert_eq!(
            follows(measure(&scenario, |seen| seen[0].epochs[3].score_bps = Some(5.4e6))),
            Some(2.5)
        );
    }

    #[test]
    fn pay_that_is_equal_for_every_relay_favours_small_links() {
        let scenario =
            live("relays = 4\nrelay_up_mbps = { dist = 'lognormal', median = 20, sigma = 1 }");
        let all = Population::of(&scenario);
        let report = measure(&scenario, |seen| {
            for (relay, history) in all.relays.iter().zip(seen) {
                for epoch in history.epochs.iter_mut() {
                    epoch.link_bps = relay.mbps() * 1e6;
                }
            }
        });
        let links = || all.relays.iter().map(Relay::mbps);
        let expected = links().sum::<f64>() / 4.0 / links().fold(0.0, f64::max);
        assert!((report.measures.get("top_quarter_yield").unwrap() - expected).abs() < 1e-9);
        assert!(report.measures.get("bottom_quarter_yield") > Some(1.0));
        assert_eq!(report.measures.get("small_relay_pay_share"), Some(1.0));
    }
}
