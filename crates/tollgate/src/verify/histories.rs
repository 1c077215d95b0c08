//! Random histories of a real ledger, in which the audit must find no fault.

#[allow(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../ledger/tests/ledger/world.rs"]
mod world;

use tollgate_ledger::Event;
use tollgate_protocol::*;

use self::world::*;
use super::audit::Audit;

/// Relays leave, come back, idle and overrun their caps. Probers hold uneven stakes, fall silent and
/// disclose channels late. Outages make epochs long.
fn history(version: Version, seed: u64) -> World {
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
    for _ in 0..48 {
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

#[test]
fn honest_books_pass_whichever_epochs_are_pruned() {
    assert!(audited_rows(Version::THIRD).iter().any(|row| row.burned_bytes.0 > 0));
    assert!(audited_rows(Version::NEWEST).iter().all(|row| row.burned_bytes.0 == 0));
}

fn audited_rows(version: Version) -> Vec<Payout> {
    let mut rows = Vec::new();
    for seed in 0..8 {
        let world = history(version, seed);
        let network = world.authority.network();
        let draw_of = |event: &Event| match event {
            Event::Drawn(proof) => Some(DrawProof::clone(proof).verify(network).unwrap()),
            _ => None,
        };
        let draws = Vec::from_iter(world.events.iter().filter_map(draw_of));
        for pruned in [0..0, 0..7, 0..20, 11..13] {
            let mut audit = Audit::new(network.clone());
            for settled in &world.settled {
                let epoch = settled.summary.epoch;
                let draw = draws.iter().find(|draw| draw.roster().epoch == epoch);
                let verdict = if pruned.contains(&epoch.0) {
                    audit.skip(&settled.summary)
                } else {
                    audit.enter(&settled.summary, &settled.payouts, &settled.measurements, draw)
                };
                assert_eq!(verdict, Ok(()), "seed {seed}, epoch {epoch}, {pruned:?} pruned");
            }
        }
        rows.extend(world.settled.into_iter().flat_map(|settled| settled.payouts));
    }
    assert!(rows.iter().any(|row| row.returned_bytes.0 > 0));
    rows
}
