//! What a censor who connects can see.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tollgate_protocol::{BridgeSecret, Contact};
use tollgate_relay::{Config, Relay, check_cover};
use tollgate_testkit::loopback::{connect, listen};
use tollgate_testkit::simulated;
use tollgate_transport::tls::UnfitSite;
use tollgate_transport::{Tunnel, TunnelError, TunnelOptions};

use crate::world::*;

async fn relay_before(world: &World, site: SocketAddr) -> Relay {
    world.relay_with(0, |config| cover_with(config, site)).await
}

fn cover_with(config: &mut Config, site: SocketAddr) {
    config.cover = "site.example".parse().ok();
    config.cover_address = Some(site.to_string());
}

/// A TLS server with a long certificate, whose signatures all have one length.
async fn tls_site(protocol: &[u8]) -> SocketAddr {
    let names: Vec<_> = (0..100).map(|number| format!("www{number}.site.example")).collect();
    let key = rcgen::KeyPair::generate_rsa_for(&rcgen::PKCS_RSA_SHA256, rcgen::RsaKeySize::_2048)
        .unwrap();
    let certificate = rcgen::CertificateParams::new(names).unwrap().self_signed(&key).unwrap();
    let mut config = rustls::ServerConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_no_client_auth()
    .with_single_cert(vec![certificate.der().clone()], key.into())
    .unwrap();
    config.alpn_protocols = vec![protocol.to_vec()];
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    let listener = listen();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let handshake = acceptor.accept(stream);
            tokio::spawn(async {
                // It acknowledges whatever follows HTTP/2's preface.
                let mut stream = handshake.await?;
                stream.read_exact(&mut [0; 24 + 1]).await?;
                stream.write_all(&[0, 0, 0, 4, 1, 0, 0, 0, 0]).await?;
                stream.read_to_end(&mut Vec::new()).await
            });
        }
    });
    address
}

/// Pays for a small download, and returns what the user sent and what the relay did.
async fn recorded_session(world: &World, relay: &Relay) -> [Vec<u8>; 2] {
    recorded(relay, async |tunnel| {
        tunnel.attach(world.network(), world.channel(relay.id(), 3 * MB)).await.unwrap();
        world.download(tunnel, 10_000).await;
    })
    .await
}

async fn recorded(relay: &Relay, work: impl AsyncFnOnce(&Tunnel)) -> [Vec<u8>; 2] {
    let tap = listen();
    let tapped = Contact { address: tap.local_addr().unwrap(), ..relay.contact() };
    let record = async {
        let mut sent = Vec::new();
        let mut received = Vec::new();
        let user = tap.accept().await.unwrap().0;
        let far = connect(relay.contact().address).await.unwrap();
        let mut user = tokio_util::io::InspectReader::new(user, |bytes: &[u8]| sent.extend(bytes));
        let mut far =
            tokio_util::io::InspectReader::new(far, |bytes: &[u8]| received.extend(bytes));
        tokio::io::copy_bidirectional(&mut user, &mut far).await.ok();
        [sent, received]
    };
    let session = async {
        let tunnel = Tunnel::connect(&tapped, &TunnelOptions::default()).await.unwrap();
        work(&tunnel).await;
        tunnel.close().await;
    };
    tokio::join!(record, session).0
}

fn record_sizes(mut stream: &[u8]) -> Vec<usize> {
    let mut sizes = Vec::new();
    while let [_, _, _, high, low, rest @ ..] = stream {
        let size = usize::from(u16::from_be_bytes([*high, *low]));
        sizes.push(size);
        stream = rest.get(size..).unwrap_or_default();
    }
    sizes
}

fn first_record(stream: &[u8]) -> &[u8] {
    &stream[..5 + record_sizes(stream)[0]]
}

/// Sends these bytes, and returns all that comes back.
async fn answer(server: SocketAddr, sent: &[u8]) -> Vec<u8> {
    let mut stream = connect(server).await.unwrap();
    stream.write_all(sent).await.unwrap();
    stream.shutdown().await.unwrap();
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer).await.ok();
    answer
}

#[simulated]
async fn all_but_a_fresh_proof_crosses_to_the_site_unchanged() {
    let echo = listen();
    let site = echo.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = echo.accept().await {
            tokio::spawn(async move {
                // It speaks only when a hello's worth of time has passed, or its peer has finished.
                let mut heard = Vec::new();
                timeout(Duration::from_secs(2), stream.read_to_end(&mut heard)).await.ok();
                stream.write_all(&heard).await
            });
        }
    });
    let world = World::new().await;
    let relay = relay_before(&world, site).await;
    let address = relay.contact().address;
    let [session, _] = recorded_session(&world, &relay).await;
    let hello = first_record(&session);
    let mut changed = hello.to_vec();
    changed[20] ^= 1;
    let junk: Vec<u8> = (0..100_000u32).map(|at| (at % 251) as u8).collect();
    for sent in [hello, &session, &changed, &hello[..900], b"GET / HTTP/1.1\r\n\r\n", &junk, b""] {
        assert_eq!(answer(address, sent).await, sent);
    }

    let mut stalled = connect(address).await.unwrap();
    stalled.write_all(&hello[..6]).await.unwrap();
    let mut told = Vec::new();
    stalled.read_to_end(&mut told).await.unwrap();
    assert_eq!(told, hello[..6], "the site decides how long half a hello may take");
}

#[tokio::test]
async fn once_the_site_has_closed_a_single_byte_is_answered_with_a_reset() {
    let site = listen();
    let world = World::new().await;
    let relay = relay_before(&world, site.local_addr().unwrap()).await;
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = site.accept().await {
            stream.read_u8().await.ok();
        }
    });
    let mut probe = connect(relay.contact().address).await.unwrap();
    probe.write_u8(0).await.unwrap();
    assert_eq!(probe.read(&mut [0]).await.unwrap(), 0);
    probe.write_u8(0).await.unwrap();
    timeout(Duration::from_secs(20), probe.wait_for_reset()).await.unwrap();
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "only its descriptor leads to the relay's end of a connection")]
#[tokio::test]
async fn a_connection_to_the_site_keeps_the_systems_tcp_timers() {
    let world = World::new().await;
    let site = listen();
    let relay = relay_before(&world, site.local_addr().unwrap()).await;
    let mut probe = connect(relay.contact().address).await.unwrap();
    probe.write_u8(0).await.unwrap();
    let _forwarded = loop {
        let (mut stream, _) = site.accept().await.unwrap();
        if stream.read_u8().await.unwrap() == 0 {
            break stream;
        }
    };
    let user_timeout = std::fs::read_dir("/proc/self/fd").unwrap().find_map(|entry| {
        let number = entry.ok()?.file_name().to_str()?.parse().ok()?;
        // SAFETY: it is only asked questions, which fail harmlessly if another test has closed it.
        let descriptor = unsafe { std::os::fd::BorrowedFd::borrow_raw(number) };
        let socket = socket2::SockRef::from(&descriptor);
        let ends = (socket.peer_addr().ok()?.as_socket()?, socket.local_addr().ok()?.as_socket()?);
        let is_relays_end = ends == (probe.local_addr().unwrap(), relay.contact().address);
        is_relays_end.then(|| socket.tcp_user_timeout().unwrap())
    });
    assert_eq!(user_timeout, Some(None));
}

#[simulated]
async fn ledger_requests_and_their_answers_have_no_fixed_size() {
    let world = World::new().await;
    let relay = world.relay().await;
    let [sent, received] = recorded(&relay, async |tunnel| {
        for _ in 0..120 {
            tunnel.rpc(vec![0; 2048].into()).await.unwrap();
        }
    })
    .await;
    // Only the hello is longer than a padded short write.
    let requests: BTreeSet<_> = record_sizes(&sent).into_iter().skip(1).collect();
    assert!(requests.len() > 60 && requests.last() < Some(&900), "{requests:?}");
    // Without the padding that follows an opening, no short record grows by more than 256 bytes.
    let answers = record_sizes(&received);
    assert!(answers[answers.len() - 120..].iter().any(|size| *size > 450), "{answers:?}");
}

#[simulated]
async fn a_users_handshake_names_the_site_and_has_its_sizes() {
    let site = tls_site(b"h2").await;
    let world = World::new().await;
    let relay = relay_before(&world, site).await;
    let mut config = world.config(0);
    cover_with(&mut config, site);
    // Two measurements in a row end after the relay's first.
    check_cover(&config).await.unwrap();
    let shape = check_cover(&config).await.unwrap();
    let [sent, received] = recorded_session(&world, &relay).await;
    let hello = first_record(&sent);
    assert!(String::from_utf8_lossy(hello).contains("site.example"));

    assert_eq!(record_sizes(&sent)[1..4], [1, 53, 87], "as Chromium's records begin");
    let flight = record_sizes(&answer(site, hello).await)[..3].to_vec();
    assert!(flight[2] > 2000 && !shape.afterwards.is_empty());
    assert!(!shape.afterwards.contains(&26), "a browser gets no acknowledgement by itself");
    let tickets = shape.afterwards.iter().map(|size| usize::from(*size));
    let expected: Vec<_> = flight.into_iter().chain(tickets).collect();
    assert_eq!(record_sizes(&received)[..expected.len()], expected);

    let guess = Contact { bridge_secret: BridgeSecret([1; 16]), ..relay.contact() };
    let refused = Tunnel::connect(&guess, &TunnelOptions::default()).await;
    assert!(matches!(refused, Err(TunnelError::Handshake(_))));
}

#[simulated]
async fn a_site_without_http_2_is_unfit() {
    let mut config = Config::default();
    config.exit.allow_private = true;
    cover_with(&mut config, tls_site(b"http/1.1").await);
    assert!(matches!(check_cover(&config).await, Err(UnfitSite::NoHttp2)));
}

#[simulated]
async fn off_a_test_network_a_site_that_signs_its_own_certificate_is_no_cover() {
    let mut config = Config::default();
    cover_with(&mut config, tls_site(b"h2").await);
    assert!(matches!(check_cover(&config).await, Err(UnfitSite::Impostor)));
}

#[simulated]
async fn users_are_served_while_the_site_is_down() {
    let world = World::new().await;
    let relay = relay_before(&world, ([127, 0, 0, 1], 1).into()).await;
    let [_, received] = recorded_session(&world, &relay).await;
    assert!(received.len() > 10_000);
}

#[simulated]
async fn with_no_site_a_replayed_session_gets_only_an_alert() {
    let world = World::new().await;
    let relay = world.relay().await;
    let [session, _] = recorded_session(&world, &relay).await;
    assert!(!String::from_utf8_lossy(&session).to_lowercase().contains("tollgate"));
    assert_eq!(record_sizes(&answer(relay.contact().address, first_record(&session)).await), [2]);
}

#[simulated]
async fn a_hello_that_is_replayed_after_a_restart_gets_a_strangers_answer() {
    let world = World::new().await;
    let relay = world.relay().await;
    let [session, _] = recorded_session(&world, &relay).await;
    relay.stop().await.unwrap();
    let relay = world.relay().await;
    let told = answer(relay.contact().address, first_record(&session)).await;
    assert!(!told.starts_with(&[22, 3, 3]), "the relay answered a replay itself");
    assert_eq!(record_sizes(&told), [2]);
}

/// Open: see `journal/bugs/bug-j82-censors-and-floods.md`.
#[simulated]
#[should_panic(expected = "one rule on sizes picks the user out")]
async fn a_user_sends_no_record_of_a_size_that_chromium_never_sent() {
    let world = World::new().await;
    let relay = world.relay().await;
    for _ in 0..40 {
        let [session, _] = recorded_session(&world, &relay).await;
        let is_marked = record_sizes(&session).iter().any(|size| (187..=447).contains(size));
        assert!(!is_marked, "one rule on sizes picks the user out");
    }
}

/// Open: see `journal/bugs/bug-j82-censors-and-floods.md`.
#[simulated]
#[should_panic(expected = "the relay throttles its site")]
async fn a_long_download_from_the_site_is_no_slower_through_the_relay() {
    let world = World::new().await;
    let mut config = Config { claim_mbps: 100.0, ..world.config(0) };
    cover_with(&mut config, world.origin);
    let relay = world.start(0, config, Default::default()).await;
    let mut times = Vec::new();
    for _ in 0..3 {
        let began = tokio::time::Instant::now();
        let page = answer(relay.contact().address, &(6 * MB).to_be_bytes()).await;
        assert_eq!(page.len() as u64, 6 * MB);
        times.push(began.elapsed());
    }
    assert!(times[2] < 2 * times[0], "the relay throttles its site: {times:?}");
}
