//! What a holder collects, and is told, after a restore, a loss or a revocation.

use super::*;

fn held(wallet: &Wallet) -> Vec<AllowanceState> {
    wallet.allowances().iter().map(|it| it.state).collect()
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_no_record_of_its_allowance_collects_it_though_nobody_looks() {
    // Its file is lost, or it was killed just after it took the gift.
    for is_file_lost in [true, false] {
        let world = World::new();
        let gift = give(world.giver().await, order(1)).await.unwrap()[0];
        let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
        wallet.collect_allowances().await.unwrap();
        wallet.redeem(gift).await.unwrap();
        if is_file_lost {
            wallet.collect_allowances().await.unwrap();
            for name in ["wallet.allowances", "wallet.history"] {
                std::fs::remove_file(world.folder.path().join(name)).unwrap();
            }
        }
        wallet.catch_up().await.unwrap();
        wallet.stop().await.unwrap();
        drop(wallet);
        let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
        timeout(2 * EVERY + EPOCH, wallet.keep_collecting()).await.unwrap_err();
        assert_eq!(world.periods().await, 3, "lost: {is_file_lost}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_of_two_is_told_which_was_revoked_until_a_new_one_comes() {
    let world = World::new();
    let gifts = give(world.giver().await, order(3)).await.unwrap();
    let wallet = world.command(world.chain.uplink()).await;
    for gift in &gifts[..2] {
        wallet.redeem(*gift).await.unwrap();
    }
    wallet.collect_allowances().await.unwrap();
    world.giver().await.revoke_allowances(NAME, Some(&[1])).await.unwrap();
    for _ in 0..2 {
        wallet.collect_allowances().await.unwrap();
        assert_eq!(held(&wallet), [AllowanceState::Running, AllowanceState::Revoked]);
    }
    wallet.redeem(gifts[2]).await.unwrap();
    wallet.collect_allowances().await.unwrap();
    assert_eq!(held(&wallet), [AllowanceState::Running; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_holder_who_is_looking_at_her_balance_learns_of_a_revocation_within_a_minute() {
    let world = World::with_holder(1).await;
    let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
    tokio::spawn(wallet.clone().keep_collecting());
    world.giver().await.revoke_allowances(NAME, None).await.unwrap();
    for _ in 0..30 {
        wallet.review().await;
        sleep(Duration::from_secs(2)).await;
    }
    assert_eq!(held(&wallet), [AllowanceState::Revoked]);
}

#[tokio::test(start_paused = true)]
async fn an_allowance_whose_taking_a_restart_has_undone_is_taken_again_and_renews() {
    let world = World::new();
    let gift = give(world.giver().await, order(1)).await.unwrap()[0];
    let before = world.chain.backup();
    let wallet = world.command(world.chain.uplink()).await;
    wallet.redeem(gift).await.unwrap();
    wallet.collect_allowances().await.unwrap();
    drop(wallet);
    world.chain.restart_from(&before);
    let wallet = world.command(world.chain.uplink()).await;
    wallet.collect_allowances().await.unwrap();
    assert_eq!(held(&wallet), [AllowanceState::Running]);
    sleep(EVERY).await;
    wallet.collect_allowances().await.unwrap();
    assert_eq!(world.balance(&world.holder), AMOUNT + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn an_allowance_that_a_restart_has_lost_is_not_blamed_on_its_giver() {
    let world = World::new();
    world.chain.uplink().tip().await.unwrap();
    let before = world.chain.backup();
    let gift = give(world.giver().await, order(1)).await.unwrap()[0];
    let wallet = world.command(world.chain.uplink()).await;
    wallet.redeem(gift).await.unwrap();
    wallet.collect_allowances().await.unwrap();
    world.chain.restart_from(&before);
    wallet.collect_allowances().await.unwrap();
    assert_eq!(held(&wallet), []);

    give(world.giver().await, order(1)).await.unwrap();
    wallet.redeem(gift).await.unwrap();
    wallet.collect_allowances().await.unwrap();
    assert_eq!(held(&wallet), [AllowanceState::Running]);
}

#[tokio::test(start_paused = true)]
async fn a_period_that_was_signed_for_in_an_earlier_round_is_reported_when_it_arrives() {
    let world = World::with_holder(1).await;
    sleep(EVERY).await;
    let uplink = world.chain.uplink_with(|request| match request.transaction() {
        Some(Transaction::Account(_)) => Fate::LoseRequest,
        _ => Fate::Answer,
    });
    world.command(uplink).await.collect_allowances().await.unwrap_err();
    let done = world.command(world.chain.uplink()).await.collect_allowances().await.unwrap();
    assert_eq!((done.collected, world.balance(&world.holder)), (AMOUNT, AMOUNT + AMOUNT));
}
