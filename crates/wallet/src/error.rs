//! What can go wrong in a wallet.

use std::sync::Arc;

use tollgate_platform::files::FileError;
use tollgate_protocol::Amount;
use tollgate_protocol::rpc::RpcError;
use tollgate_uplink::CallError;

/// Why a wallet could not do something. Nothing is lost by any of these.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum WalletError {
    #[error(
        "empty wallet: that takes {needed} of credit, and there is {available}; \
         redeem a gift, or have credit sent to this wallet's account"
    )]
    Empty { needed: Amount, available: Amount },
    #[error("spent gift: its credit has already been taken; ask for a new one")]
    SpentGift,
    #[error(
        "that gift is empty: this wallet was cut off while taking it, and the ledger can no longer \
         say who got it; if it was this wallet, the credit is in its balance"
    )]
    UnconfirmedGift,
    #[error("that gift holds only {left}, which does not cover the fee for moving it")]
    SmallGift { left: Amount },
    #[error("another copy of this wallet keeps spending its notes; give each device its own")]
    Contested,
    #[error("the wallet has been stopped")]
    Stopped,
    #[error("the data folder belongs to another key or network; choose another folder")]
    ForeignFolder,
    #[error(transparent)]
    Ledger(#[from] CallError),
    #[error(transparent)]
    File(#[from] Arc<FileError>),
}

impl WalletError {
    /// Whether it says that there is nothing to take from a gift.
    pub fn is_empty_gift(&self) -> bool {
        matches!(self, Self::SpentGift | Self::UnconfirmedGift | Self::SmallGift { .. })
    }

    /// Whether any other work would fail in the same way just now.
    pub(crate) fn is_outage(&self) -> bool {
        use RpcError::{Busy, CatchingUp, NotYet, Unreachable};
        matches!(
            self,
            Self::Ledger(CallError::Unanswered(Unreachable | Busy | CatchingUp | NotYet))
        )
    }
}
