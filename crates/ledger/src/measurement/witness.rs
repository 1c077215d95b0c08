//! The users as witnesses: a ceiling on the score of a relay that is fast only for its probes.
//!
//! To one user a busy relay and a throttling one look alike. But a link that is shared fairly gives
//! each user about what the others leave, so *a user's pace plus what was carried for the others*
//! is the link, however busy it is. For a throttling relay that sum is the throttle.
//!
//! 1. Each review, raised by the others' traffic, joins those remembered, weighed by its bytes.
//!    Older ones lose half their weight to an epoch with news, and a sixteenth to one without.
//! 2. What users *found* is the lowest complaint at which complaints outweigh all that speak of
//!    more. They must also be a quarter of all the reviews, and a sixty-fourth of the score.
//! 3. If that is under three quarters of the score, it becomes the score. But it is never so low
//!    as to hold back pay, nor under a sixteenth, so that a wronged relay still draws witnesses.
//!
//! `journal/witnesses.md` has the reasons, and what it costs to cheat this.

use std::collections::BTreeMap;

use tollgate_protocol::{ByteCount, Measurement, Opinion, Rate, Review, Testimony};

/// Less traffic than this part of the score is no news, and cannot lower it.
const LEAST_TRAFFIC: u64 = 64;
/// An opinion with less than this part of the weight is dropped, which keeps rows short.
const LEAST_OPINION: u64 = 128;
const LEAST_SCORE: u64 = 16;

state! {
    /// One relay's receipts while an epoch takes claims. Nothing is kept for each channel.
    #[derive(Default)]
    pub struct Hearing {
        /// In order of review, of which there are only 256.
        reviews: Vec<(Review, ByteCount)>,
        /// The sum over channels of the square of their bytes. Over the sum of their bytes, that is
        /// how much of the traffic was the typical witness's own.
        squares: u128,
    }
}

impl Hearing {
    /// Takes the review of a receipt that paid for so many more bytes.
    pub fn hear(&mut self, review: Review, bytes: ByteCount) {
        if review.pace().is_some() {
            match self.reviews.binary_search_by_key(&review, |&(review, _)| review) {
                Ok(place) => self.reviews[place].1 += bytes,
                Err(place) => self.reviews.insert(place, (review, bytes)),
            }
        }
    }

    /// Notes that a channel's bytes in this epoch have changed.
    pub fn resize(&mut self, before: u32, now: u32) {
        self.squares = self.squares + u128::from(now).pow(2) - u128::from(before).pow(2);
    }

    /// Sums up an epoch in which users paid for `carried`, with `held` still owed from before.
    pub fn testimony(&self, carried: ByteCount, held: ByteCount, length_ms: u64) -> Testimony {
        let rate = |bytes: u128| {
            let bps = (bytes * 8_000).div_ceil(length_ms.max(1).into());
            Rate(u64::try_from(bps).unwrap_or(u64::MAX))
        };
        let (carried, held) = (u128::from(carried.0), u128::from(held.0));
        let own = self.squares.checked_div(carried).unwrap_or(0);
        let weighed = |&(review, bytes): &(_, ByteCount)| (review, rate(bytes.0.into()).0 / 1_000);
        Testimony {
            opinions: weighty(self.reviews.iter().map(weighed)),
            others_bps: rate(carried.saturating_sub(own)),
            owed_bps: rate(carried + held),
        }
    }
}

/// Step 1, for a row that has been through every other step but the audits and the rise.
pub(super) fn remember(row: &Measurement) -> Vec<Opinion> {
    let Testimony { opinions, others_bps, .. } = &row.users;
    let score = row.capacity_bps.unwrap_or(row.before.measured_bps[0]);
    let sixteenths = if is_enough(weight(opinions), score) { 8 } else { 15 };
    let old = row.before.opinions.iter().map(|it| (it.review, kbps(it) * sixteenths / 16));
    // A review tells of a user's better downloads, during which some of the others were quiet.
    let link = |pace: Rate| Rate(pace.0 / 8 * 7).saturating_add(*others_bps).max(pace);
    weighty(old.chain(opinions.iter().map(|it| (it.review.map(link), kbps(it)))))
}

/// Steps 2 and 3.
pub(super) fn ceiling(row: &Measurement, opinions: &[Opinion]) -> Option<Rate> {
    let score = row.capacity_bps?;
    let found = found(opinions, score).filter(|found| found.0 < score.0 / 4 * 3)?;
    Some(found.max(row.users.owed_bps).max(Rate(score.0 / LEAST_SCORE)))
}

fn found(opinions: &[Opinion], score: Rate) -> Option<Rate> {
    let (all, mut complaints) = (weight(opinions), 0);
    opinions.iter().filter(|it| it.review.is_complaint()).find_map(|complaint| {
        let pace = complaint.review.pace()?;
        // One who got about as much, and did not know that it could have had more, agrees.
        let near = Some(Rate(pace.0 + pace.0 / 4));
        let disagrees = |it: &&Opinion| {
            it.review.pace() > if it.review.is_complaint() { Some(pace) } else { near }
        };
        complaints += kbps(complaint);
        let prevail = complaints > weight(opinions.iter().filter(disagrees));
        (prevail && 4 * complaints >= all && is_enough(complaints, score)).then_some(pace)
    })
}

fn is_enough(weight_kbps: u64, score: Rate) -> bool {
    weight_kbps > score.0 / 1_000 / LEAST_TRAFFIC
}

/// Adds like to like, in order, and drops what hardly counts.
fn weighty(weights_kbps: impl Iterator<Item = (Review, u64)>) -> Vec<Opinion> {
    let mut sums = BTreeMap::<Review, u32>::new();
    for (review, kbps) in weights_kbps {
        let sum = sums.entry(review).or_default();
        *sum = sum.saturating_add(u32::try_from(kbps).unwrap_or(u32::MAX));
    }
    let least = sums.values().map(|&kbps| u64::from(kbps)).sum::<u64>() / LEAST_OPINION;
    let opinions = sums.into_iter().map(|(review, weight_kbps)| Opinion { review, weight_kbps });
    opinions.filter(|it| kbps(it) > least).collect()
}

fn weight<'a>(opinions: impl IntoIterator<Item = &'a Opinion>) -> u64 {
    opinions.into_iter().map(kbps).sum()
}

fn kbps(opinion: &Opinion) -> u64 {
    opinion.weight_kbps.into()
}
