//! From the traces of one fetch to a figure for each relay.

use tollgate_protocol::{Finding, Rate, RosterRelay};

use crate::Trace;
use crate::measurer::Fetched;

/// What one fetch showed of one relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Figure {
    pub bps: Rate,
    pub finding: Finding,
}

/// A fetch that was over this many times sooner than expected was too short to time.
const MAX_SURPRISE: u64 = 4;

/// Weighs the legs of each relay at one address. `ceiling` is what the seat had room for.
///
/// Relays on one link could serve their fetches one after another, each at full speed. So their
/// figures are scaled to add up to no more than what arrived from all of them at once.
pub fn tally(relays: &[(RosterRelay, Vec<Fetched>)], ceiling: Rate) -> Vec<Figure> {
    let mut figures: Vec<_> = relays.iter().map(|(relay, legs)| alone(relay, legs)).collect();
    let apart: Rate = figures.iter().map(|figure| figure.bps).sum();
    let together = match relays {
        [_] => apart,
        _ => sum(relays.iter().flat_map(|(_, legs)| legs)).joint_speed().min(apart),
    };
    for figure in figures.iter_mut().filter(|figure| figure.bps > Rate::ZERO) {
        figure.bps = figure.bps.part(together, apart);
        if together.0 > ceiling.0 / 5 * 4 {
            figure.finding = Finding::SeatLimited;
        }
    }
    figures
}

fn alone(relay: &RosterRelay, legs: &[Fetched]) -> Figure {
    let finding = legs.iter().map(|leg| leg.finding).max().unwrap_or(Finding::SeatLimited);
    let speed = match (finding, legs) {
        (Finding::Measured | Finding::SeatLimited, [leg]) => leg.trace.speed(),
        (Finding::Measured | Finding::SeatLimited, _) => sum(legs).joint_speed(),
        _ => Rate::ZERO,
    };
    Figure { bps: speed.min(Rate(relay.expected.0.saturating_mul(MAX_SURPRISE))), finding }
}

fn sum<'a>(legs: impl IntoIterator<Item = &'a Fetched>) -> Trace {
    Trace::sum(legs.into_iter().map(|leg| &leg.trace))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tollgate_protocol::{AddressTag, RelayId};

    use super::*;

    /// A second at 10 Mbps.
    fn leg(from_ms: u64) -> Fetched {
        let mut leg = Fetched::nothing(Finding::Measured);
        (1..=100).for_each(|it| leg.trace.push(Duration::from_millis(from_ms + 10 * it), 12_500));
        leg
    }

    fn figures(relays: Vec<Vec<Fetched>>, ceiling_mbps: u64) -> Vec<(u64, Finding)> {
        let relay = RosterRelay::new(RelayId([0; 32]), Rate::mbps(10), AddressTag([0; 16]));
        let relays: Vec<_> = relays.into_iter().map(|legs| (relay, legs)).collect();
        let figures = tally(&relays, Rate::mbps(ceiling_mbps));
        figures.iter().map(|figure| (figure.bps.0 / 1_000_000, figure.finding)).collect()
    }

    #[test]
    fn measurers_are_summed_only_where_they_overlap() {
        assert_eq!(figures(vec![vec![leg(0), leg(0)]], 100), [(20, Finding::Measured)]);
        assert_eq!(figures(vec![vec![leg(0), leg(1_000)]], 100), [(10, Finding::Measured)]);
    }

    #[test]
    fn identities_served_in_turn_split_one_link_and_neighbours_keep_their_own() {
        assert_eq!(figures(vec![vec![leg(0)], vec![leg(1_000)]], 100), [(5, Finding::Measured); 2]);
        assert_eq!(figures(vec![vec![leg(0)], vec![leg(0)]], 100), [(10, Finding::Measured); 2]);
    }

    #[test]
    fn a_figure_near_the_seat_s_own_limit_is_only_a_floor() {
        assert_eq!(figures(vec![vec![leg(0)]], 11), [(10, Finding::SeatLimited)]);
    }

    #[test]
    fn changed_bytes_count_for_nothing_however_fast_the_rest_came() {
        let corrupt = Fetched { finding: Finding::Corrupt, ..leg(0) };
        assert_eq!(figures(vec![vec![leg(0), corrupt]], 100), [(0, Finding::Corrupt)]);
    }
}
