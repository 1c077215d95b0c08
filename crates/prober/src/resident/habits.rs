//! How a resident behaves. It should be as the network's heavy users do, who move most of its bytes.

use std::time::Duration;

use rand::RngExt;
use rand_distr::{Exp1, StandardNormal};
use serde::{Deserialize, Serialize};
use tollgate_protocol::ByteCount;

/// A heavy user, as an operator believes one to be. Each `sigma` is that of a logarithm.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Habits {
    /// The mean transfer.
    pub object_kb: f64,
    /// How much transfers differ.
    pub object_sigma: f64,
    /// The share of transfers that are uploads.
    pub upload_share: f64,
    /// How much users differ in what they move. The network's rules fix the mean.
    pub appetite_sigma: f64,
    /// The median time for which a client runs before it connects afresh.
    pub session_s: f64,
    /// How much sessions differ.
    pub session_sigma: f64,
    /// The share of sessions that end without a goodbye, and are followed by one from elsewhere.
    pub silent_end_share: f64,
}

/// One transfer.
pub(super) struct Wish {
    pub size: ByteCount,
    pub is_upload: bool,
}

impl Default for Habits {
    fn default() -> Self {
        Self {
            object_kb: 1_500.0,
            object_sigma: 1.0,
            upload_share: 0.05,
            appetite_sigma: 0.7,
            session_s: 900.0,
            session_sigma: 1.0,
            silent_end_share: 0.5,
        }
    }
}

impl Habits {
    /// An allowance is three times the mean, and must leave room for chance.
    const MOST_APPETITE: f64 = 2.5;
    /// Nonsense in a configuration gives odd behaviour, and never a busy loop or a panic.
    const SECONDS: (f64, f64) = (0.001, 1e6);

    /// How many times the mean one resident moves.
    pub(super) fn appetite(&self) -> f64 {
        about_one(self.appetite_sigma).min(Self::MOST_APPETITE)
    }

    pub(super) fn session(&self) -> Duration {
        seconds(self.session_s * spread(self.session_sigma)).max(Duration::from_secs(1))
    }

    /// The time until the next transfer, for a resident that moves so much.
    pub(super) fn pause(&self, bytes_a_second: f64) -> Duration {
        seconds(rand::rng().sample::<f64, _>(Exp1) * self.object_kb * 1e3 / bytes_a_second)
    }

    pub(super) fn wish(&self) -> Wish {
        let size = ByteCount(((self.object_kb * 1e3 * about_one(self.object_sigma)) as u64).max(1));
        Wish { size, is_upload: rand::random::<f64>() < self.upload_share }
    }
}

/// Its median is one.
fn spread(sigma: f64) -> f64 {
    (sigma * rand::rng().sample::<f64, _>(StandardNormal)).exp()
}

/// Its mean is one.
fn about_one(sigma: f64) -> f64 {
    spread(sigma) / (sigma * sigma / 2.0).exp()
}

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds.min(Habits::SECONDS.1).max(Habits::SECONDS.0))
}
