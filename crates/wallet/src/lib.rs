//! Turns an account's balance into channels, by way of blind notes (Chaumian e-cash) and purses.
//!
//! ```text
//! account ──withdraw──▶ notes ──pay──▶ purse ──open──▶ channel
//!    ▲                    │              ▲                │
//!    └─reclaim, once their era is over   └─────change─────┘
//! ```
//!
//! A [`Machine`] makes every decision, with no I/O and no clock. A [`Wallet`] drives one. Four rules keep money safe
//! through crashes, old backups and second devices:
//!
//! 1. Every key follows from the wallet's, and a memo in the account says which are in use.
//! 2. What is about to be sent is on disk first, and every transaction is safe to repeat.
//! 3. Only the ledger's certified word makes the wallet give anything up. Silence changes nothing.
//! 4. When one place differs from the record, the places next to it are read again before any is counted.
//!
//! Any call may be dropped halfway.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod allowances;
mod call;
mod campaign;
mod confirmation;
mod driver;
mod error;
mod follow;
mod format1;
mod gift;
mod give;
mod history;
mod invitation;
mod keys;
mod link;
pub mod machine;
mod names;
mod old_payments;
mod outbox;
mod pass;
mod pay;
mod phrase;
mod record;
mod redeem;
mod refund;
mod retry;
mod size;
mod sponsorship;
mod statement;
mod store;
mod totals;
mod wallet;

pub use self::allowances::{AllowanceState, Collected, HeldAllowance};
pub use self::call::{Answer, Call, Ways};
pub use self::campaign::{
    AllowanceSummary, Campaign, CampaignError, Gifts, Kind, Order, Row, SINGLES, State, Summary,
    describe_period, periods_within,
};
pub use self::error::{PaymentError, WalletError};
pub use self::gift::Gift;
pub use self::give::{GiftRequest, Given};
pub use self::invitation::{Introduction, Invitation, InvitationEnd, Link};
pub use self::keys::Keys;
pub use self::link::BadLink;
pub use self::machine::{Machine, Usage};
pub use self::old_payments::predates_names;
pub use self::outbox::list::{Run, Transfer};
pub use self::outbox::{Event, Origin, Outcome, RequestId};
pub use self::pass::Pass;
pub use self::pay::{Paid, Payment};
pub use self::phrase::{BadPhrase, key_of, phrase_of};
pub use self::record::{Balance, ChannelRecord, Lane, Record};
pub use self::retry::{retry, retry_while_advancing};
pub use self::size::ChannelSize;
pub use self::sponsorship::{Entrance, Sponsorship};
pub use self::statement::{Movement, Statement};
pub use self::wallet::Wallet;
