//! The model of a relay's link.
//!
//! Users get what they ask for until it is full, and are turned away before that. A probe has
//! priority, as the real scheduler gives it: it gets the whole link but for the users' tenth, less
//! up to a twentieth that is lost to headers and round trips.

/// One link, however many relays are behind it. Times are in seconds.
#[derive(Default)]
pub struct Link {
    /// What its users ask for together.
    pub booked_bps: f64,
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

    /// What a fetch that lasts `fetch_s` reads from a relay that sends at up to `peak_bps`, on a link of
    /// `speed_bps` with a token bucket of `burst_s`. A bucket that runs out in the first two thirds
    /// gains nothing, since the rate of the last half is then the link's own rate.
    pub fn read_bps(&self, speed_bps: f64, peak_bps: f64, burst_s: f64, fetch_s: f64) -> f64 {
        let bucket_bits = speed_bps * burst_s * (1.0 - self.load(speed_bps));
        let excess_bits = (peak_bps - speed_bps).max(0.0) * fetch_s;
        let gained_bits =
            if 2.0 * excess_bits < 3.0 * bucket_bits { excess_bits.min(bucket_bits) } else { 0.0 };
        self.probe_bps(speed_bps) + gained_bits / fetch_s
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

    /// What a census gets of it at this speed.
    pub fn census_bps(&self, speed_bps: f64) -> f64 {
        speed_bps
            * (1.0 - self.load(speed_bps).clamp(1.0 / 16.0, 1.0 / 8.0))
            * rand::random_range(0.95..1.0)
    }

    /// What a probe finds when it is allowed this speed.
    fn probe_bps(&self, speed_bps: f64) -> f64 {
        (speed_bps - self.booked_bps.clamp(0.0, speed_bps / 10.0)) * rand::random_range(0.95..1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_bucket_flatters_only_a_fetch_that_it_outlasts() {
        let read = |peak, fetch_s| Link::default().read_bps(10.0, peak, 10.0, fetch_s);
        assert!(read(70.0, 0.2) > 69.0 && read(70.0, 34.0) <= 10.0);
        assert!((12.0..=12.5).contains(&read(12.5, 34.0)));
    }

    #[test]
    fn a_link_carries_no_more_than_its_speed_however_much_is_asked() {
        let mut link = Link::default();
        let carried: f64 = (0..1000).map(|second| link.carry(9e6, 8e6, f64::from(second))).sum();
        assert!((1.0e9..1.01e9).contains(&carried), "{carried}");
    }
}
