//! This process as a measurer. It uses the same tunnel as any client.

use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tollgate_protocol::{
    ByteCount, Contact, Descriptor, Network, PriorityClaim, ProbeStatus, SecretKey, Signed,
};
use tollgate_runtime::net::{has_lost_address, local_ip_towards};
use tollgate_transport::wire::Rejection;
use tollgate_transport::{Funding, ReceiptObserver, Target, Tunnel, TunnelError, TunnelOptions};

use super::{ChannelUsage, ClaimWhen, Fetched, Flow, Limits, Measurer, ProbeJob, RelayChannel};
use crate::fault::{Fault, MeasurerLost};
use crate::origin::{OwnHosts, WebFiles};
use crate::{Download, MeasurerConfig, Origin, SinkJob, SinkOutcome, StartError, Trace};
use crate::{check_origin, standstill, timers};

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
        origins.iter().copied().try_for_each(check_origin)?;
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
        Tunnel::connect(relay, &self.next_options(relay)).await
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
            relay: Hop {
                contact,
                channels: Vec::new(),
                tunnel: Some((tunnel, 0)),
                was_reached: true,
            },
            download: None,
            has_fetched: false,
            claim,
            first_hop: None,
            options: TunnelOptions::default(),
            origin: self.origin(relay.exit.is_some()),
        })
    }

    fn origin(&self, is_exit: bool) -> Arc<dyn Origin> {
        if is_exit { &self.through_exits } else { &self.through_others }.clone()
    }

    /// How to connect to a relay, from the next source address that can reach it.
    fn next_options(&self, to: &Contact) -> TunnelOptions {
        let mut sources = self.usable_sources();
        let is_of_family = |source: &IpAddr| source.is_ipv4() == to.address.is_ipv4();
        if sources.iter().any(is_of_family) {
            sources.retain(is_of_family);
        }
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
        let options = self.next_options(&first_hop.as_ref().unwrap_or(&relay).contact);
        Ok(Box::new(LocalFlow {
            network: self.network.clone(),
            relay: relay.into(),
            download: None,
            has_fetched: false,
            claim: Some(claim),
            first_hop: first_hop.map(Hop::from),
            options,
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
    /// Whether any fetch has brought bytes.
    has_fetched: bool,
    /// Until the relay has been shown it.
    claim: Option<Signed<PriorityClaim>>,
}

struct Hop {
    contact: Contact,
    channels: Vec<Funding>,
    /// With how many of the channels are attached to it.
    tunnel: Option<(Tunnel, usize)>,
    /// Whether the last try got as far as a tunnel. Until then, only a first hop can deny anything.
    was_reached: bool,
}

impl From<RelayChannel> for Hop {
    fn from(payment: RelayChannel) -> Self {
        let mut hop = Self {
            contact: payment.contact.clone(),
            channels: Vec::new(),
            tunnel: None,
            was_reached: false,
        };
        hop.add(payment);
        hop
    }
}

impl Hop {
    fn add(&mut self, RelayChannel { key, proof, .. }: RelayChannel) {
        // Only handshakes come before the last connection is made, and the relay shows their receipt.
        self.channels.push(Funding { key, proof, signed: ByteCount::ZERO });
    }

    fn tunnel(&self) -> Option<&Tunnel> {
        self.tunnel.as_ref().map(|(tunnel, _)| tunnel)
    }

    /// Times a round trip. It dials again if its connection turns out to be dead, as after the relay's reboot.
    async fn ping(
        &mut self,
        network: &Network,
        options: &TunnelOptions,
        through: Option<&Tunnel>,
        claim: Option<&Signed<PriorityClaim>>,
    ) -> Result<Duration, TunnelError> {
        loop {
            let is_new = self.tunnel.is_none();
            let outcome = self.ping_once(network, options, through, claim).await;
            self.was_reached = self.tunnel.is_some();
            // The next connection is offered every channel again.
            self.tunnel.take_if(|_| outcome.is_err());
            if outcome.is_ok() || is_new {
                return outcome;
            }
        }
    }

    /// Times a round trip, after connecting if there is no connection and attaching what is new.
    async fn ping_once(
        &mut self,
        network: &Network,
        options: &TunnelOptions,
        through: Option<&Tunnel>,
        claim: Option<&Signed<PriorityClaim>>,
    ) -> Result<Duration, TunnelError> {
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

    async fn leave(&mut self, closes_channels: bool) {
        if let Some((tunnel, _)) = self.tunnel.take() {
            for funding in self.channels.iter().filter(|_| closes_channels) {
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

    /// Whether it can send to the relay's address at all. Many machines have no IPv6.
    fn has_route(&self) -> bool {
        let to = self.relay.contact.address;
        match self.options.source {
            Some(source) => source.is_ipv4() == to.is_ipv4(),
            // Its own port is the relay's to choose, and one of 0 has no route on some systems.
            None => local_ip_towards(SocketAddr::new(to.ip(), Contact::HTTPS_PORT)).is_ok(),
        }
    }

    /// What has failed at the prober's end of the way to the relay, if anything.
    async fn own_fault(&mut self) -> Option<Fault> {
        if self.has_lost_source() || self.first_hop.is_none() && !self.has_route() {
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

    async fn dial(&mut self, deadline: impl FnOnce() -> Instant) -> Result<Duration, Fault> {
        let Self { network, options, relay, first_hop, claim, .. } = self;
        if let Some(hop) = first_hop {
            let pinged = timeout(timers::CONNECT, hop.ping(network, options, None, None)).await;
            if !matches!(pinged, Ok(Ok(_))) {
                return Err(if self.has_lost_source() { Fault::Prober } else { Fault::FirstHop });
            }
        }
        let through = first_hop.as_ref().and_then(Hop::tunnel);
        let pinging = relay.ping(network, options, through, claim.as_ref());
        let status = match timeout_at(deadline(), pinging).await {
            Ok(Ok(round_trip)) => return Ok(round_trip),
            Ok(Err(TunnelError::Rejected(_) | TunnelError::Ended(_))) => ProbeStatus::Refused,
            Ok(Err(error @ TunnelError::Denied(_)))
                if !relay.was_reached && !error.is_destinations_fault() =>
            {
                return Err(Fault::NotForwarded);
            }
            _ => ProbeStatus::Unreachable,
        };
        Err(self.own_fault().await.unwrap_or(Fault::Relay(status)))
    }

    /// Whether the connection has ended while the probe was waiting to begin, as when a full relay evicts an idle one.
    fn was_dropped_idle(&self) -> bool {
        let has_ended = self.relay.tunnel().is_some_and(|tunnel| tunnel.status().ended.is_some());
        has_ended && !self.has_fetched && !self.relay.channels.is_empty()
    }

    /// Fetches, and dials once more if it [was dropped](Self::was_dropped_idle). The time for that counts against the relay.
    async fn fetch_or_redial(&mut self, limits: Limits) -> Fetched {
        let began = Instant::now();
        let claim = self.claim.clone();
        let fetched = self.fetch_since(began, limits).await;
        if fetched.is_whole || !self.was_dropped_idle() {
            return fetched;
        }
        self.claim = claim;
        if let Err(fault) = self.dial(|| began + Duration::from_millis(limits.timeout_ms)).await {
            return Fetched::nothing(fault);
        }
        self.fetch_since(began, limits).await
    }

    async fn fetch_since(&mut self, began: Instant, limits: Limits) -> Fetched {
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
                if self.origin.is_down().await {
                    return Fetched::nothing(Fault::Prober);
                }
                return Fetched::nothing(self.own_fault().await.unwrap_or(Fault::Relay(status)));
            }
        };
        let mut trace = Trace::default();
        let last_arrival = Mutex::new(began);
        let mut arrived = |bytes| {
            let now = Instant::now();
            *last_arrival.lock() = now;
            trace.push(now - began, bytes);
        };
        let is_silent = || last_arrival.lock().elapsed() > timers::STALL;
        let server = download.server();
        let is_origin_down = async || match &server {
            Some(server) => server.is_down().await,
            None => false,
        };
        // An origin that stands still may be back by the end.
        let origin_failure = async {
            while !(is_silent() && is_origin_down().await) {
                sleep(timers::STALL).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            status = self.download(&mut *download, limits, deadline, &mut arrived) => Ok(status),
            () = origin_failure => Err(Fault::Prober),
        };
        self.has_fetched |= trace.bytes() > ByteCount::ZERO;
        let status = match outcome {
            Err(fault) => return Fetched { trace, fault: Some(fault), is_whole: false },
            Ok(None) => {
                self.download = Some(download);
                return Fetched { trace, fault: None, is_whole: true };
            }
            Ok(Some(ProbeStatus::Measured)) if trace.bytes() == ByteCount::ZERO => {
                ProbeStatus::Stalled
            }
            Ok(Some(status)) => status,
        };
        let mut fault = (status != ProbeStatus::Measured).then_some(Fault::Relay(status));
        let has_stopped = fault.is_some() || is_silent();
        if has_stopped && is_origin_down().await {
            fault = Some(Fault::Prober);
        } else if has_stopped {
            fault = self.own_fault().await.or(fault);
        }
        Fetched { trace, fault, is_whole: false }
    }
}

#[async_trait]
impl Flow for LocalFlow {
    async fn connect(&mut self, top_up: Option<RelayChannel>) -> Result<Duration, Fault> {
        if let Some(payment) = top_up {
            self.relay.add(payment);
        }
        match standstill::watch(self.dial(|| Instant::now() + timers::CONNECT)).await {
            (Err(_), true) => Err(Fault::Prober),
            (outcome, _) => outcome,
        }
    }

    async fn fetch(&mut self, limits: Limits) -> Fetched {
        let (mut fetched, stood_still) = standstill::watch(self.fetch_or_redial(limits)).await;
        // A stream that has only been opened is as good as any.
        if stood_still && (limits.size > ByteCount::ZERO || !fetched.is_whole) {
            fetched.fault = Some(Fault::Prober);
        }
        fetched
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
        self.relay.leave(self.has_fetched).await;
        if let Some(hop) = &mut self.first_hop {
            hop.leave(true).await;
        }
    }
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
