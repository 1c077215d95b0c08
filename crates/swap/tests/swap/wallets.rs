//! What a customer's wallet chooses and reports, and what it does with damaged files or a dishonest exchange.

use std::fs;

use serde_json::json;
use tollgate_platform::files::FolderLock;
use tollgate_protocol::*;
use tollgate_swap::chain::CONTRACT;
use tollgate_swap::{Destination, Exchange, Message, Order, Report, Sale, Stage, StandingOrder};

use crate::rig::*;
use crate::trades::{PRICE, claim, finish};

const SECRET: Preimage = Preimage([7; 32]);

/// The exchange's key makes a purchase's lock, with the hash of [`SECRET`].
async fn lock_by_hand(rig: &Rig, purchase: &Report, change: fn(LockTerms) -> LockTerms) {
    let query = Transaction::query(Query::Swap(SwapQuery::Letters(purchase.exchange, 0)));
    let answer = rig.ledger.uplink().submit(query).await.unwrap();
    let TxResult::Letters { letters, .. } = answer.result else { panic!() };
    let letter = codec::decode(&letters.last().unwrap().body, Letter::MAX_BYTES);
    let Ok(Message::Order(order)) = letter else { panic!() };
    let terms = change(order.lock(SECRET.hash(), Epoch(1000)));
    rig.act("exchange", Action::Swap(SwapAction::Lock(terms))).await;
}

#[tokio::test]
async fn on_anvil_an_opened_lock_that_paid_someone_else_or_too_little_is_no_purchase() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    let changes: [fn(LockTerms) -> LockTerms; 2] = [
        |lock| LockTerms { to: key("exchange").id(), ..lock },
        |lock| LockTerms { amount: Amount(65_536), ..lock },
    ];
    for (id, change) in ["a", "b"].into_iter().zip(changes) {
        let purchase = rig.buy(id, 5).await;
        lock_by_hand(&rig, &purchase, change).await;
        let unlock = Transaction::Swap(SwapTx::Unlock(purchase.id, SECRET));
        rig.ledger.uplink().submit(unlock).await.unwrap();
    }
    rig.skip(Order::LIFE_MS + HOUR_MS);
    rig.advance("user").await;
    for purchase in rig.customer("user").swaps().unwrap() {
        assert_eq!(purchase.stage, Stage::Returning);
    }
}

#[tokio::test]
async fn on_anvil_a_secret_opens_every_purchase_that_has_its_hash() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    for (id, total) in [("a", 5), ("b", 10)] {
        rig.skip(2000);
        lock_by_hand(&rig, &rig.buy(id, 5).await, |lock| lock).await;
        rig.customer("user").unlock(SECRET).await.unwrap();
        assert_eq!(rig.credit("user"), Amount(total * GB));
    }
}

#[tokio::test]
async fn on_anvil_a_purchase_is_called_off_only_once_it_can_no_longer_be_made() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let vault = rig.order().await.vault;
    rig.skip(2 * HOUR_MS + HOUR_MS / 6);
    assert_eq!(rig.advance("user").await, Stage::AwaitingLock);
    rig.evm.pay(vault, PRICE);
    finish(&rig, &mut exchange, "user").await;

    let second = rig.buy("second", 5).await;
    rig.skip(3 * HOUR_MS + HOUR_MS / 6);
    assert_eq!(rig.advance("user").await, Stage::Returning);
    lock_by_hand(&rig, &second, |lock| lock).await;
    assert_eq!(rig.advance("user").await, Stage::Returning);
}

#[tokio::test]
async fn on_anvil_a_buyer_who_cannot_tell_whether_her_tokens_were_claimed_is_told_so() {
    for is_delivered in [false, true] {
        let rig = Rig::start();
        let mut exchange = rig.exchange("exchange").await;
        claim(&rig, &mut exchange).await;
        if is_delivered {
            rig.await_credit(&mut exchange).await;
            rig.pass_epochs(rig.ledger.network().params().hold_epochs + 8);
        }
        rig.skip(Order::LIFE_MS + HOUR_MS);
        assert_eq!(json!(rig.advance("user").await), "unknown");
    }
}

#[tokio::test]
async fn on_anvil_a_buyer_is_not_asked_to_pay_for_credit_that_has_been_sold_meanwhile() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    rig.order().await;
    let send = |to| Action::Transfer { to: key(to).id(), amount: Amount(97 * GB) };
    rig.act("exchange", send("rival")).await;
    assert_eq!(rig.advance("user").await, Stage::AwaitingLock);
    rig.act("rival", send("exchange")).await;
    assert_eq!(rig.advance("user").await, Stage::AwaitingPayment);
}

#[tokio::test]
async fn on_anvil_an_order_keeps_its_price_when_the_exchange_restarts_with_a_higher_one() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    let vault = rig.order().await.vault;
    let dearer = async || {
        rig.exchange_with("exchange", |config| config.sells_at = "0.031".parse().ok()).await
    };
    dearer().await.close().await.unwrap();
    let mut exchange = dearer().await;
    rig.evm.pay(vault, PRICE);
    finish(&rig, &mut exchange, "user").await;
}

#[tokio::test]
async fn on_anvil_a_wallet_avoids_the_cheapest_exchange_only_if_it_has_failed_a_paid_order() {
    for (is_paid, chosen) in [(false, "exchange"), (true, "rival")] {
        let rig = Rig::start();
        drop(rig.exchange("exchange").await);
        let vault = rig.order().await.vault;
        if is_paid {
            rig.customer("user").use_node(&rig.evm.url()).await.unwrap();
            rig.evm.pay(vault, PRICE);
        }
        for _ in 0..8 {
            rig.skip(HOUR_MS);
            rig.advance("user").await;
        }
        drop(rig.exchange("exchange").await);
        drop(rig.exchange_with("rival", |config| config.sells_at = "0.3".parse().ok()).await);
        assert_eq!(rig.buy("second", 1).await.exchange, key(chosen).id());
    }
}

#[tokio::test]
async fn on_anvil_an_exchange_withdraws_prices_that_it_has_not_seen_on_the_board() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    let offers = async || rig.customer("user").offers().await.unwrap().len();
    let mut cut_off = rig.open_exchange("exchange", |config| config.rpc += "/nowhere");
    cut_off.advance().await.unwrap_err();
    assert_eq!(offers().await, 0);
    drop(cut_off);

    rig.skip(HOUR_MS / 4);
    let mut exchange = rig.open_exchange("exchange", |_| {});
    exchange.advance().await.unwrap();
    assert_eq!(offers().await, 1);
    exchange.close().await.unwrap();
    assert_eq!(offers().await, 0);
}

#[tokio::test]
async fn on_anvil_earnings_are_not_passed_on_while_a_restart_has_left_a_paid_sale_unlocked() {
    for epochs_away in [0, 9] {
        let rig = Rig::start();
        let mut exchange = rig.exchange("exchange").await;
        let tag = AddressTag([0; 16]);
        rig.act("volunteer", Action::Relay { stake: Amount(GB), claim: Rate::mbps(50), tag }).await;
        let backup = rig.ledger.backup();
        rig.sell_through(&rig.evm.url()).await;
        finish(&rig, &mut exchange, "volunteer").await;
        let order =
            StandingOrder { every: Amount(GB), to: Destination::Account(key("savings").id()) };
        rig.customer("volunteer").set_standing_order(Some(order)).await.unwrap();
        rig.ledger.restart_from(&backup);
        rig.pass_epochs(epochs_away);
        for _ in 0..3 {
            rig.pass_on().await;
            rig.advance("volunteer").await;
        }
        assert_eq!(["exchange", "savings"].map(|name| rig.credit(name).0 / GB), [109, 88]);
    }
}

#[tokio::test]
async fn on_anvil_a_sale_goes_on_with_damaged_files_and_beside_a_suspended_command() {
    for damaged in [".swap", ".label", "settings", "nothing"] {
        let rig = Rig::start();
        let mut exchange = rig.exchange("exchange").await;
        rig.sell_through(&rig.evm.url()).await;
        rig.advance("volunteer").await;
        let folder = rig.folder.path().join("volunteer");
        for file in fs::read_dir(&folder).unwrap().flatten() {
            if file.file_name().to_str().unwrap().ends_with(damaged) {
                fs::write(file.path(), "damaged").unwrap();
            }
        }
        let _suspended = (damaged == "nothing").then(|| FolderLock::take(&folder).unwrap());
        finish(&rig, &mut exchange, "volunteer").await;
    }
}

#[tokio::test]
async fn on_anvil_a_swap_of_which_no_copy_can_be_read_is_reported_and_the_node_can_be_given_again()
{
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    rig.sell_through(&rig.evm.url()).await;
    for file in fs::read_dir(rig.folder.path().join("volunteer")).unwrap().flatten() {
        fs::write(file.path(), "damaged").ok();
    }
    let volunteer = rig.customer("volunteer");
    volunteer.use_node(&rig.evm.url()).await.unwrap();
    assert!(
        volunteer.advance().await.unwrap_err().to_string().contains(".swap: the file is damaged")
    );
    volunteer.sell("first", Amount(10 * GB), rig.sale()).await.unwrap_err();
}

#[tokio::test]
async fn on_anvil_with_no_contract_a_sale_is_refused_and_one_that_was_begun_comes_back() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    rig.sell_through(&rig.evm.url()).await;
    rig.evm.rpc("anvil_setCode", json!([*CONTRACT, "0x"]));
    rig.advance("volunteer").await;
    assert_eq!(rig.locked(), Amount(10 * GB));
    rig.customer("volunteer").sell("second", Amount(GB), rig.sale()).await.unwrap_err();
    rig.pass_epochs(8);
    rig.advance("volunteer").await;
    assert_eq!((rig.advance("volunteer").await, rig.locked()), (Stage::Cancelled, Amount::ZERO));
}

#[tokio::test]
async fn on_anvil_a_buyer_is_not_asked_to_pay_again_after_a_restart_has_lost_her_purchase() {
    let rig = Rig::start();
    let mut exchange = rig.exchange("exchange").await;
    let backup = rig.ledger.backup();
    rig.evm.pay(rig.order().await.vault, PRICE);
    finish(&rig, &mut exchange, "user").await;
    rig.ledger.restart_from(&backup);
    assert_eq!(rig.advance("user").await, Stage::Settling);
}

/// One that has locked the credit of a paid order, and has nothing else.
async fn emptied_exchange(rig: &Rig) -> Exchange {
    let mut exchange = rig.exchange("exchange").await;
    rig.evm.pay(rig.order().await.vault, PRICE);
    rig.evm.finalize();
    exchange.advance().await.unwrap();
    let amount = rig.credit("exchange") - rig.ledger.network().params().transfer_fee();
    rig.act("exchange", Action::Transfer { to: key("rival").id(), amount }).await;
    exchange
}

#[tokio::test]
async fn on_anvil_an_exchange_with_no_credit_left_to_renew_its_offer_still_reads_a_consent() {
    let rig = Rig::start();
    let mut exchange = emptied_exchange(&rig).await;
    rig.skip(HOUR_MS / 2);
    finish(&rig, &mut exchange, "user").await;
}

/// See `journal/bugs/bug-swaps-leads.md`.
#[tokio::test]
async fn on_anvil_an_exchange_with_no_credit_left_reads_a_consent_that_comes_hours_later() {
    let rig = Rig::start();
    rig.skip(4 * HOUR_MS);
    let mut exchange = emptied_exchange(&rig).await;
    // An epoch settles meanwhile.
    (0..17).for_each(|_| rig.skip(HOUR_MS / 6));
    rig.customer("user").advance().await.expect("her consent has no mailbox");
    finish(&rig, &mut exchange, "user").await;
}

/// See `journal/bugs/bug-j60-declined-sale-and-history.md`.
#[tokio::test]
async fn on_anvil_a_declined_sale_comes_back_as_soon_as_its_vault_has_lapsed() {
    let rig = Rig::start();
    drop(rig.exchange("exchange").await);
    let vault = rig.sell_through(&rig.evm.url()).await.vault;
    rig.advance("volunteer").await;
    assert_eq!(rig.locked(), Amount(10 * GB));
    let mut exchange = rig.exchange_with("exchange", |config| config.buys_at = None).await;
    rig.skip(Order::LIFE_MS + Order::FINALITY_MS);
    for _ in 0..5 {
        rig.evm.finalize();
        rig.advance("volunteer").await;
        exchange.advance().await.unwrap();
    }
    assert_eq!(rig.evm.tokens(vault), 0);
    assert_eq!(rig.locked(), Amount::ZERO, "her credit is still locked");
}

#[tokio::test]
async fn on_anvil_a_lost_claim_is_sent_again_though_nothing_can_be_saved() {
    for loses_lock in [false, true] {
        let rig = Rig::start();
        let mut exchange = rig.exchange("exchange").await;
        let backup = rig.ledger.backup();
        let vault = rig.sell_through(&rig.evm.url()).await.vault;
        rig.fill(&mut exchange, vault).await;
        rig.evm.finalize();
        let before = rig.evm.rpc("evm_snapshot", json!([]));
        rig.advance("volunteer").await;
        rig.until("the claim", async || rig.evm.tokens(SAVINGS) > 0).await;
        rig.evm.rpc("evm_revert", json!([before]));
        assert_eq!(rig.evm.tokens(SAVINGS), 0);
        if loses_lock {
            rig.ledger.restart_from(&backup);
        }
        let writing = rig.folder.path().join("volunteer/writing");
        fs::remove_dir_all(&writing).unwrap();
        fs::write(&writing, "").unwrap();
        rig.advance("volunteer").await;
        rig.evm.finalize();
        assert!(rig.evm.tokens(SAVINGS) > 0, "no second claim; the lock was lost: {loses_lock}");
    }
}

#[tokio::test]
async fn on_anvil_a_seller_avoids_the_best_exchange_only_if_she_saw_that_it_did_not_pay() {
    // The hours at which she runs a round. It takes one to lock, and another to post her order.
    for (rounds, chosen) in [(&[][..], "exchange"), (&[0, 4], "exchange"), (&[0, 1, 4], "rival")] {
        let rig = Rig::start();
        let mut exchange = rig.exchange("exchange").await;
        let vault = rig.sell_through(&rig.evm.url()).await.vault;
        if rounds.is_empty() {
            rig.fill(&mut exchange, vault).await;
        }
        for hour in 0..7 {
            if rounds.contains(&hour) {
                rig.advance("volunteer").await;
            }
            rig.skip(HOUR_MS);
        }
        let is_empty = async || exchange.advance().await.is_ok() && rig.evm.tokens(vault) == 0;
        rig.until("the refund", is_empty).await;
        assert!(rig.advance("volunteer").await.is_decided());
        rig.evm.mint(address("rival"), 1_000_000);
        let min_price = "0.01".parse().unwrap();
        drop(rig.exchange_with("rival", |config| config.buys_at = Some(min_price)).await);
        let volunteer = rig.customer("volunteer");
        let second = volunteer.sell("second", Amount(GB), Sale { min_price, ..rig.sale() }).await;
        assert_eq!(second.unwrap().exchange, key(chosen).id());
    }
}

#[tokio::test]
async fn on_anvil_a_sale_takes_back_credit_that_went_into_notes_before_its_order_or_its_lock() {
    let rig = Rig::start();
    let _exchange = rig.exchange("exchange").await;
    let notes = Amount(95 * GB);
    let uplink = rig.ledger.uplink();
    let volunteer = rig.customer("volunteer").with_notes(move |_| {
        let uplink = uplink.clone();
        async move {
            let back = Action::Transfer { to: key("volunteer").id(), amount: notes };
            uplink.submit(uplink.sign_order(&key("rival"), back).await.unwrap()).await.unwrap();
        }
    });
    let buy_notes =
        || rig.act("volunteer", Action::Transfer { to: key("rival").id(), amount: notes });
    volunteer.use_node(&rig.evm.url()).await.unwrap();
    buy_notes().await;
    volunteer.sell("first", Amount(10 * GB), rig.sale()).await.unwrap();
    buy_notes().await;
    volunteer.advance().await.unwrap();
    assert_eq!(rig.locked(), Amount(10 * GB));
}
