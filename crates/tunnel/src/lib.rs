//! The connection between a client and a relay, and how its bytes are counted.
//!
//! On the wire it is TLS 1.3 and HTTP/2, over TCP or any other byte stream. Each proxied connection
//! is a `CONNECT` stream. One more stream carries [`wire`] messages: channels and receipts from the
//! client, acknowledgements from the relay. Ledger requests are `POST`s, and need no channel.
//!
//! Counting is done by two state machines with no sockets or clocks. The client's [`Payer`] signs
//! for what its application has taken, and the relay's [`Tab`] decides how far ahead of those
//! signatures it may run. [`Tunnel`] is a [`Link`] driven by a `Payer`; the relay crate drives the
//! `Tab`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod error;
mod link;
mod loss;
mod patience;
mod payer;
pub mod punch;
mod stream;
mod tab;
pub mod tcp;
pub mod tls;
mod tunnel;
pub mod wire;

pub use error::TunnelError;
pub use link::Link;
pub use loss::{Advice, Loss};
pub use patience::waking_timeout;
pub use payer::{ChannelUse, Payer};
pub use stream::{Stream, poll_drained, poll_read_buffered};
pub use tab::{Account, CreditRule, Tab};
pub use tunnel::{Funding, Observer, Options, Status, Tunnel};
pub use wire::{Denial, Ending, Rejection, Target};

/// A reliable byte stream that a tunnel can run over, or that a relay can carry.
pub trait Transport: tokio::io::AsyncRead + tokio::io::AsyncWrite + Send + Unpin + 'static {}

impl<T: tokio::io::AsyncRead + tokio::io::AsyncWrite + Send + Unpin + 'static> Transport for T {}

#[cfg(test)]
mod metering_tests;
