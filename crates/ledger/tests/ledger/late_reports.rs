//! Nothing that one party sends late makes the settling block score an epoch itself.

use tollgate_protocol::*;

use crate::world::*;

const LONG_EPOCH_MS: u64 = 600_000;

/// All probers but the first have reported, the scores have been worked out ahead, and the end is 4 s away.
fn near_the_end(version: Version) -> (World, Transaction) {
    let mut world = World::founded_at(version, Params::for_epoch_ms(LONG_EPOCH_MS));
    let beacon = world.authority.certify(world.ledger.awaited_beacon().unwrap());
    world.draw();
    world.block((1..PROBERS).map(|by| world.report(by, 0, SPEED, &[])).collect());
    world.idle(LONG_EPOCH_MS - 4_000);
    (world, Transaction::Beacon(beacon))
}

/// Runs a block, and says whether the scores would have to be worked out again.
fn spoils_scores(world: &mut World, transaction: Transaction) -> bool {
    let transactions = Transaction::check_all(world.authority.network(), vec![transaction]);
    let height = world.ledger.checkpoint().unwrap().height;
    for (height, transactions) in (height + 1..).zip([&transactions[..], &[]]) {
        world.time = world.time.plus_ms(500);
        let block =
            tollgate_ledger::Block { height, time: world.time, drained: false, transactions };
        world.ledger.execute(&block);
    }
    world.ledger.next_chore().is_some()
}

#[test]
fn neither_a_late_report_nor_a_refused_one_nor_a_repeated_beacon_spoils_the_scores() {
    for version in [Version::THIRD, Version::FOURTH] {
        let (mut world, beacon) = near_the_end(version);
        assert!(!spoils_scores(&mut world, beacon));
        let said = Reports { epoch: Epoch(0), ticket: None, reports: vec![], channels: vec![] };
        let by_a_stranger = Transaction::Reports(Signed::new(world.id(), &user(0), said));
        assert!(!spoils_scores(&mut world, by_a_stranger));
        let late = world.report(0, 0, SPEED, &[]);
        assert_eq!(spoils_scores(&mut world, late), version == Version::THIRD);
    }
}

#[test]
fn a_late_report_counts_for_nothing_and_its_probe_still_goes_back_to_the_prober() {
    let (mut world, _) = near_the_end(Version::FOURTH);
    let (channel, _) = world.open();
    let before = world.balance(&prober(0));
    let late = world.report(0, 0, SPEED, &[(&channel, 900_000)]);
    let TxResult::Saved { refused, .. } = world.submit(late) else {
        panic!("it was refused whole")
    };
    assert_eq!(refused, [(0, Refusal::WrongEpoch)]);
    assert!(world.balance(&prober(0)) >= before + ByteCount(900_000).price());
    let rows = world.settle().measurements;
    let row = rows.iter().find(|row| row.relay == relay(0).id()).unwrap();
    assert_eq!(row.reports.len(), PROBERS as usize - 1);
}

#[test]
fn an_outage_opens_the_reports_again_until_the_epoch_settles() {
    let (mut world, _) = near_the_end(Version::FOURTH);
    world.time = world.time.plus_ms(20_000);
    world.idle(500);
    world.idle(world.ledger.checkpoint().unwrap().epoch_ends.ms_since(world.time));
    world.submit(world.report(0, 0, SPEED, &[]));
    let rows = world.settle().measurements;
    let row = rows.iter().find(|row| row.relay == relay(0).id()).unwrap();
    assert_eq!(row.reports.len(), PROBERS as usize);
}
