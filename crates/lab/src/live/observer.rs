//! The lab's own view of the ledger: that of an outside reader, whom no partition cuts off, and who
//! believes only what is certified.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tollgate_checker::{Reader, Recorder};
use tollgate_protocol::{ChannelId, ChannelState, Endpoint, Epoch, Timestamp, Transaction};
use tollgate_uplink::Uplink;
use tollgate_witness::Witness;

use super::Setup;
use super::net::Namespace;
use crate::api;
use crate::libc_shim::true_time;
use crate::population::Member;
use crate::reading::{Settled, audit, fetch, recorded_uplink, retry};
use crate::rig::{RoundTrip, distant_uplink};
use crate::scenario::Target;

/// A reader on the lab's internet. The origins share its threads.
pub struct Observer {
    runtime: Runtime,
    uplink: Uplink,
    endpoints: Vec<Endpoint>,
    recorder: Recorder,
    reader: Arc<Reader>,
    settled: Arc<Mutex<Vec<Settled>>>,
}

impl Observer {
    /// Starts its threads, in this namespace.
    pub fn start(setup: &Setup, outside: &Namespace, recorder: Recorder) -> anyhow::Result<Self> {
        let outside = outside.clone();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(std::thread::available_parallelism()?.get().min(6))
            .thread_name("outside")
            .on_thread_start(move || outside.enter().expect("the lab made this namespace"))
            .enable_all()
            .build()?;
        let endpoints = setup.endpoints.clone();
        let reader =
            Arc::new(Reader::new(setup.network.clone(), endpoints.clone(), recorder.clone()));
        let uplink = recorded_uplink(&setup.network, &endpoints, &recorder);
        Ok(Self { runtime, uplink, endpoints, recorder, reader, settled: Arc::default() })
    }

    /// Runs the witnesses on its threads, until they are dropped. They are dealt among the regions as members are.
    pub fn start_witnesses(&self, setup: &Setup) -> anyhow::Result<Vec<Witness>> {
        let _runtime = self.runtime.enter();
        let network = &setup.scenario.network;
        let uplink = |witness: usize| {
            let region = witness % network.regions.len().max(1);
            let round_trip = |place| {
                let other = setup.all.traits(Member::Validator(place)).region;
                Duration::from_secs_f64(network.rtt_ms(region, other).max(0.0) / 1e3)
            };
            let round_trips = Vec::from_iter((0..self.endpoints.len()).map(round_trip));
            let reach: RoundTrip = Arc::new(move |place| Some(round_trips[place]));
            distant_uplink(&setup.network, &self.endpoints, &reach)
        };
        setup.witnesses().start(&setup.out.join(Setup::NETWORK), uplink)
    }

    /// Does something on its threads, and waits for it.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> anyhow::Result<T> {
        Ok(self.runtime.block_on(self.runtime.spawn(work))?)
    }

    /// Its way to the ledger, for use on its threads.
    pub fn uplink(&self) -> Uplink {
        self.uplink.clone()
    }

    /// Waits for the first block, and returns when epoch 0 began.
    pub fn epoch_zero(&self) -> anyhow::Result<Timestamp> {
        let uplink = self.uplink.clone();
        let tip = self.run(async move { retry(|| uplink.tip()).await })?;
        let tip = tip.context("the validators made no block; see logs/validator-0.log")?;
        let epochs_ms = tip.epoch.next().0 * self.uplink.network().params().epoch_ms;
        Ok(Timestamp(tip.epoch_ends.0 - epochs_ms))
    }

    /// From now on, collects each epoch as it settles, and shows the checker what validators serve.
    /// `lead_ms` is how far ahead the ledger's time is when no clock has jumped.
    pub fn follow(&self, lead_ms: u64) {
        let uplink = self.uplink.clone();
        let settled = self.settled.clone();
        let reader = self.reader.clone();
        self.runtime.spawn(async move { reader.watch().await });
        self.runtime.spawn(async move {
            loop {
                let next = Epoch(settled.lock().len() as u64);
                match fetch(&uplink, next).await {
                    Ok(mut epoch) => {
                        let ahead_ms =
                            uplink.tip().await.map_or(0, |tip| tip.time.ms_since(true_time()));
                        if ahead_ms > lead_ms {
                            epoch.ended = Timestamp(epoch.ended.0 + lead_ms - ahead_ms);
                        }
                        let mut settled = settled.lock();
                        epoch.began = settled.last().map_or(epoch.began, |last| last.ended);
                        epoch.ended = epoch.ended.max(epoch.began);
                        settled.push(epoch);
                    }
                    Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
                }
            }
        });
    }

    /// The epochs collected so far.
    pub fn settled(&self) -> parking_lot::MutexGuard<'_, Vec<Settled>> {
        self.settled.lock()
    }

    /// Shows the checker what every validator serves at the end.
    pub fn sweep(&self) -> anyhow::Result<()> {
        let reader = self.reader.clone();
        Ok(self.run(async move { reader.sweep().await })??)
    }

    /// What the ledger has on some channels.
    pub fn channels(&self, ids: Vec<ChannelId>) -> anyhow::Result<Vec<ChannelState>> {
        let uplink = self.uplink.clone();
        self.run(async move {
            let mut states = Vec::new();
            for some in ids.chunks(Transaction::MAX_ITEMS) {
                states
                    .extend(retry(|| uplink.channels(some.to_vec())).await?.into_iter().flatten());
            }
            Ok(states)
        })?
    }

    /// The place of the leader that a target names, in a log that began at `zero`.
    pub fn leader(&self, target: Target, zero: Timestamp) -> anyhow::Result<usize> {
        let endpoints = self.endpoints.clone();
        self.run(async move {
            retry(|| async {
                api::leader_for(&endpoints, target, zero)
                    .await
                    .context("no validator named a leader")
            })
            .await
        })?
    }

    /// Has a new reader, with nothing but the network file, ask these validators for every epoch.
    pub fn audit(&self, file: &Path, asked: &[Member]) -> anyhow::Result<Result<u64, String>> {
        let (network, endpoints) = tollgate_config::load_network(file)?;
        let epochs = self.settled().len() as u64;
        let asked = asked.to_vec();
        let recorder = self.recorder.clone();
        self.run(async move { audit(&network, &endpoints, &asked, &recorder, epochs).await })
    }
}
