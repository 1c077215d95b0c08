//! The model of a relay's link.
//!
//! Users get what they ask for until it is full, and are turned away before that. A probe has
//! priority, as the real scheduler gives it: it gets the whole link but for the users' tenth, less
//! up to a twentieth that is lost to headers and round trips.

/// One link, however many relays are behind it. Times are in seconds.
#[derive(Default)]
pub struct Link {
    /// What its users ask for together.
    booked_bps: f64,
    /// When it will have sent all that it has been given.
    busy_until: f64,
}

impl Link {
    /// A relay sends new users away once it is this full.
    const FULL: f64 = 0.85;
    /// Users' bytes come in lumps that stand for seconds of traffic, so they may queue this long.
    const QUEUE_S: f64 = 8.0;

    /// Takes on a user, if there is room under `limit_bps`. The first is always welcome.
    pub fn admit(&mut self, demand_bps: f64, limit_bps: f64) -> bool {
        let fits = self.booked_bps < 1.0 || self.booked_bps + demand_bps <= Self::FULL * limit_bps;
        self.book(if fits { demand_bps } else { 0.0 });
        fits
    }

    /// Changes what its users ask for.
    pub fn book(&mut self, more_bps: f64) {
        self.booked_bps += more_bps;
    }

    /// The share of it that its users ask for, at this speed.
    pub fn load(&self, speed_bps: f64) -> f64 {
        (self.booked_bps / speed_bps).clamp(0.0, 1.0)
    }

    /// How many times too fast the second half of a fetch seems, on a link that may send `burst_s` of
    /// its bytes at once when it has been idle. The fetch is `fetch_s` of them.
    pub fn flattery(&self, speed_bps: f64, burst_s: f64, fetch_s: f64) -> f64 {
        let at_once_s = burst_s * (1.0 - self.load(speed_bps));
        (fetch_s / 2.0 / (fetch_s - at_once_s).max(f64::MIN_POSITIVE)).max(1.0)
    }

    /// How many of these bytes it carries at this speed.
    pub fn carry(&mut self, bytes: f64, speed_bps: f64, now: f64) -> f64 {
        self.busy_until = self.busy_until.max(now);
        let carried = bytes.min((now + Self::QUEUE_S - self.busy_until).max(0.0) * speed_bps / 8.0);
        if carried > 0.0 {
            self.busy_until += carried * 8.0 / speed_bps;
        }
        carried
    }

    /// What a probe finds when it is allowed this speed.
    pub fn probe_bps(&self, speed_bps: f64) -> f64 {
        (speed_bps - self.booked_bps.clamp(0.0, speed_bps / 10.0)) * rand::random_range(0.95..1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_allowance_flatters_only_a_fetch_of_less_than_twice_its_size() {
        let flattery = |fetch_s| Link::default().flattery(8e6, 0.5, fetch_s);
        assert_eq!([0.75, 1.0, 3.0].map(flattery), [1.5, 1.0, 1.0]);
    }

    #[test]
    fn a_link_carries_no_more_than_its_speed_however_much_is_asked() {
        let mut link = Link::default();
        let carried: f64 = (0..1000).map(|second| link.carry(9e6, 8e6, f64::from(second))).sum();
        assert!((1.0e9..1.01e9).contains(&carried), "{carried}");
    }
}
