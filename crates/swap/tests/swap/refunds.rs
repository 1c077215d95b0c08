//! Tokens that would be stranded in a vault.

use serde_json::json;
use tollgate_swap::{Exchange, Order, SwapError};
use tollgate_testkit::evm::Evm;

use crate::proxy::{Proxy, refusal};
use crate::rig::*;
use crate::trades::{PRICE, finish};

async fn await_wallet(rig: &Rig, exchange: &mut Exchange, tokens: u128) {
    rig.until("the refund", async || {
        exchange.advance().await.ok();
        rig.evm.tokens(Evm::WALLET) == tokens && exchange.status().open_swaps == 0
    })
    .await;
}

#[tokio::test]
async fn on_anvil_a_second_payment_of_a_finished_purchase_goes_back_even_days_later() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let vault = rig.order().await.vault;
    rig.evm.pay(vault, PRICE);
    finish(&rig, &mut exchange, "user").await;
    for hours in [7, 72] {
        rig.evm.pay(vault, PRICE);
        rig.skip(hours * HOUR_MS);
        await_wallet(&rig, &mut exchange, Evm::FUNDS - PRICE).await;
    }
    assert!(rig.order().await.refund.is_some());
}

#[tokio::test]
async fn on_anvil_a_payment_of_one_unit_goes_back() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    rig.evm.pay(rig.order().await.vault, 1);
    rig.skip(Order::LIFE_MS + HOUR_MS / 6);
    await_wallet(&rig, &mut exchange, Evm::FUNDS).await;
}

#[tokio::test]
async fn on_anvil_an_exchange_that_restarts_still_refunds_an_order_that_nobody_else_remembers() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    let vault = rig.order().await.vault;
    drop(rig.exchange("rival").await);
    rig.evm.pay(vault, PRICE);
    rig.drop_mailboxes();
    await_wallet(&rig, &mut rig.exchange("rival").await, Evm::FUNDS).await;
}

#[tokio::test]
async fn on_anvil_a_refund_that_the_token_refuses_holds_nothing_up_and_is_tried_again_later() {
    let rig = Rig::start();
    let proxy = Proxy::start(&rig.evm);
    let mut exchange = rig.exchange_with("exchange", |config| config.rpc = proxy.url.clone()).await;
    rig.evm.pay(rig.order().await.vault, PRICE / 2);
    proxy.set(|asked| {
        refusal(200, "execution reverted: the token refused")
            .filter(|_| asked.method == "eth_estimateGas")
    });
    rig.skip(Order::LIFE_MS + HOUR_MS / 6);
    rig.until("it to give up", async || {
        let is_well = exchange.advance().await.is_ok();
        is_well && (exchange.status().swaps.len(), exchange.status().open_swaps) == (1, 0)
    })
    .await;
    proxy.set(|_| None);
    rig.skip(24 * HOUR_MS);
    await_wallet(&rig, &mut exchange, Evm::FUNDS).await;
}

#[tokio::test]
async fn on_anvil_an_exchange_that_lost_its_disk_and_mailbox_gets_back_what_it_paid_for_a_sale() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    rig.fill(&mut exchange, rig.sell_through(&rig.evm.url()).await.vault).await;
    drop(exchange);
    std::fs::remove_dir_all(rig.folder.path().join("exchange")).unwrap();
    rig.drop_mailboxes();
    let mut exchange = rig.exchange("exchange").await;
    rig.until("the refund", async || {
        rig.advance("volunteer").await;
        exchange.advance().await.ok();
        rig.evm.tokens(address("exchange")) == Evm::FUNDS
    })
    .await;
}

#[tokio::test]
async fn on_anvil_an_exchange_with_no_prices_says_that_it_lacks_gas() {
    let rig = Rig::start();
    let mut rival = rig.exchange("rival").await;
    rig.evm.rpc("anvil_setBalance", json!([address("rival"), "0x0"]));
    assert!(matches!(rival.advance().await, Err(SwapError::NoGas { .. })));
}

#[tokio::test]
async fn on_anvil_an_exchange_that_cannot_save_withdraws_its_prices_and_refunds_what_was_paid() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let writing = rig.folder.path().join("exchange/writing");
    std::fs::remove_dir_all(&writing).ok();
    std::fs::write(&writing, "").unwrap();
    let mut offers_after = async |rounds| {
        for _ in 0..rounds {
            rig.evm.finalize();
            exchange.advance().await.ok();
        }
        rig.customer("user").offers().await.unwrap().len()
    };
    rig.evm.pay(rig.order().await.vault, PRICE);
    assert_eq!(offers_after(3).await, 0);
    rig.skip(Order::LIFE_MS + HOUR_MS / 6);
    assert_eq!((offers_after(20).await, rig.evm.tokens(Evm::WALLET)), (0, Evm::FUNDS));
    std::fs::remove_file(&writing).unwrap();
    assert_eq!(offers_after(20).await, 1);
}
