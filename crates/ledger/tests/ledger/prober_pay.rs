//! Probers are paid for the probes that they prove, and for nothing else.

use tollgate_protocol::*;

use crate::world::*;

/// Half a second of the first relay.
const PROBE: u64 = 1 << 19;

fn earned(world: &World, index: u32) -> Amount {
    world.ledger.account(prober(index).id()).bonds[0].earned
}

/// A prober downloads from the first relay, and reports this speed.
fn probe(world: &mut World, index: u32, bps: Rate) {
    let (channel, _) = world.open();
    world.submit(world.report(index, 0, bps, &[(&channel, PROBE)]));
    world.submit(world.claims(&relay(0), vec![], &[channel.id()]));
}

/// Users open so many channels, whose fees are there to be earned.
fn add_fees(world: &mut World, channels: u64) {
    for _ in 0..channels {
        world.open();
    }
}

#[test]
fn only_the_relay_s_own_statement_of_a_real_download_earns_pay() {
    let mut world = World::new();
    world.draw();
    add_fees(&mut world, 40);
    probe(&mut world, 0, SPEED);
    // It disagrees with everyone.
    probe(&mut world, 1, Rate::mbps(1));

    let channels: Vec<_> = (0..4).map(|_| world.open().0).collect();
    let anothers = world.name(4, &channels[0], PROBE, 0).delivery;
    let shams = [
        ProbeChannel { delivery: None, ..world.name(2, &channels[0], PROBE, 0) },
        world.name(3, &channels[1], PROBE, 1),
        ProbeChannel { delivery: anothers, ..world.name(4, &channels[2], PROBE, 0) },
        world.name(5, &channels[3], 20_000, 0),
    ];
    for (index, sham) in (2..).zip(shams) {
        world.submit(world.report_naming(index, 0, SPEED, vec![sham]));
    }
    assert!(world.row(true).unwrap().capacity_bps.is_some());

    assert!(earned(&world, 0) > Amount::ZERO);
    assert_eq!(earned(&world, 1), earned(&world, 0));
    for idle in 2..PROBERS {
        assert_eq!(earned(&world, idle), Amount::ZERO, "index {idle}");
        assert_eq!(world.ledger.account(prober(idle).id()).bonds[0].stake, params().prober_stake);
    }
}

#[test]
fn on_a_network_with_no_users_probers_get_their_fees_back_and_an_idle_one_gets_none() {
    let mut world = World::new();
    let before = [0, 1].map(|index| world.balance(&prober(index)));
    for _ in 0..3 {
        world.draw();
        for index in 1..PROBERS {
            probe(&mut world, index, SPEED);
        }
        world.row(true);
    }
    assert_eq!(world.balance(&prober(0)) + earned(&world, 0), before[0]);
    assert_eq!(world.balance(&prober(1)), before[1] + Amount(3 * (PROBE + params().open_fee.0)));
}

#[test]
fn a_prober_that_restakes_its_pay_gains_no_weight_on_those_that_do_nothing_with_theirs() {
    let mut world = World::new();
    for _ in 0..20 {
        world.draw();
        add_fees(&mut world, 30);
        for index in 0..PROBERS {
            probe(&mut world, index, SPEED);
        }
        world.row(true);
        let Bond { stake, earned, .. } = world.ledger.account(prober(0).id()).bonds[0];
        world.act(&prober(0), Action::Collect);
        world.act(&prober(0), Action::Prober { stake: stake + earned, link: Rate::mbps(1000) });
    }
    world.skip(1);
    world.draw();
    let roster = world.ledger.draw().unwrap().roster();
    assert!(roster.probers[0].stake > params().prober_stake);
    assert!(roster.probers.iter().all(|prober| prober.stake == roster.probers[0].stake));
}

#[test]
fn pay_that_was_never_collected_comes_back_with_the_stake() {
    let mut world = World::new();
    world.draw();
    add_fees(&mut world, 40);
    probe(&mut world, 0, SPEED);
    world.row(true);
    let pay = earned(&world, 0);
    assert!(pay > Amount::ZERO);
    let due = world.balance(&prober(0)) + params().prober_stake + pay;
    world.act(&prober(0), Action::Unbond(Role::Prober));
    world.skip(params().unbond_epochs + 2);
    assert_eq!(world.balance(&prober(0)), due);
}

#[test]
fn change_under_one_note_comes_back_once_at_most() {
    let note = Denomination::SMALLEST.value();
    let mut world = World::new();
    world.draw();
    add_fees(&mut world, 4);
    let before = world.balance(&prober(0));

    let (raised, _) = world.open();
    for total in [1, note.0] {
        world.submit(world.report(0, 0, SPEED, &[(&raised, total)]));
    }
    let spent = note + params().open_fee;
    assert_eq!(world.balance(&prober(0)), before + spent);

    let (closed, _) = world.open();
    world.submit(world.claims(&relay(0), vec![world.receipt(&closed, 1)], &[closed.id()]));
    world.submit(world.report(0, 0, SPEED, &[(&closed, 1)]));
    assert_eq!(world.balance(&prober(0)), before + spent + spent);
}
