//! Campaigns that are killed at every request, and whose files are torn or lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tempfile::TempDir;
use tokio::sync::Notify;
use tollgate_platform::home::Home;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;
use tollgate_testkit::{Chain, Fate, Pace};
use tollgate_uplink::Uplink;
use tollgate_wallet::{
    CampaignError, Gift, GiftRequest, Invitation, Kind, Link, Order, Origin, RequestId, Row,
    SINGLES, State, Wallet, WalletError,
};

const FUNDS: Amount = Amount(1 << 40);
const AMOUNT: Amount = Amount(5 << 20);
const FEE: u64 = 1 << 20;
const EPOCH_MS: u64 = 60_000;

struct World {
    chain: Arc<Chain>,
    key: SecretKey,
    folder: TempDir,
}

impl World {
    async fn new(relays: u8) -> Self {
        let key = |number| SecretKey::from_seed([number; 32]);
        let funds =
            (0..=relays).map(|number| Allocation { account: key(number).id(), amount: FUNDS });
        let authority = Authority::new(Params::for_epoch_ms(EPOCH_MS), funds.collect());
        let chain = Chain::new(authority, Pace::Manual);
        chain.run_until(|_| true);
        let world = Self { chain, key: key(0), folder: tempfile::tempdir().unwrap() };
        world.announce(relays, 1).await;
        world
    }

    async fn announce(&self, relays: u8, serial: u64) {
        let chain = &self.chain;
        let uplink = chain.uplink();
        for number in 1..=relays {
            let key = SecretKey::from_seed([number; 32]);
            let contact = Contact {
                relay: key.id(),
                address: ([10, 0, number, 1], 443).into(),
                pin: Digest::ZERO,
                bridge_secret: BridgeSecret([number; 16]),
                disguise: Disguise::default(),
                via: None,
            };
            let prefix = chain.authority.certify(RoutedPrefix::of(contact.address.ip()));
            let bond = Action::Relay { stake: FUNDS, claim: Rate::mbps(50), tag: prefix.tag() };
            uplink.submit(uplink.sign_order(&key, bond).await.unwrap()).await.unwrap();
            let exit = Some(ExitPolicy::default());
            let descriptor = Descriptor { contact, exit, prefix: Some(prefix), serial };
            uplink.announce(Signed::new(chain.network().id(), &key, descriptor)).await.unwrap();
        }
    }

    async fn wallet_over(&self, uplink: Uplink) -> Wallet {
        let owner = Home::within(self.folder.path()).take_soon().await.unwrap();
        Wallet::open_account(&owner, self.key.clone(), None, uplink).unwrap()
    }

    async fn wallet(&self) -> Wallet {
        self.wallet_over(self.chain.uplink()).await
    }

    /// Kills the work once the ledger has run so many of its requests, or returns false if it ends first.
    async fn kill<T>(&self, after: usize, work: impl AsyncFn(Wallet) -> T) -> bool {
        let killed = Arc::new(Notify::new());
        let kill = killed.clone();
        let chain = self.chain.clone();
        let count = AtomicUsize::new(0);
        let uplink = self.chain.uplink_with(move |request| {
            if count.fetch_add(1, Relaxed) < after {
                return Fate::Answer;
            }
            if let Some(transaction) = request.transaction() {
                chain.submit(transaction.clone());
            }
            kill.notify_one();
            Fate::LoseRequest
        });
        tokio::select! {
            biased;
            () = killed.notified() => true,
            _ = work(self.wallet_over(uplink).await) => false,
        }
    }

    async fn take(&self, row: &Row) {
        let key = gift(row).key();
        let uplink = self.chain.uplink();
        let transfer = Action::Transfer { to: AccountId([9; 32]), amount: AMOUNT };
        uplink.submit(uplink.sign_order(&key, transfer).await.unwrap()).await.unwrap();
    }

    fn spent(&self) -> u64 {
        (FUNDS - self.chain.ledger(|ledger| ledger.account(self.key.id())).balance).0
    }

    fn skip(&self, epochs: u64) {
        let until = self.chain.ledger(|ledger| ledger.checkpoint()).unwrap().epoch.plus(epochs);
        self.chain.run_until(|checkpoint| checkpoint.epoch >= until);
    }
}

fn gift(row: &Row) -> Gift {
    row.link.as_ref().unwrap().parse::<Link>().unwrap().gift().unwrap()
}

fn unnamed(kind: Kind, count: u32) -> Order {
    let name = Order::new_name();
    Order {
        name,
        is_named: false,
        kind,
        amount: AMOUNT,
        count,
        labels: Vec::new(),
        life_ms: None,
        allowance: None,
    }
}

fn named(kind: Kind, count: u32) -> Order {
    Order { name: "launch".into(), is_named: true, ..unnamed(kind, count) }
}

fn single(amount: Amount) -> GiftRequest {
    GiftRequest { id: RequestId::random(), amount, origin: Origin::KeepsId, invitation: None }
}

async fn give(wallet: Wallet, order: Order) -> Result<Vec<Row>, CampaignError> {
    let name = wallet.order_gifts(order).await?;
    let (gifts, _) = wallet.pay_for(&name).await?;
    wallet.acknowledge_gifts(&name).await?;
    Ok(gifts.rows(None).collect())
}

async fn states(world: &World, name: &str) -> Vec<State> {
    world.wallet().await.gifts(name).await.unwrap().rows(None).map(|row| row.state).collect()
}

#[tokio::test(start_paused = true)]
async fn a_campaign_that_is_killed_at_any_request_is_paid_for_once_and_the_next_is_new() {
    for (kind, count, passes) in [(Kind::Invitation, 4, 2), (Kind::Gift, 1025, 0)] {
        let price = u64::from(count) * (AMOUNT.0 + FEE) + passes * FEE;
        let world = World::new(2).await;
        let mut seen = BTreeSet::new();
        for after in 0.. {
            if !world.kill(after, async |wallet| give(wallet, unnamed(kind, count)).await).await {
                assert!(after > 4);
                break;
            }
            let rows = give(world.wallet().await, unnamed(kind, count)).await.unwrap();
            assert!(
                rows.iter().all(|row| row.state == State::Waiting) && seen.insert(gift(&rows[0]))
            );
            let kept = std::fs::read_to_string(world.folder.path().join("wallet.gifts")).unwrap();
            assert!(kept.contains(&gift(&rows[0]).to_string()));
            assert_eq!(world.spent(), (after as u64 + 1) * price, "{after}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_is_paid_for_once_whatever_became_of_the_file_and_however_late_it_is_given() {
    let world = World::new(0).await;
    let rows = give(world.wallet().await, named(Kind::Gift, 3)).await.unwrap();
    world.skip(3 * AccountTx::LIFE_EPOCHS);
    let path = world.folder.path().join("wallet.campaigns");
    let whole = std::fs::read(&path).unwrap();
    for kept in (0..whole.len()).step_by(50) {
        std::fs::write(&path, &whole[..kept]).unwrap();
        let other = give(world.wallet().await, named(Kind::Gift, 4)).await;
        assert!(matches!(other, Err(CampaignError::NameInUse(_))));
        assert_eq!(give(world.wallet().await, named(Kind::Gift, 3)).await.unwrap(), rows);
        assert_eq!(world.spent(), 3 * (AMOUNT.0 + FEE));
    }
}

#[tokio::test(start_paused = true)]
async fn taken_is_told_from_returned_after_an_expiry_and_after_a_reclaim_that_was_killed() {
    for after in [None, Some(0), Some(1), Some(2)] {
        let world = World::new(0).await;
        let life_ms = after.is_none().then_some(2 * EPOCH_MS);
        let order = Order { life_ms, ..named(Kind::Gift, 1026) };
        let rows = give(world.wallet().await, order.clone()).await.unwrap();
        world.take(&rows[1025]).await;
        if let Some(after) = after {
            assert!(world.kill(after, async |wallet| wallet.reclaim_gifts("launch").await).await);
        }
        world.skip(3 * AccountTx::LIFE_EPOCHS);
        if after.is_some() {
            world.wallet().await.reclaim_gifts("launch").await.unwrap();
        }
        assert_eq!(
            states(&world, "launch").await,
            [&[State::Returned; 1025][..], &[State::Taken]].concat()
        );
        assert!(matches!(give(world.wallet().await, order).await, Err(CampaignError::Over(_))));
        assert_eq!(world.spent(), AMOUNT.0 + 1026 * FEE);
    }
}

#[tokio::test(start_paused = true)]
async fn invitations_are_spread_at_the_price_of_passes_and_neighbours_share_their_relays() {
    let world = World::new(40).await;
    let relays = |rows: &[Row]| {
        let links =
            rows.iter().map(|row| row.link.as_ref().unwrap().parse::<Invitation>().unwrap());
        BTreeSet::from_iter(links.flat_map(|it| it.relays).map(|it| it.contact.relay))
    };
    let rows = give(world.wallet().await, named(Kind::Invitation, 100)).await.unwrap();
    assert_eq!(world.spent(), 100 * (AMOUNT.0 + FEE) + 10 * FEE);
    assert!(relays(&rows[..10]).len() == 4 && relays(&rows).len() > 10);

    let refreshed = world.wallet().await.refresh_invitations("launch").await.unwrap();
    let refreshed = Vec::from_iter(refreshed.rows(None));
    assert!(refreshed != rows && refreshed.iter().map(gift).eq(rows.iter().map(gift)));
    assert_eq!(world.spent(), 100 * (AMOUNT.0 + FEE) + 20 * FEE);
}

#[tokio::test(start_paused = true)]
async fn no_gift_is_paid_for_if_the_order_is_unsound_or_there_is_no_relay() {
    let world = World::new(0).await;
    let sound = named(Kind::Gift, 1);
    for order in [
        Order { name: "../a".into(), ..sound.clone() },
        Order { name: SINGLES.into(), ..sound.clone() },
        Order { count: u32::MAX, ..sound.clone() },
        Order { labels: vec!["a".into(); 2], ..sound.clone() },
        Order { labels: vec!["\u{1b}[2J".into()], ..sound.clone() },
        Order { amount: Amount(u64::MAX), ..sound },
    ] {
        assert!(give(world.wallet().await, order).await.is_err() && world.spent() == 0);
    }
    assert_eq!(world.wallet().await.gift_summaries().await.unwrap(), []);
    let refused = give(world.wallet().await, named(Kind::Invitation, 1)).await;
    assert!(matches!(refused, Err(CampaignError::NoRelay)) && world.spent() == 0);
}

#[tokio::test(start_paused = true)]
async fn gifts_that_were_made_one_at_a_time_are_listed_and_taken_back_too() {
    let world = World::new(0).await;
    give(world.wallet().await, named(Kind::Gift, 2)).await.unwrap();
    let wallet = world.wallet().await;
    for amount in [AMOUNT, AMOUNT, FUNDS] {
        wallet.give(&single(amount)).await.ok();
    }
    let rows = Vec::from_iter(wallet.gifts(SINGLES).await.unwrap().rows(None));
    world.take(&rows[0]).await;
    wallet.reclaim_gifts(SINGLES).await.unwrap();
    drop(wallet);
    assert_eq!(states(&world, SINGLES).await, [State::Taken, State::Returned]);
    assert_eq!(states(&world, "launch").await, [State::Waiting; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_key_takes_back_no_gift_of_another_that_shares_its_files() {
    let mut world = World::new(0).await;
    give(world.wallet().await, named(Kind::Gift, 2)).await.unwrap();
    let funds = world.wallet().await.give(&single(Amount(1 << 30))).await.unwrap().gift;
    world.wallet().await.give(&single(AMOUNT)).await.unwrap();
    let first = std::mem::replace(&mut world.key, funds.key());
    world.wallet().await.give(&single(AMOUNT)).await.unwrap();
    assert_eq!(world.wallet().await.reclaim_gifts(SINGLES).await.unwrap().summary().count, 1);
    world.key = first;
    assert_eq!(states(&world, "launch").await, [State::Waiting; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_single_invitation_is_listed_as_one_and_can_be_given_new_relays() {
    let world = World::new(8).await;
    let rows = give(world.wallet().await, named(Kind::Invitation, 1)).await.unwrap();
    let mut invitation: Invitation = rows[0].link.as_ref().unwrap().parse().unwrap();
    let wallet = world.wallet().await;
    let asked = GiftRequest { invitation: Some(invitation.clone()), ..single(AMOUNT) };
    invitation.gift = Some(wallet.give(&asked).await.unwrap().gift);
    let plain = wallet.give(&single(AMOUNT)).await.unwrap().gift;
    for _ in 0..2 {
        let singles = wallet.gifts(SINGLES).await.unwrap();
        let links = Vec::from_iter(singles.rows(None).filter_map(|row| row.link));
        assert_eq!(links, [invitation.to_string(), plain.to_string()]);
        invitation.relays.pop();
        wallet.refresh_singles(&invitation).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_is_listed_once_after_a_refusal_under_its_id_and_a_line_that_was_cut_short() {
    let world = World::new(0).await;
    let refused = single(FUNDS + AMOUNT);
    world.wallet().await.give(&refused).await.unwrap_err();
    let torn = Gift::new(AMOUNT).to_string() + " 5";
    let path = world.folder.path().join("wallet.gifts");
    tollgate_platform::files::append(&path, torn.as_bytes()).unwrap();
    world.wallet().await.give(&GiftRequest { amount: AMOUNT, ..refused }).await.unwrap();
    assert_eq!(states(&world, SINGLES).await, [State::Waiting]);
}

#[tokio::test(start_paused = true)]
async fn a_name_costs_nothing_more_on_a_second_machine() {
    for (kind, count, second_count) in [(Kind::Invitation, 4, 4), (Kind::Gift, 1024, 1030)] {
        let mut world = World::new(2).await;
        give(world.wallet().await, named(kind, count)).await.unwrap();
        let spent = world.spent();
        world.folder = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            give(world.wallet().await, named(kind, second_count)).await.unwrap_err();
        }
        assert_eq!(world.spent(), spent);
    }
}

#[tokio::test(start_paused = true)]
async fn invitations_whose_file_is_lost_are_found_for_nothing_and_printed_for_new_passes() {
    let world = World::new(2).await;
    let order = named(Kind::Invitation, 4);
    let rows = give(world.wallet().await, order.clone()).await.unwrap();
    let spent = world.spent();
    std::fs::remove_file(world.folder.path().join("wallet.campaigns")).unwrap();
    let said = give(world.wallet().await, order.clone()).await.unwrap_err().to_string();
    assert!(said.contains("found again") && said.contains("gifts refresh launch"), "{said}");
    assert_eq!(states(&world, "launch").await, [State::Waiting; 4]);
    assert_eq!(world.spent(), spent);

    world.wallet().await.refresh_invitations("launch").await.unwrap();
    let again = give(world.wallet().await, order).await.unwrap();
    assert!(again.iter().map(gift).eq(rows.iter().map(gift)));
}

#[tokio::test(start_paused = true)]
async fn invitations_whose_file_is_lost_are_found_by_an_account_that_is_empty() {
    let world = World::new(2).await;
    let order = named(Kind::Invitation, 4);
    give(world.wallet().await, order.clone()).await.unwrap();
    let rest = single(FUNDS - Amount(world.spent() + FEE));
    world.wallet().await.give(&rest).await.unwrap();
    std::fs::remove_file(world.folder.path().join("wallet.campaigns")).unwrap();
    let said = give(world.wallet().await, order).await.unwrap_err().to_string();
    assert!(said.contains("found again"), "{said}");
    assert_eq!(states(&world, "launch").await, [State::Waiting; 4]);
}

#[tokio::test(start_paused = true)]
async fn finding_no_relay_costs_nothing() {
    let world = World::new(0).await;
    give(world.wallet().await, named(Kind::Invitation, 1000)).await.unwrap_err();
    assert_eq!(world.spent(), 0, "a pass was bought");
}

#[tokio::test(start_paused = true)]
async fn a_name_may_have_spaces_and_half_spaces() {
    let world = World::new(0).await;
    for name in ["My family", "هم\u{200c}کلاسی"] {
        give(world.wallet().await, Order { name: name.into(), ..named(Kind::Gift, 1) })
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_releases_gift_is_listed_though_its_history_is_lost() {
    let mut world = World::new(0).await;
    let gift = world.wallet().await.give(&single(AMOUNT)).await.unwrap().gift;
    world.folder = tempfile::tempdir().unwrap();
    std::fs::write(world.folder.path().join("wallet.gifts"), format!("{gift} {AMOUNT}\n")).unwrap();
    assert_eq!(states(&world, SINGLES).await, [State::Waiting]);
}

#[tokio::test(start_paused = true)]
async fn a_campaign_that_is_refused_for_want_of_relays_is_not_listed() {
    let world = World::new(0).await;
    let refused = give(world.wallet().await, named(Kind::Invitation, 1)).await;
    assert!(matches!(refused, Err(CampaignError::NoRelay)));
    let listed = world.wallet().await.gift_summaries().await.unwrap();
    assert_eq!(listed, [], "a refused campaign is listed");
}

#[tokio::test(start_paused = true)]
async fn an_equal_order_asks_once_if_the_links_of_one_that_was_cut_short_may_be_out() {
    for how in ["taken", "listed", "old"] {
        let world = World::new(0).await;
        let name = world.wallet().await.order_gifts(unnamed(Kind::Gift, 3)).await.unwrap();
        let first = Vec::from_iter(world.wallet().await.pay_for(&name).await.unwrap().0.rows(None));
        match how {
            "taken" => drop(world.wallet().await.redeem(gift(&first[0])).await.unwrap()),
            "listed" => drop(states(&world, &name).await),
            _ => world.skip(world.chain.network().params().channel_epochs + 1),
        }
        let spent = world.spent();
        let asked = give(world.wallet().await, unnamed(Kind::Gift, 3)).await;
        assert!(matches!(asked, Err(CampaignError::MayRepeat(named)) if named == name), "{how}");
        let same = give(world.wallet().await, Order { name, ..named(Kind::Gift, 3) }).await;
        assert_eq!((gift(&same.unwrap()[2]), world.spent()), (gift(&first[2]), spent));
        let new = give(world.wallet().await, unnamed(Kind::Gift, 3)).await.unwrap();
        assert_ne!(gift(&new[2]), gift(&first[2]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_campaign_whose_file_is_lost_is_not_taken_back_with_the_single_gifts() {
    let world = World::new(0).await;
    let rows = give(world.wallet().await, named(Kind::Gift, 3)).await.unwrap();
    std::fs::remove_file(world.folder.path().join("wallet.campaigns")).unwrap();
    world.wallet().await.reclaim_gifts(SINGLES).await.unwrap();
    assert_eq!(give(world.wallet().await, named(Kind::Gift, 3)).await.unwrap(), rows);
}

/// The releases that ran version 2 paid for the first batch first, so a campaign that was cut short has only that.
#[tokio::test(start_paused = true)]
async fn an_earlier_releases_unfinished_campaign_is_finished_or_reclaimed_from_another_machine() {
    let mut world = World::new(0).await;
    give(world.wallet().await, named(Kind::Gift, 1024)).await.unwrap();
    world.folder = tempfile::tempdir().unwrap();
    let error = give(world.wallet().await, named(Kind::Gift, 1025)).await.unwrap_err();
    assert!(matches!(error, CampaignError::OtherCount { paid: 1024, .. }), "{error}");
    give(world.wallet().await, named(Kind::Gift, 1024)).await.unwrap();
    assert_eq!(world.spent(), 1024 * (AMOUNT.0 + FEE));
    world.wallet().await.reclaim_gifts("launch").await.unwrap();
    assert_eq!(world.spent(), 1024 * FEE);
}

#[tokio::test(start_paused = true)]
async fn an_unnamed_batch_whose_file_is_lost_is_among_the_single_gifts() {
    let world = World::new(0).await;
    give(world.wallet().await, unnamed(Kind::Gift, 1)).await.unwrap();
    std::fs::remove_file(world.folder.path().join("wallet.campaigns")).unwrap();
    assert_eq!(states(&world, SINGLES).await, [State::Waiting]);
}

#[tokio::test(start_paused = true)]
async fn a_link_that_a_refresh_has_printed_is_not_handed_out_again() {
    let world = World::new(1).await;
    let name = world.wallet().await.order_gifts(unnamed(Kind::Invitation, 1)).await.unwrap();
    world.wallet().await.pay_for(&name).await.unwrap();
    world.wallet().await.refresh_invitations(&name).await.unwrap();
    let asked = give(world.wallet().await, unnamed(Kind::Invitation, 1)).await;
    assert!(matches!(asked, Err(CampaignError::MayRepeat(_))));
}

#[tokio::test(start_paused = true)]
async fn invitations_that_are_resumed_after_hours_pay_for_each_pass_once() {
    resume_invitations_after(2 * AccountTx::LIFE_EPOCHS).await;
}

/// Open: journal/bugs/bug-wallet-7-no-relay-costs-credit.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a pass was bought twice")]
async fn invitations_that_are_resumed_after_four_days_pay_for_each_pass_once() {
    resume_invitations_after(4 * Params::for_epoch_ms(EPOCH_MS).channel_epochs).await;
}

async fn resume_invitations_after(epochs: u64) {
    let work = async |wallet| give(wallet, named(Kind::Invitation, 4)).await;
    for after in 0.. {
        let world = World::new(4).await;
        if !world.kill(after, work).await {
            break;
        }
        world.chain.run_until(|checkpoint| checkpoint.epoch.0 > epochs);
        world.announce(4, 2).await;
        work(world.wallet().await).await.unwrap();
        assert_eq!(world.spent(), 4 * (AMOUNT.0 + FEE) + 2 * FEE, "a pass was bought twice");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dated_pass_that_is_proved_late_lasts_no_longer_and_none_is_sold_late() {
    let world = World::new(4).await;
    let uplink = world.chain.uplink();
    let network = uplink.network();
    let date = Epoch(AccountTx::LIFE_EPOCHS);
    let life = network.params().pass_life_ms() / EPOCH_MS;
    let buy = async |nonce| {
        let pay = Pay::new(network.id(), world.key.id(), date, nonce, &[], Purchase::DatedPass);
        let (transaction, key) = pay.sign(network.id(), &world.key);
        let answer = uplink.submit(transaction).await;
        answer.map(|answer| Signed::new(network.id(), &key, Discover { pass: answer.proof }))
    };
    buy(0).await.unwrap();
    world.chain.run_until(|checkpoint| checkpoint.epoch >= date.plus(life - 2));
    world.announce(4, 2).await;
    let late = buy(0).await.unwrap();
    uplink.deal(late.clone()).await.unwrap();
    buy(1).await.unwrap_err();
    world.chain.run_until(|checkpoint| checkpoint.epoch >= date.plus(life + 2));
    world.announce(4, 3).await;
    uplink.deal(late).await.unwrap_err();
    buy(0).await.unwrap_err();
    assert_eq!(world.spent(), FEE);
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_is_reclaimed_while_it_is_being_taken_is_called_spent_and_jams_nothing() {
    let world = World::new(0).await;
    let gift = gift(&give(world.wallet().await, named(Kind::Gift, 1)).await.unwrap()[0]);
    let uplink = world.chain.uplink_with(|request| match request.transaction() {
        Some(Transaction::Account(_)) => Fate::Deny,
        _ => Fate::Answer,
    });
    let folder = tempfile::tempdir().unwrap();
    let owner = Home::within(folder.path()).take().unwrap();
    let taker = Wallet::open_account(&owner, SecretKey::generate(), None, uplink).unwrap();
    assert!(matches!(taker.redeem(gift).await, Err(WalletError::Ledger(_))));

    world.wallet().await.reclaim_gifts("launch").await.unwrap();
    taker.settle().await.unwrap();
    assert!(matches!(taker.redeem(gift).await, Err(WalletError::SpentGift)));
}

#[tokio::test(start_paused = true)]
async fn an_invitation_with_no_gift_costs_a_machine_that_knows_no_relay_one_pass() {
    let world = World::new(2).await;
    let request = RequestId::random();
    for _ in 0..2 {
        let invitation = world.wallet().await.buy_invitation(request).await.unwrap();
        assert_eq!((invitation.relays.len(), invitation.gift), (2, None));
    }
    assert_eq!(world.spent(), FEE);
}
