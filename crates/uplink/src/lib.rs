//! The ledger as everyone but a validator sees it.
//!
//! An [`Uplink`] asks over any number of [`Route`]s: straight to validators, or through relays.
//! It trusts none of them. Every answer is checked against the key of the newest era and against the
//! question, and a route that lies, fails or is slow only costs the time to try the next.
//!
//! One call ends when each route has answered, or soon after nearly all have said no. Every request
//! is safe to repeat, so callers that must get through call again, pausing with [`Backoff`]. However often
//! they do, the uplink's retry budget limits what reaches validators that are behind.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod ask;
mod backoff;
mod budget;
mod calls;
mod clock;
mod direct;
mod epochs;
mod eras;
mod follow;
mod hedging;
mod homes;
mod memory;
mod mirrors;
mod oblivious;
mod remember;
mod roll_call;
mod seeds;
pub mod tls;
mod uplink;
mod work;

pub use backoff::Backoff;
pub use calls::{Announced, Answer, CallError};
pub use direct::Direct;
pub use epochs::Followed;
pub use eras::{RIVALS_WITHIN, follow_eras, read_eras};
pub use follow::{find_validators, local_network_warily, sitting_validators};
pub use homes::Homes;
pub use memory::WentBack;
pub use oblivious::{GatewayKeys, Oblivious};
pub use seeds::ask_seeds;
pub use uplink::{Route, Uplink, exchange};

#[cfg(test)]
mod tests;
