//! The ledger from outside: really signed transactions in, outcomes and settled epochs out.

#![allow(clippy::unwrap_used, reason = "a helper that fails is a test that fails")]

mod accounts;
mod allowances;
mod archive;
mod caps;
mod channels;
mod epochs;
mod gifts;
mod governance;
mod late_reports;
mod model;
mod notes;
mod prober_pay;
mod probes;
mod purses;
mod random;
mod snapshots;
mod swaps;
mod totals;
mod upgrades;
mod validators;
mod world;
