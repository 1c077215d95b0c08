//! Who is whose sink: systematic sampling by stake (Madow, 1949).
//!
//! The beacon shuffles the probers round a circle, on which each has an arc as long as its stake. A
//! relay's places are evenly spaced on the circle, from an [`Offset`] of its own. Relays with close
//! offsets get the same sinks, so more identities soon stop buying a luckier draw.

use std::ops::Range;

use super::PLACES;
use crate::{Digest, RelayId, RosterProber};

/// The distance between two of a relay's places.
const SPACING: u64 = 1 << u32::BITS;

message! {
    /// One prober's part of the circle.
    #[derive(Copy, Default)]
    pub struct StakeArc {
        start: u64,
        end: u64,
    }

    /// Where a relay's first place is.
    #[derive(Copy)]
    pub struct Offset(u32);
}

impl StakeArc {
    /// The arc of each of these probers, in the same order. The ballast's is empty.
    pub fn draw(probers: &[RosterProber], randomness: Digest) -> Vec<Self> {
        let stake = |prober: &RosterProber| {
            if prober.id == RosterProber::BALLAST { 0 } else { u128::from(prober.stake.0) }
        };
        let mut order = Vec::from_iter(0..probers.len());
        order.sort_by_cached_key(|&index| {
            Digest::of("tollgate/census-order/1", &(randomness, probers[index].id))
        });
        let total: u128 = probers.iter().map(stake).sum();
        let point =
            |stake: u128| (stake * PLACES as u128 * u128::from(SPACING) / total.max(1)) as u64;
        let mut arcs = vec![Self::default(); probers.len()];
        let mut passed = 0;
        for index in order {
            let start = point(passed);
            passed += stake(&probers[index]);
            arcs[index] = Self { start, end: point(passed) };
        }
        arcs
    }

    /// Which of a relay's places are on it.
    pub fn places(self, Offset(offset): Offset) -> Range<usize> {
        let before = |point: u64| point.saturating_sub(offset.into()).div_ceil(SPACING) as usize;
        before(self.start)..before(self.end)
    }

    /// The millionths of all stake that these arcs have together.
    pub fn share_ppm(arcs: impl Iterator<Item = Self>) -> u32 {
        let length: u64 = arcs.map(|arc| arc.end - arc.start).sum();
        (length * 1_000_000).div_ceil(PLACES as u64 * SPACING) as u32
    }
}

impl Offset {
    /// A relay's offset in the draw with this randomness.
    pub fn of(randomness: Digest, relay: RelayId) -> Self {
        Self(u32::from_le_bytes(
            Digest::of("tollgate/census-offset/1", &(randomness, relay)).prefix(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amount, ProberId, Rate};

    #[test]
    fn each_place_has_one_holder_and_each_prober_its_share_rounded_up_or_down() {
        let stakes = [1, 0, 7, 30, 2, 200, 11, 49];
        let prober = |(id, stake)| RosterProber::new(ProberId([id; 32]), Amount(stake), Rate::ZERO);
        let probers = Vec::from_iter((0..).zip(stakes).map(prober));
        let arcs = StakeArc::draw(&probers, Digest([1; 32]));
        assert_eq!(StakeArc::share_ppm(arcs.iter().copied()), 1_000_000);
        let drawn = (0..=255).map(|relay| Offset::of(Digest([1; 32]), RelayId([relay; 32])));
        for offset in drawn.chain([Offset(0), Offset(u32::MAX)]) {
            let mut held = Vec::from_iter(arcs.iter().flat_map(|arc| arc.places(offset)));
            held.sort_unstable();
            assert_eq!(held, Vec::from_iter(0..PLACES));
            for (arc, stake) in arcs.iter().zip(stakes) {
                let due = stake as f64 / 300.0 * PLACES as f64;
                assert!((arc.places(offset).len() as f64 - due).abs() < 1.0);
            }
        }
    }
}
