//! Floods that never reach the log: of connections, of pages left unread, and of the directory.

use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::process::Command;
use std::task::Poll;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    BlindedMessage, Challenge, Digest, Discover, Epoch, EraNumber, IpPrefix, Note, Outcome,
    ProofOfWork, Signed, TxResult,
};
use tollgate_validator::RateLimits;

use crate::rig::{Rig, eventually};

pub const FLOODER: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 66));
const NEIGHBOUR: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 67));

/// These floods are of the port and of the queues, so none of them is asked for work.
pub fn asking_no_work(epoch_ms: u64, port_us_per_s: NonZeroU32) -> Rig {
    let mut rig = Rig::new(epoch_ms, 0);
    let free = NonZeroU32::MAX;
    rig.allow(RateLimits {
        port_us_per_s,
        work_us_per_s: free,
        all_work_us_per_s: free,
        ..RateLimits::default()
    });
    rig.set_workers(2);
    rig
}

async fn started(port_us_per_s: NonZeroU32) -> Rig {
    let mut rig = asking_no_work(600_000, port_us_per_s);
    for validator in 0..4 {
        rig.start(validator);
    }
    rig.bond_relay().await;
    rig
}

async fn call(rig: &Rig, from: IpAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_nodelay(true).unwrap();
    socket.bind((from, 0).into()).unwrap();
    socket.connect(rig.endpoints[0].api.parse().unwrap()).await.unwrap()
}

/// Asks for one page after another, and counts those that come before it is hung up on.
async fn pages(mut stream: TcpStream, at_most: usize) -> usize {
    for came in 0..at_most {
        let mut head = Vec::new();
        let _ = stream.write_all(b"HEAD /page.css HTTP/1.1\r\n\r\n").await;
        while !head.ends_with(b"\r\n\r\n") {
            if !stream.read_buf(&mut head).await.is_ok_and(|bytes| bytes > 0) {
                return came;
            }
        }
    }
    at_most
}

/// A request that takes a pairing to refuse.
pub async fn forged_pass(rig: &Rig) -> Request {
    let outcome = Outcome { transaction: Digest::ZERO, result: TxResult::Pass(rig.user.public()) };
    let tip = eventually("a checkpoint", async || rig.uplink.tip().await.ok()).await;
    let pass = Authority::default().prove(outcome, tip);
    let request = Request::Discover(Signed::new(rig.network.id(), &rig.user, Discover { pass }));
    let answer = async || rig.validator(0).answer(request.clone(), IpPrefix::of(NEIGHBOUR)).await;
    let refused = async || (answer().await == Err(RpcError::Forbidden)).then_some(());
    eventually("the directory", refused).await;
    request
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_line_that_has_had_its_time_is_not_heard_and_a_proof_of_work_buys_only_so_much() {
    const FLOOD: usize = 50_000;
    let rig = started(NonZeroU32::new(10).unwrap()).await;
    assert!(pages(call(&rig, FLOODER).await, FLOOD).await < FLOOD);
    assert_eq!(pages(call(&rig, FLOODER).await, 1).await, 0);

    let pay = async |nonce: &dyn Fn(Challenge) -> u64| {
        let mut stream = call(&rig, FLOODER).await;
        let mut challenge = [0; Challenge::BYTES];
        stream.write_u8(Challenge::ASK).await.unwrap();
        stream.read_exact(&mut challenge).await.unwrap();
        stream.write_u64(nonce(borsh::from_slice(&challenge).unwrap())).await.unwrap();
        pages(stream, FLOOD).await
    };
    assert_eq!(
        pay(&|challenge| (0..)
            .find(|&nonce| !ProofOfWork { challenge, nonce }.is_valid())
            .unwrap())
        .await,
        0
    );
    // The validator waits 10 s for a proof. On a busy machine an unlucky search takes longer, and proves nothing.
    let was_late = std::cell::Cell::new(false);
    let search = |challenge: Challenge| {
        let began = std::time::Instant::now();
        let nonce = challenge.search(0..).unwrap().nonce;
        was_late.set(began.elapsed().as_secs() >= 9);
        nonce
    };
    let mut bought = 0;
    for _ in 0..5 {
        bought = pay(&search).await;
        if bought > 0 || !was_late.get() {
            break;
        }
    }
    assert!((1..FLOOD).contains(&bought), "{bought} pages");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relays_claims_are_saved_at_the_first_call_while_what_it_forwards_is_hung_up_on() {
    let rig = started(NonZeroU32::MIN).await;
    let channel = rig.open_channel().await;
    let request = forged_pass(&rig).await;
    let uplink = rig.through(0);
    let forward = async || join_all((0..100).map(|_| uplink.ask(&request, Some))).await;
    assert!(forward().await.contains(&Err(RpcError::Unreachable.into())));
    let flood = async {
        loop {
            forward().await;
        }
    };
    let claims = async {
        for total in 1..=5 {
            uplink
                .submit(rig.claims(&rig.relay, vec![rig.receipt(&channel, total)]))
                .await
                .unwrap();
        }
    };
    tokio::select! {
        () = flood => {}
        () = claims => {}
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_line_cannot_fill_the_queue_for_the_mint() {
    let rig = started(NonZeroU32::MAX).await;
    rig.get(0, "/v1/supply").await;
    let notes = Request::Mint(EraNumber::GENESIS, vec![BlindedMessage([1; 48]); Note::MAX_AT_ONCE]);
    let mut waiting = Vec::new();
    let mut refused = Vec::new();
    // Each of four members has room for 500 notes a core in large requests, and one line gets half.
    let room = 500 * std::thread::available_parallelism().unwrap().get() / Note::MAX_AT_ONCE;
    for from in vec![FLOODER; room].into_iter().chain([NEIGHBOUR]) {
        // Nothing polls it again, so it keeps its place. Out of Tokio's budget, it would not even take one.
        let answer = rig.validator(0).answer(notes.clone(), IpPrefix::of(from));
        let mut answer = Box::pin(tokio::task::unconstrained(answer));
        match futures::poll!(&mut answer) {
            Poll::Pending => waiting.push(answer),
            Poll::Ready(reply) => refused.push((from, reply)),
        }
    }
    assert_eq!(refused, vec![(FLOODER, Err(RpcError::MintBehind)); room - room / 2]);
    drop(waiting);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_line_that_reads_no_page_is_soon_given_no_more_and_others_still_are() {
    let mut rig = Rig::new(600_000, 0);
    rig.allow(RateLimits { port_us_per_s: NonZeroU32::MAX, ..RateLimits::default() });
    rig.start(0);
    let mut deaf = h2::client::Builder::new();
    let handshake = deaf.initial_window_size(0).handshake::<_, &[u8]>(call(&rig, FLOODER).await);
    let (mut requests, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let mut unread: Vec<hyper::Response<_>> = Vec::new();
    while unread.last().is_none_or(|page| page.status() == 200) {
        assert!(unread.len() < 60_000, "pages pile up without end");
        let ask = |_| {
            let request = hyper::Request::get("http://test/page.css").body(()).unwrap();
            requests.send_request(request, true).unwrap().0
        };
        let pages = join_all((0..100).map(ask)).await;
        unread.extend(pages.into_iter().map(Result::unwrap));
    }
    assert_eq!(rig.http(0, "GET /page.css", &[]).await.0, 200);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_that_cannot_be_charged_do_not_pile_up_on_a_connection_for_ever() {
    let mut rig = Rig::new(600_000, 0);
    rig.allow(RateLimits { port_us_per_s: NonZeroU32::MAX, ..RateLimits::default() });
    rig.start(0);
    for (method, path, is_charged) in
        [("GET", "nothing", false), ("HEAD", "page.css", false), ("GET", "page.css", true)]
    {
        let handshake = h2::client::handshake(call(&rig, FLOODER).await);
        let (mut requests, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        let mut answered = 0;
        while answered < 40_000 {
            let ask = |_| {
                let request = hyper::Request::builder().method(method);
                let request = request.uri(format!("http://test/{path}")).body(()).unwrap();
                let sent = requests.send_request(request, true);
                async {
                    let mut body = sent?.0.await?.into_body();
                    while let Some(chunk) = body.data().await {
                        body.flow_control().release_capacity(chunk?.len())?;
                    }
                    Ok::<_, h2::Error>(())
                }
            };
            let Ok(pages) = try_join_all((0..20).map(ask)).await else { break };
            answered += pages.len();
        }
        assert!(answered > 1_000 && (answered == 40_000) == is_charged, "{path}: {answered}");
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_of_history_get_one_thread_even_if_they_hang_up() {
    let rig = Rig::started(1_000).await;
    rig.settle(0, 6).await;
    // Opening a pipe blocks, as a long read would, until somebody opens its other end.
    let mut files: Vec<_> = fs::read_dir(rig.data(0).join("epochs")).unwrap().flatten().collect();
    files.sort_by_key(|file| file.file_name().to_str().unwrap().parse().unwrap_or(u64::MAX));
    let first = files[0].path();
    fs::remove_file(&first).unwrap();
    assert!(Command::new("mkfifo").arg(&first).status().unwrap().success());
    let is_answered = async |request| {
        let answer = rig.validator(0).answer(request, IpPrefix::of(FLOODER));
        timeout(Duration::from_millis(500), answer).await.is_ok()
    };
    let mut answered = Vec::new();
    for request in [
        Request::Payouts(Epoch(0), 0),
        Request::Payouts(Epoch(1), 0),
        Request::Measurements(Epoch(2), 0),
    ] {
        answered.push(is_answered(request).await);
    }
    let pipe = fs::File::options().read(true).write(true).open(&first).unwrap();
    fs::remove_file(&first).unwrap();
    drop(pipe);
    assert_eq!(answered, [false; 3]);
    rig.settle(0, 1).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sealed_request_is_charged_for_its_body_while_it_waits_for_a_key() {
    use tollgate_protocol::{Epoch, Gateway, GatewaySecret};

    const BODY_BYTES: usize = 500_000;
    let rig = Rig::started(600_000).await;
    let gateway = Gateway::new(&Authority::default().certify(GatewaySecret { from: Epoch(1) }));
    let (sealed, _) = gateway.key().seal(&vec![0; BODY_BYTES], 0).unwrap();
    let request = Request::Sealed(sealed);
    let uplink = rig.through(0);
    let wait = async {
        loop {
            _ = uplink.ask_all(&request).await;
        }
    };
    // A body is also charged for the moment in which it arrives.
    let is_charged = async || {
        for _ in 0..20 {
            (rig.validator(0).charged_memory() > BODY_BYTES).then_some(())?;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Some(())
    };
    tokio::select! {
        () = wait => {}
        () = eventually("it to stay charged", is_charged) => {}
    }
    rig.finish().await;
}
