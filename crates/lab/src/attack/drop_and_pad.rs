//! Drops payload, and sends junk in its place.
//!
//! Spoiling a little of every stream would fail every probe. So it spoils all of a few channels:
//! most of a committee then sees a perfect relay.

use super::Strategy;

pub(super) fn strategy(honest: Strategy, drop: Option<f64>) -> Strategy {
    Strategy { junk: drop.unwrap_or(0.3).clamp(0.0, 1.0), tipped: true, ..honest }
}
