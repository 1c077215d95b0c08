//! A wallet asks no more of the mint than it must, since a whole crowd does the same.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{Action, Amount, Params};
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::{RequestId, Usage};

use crate::accounting::{CLIENT, EPOCH, FUNDS, SIZE, World};

/// What all validators' mints have in common.
#[derive(Default)]
struct Mint {
    is_busy: AtomicBool,
    asked_notes: AtomicUsize,
}

struct Validator(Uplink, Arc<Mint>);

#[async_trait]
impl Route for Validator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Self(ledger, mint) = self;
        let request = rpc::decode_request(&request).unwrap();
        if let Request::Mint(_, notes) = &request {
            if mint.is_busy.load(Relaxed) {
                return Err(RpcError::Busy);
            }
            mint.asked_notes.fetch_add(notes.len(), Relaxed);
        }
        let mut reply: Reply = ledger.ask(&request, Some).await.or(Err(RpcError::NotYet));
        if let Ok(Response::Withdrawn(_, signatures)) = &mut reply {
            signatures.retain(|_| !mint.is_busy.load(Relaxed));
        }
        Ok(rpc::encode(&reply).into())
    }
}

#[tokio::test(start_paused = true)]
async fn notes_that_a_busy_mint_turned_away_are_then_asked_of_one_validator() {
    let world = World::new(FUNDS).await;
    let mint = Arc::new(Mint::default());
    let routes = (0..7).map(|_| Arc::new(Validator(world.chain.uplink(), mint.clone())) as _);
    let uplink = Uplink::new(world.chain.network().clone(), routes.collect());
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    sleep(EPOCH).await;

    mint.is_busy.store(true, Relaxed);
    wallet.expect(CLIENT);
    sleep(EPOCH).await;
    mint.asked_notes.store(0, Relaxed);
    mint.is_busy.store(false, Relaxed);
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().notes, Amount(8 * SIZE.value().0));
    assert_eq!(mint.asked_notes.load(Relaxed), 2);
}

#[tokio::test(start_paused = true)]
async fn a_large_stock_is_bought_no_faster_than_a_few_times_its_use() {
    const COUNT: u64 = 900;
    let epoch = 60 * EPOCH;
    let params = Params::for_epoch_ms(epoch.as_millis() as u64);
    let world = World::under(params, Amount(1 << 40)).await;
    let wallet = world.wallet().await;
    let stock = || wallet.balance().notes.0 / SIZE.value().0;
    wallet.expect(Usage::Prober(Amount(COUNT * SIZE.value().0)));
    // There are 8 withdrawals to make, up to 86 s apart.
    sleep(epoch / 100).await;
    assert!((1..COUNT / 2).contains(&stock()), "{}", stock());
    sleep(epoch).await;
    assert!(stock() > COUNT / 2, "{}", stock());
}

#[tokio::test(start_paused = true)]
async fn a_wallet_whose_notes_the_mint_never_signed_in_their_era_has_them_back_in_the_next() {
    let world = World::new(FUNDS).await;
    let mint = Arc::new(Mint { is_busy: true.into(), ..Mint::default() });
    let route = Arc::new(Validator(world.chain.uplink(), mint.clone()));
    let uplink = Uplink::new(world.chain.network().clone(), vec![route]);
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    wallet.expect(CLIENT);
    world.pass_eras(1).await;
    mint.is_busy.store(false, Relaxed);
    world.open(&wallet).await.unwrap();
    assert_eq!(world.audit(&wallet).await, world.fee(1));
}

/// A validator that is slow over one request, which comes after so many others.
struct SlowOnce(Arc<tollgate_testkit::Chain>, AtomicUsize);

#[async_trait]
impl Route for SlowOnce {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if self.1.fetch_sub(1, Relaxed) == 0 {
            sleep(EPOCH / 50).await;
        }
        self.0.exchange(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_probers_wallet_catches_up_after_a_restart_whichever_answer_comes_last() {
    for slow in 0..16 {
        let world = World::new(FUNDS).await;
        let wallet = world.wallet().await;
        wallet.expect(Usage::Prober(Amount(4 * SIZE.value().0)));
        sleep(EPOCH).await;
        wallet.stop().await.unwrap();
        drop(wallet);
        sleep(EPOCH).await;
        world.chain.restart_from(&world.chain.backup());
        let uplink =
            world.chain.uplink_over(vec![Arc::new(SlowOnce(world.chain.clone(), slow.into()))]);
        let began = tokio::time::Instant::now();
        let wallet = world.wallet_in(world.folder.path(), uplink).await;
        // A prober renews its bond first.
        let action = Action::Transfer { to: wallet.account(), amount: Amount(1) };
        wallet.payment(RequestId::random()).act(action).await.unwrap();
        wallet.catch_up().await.unwrap();
        assert!(began.elapsed() < EPOCH / 2, "it took {:?}", began.elapsed());
    }
}
