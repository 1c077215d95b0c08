//! Slows everyone but those whom it suspects of probing.
//!
//! It slows them by holding each answer back and then sending it at full speed, since a stopwatch that
//! starts at the first byte then sees a fast relay. Its other tricks are a scenario's to ask for.

use super::{RelayView, Strategy};
use crate::scenario::{Adversary, Attack, Signal};

/// With no signals named, it uses them all.
pub(super) fn strategy(honest: Strategy, adversary: &Adversary, view: RelayView) -> Strategy {
    let Attack::FavorProbes {
        other_traffic_factor,
        ref signals,
        hold_back,
        allowance_s,
        spared_share,
        rest_epochs,
        pause_s,
        ..
    } = adversary.kind
    else {
        return honest;
    };
    if !((view.epoch - adversary.from) as u64).is_multiple_of(rest_epochs.unwrap_or(0) + 1) {
        return honest;
    }
    Strategy {
        user_pace: other_traffic_factor.unwrap_or(0.3).clamp(0.0, 1.0),
        tipped: signals.is_empty() || signals.contains(&Signal::TipOff),
        watchful: *signals != [Signal::TipOff],
        holds_back: hold_back.unwrap_or(true) && pause_s.is_none(),
        pause_s,
        allowance_s: allowance_s.unwrap_or(0.0),
        spared_share: spared_share.unwrap_or(0.0),
        ..honest
    }
}
