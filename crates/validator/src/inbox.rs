//! Opens other validators' letters, and sends those that are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tollgate_engine::Inbox;
use tollgate_protocol::ValidatorId;

use crate::Validator;
use crate::wire::message::{CHUNK_BYTES, Letter, Want};

const TICK: Duration = Duration::from_millis(100);
/// Disk reads under way for one peer. An honest one's downloads all fit; the rest are dropped.
const ERRANDS_PER_PEER: usize = 48;

pub async fn receive(validator: Arc<Validator>, mut inbox: Inbox) {
    let Validator { context, spread, intake, peers, .. } = &*validator;
    // The engine admits only so many peers, so this is bounded.
    let mut errands = BTreeMap::<ValidatorId, Arc<Semaphore>>::new();
    loop {
        let tollgate_engine::PeerMessage { from, body } = inbox.next().await;
        let mut errand = || {
            let slots =
                errands.entry(from).or_insert_with(|| Semaphore::new(ERRANDS_PER_PEER).into());
            Some((slots.clone().try_acquire_owned().ok()?, validator.clone()))
        };
        match Letter::decode(&body) {
            Ok(Letter::Batch { .. } | Letter::Offer(_)) if !context.is_admitted(from) => {}
            Ok(Letter::Batch { eager, bytes }) => spread.receive(from, eager, bytes.into()),
            Ok(Letter::Held(digests)) => spread.held(from, &digests),
            Ok(Letter::Offer(digests)) => spread.offered(from, digests),
            Ok(Letter::Answer(serial, answer)) => peers.answered(from, serial, answer),
            Ok(Letter::Behind(epoch, behind)) => {
                if context.committee().contains(from) {
                    intake.backlog(|backlog| backlog.hear(from, epoch, behind, context.now()));
                }
            }
            Ok(Letter::Missing(digests)) => {
                let Some((slot, validator)) = errand() else { continue };
                context.spawn(async move {
                    validator.spread.resend(from, digests).await;
                    drop(slot);
                });
            }
            Ok(Letter::Ask(serial, want)) => {
                let Some((slot, validator)) = errand() else { continue };
                context.spawn(async move {
                    let answer = serve(&validator, want).await;
                    validator.context.send(&[from], &Letter::Answer(serial, answer));
                    drop(slot);
                });
            }
            Err(error) => tracing::debug!(%from, %error, "a bad letter"),
        }
    }
}

pub async fn tick(validator: Arc<Validator>) {
    let Validator { context, spread, intake, .. } = &*validator;
    loop {
        context.host.sleep(TICK).await;
        spread.offer();
        intake.unpark();
        if let Some((epoch, behind)) = intake.backlog(|backlog| backlog.word()) {
            context.send(&context.peers(), &Letter::Behind(epoch, behind));
        }
    }
}

async fn serve(validator: &Validator, want: Want) -> Option<Vec<u8>> {
    match want {
        Want::Batches(digest) => validator.spread.serve(digest, CHUNK_BYTES / 8).await,
        Want::Backlog(digest) => validator.spread.serve(digest, CHUNK_BYTES * 12).await,
        Want::Manifest => validator.snapshots.serve_manifest(),
        Want::Snapshot { height, chunk } => validator.snapshots.serve_chunk(height, chunk).await,
        Want::Epoch { epoch, chunk } => validator.archive.serve(epoch, chunk).await,
        Want::Notes { span, chunk } => validator.register.serve(span, chunk).await,
    }
}
