//! Turns an account's balance into channels, by way of blind notes (Chaumian e-cash), and takes the change back.
//!
//! ```text
//! account ──withdraw──▶ notes ──spend──▶ channel ──close──▶ the channel key's account
//!                         ▲                                            │
//!                         └──────────────────withdraw──────────────────┘
//! ```
//!
//! Four rules keep money safe through crashes, old backups and clones:
//!
//! 1. Every one-time key follows from the wallet's key, a generation, a series and a counter.
//! 2. What is about to be sent is on disk first, and every transaction is safe to repeat.
//! 3. Only the ledger's certified word makes the wallet give anything up. Silence changes nothing.
//! 4. When the ledger shows that a note was spent, or a one-time account emptied, by someone else, that
//!    is another copy of the wallet, and this one reads the truth back from the ledger.
//!
//! Any call may be dropped halfway. One background task finishes what was begun, keeps notes in
//! stock, exchanges old ones for new, and collects change.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod commands;
mod error;
mod gift;
mod inspect;
mod invitation;
mod link;
mod load_test;
mod maintenance;
mod park;
mod pass;
mod phrase;
mod record;
mod recover;
mod redeem;
mod size;
mod spend;
mod state;
mod stock;
mod store;
mod wallet;
mod withdraw;

pub use self::commands::CommandWatch;
pub use self::error::WalletError;
pub use self::gift::Gift;
pub use self::invitation::{Introduction, Invitation, Link};
pub use self::link::BadLink;
pub use self::pass::Pass;
pub use self::phrase::{BadPhrase, key_of, phrase_of};
pub use self::record::{Balance, ChangeTo, Parity};
pub use self::size::ChannelSize;
pub use self::wallet::{ChannelRecord, Wallet};
