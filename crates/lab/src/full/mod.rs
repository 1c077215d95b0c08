//! The full form: real validators, under the load of a world too large to run for real.
//!
//! Every user, relay and prober is a task. Real wallets open every channel and collect its change, in
//! sealed requests that relays forward. The real [`Claimer`] submits receipts, probers keep the real [`Plan`],
//! and every answer is verified by the real uplink and put on the checker's record.
//!
//! What is modelled is the bytes. No socket carries any, so a probe finds what the link model says, and
//! this form proves nothing about the accuracy of probes. `docs/spec/scenarios.md` lists what else is left out.
//!
//! The load can be shared among hosts. Each has some of the relays, the users who pay those, and some probers.
//!
//! [`Claimer`]: tollgate_relay::Claimer
//! [`Plan`]: tollgate_prober::Plan

mod attackers;
mod census;
mod channel;
mod claiming;
mod faults;
mod findings;
mod goodput;
mod identity;
mod judge;
mod latency;
mod link;
mod mail;
mod member_faults;
mod orchestrator;
mod prober;
mod record;
mod relay;
mod setup;
mod team;
mod twin;
mod user;
mod wallets;
mod world;

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tollgate_protocol::{Allocation, Epoch, Params};

use self::goodput::Goodput;
use self::setup::Setup;
use self::user::Users;
use crate::coordinator::Hosts;
use crate::generator::{Cluster, Receipts, RelayConnections};
use crate::measures::{self, Histories};
use crate::population::{Member, Population};
use crate::report::Report;
use crate::rig::{Placement, Rig};
use crate::scenario::Scenario;
use crate::timeline::follow_machine;

/// How closely modelled members follow real ones.
// Both are off by default, since they take more hosts and every older result is without them. Turn them on for
// the load that real members bring; journal/real-load.md has its counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Args)]
#[command(next_help_heading = "The full form's load")]
pub struct Realism {
    /// What users sign a receipt for.
    #[arg(long, value_enum, default_value_t)]
    receipts: Receipts,
    /// Whether relays make the handshakes that connections of their own would take.
    #[arg(long, value_enum, default_value_t)]
    connections: RelayConnections,
}

/// How to act a scenario out.
pub struct Options<'a> {
    /// The scenario as it was given, which must be the same on every host.
    pub job: String,
    /// Changes to the rules, as in `params.closed_epochs=2`.
    pub tuning: &'a [String],
    /// Allows control runs, for the targets that need one.
    pub control: bool,
    /// The machines that share the run.
    pub hosts: &'a Hosts,
    /// Where the validators are, if there are no such hosts.
    pub placement: &'a Placement,
    /// The epoch of which to write a trace.
    pub traced_epoch: Option<Epoch>,
    /// What load its members bring.
    pub realism: Realism,
}

/// Acts out this host's share of a scenario. The first host writes the report.
pub fn run(scenario: &Scenario, options: &Options, out: &Path) -> anyhow::Result<ExitCode> {
    let &Options { tuning, control, hosts, placement, traced_epoch, realism, .. } = options;
    let mut rules =
        toml::Table::try_from(Params::for_epoch_ms((scenario.size.epoch_s * 1e3) as u64))?;
    for change in tuning {
        let change = change.strip_prefix("params.").context("the full form tunes only params")?;
        crate::scenario::apply(&mut rules, change)?;
    }
    let params: &Params = &rules.try_into()?;
    let job = format!("{} {tuning:?} {control} {realism:?}", options.job);
    let cluster = Cluster::join(hosts, placement, scenario.size.settlement_nodes, &job)?;
    let mut report = Report { not_run: scenario.not_run.clone(), ..Report::default() };
    let [moved, moved_calmly, moved_truthfully] =
        [(); 3].map(|()| Arc::new(Goodput::new(scenario)));
    let act_control = |name: &str, beside, targets: &[&str], world: Scenario, moved| {
        let mut report = Report::default();
        if !control || !targets.iter().any(|target| scenario.targets.need(target)) {
            return Ok(None);
        }
        let out = out.join(format!("control-{name}"));
        let setup = Setup::new(world, params.clone(), realism, cluster.beside(beside))?;
        let seen = act(setup, moved, None, &out, &mut report)?;
        anyhow::Ok(seen.map(|seen| (seen, report)))
    };
    let calm = || {
        let targets = ["victim_score_share", Goodput::MEASURE];
        act_control("calm", 1, &targets, scenario.control(), &moved_calmly)
    };
    let truthful = || {
        act_control(
            "truthful",
            2,
            &["cheater_gain"],
            scenario.truthful_control(),
            &moved_truthfully,
        )
    };
    let mut stormy = || {
        let setup = Setup::new(scenario.clone(), params.clone(), realism, cluster.clone())?;
        act(setup, &moved, traced_epoch, out, &mut report)
    };
    // Validators that were placed by hand cannot tell when one run is over, so they serve all at once.
    let (seen, calm, truthful) = if cluster.includes_validators() {
        (stormy()?, calm()?, truthful()?)
    } else {
        std::thread::scope(|scope| {
            let controls = [scope.spawn(calm), scope.spawn(truthful)];
            let seen = stormy()?;
            let [calm, truthful] =
                controls.map(|run| run.join().expect("a control run does not panic"));
            anyhow::Ok((seen, calm?, truthful?))
        })?
    };
    if cluster.placement.serve.is_some() {
        return Ok(ExitCode::SUCCESS);
    }
    let goodput = cluster.gather("goodput", moved.beside(&moved_calmly));
    let goodput = tokio::runtime::Builder::new_current_thread().build()?.block_on(goodput)?;
    let Some(seen) = seen else { return Ok(ExitCode::SUCCESS) };
    let all = Population::of(scenario);
    measures::of_relays(scenario, &all, &seen, &mut report);
    if let Some((calm, _)) = &calm {
        let share = measures::victim_score_share(scenario, &all, &seen, calm);
        report.measures.set("victim_score_share", share);
        Goodput::report(&goodput, &mut report.measures);
    }
    if let Some((truthful, _)) = &truthful {
        measures::gain(scenario, &all, &seen, truthful, &mut report);
    }
    for (_, other) in calm.iter().chain(&truthful) {
        let in_control = |line| format!("in a control run: {line}");
        report.violations.extend(other.violations.iter().map(in_control));
        report.not_run.extend(other.not_run.iter().map(in_control));
    }
    let code = report.conclude(&scenario.targets, out)?;
    crate::html::write(scenario, &all, &seen, &[], &report, out)?;
    Ok(code)
}

/// One run. Only the first host sees what came of it.
fn act(
    setup: Setup,
    goodput: &Arc<Goodput>,
    traced_epoch: Option<Epoch>,
    out: &Path,
    report: &mut Report,
) -> anyhow::Result<Option<Histories>> {
    let Setup { scenario, cluster, .. } = &setup;
    let mut users = Users { channels: user::founders(&setup), wallets: wallets::deal(&setup) };
    let fill = |preload: &mut _| {
        setup.fill(preload);
        for channel in users.channels.iter().flatten() {
            preload.channel(channel.terms());
        }
        for Allocation { account, amount } in wallets::allocations(&setup, &users.wallets) {
            preload.account(account, amount);
        }
    };
    let mut rig = Rig::found(out, &cluster.placement, &setup.keys, setup.genesis_spec(), fill)?;
    if let Some(epoch) = traced_epoch {
        ensure!(epoch.0 < scenario.epochs, "the run ends before the epoch to be traced");
        rig.record_trace(epoch, scenario.size.relays)?;
    }
    let _machine = follow_machine(&rig.network_file().with_file_name("machine.csv"))?;
    let runtime = tokio::runtime::Runtime::new()?;
    let seen = if cluster.placement.serve.is_some() {
        drop(users);
        runtime.block_on(faults::serve(&setup, &mut rig)).map(|()| None)
    } else {
        let is_here = |user| setup.is_here(Member::User(user));
        users.wallets.retain(|users| is_here(users[0]));
        for (_, channels) in
            users.channels.iter_mut().enumerate().filter(|(user, _)| !is_here(*user))
        {
            *channels = Vec::new();
        }
        runtime.block_on(orchestrator::orchestrate(setup, users, goodput.clone(), &mut rig, report))
    };
    runtime.shutdown_background();
    if traced_epoch.is_some() {
        rig.save_trace(out)?;
    }
    seen
}
