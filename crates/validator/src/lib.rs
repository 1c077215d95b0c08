//! A validator: the node between the engine, which orders, and the ledger, which decides.
//!
//! A transaction's way is `api`, `admission`, `mempool`, the engine, `execution`, `signing`. Each
//! module imports only from those below it here.
//!
//! | Module | What it does |
//! | --- | --- |
//! | `api` | The public port: nodes' RPC, the JSON API and the explorer |
//! | `recovery` | Decides what a start waits for, and exports a halted log for a restart |
//! | `backup` | Copies a running validator's certified files, and restores them |
//! | `execution` | Runs final blocks through the ledger |
//! | `head` | Has the end of the log cosigned, and hears from those who remember it |
//! | `admission` | Charges for a transaction, queues it fairly, verifies it and batches it |
//! | `mempool` | Disseminates batches, Narwhal-style, so that consensus orders only digests |
//! | `signing` | Threshold signatures: checkpoints, notes, the directory |
//! | `sync` | State sync: fetches and repairs batches, epochs, nullifiers and snapshots |
//! | `storage` | The formats of those files |
//! | [`wire`] | Messages between validators |
//!
//! Nothing that it says has to be believed: every answer of the RPC rests on a quorum's
//! certificate. And nothing on its disk has to be there: whatever is lost, old or garbled is
//! fetched from the others and checked, before it answers again.
//!
//! [`start`] runs one on real sockets and files. [`Validator::start`] runs the same on any clock
//! and disk, such as a seeded simulation's. `docs/design/validators.md` has the design.

mod admission;
mod api;
mod application;
mod assembly;
mod backup;
mod config;
mod context;
mod execution;
mod head;
mod inbox;
mod mempool;
mod metrics;
mod milestones;
mod recovery;
mod signing;
mod storage;
mod sync;
mod timers;
mod upgrade;
mod usage;
mod validator;
pub mod wire;

pub use admission::rate_limits::RateLimits;
pub use assembly::Setup;
pub use backup::{
    Backup, BackupError, BackupReport, CheckedBackup, Papers, RestoreOptions, Source, back_up,
    put_back_files, restore,
};
pub use config::{
    Config, ExportOptions, Handle, Hooks, StartError, Stopped, Wrapper, export, start,
};
pub use context::Versions;
pub use execution::restart::{Handover, InitialState};
pub use head::appointment::{WitnessChoice, had_to_choose_witnesses};
pub use milestones::Milestones;
pub use recovery::ceremony::{BadHandover, Declaration, Evidence, Restart, UndeclaredLoss};
pub use recovery::copies_file::CopiesFile;
pub use recovery::export::{ExportError, Exported, Exporter, Shortfall};
pub use recovery::hearing::Prior;
pub use recovery::lifecycle::{Lifecycle, LifecycleFile, Overtaken, OwnExport, ceremony_digest};
pub use recovery::phase::Standing;
pub use storage::data::{DataFolder, DiskFile};
pub use storage::disk::{Disk, Folder, MemoryDisk};
pub use storage::epoch::{Settled, Table};
pub use storage::idle::IdleArchive;
pub use storage::snapshot::OtherRelease;
pub use sync::epochs::History;
pub use upgrade::{
    Conversion, Past, Upgrade, UpgradeError, check_release, check_release_or_network,
};
pub use validator::{Status, Validator, WitnessStatus};
