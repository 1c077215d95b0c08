//! What one validator's engine reads from another's.

use commonware_codec::Encode;
use tollgate_engine::wire::{self, Framed, Topic};
use tollgate_engine::{Block, EngineState, Founding};
use tollgate_protocol::{Timestamp, ValidatorId};

use crate::world::key;

pub fn message(bytes: &[u8]) {
    for topic in Topic::ALL {
        wire::is_well_formed(topic, bytes);
    }
    wire::is_password(bytes);
    drop(borsh::from_slice::<EngineState>(bytes));
    drop(Founding::from_bytes(bytes));
}

pub fn messages() -> Vec<Vec<u8>> {
    let time = Timestamp(5);
    let proposer = ValidatorId([1; 32]);
    let block = Block { height: 3, time, proposer, payload: vec![1; 9].into() };
    let framed =
        Framed { block, parent: [2; 32].into(), nonces: vec![[3; 16]], dealing: vec![4].into() };
    let founders: Vec<_> = (0..4).map(|index| key(index).clone()).collect();
    let founding = Founding::among(&founders).expect("four keys can found a network");
    vec![framed.encode().into(), founding.to_bytes(), vec![0; 120], vec![0; 72]]
}
