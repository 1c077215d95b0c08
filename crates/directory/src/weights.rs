//! How often each relay is dealt to users.
//!
//! A prefix weighs `min(capacity, K)`. A low *knee* `K` rewards a ring that splits its links among many
//! prefixes, and a high one a ring that shows more than it has. `journal/dealing.md` compares knees.
//!
//! 1. Relays in one IP prefix count as one, with the sum of their capacities and of their traffic.
//! 2. `K` is at least the lowest rate for which `sum(min(capacity, K)) >= HEADROOM * sum(min(traffic, K))`,
//!    like Tor's Waterfilling (Rochet and Pereira, 2017) with the level set by load. Capping traffic too
//!    means that a ring which pays itself counts only for its share of prefixes, however much it spends.
//! 3. While a census is in force, a link counts once, and `K` is at least the [`balanced_knee`].
//! 4. Sybil identities that cost next to nothing are bounded as a group: all relays with no capacity
//!    together, and the relays of each IPv6 /32, which holds 65,536 prefixes.

use std::collections::BTreeMap;
use std::net::IpAddr;

use tollgate_protocol::{Rate, RoutedPrefix};

/// Below the knee, the network is kept at most half full.
const HEADROOM: f64 = 2.0;
/// In bits a second. Even on an idle network, a relay that is too slow for video is dealt less.
const MIN_KNEE: f64 = 1e6;
/// Links that are rented for each census could lift any knee that follows the capacities. This is 1.5 times
/// the design target's mean link, and 6 times what its median user can take.
const MAX_BALANCED_KNEE: f64 = 150e6;
/// The knee moves in steps of this factor, so validators that differ by a few relays mostly agree.
const KNEE_STEP: f64 = 1.05;
/// The knee rises at once, and falls over this many epochs.
const FALL_EPOCHS: f64 = 6.0;
/// An unscored relay's weight over the median prefix's: enough to find its first users.
const UNSCORED_SHARE: f64 = 0.25;
/// A group of cheap identities gets at most one part in this many, or else the weight of this many
/// median prefixes, so that the first relays to be scored are not given every user.
const GROUP_PARTS: f64 = 16.0;
/// Relays that a census has not counted get at most one part in this many, unless the rest are short of room.
const UNCOUNTED_PARTS: f64 = 64.0;

/// A relay, as far as its weight depends on it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RelayLoad {
    pub prefix: RoutedPrefix,
    pub score: Option<Rate>,
    /// What it is dealt by, unless it has no score or the census in force has not counted it.
    pub capacity: Option<Rate>,
    /// It was at work during that census, and showed nothing.
    pub was_absent: bool,
    /// What it carried for users in the last settled epoch.
    pub traffic: Rate,
}

/// The rate beyond which more capacity brings no more users.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Knee {
    by_load: f64,
    /// While a census is in force.
    balanced: Option<f64>,
}

impl Default for Knee {
    fn default() -> Self {
        Self { by_load: MIN_KNEE, balanced: None }
    }
}

#[derive(Clone, Copy, Default)]
struct Totals {
    capacity: f64,
    traffic: f64,
    uncounted: u32,
}

impl Knee {
    pub fn rate(self) -> Rate {
        Rate(self.bps() as u64)
    }

    fn bps(self) -> f64 {
        self.by_load.max(self.balanced.unwrap_or(0.0))
    }

    /// Follows one more epoch's capacities and traffic.
    pub fn update(&mut self, members: &[RelayLoad], has_census: bool) {
        let prefixes: Vec<_> = by_prefix(members).into_values().collect();
        let highest = prefixes.iter().map(|prefix| prefix.capacity).fold(0.0, f64::max);
        let is_too_low = |knee: f64| {
            let carried: f64 = prefixes.iter().map(|prefix| prefix.traffic.min(knee)).sum();
            total_weight(&prefixes, knee) < HEADROOM * carried
        };
        let mut knee = MIN_KNEE;
        while knee < highest && is_too_low(knee) {
            knee *= KNEE_STEP;
        }
        self.by_load = knee.max(self.by_load + (knee - self.by_load) / FALL_EPOCHS);
        self.balanced = has_census.then(|| balanced_knee(&prefixes));
    }

    /// Each member's weight, in the same order.
    pub fn weigh(self, members: &[RelayLoad]) -> Vec<f64> {
        let knee = self.bps();
        let prefixes = by_prefix(members);
        let capped = prefixes.values().map(|prefix| prefix.capacity.min(knee));
        let median = median(capped.filter(|weight| *weight > 0.0).collect()).unwrap_or(knee);
        let mut weights = Vec::with_capacity(members.len());
        for member in members {
            let prefix = prefixes[&member.prefix];
            weights.push(match (member.capacity, member.score) {
                (Some(own), _) => prefix.capacity.min(knee) * own.0 as f64 / prefix.capacity,
                (None, Some(score)) => median.min(score.0 as f64) / f64::from(prefix.uncounted),
                (None, None) => UNSCORED_SHARE * median / f64::from(prefix.uncounted),
            });
        }
        if self.balanced.is_some() && members.iter().any(|member| member.capacity.is_some()) {
            limit_uncounted(&mut weights, members, &Vec::from_iter(prefixes.into_values()), knee);
        } else {
            let unscored = members.iter().map(|member| member.capacity.is_none().then_some(()));
            limit_groups(&mut weights, unscored.collect(), median);
        }
        let blocks = members.iter().map(|member| ipv6_block(member.prefix));
        limit_groups(&mut weights, blocks.collect(), median);
        weights
    }
}

/// Twice the size under which a third of all capacity lies, and at most [`MAX_BALANCED_KNEE`].
///
/// That size is about the mean link. A ring could take the mean itself as low as it liked by splitting its
/// links, but it moves this only by its share of the capacity.
fn balanced_knee(prefixes: &[Totals]) -> f64 {
    let whole = total_weight(prefixes, f64::INFINITY);
    let under = |size: f64| -> f64 {
        prefixes.iter().map(|prefix| prefix.capacity).filter(|capacity| *capacity < size).sum()
    };
    let mut knee = MAX_BALANCED_KNEE;
    while knee > MIN_KNEE && under(knee / 2.0) > whole / 3.0 {
        knee /= KNEE_STEP;
    }
    knee
}

fn total_weight(prefixes: &[Totals], knee: f64) -> f64 {
    prefixes.iter().map(|prefix| prefix.capacity.min(knee)).sum()
}

fn by_prefix(members: &[RelayLoad]) -> BTreeMap<RoutedPrefix, Totals> {
    let mut prefixes = BTreeMap::<_, Totals>::new();
    for member in members {
        let totals = prefixes.entry(member.prefix).or_default();
        match member.capacity {
            Some(capacity) => {
                totals.capacity += capacity.0 as f64;
                totals.traffic += member.traffic.min(capacity).0 as f64;
            }
            None => totals.uncounted += 1,
        }
    }
    prefixes
}

/// Scales down the relays that the census has not counted. Volunteers who join an overloaded network cannot
/// wait for the next, so together they may weigh as much as the counted ones lack for their headroom.
/// That room is not for those that stayed away, which a ring can have in any number.
fn limit_uncounted(weights: &mut [f64], members: &[RelayLoad], prefixes: &[Totals], knee: f64) {
    let lacking = prefixes.iter().map(|prefix| HEADROOM * prefix.traffic - prefix.capacity).sum();
    let part = total_weight(prefixes, knee) / (UNCOUNTED_PARTS - 1.0);
    let mut hold_to = |limit: f64, is_held: fn(&RelayLoad) -> bool| {
        let held = weights.iter_mut().zip(members).filter(|(_, member)| is_held(member));
        let held = Vec::from_iter(held.map(|(weight, _)| weight));
        let sum: f64 = held.iter().map(|weight| **weight).sum();
        for weight in held {
            *weight *= (limit / sum).min(1.0);
        }
    };
    hold_to(part, |member| member.was_absent);
    hold_to(part.max(lacking), |member| member.capacity.is_none());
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
