//! A Tollgate relay: it carries users' bytes on credit, and turns their receipts into pay.
//!
//! - `carry` serves connections: the decoy, the control stream, metered streams, and the exit.
//! - `sessions` holds the state machine of `tollgate_session::relay`, which meters them and checks channels.
//! - `schedule` shares the link among them, so that a busy relay is still measured fairly.
//! - `settle` keeps receipts until they are acknowledged, and verifies payouts.
//! - `reach` finds a way in through NAT, `enrol` registers and announces it, and `upkeep` is its routine.
//!
//! `docs/relay.md` describes the whole. Nothing here logs or stores a user's address or destination.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod carry;
mod config;
mod enrol;
mod hours;
mod overview;
mod policy;
mod reach;
mod relay;
mod schedule;
mod sessions;
mod settle;
mod status;
mod tasks;
mod upkeep;
mod web;

pub use carry::{Customer, Dial, Internet};
pub use config::Config;
pub use hours::{BadHours, Hours};
pub use overview::{Notice, Overview};
pub use policy::ExitConfig;
pub use reach::{Reach, check_door};
pub use relay::{PaidObserver, Parts, ReceiptObserver, Relay, StartError, start, start_with};
pub use settle::claims::{CLAIM_PATIENCE, CLAIM_TIMEOUT};
pub use settle::{
    Acknowledged, ClaimBook, EpochRecord, LedgerTime, Paid, PayoutPace, Statement, StatementLine,
    Unsaved,
};
pub use upkeep::Rest;
