//! A witness: a small node outside the validators' backups, which remembers the head of their log.
//!
//! It cosigns a head only if that leads on from its own, and only once it is on disk. Validators certify nothing
//! until a quorum of witnesses has. It holds no secret of the network's, and only dials out.
//!
//! [`Record`] is the rule, with no clock or sockets. [`start`] runs it on a real machine.
//! `docs/design/validators.md` has the design.

mod archive;
mod backups;
mod config;
mod copies;
mod export;
mod journal;
mod keys;
mod memory;
mod page;
mod prefetch;
mod record;
mod restart;
mod status;
mod witness;

pub use config::Config;
pub use copies::{Backed, copies_from, give_back};
pub use export::{ExportedCopies, KeptLog, export_copies, write_copies};
pub use memory::create_data;
pub use prefetch::Prefetcher;
pub use record::{Entry, Record};
pub use witness::{StartError, WAITING_REQUESTS, Witness, start, start_with};
