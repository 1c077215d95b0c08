//! The inside of a validator's, relay's or seat's process.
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
use super::node::Circumstances;
use super::{Cast, Note, Timetable};
use crate::population::Member;
use crate::quirks::{self, true_time};
use crate::reading::recorded_routes;
use crate::scenario::Adversary;

/// What one member's process knows.
#[derive(Clone)]
pub struct Part {
    /// The whole run, everyone's keys included.
    pub cast: Arc<Cast>,
    /// Who it is.
    pub member: Member,
    /// Its pen in the checker's record.
    pub recorder: Recorder,
    circumstances: watch::Receiver<Circumstances>,
}

/// Plays a member of the run in this folder, until SIGTERM.
pub fn play(member: &str, out: &Path) -> anyhow::Result<ExitCode> {
    tollgate_platform::process::stop_on_panic();
    let member: Member = serde_json::from_str(member)?;
    let circumstances = follow_host()?;
    let cast = Arc::new(Cast::load(out)?);
    let recorder = Recorder::create(&cast.record(), &member.to_string(), true_time)?;
    let part = Part { cast, member, recorder, circumstances };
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
            Member::Validator(index) => validator::run(&part, index, stop).await,
            Member::Relay(index) => relay::run(&part, index, stop).await,
            Member::Prober(index) => prober::run(&part, index, stop).await,
            Member::User(_) => anyhow::bail!("a user is a thread of its host"),
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

impl Part {
    /// Tells the host.
    pub fn note(&self, note: &Note) {
        if let Ok(line) = serde_json::to_string(note) {
            println!("{line}");
        }
    }

    /// Its long-term key.
    pub fn key(&self) -> SecretKey {
        self.cast.key(self.member)
    }

    /// Its data folder.
    pub fn data(&self) -> PathBuf {
        self.circumstances.borrow().data(&self.cast.home(self.member))
    }

    /// The port on which to listen, which a second copy of it cannot share.
    pub fn port(&self, usual: u16) -> u16 {
        self.circumstances.borrow().twin.map_or(usual, |event| 31_000 + event as u16)
    }

    /// One of its addresses. A seat has 1 to 254.
    pub fn address(&self, which: u8) -> IpAddr {
        Owner::Member(self.member, which).address().into()
    }

    /// The address that it must connect from, if it shares its machine with others that have their own.
    pub fn source(&self) -> Option<IpAddr> {
        let Member::Relay(index) = self.member else { return None };
        Owner::of_sharer(&self.cast.all, index).map(|owner| owner.address().into())
    }

    /// Routes straight to the validators, on the record.
    pub fn routes(&self) -> Vec<Arc<dyn Route>> {
        recorded_routes(&self.cast.network, &self.cast.endpoints, self.source(), &self.recorder)
    }

    /// An uplink over those.
    pub fn uplink(&self) -> Uplink {
        Uplink::new(self.cast.network.clone(), self.routes())
    }

    /// The scenario's clock. Only a founding validator ever has to wait for it.
    pub async fn timetable(&self) -> Timetable {
        self.when(|now| now.timetable).await
    }

    /// The adversary that it belongs to from the start, if any.
    pub fn adversary(&self) -> Option<&Adversary> {
        self.cast.all.traits(self.member).adversary_in(&self.cast.scenario)
    }

    /// Waits until it is made a member of an adversary, for being the leader at that moment.
    pub async fn turned(&self) -> &Adversary {
        &self.cast.scenario.adversaries[self.when(|now| now.turned).await]
    }

    /// Says so now, and again whenever the host calls, since a node may outlast a fault unharmed.
    fn answering(&self) {
        let mut part = self.clone();
        tokio::spawn(async move {
            loop {
                part.note(&Note::Answering { member: part.member, at: true_time() });
                if part.circumstances.changed().await.is_err() {
                    break;
                }
            }
        });
    }

    async fn when<T>(&self, known: impl Fn(&Circumstances) -> Option<T>) -> T {
        let mut circumstances = self.circumstances.clone();
        loop {
            if let Some(value) = known(&circumstances.borrow_and_update()) {
                return value;
            }
            if circumstances.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }
}

fn validator_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

/// Takes the host's first word before anything can read the clock, and the rest as they come.
fn follow_host() -> anyhow::Result<watch::Receiver<Circumstances>> {
    fn next() -> Option<Circumstances> {
        let line = std::io::stdin().lock().lines().next()?.ok()?;
        let circumstances: Circumstances = serde_json::from_str(&line).ok()?;
        quirks::set_host_behind_ns(circumstances.host_behind_ns);
        quirks::PROCESS.set(circumstances.condition);
        Some(circumstances)
    }
    let (sender, receiver) = watch::channel(next().context("only the lab starts a member")?);
    std::thread::spawn(move || std::iter::from_fn(next).for_each(|it| _ = sender.send_replace(it)));
    Ok(receiver)
}
