//! Claims, closing, expiry and probes.

use tollgate_protocol::*;

use crate::world::*;

#[test]
fn only_the_highest_receipt_counts_and_each_bad_one_is_named_without_sinking_the_rest() {
    let mut world = World::new();
    let (key, ChannelTerms { id, deposit, .. }) = world.open();
    let receipts = vec![
        world.receipt(&key, 700),
        Receipt { total: ByteCount(9_000), ..world.receipt(&key, 1) },
        world.receipt(&key, u64::MAX),
        world.receipt(&user(9), 5),
        world.receipt(&key, 900),
        world.receipt(&key, 900),
        world.receipt(&key, 800),
    ];
    use Refusal::*;
    let refused = vec![(1, BadSignature), (2, OverDeposit { deposit }), (3, UnknownChannel)];
    let result = world.submit(world.claims(&user(9), receipts, &[]));
    assert_eq!(result, TxResult::Saved { epoch: Epoch(0), refused, total: ByteCount::ZERO });
    // The relay's own claim of the same receipt adds nothing, and is told its total so far.
    let again = world.submit(world.claims(&relay(0), vec![world.receipt(&key, 900)], &[]));
    assert_eq!(
        again,
        TxResult::Saved { epoch: Epoch(0), refused: Vec::new(), total: ByteCount(900) }
    );
    assert_eq!(world.ledger.channel(id).unwrap().saved, ByteCount(900));
    assert_eq!(world.row(false).unwrap().signed_bytes, ByteCount(900));
}

#[test]
fn claims_are_new_only_if_they_raise_a_total_or_close_a_channel() {
    let mut world = World::new();
    let (key, ChannelTerms { id, .. }) = world.open();
    let raise = world.claims(&relay(0), vec![world.receipt(&key, 1)], &[]);
    let close = world.claims(&relay(0), Vec::new(), &[id]);
    let strangers_close = world.claims(&relay(1), Vec::new(), &[id]);
    let block = vec![raise.clone(), raise, strangers_close, close.clone(), close];
    assert_eq!(world.block(block).new_claims, [true, false, false, true, false]);
}

#[test]
fn only_its_relay_closes_a_channel_and_the_change_goes_to_its_purse_once() {
    let mut world = World::new();
    let (key, ChannelTerms { id, deposit, .. }) = world.open();
    for stranger in [key.clone(), relay(1)] {
        world.submit(world.claims(&stranger, Vec::new(), &[id]));
    }
    assert!(!world.ledger.channel(id).unwrap().closed);
    let closing = world.claims(&relay(0), vec![world.receipt(&key, 1)], &[id, id]);
    let result = world.submit(closing.clone());
    assert_eq!(world.submit(closing), result);
    assert_eq!(world.claim(&key, 2), Err(Refusal::ClosedChannel));
    world.skip(params().closed_epochs);
    assert_eq!(world.ledger.channel(id).unwrap().saved, ByteCount(1));
    world.skip(1);
    assert_eq!(world.ledger.channel(id), None);
    assert_eq!(world.balance(&purse(0)), deposit.price() - size(0).value());
}

#[test]
fn a_spent_channel_closes_itself() {
    let mut world = World::new();
    let (key, ChannelTerms { id, deposit, .. }) = world.open();
    assert_eq!(world.claim(&key, deposit.0), Ok(Epoch(0)));
    assert!(world.ledger.channel(id).unwrap().closed);
    assert_eq!(world.ledger.supply().escrow, Amount::ZERO);
}

#[test]
fn a_channel_takes_claims_to_the_end_of_its_windows_last_grace_and_is_refunded_after() {
    let mut world = World::new();
    let (key, ChannelTerms { deposit, expires, .. }) = world.open();
    let last = expires.plus(params().claim_epochs - 1);
    world.skip(last.0);
    while !world.ledger.in_grace() {
        world.idle(500);
    }
    assert_eq!(world.claim(&key, 65_536), Ok(last));
    assert_eq!(world.balance(&purse(0)), Amount::ZERO);
    world.skip(1);
    assert_eq!(world.balance(&purse(0)), deposit.price() - Amount(65_536));
    assert_eq!(world.claim(&key, 70_000), Err(Refusal::UnknownChannel));
}

#[test]
fn a_halt_of_any_length_refunds_nothing_that_is_still_owed() {
    let mut world = World::new();
    let (key, _) = world.open();
    world.time = world.time.plus_ms(1_000 * EPOCH_MS);
    world.idle(EPOCH_MS / 3);
    assert_eq!(world.claim(&key, 5_000), Ok(Epoch(0)));
    assert_eq!(world.balance(&purse(0)), Amount::ZERO);
}

#[test]
fn a_claim_counts_as_paying_the_fee_on_what_it_adds() {
    let mut world = World::new();
    let (key, _) = world.open();
    for (total, fee) in [(1_000_000, 20_000), (1_500_000, 10_000), (1_500_000, 0)] {
        let claim = world.claims(&relay(0), vec![world.receipt(&key, total)], &[]);
        assert_eq!(world.block(vec![claim]).paid, [Amount(fee)]);
    }
}

#[test]
fn a_relays_channels_are_counted_until_they_are_forgotten() {
    let mut world = World::new();
    let keys = [world.open().0, world.open().0];
    assert_eq!(world.ledger.channel_count(relay(0).id()), 2);
    world.submit(world.claims(&relay(0), vec![], &[keys[0].id()]));
    world.skip(params().closed_epochs + 2);
    assert_eq!(world.ledger.channel_count(relay(0).id()), 1);
}

#[test]
fn a_channel_that_is_closed_at_the_end_of_its_window_can_be_looked_up_as_long_as_any() {
    let mut world = World::new();
    let (_, ChannelTerms { id, expires, .. }) = world.open();
    world.skip(expires.plus(params().claim_epochs - 1).0);
    world.submit(world.claims(&relay(0), Vec::new(), &[id]));
    world.skip(params().closed_epochs);
    assert!(world.ledger.channel(id).is_some_and(|state| state.closed));
    world.skip(1);
    assert_eq!(world.ledger.channel(id), None);
}

#[test]
fn an_idle_channel_is_read_from_disk_and_only_a_change_brings_it_back() {
    let mut world = World::with(Params { channel_epochs: 40, ..params() });
    let (key, terms @ ChannelTerms { id, deposit, expires, .. }) = world.open();
    let (closed, _) = world.open();
    for total in [65_536, 131_072] {
        world.claim(&key, total).unwrap();
        world.skip(2 * tollgate_ledger::IDLE_EPOCHS + 2);
        assert!(world.is_on_disk(id));
        let state = ChannelState { terms, saved: ByteCount(total), closed: false };
        let read = world.submit(Transaction::query(Query::Channels(vec![id, user(9).id()])));
        assert_eq!(read, TxResult::Channels(vec![Some(state), None]));
        world.claim(&key, total).unwrap();
        assert_eq!(world.claim(&key, deposit.0 + 1), Err(Refusal::OverDeposit { deposit }));
        world.submit(world.claims(&relay(1), Vec::new(), &[id]));
        assert!(world.is_on_disk(id));
        let [flushing, whole] = world.snapshot_digests();
        assert_eq!(flushing, whole);
    }

    // The record on disk must not come back when the one in memory is forgotten.
    assert!(world.is_on_disk(closed.id()));
    world.submit(world.claims(&relay(0), Vec::new(), &[closed.id()]));
    assert_eq!(world.balance(&purse(0)), deposit.price());
    world.skip(params().closed_epochs + 2);
    assert_eq!(world.claim(&closed, 1), Err(Refusal::UnknownChannel));

    let last = expires.plus(params().claim_epochs - 1);
    world.skip(last.0 - world.epoch().0);
    assert_eq!(world.balance(&purse(0)), deposit.price());
    world.skip(1);
    assert_eq!(world.balance(&purse(0)), deposit.price() + deposit.price() - Amount(131_072));
    assert_eq!(world.ledger.supply().escrow, Amount::ZERO);
    assert_eq!(world.ledger.channel_count(relay(0).id()), 0);
}
