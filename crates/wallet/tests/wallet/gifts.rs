//! Gifts that are taken through kills, full disks and restarts.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::rpc::Request;
use tollgate_protocol::*;
use tollgate_testkit::Fate;
use tollgate_uplink::Uplink;
use tollgate_wallet::Outcome::Done;
use tollgate_wallet::{ChannelSize, Event, Gift, Movement, RequestId, Usage, Wallet, WalletError};

use crate::accounting::{CLIENT, EPOCH, FUNDS, World};

#[tokio::test(start_paused = true)]
async fn a_newcomer_has_her_first_channel_after_two_requests() {
    let world = World::new(Amount::ZERO).await;
    let requests = Arc::new(AtomicUsize::new(0));
    let count = requests.clone();
    let uplink = world.chain.uplink_with(move |_| {
        count.fetch_add(1, Relaxed);
        Fate::Answer
    });
    // Her invitation's relay has told her this.
    uplink.observe(world.chain.uplink().tip().await.unwrap());
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    wallet.assume_new_key();
    wallet.expect(CLIENT);
    assert_eq!(wallet.redeem(world.gift).await.unwrap(), world.gift.amount());
    world.open(&wallet).await.unwrap();
    assert_eq!(wallet.known_balance().unwrap().total(), world.gift.amount() - world.fee(1));
    assert_eq!(requests.load(Relaxed), 2);
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_has_her_gift_whether_or_not_a_restart_undoes_her_taking_it() {
    for is_lost in [true, false] {
        let world = World::new(Amount::ZERO).await;
        let before = world.chain.backup();
        let wallet = world.wallet_in(world.folder.path(), world.chain.uplink()).await;
        wallet.assume_new_key();
        wallet.expect(CLIENT);
        assert_eq!(wallet.redeem(world.gift).await.unwrap(), world.gift.amount());
        world.chain.restart_from(&if is_lost { before } else { world.chain.backup() });
        wallet.refresh().await.unwrap();
        sleep(EPOCH).await;
        wallet.catch_up().await.unwrap();
        assert_eq!(wallet.balance().total(), world.gift.amount(), "lost: {is_lost}");
        let listed = wallet.history(&[]);
        assert!(matches!(listed[..], [Movement { outcome: Done, is_lost: false, .. }]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_whose_first_answer_is_lost_is_told_of_her_gift_after_any_absence() {
    for absence in [0, 20] {
        let world = World::new(Amount::ZERO).await;
        let uplink = world.chain.uplink_with(|request| match request {
            Request::Withdraw(_) => Fate::LoseAnswer,
            _ => Fate::Answer,
        });
        let wallet = world.wallet_in(world.folder.path(), uplink).await;
        wallet.assume_new_key();
        wallet.expect(CLIENT);
        assert!(matches!(wallet.redeem(world.gift).await, Err(WalletError::Ledger(_))));
        drop(wallet);
        sleep(absence * EPOCH).await;

        let wallet = world.wallet().await;
        assert_eq!(wallet.redeem(world.gift).await.unwrap(), world.gift.amount());
        assert!(matches!(wallet.history(&[])[..], [Movement { outcome: Done, .. }]));
        assert_eq!(world.audit(&wallet).await, Amount::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_copies_of_a_key_that_redeem_one_gift_together_only_one_reports_it() {
    const LATENCY: Duration = Duration::from_millis(100);
    // A client takes it with its first withdrawal, and a command with a transfer.
    for usages in [[Usage::Idle; 2], [CLIENT; 2], [CLIENT, Usage::Idle], [Usage::Idle, CLIENT]] {
        for half_steps in 0..8 {
            let world = World::new(Amount::ZERO).await;
            let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let mut wallets = Vec::new();
            for (folder, usage) in folders.iter().zip(usages) {
                let wallet = world.wallet_in(folder.path(), world.chain.uplink()).await;
                wallet.expect(usage);
                wallet.catch_up().await.unwrap();
                wallets.push(wallet);
            }
            *world.chain.latency.lock() = LATENCY;
            let redeem = async |device: usize, delay| {
                sleep(delay).await;
                let payment = wallets[device].payment(RequestId::of_gift(world.gift.account()));
                payment.redeem(world.gift).await.unwrap()
            };
            let (one, other) =
                tokio::join!(redeem(0, Duration::ZERO), redeem(1, LATENCY / 2 * half_steps));
            assert_eq!(one + other, world.gift.amount(), "{usages:?}, {half_steps} apart");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_gift_is_not_confused_with_credit_that_the_wallet_has_not_seen_arrive() {
    for is_spent in [false, true] {
        let world = World::new(FUNDS).await;
        let key = SecretKey::generate();
        let uplink = world.chain.uplink();
        let wallet = Wallet::open(key.clone(), world.folder.path(), uplink.clone()).unwrap();
        wallet.assume_new_key();
        wallet.expect(CLIENT);
        wallet.refresh().await.unwrap();
        let send = Action::Transfer { to: key.id(), amount: world.gift.amount() };
        uplink.submit(uplink.sign_order(&world.key, send).await.unwrap()).await.unwrap();
        let gift = if is_spent { Gift::new(world.gift.amount()) } else { world.gift };
        let told = wallet.payment(RequestId::of_gift(gift.account())).redeem(gift).await;
        match is_spent {
            true => assert!(matches!(told, Err(WalletError::SpentGift)), "{told:?}"),
            false => assert_eq!(told.unwrap(), gift.amount()),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_with_a_spent_gift_is_told_so() {
    let world = World::new(Amount::ZERO).await;
    let wallet = world.wallet().await;
    wallet.assume_new_key();
    wallet.expect(CLIENT);
    let outcome = wallet.redeem(Gift::new(Amount(500_000_000))).await;
    assert!(matches!(outcome, Err(WalletError::SpentGift)), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_arrived_just_before_a_long_absence_is_listed_and_not_blamed_on_another() {
    let world = World::new(Amount::ZERO).await;
    let uplink = world.chain.uplink_with(|request| match request {
        Request::Submit(Transaction::Account(_)) => Fate::LoseAnswer,
        _ => Fate::Answer,
    });
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    assert!(matches!(wallet.redeem(world.gift).await, Err(WalletError::Ledger(_))));
    drop(wallet);
    sleep(20 * EPOCH).await;

    let wallet = world.wallet().await;
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().total(), world.gift.amount());
    let listed = wallet.history(&[]);
    assert!(
        matches!(listed[..], [Movement { event: Event::Redeemed { amount }, outcome: Done, .. }] if amount == world.gift.amount()),
        "{listed:?}"
    );
    assert_eq!(wallet.redeem(world.gift).await.unwrap(), world.gift.amount());
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_waits_for_the_ledger_outlasts_a_kill_at_once() {
    let world = World::new(Amount::ZERO).await;
    let halted = Uplink::new(world.chain.network().clone(), Vec::new());
    let wallet = world.wallet_in(world.folder.path(), halted).await;
    let redeemed =
        tokio::time::timeout(std::time::Duration::from_secs(1), wallet.redeem(world.gift));
    assert!(!matches!(redeemed.await, Ok(Ok(_))));
    drop(wallet);
    sleep(EPOCH).await;

    let wallet = world.wallet().await;
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().total(), world.gift.amount());
}

#[tokio::test(start_paused = true)]
async fn a_gift_is_said_to_have_arrived_if_it_has_whenever_the_disk_fills() {
    for fills_after_transfer in [false, true] {
        let world = World::new(Amount::ZERO).await;
        // No file can be written while a folder is in the place of its draft.
        let draft = world.folder.path().join("wallet.draft");
        let history = world.folder.path().join("wallet.history");
        let aside = world.folder.path().join("aside");
        std::fs::write(&history, "").unwrap();
        let paths = (draft.clone(), history.clone(), aside.clone());
        let fill = move || {
            let (draft, history, aside) = &paths;
            std::fs::rename(history, aside).unwrap();
            [draft, history].into_iter().try_for_each(std::fs::create_dir).unwrap();
        };
        let fill_later = fill.clone();
        let uplink = world.chain.uplink_with(move |request| {
            if matches!(request, Request::Submit(Transaction::Account(_))) {
                fill_later();
            }
            Fate::Answer
        });
        let wallet = world.wallet_in(world.folder.path(), uplink).await;
        sleep(3 * EPOCH).await;
        if !fills_after_transfer {
            fill();
        }
        let told = wallet.redeem(world.gift).await;
        sleep(EPOCH).await;
        let arrived = world.chain.ledger(|ledger| ledger.account(world.key.id())).balance;
        assert_eq!(arrived > Amount::ZERO, fills_after_transfer);
        assert_eq!(*told.as_ref().unwrap_or(&Amount::ZERO), arrived, "{told:?}");
        drop(wallet);
        [&draft, &history].into_iter().try_for_each(std::fs::remove_dir).unwrap();
        std::fs::rename(aside, history).unwrap();

        let wallet = world.wallet().await;
        wallet.redeem(world.gift).await.unwrap();
        assert_eq!(wallet.balance().total(), world.gift.amount());
        let listed = wallet.history(&[]);
        assert!(matches!(listed[..], [Movement { outcome: Done, .. }]), "{listed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_the_network_keeps_the_gifts_that_were_taken_and_those_that_wait() {
    let world = World::new(Amount::ZERO).await;
    let folder = world.folder.path();
    let wallet = world.wallet().await;
    wallet.redeem(world.gift).await.unwrap();
    wallet.stop().await.unwrap();
    drop(wallet);
    let open_in_a_halt = async |network: &Network| {
        world.wallet_in(folder, Uplink::new(network.clone(), Vec::new())).await
    };
    let old = world.chain.network();
    let waiting = Gift::new(Amount(1));
    let wallet = open_in_a_halt(old).await;
    assert!(matches!(wallet.redeem(waiting).await, Err(WalletError::Ledger(_))));
    wallet.stop().await.unwrap();
    let listed = wallet.history(&[]);
    drop(wallet);
    assert_eq!(listed.len(), 1);

    let predecessor = Predecessor {
        genesis: old.genesis_hash(),
        key: old.genesis().key,
        unsettled: Epoch(0),
        undrawn: Epoch(0),
        handover: Digest::ZERO,
    };
    let new = Network::new(Genesis { predecessors: vec![predecessor], ..old.genesis().clone() });
    let new = new.unwrap();
    let wallet = open_in_a_halt(&new).await;
    assert!(wallet.knows(waiting) && wallet.history(&[]) == listed);
    wallet.stop().await.unwrap();
    drop(wallet);

    // As if it was the new genesis that said so.
    let lines = std::fs::read_to_string(folder.join("wallet.history")).unwrap();
    let [from, to] = [old, &new].map(|it| format!(r#""genesis":"{}""#, it.genesis_hash()));
    std::fs::write(folder.join("wallet.history"), lines.replace(&from, &to)).unwrap();
    let listed = open_in_a_halt(old).await.history(&[]);
    assert!(listed.iter().all(|it| it.outcome != Done), "it believes a network that it has left");
}

#[tokio::test(start_paused = true)]
async fn a_newcomers_two_hops_and_her_pass_wait_for_one_answer_and_not_for_each_other() {
    const LATENCY: Duration = Duration::from_millis(400);
    let world = World::new(Amount::ZERO).await;
    let wallet = world.wallet().await;
    wallet.assume_new_key();
    wallet.expect(CLIENT);
    let gift = wallet.redeem(world.gift).await.unwrap();
    *world.chain.latency.lock() = LATENCY;
    let began = tokio::time::Instant::now();
    let (pass, refused, first, second) = tokio::join!(
        wallet.buy_pass(tollgate_wallet::Lane::Direct),
        wallet.open_channel(RelayId([1; 32]), ChannelSize::FIRST),
        world.open(&wallet),
        world.open(&wallet)
    );
    assert!(pass.is_ok() && refused.is_err() && first.is_ok() && second.is_ok());
    assert!(began.elapsed() < 2 * LATENCY, "{:?}", began.elapsed());
    assert_eq!(wallet.balance().total(), gift - world.fee(3));
    assert_eq!(world.audit(&wallet).await, world.fee(3));
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_with_a_large_gift_asks_the_mint_for_one_note_and_stocks_up_later() {
    let world = World::under(Params::for_epoch_ms(600_000), FUNDS).await;
    let gift = Gift::new(Amount(FUNDS.0 / 2));
    let giver = world.chain.uplink();
    let fund = Action::Transfer { to: gift.account(), amount: gift.amount() };
    giver.submit(giver.sign_order(&world.key, fund).await.unwrap()).await.unwrap();
    let notes = Arc::new(AtomicUsize::new(0));
    let count = notes.clone();
    let uplink = world.chain.uplink_with(move |request| {
        let withdrawal = request.transaction().and_then(Transaction::withdrawal);
        count.fetch_add(withdrawal.map_or(0, |withdrawal| withdrawal.notes.len()), Relaxed);
        Fate::Answer
    });
    let wallet = Wallet::open(SecretKey::generate(), world.folder.path(), uplink).unwrap();
    wallet.assume_new_key();
    wallet.expect(CLIENT);
    *world.chain.latency.lock() = Duration::from_millis(400);
    wallet.redeem(gift).await.unwrap();
    let (pass, first, second) = tokio::join!(
        wallet.buy_pass(tollgate_wallet::Lane::Direct),
        world.open(&wallet),
        world.open(&wallet)
    );
    assert!(pass.is_ok() && first.is_ok() && second.is_ok());
    // The rest is bought at a random time within 3 hours.
    let mut counts = vec![notes.load(Relaxed)];
    sleep(Duration::from_secs(4 * 3600)).await;
    counts.push(notes.load(Relaxed));
    assert!(counts[0] == 1 && counts[1] > 1, "{counts:?}");
}
