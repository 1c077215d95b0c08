//! Callers hold up neither the log nor its witnesses, and wait where they cost nothing.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::{Router, middleware};
use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::rpc::{self, Reply, Request, RpcError};
use tollgate_protocol::{Epoch, Params, Query, Transaction, TxResult};
use tollgate_uplink::{Direct, Route};
use tollgate_validator::Hooks;

use crate::floods::asking_no_work;
use crate::rig::{Rig, eventually};

async fn ask(route: &Direct, request: Request) -> Reply {
    rpc::decode_reply(&route.exchange(rpc::encode(&request).into()).await?).unwrap()
}

/// Two of four validators, which have noticed that the log stands still, and a route to the first.
async fn halted() -> (Rig, Direct) {
    let mut rig = asking_no_work(600_000, NonZeroU32::MAX);
    (0..4).for_each(|validator| rig.start(validator));
    rig.get(0, "/v1/supply").await;
    rig.stop(2).await;
    rig.stop(3).await;
    eventually("a halt", async || rig.validator(0).status().stalled.then_some(())).await;
    let route = Direct::new(rig.network.id(), &rig.endpoints[0], None);
    (rig, route)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_a_halt_a_relays_question_is_held_until_just_before_it_gives_up_and_a_lone_users_is_not()
{
    let (rig, route) = halted().await;
    let began = Instant::now();
    let mut payout = pin!(ask(&route, Request::Payout(Epoch(0), rig.relay.id())));
    let read = Request::Submit(Transaction::query(Query::Accounts(vec![rig.user.id()])));
    tokio::select! {
        reply = &mut payout => panic!("the relay was told {reply:?} first"),
        reply = ask(&route, read) => assert_eq!(reply, Err(RpcError::NotYet)),
    }
    assert_eq!(payout.await, Err(RpcError::NotYet));
    assert!(began.elapsed() >= Duration::from_secs(25));
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_is_held_while_a_crowd_waits_for_a_halted_log_and_not_once_that_goes_on() {
    let (mut rig, route) = halted().await;
    let is_held = async || {
        let reply = timeout(Duration::from_secs(5), ask(&route, Request::Epoch(Epoch(9)))).await;
        reply.inspect(|reply| assert_eq!(*reply, Err(RpcError::NotYet))).is_err()
    };
    assert!(!is_held().await);
    let crowd = join_all((0..2_000).map(async |_| {
        loop {
            ask(&route, Request::Epoch(Epoch(0))).await.unwrap_err();
        }
    }));
    let story = async {
        let is_crowded = async || (rig.validator(0).charged_memory() > 12 << 20).then_some(());
        eventually("the crowd", is_crowded).await;
        assert!(is_held().await);
        rig.start(2);
        rig.start(3);
        eventually("a prompt refusal", async || (!is_held().await).then_some(())).await;
    };
    tokio::select! {
        _ = crowd => {}
        () = story => {}
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_leaves_the_callers_threads_and_no_other_caller_does() {
    let mut rig = Rig::new(600_000, 0);
    let _witnesses = rig.name_witnesses().map(|config| tollgate_witness::start(&config).unwrap());
    // By whether it was testimony, and whether it was read among callers.
    let seen = Arc::new(Mutex::new(BTreeMap::<(bool, bool), usize>::new()));
    let noted = seen.clone();
    let note = move |request: hyper::Request<Body>| {
        let noted = noted.clone();
        async move {
            let (head, body) = request.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
            if let Ok(request @ (Request::Testify(_) | Request::Submit(_))) =
                rpc::decode_request(&body)
            {
                let is_among_callers = std::thread::current().name() == Some("port");
                let kind = (matches!(request, Request::Testify(_)), is_among_callers);
                *noted.lock().entry(kind).or_default() += 1;
            }
            hyper::Request::from_parts(head, Body::from(body))
        }
    };
    let wrap = |routes: Router| routes.layer(middleware::map_request(note));
    rig.start_with(0, Hooks { api: Some(Box::new(wrap)), ..Hooks::default() });
    (1..4).for_each(|validator| rig.start(validator));
    let uplink = rig.through(0);
    let has_left = async || {
        uplink.account(rig.user.id()).await.ok()?;
        seen.lock().get(&(true, false)).filter(|&&requests| requests > 20).map(drop)
    };
    eventually("testimony on the log's threads", has_left).await;
    assert!(seen.lock().contains_key(&(false, true)) && !seen.lock().contains_key(&(false, false)));
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[expect(clippy::await_holding_lock, reason = "it stops the callers' threads, and no other")]
async fn while_callers_take_all_their_threads_the_log_goes_on_and_the_grace_waits_for_unread_claims()
 {
    let mut rig = Rig::with_params(Params { grace_ms: 1_000, ..Params::for_epoch_ms(20_000) }, 0);
    let gate = Arc::new(RwLock::new(()));
    let stuck = Arc::new(AtomicUsize::new(0));
    let stick = {
        let (gate, stuck) = (gate.clone(), stuck.clone());
        move || {
            stuck.fetch_add(1, Relaxed);
            drop(gate.read());
            async {}
        }
    };
    let wrap = |routes: Router| routes.route("/stick", axum::routing::get(stick));
    rig.start_with(0, Hooks { api: Some(Box::new(wrap)), ..Hooks::default() });
    (1..4).for_each(|validator| rig.start(validator));
    rig.bond_relay().await;
    let channel = rig.open_channel().await;
    let is_near_an_end = async || {
        let status = rig.validator(0).status();
        (1_500..3_000).contains(&status.epoch_ends_ms.ms_since(status.time_ms)).then_some(status)
    };
    let ending = eventually("an end to come near", is_near_an_end).await.epoch;

    // Validators in one process share those threads.
    let closed = gate.write();
    let mut callers = Vec::new();
    while stuck.load(Relaxed) < std::thread::available_parallelism().unwrap().get().div_ceil(2) {
        let mut caller = TcpStream::connect(&rig.endpoints[0].api).await.unwrap();
        caller.write_all(b"GET /stick HTTP/1.1\r\nHost: test\r\n\r\n").await.unwrap();
        callers.push(caller);
        sleep(Duration::from_millis(5)).await;
    }
    let stall = async {
        let has_ended = async || (rig.validator(0).status().epoch > ending).then_some(());
        eventually("the log to pass the end", has_ended).await;
        sleep(Duration::from_millis(1_800)).await;
        assert!(rig.validator(0).status().settled_epoch < Some(ending));
        drop(closed);
    };
    let claims = rig.claims(&rig.relay, vec![rig.receipt(&channel, 1)]);
    let (answer, ()) = tokio::join!(rig.submit(claims), stall);
    assert!(matches!(answer.result, TxResult::Saved { epoch, .. } if epoch == ending));
    rig.finish().await;
}
