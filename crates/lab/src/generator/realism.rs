//! Two loads that real members bring, and that modelled ones may leave out. `journal/real-load.md` has their counts.

use rand::RngExt;
use rand_distr::Exp1;

use crate::rng_seed::Prng;

/// What a modelled user signs a receipt for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Receipts {
    /// Each megabyte.
    #[default]
    Megabyte,
    /// Each transfer, however small, as the real client does.
    Object,
}

/// How modelled relays reach the validators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum RelayConnections {
    /// Over a few connections that are always open.
    #[default]
    Shared,
    /// With a handshake whenever a real relay would make one.
    Own,
}

impl Receipts {
    /// The mean bytes from one to the next, for a user whose transfers have this mean size.
    pub(crate) fn bytes(self, object_bytes: f64) -> f64 {
        match self {
            Self::Megabyte => 1e6,
            Self::Object => object_bytes,
        }
    }

    /// Draws the time until the next, as a multiple of its mean. Transfers come at random, as in the live form.
    pub(crate) fn spread(self, is_first: bool, prng: &mut Prng) -> f64 {
        match self {
            // The first is of any length, so that those who start together do not stay in step.
            Self::Megabyte if is_first => prng.random_range(0.0..1.0),
            Self::Megabyte => prng.random_range(0.5..1.5),
            Self::Object => prng.sample(Exp1),
        }
    }
}
