//! A run before it has a network: who is in it, their keys, and what the genesis gives them.

use std::collections::HashMap;

use anyhow::ensure;
use rand::distr::weighted::WeightedIndex;
use rayon::prelude::*;
use tollgate_ledger::Preload;
use tollgate_protocol::{
    AddressTag, Allocation, Amount, ByteCount, ChannelId, ChannelTerms, Digest, Epoch, Params,
    ProberId, Rate, RelayId, SecretKey,
};

use super::Realism;
use crate::attack::Bias;
use crate::attack::{self, RelayView, Strategy};
use crate::generator::Cluster;
use crate::population::{Member, Population, Relay};
use crate::rig::{GenesisSpec, Keys};
use crate::scenario::{Addresses, Adversary, Attack, Scenario, Target};

pub struct Setup {
    pub scenario: Scenario,
    pub all: Population,
    pub params: Params,
    pub realism: Realism,
    pub keys: Keys,
    pub cluster: Cluster,
    /// Every key that a relay will have: its place in the population, and how many it had before.
    pub relay_keys: HashMap<RelayId, (usize, u64)>,
    /// Each prober's place in the population, and how it lies.
    pub probers: HashMap<ProberId, (usize, Bias)>,
}

impl Setup {
    pub fn new(
        scenario: Scenario,
        params: Params,
        realism: Realism,
        cluster: Cluster,
    ) -> anyhow::Result<Self> {
        let all = Population::of(&scenario);
        let keys = cluster.placement.keys();
        let mut setup = Self {
            scenario,
            all,
            params,
            realism,
            keys,
            cluster,
            relay_keys: HashMap::new(),
            probers: HashMap::new(),
        };
        let prober = |index| {
            let bias = Bias::of(&setup.scenario, &setup.all, index);
            (setup.key(Member::Prober(index)).id(), (index, bias))
        };
        setup.probers = (0..setup.all.probers.len()).map(prober).collect();
        let keys_of = |index| {
            let setup = &setup;
            let lives = 0..=setup.last_life(index);
            lives.map(move |life| (setup.relay_key(index, life).id(), (index, life)))
        };
        setup.relay_keys =
            (0..setup.all.relays.len()).into_par_iter().flat_map_iter(keys_of).collect();
        let mut has_exit = vec![false; setup.cluster.generators];
        for (index, relay) in setup.all.relays.iter().enumerate().take(setup.scenario.size.relays) {
            has_exit[setup.host_of(Member::Relay(index))] |= relay.exit;
        }
        ensure!(
            has_exit.len() == 1 || !has_exit.contains(&false),
            "there are too few exits to give every generator one; use fewer hosts"
        );
        Ok(setup)
    }

    /// The generator that plays a member. Relays that share a link are on the same one.
    pub fn host_of(&self, member: Member) -> usize {
        match member {
            Member::Relay(index) => self.cluster.host_of(self.all.relays[index].link),
            _ => self.cluster.host_of(member.index()),
        }
    }

    pub fn is_here(&self, member: Member) -> bool {
        self.host_of(member) == self.cluster.here
    }

    /// The places in the population of this host's relays.
    pub fn own_relays(&self) -> impl Iterator<Item = usize> {
        (0..self.all.relays.len()).filter(|&index| self.is_here(Member::Relay(index)))
    }

    /// Numbers a host's members of one role from 0, so that they can be dealt evenly within it.
    pub fn place_on_host(&self, member: Member) -> usize {
        member.index() / self.cluster.generators
    }

    pub fn adversary(&self, member: Member) -> Option<&Adversary> {
        self.all.traits(member).adversary_in(&self.scenario)
    }

    /// A member's first key.
    pub fn key(&self, member: Member) -> SecretKey {
        match member {
            Member::Relay(index) => self.relay_key(index, 0),
            Member::Prober(index) => self.keys.of("seat", index),
            Member::User(index) => self.keys.of("user", index),
            Member::Validator(index) => self.keys.of("validator", index),
        }
    }

    /// A relay's key, after it has changed it so many times.
    pub fn relay_key(&self, relay: usize, life: u64) -> SecretKey {
        self.keys.of(&format!("relay/{life}"), relay)
    }

    pub fn tag(&self, relay: usize) -> AddressTag {
        let Relay { link, addresses, .. } = self.all.relays[relay];
        let prefix = if addresses == Addresses::Apart { relay } else { link };
        AddressTag((prefix as u128).to_be_bytes())
    }

    pub fn strategy(&self, relay: usize, epoch: f64, score_bps: Option<f64>) -> Strategy {
        let profile = &self.all.relays[relay];
        let link_mbps = self.all.relays[profile.link].up_mbps;
        let score_mbps = score_bps.map(|s| s / 1e6);
        let form = self.scenario.form;
        let view = RelayView { form, epoch, link_mbps, claim_mbps: profile.claim_mbps, score_mbps };
        Strategy::of(self.adversary(Member::Relay(relay)), view)
    }

    /// The score that a founder starts with: what it would have earned by being honest so far.
    pub fn first_score_bps(&self, relay: usize) -> Option<f64> {
        let profile = &self.all.relays[relay];
        let alone = profile.link == relay || profile.addresses == Addresses::Apart;
        (profile.traits.arrives == 0.0 && alone)
            .then(|| profile.mbps().min(profile.claim_mbps) * 1e6)
    }

    /// Clients choose by score, and give a relay that has none a small share. They choose among the relays of
    /// their own host.
    pub fn odds(
        &self,
        host: usize,
        score_bps: impl Fn(usize) -> Option<f64>,
    ) -> Option<WeightedIndex<f64>> {
        let unscored_bps = 5e6;
        let weight = |(index, relay): (usize, &Relay)| {
            let is_there = self.host_of(Member::Relay(index)) == host;
            if is_there { score_bps(index).unwrap_or(unscored_bps) * relay.pull } else { 0.0 }
        };
        WeightedIndex::new(self.all.relays.iter().enumerate().map(weight)).ok()
    }

    /// It has stake for every key that will have to bond during the run, and money for attackers.
    pub fn genesis_spec(&self) -> GenesisSpec {
        let mut accounts = Vec::new();
        let mut fund =
            |key: SecretKey, amount| accounts.push(Allocation { account: key.id(), amount });
        for (index, relay) in self.all.relays.iter().enumerate() {
            for life in u64::from(relay.traits.arrives == 0.0)..=self.last_life(index) {
                fund(self.relay_key(index, life), self.params.relay_stake);
            }
        }
        for index in
            (0..self.all.probers.len()).filter(|&index| self.is_late(Member::Prober(index)))
        {
            fund(self.key(Member::Prober(index)), self.prober_entry(index).0);
        }
        for (member, _) in self.attackers() {
            fund(self.key(member), Amount(10_000_000_000_000));
        }
        GenesisSpec {
            params: self.params.clone(),
            validators: self.scenario.size.settlement_nodes,
            accounts,
        }
    }

    /// Bonds the founders and opens the idle channels.
    pub fn fill(&self, preload: &mut Preload) {
        let mut ids = Vec::<RelayId>::new();
        for index in 0..self.scenario.size.relays {
            let id = self.relay_key(index, 0).id();
            preload.relay(
                id,
                rate(self.strategy(index, 0.0, None).claim_mbps * 1e6),
                self.tag(index),
            );
            if let Some(bps) = self.first_score_bps(index) {
                preload.score(id, rate(bps));
            }
            ids.push(id);
        }
        for index in 0..self.scenario.size.probers {
            let (stake, link) = self.prober_entry(index);
            preload.prober(self.key(Member::Prober(index)).id(), stake, link);
        }
        for (index, &relay) in (0..self.scenario.size.idle_channels as u64).zip(ids.iter().cycle())
        {
            let id = ChannelId(Digest::of("idle", &index).0);
            let deposit = ByteCount(63 << 20);
            let expires = Epoch(1 + index % self.params.channel_epochs);
            preload.channel(ChannelTerms { id, relay, deposit, expires });
        }
    }

    /// The stake and the link that a prober declares.
    pub fn prober_entry(&self, prober: usize) -> (Amount, Rate) {
        let prober = &self.all.probers[prober];
        let link = rate(prober.mbps * 1e6);
        let declared =
            if prober.traits.ring { attack::declared_link(&self.scenario, link) } else { link };
        (Amount((self.params.prober_stake.0 as f64 * prober.stake) as u64), declared)
    }

    /// Everyone who schemes, each with its adversary's place in the scenario. What the ring as a whole
    /// is to do falls to one of its members.
    pub fn attackers(&self) -> Vec<(Member, usize)> {
        let Self { scenario, all, .. } = self;
        let mut attackers = Vec::new();
        for (place, (adversary, group)) in scenario.adversaries.iter().zip(&all.groups).enumerate()
        {
            // Taking and running needs a relay's meter, which modelled users have to hand.
            if adversary.kind.is_scripted() && !matches!(adversary.kind, Attack::TakeAndRun) {
                let idle = group.iter().filter(|&&member| all.traits(member).adversary.is_none());
                match adversary.target {
                    Target::Ring => {
                        let able = |candidate: &&Member| adversary.kind.suits(candidate.role());
                        let able: Vec<_> = idle.chain(group).filter(able).collect();
                        attackers
                            .extend(able.iter().cycle().nth(place).map(|&&chosen| (chosen, place)))
                    }
                    _ => attackers.extend(group.iter().map(|&member| (member, place))),
                }
            }
        }
        attackers
    }

    /// How often a relay may change its key, however long the run takes to drain.
    fn last_life(&self, relay: usize) -> u64 {
        let lives = |adversary| attack::life(adversary, self.scenario.epochs as f64 + 4.0);
        self.adversary(Member::Relay(relay)).map_or(0, lives)
    }

    fn is_late(&self, member: Member) -> bool {
        self.all.traits(member).arrives > 0.0
    }
}

pub fn rate(bps: f64) -> Rate {
    Rate(bps as u64)
}
