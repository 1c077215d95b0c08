//! Which lanes carry bulk, and which carry express packets: those with the best [`Rank`] for each.

use crate::Time;
use crate::fallback::Preference;
use crate::lane::{Carrier, Lane, Role};

/// How fit a lane is for a class of traffic, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    Udp,
    /// It has missed an acknowledgement. Whether TLS does better is for the fallback to find.
    StalledUdp,
    /// A frugal session's main lane with no bulk. What the peer sends on it carries its acknowledgements.
    Shared,
    Ordered,
    /// It has left bulk to TLS only to save CPU.
    IdleUdp,
    StalledOrdered,
    /// It is meant for the other class.
    Borrowed,
    ThrottledUdp,
    StalledBorrowed,
    DeadOrdered,
    DeadUdp,
    /// Whatever holds up the main lanes would hold up a spare one, and then nothing would be urgent.
    SpareForBulk,
    /// It is never used.
    Unproven,
}

impl Rank {
    pub fn of(lane: &Lane, is_express: bool, preference: Preference, now: Time) -> Self {
        let is_dead = lane.dead_at().is_some_and(|at| now >= at);
        let is_stalled = lane.is_stalled();
        match (lane.carrier, lane.role) {
            (Carrier::Datagram, _) if !lane.path.is_proven() => Self::Unproven,
            (Carrier::Datagram, _) if is_dead => Self::DeadUdp,
            (Carrier::Datagram, _) if preference == Preference::Tls => Self::ThrottledUdp,
            (Carrier::Datagram, _) if preference == Preference::Both && !is_express => {
                Self::Ordered
            }
            (Carrier::Datagram, _) if preference == Preference::TlsForBulk && !is_express => {
                Self::IdleUdp
            }
            (Carrier::Datagram, _) if is_stalled => Self::StalledUdp,
            (Carrier::Datagram, _) => Self::Udp,
            (_, Role::Spare) if !is_express => Self::SpareForBulk,
            _ if is_dead => Self::DeadOrdered,
            (_, Role::Main) if is_stalled && is_express => Self::StalledBorrowed,
            _ if is_stalled => Self::StalledOrdered,
            (_, Role::Main) if is_express && lane.is_frugal && !lane.is_busy() => Self::Shared,
            (_, Role::Spare) => Self::Ordered,
            (_, Role::Main) if !is_express => Self::Ordered,
            _ if is_express && lane.is_wide_and_empty() => Self::Ordered,
            (_, Role::Main) => Self::Borrowed,
        }
    }
}
