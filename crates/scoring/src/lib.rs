//! The scoring rule: evidence and history in; scores, dealing weights and history out.
//!
//! Everything here is a pure function of its arguments, with no ledger state, clock, I/O, floats or hash-map order.
//! The ledger, `tollgate verify` and the models all call it. `docs/spec/scores.md` gives the rule in words.
//!
//! | For each epoch | Gives |
//! | --- | --- |
//! | [`History::plan`] | The roster: how fast to expect each relay, and which pulls are ordered |
//! | [`History::settle`] | Each relay's row with its score, and the next history |
//! | [`Standings::enter`] | Each row's figure in the census |
//! | [`dealt_bps`] | What the directory deals a relay by |
//!
//! Each protocol version has a module, which never changes once it is released. `v4.rs` says how to change the rule.
//! Versions 1 and 2 are only in [`audit`], which the ledger may not use.

#![deny(clippy::float_arithmetic, clippy::disallowed_types, clippy::disallowed_methods)]

/// Calls a function in the `census` module of a version.
macro_rules! census_rule {
    ($version:expr, $function:ident($($argument:expr),*)) => {
        if $version < tollgate_protocol::Version::FOURTH {
            crate::v3::census::$function($($argument),*)
        } else {
            crate::v4::census::$function($($argument),*)
        }
    };
}

pub mod audit;
mod evidence;
mod history;
mod standings;
mod v3;
mod v4;

pub use evidence::{Evidence, Round};
pub use history::History;
pub use standings::{Standings, are_tags_renamed, census_figure, dealt_bps, is_cut_by_census};
