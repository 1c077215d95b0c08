//! Deals relays to passes. It checks no signatures and holds no addresses, so a model can run it alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_protocol::{
    Digest, Discover, HostingList, Payout, Policy, Prospects, PublicKey, Rate, RelayId,
    RoutedPrefix,
};

use crate::sample::{Candidate, HashRing};
use crate::second_hops::SecondHops;
use crate::weights::{Knee, RelayLoad};

/// Every relay's weight, and the secret order in which passes meet them.
#[derive(Debug)]
pub struct Dealer {
    ring: HashRing,
    /// The relays on port 443, in the same order.
    https_ring: HashRing,
    /// Those that users may dial.
    relays: BTreeMap<RelayId, Weighted>,
    second_hops: SecondHops,
    policy: Arc<Policy>,
    hosting_list: Arc<HostingList>,
    /// The relays with a score in the newest settled epoch.
    scored: BTreeMap<RelayId, Figures>,
    has_census: bool,
    /// Relays that say that they are in another prefix than the one that they were scored in. They are
    /// weighed as if they had no score, since anyone can copy a prefix's certificate.
    away: BTreeSet<RelayId>,
    knee: Knee,
    /// Every path ends in an exit, so where exits are scarce they are fuller than the rest.
    exit_knee: Knee,
    /// Only hosted relays had a capacity when the weights were computed, so the hosting list holds nobody back.
    is_all_hosted: bool,
    /// Relays that have been added or have changed since the weights were computed.
    unweighed: usize,
}

#[derive(Clone, Copy, Debug)]
struct Figures {
    score: Rate,
    dealt: Option<Rate>,
    traffic: Rate,
}

#[derive(Clone, Copy, Debug)]
struct Weighted {
    prefix: RoutedPrefix,
    is_exit: bool,
    /// If its weights rest on a score, the prefix that it was in then.
    scored_in: Option<RoutedPrefix>,
    weight: f64,
    exit_weight: f64,
}

impl Weighted {
    fn candidate(&self) -> Candidate {
        Candidate { weight: self.weight, exit_weight: self.is_exit.then_some(self.exit_weight) }
    }
}

impl Dealer {
    /// Weights are computed at each settlement, and sooner if one relay in this many is new, as when a
    /// validator has lost its disk. That keeps the work for each announcement constant. The last few wait for
    /// [`Self::weigh_changes`].
    const REWEIGH_ONE_IN: usize = 16;

    /// A dealer with no relays. `secret` decides what each pass reveals.
    pub fn new(secret: Digest) -> Self {
        Self {
            ring: HashRing::new(secret),
            https_ring: HashRing::new(secret),
            relays: BTreeMap::new(),
            second_hops: SecondHops::new(secret),
            policy: Arc::default(),
            hosting_list: Arc::default(),
            scored: BTreeMap::new(),
            has_census: false,
            away: BTreeSet::new(),
            knee: Knee::default(),
            exit_knee: Knee::default(),
            is_all_hosted: false,
            unweighed: 0,
        }
    }

    /// Deals by another secret from now on.
    pub(crate) fn set_secret(&mut self, secret: Digest) {
        self.ring.set_secret(secret);
        self.https_ring.set_secret(secret);
        self.second_hops.set_secret(secret);
    }

    /// Deals by what validators have voted for. It takes a pass over all relays if that has changed.
    pub fn set_terms(&mut self, policy: Arc<Policy>, hosting_list: Arc<HostingList>) {
        if (&self.policy, &self.hosting_list) != (&policy, &hosting_list) {
            self.policy = policy;
            self.hosting_list = hosting_list;
            self.weigh_changes();
        }
    }

    /// Adds an exit that users must not dial, or makes a relay one. It is dealt only while it is approved.
    pub fn insert_second_hop(&mut self, relay: RelayId) {
        if self.second_hops.insert(relay) {
            self.relays.remove(&relay);
            self.ring.remove(relay);
            self.https_ring.remove(relay);
            self.unweighed += 1;
        }
    }

    /// Adds a relay, or updates one.
    pub fn insert(&mut self, relay: RelayId, prefix: RoutedPrefix, is_exit: bool) {
        self.second_hops.remove(relay);
        let old = self.relays.get(&relay).copied();
        if old.is_some_and(|old| old.prefix == prefix && old.is_exit == is_exit) {
            return;
        }
        // One that has moved keeps its weight meanwhile, so that its users' passes still show it. But
        // without a score, nothing shows that it ever was in the prefix that gave it that weight.
        let kept = old.filter(|old| old.scored_in.is_some() || old.prefix == prefix);
        let (scored_in, weight, exit_weight) =
            kept.map_or((None, 0.0, 0.0), |old| (old.scored_in, old.weight, old.exit_weight));
        let weighted = Weighted { prefix, is_exit, scored_in, weight, exit_weight };
        self.relays.insert(relay, weighted);
        self.ring.insert(relay, weighted.candidate());
        self.set_on_https_port(relay, self.https_ring.contains(relay));
        self.unweighed += 1;
        if self.unweighed * Self::REWEIGH_ONE_IN >= self.relays.len() {
            self.reweigh();
        }
    }

    /// Whether the weights allow for every relay that was added or updated.
    pub fn is_weighed(&self) -> bool {
        self.unweighed == 0
    }

    /// Makes them do so, which takes a pass over all relays. Until then they depend on the order in which relays
    /// came, so two validators that know the same ones may deal others. One that has moved still keeps its weight.
    pub fn weigh_changes(&mut self) {
        let members = self.members(|_| true);
        let members =
            Vec::from_iter(self.relays.iter().zip(members).map(|((relay, weighted), member)| {
                match weighted.scored_in {
                    Some(prefix) => self.load(prefix, self.scored.get(relay)),
                    None => member,
                }
            }));
        self.weigh(members);
    }

    /// Says whether a relay has announced another prefix than the one that it was scored in.
    pub(crate) fn set_away(&mut self, relay: RelayId, is_away: bool) {
        if is_away {
            self.away.insert(relay);
        } else {
            self.away.remove(&relay);
        }
    }

    /// Says whether a relay that has been added takes connections on port 443.
    pub fn set_on_https_port(&mut self, relay: RelayId, is_on_https_port: bool) {
        if is_on_https_port && let Some(weighted) = self.relays.get(&relay) {
            self.https_ring.insert(relay, weighted.candidate());
        } else {
            self.https_ring.remove(relay);
        }
    }

    /// Says whether the rows that it is given from now on rest on a census.
    pub fn set_has_census(&mut self, has_census: bool) {
        self.has_census = has_census;
    }

    /// Takes a settled epoch's scores and traffic, and drops the relays that are not to be kept.
    pub fn settle(&mut self, payouts: &[Payout], length_ms: u64, keep: impl Fn(RelayId) -> bool) {
        self.relays.retain(|relay, _| keep(*relay));
        self.second_hops.retain(&keep);
        self.ring.retain(|relay| self.relays.contains_key(&relay));
        self.https_ring.retain(|relay| self.relays.contains_key(&relay));
        self.away.retain(|relay| self.relays.contains_key(relay));
        self.scored.clear();
        for row in payouts {
            let Some(score) = row.capacity_bps else { continue };
            let bytes = row.signed_bytes.saturating_sub(row.probe_bytes);
            let traffic = Rate(bytes.0.saturating_mul(8_000) / length_ms.max(1));
            // The last census stays in the rows until it expires, and would hold newcomers back until then.
            let dealt = if self.policy.census { row.dealt_bps } else { Some(score) };
            self.scored.insert(row.relay, Figures { score, dealt, traffic });
        }
        let has_census = self.has_census && self.policy.census;
        self.knee.update(&self.members(|_| true), has_census);
        self.exit_knee.update(&self.members(|weighted| weighted.is_exit), has_census);
        self.reweigh();
    }

    /// The capacity beyond which a relay is dealt no more often.
    pub fn knee(&self) -> Rate {
        self.knee.rate()
    }

    /// A relay's weight, for the places that are kept for exits if it is one. An approved exit has none here.
    pub fn weight(&self, relay: RelayId) -> Option<f64> {
        let Candidate { weight, exit_weight } = self.relays.get(&relay)?.candidate();
        Some(exit_weight.unwrap_or(weight))
    }

    /// What holds back a relay in this prefix.
    pub fn prospects(&self, relay: RelayId, prefix: RoutedPrefix) -> Prospects {
        let is_hosted = !self.is_all_hosted && self.hosting_list.contains(prefix);
        let weighted = self.relays.get(&relay).filter(|weighted| weighted.scored_in.is_some());
        let capacity = self.load(prefix, self.scored.get(&relay)).capacity;
        let is_crowded = weighted.zip(capacity).is_some_and(|(weighted, capacity)| {
            !is_hosted && 2.0 * weighted.weight < capacity.min(self.knee()).0 as f64
        });
        let is_approved = self.policy.approved_exits.contains(&relay);
        Prospects { entry: self.policy.entry, is_approved, is_hosted, is_crowded }
    }

    /// The relays that a pass reveals. One that is not fresh is dealt only when there are no others.
    ///
    /// Some firewalls pass only port 443. If no relay that was drawn is on it, the last gives way to one.
    /// Any approved exits follow them.
    pub fn deal(&self, pass: PublicKey, is_fresh: impl Fn(RelayId) -> bool) -> Vec<RelayId> {
        self.deal_among(pass, |_| true, is_fresh)
    }

    /// The same, as if there were only the eligible relays.
    pub(crate) fn deal_among(
        &self,
        pass: PublicKey,
        is_eligible: impl Fn(RelayId) -> bool,
        is_fresh: impl Fn(RelayId) -> bool,
    ) -> Vec<RelayId> {
        let describe = |relay, candidate| is_eligible(relay).then_some(candidate);
        let mut dealt = self.ring.pick(pass, describe, &is_fresh);
        if !dealt.iter().any(|relay| self.https_ring.contains(*relay)) {
            let by_weight =
                |relay, candidate| describe(relay, Candidate { exit_weight: None, ..candidate });
            if let Some(&relay) = self.https_ring.pick(pass, by_weight, &is_fresh).first()
                && is_fresh(relay)
            {
                dealt.truncate(Discover::RELAYS - 1);
                dealt.push(relay);
            }
        }
        // After a partition no relay is fresh.
        let are_all_stale = !dealt.iter().any(|&relay| is_fresh(relay));
        let is_wanted = |relay| is_eligible(relay) && (are_all_stale || is_fresh(relay));
        dealt.extend(self.second_hops.deal(pass, is_wanted));
        dealt
    }

    /// A few relays for another to meet at. `describe` says which are eligible, and if they are fresh.
    pub(crate) fn meeting_points(
        &self,
        asker: PublicKey,
        describe: impl Fn(RelayId) -> Option<bool>,
    ) -> Vec<RelayId> {
        let weigh = |relay, _| {
            // A score shows that probers can reach it, and speed does not matter here.
            let weight = if self.scored.contains_key(&relay) { 16.0 } else { 1.0 };
            describe(relay).map(|_| Candidate { weight, exit_weight: None })
        };
        self.ring.pick(asker, weigh, |relay| describe(relay) == Some(true))
    }

    fn load(&self, prefix: RoutedPrefix, scored: Option<&Figures>) -> RelayLoad {
        let dealt = scored.and_then(|figures| figures.dealt);
        RelayLoad {
            prefix,
            is_hosted: self.hosting_list.contains(prefix),
            score: scored.map(|figures| figures.score),
            capacity: dealt.filter(|dealt| *dealt > Rate::ZERO),
            was_absent: dealt == Some(Rate::ZERO),
            traffic: scored.map_or(Rate::ZERO, |figures| figures.traffic),
        }
    }

    fn members(&self, is_wanted: impl Fn(&Weighted) -> bool) -> Vec<RelayLoad> {
        let mut members = Vec::new();
        for (relay, weighted) in self.relays.iter().filter(|(_, weighted)| is_wanted(weighted)) {
            let scored = self.scored.get(relay).filter(|_| !self.away.contains(relay));
            members.push(self.load(weighted.prefix, scored));
        }
        members
    }

    fn reweigh(&mut self) {
        self.weigh(self.members(|_| true));
    }

    /// `members` has an entry for each relay, in order.
    fn weigh(&mut self, members: Vec<RelayLoad>) {
        let exits = self.relays.values().zip(&members).filter(|(weighted, _)| weighted.is_exit);
        let exits = Vec::from_iter(exits.map(|(_, member)| *member));
        self.is_all_hosted = members.iter().any(|member| member.score.is_some())
            && !members.iter().any(RelayLoad::is_counted_home);
        let weights = self.knee.weigh(&members);
        for ((weighted, member), weight) in self.relays.values_mut().zip(members).zip(weights) {
            weighted.scored_in = member.score.map(|_| member.prefix);
            weighted.weight = weight;
        }
        let weights = self.exit_knee.weigh(&exits);
        let score = |relay| self.scored.get(&relay).map(|figures| figures.score);
        self.second_hops.weigh(&self.policy.approved_exits, score, weights.iter().sum());
        for (weighted, weight) in
            self.relays.values_mut().filter(|weighted| weighted.is_exit).zip(weights)
        {
            weighted.exit_weight = weight;
        }
        for ring in [&mut self.ring, &mut self.https_ring] {
            ring.reweigh(|relay| self.relays[&relay].candidate());
        }
        self.unweighed = 0;
    }
}

#[cfg(test)]
mod tests;
