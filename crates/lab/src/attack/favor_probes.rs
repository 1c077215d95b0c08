//! Slows everyone but those whom it suspects of probing.

use super::Posture;
use crate::scenario::Signal;

/// With no signals named, it uses them all.
pub(super) fn posture(honest: Posture, factor: Option<f64>, signals: &[Signal]) -> Posture {
    Posture {
        user_pace: factor.unwrap_or(0.3).clamp(0.0, 1.0),
        tipped: signals.is_empty() || signals.contains(&Signal::TipOff),
        watchful: signals != [Signal::TipOff],
        ..honest
    }
}
