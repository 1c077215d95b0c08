//! Our first datagrams against those recorded in `tests/hellos`, and our handshake against quinn's server.

use std::collections::{BTreeMap, BTreeSet};

use quinn::{Endpoint, EndpointConfig, TokioRuntime};
use tokio::net::UdpSocket;
use tollgate_protocol::BrowserId;

use super::framing::{SOURCE_ID, VERSIONS};
use super::packet::{take_counted, take_varint};
use super::space::{Arrival, Space};
use super::*;
use crate::tls::quic::initial_keys;

const BROWSERS: [BrowserId; 2] = [BrowserId::CHROMIUM, BrowserId::FIREFOX];

fn disguise(browser: BrowserId) -> Disguise {
    Disguise { site: "localhost".parse().ok(), browser }
}

/// What an observer reads in a client's first datagrams, less what a browser draws at random.
#[derive(Debug, Default, PartialEq)]
struct Observed {
    /// Each one's size, first byte once opened, length of source id, and whether its packet fills it.
    datagrams: Vec<(usize, u8, usize, bool)>,
    suites: Vec<u8>,
    extensions: BTreeMap<u16, Vec<u8>>,
    parameters: BTreeMap<u64, Vec<u8>>,
}

/// Also returns the order of the extensions.
fn observe(datagrams: Vec<Vec<u8>>) -> (Observed, Vec<u16>) {
    let [client, server] = initial_keys(&LongHeader::read(&datagrams[0]).unwrap().destination);
    let mut space = Space::new([server, client]);
    let mut seen = Observed::default();
    for mut datagram in datagrams {
        let LongHeader { source, number_at, end, .. } = LongHeader::read(&datagram).unwrap();
        assert_eq!(space.handle_packet(&mut datagram[..end], number_at), Arrival::Taken);
        seen.datagrams.push((datagram.len(), datagram[0], source.len(), end == datagram.len()));
    }
    let (suites, mut rest) = space.unread[38..].split_at(13);
    seen.suites = suites[..11].to_vec();
    let mut order = Vec::new();
    while let Some(&[a, b, c, d]) = rest.split_off(..4) {
        let kind = u16::from_be_bytes([a, b]);
        let mut body = rest.split_off(..usize::from(u16::from_be_bytes([c, d]))).unwrap();
        while kind == 0x39 && !body.is_empty() {
            let (id, value) = (take_varint(&mut body).unwrap(), take_counted(&mut body).unwrap());
            match id {
                SOURCE_ID | VERSIONS => seen.parameters.insert(id, vec![value.len() as u8]),
                _ if id % 31 == 27 => seen.parameters.insert(27, Vec::new()),
                _ => seen.parameters.insert(id, value.to_vec()),
            };
        }
        let body = match kind {
            0x33 => body.len().to_be_bytes().to_vec(),
            0xfe0d => body[..4].to_vec(),
            _ => body.to_vec(),
        };
        seen.extensions.insert(kind, body);
        order.push(kind);
    }
    (seen, order)
}

#[test]
fn our_first_datagrams_differ_from_the_recorded_only_where_a_browsers_differ_from_each_other() {
    let recordings: [&[u8]; 2] = [
        include_bytes!("../../tests/hellos/chromium-156-quic.bin"),
        include_bytes!("../../tests/hellos/firefox-153-quic.bin"),
    ];
    for (browser, recording) in BROWSERS.into_iter().zip(recordings) {
        let (theirs, _) = observe(recording.chunks(recording.len() / 2).map(Vec::from).collect());
        let mut orders = BTreeSet::new();
        for _ in 0..100 {
            let mut visit = Visit::new(disguise(browser), [7; 8], Vec::new(), false).unwrap();
            let (ours, order) = observe(visit.take_datagrams());
            assert_eq!(ours, theirs);
            orders.insert(order);
        }
        assert!(orders.len() > 90, "both shuffle their extensions");
    }
}

#[test]
fn no_damage_to_a_datagram_makes_a_visit_panic_or_succeed() {
    let mut visit = Visit::new(Disguise::default(), [7; 8], Vec::new(), false).unwrap();
    let [_, mut keys] = initial_keys(&[7; 8]);
    for seed in 0..3000_u32 {
        let mut frames = *blake3::hash(&seed.to_le_bytes()).as_bytes();
        frames[..4].iter_mut().for_each(|byte| *byte %= 8);
        let mut packet = LongHeader::begin(Kind::Initial, 1, [&[], &[9; 8]], &[]);
        packet.extend([1 + 32 + 16, 0]);
        let number_at = packet.len() - 1;
        packet.extend(frames);
        keys.seal(&mut packet, 0, number_at, u64::from(seed % 100));
        if seed % 4 == 0 {
            packet[usize::from(frames[9] % 18)] = frames[10];
            packet.truncate(frames[11].into());
        }
        visit.handle_datagram(&mut packet);
        visit.take_datagrams();
        if let Some(has_succeeded) = visit.outcome() {
            assert!(!has_succeeded);
            visit = Visit::new(Disguise::default(), [7; 8], Vec::new(), false).unwrap();
        }
    }
}

/// Whether the client, and then the site, took the handshake for good. No timer of the client's runs.
async fn shake_hands(
    browser: BrowserId,
    has_retry: bool,
    is_impostor: bool,
    lost: u32,
) -> [bool; 2] {
    let (config, key) = StandInSite::config().unwrap();
    let key = if is_impostor { StandInSite::config().unwrap().1 } else { key };
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let site =
        Endpoint::new(EndpointConfig::default(), Some(config), socket, Arc::new(TokioRuntime))
            .unwrap();
    let serve = async {
        let mut caller = site.accept().await.unwrap();
        while has_retry && !caller.remote_address_validated() {
            caller.retry().unwrap();
            caller = site.accept().await.unwrap();
        }
        caller.await.is_ok()
    };
    let visit = async {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut visit = Visit::new(disguise(browser), [7; 8], vec![key], false).unwrap();
        let mut space = [0; 2000];
        for arrival in 1.. {
            for datagram in visit.take_datagrams() {
                socket.send_to(&datagram, site.local_addr().unwrap()).await.unwrap();
            }
            if visit.outcome().is_some() {
                break;
            }
            let size = socket.recv(&mut space).await.unwrap();
            if arrival != lost {
                visit.handle_datagram(&mut space[..size]);
            }
        }
        visit.outcome().unwrap()
    };
    tokio::join!(visit, serve).into()
}

#[tokio::test]
async fn a_real_server_completes_the_handshake_after_a_retry_or_a_loss() {
    for browser in BROWSERS {
        for (has_retry, lost) in [(false, 0), (true, 0), (false, 1), (false, 2)] {
            assert_eq!(shake_hands(browser, has_retry, false, lost).await, [true, true]);
        }
    }
}

#[tokio::test]
async fn a_server_with_another_key_is_refused_as_a_browser_would_refuse_it() {
    assert_eq!(shake_hands(BrowserId::CHROMIUM, false, true, 0).await, [false, false]);
}
