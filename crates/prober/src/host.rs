//! The server on each of a prober's machines: an origin, and a measurer that the prober can direct.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_limit::connections::ConnectionCap;
use tollgate_protocol::{ByteCount, Network, SecretKey};
use tollgate_runtime::net::TcpListener;
use tollgate_transport::Transport;

use crate::measurer::{Local, Measurer, remote};
use crate::state::ProberState;
use crate::wire::{HostCredential, Purpose, admit, receive, send};
use crate::{HostConfig, MeasurerConfig, StartError};
use crate::{team, timers};

/// The key that a prober gives to its other machines.
pub fn host_key(prober: &SecretKey) -> SecretKey {
    SecretKey::from_seed(prober.derive("tollgate/hosts/1", &()))
}

/// A running host. It stops when dropped.
#[derive(Debug)]
pub struct Host {
    address: SocketAddr,
    _running: DropGuard,
}

impl Host {
    /// Starts one of a prober's other machines.
    pub fn start(
        config: &HostConfig,
        key: &SecretKey,
        network: Network,
    ) -> Result<Self, StartError> {
        let listener = tollgate_web::listen(config.listen)?;
        let HostConfig { sources, origins, files, .. } = config.clone();
        let measurer = MeasurerConfig { sources, origins, files, ..MeasurerConfig::default() };
        let local = Local::new(network, key, &measurer, Some(address_of(&listener)?), None, None)?;
        Self::serve(listener, key, Arc::new(local), None)
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Only a prober's own process can be a `partner`.
    pub(crate) fn serve(
        listener: TcpListener,
        key: &SecretKey,
        local: Arc<Local>,
        partner: Option<Arc<ProberState>>,
    ) -> Result<Self, StartError> {
        let address = address_of(&listener)?;
        let stop = CancellationToken::new();
        let accepting = accept(listener, HostCredential::of(key), local, partner, stop.clone());
        tokio::spawn(stop.clone().run_until_cancelled_owned(accepting));
        Ok(Self { address, _running: stop.drop_guard() })
    }
}

pub(crate) fn address_of(listener: &TcpListener) -> Result<SocketAddr, StartError> {
    listener.local_addr().map_err(StartError::Socket)
}

/// Connections that have not shown the password yet.
const MAX_UNAUTHENTICATED: usize = 1024;

async fn accept(
    listener: TcpListener,
    credential: HostCredential,
    local: Arc<Local>,
    partner: Option<Arc<ProberState>>,
    stop: CancellationToken,
) {
    let unauthenticated = ConnectionCap::new(MAX_UNAUTHENTICATED);
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            // Out of file descriptors, most likely, until some connection ends.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let credential = credential.clone();
        let local = local.clone();
        let partner = partner.clone();
        let permit = unauthenticated.enter(from.ip());
        tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
            let greeting = async {
                let (mut stream, purpose) = admit(stream, &credential).await?;
                let invitation = match (&purpose, &partner) {
                    (Purpose::Partner, Some(prober)) => {
                        Some(prober.receive_invitation(&mut stream).await?)
                    }
                    _ => None,
                };
                io::Result::Ok((stream, purpose, invitation))
            };
            let greeted = permit.during(timeout(timers::GREETING, greeting)).await;
            let (mut stream, purpose, invitation) =
                greeted.ok_or(io::ErrorKind::ConnectionAborted)???;
            match purpose {
                Purpose::Download => {
                    timeout(timers::DOWNLOAD, serve_downloads(&mut stream)).await?
                }
                Purpose::Readiness => send(&mut stream, &local.answers().await).await,
                Purpose::SinkJob => remote::serve_sink(stream, &local).await,
                Purpose::ProbeJob => remote::serve_job(stream, &local).await,
                Purpose::Partner => match partner.zip(invitation) {
                    Some((prober, invitation)) => {
                        team::serve(stream, &prober, &local, invitation).await
                    }
                    None => Ok(()),
                },
            }
        }));
    }
}

async fn serve_downloads(to: &mut impl Transport) -> io::Result<()> {
    static ZEROS: [u8; 64 << 10] = [0; _];
    loop {
        let ByteCount(size) = receive(to, size_of::<u64>()).await?;
        for sent in (0..size).step_by(ZEROS.len()) {
            to.write_all(&ZEROS[..(size - sent).min(ZEROS.len() as u64) as usize]).await?;
        }
        to.flush().await?;
    }
}
