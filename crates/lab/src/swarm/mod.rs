//! What a great many relays cost validators, apart from their traffic.
//!
//! Every relay is the real library, with its own /24 on loopback and its own connections. It bonds,
//! announces itself, follows the ledger and verifies its payouts. Nobody uses it, so the lab claims one
//! receipt for it as each epoch ends. The leader is killed a second before the last epoch but one ends.
//! Users and probers, if there are any, are only their wallets.

mod batch;
mod relays;
mod wallets;

use std::io::{BufRead, BufReader};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::process::{Child, ExitCode, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use tokio::time::sleep;
use tollgate_checker::system_time;
use tollgate_protocol::{Allocation, Amount, Params};

pub use self::batch::Batch;
use self::batch::{Event, Role};
use crate::api;
use crate::measures::quantile;
use crate::report::Report;
use crate::rig::{GenesisSpec, Machines, Paths, Placement, Rig};
use crate::scenario::Targets;
use crate::usage::GIB;

/// 127.1.0.0/24 to 127.254.255.0/24.
const MAX_RELAYS: usize = 254 * 256;

/// How many relays to run, and for how long.
#[derive(Clone, Debug, clap::Args)]
pub struct Swarm {
    /// How many relays to start.
    #[arg(long)]
    relays: usize,
    /// They start within this time. The default is half an epoch.
    #[arg(long)]
    joining_s: Option<u64>,
    /// How many new users buy notes, a pass and two channels, during the first epoch and a half.
    #[arg(long, default_value_t = 0)]
    users: usize,
    /// How many probers open 900 channels in each epoch but the first.
    #[arg(long, default_value_t = 0)]
    probers: usize,
    /// Pin each validator to so many cores of its own, from the last that the lab may use.
    #[arg(long)]
    validator_cores: Option<NonZeroUsize>,
    /// Give each validator only so many sockets.
    #[arg(long)]
    validator_sockets: Option<NonZeroU32>,
    /// How many validators to start.
    #[arg(long, default_value_t = 4)]
    validators: usize,
    /// The epoch's length.
    #[arg(long, default_value_t = 300)]
    epoch_s: u64,
    /// How many epochs to run.
    #[arg(long, default_value_t = 3)]
    epochs: u64,
    /// Where the report and the logs go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Swarm {
    /// Runs it, and writes the report.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        ensure!((1..=MAX_RELAYS).contains(&self.relays), "a swarm has 1 to {MAX_RELAYS} relays");
        ensure!(self.users.max(self.probers) <= MAX_RELAYS, "there are too few addresses");
        let secret = format!("{:032x}", rand::random::<u128>());
        let placement = Placement { secret: Some(secret.clone()), ..Placement::default() };
        let keys = placement.keys();
        let params = Params::for_epoch_ms(self.epoch_s * 1_000);
        let members =
            [(Role::Relay, self.relays), (Role::User, self.users), (Role::Prober, self.probers)];
        let mut accounts = Vec::new();
        for (role, count) in members {
            let amount = Amount((2 * params.relay_stake.0).max(1 << 40));
            let account = |index| Allocation { account: keys.of(role.name(), index).id(), amount };
            accounts.par_extend((0..count).into_par_iter().map(account));
        }
        let spec = GenesisSpec { params, validators: self.validators, accounts };
        let mut rig = Rig::found(&self.out, &placement, &keys, spec, |preload| {
            for index in 0..self.relays {
                preload.channel(relays::channel(&keys, index));
            }
        })?;
        rig.keep_default_limits()?;
        rig.confine(Machines { cores: self.validator_cores, sockets: self.validator_sockets })?;
        for place in 0..self.validators {
            rig.start(place, &Paths::default())?;
        }
        let runtime = tokio::runtime::Runtime::new()?;
        runtime.block_on(rig.ready())?;

        let (sender, events) = mpsc::channel();
        let mut processes = Vec::new();
        for (role, count) in members {
            for first in (0..count).step_by(role.per_process()) {
                let batch = Batch {
                    network: rig.network_file(),
                    data: self.out.join("relays"),
                    secret: secret.clone(),
                    role,
                    members: first..count.min(first + role.per_process()),
                    joining: Duration::from_secs(self.joining_s.unwrap_or(self.epoch_s / 2)),
                };
                processes.push(spawn(&batch, sender.clone())?);
            }
        }
        drop(sender);
        let mut report = Report::default();
        let watched = runtime.block_on(self.watch(&mut rig, &mut report));
        for mut process in processes {
            process.kill()?;
            process.wait()?;
        }
        std::fs::remove_dir_all(self.out.join("relays"))?;
        watched?;
        self.measure(&events.into_iter().collect::<Vec<_>>(), &mut report);
        report.conclude(&Targets::default(), &self.out)
    }

    /// Follows the epochs, kills the leader, and notes what the busiest validator uses.
    async fn watch(&self, rig: &mut Rig, report: &mut Report) -> anyhow::Result<()> {
        let epoch_length = Duration::from_secs(self.epoch_s);
        let mut before = rig.usage().await;
        let mut ends = rig.ready().await?.epoch_ends_ms;
        for epoch in 0..self.epochs {
            let left = Duration::from_millis(ends.ms_since(system_time()));
            sleep(left.saturating_sub(Duration::from_secs(1))).await;
            rig.check()?;
            let now = rig.usage().await;
            let used = before.iter().zip(&now);
            let cpu_s = used.filter_map(|(before, now)| Some((*now)?.cpu_s - (*before)?.cpu_s));
            let cores = cpu_s.reduce(f64::max).map(|cpu_s| cpu_s / self.epoch_s as f64);
            report.measures.set(&format!("epoch_{epoch}_validator_cores"), cores);
            let peak = now.iter().flatten().map(|usage| usage.peak_bytes).max();
            report.measures.raise("validator_rss_gib", peak.map(|bytes| bytes as f64 / GIB));
            before = now;
            if epoch + 2 == self.epochs {
                let leader = api::leader(&rig.endpoints).await.context("nobody named a leader")?;
                rig.kill(leader);
                sleep(epoch_length.mul_f64(0.3)).await;
                rig.start(leader, &Paths::default())?;
                if let Some(usage) = &mut before[leader] {
                    usage.cpu_s = 0.0;
                }
            } else {
                sleep(epoch_length.mul_f64(0.3)).await;
            }
            ends = ends.plus_ms(self.epoch_s * 1_000);
        }
        Ok(())
    }

    fn measure(&self, events: &[Event], report: &mut Report) {
        let mut listings = Vec::new();
        let mut users = Vec::new();
        let mut openings = Vec::new();
        let mut waits = vec![Vec::new(); self.epochs as usize];
        for event in events {
            match *event {
                Event::Listed { after_s } => listings.push(after_s),
                Event::Served { after_s } => users.push(after_s),
                Event::Opened { after_s } => openings.push(after_s),
                Event::Paid { epoch, wait_s } => {
                    if let Some(waits) = waits.get_mut(epoch.0 as usize) {
                        waits.push(wait_s);
                    }
                }
            }
        }
        let measures = &mut report.measures;
        measures.set("listed_share", listings.len() as f64 / self.relays as f64);
        measures.set("listed_p50_s", quantile(&listings, 0.5));
        measures.set("listed_max_s", quantile(&listings, 1.0));
        if self.users > 0 {
            measures.set("served_share", users.len() as f64 / self.users as f64);
            measures.set("served_p50_s", quantile(&users, 0.5));
            measures.set("served_p99_s", quantile(&users, 0.99));
        }
        if self.probers > 0 {
            measures.set("probe_channels", openings.len() as f64);
            measures.set("probe_channel_p50_s", quantile(&openings, 0.5));
            measures.set("probe_channel_p99_s", quantile(&openings, 0.99));
        }
        for (epoch, waits) in waits.iter().enumerate() {
            let name = |what| format!("epoch_{epoch}_{what}");
            measures.set(&name("paid_share"), waits.len() as f64 / self.relays as f64);
            measures.set(&name("payout_wait_p50_s"), quantile(waits, 0.5));
            measures.set(&name("payout_wait_p99_s"), quantile(waits, 0.99));
            measures.set(&name("payout_wait_max_s"), quantile(waits, 1.0));
        }
    }
}

/// Starts a process for a batch. It ends with its input, and so with this process.
fn spawn(batch: &Batch, events: mpsc::Sender<Event>) -> anyhow::Result<Child> {
    let mut command = crate::child::node();
    command.arg("swarm-relays").arg(serde_json::to_string(batch)?);
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let output = BufReader::new(process.stdout.take().context("no pipe")?);
    std::thread::spawn(move || {
        let lines = output.lines().map_while(Result::ok);
        lines
            .filter_map(|line| serde_json::from_str(&line).ok())
            .try_for_each(|event| events.send(event))
    });
    Ok(process)
}
