//! The inside of a validator's, relay's or prober's process.
//!
//! It starts the role's library as `tollgate` would, with the checker's recorder on every route to
//! the validators. If the scenario says that the member cheats, an attacker starts it instead.

mod claims;
mod prober;
mod relay;
mod validator;

use std::io::BufRead;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use tokio::sync::watch;
use tollgate_checker::Recorder;
use tollgate_protocol::SecretKey;
use tollgate_uplink::{Route, Uplink};

use super::address::Owner;
use super::node::Environment;
use super::{Observation, Setup, Timetable};
use crate::libc_shim::{self, true_time};
use crate::population::Member;
use crate::reading::recorded_routes;
use crate::scenario::Adversary;

/// What one member's process knows.
#[derive(Clone)]
pub struct MemberContext {
    /// The whole run, everyone's keys included.
    pub setup: Arc<Setup>,
    /// Who it is.
    pub member: Member,
    /// Writes its part of the checker's record.
    pub recorder: Recorder,
    environment: watch::Receiver<Environment>,
}

/// Plays a member of the run in this folder, until SIGTERM.
pub fn play(member: &str, out: &Path) -> anyhow::Result<ExitCode> {
    tollgate_platform::process::stop_on_panic();
    let member: Member = serde_json::from_str(member)?;
    let environment = follow_host()?;
    let setup = Arc::new(Setup::load(out)?);
    let recorder = Recorder::create(&setup.record(), &member.to_string(), true_time)?;
    let context = MemberContext { setup, member, recorder, environment };
    // Hundreds of these share a machine, and one thread fills a volunteer's link many times over.
    let threads = match member {
        Member::Validator(_) => validator_threads(),
        Member::Prober(_) => 2,
        _ => 1,
    };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        let stop = tollgate_platform::process::stop_signal()?;
        match member {
            Member::Validator(index) => validator::run(&context, index, stop).await,
            Member::Relay(index) => relay::run(&context, index, stop).await,
            Member::Prober(index) => prober::run(&context, index, stop).await,
            Member::User(_) => anyhow::bail!("a user is a thread of its host"),
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

impl MemberContext {
    /// Tells the host.
    pub fn observe(&self, observation: &Observation) {
        if let Ok(line) = serde_json::to_string(observation) {
            println!("{line}");
        }
    }

    /// Its long-term key.
    pub fn key(&self) -> SecretKey {
        self.setup.key(self.member)
    }

    /// Its data folder.
    pub fn data(&self) -> PathBuf {
        self.environment.borrow().data(&self.setup.home(self.member))
    }

    /// The port on which to listen, which a second copy of it cannot share.
    pub fn port(&self, usual: u16) -> u16 {
        self.environment.borrow().twin.map_or(usual, |event| 31_000 + event as u16)
    }

    /// One of its addresses. A prober has 1 to 254.
    pub fn address(&self, which: u8) -> IpAddr {
        Owner::Member(self.member, which).address().into()
    }

    /// The address that it must connect from, if it shares its machine with others that have their own.
    pub fn source(&self) -> Option<IpAddr> {
        let Member::Relay(index) = self.member else { return None };
        Owner::of_sharer(&self.setup.all, index).map(|owner| owner.address().into())
    }

    /// Routes straight to the validators, on the record.
    pub fn routes(&self) -> Vec<Arc<dyn Route>> {
        recorded_routes(&self.setup.network, &self.setup.endpoints, self.source(), &self.recorder)
    }

    /// An uplink over those.
    pub fn uplink(&self) -> Uplink {
        Uplink::new(self.setup.network.clone(), self.routes())
    }

    /// The scenario's clock. Only a founding validator ever has to wait for it.
    pub async fn timetable(&self) -> Timetable {
        self.when(|now| now.timetable).await
    }

    /// The adversary that it belongs to from the start, if any.
    pub fn adversary(&self) -> Option<&Adversary> {
        self.setup.all.traits(self.member).adversary_in(&self.setup.scenario)
    }

    /// Waits until it is made a member of an adversary, for being the leader at that moment.
    pub async fn turned(&self) -> &Adversary {
        &self.setup.scenario.adversaries[self.when(|now| now.turned).await]
    }

    /// Says so now, and again whenever the host calls, since a node may outlast a fault unharmed.
    fn answering(&self) {
        let mut context = self.clone();
        tokio::spawn(async move {
            loop {
                context
                    .observe(&Observation::Answering { member: context.member, at: true_time() });
                if context.environment.changed().await.is_err() {
                    break;
                }
            }
        });
    }

    async fn when<T>(&self, known: impl Fn(&Environment) -> Option<T>) -> T {
        let mut environment = self.environment.clone();
        loop {
            if let Some(value) = known(&environment.borrow_and_update()) {
                return value;
            }
            if environment.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }
}

fn validator_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

/// Takes the host's first word before anything can read the clock, and the rest as they come.
fn follow_host() -> anyhow::Result<watch::Receiver<Environment>> {
    fn next() -> Option<Environment> {
        let line = std::io::stdin().lock().lines().next()?.ok()?;
        let environment: Environment = serde_json::from_str(&line).ok()?;
        libc_shim::set_host_behind_ns(environment.host_behind_ns);
        libc_shim::PROCESS.set(environment.condition);
        Some(environment)
    }
    let (sender, receiver) = watch::channel(next().context("only the lab starts a member")?);
    std::thread::spawn(move || {
        while let Some(update) = next() {
            sender.send_replace(update);
        }
    });
    Ok(receiver)
}
