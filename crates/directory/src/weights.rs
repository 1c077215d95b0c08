//! How often each relay is dealt to users.
//!
//! A prefix weighs `min(capacity, K)`. A low *knee* `K` rewards a ring that splits its links among many
//! prefixes, and a high one a ring that shows more than it has. `journal/dealing.md` compares knees.
//!
//! 1. Relays in one IP prefix count as one, with the sum of their capacities and of their traffic.
//! 2. The prefixes in one [`Block`] together weigh at most `BLOCK_KNEES * K`, since whoever has a block has all
//!    of its prefixes.
//! 3. `K` is at least the lowest rate at which the capacities weigh `HEADROOM` times as much as the traffic would,
//!    like Tor's Waterfilling (Rochet and Pereira, 2017) with the level set by load. Capping traffic too
//!    means that a ring which pays itself counts only for its share of addresses, however much it spends.
//! 4. While a census is in force, a link counts once, and `K` is at least the [`balanced_knee`].
//! 5. Relays with no capacity are Sybil identities that cost next to nothing, so they are bounded as a group.
//! 6. Prefixes on the hosting list can be rented, so they are bounded as a group too, and have no say in `K`.

use std::collections::BTreeMap;
use std::net::IpAddr;

use tollgate_protocol::{Rate, RoutedPrefix};

/// Below the knee, the network is kept at most half full.
const HEADROOM: f64 = 2.0;
/// A block weighs at most as much as this many prefixes. `journal/hosting-list.md` compares limits.
const BLOCK_KNEES: f64 = 3.0;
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
/// With no census, relays with no capacity get at most one part in this many, or else the weight of this many
/// median prefixes, so that the first relays to be scored are not given every user.
const GROUP_PARTS: f64 = 16.0;
/// Relays that a census has not counted get at most one part in this many, unless the rest are short of room.
const UNCOUNTED_PARTS: f64 = 64.0;
/// Hosted relays get one part in this many, unless homes are full. `journal/hosting-list.md` compares limits.
const HOSTED_PARTS: f64 = 32.0;
/// Hosted relays get more once the median home is fuller than this. The knee keeps it under a half while it can.
const FULL_HOME: f64 = 0.6;

/// A relay, as far as its weight depends on it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RelayLoad {
    pub prefix: RoutedPrefix,
    /// Its prefix is on the hosting list. Any other is a *home*.
    pub is_hosted: bool,
    pub score: Option<Rate>,
    /// What it is dealt by, unless it has no score or the census in force has not counted it.
    pub capacity: Option<Rate>,
    /// It was at work during that census, and showed nothing.
    pub was_absent: bool,
    /// What it carried for users in the last settled epoch.
    pub traffic: Rate,
}

impl RelayLoad {
    /// Hosted relays are limited only beside such a relay.
    pub fn is_counted_home(&self) -> bool {
        !self.is_hosted && self.capacity.is_some()
    }
}

/// The rate beyond which more capacity brings no more users.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Knee {
    by_load: f64,
    /// While a census is in force.
    balanced: Option<f64>,
    /// The most that hosted relays weigh together, over what homes do.
    hosted_ratio: f64,
}

impl Default for Knee {
    fn default() -> Self {
        Self { by_load: MIN_KNEE, balanced: None, hosted_ratio: 1.0 / (HOSTED_PARTS - 1.0) }
    }
}

/// An IPv4 /16, or an IPv6 /29: the most that a registry gives a provider without evidence of need.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Block {
    V4(u32),
    V6(u128),
}

/// The sums over each prefix's relays. The prefixes of a block are neighbours.
struct Prefixes(Vec<(RoutedPrefix, Totals)>);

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
        let prefixes = Prefixes::of_homes(members).unwrap_or_else(|| Prefixes::of(members));
        let highest = prefixes.totals().map(|prefix| prefix.capacity).fold(0.0, f64::max);
        let is_too_low = |knee: f64| {
            let carried = prefixes.weight(knee, |prefix| prefix.traffic);
            prefixes.weight(knee, |prefix| prefix.capacity) < HEADROOM * carried
        };
        let mut knee = MIN_KNEE;
        while knee < highest && is_too_low(knee) {
            knee *= KNEE_STEP;
        }
        let follow = |old: f64, new: f64| new.max(old + (new - old) / FALL_EPOCHS);
        self.by_load = follow(self.by_load, knee);
        self.hosted_ratio = follow(self.hosted_ratio, hosted_ratio(&prefixes));
        self.balanced = has_census.then(|| balanced_knee(&prefixes));
    }

    /// Each member's weight, in the same order.
    pub fn weigh(self, members: &[RelayLoad]) -> Vec<f64> {
        let knee = self.bps();
        let prefixes = Prefixes::of(members);
        let homes = Prefixes::of_homes(members);
        let trusted = homes.as_ref().unwrap_or(&prefixes);
        let median = trusted.median_weight(knee).unwrap_or(knee);
        let mut weights = Vec::with_capacity(members.len());
        for member in members {
            let prefix = prefixes.get(member.prefix);
            weights.push(match (member.capacity, member.score) {
                (Some(own), _) => prefix.capacity.min(knee) * own.0 as f64 / prefix.capacity,
                (None, Some(score)) => median.min(score.0 as f64) / f64::from(prefix.uncounted),
                (None, None) => UNSCORED_SHARE * median / f64::from(prefix.uncounted),
            });
        }
        limit_blocks(&mut weights, members, &prefixes, knee);
        if homes.is_some() {
            let limit = self.hosted_ratio * trusted.weight(knee, |prefix| prefix.capacity);
            limit_group(&mut weights, members, limit, |member| member.is_hosted);
        }
        if self.balanced.is_some() && members.iter().any(|member| member.capacity.is_some()) {
            limit_uncounted(&mut weights, members, trusted, knee);
        } else {
            let part = trusted.weight(knee, |prefix| prefix.capacity) / (GROUP_PARTS - 1.0);
            let limit = part.max(GROUP_PARTS * median);
            limit_group(&mut weights, members, limit, |member| member.capacity.is_none());
        }
        weights
    }
}

impl Block {
    fn of(prefix: RoutedPrefix) -> Self {
        match prefix.first_address() {
            IpAddr::V4(address) => Self::V4(address.to_bits() >> (32 - 16)),
            IpAddr::V6(address) => Self::V6(address.to_bits() >> (128 - 29)),
        }
    }
}

impl Prefixes {
    /// There are none if no member is hosted, or no home has a capacity. The list then changes nothing.
    fn of_homes(members: &[RelayLoad]) -> Option<Self> {
        let homes = members.iter().filter(|member| !member.is_hosted);
        let is_mixed = members.iter().any(|member| member.is_hosted)
            && members.iter().any(RelayLoad::is_counted_home);
        is_mixed.then(|| Self::of(homes))
    }

    fn of<'a>(members: impl IntoIterator<Item = &'a RelayLoad>) -> Self {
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
        Self(prefixes.into_iter().collect())
    }

    /// The prefix must be a member's.
    fn get(&self, prefix: RoutedPrefix) -> Totals {
        self.0[self.0.partition_point(|(other, _)| *other < prefix)].1
    }

    fn totals(&self) -> impl Iterator<Item = &Totals> {
        self.0.iter().map(|(_, totals)| totals)
    }

    fn blocks(&self) -> impl Iterator<Item = &[(RoutedPrefix, Totals)]> {
        self.0.chunk_by(|(one, _), (next, _)| Block::of(*one) == Block::of(*next))
    }

    /// The sum of a rate, capped for each prefix and for each block.
    fn weight(&self, knee: f64, rate: fn(&Totals) -> f64) -> f64 {
        let mut whole = 0.0;
        for block in self.blocks() {
            let sum: f64 = block.iter().map(|(_, prefix)| rate(prefix).min(knee)).sum();
            whole += sum.min(BLOCK_KNEES * knee);
        }
        whole
    }

    /// What a typical prefix with a capacity weighs. Each block counts once, so no one owner can move it.
    fn median_weight(&self, knee: f64) -> Option<f64> {
        let mut means = Vec::new();
        for block in self.blocks() {
            let weights = block.iter().map(|(_, prefix)| prefix.capacity.min(knee));
            let count = weights.clone().filter(|weight| *weight > 0.0).count();
            let sum = weights.sum::<f64>().min(BLOCK_KNEES * knee);
            means.extend((count > 0).then(|| sum / count as f64));
        }
        median(means)
    }
}

/// What hosted relays may weigh, over what these homes do. It has no bound as the median block fills.
///
/// It does not go by what hosted relays carry, which a ring could raise by paying itself.
fn hosted_ratio(homes: &Prefixes) -> f64 {
    /// Even a full link has gaps.
    const FULLEST: f64 = 0.99;
    let mut fills = Vec::new();
    for block in homes.blocks() {
        let capacity: f64 = block.iter().map(|(_, prefix)| prefix.capacity).sum();
        let traffic: f64 = block.iter().map(|(_, prefix)| prefix.traffic).sum();
        fills.extend((capacity > 0.0).then(|| traffic / capacity));
    }
    let fill = median(fills).unwrap_or(0.0).min(FULLEST);
    (HEADROOM * (fill - FULL_HOME) / (1.0 - fill)).max(1.0 / (HOSTED_PARTS - 1.0))
}

fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

/// Twice the size under which a third of all capacity lies, and at most [`MAX_BALANCED_KNEE`].
///
/// That size is about the mean link. A ring could take the mean itself as low as it liked by splitting its
/// links, but it moves this only by its share of the capacity.
fn balanced_knee(prefixes: &Prefixes) -> f64 {
    let under = |size: f64| -> f64 {
        prefixes.totals().map(|prefix| prefix.capacity).filter(|capacity| *capacity < size).sum()
    };
    let whole = under(f64::INFINITY);
    let mut knee = MAX_BALANCED_KNEE;
    while knee > MIN_KNEE && under(knee / 2.0) > whole / 3.0 {
        knee /= KNEE_STEP;
    }
    knee
}

/// Scales down each block that is over its limit. Its relays with no capacity have a limit of their own, of
/// [`BLOCK_KNEES`] such prefixes, so that they take nothing from their neighbours.
fn limit_blocks(weights: &mut [f64], members: &[RelayLoad], prefixes: &Prefixes, knee: f64) {
    #[derive(Default)]
    struct Group {
        sum: f64,
        /// The most that one of its prefixes can weigh.
        unit: f64,
    }
    let group_of = |member: &RelayLoad| (Block::of(member.prefix), member.capacity.is_some());
    let mut groups = BTreeMap::<_, Group>::new();
    for (&weight, member) in weights.iter().zip(members) {
        let group = groups.entry(group_of(member)).or_default();
        let unit = match member.capacity {
            Some(_) => knee,
            None => weight * f64::from(prefixes.get(member.prefix).uncounted),
        };
        group.sum += weight;
        group.unit = group.unit.max(unit);
    }
    for (weight, member) in weights.iter_mut().zip(members) {
        let Group { sum, unit } = groups[&group_of(member)];
        if sum > BLOCK_KNEES * unit {
            *weight *= BLOCK_KNEES * unit / sum;
        }
    }
}

/// Scales down the relays that the census has not counted. Volunteers who join an overloaded network cannot
/// wait for the next, so together they may weigh as much as the counted ones lack for their headroom.
/// That room is not for those that stayed away, which a ring can have in any number.
fn limit_uncounted(weights: &mut [f64], members: &[RelayLoad], prefixes: &Prefixes, knee: f64) {
    let lacking = prefixes.totals().map(|prefix| HEADROOM * prefix.traffic - prefix.capacity).sum();
    let part = prefixes.weight(knee, |prefix| prefix.capacity) / (UNCOUNTED_PARTS - 1.0);
    limit_group(weights, members, part, |member| member.was_absent);
    limit_group(weights, members, part.max(lacking), |member| member.capacity.is_none());
}

/// Scales down some of the members, if together they weigh more than `limit`.
fn limit_group(
    weights: &mut [f64],
    members: &[RelayLoad],
    limit: f64,
    is_in_group: fn(&RelayLoad) -> bool,
) {
    let group = weights.iter_mut().zip(members).filter(|(_, member)| is_in_group(member));
    let group = Vec::from_iter(group.map(|(weight, _)| weight));
    let sum: f64 = group.iter().map(|weight| **weight).sum();
    for weight in group {
        *weight *= (limit / sum).min(1.0);
    }
}
