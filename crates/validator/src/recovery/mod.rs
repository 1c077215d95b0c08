//! What a validator does when its disk may not be the end of the log. `docs/recovery.md` has the procedure.
//!
//! In the plain case the [`machine`] gets the rest from peers or witnesses. Every other case halts, and has one way out:
//! an [`export`] from a certified snapshot and the witnesses' copies, and a [`ceremony`] that begins a new log.

mod best_base;
pub mod ceremony;
pub mod copies_file;
pub mod export;
pub mod hearing;
mod inflow;
mod inherited;
mod last_witnesses;
pub mod lifecycle;
pub mod machine;
pub mod phase;
mod replayed_epochs;
mod returns;
mod tail;
pub mod testimony;
