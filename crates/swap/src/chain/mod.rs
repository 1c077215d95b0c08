//! The EVM chain: its keys, the contract in `contract/Swaps.sol`, and a node that reads and writes it.

mod contract;
mod key;
mod node;
mod nonces;
mod rpc;

pub use self::contract::{CONTRACT, Call, Condition, Terms};
pub use self::key::{ChainKey, ChainSignature};
pub use self::node::Node;
pub use self::rpc::{ChainError, Rpc};
