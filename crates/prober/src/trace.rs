//! When a fetch's bytes arrived, and the two rates that can be read from that.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Params, Rate};

use crate::short_probe::{confirming, hinting_at_rise};

/// A curve of bytes against time.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Trace {
    /// Microseconds since the fetch was asked for, and the bytes that came then.
    arrivals: Vec<(u64, u64)>,
}

/// How long a pull may run: its nominal length, and a twelfth more, up to a second, for the request to
/// reach the origin and the first bytes to come back.
pub fn pull_window(params: &Params) -> Duration {
    Duration::from_millis(params.pull_ms + (params.pull_ms / 12).min(1_000))
}

impl Trace {
    /// Arrivals closer than this are kept as one, which bounds a trace by its duration.
    const GRAIN_US: u64 = 1_000;

    /// In a smaller fetch, a narrow stretch is under five TLS records.
    const SMALL_FETCH_BYTES: u64 = 512 << 10;

    /// Three TLS records.
    const FEWEST_TIMED_BYTES: u64 = 48 << 10;

    /// Notes that so many more bytes have come.
    pub fn push(&mut self, at: Duration, bytes: usize) {
        let at_us = (at.as_micros() as u64).next_multiple_of(Self::GRAIN_US);
        match self.arrivals.last_mut() {
            Some((last_us, sum)) if *last_us >= at_us => *sum += bytes as u64,
            _ => self.arrivals.push((at_us, bytes as u64)),
        }
    }

    /// The sum of fetches that began together, moment by moment.
    pub fn sum<'a>(traces: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut arrivals: Vec<_> = traces.into_iter().flat_map(|trace| &trace.arrivals).collect();
        arrivals.sort_unstable();
        let mut sum = Self::default();
        for &(at_us, bytes) in arrivals {
            sum.push(Duration::from_micros(at_us), bytes as usize);
        }
        sum
    }

    /// The same fetch, had it begun later.
    pub fn delayed(mut self, by: Duration) -> Self {
        for (at_us, _) in &mut self.arrivals {
            *at_us += by.as_micros() as u64;
        }
        self
    }

    /// As much of another's word as could be true, of a fetch of this size that was given so long.
    pub(crate) fn within(mut self, size: ByteCount, took: Duration) -> Self {
        self.arrivals.sort_unstable();
        let mut left = size.0;
        let mut possible = Self::default();
        for (at_us, bytes) in self.arrivals {
            let bytes = bytes.min(left);
            left -= bytes;
            if bytes > 0 {
                possible.push(Duration::from_micros(at_us).min(took), bytes as usize);
            }
        }
        possible
    }

    /// The same, with what it lacks of `total` spread evenly over this time.
    pub(crate) fn raised_to(self, total: ByteCount, took: Duration) -> Self {
        const PIECES: u32 = 100;
        let piece = total.saturating_sub(self.bytes()).0 / u64::from(PIECES);
        let mut missing = Self::default();
        for place in (1..=PIECES).filter(|_| piece > 0) {
            missing.push(took * place / PIECES, piece as usize);
        }
        Self::sum([&self, &missing])
    }

    /// All that came.
    pub fn bytes(&self) -> ByteCount {
        ByteCount(self.arrivals.iter().map(|(_, bytes)| bytes).sum())
    }

    /// What had come when another fetch ended.
    pub(crate) fn bytes_by_end_of(&self, other: &Self) -> ByteCount {
        let end_us = other.arrivals.last().map_or(0, |&(at_us, _)| at_us);
        let early = self.arrivals.iter().take_while(|(at_us, _)| *at_us <= end_us);
        ByteCount(early.map(|(_, bytes)| bytes).sum())
    }

    /// The longest wait for bytes in a fetch that took so long.
    pub(crate) fn longest_silence(&self, took: Duration) -> Duration {
        let times = || self.arrivals.iter().map(|&(at_us, _)| Duration::from_micros(at_us));
        let waits = [Duration::ZERO].into_iter().chain(times()).zip(times().chain([took]));
        waits.map(|(from, to)| to.saturating_sub(from)).max().unwrap_or_default()
    }

    /// All that came, over this time.
    pub fn mean_rate(&self, time: Duration) -> Rate {
        rate(self.bytes().0, time.as_micros() as u64)
    }

    /// What a long pull that asked for `size` sustained: the lesser of two rates.
    ///
    /// The first is all the bytes that came within [`pull_window`], over the pull's nominal length. None
    /// of them existed before the request, so no way of holding some back can raise it, and a token
    /// bucket adds only its depth. The second is the rate in the pull's last half, by when most buckets
    /// are empty. Losses make that half lumpy, so it is cut in five, and the second best part stands,
    /// plus a 32nd towards the share that a busy relay keeps for its users.
    pub fn sustained_rate(&self, params: &Params, size: ByteCount) -> Rate {
        const SLOTS: u64 = 5;
        let mut end_us = pull_window(params).as_micros() as u64;
        if let Some(&(last_us, _)) = self.arrivals.last().filter(|_| self.bytes() >= size) {
            end_us = end_us.min(last_us);
        }
        let slot_us = (end_us / 2 / SLOTS).max(1);
        let mut slots = [0; SLOTS as usize];
        let mut total = 0;
        let mut previous_us = 0;
        for &(at_us, bytes) in self.arrivals.iter().take_while(|(at_us, _)| *at_us <= end_us) {
            total += bytes;
            // Bytes count as spread over the wait for them. On a slow link one TLS record is much of a part.
            for (back, slot) in (0..).zip(&mut slots) {
                let slot_end_us = end_us.saturating_sub(back * slot_us);
                let from_us = previous_us.max(slot_end_us.saturating_sub(slot_us));
                let overlap_us = at_us.min(slot_end_us).saturating_sub(from_us);
                *slot += bytes.saturating_mul(overlap_us) / (at_us - previous_us).max(1);
            }
            previous_us = at_us;
        }
        slots.sort_unstable();
        let late = slots[slots.len() - 2];
        rate(total, 1_000 * params.pull_ms).min(rate(late + late / 32, slot_us))
    }

    /// What a short probe reads: the rate of the fetch's best stretch.
    ///
    /// Its start shows little, since the connection is ramping up. Loss and a stalled reader both make
    /// bytes arrive late and in lumps, so a line between two arbitrary points can be far steeper than
    /// the link. But bytes are never early. So a stretch's rate is the slope of the line that touches the
    /// curve from above near both of its ends. A stretch never starts among late bytes alone, since
    /// it would then time their catching up. A relay can still flatter it, which raises no score.
    ///
    /// On a slow link a narrow stretch is a few packets, and can read twice too high. So narrow stretches
    /// can confirm the `expected` rate or hint at a rise. Only a wide one can show more, or less in a small fetch.
    pub fn peak_rate(&self, expected: Rate, round_trip: Duration) -> Rate {
        let mut curve = vec![(0, 0)];
        let mut total = 0;
        for &(at_us, bytes) in &self.arrivals {
            total += bytes;
            curve.push((at_us, total));
        }
        let is_late = late_points(&curve, round_trip);
        let stretch = |from, to| stretch_rate(&curve, &is_late, from, to);
        let narrow = (25..=75).step_by(10).map(|at| stretch(at - 20..at, at + 15..at + 25));
        let narrow = narrow.max().unwrap_or_default();
        let is_trusted = total >= Self::SMALL_FETCH_BYTES || narrow >= confirming(expected);
        let narrow = if is_trusted { narrow } else { Rate::ZERO };
        // A queue that overflowed was full, so the bytes just before a stall came at the link's rate.
        let first_late = is_late.iter().position(|&is_late| is_late);
        let before_stall = first_late
            .filter(|&end| curve[end - 1].1 >= Self::FEWEST_TIMED_BYTES)
            .map_or(Rate::ZERO, |end| stretch_rate(&curve[..end], &is_late, 45..65, 85..100));
        narrow.max(before_stall).min(hinting_at_rise(expected)).max(stretch(30..55, 85..100))
    }
}

/// The rate of a stretch of a curve that may start and end in these ranges, in percent of its bytes.
fn stretch_rate(curve: &[(u64, u64)], is_late: &[bool], from: Range<u64>, to: Range<u64>) -> Rate {
    let (_, total) = curve[curve.len() - 1];
    let place =
        |percent: u64| curve.partition_point(|(_, bytes)| bytes * 100 <= total * percent) - 1;
    // Each range reaches back to the last point before it, so that no lump can leave it empty.
    let last_start = place(from.end);
    let on_time = is_late[..=last_start].iter().rposition(|is_late| !is_late).unwrap_or(0);
    let starts = &curve[place(from.start).min(on_time)..=last_start];
    let ends = &curve[(place(to.start) + 1).min(place(to.end))..=place(to.end)];
    let slope = |(end_us, end_bytes): &(u64, u64)| {
        starts.iter().map(|(at_us, bytes)| rate(end_bytes - bytes, end_us - at_us)).min()
    };
    ends.iter().filter_map(slope).max().unwrap_or_default()
}

/// Which points of a curve may have waited behind a loss. A repair stops a stream for at least a round trip, which
/// slow start does only before its first bytes. Other losses of the same flight are repaired within two more.
fn late_points(curve: &[(u64, u64)], round_trip: Duration) -> Vec<bool> {
    /// A shorter gap may be only the wait for a TLS record, or for a processor.
    const LEAST_STALL_US: u64 = 50_000;
    let round_trip_us = round_trip.as_micros() as u64;
    let stall_us = LEAST_STALL_US.max(round_trip_us / 10 * 9);
    let mut is_late = vec![false; curve.len()];
    let mut repaired_us = None;
    for place in 2..curve.len() {
        let at_us = curve[place].0;
        if at_us - curve[place - 1].0 >= stall_us {
            repaired_us = Some(at_us.saturating_add(2 * round_trip_us));
        }
        is_late[place] = Some(at_us) <= repaired_us;
    }
    is_late
}

fn rate(bytes: u64, time_us: u64) -> Rate {
    Rate(bytes.saturating_mul(8_000_000).checked_div(time_us).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(250);

    /// Pieces of 12.5 kB, each arriving at the millisecond given. At 10 ms apart that is 10 Mbps.
    fn trace(pieces: u64, arrival_ms: impl Fn(u64) -> u64) -> Trace {
        let mut trace = Trace::default();
        for piece in 1..=pieces {
            trace.push(Duration::from_millis(arrival_ms(piece)), 12_500);
        }
        trace
    }

    /// What a pull in a ten-minute epoch reads, in hundredths of 10 Mbps, given a claim in Mbps.
    fn pulled(claim_mbps: u64, arrival_ms: impl Fn(u64) -> u64) -> u64 {
        let params = Params::for_epoch_ms(600_000);
        let size = Rate::mbps(claim_mbps).over_ms(params.pull_ms);
        let rate = trace(size.0 / 12_500, arrival_ms).sustained_rate(&params, size);
        (rate.0 + 50_000) / 100_000
    }

    #[test]
    fn a_pull_reads_the_link_despite_a_long_path_and_a_stall() {
        assert_eq!(pulled(40, |piece| 10 * piece), 103);
        assert_eq!(pulled(40, |piece| 500 + 10 * piece + 500 * u64::from(piece > 3000)), 100);
        assert_eq!(pulled(5, |piece| 10 * piece), 50);
    }

    #[test]
    fn a_token_bucket_of_ten_seconds_gains_at_most_a_third_whatever_the_claim() {
        // The relay sends at its claim until the bucket's 1000 pieces are spent.
        let bucket = |claim: u64| {
            pulled(claim, |piece| (100 * piece / claim).max(10 * piece.saturating_sub(1000)))
        };
        assert_eq!((11..80).map(bucket).max(), Some(132));
        assert_eq!([15, 20, 70].map(bucket), [103; 3]);
    }

    #[test]
    fn whole_tls_records_do_not_make_a_slow_link_look_faster() {
        let params = Params::for_epoch_ms(90_000);
        let bucket_then_one_mbps = trace(400, |piece| piece.max(100 * piece.saturating_sub(100)));
        let rate = bucket_then_one_mbps.sustained_rate(&params, ByteCount(u64::MAX));
        assert!((1_000_000..1_035_000).contains(&rate.0), "{rate}");
    }

    #[test]
    fn holding_bytes_back_for_the_second_half_gains_only_the_allowance_for_latency() {
        assert_eq!(pulled(40, |piece| (17_500 + 5 * piece).max(10 * piece)), 103);
    }

    #[test]
    fn a_relay_that_stops_half_way_sustains_nothing() {
        assert_eq!(pulled(40, |piece| if piece < 1700 { 10 * piece } else { 60_000 }), 0);
    }

    #[test]
    fn a_short_probe_is_not_lowered_by_a_slow_start() {
        let ramp = trace(100, |piece| if piece <= 40 { 100 * piece } else { 3_600 + 10 * piece });
        assert_eq!(ramp.peak_rate(Rate::mbps(100), ROUND_TRIP), Rate::mbps(10));
    }

    #[test]
    fn a_moments_catching_up_confirms_a_rate_but_shows_no_rise() {
        let delay_ms =
            |piece: u64| if piece < 60 { 200 } else { 200u64.saturating_sub(5 * (piece - 60)) };
        let recovering = trace(120, |piece| {
            10 * piece + if (25..100).contains(&piece) { delay_ms(piece) } else { 0 }
        });
        assert!(recovering.peak_rate(Rate::mbps(100), ROUND_TRIP) > Rate::mbps(15));
        assert!(recovering.peak_rate(Rate::mbps(10), ROUND_TRIP) < Rate::mbps(15));
    }

    #[test]
    fn two_records_that_come_together_do_not_hide_that_a_link_has_slowed() {
        let slowed = trace(12, |piece| 40 * piece - if piece == 7 { 20 } else { 0 });
        assert!(slowed.peak_rate(Rate::mbps(10), ROUND_TRIP) <= Rate(2_750_000));
    }

    #[test]
    fn repairs_after_a_slow_start_do_not_hide_that_a_distant_link_has_slowed() {
        // The queue overflows at piece 15. Repairs take two round trips, and then all that waited comes at once.
        let repaired = trace(80, |piece| match piece {
            ..15 => 10 * piece,
            15..20 => 450,
            20..60 => 700 + piece,
            _ => (10 * piece).max(760),
        });
        let reading = repaired.peak_rate(Rate::mbps(22), ROUND_TRIP);
        assert!((Rate::mbps(9)..=Rate::mbps(10)).contains(&reading), "{reading}");
    }

    #[test]
    fn a_fetch_that_never_catches_up_after_a_stall_reads_what_came_before_it() {
        let stalled = trace(80, |piece| if piece < 15 { 10 * piece } else { 500 + 20 * piece });
        assert_eq!(stalled.peak_rate(Rate::mbps(22), ROUND_TRIP), Rate::mbps(10));
    }

    #[test]
    fn a_slow_start_that_meets_no_limit_hints_at_a_rise_and_one_that_meets_the_link_does_not() {
        let expected = Rate::mbps(10);
        // The rate doubles in each round trip, and 62 pieces are 2.5 round trips at the expected rate.
        let unlimited_ms = |piece: u64| (250.0 * (1.0 + piece as f64 / 1.2).log2()) as u64;
        let risen = trace(62, unlimited_ms);
        assert!(risen.peak_rate(expected, ROUND_TRIP) >= hinting_at_rise(expected));
        let steady = trace(62, |piece| unlimited_ms(piece.min(35)) + 10 * piece.saturating_sub(35));
        let reading = steady.peak_rate(expected, ROUND_TRIP);
        assert!((confirming(expected)..hinting_at_rise(expected)).contains(&reading), "{reading}");
    }

    #[test]
    fn machines_add_up_only_where_they_overlap() {
        let first = trace(100, |piece| 10 * piece);
        let second = trace(100, |piece| 1_000 + 10 * piece);
        assert_eq!(
            Trace::sum([&first, &second]).peak_rate(Rate::mbps(100), ROUND_TRIP),
            Rate::mbps(10)
        );
        assert_eq!(
            Trace::sum([&first, &first]).peak_rate(Rate::mbps(100), ROUND_TRIP),
            Rate::mbps(20)
        );
    }

    #[test]
    fn nothing_is_no_rate_and_one_lump_is_timed_from_the_request() {
        assert_eq!(Trace::default().peak_rate(Rate::mbps(100), ROUND_TRIP), Rate::ZERO);
        assert_eq!(trace(100, |_| 1_000).peak_rate(Rate::mbps(100), ROUND_TRIP), Rate::mbps(10));
    }

    proptest! {
        #[test]
        fn bytes_held_up_by_a_loss_never_make_the_link_look_faster(
            from in 1..100u64,
            pieces in 1..70u64,
        ) {
            let held = from..from + pieces;
            let lumpy =
                trace(100, |piece| 10 * if held.contains(&piece) { held.end } else { piece });
            prop_assert!(lumpy.peak_rate(Rate::mbps(100), ROUND_TRIP) <= Rate::mbps(10));
            if pieces < 30 {
                prop_assert_eq!(lumpy.peak_rate(Rate::mbps(100), ROUND_TRIP), Rate::mbps(10));
            }
        }
    }
}
