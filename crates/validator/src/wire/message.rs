//! What validators say to each other outside consensus. Any message may be lost, or be a lie.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_engine::MAX_MESSAGE_BYTES;
use tollgate_protocol::codec::{self, DecodeError};
use tollgate_protocol::{Descriptor, Digest, Epoch, EraNumber, Question, Signed};

use super::grace::Word;
use crate::usage::UsageTotals;

const VERSION: u8 = 5;

/// Snapshots and epochs travel in pieces of this size, between which votes can pass.
pub const CHUNK_BYTES: usize = 256 << 10;

/// One message on the engine's side channel.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum PeerMessage {
    /// The sender's own batch. An eager one may be ordered without waiting to hear who holds it.
    Batch { eager: bool, bytes: Vec<u8> },
    /// These batches are valid, and on the sender's disk. It has itself checked every signature in those that it
    /// has vouched for, and none is forged.
    Held { vouched: Vec<Digest>, others: Vec<Digest> },
    /// The sender's own batches that are still not ordered.
    Offer(Vec<Digest>),
    /// Those of an offer that the sender lacks.
    Missing(Vec<Digest>),
    /// Where the sender stands in a grace.
    Grace(Word),
    /// A request, under a number of the sender's choosing.
    Ask(u64, Fetch),
    /// What was asked for, unless the sender does not have it.
    Answer(u64, Option<Vec<u8>>),
    /// The sender's own batch, in which some claims have a forged receipt among their good ones.
    Tainted(Vec<u8>),
    /// The sender is catching up from this height, so a snapshot at or before it should be kept.
    Needs(u64),
    /// Descriptors that relays have sent to the sender, as one of their homes.
    Heartbeats(Vec<Signed<Descriptor>>),
    /// The sum of the reports of usage that relays have sent to the sender. From version 4.
    Usage(UsageTotals),
}

/// What one validator can fetch from another.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Fetch {
    /// A list of batches: as many of these as fit in an answer, and a few that were stored after the last.
    Batches(Vec<Digest>),
    /// This batch and many that were stored after it, for a validator that is far behind.
    Backlog(Digest),
    /// The manifest of the newest certified snapshot.
    Manifest,
    /// A piece of the snapshot at a height.
    Snapshot { height: u64, chunk: u32 },
    /// A piece of a settled epoch's file. The last is short.
    Epoch { epoch: Epoch, chunk: u32 },
    /// Whichever it has of the certified summaries of so many epochs.
    Summaries { first: Epoch, count: u8 },
    /// Which epochs it has: its [`Holdings`](tollgate_protocol::Holdings).
    Holdings,
    /// A chunk's worth of the file of the nullifiers that were made in a span of epochs.
    Nullifiers { span: Span, offset: u64 },
    /// One page of that file, with the checksums that prove it.
    NullifierPage { span: Span, page: u64 },
    /// Each witness's newest cosignature.
    Cosignatures,
    /// Its [attestation](tollgate_protocol::Attestation) of the relays that a pass reveals.
    Deal(Question),
    /// The eras after this one, as many as fit in a message.
    Eras(EraNumber),
    /// What it lacks of a final block, and who has pledged to write that off. From protocol version 3.
    WriteOff(Digest),
    /// Some of the reports of blocking that it has taken after this one, and the last one's number. From version 3.
    Blocked(ReportNumber),
    /// Every pledge to write off a block that it has. From version 3.
    Pledges,
    /// Its newest certified checkpoint. From version 4.
    Tip,
}

/// A report's place among those that one validator has taken.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct ReportNumber {
    /// Drawn at each start, when the count begins again.
    pub run: u128,
    /// From 1.
    pub count: u64,
}

/// Names a segment: the nullifiers of the epochs from `start` until just before `end`, all of one era.
/// An empty span names the run of idle channels whose sweep began in that epoch.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Span {
    /// The first.
    pub start: Epoch,
    /// The one after the last.
    pub end: Epoch,
}

impl PeerMessage {
    /// Says that these batches are held, and vouches for none.
    pub fn held(others: Vec<Digest>) -> Self {
        Self::Held { vouched: Vec::new(), others }
    }

    /// Its bytes on the wire.
    pub fn encode(&self) -> Bytes {
        codec::encode(&(VERSION, self)).into()
    }

    /// Reads one from the wire.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            Some((&VERSION, message)) => codec::decode(message, MAX_MESSAGE_BYTES),
            other => Err(DecodeError::Version(other.map_or(0, |(version, _)| *version))),
        }
    }
}
