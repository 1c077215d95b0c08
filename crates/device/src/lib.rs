//! Carries a whole device's TCP, UDP and DNS through a Tollgate client.
//!
//! [`carry`] takes IP packets from any TUN descriptor, such as one that Android's `VpnService` gives. On Linux,
//! [`Interface`] also makes one, and routes the machine's traffic into it. `docs/reference/device.md` tells how it behaves.

#![cfg(any(target_os = "linux", target_os = "android"))]

mod device;
mod direct;
mod dns;
mod fragments;
mod guests;
#[cfg(target_os = "linux")]
mod linux;
mod machine;
mod ranges;
mod tcp;
mod tun;
mod tuns;

pub use device::{Settings, carry, carry_until};
pub use dns::{GivenResolvers, OWN_ADDRESS, RESOLVER_ADDRESS};
#[cfg(target_os = "linux")]
pub use linux::{Interface, Parent, SetupError};
pub use tun::MTU;
pub use tuns::Tuns;

/// What reads a device's packets, for fuzzing.
#[doc(hidden)]
pub mod wire {
    pub use crate::tcp::Socket;
    pub use crate::tun::{Ends, Packet, segment_packet};
}
