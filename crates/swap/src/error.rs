//! What can go wrong in a trade.

use tollgate_platform::files::FileError;
use tollgate_protocol::{AccountId, Amount, ChainAddress};
use tollgate_uplink::CallError;

use crate::chain::ChainError;
use crate::{BadDecimal, Decimal};

/// Why a trade was not begun, or is held up. Nothing is lost by any of these.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum SwapError {
    #[error("no exchange trades {0} on those terms just now; look at the offers")]
    NoOffer(Amount),
    #[error("exchanges take more than one token, so name an exchange; look at the offers")]
    SeveralTokens,
    #[error("that takes {needed} with its fee, and the account has {available}")]
    TooLittleCredit { needed: Amount, available: Amount },
    #[error("send {missing} of the chain's own coin to {address}, for gas")]
    NoGas { address: ChainAddress, missing: Decimal },
    #[error("selling takes a node of the token's chain that you trust; give its JSON-RPC address")]
    NoNode,
    #[error("{0} is a contract that cannot pass tokens on; give your own address")]
    NotYourAddress(ChainAddress),
    #[error("fees would take too much; pass on at least {} MB at a time", .0.0.div_ceil(1_000_000))]
    TooOften(Amount),
    #[error("listing an offer costs a fee; send some credit to {}", .0.to_bech32m())]
    Unlisted(AccountId),
    #[error(
        "the swap contract is being deployed; trading starts once the chain has made that final"
    )]
    Deploying,
    #[error(
        "unpaid orders have nearly filled their room; swaps and refunds go on, and trading resumes once enough have lapsed"
    )]
    Flooded,
    #[error("refunds go on, and trading resumes once the disk works: {0}")]
    DiskFailing(String),
    #[error("that id has been used for another swap, here or by another copy of this key")]
    ReusedId,
    #[error("{0}")]
    MayRepeat(String),
    #[error("the wallet's history could not be checked, so nothing was sold: {0}")]
    Unchecked(String),
    #[error(
        "this wallet has lately sold {0} already; to sell as much again, add --id and a new name"
    )]
    JustSold(Amount),
    #[error(
        "a sale of {0}, paid to {1}, is under way on other terms; to make another too, add --id and a new name"
    )]
    OtherSale(Amount, ChainAddress),
    #[error("a swap cannot be seen through; put its file back from a backup, or move it away: {0}")]
    Unreadable(String),
    #[error("the seller has taken back the credit that this secret would have opened")]
    TakenBack,
    #[error("that secret opens the lock of none of this wallet's purchases")]
    WrongPreimage,
    #[error(
        "the stop is saved beside this key, but no relay has looked there yet; to be sure, run this in the relay's folder"
    )]
    RelayNotFound,
    #[error("bad configuration: {0}")]
    Invalid(&'static str),
    #[error(transparent)]
    Price(#[from] BadDecimal),
    #[error("the ledger: {0}")]
    Ledger(#[from] CallError),
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error(transparent)]
    File(#[from] FileError),
}

impl SwapError {
    pub(crate) fn if_any_is(unreadable: &[FileError]) -> Result<(), Self> {
        unreadable.first().map_or(Ok(()), |error| Err(Self::Unreadable(error.to_string())))
    }
}
