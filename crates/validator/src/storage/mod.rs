//! The formats of a validator's files. Nothing here talks to a peer or reads a clock.

pub mod batches;
pub mod catalogue;
pub mod data;
pub mod disk;
pub mod epoch;
pub mod epoch_file;
pub mod epoch_files;
pub mod eras;
pub mod idle;
pub mod page;
mod reading;
pub mod reads;
pub mod secrets;
pub mod segment;
pub mod snapshot;
pub mod torn;
