//! Where a measurer's bytes come from.
//!
//! A prober's own hosts serve them inside TLS. To the relay they are then as fresh, incompressible
//! and unforgeable as any user's HTTPS, so it cannot send them without really forwarding them.
//!
//! A host shakes hands exactly as a relay does, so a relay that is not an exit will forward to it
//! too. Such a relay's second hop is therefore the prober's own, and nobody else can slow it down.

mod web;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;

use async_trait::async_trait;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::io::AsyncReadExt;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tollgate_protocol::{ByteCount, Contact, ProbeStatus, SecretKey};
use tollgate_transport::tls;
use tollgate_transport::{Stream, Target, Transport, Tunnel};

pub(crate) use self::web::WebFiles;
use crate::timers;
use crate::wire::{HostCredential, Purpose, greet, send};

/// Something to download through a relay.
#[async_trait]
pub trait Origin: Send + Sync + 'static {
    /// Opens a stream to a server that can answer fetches of up to `largest` bytes.
    async fn connect(
        &self,
        tunnel: &Tunnel,
        largest: ByteCount,
    ) -> Result<Box<dyn Download>, ProbeStatus>;

    /// Whether all its servers are known to be down, so that no relay could have reached one.
    async fn is_down(&self) -> bool {
        false
    }
}

/// An open stream to an origin, for one fetch after another.
#[async_trait]
pub trait Download: Send {
    /// Fetches `size` bytes that the relay could neither make up nor have got before this call. `arrived`
    /// is told of each piece as soon as it has been checked. If the call is dropped, so is the stream.
    async fn fetch(
        &mut self,
        size: ByteCount,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), ProbeStatus>;

    /// Its server alone, if that can be asked whether it [is down](Origin::is_down).
    fn server(&self) -> Option<Arc<dyn Origin>> {
        None
    }
}

/// A prober's own hosts, as an origin.
#[derive(Clone)]
pub(crate) struct OwnHosts {
    hosts: Vec<Arc<OwnHost>>,
    as_relay: bool,
}

struct OwnHost {
    contact: Contact,
    credential: HostCredential,
    /// Whether this machine could reach it when a relay first did. Behind NAT, it may never reach its own address.
    is_checkable: OnceCell<bool>,
}

impl OwnHosts {
    pub fn new(key: &SecretKey, addresses: Vec<SocketAddr>) -> Self {
        let credential = HostCredential::of(key);
        let host = |address| {
            Arc::new(OwnHost {
                contact: credential.identity.info.contact(key.id(), address),
                credential: credential.clone(),
                is_checkable: OnceCell::new(),
            })
        };
        Self { hosts: addresses.into_iter().map(host).collect(), as_relay: false }
    }

    /// The same hosts, asked for as second hops.
    pub fn as_relays(&self) -> Self {
        Self { as_relay: true, ..self.clone() }
    }
}

#[async_trait]
impl Origin for OwnHosts {
    /// Tries the hosts in a random order, each once the one before has failed or is slow.
    async fn connect(
        &self,
        tunnel: &Tunnel,
        _: ByteCount,
    ) -> Result<Box<dyn Download>, ProbeStatus> {
        let mut untried = self.hosts.clone();
        untried.shuffle(&mut tollgate_runtime::rng());
        let mut tries = FuturesUnordered::new();
        let mut failure = ProbeStatus::Refused;
        loop {
            tries.extend(untried.pop().map(|host| host.connect(tunnel, self.as_relay)));
            match timeout(timers::NEXT_ORIGIN, tries.next()).await {
                Ok(Some(Ok(download))) => return Ok(download),
                Ok(Some(Err(status))) => failure = failure.max(status),
                Ok(None) => return Err(failure),
                Err(_) => {}
            }
        }
    }

    async fn is_down(&self) -> bool {
        !join_all(self.hosts.iter().map(|host| host.is_down())).await.contains(&false)
    }
}

impl OwnHost {
    async fn connect(
        self: Arc<Self>,
        tunnel: &Tunnel,
        as_relay: bool,
    ) -> Result<Box<dyn Download>, ProbeStatus> {
        let as_site =
            if as_relay { None } else { open(tunnel, &self.contact.address.into()).await.ok() };
        let stream = match as_site {
            Some(stream) => stream,
            // An exit whose policy forbids this host still forwards to it as a second hop.
            None => open(tunnel, &Target::Relay(self.contact.clone())).await?,
        };
        let (mut stream, _) = tls::connect(stream, self.credential.identity.info)
            .await
            .or(Err(ProbeStatus::Corrupt))?;
        greet(&mut stream, self.credential.password, Purpose::Download)
            .await
            .or(Err(ProbeStatus::Stalled))?;
        if !self.is_checkable.initialized() {
            let host = self.clone();
            tokio::spawn(async move { *host.is_checkable.get_or_init(|| host.answers()).await });
        }
        Ok(Box::new(HostDownload { stream, host: self }))
    }

    async fn answers(&self) -> bool {
        self.credential.answers(self.contact.address, None).await
    }

    async fn is_down(&self) -> bool {
        self.is_checkable.get() != Some(&false) && !self.answers().await
    }
}

struct HostDownload<T> {
    stream: T,
    host: Arc<OwnHost>,
}

#[async_trait]
impl<T: Transport> Download for HostDownload<T> {
    fn server(&self) -> Option<Arc<dyn Origin>> {
        Some(Arc::new(OwnHosts { hosts: vec![self.host.clone()], as_relay: false }))
    }

    async fn fetch(
        &mut self,
        size: ByteCount,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), ProbeStatus> {
        send(&mut self.stream, &size).await.or(Err(ProbeStatus::Stalled))?;
        download(&mut self.stream, size, arrived).await
    }
}

async fn open(tunnel: &Tunnel, target: &Target) -> Result<Stream, ProbeStatus> {
    tunnel.open(target).await.map_err(|error| {
        tracing::debug!(%error, "no stream to the origin");
        ProbeStatus::Refused
    })
}

/// Reads so much from inside TLS, which does the checking.
async fn download(
    body: &mut impl Transport,
    ByteCount(mut left): ByteCount,
    arrived: &mut (dyn FnMut(usize) + Send),
) -> Result<(), ProbeStatus> {
    let mut piece = vec![0; 64 << 10];
    while left > 0 {
        let count = match body.read(&mut piece).await {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                return Err(ProbeStatus::Corrupt);
            }
            Ok(0) | Err(_) => return Err(ProbeStatus::Stalled),
            Ok(count) => count,
        };
        arrived(count);
        left = left.saturating_sub(count as u64);
    }
    Ok(())
}
