//! The EVM chain: its keys, the contract in `contract/Swaps.sol`, and a node that reads and writes it.

mod answer;
mod claims;
mod contract;
mod key;
mod node;
mod nonces;
mod rpc;
mod sender;
mod vaults;

pub(crate) use self::claims::ClaimLog;
pub use self::contract::{CONTRACT, Call, Condition, Terms};
pub use self::key::{ChainKey, ChainSignature};
pub use self::node::Node;
pub use self::rpc::{ChainError, Rpc};
pub(crate) use self::vaults::{Depth, Readings};
