//! The client against the real ledger and directory, with one hand standing in for the quorum.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

mod blame;
mod blindness;
mod browser;
mod chain;
mod exits;
mod invitations;
mod months;
mod paths;
mod patience;
mod proxies;
mod resumption;
mod wallet;
mod world;
