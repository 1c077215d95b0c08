//! Random histories of one wallet: kills, lost messages, a second device, old and empty disks, long
//! absences, changes of era, and one validator of four that lies. Any balance that is given on the way is right,
//! and at the end every unit is found. The seed decides everything, the wallets' own choices included.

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
use tollgate_testkit::{Fate, run_seeded};
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::{Balance, Lane, Usage, Wallet};

use crate::accounting::{CLIENT, EPOCH, FUNDS, SIZE, World};

#[derive(Clone)]
struct Dice {
    rng: Arc<Mutex<StdRng>>,
    /// Whether messages overtake each other, and the account is read all the time, by commands too.
    is_disorderly: bool,
    /// Whether the liar is a [`Liar`] too, and an absence can last for many eras.
    is_harsh: bool,
    /// With 3 it opens probes too, whose change goes to the account.
    lanes: u32,
}

impl Dice {
    fn roll(&self, sides: u32) -> u32 {
        self.rng.lock().random_range(0..sides)
    }

    async fn delay(&self) {
        if self.is_disorderly {
            let most_ms = [1, 20, 500][self.roll(3) as usize];
            sleep(Duration::from_millis(self.roll(most_ms).into())).await;
        }
    }
}

struct Validator(Uplink, Dice);

#[async_trait]
impl Route for Validator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let request = rpc::decode_request(&request).unwrap();
        self.1.delay().await;
        let response = self.0.ask(&request, Some).await.or(Err(RpcError::Unreachable))?;
        self.1.delay().await;
        Ok(rpc::encode(&Reply::Ok(response)).into())
    }
}

/// Says that it has turned a transaction away and runs it now or later, or gives an answer that is old.
struct Liar {
    honest: Arc<Validator>,
    last_answer: Mutex<Option<Bytes>>,
}

#[async_trait]
impl Route for Liar {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let dice = &self.honest.1;
        match dice.roll(4) {
            0 => {
                let honest = self.honest.clone();
                let wait = [Duration::ZERO, EPOCH / 10, 2 * EPOCH][dice.roll(3) as usize];
                tokio::spawn(async move {
                    sleep(wait).await;
                    honest.exchange(request).await
                });
                Ok(rpc::encode(&Reply::Err(RpcError::NotAdmitted(Refusal::SpentNote))).into())
            }
            1 => self.last_answer.lock().clone().ok_or(RpcError::Busy),
            _ => {
                let answer = self.honest.exchange(request).await?;
                Ok(self.last_answer.lock().insert(answer).clone())
            }
        }
    }
}

/// Four validators, of which the first lies. The others lose so many messages in 8.
fn uplink(world: &World, dice: &Dice, losses: u32) -> Uplink {
    let validator = |place| {
        let own_dice = dice.clone();
        let fate = move |request: &Request| match own_dice.roll(16) {
            _ if place == 0 && matches!(request, Request::Mint(..) | Request::Withdraw(_)) => {
                Fate::HideNotes
            }
            roll if roll < losses => Fate::LoseRequest,
            roll if roll < 2 * losses => Fate::LoseAnswer,
            _ => Fate::Answer,
        };
        let validator = Arc::new(Validator(world.chain.uplink_with(fate), dice.clone()));
        if place == 0 && dice.is_harsh {
            return Arc::new(Liar { honest: validator, last_answer: Mutex::default() }) as _;
        }
        validator as Arc<dyn Route>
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

/// What the ledger has for the wallet, and in the gift.
pub fn holdings(world: &World) -> (Amount, Amount) {
    world.chain.ledger(|ledger| {
        let supply = ledger.supply();
        let gift = ledger.account(world.gift.account()).balance;
        let others = gift + ledger.account(world.relay.id()).balance;
        (supply.accounts + supply.notes + supply.escrow - others, gift)
    })
}

/// A balance may lack what has been spent since `start`, or the gift's arrival since then. It must count
/// everything else, and only once.
fn check(world: &World, start: (Amount, Amount), balance: Balance, source: &str) {
    let (at_start, gift_at_start) = start;
    let (now, gift) = holdings(world);
    let given = gift_at_start - gift;
    let is_right = |total| (now..=at_start + given).contains(&total);
    assert!(
        is_right(balance.total()) || is_right(balance.total() + given),
        "{source} gave {balance:?}, which makes {}, where there is {}, and was {}",
        balance.total().0,
        now.0,
        at_start.0
    );
}

/// Checks every balance that a running wallet gives.
async fn watch(world: &World, wallet: &Wallet) {
    let start = holdings(world);
    loop {
        if let Some(balance) = wallet.known_balance() {
            check(world, start, balance, "a wallet");
        }
        sleep(Duration::from_millis(1)).await;
    }
}

/// Checks that the wallet has at most what `wallet balance` gives for a folder that is not in use.
async fn inspect(world: &World, dice: &Dice, folder: &TempDir) {
    if let Some(balance) = world.saved_balance(folder.path(), &uplink(world, dice, 0)).await {
        let (now, _) = holdings(world);
        assert!(balance.total() >= now, "a command gave {balance:?}, where there is {}", now.0);
    }
}

/// One run of a device, which may be killed at any step.
async fn run(world: &World, dice: &Dice, folder: &TempDir) {
    let wallet = world.wallet_in(folder.path(), uplink(world, dice, dice.roll(7))).await;
    wallet.expect([CLIENT, Usage::Client { has_two_lanes: true }][dice.roll(2) as usize]);
    let work = async {
        for _ in 0..=dice.roll(3) {
            match dice.roll(7) {
                6 if dice.roll(2) == 0 => drop(wallet.collect().await),
                6 => drop(wallet.release(wallet.balance().account + SIZE.value()).await),
                0 => drop(wallet.redeem(world.gift).await),
                1 => drop(wallet.buy_pass(Lane::Direct).await),
                2 => sleep(dice.roll(5) * EPOCH).await,
                3 if dice.roll(3) == 0 => world.chain.begin_era(),
                _ => {
                    let lane =
                        [Lane::Direct, Lane::Hidden, Lane::Probe][dice.roll(dice.lanes) as usize];
                    let size =
                        [SIZE, SIZE.grown(), SIZE.grown().grown()][dice.roll(5) as usize / 2];
                    let opened = wallet.open_channel_in(lane, world.relay.id(), size).await;
                    let Ok(channel) = opened else { continue };
                    if dice.roll(4) == 0 {
                        wallet.renew_channel(channel.key.id(), SIZE.value()).await.ok();
                    }
                    world.claim(&channel, u64::from(dice.roll(30)) << 19, dice.roll(2) == 0).await;
                    wallet.give_back(channel.key.id());
                }
            }
        }
        if dice.roll(2) == 0 {
            wallet.stop().await.unwrap();
        }
    };
    let read_all_the_time = async {
        loop {
            wallet.refresh().await.ok();
            dice.delay().await;
        }
    };
    let start = holdings(world);
    let run_commands = async {
        loop {
            let said = wallet.statement(folder.path()).await;
            if let Some(balance) = said.ok().and_then(|said| said.balance) {
                check(world, start, balance, "a command");
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    let lives_ms = if dice.is_disorderly { [3000, 30_000, 100_000] } else { [100, 1000, 100_000] };
    let life_ms = lives_ms[dice.roll(3) as usize];
    tokio::select! {
        _ = timeout(Duration::from_millis(dice.roll(life_ms).into()), work) => {}
        () = watch(world, &wallet) => {}
        () = read_all_the_time, if dice.is_disorderly => {}
        () = run_commands, if dice.is_disorderly => {}
    }
}

async fn history(seed: u64, is_disorderly: bool, is_harsh: bool) {
    let params = Params {
        channel_epochs: 8,
        claim_epochs: 2,
        closed_epochs: 2,
        pass_fee: Amount(3 << 20),
        ..Params::for_epoch_ms(EPOCH.as_millis() as u64)
    };
    let mut world = World::under(params, FUNDS).await;
    let rng = Arc::new(Mutex::new(StdRng::seed_from_u64(seed)));
    let dice = Dice { rng, is_disorderly, is_harsh, lanes: 2 + u32::from(seed.is_multiple_of(3)) };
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
        sleep([0, 1, 12, 20][dice.roll(4) as usize] * EPOCH).await;
        if dice.roll(3) == 0 {
            world.chain.begin_era();
        }
        if is_harsh && dice.roll(8) == 0 {
            world.pass_eras(3).await;
        }
        if is_disorderly {
            // What was sent just before a kill has its block.
            sleep(Duration::from_secs(1)).await;
            for folder in folders.iter().chain([&backup]) {
                inspect(&world, &dice, folder).await;
            }
        }
    }
    let dice = Dice { is_disorderly: false, ..dice };
    if is_harsh {
        // The liar sends what it has kept.
        sleep(3 * EPOCH).await;
    }
    // One device may carry on without being told anything. Then only the phrase is left.
    if seed.is_multiple_of(2) {
        world.folder = copy_of(&folders[0]);
        let wallet = world.wallet_in(world.folder.path(), uplink(&world, &dice, 0)).await;
        world.audit(&wallet).await;
    }
    world.keep_only_the_phrase();
    world.audit(&world.wallet_in(world.folder.path(), uplink(&world, &dice, 0)).await).await;
}

/// `SEEDS=100..200` runs others.
fn histories(is_disorderly: bool, is_harsh: bool) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run_seeded(seed, move || Box::pin(history(seed, is_disorderly, is_harsh)));
    }
}

#[test]
fn every_unit_is_found_after_any_history() {
    histories(false, false);
}

#[test]
fn every_unit_is_found_after_years_away_and_whatever_one_validator_says() {
    histories(false, true);
}

/// A purse was emptied into the account between two readings, or took notes that an old record had in the account.
#[test]
fn histories_that_once_gave_a_wrong_balance() {
    for seed in [39, 53, 89] {
        run_seeded(seed, move || Box::pin(history(seed, false, true)));
    }
}

#[test]
fn every_balance_is_right_in_whatever_order_answers_come() {
    histories(true, false);
}
