//! A wallet through months of daily use, held to what `docs/client.md` says of its notes, its fees and
//! the balance that it shows. Channels last a day and generations a week, as by default.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use tollgate_protocol::*;
use tollgate_wallet::{ChangeTo, ChannelSize, Wallet};

use crate::accounting::{SIZE, World};

const HOUR: Duration = Duration::from_secs(3600);
const MIB: u64 = 1 << 20;
/// What a client keeps notes for: four first channels and two passes.
const STOCK: u64 = 4 * SIZE.value().0 + 2 * MIB;

/// One user, and what she has really spent.
struct User {
    world: World,
    funds: Amount,
    channels: u64,
    signed: Amount,
}

impl User {
    async fn new(funds: Amount) -> Self {
        let params = Params {
            channel_epochs: 24,
            claim_epochs: 24,
            generation_epochs: 7 * 24,
            ..Params::for_epoch_ms(HOUR.as_millis() as u64)
        };
        Self { world: World::under(params, funds).await, funds, channels: 0, signed: Amount::ZERO }
    }

    /// Opening fees are the only fees.
    fn owns(&self) -> Amount {
        self.funds - self.world.fee(self.channels) - self.signed
    }

    fn in_account(&self) -> Amount {
        self.world.chain.ledger(|ledger| ledger.account(self.world.key.id())).balance
    }

    /// What would expire if the wallet were never opened again.
    fn in_notes(&self) -> u64 {
        self.world.chain.ledger(|ledger| ledger.supply()).notes.0
    }

    async fn start(&self) -> Wallet {
        let wallet = self.world.wallet().await;
        wallet.expect(wallet.pass_size(), 2);
        wallet.expect(SIZE, 4);
        wallet
    }

    /// Lets time pass, looking at the balance after every step of a request to the ledger.
    async fn watch(&self, wallet: &Wallet, steps: u32) {
        for _ in 0..steps {
            assert!(wallet.balance().total() <= self.owns(), "{:?}", wallet.balance());
            sleep(Duration::from_millis(2)).await;
        }
    }

    /// Opens a channel and pays on it. The relay closes it, or else it is left to expire.
    async fn browse(&mut self, wallet: &Wallet, size: ChannelSize, bytes: u64, close: bool) {
        let channel = wallet.open_channel(self.world.relay.id(), size).await.unwrap();
        self.channels += 1;
        self.signed += Amount(bytes);
        wallet.resume(channel.key.id(), ByteCount(bytes));
        self.world.claim(&channel, bytes, close).await;
        if close {
            wallet.give_back(channel.key.id(), ChangeTo::Notes);
        }
        // Long enough for the total to be saved.
        sleep(Duration::from_secs(30)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restarts_and_new_generations_take_nothing_from_the_account() {
    let user = User::new(Amount(2_000_000_000)).await;
    for day in 0..30 {
        let wallet = user.start().await;
        user.watch(&wallet, 50).await;
        sleep(8 * HOUR).await;
        assert_eq!((user.in_notes(), user.in_account()), (STOCK, user.funds - Amount(STOCK)));
        if day % 10 < 5 {
            wallet.sweep_to_accounts().await.unwrap();
            wallet.stop().await.unwrap();
        }
        drop(wallet);
        sleep(16 * HOUR).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_opening_right_after_a_restart_is_paid_from_parked_notes() {
    let mut user = User::new(Amount(2_000_000_000)).await;
    let wallet = user.start().await;
    sleep(HOUR).await;
    wallet.sweep_to_accounts().await.unwrap();
    drop(wallet);
    let before = user.in_account();
    user.browse(&user.start().await, SIZE, MIB, false).await;
    assert_eq!(user.in_account(), before);
}

#[tokio::test(start_paused = true)]
async fn four_months_of_restarts_kills_lost_data_and_absences() {
    let mut user = User::new(Amount(50_000_000_000)).await;
    let mut rng = StdRng::seed_from_u64(12);
    let mut day = 0;
    while day < 120 {
        let wallet = user.start().await;
        user.watch(&wallet, 200).await;
        for _ in 0..2 {
            let bytes = rng.random_range(1..40) * MIB;
            user.browse(&wallet, SIZE, bytes, rng.random_bool(0.3)).await;
        }
        if rng.random_bool(0.2) {
            // A download that ends soon after moving up to a 4 GiB channel.
            wallet.anticipate(ChannelSize::LARGEST);
            sleep(HOUR).await;
            user.browse(&wallet, ChannelSize::LARGEST, 300 * MIB, true).await;
        }
        sleep(22 * HOUR).await;
        assert_eq!(wallet.balance().total(), user.owns(), "on day {day}");
        assert!(user.in_notes() <= 2 * STOCK, "{} in notes on day {day}", user.in_notes());
        let saved = Wallet::saved_balance(user.world.folder.path(), user.in_account());
        assert_eq!(saved.unwrap().total(), user.owns(), "as `wallet balance` reads it");

        if rng.random_bool(0.5) {
            wallet.sweep_to_accounts().await.unwrap();
            wallet.stop().await.unwrap();
        }
        drop(wallet);
        if rng.random_bool(0.3) {
            // The next start is killed in the middle of its chores.
            user.watch(&user.start().await, rng.random_range(1..40)).await;
        }
        if rng.random_bool(0.1) {
            user.world.folder = tempfile::tempdir().unwrap();
        }
        let days_off = if rng.random_bool(0.1) { rng.random_range(3..25) } else { 0 };
        sleep(days_off * 24 * HOUR + HOUR).await;
        day += days_off + 1;
    }
    let wallet = user.start().await;
    sleep(24 * 3 * HOUR).await;
    assert_eq!(user.world.audit(&wallet).await, user.funds - user.owns());
}
