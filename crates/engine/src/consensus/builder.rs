//! Makes this validator's blocks, and judges the others'.
//!
//! **Time.** A block bears its leader's clock, or its parent's time if that is later. A voter
//! withholds its vote while a block is ahead of its own clock, so a quorum's clocks bound the log's.
//! A slow clock only repeats the parent's time, and the next leader moves it on. A leader whose blocks
//! a slow clock keeps out of the log [repeats it too](crate::clock::Refusals). So does every leader while
//! the application [holds the time](crate::Application::holds_time).
//!
//! **Pace.** A leader waits a moment for work before it proposes an empty block, and longer if the
//! application can rest: each block costs every validator several syncs. It also waits for what is
//! [about to come](crate::Application::is_worth_waiting), which would otherwise miss a whole view. And nobody votes
//! while too many final blocks await execution, so the log goes no faster than a quorum executes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_consensus::simplex::types::Context;
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::{Digested, Digestible};
use futures::StreamExt;
use tollgate_protocol::{Certified, Era, Timestamp, codec};

use super::limits::VotingLimits;
use super::{BlockCopy, Run, Runtime, Scheme};
use crate::block::Framed;
use crate::clock::TOLERANCE_MS;
use crate::committee::{MAX_PEERS, validator_id};
use crate::{Block, EngineState, MAX_PAYLOAD_BYTES, Timing};

/// How many final blocks may await execution at a validator that votes.
pub const MAX_BACKLOG: u64 = 32;

#[derive(Clone)]
pub(super) struct Builder {
    pub run: Arc<Run>,
    /// Where this validator may vote for no block, it makes none.
    pub limits: Option<VotingLimits>,
}

impl<E: Runtime> commonware_consensus::Application<E> for Builder {
    type SigningScheme = Scheme;
    type Context = Context<Digest, PublicKey>;
    type Block = Framed;
    type Input = ();

    async fn propose(
        &mut self,
        (_, context): (E, Self::Context),
        mut ancestry: impl Ancestry<Framed>,
        (): (),
    ) -> Option<Digested<Framed>> {
        let shared = &self.run.shared;
        if self.limits.as_ref().is_some_and(|limits| !limits.may_back(context.round.view().get())) {
            return None;
        }
        let parent = ancestry.next().await?;
        let Block { height: parent_height, time: parent_time, .. } = parent.inner().block;
        // Passing at once costs the others less than waiting for us to catch up.
        shared.host.within(shared.timing.idle_block, self.until_fit()).await?;
        if !shared.application.may_propose() {
            return None;
        }

        let mut ancestors = vec![parent.inner().block.clone()];
        while ancestors.last()?.height > shared.position.read(|at| at.height() + 1) {
            ancestors.push(ancestry.next().await?.inner().block.clone());
        }
        ancestors.reverse();
        let era = match self.ending_era(parent_height) {
            Some(at) => Some(self.era_after(&at).await?),
            None => None,
        };
        let payload = self.await_work(&ancestors, parent_time).await;
        if payload.len() > MAX_PAYLOAD_BYTES {
            tracing::error!(bytes = payload.len(), "the application's payload is too big");
            return None;
        }
        for ancestor in &ancestors {
            shared.refusals.lock().saw_accepted(ancestor, shared.me);
        }
        let yields = shared.refusals.lock().should_yield(parent_height + 1);
        let repeats = yields || shared.application.holds_time();
        let time = if repeats { parent_time } else { shared.now().max(parent_time) };
        let framed = Framed {
            block: Block { height: parent_height + 1, time, proposer: shared.me, payload },
            parent: parent.digest(),
            nonces: self.run.nonces().into_iter().take(MAX_PEERS).collect(),
            dealing: era.or_else(|| self.dealing()).unwrap_or_default(),
        };
        let digest = framed.digest();
        self.show(&framed, digest);
        Some(Digested::precomputed(framed, digest))
    }

    async fn verify(
        &mut self,
        (_, context): (E, Self::Context),
        mut ancestry: impl Ancestry<Framed>,
    ) -> bool {
        let shared = &self.run.shared;
        let (Some(framed), Some(parent)) = (ancestry.next().await, ancestry.next().await) else {
            return std::future::pending().await;
        };
        for seen in [&parent, &framed] {
            self.show(seen.inner(), seen.digest());
        }
        let block = &framed.inner().block;
        let parent = &parent.inner().block;
        if block.proposer != validator_id(&context.leader) || block.time < parent.time {
            return false;
        }
        if let Some(at) = self.ending_era(parent.height) {
            let network = shared.network.clone();
            let framed = framed.inner().clone();
            let begins_era = move || {
                at.era_in(&framed).is_some_and(|era| era.verify_in_own_era(&network).is_ok())
            };
            if !shared.host.compute(begins_era).await {
                return false;
            }
        }
        let now = shared.now();
        shared.refusals.lock().saw_proposal(block.time, now);
        // The parent's time is always acceptable, so the log goes on while clocks are behind it.
        while block.time > parent.time
            && let Some(early_ms @ 1..) =
                block.time.0.checked_sub(shared.now().plus_ms(TOLERANCE_MS).0)
        {
            shared.host.sleep(Duration::from_millis(early_ms.min(TOLERANCE_MS))).await;
        }
        while block.time > parent.time && shared.application.holds_time() {
            shared.host.sleep(shared.timing.idle_block / 2).await;
        }
        self.until_fit().await;
        let is_valid = shared.application.verify(block).await;
        if is_valid {
            shared.application.see_valid(block, BlockCopy::without_votes(framed.inner()));
        }
        is_valid
    }
}

impl Builder {
    fn show(&self, framed: &Framed, digest: Digest) {
        let [digest, parent] = [digest, framed.parent].map(|it| tollgate_protocol::Digest(it.0));
        self.run.shared.application.see(&framed.block, digest, parent);
    }

    async fn until_fit(&self) {
        let shared = &self.run.shared;
        let finalized = shared.progress.read(|progress| progress.finalized);
        shared.position.until(|at| at.height() + MAX_BACKLOG >= finalized).await;
        while !shared.application.may_vote() {
            shared.host.sleep(shared.timing.idle_block / 2).await;
        }
    }

    async fn await_work(&self, ancestors: &[Block], parent_time: Timestamp) -> Bytes {
        let shared = &self.run.shared;
        let host = &self.run.shared.host;
        let parent_age = Duration::from_millis(shared.now().0.saturating_sub(parent_time.0));
        let idle_at = host.uptime() + self.run.idle_pause().saturating_sub(parent_age);
        let Timing { leader_timeout, idle_block, .. } = shared.timing;
        let step = self.run.estimator.lock().step();
        let latest = host.uptime() + self.run.estimator.lock().slack(leader_timeout, idle_block);
        if parent_age < shared.timing.busy_block {
            host.sleep(shared.timing.busy_block - parent_age).await;
        }
        loop {
            let woken = shared.work.notified();
            if host.uptime() < latest && shared.application.is_worth_waiting(step) {
                host.within(shared.timing.busy_block, woken).await;
                continue;
            }
            let executed = shared.position.read(|at| at.height());
            let pending = &ancestors[ancestors.partition_point(|block| block.height <= executed)..];
            let payload = shared.application.propose(pending);
            let left = idle_at.saturating_sub(host.uptime());
            if !payload.is_empty() || left.is_zero() {
                return payload;
            }
            host.within(left, woken).await;
        }
    }

    /// A dealing that the log lacks. Leaders choose differently, since each sees only the final ones.
    fn dealing(&self) -> Option<Bytes> {
        let shared = &self.run.shared;
        let at = shared.position.get();
        let mut dealings = shared.dealings.lock();
        dealings.retain(|&(round, dealer), _| at.awaits_dealing(round, dealer));
        let own = dealings.iter().find(|((_, dealer), _)| *dealer == shared.me);
        let turn = at.committee().index(shared.me)?.checked_rem(dealings.len())?;
        own.or(dealings.iter().nth(turn)).map(|(_, dealing)| dealing.clone())
    }

    /// The position after this block, if that is an era's last. Nobody votes in a term before it has
    /// acknowledged the one before.
    fn ending_era(&self, height: u64) -> Option<EngineState> {
        let at = self.run.shared.position.get();
        (at.height() == height && at.seated().is_some()).then_some(at)
    }

    /// The next era's certificate, unless it does not come within this leader's turn.
    async fn era_after(&self, at: &EngineState) -> Option<Bytes> {
        let shared = &self.run.shared;
        let is_next = |era: &&Certified<Era>| era.unverified().start.height == at.height();
        let certified =
            shared.certified_era.find(|era| era.as_ref().filter(is_next).map(codec::encode));
        shared.host.within(shared.timing.leader_timeout, certified).await.map(Bytes::from)
    }
}

impl Run {
    /// The time between empty blocks. Recoveries and changes of committee count blocks, so neither rests.
    pub(super) fn idle_pause(&self) -> Duration {
        let shared = &self.shared;
        let changes_committee = shared.position.read(|at| at.handover().is_some());
        if changes_committee || !self.nonces().is_empty() || !shared.application.can_rest() {
            return shared.timing.idle_block;
        }
        shared.timing.resting_block()
    }
}
