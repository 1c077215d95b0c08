//! From what the hosts saw to a report.
//!
//! The ledger's epochs and the scenario's part ways after an outage, which stretches one of the
//! ledger's. Each settled epoch is therefore filed under the scenario's epoch that ended nearest to it.

use std::collections::{BTreeMap, HashMap};

use tollgate_protocol::{Epoch, Timestamp};

use super::observation::{DONE, Observations};
use super::{Observation, Setup};
use crate::attack::{self, AttackEvent, RelayView, Strategy};
use crate::measures::{
    self, Histories, RelayEpoch, RelayHistory, completion_time, quantile, ratio,
};
use crate::outages::Outages;
use crate::population::Member;
use crate::report::Report;
use crate::scenario::{EventKind, Form};
use crate::usage::GIB;

/// A run is void if, over its judged epochs, any host was behind for more than this share of the time.
pub const TOLERATED_STRAIN: f64 = 0.05;

/// One run, and what was seen of it.
pub struct Judge<'a> {
    setup: &'a Setup,
    seen: &'a Observations,
    /// For each relay, when it was given the earliest receipt that counted in each epoch, or in none.
    claimed: HashMap<usize, BTreeMap<Epoch, Timestamp>>,
    paid: HashMap<usize, BTreeMap<Epoch, Timestamp>>,
}

impl<'a> Judge<'a> {
    /// Sorts the observations.
    pub fn new(setup: &'a Setup, seen: &'a Observations) -> Self {
        let mut judge = Self { setup, seen, claimed: HashMap::new(), paid: HashMap::new() };
        for observation in &seen.observations {
            let (table, relay, epoch, at) = match *observation {
                Observation::Claimed { relay, epoch, given } => {
                    (&mut judge.claimed, relay, epoch.unwrap_or(Epoch(u64::MAX)), given)
                }
                Observation::Paid { relay, epoch, at } => (&mut judge.paid, relay, epoch, at),
                _ => continue,
            };
            let earliest = table.entry(relay).or_default().entry(epoch).or_insert(at);
            *earliest = at.min(*earliest);
        }
        judge
    }

    /// The report, but for the measures that need a control run.
    pub fn report(&self, histories: &Histories) -> Report {
        let Setup { scenario, all, .. } = self.setup;
        let mut report = Report { not_run: scenario.not_run.clone(), ..Report::default() };
        measures::of_relays(scenario, all, histories, &mut report);
        let fee_ppm = self.setup.network.params().fee_ppm;
        attack::judge(scenario, all, histories, fee_ppm, self.attack_events(), &mut report);
        self.users(&mut report);
        self.recoveries(histories, &mut report);
        self.footprints(&mut report);
        self.strain(&mut report);
        for observation in &self.seen.observations {
            match observation {
                Observation::NotRun(what) => report.not_run.push(what.clone()),
                Observation::Violation(what) => report.violations.push(what.clone()),
                Observation::WrongBytes { user, relays }
                    if relays.iter().all(|&relay| all.relays[relay].traits.honest()) =>
                {
                    report
                        .violations
                        .push(format!("honest relays {relays:?} gave user {user} wrong bytes"));
                }
                _ => {}
            }
        }
        report.not_run.sort();
        report.not_run.dedup();
        report
    }

    /// Why transfers failed and clients left relays, the commonest first.
    pub fn complaints(&self) -> Vec<(u64, String)> {
        let mut counts = BTreeMap::<_, u64>::new();
        for observation in &self.seen.observations {
            let (what, count) = match observation {
                Observation::Transfers { outcome, count } if outcome != DONE => {
                    (format!("a transfer failed: {outcome}"), *count)
                }
                Observation::Departures { why, count } => {
                    (format!("a client left a relay: {why}"), *count)
                }
                _ => continue,
            };
            *counts.entry(what).or_default() += count;
        }
        let mut counts: Vec<_> = counts.into_iter().map(|(what, count)| (count, what)).collect();
        counts.sort_by(|a, b| b.cmp(a));
        counts
    }

    /// What became of each relay.
    pub fn histories(&self) -> Histories {
        let Setup { scenario, all, .. } = self.setup;
        let filed = self.seen.settled.iter().map(|settled| self.epoch_of(settled.ended));
        let epochs = filed.max().map_or(0, |last| last + 1).max(scenario.epochs as usize);
        let blank_history = |relay: &crate::population::Relay| {
            let epoch = RelayEpoch { link_bps: relay.mbps() * 1e6, ..RelayEpoch::default() };
            RelayHistory { epochs: vec![epoch; epochs], ..RelayHistory::default() }
        };
        let mut histories: Histories = all.relays.iter().map(blank_history).collect();
        let relays = self.setup.relays_by_id();
        for settled in &self.seen.settled {
            let epoch = self.epoch_of(settled.ended);
            let began = self.seen.timetable.epoch_at(settled.began);
            let overtime_s =
                settled.ended.ms_since(settled.began) as f64 / 1e3 - scenario.size.epoch_s;
            for (relay, history) in all.relays.iter().zip(&mut histories) {
                let gone = relay
                    .departure
                    .is_some_and(|departure| (began..epoch as f64 + 1.0).contains(&departure.at));
                history.epochs[epoch].up = relay.present_at(began) && !gone;
                history.epochs[epoch].overtime_s = overtime_s.max(history.epochs[epoch].overtime_s);
            }
            for (row, &index) in
                settled.payouts.iter().filter_map(|row| Some((row, relays.get(&row.relay)?)))
            {
                histories[index].credited += row.amount.0;
                let seen = &mut histories[index].epochs[epoch];
                seen.earned_bytes += row.signed_bytes.saturating_sub(row.probe_bytes).0;
                seen.paid_bytes += row.paid_bytes.0;
                seen.dealt_bps += row.dealt_bps.unwrap_or_default().0 as f64;
                let score = row.capacity_bps.map(|score| score.0 as f64);
                seen.score_bps = seen.score_bps.into_iter().chain(score).reduce(|a, b| a + b);
            }
        }
        self.apply_events(&mut histories);
        self.apply_observations(&mut histories);
        self.apply_strategies(&mut histories);
        attack::apply_offers(self.attack_events(), &mut histories);
        attack::mark_ignored(
            self.attack_events(),
            |relay| relays.get(&relay).copied(),
            &mut histories,
        );
        self.apply_unnamed_probes(&mut histories);
        self.apply_waits(&mut histories);
        histories
    }

    /// Bytes that honest users asked for and moved, in each second.
    pub fn seconds(&self) -> BTreeMap<usize, (f64, f64)> {
        let mut seconds = BTreeMap::<_, (f64, f64)>::new();
        for observation in &self.seen.observations {
            if let Observation::Second { second, asked, moved } = *observation {
                let sum = seconds.entry(second).or_default();
                *sum = (sum.0 + asked as f64, sum.1 + moved as f64);
            }
        }
        seconds
    }

    /// Those bytes over the judged epochs.
    pub fn goodput(&self) -> (f64, f64) {
        let scenario = &self.setup.scenario;
        let second = |epoch: u64| (epoch as f64 * scenario.size.epoch_s) as usize;
        let seconds = self.seconds();
        let judged = seconds.range(second(scenario.warmup_epochs)..second(scenario.epochs));
        judged.fold((0.0, 0.0), |sum, (_, rates)| (sum.0 + rates.0, sum.1 + rates.1))
    }

    /// Compares what users moved in the partitions with what the same users moved in a calm run.
    pub fn partition_goodput(&self, calm: &Self, report: &mut Report) {
        let founders = self.setup.scenario.size.users;
        let moved = |judge: &Self| {
            let mut users = vec![(0.0, false); founders];
            for observation in &judge.seen.observations {
                if let Observation::Partitioned { user, bytes, ran_dry } = *observation
                    && let Some(sum) = users.get_mut(user)
                {
                    *sum = (sum.0 + bytes as f64, sum.1 || ran_dry);
                }
            }
            users
        };
        let here = moved(self);
        let there = moved(calm);
        for (name, dry_too) in
            [("partition_goodput_share", false), ("partition_goodput_share_all_users", true)]
        {
            let counted = |&user: &usize| {
                self.setup.all.users[user].traits.adversary.is_none() && (dry_too || !here[user].1)
            };
            let sum = |users: &[(f64, bool)]| {
                (0..founders).filter(counted).map(|user| users[user].0).sum()
            };
            report.measures.set(name, ratio(sum(&here), sum(&there)));
        }
    }

    fn epoch_of(&self, end: Timestamp) -> usize {
        (self.seen.timetable.epoch_at(end).round() as usize).saturating_sub(1)
    }

    fn apply_events(&self, histories: &mut Histories) {
        let Setup { scenario, all, .. } = self.setup;
        for (place, event) in scenario.events.iter().enumerate() {
            let starts = event.starts(scenario.size.epoch_s);
            let ends = event.undone(scenario.size.epoch_s);
            let ends = ends + event.kind.linger_s() / scenario.size.epoch_s;
            for member in all.victims(scenario, place) {
                let Member::Relay(index) = member else { continue };
                for (epoch, seen) in histories[index].epochs.iter_mut().enumerate() {
                    let overlap = ends.min(epoch as f64 + 1.0) - starts.max(epoch as f64);
                    match event.kind {
                        _ if overlap < 0.0 => {}
                        // In an epoch that had both speeds, a score may truly reach the higher.
                        EventKind::ThrottleLinks { factor } if overlap >= 1.0 => {
                            seen.link_bps *= factor
                        }
                        EventKind::ThrottleLinks { .. } => seen.up &= overlap == 0.0,
                        EventKind::DisconnectFromSettlement => seen.up = false,
                        _ => seen.up &= !event.kind.interrupts(),
                    }
                }
            }
        }
    }

    fn apply_observations(&self, histories: &mut Histories) {
        let mut probed = HashMap::<_, [u64; 2]>::new();
        for observation in &self.seen.observations {
            match *observation {
                Observation::Carried { relay, delivered, direct, saved } => {
                    histories[relay].delivered_bytes += delivered;
                    histories[relay].direct_bytes += direct;
                    histories[relay].honest_saved_bytes += saved;
                }
                Observation::Delivered { relay, epoch, delivered, direct } => {
                    if let Some(seen) = histories[relay].epochs.get_mut(epoch) {
                        seen.delivered_bytes += delivered;
                        seen.direct_bytes += direct;
                    }
                }
                Observation::Lost { ref relays } => {
                    for &relay in relays {
                        for seen in &mut histories[relay].epochs {
                            seen.up = false;
                        }
                    }
                }
                Observation::Probed { relay, epoch, bytes, on_wire } => {
                    let line = self.setup.all.relays[relay].link;
                    probed.entry((line, epoch)).or_default()[usize::from(on_wire)] += bytes;
                }
                _ => {}
            }
        }
        // The wire misses what went by way of another relay, and receipts what was never paid for.
        for ((line, epoch), [signed, on_wire]) in probed {
            if let Some(record) = histories[line].epochs.get_mut(epoch) {
                record.probed_bytes = signed.max(on_wire);
            }
        }
    }

    fn attack_events(&self) -> impl Iterator<Item = &'a AttackEvent> {
        self.seen.observations.iter().filter_map(|observation| {
            if let Observation::AttackEvent(event) = observation { Some(event) } else { None }
        })
    }

    fn apply_unnamed_probes(&self, histories: &mut Histories) {
        for observation in &self.seen.observations {
            // The run ends a moment into an epoch, whose probes are never reported and never paid.
            if let Observation::Probed { relay, epoch, bytes, on_wire: false } = *observation
                && epoch < histories[relay].epochs.len()
            {
                histories[relay].unnamed_probe_bytes += bytes;
            }
        }
        let relays = self.setup.relays_by_id();
        for row in self.seen.settled.iter().flat_map(|settled| &settled.payouts) {
            if let Some(history) = relays.get(&row.relay).map(|&index| &mut histories[index]) {
                history.unnamed_probe_bytes = history
                    .unnamed_probe_bytes
                    .saturating_sub((row.probe_bytes + row.returned_bytes).0);
            }
        }
    }

    fn apply_strategies(&self, histories: &mut Histories) {
        let Setup { scenario, all, .. } = self.setup;
        for (relay, history) in all.relays.iter().zip(histories) {
            let adversary = relay.traits.adversary_in(scenario);
            let mut score_mbps = None;
            for (epoch, seen) in history.epochs.iter_mut().enumerate() {
                let epoch = epoch as f64 + 0.5;
                let link_mbps = seen.link_bps / 1e6;
                let claim_mbps = relay.claim_mbps;
                let view = RelayView { form: Form::Live, epoch, link_mbps, claim_mbps, score_mbps };
                seen.offered_bps = seen.link_bps * Strategy::of(adversary, view).offered();
                score_mbps = seen.score_bps.map(|score| score / 1e6);
            }
        }
    }

    fn apply_waits(&self, histories: &mut Histories) {
        let lead_ms = self.setup.all.lead_ms();
        let relays = self.setup.relays_by_id();
        for settled in &self.seen.settled {
            let summary = &settled.summary;
            let epoch = self.epoch_of(settled.ended);
            for &index in settled.payouts.iter().filter_map(|row| relays.get(&row.relay)) {
                // A relay that is down just after an epoch is not waiting for the ledger.
                let epochs = &mut histories[index].epochs;
                if epochs[epoch].up && epochs.get(epoch + 1).is_none_or(|next| next.up) {
                    let wait_s =
                        self.wait_s(index, summary.epoch, Timestamp(settled.ended.0 - lead_ms));
                    epochs[epoch].payout_wait_s =
                        Some(wait_s.max(epochs[epoch].payout_wait_s.unwrap_or(0.0)));
                }
            }
        }
    }

    /// From a moment until a relay held a payout, of this epoch or later, that covered every receipt
    /// it had been given by then. If it never did, until the last epoch had settled.
    fn wait_s(&self, relay: usize, epoch: Epoch, moment: Timestamp) -> f64 {
        let claimed = self.claimed.get(&relay).into_iter().flatten();
        let covering = claimed
            .filter(|(_, given)| **given < moment)
            .map(|(epoch, _)| *epoch)
            .fold(epoch, Epoch::max);
        let paid =
            self.paid.get(&relay).and_then(|paid| paid.range(covering..).map(|(_, at)| *at).min());
        let last = self.seen.settled.last().map_or(moment, |settled| settled.ended);
        paid.unwrap_or(last).ms_since(moment) as f64 / 1e3
    }

    fn users(&self, report: &mut Report) {
        let mut first_bytes = Vec::new();
        let mut recoveries = Vec::new();
        let mut stalls = Vec::new();
        let mut transfers = 0.0;
        let mut failures = 0.0;
        let mut restorations = Vec::new();
        let mut transfer_times = Vec::new();
        for observation in &self.seen.observations {
            match observation {
                Observation::FirstByte { wait_s } => first_bytes.push(*wait_s),
                Observation::Recovered { wait_s } => recoveries.push(*wait_s),
                Observation::Restored { wait_s } => restorations.push(*wait_s),
                Observation::TransferTimes(times) => transfer_times.extend_from_slice(times),
                Observation::Stalls { seconds } => {
                    stalls.extend(seconds.iter().copied().map(f64::from))
                }
                Observation::Transfers { outcome, count } => {
                    transfers += *count as f64;
                    failures += if outcome == DONE { 0.0 } else { *count as f64 };
                }
                _ => {}
            }
        }
        let scenario = &self.setup.scenario;
        let (asked, moved) = self.goodput();
        let judged_s = (scenario.epochs - scenario.warmup_epochs) as f64 * scenario.size.epoch_s;
        let measures = &mut report.measures;
        measures.set("new_user_first_byte_p95_s", quantile(&first_bytes, 0.95));
        measures.set("blocked_relay_user_recovery_p95_s", quantile(&recoveries, 0.95));
        measures.set("restored_user_recovery_p95_s", quantile(&restorations, 0.95));
        measures.set("transfer_time_p50_s", completion_time(&transfer_times, 0.5));
        measures.set("transfer_time_p95_s", completion_time(&transfer_times, 0.95));
        measures.set("transfer_stall_p50_s", quantile(&stalls, 0.5));
        measures.set("transfer_stall_p99_s", quantile(&stalls, 0.99));
        measures.set("failed_transfer_share", ratio(failures, transfers));
        measures.set("goodput_mbps", moved * 8e-6 / judged_s);
        measures.set("demand_met_share", ratio(moved, asked));
    }

    fn recoveries(&self, histories: &Histories, report: &mut Report) {
        let Setup { scenario, all, .. } = self.setup;
        let timetable = self.seen.timetable;
        let epoch_s = scenario.size.epoch_s;
        let outages = Outages::of(scenario, all);
        let mut catch_ups = Vec::new();
        for healing in outages.healings() {
            let there = |index: usize| {
                let mut later = histories[index].epochs.iter().skip(healing.at as usize + 1);
                let next = later.find(|record| record.score_bps.is_some() || record.up);
                all.relays[index].present_at(healing.at) && next.is_some_and(|record| record.up)
            };
            let moment = timetable.moment(healing.at);
            let ends = self.seen.settled.iter().map(|settled| settled.ended);
            let last_end = ends.take_while(|&end| end <= moment).last().unwrap_or(timetable.zero);
            let cutoff =
                |relay| if outages.had_blocked(relay, &healing) { moment } else { last_end };
            let had_receipts = |relay| {
                let mut given = self.claimed.get(&relay).into_iter().flat_map(BTreeMap::values);
                given.any(|&given| given < cutoff(relay))
            };
            let relays = (0..all.relays.len()).filter(|&relay| {
                all.relays[relay].traits.honest() && there(relay) && had_receipts(relay)
            });
            let catch_up = |relay| {
                let cutoff = cutoff(relay);
                let head_start_s = moment.ms_since(cutoff) as f64 / 1e3;
                let wait_s = self.wait_s(relay, Epoch(0), Timestamp(cutoff.0 - all.lead_ms()));
                outages.catch_up(relay, &healing, (wait_s - head_start_s) / epoch_s)
            };
            catch_ups.push(healing.slowest(relays.map(catch_up)).unwrap_or(0.0));
        }
        report.measures.set("catch_up_epochs", quantile(&catch_ups, 1.0));

        let mut answers = HashMap::<_, Vec<_>>::new();
        let mut deaths = 0.0;
        for observation in &self.seen.observations {
            match *observation {
                Observation::Answering { member, at } => {
                    answers.entry(member).or_default().push(at)
                }
                Observation::Died { expected: false, .. } => deaths += 1.0,
                _ => {}
            }
        }
        let end =
            timetable.moment(histories.first().map_or(0, |history| history.epochs.len()) as f64);
        let rejoins = self.seen.observations.iter().filter_map(|observation| {
            let Observation::Restarted { member, at } = *observation else { return None };
            let answered = answers.get(&member)?.iter().filter(|&&answered| answered >= at).min();
            let waited = answered.unwrap_or(&end).ms_since(at) as f64 / 1e3 / epoch_s;
            Some(outages.rejoin(member, timetable.epoch_at(at), waited))
        });
        report.measures.set("node_rejoin_epochs", rejoins.reduce(f64::max));
        report.measures.set("unexplained_deaths", deaths);
    }

    fn footprints(&self, report: &mut Report) {
        let mut validators = BTreeMap::<_, u64>::new();
        let mut validator_peak = None;
        let mut relay_peak = None;
        for observation in &self.seen.observations {
            match *observation {
                Observation::Footprint {
                    member: Member::Validator(_),
                    epoch,
                    bytes,
                    peak_bytes,
                    ..
                } => {
                    validators
                        .entry(epoch)
                        .and_modify(|most| *most = bytes.max(*most))
                        .or_insert(bytes);
                    validator_peak = validator_peak.max(Some(peak_bytes));
                }
                Observation::Footprint { member: Member::Relay(_), peak_bytes, .. } => {
                    relay_peak = relay_peak.max(Some(peak_bytes));
                }
                _ => {}
            }
        }
        let before_end =
            |epochs| validators.get(&(self.setup.scenario.epochs as usize).checked_sub(epochs)?);
        let growth = before_end(1)
            .zip(before_end(5))
            .and_then(|(now, then)| ratio(*now as f64, *then as f64));
        report.measures.set("validator_rss_gib", validator_peak.map(|bytes| bytes as f64 / GIB));
        report.measures.set("relay_rss_gib", relay_peak.map(|bytes| bytes as f64 / GIB));
        report.measures.set("footprint_growth", growth);
    }

    /// Voids the run if a host's processors, and not the shapers, set its limits.
    pub fn strain(&self, report: &mut Report) {
        let judged = self.setup.scenario.judged();
        let mut hosts = BTreeMap::<_, [f64; 3]>::new();
        for observation in &self.seen.observations {
            if let Observation::Strain { host, epoch, lagging, starved, busy } = *observation
                && judged.contains(&epoch)
            {
                let means = hosts.entry(host).or_default().iter_mut().zip([lagging, starved, busy]);
                for (mean, share) in means {
                    *mean += share / judged.len() as f64;
                }
            }
        }
        let worst = |place: usize| hosts.values().map(|means| means[place]).fold(0.0, f64::max);
        let behind = worst(0).max(worst(1));
        let busy = worst(2);
        if behind > TOLERATED_STRAIN || busy > 1.0 - TOLERATED_STRAIN {
            let behind = behind * 100.0;
            let busy = busy * 100.0;
            report.void(format!("a host's processors were {busy:.0}% busy, and it was behind {behind:.0}% of the time"));
        }
        if self.setup.spec.control.is_none() {
            report.measures.set("host_behind_share", behind);
            report.measures.set("host_busy_share", busy);
        }
    }
}
