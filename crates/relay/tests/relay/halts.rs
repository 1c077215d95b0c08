//! How often relays and users call validators that are halted, and how soon they notice the end, on virtual time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    ByteCount, Checkpoint, Claims, Digest, Epoch, Gateway, GatewaySecret, Outcome, Params, Receipt,
    Refusal, SecretKey, Signed, Timestamp, Transaction, TxResult, ValidatorId, Version,
};
use tollgate_relay::{
    Claimer, LedgerTime, PayoutPolling, PendingClaims, ReceiptStore, forward_request, submit_claims,
};
use tollgate_uplink::{Backoff, Route, Uplink};

const EPOCH_MS: u64 = 600_000;
/// From a test's start to the end of epoch 0.
const END: Duration = Duration::from_secs(100);
const TRIP: Duration = Duration::from_millis(100);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// How a validator takes what needs the ledger, while that is halted.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Manner {
    /// For so many seconds.
    Holds(u64),
    Busy,
    CatchingUp,
    Down,
    /// Holds everything for 25 s, even while the ledger runs.
    Lying,
}

struct Ledger {
    authority: Authority,
    began: Instant,
    halt: std::ops::Range<Duration>,
    /// When each request reached a validator that was up, and which.
    heard: Mutex<Vec<(Duration, usize, Request)>>,
    /// When claims were saved.
    saved: Mutex<Vec<Duration>>,
}

struct Validator(Arc<Ledger>, usize, Manner);

impl Ledger {
    fn new(halt: std::ops::Range<Duration>) -> Arc<Self> {
        let authority = Authority::new(Params::for_epoch_ms(EPOCH_MS), Vec::new());
        let began = Instant::now();
        Arc::new(Self { authority, began, halt, heard: Mutex::default(), saved: Mutex::default() })
    }

    fn uplink(self: &Arc<Self>, manners: impl IntoIterator<Item = Manner>) -> Uplink {
        let route = |(place, manner)| Arc::new(Validator(self.clone(), place, manner)) as _;
        let uplink = Uplink::new(self.authority.network().clone(), Vec::new());
        uplink.set_ranked_routes(manners.into_iter().enumerate().map(route).collect());
        uplink.observe(self.checkpoint());
        uplink
    }

    fn is_halted(&self) -> bool {
        self.halt.contains(&self.began.elapsed())
    }

    /// A halt puts the end 10 s after its own.
    fn checkpoint(&self) -> Checkpoint {
        let time = |at: Duration| Timestamp(EPOCH_MS + at.as_millis() as u64);
        let at = if self.is_halted() { self.halt.start } else { self.began.elapsed() };
        let ends = if at > self.halt.start { END.max(self.halt.end + seconds(10)) } else { END };
        Checkpoint {
            height: time(at).0,
            time: time(at),
            epoch: Epoch(0),
            epoch_ends: time(ends),
            settled: None,
            outcomes: Digest::ZERO,
            version: Version::SECOND,
            upgrade_at: None,
        }
    }

    /// Requests a second, from a minute into the halt until its end.
    fn rate(&self) -> f32 {
        let counted = self.halt.start + seconds(60)..self.halt.end;
        let count = self.heard.lock().iter().filter(|(at, ..)| counted.contains(at)).count();
        count as f32 / (counted.end - counted.start).as_secs_f32()
    }

    /// Runs until 30 s after the halt.
    async fn run(&self, task: impl Future) {
        timeout_at(self.began + self.halt.end + seconds(30), task).await.ok();
    }
}

#[async_trait::async_trait]
impl Route for Validator {
    fn validator(&self) -> Option<ValidatorId> {
        Some(ValidatorId([self.1 as u8; 32]))
    }

    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Self(ledger, place, manner) = self;
        sleep(TRIP).await;
        if *manner == Manner::Down && ledger.is_halted() {
            return Err(RpcError::Unreachable);
        }
        let request = rpc::decode_request(&request).unwrap();
        ledger.heard.lock().push((ledger.began.elapsed(), *place, request.clone()));
        let is_held =
            matches!(request, Request::Submit(_) | Request::Sealed(_) | Request::Payout(..));
        let heals = ledger.began + ledger.halt.end;
        match *manner {
            Manner::Lying if is_held => {
                sleep(seconds(25)).await;
                return Err(RpcError::NotYet);
            }
            _ if !ledger.is_halted() => {}
            Manner::CatchingUp if matches!(request, Request::Head(_) | Request::Testify(_)) => {
                // One for each life of a `Restarting` validator.
                let nonce = ledger.began.elapsed().as_secs().min(400) / 100;
                return Ok(rpc::encode(&rpc::Reply::Ok(Response::Nonce(nonce.into()))).into());
            }
            Manner::CatchingUp => return Err(RpcError::CatchingUp),
            Manner::Busy if is_held => return Err(RpcError::Busy),
            Manner::Holds(hold) if is_held => {
                sleep_until(heals.min(Instant::now() + seconds(hold))).await;
                if ledger.is_halted() {
                    return Err(RpcError::NotYet);
                }
            }
            _ => {}
        }
        let response = match request {
            Request::Tip => Response::Tip(ledger.authority.certify(ledger.checkpoint())),
            Request::Clock => Response::Clock(ledger.checkpoint().time),
            Request::Sealed(_) => Response::Sealed(Vec::new()),
            Request::Submit(transaction) => {
                let mut result = TxResult::Notes(Vec::new());
                if matches!(transaction, Transaction::Claims(_)) {
                    ledger.saved.lock().push(ledger.began.elapsed());
                    let total = ByteCount(0);
                    result = TxResult::Saved { epoch: Epoch(0), refused: Vec::new(), total };
                }
                let outcome = Outcome { transaction: transaction.digest(), result };
                Response::Proof(ledger.authority.prove(outcome, ledger.checkpoint()))
            }
            Request::Payout(..) => {
                sleep(seconds(10)).await;
                return Err(RpcError::NotYet);
            }
            _ => return Err(RpcError::NotYet),
        };
        Ok(rpc::encode(&rpc::Reply::Ok(response)).into())
    }
}

struct Store(Mutex<PendingClaims>);

impl ReceiptStore for &Store {
    fn time(&self, uplink: &Uplink) -> Option<LedgerTime> {
        Some(LedgerTime::new(uplink.now()?, &uplink.latest()?))
    }

    fn with_pending<R>(&self, act: impl FnOnce(&mut PendingClaims) -> R) -> R {
        act(&mut self.0.lock())
    }

    fn handle_saved(&self, claims: &Claims, _: Epoch, refused: &[(u16, Refusal)], _: ByteCount) {
        self.0.lock().handle_saved(claims, refused);
    }
}

/// Claims what one user signs for each second, asks for the payout, and keeps a head, for ever.
async fn relay(ledger: &Ledger, uplink: &Uplink) {
    let network = uplink.network();
    let key = SecretKey::generate();
    let store = Store(Mutex::new(PendingClaims::new(key.id(), network.params(), Vec::new())));
    let user = SecretKey::generate();
    let sign = async {
        for total in 1.. {
            let receipt = *Receipt::sign(network.id(), &user, ByteCount(total));
            let time = (&store).time(uplink).unwrap();
            store.0.lock().handle_receipt(receipt, ByteCount(1), time);
            sleep(seconds(1)).await;
        }
    };
    let collect = async {
        sleep_until(ledger.began + END).await;
        uplink.follow_payout(Epoch(0), key.id(), |_| {}).await;
    };
    // No head here is genuine, so it begins to keep one only where that would be so anyway.
    let folder = tempfile::tempdir().unwrap();
    let remember = async {
        sleep_until(ledger.began + ledger.halt.start).await;
        let remember = uplink.remember(&folder.path().join("head"), Some(key.clone()));
        timeout_at(ledger.began + ledger.halt.end, remember).await.ok();
    };
    let claim = Claimer { key: key.clone(), uplink: uplink.clone(), store: &store }.run();
    tokio::join!(sign, collect, remember, claim);
}

/// Reads its account until that works, with a wallet's pauses. Returns when it did.
async fn insist(uplink: &Uplink) -> Instant {
    let mut backoff = Backoff::default();
    while uplink
        .purses(Vec::new())
        .await
        .is_err_and(|error| error != tollgate_uplink::CallError::Forged)
    {
        backoff.pause().await;
    }
    Instant::now()
}

#[tokio::test(start_paused = true)]
async fn in_a_long_halt_a_relay_asks_once_in_four_seconds_and_is_saved_before_the_postponed_end() {
    use Manner::*;
    let committees = [
        vec![Holds(10); 4],
        vec![Holds(25); 4],
        vec![Holds(10); 31],
        vec![Busy; 31],
        vec![CatchingUp; 4],
        vec![CatchingUp, CatchingUp, Holds(10), Holds(10)],
        vec![Lying, Holds(10), Holds(10), Holds(10)],
        vec![Lying, Down, Down, Down],
        vec![Holds(10), Down, Down, Holds(10)],
        [vec![Down; 11], vec![Holds(25); 20]].concat(),
    ];
    for (committee, more_s) in committees.into_iter().zip(0..) {
        let ledger = Ledger::new(END - seconds(3)..END + seconds(780 + more_s));
        ledger.run(relay(&ledger, &ledger.uplink(committee.clone()))).await;
        // A quorum that is catching up may start afresh at any moment, so each is shown the head every 3 s.
        let most = if committee == [CatchingUp; 4] { 0.25 + 4.0 / 3.0 } else { 0.25 };
        assert!(ledger.rate() <= most, "{} a second, with {committee:?}", ledger.rate());
        let saved = ledger.saved.lock().iter().copied().find(|at| *at >= ledger.halt.end);
        let late = saved.expect("the relay is asleep") - ledger.halt.end;
        let holds = committee.iter().all(|manner| matches!(manner, Holds(_) | Down));
        // Each dead validator that is dialled between two questions takes a trip.
        let most = if holds { seconds(2) } else { seconds(10) };
        assert!(late <= most, "{late:?} late, with {committee:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_user_with_many_calls_asks_seldom_and_is_late_by_a_quarter_of_the_outage_at_most() {
    for manner in [Manner::Holds(10), Manner::Busy, Manner::CatchingUp] {
        for halt_s in [2, 8, 30, 780] {
            let ledger = Ledger::new(Duration::ZERO..seconds(halt_s));
            let uplink = ledger.uplink([manner; 3]);
            let done = join_all((0..16).map(|_| insist(&uplink))).await.into_iter().min().unwrap();
            let late = done - (ledger.began + ledger.halt.end);
            // A quarter of the time until the answer, with its jitter.
            let most = (seconds(halt_s) * 2 / 5).min(seconds(22)) + seconds(1);
            assert!(late <= most, "{late:?} late after {halt_s} s of {manner:?}");
            assert!(halt_s < 60 || ledger.rate() <= 0.06, "{} with {manner:?}", ledger.rate());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn however_often_its_users_ask_a_stalled_relay_forwards_little_and_then_all_at_once() {
    let ledger = Ledger::new(END - seconds(3)..END + seconds(300));
    let uplink = ledger.uplink([Manner::Holds(10); 10]);
    let secret = ledger.authority.certify(GatewaySecret { from: Epoch(0) });
    let sealed = Request::Sealed(Gateway::new(&secret).key().seal(&[], 0).unwrap().0);
    let user = async || {
        sleep_until(ledger.began + END).await;
        while forward_request(&uplink, &rpc::encode(&sealed)).await.is_err() {
            forward_request(&uplink, &rpc::encode(&Request::Tip)).await.unwrap();
        }
        ledger.began.elapsed()
    };
    let done = tokio::select! {
        done = join_all((0..50).map(|_| user())) => done,
        () = relay(&ledger, &uplink) => unreachable!(),
    };
    assert!(ledger.rate() <= 1.0, "{} a second", ledger.rate());
    assert!(done.into_iter().max().unwrap() <= ledger.halt.end + seconds(2));
}

#[tokio::test(start_paused = true)]
async fn closing_claims_get_past_every_liar_though_other_calls_have_drained_the_budget() {
    let ledger = Ledger::new(100 * END..100 * END);
    sleep(END).await;
    // Each of these liars says at once that it is behind.
    struct Behind;
    #[async_trait::async_trait]
    impl Route for Behind {
        async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
            Err(RpcError::Busy)
        }
    }
    let uplink = ledger.uplink([Manner::Holds(10); 21]);
    let liar: Arc<dyn Route> = Arc::new(Behind);
    let liars = vec![liar; 10];
    let all = [liars.clone(), uplink.routes().to_vec()].concat();
    uplink.set_ranked_routes(liars);
    timeout_at(Instant::now() + seconds(60), insist(&uplink)).await.unwrap_err();
    uplink.set_ranked_routes(all);
    let claims = Claims { receipts: Vec::new(), close: Vec::new() };
    let claims = Signed::new(uplink.network().id(), &SecretKey::generate(), claims);
    let began = Instant::now();
    submit_claims(&uplink, Transaction::Claims(claims)).await.unwrap();
    assert_eq!(began.elapsed(), TRIP);
}

/// Lives one life in each manner, of 100 s from the end on. It is down for a while before each but the first.
struct Restarting {
    lives: Vec<Validator>,
    down: Duration,
}

#[async_trait::async_trait]
impl Route for Restarting {
    fn validator(&self) -> Option<ValidatorId> {
        self.lives[0].validator()
    }

    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let first = self.lives[0].0.began + END;
        let life = (Instant::now() - first).as_secs() / 100;
        let life = life.min(self.lives.len() as u64 - 1);
        let started = first + seconds(100 * life);
        if life > 0 && Instant::now() < started + self.down {
            return Err(RpcError::Unreachable);
        }
        let reply = timeout_at(started + seconds(100), self.lives[life as usize].exchange(request));
        reply.await.unwrap_or(Err(RpcError::Unreachable))
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_relay_calls_a_quorum_that_starts_afresh_while_it_listens_however_often() {
    use Manner::*;
    let stories = [
        vec![Holds(10), CatchingUp, CatchingUp, CatchingUp],
        vec![Holds(10), Holds(10), Holds(25), CatchingUp],
        vec![CatchingUp, Holds(10), CatchingUp, CatchingUp],
    ];
    for (manners, down) in stories.iter().flat_map(|it| [1, 20].map(|down| (it, seconds(down)))) {
        let ledger = Ledger::new(END - seconds(3)..END + seconds(350));
        let uplink = ledger.uplink([]);
        let lives =
            |place| manners.iter().map(|it| Validator(ledger.clone(), place, *it)).collect();
        let route = |place| Arc::new(Restarting { lives: lives(place), down }) as _;
        uplink.set_routes((0..4).map(route).collect());
        ledger.run(relay(&ledger, &uplink)).await;
        let heard = ledger.heard.lock();
        for life in 1..4 {
            let started = END + seconds(100 * life) + down;
            let listening = started..started + seconds(6);
            let is_fresh = manners[life as usize] == CatchingUp;
            let is_shown = |request: &Request| match request {
                Request::Testify(_) => true,
                Request::Head(_) => !is_fresh,
                _ => false,
            };
            let shown = heard.iter().filter(|(at, _, it)| is_shown(it) && listening.contains(at));
            let shown = BTreeSet::from_iter(shown.map(|(_, place, _)| *place));
            // Once two of four have seen the head and serve, the others are no quorum.
            let least = if is_fresh { 4 } else { 2 };
            assert!(shown.len() >= least, "life {life} of {manners:?}, after {down:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn in_an_epochs_last_seconds_a_relay_calls_one_validator_though_that_one_is_slow() {
    let ledger = Ledger::new(END - seconds(7)..END + seconds(2));
    let uplink = ledger.uplink([Manner::Holds(10); 31]);
    let key = SecretKey::generate();
    let last_call = async {
        sleep_until(ledger.began + END - seconds(5)).await;
        let claims = Claims { receipts: Vec::new(), close: Vec::new() };
        let claims = Transaction::Claims(Signed::new(uplink.network().id(), &key, claims));
        tokio::join!(
            submit_claims(&uplink, claims),
            uplink.follow_payout(Epoch(0), key.id(), |_| {})
        )
    };
    timeout_at(ledger.began + END + seconds(1), async {
        tokio::join!(last_call, relay(&ledger, &uplink))
    })
    .await
    .ok();
    let heard = ledger.heard.lock();
    let called = |during: std::ops::Range<Duration>| {
        let calls = heard
            .iter()
            .filter(|(at, _, request)| during.contains(at) && !matches!(request, Request::Head(_)));
        BTreeSet::from_iter(calls.map(|(_, place, _)| *place)).len()
    };
    assert_eq!(called(END - seconds(7)..END), 1);
    assert_eq!(
        called(END..END + seconds(1)),
        3,
        "the copies that get past censors must leave on time"
    );
}

#[tokio::test(start_paused = true)]
async fn a_payout_is_asked_of_a_live_validator_though_a_third_went_just_after_they_had_answered() {
    /// Falls silent a second after the end.
    struct Going(Validator);
    #[async_trait::async_trait]
    impl Route for Going {
        async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
            match timeout_at(self.0.0.began + END + seconds(1), self.0.exchange(request)).await {
                Ok(reply) => reply,
                Err(_) => std::future::pending().await,
            }
        }
    }
    let ledger = Ledger::new(100 * END..100 * END);
    let uplink = ledger.uplink([Manner::Holds(10); 10]);
    let going = |place| Arc::new(Going(Validator(ledger.clone(), place, Manner::Holds(10)))) as _;
    uplink.set_ranked_routes((0..3).map(going).chain(uplink.routes()[3..].to_vec()).collect());
    sleep(END).await;
    let polling =
        uplink.with_hedge_delay(PayoutPolling::new(uplink.network().params()).hedge_delay);
    let key = SecretKey::generate();
    let closing = async {
        sleep(4 * TRIP).await;
        let claims = Claims { receipts: Vec::new(), close: Vec::new() };
        let claims = Transaction::Claims(Signed::new(uplink.network().id(), &key, claims));
        submit_claims(&uplink, claims).await.unwrap();
    };
    let both = async { tokio::join!(closing, polling.follow_payout(Epoch(0), key.id(), |_| {})) };
    timeout_at(ledger.began + END + seconds(4), both).await.unwrap_err();
    let heard = ledger.heard.lock();
    assert!(heard.iter().any(|(_, place, it)| *place >= 3 && matches!(it, Request::Payout(..))));
}
