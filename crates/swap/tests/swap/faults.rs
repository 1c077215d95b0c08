//! Every fault, at every action of a swap, in both directions.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tollgate_ledger::Ledger;
use tollgate_protocol::{AccountId, Amount, Epoch, LockTerms, NetworkId, Preimage, Timestamp};
use tollgate_swap::chain::Call;
use tollgate_swap::machine::Action;
use tollgate_swap::{Message, Order, Side, Stage};

use crate::model::*;

const SIDES: [Side; 2] = [Side::Buy, Side::Sell];

/// Runs a swap for each of its actions, with `harm` done just before that action, and again with it done just after.
fn at_every_action(side: Side, harm: impl Fn(&mut World)) -> Vec<World> {
    let mut count = 0;
    let mut count_actions = |_: &mut World, _, _| {
        count += 1;
        true
    };
    assert_eq!(World::new(side).run(&mut count_actions), Ending::Traded);
    let run = |point: usize| {
        let mut world = World::new(side);
        let mut seen = 0;
        world.run(&mut |world, who, action| {
            seen += 1;
            if seen != 1 + point / 2 {
                return true;
            }
            if point % 2 == 1 {
                world.send(who, action);
            }
            harm(world);
            false
        });
        world
    };
    (0..2 * count).map(run).collect()
}

/// Both halves have moved or neither has, and each party that is there says which.
fn assert_atomic(world: &World, what: impl std::fmt::Debug) {
    let disks = world.parties.each_ref().map(|party| party.disk);
    assert_ne!(world.ending(), Ending::Other, "{what:?}: {disks:#?}");
    let stage = if world.ending() == Ending::Traded { Stage::Done } else { Stage::Cancelled };
    for party in world.parties[..BYSTANDER].iter().filter(|party| party.away_until != u64::MAX) {
        assert!(party.disk.is_none_or(|swap| swap.stage == stage), "{what:?}: {disks:#?}");
    }
}

#[test]
fn nobody_loses_when_either_party_or_both_crash_at_any_action_for_minutes_or_days() {
    for side in SIDES {
        let mut endings = Vec::new();
        for gone in [&[CUSTOMER][..], &[EXCHANGE], &[CUSTOMER, EXCHANGE]] {
            for ticks in [1, 4 * HOUR, 4 * DAY] {
                for world in at_every_action(side, |world| {
                    gone.iter().for_each(|&who| world.crash(who, ticks))
                }) {
                    assert_atomic(&world, (side, gone, ticks));
                    assert!(ticks > 1 || world.ending() == Ending::Traded);
                    endings.push(world.ending());
                }
            }
        }
        assert!(endings.contains(&Ending::Undone));
    }
}

#[test]
fn whoever_stays_loses_nothing_when_the_other_vanishes_for_good_at_any_action() {
    for side in SIDES {
        for gone in [CUSTOMER, EXCHANGE] {
            let vanish = |world: &mut World| {
                world.crash(gone, u64::MAX);
                world.parties[BYSTANDER].away_until = 0;
            };
            for mut world in at_every_action(side, vanish) {
                let stayed =
                    world.parties[1 - gone].disk.map_or(Stage::Cancelled, |swap| swap.stage);
                if stayed == Stage::Done {
                    assert_eq!(world.ending(), Ending::Traded);
                    continue;
                }
                // All that is still locked is the other's, and goes back with no help from the one who stayed.
                if gone == world.seller() {
                    assert_eq!((world.vault().balance, world.vault().preimage), (0, None));
                } else {
                    assert_eq!(world.ledger.supply().escrow, Amount::ZERO);
                }
                world.crash(1 - gone, u64::MAX);
                world.crash(gone, DAY);
                assert_eq!(world.run(&mut |_, _, _| true), Ending::Undone, "{side:?} {gone}");
            }
        }
    }
}

#[test]
fn nobody_loses_when_the_ledger_or_the_chain_halts_at_any_action() {
    for side in SIDES {
        for ticks in [HOUR / 2, 4 * HOUR, 5 * DAY] {
            let ledger = at_every_action(side, |world| world.halted_until = world.tick + ticks);
            let chain =
                at_every_action(side, |world| world.chain_halted_until = world.tick + ticks);
            ledger.iter().chain(&chain).for_each(|world| assert_atomic(world, (side, ticks)));
        }
    }
}

#[test]
fn an_exchange_that_loses_its_disk_at_any_action_neither_pays_twice_nor_fails_its_customer() {
    for side in SIDES {
        let lose_disk = |world: &mut World| {
            world.crash(EXCHANGE, 1);
            world.parties[EXCHANGE].disk = None;
        };
        for world in at_every_action(side, lose_disk) {
            assert_eq!(world.ending(), Ending::Traded, "{side:?}");
        }
    }
}

#[test]
fn nobody_loses_under_random_crashes_halts_reorganisations_and_lost_messages() {
    let mut traded = 0;
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::new(SIDES[seed as usize % 2]);
        while world.tick < 8 * HOUR {
            let ticks = [1, 2, HOUR, 4 * HOUR, 3 * DAY][rng.random_range(0..5)];
            match rng.random_range(0..24) {
                who @ (CUSTOMER | EXCHANGE) => world.crash(who, ticks),
                2 => world.halted_until = world.tick + ticks,
                3 => world.chain_halted_until = world.tick + ticks,
                4..8 => world.reorganise(),
                _ => {}
            }
            world.step(&mut |_, _, _| rng.random_range(0..8) > 0);
        }
        traded += usize::from(world.run(&mut |_, _, _| true) == Ending::Traded);
        assert_atomic(&world, seed);
    }
    assert!((30..270).contains(&traded), "{traded}");
}

/// The seller holds its claim back until the last block, never unlocks, and asks for a refund in every block.
#[test]
fn a_seller_who_claims_at_the_deadline_and_halts_the_ledger_for_a_week_cannot_keep_the_credit() {
    for side in SIDES {
        let mut world = World::new(side);
        // A buyer who cannot see the chain needs one honest exchange.
        if side == Side::Buy {
            world.parties[BYSTANDER].away_until = 0;
        }
        let mut claim = None;
        while world.now().plus_ms(1_200_000) < world.order.deadline() {
            world.step(&mut |_, _, action| {
                let is_claim = matches!(action, Action::Call(Call::Claim(..)));
                claim = claim.or(is_claim.then_some(action));
                !is_claim
            });
        }
        world.send(world.seller(), claim.unwrap());
        world.crash(world.seller(), u64::MAX);
        world.halted_until = world.tick + 7 * DAY;
        for who in [world.buyer(), BYSTANDER] {
            let back = &mut world.parties[who].away_until;
            *back = (world.halted_until + DAY / 2).max(*back);
        }
        while world.tick < world.halted_until + 3 * DAY {
            world.step(&mut |_, _, _| true);
            world.send(world.seller(), Action::TakeBack);
        }
        assert_eq!(world.ending(), Ending::Traded, "{side:?}");
    }
}

/// The buyer takes the credit as soon as the claim is sent, has it reorganised away, and asks for a refund in every block.
#[test]
fn a_buyer_who_has_the_claim_undone_for_hours_while_the_ledger_is_halted_cannot_keep_the_tokens() {
    for side in SIDES {
        for delay in 0..4 * HOUR {
            let mut world = World::new(side);
            (0..2).for_each(|_| world.step(&mut |_, _, _| true));
            world.crash(world.seller(), delay);
            let mut undone = 0;
            while world.tick < 8 * HOUR {
                world.step(&mut |_, _, _| true);
                if let Some(preimage) = world.revealed.filter(|_| undone < 3 * HOUR - 2) {
                    world.send(world.buyer(), Action::Unlock(preimage));
                    world.halted_until = DAY;
                    world.reorganise();
                    undone += 1;
                }
                world.send(world.buyer(), Action::Call(Call::Refund(world.order.terms())));
            }
            let wanted = if world.revealed.is_some() { Ending::Traded } else { Ending::Undone };
            assert_eq!(world.run(&mut |_, _, _| true), wanted, "{side:?} {delay}");
            assert!(delay > HOUR || wanted == Ending::Traded);
        }
    }
}

#[test]
fn a_payment_that_is_reorganised_away_and_never_made_again_reveals_nothing() {
    let mut world = World::new(Side::Buy);
    (0..2).for_each(|_| world.step(&mut |_, _, _| true));
    world.reorganise();
    world.is_paying = false;
    assert_eq!(world.run(&mut |_, _, _| true), Ending::Undone);
    assert_eq!(world.revealed, None);
}

#[test]
fn a_buyer_neither_pays_for_nor_consents_to_a_lock_that_is_short_small_or_anothers() {
    type Change = fn(LockTerms) -> LockTerms;
    let changes: [(&[Side], Change); 4] = [
        (&SIDES, |lock| LockTerms { expires: Epoch(lock.expires.0 - 1), ..lock }),
        (&SIDES, |lock| LockTerms { amount: lock.amount - Amount(1), ..lock }),
        (&SIDES, |lock| LockTerms { to: AccountId([9; 32]), ..lock }),
        (&[Side::Sell], |lock| LockTerms { hash: Preimage([9; 32]).hash(), ..lock }),
    ];
    for (sides, change) in changes {
        for &side in sides {
            let mut world = World::new(side);
            while world.tick < 3 * HOUR {
                world.step(&mut |world, who, action| match action {
                    Action::Lock(lock) => {
                        world.send(who, Action::Lock(change(lock)));
                        false
                    }
                    Action::Post(Message::Consent(..)) | Action::Call(_) => {
                        panic!("{side:?} {action:?}")
                    }
                    _ => true,
                });
            }
            assert_ne!(world.ledger.supply().escrow, Amount::ZERO);
        }
    }
}

#[test]
fn a_restart_that_loses_a_finished_swaps_blocks_has_the_seller_pay_again() {
    for side in SIDES {
        let mut world = World::new(side);
        let mut backup = Vec::new();
        world.ledger.snapshot().write(&mut backup).unwrap();
        world.run(&mut |_, _, _| true);
        world.ledger = Ledger::restore(&world.network, &backup[..]).unwrap().0.into_new_log();
        world.log = NetworkId([7; 32]);
        world.halted_until = 3 * DAY;
        assert_eq!(world.ending(), Ending::Other);
        assert_eq!(world.run(&mut |_, _, _| true), Ending::Traded);
    }
}

#[test]
fn on_a_ledger_that_never_pauses_a_lock_outlasts_the_deadline_by_a_day_and_at_most_an_epoch_more() {
    const EPOCH_MS: u64 = 660_000;
    let mut world = World::on(network(EPOCH_MS), Side::Sell);
    let expires =
        world.order.least_expiry(&world.ledger.checkpoint().unwrap(), world.network.params());
    let lock = world.order.lock(Preimage([1; 32]).hash(), expires);
    let mut time = Timestamp(0);
    while !lock.has_expired(&world.ledger.checkpoint().unwrap()) {
        time = time.plus_ms(5_000);
        world.execute(time, Vec::new());
    }
    let lasted_ms = time.ms_since(world.order.deadline());
    assert!((Order::UNLOCK_MS..=Order::UNLOCK_MS + EPOCH_MS).contains(&lasted_ms), "{lasted_ms}");
}

#[test]
fn a_payment_that_is_not_final_ties_up_none_of_an_exchanges_credit() {
    let mut world = World::new(Side::Buy);
    (0..2).for_each(|_| world.step(&mut |_, _, _| true));
    assert_eq!((world.vault().balance, world.ledger.supply().escrow), (150_000, Amount::ZERO));
}

#[test]
fn a_claim_in_the_last_block_before_the_deadline_moves_no_credit_if_it_is_reorganised_away() {
    for side in SIDES {
        let mut world = World::new(side);
        while world.now() < world.order.deadline() {
            world.step(&mut |world, _, action| {
                !matches!(action, Action::Call(Call::Claim(..))) || world.tick == 6 * HOUR - 2
            });
        }
        assert!(world.vault().preimage.is_some());
        world.reorganise();
        assert_eq!(world.run(&mut |_, _, _| true), Ending::Undone, "{side:?}");
    }
}

// J58. The contract's deadline is a time, and no block comes before it.
#[test]
#[should_panic(expected = "the buyer has both halves")]
fn a_halt_of_the_chain_from_the_claim_until_the_deadline_does_not_give_the_buyer_both_halves() {
    let mut world = World::new(Side::Sell);
    while world.revealed.is_none() {
        world.step(&mut |_, _, _| true);
    }
    world.chain_halted_until = 6 * HOUR;
    world.send(world.buyer(), Action::Unlock(world.revealed.unwrap()));
    assert_ne!(world.run(&mut |_, _, _| true), Ending::Other, "the buyer has both halves");
}
