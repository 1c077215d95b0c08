//! How a node that is behind downloads what it lacks: witnesses' copies, snapshots, epochs and files of notes.
//!
//! The receiver pulls one bounded piece at a time through a [`Link`], whose window follows what arrives. Each piece
//! can be checked alone, so the caller keeps it whatever becomes of the rest. A peer that stalls, or that is much
//! slower than another, is left. The caller supplies the [`Clock`] and the sockets.

mod clock;
mod link;
mod paces;

pub use clock::Clock;
pub use link::{Link, Missed, Slot};
pub use paces::Paces;
