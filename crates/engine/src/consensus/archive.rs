//! The final blocks on disk.
//!
//! The marshal remembers what was acknowledged, and never delivers it again. But the ledger is in
//! memory, and after a restart needs everything since its snapshot. So the marshal's deliveries are
//! taken only as news that a block is durable, and the application reads from the archive by height.

use std::convert::Infallible;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use commonware_actor::Feedback;
use commonware_broadcast::buffered;
use commonware_consensus::Reporter;
use commonware_consensus::marshal::resolver::p2p as resolver;
use commonware_consensus::marshal::{self, Start, Update};
use commonware_consensus::types::{Epoch, FixedEpocher, Height, ViewDelta};
use commonware_cryptography::certificate::{Provider, Scoped};
use commonware_cryptography::{Digested, Digestible, Signer};
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::archive::{Archive, prunable};
use commonware_storage::translator::EightCap;
use commonware_utils::acknowledgement::Exact;
use commonware_utils::{Acknowledgement, NZDuration, NZU64, NZUsize};
use parking_lot::Mutex;

use super::{BUFFER_BYTES, FORMAT, MAILBOX, Marshal, Run, Runtime, Scheme};
use crate::block::Framed;
use crate::committee::signing_key;
use crate::failure::Failure;
use crate::net::{Link, Topic};
use crate::shared::{Progress, Shared};
use crate::{EngineState, MAX_VALIDATORS};

/// The marshal syncs after each batch of acknowledgements, and loses nothing if they come late.
const ACKNOWLEDGE_EVERY: usize = 8;
pub(super) const CACHE_SECTION_ITEMS: NonZeroU64 = NZU64!(64);

/// The committees that the application's position vouches for, or did when a floor was taken.
#[derive(Clone)]
pub(super) struct Committees(pub Arc<Shared>);

/// Notes what the marshal has reached.
#[derive(Clone)]
struct MarshalReporter {
    shared: Arc<Shared>,
    owed: Arc<Mutex<Vec<Exact>>>,
}

/// Starts the marshal and its helpers. The future ends if any of them does.
pub(super) async fn open<E: Runtime>(
    context: &E,
    run: &Run,
) -> Result<(Marshal, impl Future<Output = ()> + use<E>), Failure> {
    let shared = &run.shared;
    let at = shared.position.get();
    let init = async |context: E| {
        let finalizations = archive_config(&run.pages, &at, "finalizations", MAX_VALIDATORS);
        let finalizations = prunable::Archive::init(context.child("finalizations"), finalizations);
        let finalizations = finalizations.await.map_err(Failure::of_storage)?;
        let blocks = prunable::Archive::init(
            context.child("blocks"),
            archive_config(&run.pages, &at, "blocks", ()),
        );
        let blocks = blocks.await.map_err(Failure::of_storage)?;
        let runs: Vec<(u64, u64)> = blocks.ranges().collect();

        let genesis = at.genesis_block();
        let config = marshal::Config {
            provider: Committees(shared.clone()),
            epocher: FixedEpocher::new(at.term_blocks()),
            start: Start::Genesis(Digested::precomputed(genesis.clone(), genesis.digest())),
            partition_prefix: format!("{FORMAT}-marshal"),
            mailbox_size: MAILBOX,
            view_retention: ViewDelta::new(16),
            prunable_items_per_section: CACHE_SECTION_ITEMS,
            page_cache: run.pages.clone(),
            replay_buffer: BUFFER_BYTES,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            block_codec_config: (),
            max_repair: NZUsize!(32),
            max_pending_acks: NZUsize!(2 * ACKNOWLEDGE_EVERY),
            strategy: Sequential,
        };
        let (actor, marshal, floor) =
            marshal::core::Actor::init(context.child("marshal"), finalizations, blocks, config)
                .await;

        let processed = floor.processed().map_or(0, |last| last.height().get());
        Ok::<_, Failure>((actor, marshal, runs, processed))
    };
    let (mut actor, mut marshal, mut runs, processed) = init(context.child("archive")).await?;
    let next = at.height() + 1;
    if processed >= next && !runs.iter().any(|run| run.0 <= next && run.1 >= processed) {
        // The application has gone back to before blocks that are pruned. The marshal takes none again below the
        // height that it has processed, so it must forget that. The votes and the remaining blocks stay.
        tracing::warn!(from = next, processed, "the log lacks blocks, and will fetch them again");
        drop((actor, marshal));
        for part in ["cache-metadata", "application-metadata"] {
            let partition = format!("{FORMAT}-marshal-{part}");
            context.remove(&partition, None).await.map_err(Failure::of_storage)?;
        }
        (actor, marshal, runs, _) = init(context.child("rewound")).await?;
    }

    let public_key = signing_key(&shared.identity).public_key();
    let proposals = Link::new(&shared.mux, Topic::Blocks);
    let backfill = Link::new(&shared.mux, Topic::Backfill);
    let config = buffered::Config {
        public_key: public_key.clone(),
        mailbox_size: MAILBOX,
        deque_size: 4,
        priority: true,
        codec_config: (),
        peer_provider: proposals.clone(),
        strategy: Sequential,
    };
    let (broadcast, buffer) = buffered::Engine::new(context.child("broadcast"), config);
    let config = resolver::Config {
        public_key,
        peer_provider: backfill.clone(),
        blocker: backfill.clone(),
        mailbox_size: MAILBOX,
        fetch_timeout: NZDuration!(4 * shared.timing.leader_timeout),
        fetch_retry_delay: Duration::from_millis(100),
        priority_requests: false,
        priority_responses: false,
    };
    let resolver = resolver::init(context.child("backfill"), config, backfill.split());
    let tally = MarshalReporter { shared: shared.clone(), owed: Arc::default() };
    let actors = [broadcast.start(proposals.split()), actor.start(tally, buffer, resolver)];

    let processed = marshal.get_processed().await.map_or(0, |processed| processed.height().get());
    let oldest = runs.iter().find(|run| run.1 >= processed).map_or(processed, |run| run.0);
    shared.progress.update(|progress| {
        progress.stored = progress.stored.max(processed);
        progress.oldest = oldest;
    });
    Ok((marshal, async { drop(Handle::select(actors).await) }))
}

/// Offers the application each block after its position.
pub(super) async fn deliver(run: &Run, marshal: &Marshal) -> Failure {
    let shared = &run.shared;
    loop {
        let at = shared.position.get();
        let height = at.height() + 1;
        let before = at.height();
        let offer = async {
            // A power cut can keep a block and lose its finalization. Peers need that to leave a term, so
            // until it is back they need this validator's vote there. A later block or vote shows that they left.
            let ends_term =
                height == at.term_end() && run.outbox.last_votes().voted.term <= at.term();
            let is_ready = |now: &Progress| {
                now.stored > height
                    || (now.stored == height && (!ends_term || now.finalized >= height))
            };
            shared.progress.until(is_ready).await;
            let Some(next) = marshal.get_block(Height::new(height)).await else {
                // A marshal that has stopped answers the same, and is about to say why.
                shared.host.sleep(Duration::from_secs(1)).await;
                return Failure::Damaged(format!("block {height} is gone"));
            };
            if next.inner().parent != at.digest() {
                // The log is set aside, and this block is not put back.
                return Failure::Damaged(format!("block {height} does not follow the one before"));
            }
            let block = next.inner().block.clone();
            if next.inner().nonces.contains(&run.nonce) {
                shared.progress.update(|progress| *progress.recovered.get_or_insert(height));
            }
            shared.refusals.lock().saw_accepted(&block, shared.me);
            // Replayed blocks are no news, and would put whoever booted first ahead of the rest.
            if shared.progress.read(|progress| progress.recovered.is_some()) {
                shared.clock.lock().observe(&*shared.host, block.time);
            }
            let after = if next.inner().dealing.is_empty() {
                at.after(next.inner(), next.digest(), &shared.network)
            } else {
                let network = shared.network.clone();
                shared.host.compute(move || at.after(next.inner(), next.digest(), &network)).await
            };
            // What follows from an era's first block is signed before that block is acknowledged.
            shared.signer.begin(after.era().number);
            shared.offer.set(Some((block, after)));
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = shared.position.until(|now| now.height() != before) => {}
            failure = offer => return failure,
        }
    }
}

/// Drops what the application will never need again.
pub(super) async fn prune(run: &Run, marshal: &Marshal) -> Infallible {
    let shared = &run.shared;
    let mut done = 0;
    loop {
        done = shared.prunable.find(|&height| (height > done).then_some(height)).await;
        // A peer that jumps to that snapshot needs a finalization at or before it, and only the
        // last block of a term is sure to have one.
        let keep = done.saturating_sub(shared.position.read(|at| at.term_blocks().get()));
        let keep = shared.progress.update(|progress| {
            let keep = keep.min(progress.stored.saturating_sub(2 * ACKNOWLEDGE_EVERY as u64));
            progress.oldest = progress.oldest.max(keep);
            keep
        });
        marshal.prune(Height::new(keep));
    }
}

pub(super) fn archive_config<C>(
    pages: &CacheRef,
    at: &EngineState,
    name: &str,
    codec_config: C,
) -> prunable::Config<EightCap, C> {
    let partition = |part| format!("{FORMAT}-{name}-{part}");
    prunable::Config {
        translator: EightCap,
        metadata_partition: partition("metadata"),
        key_partition: partition("keys"),
        key_page_cache: pages.clone(),
        value_partition: partition("values"),
        compression: None,
        codec_config,
        // Each section keeps two files open, and a ten-minute epoch may have 24,000 blocks.
        items_per_section: NZU64!(4 * at.term_blocks().get()),
        key_write_buffer: BUFFER_BYTES,
        value_write_buffer: BUFFER_BYTES,
        replay_buffer: BUFFER_BYTES,
    }
}

impl Provider for Committees {
    type Scope = Epoch;
    type Scheme = Scheme;

    fn scoped(&self, term: Epoch) -> Option<Scoped<Scheme>> {
        let committee = self.0.position.read(|at| at.committee_of(term.get()).cloned());
        let committee =
            committee.or_else(|| self.0.floor_committees.lock().get(&term.get()).cloned())?;
        let scheme = Scheme::verifier(self.0.log, &committee);
        Some(Scoped::scheme(Arc::new(scheme)))
    }
}

impl Reporter for MarshalReporter {
    type Activity = Update<Framed>;

    fn report(&mut self, update: Update<Framed>) -> Feedback {
        match update {
            Update::Tip(_, height, _) => self.shared.progress.update(|progress| {
                progress.finalized = progress.finalized.max(height.get());
            }),
            Update::Block(block, acknowledgement) => {
                let height = block.inner().block.height;
                self.shared
                    .progress
                    .update(|progress| progress.stored = progress.stored.max(height));
                let mut owed = self.owed.lock();
                owed.push(acknowledgement);
                // The marshal takes a term for closed once its last block is acknowledged.
                let lacks_finalization = self.shared.progress.read(|now| now.finalized < height)
                    && self.shared.position.read(|at| (height + 1) % at.term_blocks() == 0);
                if owed.len() >= ACKNOWLEDGE_EVERY && !lacks_finalization {
                    owed.drain(..).for_each(Exact::acknowledge);
                }
            }
        }
        Feedback::Ok
    }
}
