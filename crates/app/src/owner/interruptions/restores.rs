//! Payments that are asked for again after a long absence, or by a wallet that has lost its history.

use tollgate_wallet::SINGLES;

use super::*;
use crate::owner::GiftsAction;

const THIRD: AccountId = AccountId([3; 32]);
const PAYEES: [AccountId; 3] = [OTHER, FRIEND, THIRD];

impl World {
    pub(super) fn back_up(&self) -> Vec<u8> {
        std::fs::read(self.key_file().with_extension("history")).unwrap_or_default()
    }

    pub(super) fn restore(&self, history: &[u8]) {
        std::fs::write(self.key_file().with_extension("history"), history).unwrap();
    }

    pub(super) fn times_paid(&self, payee: AccountId) -> u64 {
        self.balance(payee).0 / AMOUNT.0
    }

    /// Pays a friend, restarts the network with no loss, restores the wallet, and asks for the same at the present time.
    async fn repeat_after_a_restart(self: &Arc<Self>, request: fn() -> Request, has_backup: bool) {
        self.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
        let backup = if has_backup { self.back_up() } else { Vec::new() };
        self.command(Fate::Answered, request()).await.unwrap();
        self.chain.restart_from(&self.chain.backup());
        self.chain.block(
            clock::now().ms_since(self.checkpoint().time),
            Transaction::query(Query::Accounts(vec![FRIEND])),
        );
        self.restore(&backup);
        let told = self.command(Fate::Answered, request()).await.err().map(|it| it.to_string());
        assert_eq!(self.times_paid(FRIEND), 1, "it was paid again, unasked");
        assert!(told.unwrap().contains("the network was restarted"));
    }
}

fn rent(amount: Amount) -> Request {
    Request::Send { request: RequestId::named("rent"), to: FRIEND, amount, origin: Origin::KeepsId }
}

#[tokio::test(start_paused = true)]
async fn an_id_is_known_to_be_paid_after_a_restore_though_the_account_is_now_short() {
    let world = World::new();
    let most = FUNDS - AMOUNT;
    world.command(Fate::Answered, rent(most)).await.unwrap();
    world.restore(&[]);
    let (_, reports) = world.command(Fate::Answered, rent(most)).await.unwrap();
    assert!(matches!(reports[..], [Report::Sent { is_repeat: true, .. }]));
    let told = world.command(Fate::Answered, rent(Amount(5))).await.err().unwrap().to_string();
    assert!(told.contains("used for another payment"), "{told}");
    assert_eq!(world.balance(FRIEND), most);
}

#[tokio::test(start_paused = true)]
async fn an_id_whose_transfer_expired_unanswered_is_paid_exactly_once() {
    for fate in [Fate::RequestLost, Fate::AnswerLost, Fate::Suspended] {
        let world = World::new();
        world.command(fate, rent(AMOUNT)).await.ok();
        world.outlive_transactions();
        world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
        world.replay();
        assert_eq!(world.balance(FRIEND), AMOUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn an_id_that_a_restart_undid_is_paid_however_late_it_is_asked_for() {
    let world = World::new();
    let backup = world.chain.backup();
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    world.chain.restart_from(&backup);
    world.replay();
    world.outlive_transactions();
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_restored_wallet_names_the_lines_that_were_paid_in_any_list_or_alone() {
    let world = World::new();
    world.send_list(&[OTHER], false).await.unwrap();
    world.send(Fate::Answered, THIRD, AMOUNT).await.unwrap();
    world.restore(&[]);
    for _ in 0..2 {
        let told = world.send_list(&PAYEES, false).await.unwrap_err().to_string();
        assert!(told.contains("before it was restored: 1, 3;"), "{told}");
    }
    world.kill_a_list(&PAYEES, true, 2).await;
    world.send_list(&PAYEES, true).await.unwrap();
    assert_eq!(PAYEES.map(|payee| world.times_paid(payee)), [2, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_the_middle_of_a_list_does_not_pay_the_rest_again() {
    let world = World::new();
    world.kill_a_list(&PAYEES, true, 1).await;
    let backup = world.back_up();
    world.send_list(&PAYEES, true).await.unwrap();
    world.restore(&backup);
    let told = world.send_list(&PAYEES, true).await.unwrap_err().to_string();
    assert!(told.contains("before it was restored: 2, 3;"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn one_list_on_two_machines_at_once_is_paid_once() {
    let world = World::new();
    let send = |name| run(world.command_as(Fate::Answered, name, &world.key), list(&PAYEES, false));
    let (one, other) = tokio::join!(send("one.key"), send("other.key"));
    assert!(one.is_ok() != other.is_ok());
    assert_eq!(PAYEES.map(|payee| world.times_paid(payee)), [1; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_second_run_of_a_list_that_is_resumed_late_pays_no_finished_line_again() {
    for (world, is_in_doubt) in [(World::new(), false), (World::without_names(), true)] {
        world.send_list(&PAYEES, false).await.unwrap();
        world.kill_a_list(&PAYEES, true, 1).await;
        world.look_at_history().await;
        assert!(world.command(Fate::RequestLost, list(&PAYEES, true)).await.is_err());
        world.outlive_transactions();
        if is_in_doubt {
            let told = world.send_list(&PAYEES, true).await.unwrap_err().to_string();
            assert!(told.contains("no longer remembers: 2;"), "{told}");
        }
        world.send_list(&PAYEES, true).await.unwrap();
        assert_eq!(PAYEES.map(|payee| world.times_paid(payee)), [2; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_was_killed_days_ago_asks_and_is_then_finished_even_if_corrected() {
    for again in [false, true] {
        for corrected in [PAYEES, [OTHER, FRIEND, AccountId([4; 32])]] {
            let world = World::new();
            world.kill_a_list(&PAYEES, again, 2).await;
            world.look_at_history().await;
            world.redate(days_ago(3));
            let told = world.send_list(&corrected, again).await.unwrap_err().to_string();
            assert!(told.contains("was cut short: 1, 2;"), "{told}");
            world.send_list(&corrected, again).await.unwrap();
            assert_eq!(corrected.map(|payee| world.times_paid(payee)), [1; 3]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_whose_wrong_line_was_paid_after_all_names_its_other_paid_lines() {
    for again in [false, true] {
        let world = World::new();
        world.kill_a_list(&PAYEES, again, 2).await;
        world.redate(days_ago(3));
        let told = world.send_list(&[OTHER, THIRD], again).await.unwrap_err().to_string();
        assert!(told.contains("was cut short: 1;"), "{told}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_killed_reclaim_took_is_listed_as_returned_however_late() {
    for is_late in [false, true] {
        let world = World::new();
        let singles = |action| Request::Gifts { name: SINGLES.into(), action };
        world.command(Fate::Answered, gift()).await.unwrap();
        let reclaim = world.command(Fate::AnswerLost, singles(GiftsAction::Reclaim));
        assert!(timeout(Duration::from_secs(5), reclaim).await.is_err());
        if is_late {
            world.outlive_transactions();
        }
        let (reply, _) = world.command(Fate::Answered, singles(GiftsAction::Read)).await.unwrap();
        assert!(matches!(reply, Reply::Gifts(gifts) if gifts.summary().returned == 1));
    }
}

#[tokio::test(start_paused = true)]
async fn next_months_list_is_not_taken_for_the_answer_to_last_months_question() {
    for again in [false, true] {
        let world = World::new();
        world.kill_a_list(&PAYEES, false, 2).await;
        world.look_at_history().await;
        world.redate(days_ago(2));
        world.send_list(&PAYEES, false).await.unwrap_err();
        world.send_list(&[THIRD], false).await.unwrap();
        world.redate(days_ago(30));
        let told = world.send_list(&PAYEES, again).await.unwrap_err().to_string();
        assert!(told.contains("was cut short: 1, 2;"), "{told}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_wallet_names_paid_and_equal_lines_though_a_repeat_was_refused_for_its_size() {
    let world = World::new();
    world.send_list(&[FRIEND], false).await.unwrap();
    world.restore(&[]);
    let _owner = world.start_owner(Fate::Answered).await;
    world.send_list(&[FRIEND; 300], true).await.unwrap_err();
    let told = world.send_list(&[FRIEND; 3], false).await.unwrap_err().to_string();
    assert!(told.contains("restored: 1;") && told.ends_with("so keep them: 2, 3"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_gift_that_is_old_or_has_been_listed_is_not_handed_out_again() {
    for is_listed in [false, true] {
        let world = World::new();
        assert!(world.command(Fate::AnswerLost, gift()).await.is_err());
        world.look_at_history().await;
        if is_listed {
            let list = Request::Gifts { name: SINGLES.into(), action: GiftsAction::Read };
            world.command(Fate::Answered, list).await.unwrap();
        } else {
            world.redate(days_ago(3));
        }
        let told = world.command(Fate::Answered, gift()).await.err().unwrap().to_string();
        assert!(told.contains("run this again"), "{told}");
        world.command(Fate::Answered, gift()).await.unwrap();
        assert_eq!((FUNDS - world.balance(world.key.id())).0 / AMOUNT.0, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_device_asks_before_it_pays_a_line_that_was_paid_under_an_id() {
    let world = World::new();
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    world.send_list(&[FRIEND], false).await.ok();
    assert_eq!(world.times_paid(FRIEND), 1, "the first device knows of the payment");
    let second = world.command_as(Fate::Answered, "second.key", &world.key);
    run(second, list(&[FRIEND], false)).await.ok();
    assert_eq!(world.times_paid(FRIEND), 1, "the line was paid again, unasked");
}

#[tokio::test(start_paused = true)]
async fn equal_payments_with_other_ids_are_all_made_though_each_device_has_missed_the_last() {
    let world = World::new();
    for (device, id) in [("one.key", "May"), ("two.key", "June"), ("one.key", "July")] {
        let request = RequestId::named(id);
        let send = Request::Send { request, to: FRIEND, amount: AMOUNT, origin: Origin::KeepsId };
        run(world.command_as(Fate::Answered, device, &world.key), send).await.unwrap();
    }
    assert_eq!(world.times_paid(FRIEND), 3);
}

#[tokio::test(start_paused = true)]
async fn a_restored_wallet_asks_before_it_pays_an_id_or_a_list_on_a_ledger_without_names() {
    let requests: [fn() -> Request; 2] = [|| rent(AMOUNT), || list(&[FRIEND], false)];
    for request in requests {
        for has_backup in [false, true] {
            let world = World::without_names();
            world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
            let backup = if has_backup { world.back_up() } else { Vec::new() };
            world.command(Fate::Answered, request()).await.unwrap();
            world.restore(&backup);
            world.send(Fate::Answered, THIRD, AMOUNT).await.unwrap();
            let told =
                world.command(Fate::Answered, request()).await.err().map(|it| it.to_string());
            assert_eq!(world.times_paid(FRIEND), 1, "it was paid again, unasked");
            assert!(told.unwrap().contains("run this again to pay anyway"));
            world.command(Fate::Answered, request()).await.unwrap();
            assert_eq!(PAYEES.map(|payee| world.times_paid(payee)), [1, 2, 1]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_the_network_does_not_hide_that_a_restored_wallet_is_behind() {
    let requests: [fn() -> Request; 2] = [|| rent(AMOUNT), || list(&[FRIEND], false)];
    for request in requests {
        for has_backup in [false, true] {
            let world = World::without_names();
            world.repeat_after_a_restart(request, has_backup).await;
            world.command(Fate::Answered, request()).await.unwrap();
            assert_eq!(world.times_paid(FRIEND), 2);
        }
    }
}

/// See `journal/bugs/bug-handover-2-restart-hides-a-restore.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was paid again, unasked")]
async fn a_restart_of_over_a_week_ago_does_not_hide_that_a_restored_wallet_is_behind() {
    let world = World::founded(days_ago(8), Version::FIRST);
    world.repeat_after_a_restart(|| rent(AMOUNT), true).await;
}

#[tokio::test(start_paused = true)]
async fn an_id_with_no_name_that_a_restart_undid_is_paid_with_no_question() {
    let world = World::without_names();
    let backup = world.chain.backup();
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    world.chain.restart_from(&backup);
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    assert_eq!(world.times_paid(FRIEND), 1);
}

#[tokio::test(start_paused = true)]
async fn a_send_that_the_ledger_refuses_for_its_fee_is_over_and_its_id_is_free() {
    let world = World::new();
    let second = SecretKey::generate();
    world.send(Fate::Answered, second.id(), FUNDS).await.unwrap();
    let command = || world.command_as(Fate::Answered, "second.key", &second);
    let told = run(command(), rent(FUNDS)).await.err().unwrap().to_string();
    assert!(told.ends_with("nothing was changed"), "{told}");
    run(command(), rent(AMOUNT)).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_restored_client_asks_before_it_pays_an_id_on_a_ledger_without_names() {
    let world = World::without_names();
    let (wallet, owner) = world.start_owner(Fate::Answered).await;
    wallet.expect(Usage::Client { has_two_lanes: false });
    world.until_sent(1).await;
    wallet.stop().await.unwrap();
    drop((wallet, owner));
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    world.restore(&[]);
    world.command(Fate::Answered, rent(AMOUNT)).await.ok();
    assert_eq!(world.times_paid(FRIEND), 1, "it was paid again, unasked");
}

#[tokio::test(start_paused = true)]
async fn a_list_that_was_finished_without_its_sent_lines_is_paid_whole_when_it_is_wanted_again() {
    for (again, is_under_way) in [(false, false), (true, false), (false, true)] {
        let world = World::new();
        world.kill_a_list(&PAYEES, again, 2).await;
        if is_under_way {
            world.look_at_history().await;
            assert!(world.command(Fate::RequestLost, list(&PAYEES, again)).await.is_err());
        }
        world.send_list(&[THIRD], false).await.unwrap();
        world.send_list(&PAYEES, again).await.unwrap_err();
        world.redate(days_ago(2));
        world.send_list(&PAYEES, false).await.unwrap_err();
        assert_eq!(PAYEES.map(|payee| world.times_paid(payee)), [1; 3]);
        world.send_list(&PAYEES, true).await.unwrap();
        assert_eq!(PAYEES.map(|payee| world.times_paid(payee)), [2; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_equal_payment_of_a_restored_wallets_own_does_not_hide_a_line_that_was_paid_before() {
    for own in [rent(AMOUNT), transfer(FRIEND, AMOUNT)] {
        let world = World::new();
        world.send_list(&PAYEES, false).await.unwrap();
        world.restore(&[]);
        world.command(Fate::Answered, own).await.unwrap();
        world.redate(days_ago(2));
        let told = world.send_list(&PAYEES, false).await.unwrap_err().to_string();
        assert!(told.contains("restored: 1, 2, 3;"), "{told}");
        world.send_list(&PAYEES, true).await.unwrap();
        world.redate(days_ago(2));
        world.send_list(&PAYEES, false).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_releases_withdrawals_raise_no_question_and_its_backup_does() {
    let world = World::without_names();
    let data = world.folder.path().join("data");
    world.run_client_until_it_has_notes().await;
    let record = std::fs::read(data.join("wallet")).unwrap();
    for is_backup in [false, true] {
        world.restore(&[]);
        std::fs::write(data.join("wallet"), &record).unwrap();
        std::fs::remove_file(data.join("totals")).unwrap();
        let (wallet, _owner) = world.start_owner(Fate::Answered).await;
        let payment = wallet.payment(RequestId::named("rent"));
        assert_eq!(payment.send(FRIEND, AMOUNT, Origin::KeepsId).await.is_err(), is_backup);
        wallet.stop().await.unwrap();
    }
    assert_eq!(world.times_paid(FRIEND), 1);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was paid again, unasked")]
async fn a_restored_relay_asks_before_it_pays_an_id_on_a_ledger_without_names() {
    let world = World::without_names();
    let uplink = world.uplink(Fate::Answered);
    let stake = uplink.network().params().relay_stake;
    let bond = Action::Relay { stake, claim: Rate::mbps(1), tag: AddressTag([0; 16]) };
    uplink.submit(uplink.sign_order(&world.key, bond).await.unwrap()).await.unwrap();
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    world.restore(&[]);
    world.command(Fate::Answered, rent(AMOUNT)).await.ok();
    assert_eq!(world.times_paid(FRIEND), 1, "it was paid again, unasked");
}

#[tokio::test(start_paused = true)]
async fn a_phrase_that_an_earlier_release_restored_asks_before_it_pays_an_id() {
    pay_after_an_earlier_releases_restore(true).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was paid again, unasked")]
async fn a_backup_that_an_earlier_release_has_run_on_asks_before_it_pays_an_id() {
    pay_after_an_earlier_releases_restore(false).await;
}

async fn pay_after_an_earlier_releases_restore(is_from_phrase: bool) {
    let world = World::without_names();
    let data = world.folder.path().join("data");
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    if is_from_phrase {
        Wallet::restore_later(&data).unwrap();
    }
    let (wallet, owner) = world.start_owner(Fate::Answered).await;
    wallet.refresh().await.unwrap();
    wallet.stop().await.unwrap();
    drop((wallet, owner));
    world.restore(&[]);
    std::fs::remove_file(data.join("totals")).unwrap();
    let (wallet, _owner) = world.start_owner(Fate::Answered).await;
    wallet.payment(RequestId::named("rent")).send(FRIEND, AMOUNT, Origin::KeepsId).await.ok();
    assert_eq!(world.times_paid(FRIEND), 1, "it was paid again, unasked");
}
