//! What every node needs, whatever its role: files that survive a power cut, the wall clock, logs,
//! a clean stop, limits on strangers, and a small web server with a page, metrics and a health check.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod chart;
pub mod clock;
pub mod config;
pub mod crowd;
pub mod files;
pub mod limit;
pub mod network_file;
pub mod page;
pub mod process;
#[allow(clippy::disallowed_types, reason = "only tests on real sockets use it")]
pub mod testing;
pub mod turnstile;
pub mod web;
