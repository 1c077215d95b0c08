//! Honest users.

use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{BridgeSecret, Contact, Query, Transaction};
use tollgate_testkit::loopback::listen;
use tollgate_testkit::simulated;
use tollgate_transport::{Denial, Ending, Rejection, Target, Tunnel, TunnelError, TunnelOptions};

use crate::world::*;

#[simulated(and_real)]
async fn both_ends_count_the_same_bytes_in_both_directions() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 64 * MB).await;
    let downloads = (0..20).map(|size| world.download(&tunnel, size * 50_001));
    let mut moved: u64 = futures::future::join_all(downloads).await.into_iter().sum();

    let (mut read, mut write) = tokio::io::split(tunnel.open_early(&world.target()).await.unwrap());
    let sent = pattern(9 * MB);
    let mut echoed = Vec::new();
    let upload = async {
        write.write_u64(0).await?;
        write.write_all(&sent).await?;
        write.shutdown().await
    };
    tokio::try_join!(upload, read.read_to_end(&mut echoed)).unwrap();
    assert!(echoed == sent);
    moved += 8 + 18 * MB;

    tunnel.close().await;
    let statement = synced_statement(&relay).await;
    assert_eq!([signed(&tunnel), statement.carried_bytes.0, statement.signed_bytes.0], [moved; 3]);
}

#[simulated]
async fn a_download_crosses_two_successors_unbroken() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 3 * MB).await;
    let top_up = async {
        // The first comes ahead of need, and the second only when the stream has run dry.
        tunnel.attach(world.network(), world.channel(relay.id(), 3 * MB)).await.unwrap();
        tunnel.wait_for(|status| status.remaining.0 == 0 && status.credit_blocked).await;
        tunnel.attach(world.network(), world.channel(relay.id(), 15 * MB)).await.unwrap();
    };
    let (moved, ()) = tokio::join!(world.download(&tunnel, 10 * MB), top_up);
    tunnel.close().await;
    let totals: Vec<_> = tunnel.status().channels.iter().map(|channel| channel.signed.0).collect();
    assert_eq!(totals, [3 * MB, 3 * MB, moved - 6 * MB]);
    assert_eq!(synced_statement(&relay).await.signed_bytes.0, moved);
}

#[simulated]
async fn a_cancelled_stream_is_paid_for_as_far_as_it_was_read_and_the_channel_goes_on() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 64 * MB).await;
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    stream.write_u64(30 * MB).await.unwrap();
    stream.read_exact(&mut [0; 100_000]).await.unwrap();
    let moved = 100_008 + world.download(&tunnel, 2 * MB).await;
    drop(stream);
    let moved = moved + world.download(&tunnel, 2 * MB).await;
    tunnel.close().await;
    assert_eq!(signed(&tunnel), moved);
    assert!(synced_statement(&relay).await.unsigned_bytes.0 <= MB);
}

#[simulated(and_real)]
async fn a_relay_holds_itself_to_its_limit() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.limit_mbps = Some(16.0)).await;
    let (one, _) = world.user(&relay, 7 * MB).await;
    let (other, _) = world.user(&relay, 7 * MB).await;
    let started = Instant::now();
    tokio::join!(world.download(&one, 1_000_000), world.download(&other, 1_000_000));
    assert!(started.elapsed().as_millis() > 950);
}

#[simulated(and_real)]
async fn on_a_paced_connection_no_download_waits_for_another_to_end() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.limit_mbps = Some(16.0)).await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let short = async {
        tunnel.wait_for(|status| status.remaining.0 < 62 * MB).await;
        world.download(&tunnel, MB).await
    };
    tokio::select! {
        _ = world.download(&tunnel, 8 * MB) => panic!("the long download kept every quantum"),
        _ = short => {}
    }
}

#[simulated(and_real)]
async fn on_a_paced_connection_an_upload_takes_turns_with_a_download() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.limit_mbps = Some(16.0)).await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let sink = listen();
    let mut upload = tunnel.open(&sink.local_addr().unwrap().into()).await.unwrap();
    let (mut arriving, _) = sink.accept().await.unwrap();
    tokio::spawn(async move { upload.write_all(&pattern(12 * MB)).await });
    arriving.read_exact(&mut vec![0; MB as usize]).await.unwrap();
    let mut more = vec![0; 4 * MB as usize];
    tokio::select! {
        _ = arriving.read_exact(&mut more) => panic!("the upload had over twice its share"),
        _ = world.download(&tunnel, 2 * MB) => {}
    }
}

/// A second hop's whole connection is one such stream, its pongs included.
#[simulated(and_real)]
async fn on_a_paced_connection_the_two_directions_of_one_stream_take_turns() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.limit_mbps = Some(16.0)).await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let far = listen();
    let stream = tunnel.open(&far.local_addr().unwrap().into()).await.unwrap();
    let (mut answer, mut upload) = tokio::io::split(stream);
    let (mut far, _) = far.accept().await.unwrap();
    tokio::spawn(async move { upload.write_all(&pattern(12 * MB)).await });
    far.read_exact(&mut vec![0; MB as usize]).await.unwrap();
    let (mut arriving, mut answering) = tokio::io::split(far);
    tokio::spawn(async move { answering.write_all(&pattern(2 * MB)).await });
    let mut more = vec![0; 4 * MB as usize];
    let mut whole = vec![0; 2 * MB as usize];
    tokio::select! {
        _ = arriving.read_exact(&mut more) => panic!("the upload had over twice its share"),
        read = answer.read_exact(&mut whole) => assert!(read.is_ok()),
    }
}

#[simulated]
async fn a_client_whose_cancelled_downloads_have_left_only_a_trickle_of_credit_is_told_so() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    for left in [MB / 7, MB / 56, MB / 256] {
        let mut cancelled = tunnel.open(&world.target()).await.unwrap();
        cancelled.write_u64(4 * MB).await.unwrap();
        let carried = || relay.overview().statement.carried_bytes.0;
        until("the credit to be used", || (carried() > (MB - left) * 15 / 16).then_some(())).await;
    }
    tokio::select! {
        _ = world.download(&tunnel, MB) => panic!("it was left to crawl"),
        status = tunnel.wait_for(|status| status.credit_blocked) => assert_eq!(status.ended, None),
    }
}

#[simulated]
async fn the_default_policy_keeps_users_out_of_the_operators_network_by_any_name() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.exit.allow_private = false).await;
    let (tunnel, _) = world.user(&relay, 3 * MB).await;
    let named = |host: &str| Target::Host { host: host.into(), port: world.origin.port() };
    for target in [world.target(), named("localhost"), named("::1"), Target::Relay(relay.contact())]
    {
        assert_eq!(tunnel.open(&target).await.unwrap_err(), Denial::Forbidden.into());
    }
}

#[simulated]
async fn a_relay_that_is_no_exit_forwards_to_a_relay_and_to_nothing_else() {
    let world = World::new().await;
    let first = world.relay_with(0, |config| config.exit.enabled = false).await;
    let exit = world.relay_with(1, |_| {}).await;
    let (outer, _) = world.user(&first, 15 * MB).await;
    assert_eq!(outer.open(&world.target()).await.unwrap_err(), Denial::NotAnExit.into());
    // Without its bridge secret, a relay is just a web site whose key the client knows.
    let web_site =
        Target::Relay(Contact { bridge_secret: BridgeSecret([0; 16]), ..exit.contact() });
    assert_eq!(outer.open(&web_site).await.unwrap_err(), Denial::Refused.into());

    let stream = outer.open(&Target::Relay(exit.contact())).await.unwrap();
    let inner = Tunnel::over(stream, &exit.contact(), &TunnelOptions::default()).await.unwrap();
    inner.attach(world.network(), world.channel(exit.id(), 15 * MB)).await.unwrap();
    let moved = world.download(&inner, 5 * MB).await;
    inner.close().await;
    outer.close().await;
    assert_eq!(signed(&inner), moved);
    assert!((moved..moved * 101 / 100).contains(&signed(&outer)));
}

#[simulated]
async fn a_user_with_no_channel_reaches_the_ledger_within_a_ration_and_nothing_else() {
    let world = World::new().await;
    let relay = world.relay().await;
    let tunnel = Tunnel::connect(&relay.contact(), &TunnelOptions::default()).await.unwrap();
    let ask = async |request| {
        tunnel
            .rpc(rpc::encode(&request).into())
            .await
            .map(|reply| rpc::decode_reply(&reply).unwrap())
    };
    assert!(matches!(ask(Request::Tip).await, Ok(Ok(Response::Tip(_)))));
    let Ok(Ok(Response::Network(file))) = ask(Request::Network).await else { panic!("no genesis") };
    assert_eq!(&file.genesis, world.network().genesis());
    assert_eq!(ask(Request::IpPrefix).await, Ok(Err(RpcError::Forbidden)));
    let read = Request::Submit(Transaction::query(Query::Accounts(Vec::new())));
    let Ok(Ok(Response::GatewayKey(key))) = ask(Request::GatewayKey).await else {
        panic!("no key")
    };
    let (sealed, opener) = key.unverified().seal(&rpc::encode(&read), 0).unwrap();
    let Ok(Ok(Response::Sealed(answer))) = ask(Request::Sealed(sealed)).await else {
        panic!("not sealed")
    };
    assert!(matches!(
        rpc::decode_reply(&opener.open(&answer).unwrap()),
        Ok(Ok(Response::Proof(_)))
    ));
    assert_eq!(ask(read).await, Ok(Err(RpcError::Forbidden)));
    assert_eq!(tunnel.open(&world.target()).await.unwrap_err(), Denial::Unpaid.into());
    let mut answers = Vec::new();
    for _ in 0..30 {
        answers.push(tunnel.rpc(vec![0; 100_000].into()).await);
    }
    assert!(answers.contains(&Err(Denial::Busy.into())));
}

#[simulated]
async fn a_stopping_relay_lets_streams_finish_and_claims_their_receipts() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.drain_seconds = 60).await;
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    let user = async {
        tunnel.wait_for(|status| status.draining).await;
        assert_eq!(tunnel.open(&world.target()).await.unwrap_err(), Denial::Resting.into());
        stream.write_u64(3 * MB).await.unwrap();
        stream.shutdown().await.unwrap();
        assert_eq!(stream.read_to_end(&mut Vec::new()).await.unwrap() as u64, 3 * MB);
        tunnel.wait_for(|_| false).await.ended
    };
    let (stopped, ended) = tokio::join!(relay.stop(), user);
    stopped.unwrap();
    assert_eq!(ended, Some(Ending::Stopped.into()));
    assert_eq!(world.on_ledger(&funding).saved.0, 3 * MB + 8);
}

#[simulated(and_real)]
async fn a_stopping_relay_waits_for_a_slow_reader_whose_stream_it_has_finished_sending() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.drain_seconds = 60).await;
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    stream.write_u64(300_000).await.unwrap();
    stream.shutdown().await.unwrap();
    let reader = async {
        for _ in 0..30 {
            stream.read_exact(&mut [0; 10_000]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(relay.stop(), reader).0.unwrap();
    assert_eq!(world.on_ledger(&funding).saved.0, 300_008);
}

#[simulated]
async fn a_relay_with_no_quota_left_takes_nobody() {
    let world = World::new().await;
    let relay = world.relay().await;
    let funding = world.channel(relay.id(), 3 * MB);
    drop(relay);
    let config = tollgate_relay::Config { monthly_quota_gb: Some(0), ..world.config(0) };
    let relay = world.start(0, config, Default::default()).await;
    until("the rest", || relay.overview().resting).await;
    let overview = relay.overview();
    assert_eq!(overview.state(), "resting");
    assert!(overview.notices.iter().any(|notice| notice.what.contains("a tenth of its quota")));
    let refusal = world.attach(&relay, &funding).await.unwrap_err();
    assert!(matches!(refusal, TunnelError::Rejected(Rejection::Resting)), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_to_sites_that_are_behind_hold_up_no_other_and_are_not_cut() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let listener = tokio::net::TcpSocket::new_v4().unwrap();
    listener.set_recv_buffer_size(16 << 10).unwrap();
    listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = listener.listen(1).unwrap();
    let mut sites = Vec::new();
    for _ in 0..30 {
        let mut upload = tunnel.open(&listener.local_addr().unwrap().into()).await.unwrap();
        sites.push(listener.accept().await.unwrap().0);
        tokio::spawn(async move {
            upload.write_all(&pattern(3 * MB / 2)).await?;
            upload.shutdown().await?;
            upload.read_u8().await
        });
    }
    tokio::time::sleep(Duration::from_secs(12)).await;
    let mut other = tunnel.open(&world.target()).await.unwrap();
    other.write_u64(1).await.unwrap();
    other.read_u8().await.unwrap();
    let read = |mut site: tokio::net::TcpStream| async move {
        let mut arrived = Vec::new();
        let end = site.read_to_end(&mut arrived).await;
        assert!(end.is_ok() && arrived == pattern(3 * MB / 2), "{} bytes, {end:?}", arrived.len());
    };
    futures::future::join_all(sites.into_iter().map(read)).await;
}

#[simulated(and_real)]
async fn uploads_to_sites_that_have_gone_hold_up_no_other() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let listener = listen();
    let mut pairs = Vec::new();
    for _ in 0..100 {
        let mut stream = tunnel.open(&listener.local_addr().unwrap().into()).await.unwrap();
        let (mut site, _) = listener.accept().await.unwrap();
        // Longer answers would use up the credit, which holds the other up until a channel is added.
        site.write_u8(0).await.unwrap();
        stream.fill_buf().await.unwrap();
        pairs.push((stream, site));
    }
    // The relay takes a stream that is unread for 1 s for paused, so that it outlives its site.
    tunnel.ping().await.unwrap();
    tokio::time::sleep(Duration::from_millis(1100)).await;
    tunnel.ping().await.unwrap();
    for (mut upload, site) in pairs {
        site.set_zero_linger().unwrap();
        drop(site);
        tokio::spawn(async move {
            upload.write_all(&vec![0; 9 * MB as usize]).await.ok();
            std::future::pending::<()>().await;
        });
    }
    let mut other = tunnel.open(&world.target()).await.unwrap();
    other.write_u64(0).await.unwrap();
    // Echoes widen the streams' windows.
    let echoes = async {
        let mut echoed = vec![0; MB as usize / 4];
        for _ in 0..40 {
            other.write_all(&echoed).await.unwrap();
            other.read_exact(&mut echoed).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), echoes).await.expect("the other is held up");
}

#[simulated]
async fn the_end_of_an_upload_is_unconfirmed_until_a_later_ping_is_answered() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 3 * MB).await;
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    assert!(!tunnel.status().unconfirmed_end);
    stream.shutdown().await.unwrap();
    assert!(tunnel.status().unconfirmed_end);
    assert_eq!(tunnel.wait_for(|status| !status.unconfirmed_end).await.ended, None);
}

/// The statement counts a receipt once it is synced, which is within a second.
async fn synced_statement(relay: &tollgate_relay::Relay) -> tollgate_relay::Statement {
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    relay.overview().statement
}
