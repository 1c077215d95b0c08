//! Whatever happens to a wallet's disk or to its way to the ledger, every unit is accounted for.
//!
//! Time is virtual, so these run through weeks of epochs.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use tollgate_platform::home::Home;
use tollgate_protocol::rpc::Request;
use tollgate_protocol::*;
use tollgate_testkit::{Chain, Fate};
use tollgate_transport::Funding;
use tollgate_uplink::Uplink;
use tollgate_wallet::{
    Balance, ChangeTo, ChannelSize, Gift, Wallet, WalletError, key_of, phrase_of,
};

pub const EPOCH: Duration = Duration::from_secs(10);
pub const GENERATION_EPOCHS: u32 = 40;
pub const FUNDS: Amount = Amount(8 << 30);
const GIFT: Amount = Amount(1 << 30);
pub const SIZE: ChannelSize = ChannelSize::FIRST;

pub struct World {
    pub chain: Arc<Chain>,
    pub key: SecretKey,
    pub relay: SecretKey,
    pub gift: Gift,
    pub folder: TempDir,
}

impl World {
    pub async fn new(funds: Amount) -> Self {
        let params = Params {
            generation_epochs: GENERATION_EPOCHS.into(),
            channel_epochs: 8,
            claim_epochs: 2,
            closed_epochs: 2,
            ..Params::for_epoch_ms(EPOCH.as_millis() as u64)
        };
        Self::under(params, funds).await
    }

    pub async fn under(params: Params, funds: Amount) -> Self {
        let key = SecretKey::generate();
        let relay = SecretKey::generate();
        let gift = Gift::new(GIFT);
        let stake = params.relay_stake;
        let chain =
            Chain::start(params, &[(key.id(), funds), (relay.id(), stake), (gift.account(), GIFT)]);
        let enrol = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        let uplink = chain.uplink();
        uplink.submit(uplink.sign_order(&relay, enrol).await.unwrap()).await.unwrap();
        Self { chain, key, relay, gift, folder: tempfile::tempdir().unwrap() }
    }

    pub fn keep_only_the_phrase(&mut self) {
        self.folder = tempfile::tempdir().unwrap();
        Wallet::restore_later(self.folder.path()).unwrap();
    }

    pub async fn wallet(&self) -> Wallet {
        self.wallet_in(self.folder.path(), self.chain.uplink()).await
    }

    /// Waits for any wallet that was dropped to let go of the folder.
    pub async fn wallet_in(&self, folder: &Path, uplink: Uplink) -> Wallet {
        sleep(Duration::from_millis(1)).await;
        Wallet::open(self.key.clone(), folder, uplink).unwrap()
    }

    /// What a command opens when no client is running.
    pub fn account_in(&self, folder: &Path, uplink: &Uplink) -> Wallet {
        let owner = Home::within(folder).take().unwrap();
        Wallet::open_account(&owner, self.key.clone(), Some(folder), uplink.clone()).unwrap()
    }

    /// What `wallet balance` then gives.
    pub async fn saved_balance(&self, folder: &Path, uplink: &Uplink) -> Option<Balance> {
        sleep(Duration::from_millis(1)).await;
        self.account_in(folder, uplink).statement(folder).await.unwrap().balance
    }

    pub async fn open(&self, wallet: &Wallet) -> Result<Funding, WalletError> {
        wallet.open_channel(self.relay.id(), SIZE).await
    }

    /// The relay saves a total, and closes the channel if asked.
    pub async fn claim(&self, channel: &Funding, total: u64, close: bool) {
        let network = self.chain.network().id();
        let receipts = vec![*Receipt::sign(network, &channel.key, ByteCount(total))];
        let claims =
            Claims { receipts, close: close.then(|| channel.key.id()).into_iter().collect() };
        self.chain
            .uplink()
            .submit(Transaction::Claims(Signed::new(network, &self.relay, claims)))
            .await
            .unwrap();
    }

    /// Lets every channel end, and checks that the wallet then holds every note that the ledger has
    /// out, and that all else went to the relay or to fees. It returns what was spent so.
    pub async fn audit(&self, wallet: &Wallet) -> Amount {
        sleep(36 * EPOCH).await;
        let balance = wallet.refresh().await.unwrap();
        let supply = self.chain.ledger(|ledger| ledger.supply());
        let account = |id| self.chain.ledger(|ledger| ledger.account(id)).balance;
        assert_eq!(
            (balance.channels, balance.returning, supply.escrow),
            Default::default(),
            "{balance:?}"
        );
        assert_eq!(balance.notes, supply.notes, "notes are lost, or counted twice");
        let others = account(self.relay.id()) + account(self.gift.account());
        assert_eq!(balance.account + others, supply.accounts, "change was left behind");
        supply.fees + supply.held + supply.burned
    }

    pub fn fee(&self, channels: u64) -> Amount {
        Amount(channels * self.chain.network().params().open_fee.0)
    }

    pub fn copy_of_folder(&self) -> TempDir {
        let copy = tempfile::tempdir().unwrap();
        std::fs::copy(self.folder.path().join("wallet"), copy.path().join("wallet")).unwrap();
        copy
    }

    /// Puts an old file back where it came from, once a wallet that was dropped has let go of the folder.
    pub async fn put_back(&self, copy: &TempDir) {
        sleep(Duration::from_millis(1)).await;
        std::fs::copy(copy.path().join("wallet"), self.folder.path().join("wallet")).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn change_comes_back_as_notes_and_nothing_in_the_log_joins_a_channel_to_the_account() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    world.claim(&channel, 5 << 20, true).await;
    wallet.give_back(channel.key.id(), ChangeTo::Notes);
    assert_eq!(world.audit(&wallet).await, world.fee(1) + Amount(5 << 20));
    assert_eq!(wallet.channels()[0].signed_bytes, ByteCount(5 << 20));
    for transaction in world.chain.log() {
        let bytes = codec::encode(&transaction);
        let names = |key: &SecretKey| bytes.windows(32).any(|window| window == key.public().0);
        assert!(!(names(&world.key) && names(&channel.key)), "{transaction:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn with_notes_in_stock_the_ledger_sees_nothing_that_the_opening_does_not_show() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 8);
    sleep(EPOCH).await;
    let before = world.chain.log().len();
    world.open(&wallet).await.unwrap();
    sleep(EPOCH).await;
    let mut seen = world.chain.log().split_off(before);
    seen.retain(|tx| !matches!(tx, Transaction::Beacon(_)));
    let [Transaction::Query { query, .. }, Transaction::Spend(spend)] = &seen[..] else {
        panic!("{seen:?}")
    };
    let serials = spend.notes.iter().map(|note| (note.generation, note.key));
    assert_eq!(*query, Query::Notes(serials.collect()));
}

#[tokio::test(start_paused = true)]
async fn a_prober_opens_a_hundred_at_once_and_takes_the_change_into_its_account() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let opened =
        futures::future::try_join_all((0..100).map(|_| world.open(&wallet))).await.unwrap();
    assert_eq!(
        opened.iter().map(|funding| funding.key.public()).collect::<BTreeSet<_>>().len(),
        100
    );
    for channel in &opened {
        world.claim(channel, 1 << 20, true).await;
        wallet.give_back(channel.key.id(), ChangeTo::Account);
    }
    assert_eq!(world.audit(&wallet).await, world.fee(100) + Amount(100 << 20));
}

#[tokio::test(start_paused = true)]
async fn an_opening_whose_answer_is_lost_is_paid_for_once() {
    let world = World::new(FUNDS).await;
    let deaf = Arc::new(AtomicBool::new(true));
    let is_deaf = deaf.clone();
    let uplink = world.chain.uplink_with(move |request| match request {
        Request::Submit(Transaction::Spend(_)) if is_deaf.load(Relaxed) => Fate::LoseAnswer,
        _ => Fate::Answer,
    });
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    for _ in 0..5 {
        assert!(matches!(world.open(&wallet).await, Err(WalletError::Ledger(_))));
        sleep(EPOCH / 10).await;
    }
    deaf.store(false, Relaxed);
    sleep(EPOCH).await;
    assert_eq!(wallet.open_to(world.relay.id()).len(), 1);
    assert_eq!(world.audit(&wallet).await, world.fee(1));
}

#[tokio::test(start_paused = true)]
async fn a_pass_is_renewed_for_nothing_until_the_ledger_will_not() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let params = world.chain.network().params();
    let life = Duration::from_millis(params.pass_life_ms());
    let first = wallet.buy_pass().await.unwrap();
    let mut pass = first.clone();
    while pass.is_renewable() {
        sleep(life / 4).await;
        wallet.renew_pass(&mut pass).await.unwrap();
    }
    let gained = Duration::from_millis(pass.proved().ms_since(pass.bought()));
    assert!((life * 3 / 4..2 * life).contains(&gained), "{gained:?}");
    let uplink = world.chain.uplink();
    assert!(uplink.ask_all(&first.request()).await.is_err());
    assert!(uplink.ask_all(&pass.request()).await.is_ok());
    assert_eq!(world.audit(&wallet).await, params.pass_fee);
}

#[tokio::test(start_paused = true)]
async fn a_pass_that_expired_before_its_answer_came_does_not_make_the_wallet_show_all_its_notes() {
    let world = World::new(FUNDS).await;
    let uplink = world.chain.uplink_with(|request| match request {
        Request::Submit(Transaction::Spend(_)) => Fate::LoseAnswer,
        _ => Fate::Answer,
    });
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    wallet.buy_pass().await.unwrap_err();
    drop(wallet);
    sleep(20 * EPOCH).await;

    let before = world.chain.log().len();
    let wallet = world.wallet().await;
    wallet.buy_pass().await.unwrap();
    sleep(EPOCH).await;
    let shows_notes =
        |tx: &Transaction| matches!(tx, Transaction::Query { query: Query::Notes(_), .. });
    assert!(!world.chain.log()[before..].iter().any(shows_notes));
    assert_eq!(world.audit(&wallet).await, Amount(2 * world.chain.network().params().pass_fee.0));
}

#[tokio::test(start_paused = true)]
async fn the_phrase_alone_brings_back_notes_open_channels_and_change() {
    let mut world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 8);
    let open = world.open(&wallet).await.unwrap();
    let closed = world.open(&wallet).await.unwrap();
    drop(wallet);
    world.claim(&open, 3 << 20, false).await;
    world.claim(&closed, 7 << 20, true).await;

    world.key = key_of(&phrase_of(&world.key)).unwrap();
    world.folder = tempfile::tempdir().unwrap();
    let wallet = world.wallet().await;
    wallet.catch_up().await.unwrap();
    let found = wallet.open_to(world.relay.id());
    assert_eq!(
        (found.len(), found[0].key.public(), found[0].signed),
        (1, open.key.public(), ByteCount(3 << 20))
    );
    assert_eq!(world.audit(&wallet).await, world.fee(2) + Amount(10 << 20));
}

#[tokio::test(start_paused = true)]
async fn change_is_found_even_after_the_mint_has_forgotten_its_note() {
    let mut world = World::new(SIZE.value()).await;
    world.open(&world.wallet().await).await.unwrap();
    sleep(5 * GENERATION_EPOCHS * EPOCH).await;
    world.folder = tempfile::tempdir().unwrap();
    let wallet = world.wallet().await;
    assert_eq!(wallet.restore().await.unwrap().total(), SIZE.value() - world.fee(1));
    assert_eq!(world.audit(&wallet).await, world.fee(1));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_record_is_rebuilt() {
    let world = World::new(FUNDS).await;
    world.open(&world.wallet().await).await.unwrap();
    let wallet = world.wallet().await;
    wallet.stop().await.unwrap();
    drop(wallet);
    std::fs::write(world.folder.path().join("wallet"), [0x55; 4096]).unwrap();
    assert_eq!(world.audit(&world.wallet().await).await, world.fee(1));
}

#[tokio::test(start_paused = true)]
async fn an_old_backup_opens_new_channels_and_finds_those_that_it_missed() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 8);
    world.open(&wallet).await.unwrap();
    let backup = world.copy_of_folder();
    for _ in 0..3 {
        world.claim(&world.open(&wallet).await.unwrap(), 1 << 20, true).await;
    }
    drop(wallet);
    sleep(4 * EPOCH).await;
    let wallet = world.wallet_in(backup.path(), world.chain.uplink()).await;
    world.open(&wallet).await.unwrap();
    assert_eq!(world.audit(&wallet).await, world.fee(5) + Amount(3 << 20));
}

#[tokio::test(start_paused = true)]
async fn two_devices_with_one_wallet_both_work_and_lose_nothing() {
    let world = World::new(FUNDS).await;
    let first = world.wallet().await;
    first.expect(SIZE, 4);
    world.open(&first).await.unwrap();
    let copy = world.copy_of_folder();
    let second = world.wallet_in(copy.path(), world.chain.uplink()).await;
    second.expect(SIZE, 4);
    let larger = SIZE.grown();
    for _ in 0..3 {
        tokio::try_join!(world.open(&first), second.open_channel(world.relay.id(), larger))
            .unwrap();
        tokio::try_join!(world.open(&first), world.open(&second)).unwrap();
        sleep(EPOCH / 2).await;
    }
    drop(second);
    first.restore().await.unwrap();
    assert!(world.audit(&first).await <= world.fee(13));
}

#[tokio::test(start_paused = true)]
async fn notes_outlive_their_generation() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 40);
    sleep(3 * GENERATION_EPOCHS * EPOCH).await;
    assert_eq!(world.audit(&wallet).await, Amount::ZERO);
    assert!(wallet.balance().notes >= Amount(40 * SIZE.value().0));
}

#[tokio::test(start_paused = true)]
async fn an_empty_wallet_says_so_and_a_large_note_is_broken_for_a_small_need() {
    let world = World::new(SIZE.value()).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 1);
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().notes, SIZE.value());
    wallet.buy_pass().await.unwrap();
    let available = SIZE.value() - wallet.pass_size().value();
    let error = world.open(&wallet).await.unwrap_err();
    assert!(
        matches!(error, WalletError::Empty { available: it, .. } if it == available),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_the_ledger_does_not_know_costs_nothing() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let error = wallet.open_channel(RelayId([1; 32]), SIZE).await.unwrap_err();
    assert!(error.to_string().contains("no such relay"), "{error}");
    assert_eq!(world.audit(&wallet).await, Amount::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_gift_is_taken_whole_and_once() {
    let world = World::new(Amount::ZERO).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 4);
    for _ in 0..2 {
        wallet.redeem(world.gift).await.unwrap();
    }
    assert_eq!(world.audit(&wallet).await, Amount::ZERO);
    assert_eq!(wallet.balance().total(), GIFT);

    let folder = tempfile::tempdir().unwrap();
    let late = Wallet::open(SecretKey::generate(), folder.path(), world.chain.uplink()).unwrap();
    late.expect(SIZE, 4);
    assert!(matches!(late.redeem(world.gift).await, Err(WalletError::SpentGift)));
}

#[tokio::test(start_paused = true)]
async fn a_folder_serves_one_key_and_one_process() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let folder = world.folder.path();
    let other = || Wallet::open(SecretKey::generate(), folder, world.chain.uplink()).err();
    assert!(matches!(other(), Some(WalletError::File(_))));
    wallet.stop().await.unwrap();
    drop(wallet);
    sleep(EPOCH).await;
    assert!(matches!(other(), Some(WalletError::ForeignFolder)));
}

/// A wallet is killed at any moment, over a route that loses and hides things, again and again.
#[tokio::test(start_paused = true)]
async fn crashes_and_a_lying_route_lose_nothing() {
    for seed in 0..12 {
        let world = World::new(FUNDS).await;
        let rng = Arc::new(Mutex::new(StdRng::seed_from_u64(seed)));
        let roll = |sides: u64| rng.lock().random_range(0..sides);
        let mut signed = Amount::ZERO;
        let mut seen = BTreeSet::new();
        for _ in 0..10 {
            let rng = rng.clone();
            let fates = [Fate::LoseRequest, Fate::LoseAnswer, Fate::HideNotes];
            let fate = move |_: &Request| {
                *fates.get(rng.lock().random_range(0..12)).unwrap_or(&Fate::Answer)
            };
            let wallet = world.wallet_in(world.folder.path(), world.chain.uplink_with(fate)).await;
            wallet.expect(SIZE, 2);
            let work = async {
                tokio::join!(world.open(&wallet), wallet.redeem(world.gift), sleep(EPOCH))
            };
            let life = if roll(3) == 0 { roll(8000) } else { roll(60) };
            timeout(Duration::from_millis(life), work).await.ok();
            let open = wallet.open_to(world.relay.id());
            drop(wallet);
            for channel in open.iter().filter(|funding| seen.insert(funding.key.public())) {
                world.claim(channel, 1 << 20, roll(2) == 0).await;
                signed += Amount(1 << 20);
            }
        }
        let spent = world.audit(&world.wallet().await).await;
        let opening = |it: Transaction| match it {
            Transaction::Spend(Spend { notes, purpose: Purpose::Channel(_), .. }) => {
                Some(notes[0].key)
            }
            _ => None,
        };
        let channels: BTreeSet<_> = world.chain.log().into_iter().filter_map(opening).collect();
        assert!(channels.len() <= 10, "seed {seed}");
        assert_eq!(spent, world.fee(channels.len() as u64) + signed, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_route_carries_both_the_account_and_a_channel() {
    let world = World::new(FUNDS).await;
    let tapped = || {
        let seen = Arc::new(Mutex::new(Vec::new()));
        let tap = seen.clone();
        let uplink = world.chain.uplink_with(move |request| {
            tap.lock().extend(codec::encode(request));
            Fate::Answer
        });
        (uplink, move |key: &SecretKey| {
            seen.lock().windows(32).any(|window| window == key.public().0)
        })
    };
    let (uplink, relay_saw) = tapped();
    let (bank, bank_saw) = tapped();
    let owner = Home::within(world.folder.path()).take().unwrap();
    let wallet =
        Wallet::open_as(&owner, world.key.clone(), world.folder.path(), uplink, bank).unwrap();
    wallet.expect(SIZE, 4);
    wallet.redeem(world.gift).await.unwrap();
    let channel = world.open(&wallet).await.unwrap();
    assert_eq!(world.audit(&wallet).await, world.fee(1));
    assert!(relay_saw(&channel.key) && !relay_saw(&world.key));
    assert!(bank_saw(&world.key) && !bank_saw(&channel.key));
}

#[tokio::test(start_paused = true)]
async fn parked_notes_survive_a_long_absence_with_the_record_or_without() {
    for keeps_record in [true, false] {
        let mut world = World::new(FUNDS).await;
        let wallet = world.wallet().await;
        wallet.expect(SIZE, 40);
        sleep(EPOCH).await;
        wallet.sweep_to_accounts().await.unwrap();
        assert_eq!(world.chain.ledger(|ledger| ledger.supply()).notes, Amount::ZERO);
        drop(wallet);
        sleep(6 * GENERATION_EPOCHS * EPOCH).await;
        if !keeps_record {
            world.keep_only_the_phrase();
        }
        let wallet = world.wallet().await;
        assert_eq!(world.audit(&wallet).await, Amount::ZERO);
        assert_eq!(wallet.balance().total(), FUNDS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_killed_wallet_has_all_its_notes_after_a_long_absence_from_its_record_or_its_phrase() {
    for keeps_record in [true, false] {
        // Nothing is left in the account, so the first channel has to come from the old notes.
        let funds = Amount(32 * SIZE.value().0);
        let mut world = World::new(funds).await;
        let wallet = world.wallet().await;
        wallet.expect(SIZE, 32);
        sleep(EPOCH).await;
        world.open(&wallet).await.unwrap();
        assert_eq!(wallet.balance().account, Amount::ZERO);
        drop(wallet);
        sleep(9 * GENERATION_EPOCHS * EPOCH).await;
        if !keeps_record {
            world.keep_only_the_phrase();
        }
        let wallet = world.wallet().await;
        world.open(&wallet).await.unwrap();
        assert_eq!(world.audit(&wallet).await, world.fee(2));
        assert_eq!(wallet.balance().total(), funds - world.fee(2));
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_backup_finds_the_notes_that_a_later_copy_was_killed_with() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 8);
    sleep(3 * EPOCH).await;
    let backup = world.copy_of_folder();
    sleep(3 * GENERATION_EPOCHS * EPOCH).await;
    drop(wallet);
    sleep(5 * GENERATION_EPOCHS * EPOCH).await;
    let wallet = world.wallet_in(backup.path(), world.chain.uplink()).await;
    assert_eq!(world.audit(&wallet).await, Amount::ZERO);
    assert_eq!(wallet.balance().total(), FUNDS);
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_lost_its_data_finds_everything_after_generations_without_being_told_to() {
    for is_parked in [true, false] {
        let mut world = World::new(FUNDS).await;
        let wallet = world.wallet().await;
        wallet.expect(SIZE, 4);
        world.open(&wallet).await.unwrap();
        sleep(EPOCH).await;
        if is_parked {
            wallet.sweep_to_accounts().await.unwrap();
        }
        drop(wallet);
        sleep(4 * GENERATION_EPOCHS * EPOCH).await;
        world.folder = tempfile::tempdir().unwrap();
        // It is killed with new notes in its book, before it has heard of the old ones.
        let deaf = world.chain.uplink_with(|request| match request {
            Request::Mint(asked) if asked[0].0 == Generation(0) => Fate::LoseRequest,
            _ => Fate::Answer,
        });
        world.open(&world.wallet_in(world.folder.path(), deaf).await).await.unwrap();
        assert_eq!(world.audit(&world.wallet().await).await, world.fee(2));
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_backup_finds_the_change_that_a_later_copy_collected() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    let backup = world.copy_of_folder();
    world.claim(&channel, 1 << 20, true).await;
    wallet.give_back(channel.key.id(), ChangeTo::Notes);
    sleep(2 * EPOCH).await;
    drop(wallet);
    let wallet = world.wallet_in(backup.path(), world.chain.uplink()).await;
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().total(), FUNDS - world.fee(1) - Amount(1 << 20));
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_count_change_that_was_collected() {
    let mut world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    world.claim(&channel, 1 << 20, true).await;
    wallet.give_back(channel.key.id(), ChangeTo::Notes);
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().returning, Amount::ZERO);
    drop(wallet);
    world.keep_only_the_phrase();
    let restored = world.wallet().await.restore().await.unwrap();
    assert_eq!(restored.total(), FUNDS - world.fee(1) - Amount(1 << 20));
}

#[tokio::test(start_paused = true)]
async fn a_late_answer_about_the_account_does_not_replace_a_newer_one() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    sleep(EPOCH).await;
    *world.chain.latency.lock() = Duration::from_secs(2);
    let withdraw = async {
        sleep(Duration::from_millis(100)).await;
        *world.chain.latency.lock() = Duration::ZERO;
        world.open(&wallet).await.unwrap();
    };
    let (late, ()) = tokio::join!(wallet.refresh(), withdraw);
    assert_eq!(late.unwrap().total(), FUNDS - world.fee(1));
}

#[tokio::test(start_paused = true)]
async fn a_gift_is_shown_once_all_the_way_into_the_account() {
    let world = World::new(Amount::ZERO).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 4);
    wallet.redeem(world.gift).await.unwrap();
    for _ in 0..100 {
        let account = world.chain.ledger(|ledger| ledger.account(world.key.id())).balance;
        assert_eq!(Wallet::saved_balance(world.folder.path(), account).unwrap().total(), GIFT);
        assert_eq!(wallet.refresh().await.unwrap().total(), GIFT);
    }
    assert_eq!(world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance.0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_wallet_that_retries_its_gift_does_not_count_the_notes_that_it_once_spent() {
    let mut world = World::new(Amount::ZERO).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 4);
    wallet.redeem(world.gift).await.unwrap();
    world.open(&wallet).await.unwrap();
    sleep(EPOCH).await;
    drop(wallet);
    world.folder = tempfile::tempdir().unwrap();
    let uplink = world.chain.uplink();
    uplink.tip().await.unwrap();
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    wallet.expect(SIZE, 4);
    assert!(matches!(wallet.redeem(world.gift).await, Err(WalletError::SpentGift)));
    wallet.catch_up().await.unwrap();
    assert_eq!(wallet.open_to(world.relay.id()).len(), 1);
    assert_eq!(wallet.balance().total(), GIFT - world.fee(1));
}
