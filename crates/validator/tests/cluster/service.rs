//! What a healthy cluster answers, to good requests and bad.

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tollgate_engine::{Application, Subject};
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{
    AccountTx, Action, BlindedMessage, BlindedNote, Blocked, BlockingReport, ByteCount, Consent,
    Denomination, Epoch, EraNumber, IpPrefix, Note, NoteRequest, Query, Receipt, Refusal,
    SecretKey, Signed, Transaction, TxResult, Withdrawal,
};
use tollgate_uplink::{CallError, Direct, Route};
use tollgate_validator::{Hooks, RateLimits, Status};

use crate::rig::{Rig, eventually};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_receipt_becomes_the_same_certified_payout_on_every_validator() {
    let rig = Rig::started(2_000).await;
    let channel = rig.open_channel().await;
    let epoch = rig.save(&channel, 5_000).await;
    for validator in 0..4 {
        assert_eq!(rig.saved(validator, &channel).await, Some(5_000));
        rig.settle(validator, epoch).await;
        let uplink = rig.through(validator);
        let (row, summary) = uplink.payout(Epoch(epoch), rig.relay.id()).await.unwrap();
        let row = row.unwrap();
        assert_eq!((row.signed_bytes, row.held_bytes), (ByteCount(5_000), ByteCount(5_000)));
        let shown = rig.get(validator, &format!("/v1/epochs/{epoch}")).await.unwrap();
        assert_eq!(shown["root"], summary.root().to_string());
        let rows = rig.get(validator, &format!("/v1/epochs/{epoch}/payouts")).await.unwrap();
        assert_eq!(rows[0]["signed_bytes"], 5_000);
        let supply = rig.get(validator, "/v1/supply").await.unwrap();
        let parts =
            supply["where"].as_object().unwrap().values().map(|part| part.as_u64().unwrap());
        assert_eq!(supply["issued"], parts.sum::<u64>());
    }
    let relay = rig.relay.public();
    for page in
        [format!("/epochs/{epoch}?relay={relay:.5}"), format!("/epochs/{epoch}/relays/{relay}")]
    {
        let html = String::from_utf8(rig.http(0, &format!("GET {page}"), &[]).await.1).unwrap();
        assert!(html.contains(r#"data-name="held_bytes" value="5000""#), "{html}");
    }
    let beyond = rig.get(0, &format!("/v1/epochs/{epoch}/payouts?offset=1&limit=5")).await;
    assert_eq!(beyond, Some(serde_json::json!([])));
    assert_eq!(rig.get(0, "/v1/epochs/999").await, None);
    assert_eq!(rig.saved(0, &rig.user).await, None);

    let next = Epoch(epoch + 1);
    let draw = eventually("a draw", async || rig.uplink.draw(next).await.ok()).await;
    rig.settle(0, next.0 + 1).await;
    assert_eq!(rig.through(0).draw(next).await.unwrap(), draw);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_requests_are_refused_by_name_and_one_forgery_sinks_no_other_receipt() {
    let rig = Rig::started(60_000).await;
    let channel = rig.open_channel().await;
    assert_eq!(rig.saved(0, &channel).await, Some(0));
    let refusal = async |transaction| match rig.through(0).submit(transaction).await {
        Err(CallError::Unanswered(RpcError::NotAdmitted(refusal))) => refusal,
        other => panic!("{other:?}"),
    };
    let good = rig.receipt(&channel, 7);
    let stranger = SecretKey::generate();
    let forged = Receipt { total: ByteCount(1_000), ..good };
    let nowhere = rig.claims(&stranger, vec![rig.receipt(&stranger, 1)]);
    assert_eq!(refusal(nowhere).await, Refusal::UnknownChannel);
    assert_eq!(refusal(rig.claims(&stranger, vec![forged])).await, Refusal::BadSignature);
    assert_eq!(refusal(rig.claims(&rig.relay, vec![good; 1025])).await, Refusal::Oversized);

    let route = Direct::new(rig.network.id(), &rig.endpoints[0], None);
    let body = route.exchange(vec![rpc::VERSION, 200].into()).await.unwrap();
    assert!(matches!(rpc::decode_reply(&body), Ok(Err(RpcError::Malformed(_)))));

    let mixed = rig.submit(rig.claims(&rig.relay, vec![forged, good])).await;
    assert_eq!(
        mixed.result,
        TxResult::Saved {
            epoch: Epoch(0),
            refused: vec![(0, Refusal::BadSignature)],
            total: ByteCount(7)
        }
    );
    assert_eq!(rig.saved(3, &channel).await, Some(7));
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crowd_of_large_and_small_transactions_each_get_their_own_proof() {
    let rig = Rig::started(60_000).await;
    let channel = rig.open_channel().await;
    let receipts: Vec<_> = (1..=1000).map(|total| rig.receipt(&channel, total)).collect();
    let claims = (960..=1000).map(|count| rig.claims(&rig.relay, receipts[..count].to_vec()));
    let reads = (0..300).map(|_| Transaction::query(Query::Accounts(vec![rig.user.id()])));
    // The uplink checks that each proof is of the transaction that was sent.
    join_all(claims.chain(reads).map(|transaction| rig.submit(transaction))).await;
    assert_eq!(rig.saved(2, &channel).await, Some(1000));
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_line_is_certified_only_when_a_quorum_has_seen_it() {
    let rig = Rig::started(60_000).await;
    rig.get(0, "/v1/supply").await;
    let alone = rig.through(0).prefix(None).await;
    assert_eq!(alone, Err(CallError::Unanswered(RpcError::NotYet)));
    let home = IpPrefix::of([127, 0, 0, 1].into());
    eventually("a line", async || rig.uplink.prefix(Some(home.routed())).await.ok()).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_connection_that_asks_nothing_is_closed() {
    let mut rig = Rig::new(60_000, 0);
    rig.start(0);
    let mut silent = TcpStream::connect(&rig.endpoints[0].api).await.unwrap();
    silent.write_all(b"GET /v1/sta").await.unwrap();
    assert_eq!(silent.read(&mut [0; 1]).await.unwrap(), 0);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ten_times_as_many_nodes_as_sockets_are_all_answered_and_a_held_request_is_not_lost() {
    let mut rig = Rig::new(4_000, 0);
    rig.allow(RateLimits { connections: 40.try_into().unwrap(), ..RateLimits::default() });
    for validator in 0..4 {
        rig.start(validator);
    }
    let tip = eventually("a checkpoint", async || rig.through(0).tip().await.ok()).await;
    let node = |number: u16| {
        let [high, low] = number.to_be_bytes();
        Direct::new(rig.network.id(), &rig.endpoints[0], Some([127, 1 + high, low, 1].into()))
    };
    let ask = async |node: &Direct, request| {
        rpc::decode_reply(&node.exchange(rpc::encode(&request).into()).await?).unwrap()
    };
    // It is the least recently used, so it is closed while the validator holds its request.
    let waiting = node(0);
    let held = ask(&waiting, Request::Epoch(tip.epoch.next()));
    let crowd = async {
        let nodes: Vec<_> = (1..=400).map(node).collect();
        for node in nodes.iter().cycle().take(800) {
            ask(node, Request::Tip).await.unwrap();
        }
    };
    let (held, ()) = tokio::join!(held, crowd);
    assert!(matches!(held, Ok(Response::Epoch(_)) | Err(RpcError::NotYet)), "{held:?}");
    assert!(rig.metric(0, "connections").await <= 40);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn when_sockets_are_scarce_those_who_only_announce_give_way_first() {
    let mut rig = Rig::new(600_000, 0);
    rig.allow(RateLimits { connections: 40.try_into().unwrap(), ..RateLimits::default() });
    for validator in 0..4 {
        rig.start(validator);
    }
    eventually("a checkpoint", async || rig.through(1).tip().await.ok()).await;
    let mut nodes = Vec::new();
    for number in 0..28 {
        let node =
            Direct::new(rig.network.id(), &rig.endpoints[0], Some([127, 1, number, 1].into()));
        let request = if number < 22 { Request::Tip } else { Request::Validators };
        node.exchange(rpc::encode(&request).into()).await.unwrap();
        nodes.push(node);
    }
    // The 22, and the one that asks for this figure.
    eventually("the others' connections to close", async || {
        (rig.metric(0, "connections").await == 23).then_some(())
    })
    .await;
    rig.finish().await;
}

/// The engine remembers only so many signatures, and a large network has more prefixes than that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_peer_that_lost_a_prefix_certificate_is_helped_to_that_one_and_no_other() {
    let mut rig = Rig::new(60_000, 0);
    let (sender, application) = tokio::sync::oneshot::channel();
    let keep = Box::new(|application: std::sync::Arc<dyn Application>| {
        sender.send(application.clone()).ok();
        application
    });
    rig.start_with(0, Hooks { application: Some(keep), ..Hooks::default() });
    for validator in 1..4 {
        rig.start(validator);
    }
    let application = application.await.unwrap();
    let endorses = async |address: [u8; 4]| {
        let prefix = IpPrefix::of(address.into()).routed();
        application.endorse(&Subject::of(rig.network.id(), &prefix), &[]).await
    };
    assert!(!endorses([127, 0, 0, 1]).await);
    eventually("a prefix", async || {
        rig.uplink.prefix(None).await.ok()?;
        rig.through(0).prefix(None).await.ok()
    })
    .await;
    assert!(endorses([127, 0, 0, 1]).await && !endorses([127, 0, 1, 1]).await);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_log_makes_no_more_than_two_blocks_a_second() {
    let rig = Rig::started(600_000).await;
    for validator in 0..4 {
        eventually("a recovery", async || {
            rig.validator(validator).status().caught_up.then_some(())
        })
        .await;
    }
    let reach = async |height| {
        eventually("blocks", async || {
            Some(rig.validator(0).status()).filter(|status| status.height >= height)
        })
        .await
    };
    // By then every validator has heard that the others have recovered.
    let first = reach(rig.validator(0).status().height + 8).await;
    let last = reach(first.height + 6).await;
    assert!(last.time_ms.ms_since(first.time_ms) >= 450 * (last.height - first.height));
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_to_the_mint_share_rounds_and_one_that_is_no_curve_point_spoils_none() {
    const WALLETS: usize = 200;
    let rig = Rig::started(600_000).await;
    let blind =
        |_| BlindedNote::new(&SecretKey::generate(), EraNumber::GENESIS).blind(rig.network.id());
    let mut points: Vec<_> = (0..WALLETS).map(blind).collect();
    points[WALLETS / 2] = BlindedMessage([0; 48]);
    let request = |&blinded: &_| NoteRequest { denomination: Denomination::SMALLEST, blinded };
    let mut height = 0;
    for points in points.chunks(Note::MAX_AT_ONCE) {
        let withdrawal = Withdrawal::new(EraNumber::GENESIS, points.iter().map(request).collect());
        height = rig.order(&rig.user, Action::Withdraw(withdrawal)).await.checkpoint.height;
    }
    let validator = rig.validator(0);
    let has_run = |status: &Status| status.caught_up && status.height >= height;
    eventually("the withdrawal", async || Some(validator.status()).filter(has_run)).await;

    let from = IpPrefix::of([192, 0, 2, 1].into());
    let ask = |&point: &_| validator.answer(Request::Mint(EraNumber::GENESIS, vec![point]), from);
    for (wallet, reply) in join_all(points.iter().map(ask)).await.into_iter().enumerate() {
        match reply {
            Ok(Response::Minted(signatures)) => assert!(signatures[0].is_some()),
            Err(RpcError::Malformed(_)) if wallet == WALLETS / 2 => {}
            other => panic!("wallet {wallet}: {other:?}"),
        }
    }
    assert!(rig.metric(0, "mint_rounds_total").await < WALLETS as u64 / 2);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_whose_callers_have_gone_are_not_logged() {
    const READS: u64 = 300;
    let rig = Rig::started(60_000).await;
    rig.get(0, "/v1/supply").await;
    let logged = rig.metric(0, "transactions_total").await;
    for _ in 0..READS {
        let read = Request::Submit(Transaction::query(Query::Accounts(Vec::new())));
        let answer = rig.validator(0).answer(read, IpPrefix::of([127, 0, 0, 1].into()));
        futures::FutureExt::now_or_never(tokio::task::unconstrained(answer));
    }
    // This one queues behind them all.
    rig.through(0).account(rig.user.id()).await.unwrap();
    let more = rig.metric(0, "transactions_total").await - logged;
    assert!(more < READS / 4, "{more}");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_request_takes_a_gift_and_returns_signed_notes_and_so_does_its_repeat() {
    let rig = Rig::started(600_000).await;
    let id = rig.network.id();
    let [gift, newcomer, key] = [(); 3].map(|()| SecretKey::generate());
    let denomination = Denomination::LARGEST;
    rig.order(&rig.user, Action::Transfer { to: gift.id(), amount: denomination.value() }).await;
    let note = BlindedNote::new(&key, EraNumber::GENESIS);
    let withdrawal = Withdrawal {
        gift: Some((gift.id(), gift.sign(id, &Consent { to: newcomer.id() }))),
        ..Withdrawal::new(
            EraNumber::GENESIS,
            vec![NoteRequest { denomination, blinded: note.blind(id) }],
        )
    };
    let order =
        AccountTx { nonce: 0, valid_through: Epoch(1), action: Action::Withdraw(withdrawal) };
    let request = Request::Withdraw(Transaction::Account(Signed::new(id, &newcomer, order)));
    for validator in [0, 1] {
        let ask = async || match rig
            .validator(validator)
            .answer(request.clone(), IpPrefix::of([192, 0, 2, 1].into()))
            .await
        {
            Ok(Response::Withdrawn(_, signatures)) => Some(signatures),
            _ => None,
        };
        let signatures = eventually("an answer", ask).await;
        assert_eq!(
            Note::verify_all(&rig.network, &[note.unblind(&signatures[0]).unwrap()]),
            [true]
        );
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_list_of_blocked_relays_outlasts_a_restart_and_is_not_shown_without_a_quorum() {
    let mut rig = Rig::started(60_000).await;
    let listed = report_blocking(&rig).await;

    for validator in 0..4 {
        rig.stop(validator).await;
    }
    rig.start(0);
    assert_eq!(rig.http(0, "GET /v1/blocked", &[]).await.0, 503);
    (1..4).for_each(|validator| rig.start(validator));
    assert_eq!(rig.get(0, "/v1/blocked").await, Some(listed));
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_are_heard_and_do_not_vote_leave_no_fault_to_spare() {
    let mut rig = Rig::new(2_000, 0);
    rig.await_log();
    (0..4).for_each(|validator| rig.start(validator));
    let hears_all = async || (rig.validator(0).status().reachable.len() >= 3).then_some(());
    eventually("every member", hears_all).await;
    let metrics = String::from_utf8(rig.http(0, "GET /metrics", &[]).await.1).unwrap();
    assert!(metrics.contains("spare_faults -3"), "{metrics}");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_lists_a_blocked_relay_that_has_reached_only_the_others() {
    let rig = Rig::started(60_000).await;
    let listed = report_blocking(&rig).await;
    let elsewhere = rig.get(1, "/v1/blocked").await;
    rig.finish().await;
    assert!(elsewhere == Some(listed), "it does not list a report that it missed");
}

/// The relay tells the first validator that it is blocked. Returns that validator's list.
async fn report_blocking(rig: &Rig) -> serde_json::Value {
    rig.get(0, "/v1/supply").await;
    let time = rig.validator(0).status().time_ms;
    let report = BlockingReport { time, blocked: Some(Blocked { since: time, complaints: 3 }) };
    let report = Request::ReportBlocking(Signed::new(rig.network.id(), &rig.relay, report));
    rig.through(0).ask_all(&report).await.unwrap();
    let listed = rig.get(0, "/v1/blocked").await.unwrap();
    assert_eq!(listed[0]["complaints"], 3);
    listed
}
