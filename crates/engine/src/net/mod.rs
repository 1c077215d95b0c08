//! Messages between validators: authenticated, private, in no fixed order, and allowed to be lost.
//!
//! Each kind of message has a [`Lane`], with a limit on its size and on how much one sender may
//! have waiting in it. So a flood harms only its sender's own messages. Under the lanes is a
//! [`Transport`]: Commonware's authenticated TCP connections, or a simulated network.

mod adapter;
mod door;
mod queue;
mod switchboard;
pub(crate) mod tcp;

use std::sync::Arc;

use bytes::Bytes;
use tollgate_protocol::ValidatorId;

pub(crate) use self::adapter::Link;
pub use self::door::MAX_SOCKETS;
pub(crate) use self::door::{Door, Guarded, Password};
pub(crate) use self::queue::{Parcel, Queue};
pub(crate) use self::switchboard::Switchboard;
use crate::block::MAX_BLOCK_BYTES;

/// The most that an application can send in one letter.
pub const MAX_LETTER_BYTES: usize = 4 << 20;

/// A kind of message. On the first three, each begins with its era, as eight big-endian bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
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
    Reports,
    /// Parts of threshold signatures, and requests for them.
    Signing,
    /// Shares on their way to a new committee.
    Dealing,
    /// The application's own messages.
    Letters,
    /// Word that a vote to finalize is ready to be sent.
    Pledges,
}

impl Lane {
    /// Every lane, in the order of their numbers.
    pub const ALL: [Self; 10] = [
        Self::Votes,
        Self::Certificates,
        Self::Repair,
        Self::Blocks,
        Self::Backfill,
        Self::Reports,
        Self::Signing,
        Self::Dealing,
        Self::Letters,
        Self::Pledges,
    ];

    /// The largest message.
    pub const fn max_bytes(self) -> usize {
        match self {
            Self::Votes | Self::Pledges => 256,
            Self::Certificates | Self::Repair => 16 << 10,
            Self::Signing | Self::Dealing => 128 << 10,
            // A block may travel with its certificate.
            Self::Blocks | Self::Backfill | Self::Reports => MAX_BLOCK_BYTES + (16 << 10),
            Self::Letters => MAX_LETTER_BYTES,
        }
    }

    /// How much may be waiting from one peer, and as much again to go to it.
    const fn budget_bytes(self) -> usize {
        match self {
            Self::Votes | Self::Certificates | Self::Repair | Self::Pledges => 1 << 20,
            Self::Dealing => 256 << 10,
            Self::Signing | Self::Reports => 8 << 20,
            Self::Blocks | Self::Backfill => 32 << 20,
            Self::Letters => 64 << 20,
        }
    }

    const fn is_by_era(self) -> bool {
        matches!(self, Self::Votes | Self::Certificates | Self::Repair)
    }

    /// Whether it overtakes the other lanes on a busy connection.
    const fn is_urgent(self) -> bool {
        !matches!(self, Self::Backfill | Self::Letters)
    }
}

/// Carries messages to other validators.
pub trait Transport: Send + Sync + 'static {
    /// Sends without waiting. The message is within its lane's limit.
    fn send(&self, lane: Lane, to: &[ValidatorId], body: Bytes);
}

/// Sees every message between an engine and its [`Transport`], and decides what becomes of it.
pub trait Courier: Send + Sync + 'static {
    /// Is given what the engine wants sent, to pass on to the transport now, later or never.
    fn outgoing(&self, lane: Lane, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>);

    /// Whether a message that has arrived should reach the engine.
    fn incoming(&self, _lane: Lane, _from: ValidatorId, _body: &Bytes) -> bool {
        true
    }
}
