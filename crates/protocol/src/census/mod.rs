//! The census: all relays send to probers at one moment, so identities on one link have to share it.
//!
//! Each relay has [`PLACES`] places, drawn by stake. The probers that hold them are its *sinks*. What
//! they count in the window makes the relay's *figure*, and the directory deals no relay by more.

mod draw;
mod messages;
mod record;
mod timing;

pub use self::draw::*;
pub use self::messages::*;
pub use self::record::*;
pub use self::timing::*;

/// How many places each relay has.
pub const PLACES: usize = 48;
/// A relay that feeds this many places evenly loses nothing by the rest.
pub const ENOUGH_PLACES: usize = 34;
/// A relay that feeds fewer places than this shows nothing.
pub const FEWEST_PLACES: usize = PLACES / 2 + 1;
