//! A user's months, with long epochs: restarts, kills, lost data, absences and eras.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use tollgate_protocol::*;
use tollgate_wallet::{ChannelSize, Lane, Wallet};

use crate::accounting::{CLIENT, SIZE, World};

const HOUR: Duration = Duration::from_secs(3600);
const MIB: u64 = 1 << 20;
const FUNDS: Amount = Amount(50_000_000_000);

async fn world(epoch_hours: u32) -> World {
    let day = u64::from(24 / epoch_hours);
    let usual = Params::for_epoch_ms((epoch_hours * HOUR).as_millis() as u64);
    World::under(
        Params { channel_epochs: day, claim_epochs: day, relay_stake: Amount(1), ..usual },
        FUNDS,
    )
    .await
}

async fn start(world: &World) -> Wallet {
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    wallet
}

/// Uses up to so many bytes on one channel, and returns all that it has cost.
async fn browse(
    world: &World,
    wallet: &Wallet,
    relay: &SecretKey,
    size: ChannelSize,
    bytes: u64,
) -> Amount {
    let channel = wallet.open_channel(relay.id(), size).await.unwrap();
    let id = channel.key.id();
    let bytes = channel.proof.unverified().result.channel(id).unwrap().terms.deposit.0.min(bytes);
    wallet.resume(id, ByteCount(bytes));
    let network = world.chain.network().id();
    let claims = Claims {
        receipts: vec![*Receipt::sign(network, &channel.key, ByteCount(bytes))],
        close: vec![id],
    };
    world.chain.submit(Transaction::Claims(Signed::new(network, relay, claims)));
    wallet.give_back(id);
    world.fee(1) + Amount(bytes)
}

#[tokio::test(start_paused = true)]
async fn four_months_of_restarts_kills_lost_data_and_absences() {
    let mut world = world(1).await;
    let mut rng = StdRng::seed_from_u64(12);
    let mut spent = Amount::ZERO;
    let mut day = 0;
    while day < 120 {
        let wallet = start(&world).await;
        assert_eq!(
            wallet.known_balance_within(HOUR).await.unwrap().total(),
            FUNDS - spent,
            "on day {day}"
        );
        for _ in 0..2 {
            spent +=
                browse(&world, &wallet, &world.relay, SIZE, rng.random_range(1..40) * MIB).await;
        }
        if rng.random_bool(0.1) {
            // A download that ends soon after moving up to a 1 GiB channel.
            spent += browse(&world, &wallet, &world.relay, SIZE.grown().grown(), 300 * MIB).await;
        }
        sleep(22 * HOUR).await;
        let kept = crate::surplus::in_notes_and_purses(&world);
        assert!(kept.0 <= 512 * MIB, "{kept} in notes and purses on day {day}");
        if rng.random_bool(0.5) {
            wallet.stop().await.unwrap();
        }
        drop(wallet);
        let saved = world.saved_balance(world.folder.path(), &world.chain.uplink()).await;
        assert_eq!(saved.unwrap().total(), FUNDS - spent, "as `wallet balance` reads it");

        if rng.random_bool(0.3) {
            // The next start is killed in the middle of its chores.
            start(&world)
                .await
                .known_balance_within(Duration::from_millis(rng.random_range(1..4000)))
                .await;
        }
        if rng.random_bool(0.1) {
            world.folder = tempfile::tempdir().unwrap();
        }
        if rng.random_bool(0.1) {
            world.chain.begin_era();
        }
        let days_off = if rng.random_bool(0.1) { rng.random_range(3..25) } else { 0 };
        sleep(days_off * 24 * HOUR + HOUR).await;
        day += days_off + 1;
    }
    assert_eq!(world.audit(&start(&world).await).await, spent);
}

/// She keeps two relays for as long as the wallet lets her, as the client does. Each pass shows two new ones.
#[tokio::test(start_paused = true)]
async fn in_half_a_year_no_two_purses_share_a_relay_and_no_pseudonym_lasts_a_month() {
    let world = world(6).await;
    let wallet = start(&world).await;
    let mut rng = StdRng::seed_from_u64(3);
    let mut known = Vec::<SecretKey>::new();
    for _ in 0..180 {
        for _ in 0..2 {
            let usable = |known: &[SecretKey]| {
                let foreign = wallet.foreign_relays(Lane::Direct);
                known.iter().find(|relay| !foreign.contains(&relay.id())).cloned()
            };
            while wallet.needs_pass(Lane::Direct) || usable(&known).is_none() {
                let pass = wallet.buy_pass(Lane::Direct).await.unwrap();
                let new = [world.another_relay().await, world.another_relay().await];
                let ids = new.each_ref().map(SecretKey::id);
                wallet.learn_relays(pass.key(), &ids, &ids);
                known.extend(new);
            }
            browse(&world, &wallet, &usable(&known).unwrap(), SIZE, rng.random_range(1..40) * MIB)
                .await;
        }
        sleep(24 * HOUR).await;
    }
    let mut payers = BTreeMap::<RelayId, BTreeSet<AccountId>>::new();
    let mut days = BTreeMap::<AccountId, BTreeSet<u64>>::new();
    for transaction in world.chain.log() {
        let Transaction::Pay(pay) = transaction else { continue };
        days.entry(pay.signer()).or_default().insert(pay.unverified().valid_through.0 / 4);
        if let Purchase::Channel { relay, .. } = pay.unverified().purchase {
            payers.entry(relay).or_default().insert(pay.signer());
        }
    }
    let active = Vec::from_iter(days.values().map(BTreeSet::len));
    println!("{} purses, active on so many days: {active:?}", active.len());
    assert!(payers.values().all(|purses| purses.len() == 1));
    assert!(active.iter().all(|days| *days < 30), "{active:?}");
    let unspendable = wallet.balance().notes - world.chain.ledger(|ledger| ledger.supply()).notes;
    assert!(unspendable.0 < 400 * MIB, "{unspendable} is left in purses");
}
