//! Allowances that are given and collected through kills, lost files, restarts and second devices.

mod givers;
mod holders;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tempfile::{TempDir, tempdir};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tollgate_platform::home::Home;
use tollgate_protocol::*;
use tollgate_testkit::{Chain, Fate};
use tollgate_uplink::Uplink;
use tollgate_wallet::{
    AllowanceState, CampaignError, Event, Gift, Kind, Order, Outcome, State, Usage, Wallet,
};

use crate::accounting::{CLIENT, EPOCH};

const FUNDS: Amount = Amount(1 << 40);
const AMOUNT: Amount = Amount(64 << 20);
const FEE: u64 = 1 << 20;
const EVERY: Duration = Duration::from_secs(200);
const NAME: &str = "launch";

struct World {
    chain: Arc<Chain>,
    giver: SecretKey,
    holder: SecretKey,
    givers_folder: TempDir,
    folder: TempDir,
}

fn order(count: u32) -> Order {
    Order {
        name: NAME.into(),
        is_named: true,
        kind: Kind::Gift,
        amount: AMOUNT,
        count,
        labels: Vec::new(),
        life_ms: None,
        allowance: Some(AllowanceTerms { every_ms: EVERY.as_millis() as u64, max_periods: None }),
    }
}

async fn give(giver: Wallet, order: Order) -> Result<Vec<Gift>, CampaignError> {
    let name = giver.order_gifts(order).await?;
    let (gifts, _) = giver.pay_for(&name).await?;
    Ok(gifts.rows(None).map(|row| row.link.unwrap().parse().unwrap()).collect())
}

/// The outcomes of the periods that its history lists.
fn listed(wallet: &Wallet) -> Vec<Outcome> {
    let is_period = |event| event == Event::Allowance { amount: AMOUNT };
    wallet.history(&[]).iter().filter(|it| is_period(it.event)).map(|it| it.outcome).collect()
}

fn state(wallet: &Wallet) -> AllowanceState {
    wallet.allowances()[0].state
}

impl World {
    fn new() -> Self {
        let giver = SecretKey::generate();
        let params = Params::for_epoch_ms(EPOCH.as_millis() as u64);
        let chain = Chain::start(params, &[(giver.id(), FUNDS)]);
        let [givers_folder, folder] = [(); 2].map(|()| tempdir().unwrap());
        Self { chain, giver, holder: SecretKey::generate(), givers_folder, folder }
    }

    /// The holder has taken the first of so many links, and has stopped.
    async fn with_holder(count: u32) -> Self {
        let world = Self::new();
        let gifts = give(world.giver().await, order(count)).await.unwrap();
        let holder = world.command(world.chain.uplink()).await;
        holder.redeem(gifts[0]).await.unwrap();
        holder.collect_allowances().await.unwrap();
        world
    }

    async fn account(key: &SecretKey, folder: &Path, uplink: Uplink) -> Wallet {
        let owner = Home::within(folder).take_soon().await.unwrap();
        Wallet::open_account(&owner, key.clone(), None, uplink).unwrap()
    }

    async fn giver(&self) -> Wallet {
        Self::account(&self.giver, self.givers_folder.path(), self.chain.uplink()).await
    }

    async fn command(&self, uplink: Uplink) -> Wallet {
        Self::account(&self.holder, self.folder.path(), uplink).await
    }

    async fn client(&self, folder: &Path, uplink: Uplink) -> Wallet {
        let owner = Home::within(folder).take_soon().await.unwrap();
        Wallet::open_as(&owner, self.holder.clone(), folder, uplink.clone(), uplink).unwrap()
    }

    /// A way to the ledger that runs the request after so many, and then tells of the kill.
    fn killing(&self, after: usize) -> (Uplink, Arc<Notify>) {
        let killed = Arc::new(Notify::new());
        let (kill, chain, count) = (killed.clone(), self.chain.clone(), AtomicUsize::new(0));
        let uplink = self.chain.uplink_with(move |request| {
            if count.fetch_add(1, Relaxed) < after {
                return Fate::Answer;
            }
            request.transaction().map(|transaction| chain.submit(transaction.clone()));
            kill.notify_one();
            Fate::LoseRequest
        });
        (uplink, killed)
    }

    fn balance(&self, key: &SecretKey) -> Amount {
        self.chain.ledger(|ledger| ledger.account(key.id())).balance
    }

    fn move_all(&self, from: &SecretKey, to: &SecretKey) {
        let (account, tip) = self.chain.ledger(|it| (it.account(from.id()), it.checkpoint()));
        let action = Action::Transfer { to: to.id(), amount: account.balance - Amount(FEE) };
        let order = AccountTx {
            nonce: account.next_nonce,
            valid_through: tip.unwrap().epoch.next(),
            action,
        };
        self.chain.submit(Transaction::Account(Signed::new(
            self.chain.network().id(),
            from,
            order,
        )));
    }

    async fn periods(&self) -> u32 {
        let gifts = self.giver().await.gifts(NAME).await.unwrap();
        gifts.rows(None).next().unwrap().periods.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_collects_each_period_by_itself_and_one_after_any_absence() {
    // It takes its gift with a withdrawal, or else with a transfer.
    for usage in [CLIENT, Usage::Idle] {
        let world = World::new();
        let gift = give(world.giver().await, order(1)).await.unwrap()[0];
        let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
        wallet.expect(usage);
        wallet.redeem(gift).await.unwrap();
        timeout(3 * EVERY + EPOCH, wallet.clone().keep_collecting()).await.unwrap_err();
        assert_eq!(wallet.balance().total(), Amount(4 * AMOUNT.0));
        assert_eq!(listed(&wallet), [Outcome::Done; 3]);

        sleep(10 * EVERY).await;
        timeout(EPOCH, wallet.clone().keep_collecting()).await.unwrap_err();
        assert_eq!(wallet.balance().total(), Amount(5 * AMOUNT.0));
        assert_eq!(world.balance(&world.giver), FUNDS - Amount(5 * AMOUNT.0 + 6 * FEE));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_starts_between_periods_names_its_account_only_when_one_is_due() {
    let world = World::with_holder(1).await;
    let before = world.chain.log().len();
    let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
    assert!(wallet.allowances()[0].next_ms.is_some());
    timeout(EVERY / 2, wallet.clone().keep_collecting()).await.unwrap_err();
    let id = world.holder.id::<AccountId>().0;
    let names_her = |sent: &Transaction| codec::encode(sent).windows(32).any(|bytes| bytes == id);
    assert!(!world.chain.log()[before..].iter().any(names_her));
}

#[tokio::test(start_paused = true)]
async fn a_period_is_paid_and_listed_once_after_a_kill_at_any_request() {
    for absence in [Duration::ZERO, EVERY / 2] {
        let world = World::with_holder(1).await;
        for after in 0.. {
            let due = world.command(world.chain.uplink()).await.allowances()[0].next_ms.unwrap();
            while world.chain.ledger(|ledger| ledger.checkpoint()).unwrap().time < due {
                sleep(EPOCH).await;
            }
            let (uplink, killed) = world.killing(after);
            let is_killed = tokio::select! {
                biased;
                () = killed.notified() => true,
                _ = async { world.command(uplink).await.collect_allowances().await } => false,
            };
            sleep(absence).await;
            let wallet = world.command(world.chain.uplink()).await;
            wallet.collect_allowances().await.unwrap();
            wallet.settle().await.unwrap();
            assert_eq!(listed(&wallet), vec![Outcome::Done; after + 1]);
            assert_eq!(world.balance(&world.holder), Amount((after as u64 + 2) * AMOUNT.0));
            if !is_killed {
                assert!(after > 3);
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_devices_that_collect_together_get_and_report_each_period_once() {
    const LATENCY: Duration = Duration::from_millis(100);
    let world = World::with_holder(1).await;
    let other_folder = tempdir().unwrap();
    let one = world.command(world.chain.uplink()).await;
    let other = World::account(&world.holder, other_folder.path(), world.chain.uplink()).await;
    *world.chain.latency.lock() = LATENCY;
    for half_steps in 0..8 {
        sleep(EVERY).await;
        let later = async {
            sleep(LATENCY / 2 * half_steps).await;
            other.collect_allowances().await
        };
        let (first, second) = tokio::join!(one.collect_allowances(), later);
        assert_eq!(first.unwrap().collected + second.unwrap().collected, AMOUNT);
    }
    assert_eq!(world.balance(&world.holder), Amount(9 * AMOUNT.0));
    assert_eq!([listed(&one), listed(&other)].concat(), [Outcome::Done; 8]);
}

#[tokio::test(start_paused = true)]
async fn the_phrase_alone_finds_an_allowance_though_the_ledger_has_forgotten_its_empty_account() {
    let world = World::with_holder(1).await;
    world.move_all(&world.holder, &SecretKey::generate());
    sleep(EVERY).await;
    assert!(world.chain.ledger(|ledger| ledger.account(world.holder.id())).is_unused());

    let folder = tempdir().unwrap();
    Wallet::restore_later(folder.path()).unwrap();
    let wallet = world.client(folder.path(), world.chain.uplink()).await;
    timeout(EPOCH, wallet.clone().keep_collecting()).await.unwrap_err();
    assert_eq!(wallet.balance().total(), AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_period_is_paid_once_whether_or_not_a_restart_loses_its_block() {
    for is_lost in [true, false] {
        let world = World::with_holder(1).await;
        let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
        sleep(EVERY).await;
        let before = world.chain.backup();
        assert_eq!(wallet.collect_allowances().await.unwrap().collected, AMOUNT);
        world.chain.restart_from(&if is_lost { before } else { world.chain.backup() });
        wallet.refresh().await.unwrap();
        timeout(2 * EPOCH, wallet.clone().keep_collecting()).await.unwrap_err();
        assert_eq!(world.balance(&world.holder), AMOUNT + AMOUNT, "lost: {is_lost}");
        assert_eq!(listed(&wallet).iter().filter(|it| **it == Outcome::Done).count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_waits_out_an_outage_and_an_empty_giver_and_adds_nothing_to_her_history() {
    let world = World::with_holder(1).await;
    let treasury = SecretKey::generate();
    world.move_all(&world.giver, &treasury);
    let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
    tokio::spawn(wallet.clone().keep_collecting());
    let history = || std::fs::read(world.folder.path().join("wallet.history")).unwrap();
    let before = history();
    sleep(2 * EVERY).await;
    assert_eq!((state(&wallet), history()), (AllowanceState::Unfunded, before));

    world.chain.cut(true);
    world.move_all(&treasury, &world.giver);
    sleep(EVERY).await;
    world.chain.cut(false);
    sleep(3 * EPOCH).await;
    assert_eq!((state(&wallet), world.periods().await), (AllowanceState::Running, 2));
}

#[tokio::test(start_paused = true)]
async fn a_giver_caps_and_revokes_and_the_holder_is_told() {
    let world = World::with_holder(3).await;
    let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
    tokio::spawn(wallet.clone().keep_collecting());
    let giver = world.giver().await;
    let states =
        async || Vec::from_iter(giver.gifts(NAME).await.unwrap().rows(None).map(|row| row.state));
    giver.cap_allowances(NAME, Some(Amount(3 * AMOUNT.0 - 1))).await.unwrap();
    // The command that made them does not lift a later cap.
    give(giver.clone(), order(3)).await.unwrap();
    sleep(3 * EVERY).await;
    assert_eq!(state(&wallet), AllowanceState::Capped);
    assert_eq!(states().await, [State::Capped, State::Waiting, State::Waiting]);

    giver.cap_allowances(NAME, None).await.unwrap();
    let raised = tokio::time::Instant::now();
    while listed(&wallet).len() < 2 {
        assert!(raised.elapsed() < EVERY, "it has missed a period");
        sleep(Duration::from_secs(1)).await;
    }
    for numbers in [[1, 0], [1, 4]] {
        let refused = giver.revoke_allowances(NAME, Some(&numbers)).await;
        assert!(matches!(refused, Err(CampaignError::NoSuchLink { .. })));
    }
    giver.revoke_allowances(NAME, Some(&[3, 3])).await.unwrap();
    assert_eq!(states().await, [State::Taken, State::Waiting, State::Returned]);
    for _ in 0..2 {
        let summary = giver.revoke_allowances(NAME, None).await.unwrap().summary();
        let allowance = summary.allowance.unwrap();
        assert_eq!((summary.taken, allowance.running, allowance.paid.0), (1, 0, 3 * AMOUNT.0));
    }
    sleep(2 * EVERY).await;
    assert_eq!(state(&wallet), AllowanceState::Revoked);
    assert_eq!(states().await, [State::Revoked, State::Returned, State::Returned]);
    assert_eq!(world.balance(&world.giver), FUNDS - Amount(3 * AMOUNT.0 + (3 * 2 + 2) * FEE));
}

#[tokio::test(start_paused = true)]
async fn allowances_that_are_killed_at_any_request_are_paid_for_once_and_show_no_link_too_soon() {
    const COUNT: u32 = 1025;
    for after in 0.. {
        let world = World::new();
        let (uplink, killed) = world.killing(after);
        let giver = World::account(&world.giver, world.givers_folder.path(), uplink).await;
        tokio::select! {
            biased;
            () = killed.notified() => {}
            _ = give(giver, order(COUNT)) => return assert!(after > 8),
        }
        if let Ok(gifts) = world.giver().await.gifts(NAME).await {
            let paid = (FUNDS - world.balance(&world.giver)).0;
            let is_whole = paid == u64::from(COUNT) * (AMOUNT.0 + 2 * FEE);
            assert_eq!(gifts.rows(None).next().unwrap().link.is_some(), is_whole);
        }
        assert_eq!(give(world.giver().await, order(COUNT)).await.unwrap().len(), COUNT as usize);
        let price = Amount(u64::from(COUNT) * (AMOUNT.0 + 2 * FEE));
        assert_eq!(world.balance(&world.giver), FUNDS - price, "{after}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_allowance_for_which_there_is_no_room_holds_up_no_other_and_is_accepted_later() {
    let most = usize::from(Allowance::MAX_HELD);
    let world = World::new();
    let wallet = world.command(world.chain.uplink()).await;
    for gift in give(world.giver().await, order(most as u32 + 1)).await.unwrap() {
        wallet.redeem(gift).await.unwrap();
        wallet.collect_allowances().await.unwrap();
    }
    sleep(EVERY).await;
    let done = wallet.collect_allowances().await.unwrap();
    assert_eq!((done.collected.0, done.postponed), (most as u64 * AMOUNT.0, 1));
    world.giver().await.revoke_allowances(NAME, Some(&[1, 2])).await.unwrap();
    assert_eq!(wallet.collect_allowances().await.unwrap().postponed, 0);
    let expected = [vec![AllowanceState::Running; most - 1], vec![AllowanceState::Revoked; 2]];
    assert_eq!(Vec::from_iter(wallet.allowances().iter().map(|it| it.state)), expected.concat());
}

#[tokio::test(start_paused = true)]
async fn a_giver_that_has_only_its_phrase_finds_and_revokes_what_it_has_no_name_for() {
    let mut world = World::with_holder(1025).await;
    for name in ["remembered", "forgotten"] {
        give(world.giver().await, Order { name: name.into(), ..order(2) }).await.unwrap();
    }
    assert_eq!(world.giver().await.count_unlisted_allowances().await.unwrap(), 0);
    world.givers_folder = tempdir().unwrap();
    let giver = world.giver().await;
    assert_eq!(giver.count_unlisted_allowances().await.unwrap(), 1029);
    let funds = world.balance(&world.giver);
    give(giver.clone(), Order { name: "remembered".into(), ..order(2) }).await.unwrap();
    for revoked in [1027, 0] {
        assert_eq!(giver.revoke_unlisted_allowances().await.unwrap(), revoked);
    }
    assert_eq!(world.balance(&world.giver), funds + Amount(1026 * AMOUNT.0));
    assert_eq!(giver.gifts("remembered").await.unwrap().summary().waiting, 2);
    let holder = world.command(world.chain.uplink()).await;
    holder.collect_allowances().await.unwrap();
    assert_eq!(state(&holder), AllowanceState::Revoked);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_is_repeated_with_another_period_or_none_is_refused_and_can_be_corrected() {
    let slower = AllowanceTerms { every_ms: 1_000_000, max_periods: None };
    let orders =
        [order(2).allowance, Some(slower), None].map(|it| Order { allowance: it, ..order(2) });
    for made in &orders {
        let mut world = World::new();
        let gifts = give(world.giver().await, made.clone()).await.unwrap();
        let funds = world.balance(&world.giver);
        world.givers_folder = tempdir().unwrap();
        for other in orders.iter().filter(|other| *other != made) {
            let refused = give(world.giver().await, other.clone()).await;
            assert!(matches!(refused, Err(CampaignError::OtherPeriod { .. })), "{refused:?}");
        }
        assert_eq!(give(world.giver().await, made.clone()).await.unwrap(), gifts);
        assert_eq!(world.balance(&world.giver), funds);
    }
}

#[tokio::test(start_paused = true)]
async fn a_network_on_version_3_is_sent_nothing_about_allowances() {
    let mut world = World::new();
    let funds = vec![Allocation { account: world.giver.id(), amount: FUNDS }];
    let authority = testing::Authority::new(Params::for_epoch_ms(60_000), funds);
    world.chain = Chain::new(authority.founded_at(Version::THIRD), tollgate_testkit::Pace::Manual);
    world.chain.run_until(|_| true);
    let refused = give(world.giver().await, order(1)).await.unwrap_err();
    assert!(refused.to_string().contains("version 4"), "{refused}");
    let gift = give(world.giver().await, Order { allowance: None, ..order(1) }).await.unwrap()[0];
    let wallet = world.client(world.folder.path(), world.chain.uplink()).await;
    wallet.redeem(gift).await.unwrap();
    wallet.collect_allowances().await.unwrap();
    timeout(EVERY, wallet.keep_collecting()).await.unwrap_err();
    assert!(world.chain.log().iter().all(|sent| sent.version() <= Version::THIRD));
}

async fn states(giver: &Wallet) -> Vec<State> {
    giver.gifts(NAME).await.unwrap().rows(None).map(|row| row.state).collect()
}

async fn cap(giver: &Wallet) -> Option<Amount> {
    giver.gifts(NAME).await.unwrap().summary().allowance.unwrap().cap
}

#[tokio::test(start_paused = true)]
async fn a_revocation_a_cap_and_a_reclaim_outlast_a_restart_and_their_giver_is_told_of_a_loss() {
    for is_lost in [true, false] {
        let world = World::with_holder(3).await;
        let before = world.chain.backup();
        let giver = world.giver().await;
        giver.revoke_allowances(NAME, Some(&[1])).await.unwrap();
        giver.cap_allowances(NAME, Some(AMOUNT)).await.unwrap();
        giver.cap_allowances(NAME, Some(AMOUNT + AMOUNT)).await.unwrap();
        giver.reclaim_gifts(NAME).await.unwrap();
        drop(giver);
        let backup = if is_lost { before } else { world.chain.backup() };
        for _ in 0..2 {
            world.chain.restart_from(&backup);
            let giver = world.giver().await;
            assert_eq!(states(&giver).await, [State::Revoked, State::Returned, State::Returned]);
            assert_eq!(cap(&giver).await, Some(AMOUNT + AMOUNT));
            let remarks = giver.lost_decisions().await.unwrap();
            assert_eq!(remarks.len(), if is_lost { 3 } else { 0 }, "{remarks:?}");
            assert!(remarks.iter().all(|it| it.contains("has been made again")), "{remarks:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_giver_makes_a_lost_revocation_again_unasked_though_its_command_was_killed() {
    for (is_listed, after) in [true, false].into_iter().flat_map(|it| (0..8).map(move |n| (it, n)))
    {
        let world = World::with_holder(1).await;
        let folder = world.givers_folder.path();
        if !is_listed {
            std::fs::remove_file(folder.join("wallet.campaigns")).unwrap();
        }
        let before = world.chain.backup();
        let (uplink, killed) = world.killing(after);
        let giver = World::account(&world.giver, folder, uplink).await;
        let revoke = async {
            if is_listed {
                giver.revoke_allowances(NAME, Some(&[1])).await.map(drop)
            } else {
                giver.revoke_unlisted_allowances().await.map(drop)
            }
        };
        tokio::select! {
            done = revoke => done.unwrap(),
            () = killed.notified() => {}
        }
        drop(giver);
        let is_revoked = async || {
            let holder = world.command(world.chain.uplink()).await;
            holder.collect_allowances().await.unwrap();
            state(&holder) == AllowanceState::Revoked
        };
        let was_revoked = is_revoked().await;
        assert!(was_revoked || after < 7);
        let owner = Home::within(folder).take_soon().await.unwrap();
        let uplink = world.chain.uplink();
        let giver = Wallet::open_as(&owner, world.giver.clone(), folder, uplink.clone(), uplink);
        let giver = giver.unwrap();
        sleep(EPOCH).await;
        world.chain.restart_from(&before);
        giver.refresh().await.unwrap();
        sleep(EPOCH).await;
        assert!(is_revoked().await || !was_revoked, "killed after {after} requests");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_rise_of_a_cap_is_made_again_unless_another_device_has_set_a_lower_one() {
    for has_other_device in [false, true] {
        let world = World::with_holder(1).await;
        world.giver().await.cap_allowances(NAME, Some(AMOUNT + AMOUNT)).await.unwrap();
        let before = world.chain.backup();
        world.giver().await.cap_allowances(NAME, None).await.unwrap();
        world.chain.restart_from(&before);
        if has_other_device {
            let folder = tempdir().unwrap();
            let other = World::account(&world.giver, folder.path(), world.chain.uplink()).await;
            give(other.clone(), order(1)).await.unwrap();
            other.cap_allowances(NAME, Some(AMOUNT)).await.unwrap();
        }
        let giver = world.giver().await;
        assert_eq!(cap(&giver).await, has_other_device.then_some(AMOUNT));
        let remarks = giver.lost_decisions().await.unwrap();
        assert_eq!(remarks[0].contains("another device"), has_other_device, "{remarks:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn gifts_that_were_lost_and_are_paid_for_again_keep_what_was_decided_about_them() {
    let world = World::new();
    world.chain.uplink().tip().await.unwrap();
    let before = world.chain.backup();
    let giver = world.giver().await;
    give(giver.clone(), order(2)).await.unwrap();
    giver.revoke_allowances(NAME, Some(&[2])).await.unwrap();
    giver.cap_allowances(NAME, Some(AMOUNT)).await.unwrap();
    drop(giver);
    world.chain.restart_from(&before);
    let giver = world.giver().await;
    assert_eq!(states(&giver).await, [State::Empty; 2]);
    giver.pay_for(NAME).await.unwrap();
    assert_eq!(states(&giver).await, [State::Waiting, State::Returned]);
    assert_eq!(cap(&giver).await, Some(AMOUNT));

    giver.revoke_allowances(NAME, None).await.unwrap();
    drop(giver);
    world.chain.restart_from(&before);
    assert!(matches!(world.giver().await.pay_for(NAME).await, Err(CampaignError::Over(_))));
    assert_eq!(world.balance(&world.giver), FUNDS);
}
