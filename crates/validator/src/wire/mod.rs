//! What passes between validators besides the engine's own messages. It is public for tests.

pub(crate) mod batch;
pub(crate) mod grace;
pub(crate) mod message;

pub use crate::mempool::validity::weight;
pub use crate::usage::UsageTotals;
pub use batch::{Batch, Entry, Payload};
pub use grace::{After, Drained, EpochEnd, Word};
pub use message::{Fetch, PeerMessage, Span};
