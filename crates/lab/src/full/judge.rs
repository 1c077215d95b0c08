//! From the settled epochs and the members' counts to one host's findings.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tollgate_protocol::{Epoch, EpochSummary, Payout, Timestamp};

use super::findings::{Counts, Findings};
use super::identity::Identity;
use super::setup::Setup;
use super::world::World;
use crate::generator::StrainMeter;
use crate::measures::{RelayEpoch, RelayHistory, quantile, ratio};
use crate::outages::{Healing, Outages};
use crate::population::Member;
use crate::rig::Meter;
use crate::usage::GIB;

/// A settled epoch.
pub struct Settled {
    pub summary: EpochSummary,
    /// Those of this host's relays, each with its place in the population.
    pub rows: Vec<(usize, Payout)>,
    /// When it was first seen.
    pub at: f64,
}

pub struct Judge {
    world: Arc<World>,
    meter: Meter,
    epochs: Vec<Settled>,
    /// Each relay's bytes so far as each epoch settled: all of them, and those as a second hop.
    delivered: Vec<Vec<(u64, u64)>>,
    /// On the first host: the largest validator's memory as each epoch settled, unless none answered.
    footprints: Vec<Option<f64>>,
    /// And where each host stood as the last one did.
    hosts: Vec<Progress>,
}

/// Where one host stands as an epoch settles.
#[derive(Serialize, Deserialize)]
struct Progress {
    counts: Counts,
    scored: u64,
    /// What its honest relays have been paid for, and what they still wait for.
    paid_bytes: u64,
    unpaid_bytes: u64,
}

impl Judge {
    /// When honest relays wait for less than this share of their pay, nothing is left to drain.
    const DRAINED: f64 = 0.002;

    pub fn new(world: Arc<World>, meter: Meter) -> Self {
        Self {
            world,
            meter,
            epochs: Vec::new(),
            delivered: Vec::new(),
            footprints: Vec::new(),
            hosts: Vec::new(),
        }
    }

    /// Notes each settled epoch, until the first host says that the run is over.
    pub async fn follow(mut self, mut epochs: mpsc::Receiver<Settled>) -> anyhow::Result<Self> {
        let cluster = self.world.setup.cluster.clone();
        loop {
            let settled = epochs.recv().await.context("the ledger refused a table of payouts")?;
            let name = format!("epoch {}", settled.summary.epoch);
            tokio::spawn(show_waits(self.world.clone(), settled.summary.clone()));
            let progress = self.note_epoch(settled);
            let hosts = cluster.gather(&name, progress).await;
            let decide = async {
                self.show_epoch(hosts?).await;
                Ok(self.is_over())
            };
            if cluster.agree(&name, decide).await? {
                return Ok(self);
            }
        }
    }

    pub fn findings(&self, strain: &StrainMeter) -> Findings {
        let ends = Vec::from_iter(self.epochs.iter().map(|epoch| epoch.summary.end_ms));
        let mut strain = strain.read(&ends);
        let counters = &self.world.counters;
        let late = ratio(counters.late_wakings.get() as f64, counters.wakings.get() as f64);
        strain.late_share = strain.late_share.max(late.unwrap_or(0.0));
        Findings {
            counts: counters.read(),
            histories: self.histories().into_iter().collect(),
            first_byte_s: self.first_byte_s(),
            catch_up_epochs: self.catch_up_epochs(),
            attack_events: counters.attack_events.lock().clone(),
            strain,
            handshakes: self.world.connections.handshakes(),
            violations: Vec::new(),
        }
    }

    /// The largest validator's memory in the last busy epoch, over that four epochs before.
    pub fn footprint_growth(&self) -> Option<f64> {
        let busy = self.footprints.len().min(self.world.setup.scenario.epochs as usize);
        let before = self.footprints[busy.checked_sub(5)?]?;
        ratio(self.footprints[busy - 1]?, before)
    }

    fn note_epoch(&mut self, settled: Settled) -> Progress {
        let world = &*self.world;
        let scored = settled.rows.iter().filter(|(_, row)| row.capacity_bps.is_some()).count();
        let honest = |(index, _): &&(usize, Payout)| world.setup.all.relays[*index].traits.honest();
        let held: u64 = settled.rows.iter().filter(honest).map(|(_, row)| row.held_bytes.0).sum();
        self.epochs.push(settled);
        let relays = world.relays.iter();
        self.delivered
            .push(relays.map(|relay| (relay.delivered.get(), relay.indirect.get())).collect());
        let delivered: u64 = world.relays.iter().map(|relay| relay.delivered.get()).sum();
        let identities: Vec<_> = world.identities.read().values().cloned().collect();
        let saved: u64 = identities.iter().map(|identity| identity.honest_saved_bytes()).sum();
        let rows = self.epochs.iter().flat_map(|epoch| &epoch.rows).filter(honest);
        Progress {
            counts: world.counters.read(),
            scored: scored as u64,
            paid_bytes: rows.map(|(_, row)| row.paid_bytes.0).sum(),
            unpaid_bytes: held + delivered.saturating_sub(saved),
        }
    }

    async fn show_epoch(&mut self, hosts: Vec<Progress>) {
        let usage = self.meter.usage().await;
        let bytes = usage.iter().flatten().map(|used| used.bytes as f64).reduce(f64::max);
        self.footprints.push(bytes);
        let before = std::mem::replace(&mut self.hosts, hosts);
        let rise = |count| total(&self.hosts, count) - total(&before, count);
        let Some(settled) = self.epochs.last() else { return };
        eprintln!(
            "{:6.2}  epoch {} settled: {} receipts, {} claimed, {} channels opened, {} reports, \
             {} scores; {:.2} GiB a validator; {} late wakings",
            settled.at,
            settled.summary.epoch,
            rise(|host| host.counts.receipts),
            rise(|host| host.counts.claimed),
            rise(|host| host.counts.opened),
            rise(|host| host.counts.reports),
            total(&self.hosts, |host| host.scored),
            bytes.map_or(f64::NAN, |bytes| bytes / GIB),
            total(&self.hosts, |host| host.counts.late_wakings),
        );
    }

    /// Whether every event has begun, and the busy epochs have settled, and the quiet ones that were needed.
    fn is_over(&self) -> bool {
        let scenario = &self.world.setup.scenario;
        let mut starts = scenario.events.iter().map(|event| event.starts(scenario.size.epoch_s));
        let closing = self.world.closing_time();
        let after = self.epochs.iter().filter(|epoch| epoch.at >= closing).count();
        let paid = total(&self.hosts, |host| host.paid_bytes) as f64;
        let unpaid = total(&self.hosts, |host| host.unpaid_bytes) as f64;
        let is_drained = after > 2 || (after > 0 && unpaid <= Self::DRAINED * paid);
        is_drained && starts.all(|at| at <= self.world.now())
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
    fn first_byte_s(&self) -> Vec<f64> {
        let world = &self.world;
        let mut waits = self.world.counters.first_byte_s.lock().clone();
        let newcomers =
            world.setup.all.users.iter().enumerate().skip(world.setup.scenario.size.users);
        let own = newcomers.filter(|(index, _)| world.setup.is_here(Member::User(*index)));
        let due = own.filter(|(_, user)| user.traits.arrives < world.closing_time()).count();
        waits.resize(due.max(waits.len()), world.epochs(world.now()).as_secs_f64());
        waits
    }

    fn histories(&self) -> BTreeMap<usize, RelayHistory> {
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
        let mut seen: BTreeMap<_, _> =
            world.setup.own_relays().map(|index| (index, history(index))).collect();
        for (epoch, settled) in self.epochs.iter().enumerate() {
            for (index, row) in &settled.rows {
                let history = seen.entry(*index).or_default();
                history.unnamed_probe_bytes = history
                    .unnamed_probe_bytes
                    .saturating_sub((row.probe_bytes + row.returned_bytes).0);
                history.credited += row.amount.0;
                let record = &mut history.epochs[epoch];
                record.earned_bytes += (row.signed_bytes - row.probe_bytes).0;
                record.paid_bytes += row.paid_bytes.0;
                record.dealt_bps += row.dealt_bps.unwrap_or_default().0 as f64;
                let score =
                    row.capacity_bps.map(|score| score.0 as f64 + record.score_bps.unwrap_or(0.0));
                record.score_bps = score.or(record.score_bps);
            }
        }
        for identity in world.identities.read().values() {
            let history = seen.entry(identity.index).or_default();
            history.honest_saved_bytes += identity.honest_saved_bytes();
            for (epoch, settled) in self.epochs.iter().enumerate() {
                let end = self.span(epoch).end;
                let connected = self.is_up(identity.index, end - 0.5..end.max(settled.at) + 0.5);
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
        let span = self.span(epoch);
        let link_bps = relay.link_bps(&self.world, span.start.midpoint(span.end));
        let up = self.is_up(index, span);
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

    /// When one of the ledger's epochs ran, in the scenario's time. A halt makes it longer, and all later ones late.
    fn span(&self, epoch: usize) -> Range<f64> {
        let EpochSummary { start_ms, end_ms, .. } = self.epochs[epoch].summary;
        let first = self.world.member_faults.first;
        let at =
            |time: Timestamp| time.ms_since(first) as f64 / self.world.setup.params.epoch_ms as f64;
        at(start_ms)..at(end_ms)
    }

    /// Whether a relay runs, and can reach some validator, throughout this time.
    fn is_up(&self, index: usize, span: Range<f64>) -> bool {
        let world = &*self.world;
        let reaches = |at| {
            let mut validators = (0..world.setup.all.validators.len()).map(Member::Validator);
            validators
                .any(|validator| world.member_faults.carries(Member::Relay(index), validator, at))
        };
        let mut samples =
            (0..=20).map(|step| span.start + (span.end - span.start) * f64::from(step) / 20.0);
        samples.all(|at| world.relays[index].is_running_at(world, at) && reaches(at))
    }
}

fn total(hosts: &[Progress], count: fn(&Progress) -> u64) -> u64 {
    hosts.iter().map(count).sum()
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
    let cluster = &world.setup.cluster;
    let hosts = cluster.gather(&format!("waits of epoch {epoch}"), waits).await;
    let Some(hosts) = hosts.ok().filter(|_| cluster.is_first()) else { return };
    let waits = hosts.concat();
    let [first, median, most, last] =
        [0.0, 0.5, 0.99, 1.0].map(|share| quantile(&waits, share).unwrap_or(f64::NAN));
    eprintln!(
        "{:6.2}  epoch {epoch} paid to {} relays: the first after {first:.2} s, half after \
         {median:.2}, 99% after {most:.2}, the last after {last:.2}",
        world.now(),
        waits.len(),
    );
}
