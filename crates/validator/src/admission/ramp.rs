//! How fast work that has been shed is let in again. It does no I/O.
//!
//! Callers pile up while it is shed, and all at once they would bring the lag back. So it goes on at a rate below the
//! one that caused the lag. That rate doubles every 2 s, until callers no longer use it.

use std::time::Duration;

use tollgate_limit::rate::Bucket;

const LEAST_PER_S: f64 = 25.0;
/// What is left of the rate when shedding begins. It then halves in each second that shedding lasts.
const CUT: f64 = 0.7;
/// Longer than it takes for work that is let in to show as lag.
const DOUBLES_IN: Duration = Duration::from_secs(2);
const BURST_S: f64 = 0.1;
/// The limit ends once it is this many times what is let in.
const UNUSED: f64 = 4.0;

#[derive(Default)]
pub struct Ramp {
    /// A rate per second, and its bucket.
    limit: Option<(f64, Bucket)>,
    is_lagging: bool,
    /// A moving average of the requests that are let in, over [`DOUBLES_IN`].
    admitted_per_s: f64,
    updated: Duration,
}

impl Ramp {
    /// Says whether the lag is too long for this kind of work.
    pub fn set_lagging(&mut self, is_lagging: bool, now: Duration) {
        self.advance(now);
        if is_lagging && !self.is_lagging {
            let before = self.limit.map_or(f64::MAX, |(per_s, _)| per_s).min(self.admitted_per_s);
            let per_s = (before * CUT).max(LEAST_PER_S);
            self.limit = Some((per_s, Bucket::full(per_s, per_s * BURST_S, now)));
        }
        self.is_lagging = is_lagging;
    }

    /// How long a request must wait for its turn, if that comes within `longest`.
    pub fn reserve(&mut self, longest: Duration, now: Duration) -> Option<Duration> {
        self.advance(now);
        let mut wait = Duration::ZERO;
        if let Some((_, bucket)) = &mut self.limit {
            wait = Some(bucket.wait(now)).filter(|wait| *wait <= longest)?;
            bucket.charge(1.0);
        }
        self.admitted_per_s += 1.0 / DOUBLES_IN.as_secs_f64();
        Some(wait)
    }

    fn advance(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.updated);
        self.updated += elapsed;
        let periods = elapsed.div_duration_f64(DOUBLES_IN);
        self.admitted_per_s *= (-periods).exp();
        let Some((per_s, bucket)) = &mut self.limit else { return };
        let doublings = if self.is_lagging { -elapsed.as_secs_f64() } else { periods };
        *per_s = (*per_s * doublings.exp2()).max(LEAST_PER_S);
        if !self.is_lagging && *per_s > UNUSED * self.admitted_per_s.max(LEAST_PER_S) {
            self.limit = None;
        } else {
            bucket.resize(*per_s, *per_s * BURST_S, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many get in during this second, when so many ask.
    fn admitted(ramp: &mut Ramp, second: u32, asking: u32) -> usize {
        let times =
            (0..asking).map(|nth| Duration::from_secs(1) * (second * asking + nth) / asking);
        times.filter_map(|now| ramp.reserve(Duration::ZERO, now)).count()
    }

    #[test]
    fn a_crowd_that_has_waited_is_let_in_below_the_old_rate_and_a_usual_load_is_soon_free() {
        let mut ramp = Ramp::default();
        (0..10).for_each(|second| assert_eq!(admitted(&mut ramp, second, 1_000), 1_000));
        ramp.set_lagging(true, Duration::from_secs(10));
        ramp.set_lagging(false, Duration::from_secs(11));
        let crowd = [11, 12, 13].map(|second| admitted(&mut ramp, second, 20_000));
        assert!(crowd.is_sorted() && crowd[0] > 350 && crowd[2] < 1_000, "{crowd:?}");
        (14..20).for_each(|second| _ = admitted(&mut ramp, second, 1_000));
        assert_eq!(admitted(&mut ramp, 20, 20_000), 20_000);
    }
}
