//! Holds a run of Tollgate to its promises, from the outside.
//!
//! Every process of a run has a [`Recorder`], which is told of each receipt that its clients sign
//! and each answer that its nodes get from the validators. A [`Reader`] adds what every validator
//! shows to the public. Afterwards [`Recorder::check`] puts it all together and lists each
//! [`Violation`].
//!
//! The checker knows the promises and the wire protocol, and nothing of the ledger's code, so it
//! cannot share the ledger's mistakes. `docs/promises.md` lists the promises, and each file in `promises/` checks one.

mod entry;
mod exchange;
mod history;
mod promises;
mod query;
mod reader;
mod recorder;
mod shown;
mod tap;
mod violation;

pub use entry::{Entry, Payment, ReadSource, Span, system_time};
pub use query::QueryId;
pub use reader::Reader;
pub use recorder::Recorder;
pub use shown::EpochPart;
pub use violation::{Breach, Violation};
