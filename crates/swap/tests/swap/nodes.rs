//! Swaps behind a node that limits, prunes, lags or fails, and when gas is short.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::json;
use tollgate_protocol::*;
use tollgate_swap::chain::{Call, ChainKey, Node};
use tollgate_swap::{Exchange, Order, Stage};
use tollgate_testkit::evm::Evm;

use crate::proxy::*;
use crate::rig::*;
use crate::trades::{PRICE, claim, finish};

async fn exchange_behind(rig: &Rig, proxy: &Proxy, name: &str) -> Exchange {
    rig.exchange_with(name, |config| config.rpc = proxy.url.clone()).await
}

fn prune(asked: &Asked) -> Option<Answer> {
    asked.old_state().and(refusal(200, "missing trie node"))
}

fn pooled(rig: &Rig) -> u128 {
    let pool = rig.evm.rpc("txpool_status", json!([]));
    number(&pool["pending"]) + number(&pool["queued"])
}

#[tokio::test]
async fn on_anvil_both_kinds_of_swap_are_made_behind_a_node_that_limits_its_rate_and_prunes() {
    let rig = Rig::start();
    let proxy = Proxy::start(&rig.evm);
    let mut last = Instant::now();
    proxy.set(move |asked| {
        if last.elapsed() < Duration::from_millis(20) {
            return refusal(429, "request limit reached");
        }
        last = Instant::now();
        prune(asked)
    });
    let mut exchange = exchange_behind(&rig, &proxy, "exchange").await;
    rig.evm.pay(rig.order().await.vault, PRICE);
    finish(&rig, &mut exchange, "user").await;
    rig.sell_through(&proxy.url).await;
    finish(&rig, &mut exchange, "volunteer").await;
    assert_eq!((rig.credit("user"), rig.evm.tokens(SAVINGS)), (Amount(5 * GB), 200_000));
}

#[tokio::test]
async fn on_anvil_a_lost_claim_is_sent_again_whichever_read_fails() {
    let rules: [fn(&Asked) -> bool; 4] = [
        |asked| asked.old_state().is_some(),
        |asked| asked.params[0] == "finalized",
        |asked| ["eth_getBalance", "eth_gasPrice", "eth_estimateGas"].contains(&&*asked.method),
        |asked| asked.method == "eth_call",
    ];
    for fails in rules {
        let rig = Rig::start();
        let proxy = Proxy::start(&rig.evm);
        let before = claim(&rig, &mut rig.exchange("exchange").await).await;
        rig.evm.rpc("evm_revert", json!([before]));
        proxy.set(|asked| outage().filter(|_| asked.method == "eth_sendRawTransaction"));
        let mut exchange = rig.open_exchange("exchange", |config| config.rpc = proxy.url.clone());
        exchange.advance().await.unwrap_err();
        proxy.set(move |asked| outage().filter(|_| fails(asked)));
        rig.until("the second claim", async || {
            exchange.advance().await.ok();
            rig.evm.tokens(address("exchange")) == Evm::FUNDS + PRICE
        })
        .await;
    }
}

#[tokio::test]
async fn on_anvil_failed_sends_never_raise_the_price_of_gas_beyond_the_balance() {
    for failure in [outage(), refusal(200, "internal error")] {
        let rig = Rig::start();
        let proxy = Proxy::start(&rig.evm);
        let node = Node::connect(&proxy.url, ChainKey::of(&key("user"))).await.unwrap();
        // Enough for this call at about twice the price.
        let balance = number(&rig.evm.rpc("eth_gasPrice", json!([]))) * 120_000;
        rig.evm.rpc("anvil_setBalance", json!([node.address(), format!("{balance:#x}")]));
        proxy.set(move |asked| failure.clone().filter(|_| asked.method.contains("send")));
        for _ in 0..8 {
            node.send(Call::Approve(rig.evm.token)).await.unwrap_err();
        }
        proxy.set(|_| None);
        node.send(Call::Approve(rig.evm.token)).await.unwrap();
    }
}

#[tokio::test]
async fn on_anvil_a_call_counts_as_sent_only_if_the_node_has_it() {
    let rig = Rig::start();
    let proxy = Proxy::start(&rig.evm);
    rig.evm.rpc("evm_setAutomine", json!([false]));
    let connect = async || Node::connect(&proxy.url, ChainKey::of(&key("user"))).await.unwrap();
    let node = connect().await;
    rig.evm.rpc("anvil_setBalance", json!([node.address(), format!("{:#x}", u64::MAX)]));
    let call = Call::Approve(rig.evm.token);
    let answer_sends_with = |answer: Option<Answer>| {
        proxy.set(move |asked| answer.clone().filter(|_| asked.method == "eth_sendRawTransaction"))
    };
    for answer in [
        (403, json!({ "message": "Forbidden" })),
        (200, json!({})),
        (200, json!({ "result": null })),
        (200, json!({ "result": "0x" })),
        (200, json!({ "result": false })),
    ] {
        answer_sends_with(Some(answer));
        node.send(call).await.unwrap_err();
    }
    answer_sends_with(None);
    node.send(call).await.unwrap();
    assert_eq!(pooled(&rig), 1);

    answer_sends_with(refusal(200, "Doppelt"));
    connect().await.send(call).await.expect("a restarted party's transaction is in the pool");
    rig.evm.rpc("anvil_dropAllTransactions", json!([]));
    connect().await.send(call).await.unwrap_err();
}

#[tokio::test]
async fn on_anvil_an_exchange_reveals_only_as_many_preimages_as_it_has_gas_to_claim_with() {
    const GAS_PRICE: u128 = 20_000_000_000;
    let rig = Rig::start();
    let proxy = Proxy::start(&rig.evm);
    proxy.set(|asked| {
        (asked.method == "eth_gasPrice")
            .then(|| (200, json!({ "result": format!("{GAS_PRICE:#x}") })))
    });
    let mut exchange = exchange_behind(&rig, &proxy, "exchange").await;
    for id in ["a", "b", "c", "d"] {
        rig.evm.pay(rig.buy(id, 5).await.vault, PRICE);
    }
    let for_two = format!("{:#x}", GAS_PRICE * 500_000 * 4 * 5 / 2);
    rig.evm.rpc("anvil_setBalance", json!([address("exchange"), for_two]));
    rig.evm.finalize();
    rig.evm.rpc("evm_setAutomine", json!([false]));
    exchange.advance().await.unwrap();
    for _ in 0..3 {
        rig.advance("user").await;
        exchange.advance().await.ok();
    }
    assert_eq!(pooled(&rig), 2);
    // It has 0.1, and 4 claims take 0.32 if the price doubles.
    assert!(exchange.status().problem.unwrap().starts_with("send 0.3 of the chain's own coin"));
    rig.until("the rest", async || {
        exchange.advance().await.ok();
        rig.credit("user") == Amount(20 * GB)
    })
    .await;
}

#[tokio::test]
async fn on_anvil_a_preimage_that_could_not_be_sent_in_time_is_never_sent() {
    let rig = Rig::start();
    let proxy = Proxy::start(&rig.evm);
    let mut exchange = rig.exchange("exchange").await;
    let vault = rig.sell_through(&proxy.url).await.vault;
    proxy.set(|asked| outage().filter(|_| asked.method == "eth_getTransactionCount"));
    rig.fill(&mut exchange, vault).await;
    rig.evm.finalize();
    rig.customer("volunteer").advance().await.unwrap_err();
    rig.skip(Order::LIFE_MS - HOUR_MS / 12);
    let has_left = Arc::new(AtomicBool::new(false));
    let seen = has_left.clone();
    proxy.set(move |asked| {
        seen.fetch_or(asked.method == "eth_estimateGas", Ordering::Relaxed);
        None
    });
    assert_eq!(rig.advance("volunteer").await, Stage::Returning);
    assert!(!has_left.load(Ordering::Relaxed));
}

#[tokio::test]
async fn on_anvil_claims_are_carried_by_a_node_that_limits_its_logs_and_has_pruned_old_blocks() {
    let rig = Rig::start();
    rig.evm.rpc("anvil_mine", json!([40]));
    claim(&rig, &mut rig.exchange("exchange").await).await;
    rig.evm.rpc("anvil_mine", json!([100]));
    let proxy = Proxy::start(&rig.evm);
    proxy.set(|asked| {
        let [first, last] =
            [asked.params[0].get("fromBlock")?, &asked.params[0]["toBlock"]].map(number);
        refusal(200, "out of range").filter(|_| last - first >= 5 || first < 30)
    });
    rig.drop_mailboxes();
    let mut rival = rig.open_exchange("rival", |config| config.rpc = proxy.url.clone());
    rig.await_credit(&mut rival).await;
}

#[tokio::test]
async fn on_anvil_a_claim_that_a_lagging_node_left_out_of_its_logs_is_carried_all_the_same() {
    let rig = Rig::start();
    claim(&rig, &mut rig.exchange("exchange").await).await;
    rig.drop_mailboxes();
    let proxy = Proxy::start(&rig.evm);
    proxy.set(|asked| (asked.method == "eth_getLogs").then(|| (200, json!({ "result": [] }))));
    let mut rival = exchange_behind(&rig, &proxy, "rival").await;
    proxy.set(|_| None);
    rig.await_credit(&mut rival).await;
}

/// See `journal/bugs/bug-swaps-leads.md`.
#[tokio::test]
async fn on_anvil_a_claim_is_carried_by_an_exchange_that_starts_after_a_halt_of_a_month() {
    let rig = Rig::start();
    claim(&rig, &mut rig.exchange("exchange").await).await;
    rig.evm.rpc("anvil_mine", json!([600]));
    rig.skip(30 * 24 * HOUR_MS);
    rig.drop_mailboxes();
    let mut rival = rig.exchange("rival").await;
    for _ in 0..5 {
        rival.advance().await.unwrap();
    }
    assert_eq!(rig.credit("user"), Amount(5 * GB), "the claim was never carried");
}

#[tokio::test]
async fn on_anvil_a_password_in_a_nodes_address_is_sent_as_basic_authentication() {
    let evm = Evm::start();
    let proxy = Proxy::start(&evm);
    let host = proxy.url.replace("http://", "host: ");
    proxy.set(move |asked| {
        let has = |header: &str| asked.headers.iter().any(|own| own == header);
        let is_right = has(&host) && has("authorization: Basic dXNlcjpwQHNz");
        refusal(401, "who are you?").filter(|_| !is_right)
    });
    let url = proxy.url.replace("//", "//user:p%40ss@");
    Node::connect(&url, ChainKey::of(&key("user"))).await.unwrap();
}

#[tokio::test]
async fn on_anvil_a_node_that_comes_back_on_another_chain_is_not_believed() {
    let rig = Rig::start();
    let proxy = Proxy::start(&rig.evm);
    drop(rig.exchange("exchange").await);
    rig.sell_through(&proxy.url).await;
    let volunteer = rig.customer("volunteer");
    volunteer.advance().await.unwrap();
    proxy.set(|asked| (asked.method == "eth_chainId").then(|| (200, json!({ "result": "0x5" }))));
    rig.pass_epochs(8);
    volunteer.advance().await.unwrap_err();
    assert_eq!(rig.locked(), Amount(10 * GB));
}

#[tokio::test]
async fn on_anvil_a_flaky_node_costs_an_exchange_no_fees() {
    let rig = Rig::start();
    let proxy = Proxy::start(&rig.evm);
    let mut exchange = exchange_behind(&rig, &proxy, "exchange").await;
    let before = rig.credit("exchange");
    for is_down in [true, false, true, false] {
        proxy.set(move |_| outage().filter(|_| is_down));
        assert_eq!(exchange.advance().await.is_err(), is_down);
    }
    assert_eq!(rig.credit("exchange"), before);
}

#[tokio::test]
async fn on_anvil_a_seller_is_told_that_her_node_has_stopped_following_the_chain() {
    let rig = Rig::start();
    let _exchange = rig.exchange("exchange").await;
    let proxy = Proxy::start(&rig.evm);
    rig.sell_through(&proxy.url).await;
    let head = rig.evm.rpc("eth_getBlockByNumber", json!(["latest", false]));
    proxy.set(move |asked| {
        (asked.method == "eth_getBlockByNumber").then(|| (200, json!({ "result": head })))
    });
    rig.customer("volunteer").advance().await.unwrap();
    rig.skip(HOUR_MS / 4);
    let error = rig.customer("volunteer").advance().await.unwrap_err();
    assert!(error.to_string().contains("its node is behind"), "{error}");
}
