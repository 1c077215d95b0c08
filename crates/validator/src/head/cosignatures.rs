//! A quorum's cosignatures, kept on disk.
//!
//! After a start, a validator knows no block from before its snapshot. A witness that is further behind can only
//! jump, and one of the witnesses whose cosignatures that takes may be down by then.

use tollgate_protocol::{Ancestry, Extension, Signed, codec};

use crate::context::Context;
use crate::head::chain::Chain;

pub const FILE: &str = "committee/cosignatures";
/// Between snapshots too, so that they are among the blocks that a validator remembers after its replay.
pub const SAVE_EVERY_BLOCKS: u64 = Extension::MAX_BLOCKS as u64 / 4;

pub async fn save(context: &Context) {
    let cosignatures = context.chain.read(Chain::cosignatures);
    if !cosignatures.is_empty() {
        let disk = context.disk.clone();
        context.host.compute(move || disk.write(FILE, &codec::encode(&cosignatures))).await;
    }
}

/// What was saved last, the lowest first, and unchecked. It blocks.
pub fn load(context: &Context) -> Vec<Signed<Ancestry>> {
    let bytes = context.disk.load(FILE).unwrap_or_default();
    let mut saved: Vec<_> = codec::decode_stored(&bytes).unwrap_or_default();
    saved.reverse();
    saved
}
