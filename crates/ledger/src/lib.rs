//! The state machine that every validator runs over the log.
//!
//! [`Ledger::execute`] takes a finalized [`Block`] and gives one outcome for each transaction, the
//! checkpoint for the validators to certify, and the [`Event`]s that they must act on. It is a pure
//! function of the log: integers only, no clock but the block's, no randomness but the beacon's,
//! and no order but that of the log or of keys. Signatures are checked before it runs.
//!
//! Money is in exactly one of these places, and moves only along the arrows:
//!
//! ```text
//!   staked ◀──▶ accounts ◀──▶ notes ──▶ purses ◀──▶ escrow ──▶ held ──▶ accounts   (paid, or a probe's refund)
//!     │          ▲                        │           │        │ │
//!     │          └─── probers' pay ───── fees ◀───────┴────────┘ ▼
//!     └───────────────────────────────────────────────────────▶ burned
//! ```
//!
//! `docs/spec/ledger.md` gives the rules in full.

#![deny(clippy::float_arithmetic, clippy::disallowed_types, clippy::disallowed_methods)]

/// Marks a part of the replicated state, which snapshots copy and encode.
macro_rules! state {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
        $item
    )*};
}

mod account_txs;
mod accounts;
mod ahead;
mod allowances;
mod archive;
mod awaited;
mod block;
mod board;
mod census;
mod channels;
mod clock;
mod collateral;
mod disclosure;
mod dormancy;
mod earnings;
mod execute;
mod gifts;
mod governance;
mod idle;
mod keysets;
mod lapses;
mod lazy;
mod ledger;
mod locks;
mod measurement;
mod migration;
mod notes;
mod nullifiers;
mod page;
mod payments;
mod prefetch;
mod preload;
mod prober_pay;
mod probes;
mod purses;
mod refunds;
mod settle;
mod snapshot;
mod stakes;
mod table;
mod totals;
mod upgrades;
mod validators;

pub use ahead::Chore;
pub use archive::ARCHIVE_RUNS;
pub use block::{Block, Event, Executed, Settlement};
pub use census::CensusCount;
pub use clock::Closing;
pub use governance::{Governance, Terms};
pub use idle::{FlushedRun, IDLE_EPOCHS, IdleAnswers, IdleLookups, IdleRecord, LedgerView, Slot};
pub use keysets::Keysets;
pub use lazy::Lazy;
pub use ledger::{Ledger, RecordCounts};
pub use measurement::{Scored, Scorer};
pub use nullifiers::{Fingerprint, FlushedNullifiers, Lookup, LookupResults, Nullifier};
pub use prefetch::Hints;
pub use preload::Preload;
pub use snapshot::{BadSnapshot, Snapshot};
pub use validators::{Candidate, Membership};
