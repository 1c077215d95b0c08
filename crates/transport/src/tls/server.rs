//! The server's side of the handshake.

use std::io;
use std::sync::Arc;

use rustls::{Connection, ServerConnection};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_session::wire::Binding;

use super::flight::{Contents, FlightKey, SHORTEST_RECORD};
use super::hello::{CLIENT_HELLO, ClientHello, FIRST_RECORD, ServerHello};
use super::identity::TlsIdentity;
use super::keys::TrafficSecrets;
use super::records::{
    APPLICATION_DATA, CHANGE_CIPHER_SPEC, Joined, feed, feed_and_answer, join, read_encrypted,
    read_hello, record_length,
};
use super::shape::Shape;
use super::traffic::Traffic;
use super::{binding, inner};
use crate::io::Transport;
use crate::mask::is_equal;
use crate::padding::{Padded, Padding};

/// The server's end of a connection.
pub type ServerStream<T> = Padded<Traffic<T>>;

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
        mut transport: T,
        ProvedHello { hello, following }: ProvedHello,
        shape: &Shape,
        padding: Padding,
    ) -> io::Result<(ServerStream<T>, Binding)> {
        let unfit = || io::Error::other("the hello's key shares are no good");
        let rebuilt = inner::client_hello(&hello.shares().ok_or_else(unfit)?).encode();
        let provider = inner::server_provider(shape.suite, shape.group).ok_or_else(unfit)?;
        let secrets = Arc::new(TrafficSecrets::default());
        let mut config = self.config(provider, Some(padding));
        config.key_log = secrets.clone();
        config.enable_secret_extraction = true;
        let tls = ServerConnection::new(config.into()).map_err(io::Error::other)?;
        let mut tls = Connection::from(tls);
        let (outcome, mut written) = feed(&mut tls, &rebuilt);
        outcome?;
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
        transport.write_all(&flight).await?;
        transport.flush().await?;
        let mut unread = following.as_slice();
        while tls.is_handshaking() {
            let mut record = read_encrypted(&mut (&mut unread).chain(&mut transport)).await?;
            // Rustls ignores an encrypted record's type and minor version, and surviving a change to either would
            // give the connection away. It answers an impossible length with a fatal alert.
            if !record.starts_with(&APPLICATION_DATA) {
                record[APPLICATION_DATA.len()] = u8::MAX;
            }
            feed_and_answer(&mut tls, &record, &mut transport).await?;
        }

        let binding = binding::export(&tls)?;
        let keys = secrets.take_over(tls).ok_or_else(unfit)?;
        let mut stream = Padded::server(Traffic::new(transport, keys, unread), padding);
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
