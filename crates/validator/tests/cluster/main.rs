//! Four real validators, as their users see them.

#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod encryption;
mod faults;
mod floods;
mod rig;
mod service;
mod toll;
