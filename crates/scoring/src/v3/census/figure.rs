//! From the rates at a relay's places to its figure.

use tollgate_protocol::Rate;
use tollgate_protocol::census::{ENOUGH_PLACES, FEWEST_PLACES, PLACES};

/// What a relay has shown, given the rate at each of its places.
///
/// ```text
/// F(n)   = the sum, in which no place counts for over 1/n of the result
/// figure = 7/6 × the highest F(n) × n/34, for n from 25 to 34
/// ```
///
/// So `k` places that lie for a relay gain it a factor of `34 / (34 - k)`, and 14 that refuse it cost it
/// nothing. The 7/6 makes up for what an honest relay leaves to its users.
pub(crate) fn figure(places_bps: &[u32]) -> Rate {
    let Ok(mut fastest_first) = <[u32; PLACES]>::try_from(places_bps) else { return Rate::ZERO };
    fastest_first.sort_unstable_by(|one, other| other.cmp(one));
    let sum: u64 = fastest_first.iter().copied().map(u64::from).sum();
    let mut best = 0;
    for n in (FEWEST_PLACES as u64..=ENOUGH_PLACES as u64).rev() {
        // The fastest are left out until the next is within its part of the rest.
        let mut rest = sum;
        let mut parts = n;
        for bps in fastest_first.map(u64::from) {
            if bps * parts <= rest {
                break;
            }
            rest -= bps;
            parts -= 1;
        }
        best = best.max(rest * n * n / parts);
        if parts == n {
            break;
        }
    }
    Rate(best * 7 / (6 * ENOUGH_PLACES as u64))
}

#[cfg(test)]
#[allow(
    clippy::float_arithmetic,
    clippy::disallowed_types,
    reason = "gains are compared with exact fractions"
)]
mod tests {
    use super::*;

    const LINK: u32 = 102_000_000;

    /// The figure over what was sent, if so many places lie and so many others share the link evenly.
    fn gain(liars: usize, fed: usize) -> f64 {
        let mut places = [0; PLACES];
        places[..liars].fill(u32::MAX);
        places[liars..][..fed].fill(LINK / fed as u32);
        figure(&places).0 as f64 / f64::from(LINK) * 6.0 / 7.0
    }

    #[test]
    fn each_place_that_is_missing_beyond_14_costs_a_34th_until_no_majority_is_left() {
        for fed in 1..=PLACES {
            let due = if fed < FEWEST_PLACES { 0.0 } else { fed.min(34) as f64 / 34.0 };
            assert!((gain(0, fed) - due).abs() < 1e-4, "{fed}");
        }
    }

    #[test]
    fn lying_places_gain_no_more_than_the_bound_however_many_others_are_fed() {
        for liars in 0..=14 {
            let best = (1..=PLACES - liars).map(|fed| gain(liars, fed)).fold(0.0, f64::max);
            assert!((best - 34.0 / (34 - liars) as f64).abs() < 1e-4, "{liars}");
        }
    }

    #[test]
    fn lying_places_short_of_a_majority_make_nothing_out_of_nothing() {
        let mut places = [0; PLACES];
        places[..FEWEST_PLACES - 1].fill(u32::MAX);
        assert_eq!(figure(&places), Rate::ZERO);
        assert!(figure(&[u32::MAX; PLACES]) > Rate::mbps(200_000));
    }
}
