//! Whatever happens to a wallet's disk or to its way to the ledger, every unit is accounted for.
//!
//! Time is virtual, so these run through many epochs and eras.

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
use tollgate_platform::files::FolderLock;
use tollgate_platform::home::Home;
use tollgate_protocol::rpc::Request;
use tollgate_protocol::*;
use tollgate_testkit::{Chain, Fate};
use tollgate_transport::Funding;
use tollgate_uplink::Uplink;
use tollgate_wallet::{
    Balance, ChannelSize, Gift, Lane, Usage, Wallet, WalletError, key_of, phrase_of, retry,
};

pub const EPOCH: Duration = Duration::from_secs(10);
pub const CLIENT: Usage = Usage::Client { has_two_lanes: false };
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

/// A write that was under way holds the folder for a moment longer than its wallet.
async fn until_free(folder: &Path) {
    for _ in 0..1000 {
        sleep(Duration::from_millis(1)).await;
        if FolderLock::take(folder).is_ok() && Home::within(folder).take().is_ok() {
            return;
        }
    }
}

impl World {
    pub async fn new(funds: Amount) -> Self {
        Self::under(Self::rules(), funds).await
    }

    pub fn rules() -> Params {
        let usual = Params::for_epoch_ms(EPOCH.as_millis() as u64);
        Params { channel_epochs: 8, claim_epochs: 2, closed_epochs: 2, ..usual }
    }

    pub async fn under(params: Params, funds: Amount) -> Self {
        Self::of(SecretKey::generate(), params, funds).await
    }

    pub async fn of(key: SecretKey, params: Params, funds: Amount) -> Self {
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

    /// Bonds one more relay, with a stake from the gift's account.
    pub async fn another_relay(&self) -> SecretKey {
        let relay = SecretKey::generate();
        let stake = self.chain.network().params().relay_stake;
        let uplink = self.chain.uplink();
        let fund = Action::Transfer { to: relay.id(), amount: stake };
        uplink.submit(uplink.sign_order(&self.gift.key(), fund).await.unwrap()).await.unwrap();
        let enrol = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        uplink.submit(uplink.sign_order(&relay, enrol).await.unwrap()).await.unwrap();
        relay
    }

    pub fn keep_only_the_phrase(&mut self) {
        self.folder = tempfile::tempdir().unwrap();
        Wallet::restore_later(self.folder.path()).unwrap();
    }

    /// Lets so many eras begin, some epochs apart.
    pub async fn pass_eras(&self, count: u32) {
        for _ in 0..count {
            sleep(10 * EPOCH).await;
            self.chain.begin_era();
        }
    }

    pub async fn wallet(&self) -> Wallet {
        self.wallet_in(self.folder.path(), self.chain.uplink()).await
    }

    /// Waits for any wallet that was dropped to let go of the folder.
    pub async fn wallet_in(&self, folder: &Path, uplink: Uplink) -> Wallet {
        until_free(folder).await;
        Wallet::open(self.key.clone(), folder, uplink).unwrap()
    }

    /// What a command opens when no client is running.
    pub fn account_in(&self, folder: &Path, uplink: &Uplink) -> Wallet {
        let owner = Home::within(folder).take().unwrap();
        Wallet::open_account(&owner, self.key.clone(), Some(folder), uplink.clone()).unwrap()
    }

    /// What `wallet balance` then gives.
    pub async fn saved_balance(&self, folder: &Path, uplink: &Uplink) -> Option<Balance> {
        until_free(folder).await;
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
        let claims = Transaction::Claims(Signed::new(network, &self.relay, claims));
        let uplink = self.chain.uplink();
        // An era may end while the answer is on its way.
        retry(|| uplink.submit(claims.clone())).await.unwrap();
    }

    /// Lets every channel end, and checks that the wallet then holds every note and purse that the
    /// ledger has, and that all else went to the relay or to fees. It returns what was spent so.
    pub async fn audit(&self, wallet: &Wallet) -> Amount {
        retry(|| wallet.catch_up()).await.unwrap();
        sleep(36 * EPOCH).await;
        retry(|| wallet.refresh()).await.unwrap();
        let balance = wallet.known_balance_within(EPOCH).await.unwrap();
        let supply = self.chain.ledger(|ledger| ledger.supply());
        let account = |id| self.chain.ledger(|ledger| ledger.account(id)).balance;
        assert_eq!(
            (balance.channels, balance.returning, supply.escrow),
            Default::default(),
            "{balance:?}"
        );
        let others = account(self.relay.id()) + account(self.gift.account());
        assert_eq!(balance.account, account(self.key.id()));
        let in_purses = supply.accounts - others - balance.account;
        assert_eq!(balance.notes, supply.notes + in_purses, "credit is lost, or counted twice");
        supply.fees + supply.held + supply.burned
    }

    pub fn fee(&self, channels: u64) -> Amount {
        Amount(channels * self.chain.network().params().open_fee.0)
    }

    pub fn copy_of_folder(&self) -> TempDir {
        let copy = tempfile::tempdir().unwrap();
        std::fs::copy(self.folder.path().join("wallet"), copy.path().join("wallet")).unwrap();
        std::fs::copy(self.folder.path().join("totals"), copy.path().join("totals")).unwrap();
        copy
    }

    /// Puts an old file back where it came from, once a wallet that was dropped has let go of the folder.
    pub async fn put_back(&self, copy: &TempDir) {
        sleep(Duration::from_millis(1)).await;
        std::fs::copy(copy.path().join("wallet"), self.folder.path().join("wallet")).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_prober_opens_a_hundred_at_once_and_takes_the_change_into_its_account() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let open = |_| wallet.open_channel_in(Lane::Probe, world.relay.id(), SIZE);
    let opened = futures::future::try_join_all((0..100).map(open)).await.unwrap();
    assert_eq!(
        opened.iter().map(|funding| funding.key.public()).collect::<BTreeSet<_>>().len(),
        100
    );
    for channel in &opened {
        world.claim(channel, 1 << 20, true).await;
        wallet.give_back(channel.key.id());
    }
    assert_eq!(world.audit(&wallet).await, world.fee(100) + Amount(100 << 20));
    assert_eq!(wallet.balance().notes, world.chain.ledger(|ledger| ledger.supply()).notes);
}

#[tokio::test(start_paused = true)]
async fn an_opening_whose_answer_is_lost_is_paid_for_once() {
    let world = World::new(FUNDS).await;
    let deaf = Arc::new(AtomicBool::new(true));
    let is_deaf = deaf.clone();
    let uplink = world.chain.uplink_with(move |request| match request {
        Request::Submit(Transaction::Pay(_)) if is_deaf.load(Relaxed) => Fate::LoseAnswer,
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
async fn the_phrase_alone_brings_back_notes_open_channels_and_change() {
    let mut world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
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
async fn change_is_found_eras_after_its_note_was_spent() {
    let mut world = World::new(SIZE.value()).await;
    world.open(&world.wallet().await).await.unwrap();
    world.pass_eras(5).await;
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
    wallet.expect(CLIENT);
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
    first.expect(CLIENT);
    world.open(&first).await.unwrap();
    let copy = world.copy_of_folder();
    let second = world.wallet_in(copy.path(), world.chain.uplink()).await;
    second.expect(CLIENT);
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
    wallet.expect(CLIENT);
    for _ in 0..2 {
        wallet.redeem(world.gift).await.unwrap();
    }
    assert_eq!(world.audit(&wallet).await, Amount::ZERO);
    assert_eq!(wallet.balance().total(), GIFT);

    let folder = tempfile::tempdir().unwrap();
    let late = Wallet::open(SecretKey::generate(), folder.path(), world.chain.uplink()).unwrap();
    late.expect(CLIENT);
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
            wallet.expect(CLIENT);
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
            Transaction::Pay(pay) => Some(pay.purchase_key()),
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
    wallet.expect(CLIENT);
    wallet.redeem(world.gift).await.unwrap();
    let channel = world.open(&wallet).await.unwrap();
    assert_eq!(world.audit(&wallet).await, world.fee(1));
    assert!(relay_saw(&channel.key) && !relay_saw(&world.key));
    assert!(bank_saw(&world.key) && !bank_saw(&channel.key));
}

#[tokio::test(start_paused = true)]
async fn a_killed_wallet_has_all_its_notes_after_a_long_absence_from_its_record_or_its_phrase() {
    for keeps_record in [true, false] {
        // Nothing is left in the account, so the first channel has to come from the old notes.
        let funds = Amount(32 * SIZE.value().0);
        let mut world = World::new(funds).await;
        let wallet = world.wallet().await;
        wallet.expect(Usage::Prober(funds));
        sleep(EPOCH).await;
        world.open(&wallet).await.unwrap();
        assert_eq!(wallet.balance().account, Amount::ZERO);
        drop(wallet);
        world.pass_eras(9).await;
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
    wallet.expect(CLIENT);
    sleep(3 * EPOCH).await;
    let backup = world.copy_of_folder();
    world.pass_eras(3).await;
    drop(wallet);
    world.pass_eras(5).await;
    let wallet = world.wallet_in(backup.path(), world.chain.uplink()).await;
    assert_eq!(world.audit(&wallet).await, Amount::ZERO);
    assert_eq!(wallet.balance().total(), FUNDS);
}

#[tokio::test(start_paused = true)]
async fn an_old_backup_finds_the_change_that_a_later_copy_collected() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    let backup = world.copy_of_folder();
    world.claim(&channel, 1 << 20, true).await;
    wallet.give_back(channel.key.id());
    sleep(2 * EPOCH).await;
    drop(wallet);
    let wallet = world.wallet_in(backup.path(), world.chain.uplink()).await;
    assert_eq!(
        wallet.known_balance_within(EPOCH).await.unwrap().total(),
        FUNDS - world.fee(1) - Amount(1 << 20)
    );
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_count_change_that_was_collected() {
    let mut world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    world.claim(&channel, 1 << 20, true).await;
    wallet.give_back(channel.key.id());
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
    wallet.expect(CLIENT);
    wallet.redeem(world.gift).await.unwrap();
    for _ in 0..100 {
        assert_eq!(
            wallet.statement(world.folder.path()).await.unwrap().balance.unwrap().total(),
            GIFT
        );
        assert_eq!(wallet.refresh().await.unwrap().total(), GIFT);
    }
    assert_eq!(world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance.0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_wallet_that_retries_its_gift_does_not_count_the_notes_that_it_once_spent() {
    let mut world = World::new(Amount::ZERO).await;
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    wallet.redeem(world.gift).await.unwrap();
    world.open(&wallet).await.unwrap();
    sleep(EPOCH).await;
    drop(wallet);
    world.folder = tempfile::tempdir().unwrap();
    let uplink = world.chain.uplink();
    uplink.tip().await.unwrap();
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    wallet.expect(CLIENT);
    assert_eq!(wallet.redeem(world.gift).await.unwrap(), Amount::ZERO);
    wallet.catch_up().await.unwrap();
    assert_eq!(wallet.open_to(world.relay.id()).len(), 1);
    assert_eq!(wallet.balance().total(), GIFT - world.fee(1));
}

#[tokio::test(start_paused = true)]
async fn an_empty_wallet_says_so_once_its_last_channel_has_taken_all_that_was_left() {
    let world = World::new(Amount(70 << 20)).await;
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    wallet.buy_pass(Lane::Direct).await.unwrap();
    for _ in 0..2 {
        world.open(&wallet).await.unwrap();
    }
    let mut deposits = Vec::from_iter(wallet.channels().iter().map(|it| it.deposit_bytes.0 >> 20));
    deposits.sort_unstable();
    assert_eq!(deposits, [4, 63]);
    let error = world.open(&wallet).await.unwrap_err();
    assert!(matches!(error, WalletError::Empty { available: Amount::ZERO, .. }), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_running_wallet_reclaims_its_notes_in_each_new_era_and_buys_more() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    world.pass_eras(3).await;
    assert_eq!(world.audit(&wallet).await, Amount::ZERO);
    let before = world.chain.log().len();
    world.open(&wallet).await.unwrap();
    assert!(matches!(world.chain.log()[before..], [Transaction::Pay(_)]));
}

#[tokio::test(start_paused = true)]
async fn a_renewal_raises_a_deposit_for_its_fee_and_a_closed_channel_takes_none() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let id = world.open(&wallet).await.unwrap().key.id();
    let price = Amount(300 << 20);
    let renewed = wallet.renew_channel(id, price).await.unwrap();
    let fee = world.chain.network().params().renewal_fee();
    let deposit = (SIZE.value() - world.fee(1) + price - fee).buys();
    assert_eq!(renewed.proof.unverified().result.channel(id).unwrap().terms.deposit, deposit);
    world.claim(&renewed, 100 << 20, true).await;
    assert!(wallet.renew_channel(id, price).await.unwrap_err().refusal().is_some());
    assert_eq!(world.audit(&wallet).await, world.fee(1) + fee + Amount(100 << 20));
}

#[tokio::test(start_paused = true)]
async fn a_killed_prober_collects_change_that_comes_later_even_without_its_folder() {
    const USED: u64 = 3 << 20;
    for keeps_folder in [true, false] {
        let world = World::new(FUNDS).await;
        let wallet = world.wallet().await;
        wallet.expect(Usage::Prober(Amount(1 << 30)));
        let mut channels = Vec::new();
        for lane in [Lane::Probe, Lane::Probe, Lane::Direct] {
            channels.push(wallet.open_channel_in(lane, world.relay.id(), SIZE).await.unwrap());
        }
        drop(wallet);
        let collect = || async {
            let empty = TempDir::new().unwrap();
            let wallet = if keeps_folder {
                world.wallet().await
            } else {
                world.wallet_in(empty.path(), world.chain.uplink()).await
            };
            wallet.collect().await.unwrap();
            wallet.stop().await.unwrap();
            wallet.balance()
        };
        let locked = Amount(3 * SIZE.value().0) - world.fee(3);
        let first = collect().await;
        assert_eq!((first.account, first.notes), (FUNDS - world.fee(3) - locked, Amount::ZERO));
        assert_eq!(first.channels + first.returning, locked);

        // One relay closes its channel, and the rest are left to expire.
        world.claim(&channels[0], USED, true).await;
        let params = world.chain.network().params().clone();
        sleep(Duration::from_millis(
            params.epoch_ms * (params.channel_epochs + params.claim_epochs + 3),
        ))
        .await;
        let account = FUNDS - world.fee(3) - Amount(USED);
        assert_eq!(collect().await, Balance { account, ..Balance::default() });
        assert_eq!(world.chain.ledger(|ledger| ledger.account(world.key.id())).balance, account);
    }
}

#[tokio::test(start_paused = true)]
async fn a_prober_that_has_stopped_collects_every_note_and_purse() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(Usage::Prober(Amount(1 << 30)));
    for lane in [Lane::Probe, Lane::Direct] {
        let channel = wallet.open_channel_in(lane, world.relay.id(), SIZE).await.unwrap();
        world.claim(&channel, 0, true).await;
    }
    drop(wallet);
    world.wallet().await.collect().await.unwrap();
    let account = world.chain.ledger(|ledger| ledger.account(world.key.id()));
    assert_eq!(account.balance, FUNDS - world.fee(2));
}

/// A prober whose change is in its probes' purses, and due to go to its account.
async fn prober_with_change() -> (World, Amount) {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    let channel = wallet.open_channel_in(Lane::Probe, world.relay.id(), SIZE).await.unwrap();
    wallet.stop().await.unwrap();
    world.claim(&channel, 1 << 20, true).await;
    sleep(2 * EPOCH).await;
    let left = FUNDS - world.fee(1) - Amount(1 << 20);
    (world, left)
}

#[tokio::test(start_paused = true)]
async fn a_probers_restore_ends_with_the_exact_balance_however_long_it_takes_to_stop() {
    for stop_ms in (0..400).step_by(10) {
        let (mut world, left) = prober_with_change().await;
        world.keep_only_the_phrase();
        let wallet = world.wallet().await;
        wallet.recover().await.unwrap();
        sleep(Duration::from_millis(stop_ms)).await;
        wallet.stop().await.unwrap();
        drop(wallet);
        sleep(EPOCH / 10).await;
        let saved = world.saved_balance(world.folder.path(), &world.chain.uplink()).await;
        assert_eq!(saved.map(|balance| balance.total()), Some(left), "after {stop_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_prober_that_stops_as_its_change_moves_to_the_account_still_has_a_balance() {
    for stop_ms in (0..400).step_by(10) {
        let (world, left) = prober_with_change().await;
        let wallet = world.wallet().await;
        wallet.catch_up().await.unwrap();
        sleep(Duration::from_millis(stop_ms)).await;
        wallet.stop().await.unwrap();
        drop(wallet);
        let saved = world.saved_balance(world.folder.path(), &world.chain.uplink()).await;
        assert!(saved.is_some_and(|balance| balance.total() >= left), "{stop_ms} ms: {saved:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_most_that_can_be_sent_counts_the_notes_that_can_return() {
    let world = World::new(FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    sleep(EPOCH).await;
    let most = wallet.most_to_send();
    assert!(wallet.balance().account < most);
    assert_eq!(most, FUNDS - world.chain.network().params().transfer_fee());
    wallet.release(most).await.unwrap();
    assert_eq!(wallet.balance().account, FUNDS);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_is_restored_during_a_halt_has_its_balance_soon_after_it() {
    let mut waits = Vec::new();
    for channels in [1, 6, 12, 24] {
        let mut world = World::new(FUNDS).await;
        let wallet = world.wallet().await;
        for _ in 0..channels {
            world.open(&wallet).await.unwrap();
        }
        drop(wallet);
        sleep(5 * EPOCH).await;
        world.keep_only_the_phrase();
        world.chain.cut(true);
        let wallet = world.wallet().await;
        assert_eq!(wallet.known_balance_within(2 * EPOCH).await, None);
        world.chain.cut(false);
        let began = tokio::time::Instant::now();
        let balance = wallet.known_balance_within(20 * EPOCH).await.unwrap();
        assert_eq!(balance.total(), FUNDS - world.fee(channels));
        waits.push(began.elapsed());
    }
    assert!(waits.iter().all(|wait| *wait < Duration::from_secs(10)), "{waits:?}");
}
