//! From the settled epochs and the members' counts to the relays' histories and the run's measures.

use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::{Epoch, EpochSummary, Payout, Timestamp};

use super::identity::Identity;
use super::setup::Setup;
use super::world::World;
use crate::attack;
use crate::measures::{Histories, RelayEpoch, RelayHistory, quantile, ratio};
use crate::outages::{Healing, Outages};
use crate::population::Member;
use crate::report::{Measures, Report};
use crate::usage::{GIB, Usage};

/// A settled epoch.
pub struct Settled {
    pub summary: EpochSummary,
    /// Each with its relay's place in the population.
    pub rows: Vec<(usize, Payout)>,
    /// When it was first seen.
    pub at: f64,
}

pub struct Judge {
    world: Arc<World>,
    epochs: Vec<Settled>,
    /// The largest validator's memory as each epoch settled, unless none answered.
    footprints: Vec<Option<f64>>,
    peak_bytes: u64,
    /// Each relay's bytes so far as each epoch settled: all of them, and those as a second hop.
    delivered: Vec<Vec<(u64, u64)>>,
    /// Receipts, claims, openings and reports as the last epoch settled.
    counts: [u64; 4],
}

impl Judge {
    /// When honest relays wait for less than this share of their pay, nothing is left to drain.
    const DRAINED: f64 = 0.002;
    /// A run is void if more than this share of its members' wakings come late.
    const MAX_LATE: f64 = 0.01;

    pub fn new(world: Arc<World>) -> Self {
        let epochs = Default::default();
        let footprints = Default::default();
        let peak_bytes = Default::default();
        let delivered = Default::default();
        let counts = Default::default();
        Self { world, epochs, footprints, peak_bytes, delivered, counts }
    }

    pub fn note_epoch(&mut self, settled: Settled, usage: &[Option<Usage>]) {
        let bytes = usage.iter().flatten().map(|used| used.bytes as f64).reduce(f64::max);
        self.footprints.push(bytes);
        self.peak_bytes =
            usage.iter().flatten().map(|used| used.peak_bytes).fold(self.peak_bytes, u64::max);
        let counters = &self.world.counters;
        let counts = [&counters.receipts, &counters.submitted, &counters.opened, &counters.reports]
            .map(|counter| counter.get());
        let before = std::mem::replace(&mut self.counts, counts);
        let [receipts, claims, opened, reports] =
            std::array::from_fn(|column| counts[column] - before[column]);
        let scored = settled.rows.iter().filter(|(_, row)| row.capacity_bps.is_some()).count();
        eprintln!(
            "{:6.2}  epoch {} settled: {receipts} receipts, {claims} claimed, {opened} channels \
             opened, {reports} reports, {scored} scores; {:.2} GiB a validator; {} late wakings",
            settled.at,
            settled.summary.epoch,
            bytes.map_or(f64::NAN, |bytes| bytes / GIB),
            counters.late_wakings.get(),
        );
        tokio::spawn(show_waits(self.world.clone(), settled.summary.clone()));
        let relays = self.world.relays.iter();
        self.delivered
            .push(relays.map(|relay| (relay.delivered.get(), relay.indirect.get())).collect());
        self.epochs.push(settled);
    }

    /// Whether the busy epochs have settled, and the quiet ones that were needed.
    pub fn is_over(&self) -> bool {
        let closing = self.world.closing_time();
        let after = self.epochs.iter().filter(|epoch| epoch.at >= closing).count();
        let Some(last) = self.epochs.last().filter(|_| after > 0) else { return false };
        let honest =
            |(index, _): &&(usize, Payout)| self.world.setup.all.relays[*index].traits.honest();
        let held: u64 = last.rows.iter().filter(honest).map(|(_, row)| row.held_bytes.0).sum();
        let rows = self.epochs.iter().flat_map(|epoch| &epoch.rows).filter(honest);
        let paid: u64 = rows.map(|(_, row)| row.paid_bytes.0).sum();
        let delivered: u64 = self.world.relays.iter().map(|relay| relay.delivered.get()).sum();
        let saved: u64 = self
            .world
            .identities
            .read()
            .values()
            .map(|identity| identity.honest_saved_bytes())
            .sum();
        after > 2 || (held + delivered.saturating_sub(saved)) as f64 <= Self::DRAINED * paid as f64
    }

    pub fn conclude(self, usage: &[Option<Usage>], report: &mut Report) -> Histories {
        let mut seen = self.histories();
        let World { setup, counters, .. } = &*self.world;
        let measures = &mut report.measures;
        let busy_s = self.world.epochs(self.world.closing_time());
        self.costs(usage, measures);
        measures.set("receipts_per_s", counters.receipts.get() as f64 / busy_s.as_secs_f64());
        measures
            .set("carried_gbps", counters.carried_bytes.get() as f64 * 8e-9 / busy_s.as_secs_f64());
        measures.set("channels_opened", counters.opened.get() as f64);
        measures.set("new_user_first_byte_p95_s", self.first_byte_p95_s());

        measures.set("catch_up_epochs", self.catch_up_epochs());

        let late = ratio(counters.late_wakings.get() as f64, counters.wakings.get() as f64);
        measures.set("generator_late_share", late);
        if let Some(late) = late.filter(|&late| late > Self::MAX_LATE) {
            report.void(format!("the generator fell behind, for {:.1}% of its work", 100.0 * late));
        }
        let attack_events = counters.attack_events.lock();
        attack::apply_offers(&*attack_events, &mut seen);
        let place_of =
            |relay| self.world.identities.read().get(&relay).map(|identity| identity.index);
        attack::mark_ignored(&*attack_events, place_of, &mut seen);
        attack::judge(
            &setup.scenario,
            &setup.all,
            &seen,
            setup.params.fee_ppm,
            &*attack_events,
            report,
        );
        seen
    }

    fn costs(&self, usage: &[Option<Usage>], measures: &mut Measures) {
        let peak =
            usage.iter().flatten().map(|used| used.peak_bytes).fold(self.peak_bytes, u64::max);
        measures.set("validator_rss_gib", peak as f64 / GIB);
        let cpu_s = usage.iter().flatten().map(|used| used.cpu_s).reduce(f64::max);
        let lasted_s = self.world.epochs(self.world.now()).as_secs_f64();
        measures.set("validator_cores", cpu_s.map(|cpu_s| cpu_s / lasted_s));
        let last = self.footprints.len().min(self.world.setup.scenario.epochs as usize) - 1;
        let earlier = last.checked_sub(4).and_then(|epoch| self.footprints[epoch]);
        measures.set(
            "footprint_growth",
            earlier.and_then(|before| ratio(self.footprints[last]?, before)),
        );
    }

    /// A relay whose backlog was never covered has waited until the end.
    fn catch_up_epochs(&self) -> Option<f64> {
        let world = &*self.world;
        let Setup { scenario, all, .. } = &self.world.setup;
        let outages = Outages::of(scenario, all);
        let now = world.now();
        let clock = world.recorder.now();
        let at =
            |time: Timestamp| now + (time.0 as f64 - clock.0 as f64) / 1e3 / scenario.size.epoch_s;
        let identities = world.identities.read();
        let slowest = |healing: Healing| {
            let catch_up = |identity: &Arc<Identity>| {
                let blocked = outages.had_blocked(identity.index, &healing);
                let edge = |summary: &EpochSummary| {
                    if blocked { summary.start_ms } else { summary.end_ms }
                };
                let summaries = self.epochs.iter().map(|epoch| &epoch.summary);
                let backlog = summaries.take_while(|summary| at(edge(summary)) <= healing.at);
                let covered = identity.covered_at(backlog.last()?.epoch)?;
                let waited = at(covered.unwrap_or(clock)) - healing.at;
                Some(outages.catch_up(identity.index, &healing, waited))
            };
            let counts = |identity: &&Arc<Identity>| {
                let relay = &all.relays[identity.index];
                let left = relay.departure.is_some_and(|departure| departure.at < healing.at + 2.0);
                relay.traits.honest() && !left && world.relays[identity.index].is_running(world)
            };
            healing.slowest(identities.values().filter(counts).filter_map(catch_up))
        };
        outages.healings().filter_map(slowest).reduce(f64::max)
    }

    /// One who never got a byte has waited until the end.
    fn first_byte_p95_s(&self) -> Option<f64> {
        let world = &self.world;
        let mut waits = self.world.counters.first_byte_s.lock().clone();
        let newcomers = world.setup.all.users.iter().skip(world.setup.scenario.size.users);
        let due = newcomers.filter(|user| user.traits.arrives < world.closing_time()).count();
        waits.resize(due.max(waits.len()), world.epochs(world.now()).as_secs_f64());
        quantile(&waits, 0.95)
    }

    fn histories(&self) -> Histories {
        let world = &*self.world;
        let history = |index: usize| {
            let delivered_bytes = world.relays[index].delivered.get();
            let epochs: Vec<_> =
                (0..self.epochs.len()).map(|epoch| self.truth(index, epoch)).collect();
            RelayHistory {
                unnamed_probe_bytes: epochs.iter().map(|epoch| epoch.probed_bytes).sum(),
                epochs,
                delivered_bytes,
                direct_bytes: delivered_bytes.saturating_sub(world.relays[index].indirect.get()),
                ..RelayHistory::default()
            }
        };
        let mut seen: Histories = (0..world.relays.len()).map(history).collect();
        for (epoch, settled) in self.epochs.iter().enumerate() {
            for (index, row) in &settled.rows {
                let history = &mut seen[*index];
                history.unnamed_probe_bytes = history
                    .unnamed_probe_bytes
                    .saturating_sub((row.probe_bytes + row.returned_bytes).0);
                history.credited += row.amount.0;
                let record = &mut history.epochs[epoch];
                record.earned_bytes += (row.signed_bytes - row.probe_bytes).0;
                record.paid_bytes += row.paid_bytes.0;
                let score =
                    row.capacity_bps.map(|score| score.0 as f64 + record.score_bps.unwrap_or(0.0));
                record.score_bps = score.or(record.score_bps);
            }
        }
        for identity in world.identities.read().values() {
            let history = &mut seen[identity.index];
            history.honest_saved_bytes += identity.honest_saved_bytes();
            for (epoch, settled) in self.epochs.iter().enumerate() {
                let connected = self.is_up(identity.index, epoch as f64 + 0.5);
                let covered = identity.covered_at(Epoch(epoch as u64));
                let until = covered.map(|at| at.unwrap_or_else(|| world.recorder.now()));
                let record = &mut history.epochs[epoch];
                let ended = Timestamp(settled.summary.end_ms.0 - world.setup.all.lead_ms());
                let wait_s = until.map(|until| until.ms_since(ended) as f64 / 1e3);
                record.payout_wait_s = wait_s.filter(|_| record.up && connected);
                let length_s =
                    settled.summary.end_ms.ms_since(settled.summary.start_ms) as f64 / 1e3;
                record.overtime_s = (length_s - world.setup.scenario.size.epoch_s).max(0.0);
            }
        }
        seen
    }

    /// What was really so for a relay in an epoch.
    fn truth(&self, index: usize, epoch: usize) -> RelayEpoch {
        let relay = &self.world.relays[index];
        let link_bps = relay.link_bps(&self.world, epoch as f64 + 0.5);
        let up = self.is_up(index, epoch as f64);
        let probed_bytes = relay.state.lock().probed_bytes.get(epoch).copied().unwrap_or(0);
        let before =
            epoch.checked_sub(1).map_or((0, 0), |previous| self.delivered[previous][index]);
        let after = self.delivered[epoch][index];
        let delivered_bytes = after.0 - before.0;
        let direct_bytes = delivered_bytes.saturating_sub(after.1 - before.1);
        RelayEpoch {
            up,
            link_bps,
            offered_bps: link_bps,
            delivered_bytes,
            direct_bytes,
            probed_bytes,
            ..RelayEpoch::default()
        }
    }

    /// Whether a relay runs, and can reach some validator, for an epoch's length from this time.
    fn is_up(&self, index: usize, from: f64) -> bool {
        let world = &*self.world;
        let reaches = |at| {
            let mut validators = (0..world.setup.all.validators.len()).map(Member::Validator);
            validators
                .any(|validator| world.member_faults.carries(Member::Relay(index), validator, at))
        };
        let mut samples = (0..=20).map(|step| from + f64::from(step) / 20.0);
        samples.all(|at| world.relays[index].is_running_at(world, at) && reaches(at))
    }
}

/// Prints how long relays took to verify an epoch's payouts, since a run may last an hour and its
/// report has only one figure for all epochs. Cheaters count here, and those who still wait do not.
async fn show_waits(world: Arc<World>, summary: EpochSummary) {
    tokio::time::sleep(world.epochs(0.2).min(Duration::from_secs(10))).await;
    let epoch = summary.epoch;
    let wait_s = |identity: &Arc<Identity>| {
        let paid_at = *identity.receipt_state.lock().paid_at.get(&epoch)?;
        Some(paid_at.ms_since(summary.end_ms) as f64 / 1e3)
    };
    let identities: Vec<_> = world.identities.read().values().cloned().collect();
    let waits: Vec<_> = identities.iter().filter_map(wait_s).collect();
    let [first, median, most, last] =
        [0.0, 0.5, 0.99, 1.0].map(|share| quantile(&waits, share).unwrap_or(f64::NAN));
    eprintln!(
        "{:6.2}  epoch {epoch} paid to {} relays: the first after {first:.2} s, half after \
         {median:.2}, 99% after {most:.2}, the last after {last:.2}",
        world.now(),
        waits.len(),
    );
}
