//! One machine's part in a visit to one relay: a *leg*, with a channel of its own.

mod local;
mod patience;
pub mod remote;

use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Contact, Delivery, Finding, Proof, Receipt, SecretKey, Signed};

pub use self::local::Local;
use crate::Trace;

/// A machine that can be sent to a relay.
#[async_trait]
pub trait Measurer: Send + Sync {
    /// Takes on an errand, without touching the relay yet.
    async fn begin(&self, errand: Errand) -> Result<Box<dyn Leg>, Lost>;
}

/// A measurer's dealings with one relay.
#[async_trait]
pub trait Leg: Send {
    /// Connects, unless it is connected, and times a round trip.
    async fn connect(&mut self) -> Result<Result<Duration, Finding>, Lost>;

    /// Downloads, as far as the relay and the limits allow.
    async fn fetch(&mut self, limits: Limits) -> Result<Fetched, Lost>;

    /// Has the relay close the channel, and hangs up.
    async fn leave(&mut self);
}

/// The seat lost touch with its own measurer, which says nothing about the relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lost;

/// Whom to visit, and by what way.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Errand {
    pub relay: Fare,
    pub exit: bool,
    pub first_hop: Option<Fare>,
}

/// A relay, and a channel to pay it with.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Fare {
    pub contact: Contact,
    pub key: SecretKey,
    pub proof: Proof,
}

/// Where a fetch stops.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    pub size: ByteCount,
    /// From when bytes flow. It bounds what a relay that is slower than expected costs.
    pub patience_ms: u64,
    /// From now until the epoch is over.
    pub deadline_ms: u64,
}

/// What came of a fetch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Fetched {
    pub trace: Trace,
    /// [`Finding::SeatLimited`] if the deadline cut it short.
    pub finding: Finding,
    /// The channel's newest.
    pub receipt: Option<Receipt>,
    /// The relay's newest statement of what it sent, if its signature is good.
    pub delivery: Option<Signed<Delivery>>,
}

impl Fetched {
    /// A fetch that could not begin.
    pub fn nothing(finding: Finding) -> Self {
        Self { trace: Trace::default(), finding, receipt: None, delivery: None }
    }
}
