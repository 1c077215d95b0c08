//! Whole swaps on a real EVM.

use serde_json::json;
use tollgate_protocol::*;
use tollgate_swap::chain::CONTRACT;
use tollgate_swap::{Destination, Exchange, Order, Sale, Stage, StandingOrder, SwapError};
use tollgate_testkit::evm::Evm;

use crate::rig::*;

pub const PRICE: u128 = 150_000;

pub async fn finish(rig: &Rig, exchange: &mut Exchange, name: &str) {
    rig.until("the swap", async || {
        exchange.advance().await.inspect_err(|error| eprintln!("{error}")).ok();
        rig.advance(name).await == Stage::Done && exchange.status().open_swaps == 0
    })
    .await;
}

/// The user pays and consents, and the exchange claims. That claim is not final.
pub async fn claim(rig: &Rig, exchange: &mut Exchange) -> serde_json::Value {
    rig.evm.pay(rig.order().await.vault, PRICE);
    rig.evm.finalize();
    exchange.advance().await.unwrap();
    assert_eq!(rig.advance("user").await, Stage::Settling);
    let before = rig.evm.rpc("evm_snapshot", json!([]));
    exchange.advance().await.unwrap();
    while rig.evm.tokens(address("exchange")) == Evm::FUNDS {
        rig.evm.rpc("anvil_mine", json!([1]));
    }
    assert_eq!(rig.credit("user"), Amount::ZERO);
    before
}

#[tokio::test]
async fn on_anvil_a_user_with_nothing_buys_by_a_plain_transfer_and_gets_back_what_she_overpaid() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    let report = rig.order().await;
    assert_eq!((report.tokens.to_string(), &*report.symbol), ("0.15".into(), "TEST"));
    assert_eq!(rig.order().await.id, report.id);
    drop(rig.exchange("exchange").await);
    assert_eq!(rig.locked(), Amount::ZERO);
    rig.evm.pay(report.vault, 2 * PRICE);
    // Both parties start afresh for each round.
    rig.until("the swap", async || {
        let open_swaps = rig.exchange("exchange").await.status().open_swaps;
        rig.advance("user").await == Stage::Done && open_swaps == 0
    })
    .await;
    assert_eq!(rig.credit("user"), Amount(5 * GB));
    assert_eq!(rig.evm.tokens(Evm::WALLET), Evm::FUNDS - PRICE);
    assert_eq!(rig.evm.tokens(address("exchange")), Evm::FUNDS + PRICE);
}

#[tokio::test]
async fn on_anvil_a_purchase_asks_for_no_payment_once_its_time_is_over_though_no_round_has_run() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    assert_eq!(rig.order().await.stage, Stage::AwaitingPayment);
    rig.skip(3 * HOUR_MS);
    assert_eq!(rig.order().await.stage, Stage::AwaitingLock);
}

#[tokio::test]
async fn on_anvil_keys_that_may_make_no_unnamed_payment_still_buy_and_sell() {
    let rig = Rig::start();
    for name in ["exchange", "volunteer"] {
        let (to, amount) = (key(name).id(), Amount(1));
        rig.act(name, Action::NamedTransfer { to, amount, name: AccountTx::NAMES_ONLY }).await;
    }
    let mut exchange = rig.exchange("exchange").await;
    claim(&rig, &mut exchange).await;
    finish(&rig, &mut exchange, "user").await;
    assert_eq!(rig.credit("user"), Amount(5 * GB));

    let volunteer = rig.customer("volunteer");
    volunteer.use_node(&rig.evm.url()).await.unwrap();
    volunteer.sell_once(Amount(GB), rig.sale()).await.unwrap();
    volunteer.advance().await.unwrap();
    assert_eq!(rig.locked(), Amount(GB));
}

#[tokio::test]
async fn on_anvil_a_volunteer_sells_and_a_sale_that_cannot_work_locks_nothing() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let volunteer = rig.customer("volunteer");
    let sell =
        async |gigabytes: u64, sale| volunteer.sell("first", Amount(gigabytes * GB), sale).await;
    assert!(matches!(sell(10, rig.sale()).await, Err(SwapError::NoNode)));
    volunteer.use_node(&rig.evm.url()).await.unwrap();
    assert!(matches!(sell(100, rig.sale()).await, Err(SwapError::TooLittleCredit { .. })));
    assert!(matches!(
        sell(10, Sale { to: rig.evm.token, ..rig.sale() }).await,
        Err(SwapError::NotYourAddress(_))
    ));
    for sale in [
        Sale { min_price: "0.021".parse().unwrap(), ..rig.sale() },
        Sale { token: rig.evm.deploy_token(), ..rig.sale() },
    ] {
        assert!(matches!(sell(10, sale).await, Err(SwapError::NoOffer(_))));
    }
    rig.evm.rpc("anvil_setBalance", json!([volunteer.gas_address(), "0x0"]));
    assert!(matches!(sell(10, rig.sale()).await, Err(SwapError::NoGas { .. })));
    assert_eq!(volunteer.swaps().unwrap().len(), 0);

    rig.evm.give_gas(volunteer.gas_address());
    sell(10, rig.sale()).await.unwrap();
    assert!(matches!(sell(11, rig.sale()).await, Err(SwapError::ReusedId)));
    finish(&rig, &mut exchange, "volunteer").await;
    assert_eq!(sell(10, rig.sale()).await.unwrap().stage, Stage::Done);
    assert_eq!(rig.evm.tokens(SAVINGS), 200_000);
    assert_eq!(rig.evm.tokens(address("exchange")), Evm::FUNDS - 200_000);
    assert!(rig.credit("exchange") > STOCK + Amount(9 * GB));
}

#[tokio::test]
async fn on_anvil_a_claim_that_is_reorganised_away_is_made_again_after_a_crash_and_without_the_ledger()
 {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let before = claim(&rig, &mut exchange).await;
    let config = tollgate_swap::exchange::Config {
        data: rig.folder.path().join("exchange"),
        rpc: rig.evm.url(),
        token: Some(rig.evm.token),
        ..Default::default()
    };
    drop(exchange);
    rig.evm.rpc("evm_revert", json!([before]));
    assert_eq!(rig.evm.tokens(address("exchange")), Evm::FUNDS);
    // It is now too late to reveal, so only what was saved can make it claim.
    rig.skip(Order::LIFE_MS - HOUR_MS);
    rig.ledger.cut(true);
    let mut exchange = Exchange::open(config, key("exchange"), rig.ledger.uplink()).unwrap();
    rig.until("the second claim", async || {
        exchange.advance().await.unwrap_err();
        rig.evm.tokens(address("exchange")) == Evm::FUNDS + PRICE
    })
    .await;
    rig.skip(7 * 24 * HOUR_MS);
    rig.ledger.cut(false);
    finish(&rig, &mut exchange, "user").await;
    assert_eq!(rig.credit("user"), Amount(5 * GB));
}

#[tokio::test]
async fn on_anvil_another_exchange_gives_a_user_her_credit_when_hers_takes_the_tokens_and_vanishes()
{
    let rig = Rig::start();
    claim(&rig, &mut rig.exchange("exchange").await).await;
    let mut rival = rig.exchange("rival").await;
    rig.until("the credit", async || {
        rival.advance().await.is_ok() && rig.credit("user") == Amount(5 * GB)
    })
    .await;
}

#[tokio::test]
async fn on_anvil_a_user_can_take_her_credit_with_the_secret_from_the_chains_log() {
    let rig = Rig::start();
    claim(&rig, &mut rig.exchange("exchange").await).await;
    let logs = rig.evm.rpc("eth_getLogs", json!([{ "address": *CONTRACT, "fromBlock": "0x0" }]));
    let user = rig.customer("user");
    assert!(matches!(user.unlock(Preimage([1; 32])).await, Err(SwapError::WrongPreimage)));
    user.unlock(logs[0]["data"].as_str().unwrap()[2..].parse().unwrap()).await.unwrap();
    assert_eq!(rig.credit("user"), Amount(5 * GB));
}

#[tokio::test]
async fn on_anvil_a_short_payment_or_one_to_a_vanished_exchange_is_refunded_by_any_exchange() {
    for (paid, helper) in [(PRICE - 1, "exchange"), (PRICE, "rival")] {
        let rig = Rig::start();
        drop(rig.exchange("exchange").await);
        rig.evm.pay(rig.order().await.vault, paid);
        let mut helper = rig.exchange(helper).await;
        rig.skip(Order::LIFE_MS + HOUR_MS);
        helper.advance().await.unwrap();
        assert_eq!(rig.advance("user").await, Stage::Returning);
        rig.until("the refund", async || {
            helper.advance().await.is_ok() && rig.evm.tokens(Evm::WALLET) == Evm::FUNDS
        })
        .await;
        assert_eq!((rig.credit("user"), rig.locked()), (Amount::ZERO, Amount::ZERO));
    }
}

#[tokio::test]
async fn on_anvil_a_buyer_who_lost_her_folder_is_refunded_though_her_exchange_never_saw_her_pay() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    rig.evm.pay(rig.order().await.vault, PRICE);
    std::fs::remove_dir_all(rig.folder.path().join("user")).unwrap();
    // By now customers are no longer shown its offer.
    rig.skip(HOUR_MS / 2);
    let mut rival = rig.exchange("rival").await;
    rig.skip(Order::LIFE_MS + HOUR_MS);
    assert_eq!(rig.evm.tokens(Evm::WALLET), Evm::FUNDS - PRICE);
    rig.until("the refund", async || {
        rival.advance().await.is_ok() && rig.evm.tokens(Evm::WALLET) == Evm::FUNDS
    })
    .await;
}

/// The exchange has paid a volunteer who vanished, and has taken its tokens back.
async fn after_a_volunteer_has_vanished() -> Rig {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let volunteer = rig.customer("volunteer");
    volunteer.use_node(&rig.evm.url()).await.unwrap();
    let vault = volunteer.sell("first", Amount(10 * GB), rig.sale()).await.unwrap().vault;
    for _ in 0..2 {
        rig.advance("volunteer").await;
    }
    rig.until("the payment", async || {
        exchange.advance().await.is_ok() && rig.evm.tokens(vault) > 0
    })
    .await;
    rig.skip(Order::LIFE_MS + HOUR_MS);
    rig.until("the refund", async || {
        exchange.advance().await.is_ok() && exchange.status().open_swaps == 0
    })
    .await;
    assert_eq!(rig.evm.tokens(address("exchange")), Evm::FUNDS);
    rig
}

#[tokio::test]
async fn on_anvil_both_get_their_own_back_when_a_volunteer_vanishes_after_the_exchange_has_paid() {
    let rig = after_a_volunteer_has_vanished().await;
    assert_eq!(rig.advance("volunteer").await, Stage::Cancelled);
    assert_eq!(rig.credit("volunteer"), STOCK - rig.ledger.network().params().transfer_fee());
}

#[tokio::test]
async fn on_anvil_a_standing_order_spares_the_stake_and_then_sells_or_sends_what_is_earned() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let volunteer = rig.customer("volunteer");
    let uplink = rig.ledger.uplink();
    let act = async |name, action| {
        uplink.submit(uplink.sign_order(&key(name), action).await.unwrap()).await.unwrap()
    };
    let every = Amount(5 * GB);
    volunteer.use_node(&rig.evm.url()).await.unwrap();
    volunteer
        .set_standing_order(Some(StandingOrder { every, to: Destination::Sale(rig.sale()) }))
        .await
        .unwrap();
    rig.pass_on().await;
    assert_eq!(volunteer.swaps().unwrap().len(), 0);

    act(
        "volunteer",
        Action::Relay { stake: Amount(GB), claim: Rate::mbps(50), tag: AddressTag([0; 16]) },
    )
    .await;
    for _ in 0..2 {
        rig.pass_on().await;
    }
    assert_eq!(volunteer.swaps().unwrap().len(), 1);
    finish(&rig, &mut exchange, "volunteer").await;
    assert_eq!((rig.credit("volunteer"), rig.evm.tokens(SAVINGS) / 10_000), (Amount::ZERO, 197));

    let to = Destination::Account(key("charity").id());
    volunteer
        .set_standing_order(Some(StandingOrder { every: Amount(1 << 20), to }))
        .await
        .unwrap_err();
    volunteer.set_standing_order(Some(StandingOrder { every, to })).await.unwrap();
    for passed_on in [0, 6 * GB - (1 << 20)] {
        act("rival", Action::Transfer { to: key("volunteer").id(), amount: Amount(3 * GB) }).await;
        rig.pass_on().await;
        assert_eq!(rig.credit("charity"), Amount(passed_on));
    }
}

#[tokio::test]
async fn on_anvil_a_finished_sale_whose_blocks_a_restart_has_lost_is_made_good_from_the_sellers_disk()
 {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let backup = rig.ledger.backup();
    let volunteer = rig.customer("volunteer");
    volunteer.use_node(&rig.evm.url()).await.unwrap();
    volunteer.sell("first", Amount(10 * GB), rig.sale()).await.unwrap();
    rig.advance("volunteer").await;
    rig.ledger.begin_era();
    finish(&rig, &mut exchange, "volunteer").await;
    let logged = rig.ledger.log().len();
    rig.advance("volunteer").await;
    assert_eq!(rig.ledger.log().len(), logged);

    rig.ledger.restart_from(&backup);
    assert_eq!(rig.credit("volunteer"), STOCK);
    for _ in 0..3 {
        assert_eq!(rig.advance("volunteer").await, Stage::Done);
    }
    assert!(rig.credit("exchange") > STOCK + Amount(9 * GB));
    assert_eq!((volunteer.swaps().unwrap().len(), rig.evm.tokens(SAVINGS)), (1, 200_000));
}

#[tokio::test]
async fn on_anvil_an_exchange_pays_only_for_its_locks_and_for_each_change_of_its_offer() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let before = rig.credit("exchange");
    rig.evm.pay(rig.order().await.vault, PRICE);
    finish(&rig, &mut exchange, "user").await;
    rig.sell_through(&rig.evm.url()).await;
    finish(&rig, &mut exchange, "volunteer").await;
    // Each of the two trades changes the budget that its offer states.
    let params = rig.ledger.network().params();
    let fees = params.transfer_fee() + params.renewal_fee() + params.renewal_fee();
    assert_eq!(rig.credit("exchange"), before + Amount(5 * GB) - fees);
}
