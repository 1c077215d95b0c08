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
//!    │                              ├─◀ register   │   old notes' marks, on disk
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

mod addresses;
mod allowance;
mod application;
mod archive;
mod backlog;
mod barrier;
mod batch;
mod budget;
mod certifier;
mod challenges;
mod charges;
mod config;
mod context;
mod desk;
mod disk;
mod draws;
mod executor;
mod explorer;
mod fetcher;
mod fresh;
mod gateway;
mod history;
mod intake;
mod json;
mod lane;
mod letter;
mod list_signer;
mod metrics;
mod mint;
mod peers;
mod pool;
mod post;
mod queue;
mod register;
mod restart;
mod rpc;
mod screen;
mod seal;
mod server;
mod settled;
mod snapshot;
mod snapshots;
mod spread;
mod store;
mod validator;
mod volume;

pub use allowance::Allowance;
pub use config::{Config, Handle, Hooks, StartError, Wrapper, export, start};
pub use disk::{Disk, Folder, MemoryDisk};
pub use restart::{ExportError, Handover, Origin};
pub use settled::{Settled, Table};
pub use validator::{Setup, Status, Validator};

/// What passes between validators besides the engine's own messages, for whoever tests it.
pub mod wire {
    pub use crate::batch::{Batch, Entry, Payload};
    pub use crate::letter::{Letter, Want};
    pub use crate::volume::Span;
}
