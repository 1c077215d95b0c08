//! Opens other validators' messages, and sends those that are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tollgate_engine::Inbox;
use tollgate_protocol::ValidatorId;

use crate::sync::batches::ANSWER_BYTES;
use crate::validator::Validator;
use crate::wire::message::{CHUNK_BYTES, Fetch, PeerMessage};

const TICK: Duration = Duration::from_millis(100);
/// Disk reads under way for one peer. An honest one's downloads all fit; the rest are dropped.
const READS_PER_PEER: usize = 48;

pub async fn receive(validator: Arc<Validator>, mut inbox: Inbox) {
    let Validator { context, mempool, admission, peers, snapshots, .. } = &*validator;
    // The engine admits only so many peers, so this is bounded.
    let mut reads = BTreeMap::<ValidatorId, Arc<Semaphore>>::new();
    loop {
        let tollgate_engine::PeerMessage { from, body } = inbox.next().await;
        let mut start_read = || {
            let slots = reads.entry(from).or_insert_with(|| Semaphore::new(READS_PER_PEER).into());
            Some((slots.clone().try_acquire_owned().ok()?, validator.clone()))
        };
        match PeerMessage::decode(&body) {
            Ok(PeerMessage::Batch { .. } | PeerMessage::Offer(_) | PeerMessage::Needs(_))
                if !context.is_admitted(from) => {}
            Ok(PeerMessage::Batch { eager, bytes }) => mempool.receive(from, eager, bytes.into()),
            Ok(PeerMessage::Held(digests)) => mempool.held(from, &digests),
            Ok(PeerMessage::Vouch(digest)) => mempool.vouched(from, digest),
            Ok(PeerMessage::Offer(digests)) => mempool.offered(from, digests),
            Ok(PeerMessage::Needs(height)) => snapshots.hear_need(from, height),
            Ok(PeerMessage::Answer(serial, answer)) => peers.answered(from, serial, answer),
            Ok(PeerMessage::Behind(epoch, behind)) => {
                if context.committee().contains(from) {
                    admission.backlog(|backlog| backlog.hear(from, epoch, behind, context.now()));
                }
            }
            Ok(PeerMessage::Missing(digests)) => {
                let Some((slot, validator)) = start_read() else { continue };
                context.spawn(async move {
                    validator.mempool.resend(from, digests).await;
                    drop(slot);
                });
            }
            Ok(PeerMessage::Ask(serial, want)) => {
                let Some((slot, validator)) = start_read() else { continue };
                context.spawn(async move {
                    let answer = serve(&validator, want).await;
                    validator.context.send(&[from], &PeerMessage::Answer(serial, answer));
                    drop(slot);
                });
            }
            Err(error) => tracing::debug!(%from, %error, "a bad letter"),
        }
    }
}

pub async fn tick(validator: Arc<Validator>) {
    let Validator { context, mempool, admission, snapshots, .. } = &*validator;
    loop {
        context.host.sleep(TICK).await;
        mempool.offer();
        snapshots.tell_need();
        admission.unpark();
        if let Some((epoch, behind)) = admission.backlog(|backlog| backlog.word()) {
            context.send(&context.peers(), &PeerMessage::Behind(epoch, behind));
        }
    }
}

async fn serve(validator: &Validator, want: Fetch) -> Option<Vec<u8>> {
    match want {
        Fetch::Batches(digests) => validator.mempool.serve(digests, CHUNK_BYTES / 8).await,
        Fetch::Backlog(digest) => validator.mempool.serve(vec![digest], ANSWER_BYTES).await,
        Fetch::Manifest => validator.snapshots.serve_manifest(),
        Fetch::Snapshot { height, chunk } => validator.snapshots.serve_chunk(height, chunk).await,
        Fetch::Epoch { epoch, chunk } => validator.archive.serve(epoch, chunk).await,
        Fetch::Nullifiers { span, offset } => validator.nullifiers.serve(span, offset).await,
        Fetch::NullifierPage { span, page } => validator.nullifiers.serve_page(span, page).await,
    }
}
