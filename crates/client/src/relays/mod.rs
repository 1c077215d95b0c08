//! The relays that a client knows: choosing among them, learning more, and using them to reach the
//! ledger.

pub(crate) mod access;
mod greeting;
mod links;
pub(crate) mod roster;
pub(crate) mod survey;

use tollgate_tunnel::TunnelError;

/// Why a client passed a relay over, or left it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Departure {
    #[error(transparent)]
    Failed(#[from] TunnelError),
    #[error("it is crowded or stopping, and has asked its users to move on")]
    Draining,
    #[error("it answers, but its streams keep failing or bring nothing")]
    Stalling,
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

impl Departure {
    /// Whether the relay still carries traffic.
    pub(crate) fn is_bearable(&self) -> bool {
        matches!(self, Self::Draining | Self::Slow | Self::Outscored)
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
