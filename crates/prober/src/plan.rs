//! A seat's timetable for one epoch. It has no sockets or clocks, and follows from the draw and the
//! seat's secret alone.
//!
//! Visits are booked in order of priority, each at its secret moment or the first later time at
//! which the seat's link has room for all its fetches. One that fits nowhere is left out. Every seat
//! uses the same order, so when all run short they leave out the same relays, and the rest keep
//! their quorums.
//!
//! Sizes and pauses vary as users' do. A relay that is fast only for the first so many bytes, or
//! the first few fetches, cannot know how many will be enough.

use std::cmp::Reverse;
use std::ops::Range;

use tollgate_protocol::{Digest, Draw, Params, Rate, RosterRelay, SeatId, TurnSecret};

/// One seat's work in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// In order of time.
    pub visits: Vec<Visit>,
    /// How many relays there was no room for.
    pub left_out: usize,
}

/// A visit to all the relays at one address, at once. Times count from the epoch's start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Visit {
    /// Whom to measure.
    pub relays: Vec<RosterRelay>,
    /// When to open channels and connect.
    pub connect_ms: u64,
    /// The turn, and then an audit's fetches, if this seat audits.
    pub fetches: Vec<Fetch>,
    /// How long to stay connected afterwards.
    pub linger_ms: u64,
}

/// One download from each relay of a visit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fetch {
    /// When it begins.
    pub at_ms: u64,
    /// Its size, as the time that it should take at full speed.
    pub link_ms: u64,
}

impl Plan {
    /// The part of an epoch in which fetches fall: from when the one before can have settled, until
    /// there is just time to report.
    pub fn span(params: &Params) -> Range<u64> {
        params.grace_ms..params.epoch_ms - (params.epoch_ms / 20).min(1_000)
    }

    /// How late a seat can be and still keep to the plan that anyone can work out afterwards.
    pub fn leeway_ms(params: &Params) -> u64 {
        (params.epoch_ms / 20).min(5_000)
    }

    /// Plans a seat's visits within `span`, to those of its relays that are `wanted`.
    pub fn new(
        params: &Params,
        draw: &Draw,
        (seat, secret): (SeatId, TurnSecret),
        span: Range<u64>,
        wanted: impl Fn(&RosterRelay) -> bool,
    ) -> Self {
        let roster = draw.roster();
        let Some(link) = roster.seat_place(seat).map(|place| roster.seats[place].link) else {
            return Self::default();
        };
        let mut duties: Vec<_> = draw
            .duties(seat)
            .map(|(group, audit)| {
                let relays: Vec<_> =
                    draw.members(group).copied().filter(|it| !it.barred && wanted(it)).collect();
                (relays.iter().map(|relay| relay.priority).max(), group.tag, relays, audit)
            })
            .filter(|(priority, ..)| priority.is_some())
            .collect();
        duties.sort_by_cached_key(|&(priority, tag, ..)| {
            (Reverse(priority), Digest::of("tollgate/order-of-visits/1", &(draw.randomness(), tag)))
        });

        let (mut plan, mut diary) = (Self::default(), Diary::new(link, span.clone()));
        for (_, tag, relays, audit) in duties {
            let mut dice =
                Dice::new(Digest::of("tollgate/visit/1", &(secret, draw.randomness(), tag)));
            let mut fetches = shape(params, audit, &mut dice);
            let moment_ppm = secret.moment_ppm(draw.randomness(), tag);
            let Some(start_ms) = diary.book(&mut fetches, room(&relays), moment_ppm) else {
                plan.left_out += relays.len();
                continue;
            };
            // Some users fetch as soon as they arrive, and most have been there a while.
            let dwell_ms =
                dice.below(4 * (start_ms - span.start) / 3 + 1).min(start_ms - span.start);
            let connect_ms = (start_ms - dwell_ms).saturating_sub(SETUP_MS);
            let linger_ms = dice.below(params.epoch_ms / 3);
            plan.visits.push(Visit { relays, connect_ms, fetches, linger_ms });
        }
        plan.visits.sort_by_key(|visit| visit.fetches[0].at_ms);
        plan
    }
}

impl Visit {
    /// Whether it goes on after the turn.
    pub fn is_audit(&self) -> bool {
        self.fetches.len() > 1
    }

    /// How much of the seat's link its fetches need.
    pub fn room(&self) -> Rate {
        room(&self.relays)
    }
}

/// Opening a channel and shaking hands.
const SETUP_MS: u64 = 1_500;
/// What a fetch spends on round trips, beyond the time that its bytes take.
const RAMP_MS: u64 = 500;
/// Long enough for a relay to count the next fetch as a new one.
pub(crate) const LEAST_PAUSE_MS: u64 = 700;

/// A little more than is expected, so that a relay can show that it has got faster.
pub(crate) fn room(relays: &[RosterRelay]) -> Rate {
    let expected = relays.iter().map(|relay| relay.expected).fold(Rate::ZERO, Rate::saturating_add);
    expected.saturating_add(Rate(expected.0 / 8))
}

/// A visit's fetches, timed from its first.
fn shape(params: &Params, audit: bool, dice: &mut Dice) -> Vec<Fetch> {
    let turn = |dice: &mut Dice| dice.long_tailed(params.turn_ms, 600, 2_500);
    let mut sizes = vec![turn(dice)];
    if audit {
        let mut left_ms = dice.long_tailed(params.audit_ms, 500, 3_500);
        let last_ms = left_ms.min(2 * params.turn_ms);
        left_ms -= last_ms;
        while left_ms > params.turn_ms / 2 {
            sizes.push((2 * turn(dice)).clamp(1, 3 * params.turn_ms).min(left_ms));
            left_ms -= sizes[sizes.len() - 1];
        }
        sizes.push(last_ms + left_ms);
    }
    let mut next_ms = 0;
    let time = |link_ms| {
        let at_ms = next_ms;
        next_ms += link_ms + RAMP_MS + LEAST_PAUSE_MS + dice.below(params.epoch_ms / 20);
        Fetch { at_ms, link_ms }
    };
    sizes.into_iter().map(time).collect()
}

/// How much of the link is booked in each slot of the span.
struct Diary {
    link: Rate,
    start_ms: u64,
    booked: Vec<Rate>,
}

impl Diary {
    const SLOT_MS: u64 = 100;

    fn new(link: Rate, span: Range<u64>) -> Self {
        let slots = span.end.saturating_sub(span.start) / Self::SLOT_MS;
        Self { link, start_ms: span.start, booked: vec![Rate::ZERO; slots as usize] }
    }

    /// Moves the fetches to where there is room, and returns the time of the first. An audit that
    /// is too long for what is left of the epoch loses fetches from its middle.
    fn book(&mut self, fetches: &mut Vec<Fetch>, room: Rate, moment_ppm: u64) -> Option<u64> {
        let room = room.min(self.link);
        loop {
            if let Some(shift) = self.find(fetches, room, moment_ppm) {
                for fetch in fetches.iter_mut() {
                    for booked in &mut self.booked[Self::slots(fetch, shift)] {
                        *booked += room;
                    }
                    fetch.at_ms += self.start_ms + shift as u64 * Self::SLOT_MS;
                }
                return Some(fetches[0].at_ms);
            }
            let last = fetches.pop()?;
            if let [_, .., before] = &mut fetches[..] {
                before.link_ms = before.link_ms.min(last.link_ms);
            }
        }
    }

    fn find(&self, fetches: &[Fetch], room: Rate, moment_ppm: u64) -> Option<usize> {
        let starts = (self.booked.len() + 1).checked_sub(Self::slots(fetches.last()?, 0).end)?;
        let moment = (starts as u64 * moment_ppm / 1_000_000) as usize;
        let is_free = |&booked: &Rate| booked <= self.link - room;
        let fits = |&shift: &usize| {
            fetches.iter().all(|fetch| self.booked[Self::slots(fetch, shift)].iter().all(is_free))
        };
        (moment..starts).chain(0..moment).find(fits)
    }

    fn slots(fetch: &Fetch, shift: usize) -> Range<usize> {
        let end_ms = fetch.at_ms + fetch.link_ms + RAMP_MS;
        let (first, end) = (fetch.at_ms / Self::SLOT_MS, end_ms.div_ceil(Self::SLOT_MS));
        shift + first as usize..shift + end as usize
    }
}

struct Dice(blake3::OutputReader);

impl Dice {
    fn new(seed: Digest) -> Self {
        Self(blake3::Hasher::new_keyed(&seed.0).finalize_xof())
    }

    fn below(&mut self, bound: u64) -> u64 {
        let mut roll = [0; 8];
        self.0.fill(&mut roll);
        u64::from_le_bytes(roll) % bound.max(1)
    }

    /// About `mean` on average, from `least` to `most` thousandths of it, with an exponential tail.
    fn long_tailed(&mut self, mean: u64, least: u64, most: u64) -> u64 {
        const STEP: u64 = 10;
        let mut thousandths = least;
        while thousandths < most && self.below(1000 - least + STEP) >= STEP {
            thousandths += STEP;
        }
        mean * thousandths / 1000
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AddressTag, Amount, Epoch, RelayId, Roster, RosterSeat};

    use super::*;

    fn params() -> Params {
        Params::for_epoch_ms(60_000)
    }

    /// Nine seats, so that each is drawn for every one of these relays of 20 Mbps.
    fn draw(relays: u8, seat_mbps: u64) -> Draw {
        let relay = |id| RosterRelay {
            auditors: 1,
            priority: u32::from(id % 2),
            ..RosterRelay::new(RelayId([id; 32]), Rate::mbps(20), AddressTag([id; 16]))
        };
        let seat = |id| RosterSeat::new(SeatId([id; 32]), Amount(1), Rate::mbps(seat_mbps));
        let (relays, seats) = ((0..relays).map(relay).collect(), (0..9).map(seat).collect());
        Draw::new(&params(), Roster { epoch: Epoch(1), relays, seats }, Digest([3; 32]))
    }

    fn plan(draw: &Draw, seat: u8) -> Plan {
        let seat = (SeatId([seat; 32]), TurnSecret([seat; 32]));
        Plan::new(&params(), draw, seat, Plan::span(&params()), |_| true)
    }

    #[test]
    fn a_seat_never_overbooks_its_link_nor_leaves_the_span() {
        let plan = plan(&draw(120, 50), 0);
        let fetches = || plan.visits.iter().flat_map(|it| it.fetches.iter().map(move |f| (it, f)));
        for (visit, fetch) in fetches() {
            let during =
                |it: &Fetch| (it.at_ms..it.at_ms + it.link_ms + RAMP_MS).contains(&fetch.at_ms);
            let booked: Rate =
                fetches().filter(|(_, it)| during(it)).map(|(it, _)| it.room()).sum();
            assert!(booked <= Rate::mbps(50));
            assert!(visit.connect_ms <= fetch.at_ms && fetch.at_ms >= Plan::span(&params()).start);
            assert!(fetch.at_ms + fetch.link_ms < Plan::span(&params()).end);
        }
    }

    #[test]
    fn a_seat_that_runs_short_leaves_out_the_lowest_priority() {
        let plan = plan(&draw(100, 50), 0);
        assert!(plan.left_out > 0 && plan.left_out + plan.visits.len() == 100);
        assert_eq!(plan.visits.iter().filter(|visit| visit.relays[0].priority == 1).count(), 50);
    }

    #[test]
    fn a_whole_committee_keeps_to_the_budget_and_each_visit_to_its_allowance() {
        let (draw, params) = (draw(250, 10_000), params());
        let visits: Vec<_> = (0..9).flat_map(|seat| plan(&draw, seat).visits).collect();
        let link_ms = |visit: &Visit| visit.fetches.iter().map(|it| it.link_ms).sum::<u64>();
        for visit in &visits {
            let relay = visit.relays[0];
            assert!(
                relay.expected.over_ms(link_ms(visit)) < relay.allowance(&params, visit.is_audit())
            );
        }
        assert_eq!(visits.iter().filter(|visit| visit.is_audit()).count(), 250);
        let mean_ms = visits.iter().map(link_ms).sum::<u64>() / 250;
        assert!(mean_ms.abs_diff(9 * params.turn_ms + params.audit_ms) < 400, "{mean_ms}");
    }

    #[test]
    fn turns_fall_evenly_over_the_whole_epoch() {
        let draw = draw(250, 10_000);
        let mut sixths = [0; 6];
        for visit in (0..9).flat_map(|seat| plan(&draw, seat).visits) {
            sixths[visit.fetches[0].at_ms as usize / 10_000] += 1;
        }
        assert!(sixths.iter().all(|count| (250..470).contains(count)), "{sixths:?}");
    }

    #[test]
    fn a_span_that_is_over_has_room_for_nobody() {
        let seat = (SeatId([0; 32]), TurnSecret([0; 32]));
        let over = Range { start: 70_000, end: 59_000 };
        assert_eq!(Plan::new(&params(), &draw(3, 100), seat, over, |_| true).left_out, 3);
    }
}
