//! Everyone who ever takes part in a run, sampled from the scenario and its seed.
//!
//! Members are numbered within their role, founders first. A founder's link, region and habits
//! depend only on the seed and its number, so a control run meets the same world. Churn spares
//! those who cheat, since a cheater that left would prove nothing.

mod crooked_links;
mod members;
mod truthful;

use rand::RngExt;

pub use self::members::*;

use crate::rng_seed::portion;
use crate::scenario::{Event, EventKind, Scenario, Target};

/// The participants of one run.
#[derive(Clone, Debug, Default)]
pub struct Population {
    /// Validators, which scenarios call settlement nodes.
    pub validators: Vec<Traits>,
    /// Relays, those that come later included.
    pub relays: Vec<Relay>,
    /// Probers.
    pub probers: Vec<Prober>,
    /// Users.
    pub users: Vec<User>,
    /// Destinations.
    pub origins: Vec<Origin>,
    /// The members of each of the scenario's adversaries. That of [`Target::Leader`] lists every
    /// validator, and the form narrows it down when the time comes.
    pub groups: Vec<Vec<Member>>,
}

impl Population {
    /// What `throttle_links` multiplies, for a validator.
    pub const VALIDATOR_MBPS: f64 = 1_000.0;

    /// Samples the participants.
    pub fn of(scenario: &Scenario) -> Self {
        if !scenario.reformed.is_empty() {
            let adversaries = scenario.reformed.clone();
            let cheating = Scenario { adversaries, reformed: Vec::new(), ..scenario.clone() };
            let mut all = Self::of(&cheating);
            all.make_truthful(&cheating);
            return all;
        }
        let size = &scenario.size;
        let mut all = Self::default();
        let traits = |index| {
            let prng = &mut scenario.rng_seed.prng("validator", index);
            Traits::sample(scenario, index, scenario.network.clock_error_s.settlement, prng)
        };
        all.validators = (0..size.settlement_nodes).map(traits).collect();
        all.relays = (0..size.relays).map(|index| Relay::sample(scenario, index)).collect();
        all.probers = (0..size.probers).map(|index| Prober::sample(scenario, index)).collect();
        all.users = (0..size.users).map(|index| User::sample(scenario, index)).collect();
        all.origins = (0..Origin::COUNT).map(|index| Origin::sample(scenario, index)).collect();
        all.form_ring(scenario);
        let departures = all.replace_leavers(scenario);
        for (place, event) in scenario.events.iter().enumerate() {
            if matches!(event.kind, EventKind::Join) {
                all.join(scenario, place, event);
            }
        }
        all.spread_demand(scenario);
        all.deal_exits(scenario);
        all.recruit_adversaries(scenario);
        let loyal = |&index: &usize| all.relays[index].traits.honest();
        let order = scenario.rng_seed.pick("leavers", 0, (0..size.relays).collect(), size.relays);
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

    /// The same, once the leader that it names is known.
    pub fn victims_led_by(
        &self,
        scenario: &Scenario,
        place: usize,
        leader: Option<Member>,
    ) -> Vec<Member> {
        let mut victims = self.victims(scenario, place);
        if let Some(leader) = leader.filter(|leader| !victims.contains(leader))
            && let Some(stand_in) = victims.first_mut()
        {
            *stand_in = leader;
        }
        victims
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
        pool.retain(|member| event.kind.applies_to(member.role()));
        let count = headcount(target, share, pool.len());
        let mut pool = scenario.rng_seed.pick("victims", place, pool, usize::MAX);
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
        let probers = portion(ring.probers.or(ring.stake).unwrap_or(0.0), self.probers.len());
        let counts = [
            (Target::Relays, portion(ring.relays, self.relays.len())),
            (Target::Probers, probers),
            (Target::Users, portion(ring.users, self.users.len())),
            (Target::AllValidators, ring.settlement_nodes),
        ];
        for (place, (target, count)) in counts.into_iter().enumerate() {
            for member in scenario.rng_seed.pick("ring", place, self.pool(target), count) {
                self.traits_mut(member).ring = true;
            }
        }
        let others = self.probers.len().saturating_sub(probers);
        if let Some(stake) =
            ring.stake.filter(|&share| share > 0.0 && share < 1.0 && probers * others > 0)
        {
            let ratio = (stake / probers as f64) / ((1.0 - stake) / others as f64);
            for prober in &mut self.probers {
                prober.stake = if prober.traits.ring { ratio } else { ratio.recip() }.max(1.0);
            }
        }
    }

    /// Adds a newcomer for each relay that will leave for good, and returns all the departures.
    fn replace_leavers(&mut self, scenario: &Scenario) -> Vec<Departure> {
        let habits = &scenario.relays;
        let epochs = scenario.epochs as f64;
        let count = portion(habits.churn_per_hour * epochs / 6.0, scenario.size.relays);
        let mut departures = Vec::new();
        for place in 0..count.min(scenario.size.relays) {
            let prng = &mut scenario.rng_seed.prng("churn", place);
            // One in each slice of the run, so that even a small world has an early newcomer.
            let at = epochs * (place as f64 + prng.random_range(0.05..0.7)) / count as f64;
            let silent = prng.random::<f64>() < habits.silent_exit_share;
            let returns = (prng.random::<f64>() < habits.return_share)
                .then(|| at + habits.away_epochs.sample(prng));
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
        let models = scenario.rng_seed.pick("joiners", place, founders, usize::MAX);
        let prng = &mut scenario.rng_seed.prng("arrivals", place);
        for model in models.into_iter().cycle().take(count) {
            let newcomer = self.add_like(scenario, model);
            let delay = prng.random::<f64>() * event.for_epochs.unwrap_or(0.0);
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
            for index in scenario.rng_seed.pick("exits", place, batch.collect(), count) {
                self.relays[index].exit = true;
            }
        }
    }

    fn recruit_adversaries(&mut self, scenario: &Scenario) {
        for (place, adversary) in scenario.adversaries.iter().enumerate() {
            let target = adversary.target;
            let pool = self.pool(target);
            if target == Target::Ring || target.is_leader() {
                self.groups.push(pool);
                continue;
            }
            let count = headcount(target, adversary.share, pool.len());
            let mut group = scenario.rng_seed.pick("adversary", place, pool, usize::MAX);
            group.retain(|&member| self.traits(member).adversary.is_none());
            // Founders outside the ring go first: the ring has business of its own.
            group.sort_by_key(|&member| {
                (self.traits(member).arrives > 0.0, self.traits(member).ring)
            });
            self.rank(target, &mut group);
            group.truncate(count);
            for &member in &group {
                self.traits_mut(member).adversary = Some(place);
            }
            crooked_links::equip(scenario, &adversary.kind, &group, &mut self.relays);
            self.groups.push(group);
        }
    }
}

/// How many of its pool a target picks.
pub fn headcount(target: Target, share: Option<f64>, pool: usize) -> usize {
    match (share, target) {
        (Some(share), _) => portion(share, pool),
        (None, Target::BusiestRelays | Target::RandomValidator) => 1,
        (None, Target::Leader | Target::NextLeader) => 1,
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
        assert!(all.relays.iter().all(|relay| relay.traits.honest() || relay.departure.is_none()));
    }

    #[test]
    fn a_crowd_adds_to_demand_and_leaves_the_founders_as_the_control_has_them() {
        let scenario = shipped("behind-walls", Form::Live).unwrap();
        let all = Population::of(&scenario);
        let control = Population::of(&scenario.control());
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
    fn the_ring_holds_its_share_of_stake_however_few_its_probers() {
        let all = Population::of(&live("probers = 20\n[ring]\nprobers = 0.05\nstake = 0.3"));
        let stake = |ring| {
            all.probers
                .iter()
                .filter(|prober| prober.traits.ring == ring)
                .map(|prober| prober.stake)
                .sum::<f64>()
        };
        assert!((stake(true) / (stake(true) + stake(false)) - 0.3).abs() < 1e-9);
    }
}
