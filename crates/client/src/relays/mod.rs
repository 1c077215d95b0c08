//! The relays that a client knows: choosing among them, learning more, and using them to reach the
//! ledger.

pub(crate) mod access;
mod greeting;
mod links;
pub(crate) mod roster;
pub(crate) mod survey;

use std::time::Duration;

use tollgate_protocol::ByteCount;
use tollgate_tunnel::TunnelError;

/// Why a client passed a relay over, or left it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Departure {
    #[error(transparent)]
    Failed(#[from] TunnelError),
    #[error("it is crowded or stopping, and has asked its users to move on")]
    Draining,
    #[error("it answers, but {0}")]
    Stalling(Stall),
    #[error("it is much slower than other relays have been")]
    Slow,
    #[error("it delivered data that the application found to be wrong")]
    BadData,
    #[error("its score has fallen behind those of other relays")]
    Outscored,
    #[error("its channels are spent, and no new one could be opened")]
    Unfunded,
    #[error("the ledger could not be reached through it, or does not know it")]
    NoLedger,
}

/// How a relay that answers pings has let its streams down. Of a run of failures, this is the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Stall {
    /// `backlog` is what it had not passed on of their uploads.
    #[error("its streams bring nothing")]
    Barren { streams: usize, waited: Duration, backlog: ByteCount },
    #[error("it is slow to reach destinations")]
    Hesitant,
    #[error("it fails to reach destinations")]
    Failing,
    #[error("applications keep hanging up on what it brings")]
    Unwanted,
    #[error("it brings junk in place of TLS records")]
    Garbled,
    #[error("no exit could be reached through it")]
    NoExit,
}

impl Stall {
    /// The stall that a stream's failure to open would be, if the relay is to blame.
    pub(crate) fn of(error: &TunnelError) -> Self {
        if *error == TunnelError::Silent { Self::Hesitant } else { Self::Failing }
    }
}

impl Departure {
    /// Whether the relay still carries traffic.
    pub(crate) fn is_bearable(&self) -> bool {
        matches!(self, Self::Draining | Self::Slow | Self::Outscored)
    }

    /// Whether this is how a relay's old address would answer.
    pub(crate) fn may_have_moved(&self) -> bool {
        use TunnelError::{Denied, Handshake, NotARelay, Silent, Unreachable};
        matches!(self, Self::Failed(Unreachable(_) | Handshake(_) | NotARelay | Silent | Denied(_)))
    }

    /// Whether an honest relay would never have done this.
    pub(crate) fn is_cheating(&self) -> bool {
        use TunnelError::{BadMessage, FalseAcknowledgement, FalseTotal};
        matches!(
            self,
            Self::BadData | Self::Failed(FalseTotal | FalseAcknowledgement | BadMessage(_))
        )
    }
}
