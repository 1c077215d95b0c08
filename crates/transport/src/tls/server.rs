//! The server's side of the handshake.

use std::io;
use std::sync::Arc;

use tokio::io::AsyncWriteExt;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tollgate_session::wire::Binding;

use super::flight::{Contents, FlightKey, SHORTEST_RECORD};
use super::hello::{
    CHANGE_CIPHER_SPEC, ClientHello, FIRST_RECORD, ServerHello, read_record, record_length,
};
use super::identity::TlsIdentity;
use super::shape::Shape;
use super::{binding, inner};
use crate::io::Transport;
use crate::mask::is_equal;
use crate::padding::{Padded, Padding};

/// The server's end of a connection.
pub type ServerStream<T> = Padded<TlsStream<T>>;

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
pub struct ProvedHello(ClientHello);

impl ProvedHello {
    /// Equal only for a replay.
    pub fn id(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|at| self.0.session_id[at]))
    }
}

impl TlsIdentity {
    /// Twice the longest hello of any browser that clients imitate.
    pub const LONGEST_HELLO: usize = 4096;

    /// Judges all that a peer has sent so far.
    pub fn recognize(&self, bytes: &[u8]) -> Recognition {
        let length = record_length(bytes).unwrap_or(Self::LONGEST_HELLO);
        let begins_well = bytes.iter().zip(FIRST_RECORD).all(|(byte, wanted)| *byte == wanted);
        if begins_well && bytes.len() < length && length <= Self::LONGEST_HELLO {
            return Recognition::Incomplete;
        }
        match ClientHello::decode(bytes) {
            Some(hello) if is_equal(&self.info.proof(&hello), &hello.session_id) => {
                Recognition::Proved(ProvedHello(hello))
            }
            _ => Recognition::Foreign,
        }
    }

    /// Completes a handshake in this shape, and tells the client how to pad.
    pub async fn accept<T: Transport>(
        &self,
        transport: T,
        ProvedHello(hello): ProvedHello,
        shape: &Shape,
        padding: Padding,
    ) -> io::Result<(ServerStream<T>, Binding)> {
        let unfit = || io::Error::other("the hello's key shares are no good");
        let rebuilt = inner::client_hello(&hello.shares().ok_or_else(unfit)?).encode();
        let provider = inner::server_provider(shape.suite, shape.group).ok_or_else(unfit)?;
        let mut written = Ok(Vec::new());
        let mut accepting = TlsAcceptor::from(Arc::new(self.config(provider)))
            .accept_with(transport, |tls| written = first_flight(tls, &rebuilt));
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
        let transport = accepting.get_mut().ok_or_else(unfit)?;
        transport.write_all(&flight).await?;
        transport.flush().await?;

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
        let Recognition::Proved(hello) = self.recognize(&read_record(&mut transport).await?) else {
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
