//! A quantity that differs from one member to the next.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::StandardNormal;
use serde::Deserialize;

use crate::rng_seed::Prng;

/// A number, or a law to draw numbers from.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "a number, or a table with dist = \"lognormal\" or \"choice\"")]
pub enum Distribution {
    /// The same for everyone.
    Fixed(f64),
    /// Skewed, as links and sessions are.
    LogNormal(LogNormal),
    /// One of a few values.
    Choice(Choice<f64>),
}

/// A log-normal law, clamped.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogNormal {
    #[serde(rename = "dist")]
    _law: Option<LogNormalLaw>,
    median: f64,
    sigma: f64,
    min: Option<f64>,
    max: Option<f64>,
}

/// One of some values, by weight. Without weights, all are equally likely.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Weighted<T>")]
pub struct Choice<T>(Vec<(T, f64)>);

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Weighted<T> {
    Many {
        #[serde(rename = "dist")]
        _law: Option<ChoiceLaw>,
        values: Vec<T>,
        weights: Option<Vec<f64>>,
    },
    One(T),
}

/// Another law that happens to have the same keys must not pass for one of these.
#[derive(Clone, Debug, Deserialize)]
enum LogNormalLaw {
    #[serde(rename = "lognormal")]
    Named,
}

#[derive(Deserialize)]
enum ChoiceLaw {
    #[serde(rename = "choice")]
    Named,
}

impl Distribution {
    /// One draw.
    pub fn sample(&self, prng: &mut Prng) -> f64 {
        match self {
            Self::Fixed(value) => *value,
            Self::LogNormal(LogNormal { median, sigma, min, max, .. }) => {
                let value = median * lognormal(*sigma, prng);
                value.max(min.unwrap_or(0.0)).min(max.unwrap_or(f64::MAX))
            }
            Self::Choice(choice) => choice.sample(prng),
        }
    }
}

impl<T: Copy> Choice<T> {
    /// No choice at all.
    pub fn only(value: T) -> Self {
        Self(vec![(value, 1.0)])
    }

    /// One draw.
    pub fn sample(&self, prng: &mut Prng) -> T {
        self.0.choose_weighted(prng, |(_, weight)| *weight).expect("checked when parsed").0
    }
}

impl<T> TryFrom<Weighted<T>> for Choice<T> {
    type Error = &'static str;

    fn try_from(given: Weighted<T>) -> Result<Self, Self::Error> {
        let (values, weights) = match given {
            Weighted::Many { values, weights, .. } => (values, weights),
            Weighted::One(value) => (vec![value], None),
        };
        let weights = weights.unwrap_or_else(|| vec![1.0; values.len()]);
        let sound = weights.iter().all(|weight| weight.is_finite() && *weight >= 0.0);
        if weights.len() != values.len() || !sound || weights.iter().sum::<f64>() <= 0.0 {
            return Err("a choice needs one weight for each value, not all zero");
        }
        Ok(Self(values.into_iter().zip(weights).collect()))
    }
}

/// A log-normal draw whose median is 1.
pub fn lognormal(sigma: f64, prng: &mut Prng) -> f64 {
    (sigma * prng.sample::<f64, _>(StandardNormal)).exp()
}
