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

mod error;
mod format7;
mod gift;
mod history;
mod invitation;
mod link;
mod load_test;
mod maintenance;
mod outbox;
mod park;
mod pass;
mod pay;
mod phrase;
mod record;
mod recover;
mod redeem;
mod retry;
mod size;
mod spend;
mod state;
mod statement;
mod stock;
mod store;
mod wallet;
mod withdraw;

pub use self::error::{PaymentError, WalletError};
pub use self::gift::Gift;
pub use self::invitation::{Introduction, Invitation, Link};
pub use self::link::BadLink;
pub use self::outbox::list::{Run, Transfer};
pub use self::outbox::{Event, Origin, Outcome, RequestId};
pub use self::pass::Pass;
pub use self::pay::{Paid, Payment};
pub use self::phrase::{BadPhrase, key_of, phrase_of};
pub use self::record::{Balance, ChangeTo, Parity};
pub use self::retry::{retry, retry_while_advancing};
pub use self::size::ChannelSize;
pub use self::statement::{Movement, Statement};
pub use self::wallet::{ChannelRecord, Wallet};
