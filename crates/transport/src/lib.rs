//! The connection between a client and a relay, and how its bytes are counted.
//!
//! On the wire it is TLS 1.3 and HTTP/2, over TCP or any other byte stream. Each proxied connection
//! is a `CONNECT` stream. One more stream carries [`wire`] messages: channels and receipts from the
//! client, acknowledgements from the relay. Ledger requests are `POST`s, and need no channel.
//!
//! What is said, and when, is decided by the state machines of `tollgate-session`. A [`Tunnel`] is a
//! [`RelayConnection`] that drives the client's; the relay crate drives the relay's.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod arrivals;
mod connection;
mod error;
mod inbox;
mod io;
mod mask;
pub mod monitor;
pub mod padding;
pub mod punch;
pub mod resume;
mod stream;
pub mod tcp;
mod timeout;
pub mod tls;
mod tunnel;
mod upload_turns;

pub use connection::{Leg, RelayConnection};
pub use error::TunnelError;
pub use io::{MessageSender, Transport, next_message, poll_drained, poll_read_buffered};
pub use stream::Stream;
pub use timeout::waking_timeout;
pub use tollgate_session::{ChannelUse, Denial, Ending, Payer, Rejection, Target, wire};
pub use tunnel::{Funding, ReceiptObserver, Tunnel, TunnelOptions, TunnelStatus};
