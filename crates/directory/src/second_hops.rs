//! Approved exits, which users reach only through another relay.
//!
//! They take none of a pass's places, so a user who wants one hop is dealt what she would be without them. The caps on
//! prefixes, blocks and hosting ranges are against anonymous rings, so an approved exit weighs its whole score.

use std::collections::BTreeSet;

use tollgate_protocol::{Digest, Discover, PublicKey, Rate, RelayId};

use crate::sample::{Candidate, HashRing};

/// What an approved exit weighs while it has no score, so that a new network has exits.
const UNSCORED: Rate = Rate(1_000_000);

#[derive(Debug)]
pub(crate) struct SecondHops {
    /// All that ask to be only second hops.
    offered: BTreeSet<RelayId>,
    /// Those of them that are approved.
    ring: HashRing,
    /// Their part of all exits' weight.
    share: f64,
}

impl SecondHops {
    pub fn new(secret: Digest) -> Self {
        Self { offered: BTreeSet::new(), ring: HashRing::new(secret), share: 0.0 }
    }

    pub fn set_secret(&mut self, secret: Digest) {
        self.ring.set_secret(secret);
    }

    /// Returns whether that is news.
    pub fn insert(&mut self, relay: RelayId) -> bool {
        self.offered.insert(relay)
    }

    pub fn remove(&mut self, relay: RelayId) {
        if self.offered.remove(&relay) {
            self.ring.remove(relay);
        }
    }

    /// They must be weighed afterwards.
    pub fn retain(&mut self, keep: impl Fn(RelayId) -> bool) {
        self.offered.retain(|&relay| keep(relay));
    }

    /// `others` is what all other exits weigh. That is twice their traffic, so approved exits end up half full too.
    pub fn weigh(
        &mut self,
        approved: &BTreeSet<RelayId>,
        score: impl Fn(RelayId) -> Option<Rate>,
        others: f64,
    ) {
        let weight = |relay| score(relay).unwrap_or(UNSCORED).0 as f64;
        self.ring.retain(|_| false);
        let mut sum = 0.0;
        for &relay in approved.intersection(&self.offered) {
            self.ring.insert(relay, Candidate::default());
            sum += weight(relay);
        }
        self.ring.reweigh(|relay| Candidate { weight: weight(relay), exit_weight: None });
        self.share = if others > 0.0 { sum / (sum + others) } else { 1.0 };
    }

    /// On average, their share of [`Discover::APPROVED_EXITS`] places.
    pub fn deal(&self, pass: PublicKey, is_wanted: impl Fn(RelayId) -> bool) -> Vec<RelayId> {
        let places = (self.share * Discover::APPROVED_EXITS as f64 + self.ring.lot(pass)) as usize;
        let describe = |relay, candidate| is_wanted(relay).then_some(candidate);
        let mut dealt = self.ring.pick(pass, describe, |_| true);
        dealt.truncate(places.min(Discover::APPROVED_EXITS));
        dealt
    }
}
