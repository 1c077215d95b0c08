//! What this validator proposes, votes for and signs when the engine asks.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_directory::DirectorySecret;
use tollgate_engine::{Application, Block, BlockCopy, Quorum, Subject, Watch};
use tollgate_protocol::{
    Beacon, Checkpoint, Digest, Disowned, EpochSummary, Era, Head, RoutedPrefix, Statement,
    ValidatorList,
};

use crate::execution::era;
use crate::recovery::machine::Files;
use crate::recovery::phase::Standing;
use crate::storage::snapshot::SnapshotDigest;
use crate::timers;
use crate::validator::Validator;
use crate::wire::batch::Payload;

/// How long a validator that is a block behind its asker takes to make up its mind.
const ENDORSE_WITHIN: Duration = Duration::from_secs(2);

/// The tip is up to one resting block old, and the next comes one later.
const WAKE_BEFORE_EPOCH_END_MS: u64 = 1_500;

/// The engine needs this before it starts, and the validator needs the engine. Until the validator
/// exists, and after it is gone, it proposes nothing and abstains.
#[derive(Default)]
pub struct EngineAdapter(Watch<Weak<Validator>>);

impl EngineAdapter {
    pub fn attach(&self, validator: &Arc<Validator>) {
        self.0.set(Arc::downgrade(validator));
    }
}

#[async_trait]
impl Application for EngineAdapter {
    fn propose(&self, ancestors: &[Block]) -> Bytes {
        let Some(validator) = self.0.read(Weak::upgrade) else { return Bytes::new() };
        let Validator { context, mempool, grace, .. } = &*validator;
        let drained = grace.signatures(&context.committee());
        let witnesses = context.recover(|recovery, view| recovery.to_name(view.chain));
        Payload { drained, signal: context.signal(), witnesses, batches: mempool.select(ancestors) }
            .encode()
    }

    /// Only the end of an epoch, and its grace, wait for empty blocks.
    fn can_rest(&self) -> bool {
        let Some(validator) = self.0.read(Weak::upgrade) else { return false };
        let tip = validator.context.tip();
        tip.closing().is_none() && tip.epoch_ends.ms_since(tip.time) > WAKE_BEFORE_EPOCH_END_MS
    }

    fn is_worth_waiting(&self, step: Duration) -> bool {
        self.0.read(Weak::upgrade).is_some_and(|validator| validator.grace.are_signatures_due(step))
    }

    fn may_vote(&self) -> bool {
        self.0.read(Weak::upgrade).is_some_and(|validator| validator.standing().may_vote())
    }

    /// Without witnesses, blocks serve only to name others.
    fn may_propose(&self) -> bool {
        let Some(validator) = self.0.read(Weak::upgrade) else { return false };
        let context = &validator.context;
        context.recover(|recovery, view| {
            recovery.phase(view, Files::default()).standing() != Standing::Reappointing
                || view.since_last_block > timers::REAPPOINTING_BLOCK
                || recovery.to_name(view.chain).is_some()
        })
    }

    fn holds_time(&self) -> bool {
        let Some(validator) = self.0.read(Weak::upgrade) else { return false };
        validator.context.chain.read(|chain| chain.holds_time(validator.context.now()))
    }

    async fn verify(&self, block: &Block) -> bool {
        let Some(payload) = Payload::decode(&block.payload) else { return false };
        let validator = self.0.find(Weak::upgrade).await;
        let network = validator.context.network.id();
        validator.context.progress.until(|at| payload.is_allowed(at.tip.version)).await;
        payload.drained.iter().all(|signed| signed.verify(network).is_ok())
            && validator.mempool.secure(block, &payload).await
    }

    fn see(&self, block: &Block, digest: Digest, parent: Digest) {
        if let Some(validator) = self.0.read(Weak::upgrade) {
            validator.grace.see(block, digest, parent);
        }
    }

    fn see_quorum(&self, digest: Digest, quorum: Quorum) {
        if let Some(validator) = self.0.read(Weak::upgrade) {
            validator.grace.see_quorum(digest, quorum);
        }
    }

    fn see_valid(&self, block: &Block, copy: BlockCopy) {
        if let Some(validator) = self.0.read(Weak::upgrade) {
            validator.heads.proposed(block, copy);
        }
    }

    async fn endorse(&self, subject: &Subject, evidence: &[u8]) -> bool {
        let validator = self.0.find(Weak::upgrade).await;
        let network = validator.context.network.id();
        let once_cosigned = async |agrees: bool| {
            if agrees {
                validator.context.tip_cosigned().await;
            }
            agrees
        };
        let endorses = async {
            if let Subject::Notes(era, notes) = subject {
                validator.mint.endorses(*era, notes, evidence).await
            } else if let Some(checkpoint) = subject.statement(network) {
                validator.certifier.endorses(checkpoint).await
            } else if let Some(head) = subject.statement(network) {
                validator.heads.endorses(&head).await
            } else if let Some(Disowned { head }) = subject.statement(network) {
                once_cosigned(validator.heads.disowns(&head).await).await
            } else if let Some(summary) = subject.statement(network) {
                once_cosigned(validator.archive.endorses(&summary).await).await
            } else if let Some(beacon) = subject.statement(network) {
                once_cosigned(validator.draws.endorses(beacon).await).await
            } else if let Some(seal) = subject.statement(network) {
                validator.snapshots.endorses(seal)
            } else if let Some(list) = subject.statement(network) {
                once_cosigned(validator.list_signer.endorses(&list)).await
            } else if let Some(secret) = subject.statement(network) {
                validator.gateway.endorses_secret(secret)
            } else if let Some(key) = subject.statement(network) {
                validator.gateway.endorses_key(&key).await
            } else if let Some(prefix) = subject.statement(network) {
                validator.directory.endorses(prefix)
            } else {
                subject.statement::<DirectorySecret>(network).is_some()
            }
        };
        validator.context.host.within(ENDORSE_WITHIN, endorses).await.unwrap_or(false)
    }

    async fn complete_era(&self, draft: Era) -> Era {
        let validator = self.0.find(Weak::upgrade).await;
        let context = validator.context.clone();
        let heads = validator.heads.clone();
        drop(validator);
        era::complete(&context, &heads, draft).await
    }

    /// All but what it takes to follow the log and the committee. The rest includes the directory's
    /// secret and relays' IP prefixes, of which even a hash is easily searched for.
    fn is_confidential(&self, subject: &Subject) -> bool {
        let Subject::Statement { domain, .. } = subject else { return false };
        ![
            Checkpoint::DOMAIN,
            Head::DOMAIN,
            Era::DOMAIN,
            EpochSummary::DOMAIN,
            Beacon::DOMAIN,
            SnapshotDigest::DOMAIN,
            ValidatorList::DOMAIN,
        ]
        .contains(&domain.as_str())
    }

    fn is_on_request(&self, subject: &Subject) -> bool {
        matches!(subject, Subject::Statement { domain, .. } if [RoutedPrefix::DOMAIN, Disowned::DOMAIN].contains(&domain.as_str()))
    }

    fn is_ready_to_join(&self) -> bool {
        self.0.read(Weak::upgrade).is_some_and(|validator| validator.is_whole())
    }
}
