//! What a prober's machines say to each other.
//!
//! All of a prober's hosts share one key, from which their TLS identity and a password follow. It is
//! derived from the prober's key and cannot spend or sign for it. A connection begins with the password
//! and what it is for; without the password it gets nothing, unless it brings another prober's
//! [invitation](crate::team).

use std::io;
use std::net::{IpAddr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tollgate_protocol::{ByteCount, Digest, SecretKey, codec};
use tollgate_runtime::net::TcpStream;
use tollgate_transport::monitor::{Monitored, Pacing};
use tollgate_transport::tls::TlsIdentity;
use tollgate_transport::{Transport, tcp, tls};

use crate::timers;

const VERSION: u8 = 8;

/// What a prober's hosts know each other by.
#[derive(Clone)]
pub(crate) struct HostCredential {
    pub identity: TlsIdentity,
    /// Not the identity's bridge secret, which a relay is told when it forwards to a host.
    pub password: Password,
}

type Password = [u8; 32];

impl HostCredential {
    pub fn of(host_key: &SecretKey) -> Self {
        let password = host_key.derive("tollgate/host-password/1", &());
        Self { identity: TlsIdentity::of(host_key), password }
    }

    /// Connects directly to a host.
    pub async fn connect(
        &self,
        address: SocketAddr,
        source: Option<IpAddr>,
        purpose: Purpose,
    ) -> io::Result<impl Transport + use<>> {
        let stream = TcpStream::connect(address, source).await?;
        let (mut host, _) = tls::connect(stream, self.identity.info).await?;
        greet(&mut host, self.password, purpose).await.map(|()| host)
    }

    /// Whether a host serves a byte when it is asked directly.
    pub async fn answers(&self, address: SocketAddr, source: Option<IpAddr>) -> bool {
        let exchange = async {
            let mut host = self.connect(address, source, Purpose::Download).await?;
            send(&mut host, &ByteCount(1)).await?;
            host.read_u8().await
        };
        matches!(timeout(timers::MEASURER_ANSWER, exchange).await, Ok(Ok(_)))
    }
}

/// What a connection to a host is for.
#[derive(BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) enum Purpose {
    /// Sizes follow, each answered with so many bytes.
    Download,
    ProbeJob,
    SinkJob,
    /// The host answers whether it could make a probe now.
    Readiness,
    /// Another prober's invitation follows, which needs no password.
    Partner,
}

/// Opens a connection to a host, once TLS is up.
pub(crate) async fn greet(
    to: &mut impl Transport,
    password: Password,
    purpose: Purpose,
) -> io::Result<()> {
    send(to, &(VERSION, password, purpose)).await
}

/// Takes a connection to a host, if it shows the password.
pub(crate) async fn admit(
    stream: TcpStream,
    credential: &HostCredential,
) -> io::Result<(impl Transport + use<>, Purpose)> {
    const UNSENT_BYTES: u32 = 256 << 10;
    tcp::tune(&stream, UNSENT_BYTES);
    // Left to itself, BBR would keep overflowing the queue of a relay whose downlink is no faster than its uplink.
    let stream = Monitored::new(stream, UNSENT_BYTES, |_, braked| Pacing {
        rate_limit: braked,
        is_measured: true,
    });
    let mut stream = credential.identity.accept_uncovered(stream).await?;
    let (version, shown, purpose): (u8, Password, _) = receive(&mut stream, 64).await?;
    // Comparing digests takes no longer for a guess that is nearly right.
    let digest = |password| Digest::of("tollgate/password/1", &password);
    // A download is the same in every version. Refusing one during an upgrade would look like a relay's failure.
    let is_understood = version == VERSION || matches!(purpose, Purpose::Download);
    let is_known = is_understood && digest(shown) == digest(credential.password);
    if !is_known && !matches!(purpose, Purpose::Partner) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok((stream, purpose))
}

/// Sends one message, after its length.
pub(crate) async fn send(
    to: &mut (impl AsyncWrite + Unpin),
    message: &impl BorshSerialize,
) -> io::Result<()> {
    to.write_all(&codec::encode(&codec::encode(message))).await?;
    to.flush().await
}

/// Receives one message of at most `limit` bytes.
pub(crate) async fn receive<T: borsh::BorshDeserializeBounded>(
    from: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<T> {
    let size = read_size(from, limit).await?;
    read_rest(from, Vec::new(), size).await
}

/// Receives one message of an enum, whose variant decides its `limit`.
pub(crate) async fn receive_variant<T: borsh::BorshDeserializeBounded>(
    from: &mut (impl AsyncRead + Unpin),
    limit: impl FnOnce(u8) -> usize,
) -> io::Result<T> {
    let size = read_size(from, usize::MAX).await?;
    let variant = from.read_u8().await?;
    read_rest(from, vec![variant], within(size, limit(variant))?).await
}

async fn read_size(from: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<usize> {
    within(from.read_u32_le().await? as usize, limit)
}

fn within(size: usize, limit: usize) -> io::Result<usize> {
    if size > limit {
        return Err(io::Error::other(codec::DecodeError::Oversized { size, limit }));
    }
    Ok(size)
}

/// It holds only the bytes that have come, whatever size was announced.
async fn read_rest<T: borsh::BorshDeserializeBounded>(
    from: &mut (impl AsyncRead + Unpin),
    mut message: Vec<u8>,
    size: usize,
) -> io::Result<T> {
    from.take(size.saturating_sub(message.len()) as u64).read_to_end(&mut message).await?;
    if message.len() != size {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    codec::decode(&message, size).map_err(io::Error::other)
}
