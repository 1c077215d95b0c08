//! A validator: the node between the engine, which orders, and the ledger, which decides.
//!
//! ```text
//!  server ─▶ intake ─▶ spread ══ batches ══▶ every validator's store
//!    ▲      (lanes)      │ digests
//!    │                   ▼
//!    │                 engine ─▶ executor ─▶ ledger
//!    │                              ├─▶ certifier ─┐   proofs of outcomes
//!    │                              ├─▶ archive  ──┤   settled epochs, for ever
//!    │                              ├─▶ draws      │
//!    │                              ├─◀ register   │   old notes' nullifiers, on disk
//!    │                              └─▶ snapshots  │   and pruning behind them
//!    └─────────────────────────────────────────────┘
//! ```
//!
//! Nothing that it says has to be believed: every answer of the RPC rests on a quorum's
//! certificate. And nothing on its disk has to be there: whatever is lost, old or garbled is
//! fetched from the others and checked, before it answers again.
//!
//! [`start`] runs one on real sockets and files. [`Validator::start`] runs the same on any clock
//! and disk, such as a seeded simulation's. `docs/validator.md` describes the whole.

mod admission;
mod api;
mod application;
mod assembly;
mod config;
mod context;
mod execution;
mod inbox;
mod mempool;
mod metrics;
mod signing;
mod storage;
mod sync;
mod validator;
pub mod wire;

pub use admission::rate_limits::RateLimits;
pub use assembly::Setup;
pub use config::{Config, Handle, Hooks, StartError, Wrapper, export, start};
pub use execution::restart::{ExportError, Handover, InitialState};
pub use storage::disk::{Disk, Folder, MemoryDisk};
pub use storage::epoch::{Settled, Table};
pub use validator::{Status, Validator};
