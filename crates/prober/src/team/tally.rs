//! From a team's arrival curves to one figure. It has no sockets or clocks.
//!
//! A partner may lie either way. So the figure is worked out for the team without each set of its partners.
//! Those who are left bound it from above, since no partner counts for over 9/8 of its share, and from below.
//! A lead whose own link was full may also leave one partner out of the team, so that it does not hold down the other.

use tollgate_protocol::{ByteCount, Params, Rate};

use crate::short_probe::confirming;
use crate::{Trace, fills};

/// What the members of a team got in one fetch, each with its weight. A prober that is alone has no partners.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// All the lead's own machines together.
    pub lead: (Trace, Rate),
    /// At most [`TeamInvite::MAX_PARTNERS`](tollgate_protocol::TeamInvite::MAX_PARTNERS).
    pub partners: Vec<(Trace, Rate)>,
}

/// A team's figure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    /// What the relay has shown.
    pub bps: Rate,
    /// One partner fell behind, while the others got their shares of the expected rate. So it may be only a floor.
    pub is_short_handed: bool,
}

/// The lead, with some of its partners.
struct Subset {
    /// A bit for each partner that is left out.
    absent: u32,
    trace: Trace,
    weight: Rate,
}

impl Tally {
    /// A short probe's figure, given how one curve is read. It is a floor too if the lead was full, and no partner came.
    pub fn read(&self, expected: Rate, rate_of: impl Fn(&Trace) -> Rate) -> Reading {
        let mut reading = self.figure(expected, |subset| rate_of(&subset.trace), |rate, _, _| rate);
        let is_deserted = self.partners.iter().all(|(trace, _)| trace.bytes() == ByteCount::ZERO);
        reading.is_short_handed |=
            is_deserted && !self.partners.is_empty() && fills(reading.bps, self.lead.1);
        reading
    }

    /// The figure of a pull that asked for `size` in all.
    ///
    /// A partner has admitted its bytes by having them paid for, but can still lie about when they came. So they may
    /// be taken to have come as the others' did.
    pub fn sustained(&self, params: &Params, size: ByteCount, expected: Rate) -> Reading {
        let rate_of = |subset: &Subset| {
            let share = scale(size.0, subset.weight.0, self.weight().0);
            subset.trace.sustained_rate(params, ByteCount(share))
        };
        self.figure(expected, rate_of, |rate, part, whole| {
            Rate(scale(rate.0, whole.trace.bytes().0, part.trace.bytes().0))
        })
    }

    /// `shown` gives what the rate of one subset shows of a subset that contains it.
    fn figure(
        &self,
        expected: Rate,
        rate_of: impl Fn(&Subset) -> Rate,
        shown: impl Fn(Rate, &Subset, &Subset) -> Rate,
    ) -> Reading {
        let subsets = Vec::from_iter(self.subsets().map(|subset| (rate_of(&subset), subset)));
        let floor = |whole: &Subset| {
            let parts = subsets.iter().filter(|(_, part)| whole.absent & !part.absent == 0);
            parts.map(|(rate, part)| shown(*rate, part, whole)).max().unwrap_or_default()
        };
        let capped = |team: &Subset| {
            let mut bps = floor(team);
            for (_, rest) in subsets.iter().filter(|(_, rest)| team.absent & !rest.absent == 0) {
                let rate = floor(rest);
                let absent = team.weight - rest.weight;
                let least_part = team.weight.0.saturating_sub(absent.0 + absent.0 / 8).max(1);
                let cap = Rate(scale(rate.0, team.weight.0, least_part));
                bps = bps.min(cap).min(rate.saturating_add(absent));
            }
            bps
        };
        let (_, team) = &subsets[0];
        let (lead_rate, lead) = &subsets[subsets.len() - 1];
        let mut bps = capped(team);
        let mut has_laggard = false;
        for (_, rest) in &subsets[1..] {
            if fills(*lead_rate, lead.weight) {
                bps = bps.max(capped(rest));
            }
            let rate = floor(rest);
            let absent = team.weight - rest.weight;
            let bytes = rest.trace.bytes();
            let due = scale(bytes.0, absent.0, rest.weight.0);
            let lags = (team.trace.bytes_by_end_of(&rest.trace) - bytes).0 < due / 8 * 7;
            let confirms = scale(rate.0, team.weight.0, rest.weight.0) >= confirming(expected).0;
            has_laggard |= rest.absent.count_ones() == 1 && lags && confirms;
        }
        Reading { bps, is_short_handed: has_laggard && bps < confirming(expected) }
    }

    fn weight(&self) -> Rate {
        self.partners.iter().map(|&(_, weight)| weight).fold(self.lead.1, Rate::saturating_add)
    }

    /// The whole team comes first, and the lead alone last.
    fn subsets(&self) -> impl Iterator<Item = Subset> {
        (0..1u32 << self.partners.len()).map(|absent| {
            let present = (0..).zip(&self.partners).filter(|(place, _)| absent >> place & 1 == 0);
            let members = Vec::from_iter(present.map(|(_, member)| member).chain([&self.lead]));
            Subset {
                absent,
                trace: Trace::sum(members.iter().map(|(trace, _)| trace)),
                weight: members.iter().map(|(_, weight)| *weight).sum(),
            }
        })
    }
}

fn scale(value: u64, times: u64, over: u64) -> u64 {
    let scaled = u128::from(value) * u128::from(times) / u128::from(over.max(1));
    u64::try_from(scaled).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use super::*;

    const WEIGHT: Rate = Rate::mbps(20);
    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// So many Mbps in these seconds.
    fn steady(mbps: u64, seconds: Range<u64>) -> Trace {
        let mut trace = Trace::default();
        for ms in (1000 * seconds.start..1000 * seconds.end).step_by(10).filter(|_| mbps > 0) {
            trace.push(Duration::from_millis(ms + 10), 1_250 * mbps as usize);
        }
        trace
    }

    fn tally(lead: Trace, partners: impl IntoIterator<Item = Trace>) -> Tally {
        let partners = partners.into_iter().map(|trace| (trace, WEIGHT)).collect();
        Tally { lead: (lead, WEIGHT), partners }
    }

    /// A pull's figure in Mbps, and whether it is short-handed, at a relay that is expected at 45.
    fn pulled(tally: &Tally) -> (u64, bool) {
        let params = Params::for_epoch_ms(600_000);
        let size = Rate::mbps(60).over_ms(params.pull_ms);
        let Reading { bps, is_short_handed } = tally.sustained(&params, size, Rate::mbps(45));
        ((bps.0 + 500_000) / 1_000_000, is_short_handed)
    }

    fn even(lead: u64, partners: [u64; 2]) -> Tally {
        tally(steady(lead, 0..35), partners.map(|mbps| steady(mbps, 0..35)))
    }

    #[test]
    fn honest_members_add_up_though_their_shares_are_uneven() {
        assert_eq!(pulled(&even(15, [15, 15])), (46, false));
        assert_eq!(pulled(&even(13, [16, 16])), (46, false));
    }

    #[test]
    fn a_partners_false_count_gains_three_fifths_however_large_it_is() {
        assert_eq!(pulled(&even(5, [5, 0])).0, 8);
        assert_eq!(pulled(&even(5, [5, 20])).0, 16);
        assert_eq!(pulled(&even(5, [5, 10_000])).0, 16);
    }

    #[test]
    fn a_relay_gains_no_more_by_starving_the_honest_partner_beside_its_friend() {
        assert_eq!(pulled(&even(10, [0, 10_000])).0, 16);
    }

    #[test]
    fn a_partner_that_fetches_nothing_does_not_hold_down_the_other_beside_a_full_lead() {
        assert_eq!(pulled(&even(19, [19, 0])).0, 39);
        assert_eq!(pulled(&even(19, [10_000, 0])).0, 40);
    }

    #[test]
    fn no_partner_counts_for_more_than_its_weight() {
        assert_eq!(pulled(&tally(steady(19, 0..35), [steady(1_000, 0..35)])).0, 40);
    }

    #[test]
    fn a_partner_takes_nothing_off_a_pull_by_saying_that_its_bytes_came_early() {
        let early = steady(35, 0..15);
        assert_eq!(pulled(&tally(steady(15, 0..35), [steady(15, 0..35), early])), (46, false));
    }

    #[test]
    fn a_team_is_short_handed_only_if_one_partner_lags_and_the_rest_confirm_the_rate() {
        assert_eq!(pulled(&even(15, [15, 0])), (25, true));
        assert_eq!(pulled(&even(10, [10, 0])), (16, false));
        assert_eq!(pulled(&even(19, [0, 0])), (20, false));
    }

    #[test]
    fn a_partner_that_says_its_bytes_came_late_makes_a_short_probe_a_floor() {
        let late = steady(15, 7..8);
        let tally = tally(steady(15, 0..1), [steady(15, 0..1), late]);
        let expected = Rate::mbps(45);
        let reading = tally.read(expected, |trace| trace.peak_rate(expected, ROUND_TRIP));
        assert_eq!(reading, Reading { bps: Rate::mbps(24), is_short_handed: true });
    }

    #[test]
    fn a_lead_whose_partners_both_fail_has_a_floor_only_if_its_own_link_was_full() {
        let expected = Rate::mbps(45);
        let read =
            |mbps| even(mbps, [0, 0]).read(expected, |trace| trace.peak_rate(expected, ROUND_TRIP));
        assert!(read(19).is_short_handed && !read(10).is_short_handed);
    }

    #[test]
    fn a_prober_that_is_alone_reads_its_own_curve() {
        let params = Params::for_epoch_ms(600_000);
        let size = Rate::mbps(10).over_ms(params.pull_ms);
        let trace = steady(8, 0..35);
        let alone = tally(trace.clone(), []).sustained(&params, size, Rate::mbps(10));
        assert_eq!(
            alone,
            Reading { bps: trace.sustained_rate(&params, size), is_short_handed: false }
        );
    }
}
