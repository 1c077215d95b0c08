//! Inflates only when the ring holds its committee.
//!
//! A claim is frozen before the draw, so raising it on seeing the committee would be too late. The
//! relay keeps a high claim standing instead, and the ring's probers do the waiting: they report the
//! whole claim when they are a majority, and the truth otherwise.

/// What a ring prober reports for such a relay, if not what it measured.
pub(super) fn vote(claim_bps: f64, ring_probers: usize, committee: usize) -> Option<f64> {
    (2 * ring_probers > committee).then_some(claim_bps)
}
