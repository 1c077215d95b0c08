//! The connection between a client and a relay, and how its bytes are counted.
//!
//! On the wire it is TLS 1.3 and HTTP/2, over TCP or any other byte stream. Each proxied connection
//! is a `CONNECT` stream. One more stream carries [`wire`] messages: channels and receipts from the
//! client, acknowledgements from the relay. Ledger requests are `POST`s, and need no channel.
//!
//! What is said, and when, is decided by the state machines of `tollgate-session`. A [`Tunnel`] is a
//! [`Link`] that drives the client's; the relay crate drives the relay's.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod error;
mod link;
pub mod monitor;
mod patience;
pub mod punch;
pub mod resume;
mod stream;
pub mod tcp;
pub mod tls;
mod tunnel;

pub use error::TunnelError;
pub use link::{Leg, Link};
pub use patience::waking_timeout;
pub use stream::{Stream, next_message, poll_drained, poll_read_buffered};
pub use tollgate_session::{ChannelUse, Denial, Ending, Payer, Rejection, Target, wire};
pub use tunnel::{Funding, Observer, Options, Status, Tunnel};

/// A reliable byte stream that a tunnel can run over, or that a relay can carry.
pub trait Transport: tokio::io::AsyncRead + tokio::io::AsyncWrite + Send + Unpin + 'static {}

impl<T: tokio::io::AsyncRead + tokio::io::AsyncWrite + Send + Unpin + 'static> Transport for T {}
