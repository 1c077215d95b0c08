//! Carrying bytes: from an accepted connection to its destinations.
//!
//! One task serves a connection and all its streams, so a byte never crosses between threads.

mod control;
mod decoy;
mod egress;
mod ledger;
mod lobby;
mod meeting;
mod meter;
mod own_network;
mod pipe;
mod prompt;
pub(crate) mod session;

pub(crate) use decoy::Decoy;
pub use egress::{Dial, Internet};
pub(crate) use ledger::Rations;
pub(crate) use lobby::Lobby;
pub(crate) use meeting::{Switchboard, reflect};
pub use meter::Customer;
pub(crate) use meter::Meter;
pub(crate) use own_network::record_public_address;
