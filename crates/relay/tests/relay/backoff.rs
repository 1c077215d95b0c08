//! How claims are sent and repeated when validators are slow, behind, down or lying, on virtual time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    ByteCount, Checkpoint, Claims, Digest, Epoch, Outcome, Params, Receipt, Refusal, SecretKey,
    Signed, Timestamp, Transaction, TxResult, Version,
};
use tollgate_relay::{Claimer, LedgerTime, PendingClaims, ReceiptStore, submit_claims};
use tollgate_uplink::{Route, Uplink};

const EPOCH_MS: u64 = 600_000;

/// Gives one error, after a delay, until it recovers.
struct Validator {
    error: RpcError,
    delay: Duration,
    recovers: Option<Instant>,
    asked: AtomicUsize,
}

#[async_trait::async_trait]
impl Route for Validator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.asked.fetch_add(1, Relaxed);
        if self.recovers.is_none_or(|at| Instant::now() < at) {
            sleep(self.delay).await;
            return Err(self.error.clone());
        }
        Ok(acknowledge(&request, Some(Epoch(0))))
    }
}

/// Saves everything after a delay, and counts the batches.
struct SlowValidator {
    delay: Duration,
    settled: Option<Epoch>,
    batches: AtomicUsize,
}

#[async_trait::async_trait]
impl Route for SlowValidator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if !matches!(rpc::decode_request(&request), Ok(Request::Submit(_))) {
            return Err(RpcError::Busy);
        }
        self.batches.fetch_add(1, Relaxed);
        sleep(self.delay).await;
        Ok(acknowledge(&request, self.settled))
    }
}

/// A relay's receipts, from the start of epoch 1 on.
struct Store {
    began: Instant,
    pending: Mutex<PendingClaims>,
}

impl Store {
    fn now(&self) -> LedgerTime {
        let now = Timestamp(EPOCH_MS + self.began.elapsed().as_millis() as u64);
        LedgerTime { now, epoch: Epoch(1), epoch_ends: Timestamp(2 * EPOCH_MS) }
    }
}

impl ReceiptStore for &Store {
    fn time(&self, uplink: &Uplink) -> Option<LedgerTime> {
        let time = self.now();
        Some(uplink.latest().map_or(time, |latest| LedgerTime::new(time.now, &latest)))
    }

    fn with_pending<R>(&self, act: impl FnOnce(&mut PendingClaims) -> R) -> R {
        act(&mut self.pending.lock())
    }

    fn handle_saved(&self, claims: &Claims, _: Epoch, refused: &[(u16, Refusal)], _: ByteCount) {
        self.pending.lock().handle_saved(claims, refused);
    }
}

fn authority() -> Authority {
    Authority::new(Params::for_epoch_ms(EPOCH_MS), Vec::new())
}

fn first_checkpoint(settled: Option<Epoch>) -> Checkpoint {
    Checkpoint {
        height: 1,
        time: Timestamp(EPOCH_MS),
        epoch: Epoch(1),
        epoch_ends: Timestamp(2 * EPOCH_MS),
        settled,
        outcomes: Digest::ZERO,
        version: Version::SECOND,
        upgrade_at: None,
    }
}

/// The proof that a request's claims were saved in epoch 1.
fn acknowledge(request: &[u8], settled: Option<Epoch>) -> Bytes {
    let Ok(Request::Submit(claims)) = rpc::decode_request(request) else { unreachable!() };
    let result = TxResult::Saved { epoch: Epoch(1), refused: Vec::new(), total: ByteCount(0) };
    let outcome = Outcome { transaction: claims.digest(), result };
    let proof = authority().prove(outcome, first_checkpoint(settled));
    rpc::encode(&rpc::Reply::Ok(Response::Proof(proof))).into()
}

/// How many batches a relay sends in five minutes.
async fn batches_sent(answer_s: u64, settled: Option<Epoch>) -> usize {
    let delay = Duration::from_secs(answer_s);
    let validator = Arc::new(SlowValidator { delay, settled, batches: AtomicUsize::new(0) });
    let network = authority().network().clone();
    claim_for(Uplink::new(network, vec![validator.clone()]), 299).await;
    validator.batches.load(Relaxed)
}

/// Runs a relay for so many seconds from the start of epoch 1, while one user signs for a byte in each.
async fn claim_for(uplink: Uplink, seconds: u64) {
    let network = uplink.network().clone();
    let key = SecretKey::generate();
    let pending = PendingClaims::new(key.id(), &Params::for_epoch_ms(EPOCH_MS), Vec::new());
    let store = Store { began: Instant::now(), pending: Mutex::new(pending) };
    let user = SecretKey::generate();
    let signing = async {
        for total in 1..=seconds {
            let receipt = *Receipt::sign(network.id(), &user, ByteCount(total));
            store.pending.lock().handle_receipt(receipt, ByteCount(1), store.now());
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        () = signing => {}
        () = Claimer { key, uplink, store: &store }.run() => {}
    }
}

fn validator(error: RpcError, delay_ms: u64, recovers: Option<Instant>) -> Arc<Validator> {
    let delay = Duration::from_millis(delay_ms);
    Arc::new(Validator { error, delay, recovers, asked: AtomicUsize::new(0) })
}

/// An uplink to one liar and three honest validators, and a batch to send over it.
fn one_of_four(liar: Arc<Validator>, honest: &Arc<Validator>) -> (Uplink, Transaction) {
    let routes = [&liar, honest, honest, honest].map(|route| route.clone() as _);
    let network = authority().network().clone();
    let claims = Claims { receipts: Vec::new(), close: Vec::new() };
    let claims = Transaction::Claims(Signed::new(network.id(), &SecretKey::generate(), claims));
    (Uplink::new(network, routes.into()), claims)
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_says_busy_does_not_hide_that_the_others_are_back() {
    for outage_ms in (10_000..40_000).step_by(700) {
        let back = Instant::now() + Duration::from_millis(outage_ms);
        let honest = validator(RpcError::Unreachable, 0, Some(back));
        let (uplink, claims) = one_of_four(validator(RpcError::Busy, 0, None), &honest);
        while submit_claims(&uplink, claims.clone()).await.is_err() {}
        let late = back.elapsed();
        assert!(late <= Duration::from_millis(1_250), "the claims were {late:?} late");
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_has_the_last_word_does_not_hide_that_the_others_are_behind() {
    let honest = validator(RpcError::Busy, 0, Some(Instant::now() + Duration::from_secs(60)));
    let (uplink, claims) = one_of_four(validator(RpcError::Forbidden, 9_000, None), &honest);
    assert!(submit_claims(&uplink, claims).await.is_ok(), "the batch was given up for a new one");
    let asked = honest.asked.load(Relaxed) / 3;
    assert!(asked <= 25, "each busy validator was asked {asked} times in a minute");
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_says_not_yet_does_not_keep_a_batch_that_the_others_refuse() {
    let honest = validator(RpcError::NotAdmitted(Refusal::UnknownChannel), 0, None);
    let (uplink, claims) = one_of_four(validator(RpcError::NotYet, 500, None), &honest);
    let answer = timeout(Duration::from_secs(5), submit_claims(&uplink, claims)).await;
    assert!(answer.is_ok(), "the batch is still being repeated");
}

#[tokio::test(start_paused = true)]
async fn slow_validators_are_sent_no_more_than_prompt_ones_even_in_a_grace() {
    let prompt = batches_sent(0, Some(Epoch(0))).await;
    assert_eq!(batches_sent(7, Some(Epoch(0))).await, prompt, "slow answers brought more work");
    for answer_s in [7, 25] {
        assert_eq!(batches_sent(answer_s, None).await, prompt, "a slow grace brought more work");
    }
}

/// Epoch 0 ends when this begins. The log halts 1 s later, and on its return puts that end 10 s ahead.
struct Halting {
    began: Instant,
    halt_ms: u64,
    /// When each batch came, and its total.
    saved: Mutex<Vec<(u64, ByteCount)>>,
}

impl Halting {
    fn checkpoint(&self) -> Checkpoint {
        let elapsed_ms = self.began.elapsed().as_millis() as u64;
        let postponed_ms = if elapsed_ms < 1_000 { 0 } else { 1_000 + self.halt_ms + 10_000 };
        Checkpoint {
            height: 1 + elapsed_ms,
            time: Timestamp(EPOCH_MS + elapsed_ms),
            epoch_ends: Timestamp(2 * EPOCH_MS + postponed_ms),
            ..first_checkpoint(None)
        }
    }
}

#[async_trait::async_trait]
impl Route for Halting {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let elapsed_ms = self.began.elapsed().as_millis() as u64;
        if (1_000..1_000 + self.halt_ms).contains(&elapsed_ms) {
            return Err(RpcError::Unreachable);
        }
        match rpc::decode_request(&request) {
            Ok(Request::Tip) => {
                let tip = Response::Tip(authority().certify(self.checkpoint()));
                Ok(rpc::encode(&rpc::Reply::Ok(tip)).into())
            }
            Ok(Request::Submit(Transaction::Claims(claims))) => {
                self.saved.lock().push((elapsed_ms, claims.unverified().receipts[0].total));
                Ok(acknowledge(&request, None))
            }
            _ => Err(RpcError::Busy),
        }
    }
}

/// Shows checkpoints from before the halt, each a block higher, and otherwise is honest.
struct Stale(Mutex<Checkpoint>, Arc<Halting>);

#[async_trait::async_trait]
impl Route for Stale {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if !matches!(rpc::decode_request(&request), Ok(Request::Tip)) {
            return self.1.exchange(request).await;
        }
        let mut old = self.0.lock();
        old.height += 1;
        Ok(rpc::encode(&rpc::Reply::Ok(Response::Tip(authority().certify(*old)))).into())
    }
}

#[tokio::test(start_paused = true)]
async fn what_came_during_an_outage_is_claimed_at_the_postponed_end_though_no_claim_was_waiting() {
    for halt_ms in [5_100, 8_000, 17_000, 90_000] {
        let ledger = Arc::new(Halting { began: Instant::now(), halt_ms, saved: Mutex::default() });
        let uplink = Uplink::new(authority().network().clone(), Vec::new());
        let liar = Arc::new(Stale(ledger.checkpoint().into(), ledger.clone()));
        let mut routes: Vec<Arc<dyn Route>> = vec![liar; 6];
        routes.push(ledger.clone());
        uplink.set_ranked_routes(routes);
        uplink.observe(ledger.checkpoint());
        let postponed_ms = 1_000 + halt_ms + 10_000;
        claim_for(uplink, postponed_ms / 1_000 + 2).await;
        let (at_ms, total) = *ledger.saved.lock().last().unwrap();
        assert!((postponed_ms..postponed_ms + 100).contains(&at_ms), "{at_ms} ms after {halt_ms}");
        assert_eq!(total, ByteCount(postponed_ms / 1_000 + 1));
    }
}
