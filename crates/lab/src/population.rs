//! Everyone who ever takes part in a run, sampled from the scenario and its seed.
//!
//! Members are numbered within their role, founders first. A founder's link, region and habits
//! depend only on the seed and its number, so a control run meets the same world. Churn spares
//! those who cheat, since a cheater that left would prove nothing.

use std::fmt;

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::dice::{Stream, portion};
use crate::scenario::{
    Attack, Distribution, Event, Happening, Nat, Role, Scenario, Target, lognormal,
};

/// The cast of one run.
#[derive(Clone, Debug, Default)]
pub struct Population {
    /// Settlement nodes.
    pub validators: Vec<Traits>,
    /// Relays, those that come later included.
    pub relays: Vec<Relay>,
    /// Seats.
    pub probers: Vec<Prober>,
    /// Users.
    pub users: Vec<User>,
    /// Destinations.
    pub origins: Vec<Origin>,
    /// The members of each of the scenario's adversaries. That of [`Target::Leader`] lists every
    /// validator, and the form narrows it down when the time comes.
    pub groups: Vec<Vec<Member>>,
}

/// One of the cast, by its place in its role's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Member {
    Validator(usize),
    Relay(usize),
    Prober(usize),
    User(usize),
}

/// What members of every role have.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traits {
    /// A place in the scenario's regions, or 0.
    pub region: usize,
    /// How far ahead its clock is.
    pub clock_error_s: f64,
    /// When it first appears: 0 for a founder.
    pub arrives: f64,
    /// Whether the ring owns it.
    pub ring: bool,
    /// A place in the scenario's adversaries. One that targets the whole ring is not noted here.
    pub adversary: Option<usize>,
}

/// A volunteer.
#[derive(Clone, Debug)]
pub struct Relay {
    /// As for any member.
    pub traits: Traits,
    /// The relay whose link and address it is behind: itself, unless it shares one.
    pub link: usize,
    /// The true link, towards the internet.
    pub up_mbps: f64,
    /// The true link, from the internet.
    pub down_mbps: f64,
    /// What it claims while it is honest.
    pub claim_mbps: f64,
    /// The depth of its link's queue.
    pub queue_ms: f64,
    /// Its link's burst allowance.
    pub burst_s: f64,
    /// Its router.
    pub nat: Nat,
    /// Whether it connects to the open internet.
    pub exit: bool,
    /// Multiplies the weight that clients give it.
    pub pull: f64,
    /// Whether churn takes it.
    pub departure: Option<Departure>,
}

/// A relay's leaving.
#[derive(Clone, Copy, Debug)]
pub struct Departure {
    /// When.
    pub at: f64,
    /// Whether it goes without a goodbye.
    pub silent: bool,
    /// When it is back, with the same disk and a new address.
    pub returns: Option<f64>,
}

/// A seat.
#[derive(Clone, Debug)]
pub struct Prober {
    /// As for any member.
    pub traits: Traits,
    /// Its true link, each way.
    pub mbps: f64,
    /// Its stake, in multiples of the least that any seat has.
    pub stake: f64,
}

/// Someone behind a firewall.
#[derive(Clone, Debug)]
pub struct User {
    /// As for any member.
    pub traits: Traits,
    /// A place in the scenario's classes.
    pub class: usize,
    /// What it asks for at load 1, averaged over time online and off.
    pub demand_bps: f64,
    /// Its own round trip.
    pub rtt_ms: f64,
    /// The share of its packets lost, each way.
    pub loss: f64,
    /// Its own link from the internet, which may be infinite.
    pub down_mbps: f32,
    /// And towards it.
    pub up_mbps: f32,
}

/// A destination on the open internet.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// The pace of each of its answers, which may be infinite.
    pub mbps: f64,
    /// What it sends between two pauses.
    pub lump_bytes: f64,
    /// How long it thinks first.
    pub wait_ms: f64,
}

impl Population {
    /// What `throttle_links` multiplies, for a validator.
    pub const VALIDATOR_MBPS: f64 = 1_000.0;

    /// Samples the cast.
    pub fn of(scenario: &Scenario) -> Self {
        let size = &scenario.size;
        let mut all = Self::default();
        let traits = |index| {
            let stream = &mut scenario.dice.stream("validator", index);
            Traits::sample(scenario, index, scenario.network.clock_error_s.settlement, stream)
        };
        all.validators = (0..size.settlement_nodes).map(traits).collect();
        all.relays = (0..size.relays).map(|index| Relay::sample(scenario, index)).collect();
        all.probers = (0..size.probers).map(|index| Prober::sample(scenario, index)).collect();
        all.users = (0..size.users).map(|index| User::sample(scenario, index)).collect();
        all.origins = (0..Origin::COUNT).map(|index| Origin::sample(scenario, index)).collect();
        all.form_ring(scenario);
        let departures = all.replace_leavers(scenario);
        for (place, event) in scenario.events.iter().enumerate() {
            if matches!(event.kind, Happening::Join) {
                all.join(scenario, place, event);
            }
        }
        all.spread_demand(scenario);
        all.deal_exits(scenario);
        all.recruit_adversaries(scenario);
        let loyal = |&index: &usize| all.relays[index].traits.honest();
        let order = scenario.dice.pick("leavers", 0, (0..size.relays).collect(), size.relays);
        let leavers: Vec<_> = order.into_iter().filter(loyal).zip(departures).collect();
        for (index, departure) in leavers {
            all.relays[index].departure = Some(departure);
        }
        all
    }

    /// Everyone.
    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        let validators = (0..self.validators.len()).map(Member::Validator);
        let relays = (0..self.relays.len()).map(Member::Relay);
        let probers = (0..self.probers.len()).map(Member::Prober);
        validators.chain(relays).chain(probers).chain((0..self.users.len()).map(Member::User))
    }

    /// One member's traits.
    pub fn traits(&self, member: Member) -> &Traits {
        match member {
            Member::Validator(index) => &self.validators[index],
            Member::Relay(index) => &self.relays[index].traits,
            Member::Prober(index) => &self.probers[index].traits,
            Member::User(index) => &self.users[index].traits,
        }
    }

    /// The ledger keeps the time of its fastest validator, so an epoch truly ends this much sooner.
    pub fn lead_ms(&self) -> u64 {
        let clocks = self.validators.iter().map(|validator| validator.clock_error_s);
        (clocks.fold(0.0, f64::max) * 1e3).ceil() as u64
    }

    /// Everyone that a target can pick from.
    pub fn pool(&self, target: Target) -> Vec<Member> {
        let belongs = |&member: &Member| {
            let traits = self.traits(member);
            target.role().is_none_or(|role| role == member.role())
                && (traits.ring || !target.is_ring())
                && (traits.arrives > 0.0 || target != Target::NewRelays)
        };
        self.members().filter(belongs).collect()
    }

    /// Whom the event in this place hits, among those who are there at the time. The busiest relays
    /// are those expected to be; for the leader, any validator stands in until the form knows better.
    pub fn victims(&self, scenario: &Scenario, place: usize) -> Vec<Member> {
        let event = &scenario.events[place];
        let choose = |target| self.choose(scenario, place, target, event.share);
        event.target.map(choose).unwrap_or_default()
    }

    /// Likewise for any share of any target, such as one side of a partition.
    pub fn choose(
        &self,
        scenario: &Scenario,
        place: usize,
        target: Target,
        share: Option<f64>,
    ) -> Vec<Member> {
        let event = &scenario.events[place];
        let mut pool = self.pool(target);
        pool.retain(|&member| match member {
            Member::Relay(index) => self.relays[index].present_at(event.at),
            _ => self.traits(member).arrives <= event.at,
        });
        pool.retain(|member| event.kind.befalls(member.role()));
        let count = headcount(target, share, pool.len());
        let mut pool = scenario.dice.pick("victims", place, pool, usize::MAX);
        self.rank(target, &mut pool);
        pool.truncate(count);
        pool
    }

    /// The relays or validators that an adversary goes for, the likeliest first.
    pub fn aim(&self, target: Target) -> Vec<Member> {
        let mut pool = self.pool(target);
        self.rank(target, &mut pool);
        pool.truncate(headcount(target, None, pool.len()));
        pool
    }

    fn traits_mut(&mut self, member: Member) -> &mut Traits {
        match member {
            Member::Validator(index) => &mut self.validators[index],
            Member::Relay(index) => &mut self.relays[index].traits,
            Member::Prober(index) => &mut self.probers[index].traits,
            Member::User(index) => &mut self.users[index].traits,
        }
    }

    fn rank(&self, target: Target, pool: &mut [Member]) {
        let draw = |member: &Member| match *member {
            Member::Relay(index) => self.relays[index].pull * self.relays[index].up_mbps,
            _ => 0.0,
        };
        if target == Target::BusiestRelays {
            pool.sort_by(|a, b| draw(b).total_cmp(&draw(a)));
        }
    }

    fn form_ring(&mut self, scenario: &Scenario) {
        let ring = &scenario.ring;
        let seats = portion(ring.probers.or(ring.stake).unwrap_or(0.0), self.probers.len());
        let counts = [
            (Target::Relays, portion(ring.relays, self.relays.len())),
            (Target::Probers, seats),
            (Target::Users, portion(ring.users, self.users.len())),
            (Target::AllValidators, ring.settlement_nodes),
        ];
        for (place, (target, count)) in counts.into_iter().enumerate() {
            for member in scenario.dice.pick("ring", place, self.pool(target), count) {
                self.traits_mut(member).ring = true;
            }
        }
        let others = self.probers.len().saturating_sub(seats);
        if let Some(stake) = ring.stake.filter(|&it| it > 0.0 && it < 1.0 && seats * others > 0) {
            let ratio = (stake / seats as f64) / ((1.0 - stake) / others as f64);
            for prober in &mut self.probers {
                prober.stake = if prober.traits.ring { ratio } else { ratio.recip() }.max(1.0);
            }
        }
    }

    /// Adds a newcomer for each relay that will leave for good, and returns all the departures.
    fn replace_leavers(&mut self, scenario: &Scenario) -> Vec<Departure> {
        let (habits, epochs) = (&scenario.relays, scenario.epochs as f64);
        let count = portion(habits.churn_per_hour * epochs / 6.0, scenario.size.relays);
        let mut departures = Vec::new();
        for place in 0..count.min(scenario.size.relays) {
            let stream = &mut scenario.dice.stream("churn", place);
            // One in each slice of the run, so that even a small world has an early newcomer.
            let at = epochs * (place as f64 + stream.random_range(0.05..0.7)) / count as f64;
            let silent = stream.random::<f64>() < habits.silent_exit_share;
            let returns = (stream.random::<f64>() < habits.return_share)
                .then(|| at + habits.away_epochs.sample(stream));
            if returns.is_none() {
                let mut newcomer = Relay::sample(scenario, self.relays.len());
                newcomer.traits.arrives = at;
                self.relays.push(newcomer);
            }
            departures.push(Departure { at, silent, returns });
        }
        departures
    }

    fn join(&mut self, scenario: &Scenario, place: usize, event: &Event) {
        let Some(target) = event.target else { return };
        let mut founders =
            self.pool(if target == Target::NewRelays { Target::Relays } else { target });
        founders.retain(|&member| self.traits(member).arrives == 0.0);
        let ring = target.is_ring();
        let count = portion(event.share.unwrap_or(1.0), founders.len());
        let models = scenario.dice.pick("joiners", place, founders, usize::MAX);
        let stream = &mut scenario.dice.stream("arrivals", place);
        for model in models.into_iter().cycle().take(count) {
            let newcomer = self.add_like(scenario, model);
            let delay = stream.random::<f64>() * event.for_epochs.unwrap_or(0.0);
            let traits = self.traits_mut(newcomer);
            traits.arrives = (event.starts(scenario.size.epoch_s) + delay).max(f64::MIN_POSITIVE);
            traits.ring = ring;
        }
    }

    fn add_like(&mut self, scenario: &Scenario, model: Member) -> Member {
        fn add<T>(list: &mut Vec<T>, make: impl FnOnce(usize) -> T) -> usize {
            list.push(make(list.len()));
            list.len() - 1
        }
        match model {
            Member::Validator(_) => Member::Validator(add(&mut self.validators, |index| Traits {
                region: index % scenario.network.regions.len().max(1),
                ..Traits::default()
            })),
            Member::Relay(_) => {
                Member::Relay(add(&mut self.relays, |i| Relay::sample(scenario, i)))
            }
            Member::Prober(_) => {
                Member::Prober(add(&mut self.probers, |i| Prober::sample(scenario, i)))
            }
            Member::User(_) => Member::User(add(&mut self.users, |i| User::sample(scenario, i))),
        }
    }

    /// Turns users' weights into rates, such that the founders together ask for `offered_mbps`.
    fn spread_demand(&mut self, scenario: &Scenario) {
        let classes = &scenario.traffic.classes;
        let mut weights = vec![0.0; classes.len()];
        for user in &self.users[..scenario.size.users] {
            weights[user.class] += user.demand_bps;
        }
        let peopled = classes.iter().zip(&weights).filter(|(_, weight)| **weight > 0.0);
        let bytes: f64 = peopled.map(|(class, _)| class.bytes).sum();
        for user in &mut self.users {
            let share = classes[user.class].bytes / bytes / weights[user.class];
            user.demand_bps *=
                if share.is_finite() { share * scenario.size.offered_mbps * 1e6 } else { 0.0 };
        }
    }

    fn deal_exits(&mut self, scenario: &Scenario) {
        let founders = scenario.size.relays;
        for (place, batch) in [0..founders, founders..self.relays.len()].into_iter().enumerate() {
            let count = portion(scenario.relays.exit_share, batch.len());
            for index in scenario.dice.pick("exits", place, batch.collect(), count) {
                self.relays[index].exit = true;
            }
        }
    }

    fn recruit_adversaries(&mut self, scenario: &Scenario) {
        for (place, adversary) in scenario.adversaries.iter().enumerate() {
            let target = adversary.target;
            let pool = self.pool(target);
            if matches!(target, Target::Ring | Target::Leader) {
                self.groups.push(pool);
                continue;
            }
            let count = headcount(target, adversary.share, pool.len());
            let mut group = scenario.dice.pick("adversary", place, pool, usize::MAX);
            group.retain(|&member| self.traits(member).adversary.is_none());
            // Founders outside the ring go first: the ring has business of its own.
            group.sort_by_key(|&it| (self.traits(it).arrives > 0.0, self.traits(it).ring));
            self.rank(target, &mut group);
            group.truncate(count);
            for &member in &group {
                self.traits_mut(member).adversary = Some(place);
            }
            if let Attack::SharedLink { identities_per_link } = adversary.kind {
                self.share_links(&group, identities_per_link.unwrap_or(group.len()));
            }
            self.groups.push(group);
        }
    }

    fn share_links(&mut self, group: &[Member], identities_per_link: usize) {
        for sharers in group.chunks(identities_per_link.max(1)) {
            let Member::Relay(first) = sharers[0] else { continue };
            let owner = self.relays[first].clone();
            for &member in sharers {
                if let Member::Relay(index) = member {
                    let Relay { traits, pull, .. } = self.relays[index];
                    let traits = Traits { region: owner.traits.region, ..traits };
                    let claim_mbps = owner.up_mbps;
                    self.relays[index] = Relay { traits, pull, claim_mbps, ..owner.clone() };
                }
            }
        }
    }
}

impl Traits {
    /// Whether it is neither in the ring nor an adversary.
    pub fn honest(&self) -> bool {
        !self.ring && self.adversary.is_none()
    }

    fn sample(scenario: &Scenario, index: usize, clock_error_s: f64, stream: &mut Stream) -> Self {
        Self {
            region: index % scenario.network.regions.len().max(1),
            clock_error_s: clock_error_s * stream.random_range(-1.0..=1.0),
            ..Self::default()
        }
    }
}

impl Relay {
    /// What it can forward, since every byte comes in before it goes out.
    pub fn mbps(&self) -> f64 {
        self.up_mbps.min(self.down_mbps)
    }

    /// Whether it has arrived and is not away.
    pub fn present_at(&self, epoch: f64) -> bool {
        let away = |it: Departure| it.at <= epoch && it.returns.is_none_or(|back| epoch < back);
        self.traits.arrives <= epoch && !self.departure.is_some_and(away)
    }

    fn sample(scenario: &Scenario, index: usize) -> Self {
        let (habits, stream) = (&scenario.relays, &mut scenario.dice.stream("relay", index));
        let up_mbps = scenario.size.relay_up_mbps.sample(stream);
        let (least, most) = scenario.form.claims_mbps();
        Self {
            traits: Traits::sample(scenario, index, scenario.network.clock_error_s.relays, stream),
            link: index,
            up_mbps,
            down_mbps: up_mbps * habits.down_over_up.sample(stream),
            claim_mbps: (up_mbps * habits.claim_over_true.sample(stream)).clamp(least, most),
            queue_ms: habits.queue_ms.sample(stream),
            burst_s: habits.burst_s.sample(stream),
            nat: habits.nat.sample(stream),
            exit: false,
            pull: scenario.traffic.relay_pull.sample(stream),
            departure: None,
        }
    }
}

impl Prober {
    fn sample(scenario: &Scenario, index: usize) -> Self {
        let stream = &mut scenario.dice.stream("prober", index);
        Self {
            traits: Traits::sample(scenario, index, scenario.network.clock_error_s.relays, stream),
            mbps: scenario.size.prober_mbps.sample(stream),
            stake: 1.0,
        }
    }
}

impl User {
    /// What `throttle_links` multiplies, for a user whose scenario gives it no link.
    pub const USUAL_MBPS: f64 = 20.0;

    fn sample(scenario: &Scenario, index: usize) -> Self {
        let (network, stream) = (&scenario.network, &mut scenario.dice.stream("user", index));
        let classes: Vec<_> = scenario.traffic.classes.iter().enumerate().collect();
        let chosen = classes.choose_weighted(stream, |(_, class)| class.users.max(0.0));
        let &(class, habits) = chosen.expect("a scenario has a class with users");
        Self {
            traits: Traits::sample(scenario, index, network.clock_error_s.users, stream),
            class,
            demand_bps: lognormal(habits.weight_sigma, stream),
            rtt_ms: network.user_rtt_ms.sample(stream),
            loss: network.user_loss.sample(stream),
            down_mbps: speed(network.user_down_mbps.as_ref(), stream) as f32,
            up_mbps: speed(network.user_up_mbps.as_ref(), stream) as f32,
        }
    }
}

impl Origin {
    /// How many there are.
    pub const COUNT: usize = 254;

    fn sample(scenario: &Scenario, index: usize) -> Self {
        let (traffic, stream) = (&scenario.traffic, &mut scenario.dice.stream("origin", index));
        Self {
            mbps: speed(traffic.origin_mbps.as_ref(), stream),
            lump_bytes: traffic.origin_lump_kb.sample(stream).max(1.0) * 1e3,
            wait_ms: traffic.origin_wait_ms.sample(stream).max(0.0),
        }
    }
}

fn speed(mbps: Option<&Distribution>, stream: &mut Stream) -> f64 {
    mbps.map_or(f64::INFINITY, |it| it.sample(stream).max(0.001))
}

impl Member {
    /// What it is.
    pub fn role(self) -> Role {
        match self {
            Self::Validator(_) => Role::Validator,
            Self::Relay(_) => Role::Relay,
            Self::Prober(_) => Role::Prober,
            Self::User(_) => Role::User,
        }
    }
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Validator(index) => write!(f, "validator-{index}"),
            Self::Relay(index) => write!(f, "relay-{index}"),
            Self::Prober(index) => write!(f, "prober-{index}"),
            Self::User(index) => write!(f, "user-{index}"),
        }
    }
}

/// How many of its pool a target picks.
pub fn headcount(target: Target, share: Option<f64>, pool: usize) -> usize {
    match (share, target) {
        (Some(share), _) => portion(share, pool),
        (None, Target::BusiestRelays | Target::RandomValidator | Target::Leader) => 1,
        (None, _) => pool,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::scenario::Form;
    use crate::scenario::tests::{live, shipped};

    #[test]
    fn the_rings_relays_are_split_among_its_attacks_without_overlap() {
        let scenario = shipped("cheaters", Form::Live).unwrap();
        let all = Population::of(&scenario);
        let sizes: Vec<_> = all.groups[..8].iter().map(Vec::len).collect();
        assert_eq!(sizes, [2, 2, 2, 4, 2, 2, 2, 4]);
        assert_eq!(all.groups[..7].iter().flatten().collect::<BTreeSet<_>>().len(), 16);
        let sharers = all.relays.iter().filter(|relay| relay.traits.adversary == Some(3));
        assert_eq!(sharers.map(|relay| relay.link).collect::<BTreeSet<_>>().len(), 1);
        assert!(all.relays.iter().all(|it| it.traits.honest() || it.departure.is_none()));
    }

    #[test]
    fn a_crowd_adds_to_demand_and_leaves_the_founders_as_the_control_has_them() {
        let scenario = shipped("behind-walls", Form::Live).unwrap();
        let (all, control) = (Population::of(&scenario), Population::of(&scenario.control()));
        assert_eq!((all.users.len(), control.users.len()), (600, 400));
        assert_eq!(format!("{:?}", &all.users[..400]), format!("{:?}", control.users));
        assert!(all.users[400..].iter().all(|user| (4.2..4.7).contains(&user.traits.arrives)));
        let demand: f64 = all.users.iter().map(|user| user.demand_bps).sum();
        assert!((demand - 150e6).abs() < 1.0, "{demand}");
    }

    #[test]
    fn churn_keeps_the_number_of_relays_level() {
        let all = Population::of(&live("relays = 50\n[relays]\nchurn_per_hour = 0.2"));
        assert_eq!(all.relays.len(), 60);
        for epoch in [0.0, 2.5, 6.0] {
            assert_eq!(all.relays.iter().filter(|relay| relay.present_at(epoch)).count(), 50);
        }
    }

    #[test]
    fn the_ring_holds_its_share_of_stake_however_few_its_seats() {
        let all = Population::of(&live("probers = 20\n[ring]\nprobers = 0.05\nstake = 0.3"));
        let stake = |ring| {
            all.probers.iter().filter(|it| it.traits.ring == ring).map(|it| it.stake).sum::<f64>()
        };
        assert!((stake(true) / (stake(true) + stake(false)) - 0.3).abs() < 1e-9);
    }
}
