//! This process as a measurer. It uses the same tunnel as any client.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{ByteCount, Contact, Finding, Network, SecretKey};
use tollgate_tunnel::{Funding, Observer, Options, Target, Tunnel, TunnelError};

use super::{Errand, Fare, Fetched, Leg, Limits, Lost, Measurer, patience};
use crate::origin::{OwnHosts, WebFiles};
use crate::{MeasurerConfig, Origin, StartError, Trace};

/// Makes legs from this machine.
pub struct Local {
    network: Network,
    sources: Vec<IpAddr>,
    visits: AtomicUsize,
    through_exits: Arc<dyn Origin>,
    through_others: Arc<dyn Origin>,
    observer: Option<Observer>,
}

impl Local {
    /// `listening` is where this machine is an origin itself. `origin` takes the place of the
    /// seat's hosts, for relays that are exits.
    pub fn new(
        network: Network,
        host_key: &SecretKey,
        config: &MeasurerConfig,
        listening: Option<SocketAddr>,
        origin: Option<Arc<dyn Origin>>,
        observer: Option<Observer>,
    ) -> Result<Self, StartError> {
        let mut origins = config.origins.clone();
        if origins.is_empty() {
            origins.extend(listening.filter(|address| !address.ip().is_unspecified()));
        }
        if origins.is_empty() && origin.is_none() {
            return Err(StartError::NoOrigin);
        }
        let (hosts, mut sources) = (OwnHosts::new(host_key, origins), config.sources.clone());
        sources.shuffle(&mut tollgate_runtime::rng());
        let through_exits: Arc<dyn Origin> = match origin {
            Some(origin) => origin,
            None if config.files.is_empty() => Arc::new(hosts.clone()),
            None => Arc::new(WebFiles::new(&config.files, hosts.clone())?),
        };
        Ok(Self {
            network,
            sources,
            visits: AtomicUsize::new(0),
            through_others: Arc::new(hosts.as_relays()),
            through_exits,
            observer,
        })
    }
}

#[async_trait]
impl Measurer for Local {
    async fn begin(&self, errand: Errand) -> Result<Box<dyn Leg>, Lost> {
        let Errand { relay, exit, first_hop } = errand;
        let turn = self.visits.fetch_add(1, Ordering::Relaxed).checked_rem(self.sources.len());
        let source = turn.map(|turn| self.sources[turn]);
        Ok(Box::new(LocalLeg {
            network: self.network.clone(),
            relay: relay.into(),
            first_hop: first_hop.map(Hop::from),
            options: Options { source, observer: self.observer.clone() },
            origin: if exit { &self.through_exits } else { &self.through_others }.clone(),
        }))
    }
}

struct LocalLeg {
    network: Network,
    options: Options,
    origin: Arc<dyn Origin>,
    relay: Hop,
    first_hop: Option<Hop>,
}

struct Hop {
    contact: Contact,
    funding: Funding,
    tunnel: Option<Tunnel>,
}

impl From<Fare> for Hop {
    fn from(Fare { contact, key, proof }: Fare) -> Self {
        Self { contact, funding: Funding { key, proof, signed: ByteCount::ZERO }, tunnel: None }
    }
}

impl Hop {
    /// Times a round trip, after connecting if the last connection is gone.
    async fn ping(
        &mut self,
        network: &Network,
        options: &Options,
        through: Option<&Tunnel>,
    ) -> Result<Duration, TunnelError> {
        if let Some(tunnel) = &self.tunnel {
            if let Ok(round_trip) = tunnel.ping().await {
                return Ok(round_trip);
            }
            let receipt = tunnel.receipt(self.funding.key.id());
            self.funding.signed = receipt.map_or(self.funding.signed, |receipt| receipt.total);
        }
        self.tunnel = None;
        let tunnel = match through {
            None => Tunnel::connect(&self.contact, options).await?,
            Some(first) => {
                let stream = first.open(&Target::Relay(self.contact.clone())).await?;
                Tunnel::over(stream, &self.contact, options).await?
            }
        };
        tunnel.attach(network, self.funding.clone()).await?;
        self.tunnel.insert(tunnel).ping().await
    }

    async fn leave(&mut self) {
        if let Some(tunnel) = self.tunnel.take() {
            // A relay that does not hear this keeps the change locked up until the channel expires.
            let _ = tunnel.release(self.funding.key.id()).await;
            tunnel.close().await;
        }
    }
}

#[async_trait]
impl Leg for LocalLeg {
    async fn connect(&mut self) -> Result<Result<Duration, Finding>, Lost> {
        let Self { network, options, relay, first_hop, .. } = self;
        if let Some(hop) = first_hop {
            // The seat chose this hop, so its failure is the seat's.
            timeout(patience::FIRST_BYTE, hop.ping(network, options, None))
                .await
                .or(Err(Lost))?
                .or(Err(Lost))?;
        }
        let through = first_hop.as_ref().and_then(|hop| hop.tunnel.as_ref());
        Ok(match timeout(patience::FIRST_BYTE, relay.ping(network, options, through)).await {
            Ok(Ok(round_trip)) => Ok(round_trip),
            Ok(Err(TunnelError::Rejected(_) | TunnelError::Ended(_))) => Err(Finding::Refused),
            _ => Err(Finding::Unreachable),
        })
    }

    async fn fetch(&mut self, limits: Limits) -> Result<Fetched, Lost> {
        let Some(tunnel) = &self.relay.tunnel else {
            return Ok(Fetched::nothing(Finding::Unreachable));
        };
        let (began, mut trace, count) = (Instant::now(), Trace::default(), watch::Sender::new(0));
        let mut arrived = |bytes| {
            trace.push(began.elapsed(), bytes);
            count.send_modify(|count| *count += bytes as u64);
        };
        let out_of_patience = patience::run_out(limits, count.subscribe());
        let (ending, whole) = tokio::select! {
            ending = self.origin.fetch(tunnel, limits.size, &mut arrived) => (ending, true),
            ending = out_of_patience => (ending, false),
            () = sleep(Duration::from_millis(limits.deadline_ms)) => (Err(Finding::SeatLimited), false),
        };
        if !whole {
            trace = patience::salvage(trace, limits, began.elapsed(), ending);
        }
        let receipt = tunnel.receipt(self.relay.funding.key.id());
        let delivery = tunnel.delivery().filter(|signed| signed.verify(self.network.id()).is_ok());
        Ok(Fetched { trace, finding: ending.err().unwrap_or(Finding::Measured), receipt, delivery })
    }

    async fn leave(&mut self) {
        for hop in std::iter::once(&mut self.relay).chain(&mut self.first_hop) {
            hop.leave().await;
        }
    }
}
