//! Deals relays to passes. It checks no signatures and holds no addresses, so a model can run it alone.

use std::collections::BTreeMap;

use tollgate_protocol::{Digest, Payout, PublicKey, Rate, RelayId, RoutedPrefix};

use crate::sample::{Candidate, Ring};
use crate::weights::{Knee, Member};

/// Every relay's weight, and the secret order in which passes meet them.
#[derive(Debug)]
pub struct Dealer {
    ring: Ring,
    relays: BTreeMap<RelayId, Listed>,
    /// Each scored relay's score and traffic in the newest settled epoch.
    standings: BTreeMap<RelayId, (Rate, Rate)>,
    knee: Knee,
    /// Every path ends in an exit, so where exits are scarce they are fuller than the rest.
    exit_knee: Knee,
    /// Relays that have been added or have changed since the weights were computed.
    unweighed: usize,
}

#[derive(Clone, Copy, Debug)]
struct Listed {
    prefix: RoutedPrefix,
    is_exit: bool,
    weight: f64,
    exit_weight: f64,
}

impl Dealer {
    /// Weights are computed at each settlement, and sooner if one relay in this many is new, as when a
    /// validator has lost its disk. That keeps the work for each announcement constant.
    const REWEIGH_ONE_IN: usize = 16;

    /// A dealer with no relays. `secret` decides what each pass reveals.
    pub fn new(secret: Digest) -> Self {
        Self {
            ring: Ring::new(secret),
            relays: BTreeMap::new(),
            standings: BTreeMap::new(),
            knee: Knee::default(),
            exit_knee: Knee::default(),
            unweighed: 0,
        }
    }

    /// Deals by another secret from now on.
    pub(crate) fn set_secret(&mut self, secret: Digest) {
        self.ring = Ring::new(secret);
        self.relays.keys().for_each(|relay| self.ring.insert(*relay));
    }

    /// Adds a relay, or updates one.
    pub fn insert(&mut self, relay: RelayId, prefix: RoutedPrefix, is_exit: bool) {
        let old = self.relays.get(&relay).copied();
        if old.is_some_and(|old| old.prefix == prefix && old.is_exit == is_exit) {
            return;
        }
        // One that has moved keeps its weight meanwhile, so that its users' passes still show it.
        let (weight, exit_weight) = old.map_or((0.0, 0.0), |old| (old.weight, old.exit_weight));
        self.relays.insert(relay, Listed { prefix, is_exit, weight, exit_weight });
        self.ring.insert(relay);
        self.unweighed += 1;
        if self.unweighed * Self::REWEIGH_ONE_IN >= self.relays.len() {
            self.reweigh();
        }
    }

    /// Takes a settled epoch's scores and traffic, and drops the relays that are not to be kept.
    pub fn settle(&mut self, payouts: &[Payout], length_ms: u64, keep: impl Fn(RelayId) -> bool) {
        self.relays.retain(|relay, _| keep(*relay));
        self.ring.retain(|relay| self.relays.contains_key(&relay));
        self.standings.clear();
        for row in payouts {
            let Some(score) = row.capacity_bps else { continue };
            let bytes = row.signed_bytes.saturating_sub(row.probe_bytes);
            let traffic = Rate(bytes.0.saturating_mul(8_000) / length_ms.max(1));
            self.standings.insert(row.relay, (score, traffic));
        }
        self.knee.update(&self.members(|_| true));
        self.exit_knee.update(&self.members(|listed| listed.is_exit));
        self.reweigh();
    }

    /// The score beyond which a relay is dealt no more often.
    pub fn knee(&self) -> Rate {
        self.knee.rate()
    }

    /// The relays that a pass reveals. One that is not fresh is dealt only when there are no others.
    pub fn deal(&self, pass: PublicKey, is_fresh: impl Fn(RelayId) -> bool) -> Vec<RelayId> {
        self.ring.pick(pass, |relay| {
            let Listed { is_exit, weight, exit_weight, .. } = *self.relays.get(&relay)?;
            let exit_weight = is_exit.then_some(exit_weight);
            Some(Candidate { weight, exit_weight, fresh: is_fresh(relay) })
        })
    }

    /// A few relays for another to meet at. `describe` says which are eligible, and if they are fresh.
    pub(crate) fn meeting_points(
        &self,
        asker: PublicKey,
        describe: impl Fn(RelayId) -> Option<bool>,
    ) -> Vec<RelayId> {
        self.ring.pick(asker, |relay| {
            // A score shows that strangers have got through, and speed does not matter here.
            let weight = if self.standings.contains_key(&relay) { 16.0 } else { 1.0 };
            Some(Candidate { weight, exit_weight: None, fresh: describe(relay)? })
        })
    }

    fn members(&self, is_wanted: impl Fn(&Listed) -> bool) -> Vec<Member> {
        let mut members = Vec::new();
        for (relay, listed) in self.relays.iter().filter(|(_, listed)| is_wanted(listed)) {
            let standing = self.standings.get(relay);
            members.push(Member {
                prefix: listed.prefix,
                score: standing.map(|(score, _)| *score),
                traffic: standing.map_or(Rate::ZERO, |(_, traffic)| *traffic),
            });
        }
        members
    }

    fn reweigh(&mut self) {
        let weights = self.knee.weigh(&self.members(|_| true));
        for (listed, weight) in self.relays.values_mut().zip(weights) {
            listed.weight = weight;
        }
        let weights = self.exit_knee.weigh(&self.members(|listed| listed.is_exit));
        for (listed, weight) in
            self.relays.values_mut().filter(|listed| listed.is_exit).zip(weights)
        {
            listed.exit_weight = weight;
        }
        self.unweighed = 0;
    }
}

#[cfg(test)]
mod tests;
