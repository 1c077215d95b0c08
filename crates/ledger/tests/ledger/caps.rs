//! What is paid, held and burned.

use tollgate_protocol::*;

use crate::world::*;

fn paid_held_burned(row: Option<Payout>) -> [u64; 3] {
    let row = row.unwrap();
    [row.paid_bytes.0, row.held_bytes.0, row.burned_bytes.0]
}

#[test]
fn pay_stops_at_the_cap_less_the_fee_and_the_rest_waits_for_the_next() {
    let mut world = World::new();
    let (key, _) = world.open();
    let before = world.balance(&relay(0));
    world.claim(&key, CAP + 500).unwrap();
    assert_eq!(paid_held_burned(world.row(true)), [CAP, 500, 0]);
    assert_eq!(world.balance(&relay(0)) - before, Amount(CAP - CAP / 50));
    assert_eq!(paid_held_burned(world.row(true)), [500, 0, 0]);
}

#[test]
fn spare_cap_keeps_for_a_few_epochs_only() {
    let mut world = World::new();
    let (key, _) = world.open();
    for _ in 0..6 {
        world.row(true);
    }
    world.claim(&key, 10 * CAP).unwrap();
    assert_eq!(paid_held_burned(world.row(true))[0], (params().cap_epochs + 1) * CAP);
}

#[test]
fn a_relay_that_left_is_paid_for_its_last_receipts_from_spare_cap() {
    let mut world = World::new();
    let (key, _) = world.open();
    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.row(true);
    world.skip(params().unbond_epochs + 4);
    world.claim(&key, CAP).unwrap();
    assert_eq!(paid_held_burned(world.row(false)), [CAP, 0, 0]);
}

#[test]
fn a_withheld_score_pays_nothing_and_burns_nothing_however_long_it_lasts() {
    let mut world = World::new();
    let (key, _) = world.open();
    world.claim(&key, 900).unwrap();
    for _ in 0..3 * params().hold_epochs {
        assert_eq!(paid_held_burned(world.row(false)), [0, 900, 0]);
    }
    assert_eq!(paid_held_burned(world.row(true)), [900, 0, 0]);
}

#[test]
fn a_backlog_that_takes_longer_than_the_horizon_is_paid_in_the_end() {
    let mut world = World::new();
    let (key, _) = world.open();
    world.claim(&key, 8 * CAP).unwrap();
    for left in (0..8).rev() {
        assert_eq!(paid_held_burned(world.row(true)), [CAP, left * CAP, 0]);
    }
}

#[test]
fn version_3_burns_what_the_whole_horizon_of_caps_cannot_cover() {
    let mut world = World::founded_at(Version::THIRD, params());
    let (key, _) = world.open();
    world.claim(&key, 8 * CAP).unwrap();
    for _ in 0..params().hold_epochs {
        world.row(true);
    }
    assert_eq!(paid_held_burned(world.row(true)), [CAP, 0, 3 * CAP]);
    assert_eq!(world.ledger.supply().burned, Amount(3 * CAP));
}

#[test]
fn the_pay_of_a_relay_that_left_unscored_waits_with_no_row_until_it_bonds_again() {
    let mut world = World::new();
    let (key, _) = world.open();
    world.claim(&key, 900).unwrap();
    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.skip(params().unbond_epochs + 2);
    for _ in 0..params().channel_epochs + 2 * params().hold_epochs {
        assert_eq!(world.row(false), None);
    }
    let supply = world.ledger.supply();
    assert_eq!((supply.held, supply.burned), (Amount(900), Amount::ZERO));

    world.act(&relay(0), world.relay_entry(0));
    assert_eq!(paid_held_burned(world.row(false)), [0, 900, 0]);
    assert_eq!(paid_held_burned(world.row(true)), [900, 0, 0]);
}

#[test]
fn a_partitions_whole_backlog_is_paid_at_once_when_the_queued_reports_arrive() {
    let mut world = World::new();
    let (key, _) = world.open();
    world.draw();
    world.time = world.time.plus_ms(5 * EPOCH_MS);
    world.idle(EPOCH_MS / 3);
    world.claim(&key, 5 * CAP).unwrap();
    assert_eq!(paid_held_burned(world.row(true)), [5 * CAP, 0, 0]);
}

#[test]
fn a_relay_that_is_always_full_loses_none_of_a_backlog_whose_epoch_was_withheld() {
    let mut world = World::new();
    let (key, _) = world.open();
    world.claim(&key, CAP).unwrap();
    assert_eq!(paid_held_burned(world.row(true)), [CAP, 0, 0]);
    world.time = world.time.plus_ms(2 * EPOCH_MS);
    world.claim(&key, 4 * CAP).unwrap();
    // Only its own score is withheld, so the outage's hours go no further.
    world.measure_at(Rate::ZERO);
    assert_eq!(paid_held_burned(world.row(false)), [0, 3 * CAP, 0]);
    for epoch in 1..=3 * params().hold_epochs {
        world.claim(&key, (4 + epoch) * CAP).unwrap();
        assert_eq!(paid_held_burned(world.row(true)), [CAP, 3 * CAP, 0]);
    }
}

/// A world in which every relay has been on a settled roster, and an outage of four epochs has just ended.
fn after_an_outage() -> World {
    let mut world = World::new();
    let (key, _) = world.open();
    world.settle();
    world.draw();
    world.time = world.time.plus_ms(4 * EPOCH_MS);
    world.claim(&key, 4 * CAP).unwrap();
    world
}

#[test]
fn an_outages_hours_go_to_the_next_epoch_if_the_probers_were_down_too() {
    let mut world = after_an_outage();
    assert_eq!(paid_held_burned(world.row(false)), [0, 4 * CAP, 0]);
    assert_eq!(paid_held_burned(world.row(true)), [4 * CAP, 0, 0]);
    let [_, withheld, next] = [0, 1, 2].map(|epoch| &world.settled[epoch].summary);
    assert_eq!(
        (withheld.end_ms.ms_since(withheld.start_ms), next.start_ms),
        (EPOCH_MS, withheld.end_ms)
    );
}

#[test]
fn an_outages_hours_are_handed_on_only_once() {
    let mut world = after_an_outage();
    world.skip(3);
    let last = &world.settled[3].summary;
    assert_eq!(last.end_ms.ms_since(last.start_ms), EPOCH_MS);
    assert!(world.time.ms_since(last.end_ms) < EPOCH_MS / 2);
}

#[test]
fn a_relay_that_joins_after_an_outage_gets_no_cap_for_it() {
    let mut world = after_an_outage();
    world.act(&user(1), world.relay_entry(RELAYS));
    let is_measured = |_| world.settle().measurements.iter().any(|row| row.relay == user(1).id());
    assert_eq!([(); 3].map(is_measured), [false, false, true]);
}

#[test]
fn a_new_tag_is_no_move_just_after_a_restart_and_is_one_later() {
    let mut world = World::new();
    world.row(true);
    world.restart();
    for (tag, due) in [(7, Some(SPEED)), (8, None)] {
        world.act(&relay(0), world.relay_entry(tag));
        // Probers do not find it under its old tag.
        world.measure_at(Rate::ZERO);
        world.settle();
        assert_eq!(world.row(true).and_then(|row| row.capacity_bps), due);
    }
}

#[test]
fn a_relay_that_probers_missed_in_an_outage_and_that_soon_leaves_is_paid_when_it_returns() {
    let mut world = after_an_outage();
    world.measure_at(Rate::ZERO);
    world.settle();
    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.row(true);
    world.skip(params().unbond_epochs + params().hold_epochs + 2);
    assert_eq!(world.ledger.supply().burned, Amount::ZERO, "its pay was burned");

    world.act(&relay(0), world.relay_entry(0));
    world.skip(1);
    let paid: ByteCount = (0..4).map(|_| world.row(true).unwrap().paid_bytes).sum();
    assert_eq!(paid, ByteCount(4 * CAP));
}

#[test]
fn a_scored_relay_that_claims_late_keeps_an_outages_cap_though_an_unscored_one_is_owed_pay() {
    let mut world = World::new();
    let [(key, _), (other, _)] = [0, 1].map(|index| world.open_to(index));
    world.submit(world.claims(&relay(1), vec![world.receipt(&other, 900)], &[]));
    world.settle();
    world.draw();
    world.time = world.time.plus_ms(4 * EPOCH_MS);
    world.row(true);
    world.claim(&key, 4 * CAP).unwrap();
    assert_eq!(paid_held_burned(world.row(false)), [4 * CAP, 0, 0]);
}

/// What two scored relays are paid in the epoch of an outage and in the next five, in halves of [`CAP`]. Probers miss
/// the first relay in the outage. Each has carried so many halves.
fn paid_when_one_is_missed(carried: [u64; 2]) -> [[u64; 2]; 6] {
    let mut world = World::new();
    let channels = [0, 1].map(|index| world.open_to(index).0);
    let settle = |world: &mut World, first: Rate| {
        world.draw();
        for (on, speed) in (0..).zip([first, SPEED, SPEED]) {
            world.block((0..PROBERS).map(|by| world.report(by, on, speed, &[])).collect());
        }
        let rows = world.settle().payouts;
        let row = |index| rows.iter().find(|row| row.relay == relay(index).id()).unwrap();
        [0, 1].map(|index| 2 * row(index).paid_bytes.0 / CAP)
    };
    // They are full, so they have no spare cap.
    for halves in [[0, 0], carried] {
        for index in 0..2 {
            let receipt = world.receipt(&channels[index], CAP + halves[index] * CAP / 2);
            world.submit(world.claims(&relay(index as u32), vec![receipt], &[]));
        }
        if world.settled.is_empty() {
            assert_eq!(settle(&mut world, SPEED), [2, 2]);
            world.time = world.time.plus_ms(4 * EPOCH_MS);
        }
    }
    let paid =
        [Rate::ZERO, SPEED, SPEED, SPEED, SPEED, SPEED].map(|first| settle(&mut world, first));
    let [long, next] = [1, 2].map(|epoch| &world.settled[epoch].summary);
    assert_eq!(long.end_ms, next.start_ms, "an hour is in two epochs, or in none");
    paid
}

#[test]
fn a_relay_that_is_missed_in_an_outage_beside_a_full_one_is_paid_for_it_under_its_next_caps() {
    assert_eq!(paid_when_one_is_missed([8, 8]).map(|paid| paid[0]), [0, 2, 2, 2, 2, 0]);
}
