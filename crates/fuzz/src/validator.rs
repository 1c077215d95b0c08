//! What one validator reads from another, beside the engine's messages.

use tollgate_protocol::{Digest, Epoch, ValidatorId, codec};
use tollgate_validator::Settled;
use tollgate_validator::wire::{Batch, Letter, Payload, Want};

use crate::ledger;
use crate::world::{AUTHORITY, network};

pub fn letter(bytes: &[u8]) {
    drop(Payload::decode(bytes));
    if let Ok(Letter::Batch { bytes, .. } | Letter::Answer(_, Some(bytes))) = Letter::decode(bytes)
    {
        drop(Batch::parse(bytes.into()).map(|batch| batch.transactions()));
    }
}

pub fn letters() -> Vec<Vec<u8>> {
    let transactions: Vec<_> = ledger::sample().sent.iter().step_by(5).map(codec::encode).collect();
    let batch = Batch::new(ValidatorId([1; 32]), 7, &transactions);
    let payload = Payload { drained: Some(Epoch(1)), batches: vec![batch.entry()] }.encode();
    let letters = [
        Letter::Batch { eager: true, bytes: batch.bytes.into() },
        Letter::Held(vec![Digest::ZERO]),
        Letter::Ask(1, Want::Snapshot { height: 2, chunk: 3 }),
    ];
    letters.iter().map(Letter::encode).chain([payload]).map(Vec::from).collect()
}

/// A settled epoch as a peer hands it over, with its checksum made right.
pub fn epoch(bytes: &[u8]) {
    drop(Settled::from_file(
        network(),
        Epoch(1),
        &[blake3::hash(bytes).as_bytes(), bytes].concat(),
    ));
}

pub fn epochs() -> Vec<Vec<u8>> {
    let sample = ledger::sample();
    let settled = sample.settled.expect("it settles");
    let rows = codec::encode(&(settled.payouts, settled.measurements, sample.draw));
    let head = codec::encode(&(1u8, AUTHORITY.certify(settled.summary)));
    vec![[head, zstd::encode_all(&rows[..], -7).expect("memory takes any write")].concat()]
}
