//! Whose fault it is that a probe got nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::ProbeStatus;

/// Why a flow failed. Only the relay's fault is ever reported, and among several flows' faults it is the greatest.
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
pub enum Fault {
    /// The prober lacked time or money, or lost its source address or its origin.
    Prober,
    /// The first hop that the prober chose has failed.
    FirstHop,
    /// That hop works, but will not forward to this relay.
    NotForwarded,
    /// The prober lost touch with the machine that made the flow.
    Machine,
    /// The relay failed in this way.
    Relay(ProbeStatus),
    /// A partner failed, or says that the relay did. It is never a whole probe's fault.
    Partner,
}

/// The prober lost touch with its own measurer, which says nothing about the relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MeasurerLost;

impl From<MeasurerLost> for Fault {
    fn from(_: MeasurerLost) -> Self {
        Self::Machine
    }
}
