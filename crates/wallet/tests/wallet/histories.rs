//! Random histories of one wallet: kills, lost messages, a second device, old and empty disks, long
//! absences, and one validator of four that hides notes. At the end every unit is found.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use tollgate_protocol::rpc::{self, Reply, Request, RpcError};
use tollgate_protocol::*;
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::ChangeTo;

use crate::accounting::{EPOCH, FUNDS, GENERATION_EPOCHS, SIZE, World};
use crate::chain::Fate;

#[derive(Clone)]
struct Dice(Arc<Mutex<StdRng>>);

impl Dice {
    fn roll(&self, sides: u32) -> u32 {
        self.0.lock().random_range(0..sides)
    }
}

struct Validator(Uplink);

#[async_trait]
impl Route for Validator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let request = rpc::decode_request(&request).unwrap();
        let response = self.0.ask(&request, Some).await.or(Err(RpcError::Unreachable))?;
        Ok(rpc::encode(&Reply::Ok(response)).into())
    }
}

/// Four validators, of which the first lies. The others lose so many messages in 8.
fn uplink(world: &World, dice: &Dice, losses: u32) -> Uplink {
    let validator = |place| {
        let dice = dice.clone();
        let fate = move |request: &Request| match dice.roll(16) {
            _ if place == 0 && matches!(request, Request::Mint(_)) => Fate::HideNotes,
            roll if roll < losses => Fate::LoseRequest,
            roll if roll < 2 * losses => Fate::LoseAnswer,
            _ => Fate::Answer,
        };
        Arc::new(Validator(world.chain.uplink_with(fate))) as _
    };
    let uplink = Uplink::new(world.chain.network().clone(), Vec::new());
    uplink.set_ranked_routes((0..4).map(validator).collect());
    uplink
}

fn copy_of(folder: &TempDir) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    std::fs::copy(folder.path().join("wallet"), copy.path().join("wallet")).ok();
    copy
}

/// One run of a device, which may be killed at any step.
async fn run(world: &World, dice: &Dice, folder: &TempDir) {
    let wallet = world.wallet_in(folder.path(), uplink(world, dice, dice.roll(7))).await;
    wallet.expect(wallet.pass_size(), 2);
    wallet.expect(SIZE, 2);
    let work = async {
        for _ in 0..=dice.roll(3) {
            match dice.roll(5) {
                0 => drop(wallet.redeem(world.gift).await),
                1 => drop(wallet.buy_pass().await),
                2 => sleep(dice.roll(5) * EPOCH).await,
                _ => {
                    let Ok(channel) = world.open(&wallet).await else { continue };
                    world.claim(&channel, u64::from(dice.roll(30)) << 19, dice.roll(2) == 0).await;
                    let change = [ChangeTo::Notes, ChangeTo::Account][dice.roll(2) as usize];
                    wallet.give_back(channel.key.id(), change);
                }
            }
        }
        if dice.roll(2) == 0 {
            wallet.sweep_to_accounts().await.ok();
            wallet.stop().await.unwrap();
        }
    };
    let life_ms = [100, 1000, 100_000][dice.roll(3) as usize];
    timeout(Duration::from_millis(dice.roll(life_ms).into()), work).await.ok();
}

async fn history(seed: u64) {
    let params = Params {
        generation_epochs: GENERATION_EPOCHS.into(),
        channel_epochs: 8,
        claim_epochs: 2,
        closed_epochs: 2,
        pass_fee: Amount(3 << 20),
        ..Params::for_epoch_ms(EPOCH.as_millis() as u64)
    };
    let mut world = World::under(params, FUNDS).await;
    let dice = Dice(Arc::new(Mutex::new(StdRng::seed_from_u64(seed))));
    let mut folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut backup = copy_of(&folders[0]);
    for _ in 0..8 {
        let device = dice.roll(2) as usize;
        match dice.roll(8) {
            0 => folders[device] = tempfile::tempdir().unwrap(),
            1 => folders[device] = copy_of(&backup),
            2 | 3 => backup = copy_of(&folders[device]),
            _ => {}
        }
        if dice.roll(3) == 0 {
            tokio::join!(run(&world, &dice, &folders[0]), run(&world, &dice, &folders[1]));
        } else {
            run(&world, &dice, &folders[device]).await;
        }
        sleep([0, 1, 12, 2 * GENERATION_EPOCHS][dice.roll(4) as usize] * EPOCH).await;
    }
    // One device carries on without being told anything, or else only the phrase is left.
    if seed.is_multiple_of(2) {
        world.folder = copy_of(&folders[0]);
        let wallet = world.wallet_in(world.folder.path(), uplink(&world, &dice, 0)).await;
        sleep(GENERATION_EPOCHS * EPOCH).await;
        world.audit(&wallet).await;
    } else {
        world.keep_only_the_phrase();
        world.audit(&world.wallet_in(world.folder.path(), uplink(&world, &dice, 0)).await).await;
    }
}

/// `SEEDS=100..200` runs others.
#[tokio::test(start_paused = true)]
async fn every_unit_is_found_after_any_history() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        history(seed).await;
    }
}
