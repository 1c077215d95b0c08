//! One machine's part in a probe to one relay: a flow, with a channel of its own.

mod local;
pub mod remote;

use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    ByteCount, Contact, Delivery, PriorityClaim, Proof, Rate, SecretKey, Signed,
};

pub use self::local::Local;
use crate::fault::{Fault, MeasurerLost};
use crate::{SinkJob, SinkOutcome, Trace, UndisclosedChannels};

/// A machine that can be sent to a relay.
#[async_trait]
pub trait Measurer: Send + Sync {
    /// Whether it is running, and within reach.
    async fn answers(&self) -> bool;

    /// Takes on a job, without touching the relay yet.
    async fn begin(&self, job: ProbeJob) -> Result<Box<dyn Flow>, MeasurerLost>;

    /// Is a sink for some relays in a census.
    async fn sink(&self, job: SinkJob) -> Result<SinkOutcome, MeasurerLost>;
}

/// A measurer's dealings with one relay.
#[async_trait]
pub trait Flow: Send {
    /// Connects, unless it is connected, attaches a further channel if given one, and times a round trip.
    async fn connect(&mut self, top_up: Option<RelayChannel>) -> Result<Duration, Fault>;

    /// Downloads, on the same stream as the last time if that fetch came whole.
    async fn fetch(&mut self, limits: Limits) -> Fetched;

    /// Closes the stream, signs for all that came, and says how far each channel to the relay is used.
    async fn finish(&mut self) -> Result<Vec<ChannelUsage>, MeasurerLost>;

    /// Hangs up. If it has fetched, it first has the relay close the channels, which may otherwise be used again.
    async fn leave(&mut self);

    /// How long after [`Self::fetch`] is called its trace begins.
    fn latency(&self) -> Duration {
        Duration::ZERO
    }
}

/// Whom to probe, and by what way.
#[derive(Clone, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct ProbeJob {
    pub relay: RelayChannel,
    pub exit: bool,
    pub first_hop: Option<RelayChannel>,
    /// Signed beforehand, since a measurer does not have the prober's key.
    pub claim: Signed<PriorityClaim>,
}

/// A relay, and a channel to pay it with.
#[derive(Clone, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct RelayChannel {
    pub contact: Contact,
    pub key: SecretKey,
    pub proof: Proof,
}

/// Where a fetch stops.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct Limits {
    /// Zero only opens the stream.
    pub size: ByteCount,
    /// The largest fetch that may follow, which decides what can serve as the origin.
    pub largest: ByteCount,
    pub timeout_ms: u64,
    pub claim: ClaimWhen,
}

/// When a fetch shows the relay its [`PriorityClaim`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub enum ClaimWhen {
    Never,
    /// After the first period that brings fewer bytes than this rate would.
    Under {
        rate: Rate,
        period_ms: u64,
    },
    /// Before it begins, since an earlier fetch has read low.
    Now,
}

/// What came of a fetch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct Fetched {
    pub trace: Trace,
    /// There is none if the bytes were right, however few.
    pub fault: Option<Fault>,
    /// Whether all came in time.
    pub is_whole: bool,
}

/// How far a channel has been used.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub struct ChannelUsage {
    pub key: SecretKey,
    pub(crate) signed: ByteCount,
    /// The relay's newest statement of what it sent, if its signature is good.
    pub(crate) delivery: Option<Signed<Delivery>>,
}

impl Fetched {
    /// With a trace of a minute.
    pub const MAX_BYTES: usize = 1 << 20;

    /// A fetch that could not begin.
    pub fn nothing(fault: Fault) -> Self {
        Self { trace: Trace::default(), fault: Some(fault), is_whole: false }
    }
}

impl ChannelUsage {
    /// A channel that has not been used.
    pub fn new(key: SecretKey) -> Self {
        Self { key, signed: ByteCount::ZERO, delivery: None }
    }

    /// Its highest receipt.
    pub fn total(&self) -> ByteCount {
        self.signed
    }

    /// Hands it over to be disclosed as a probe's.
    pub fn disclose(&self, undisclosed: &UndisclosedChannels) {
        undisclosed.add(self.key.clone(), self.signed, self.delivery.clone());
    }
}
