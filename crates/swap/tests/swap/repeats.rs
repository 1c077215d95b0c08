//! A `wallet sell` with no id, run again or corrected.

use tollgate_protocol::*;
use tollgate_swap::{Exchange, Report, Sale, Stage, SwapError};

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
