//! One session from a client to a relay, over several connections at once.
//!
//! A [`Session`] carries streams and datagrams over *lanes*. A lane is one way to the peer: a TLS
//! connection or a flow of UDP packets, either direct or through a first hop. As in multipath QUIC,
//! each stream has its own offsets and each lane its own packet numbers, so any lane can send what
//! another has lost. A packet is built only when its lane can take it, so nothing urgent waits
//! behind bytes that have not left yet.
//!
//! The session has no sockets, no clock and no randomness. Its host passes in packets and the time.

mod black_hole;
mod clean;
mod congestion;
mod datagrams;
mod delivery;
mod duty;
mod echo;
mod fallback;
mod frame;
mod frugal;
mod header;
mod inbound;
mod jam;
mod lane;
mod limits;
mod ordered_window;
mod parity;
mod path;
mod pause;
mod ranges;
mod recv;
mod seal;
mod send;
mod session;
mod splices;
mod streams;

pub use frugal::{FRUGAL_ACK_DELAY, FRUGAL_FRAME_DELAY};
pub use header::PADDING;
pub use lane::{Carrier, Counts, LaneId, LaneStats, MAX_ORDERED_PACKET, Role};
pub use parity::PARITY_OVERHEAD;
pub use path::USUAL_DATAGRAM_PACKET;
pub use recv::Read;
pub use seal::{PacketKeys, Seal};
pub use send::SendState;
pub use session::{Session, Side};
pub use splices::Splices;
pub use streams::{CONTROL, MAX_HEAD_BYTES, Outgoing, StreamId, Streams};

/// The time since any fixed moment.
pub type Time = std::time::Duration;

/// The peer broke the protocol, and the session must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// A packet could not be parsed.
    #[error("the peer sent a malformed packet")]
    Malformed,
    /// It acknowledged or took something that was never sent.
    #[error("the peer acknowledged more than was sent")]
    FalseAck,
    /// It sent more than a window allows, or bytes after a stream's end.
    #[error("the peer sent more than it may")]
    Overflow,
    /// It opened too many streams.
    #[error("the peer opened too many streams")]
    TooManyStreams,
}
