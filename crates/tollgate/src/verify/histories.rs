//! Random histories of a real ledger, in which the audit must find no fault.

#[allow(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../ledger/tests/ledger/world.rs"]
mod world;

use std::ops::Range;

use tollgate_ledger::Event;
use tollgate_protocol::*;

use self::world::*;
use super::audit::{Audit, BrokenRule};

/// Relays leave, come back, idle and overrun their caps. Probers hold uneven stakes, fall silent and
/// disclose channels late. Outages make epochs long.
/// From the epoch `upgrade`, the validators ask for the newest version.
fn history(version: Version, upgrade: u64, seed: u64) -> World {
    let mut rolls = 0;
    let mut below = |bound: u64| {
        rolls += 1_u64;
        u64::from_le_bytes(Digest::of("roll", &(seed, rolls)).0[..8].try_into().unwrap()) % bound
    };
    let hold_epochs = [1, 2, 4, 9, 17][below(5) as usize];
    let params = Params { hold_epochs, cap_epochs: 1 + below(4), ..params() };
    let mut world = World::founded_at(version, params);
    let mut channels = Vec::new();
    let mut scored_in_8 = [7; RELAYS as usize];
    for epoch in 0..48 {
        if epoch >= upgrade {
            world.signal(Version::NEWEST);
        }
        let has_draw = below(10) > 0;
        if has_draw {
            world.draw();
        }
        for index in 0..RELAYS {
            match below(16) {
                0 => drop(world.act(&relay(index), Action::Unbond(Role::Relay))),
                1 | 2 => drop(world.act(&relay(index), world.relay_entry(index))),
                3 => scored_in_8[index as usize] = below(9),
                4..=8 => {
                    let note = [world.note(size(6))];
                    let deposit = (size(6).value() - world.params().open_fee).buys();
                    let purchase = Purchase::Channel { relay: relay(index).id(), deposit };
                    let (payment, key) = world.pay(&purse(0), &note, purchase);
                    channels.push(key);
                    world.submit(payment);
                    let back = below(2) * below(channels.len().min(8) as u64);
                    let key = &channels[channels.len() - 1 - back as usize];
                    let total = [1_000, CAP / 2, CAP, 8 * CAP][below(4) as usize];
                    let receipts = vec![world.receipt(key, 1 + below(total))];
                    world.submit(world.claims(&relay(index), receipts, &[]));
                }
                _ => {}
            }
            if has_draw && below(8) < scored_in_8[index as usize] {
                let speed = [8, SPEED.0 / 4, SPEED.0, SPEED.0][below(4) as usize];
                let report = |by| world.report(by, index, Rate(speed + below(speed / 4)), &[]);
                world.block((0..PROBERS).map(report).collect());
            }
        }
        let by = below(PROBERS.into()) as u32;
        if let Some(key) = channels.iter().nth_back(below(6) as usize) {
            world.submit(world.report(by, 0, SPEED, &[(key, 0)]));
        }
        match below(12) {
            0 => world.time = world.time.plus_ms(below(4 * EPOCH_MS)),
            1 => {
                let stake = Amount((1 + below(20)) * world.params().prober_stake.0);
                world.act(&prober(by), Action::Prober { stake, link: Rate::mbps(1000) });
            }
            _ => {}
        }
        world.settle();
    }
    world
}

fn audit(world: &World, pruned: Range<u64>) -> Result<(), (Epoch, BrokenRule)> {
    let network = world.authority.network();
    let draw_of = |event: &Event| match event {
        Event::Drawn(proof) => Some(DrawProof::clone(proof).verify(network).unwrap()),
        _ => None,
    };
    let draws = Vec::from_iter(world.events.iter().filter_map(draw_of));
    let mut audit = Audit::new(network.clone());
    for settled in &world.settled {
        let epoch = settled.summary.epoch;
        let draw = draws.iter().find(|draw| draw.roster().epoch == epoch);
        let verdict = if pruned.contains(&epoch.0) {
            audit.skip(&settled.summary)
        } else {
            audit.enter(&settled.summary, &settled.payouts, &settled.measurements, draw)
        };
        verdict.map_err(|rule| (epoch, rule))?;
    }
    Ok(())
}

/// The sum of a column over the first relay's rows.
fn total(world: &World, column: fn(&Payout) -> ByteCount) -> u64 {
    let rows = world.settled.iter().flat_map(|epoch| &epoch.payouts);
    rows.filter(|row| row.relay == relay(0).id()).map(|row| column(row).0).sum()
}

fn disclose(world: &mut World, by: u32, key: &SecretKey, total: u64) {
    world.draw();
    world.submit(world.report(by, 0, SPEED, &[(key, total)]));
}

#[test]
fn honest_books_pass_whichever_epochs_are_pruned() {
    for (first, upgrade) in [(Version::THIRD, u64::MAX), (Version::THIRD, 15), (Version::NEWEST, 0)]
    {
        let mut rows = Vec::new();
        for seed in 0..8 {
            let world = history(first, upgrade, seed);
            for pruned in [0..0, 0..7, 0..20, 11..13] {
                assert_eq!(audit(&world, pruned.clone()), Ok(()), "seed {seed}, {pruned:?} pruned");
            }
            let last = world.settled.last().unwrap().summary.version;
            assert_eq!(last == Version::NEWEST, upgrade < u64::MAX);
            rows.extend(world.settled.into_iter().flat_map(|settled| settled.payouts));
        }
        assert_eq!(rows.iter().any(|row| row.burned_bytes.0 > 0), first == Version::THIRD);
        assert!(rows.iter().any(|row| row.returned_bytes.0 > 0));
    }
}

#[test]
fn a_leaver_that_returns_repays_no_more_than_it_has_been_paid() {
    let mut world = World::new();
    let keys = [world.open().0, world.open().0];
    world.draw();
    for key in &keys {
        world.claim(key, 60_000).unwrap();
    }
    assert_eq!(world.row(false).unwrap().held_bytes.0, 120_000);
    disclose(&mut world, 0, &keys[0], 60_000);
    disclose(&mut world, 1, &keys[1], 60_000);
    world.submit(world.claims(&relay(0), vec![], &[keys[0].id(), keys[1].id()]));
    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.skip(params().unbond_epochs + 2);
    world.act(&relay(0), world.relay_entry(0));
    world.skip(1);
    world.measure_at(Rate(40_000));
    world.settle();
    assert_eq!(total(&world, |row| row.paid_bytes), total(&world, |row| row.returned_bytes));
    assert!((1..120_000).contains(&total(&world, |row| row.paid_bytes)));
    assert_eq!(audit(&world, 0..0), Ok(()));
}

#[test]
fn debts_that_are_disclosed_after_a_relay_has_left_wait_only_as_far_as_held_pay_covers_their_sum() {
    let mut world = World::with(Params { hold_epochs: 12, ..params() });
    let keys = [(); 3].map(|()| world.open().0);
    world.draw();
    for (key, bytes) in keys.iter().zip([60_000, 60_000, CAP - 60_000]) {
        world.claim(key, bytes).unwrap();
    }
    world.block((2..PROBERS).map(|by| world.report(by, 0, SPEED, &[])).collect());
    assert_eq!(world.row(false).unwrap().held_bytes.0, 60_000);
    world.submit(world.claims(&relay(0), vec![], &keys.each_ref().map(|key| key.id())));
    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.skip(params().unbond_epochs + 2);
    disclose(&mut world, 0, &keys[0], 60_000);
    disclose(&mut world, 1, &keys[1], 60_000);
    world.skip(2);
    assert_eq!(total(&world, |row| row.returned_bytes), 60_000);
    assert_eq!(world.row(false), None);
    assert_eq!(audit(&world, 0..0), Ok(()));
}
