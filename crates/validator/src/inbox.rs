//! Opens other validators' messages, and sends those that are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::Semaphore;
use tollgate_engine::Inbox;
use tollgate_limit::rate::Limit;
use tollgate_protocol::{ValidatorId, codec};

use crate::context::Context;
use crate::head::chain::Chain;
use crate::mempool::dissemination::Label;
use crate::recovery::phase::{Phase, Service, Standing};
use crate::sync::batches::ANSWER_BYTES;
use crate::timers;
use crate::validator::{Status, Validator};
use crate::wire::message::{CHUNK_BYTES, Fetch, PeerMessage};

/// Disk reads under way for one [`Reader`]. An honest one's downloads all fit; the rest are dropped.
const READS_AT_ONCE: usize = 48;
/// For one [`Reader`]. Three peers together fill most of 1 Gbit/s.
const SERVED_BYTES_PER_S: u32 = 32 << 20;
/// What the shortest answer counts for, since it is still a read of the disk.
const LEAST_SERVED_BYTES: usize = 16 << 10;
/// Twice a block's worth of digests.
const MAX_REQUEST_BYTES: usize = 64 << 10;
const OVER_LIMIT_PAUSE: Duration = Duration::from_millis(20);

/// A peer, and what it reads. Votes wait for batches, so a peer's own downloads must not hold those up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reader {
    Batches(ValidatorId),
    Files(ValidatorId),
    /// Users wait for these.
    Deals(ValidatorId),
}

/// Bounds what peers have read from this disk, at a time and in a second.
struct Reads {
    context: Arc<Context>,
    /// The engine admits only so many peers, so this is bounded.
    slots: BTreeMap<Reader, Arc<Semaphore>>,
    served: Arc<Limit<Reader>>,
}

impl Reads {
    fn new(context: Arc<Context>) -> Self {
        let served = Arc::new(Limit::new(SERVED_BYTES_PER_S, u32::MAX));
        Self { context, slots: BTreeMap::new(), served }
    }

    /// Runs `read`, which returns the bytes that it sent, as soon as its reader is within its limit.
    fn start(&mut self, reader: Reader, read: impl Future<Output = usize> + Send + 'static) {
        let slots =
            self.slots.entry(reader).or_insert_with(|| Semaphore::new(READS_AT_ONCE).into());
        let Ok(slot) = slots.clone().try_acquire_owned() else { return };
        let context = self.context.clone();
        let served = self.served.clone();
        self.context.spawn(async move {
            while !served.is_open(reader, context.now()) {
                context.host.sleep(OVER_LIMIT_PAUSE).await;
            }
            let bytes = read.await;
            served.charge(reader, bytes.max(LEAST_SERVED_BYTES), context.now());
            drop(slot);
        });
    }
}

pub async fn receive(validator: Arc<Validator>, mut inbox: Inbox) {
    let Validator { context, mempool, peers, snapshots, .. } = &*validator;
    let mut reads = Reads::new(context.clone());
    loop {
        let tollgate_engine::PeerMessage { from, body } = inbox.next().await;
        match PeerMessage::decode(&body) {
            Ok(
                PeerMessage::Batch { .. }
                | PeerMessage::Tainted(_)
                | PeerMessage::Offer(_)
                | PeerMessage::Needs(_),
            ) if !context.is_admitted(from) => {}
            Ok(PeerMessage::Batch { eager, bytes }) => {
                let label = if eager { Label::Eager } else { Label::Plain };
                mempool.receive(from, label, bytes.into());
            }
            Ok(PeerMessage::Tainted(bytes)) => mempool.receive(from, Label::Tainted, bytes.into()),
            Ok(PeerMessage::Held { vouched, others }) => mempool.held(from, &vouched, &others),
            Ok(
                PeerMessage::Heartbeats(_)
                | PeerMessage::Usage(_)
                | PeerMessage::Ask(_, Fetch::Deal(_)),
            ) if !context.is_admitted(from) => {}
            Ok(PeerMessage::Heartbeats(batch)) => validator.directory.hear(from, batch),
            Ok(PeerMessage::Usage(sum)) => validator.usage.hear_sum(from, &sum),
            Ok(PeerMessage::Offer(digests)) => mempool.offered(from, digests),
            Ok(PeerMessage::Needs(height)) => {
                snapshots.hear_need(from, height);
                validator.list_signer.hear_height(from, height);
            }
            Ok(PeerMessage::Answer(serial, answer)) => peers.answered(from, serial, answer),
            Ok(PeerMessage::Grace(word)) => validator.grace.hear(from, word),
            // These two are kept while they wait.
            Ok(PeerMessage::Missing(_) | PeerMessage::Ask(..))
                if body.len() > MAX_REQUEST_BYTES => {}
            Ok(PeerMessage::Missing(digests)) => {
                let mempool = mempool.clone();
                reads.start(
                    Reader::Batches(from),
                    async move { mempool.resend(from, digests).await },
                );
            }
            Ok(PeerMessage::Ask(serial, want)) => {
                let reader = match want {
                    Fetch::Batches(_) | Fetch::Backlog(_) => Reader::Batches(from),
                    Fetch::Deal(_) => Reader::Deals(from),
                    _ => Reader::Files(from),
                };
                // In a crowd there are more of these than of all other messages together.
                let is_deal = reader == Reader::Deals(from);
                let wait = if is_deal { mempool.pace().coalescing } else { Duration::ZERO };
                let validator = validator.clone();
                reads.start(reader, async move {
                    let answer = serve(&validator, want).await;
                    let bytes = answer.as_ref().map_or(0, Vec::len);
                    let answer = PeerMessage::Answer(serial, answer).encode();
                    validator.context.engine.send_within(wait, &[from], answer);
                    bytes
                });
            }
            Err(error) => tracing::debug!(%from, %error, "a bad letter"),
        }
    }
}

pub async fn tick(validator: Arc<Validator>) {
    let Validator { context, mempool, admission, snapshots, .. } = &*validator;
    let mut logged = Standing::CatchingUp;
    let mut has_called_operator = false;
    loop {
        context.host.sleep(timers::TICK).await;
        let phase = validator.phase();
        let standing = phase.standing();
        if std::mem::replace(&mut logged, standing) != standing
            && !standing.may_vote()
            && standing != Standing::CatchingUp
        {
            let Status { height, known_height, .. } = validator.status();
            tracing::error!(height, known_height, "not voting: {standing}");
        }
        let needs_operator =
            matches!(phase, Phase::NeedsOperator(_)) && standing != Standing::NeedsWitnesses;
        if needs_operator && !std::mem::replace(&mut has_called_operator, true) {
            tracing::error!("{}", validator.status().problem.unwrap_or_default());
        }
        has_called_operator &= needs_operator;
        mempool.offer();
        snapshots.tell_need();
        admission.unpark();
    }
}

async fn serve(validator: &Validator, want: Fetch) -> Option<Vec<u8>> {
    match want {
        Fetch::Batches(digests) => validator.mempool.serve(digests, CHUNK_BYTES / 8).await,
        Fetch::Backlog(digest) => validator.mempool.serve(vec![digest], ANSWER_BYTES).await,
        Fetch::Cosignatures => {
            Some(codec::encode(&validator.context.chain.read(Chain::cosignatures)))
        }
        Fetch::Deal(question) if validator.standing().serves(Service::Directory) => {
            Some(codec::encode(&validator.directory.attest(question).await.ok()?))
        }
        Fetch::Deal(_) => None,
        Fetch::Eras(after) => Some(codec::encode(&validator.context.network.eras_after(after))),
        Fetch::WriteOff(block) => Some(validator.write_offs.serve(block)),
        Fetch::Pledges => Some(validator.write_offs.serve_all()),
        Fetch::Blocked(after) => Some(validator.blocking.serve(after)),
        Fetch::Tip => Some(codec::encode(&validator.certifier.newest().now_or_never()?)),
        Fetch::Manifest => validator.offer_snapshot(),
        Fetch::Snapshot { height, chunk } => validator.snapshots.serve_chunk(height, chunk).await,
        Fetch::Epoch { epoch, chunk } => validator.archive.serve(epoch, chunk).await,
        Fetch::Summaries { first, count } => {
            Some(codec::encode(&validator.archive.summaries(first, count)))
        }
        Fetch::Holdings => Some(codec::encode(&validator.archive.holdings())),
        Fetch::Nullifiers { span, offset } => validator.nullifiers.serve(span, offset).await,
        Fetch::NullifierPage { span, page } => validator.nullifiers.serve_page(span, page).await,
    }
}
