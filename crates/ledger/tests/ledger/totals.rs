//! What the ledger keeps of settled epochs: their roots, and each relay's totals.

use tollgate_protocol::*;

use crate::world::*;

fn record(world: &mut World) -> RelayRecord {
    match world.submit(Transaction::query(Query::Relay(relay(0).id()))) {
        TxResult::Relay(record) => *record,
        other => panic!("{other:?}"),
    }
}

#[test]
fn totals_follow_a_relays_rows_until_it_has_left_and_is_owed_nothing() {
    let mut world = World::new();
    assert_eq!(record(&mut world).totals, None);
    world.skip(1);
    let (key, _) = world.open();
    world.claim(&key, CAP + 500).unwrap();
    assert_eq!(record(&mut world).unsettled_bytes.0, CAP + 500);
    let row = world.row(true).unwrap();
    assert_eq!(record(&mut world).totals, Some(RelayTotals::of(Epoch(1), &row)));

    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.skip(10);
    let RelayRecord { totals, months, .. } = record(&mut world);
    let RelayTotals { signed_bytes, paid_bytes, burned_bytes, held_bytes, .. } = totals.unwrap();
    assert_eq!(
        [signed_bytes.0, paid_bytes.0, burned_bytes.0, held_bytes.0],
        [CAP + 500, CAP, 0, 500]
    );
    assert_eq!(months[0].signed_bytes, signed_bytes);

    world.submit(world.claims(&relay(0), vec![], &[key.id()]));
    world.skip(6);
    assert_eq!(record(&mut world).totals, totals);

    world.act(&relay(0), world.relay_entry(0));
    world.skip(1);
    assert_eq!(world.row(true).unwrap().paid_bytes.0, 500);
    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.skip(6);
    assert_eq!(record(&mut world).totals, None);
}

#[test]
fn every_epochs_root_can_be_read_in_pages() {
    let mut world = World::new();
    world.skip(Transaction::MAX_ITEMS as u64 + 2);
    let settled = Vec::from_iter(world.settled.iter().map(|it| it.summary.root()));
    let (page, rest) = settled.split_at(Transaction::MAX_ITEMS);
    for (first, roots) in [(0, page), (page.len() as u64, rest), (u64::MAX, &[])] {
        let read = world.submit(Transaction::query(Query::Roots(Epoch(first))));
        assert_eq!(read, TxResult::Roots(roots.to_vec()));
    }
}
