//! Messages between validators: authenticated, private, in no fixed order, and allowed to be lost.
//!
//! Each kind of message has a [`Topic`], with a limit on its size and on how much one sender may
//! have waiting in it. So a flood harms only its sender's own messages. Under the topics is a
//! [`Transport`]: Commonware's authenticated TCP connections, or a simulated network.

mod adapter;
mod coalescing;
mod mux;
mod preauth;
mod queue;
mod right_of_way;
pub(crate) mod tcp;
pub(crate) mod whereabouts;

use std::sync::Arc;

use bytes::Bytes;
use tollgate_protocol::ValidatorId;

pub(crate) use self::adapter::Link;
pub(crate) use self::mux::Mux;
pub use self::preauth::MAX_SOCKETS;
pub(crate) use self::preauth::{Guarded, Password, PreAuth};
pub(crate) use self::queue::{Inbound, Queue};
use crate::block::MAX_BLOCK_BYTES;

/// The most that an application can send in one message.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// A kind of message. On the first three, each begins with its term, as eight big-endian bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// Simplex's votes.
    Votes,
    /// Simplex's certificates.
    Certificates,
    /// Simplex's requests for certificates that it missed, and their answers.
    Repair,
    /// Proposed blocks.
    Blocks,
    /// Requests for blocks that were missed, and their answers.
    Backfill,
    /// How far each validator is, and what it remembers of the others.
    Gossip,
    /// Parts of threshold signatures, and requests for them.
    Signing,
    /// Shares on their way to a new committee.
    Dealing,
    /// The application's own messages.
    Application,
    /// Word that a vote to finalize is ready to be sent.
    Pledges,
}

impl Topic {
    /// Every topic, in the order of their numbers.
    pub const ALL: [Self; 10] = [
        Self::Votes,
        Self::Certificates,
        Self::Repair,
        Self::Blocks,
        Self::Backfill,
        Self::Gossip,
        Self::Signing,
        Self::Dealing,
        Self::Application,
        Self::Pledges,
    ];

    /// The largest message.
    pub const fn max_bytes(self) -> usize {
        match self {
            Self::Votes | Self::Pledges => 256,
            Self::Certificates | Self::Repair => 16 << 10,
            Self::Signing | Self::Dealing => 128 << 10,
            // A block may travel with its certificate.
            Self::Blocks | Self::Backfill | Self::Gossip => MAX_BLOCK_BYTES + (16 << 10),
            Self::Application => MAX_MESSAGE_BYTES,
        }
    }

    /// How much may be waiting from one peer, and as much again to go to it.
    const fn budget_bytes(self) -> usize {
        match self {
            Self::Votes | Self::Certificates | Self::Repair | Self::Pledges => 1 << 20,
            Self::Dealing => 256 << 10,
            Self::Signing | Self::Gossip => 8 << 20,
            Self::Blocks | Self::Backfill => 32 << 20,
            Self::Application => 64 << 20,
        }
    }

    const fn is_by_term(self) -> bool {
        matches!(self, Self::Votes | Self::Certificates | Self::Repair)
    }

    /// Whether it overtakes the other topics on a busy connection.
    const fn is_urgent(self) -> bool {
        !matches!(self, Self::Backfill | Self::Application)
    }
}

/// Carries messages to other validators.
pub trait Transport: Send + Sync + 'static {
    /// Sends without waiting. The message is within its topic's limit.
    fn send(&self, topic: Topic, to: &[ValidatorId], body: Bytes);
}

/// Sees every message between an engine and its [`Transport`], and decides what becomes of it.
pub trait Interceptor: Send + Sync + 'static {
    /// Is given what the engine wants sent, to pass on to the transport now, later or never.
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>);

    /// Whether a message that has arrived should reach the engine.
    fn incoming(&self, _topic: Topic, _from: ValidatorId, _body: &Bytes) -> bool {
        true
    }
}
