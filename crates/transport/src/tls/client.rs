//! The client's side of the handshake.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use tokio::io::AsyncWriteExt;
use tokio_rustls::client::TlsStream;
use tokio_rustls::{Connect, TlsConnector};
use tollgate_protocol::codec;
use tollgate_session::wire::Binding;

use super::flight::FlightKey;
use super::hello::{ClientHello, HANDSHAKE, SERVER_HELLO, ServerHello};
use super::identity::ServerInfo;
use super::records::{Records, read_hello};
use super::{binding, browser, inner};
use crate::error::TunnelError;
use crate::io::Transport;
use crate::padding::Padded;

/// The client's end of a connection.
pub type ClientStream<T> = Padded<TlsStream<Records<T>>>;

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
    transport: T,
    server: ServerInfo,
) -> io::Result<(ClientStream<T>, Binding)> {
    let (mut connecting, hello) = begin(transport, server)?;
    let Records { set_aside, transport, expects_hello, .. } =
        connecting.get_mut().ok_or_else(unexpected)?;
    let sent = hello.encode();
    transport.write_all(&sent).await?;
    transport.flush().await?;

    let received = read_hello(transport, HANDSHAKE, SERVER_HELLO).await?;
    let answer = ServerHello::decode(&received).ok_or_else(unexpected)?;
    let flight = FlightKey::new(server.bridge_secret, &sent, &received).open(transport).await?;
    *set_aside =
        [inner::server_hello(answer, hello.random).encode(), flight.records].concat().into();
    *expects_hello = true;

    let stream = connecting.await?;
    // Whoever has the contact can rewrite the flight, but not the chain inside it.
    let signed = stream.get_ref().1.peer_certificates().and_then(|chain| chain.get(1));
    if signed.is_none_or(|scheme| **scheme != codec::encode(&flight.padding)) {
        return Err(unexpected());
    }
    let binding = binding::export(stream.get_ref().1)?;
    Ok((Padded::client(stream, flight.padding), binding))
}

/// Has rustls write its hello, keeps that off the wire, and returns the one to send in its place.
fn begin<T: Transport>(
    transport: T,
    server: ServerInfo,
) -> io::Result<(Connect<Records<T>>, ClientHello)> {
    let provider = inner::client_provider(browser::reuses_x25519_key(server.disguise.browser));
    let mut config = tollgate_tls::client_config(provider, server);
    config.cert_decompressors.clear();
    let transport = Records::new(transport);
    let mut written = Vec::new();
    let connecting = inner::with_fresh_random(|| {
        let connector = TlsConnector::from(Arc::new(config));
        connector.connect_with(Ipv4Addr::UNSPECIFIED.into(), transport, |tls| {
            tls.write_tls(&mut written).expect("a vector takes any bytes");
        })
    });
    let shares = ClientHello::decode(&written).and_then(|hello| hello.shares());
    let shares = shares.ok_or_else(|| io::Error::other("rustls wrote no hello"))?;
    let mut hello = browser::hello(server.disguise, &shares);
    hello.session_id = server.proof(&hello);
    Ok((connecting, hello))
}

fn unexpected() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the answer is not a relay's")
}
