//! This process as a measurer. It uses the same tunnel as any client.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use rand::seq::SliceRandom;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{ByteCount, Contact, Finding, Network, SecretKey};
use tollgate_tunnel::{Funding, Observer, Options, Tunnel, TunnelError};

use super::{Errand, Fetched, Leg, Limits, Lost, Measurer};
use crate::origin::OwnHosts;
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
        sources.shuffle(&mut rand::rng());
        Ok(Self {
            network,
            sources,
            visits: AtomicUsize::new(0),
            through_others: Arc::new(hosts.as_relays()),
            through_exits: origin.unwrap_or(Arc::new(hosts)),
            observer,
        })
    }
}

#[async_trait]
impl Measurer for Local {
    async fn begin(&self, errand: Errand) -> Result<Box<dyn Leg>, Lost> {
        let Errand { contact, exit, channel_seed, proof } = errand;
        let turn = self.visits.fetch_add(1, Ordering::Relaxed).checked_rem(self.sources.len());
        let source = turn.map(|turn| self.sources[turn]);
        Ok(Box::new(LocalLeg {
            network: self.network.clone(),
            contact,
            options: Options { source, observer: self.observer.clone() },
            funding: Funding {
                key: SecretKey::from_seed(channel_seed),
                proof,
                signed: ByteCount::ZERO,
            },
            origin: if exit { &self.through_exits } else { &self.through_others }.clone(),
            tunnel: None,
        }))
    }
}

struct LocalLeg {
    network: Network,
    contact: Contact,
    options: Options,
    funding: Funding,
    origin: Arc<dyn Origin>,
    tunnel: Option<Tunnel>,
}

impl LocalLeg {
    /// For a handshake or a first byte. A user would have gone elsewhere by then.
    const PATIENCE: Duration = Duration::from_secs(6);

    async fn open(&self) -> Result<Tunnel, TunnelError> {
        let tunnel = Tunnel::connect(&self.contact, &self.options).await?;
        tunnel.attach(&self.network, self.funding.clone()).await?;
        Ok(tunnel)
    }

    async fn ping(&mut self) -> Result<Duration, TunnelError> {
        if let Some(tunnel) = &self.tunnel
            && let Ok(round_trip) = tunnel.ping().await
        {
            return Ok(round_trip);
        }
        self.tunnel = None;
        let tunnel = self.open().await?;
        self.tunnel.insert(tunnel).ping().await
    }
}

#[async_trait]
impl Leg for LocalLeg {
    async fn connect(&mut self) -> Result<Result<Duration, Finding>, Lost> {
        Ok(match timeout(Self::PATIENCE, self.ping()).await {
            Ok(Ok(round_trip)) => Ok(round_trip),
            Ok(Err(TunnelError::Rejected(_) | TunnelError::Ended(_))) => Err(Finding::Refused),
            _ => Err(Finding::Unreachable),
        })
    }

    async fn fetch(&mut self, limits: Limits) -> Result<Fetched, Lost> {
        let Some(tunnel) = &self.tunnel else { return Ok(Fetched::nothing(Finding::Unreachable)) };
        let (began, mut trace, flowing) = (Instant::now(), Trace::default(), SetOnce::new());
        let mut arrived = |bytes| {
            trace.push(began.elapsed(), bytes);
            let _ = flowing.set(());
        };
        let out_of_patience = async {
            timeout(Self::PATIENCE, flowing.wait()).await.or(Err(Finding::Stalled))?;
            sleep(Duration::from_millis(limits.patience_ms)).await;
            Ok(())
        };
        let (ending, whole) = tokio::select! {
            ending = self.origin.fetch(tunnel, limits.size, &mut arrived) => (ending, true),
            ending = out_of_patience => (ending, false),
            () = sleep(Duration::from_millis(limits.deadline_ms)) => (Err(Finding::SeatLimited), false),
        };
        if !whole {
            // Otherwise a relay could send half of a fetch quickly, and sit out the rest.
            trace.cut(began.elapsed());
        }
        let receipt = tunnel.receipt(self.funding.key.id());
        self.funding.signed = receipt.map_or(self.funding.signed, |receipt| receipt.total);
        Ok(Fetched { trace, finding: ending.err().unwrap_or(Finding::Measured), receipt })
    }

    async fn leave(&mut self) {
        if let Some(tunnel) = self.tunnel.take() {
            // A relay that does not hear this keeps the change locked up until the channel expires.
            let _ = tunnel.release(self.funding.key.id()).await;
            tunnel.close().await;
        }
    }
}
