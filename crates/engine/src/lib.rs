//! Orders blocks among validators, and signs for them as one.
//!
//! This crate holds all of Tollgate's use of Commonware's consensus, networking and key sharing,
//! and lets none of their generics out. [`start`] takes an [`Application`], and gives back:
//!
//! - a [`Log`] of final [`Block`]s of opaque bytes, each durable before it is handed over;
//! - an [`Engine`], which makes threshold signatures over statements and blind notes, and sends
//!   messages to other validators;
//! - an [`Inbox`] of their messages.
//!
//! It is safe while fewer than a third of the committee lie, and goes on while more than two thirds
//! can reach each other. Any validator's folder may be lost, garbled or rolled back: it holds no
//! secret, and nothing in it is believed until the peers have been asked.
//!
//! `docs/design/validators.md` has the design.

mod application;
mod block;
mod clock;
mod committee;
mod config;
mod consensus;
mod failure;
mod handle;
mod host;
mod keys;
mod monotonic;
mod net;
mod overlay;
mod pools;
mod replay;
mod runner;
mod shared;
mod signing;
#[cfg(feature = "simulation")]
pub mod simulation;
mod state;
mod watch;
pub mod wire;

pub use application::{Application, PeerMessage, Quorum, Subject};
pub use block::{Block, MAX_PAYLOAD_BYTES};
pub use committee::{Committee, MAX_VALIDATORS};
pub use config::{Config, StartError, Stop, Timing};
pub use consensus::salvage::StoredLog;
pub use consensus::{
    BlockCopy, CopiedBlock, MAX_BACKLOG, SILENCE, floor_files, read_copies, read_floor,
};
pub use handle::{Engine, Inbox, Log, Standstill, Status};
pub use host::{Host, TokioHost};
pub use keys::{Approver, BadFounding, Ceremony, CeremonyError, Founded, Founding};
pub use net::{MAX_MESSAGE_BYTES, MAX_SOCKETS};
pub use pools::{Priority, ledger_pool};
pub use replay::{FinalBlock, Replay};
pub use runner::{is_of_another_format, start, stored_blocks};
pub use signing::BadNotes;
pub use state::{EngineState, HandoverStep};
pub use watch::Watch;
