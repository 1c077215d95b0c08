//! Writing and reading the whole state.

use tollgate_ledger::{BadSnapshot, Ledger, Preload};
use tollgate_protocol::*;

use crate::world::*;

#[test]
fn a_snapshot_stays_as_it_was_while_the_ledger_runs_on() {
    let mut world = World::new();
    let (key, _) = world.open();
    let snapshot = world.ledger.snapshot();
    let expected = bytes_of(&world.ledger);
    world.claim(&key, 500).unwrap();
    world.row(true);
    let mut bytes = Vec::new();
    let digest = snapshot.write(&mut bytes).unwrap();
    assert_eq!(bytes, expected);
    assert_eq!(Ledger::restore(world.authority.network(), &bytes[..]).unwrap().1, digest);
}

#[test]
fn a_snapshot_that_is_cut_padded_or_garbled_anywhere_never_passes_and_never_panics() {
    let mut world = World::new();
    let (key, _) = world.open();
    world.claim(&key, 2 * CAP).unwrap();
    world.row(true);
    world.measure();
    let network = world.authority.network();
    let bytes = bytes_of(&world.ledger);
    let digest = |bytes: &[u8]| Ledger::restore(network, bytes).ok().map(|(_, digest)| digest);
    let genuine = digest(&bytes).unwrap();
    assert_eq!(digest(&[&bytes[..], &[0]].concat()), None);
    for place in 0..bytes.len() {
        assert_eq!(digest(&bytes[..place]), None);
        let mut garbled = bytes.clone();
        garbled[place] ^= 0x81;
        assert_ne!(digest(&garbled), Some(genuine));
    }
}

#[test]
fn a_network_starts_from_the_snapshot_that_its_genesis_names_and_no_other() {
    let draft = World::new().authority.network().clone();
    let id = user(9).id();
    let deposit = ByteCount(5);
    let terms = ChannelTerms { id, relay: relay(0).id(), deposit, expires: Epoch(9) };
    let mut preload = Preload::new(&draft);
    preload.channel(terms);
    let mut bytes = Vec::new();
    let snapshot = Some(preload.finish().write(&mut bytes).unwrap());
    let network = Network::new(Genesis { snapshot, ..draft.genesis().clone() }).unwrap();

    let ledger = Ledger::inherit(&network, &bytes[..]).unwrap();
    assert_eq!(ledger.channel(id).unwrap().terms, terms);
    assert_eq!(ledger.issued(), Ledger::new(&draft).issued() + deposit.price());
    let other = Ledger::inherit(&network, &bytes_of(&Ledger::new(&draft))[..]);
    assert!(matches!(other, Err(BadSnapshot::NotTheGenesis)));
}
