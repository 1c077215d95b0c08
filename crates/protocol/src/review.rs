//! What users say of a relay's pace.
//!
//! Every receipt carries one byte of review under its signature, so a relay cannot be paid without
//! handing in what its users thought of it. The ledger weighs each by the bytes that its receipt
//! newly pays for. `docs/measurement.md` has the rule that follows from them.

use crate::Rate;

integer! {
    /// How fast a client's downloads through a relay have lately been, to within a tenth.
    ///
    /// A client cannot see who is slow. So it *complains* only of a pace that it has lately bettered
    /// by a good margin, and otherwise says no more than that the relay was at least so fast.
    /// Every value means something, and the default is to say nothing.
    Review(u8)
}

document! {
    /// One review, and how much traffic stands behind it.
    #[derive(Copy)]
    pub struct Opinion {
        /// What was said.
        pub review: Review,
        /// The bytes that were paid for with it, as kilobits a second over their epoch.
        pub weight_kbps: u32,
    }

    /// What one epoch's receipts say of a relay. Probes are no part of it.
    #[derive(Default)]
    pub struct Testimony {
        /// In order of review.
        pub opinions: Vec<Opinion>,
        /// What the relay carried for others than the user, averaged over users by their bytes.
        pub others_bps: Rate,
        /// The score at which all that the relay is owed could be paid at once.
        pub owed_bps: Rate,
    }
}

impl Review {
    /// Nothing was timed.
    pub const NONE: Self = Self(0);

    /// The pace is a tiny floating-point number: four bits of exponent and three of fraction, in
    /// this unit. It runs from 72 kbps to 3.9 Gbps, and the lowest bit marks a complaint.
    const UNIT_BPS: u64 = 8_000;

    /// The relay was this fast, and something else may have kept it from being faster.
    pub fn at_least(pace: Rate) -> Self {
        let units = (pace.0 / Self::UNIT_BPS).clamp(9, 15 << 15);
        let exponent = units.ilog2() - 3;
        let rounded = ((2 * units) >> exponent).div_ceil(2);
        Self(2 * (u64::from(8 * exponent) + rounded - 8) as u8)
    }

    /// The relay was this fast, and the client could have gone faster.
    pub fn complaint(pace: Rate) -> Self {
        Self(Self::at_least(pace).0 | 1)
    }

    /// The same word on another pace.
    pub fn map(self, change: impl FnOnce(Rate) -> Rate) -> Self {
        let word = if self.is_complaint() { Self::complaint } else { Self::at_least };
        self.pace().map_or(Self::NONE, |pace| word(change(pace)))
    }

    /// The pace, if there is one.
    pub fn pace(self) -> Option<Rate> {
        let step = u64::from(self.0 / 2);
        (step > 0).then(|| Rate(((8 + step % 8) << (step / 8)) * Self::UNIT_BPS))
    }

    /// Whether it blames the relay for that pace.
    pub fn is_complaint(self) -> bool {
        self.0 % 2 == 1 && self.pace().is_some()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn reviews_sort_by_pace_and_the_extremes_are_kept_in_range() {
        assert!((0..=255).map(|byte| Review(byte).pace()).is_sorted());
        assert_eq!(Review::complaint(Rate::ZERO).pace(), Some(Rate(72_000)));
        assert_eq!(Review::complaint(Rate(u64::MAX)), Review(255));
    }

    proptest! {
        #[test]
        fn a_pace_survives_to_within_a_tenth(bps in 100_000..3_900_000_000u64) {
            let reviews = [Review::at_least, Review::complaint].map(|review| review(Rate(bps)));
            prop_assert_eq!(reviews.map(Review::is_complaint), [false, true]);
            for review in reviews {
                prop_assert!(review.pace().unwrap().0.abs_diff(bps) < bps / 10);
            }
        }
    }
}
