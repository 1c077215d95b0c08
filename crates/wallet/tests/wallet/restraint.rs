//! A wallet asks no more of the mint than it must, since a whole crowd does the same.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;
use tollgate_protocol::rpc::{self, Reply, Request, RpcError};
use tollgate_protocol::{Amount, Params};
use tollgate_uplink::{Route, Uplink};

use crate::accounting::{EPOCH, FUNDS, SIZE, World};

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
        if let Request::Mint(notes) = &request {
            if mint.is_busy.load(Relaxed) {
                return Err(RpcError::Busy);
            }
            mint.asked_notes.fetch_add(notes.len(), Relaxed);
        }
        let reply: Reply = ledger.ask(&request, Some).await.or(Err(RpcError::NotYet));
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
    wallet.expect(SIZE, 8);
    sleep(EPOCH).await;
    mint.asked_notes.store(0, Relaxed);
    mint.is_busy.store(false, Relaxed);
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().notes, Amount(8 * SIZE.value().0));
    assert_eq!(mint.asked_notes.load(Relaxed), 8);
}

#[tokio::test(start_paused = true)]
async fn a_large_stock_is_bought_no_faster_than_a_few_times_its_use() {
    const COUNT: u64 = 900;
    let epoch = 60 * EPOCH;
    let params = Params::for_epoch_ms(epoch.as_millis() as u64);
    let world = World::under(params, Amount(1 << 40)).await;
    let wallet = world.wallet().await;
    let stock = || wallet.balance().notes.0 / SIZE.value().0;
    wallet.expect(SIZE, COUNT as usize);
    // There are 8 withdrawals to make, up to 43 s apart.
    sleep(epoch / 100).await;
    assert!((1..COUNT / 2).contains(&stock()), "{}", stock());
    sleep(epoch).await;
    assert!(stock() > COUNT / 2, "{}", stock());
}

#[tokio::test(start_paused = true)]
async fn one_validator_that_is_always_busy_cannot_stop_a_wallet_that_is_owed_void_notes() {
    let epoch_ms = EPOCH.as_millis() as u64;
    let params =
        Params { generation_epochs: 2, redeem_generations: 2, ..Params::for_epoch_ms(epoch_ms) };
    let world = World::under(params, FUNDS).await;
    let honest = Arc::new(Mint::default());
    let liar = Arc::new(Mint { is_busy: true.into(), ..Mint::default() });
    let routes = [&liar, &honest, &honest, &honest]
        .map(|mint| Arc::new(Validator(world.chain.uplink(), mint.clone())) as _);
    let uplink = Uplink::new(world.chain.network().clone(), routes.into());
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    sleep(EPOCH).await;

    honest.is_busy.store(true, Relaxed);
    wallet.expect(SIZE, 2);
    sleep(12 * EPOCH).await;
    let before = wallet.balance();
    honest.is_busy.store(false, Relaxed);
    sleep(2 * EPOCH).await;
    assert!(wallet.balance().account < before.account, "it bought no notes in their place");
}
