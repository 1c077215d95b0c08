//! Carrying bytes: from an accepted connection to its destinations.
//!
//! One task serves a connection and all its streams, so a byte never crosses between threads.

mod admission;
mod backlog;
mod blocked_uploads;
mod control;
mod cover;
mod datagram;
mod dial_limits;
mod egress;
mod ledger;
mod meter;
mod overhead;
mod own_network;
mod pipe;
mod priority;
mod rendezvous;
mod replay;
mod resolver;
mod resume;
mod server;
mod sink;
mod site;
mod small_frames;
mod source_address;
mod write_through;

pub(crate) use admission::Admission;
pub(crate) use backlog::Backlog;
pub(crate) use control::{Control, Lookups};
pub(crate) use cover::Cover;
pub use cover::check_cover;
pub use egress::{Dial, Internet};
pub(crate) use ledger::LedgerProxy;
pub use ledger::forward_request;
pub use meter::PayingClient;
pub(crate) use overhead::Overhead;
pub(crate) use own_network::{AddressGuard, record_public_address, recorded_public_address};
pub(crate) use pipe::Pipes;
pub(crate) use priority::Priority;
pub(crate) use rendezvous::{RendezvousService, reflect};
pub(crate) use resume::Tickets;
pub(crate) use server::{Server, Services};
