//! A prober's process. It has one link with a /24 of addresses. Through exits it fetches from where users
//! do, as a real prober does when it is given `files`; for other relays it is its own second hop.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tollgate_checker::Entry;
use tollgate_prober::{Config, Download, Hooks, MeasurerConfig, Origin};
use tollgate_protocol::{Amount, ByteCount, ChannelTerms, ProbeStatus, Rate};
use tollgate_transport::{ReceiptObserver, Stream, Tunnel};

use super::MemberContext;
use crate::attack::{self, Attacker};
use crate::libc_shim::true_time;
use crate::live::Observation;
use crate::live::origin::{self, Transfer};
use crate::live::workload::SMALL_BYTES;
use crate::scenario::Attack;

/// Stands for the users' origins. With `--tune prober.measurer.files=[]` a prober has only its own hosts.
const FILES: &str = "https://origins.invalid/";

/// Runs the prober in this place until `stop`.
pub async fn run(
    context: &MemberContext,
    index: usize,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let all = &context.setup.all;
    let config = config(context, index)?;
    let origins = UsersOrigins(origin::fast(&all.origins, all.probers[index].mbps));
    let hooks = Hooks {
        signed: Some(count_probes(context).await),
        conduct: Some(attack::conduct(context, index)?),
        origin: (!config.measurer.files.is_empty()).then(|| Arc::new(origins) as _),
    };
    let prober = tollgate_prober::start(&config, context.key(), context.uplink(), hooks)?;
    context.answering();
    if let Some(idler) =
        context.adversary().filter(|adversary| matches!(adversary.kind, Attack::IdleProber))
    {
        let idle = async {
            context.timetable().await.reach(idler.from).await;
            prober.stop().await?;
            Attacker::run_alongside(context.clone()).await;
            std::future::pending().await
        };
        return tokio::select! {
            () = stop => Ok(()),
            failure = idle => failure,
        };
    }
    tokio::spawn(Attacker::run_alongside(context.clone()));
    stop.await;
    Ok(prober.stop().await?)
}

struct UsersOrigins(Vec<SocketAddr>);

#[async_trait::async_trait]
impl Origin for UsersOrigins {
    async fn connect(
        &self,
        tunnel: &Tunnel,
        _: ByteCount,
    ) -> Result<Box<dyn Download>, ProbeStatus> {
        let target = self.0[rand::random_range(0..self.0.len())].into();
        Ok(Box::new(OriginStream(tunnel.open(&target).await.or(Err(ProbeStatus::Refused))?)))
    }
}

struct OriginStream(Stream);

#[async_trait::async_trait]
impl Download for OriginStream {
    async fn fetch(
        &mut self,
        size: ByteCount,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), ProbeStatus> {
        let down = size.0.try_into().unwrap_or(u32::MAX);
        let transfer = Transfer { seed: rand::random(), up: SMALL_BYTES, down, route: None };
        transfer.ask(&mut self.0, arrived).await.map_err(|error| match error {
            error if origin::is_wrong_bytes(&error) => ProbeStatus::Corrupt,
            _ => ProbeStatus::Stalled,
        })
    }
}

fn config(context: &MemberContext, index: usize) -> anyhow::Result<Config> {
    let prober = &context.setup.all.probers[index];
    let mut sources: Vec<_> = (2..=254).map(|which| context.address(which)).collect();
    sources.shuffle(&mut rand::rng());
    let link = Rate((prober.mbps * 1e6) as u64);
    let link = if prober.traits.ring {
        attack::declared_link(&context.setup.scenario, link)
    } else {
        link
    };
    let link_mbps = link.0 as f64 / 1e6;
    let config = Config {
        data: context.data(),
        stake: Some(Amount(
            (context.setup.network.params().prober_stake.0 as f64 * prober.stake) as u64,
        )),
        listen: Some(SocketAddr::new(context.address(1), context.port(443))),
        measurer: MeasurerConfig {
            link_mbps,
            sources,
            files: vec![FILES.to_owned()],
            ..MeasurerConfig::default()
        },
        ..Config::default()
    };
    context.setup.spec.tune("prober", config)
}

/// Records each receipt, and tells the host every second what they came to.
async fn count_probes(context: &MemberContext) -> ReceiptObserver {
    let timetable = context.timetable().await;
    let relays = context.setup.relays_by_id();
    let fresh = Arc::new(Mutex::new(HashMap::new()));
    let reporter = context.clone();
    let untold = fresh.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            for ((relay, epoch), bytes) in std::mem::take(&mut *untold.lock()) {
                reporter.observe(&Observation::Probed { relay, epoch, bytes, on_wire: false });
            }
        }
    });
    let recorder = context.recorder.clone();
    let prober = context.key().id();
    let totals = Mutex::new(HashMap::new());
    Arc::new(move |terms: &ChannelTerms, total: ByteCount| {
        recorder.signed(terms.id, total);
        let before = totals.lock().insert(terms.id, total).unwrap_or(ByteCount::ZERO);
        if before == ByteCount::ZERO {
            let channel = terms.id;
            recorder.record_all(vec![Entry::NoUser(channel), Entry::Probing { channel, prober }]);
        }
        if let Some(&relay) = relays.get(&terms.relay) {
            let at = true_time().0;
            let signed = total.0;
            tracing::trace!(target: "stalls", relay, at, channel = %terms.id, signed, "probed");
            *fresh.lock().entry((relay, timetable.now() as usize)).or_insert(0) +=
                total.saturating_sub(before).0;
        }
    })
}
