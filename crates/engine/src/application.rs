//! What the engine asks of the program whose blocks it orders.

use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_protocol::{
    Digest, Era, EraNumber, NetworkId, NoteRequest, Statement, ValidatorId, codec,
};

use crate::{Block, BlockCopy};

/// Fills blocks, judges other validators' blocks, and decides what this validator signs.
///
/// These are called on the engine's threads, and their futures may be dropped at any point.
#[async_trait]
pub trait Application: Send + Sync + 'static {
    /// The payload of a block that this validator leads: at most [`MAX_PAYLOAD_BYTES`], and empty
    /// if there is nothing to do. After an empty answer the engine asks again when it is woken
    /// ([`Engine::wake`]), and once more before it proposes an idle block.
    ///
    /// `ancestors`, oldest first, are the blocks between the last acknowledged one and the new one.
    /// Neither they nor the proposal need ever become final, so keep what is proposed until it
    /// comes back through the [`Log`]. It must not block.
    ///
    /// [`MAX_PAYLOAD_BYTES`]: crate::MAX_PAYLOAD_BYTES
    /// [`Engine::wake`]: crate::Engine::wake
    /// [`Log`]: crate::Log
    fn propose(&self, ancestors: &[Block]) -> Bytes;

    /// Whether nothing waits for the log's clock just now, so that empty blocks can be far apart. Work
    /// that arrives is still proposed at once. It must not block.
    fn can_rest(&self) -> bool {
        false
    }

    /// Whether something is due that this validator's block should have, and that would come well before the next
    /// leader's turn, which is two such `step`s away. The engine then asks again instead of proposing, for as long as
    /// the view's timeout has room. It must not block.
    fn is_worth_waiting(&self, _step: Duration) -> bool {
        false
    }

    /// Whether this validator may take part in making blocks now. After a start the engine asks before it ends a
    /// [`Standstill`](crate::Standstill), since old copies of a quorum's disks look sound to it. It must not block.
    fn may_vote(&self) -> bool {
        true
    }

    /// Whether this validator, if it may vote, has reason to make a block in its turn. It must not block.
    fn may_propose(&self) -> bool {
        true
    }

    /// Whether blocks must repeat their parents' time for now. It must not block.
    fn holds_time(&self) -> bool {
        false
    }

    /// Whether to vote for a block. Every final block passed this on more than a third of the
    /// validators, so waiting here until the data that it names is durable keeps that data alive.
    /// `false` must mean that no honest validator would ever accept it. To abstain, keep waiting.
    async fn verify(&self, block: &Block) -> bool;

    /// Shows a block that has been proposed, with its digest and its parent's. It may be invalid, may never become
    /// final, and may be shown twice. It must not block.
    fn see(&self, _block: &Block, _digest: Digest, _parent: Digest) {}

    /// Shows a proposed block that has passed [`Self::verify`], with the copy that it will have if it becomes final.
    /// It must not block.
    fn see_valid(&self, _block: &Block, _copy: BlockCopy) {}

    /// Says that a quorum has voted for a block, however far execution lags. Only a validator that votes is told, and
    /// not of every block. It must not block.
    fn see_quorum(&self, _digest: Digest, _quorum: Quorum) {}

    /// Whether to help another validator sign something that this one has not been asked to sign,
    /// or has forgotten. `evidence` is the asker's own, and as untrusted as the subject.
    ///
    /// It may wait up to two seconds to catch up with the asker, who also asks again.
    async fn endorse(&self, subject: &Subject, evidence: &[u8]) -> bool;

    /// Fills in the witnesses and the start of the era that follows the last acknowledged block, alike on every
    /// validator. This one helps to certify that era on return, so it must wait for whatever a certificate waits for.
    async fn complete_era(&self, draft: Era) -> Era;

    /// Whether only the committee may learn this subject's signature, or that it was signed.
    /// Nominees and former members follow the log, and are given any other that they ask for.
    fn is_confidential(&self, _subject: &Subject) -> bool {
        false
    }

    /// Whether strangers can have statements like this signed in any number. Those share a few threads,
    /// so that they hold up no others, and may be [declined](crate::Engine::sign_unless_busy).
    fn is_on_request(&self, _subject: &Subject) -> bool {
        false
    }

    /// Whether this validator, once it has executed the log, has all else that a member needs. A
    /// nominee accepts no key shares until then, and so is not admitted.
    fn is_ready_to_join(&self) -> bool {
        true
    }
}

/// What a quorum's votes have made of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// They found it valid, and not ahead of their clocks.
    Notarized,
    /// It is final, and so are its ancestors.
    Finalized,
}

/// Something for the validators to sign together.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub enum Subject {
    /// A [`Statement`], for the network's key.
    Statement {
        /// Its [`Statement::DOMAIN`].
        domain: String,
        /// Its [`Statement::message`].
        message: Vec<u8>,
        /// Its [`Statement::IS_LASTING`].
        is_lasting: bool,
    },
    /// Blinded notes, for the mint's keys of the era in which they were paid for. No other era's sign them.
    Notes(EraNumber, Vec<NoteRequest>),
}

impl Subject {
    /// The one era whose keys may sign it, if there is such.
    pub(crate) fn era(&self) -> Option<EraNumber> {
        match self {
            Self::Statement { .. } => None,
            Self::Notes(era, _) => Some(*era),
        }
    }

    /// The subject that stands for a statement.
    pub fn of<T: Statement>(network: NetworkId, statement: &T) -> Self {
        let message = statement.message(network);
        Self::Statement { domain: T::DOMAIN.into(), message, is_lasting: T::IS_LASTING }
    }

    /// The statement, if this is exactly one of that type for that network.
    pub fn statement<T: Statement + borsh::BorshDeserializeBounded>(
        &self,
        network: NetworkId,
    ) -> Option<T> {
        let Self::Statement { message, .. } = self else { return None };
        let (_, statement): (NetworkId, T) = codec::decode(message, message.len()).ok()?;
        (Self::of(network, &statement) == *self).then_some(statement)
    }
}

/// A message that another validator's application sent with [`Engine::send`].
///
/// [`Engine::send`]: crate::Engine::send
#[derive(Clone, Debug)]
pub struct PeerMessage {
    /// Who sent it. That is authenticated, but it may be a mere candidate, or a liar.
    pub from: ValidatorId,
    /// What it says.
    pub body: Bytes,
}
