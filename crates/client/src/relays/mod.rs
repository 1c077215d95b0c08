//! The relays that a client knows: learning of them, and using them to reach the ledger.

pub(crate) mod access;
pub(crate) mod complaints;
pub(crate) mod dial_log;
pub(crate) mod directory;
pub(crate) mod entry;
mod freeze_bypass;
mod greeting;
pub(crate) mod links;
mod longevity;
pub(crate) mod membership;
mod release;
pub(crate) mod roster;

use tollgate_session::paths::{EndCause, Stall};
use tollgate_transport::TunnelError;

/// Why a client's session with a relay, or an attempt at one, ended. Only cheating costs the relay
/// its channels: after any of the others it can be used again without the ledger.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum FailureReason {
    #[error(transparent)]
    Failed(#[from] TunnelError),
    #[error("it is stopping, and has asked its users to move on")]
    Draining,
    #[error("it answers, but {0}")]
    Stalling(Stall),
    #[error("it is blocked: a firewall freezes each connection to it after a few kB")]
    Frozen,
    #[error("it is much slower than the other relays in use")]
    Slow,
    #[error("it delivered data that the application found to be wrong")]
    BadData,
    #[error("its channels are spent, and no new one could be opened")]
    Unfunded,
    #[error("the ledger would not open a channel to it")]
    NoLedger,
}

impl FailureReason {
    /// Whether this is how a relay's old address would answer.
    pub(crate) fn may_have_moved(&self) -> bool {
        use TunnelError::{Denied, Handshake, NotARelay, Silent, Unreachable};
        matches!(self, Self::Failed(Unreachable(_) | Handshake(_) | NotARelay | Silent | Denied(_)))
    }

    pub(crate) fn cause(&self) -> EndCause {
        use TunnelError::{BadMessage, FalseAcknowledgement, FalseTotal};
        match self {
            Self::BadData | Self::Failed(FalseTotal | FalseAcknowledgement | BadMessage(_)) => {
                EndCause::Cheated
            }
            _ => EndCause::Failed,
        }
    }
}
