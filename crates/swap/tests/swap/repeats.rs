//! A `wallet sell` with no id or a standing order, run again or corrected.

use tollgate_platform::files::FolderLock;
use tollgate_platform::home::Home;
use tollgate_protocol::*;
use tollgate_swap::{
    Correction, Customer, Destination, Exchange, Report, Sale, Stage, StandingOrder, SwapError,
};

use crate::rig::*;
use crate::trades::finish;

const LOT: Amount = Amount(10 * GB);
const MISTYPED: ChainAddress = ChainAddress([0x33; 20]);

async fn market() -> (Rig, Exchange) {
    let rig = Rig::start();
    let exchange = rig.exchange("exchange").await;
    rig.customer("volunteer").use_node(&rig.evm.url()).await.unwrap();
    (rig, exchange)
}

/// What the command does.
async fn sell(rig: &Rig, to: ChainAddress) -> Result<Report, SwapError> {
    let volunteer = rig.customer("volunteer");
    let sale = Sale { to, ..rig.sale() };
    volunteer.correct_address(LOT, sale).await?;
    volunteer.sell_once(LOT, sale).await
}

#[tokio::test]
async fn on_anvil_a_corrected_address_is_paid_and_the_first_is_not_though_its_vault_is_full() {
    let (rig, mut exchange) = market().await;
    rig.fill(&mut exchange, sell(&rig, MISTYPED).await.unwrap().vault).await;
    rig.skip(2000);
    sell(&rig, SAVINGS).await.unwrap();
    rig.until("the second sale", async || {
        exchange.advance().await.ok();
        rig.advance("volunteer").await == Stage::Done
    })
    .await;
    assert_eq!([MISTYPED, SAVINGS].map(|to| rig.evm.tokens(to)), [0, 200_000]);
}

#[tokio::test]
async fn on_anvil_a_correction_that_comes_after_the_claim_is_refused_and_names_the_first_address() {
    let (rig, mut exchange) = market().await;
    rig.fill(&mut exchange, sell(&rig, MISTYPED).await.unwrap().vault).await;
    rig.evm.finalize();
    rig.advance("volunteer").await;
    assert!(matches!(sell(&rig, SAVINGS).await, Err(SwapError::OtherSale(LOT, MISTYPED))));
}

#[tokio::test]
async fn on_anvil_the_same_command_twice_at_once_makes_one_sale() {
    let (rig, _exchange) = market().await;
    let (one, other) = tokio::join!(sell(&rig, SAVINGS), sell(&rig, SAVINGS));
    assert_eq!(one.unwrap().id, other.unwrap().id);
    assert_eq!(rig.customer("volunteer").swaps().unwrap().len(), 1);
}

#[tokio::test]
async fn on_anvil_the_same_command_sells_again_only_after_a_day_of_the_ledgers_time() {
    let (rig, mut exchange) = market().await;
    sell(&rig, SAVINGS).await.unwrap();
    finish(&rig, &mut exchange, "volunteer").await;
    for (hours, is_sold) in [(7, false), (16, false), (2, true)] {
        rig.skip(hours * HOUR_MS);
        exchange.advance().await.unwrap();
        match sell(&rig, SAVINGS).await {
            Err(SwapError::JustSold(LOT)) => assert!(!is_sold),
            sold => assert_eq!((sold.unwrap().stage, is_sold), (Stage::AwaitingLock, true)),
        }
    }
}

#[tokio::test]
async fn on_anvil_a_sale_is_never_both_called_off_and_copied_to_a_relays_own_folder() {
    for can_write_beside_key in [false, true] {
        let (rig, _exchange) = market().await;
        let path = |name| rig.folder.path().join(name);
        std::fs::create_dir_all(path("data/relay.swaps")).unwrap();
        let home = Home::of(&path("relay.key"), Some(&path("data")));
        let relay = Customer::of_daemon(key("volunteer"), rig.ledger.uplink(), &home);
        let command = Customer::new(key("volunteer"), rig.ledger.uplink(), path("relay.swaps"));
        command.use_node(&rig.evm.url()).await.unwrap();
        command.sell_once(LOT, Sale { to: MISTYPED, ..rig.sale() }).await.unwrap();
        let lock = (!can_write_beside_key)
            .then(|| FolderLock::take(&path("relay.swaps/writing")).unwrap());
        relay.pass_on().await.unwrap();
        drop(lock);
        let is_called_off =
            command.correct_address(LOT, rig.sale()).await.unwrap()[0].stage.is_decided();
        let is_copied = !relay.swaps().unwrap().is_empty();
        assert_eq!((is_copied, is_called_off), (can_write_beside_key, !can_write_beside_key));
    }
}

#[tokio::test]
async fn on_anvil_an_id_is_sold_once_by_copies_of_a_key_that_ask_at_once_or_later() {
    let (rig, _exchange) = market().await;
    let sell_from = async |folder| {
        let copy =
            Customer::new(key("volunteer"), rig.ledger.uplink(), rig.folder.path().join(folder));
        copy.use_node(&rig.evm.url()).await.unwrap();
        copy.sell("rent", Amount(2 * GB), rig.sale()).await.map(|_| copy)
    };
    let balance = || rig.ledger.ledger(|ledger| ledger.account(key("volunteer").id())).balance;
    let before = balance();
    for copy in [sell_from("one").await.unwrap(), sell_from("two").await.unwrap()] {
        copy.advance().await.ok();
    }
    assert_eq!((before - balance()).0 / GB, 2);
    assert!(matches!(sell_from("three").await, Err(SwapError::ReusedId)));
}

/// Returns the sales that were under way to other addresses.
async fn sell_always(rig: &Rig, to: ChainAddress) -> Vec<Report> {
    let order = StandingOrder { every: LOT, to: Destination::Sale(Sale { to, ..rig.sale() }) };
    rig.customer("volunteer").set_standing_order(Some(order)).await.unwrap()
}

async fn begin_standing_sale(rig: &Rig, to: ChainAddress) -> Report {
    let tag = AddressTag([0; 16]);
    rig.act("volunteer", Action::Relay { stake: Amount(GB), claim: Rate::mbps(50), tag }).await;
    sell_always(rig, to).await;
    rig.pass_on().await;
    rig.customer("volunteer").swaps().unwrap().remove(0)
}

#[tokio::test]
async fn on_anvil_a_standing_orders_new_address_calls_its_sale_off_or_says_that_it_is_too_late() {
    for is_late in [false, true] {
        let (rig, mut exchange) = market().await;
        rig.fill(&mut exchange, begin_standing_sale(&rig, MISTYPED).await.vault).await;
        rig.evm.finalize();
        if is_late {
            rig.advance("volunteer").await;
        }
        let told = sell_always(&rig, SAVINGS).await.remove(0);
        assert_eq!(told.stage, if is_late { Stage::Settling } else { Stage::Returning });
        rig.advance("volunteer").await;
        rig.evm.finalize();
        assert_eq!(rig.evm.tokens(MISTYPED) > 0, is_late);
    }
}

#[tokio::test]
async fn on_anvil_a_standing_order_calls_off_no_sale_but_its_own() {
    let (rig, mut exchange) = market().await;
    sell(&rig, SAVINGS).await.unwrap();
    assert_eq!(sell_always(&rig, MISTYPED).await[0].stage, Stage::AwaitingLock);
    finish(&rig, &mut exchange, "volunteer").await;
}

#[tokio::test]
async fn on_anvil_an_exchange_that_never_pays_holds_one_lot_of_a_standing_order() {
    let (rig, exchange) = market().await;
    drop(exchange);
    begin_standing_sale(&rig, SAVINGS).await;
    for _ in 0..4 {
        rig.advance("volunteer").await;
        rig.skip(HOUR_MS);
    }
    assert_eq!(rig.advance("volunteer").await, Stage::Returning);
    let _exchange = rig.exchange("exchange").await;
    rig.act("rival", Action::Transfer { to: key("volunteer").id(), amount: LOT + LOT }).await;
    assert!(matches!(rig.customer("volunteer").pass_on().await, Err(SwapError::NoOffer(_))));
}

#[tokio::test]
async fn on_anvil_a_correction_calls_off_every_equal_sale_to_the_first_address() {
    let (rig, _exchange) = market().await;
    let volunteer = rig.customer("volunteer");
    for form in ["first", "second"] {
        volunteer.sell_by_form(form, LOT, Sale { to: MISTYPED, ..rig.sale() }).await.unwrap();
    }
    volunteer.correct_address(LOT, rig.sale()).await.unwrap();
    let stages = Vec::from_iter(volunteer.swaps().unwrap().iter().map(|sale| sale.stage));
    assert_eq!(stages, [Stage::Returning; 2]);
}

#[tokio::test]
async fn on_anvil_a_sale_that_a_new_address_does_not_call_off_is_reported_with_what_would() {
    let (rig, _exchange) = market().await;
    let volunteer = rig.customer("volunteer");
    let others = |reports: Vec<Report>| {
        Vec::from_iter(reports.iter().map(|it| (it.stage.is_decided(), it.correction)))
    };
    let order =
        |to| Some(StandingOrder { every: LOT, to: Destination::Sale(Sale { to, ..rig.sale() }) });
    sell(&rig, MISTYPED).await.unwrap();
    let running = [(false, Some(Correction::SellAgain))];
    assert_eq!(others(volunteer.set_standing_order(order(SAVINGS)).await.unwrap()), running);
    assert_eq!(others(volunteer.correct_address(Amount(GB), rig.sale()).await.unwrap()), running);
    assert_eq!(others(volunteer.correct_address(LOT, rig.sale()).await.unwrap()), [(true, None)]);

    rig.skip(2000);
    begin_standing_sale(&rig, MISTYPED).await;
    let running = [(false, Some(Correction::ChangeStandingOrder))];
    assert_eq!(others(volunteer.correct_address(LOT, rig.sale()).await.unwrap()), running);
    assert_eq!(others(volunteer.set_standing_order(order(SAVINGS)).await.unwrap()), [(true, None)]);
}
