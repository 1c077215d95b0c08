//! The server's side of the handshake.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tollgate_session::wire::Binding;

use super::flight::{Contents, FlightKey, SHORTEST_RECORD};
use super::hello::{CLIENT_HELLO, ClientHello, FIRST_RECORD, ServerHello};
use super::identity::TlsIdentity;
use super::records::{
    CHANGE_CIPHER_SPEC, Joined, Records, join, read_encrypted, read_hello, record_length,
};
use super::shape::Shape;
use super::{binding, inner};
use crate::io::Transport;
use crate::mask::is_equal;
use crate::padding::{Padded, Padding};

/// The server's end of a connection.
pub type ServerStream<T> = Padded<TlsStream<Records<T>>>;

/// Whose a connection is, by its first bytes.
#[derive(Debug)]
pub enum Recognition {
    /// They may yet become a client's hello.
    Incomplete,
    /// They are anything else.
    Foreign,
    /// They are a hello that was made with the bridge secret, though perhaps not by this peer.
    Proved(ProvedHello),
}

/// A hello whose proof has been checked.
#[derive(Debug)]
pub struct ProvedHello {
    hello: ClientHello,
    /// Bytes that came with it, such as a `ChangeCipherSpec` that was added on the way.
    following: Vec<u8>,
}

impl ProvedHello {
    /// Equal only for a replay.
    pub fn id(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|at| self.hello.session_id[at]))
    }
}

impl TlsIdentity {
    /// Judges all that a peer has sent so far.
    pub fn recognize(&self, bytes: &[u8]) -> Recognition {
        let (hello, following) = match join(bytes, FIRST_RECORD, CLIENT_HELLO) {
            Joined::Incomplete => return Recognition::Incomplete,
            Joined::Malformed => return Recognition::Foreign,
            Joined::Hello(hello, following) => (hello, following),
        };
        match ClientHello::decode(&hello) {
            Some(hello) if is_equal(&self.info.proof(&hello), &hello.session_id) => {
                Recognition::Proved(ProvedHello { hello, following: following.to_vec() })
            }
            _ => Recognition::Foreign,
        }
    }

    /// Completes a handshake in this shape, and tells the client how to pad.
    pub async fn accept<T: Transport>(
        &self,
        transport: T,
        ProvedHello { hello, following }: ProvedHello,
        shape: &Shape,
        padding: Padding,
    ) -> io::Result<(ServerStream<T>, Binding)> {
        let unfit = || io::Error::other("the hello's key shares are no good");
        let rebuilt = inner::client_hello(&hello.shares().ok_or_else(unfit)?).encode();
        let provider = inner::server_provider(shape.suite, shape.group).ok_or_else(unfit)?;
        let mut written = Ok(Vec::new());
        let mut accepting = TlsAcceptor::from(Arc::new(self.config(provider, Some(padding))))
            .accept_with(Records::new(transport), |tls| written = first_flight(tls, &rebuilt));
        let mut written = written?;
        let records = written.split_off(record_length(&written).ok_or_else(unfit)?);
        let answer = ServerHello {
            session_id: hello.session_id,
            has_version_first: shape.has_version_first,
            ..ServerHello::decode(&written).ok_or_else(unfit)?
        };

        let mut flight = answer.encode();
        let key = FlightKey::new(self.info.bridge_secret, &hello.encode(), &flight);
        flight.extend(CHANGE_CIPHER_SPEC);
        flight.extend(key.seal(&Contents { padding, records }, &shape.flight));
        let Records { set_aside, transport, .. } = accepting.get_mut().ok_or_else(unfit)?;
        transport.write_all(&flight).await?;
        transport.flush().await?;
        let mut unread = following.as_slice();
        let first = read_encrypted(&mut (&mut unread).chain(transport)).await?;
        *set_aside = [&first, unread].concat().into();

        let stream = accepting.await?;
        let binding = binding::export(stream.get_ref().1)?;
        let mut stream = Padded::server(stream, padding);
        for size in &shape.afterwards {
            stream.send_filler(usize::from(*size).saturating_sub(SHORTEST_RECORD)).await?;
        }
        Ok((stream, binding))
    }

    /// The whole handshake of a server that has no cover site, and hangs up on anyone else.
    pub async fn accept_uncovered<T: Transport>(
        &self,
        mut transport: T,
    ) -> io::Result<ServerStream<T>> {
        let hello = read_hello(&mut transport, FIRST_RECORD, CLIENT_HELLO).await?;
        let Recognition::Proved(hello) = self.recognize(&hello) else {
            return Err(io::ErrorKind::PermissionDenied.into());
        };
        let shape = Shape::made_up(self.info.bridge_secret);
        Ok(self.accept(transport, hello, &shape, Padding::default()).await?.0)
    }
}

fn first_flight(tls: &mut rustls::ServerConnection, mut hello: &[u8]) -> io::Result<Vec<u8>> {
    tls.read_tls(&mut hello)?;
    tls.process_new_packets().map_err(io::Error::other)?;
    let mut flight = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut flight)?;
    }
    Ok(flight)
}
