//! Whole networks of real processes, seen only from outside: through curl, signals and the JSON API.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail by panicking")]

mod browser;
mod devnet;
mod origin;
mod promises;
mod stand_in;

mod alerts;
mod backups;
mod bad_input;
mod behind_nat;
mod committee_change;
mod connection_flood;
mod faults;
mod guides;
mod main_job;
mod pages;
mod pruned;
mod restart;
mod swaps;
mod upgrade;
mod upgraded_wallets;
mod user;
