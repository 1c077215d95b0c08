//! The client's side of the handshake.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use rustls::{ClientConnection, Connection};
use tokio::io::AsyncWriteExt;
use tollgate_protocol::codec;
use tollgate_session::wire::Binding;

use super::flight::FlightKey;
use super::hello::{ClientHello, HANDSHAKE, SERVER_HELLO, ServerHello};
use super::identity::ServerInfo;
use super::keys::TrafficSecrets;
use super::records::{feed, feed_and_answer, read_hello};
use super::traffic::Traffic;
use super::{binding, browser, inner};
use crate::error::TunnelError;
use crate::io::Transport;
use crate::padding::Padded;

/// The client's end of a connection.
pub type ClientStream<T> = Padded<Traffic<T>>;

/// Shakes hands with a server. It succeeds only with one that has both the pinned key and the bridge
/// secret, so no ordinary web site passes for a relay, whatever key is pinned.
pub async fn connect<T: Transport>(
    transport: T,
    server: ServerInfo,
) -> Result<(ClientStream<T>, Binding), TunnelError> {
    handshake(transport, server).await.map_err(|error| TunnelError::Handshake(error.to_string()))
}

/// Seeds the generator of keys, if that has not been done. It takes AWS-LC tens of milliseconds, and a
/// browser leaves no such gap between connecting and its hello.
pub(crate) fn seed_keys() {
    // A failure shows when a key is made.
    let _ = rustls::crypto::aws_lc_rs::default_provider().secure_random.fill(&mut [0]);
}

async fn handshake<T: Transport>(
    mut transport: T,
    server: ServerInfo,
) -> io::Result<(ClientStream<T>, Binding)> {
    let secrets = Arc::new(TrafficSecrets::default());
    let (mut tls, hello) = begin(server, secrets.clone())?;
    let sent = hello.encode();
    transport.write_all(&sent).await?;
    transport.flush().await?;

    let received = read_hello(&mut transport, HANDSHAKE, SERVER_HELLO).await?;
    let answer = ServerHello::decode(&received).ok_or_else(unexpected)?;
    let flight =
        FlightKey::new(server.bridge_secret, &sent, &received).open(&mut transport).await?;
    let records = [inner::server_hello(answer, hello.random).encode(), flight.records].concat();
    feed_and_answer(&mut tls, &records, &mut transport).await?;
    if tls.is_handshaking() {
        return Err(unexpected());
    }

    // Whoever has the contact can rewrite the flight, but not the chain inside it.
    let signed = tls.peer_certificates().and_then(|chain| chain.get(1));
    if signed.is_none_or(|scheme| **scheme != codec::encode(&flight.padding)) {
        return Err(unexpected());
    }
    let binding = binding::export(&tls)?;
    let keys = secrets.take_over(tls).ok_or_else(unexpected)?;
    Ok((Padded::client(Traffic::new(transport, keys, &[]), flight.padding), binding))
}

/// Has rustls write its hello, keeps that off the wire, and returns the one to send in its place.
fn begin(
    server: ServerInfo,
    secrets: Arc<TrafficSecrets>,
) -> io::Result<(Connection, ClientHello)> {
    let provider = inner::client_provider(browser::reuses_x25519_key(server.disguise.browser));
    let mut config = tollgate_tls::client_config(provider, server);
    config.cert_decompressors.clear();
    config.key_log = secrets;
    config.enable_secret_extraction = true;
    let connect = || ClientConnection::new(config.into(), Ipv4Addr::UNSPECIFIED.into());
    let mut tls = Connection::from(inner::with_fresh_random(connect).map_err(io::Error::other)?);
    let (_, written) = feed(&mut tls, &[]);
    let shares = ClientHello::decode(&written).and_then(|hello| hello.shares());
    let shares = shares.ok_or_else(|| io::Error::other("rustls wrote no hello"))?;
    let mut hello = browser::hello(server.disguise, &shares);
    hello.session_id = server.proof(&hello);
    Ok((tls, hello))
}

fn unexpected() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the answer is not a relay's")
}
