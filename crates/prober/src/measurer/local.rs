//! This process as a measurer. It uses the same tunnel as any client.

use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tollgate_protocol::{
    ByteCount, Contact, Descriptor, Network, PriorityClaim, ProbeStatus, SecretKey, Signed,
};
use tollgate_runtime::net::has_lost_address;
use tollgate_transport::wire::Rejection;
use tollgate_transport::{Funding, ReceiptObserver, Target, Tunnel, TunnelError, TunnelOptions};

use super::{ChannelUsage, ClaimWhen, Fetched, Flow, Limits, Measurer, ProbeJob, RelayChannel};
use crate::fault::{Fault, MeasurerLost};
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

    /// Connects to a relay, as a partner.
    pub async fn dial(&self, relay: &Contact) -> Result<Tunnel, TunnelError> {
        Tunnel::connect(relay, &self.next_options()).await
    }

    /// A flow for fetching on a tunnel that somebody else pays for.
    pub fn flow_on(
        &self,
        tunnel: Tunnel,
        relay: &Descriptor,
        claim: Option<Signed<PriorityClaim>>,
    ) -> Box<dyn Flow> {
        let contact = relay.contact.clone();
        Box::new(LocalFlow {
            network: self.network.clone(),
            relay: Hop { contact, channels: Vec::new(), tunnel: Some((tunnel, 0)) },
            download: None,
            claim,
            first_hop: None,
            options: TunnelOptions::default(),
            origin: self.origin(relay.exit.is_some()),
        })
    }

    fn origin(&self, is_exit: bool) -> Arc<dyn Origin> {
        if is_exit { &self.through_exits } else { &self.through_others }.clone()
    }

    /// How to connect, from the next source address.
    fn next_options(&self) -> TunnelOptions {
        let sources = self.usable_sources();
        let next = self.probes.fetch_add(1, Ordering::Relaxed).checked_rem(sources.len());
        let source = next.map(|index| sources[index]);
        TunnelOptions { source, observer: self.observer.clone(), uses_udp: true }
    }

    /// The source addresses that the machine still has. With none left it must fail, and not show another.
    fn usable_sources(&self) -> Vec<IpAddr> {
        let mut usable = self.sources.clone();
        usable.retain(|&source| !has_lost_address(source));
        if usable.is_empty() { self.sources.clone() } else { usable }
    }
}

#[async_trait]
impl Measurer for Local {
    async fn answers(&self) -> bool {
        !self.usable_sources().into_iter().any(has_lost_address)
    }

    async fn sink(&self, job: SinkJob) -> Result<SinkOutcome, MeasurerLost> {
        // A sink says who it is, so it always gives the same address away.
        Ok(job.run(&self.network, self.usable_sources().into_iter().min()).await)
    }

    async fn begin(&self, job: ProbeJob) -> Result<Box<dyn Flow>, MeasurerLost> {
        let ProbeJob { relay, exit, first_hop, claim } = job;
        Ok(Box::new(LocalFlow {
            network: self.network.clone(),
            relay: relay.into(),
            download: None,
            claim: Some(claim),
            first_hop: first_hop.map(Hop::from),
            options: self.next_options(),
            origin: self.origin(exit),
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
        claim: Option<&Signed<PriorityClaim>>,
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
                && let Some(claim) = claim.cloned()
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

impl LocalFlow {
    fn has_lost_source(&self) -> bool {
        self.options.source.is_some_and(has_lost_address)
    }

    /// What has failed at the prober's end of the way to the relay, if anything.
    async fn own_fault(&mut self) -> Option<Fault> {
        if self.has_lost_source() {
            return Some(Fault::Prober);
        }
        let hop = self.first_hop.as_ref()?.tunnel()?;
        let pinged = timeout(timers::MEASURER_ANSWER, hop.ping()).await;
        (!matches!(pinged, Ok(Ok(_)))).then_some(Fault::FirstHop)
    }

    /// Opens a stream to the origin. A relay that denies the origin's address forwards to it only for its
    /// committee, so one that refuses is shown the claim, and has a moment to check it.
    async fn open_download(
        &mut self,
        largest: ByteCount,
    ) -> Result<Box<dyn Download>, ProbeStatus> {
        const RETRIES: usize = 3;
        let tunnel = self.relay.tunnel().ok_or(ProbeStatus::Unreachable)?;
        let mut retries = 0;
        loop {
            match self.origin.connect(tunnel, largest).await {
                Err(ProbeStatus::Refused) if retries < RETRIES => retries += 1,
                outcome => return outcome,
            }
            show_claim(&mut self.claim, tunnel);
            sleep(timers::CLAIM_CHECK).await;
        }
    }

    /// Fetches on an open stream until the `deadline`. It gives `None` if all came.
    async fn download(
        &mut self,
        download: &mut dyn Download,
        limits: Limits,
        deadline: Instant,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Option<ProbeStatus> {
        if limits.size == ByteCount::ZERO {
            return None;
        }
        let received = AtomicU64::new(0);
        let claiming = async {
            until_due(limits.claim, &received).await;
            if let Some(tunnel) = self.relay.tunnel() {
                show_claim(&mut self.claim, tunnel);
            }
            pending().await
        };
        let mut count = |bytes| {
            received.fetch_add(bytes as u64, Ordering::Relaxed);
            arrived(bytes);
        };
        tokio::select! {
            biased;
            never = claiming => never,
            outcome = download.fetch(limits.size, &mut count) => outcome.err(),
            () = sleep_until(deadline) => Some(ProbeStatus::Measured),
        }
    }
}

#[async_trait]
impl Flow for LocalFlow {
    async fn connect(&mut self, top_up: Option<RelayChannel>) -> Result<Duration, Fault> {
        let Self { network, options, relay, first_hop, claim, .. } = self;
        if let Some(payment) = top_up {
            relay.add(payment);
        }
        if let Some(hop) = first_hop {
            let pinged = timeout(timers::CONNECT, hop.ping(network, options, None, None)).await;
            if !matches!(pinged, Ok(Ok(_))) {
                return Err(if self.has_lost_source() { Fault::Prober } else { Fault::FirstHop });
            }
        }
        let through = first_hop.as_ref().and_then(Hop::tunnel);
        let deadline = Instant::now() + timers::CONNECT;
        let status =
            match timeout_at(deadline, relay.ping(network, options, through, claim.as_ref())).await
            {
                Ok(Ok(round_trip)) => return Ok(round_trip),
                _ if was_suspended(deadline) => return Err(Fault::Prober),
                Ok(Err(TunnelError::Rejected(_) | TunnelError::Ended(_))) => ProbeStatus::Refused,
                // Until there is a tunnel to the relay, only the first hop can deny anything.
                Ok(Err(error @ TunnelError::Denied(_)))
                    if relay.tunnel().is_none() && !error.is_destinations_fault() =>
                {
                    return Err(Fault::NotForwarded);
                }
                _ => ProbeStatus::Unreachable,
            };
        Err(self.own_fault().await.unwrap_or(Fault::Relay(status)))
    }

    async fn fetch(&mut self, limits: Limits) -> Fetched {
        let began = Instant::now();
        let deadline = began + Duration::from_millis(limits.timeout_ms);
        let opened = match self.download.take() {
            Some(download) => Ok(download),
            None => {
                let opening = timeout_at(deadline, self.open_download(limits.largest));
                opening.await.unwrap_or(Err(ProbeStatus::Stalled))
            }
        };
        let mut download = match opened {
            Ok(download) => download,
            Err(status) => {
                if was_suspended(deadline) || self.origin.is_down().await {
                    return Fetched::nothing(Fault::Prober);
                }
                return Fetched::nothing(self.own_fault().await.unwrap_or(Fault::Relay(status)));
            }
        };
        let mut trace = Trace::default();
        let mut last_arrival = began;
        let mut arrived = |bytes| {
            last_arrival = Instant::now();
            trace.push(last_arrival - began, bytes);
        };
        let status = match self.download(&mut *download, limits, deadline, &mut arrived).await {
            None => {
                self.download = Some(download);
                return Fetched { trace, fault: None, is_whole: true };
            }
            Some(ProbeStatus::Measured) if trace.bytes() == ByteCount::ZERO => ProbeStatus::Stalled,
            Some(status) => status,
        };
        let mut fault = (status != ProbeStatus::Measured).then_some(Fault::Relay(status));
        let has_stopped = fault.is_some() || last_arrival.elapsed() > timers::STALL;
        if was_suspended(deadline) || has_stopped && download.is_origin_down().await {
            fault = Some(Fault::Prober);
        } else if has_stopped {
            fault = self.own_fault().await.or(fault);
        }
        Fetched { trace, fault, is_whole: false }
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

/// Whether this machine stood still past a deadline, so that the relay never had its time.
fn was_suspended(deadline: Instant) -> bool {
    deadline.elapsed() > timers::STALL
}

fn show_claim(claim: &mut Option<Signed<PriorityClaim>>, tunnel: &Tunnel) {
    if let Some(claim) = claim.take() {
        // If the tunnel is gone, the fetch says so.
        let _ = tunnel.claim_priority(claim);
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
