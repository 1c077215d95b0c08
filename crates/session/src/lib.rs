//! The data plane's logic, with no sockets, clocks or ambient randomness.
//!
//! Every type here is a state machine. Its `handle_*` methods take events and the current time, and
//! its `poll_*` methods return what should be done and when to call again. The `transport`, `client`
//! and `relay` crates drive them over real connections, and tests drive them on virtual time.
//!
//! - [`wire`] is what the two ends of a session say to each other.
//! - [`ClientSession`] is the client's end. Its [`Payer`] signs for what the application has taken,
//!   and its [`Liveness`] measures the round trip and notices silence.
//! - [`lanes::LanePlan`] decides how many connections a session has.
//! - [`paths::Pool`] decides which relays a client connects to, and which carries each connection.
//! - [`relay::Sessions`] is the relay's end of all its sessions, with the channels that pay for them.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod cancelled;
mod client;
mod delivery;
mod jitter;
pub mod lanes;
mod liveness;
pub mod paths;
mod payer;
pub mod relay;
pub mod wire;

pub use client::{ClientSession, Offer, Output, SessionError};
pub use jitter::Jitter;
pub use liveness::{Liveness, Responsiveness};
pub use payer::{ChannelUse, Payer};
pub use wire::{Denial, Ending, Rejection, Target};
