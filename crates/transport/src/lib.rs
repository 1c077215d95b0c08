//! The connection between a client and a relay, and how its bytes are counted.
//!
//! On the wire it is one or more TLS 1.3 connections, over TCP or any other byte stream, with a [`link`]
//! across them. Each proxied connection is a stream of the link. Its control stream carries [`wire`]
//! messages: channels and receipts from the client, acknowledgements from the relay.
//!
//! What is said, and when, is decided by the state machines of `tollgate-session`. A [`Tunnel`] is a
//! [`RelayConnection`] that drives the client's; the relay crate drives the relay's.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod brake;
mod buffer;
mod connection;
pub mod ending;
mod error;
pub mod http3;
mod io;
mod jam;
mod lanes;
pub mod link;
mod mask;
pub mod monitor;
mod pacer;
pub mod padding;
mod probe_rtt;
pub mod punch;
mod site;
mod stream;
pub mod tcp;
mod timeout;
pub mod tls;
mod tunnel;
mod udp_dialer;
mod wake_gate;

pub use buffer::Buffer;
pub use connection::{Leg, RelayConnection};
pub use error::TunnelError;
pub use io::{MessageSender, Transport, next_message, poll_read_buffered, subslices, total_length};
pub use link::{Link, LinkError, RawStream};
pub use pacer::DialPacer;
pub use site::SiteStream;
pub use stream::Stream;
pub use timeout::waking_timeout;
pub use tollgate_session::{ChannelUse, Denial, Ending, Payer, Rejection, Target, wire};
pub use tunnel::{Funding, ReceiptObserver, Tunnel, TunnelOptions, TunnelStatus};
pub use wake_gate::WakeGate;
