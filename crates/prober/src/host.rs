//! The server on each of a seat's machines: an origin, and a measurer that the seat can direct.
//!
//! All of a seat's hosts share one key, from which their TLS identity and a password follow. It is
//! derived from the seat's key and cannot spend or sign for it. A connection begins with the password
//! and what it is for; without the password it gets nothing.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_node::crowd::Crowd;
use tollgate_node::web;
use tollgate_protocol::{ByteCount, Digest, Network, SecretKey, codec};
use tollgate_tunnel::tls::Identity;
use tollgate_tunnel::{Transport, tcp};

use crate::measurer::{Local, remote};
use crate::{HostConfig, MeasurerConfig, StartError};

/// The key that a seat gives to its other machines.
pub fn host_key(seat: &SecretKey) -> SecretKey {
    SecretKey::from_seed(seat.derive("tollgate/hosts/1", &()))
}

/// A running host. It stops when dropped.
#[derive(Debug)]
pub struct Host {
    address: SocketAddr,
    _running: DropGuard,
}

/// What a seat's hosts know each other by.
#[derive(Clone)]
pub(crate) struct Badge {
    pub identity: Identity,
    /// Not the identity's knock, which a relay is told when it forwards to a host.
    pub password: Password,
}

type Password = [u8; 32];

impl Badge {
    pub fn of(host_key: &SecretKey) -> Self {
        let password = host_key.derive("tollgate/host-password/1", &());
        Self { identity: Identity::of(host_key), password }
    }
}

/// What a connection to a host is for.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Purpose {
    Download(ByteCount),
    Errand,
}

impl Host {
    /// Starts one of a seat's other machines.
    pub fn start(
        config: &HostConfig,
        key: &SecretKey,
        network: Network,
    ) -> Result<Self, StartError> {
        let listener = web::listen(config.listen)?;
        let HostConfig { sources, origins, files, .. } = config.clone();
        let measurer = MeasurerConfig { sources, origins, files, ..MeasurerConfig::default() };
        let local = Local::new(network, key, &measurer, Some(address_of(&listener)?), None, None)?;
        Self::serve(listener, key, Arc::new(local))
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn serve(
        listener: TcpListener,
        key: &SecretKey,
        local: Arc<Local>,
    ) -> Result<Self, StartError> {
        let (address, stop) = (address_of(&listener)?, CancellationToken::new());
        let accepting = accept(listener, Badge::of(key), local, stop.clone());
        tokio::spawn(stop.clone().run_until_cancelled_owned(accepting));
        Ok(Self { address, _running: stop.drop_guard() })
    }
}

pub(crate) fn address_of(listener: &TcpListener) -> Result<SocketAddr, StartError> {
    listener.local_addr().map_err(StartError::Socket)
}

/// Opens a connection to a host, once TLS is up.
pub(crate) async fn greet(
    to: &mut impl Transport,
    password: Password,
    purpose: Purpose,
) -> io::Result<()> {
    send(to, &(VERSION, password, purpose)).await
}

/// Sends one message, after its length.
pub(crate) async fn send(to: &mut impl Transport, message: &impl BorshSerialize) -> io::Result<()> {
    to.write_all(&codec::encode(&codec::encode(message))).await?;
    to.flush().await
}

/// Receives one message of at most `limit` bytes.
pub(crate) async fn receive<T: BorshDeserialize>(
    from: &mut impl Transport,
    limit: usize,
) -> io::Result<T> {
    let size = from.read_u32_le().await? as usize;
    if size > limit {
        return Err(io::Error::other(codec::DecodeError::Oversized { size, limit }));
    }
    let mut message = vec![0; size];
    from.read_exact(&mut message).await?;
    codec::decode(&message, limit).map_err(io::Error::other)
}

const VERSION: u8 = 2;
/// Connections that have not shown the password yet.
const MOST_STRANGERS: usize = 1024;
const GREETING_TIME: Duration = Duration::from_secs(10);
/// Longer than any measurer waits.
const DOWNLOAD_TIME: Duration = Duration::from_secs(120);

async fn accept(listener: TcpListener, badge: Badge, local: Arc<Local>, stop: CancellationToken) {
    let strangers = Crowd::new(MOST_STRANGERS);
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            // Out of file descriptors, most likely, until some connection ends.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (badge, local, spot) = (badge.clone(), local.clone(), strangers.enter(from.ip()));
        tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
            let greeted = spot.during(timeout(GREETING_TIME, admit(stream, &badge))).await;
            let (mut stream, purpose) = greeted.ok_or(io::ErrorKind::ConnectionAborted)???;
            match purpose {
                Purpose::Download(size) => timeout(DOWNLOAD_TIME, pour(&mut stream, size)).await?,
                Purpose::Errand => remote::obey(stream, &local).await,
            }
        }));
    }
}

async fn admit(stream: TcpStream, badge: &Badge) -> io::Result<(impl Transport + use<>, Purpose)> {
    tcp::tune(&stream, 256 << 10);
    let mut stream = badge.identity.acceptor().accept(stream).await?;
    let (version, shown, purpose): (u8, Password, _) = receive(&mut stream, 64).await?;
    // Comparing digests takes no longer for a guess that is nearly right.
    let digest = |password| Digest::of("tollgate/password/1", &password);
    if version != VERSION || digest(shown) != digest(badge.password) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok((stream, purpose))
}

async fn pour(to: &mut impl Transport, size: ByteCount) -> io::Result<()> {
    static ZEROS: [u8; 64 << 10] = [0; _];
    for sent in (0..size.0).step_by(ZEROS.len()) {
        to.write_all(&ZEROS[..(size.0 - sent).min(ZEROS.len() as u64) as usize]).await?;
    }
    to.flush().await?;
    // Hanging up first would add a farewell that the relay carries and is never paid for.
    to.read_u8().await.map(drop)
}
