//! What one validator reads from another, beside the engine's messages.

use std::sync::Arc;

use tollgate_protocol::{Digest, Epoch, SecretKey, Signed, Timestamp, ValidatorId, Version, codec};
use tollgate_validator::wire::{
    After, Batch, Drained, EpochEnd, Fetch, Payload, PeerMessage, Word,
};
use tollgate_validator::{Settled, Table};

use crate::ledger;
use crate::world::{AUTHORITY, network};

pub fn message(bytes: &[u8]) {
    drop(Payload::decode(bytes));
    if let Ok(PeerMessage::Batch { bytes, .. } | PeerMessage::Answer(_, Some(bytes))) =
        PeerMessage::decode(bytes)
    {
        drop(Batch::parse(bytes.into()).map(|batch| batch.transactions()));
    }
}

pub fn messages() -> Vec<Vec<u8>> {
    let transactions: Vec<_> = ledger::sample().sent.iter().step_by(5).map(codec::encode).collect();
    let batch = Batch::new(ValidatorId([1; 32]), 7, &transactions);
    let of = EpochEnd { epoch: Epoch(1), end: Timestamp(2) };
    let drained =
        Drained { of, after: After::Batches(Some(Digest::ZERO), vec![batch.digest]), among: None };
    let drained = Signed::new(network().id(), &SecretKey::from_seed([1; 32]), drained);
    let payload = Payload {
        drained: vec![drained.clone()],
        signal: Some(Version(2)),
        witnesses: Some(Default::default()),
        batches: vec![batch.entry()],
    }
    .encode();
    let messages = [
        PeerMessage::Batch { eager: true, bytes: batch.bytes.into() },
        PeerMessage::Grace(Word::Signed(drained)),
        PeerMessage::held(vec![Digest::ZERO]),
        PeerMessage::Ask(1, Fetch::Snapshot { height: 2, chunk: 3 }),
    ];
    messages.iter().map(PeerMessage::encode).chain([payload]).map(Vec::from).collect()
}

/// A settled epoch as a peer hands it over, with its checksum made right.
pub fn epoch(bytes: &[u8]) {
    drop(read_epoch(bytes));
}

pub fn epochs() -> Vec<Vec<u8>> {
    let sample = ledger::sample();
    let settled = sample.settled.expect("it settles");
    let whole = Settled {
        summary: AUTHORITY.certify(settled.summary),
        payouts: Table::new(settled.payouts, Version::SECOND),
        probes: Table::new(settled.measurements, Version::SECOND),
        draw: sample.draw.map(Arc::new),
    };
    vec![whole.to_file().split_off(blake3::OUT_LEN)]
}

fn read_epoch(bytes: &[u8]) -> Option<Settled> {
    Settled::from_file(network(), Epoch(1), &[blake3::hash(bytes).as_bytes(), bytes].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_epoch_that_the_fuzzer_starts_from_is_one_that_a_validator_would_take() {
        assert!(epochs().iter().all(|seed| read_epoch(seed).is_some()));
    }
}
