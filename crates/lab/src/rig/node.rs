//! A rig's validator: the real one, with a [`Wan`] between it and the others.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use axum::routing::get;
use axum::{Json, Router};
use tollgate_platform::files;
use tollgate_validator::{Config, Hooks, RateLimits};

use super::tap::Tap;
use super::wan::Wan;
use super::{Lies, Paths, Rig};
use crate::cores::Cores;
use crate::disk::Disk;
use crate::libc_shim::{self, Condition, SlowMotion};
use crate::timeline::follow_stages;
use crate::usage::Usage;

/// Where a validator on another host says what it has used.
pub(super) const USAGE: &str = "/lab/usage";

/// What the rig tells a validator's process.
#[derive(serde::Serialize, serde::Deserialize)]
pub(super) enum Update {
    Paths(Paths),
    /// With how far the host's clock is behind, in nanoseconds.
    Condition(Condition, i64),
}

/// What each validator has of its host, where that is not all.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Machines {
    /// Cores of its own.
    pub cores: Option<NonZeroUsize>,
    /// Sockets for its public port.
    pub sockets: Option<NonZeroU32>,
}

impl Machines {
    pub(super) fn load(folder: &Path) -> anyhow::Result<Option<Self>> {
        let Ok(json) = std::fs::read(folder.join(Rig::MACHINES)) else { return Ok(None) };
        Ok(Some(serde_json::from_slice(&json)?))
    }
}

/// Runs a validator of the rig in this folder. One that is `attended` reads news of its
/// paths and its condition from its input, a line of JSON each, and ends with that input.
pub fn serve(folder: &Path, place: usize, attended: bool) -> anyhow::Result<()> {
    tollgate_platform::process::stop_on_panic();
    if folder.join(Rig::SLOW_MOTION).exists() {
        SlowMotion::join(&folder.join(Rig::SLOW_MOTION))?;
    }
    let (network, endpoints) = tollgate_config::load_network(&folder.join(Rig::NETWORK))?;
    let endpoint = endpoints.get(place).context("there is no such validator")?;
    let listen = |address: &str| -> anyhow::Result<SocketAddr> {
        let (host, port) = address.rsplit_once(':').context("an address has no port")?;
        let loopback = host.parse().ok().filter(Ipv4Addr::is_loopback);
        Ok((loopback.unwrap_or(Ipv4Addr::UNSPECIFIED), port.parse()?).into())
    };
    let mut config = Config {
        network: folder.join(Rig::NETWORK),
        founding: folder.join(Rig::FOUNDING),
        key: identity(folder, place),
        data: Disk::data_under(&home(folder, place)),
        genesis_snapshot: Some(folder.join(Rig::GENESIS)),
        // Forty thousand addresses are played by a few, so only the limit on them all is kept.
        rate_limits: RateLimits {
            work_us_per_s: RateLimits::default().all_work_us_per_s,
            port_us_per_s: NonZeroU32::MAX,
            ..RateLimits::default()
        },
        ..Config::new(folder, listen(&endpoint.peers)?, listen(&endpoint.api)?)
    };
    if folder.join(Rig::DEFAULT_LIMITS).exists() {
        config.rate_limits = RateLimits::default();
    }
    if let Ok(allowance) = std::fs::read(folder.join(Rig::ALLOWANCE)) {
        config.rate_limits.all_work_us_per_s = serde_json::from_slice(&allowance)?;
        config.rate_limits.work_us_per_s = config.rate_limits.all_work_us_per_s;
    }
    if let Ok(witnesses) = std::fs::read(folder.join(Rig::WITNESSES)) {
        config.witnesses = serde_json::from_slice(&witnesses)?;
    }
    if let Some(Machines { cores, sockets }) = Machines::load(folder)? {
        config.rate_limits.connections = sockets.unwrap_or(config.rate_limits.connections);
        cores.map(|cores| pin(place, cores.get())).transpose()?;
    }
    let runtime = tokio::runtime::Runtime::new()?;
    let wan = Arc::new(Wan::new(runtime.handle().clone()));
    if attended {
        let wan = wan.clone();
        let hear = move || match std::io::stdin().lines().next() {
            Some(Ok(line)) => match serde_json::from_str(&line).expect("the rig wrote it") {
                Update::Paths(paths) => *wan.paths.write() = paths,
                Update::Condition(condition, host_behind_ns) => {
                    libc_shim::PROCESS.set(condition);
                    libc_shim::set_host_behind_ns(host_behind_ns);
                }
            },
            _ => std::process::exit(0),
        };
        // The first news is of its clock, which the validator must never see right.
        hear();
        std::thread::spawn(move || {
            loop {
                hear();
            }
        });
    }
    let usage = get(async || Json(Usage::of(std::process::id())));
    let api = Box::new(|routes: Router| routes.route(USAGE, usage));
    runtime.block_on(async {
        let mut hooks =
            Hooks { interceptor: Some(wan.clone()), api: Some(api), ..Hooks::default() };
        let mut tracing = None;
        if let Ok(epoch) = std::fs::read(folder.join(Rig::TRACED_EPOCH)) {
            let (tap, copies) = Tap::around(wan);
            hooks.interceptor = Some(tap);
            tracing = Some((copies, serde_json::from_slice(&epoch)?, network.params().clone()));
        }
        let mut lying = None;
        if let Ok(lies) = std::fs::read(lies(folder, place)) {
            let lies: Lies = serde_json::from_slice(&lies)?;
            lying = Some((lies.fit(network, files::read_key(&config.key)?, &mut hooks), lies));
        }
        let validator = tollgate_validator::start(&config, hooks)?;
        validator.validator().excuse_work(super::work::is_waited_out);
        follow_stages(validator.validator().clone(), &folder.join(format!("stages-{place}.csv")))?;
        if let Some((liar, lies)) = lying {
            tokio::spawn(lies.begin(liar, validator.validator().clone()));
        }
        let traced = validator.validator().clone();
        let trace = async {
            let Some((copies, epoch, params)) = tracing else { return Ok(()) };
            copies.record(&traced, &params, epoch, &folder.join(Rig::TRACE)).await
        };
        tokio::select! {
            why = validator.stopped() => bail!("the validator stopped: {why}"),
            Err(error) = trace => bail!("cannot record the trace: {error}"),
        }
    })
}

/// Keeps this thread, and those that it starts, to one validator's cores.
fn pin(place: usize, cores: usize) -> anyhow::Result<()> {
    Cores(Cores::allowed()?.0.into_iter().rev().skip(place * cores).take(cores).collect()).enter()
}

pub(super) fn identity(folder: &Path, place: usize) -> PathBuf {
    folder.join(format!("validator-{place}.key"))
}

pub(super) fn lies(folder: &Path, place: usize) -> PathBuf {
    folder.join(format!("validator-{place}.lies"))
}

pub(super) fn home(folder: &Path, place: usize) -> PathBuf {
    folder.join(format!("validator-{place}"))
}
