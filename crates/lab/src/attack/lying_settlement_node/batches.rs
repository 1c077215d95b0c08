//! Batches that are cheap to make and dear to check.
//!
//! A forged note is a hundred and fifty bytes, and finding it out takes pairings. Honest validators
//! check whatever a peer spreads, and cannot execute a block until they have.

use bytes::Bytes;
use tollgate_protocol::{
    BlindedNote, Denomination, Epoch, Note, Pay, PublicKey, Purchase, Signature,
    ThresholdSignature, codec,
};
use tollgate_validator::wire::{Batch, PeerMessage};

use super::Liar;
use crate::scenario::Lie;

/// Each time that it leads, it spreads this many batches of about a quarter of a megabyte.
const BATCHES: usize = 8;
const SPENDS: usize = 48;

pub(super) fn forge(liar: &Liar, height: u64) -> Vec<Bytes> {
    // A real point of the curve, so that it is not thrown out as soon as it is parsed.
    let signature = ThresholdSignature(
        BlindedNote::new(&liar.key, liar.network.era()).blind(liar.network.id()).0,
    );
    let note = |denomination| Note {
        key: PublicKey(rand::random()),
        era: liar.network.era(),
        denomination,
        signature,
    };
    let spend = |_| {
        let sizes = Denomination::all().cycle().take(Note::MAX_AT_ONCE);
        let notes = sizes.map(|size| (note(size), Signature([0; 64]))).collect();
        let pay = Pay { valid_through: Epoch(0), nonce: 0, notes, purchase: Purchase::Pass };
        codec::encode(&pay.sign(liar.network.id(), &liar.key).0)
    };
    let batch = |_| {
        liar.told(Lie::ForgeBatches);
        let batch = Batch::new(liar.key.id(), height, &(0..SPENDS).map(spend).collect::<Vec<_>>());
        PeerMessage::Batch { eager: false, bytes: batch.bytes.into() }.encode()
    };
    (0..BATCHES).map(batch).collect()
}
