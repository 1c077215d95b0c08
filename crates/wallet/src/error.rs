//! What can go wrong in a wallet.

use std::sync::Arc;

use tollgate_platform::files::FileError;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Amount, Refusal};
use tollgate_uplink::CallError;

/// Why a wallet could not do something. Nothing is lost by any of these.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum WalletError {
    #[error(
        "empty wallet: that takes {needed} of credit, and there is {available}; \
         buy some, redeem a gift, or have credit sent to this wallet's account"
    )]
    Empty { needed: Amount, available: Amount },
    #[error("spent gift: its credit has already been taken, or has expired; ask for a new one")]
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
    #[error(
        "only protocol version 4 can keep an old release from paying with this key, so the network's validators must \
         switch to it first; until then, pay without an id"
    )]
    OldNetwork,
    #[error("{}", explain(.0))]
    Ledger(CallError),
    #[error(transparent)]
    File(#[from] Arc<FileError>),
}

/// Why a request was not carried out, or is not known to have been.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum PaymentError {
    #[error("nothing was sent: {0}")]
    Unsent(WalletError),
    #[error(
        "{0} in the account (`tollgate wallet collect` moves any notes and purses there, and `wallet balance` shows any \
         pay that a bond still keeps); nothing was changed"
    )]
    Short(Refusal),
    #[error("nothing was sent, because {0}")]
    MayRepeat(String),
    #[error("nothing was sent, because the ledger keeps no gift of under {0}; give at least that")]
    TinyGift(Amount),
    #[error("nothing was sent, because that id has been used for another payment")]
    ReusedId,
    #[error(
        "nothing was sent, because the ledger does not remember payments from before protocol version 3, and this \
         wallet's history may lack some if it was restored or its key was used elsewhere. Check that no id or list \
         that you will run was paid then without being in `tollgate wallet \
         history`, and run `tollgate wallet confirm-history` once"
    )]
    UnconfirmedHistory,
    /// It was sent, and may yet run.
    #[error("{0}")]
    Unconfirmed(String),
    #[error(
        "it was sent, and has expired with no answer; it may have taken effect before that, so check before trying again"
    )]
    Forgotten,
}

impl From<CallError> for WalletError {
    fn from(error: CallError) -> Self {
        Self::Ledger(error)
    }
}

impl From<WalletError> for PaymentError {
    fn from(error: WalletError) -> Self {
        Self::Unsent(error)
    }
}

impl WalletError {
    /// Whether the ledger gave no answer that can be believed.
    pub fn is_unanswered(&self) -> bool {
        matches!(self, Self::Ledger(CallError::Unanswered(_) | CallError::Forged))
    }

    /// Why the ledger, or only a validator, has said no.
    pub fn refusal(&self) -> Option<Refusal> {
        use CallError::{Refused, Unanswered};
        match self {
            Self::Ledger(Refused(why) | Unanswered(RpcError::NotAdmitted(why))) => Some(*why),
            _ => None,
        }
    }

    pub(crate) fn is(&self, error: &RpcError) -> bool {
        matches!(self, Self::Ledger(CallError::Unanswered(own)) if own == error)
    }

    /// Whether it says that there is nothing to take from a gift.
    pub fn is_empty_gift(&self) -> bool {
        matches!(self, Self::SpentGift | Self::UnconfirmedGift | Self::SmallGift { .. })
    }
}

/// A wallet asks only for what the next block would answer, so "not yet" means that no block has come.
fn explain(error: &CallError) -> String {
    match error {
        CallError::Unanswered(RpcError::NotYet) => {
            "the ledger is confirming nothing, probably because too many validators or witnesses are down; try again later".into()
        }
        error => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_halted_ledger_is_named_as_the_cause() {
        let told = WalletError::Ledger(RpcError::NotYet.into()).to_string();
        assert!(told.starts_with("the ledger is confirming nothing"), "{told}");
    }
}
