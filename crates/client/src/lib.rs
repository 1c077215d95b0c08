//! The paying side of Tollgate.
//!
//! A [`Wallet`] turns credit into channels, and a [`Session`] spends them at one relay.

mod gift;
mod link;
mod phrase;
mod session;
mod wallet;

pub use gift::Gift;
pub use link::BadLink;
pub use phrase::{BadPhrase, key_of, phrase_of};
pub use session::Session;
pub use wallet::{Balance, Change, ChannelRecord, ChannelSize, Wallet, WalletError};
