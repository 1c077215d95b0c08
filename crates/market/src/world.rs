//! The worlds that are modelled. Rates are in Mbps.

use rand::Rng;
use rand_distr::{Distribution, StandardNormal};

#[derive(Clone, Copy, Debug)]
pub struct World {
    /// A multiple of 100, since a tenth of them collude, up to ten to a link.
    pub relays: usize,
    pub relay_mbps: LogNormal,
    /// How many /16s volunteers' homes fall in, at random.
    pub home_blocks: usize,
    pub users: usize,
    pub user_mbps: LogNormal,
    pub site_mbps: LogNormal,
    /// How many sites there are, and the exponent of their popularity (Zipf's law).
    pub sites: (f64, f64),
    /// Demand over the sum of all links.
    pub load: f64,
    pub epochs: usize,
    pub epoch_s: f64,
    /// The share of restarts after which a user is a newcomer, with no channels and no history.
    pub newcomer_share: f64,
    pub identities_per_link: usize,
    /// Whether the dealer is told that a census is in force.
    pub has_census: bool,
}

impl World {
    /// `scenarios/market.toml` at twice its size, without its chat. Users outrun every relay, and
    /// rarely visit a site twice.
    pub const LAB: Self = Self {
        relays: 400,
        relay_mbps: LogNormal { median: 14.0, sigma: 0.7, min: 5.0, max: 50.0 },
        home_blocks: 15_000,
        users: 1200,
        user_mbps: LogNormal::fixed(1e4),
        site_mbps: LogNormal::fixed(1e4),
        sites: (254.0, 0.0),
        load: 0.115,
        epochs: 12,
        epoch_s: 90.0,
        newcomer_share: 0.0,
        identities_per_link: 5,
        has_census: true,
    };

    /// The same, with users who keep to a few sites, each of which keeps to its exit.
    pub const FEW_SITES: Self = Self { sites: (8.0, 1.0), ..Self::LAB };

    /// The design target's links and load. Most relays outrun most users.
    pub const DRIFTWAY: Self = Self {
        relays: 200,
        relay_mbps: LogNormal { median: 70.0, sigma: 0.9, min: 20.0, max: 1000.0 },
        // It stands for 40,000 homes in 15,000 blocks.
        home_blocks: 75,
        users: 3000,
        user_mbps: LogNormal { median: 25.0, sigma: 0.8, min: 2.0, max: 1000.0 },
        site_mbps: LogNormal { median: 60.0, sigma: 1.0, min: 2.0, max: 1e4 },
        sites: (100.0, 1.0),
        load: 0.1,
        epochs: 8,
        epoch_s: 200.0,
        newcomer_share: 0.3,
        identities_per_link: 10,
        has_census: true,
    };

    /// These are left out of every figure.
    pub const WARMUP_EPOCHS: usize = 3;
    pub const ROUND_TRIP_S: LogNormal = LogNormal { median: 0.09, sigma: 0.5, min: 0.02, max: 0.4 };
    /// The mean is 1.5 MB.
    pub const TRANSFER_BYTES: LogNormal = LogNormal::unbounded(910_000.0, 1.0);
    /// How much each user downloads, relative to the others.
    pub const APPETITE: LogNormal = LogNormal::unbounded(1.0, 0.8);
    /// How long a client runs between restarts.
    pub const UPTIME_EPOCHS: LogNormal = LogNormal::unbounded(1.5, 1.0);
    /// The share of restarts after which a client prefers its prepaid relays.
    pub const LOYAL_SHARE: f64 = 0.7;
    /// A link's payload over its rate, which is also what an honest relay scores.
    pub const PAYLOAD_SHARE: f64 = 0.93;
}

#[derive(Clone, Copy, Debug)]
pub struct LogNormal {
    median: f64,
    sigma: f64,
    min: f64,
    pub max: f64,
}

impl LogNormal {
    const fn unbounded(median: f64, sigma: f64) -> Self {
        Self { median, sigma, min: 0.0, max: f64::INFINITY }
    }

    const fn fixed(value: f64) -> Self {
        Self::unbounded(value, 0.0)
    }

    pub fn sample(&self, rng: &mut impl Rng) -> f64 {
        let normal: f64 = StandardNormal.sample(rng);
        (self.median * (self.sigma * normal).exp()).clamp(self.min, self.max)
    }

    /// The mean, if the bounds are ignored.
    pub fn mean(&self) -> f64 {
        self.median * (self.sigma * self.sigma / 2.0).exp()
    }
}
