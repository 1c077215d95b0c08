//! The public port: nodes' RPC, the JSON API and the explorer.

pub mod explorer;
pub mod history;
mod holding;
pub mod json;
pub mod linearizable;
pub mod rpc;
pub mod rush;
pub mod server;
pub mod state;
mod status_metrics;
pub mod tables;
mod threads;
mod usage_metrics;
