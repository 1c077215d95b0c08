//! A tunnel to a relay that sends every byte of a download as a frame of its own.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

use std::time::Duration;

use bytes::Bytes;
use h2::SendStream;
use tokio::io::{AsyncReadExt, DuplexStream};
use tokio::sync::mpsc;
use tollgate_protocol::{Contact, SecretKey};
use tollgate_transport::padding::Padding;
use tollgate_transport::resume::Resumable;
use tollgate_transport::tls::{Recognition, Shape, TlsIdentity};
use tollgate_transport::{Stream, Target, Tunnel, TunnelOptions};

/// Grants every request, and hands its sending half over.
async fn serve(
    identity: TlsIdentity,
    mut wire: DuplexStream,
    streams: mpsc::UnboundedSender<SendStream<Bytes>>,
) {
    let mut received = Vec::new();
    let hello = loop {
        wire.read_buf(&mut received).await.unwrap();
        if let Recognition::Proved(hello) = identity.recognize(&received) {
            break hello;
        }
    };
    let shape = Shape {
        suite: 0x1301,
        group: 0x001d,
        has_version_first: true,
        flight: vec![32, 500, 96, 53],
        afterwards: Vec::new(),
        delay: Duration::ZERO,
    };
    let (mut leg, _) = identity.accept(wire, hello, &shape, Padding::default()).await.unwrap();
    Resumable::read_preamble(&mut leg).await.unwrap();
    let mut relay = h2::server::handshake(Resumable::relay(leg).0).await.unwrap();
    while let Some(Ok((_, mut respond))) = relay.accept().await {
        streams.send(respond.send_response(http::Response::new(()), false).unwrap()).ok();
    }
}

/// The clock moves only once every frame has been handled.
#[tokio::test(start_paused = true)]
async fn an_unread_download_in_single_bytes_leaves_its_connection_open() {
    let key = SecretKey::generate();
    let identity = TlsIdentity::of(&key);
    let contact = Contact {
        relay: key.id(),
        address: ([192, 0, 2, 1], 443).into(),
        pin: identity.info.pin,
        bridge_secret: identity.info.bridge_secret,
        disguise: identity.info.disguise,
        via: None,
    };
    let (near, far) = tokio::io::duplex(64 << 10);
    let (granted, mut streams) = mpsc::unbounded_channel();
    tokio::spawn(serve(identity, far, granted));
    let tunnel = Tunnel::over(near, &contact, &TunnelOptions::default()).await.unwrap();
    let _control = streams.recv().await.unwrap();
    let mut open = async || {
        let target = Target::Host { host: "site.example".into(), port: 443 };
        (tunnel.open_early(&target).await.unwrap(), streams.recv().await.unwrap())
    };
    let read = async |mut stream: Stream| {
        let mut bytes = Vec::new();
        let is_whole = stream.read_to_end(&mut bytes).await.is_ok();
        (bytes, is_whole)
    };
    let (waiting, mut late) = open().await;
    let waiting = tokio::spawn(read(waiting));
    let (cut, mut cut_far) = open().await;
    let (unread, mut download) = open().await;
    cut_far.send_data(Bytes::from_static(b"cut"), false).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cut_far.send_reset(h2::Reason::CONNECT_ERROR);

    let content: Bytes = (0..300_000).map(|place| (place % 251) as u8).collect();
    for place in 0..content.len() {
        download.send_data(content.slice(place..=place), place + 1 == content.len()).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(tunnel.status().ended, None);

    late.send_data(Bytes::from_static(b"late"), true).unwrap();
    let woken = tokio::time::timeout(Duration::from_secs(1), waiting).await;
    assert_eq!(woken.unwrap().unwrap(), (b"late".to_vec(), true));
    assert_eq!(read(cut).await, (b"cut".to_vec(), false));
    assert!(read(unread).await == (content.to_vec(), true));
}
