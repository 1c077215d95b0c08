//! Commands that are cut short, and taken up once their transactions have expired. Their names leave nothing in doubt.

use super::*;

async fn after_a_killed_send(world: &Arc<World>, fate: Fate) {
    world.kill_a_send(fate).await;
    world.outlive_transactions();
}

#[tokio::test(start_paused = true)]
async fn one_refusal_names_the_lines_that_were_sent_whether_or_not_their_answers_came() {
    for (fate, sent) in [(Fate::AnswerLost, "day: 1, 2;"), (Fate::RequestLost, "day: 1;")] {
        let world = World::new();
        world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
        after_a_killed_send(&world, fate).await;
        let told = world.send_list(&[OTHER, FRIEND, OTHER], false).await.unwrap_err().to_string();
        assert!(told.contains(sent) && told.ends_with("so keep them: 3"), "{told}");
        assert!(!told.contains("may have"), "{told}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_resumed_late_pays_a_line_only_if_it_never_ran() {
    for fate in [Fate::AnswerLost, Fate::RequestLost] {
        let world = World::new();
        after_a_killed_send(&world, fate).await;
        assert_eq!(world.check_list().await.is_ok(), fate == Fate::RequestLost);
        assert_eq!(world.balance(FRIEND), AMOUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_wanted_again_takes_over_a_killed_send_however_late() {
    for fate in [Fate::AnswerLost, Fate::RequestLost] {
        let world = World::new();
        after_a_killed_send(&world, fate).await;
        world.send_list(&[OTHER, FRIEND], true).await.unwrap();
        assert_eq!([OTHER, FRIEND].map(|payee| world.balance(payee)), [AMOUNT; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_that_is_repeated_days_after_its_transaction_expired_is_refused_once() {
    for is_listed in [false, true] {
        let world = World::new();
        after_a_killed_send(&world, Fate::AnswerLost).await;
        if is_listed {
            world.check_list().await.unwrap_err();
        }
        world.redate(days_ago(2));
        world.assert_a_repeat_is_refused_once().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_killed_command_took_long_ago_is_reported_as_taken_once() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
    let before = world.balance(world.key.id());
    timeout(Duration::from_secs(5), world.redeem(Fate::AnswerLost, gift)).await.unwrap_err();
    world.outlive_transactions();
    for taken in [Some(AMOUNT), None] {
        assert_eq!(world.redeem(Fate::Answered, gift).await.unwrap(), taken);
    }
    assert_eq!(world.balance(world.key.id()), before + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_send_that_was_suspended_past_its_expiry_is_reported_as_made() {
    let world = World::new();
    world.send(Fate::Suspended, FRIEND, AMOUNT).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT);
}
