//! Swaps from outside: the machines on simulated time, and then all of it on a real EVM.

#![allow(clippy::unwrap_used, reason = "a helper that fails is a test that fails")]

mod contract;
mod faults;
mod inbox;
mod model;
mod nodes;
mod proxy;
mod refunds;
mod repeats;
mod rig;
mod trades;
mod wallets;
