//! What a prober shows its operator.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use tollgate_protocol::census::SinkState;
use tollgate_protocol::{
    AccountState, ByteCount, Epoch, EraNumber, ProbeStatus, Rate, RelayId, Report, Rivals,
    UpgradeNotice,
};

use crate::{Plan, PlannedProbe};

/// A prober's recent work. None of it is saved, and none of it is an address.
#[derive(Default)]
pub struct Status {
    view: Mutex<View>,
    /// Why the last channel did not open. It is shown unless the view has a problem of its own.
    wallet_problem: Mutex<Option<String>>,
    /// How many rosters in a row have not had it, though it was bonded.
    missed_rosters: Mutex<u32>,
    reports: Family<[(&'static str, String); 1], Counter>,
    acknowledged: Counter,
    left_out: Counter,
    bytes: Counter,
    planned: Counter,
    epoch: Gauge<u64, AtomicU64>,
    balance: Gauge<u64, AtomicU64>,
}

/// The status at one moment, as `/v1/status` gives it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct View {
    /// Whose status this is.
    pub id: Option<tollgate_protocol::ProberId>,
    /// What stops the prober from working, if anything does.
    pub problem: Option<String>,
    /// Whether this program is out of date.
    pub upgrade: Option<UpgradeNotice>,
    /// What the ledger has lost, if the prober has lately seen it go back.
    pub went_back: Option<tollgate_uplink::WentBack>,
    /// The newest era that it knows.
    pub era: EraNumber,
    /// Two eras that both follow that one.
    pub rivals: Option<Rivals>,
    /// As of the last read that the ledger answered.
    pub account: Option<AccountState>,
    /// Oldest first.
    pub epochs: VecDeque<EpochView>,
    /// Newest first.
    pub reports: VecDeque<ReportView>,
    /// How many probes fall in each twelfth of the epoch. Whom they are for stays secret.
    pub schedule: [u64; 12],
}

/// One epoch's counts, in relays.
#[derive(Clone, Debug, Default, Serialize)]
pub struct EpochView {
    pub epoch: Epoch,
    pub planned: usize,
    pub pulls: usize,
    pub left_out: usize,
    pub measured: usize,
    pub failed: usize,
    pub acknowledged: usize,
    pub fetched_bytes: ByteCount,
    /// How its census went, if it had one.
    pub census: Option<SinkState>,
}

/// One finished probe to one relay.
#[derive(Clone, Debug, Serialize)]
pub struct ReportView {
    pub epoch: Epoch,
    pub relay: RelayId,
    pub expected_bps: Rate,
    pub bps: Rate,
    pub status: ProbeStatus,
    pub pull_bps: Option<Rate>,
}

impl Status {
    const EPOCHS: usize = 24;
    const REPORTS: usize = 20;
    /// A new bond can miss the roster that was frozen before it, and the next one if an epoch was in its grace.
    const MISSED_ROSTERS: u32 = 3;
    const UNAPPROVED: &str = "The prober is bonded and is not drawn, so this network draws only approved probers. Ask \
        its validators to run `tollgate wallet approve prober` with the `id` from /v1/status.";

    pub fn view(&self) -> View {
        let mut view = self.view.lock().clone();
        view.problem = view.problem.or_else(|| self.wallet_problem.lock().clone());
        if *self.missed_rosters.lock() >= Self::MISSED_ROSTERS {
            view.problem.get_or_insert_with(|| Self::UNAPPROVED.into());
        }
        view
    }

    pub fn metrics(&self) -> Registry {
        let mut registry = Registry::with_prefix("tollgate_prober");
        registry.register("reports", "Probes finished, by status", self.reports.clone());
        registry.register(
            "acknowledged",
            "Reports that the ledger took",
            self.acknowledged.clone(),
        );
        registry.register(
            "left_out",
            "Relays that the link had no room for",
            self.left_out.clone(),
        );
        registry.register("fetched_bytes", "Downloaded through relays", self.bytes.clone());
        registry.register("planned", "Probes planned", self.planned.clone());
        registry.register("epoch", "The newest epoch that it has a plan for", self.epoch.clone());
        registry.register("balance", "Left in its account to buy notes", self.balance.clone());
        registry
    }

    pub fn set_problem(&self, problem: Option<String>) {
        replace_problem(&mut self.view.lock().problem, problem);
    }

    pub fn set_wallet_problem(&self, problem: Option<String>) {
        replace_problem(&mut self.wallet_problem.lock(), problem);
    }

    pub fn saw_roster(&self, is_missed: bool) {
        let mut missed = self.missed_rosters.lock();
        *missed = if is_missed { missed.saturating_add(1) } else { 0 };
    }

    pub fn set_account(&self, account: AccountState) {
        self.balance.set(account.balance.0);
        self.view.lock().account = Some(account);
    }

    pub fn planned(&self, epoch: Epoch, epoch_ms: u64, plan: &Plan) {
        self.epoch.set(epoch.0);
        self.planned.inc_by(plan.probes.iter().map(|probe| probe.relays.len() as u64).sum());
        self.left_out.inc_by(plan.left_out as u64);
        let mut view = self.view.lock();
        view.schedule = [0; _];
        let mut counts =
            view.epochs.pop_back_if(|counts| counts.epoch == epoch).unwrap_or_default();
        counts.epoch = epoch;
        counts.left_out = plan.left_out;
        counts.planned = counts.measured + counts.failed;
        for probe in &plan.probes {
            view.schedule[(12 * probe.start_ms / epoch_ms).min(11) as usize] +=
                probe.relays.len() as u64;
            counts.planned += probe.relays.len();
            counts.pulls += usize::from(probe.pull.is_some()) * probe.relays.len();
        }
        view.epochs.push_back(counts);
        if view.epochs.len() > Self::EPOCHS {
            view.epochs.pop_front();
        }
    }

    pub fn fetched(&self, epoch: Epoch, bytes: ByteCount) {
        self.bytes.inc_by(bytes.0);
        self.count(epoch, |counts| counts.fetched_bytes += bytes);
    }

    pub fn probed(&self, epoch: Epoch, probe: &PlannedProbe, reports: &[Report]) {
        for &Report { relay, bps, status, pull_bps } in reports {
            self.reports.get_or_create(&[("status", format!("{status:?}"))]).inc();
            self.count(epoch, |counts| {
                if bps > Rate::ZERO {
                    counts.measured += 1;
                } else {
                    counts.failed += 1;
                }
            });
            let expected =
                probe.relays.iter().find(|listed| listed.id == relay).map(|listed| listed.expected);
            let expected_bps = expected.unwrap_or_default();
            let recent = &mut self.view.lock().reports;
            recent.push_front(ReportView { epoch, relay, expected_bps, bps, status, pull_bps });
            recent.truncate(Self::REPORTS);
        }
    }

    pub fn counted(&self, epoch: Epoch, state: SinkState) {
        self.count(epoch, |counts| counts.census = Some(state));
    }

    pub fn acknowledged(&self, epoch: Epoch, reports: usize) {
        self.acknowledged.inc_by(reports as u64);
        self.count(epoch, |counts| counts.acknowledged += reports);
    }

    fn count(&self, epoch: Epoch, change: impl FnOnce(&mut EpochView)) {
        let mut view = self.view.lock();
        if let Some(counts) = view.epochs.iter_mut().rfind(|counts| counts.epoch == epoch) {
            change(counts);
        }
    }
}

fn replace_problem(shown: &mut Option<String>, problem: Option<String>) {
    if let Some(problem) = problem.as_ref().filter(|_| *shown != problem) {
        tracing::warn!("{problem}");
    }
    *shown = problem;
}
