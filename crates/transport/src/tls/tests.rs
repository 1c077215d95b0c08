use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tollgate_protocol::{BrowserId, Digest, Disguise, SecretKey};
use tollgate_session::wire::Binding;

use super::hello::{ClientHello, ServerHello, X25519, X25519_MLKEM768, read_record};
use super::*;
use crate::padding::Padding;

fn identity(browser: BrowserId) -> TlsIdentity {
    let disguise = Disguise { site: "example.org".parse().ok(), browser };
    TlsIdentity::derive(&SecretKey::generate(), &(), disguise)
}

fn shape(suite: u16, group: u16, flight: &[u16]) -> Shape {
    Shape {
        suite,
        group,
        has_version_first: true,
        flight: flight.to_vec(),
        afterwards: vec![282, 266],
        delay: Duration::ZERO,
    }
}

async fn serve(identity: &TlsIdentity, shape: &Shape, mut wire: DuplexStream) -> Option<Binding> {
    let hello = read_record(&mut wire).await.ok()?;
    let Recognition::Proved(hello) = identity.recognize(&hello) else { return None };
    let (mut stream, binding) =
        identity.accept(wire, hello, shape, Padding::default()).await.ok()?;
    stream.write_u8(7).await.ok()?;
    stream.flush().await.ok().map(|()| binding)
}

/// Shakes hands and takes one byte. It returns the binding if that worked, and the server's records.
/// A bit is flipped in the server's byte number `flipped`.
async fn meet(
    identity: &TlsIdentity,
    expected: ServerInfo,
    shape: &Shape,
    flipped: usize,
) -> (Option<Binding>, Vec<Vec<u8>>) {
    let (client_wire, near) = duplex(1 << 17);
    let (server_wire, far) = duplex(1 << 17);
    let (mut from_client, mut to_client) = tokio::io::split(near);
    let (mut from_server, mut to_server) = tokio::io::split(far);
    let client = async {
        let (mut stream, binding) = connect(client_wire, expected).await.ok()?;
        assert_eq!(stream.read_u8().await.ok()?, 7);
        Some(binding)
    };
    let client = tokio::time::timeout(Duration::from_secs(60), client).map(|done| done.ok()?);
    let upstream = async {
        tokio::io::copy(&mut from_client, &mut to_server).await.ok();
        to_server.shutdown().await.ok();
    };
    let downstream = async {
        let mut records = Vec::new();
        let mut offset = 0;
        while let Ok(mut record) = read_record(&mut from_server).await {
            if let Some(byte) = flipped.checked_sub(offset).and_then(|at| record.get_mut(at)) {
                *byte ^= 1;
            }
            offset += record.len();
            to_client.write_all(&record).await.ok();
            records.push(record);
        }
        records
    };
    let (ours, theirs, (), records) =
        tokio::join!(client, serve(identity, shape, server_wire), upstream, downstream);
    assert!(ours.is_none() || ours == theirs);
    (ours, records)
}

#[tokio::test(start_paused = true)]
async fn the_handshake_has_the_sites_choices_and_sizes_with_either_browser() {
    let shapes = [
        shape(0x1301, X25519, &[32, 2900, 281, 53]),
        shape(0x1302, X25519_MLKEM768, &[16_401, 700]),
        shape(0x1303, X25519, &[23, 380, 96, 53]),
    ];
    let mut bindings = Vec::new();
    for browser in [BrowserId::CHROMIUM, BrowserId::FIREFOX, BrowserId(200)] {
        for shape in &shapes {
            let identity = identity(browser);
            let (binding, records) = meet(&identity, identity.info, shape, usize::MAX).await;
            assert!(!bindings.contains(&binding.unwrap()));
            bindings.extend(binding);
            let hello = ServerHello::decode(&records[0]).unwrap();
            assert_eq!((hello.suite, hello.share.0), (shape.suite, shape.group));
            assert!(hello.has_version_first);
            let encrypted = &records[2..records.len() - 1];
            let sizes: Vec<_> = encrypted.iter().map(|record| record.len() as u16 - 5).collect();
            assert_eq!(sizes, [&shape.flight[..], &shape.afterwards].concat());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_flight_too_short_for_the_certificate_grows() {
    let identity = identity(BrowserId::CHROMIUM);
    let shape = shape(0x1301, X25519, &[23, 53]);
    assert!(meet(&identity, identity.info, &shape, usize::MAX).await.0.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_server_with_the_secret_but_another_key_is_refused() {
    let impostor = identity(BrowserId::CHROMIUM);
    let expected = ServerInfo { pin: Digest::ZERO, ..impostor.info };
    let shape = Shape::made_up(expected.bridge_secret);
    assert_eq!(meet(&impostor, expected, &shape, usize::MAX).await.0, None);
}

#[tokio::test(start_paused = true)]
async fn no_connection_survives_a_flipped_bit_anywhere_in_the_servers_flight() {
    let identity = identity(BrowserId::CHROMIUM);
    let shape = shape(0x1301, X25519, &[32, 500, 96, 53]);
    let (_, records) = meet(&identity, identity.info, &shape, usize::MAX).await;
    for flipped in 0..records[..6].concat().len() {
        assert_eq!(meet(&identity, identity.info, &shape, flipped).await.0, None, "{flipped}");
    }
}

async fn hello_to(server: ServerInfo) -> Vec<u8> {
    let (near, mut far) = duplex(1 << 16);
    assert!(connect(near, server).now_or_never().is_none());
    read_record(&mut far).await.unwrap()
}

#[tokio::test]
async fn only_the_whole_unchanged_hello_proves_the_secret() {
    let identity = identity(BrowserId::CHROMIUM);
    let hello = hello_to(identity.info).await;
    assert!(matches!(identity.recognize(&hello), Recognition::Proved(_)));
    for at in 0..hello.len() {
        assert!(matches!(identity.recognize(&hello[..at]), Recognition::Incomplete));
        let mut changed = hello.clone();
        changed[at] ^= 1;
        assert!(!matches!(identity.recognize(&changed), Recognition::Proved(_)), "{at}");
    }
    assert!(matches!(identity.recognize(&[&hello[..], &[0]].concat()), Recognition::Foreign));
    assert!(matches!(identity.recognize(b"G"), Recognition::Foreign));
}

#[tokio::test]
async fn the_two_x25519_keys_are_one_for_firefox_and_differ_for_chromium() {
    for (browser, is_reused) in [(BrowserId::CHROMIUM, false), (BrowserId::FIREFOX, true)] {
        let hello = hello_to(identity(browser).info).await;
        let shares = ClientHello::decode(&hello).unwrap().shares().unwrap();
        assert_eq!(shares.hybrid.ends_with(&shares.x25519), is_reused);
    }
}

#[test]
fn an_identity_follows_from_its_key_and_version() {
    let key = SecretKey::generate();
    let [first, again, second] =
        [1, 1, 2].map(|version: u8| TlsIdentity::derive(&key, &version, Disguise::default()).info);
    assert_eq!(first, again);
    assert!(first.pin != second.pin && first.bridge_secret != second.bridge_secret);
}
