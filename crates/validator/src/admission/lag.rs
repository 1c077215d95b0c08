//! Whether this validator's executor is too slow for the pace of a quorum.
//!
//! Under overload every executor is behind the log, so that says nothing. The evidence is a certified checkpoint, which
//! shows that a quorum has executed a block. Liars could keep blocks and batches from a member, so only the time counts
//! in which its executor had work.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tollgate_protocol::{Certified, Checkpoint, codec};

use crate::context::Context;
use crate::sync::peers::Peers;
use crate::wire::message::{CHUNK_BYTES, Fetch};

/// Just over a relay's hedge delay: such a validator answers no claims before their copies have left.
const OUTPACED_BY: Duration = Duration::from_millis(500);
const SAMPLE_EVERY: Duration = Duration::from_millis(50);
/// Some may be down, lie, or lag too.
const PEERS_ASKED: usize = 3;
const ANSWERS_WITHIN: Duration = Duration::from_secs(1);

/// Whether the executor works for [`OUTPACED_BY`] without reaching a block that is already certified.
pub async fn is_outpaced(context: &Context, peers: &Peers) -> bool {
    let status = context.engine.status();
    if status.finalized <= status.acknowledged + 1 {
        return false;
    }
    let asking = context.host.within(ANSWERS_WITHIN, certified_ahead(context, peers));
    let Some(height) = asking.await.flatten() else { return false };
    let mut worked = Duration::ZERO;
    while context.tip().height < height {
        if worked >= OUTPACED_BY {
            return true;
        }
        context.host.sleep(SAMPLE_EVERY).await;
        if context.is_executing.load(Relaxed) {
            worked += SAMPLE_EVERY;
        }
    }
    false
}

/// The height of a certified block that has not been executed here, if one of a few peers shows one.
async fn certified_ahead(context: &Context, peers: &Peers) -> Option<u64> {
    let height_ahead = |answer: Vec<u8>| {
        let certified: Certified<Checkpoint> = codec::decode(&answer, CHUNK_BYTES).ok()?;
        let Checkpoint { height, time, .. } = *certified.unverified();
        // A log that a restart has replaced may have had a higher block.
        let is_ahead = height > context.tip().height
            && time >= context.tip().time
            && height <= context.engine.status().finalized;
        (is_ahead && certified.verify(&context.network).is_ok()).then_some(height)
    };
    let asked = peers.shuffled().into_iter().take(PEERS_ASKED);
    let mut answers = FuturesUnordered::from_iter(asked.map(|peer| peers.ask(peer, Fetch::Tip)));
    while let Some(answer) = answers.next().await {
        if let Some(height) = answer.and_then(height_ahead) {
            return Some(height);
        }
    }
    None
}
