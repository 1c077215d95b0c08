//! How often each relay is dealt to users.
//!
//! A score can be faked by a relay that recognises probes, so it counts only as far as real traffic is
//! testing it. This resembles Tor's Waterfilling (Rochet and Pereira, 2017), with the level set by load.
//!
//! 1. Relays in one IP prefix count as one, with the sum of their scores and of their traffic.
//! 2. The *knee* is the lowest rate `K` for which `sum(min(score, K)) >= HEADROOM * sum(min(traffic, K))`
//!    over prefixes. Capping traffic too means that a ring which pays itself counts only for its share
//!    of prefixes, however much it spends.
//! 3. A prefix weighs `min(score, K)`, which its relays divide by score.
//! 4. Sybil identities that cost next to nothing are bounded as a group: all unscored relays together, and
//!    the relays of each IPv6 /32, which holds 65,536 prefixes.

use std::collections::BTreeMap;
use std::net::IpAddr;

use tollgate_protocol::{Rate, RoutedPrefix};

/// Below the knee, the network is kept at most half full.
const HEADROOM: f64 = 2.0;
/// In bits a second. Even on an idle network, a relay that is too slow for video is dealt less.
const MIN_KNEE: f64 = 1e6;
/// The knee moves in steps of this factor, so validators that differ by a few relays mostly agree.
const KNEE_STEP: f64 = 1.05;
/// The knee rises at once, and falls over this many epochs.
const FALL_EPOCHS: f64 = 6.0;
/// An unscored relay's weight over the median prefix's: enough to find its first users.
const UNSCORED_SHARE: f64 = 0.25;
/// A group of cheap identities gets at most one part in this many, or else the weight of this many
/// median prefixes, so that the first relays to be scored are not given every user.
const GROUP_PARTS: f64 = 16.0;

/// A relay, as far as its weight depends on it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RelayLoad {
    pub prefix: RoutedPrefix,
    pub score: Option<Rate>,
    /// What it carried for users in the last settled epoch.
    pub traffic: Rate,
}

/// The rate beyond which a higher score brings no more users.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Knee(f64);

impl Default for Knee {
    fn default() -> Self {
        Self(MIN_KNEE)
    }
}

#[derive(Clone, Copy, Default)]
struct Totals {
    score: f64,
    traffic: f64,
    unscored: u32,
}

impl Knee {
    pub fn rate(self) -> Rate {
        Rate(self.0 as u64)
    }

    /// Follows one more epoch's traffic.
    pub fn update(&mut self, members: &[RelayLoad]) {
        let prefixes: Vec<_> = by_prefix(members).into_values().collect();
        let highest = prefixes.iter().map(|prefix| prefix.score).fold(0.0, f64::max);
        let is_too_low = |knee: f64| {
            let offered: f64 = prefixes.iter().map(|prefix| prefix.score.min(knee)).sum();
            let carried: f64 = prefixes.iter().map(|prefix| prefix.traffic.min(knee)).sum();
            offered < HEADROOM * carried
        };
        let mut knee = MIN_KNEE;
        while knee < highest && is_too_low(knee) {
            knee *= KNEE_STEP;
        }
        self.0 = knee.max(self.0 + (knee - self.0) / FALL_EPOCHS);
    }

    /// Each member's weight, in the same order.
    pub fn weigh(self, members: &[RelayLoad]) -> Vec<f64> {
        let capped = |score: f64| score.min(self.0);
        let prefixes = by_prefix(members);
        let scores = prefixes.values().map(|prefix| prefix.score).filter(|score| *score > 0.0);
        let median = median(scores.map(capped).collect()).unwrap_or(self.0);
        let mut weights = Vec::with_capacity(members.len());
        for member in members {
            let prefix = prefixes[&member.prefix];
            weights.push(match member.score {
                Some(score) => capped(prefix.score) * score.0 as f64 / prefix.score.max(1.0),
                None => UNSCORED_SHARE * median / f64::from(prefix.unscored),
            });
        }
        let unscored = members.iter().map(|member| member.score.is_none().then_some(()));
        limit_groups(&mut weights, unscored.collect(), median);
        let blocks = members.iter().map(|member| ipv6_block(member.prefix));
        limit_groups(&mut weights, blocks.collect(), median);
        weights
    }
}

fn by_prefix(members: &[RelayLoad]) -> BTreeMap<RoutedPrefix, Totals> {
    let mut prefixes = BTreeMap::<_, Totals>::new();
    for member in members {
        let totals = prefixes.entry(member.prefix).or_default();
        match member.score {
            Some(score) => {
                totals.score += score.0 as f64;
                totals.traffic += member.traffic.min(score).0 as f64;
            }
            None => totals.unscored += 1,
        }
    }
    prefixes
}

/// Scales down each group that is over its limit. `groups` names each weight's group, if it has one.
fn limit_groups<G: Ord>(weights: &mut [f64], groups: Vec<Option<G>>, median: f64) {
    let mut sums = BTreeMap::<_, f64>::new();
    for (weight, group) in weights.iter().zip(&groups) {
        *sums.entry(group).or_default() += weight;
    }
    let ungrouped = sums.remove(&None).unwrap_or(0.0);
    // The limit is one part of the total after limiting, so that two groups of Sybils cannot lift each other's.
    let mut smallest_first: Vec<f64> = sums.values().copied().collect();
    smallest_first.sort_by(f64::total_cmp);
    let mut unlimited = ungrouped;
    let mut limit = f64::INFINITY;
    for (place, sum) in smallest_first.iter().enumerate() {
        let parts_left = GROUP_PARTS - (smallest_first.len() - place) as f64;
        if parts_left > 0.0 && *sum > unlimited / parts_left {
            limit = (unlimited / parts_left).max(GROUP_PARTS * median);
            break;
        }
        unlimited += sum;
    }
    for (weight, group) in weights.iter_mut().zip(&groups) {
        if let Some(sum) = sums.get(group).filter(|sum| **sum > limit) {
            *weight *= limit / sum;
        }
    }
}

/// The /32 that an IPv6 prefix is in: the smallest block that a registry gives a provider.
fn ipv6_block(prefix: RoutedPrefix) -> Option<u128> {
    match prefix.first_address() {
        IpAddr::V4(_) => None,
        IpAddr::V6(address) => Some(address.to_bits() >> 96),
    }
}

fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
