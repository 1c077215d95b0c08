//! The lab acts out a [`scenario`] against Tollgate, and measures what comes of it.
//!
//! A scenario and its seed fix a [`population`]. A form of the lab brings that population to life and
//! notes, from outside the system, what really happened. The [`measures`] follow from those notes
//! alone, and end in a [`report`]. `docs/lab.md` is the guide.

mod api;
pub mod attack;
mod child;
pub mod coordinator;
mod cores;
pub mod crowd;
mod disk;
pub mod ending;
pub mod flood;
pub mod full;
mod generator;
pub mod html;
mod libc_shim;
pub mod live;
pub mod measures;
pub mod outages;
pub mod pace;
pub mod population;
mod reading;
pub mod rejoin;
pub mod report;
pub mod rig;
pub mod rng_seed;
pub mod scenario;
pub mod soak;
mod stored_ledger;
pub mod surge;
pub mod swarm;
mod timeline;
mod tool;
mod traffic;
pub mod usage;
mod witnesses;
