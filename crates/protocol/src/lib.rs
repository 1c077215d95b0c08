//! What Tollgate's nodes say to each other, and how each thing said is checked.
//!
//! Everything here has one canonical binary encoding ([`codec`]), which is what gets hashed and
//! signed. There are two kinds of signature. A person or node signs with Ed25519 ([`Signed`],
//! [`Receipt`]). The validators together sign with their [`Era`]'s threshold key ([`Certified`]). Both name a
//! domain and the network, so no signature can be moved to another purpose or place.
//!
//! `docs/protocol.md` is the specification, and `docs/spec` has its test vectors.

#[macro_use]
mod macros;

mod account;
mod address;
mod allowance;
mod amount_text;
mod attestation;
mod blocking;
mod bls_batch;
pub mod census;
mod certificate;
mod chain_address;
mod channel;
pub mod codec;
mod copies_file;
mod copy;
mod digest;
mod disguise;
mod draw;
mod draw_changes;
mod epoch;
mod era;
mod exit_policy;
mod gateway;
mod gifts;
mod head;
mod homes;
mod hosting_list;
mod keys;
mod lottery;
pub mod merkle;
mod network;
mod note;
mod outcome;
pub mod parallel;
mod params;
mod policy;
mod purse;
mod receipt;
mod report;
pub mod rpc;
mod signed;
mod swap;
mod team;
pub mod testing;
mod transaction;
mod units;
mod usage;
mod validator_list;
mod version;
mod work;

pub use account::BadAccount;
pub use address::*;
pub use allowance::*;
pub use amount_text::BadAmount;
pub use attestation::*;
pub use blocking::*;
pub use certificate::*;
pub use chain_address::*;
pub use channel::*;
pub use copies_file::{CopiesHeader, FiledCopy, FinalHead};
pub use copy::{OfferedCopy, ReturnedCopies};
pub use digest::*;
pub use disguise::*;
pub use draw::*;
pub use draw_changes::*;
pub use epoch::*;
pub use era::*;
pub use exit_policy::*;
pub use gateway::*;
pub use gifts::*;
pub use head::*;
pub use homes::*;
pub use hosting_list::*;
pub use keys::*;
pub use lottery::*;
pub use network::*;
pub use note::*;
pub use outcome::*;
pub use params::*;
pub use policy::*;
pub use purse::*;
pub use receipt::*;
pub use report::*;
pub use signed::*;
pub use swap::*;
pub use team::*;
pub use transaction::*;
pub use units::*;
pub use usage::*;
pub use validator_list::*;
pub use version::*;
pub use work::*;
