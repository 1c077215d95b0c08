//! Carrying bytes: from an accepted connection to its destinations.
//!
//! One task serves a session, with all its connections and streams, so a byte never crosses between threads.

mod admission;
mod allowance;
mod backlog;
mod consent;
mod control;
mod cover;
mod datagram;
mod dial_limits;
mod egress;
mod hellos;
mod lanes;
mod ledger;
mod meter;
mod open_exits;
mod overhead;
mod own_network;
mod pipe;
mod port_log;
mod priority;
mod quarantine;
mod rendezvous;
mod resolver;
mod server;
mod shared_ports;
mod shown_eras;
mod sink;
mod source_address;
mod udp;
mod udp_ports;
mod udp_search;
mod uploads;
mod visitor;

pub(crate) use admission::Admission;
pub(crate) use backlog::Backlog;
pub(crate) use control::{Control, Lookups};
pub(crate) use cover::Cover;
pub use cover::{check_cover, cover_has_http3};
pub use egress::{Dial, Internet};
pub(crate) use lanes::Tickets;
pub(crate) use ledger::LedgerProxy;
pub use ledger::forward_request;
pub use meter::PayingClient;
pub(crate) use overhead::Overhead;
pub(crate) use own_network::{AddressGuard, record_public_address, recorded_public_address};
pub(crate) use pipe::Pipes;
pub(crate) use priority::{Priority, probe_window};
pub(crate) use rendezvous::RendezvousService;
pub(crate) use server::{Server, Services};
pub(crate) use udp::UdpService;
