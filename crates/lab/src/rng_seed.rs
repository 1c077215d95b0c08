//! The lab's randomness. None of it reaches the system under test.
//!
//! Every choice has a stream of its own, named by what is being chosen. So adding an event to a
//! scenario changes nobody's link, and each of many hosts can work out its share alone.

use rand::SeedableRng;
use rand::seq::SliceRandom;

/// One stream of choices.
pub type Prng = rand::rngs::Xoshiro256PlusPlus;

/// A scenario's seed.
#[derive(Clone, Copy, Debug)]
pub struct RngSeed(pub u64);

impl RngSeed {
    /// The stream for the `index`th thing of this kind.
    pub fn prng(self, what: &str, index: usize) -> Prng {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0.to_le_bytes()).update(&(index as u64).to_le_bytes());
        Prng::from_seed(hasher.update(what.as_bytes()).finalize().into())
    }

    /// `count` of `among`, or all of them if there are fewer.
    pub fn pick<T>(self, what: &str, index: usize, mut among: Vec<T>, count: usize) -> Vec<T> {
        among.shuffle(&mut self.prng(what, index));
        among.truncate(count);
        among
    }
}

/// How many members a share of a population comes to. A nonzero share picks at least one.
pub fn portion(share: f64, population: usize) -> usize {
    let least = usize::from(share > 0.0 && population > 0);
    ((share * population as f64).round() as usize).max(least)
}
