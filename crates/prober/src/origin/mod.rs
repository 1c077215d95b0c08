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

use async_trait::async_trait;
use rand::seq::IndexedRandom;
use tokio::io::AsyncReadExt;
use tollgate_protocol::{ByteCount, ProbeStatus, SecretKey};
use tollgate_transport::tls;
use tollgate_transport::{Stream, Target, Transport, Tunnel};

pub(crate) use self::web::WebFiles;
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
}

/// A prober's own hosts, as an origin.
#[derive(Clone)]
pub(crate) struct OwnHosts {
    key: SecretKey,
    credential: HostCredential,
    addresses: Vec<SocketAddr>,
    as_relay: bool,
}

impl OwnHosts {
    pub fn new(key: &SecretKey, addresses: Vec<SocketAddr>) -> Self {
        Self { key: key.clone(), credential: HostCredential::of(key), addresses, as_relay: false }
    }

    /// The same hosts, asked for as second hops.
    pub fn as_relays(&self) -> Self {
        Self { as_relay: true, ..self.clone() }
    }

    fn target(&self) -> Option<Target> {
        let &address = self.addresses.choose(&mut tollgate_runtime::rng())?;
        let contact = self.credential.identity.info.contact(self.key.id(), address);
        Some(if self.as_relay { Target::Relay(contact) } else { address.into() })
    }
}

#[async_trait]
impl Origin for OwnHosts {
    async fn connect(
        &self,
        tunnel: &Tunnel,
        largest: ByteCount,
    ) -> Result<Box<dyn Download>, ProbeStatus> {
        let target = self.target().ok_or(ProbeStatus::Refused)?;
        let stream = match open(tunnel, &target).await {
            // An exit whose policy forbids this host still forwards to it as a second hop.
            Err(_) if !self.as_relay => return self.as_relays().connect(tunnel, largest).await,
            opened => opened?,
        };
        let (mut stream, _) = tls::connect(stream, self.credential.identity.info)
            .await
            .or(Err(ProbeStatus::Corrupt))?;
        greet(&mut stream, self.credential.password, Purpose::Download)
            .await
            .or(Err(ProbeStatus::Stalled))?;
        Ok(Box::new(HostDownload(stream)))
    }
}

struct HostDownload<T>(T);

#[async_trait]
impl<T: Transport> Download for HostDownload<T> {
    async fn fetch(
        &mut self,
        size: ByteCount,
        arrived: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), ProbeStatus> {
        send(&mut self.0, &size).await.or(Err(ProbeStatus::Stalled))?;
        download(&mut self.0, size, arrived).await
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
