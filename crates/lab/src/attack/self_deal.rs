//! Its own clients sign for bytes that were never sent.

use crate::scenario::{Adversary, Attack};

/// What the ring signs for at one relay of this group, in an epoch whose cap is `cap_bytes`.
pub fn fake_bytes(adversary: &Adversary, epoch: f64, cap_bytes: u64) -> u64 {
    match adversary.kind {
        Attack::SelfDeal { fill_score_share } if adversary.from <= epoch => {
            (cap_bytes as f64 * fill_score_share.unwrap_or(1.0)) as u64
        }
        _ => 0,
    }
}
