//! Users whose every relay is blocked.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base64::prelude::*;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::time::{Instant, sleep};
use tollgate_client::{Client, Config, Detour, Hops};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Contact, Mirror, Query, Rendezvous, SecretKey, Transaction};
use tollgate_relay::{MirrorCertificate, serve_mirror};
use tollgate_runtime::net::TcpStream;
use tollgate_testkit::loopback::listen;
use tollgate_testkit::{Fate, simulated};
use tollgate_wallet::Invitation;

use crate::exposure::command;
use crate::world::{World, signed, until, watch_for};

pub const USER: [u8; 4] = [127, 0, 0, 8];

/// A new certificate and its key, in PEM.
fn self_signed() -> (String, String) {
    let made = rcgen::generate_simple_self_signed(["mirror.example".into()]).unwrap();
    let pem = |kind, der: &[u8]| {
        format!("-----BEGIN {kind}-----\n{}\n-----END {kind}-----\n", BASE64_STANDARD.encode(der))
    };
    (pem("CERTIFICATE", made.cert.der()), pem("PRIVATE KEY", made.signing_key.serialized_der()))
}

/// A mirror, and how many requests it has been sent. One that is not honest drops the sealed ones.
pub fn start_mirror(world: &World, is_honest: bool) -> (Mirror, Arc<AtomicUsize>) {
    let (chain, key) = self_signed();
    let certificate = MirrorCertificate::from_pem(chain.as_bytes(), key.as_bytes()).unwrap();
    let listener = listen();
    let mirror = format!("https://{}/a/path#{}", listener.local_addr().unwrap(), certificate.pin);
    let requests = Arc::new(AtomicUsize::new(0));
    let counted = requests.clone();
    let uplink = world.chain.uplink_with(move |request: &Request| {
        counted.fetch_add(1, Relaxed);
        let is_dropped = !is_honest && matches!(request, Request::Sealed(_));
        if is_dropped { Fate::LoseRequest } else { Fate::Answer }
    });
    tokio::spawn(serve_mirror(listener, Some(certificate), uplink, None));
    (mirror.parse().unwrap(), requests)
}

/// A proxy beyond the firewall, which speaks SOCKS5 and HTTP, and wants the password `p@ss`.
fn start_proxy() -> SocketAddr {
    async fn bytes(user: &mut TcpStream, count: usize) -> Vec<u8> {
        let mut bytes = vec![0; count];
        user.read_exact(&mut bytes).await.unwrap();
        bytes
    }
    let serve = async |mut user: TcpStream| {
        let mut head = bytes(&mut user, 3).await;
        let (to, granted): (SocketAddr, &[u8]) = if head == [5, 1, 2] {
            user.write_all(&[5, 2]).await.unwrap();
            assert_eq!(bytes(&mut user, 9).await, b"\x01\x02me\x04p@ss");
            user.write_all(&[1, 0]).await.unwrap();
            let [5, 1, 0, 1, a, b, c, d, high, low] = bytes(&mut user, 10).await[..] else {
                panic!()
            };
            (
                ([a, b, c, d], u16::from_be_bytes([high, low])).into(),
                &[5, 0, 0, 1, 0, 0, 0, 0, 0, 0],
            )
        } else {
            while !head.ends_with(b"\r\n\r\n") {
                head.extend(bytes(&mut user, 1).await);
            }
            let head = String::from_utf8(head).unwrap();
            assert!(head.contains("Basic bWU6cEBzcw=="), "{head}");
            (head.split(' ').nth(1).unwrap().parse().unwrap(), b"HTTP/1.1 200 OK\r\n\r\n")
        };
        let mut far = TcpStream::connect(to, Some([127, 0, 0, 9].into())).await?;
        user.write_all(granted).await?;
        copy_bidirectional(&mut user, &mut far).await
    };
    let listener = listen();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((user, _)) = listener.accept().await {
            tokio::spawn(serve(user));
        }
    });
    address
}

pub async fn assert_online_within_a_minute(world: &World, client: &Client, since: Instant) {
    while world.fetch(client, 100_000).await.is_err() {
        assert!(since.elapsed() < Duration::from_secs(60), "{:?}", client.status().trouble);
        sleep(Duration::from_secs(1)).await;
    }
    println!("online after {:?}", since.elapsed());
    assert!(since.elapsed() < Duration::from_secs(60));
}

#[simulated]
async fn a_mirror_is_used_only_once_every_relay_is_blocked_and_those_relays_are_then_told() {
    let mut world = World::new(&[true, true]).await;
    let (honest, requests) = start_mirror(&world, true);
    let silent = listen();
    let blocked = format!("https://{}", silent.local_addr().unwrap()).parse().unwrap();
    let mirrors = vec![blocked, start_mirror(&world, false).0, honest];
    let client =
        world.client(Config { mirrors, source: Some(USER.into()), ..world.config() }, 1).await;
    world.fetch(&client, 100_000).await.unwrap();
    world.ledger_up.send_replace(false);
    watch_for(&client, Duration::from_secs(90)).await;
    world.ledger_up.send_replace(true);
    assert_eq!(requests.load(Relaxed), 0);
    assert!(world.relays.iter().all(|member| member.relay.overview().complaints == 0));

    for member in &world.relays {
        member.reachable.send_replace(false);
        *member.wire.blackholed.lock() = Some(USER.into());
    }
    let since = Instant::now();
    world.add_wired(2, true).await;
    assert_online_within_a_minute(&world, &client, since).await;
    assert!(requests.load(Relaxed) > 0);

    // Other relays can reach the first again. The second stays dead, which is not blocked.
    world.relays[0].reachable.send_replace(true);
    until("the complaint", || world.relays[0].relay.overview().complaints > 0).await;
    let asked = requests.load(Relaxed);
    watch_for(&client, Duration::from_secs(300)).await;
    let complaints = world.relays.iter().map(|it| it.relay.overview().complaints);
    assert_eq!(Vec::from_iter(complaints), [1, 0, 0]);
    assert_eq!(world.relays[0].relay.overview().state(), "relaying", "one user is too few");
    assert_eq!(requests.load(Relaxed), asked);
}

#[simulated]
async fn a_newcomer_whose_invitations_relays_are_blocked_joins_by_its_mirror_and_no_impostors() {
    let mut world = World::new(&[true]).await;
    let (mirror, _) = start_mirror(&world, true);
    let (impostor, impostors_requests) = start_mirror(&world, true);
    let mut wrongly_pinned = impostor.url();
    wrongly_pinned.set_fragment(mirror.url().fragment());
    let mut unsigned = impostor.url();
    unsigned.set_fragment(None);
    let invite = Invitation { mirrors: vec![mirror], ..world.config().invite.unwrap() };
    let config = Config {
        invite: Some(invite.to_string().parse().unwrap()),
        mirrors: [wrongly_pinned, unsigned].map(|url| url.as_str().parse().unwrap()).into(),
        ..world.config()
    };
    world.relays[0].reachable.send_replace(false);
    world.add_wired(1, true).await;
    let since = Instant::now();
    let client = world.try_client(config).await.unwrap();
    assert_online_within_a_minute(&world, &client, since).await;
    assert_eq!(impostors_requests.load(Relaxed), 0);

    client.stop().await.unwrap();
    drop(client);
    world.relays[1].reachable.send_replace(false);
    world.add_wired(2, true).await;
    let since = Instant::now();
    let client = world.client(Config { invite: None, ..world.config() }, 0).await;
    assert_online_within_a_minute(&world, &client, since).await;
}

#[simulated]
async fn a_mirror_shows_its_renewed_certificate_once_both_files_are_there() {
    let world = World::new(&[true]).await;
    world.relays[0].reachable.send_replace(false);
    let [chain, key] = ["chain.pem", "key.pem"].map(|name| world.folder.path().join(name));
    let [old, new] = [self_signed(), self_signed()];
    std::fs::write(&chain, &old.0).unwrap();
    std::fs::write(&key, &old.1).unwrap();
    let (certificate, follow) = MirrorCertificate::from_files(&chain, &key).unwrap();
    let listener = listen();
    let address = listener.local_addr().unwrap();
    tokio::spawn(follow);
    tokio::spawn(serve_mirror(listener, Some(certificate), world.chain.uplink(), None));
    let is_shown = async |(chain, key): &(String, String)| {
        sleep(Duration::from_secs(30)).await;
        let pin = MirrorCertificate::from_pem(chain.as_bytes(), key.as_bytes()).unwrap().pin;
        let mirrors = vec![format!("https://{address}/#{pin}").parse().unwrap()];
        let mut config =
            Config { mirrors, data: world.folder.path().join(pin.to_string()), ..world.config() };
        config.invite.as_mut().unwrap().gift = None;
        world.try_client(config).await.is_ok()
    };
    std::fs::write(&chain, &new.0).unwrap();
    assert!(!is_shown(&new).await && is_shown(&old).await, "half a renewal was taken up");
    std::fs::write(&key, &new.1).unwrap();
    assert!(is_shown(&new).await, "it shows the old certificate");
}

#[simulated]
async fn a_newcomer_behind_blocked_relays_is_soon_told_that_her_invitation_is_spent() {
    let mut world = World::new(&[true]).await;
    let mut invite = Invitation {
        mirrors: vec![start_mirror(&world, true).0],
        ..world.config().invite.unwrap()
    };
    invite.gift = Some(tollgate_wallet::Gift::new(tollgate_protocol::Amount(1 << 30)));
    world.relays[0].reachable.send_replace(false);
    world.add_wired(1, true).await;
    let since = Instant::now();
    let error = world.try_client(Config { invite: Some(invite), ..world.config() }).await.err();
    assert!(error.as_ref().is_some_and(|it| it.to_string().contains("gift")), "{error:?}");
    // Relays get 10 s before any mirror is called, as for a fresh invitation.
    assert!(since.elapsed() < Duration::from_secs(12), "it took {:?}", since.elapsed());
}

#[simulated]
async fn with_no_mirror_another_tools_proxy_brings_new_relays_through_a_blocked_one() {
    for scheme in ["socks5", "http"] {
        let mut world = World::new(&[true]).await;
        let config = Config { source: Some(USER.into()), ..world.config() };
        world.client(config.clone(), 1).await.stop().await.unwrap();
        *world.relays[0].wire.blackholed.lock() = Some(USER.into());
        world.add_wired(1, true).await;
        let client = world.client(Config { invite: None, ..config }, 0).await;
        for _ in 0..10 {
            world.fetch(&client, 1000).await.unwrap_err();
        }
        let proxy = format!("{scheme}://me:p%40ss@{}", start_proxy());
        client.add_detour(proxy.parse().unwrap()).await.unwrap();
        assert_online_within_a_minute(&world, &client, Instant::now()).await;
    }
}

/// A newcomer for whom every relay so far is blocked, and who has a proxy.
fn blocked_newcomer(world: &World) -> Config {
    for member in &world.relays {
        *member.wire.blackholed.lock() = Some(USER.into());
    }
    let proxy = format!("socks5://me:p%40ss@{}", start_proxy()).parse().unwrap();
    Config { source: Some(USER.into()), upstream_proxy: Some(proxy), ..world.config() }
}

#[simulated]
async fn a_newcomer_with_two_hops_joins_by_her_proxy_though_her_invitation_names_only_an_exit() {
    let mut world = World::new(&[true]).await;
    let config = Config { hops: Hops::Two, ..blocked_newcomer(&world) };
    world.add_wired(1, false).await;
    world.add_wired(2, true).await;
    let since = Instant::now();
    let client = world.try_client(config).await.unwrap();
    assert_online_within_a_minute(&world, &client, since).await;
}

#[simulated]
async fn a_newcomers_proxy_calls_her_only_exit_once_her_first_hop_has_proved_dead() {
    let world = World::new(&[true, false]).await;
    world.relays[1].reachable.send_replace(false);
    world.try_client(Config { hops: Hops::Two, ..blocked_newcomer(&world) }).await.unwrap();
}

#[simulated]
async fn a_newcomers_proxy_does_not_call_the_exit_that_her_greeting_spares() {
    let world = World::new(&[true, true]).await;
    world.relays[0].reachable.send_replace(false);
    let config = Config { hops: Hops::Two, ..blocked_newcomer(&world) };
    assert!(world.try_client(config).await.is_err());
}

#[simulated]
async fn a_newcomer_whose_only_relay_is_behind_nat_joins_by_her_proxy_and_its_rendezvous() {
    let mut world = World::new(&[true]).await;
    let mut config = blocked_newcomer(&world);
    let hidden = &mut config.invite.as_mut().unwrap().relays[0].contact;
    let Contact { relay, address, pin, bridge_secret, disguise, .. } = *hidden;
    hidden.via = Some(Rendezvous { relay, address, pin, bridge_secret, disguise });
    hidden.relay = SecretKey::generate().id();
    world.add_wired(1, true).await;
    let since = Instant::now();
    let client = world.try_client(config).await.unwrap();
    assert_online_within_a_minute(&world, &client, since).await;
}

#[simulated]
async fn a_detour_that_is_saved_during_a_blocked_join_is_taken_by_that_join() {
    let world = World::new(&[true]).await;
    world.relays[0].reachable.send_replace(false);
    let post = async {
        sleep(Duration::from_secs(12)).await;
        Detour::Mirror(start_mirror(&world, true).0).save_in(&world.config().data).unwrap();
    };
    tokio::join!(world.try_client(world.config()), post).0.unwrap();
}

#[simulated]
async fn a_relay_that_is_down_for_everyone_is_not_called_blocked_whenever_it_returns() {
    for outage in (20..70).step_by(3) {
        let world = World::new(&[true, true]).await;
        let down = &world.relays[0];
        down.reachable.send_replace(false);
        let client = world.client(world.config(), 1).await;
        world.fetch(&client, 1000).await.unwrap();
        watch_for(&client, Duration::from_secs(outage)).await;
        down.reachable.send_replace(true);
        watch_for(&client, Duration::from_secs(90)).await;
        assert_eq!(down.relay.overview().complaints, 0, "after an outage of {outage} s");
    }
}

#[simulated]
async fn a_relay_that_is_blocked_soon_after_an_outage_is_told_within_minutes() {
    let world = World::new(&[true, true]).await;
    let relay = &world.relays[0];
    relay.reachable.send_replace(false);
    let client = world.client(Config { source: Some(USER.into()), ..world.config() }, 1).await;
    world.fetch(&client, 1000).await.unwrap();
    sleep(Duration::from_secs(28)).await;
    relay.reachable.send_replace(true);
    watch_for(&client, Duration::from_secs(60)).await;
    assert_eq!(relay.relay.overview().complaints, 0);

    *relay.wire.blackholed.lock() = Some(USER.into());
    relay.reachable.send_replace(false);
    sleep(Duration::from_secs(1)).await;
    relay.reachable.send_replace(true);
    watch_for(&client, Duration::from_secs(15 * 60)).await;
    assert!(relay.relay.overview().complaints > 0);
}

#[simulated]
async fn a_user_who_rests_between_short_visits_tells_a_blocked_relay_too() {
    let params = tollgate_protocol::Params::for_epoch_ms(600_000);
    let world = World::under(params, &[true, true]).await;
    let blocked = &world.relays[0];
    *blocked.wire.blackholed.lock() = Some(USER.into());
    let client = world.client(Config { source: Some(USER.into()), ..world.config() }, 1).await;
    for _ in 0..6 {
        world.fetch(&client, 1000).await.unwrap();
        sleep(Duration::from_secs(300)).await;
        assert!(
            futures::FutureExt::now_or_never(client.rest().end()).is_none(),
            "it has not rested"
        );
    }
    assert_eq!(blocked.relay.overview().complaints, 1);
}

#[simulated]
async fn a_relay_that_connects_and_forwards_nothing_does_not_keep_a_newcomer_from_her_mirror() {
    let mut world = World::new(&[false]).await;
    let config = Config { mirrors: vec![start_mirror(&world, true).0], ..world.config() };
    world.relays[0].is_cut_off.store(true, Relaxed);
    world.add_wired(1, true).await;
    let since = Instant::now();
    let client = world.try_client(config).await.unwrap();
    assert_online_within_a_minute(&world, &client, since).await;
}

#[simulated]
async fn a_detour_that_is_saved_during_a_join_is_kept() {
    let world = World::new(&[true]).await;
    let mut config = world.config();
    config.invite.as_mut().unwrap().mirrors.push(start_mirror(&world, true).0);
    let data = config.data.clone();
    *world.relays[0].wire.hiccup.lock() = Duration::from_secs(2);
    let post = async {
        sleep(Duration::from_millis(500)).await;
        "socks5://127.0.0.1:9050".parse::<Detour>().unwrap().save_in(&data).unwrap();
    };
    let (client, ()) = tokio::join!(world.client(config, 1), post);
    assert!(client.has_local_detour());
}

#[simulated]
async fn neither_a_command_nor_a_newcomer_calls_a_mirror_in_a_halt() {
    let world = World::new(&[true, true]).await;
    let (mirror, requests) = start_mirror(&world, true);
    let config = Config { mirrors: vec![mirror], ..world.config() };
    world.chain.set_quorum(false);
    assert!(world.try_client(config.clone()).await.is_err());
    assert_eq!(requests.load(Relaxed), 0, "a newcomer called the mirror");
    world.chain.set_quorum(true);
    world.client(config.clone(), 1).await.stop().await.unwrap();

    world.chain.set_quorum(false);
    let access = command(&config, None).await;
    let query = Request::Submit(Transaction::query(Query::Notes(Vec::new())));
    for _ in 0..5 {
        access.uplink().ask(&query, Some).await.unwrap_err();
    }
    assert_eq!(requests.load(Relaxed), 0, "a command called the mirror");
}

async fn hello_to_a_mirror_has(bytes: &[u8]) -> bool {
    let world = World::new(&[true]).await;
    let mirror = listen();
    let mirrors = vec![format!("https://{}", mirror.local_addr().unwrap()).parse().unwrap()];
    world.relays[0].reachable.send_replace(false);
    let hello = async {
        let (mut caller, _) = mirror.accept().await.unwrap();
        caller.read_exact(&mut [0; 3]).await.unwrap();
        let mut hello = vec![0; caller.read_u16().await.unwrap().into()];
        caller.read_exact(&mut hello).await.unwrap();
        hello
    };
    let (hello, _) = tokio::join!(hello, world.try_client(Config { mirrors, ..world.config() }));
    hello.windows(bytes.len()).any(|part| part == bytes)
}

#[simulated]
async fn a_hello_to_a_mirror_offers_http_as_a_browsers_does() {
    assert!(hello_to_a_mirror_has(b"\x02h2\x08http/1.1").await, "no browser sends this hello");
}

/// Open: see `journal/bugs/bug-j91-mirror-round-the-tun.md`.
#[simulated]
#[should_panic(expected = "no browser sends this hello")]
async fn a_hello_to_a_mirror_offers_the_old_ciphers_that_browsers_do() {
    let rsa_suites = [0, 0x9c, 0, 0x9d, 0, 0x2f, 0, 0x35];
    assert!(hello_to_a_mirror_has(&rsa_suites).await, "no browser sends this hello");
}

/// A web server that speaks only HTTP/2, in front of a mirror.
fn start_mirror_behind_http_2(world: &World) -> Mirror {
    let origin = listen();
    let origin_address = origin.local_addr().unwrap();
    tokio::spawn(serve_mirror(origin, None, world.chain.uplink(), None));
    let forward = move |request: hyper::Request<Incoming>| async move {
        assert_eq!((request.uri().scheme_str(), request.uri().path()), (Some("https"), "/a/path"));
        let stream = TokioIo::new(TcpStream::connect(origin_address, None).await.unwrap());
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        tokio::spawn(connection);
        sender.send_request(request).await
    };
    let (tls, certificate) = crate::browser::http_2_acceptor();
    let front = listen();
    let mirror =
        format!("https://{}/a/path#{}", front.local_addr().unwrap(), Mirror::pin_of(&certificate));
    tokio::spawn(async move {
        while let Ok((stream, _)) = front.accept().await {
            let Ok(stream) = tls.accept(stream).await else { continue };
            let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            tokio::spawn(server.serve_connection(TokioIo::new(stream), service_fn(forward)));
        }
    });
    mirror.parse().unwrap()
}

#[simulated]
async fn a_newcomer_joins_by_a_mirror_whose_front_speaks_only_http_2() {
    let mut world = World::new(&[true]).await;
    let config = Config { mirrors: vec![start_mirror_behind_http_2(&world)], ..world.config() };
    world.relays[0].reachable.send_replace(false);
    world.add_wired(1, true).await;
    let since = Instant::now();
    let client = world.try_client(config).await.unwrap();
    assert_online_within_a_minute(&world, &client, since).await;
}

#[simulated]
async fn a_restart_does_not_make_a_blocked_user_buy_passes_faster() {
    let world = World::under(tollgate_protocol::Params::for_epoch_ms(600_000), &[true]).await;
    let fee = world.chain.network().params().pass_fee;
    let fees = || world.chain.ledger(|ledger| ledger.supply()).fees.0 / fee.0;
    world.relays[0].reachable.send_replace(false);
    let config = Config { mirrors: vec![start_mirror(&world, true).0], ..world.config() };
    let run = async || {
        let before = fees();
        let client = world.client(config.clone(), 0).await;
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(600) {
            world.fetch(&client, 1000).await.unwrap_err();
            sleep(Duration::from_secs(1)).await;
        }
        client.stop().await.unwrap();
        fees() - before
    };
    let first = run().await;
    let second = run().await;
    assert!(second <= 2, "a restart reset the backoff: {second} passes after {first}");

    world.relays[0].reachable.send_replace(true);
    world.client(config.clone(), 1).await.stop().await.unwrap();
    world.relays[0].reachable.send_replace(false);
    let third = run().await;
    assert!(third >= 8, "a new block began with the last one's backoff: {third} passes");
}

/// Open: see `journal/bugs/bug-j52-extra-passes.md`.
#[simulated]
#[should_panic(expected = "each start bought a pass")]
async fn restarts_buy_no_passes_for_a_user_who_knows_every_relay_and_reaches_no_exit() {
    let params = tollgate_protocol::Params::for_epoch_ms(600_000);
    let world = World::under(params, &[false, true]).await;
    world.relays[1].reachable.send_replace(false);
    let mut fees = Vec::new();
    for _ in 0..4 {
        let client = world.client(Config { hops: Hops::One, ..world.config() }, 0).await;
        sleep(Duration::from_secs(120)).await;
        client.stop().await.unwrap();
        fees.push(world.chain.ledger(|ledger| ledger.supply()).fees.0);
    }
    assert!(fees[3] - fees[0] <= 3 << 20, "past today's bound: {fees:?}");
    assert!(fees[0] > 0 && fees[3] == fees[0], "each start bought a pass: {fees:?}");
}

/// Open: see `journal/bugs/bug-clients-2-mirror-called-in-a-halt.md`.
#[simulated]
#[should_panic(expected = "an outage passed for blocking")]
async fn a_newcomer_calls_no_mirror_while_every_validator_is_down() {
    let world = World::new(&[true]).await;
    let (mirror, requests) = start_mirror(&world, true);
    world.chain.cut(true);
    world.try_client(Config { mirrors: vec![mirror], ..world.config() }).await.ok();
    assert_eq!(requests.load(Relaxed), 0, "an outage passed for blocking");
}

#[simulated]
async fn a_user_signs_only_for_her_applications_bytes_though_a_relay_is_blocked() {
    let world = World::new(&[true, true]).await;
    let blocked = &world.relays[0];
    *blocked.wire.blackholed.lock() = Some(USER.into());
    let client = world.client(Config { source: Some(USER.into()), ..world.config() }, 1).await;
    let moved = world.fetch(&client, 100_000).await.unwrap();
    until("the complaint", || blocked.relay.overview().complaints > 0).await;
    assert!(client.status().paths.iter().all(|path| path.hops.len() == 1));
    client.stop().await.unwrap();
    let signed = signed(&client, None);
    assert!(
        signed <= moved,
        "she signed for bytes that no application moved: {signed} for {moved}"
    );
}
