//! What Tollgate's tests and its seeded simulation run on.
//!
//! - [`Chain`] stands in for the validators. It runs the real ledger and directory, with no consensus.
//! - [`evm`] runs a real chain for swaps.
//! - [`net`] and [`machine`] stand in for the network and the operating system.
//! - `#[simulated]` runs an async test on one such machine, on virtual time. Its nodes,
//!   proxies and sites meet on that machine's [`loopback`].
//!
//! No program that people run depends on this crate.

mod apart;
mod chain;
pub mod evm;
pub mod libc_overrides;
pub mod loopback;
pub mod machine;
pub mod net;
pub mod power;
#[cfg(feature = "virtual-time")]
mod run;

#[cfg(feature = "virtual-time")]
pub use tollgate_testkit_macros::simulated;

pub use crate::apart::{ip, ran_apart};
pub use crate::chain::{Chain, Fate, Pace};
#[cfg(feature = "virtual-time")]
pub use crate::run::{count_seeds, run_real, run_seeded, run_simulated, run_simulated_for};
