//! What somebody who reads the whole log can link.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::sleep;
use tollgate_protocol::*;
use tollgate_wallet::{Lane, Usage};

use crate::accounting::{CLIENT, EPOCH, FUNDS, SIZE, World};

/// Whether any chain of transactions leads from one key to the other, each sharing a key or a note with the next.
pub fn are_linked(world: &World, from: PublicKey, to: PublicKey) -> bool {
    let names = |transaction: &Transaction| -> Vec<PublicKey> {
        match transaction {
            Transaction::Pay(pay) => {
                let notes = pay.unverified().notes.iter().map(|(note, _)| note.key);
                notes.chain([pay.signer(), pay.purchase_key()]).collect()
            }
            Transaction::Reclaim(reclaim) => {
                reclaim.notes.iter().map(|note| note.key).chain([reclaim.to.key()]).collect()
            }
            Transaction::Account(order) => match order.unverified().action {
                Action::Transfer { to, .. } => vec![order.signer(), to.key()],
                Action::Deposit(ref deposit) => {
                    deposit.notes.iter().map(|(note, _)| note.key).chain([order.signer()]).collect()
                }
                _ => Vec::new(),
            },
            Transaction::Query { query, .. } => match query {
                Query::Accounts(ids) | Query::Purses(ids) => {
                    ids.iter().map(|id| id.key()).collect()
                }
                Query::Channels(ids) => ids.iter().map(|id| id.key()).collect(),
                Query::Notes(notes) => notes.iter().map(|(_, key)| *key).collect(),
                _ => Vec::new(),
            },
            _ => Vec::new(),
        }
    };
    let groups: Vec<_> = world.chain.log().iter().map(names).collect();
    let mut reached = BTreeSet::from([from]);
    while let Some(group) = groups.iter().find(|group| {
        group.iter().any(|key| reached.contains(key))
            && !group.iter().all(|key| reached.contains(key))
    }) {
        reached.extend(group);
    }
    reached.contains(&to)
}

#[tokio::test(start_paused = true)]
async fn nothing_in_the_log_joins_a_channel_to_the_account_or_a_first_hop_to_an_exit() {
    let world = World::new(FUNDS).await;
    let mut opened = BTreeMap::<Lane, Vec<PublicKey>>::new();
    for run in 0..6 {
        let wallet = world.wallet().await;
        wallet.expect(Usage::Client { has_two_lanes: true });
        wallet.catch_up().await.unwrap();
        // A refused order has shown its note, which the other lane would be the next to use.
        wallet.open_channel_in(Lane::Direct, RelayId([1; 32]), SIZE.grown()).await.unwrap_err();
        for lane in [Lane::Hidden, Lane::Direct] {
            let channel =
                wallet.open_channel_in(lane, world.relay.id(), SIZE.grown()).await.unwrap();
            world.claim(&channel, 200 << 20, true).await;
            wallet.give_back(channel.key.id());
            opened.entry(lane).or_default().push(channel.key.public());
        }
        world.pass_eras(run % 2).await;
        sleep(EPOCH).await;
    }
    let [direct, hidden] = [&opened[&Lane::Direct], &opened[&Lane::Hidden]];
    assert!(are_linked(&world, direct[0], direct[1]), "one purse pays for both");
    for channel in direct.iter().chain(hidden) {
        assert!(!are_linked(&world, *channel, world.key.public()));
    }
    for first_hop in direct {
        assert!(hidden.iter().all(|exit| !are_linked(&world, *first_hop, *exit)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_opening_from_stock_is_one_payment_and_a_start_names_no_account_until_somebody_looks() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    sleep(EPOCH).await;
    world.open(&wallet).await.unwrap();
    sleep(3 * EPOCH).await;
    drop(wallet);
    let before = world.chain.log().len();
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    world.open(&wallet).await.unwrap();
    sleep(3 * EPOCH).await;
    let mut seen = world.chain.log().split_off(before);
    seen.retain(|tx| !matches!(tx, Transaction::Beacon(_)));
    assert!(matches!(seen[..], [Transaction::Pay(_)]), "{seen:?}");
}

/// The scenario of journal/bugs/bug-n130-restore-shows-live-notes.md.
#[tokio::test(start_paused = true)]
async fn a_restore_shows_one_unspent_note_and_that_goes_into_a_purse_which_it_has_shown() {
    let mut world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    // With one lane there would be only one unspent note.
    wallet.expect(Usage::Client { has_two_lanes: true });
    let first = world.open(&wallet).await.unwrap();
    sleep(2 * EPOCH).await;
    drop(wallet);
    world.keep_only_the_phrase();
    let before = world.chain.log().len();
    let wallet = world.wallet().await;
    wallet.catch_up().await.unwrap();
    let mut shown = BTreeSet::new();
    for transaction in world.chain.log().split_off(before) {
        if let Transaction::Query { query: Query::Notes(notes), .. } = transaction {
            shown.extend(notes);
        }
    }
    let are_spent = wallet.uplink().spent(Vec::from_iter(shown.clone())).await.unwrap();
    assert_eq!(are_spent.iter().filter(|is_spent| !**is_spent).count(), 1);
    assert!(wallet.balance().notes.0 > 2 * SIZE.grown().value().0);

    sleep(30 * EPOCH).await;
    let next = wallet.open_channel(world.relay.id(), SIZE.grown()).await.unwrap();
    assert!(are_linked(&world, first.key.public(), next.key.public()));
}

#[tokio::test(start_paused = true)]
async fn a_note_that_is_refused_because_its_era_has_just_ended_does_not_link_its_purse_to_the_account()
 {
    for has_purse in [false, true] {
        let world = World::new(FUNDS).await;
        let wallet = world.wallet().await;
        wallet.expect(CLIENT);
        if has_purse {
            world.open(&wallet).await.unwrap();
        }
        sleep(2 * EPOCH).await;
        // The order is signed, and on its way, when the era ends.
        let end_era = async { world.chain.begin_era() };
        let open = wallet.open_channel(world.relay.id(), SIZE.grown());
        let (channel, ()) = tokio::join!(biased; open, end_era);
        let is_old =
            |it: &Transaction| matches!(it, Transaction::Reclaim(to) if to.to != world.key.id());
        assert!(world.chain.log().iter().any(is_old));
        assert!(!are_linked(&world, channel.unwrap().key.public(), world.key.public()));
        world.audit(&wallet).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "one relay's channel gives away the other's")]
async fn nothing_in_the_log_joins_a_users_channels_at_two_relays() {
    let world = World::new(FUNDS).await;
    let other_relay = world.another_relay().await.id();
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    let one = world.open(&wallet).await.unwrap().key.public();
    let other = wallet.open_channel(other_relay, SIZE).await.unwrap().key.public();
    assert!(!are_linked(&world, one, other), "one relay's channel gives away the other's");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "both were asked about within 5 s")]
async fn a_first_look_at_the_balance_does_not_ask_about_the_account_and_a_purse_together() {
    let world = World::new(FUNDS).await;
    world.open(&world.wallet().await).await.unwrap();
    sleep(EPOCH).await;
    let before = world.chain.log().len();
    let wallet = world.wallet().await;
    wallet.known_balance();
    sleep(std::time::Duration::from_secs(5)).await;
    let seen = world.chain.log().split_off(before);
    let asks = |is_about: fn(&Query) -> bool| {
        seen.iter().any(|it| matches!(it, Transaction::Query { query, .. } if is_about(query)))
    };
    assert!(
        !asks(|it| matches!(it, Query::Accounts(_))) || !asks(|it| matches!(it, Query::Purses(_))),
        "both were asked about within 5 s"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a new purse has the note that was shown")]
async fn a_note_that_a_restore_has_shown_goes_into_no_new_purse_of_another_device() {
    let world = World::new(FUNDS).await;
    let running = world.wallet().await;
    running.expect(Usage::Client { has_two_lanes: true });
    world.open(&running).await.unwrap();
    sleep(2 * EPOCH).await;
    let folder = tempfile::tempdir().unwrap();
    world.wallet_in(folder.path(), world.chain.uplink()).await.catch_up().await.unwrap();
    let mut shown = BTreeSet::new();
    for transaction in world.chain.log() {
        if let Transaction::Query { query: Query::Notes(notes), .. } = transaction {
            shown.extend(notes.into_iter().map(|(_, key)| key));
        }
    }
    let exit = running.open_channel_in(Lane::Hidden, world.relay.id(), SIZE).await.unwrap();
    let is_linked = shown.into_iter().any(|note| are_linked(&world, note, exit.key.public()));
    assert!(!is_linked, "a new purse has the note that was shown");
}
