//! Checkpoints: the quorum's word for what a block did.
//!
//! A validator signs one only after the block and its batches are on its own disk, so a certificate
//! means that a quorum could replay the block after a power cut.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollgate_engine::Watch;
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{Certified, Checkpoint, Digest, Outcome, Proof, Refusal, TxResult, rpc};

use crate::context::Context;

/// Well over [`rpc::WAIT_MS`] at the fastest pace, after which nobody waits for a checkpoint.
const REMEMBERED: usize = 4096;
const ACKNOWLEDGEMENTS_KEPT: Duration = Duration::from_secs(5);
/// A certificate that takes longer than this may never come.
const CERTIFIED_WITHIN: Duration = Duration::from_millis(rpc::WAIT_MS / 2);
const HEARTBEAT_MS: u64 = 1000;

/// Where a transaction's answer goes. Dropping it tells its senders to try again.
pub type Reply = oneshot::Sender<Result<Answer, Refusal>>;

pub struct Certifier {
    context: Arc<Context>,
    recent: Mutex<VecDeque<Checkpoint>>,
    newest: Watch<Option<Certified<Checkpoint>>>,
    saved: Mutex<Acknowledgements>,
}

/// Bounded by what the log can execute in twice [`ACKNOWLEDGEMENTS_KEPT`]. Neither is iterated, so simulations replay.
#[derive(Default)]
struct Acknowledgements {
    newer: HashMap<Digest, Acknowledgement>,
    older: HashMap<Digest, Acknowledgement>,
    since: Duration,
}

/// An [`Answer`] whose certificate may still be on its way.
#[derive(Clone)]
struct Acknowledgement {
    block: Arc<Watch<Option<CertifiedBlock>>>,
    place: usize,
}

type CertifiedBlock = Arc<(Tree, Certified<Checkpoint>, Vec<Outcome>)>;

/// One transaction's place in a certified block. Its proof is put together by whoever waits for it.
#[derive(Clone)]
pub struct Answer {
    block: CertifiedBlock,
    place: usize,
}

impl Answer {
    pub fn proof(&self) -> Proof {
        let (tree, checkpoint, outcomes) = &*self.block;
        let path = tree.path(self.place).expect("the tree has a leaf for each outcome");
        Proof::new(outcomes[self.place].clone(), path, checkpoint.clone())
    }
}

impl Certifier {
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        let recent = Default::default();
        let newest = Default::default();
        let saved = Default::default();
        Arc::new(Self { context, recent, newest, saved })
    }

    /// Has the block after `before` certified, if it did anything or a heartbeat is due, and then
    /// answers those who wait for its outcomes.
    pub fn certify(
        self: &Arc<Self>,
        before: &Checkpoint,
        checkpoint: Checkpoint,
        outcomes: Vec<Outcome>,
        tree: Tree,
        replies: Vec<(usize, Reply)>,
    ) {
        let beat = |tip: &Checkpoint| (tip.time.0 / HEARTBEAT_MS, tip.epoch, tip.settled);
        if outcomes.is_empty() && beat(before) == beat(&checkpoint) {
            return;
        }
        let mut recent = self.recent.lock();
        if recent.len() == REMEMBERED {
            recent.pop_front();
        }
        recent.push_back(checkpoint);
        drop(recent);
        // Old blocks need no new certificates. If one does, its seeker asks for an endorsement.
        if replies.is_empty() && !self.context.engine.status().caught_up {
            return;
        }
        let this = self.clone();
        let awaited = Arc::<Watch<_>>::default();
        self.context.spawn(async move {
            let context = &this.context;
            let limit = Duration::from_millis(rpc::WAIT_MS);
            let sign = async {
                context.cosigned(checkpoint.height).await;
                context.engine.sign(checkpoint).await
            };
            // For a full block that takes tens of milliseconds, which the next need not wait for.
            let remember = {
                let this = this.clone();
                let awaited = awaited.clone();
                move || {
                    this.remember(&outcomes, &awaited);
                    outcomes
                }
            };
            let (certified, outcomes) =
                futures::join!(context.host.within(limit, sign), context.host.compute(remember));
            let Some(certified) = certified else { return };
            this.newest.update(|newest| {
                if newest.as_ref().is_none_or(|known| known.unverified().height < checkpoint.height)
                {
                    *newest = Some(certified.clone());
                }
            });
            let block = Arc::new((tree, certified, outcomes));
            for (place, reply) in replies {
                reply.send(Ok(Answer { block: block.clone(), place })).ok();
            }
            awaited.set(Some(block));
        });
    }

    /// The proof that these claims or reports were all saved a moment ago. That stays true, so a
    /// copy that was sent to a second validator need not go through the log again.
    pub async fn acknowledgement(&self, transaction: Digest) -> Option<Answer> {
        let Acknowledgement { block, place } = {
            let saved = self.saved.lock();
            saved.newer.get(&transaction).or_else(|| saved.older.get(&transaction)).cloned()?
        };
        let block = self.context.host.within(CERTIFIED_WITHIN, block.find(Option::clone)).await?;
        self.is_in_force(&block.1).then_some(Answer { block, place })
    }

    /// The newest certified checkpoint, once there is one.
    pub async fn newest(&self) -> Certified<Checkpoint> {
        self.newest.find(|newest| newest.clone().filter(|it| self.is_in_force(it))).await
    }

    fn is_in_force(&self, checkpoint: &Certified<Checkpoint>) -> bool {
        checkpoint.era() >= self.context.network.era()
    }

    /// Whether this validator came to the same checkpoint.
    pub async fn endorses(&self, checkpoint: Checkpoint) -> bool {
        self.context.reach(checkpoint.height).await;
        self.context.cosigned(checkpoint.height).await;
        let recent = self.recent.lock();
        let place = recent.binary_search_by_key(&checkpoint.height, |known| known.height);
        place.is_ok_and(|place| recent[place] == checkpoint)
    }

    /// Keeps a block's acknowledgements, with the place for its certificate.
    fn remember(&self, outcomes: &[Outcome], block: &Arc<Watch<Option<CertifiedBlock>>>) {
        let now = self.context.now();
        let mut saved = self.saved.lock();
        if now >= saved.since + ACKNOWLEDGEMENTS_KEPT {
            let older = std::mem::take(&mut saved.newer);
            // Growing it would hold the lock for as long as several blocks' acknowledgements take.
            let newer = HashMap::with_capacity(older.len());
            *saved = Acknowledgements { older, newer, since: now };
        }
        for (place, outcome) in outcomes.iter().enumerate() {
            if matches!(&outcome.result, TxResult::Saved { refused, .. } if refused.is_empty()) {
                let block = Arc::clone(block);
                saved.newer.insert(outcome.transaction, Acknowledgement { block, place });
            }
        }
    }
}
