//! This process as a measurer. It uses the same tunnel as any client.

use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{
    ByteCount, Contact, Network, PriorityClaim, ProbeStatus, SecretKey, Signed,
};
use tollgate_transport::wire::Rejection;
use tollgate_transport::{Funding, ReceiptObserver, Target, Tunnel, TunnelError, TunnelOptions};

use super::{
    ChannelUsage, ClaimWhen, Fetched, Flow, Limits, Measurer, MeasurerLost, ProbeJob, RelayChannel,
};
use crate::origin::{OwnHosts, WebFiles};
use crate::timers;
use crate::{Download, MeasurerConfig, Origin, SinkJob, SinkOutcome, StartError, Trace};

/// Makes flows from this machine.
pub struct Local {
    network: Network,
    sources: Vec<IpAddr>,
    probes: AtomicUsize,
    through_exits: Arc<dyn Origin>,
    through_others: Arc<dyn Origin>,
    observer: Option<ReceiptObserver>,
}

impl Local {
    /// `listening` is where this machine is an origin itself. `origin` takes the place of the
    /// prober's hosts, for relays that are exits.
    pub fn new(
        network: Network,
        host_key: &SecretKey,
        config: &MeasurerConfig,
        listening: Option<SocketAddr>,
        origin: Option<Arc<dyn Origin>>,
        observer: Option<ReceiptObserver>,
    ) -> Result<Self, StartError> {
        let mut origins = config.origins.clone();
        if origins.is_empty() {
            origins.extend(listening.filter(|address| !address.ip().is_unspecified()));
        }
        if origins.is_empty() && origin.is_none() {
            return Err(StartError::NoOrigin);
        }
        let hosts = OwnHosts::new(host_key, origins);
        let mut sources = config.sources.clone();
        sources.shuffle(&mut tollgate_runtime::rng());
        let through_exits: Arc<dyn Origin> = match origin {
            Some(origin) => origin,
            None if config.files.is_empty() => Arc::new(hosts.clone()),
            None => Arc::new(WebFiles::new(&config.files, hosts.clone())?),
        };
        Ok(Self {
            network,
            sources,
            probes: AtomicUsize::new(0),
            through_others: Arc::new(hosts.as_relays()),
            through_exits,
            observer,
        })
    }
}

#[async_trait]
impl Measurer for Local {
    async fn sink(&self, job: SinkJob) -> Result<SinkOutcome, MeasurerLost> {
        // A sink says who it is, so it always gives the same address away.
        Ok(job.run(&self.network, self.sources.iter().min().copied()).await)
    }

    async fn begin(&self, job: ProbeJob) -> Result<Box<dyn Flow>, MeasurerLost> {
        let ProbeJob { relay, exit, first_hop, claim } = job;
        let next = self.probes.fetch_add(1, Ordering::Relaxed).checked_rem(self.sources.len());
        let source = next.map(|index| self.sources[index]);
        Ok(Box::new(LocalFlow {
            network: self.network.clone(),
            relay: relay.into(),
            download: None,
            claim: Some(claim),
            first_hop: first_hop.map(Hop::from),
            options: TunnelOptions { source, observer: self.observer.clone(), uses_udp: true },
            origin: if exit { &self.through_exits } else { &self.through_others }.clone(),
        }))
    }
}

struct LocalFlow {
    network: Network,
    options: TunnelOptions,
    origin: Arc<dyn Origin>,
    relay: Hop,
    first_hop: Option<Hop>,
    /// The stream of the last fetch, if that came whole.
    download: Option<Box<dyn Download>>,
    /// Until the relay has been shown it.
    claim: Option<Signed<PriorityClaim>>,
}

struct Hop {
    contact: Contact,
    channels: Vec<Funding>,
    /// With how many of the channels are attached to it.
    tunnel: Option<(Tunnel, usize)>,
}

impl From<RelayChannel> for Hop {
    fn from(payment: RelayChannel) -> Self {
        let mut hop = Self { contact: payment.contact.clone(), channels: Vec::new(), tunnel: None };
        hop.add(payment);
        hop
    }
}

impl Hop {
    fn add(&mut self, RelayChannel { key, proof, .. }: RelayChannel) {
        // Nothing is fetched before the last connection is made, so no total has to be carried over.
        self.channels.push(Funding { key, proof, signed: ByteCount::ZERO });
    }

    fn tunnel(&self) -> Option<&Tunnel> {
        self.tunnel.as_ref().map(|(tunnel, _)| tunnel)
    }

    /// Times a round trip, after connecting if the last connection is gone and attaching what is new.
    async fn ping(
        &mut self,
        network: &Network,
        options: &TunnelOptions,
        through: Option<&Tunnel>,
        claim: &mut Option<Signed<PriorityClaim>>,
    ) -> Result<Duration, TunnelError> {
        self.tunnel.take_if(|(tunnel, _)| tunnel.status().ended.is_some());
        let (tunnel, attached) = match (&mut self.tunnel, through) {
            (Some(connected), _) => connected,
            (none, None) => none.insert((Tunnel::connect(&self.contact, options).await?, 0)),
            (none, Some(first)) => {
                let stream = first.open(&Target::Relay(self.contact.clone())).await?;
                let tunnel = Tunnel::over(stream, &self.contact, options).await?;
                tunnel.set_first_hops(vec![first.clone()]);
                none.insert((tunnel, 0))
            }
        };
        for funding in &self.channels[*attached..] {
            *attached += 1;
            let mut outcome = tunnel.attach(network, funding.clone()).await;
            // A full relay makes room only for one who shows that it is on the committee.
            if matches!(outcome, Err(TunnelError::Rejected(Rejection::Full)))
                && let Some(claim) = claim.take()
            {
                tunnel.claim_priority(claim)?;
                outcome = tunnel.attach(network, funding.clone()).await;
            }
            outcome?;
        }
        tunnel.ping().await
    }

    async fn leave(&mut self) {
        if let Some((tunnel, _)) = self.tunnel.take() {
            for funding in &self.channels {
                // A relay that does not hear this keeps the change locked up until its row lists it.
                let _ = tunnel.release(funding.key.id()).await;
            }
            tunnel.close().await;
        }
    }
}

#[async_trait]
impl Flow for LocalFlow {
    async fn connect(
        &mut self,
        top_up: Option<RelayChannel>,
    ) -> Result<Result<Duration, ProbeStatus>, MeasurerLost> {
        let Self { network, options, relay, first_hop, claim, .. } = self;
        if let Some(payment) = top_up {
            relay.add(payment);
        }
        if let Some(hop) = first_hop {
            // The prober chose this hop, so its failure is the prober's.
            let pinged =
                timeout(timers::CONNECT, hop.ping(network, options, None, &mut None)).await;
            pinged.or(Err(MeasurerLost))?.or(Err(MeasurerLost))?;
        }
        let through = first_hop.as_ref().and_then(Hop::tunnel);
        Ok(match timeout(timers::CONNECT, relay.ping(network, options, through, claim)).await {
            Ok(Ok(round_trip)) => Ok(round_trip),
            Ok(Err(TunnelError::Rejected(_) | TunnelError::Ended(_))) => Err(ProbeStatus::Refused),
            _ => Err(ProbeStatus::Unreachable),
        })
    }

    async fn fetch(&mut self, limits: Limits) -> Result<Fetched, MeasurerLost> {
        let Some(tunnel) = self.relay.tunnel() else {
            return Ok(Fetched::nothing(ProbeStatus::Unreachable));
        };
        let began = Instant::now();
        let mut trace = Trace::default();
        let received = AtomicU64::new(0);
        let claiming = async {
            until_due(limits.claim, &received).await;
            if let Some(claim) = self.claim.take() {
                // If the tunnel is gone, the fetch says so.
                let _ = tunnel.claim_priority(claim);
            }
            pending().await
        };
        let mut arrived = |bytes| {
            received.fetch_add(bytes as u64, Ordering::Relaxed);
            trace.push(began.elapsed(), bytes);
        };
        let fetching = async {
            let mut download = match self.download.take() {
                Some(download) => download,
                None => self.origin.connect(tunnel, limits.largest).await?,
            };
            if limits.size > ByteCount::ZERO {
                download.fetch(limits.size, &mut arrived).await?;
            }
            self.download = Some(download);
            Ok(())
        };
        let fetching = async {
            tokio::select! {
                biased;
                never = claiming => never,
                outcome = fetching => outcome,
            }
        };
        let status = match timeout(Duration::from_millis(limits.timeout_ms), fetching).await {
            Ok(Err(status)) => status,
            Err(_) if trace.bytes() == ByteCount::ZERO => ProbeStatus::Stalled,
            Ok(Ok(())) | Err(_) => ProbeStatus::Measured,
        };
        Ok(Fetched { trace, status, is_whole: self.download.is_some() })
    }

    async fn finish(&mut self) -> Result<Vec<ChannelUsage>, MeasurerLost> {
        self.download = None;
        let Some(tunnel) = self.relay.tunnel() else { return Ok(Vec::new()) };
        let spent = |Funding { key, .. }: &Funding| ChannelUsage {
            key: key.clone(),
            signed: tunnel.receipt(key.id()).map_or(ByteCount::ZERO, |receipt| receipt.total),
            delivery: tunnel
                .delivery(key.id())
                .filter(|signed| signed.verify(self.network.id()).is_ok()),
        };
        Ok(self.relay.channels.iter().map(spent).collect())
    }

    async fn leave(&mut self) {
        for hop in std::iter::once(&mut self.relay).chain(&mut self.first_hop) {
            hop.leave().await;
        }
    }
}

/// Waits until a fetch should claim priority. The fetch adds what arrives to `received`.
async fn until_due(when: ClaimWhen, received: &AtomicU64) {
    match when {
        ClaimWhen::Never => pending().await,
        ClaimWhen::Under { rate, period_ms } => loop {
            sleep(Duration::from_millis(period_ms)).await;
            if ByteCount(received.swap(0, Ordering::Relaxed)) < rate.over_ms(period_ms) {
                return;
            }
        },
        ClaimWhen::Now => {}
    }
}
