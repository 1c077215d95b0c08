//! When a fetch's bytes arrived, and what speed that shows.
//!
//! The start of a fetch shows little: the connection is ramping up, and a busy relay may be
//! finishing someone else's burst. Loss and a stalled reader both make bytes arrive late and in
//! lumps, so a line between two arbitrary points can be far steeper than the link. But bytes are
//! never early. So the speed is that of the line which touches the curve *from above* in two
//! stretches, one in the middle of the fetch and one at its end.

use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Rate};

/// A curve of bytes against time.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trace {
    /// Microseconds since the fetch began, and the bytes that came then.
    arrivals: Vec<(u64, u64)>,
}

/// Two stretches of a fetch, in hundredths of its bytes.
type Window = [RangeInclusive<u64>; 2];

impl Trace {
    /// Arrivals closer than this are kept as one, which bounds a trace by its duration.
    const GRAIN_US: u64 = 1_000;
    const LATE: Window = [30..=55, 85..=100];
    const EARLY: Window = [10..=30, 55..=70];

    /// Notes that so many more bytes have come.
    pub fn push(&mut self, at: Duration, bytes: usize) {
        let at_us = (at.as_micros() as u64).next_multiple_of(Self::GRAIN_US);
        match self.arrivals.last_mut() {
            Some((last_us, sum)) if *last_us >= at_us => *sum += bytes as u64,
            _ => self.arrivals.push((at_us, bytes as u64)),
        }
    }

    /// Notes that the fetch was given up, with more to come. What did come in its last half then
    /// counts as having taken until now.
    pub fn cut(&mut self, at: Duration) {
        let (half, mut late) = (self.bytes().0 / 2, 0);
        while let Some((_, bytes)) = self.arrivals.pop_if(|_| late < half) {
            late += bytes;
        }
        self.push(at, late as usize);
    }

    /// The sum of fetches that began together, moment by moment.
    pub fn sum<'a>(traces: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut arrivals: Vec<_> = traces.into_iter().flat_map(|it| &it.arrivals).collect();
        arrivals.sort_unstable();
        let mut sum = Self::default();
        for &(at_us, bytes) in arrivals {
            sum.push(Duration::from_micros(at_us), bytes as usize);
        }
        sum
    }

    /// The same fetch, had it begun later.
    pub fn delayed(mut self, by: Duration) -> Self {
        self.arrivals.iter_mut().for_each(|(at_us, _)| *at_us += by.as_micros() as u64);
        self
    }

    /// All that came.
    pub fn bytes(&self) -> ByteCount {
        ByteCount(self.arrivals.iter().map(|(_, bytes)| bytes).sum())
    }

    /// The speed of its later part.
    pub fn speed(&self) -> Rate {
        self.slope(Self::LATE)
    }

    /// The speed of a [sum](Self::sum). Its parts end at different times, so its best stretch may not
    /// be its last.
    pub fn joint_speed(&self) -> Rate {
        self.slope(Self::LATE).max(self.slope(Self::EARLY))
    }

    fn slope(&self, [from, to]: Window) -> Rate {
        let mut total = 0;
        let mut curve = vec![(0, 0)];
        curve.extend(self.arrivals.iter().map(|&(at_us, bytes)| {
            total += bytes;
            (at_us, total)
        }));
        // A stretch reaches back to the last point before it, so that a lump cannot leave it empty.
        let place = |percent: u64| curve.partition_point(|it| it.1 * 100 <= total * percent) - 1;
        let starts = &curve[place(*from.start())..=place(*from.end())];
        let ends = &curve[(place(*to.start()) + 1).min(place(*to.end()))..=place(*to.end())];
        let slope = |start: &(u64, u64), end: &(u64, u64)| {
            ((end.1 - start.1) * 8_000_000).checked_div(end.0 - start.0).unwrap_or(0)
        };
        let least = |end| starts.iter().map(|start| slope(start, end)).min();
        Rate(ends.iter().filter_map(least).max().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A hundred pieces of 12.5 kB, each arriving at the millisecond given. At 10 ms apart that is
    /// 10 Mbps.
    fn trace(arrival_ms: impl Fn(u64) -> u64) -> Trace {
        let mut trace = Trace::default();
        (1..=100).for_each(|piece| trace.push(Duration::from_millis(arrival_ms(piece)), 12_500));
        trace
    }

    #[test]
    fn a_slow_start_and_a_wait_for_the_link_do_not_count() {
        let waited = trace(|piece| if piece <= 25 { 100 * piece } else { 2_250 + 10 * piece });
        assert_eq!(waited.speed(), Rate::mbps(10));
    }

    #[test]
    fn a_relay_that_slows_down_after_a_burst_is_seen_to() {
        let slowed = trace(|piece| if piece <= 50 { piece } else { 50 + 10 * (piece - 50) });
        assert_eq!(slowed.speed(), Rate::mbps(10));
    }

    #[test]
    fn a_relay_that_sends_a_part_quickly_and_sits_out_the_rest_is_timed_to_the_end() {
        let mut stalled = trace(|piece| piece);
        stalled.cut(Duration::from_millis(5_050));
        assert_eq!(stalled.speed(), Rate::mbps(1));
    }

    #[test]
    fn two_relays_that_take_turns_on_one_link_show_one_link_together() {
        let (first, second) = (trace(|piece| 10 * piece), trace(|piece| 1_000 + 10 * piece));
        assert_eq!(first.speed() + second.speed(), Rate::mbps(20));
        assert_eq!(Trace::sum([&first, &second]).joint_speed(), Rate::mbps(10));
        assert_eq!(Trace::sum([&first, &first]).joint_speed(), Rate::mbps(20));
    }

    #[test]
    fn nothing_is_no_speed_and_one_lump_is_timed_from_the_request() {
        assert_eq!(Trace::default().speed(), Rate::ZERO);
        assert_eq!(trace(|_| 1_000).speed(), Rate::mbps(10));
    }

    proptest! {
        #[test]
        fn bytes_held_up_by_a_loss_never_make_the_link_look_faster(
            from in 1..100u64,
            pieces in 1..70u64,
        ) {
            let held = from..from + pieces;
            let lumpy = trace(|piece| 10 * if held.contains(&piece) { held.end } else { piece });
            prop_assert!(lumpy.speed() <= Rate::mbps(10));
            if pieces < 14 {
                prop_assert_eq!(lumpy.speed(), Rate::mbps(10));
            }
        }
    }
}
