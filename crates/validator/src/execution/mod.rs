//! Runs final blocks through the ledger, and acts on what they cause.

pub mod beacon;
pub mod bonds;
pub mod era;
pub mod executor;
pub mod prepared;
pub mod replay;
pub mod restart;
pub mod uncertified;
pub mod write_off;
