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
mod resume;
mod server;

pub(crate) use control::{Control, Lookups};
pub(crate) use decoy::Decoy;
pub use egress::{Dial, Internet};
pub(crate) use ledger::LedgerProxy;
pub(crate) use lobby::Lobby;
pub(crate) use meeting::{MeetingPoint, reflect};
pub use meter::Customer;
pub(crate) use own_network::record_public_address;
pub(crate) use pipe::Pipes;
pub(crate) use resume::Tickets;
pub(crate) use server::{Server, Services};
