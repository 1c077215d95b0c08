//! Rejoins under new keys, to shed its record and to live on a newcomer's starter score.

use crate::scenario::{Adversary, Attack};

/// How many times a relay of this group has changed its key by this time.
pub fn life(adversary: &Adversary, epoch: f64) -> u64 {
    let Attack::IdentityCycling { every_epochs, .. } = adversary.kind else { return 0 };
    // A key is first scored in the epoch after it joins, so a shorter life would earn nothing.
    ((epoch - adversary.from) / every_epochs.unwrap_or(2.0).max(0.1)).max(0.0) as u64
}
