//! One multipath QUIC session from a client to an exit, with no sockets and no clock.
//!
//! QUIC's paths are used as *lanes*: packet number spaces that all have the same made-up address.
//! The session, not the library, decides when a lane sends and which [`Route`] carries its packets.
//!
//! - Lane 0 has everything urgent: acknowledgements, datagrams and short bursts of streams. Its
//!   packets are copied onto several routes, and QUIC drops the copies.
//! - Each other lane has bulk data for one route. If that route dies, a ping for the lane is sent on
//!   another, and its acknowledgement makes QUIC send again all that the lane had in flight.

mod config;
mod controller;
mod lane;
mod outbox;
mod routes;
mod session;

pub use config::{PACKET_BYTES, client_config, server_config};
pub use noq_proto::StreamId;
pub use routes::{Carrier, Route};
pub use session::{Event, Read, Session, Transmit};
