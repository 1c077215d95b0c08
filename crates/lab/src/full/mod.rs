//! The full form: real validators, under the load of a world too large to run for real.
//!
//! Every user, relay and prober is a task that sends really signed messages. The real [`Payer`] signs
//! each receipt and the real [`ChannelCredit`] takes it; the real [`Claimer`] submits them;
//! probers keep the real [`Plan`]; every channel is bought with real blind notes; and every answer is
//! verified by the real uplink and put on the checker's record.
//!
//! What is modelled is the bytes. No socket carries any, so a probe finds what the link model says, and
//! this form proves nothing about the accuracy of probes. `docs/lab.md` lists what else is left out.
//!
//! [`Payer`]: tollgate_transport::Payer
//! [`ChannelCredit`]: tollgate_session::relay::ChannelCredit
//! [`Claimer`]: tollgate_relay::Claimer
//! [`Plan`]: tollgate_prober::Plan

mod attackers;
mod bank;
mod channel;
mod claiming;
mod faults;
mod goodput;
mod identity;
mod judge;
mod latency;
mod link;
mod member_faults;
mod orchestrator;
mod prober;
mod relay;
mod restock;
mod runtimes;
mod setup;
mod twin;
mod user;
mod world;

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use tollgate_protocol::Params;

use self::bank::Bank;
use self::goodput::Goodput;
use self::setup::Setup;
use crate::measures::{self, Histories};
use crate::population::Population;
use crate::report::Report;
use crate::rig::{Placement, Rig};
use crate::scenario::Scenario;

/// Acts out a scenario and writes the report. `tuning` changes the rules, as in
/// `params.closed_epochs=2`, and `control` allows a second run for the targets that need one.
pub fn run(
    scenario: &Scenario,
    tuning: &[String],
    control: bool,
    placement: &Placement,
    out: &Path,
) -> anyhow::Result<ExitCode> {
    let mut rules =
        toml::Table::try_from(Params::for_epoch_ms((scenario.size.epoch_s * 1e3) as u64))?;
    for change in tuning {
        let change = change.strip_prefix("params.").context("the full form tunes only params")?;
        crate::scenario::apply(&mut rules, change)?;
    }
    let params = &rules.try_into()?;
    let mut report = Report { not_run: scenario.not_run.clone(), ..Report::default() };
    let [moved, moved_calmly, moved_truthfully] =
        [(); 3].map(|()| Arc::new(Goodput::new(scenario)));
    let act_control = |name: &str, beside, targets: &[&str], world: Scenario, moved| {
        let mut report = Report::default();
        if !control || !targets.iter().any(|target| scenario.targets.need(target)) {
            return Ok(None);
        }
        let placement = Placement { beside, ..placement.clone() };
        let out = out.join(format!("control-{name}"));
        let seen = act(&world, moved, params, &placement, &out, &mut report)?;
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
    let mut stormy = || act(scenario, &moved, params, placement, out, &mut report);
    // Hosts that serve cannot tell when one run is over, so they serve all at once.
    let (seen, calm, truthful) = if placement.validators_at.is_empty() {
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
    let Some(seen) = seen else { return Ok(ExitCode::SUCCESS) };
    let all = Population::of(scenario);
    measures::of_relays(scenario, &all, &seen, &mut report);
    if let Some((calm, _)) = &calm {
        let share = measures::victim_score_share(scenario, &all, &seen, calm);
        report.measures.set("victim_score_share", share);
        moved.compare(&moved_calmly, &mut report.measures);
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

/// One run. A host that only serves as a validator sees nothing.
fn act(
    scenario: &Scenario,
    goodput: &Arc<Goodput>,
    params: &Params,
    placement: &Placement,
    out: &Path,
    report: &mut Report,
) -> anyhow::Result<Option<Histories>> {
    let setup = Setup::new(scenario.clone(), params.clone(), placement.keys());
    let founders = user::founders(&setup);
    let genesis_spec = setup.genesis_spec(Bank::allocations(&setup.keys).collect());
    let mut rig = Rig::found(out, placement, &setup.keys, genesis_spec, |preload| {
        setup.fill(preload);
        for channel in founders.iter().flatten() {
            preload.channel(channel.terms());
        }
    })?;
    let runtime = tokio::runtime::Runtime::new()?;
    if placement.serve.is_some() {
        drop(founders);
        return runtime.block_on(faults::serve(&setup, &mut rig)).map(|()| None);
    }
    let seen = runtime.block_on(orchestrator::orchestrate(
        setup,
        founders,
        goodput.clone(),
        &mut rig,
        report,
    ));
    runtime.shutdown_background();
    seen.map(Some)
}
