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
    for is_in_doubt in [false, true] {
        let world = World::new();
        world.send_list(&PAYEES, false).await.unwrap();
        world.kill_a_list(&PAYEES, true, 1).await;
        world.look_at_history().await;
        assert!(world.command(Fate::RequestLost, list(&PAYEES, true)).await.is_err());
        if is_in_doubt {
            world.unname_pending_transfer();
        }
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
async fn a_gift_is_not_called_spent_to_the_wallet_that_took_it_before_a_restore() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    for _paid_into in 0..2 {
        world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
        world.restore(&[]);
        assert!(world.redeem(Fate::Answered, gift).await.unwrap().is_some());
        world.outlive_transactions();
        world.restore(&[]);
        for _ in 0..2 {
            assert_eq!(world.redeem(Fate::Answered, gift).await.unwrap(), None);
        }
    }
    let stranger = world.command_as(Fate::Answered, "other.key", &SecretKey::generate());
    let told = run(stranger, Request::Redeem { link: gift.to_string() }).await.err().unwrap();
    assert!(told.to_string().contains("spent gift"), "{told}");
}
