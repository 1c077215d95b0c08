//! The scenario's events as they bear on modelled members: who is there, and who can reach whom.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tokio::time::Instant;
use tollgate_checker::system_time;
use tollgate_protocol::Timestamp;

use super::world::Cast;
use crate::population::Member;
use crate::scenario::{Happening, Party, Target};

pub struct Weather {
    /// When the first epoch began.
    pub start: Instant,
    epoch_s: f64,
    spells: Vec<Spell>,
    /// The round trip from each region to each validator.
    round_trips: Vec<Vec<Duration>>,
}

struct Spell {
    from: f64,
    until: f64,
    effect: Effect,
}

enum Effect {
    /// Each comes back a share of `stagger` epochs late.
    Down {
        who: HashSet<Member>,
        stagger: f64,
    },
    Unsettled(HashSet<Member>),
    Blocked(HashSet<Member>),
    Throttled(HashSet<Member>, f64),
    Parted {
        sides: HashMap<Member, usize>,
        rest: Option<usize>,
        one_way: bool,
        flap: Option<f64>,
    },
}

impl Weather {
    /// Also lists the events that it cannot act out. Those that hit validators' processes are left
    /// to [`Faults`](super::faults::Faults).
    pub fn new(cast: &Cast, first: Timestamp, not_run: &mut Vec<String>) -> Self {
        let Cast { scenario, all, .. } = cast;
        let (epoch_s, mut spells) = (scenario.size.epoch_s, Vec::new());
        for (place, event) in scenario.events.iter().enumerate() {
            let who = || all.victims(scenario, place).into_iter().collect();
            let (from, on_validators) = (event.starts(epoch_s), hits_validators(event.target));
            let mut until = event.ends(epoch_s).unwrap_or(f64::INFINITY);
            let effect = match &event.kind {
                Happening::Join if !on_validators => continue,
                Happening::AuditFromScratch => continue,
                _ if super::faults::is_hands_on(event) => continue,
                Happening::Kill | Happening::Pause => {
                    until = event.ends(epoch_s).unwrap_or(from);
                    Effect::Down { who: who(), stagger: 0.0 }
                }
                Happening::Disconnect { return_within_s } => {
                    Effect::Down { who: who(), stagger: return_within_s.unwrap_or(0.0) / epoch_s }
                }
                Happening::DisconnectFromSettlement => Effect::Unsettled(who()),
                Happening::BlockFromUsers => Effect::Blocked(who()),
                Happening::ThrottleLinks { factor } if !on_validators => {
                    Effect::Throttled(who(), *factor)
                }
                Happening::Partition { sides, one_way, flap_s } => {
                    let is_rest =
                        |it: &Party| matches!(it, Party::Region(name) if name == Party::REST);
                    Effect::Parted {
                        rest: sides.iter().position(|side| side.iter().any(is_rest)),
                        sides: members_of(cast, place, sides),
                        one_way: *one_way,
                        flap: flap_s.map(|seconds| seconds / epoch_s),
                    }
                }
                other => {
                    not_run.push(format!("event {other:?}: the full form does not act it out"));
                    continue;
                }
            };
            spells.push(Spell { from, until, effect });
        }
        let round_trip =
            |from, to| Duration::from_secs_f64(scenario.network.rtt_ms(from, to) / 1e3);
        let from = |region| all.validators.iter().map(|it| round_trip(region, it.region)).collect();
        let round_trips = (0..scenario.network.regions.len().max(1)).map(from).collect();
        let start = Instant::now() - Duration::from_millis(system_time().ms_since(first));
        Self { start, epoch_s, spells, round_trips }
    }

    /// The time, in epochs.
    pub fn now(&self) -> f64 {
        self.start.elapsed().as_secs_f64() / self.epoch_s
    }

    pub fn is_down(&self, member: Member, at: f64) -> bool {
        self.spells.iter().any(|Spell { from, until, effect }| match effect {
            Effect::Down { who, stagger } => {
                let back = until + stagger * (index(member) % 101) as f64 / 100.0;
                (*from..back).contains(&at) && who.contains(&member)
            }
            _ => false,
        })
    }

    pub fn is_blocked(&self, relay: usize, at: f64) -> bool {
        self.at(at)
            .any(|it| matches!(it, Effect::Blocked(who) if who.contains(&Member::Relay(relay))))
    }

    /// The share of its link that a member has.
    pub fn throttle(&self, member: Member, at: f64) -> f64 {
        let factor = |effect: &Effect| match effect {
            Effect::Throttled(who, factor) if who.contains(&member) => *factor,
            _ => 1.0,
        };
        self.at(at).map(factor).product()
    }

    /// Whether what one member sends gets to another, where one of them is a validator.
    pub fn carries(&self, from: Member, to: Member, at: f64) -> bool {
        let cuts = |effect: &Effect| match effect {
            Effect::Unsettled(who) => who.contains(&from) || who.contains(&to),
            Effect::Parted { sides, rest, one_way, .. } => {
                let side = |member| sides.get(&member).copied().or(*rest);
                side(from).zip(side(to)).is_some_and(|(a, b)| a < b || (a > b && !one_way))
            }
            _ => false,
        };
        !self.is_down(from, at) && !self.is_down(to, at) && !self.at(at).any(cuts)
    }

    /// How far a member is from a validator.
    pub fn distance(&self, member: Member, validator: usize) -> Duration {
        // Regions are dealt round-robin.
        self.round_trips[index(member) % self.round_trips.len()][validator]
    }

    /// The round trip to a validator just now, unless either way is cut.
    pub fn round_trip(&self, member: Member, validator: usize) -> Option<Duration> {
        let (now, other) = (self.now(), Member::Validator(validator));
        let open = self.carries(member, other, now) && self.carries(other, member, now);
        open.then(|| self.distance(member, validator))
    }

    /// When each partition begins and ends.
    pub fn partitions(&self) -> impl Iterator<Item = (f64, f64)> {
        let parts = |it: &&Spell| matches!(it.effect, Effect::Parted { .. } | Effect::Unsettled(_));
        self.spells.iter().filter(parts).map(|spell| (spell.from, spell.until))
    }

    fn at(&self, at: f64) -> impl Iterator<Item = &Effect> {
        let holds = move |spell: &&Spell| match spell.effect {
            _ if !(spell.from..spell.until).contains(&at) => false,
            Effect::Parted { flap: Some(flap), .. } => (at - spell.from) % (2.0 * flap) < flap,
            _ => true,
        };
        self.spells.iter().filter(holds).map(|spell| &spell.effect)
    }
}

pub fn hits_validators(target: Option<Target>) -> bool {
    matches!(target, Some(Target::AllValidators | Target::RandomValidator | Target::Leader))
}

pub fn index(member: Member) -> usize {
    let (Member::Validator(it) | Member::Relay(it) | Member::Prober(it) | Member::User(it)) =
        member;
    it
}

/// The side of everyone who is named. Whoever is named twice is on the first.
fn members_of(
    Cast { scenario, all, .. }: &Cast,
    event: usize,
    sides: &[Vec<Party>],
) -> HashMap<Member, usize> {
    let members = |party: &Party| match party {
        Party::Region(name) => {
            let region = scenario.network.regions.iter().position(|it| it == name);
            all.members().filter(|&it| Some(all.traits(it).region) == region).collect()
        }
        // The lead passes on with every block, so any validator is as good.
        Party::Target(one @ (Target::RandomValidator | Target::Leader)) => {
            scenario.dice.pick("side", event, all.pool(*one), 1)
        }
        Party::Target(target) => all.pool(*target),
    };
    let named = sides.iter().enumerate().rev();
    named.flat_map(|(side, it)| it.iter().flat_map(members).map(move |it| (it, side))).collect()
}
