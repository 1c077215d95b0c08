//! The scenario's events as they bear on modelled members: who is there, and who can reach whom.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_checker::system_time;
use tollgate_protocol::Timestamp;

use super::setup::Setup;
use crate::population::Member;
use crate::scenario::{Event, EventKind, Role, Scenario, Target};

/// The least that a restart takes.
const RESTART_S: f64 = 1.0;
/// A relay syncs its receipts this often.
const UNSYNCED_S: f64 = 1.0;

pub struct MemberFaults {
    /// When the first epoch began.
    pub start: Instant,
    /// The same by the ledger's clock.
    pub first: Timestamp,
    epoch_s: f64,
    /// What each event does.
    events: Vec<OnceLock<Vec<ActiveFault>>>,
    /// The round trip from each region to each validator.
    round_trips: Vec<Vec<Duration>>,
}

struct ActiveFault {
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
    /// Each has lost what it did since this time, as the spell began.
    Forgetful(HashSet<Member>, f64),
    /// Each writes before it speaks to the ledger, which takes so long, or cannot be done.
    Syncing(HashSet<Member>, Option<Duration>),
    /// Clocks are so many seconds ahead.
    Skewed(HashSet<Member>, f64),
    Cloned(HashSet<Member>),
    Blocked(HashSet<Member>),
    Throttled(HashSet<Member>, f64),
    Parted {
        sides: HashMap<Member, usize>,
        one_way: bool,
        flap: Option<f64>,
    },
}

impl MemberFaults {
    /// Also lists the events that it cannot act out. Those that hit validators' processes are left
    /// to [`Faults`](super::faults::Faults).
    pub fn new(setup: &Setup, first: Timestamp, not_run: &mut Vec<String>) -> Self {
        let Setup { scenario, all, .. } = setup;
        let epoch_s = scenario.size.epoch_s;
        let mut events = Vec::new();
        for (place, event) in scenario.events.iter().enumerate() {
            if matches!(event.kind, EventKind::Join) && hits_validators(event.target) {
                not_run.push("join: the full form adds no validators".to_owned());
            }
            if event.leader() != Some(Target::NextLeader) {
                events.push(OnceLock::from(faults_of(setup, place, first, None)));
                continue;
            }
            events.push(OnceLock::new());
            if !setup.cluster.includes_validators() {
                let name = &event.name;
                not_run.push(format!(
                    "{name}: it hit any validator, since settlement:next needs --hosts"
                ));
            }
        }
        let round_trip =
            |from, to| Duration::from_secs_f64(scenario.network.rtt_ms(from, to) / 1e3);
        let from = |region| {
            all.validators.iter().map(|validator| round_trip(region, validator.region)).collect()
        };
        let round_trips = (0..scenario.network.regions.len().max(1)).map(from).collect();
        let start = Instant::now() - Duration::from_millis(system_time().ms_since(first));
        Self { start, first, epoch_s, events, round_trips }
    }

    /// Begins the event in this place, which waited to be told who leads next.
    pub fn name_leader(&self, setup: &Setup, place: usize, leader: Option<Member>) {
        self.events[place].get_or_init(|| faults_of(setup, place, self.first, leader));
    }

    /// The time, in epochs.
    pub fn now(&self) -> f64 {
        self.start.elapsed().as_secs_f64() / self.epoch_s
    }

    pub fn is_down(&self, member: Member, at: f64) -> bool {
        self.faults().any(|ActiveFault { from, until, effect }| match effect {
            Effect::Down { who, stagger } => {
                let back = until + stagger * (member.index() % 101) as f64 / 100.0;
                (*from..back).contains(&at) && who.contains(&member)
            }
            _ => false,
        })
    }

    pub fn is_blocked(&self, relay: usize, at: f64) -> bool {
        self.at(at).any(
            |effect| matches!(effect, Effect::Blocked(who) if who.contains(&Member::Relay(relay))),
        )
    }

    /// Each time that a member loses what it has done, and since when.
    pub fn losses(&self, member: Member) -> impl Iterator<Item = (f64, f64)> {
        self.faults().filter_map(move |fault| match &fault.effect {
            Effect::Forgetful(who, since) if who.contains(&member) => Some((fault.from, *since)),
            _ => None,
        })
    }

    pub fn is_cloned(&self, member: Member, at: f64) -> bool {
        self.at(at).any(|effect| matches!(effect, Effect::Cloned(who) if who.contains(&member)))
    }

    pub fn ever_clones(&self, member: Member) -> bool {
        self.faults()
            .any(|fault| matches!(&fault.effect, Effect::Cloned(who) if who.contains(&member)))
    }

    pub fn ever_skews(&self, member: Member) -> bool {
        let skews = |fault: &ActiveFault| matches!(&fault.effect, Effect::Skewed(who, _) if who.contains(&member));
        self.faults().any(skews)
    }

    /// How far events have put a member's clock ahead just now, in seconds.
    pub fn skew_s(&self, member: Member) -> f64 {
        let skew = |effect: &Effect| match effect {
            Effect::Skewed(who, seconds) if who.contains(&member) => *seconds,
            _ => 0.0,
        };
        self.at(self.now()).map(skew).sum()
    }

    /// What a member's disk adds to each call on the ledger, unless it allows none.
    pub fn sync(&self, member: Member) -> Option<Duration> {
        let sync = |effect: &Effect| match effect {
            Effect::Syncing(who, time) if who.contains(&member) => *time,
            _ => Some(Duration::ZERO),
        };
        self.at(self.now()).map(sync).sum()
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
            Effect::Blocked(who) => [(from, to), (to, from)]
                .iter()
                .any(|(one, other)| one.role() == Role::User && who.contains(other)),
            Effect::Parted { sides, one_way, .. } => {
                let side = |member| sides.get(&member).copied();
                side(from).zip(side(to)).is_some_and(|(a, b)| a < b || (a > b && !one_way))
            }
            _ => false,
        };
        !self.is_down(from, at) && !self.is_down(to, at) && !self.at(at).any(cuts)
    }

    /// How far a member is from a validator.
    pub fn distance(&self, member: Member, validator: usize) -> Duration {
        // Regions are dealt round-robin.
        self.round_trips[member.index() % self.round_trips.len()][validator]
    }

    /// The round trip to a validator just now, unless either way is cut.
    pub fn round_trip(&self, member: Member, validator: usize) -> Option<Duration> {
        let now = self.now();
        let other = Member::Validator(validator);
        let open = self.carries(member, other, now) && self.carries(other, member, now);
        open.then(|| self.distance(member, validator))
    }

    /// The same from the witness in some place, which is on no side of any partition.
    pub fn witness_round_trip(&self, witness: usize, validator: usize) -> Option<Duration> {
        let other = Member::Validator(validator);
        let distance = self.round_trips[witness % self.round_trips.len()][validator];
        self.carries(other, other, self.now()).then_some(distance)
    }

    /// When each partition begins and ends.
    pub fn partitions(&self) -> impl Iterator<Item = (f64, f64)> {
        let parts = |fault: &&ActiveFault| {
            matches!(fault.effect, Effect::Parted { .. } | Effect::Unsettled(_))
        };
        self.faults().filter(parts).map(|fault| (fault.from, fault.until))
    }

    fn faults(&self) -> impl Iterator<Item = &ActiveFault> {
        self.events.iter().filter_map(OnceLock::get).flatten()
    }

    fn at(&self, at: f64) -> impl Iterator<Item = &Effect> {
        let holds = move |fault: &&ActiveFault| match fault.effect {
            _ if !(fault.from..fault.until).contains(&at) => false,
            Effect::Parted { flap: Some(flap), .. } => (at - fault.from) % (2.0 * flap) < flap,
            _ => true,
        };
        self.faults().filter(holds).map(|fault| &fault.effect)
    }
}

/// What the event in this place does.
fn faults_of(
    Setup { scenario, all, .. }: &Setup,
    place: usize,
    first: Timestamp,
    leader: Option<Member>,
) -> Vec<ActiveFault> {
    let event = &scenario.events[place];
    let epoch_s = scenario.size.epoch_s;
    let mut faults = Vec::new();
    let who = || all.victims_led_by(scenario, place, leader).into_iter().collect();
    let from = event.starts(epoch_s);
    let on_validators = hits_validators(event.target);
    let until = event.undone(epoch_s);
    let effect = match &event.kind {
        EventKind::AuditFromScratch | EventKind::Join => return faults,
        _ if on_validators && is_hands_on(scenario, event) => return faults,
        EventKind::Kill
        | EventKind::PowerLoss { .. }
        | EventKind::RollbackDisk { .. }
        | EventKind::WipeDisk
        | EventKind::CorruptDisk { .. } => {
            let until = until.max(from + RESTART_S / epoch_s);
            let down = Effect::Down { who: who(), stagger: 0.0 };
            faults.push(ActiveFault { from, until, effect: down });
            let effect = Effect::Skewed(who(), event.kind.boot_clock_error_s(first));
            let righted = until + EventKind::BOOT_CLOCK_S / epoch_s;
            faults.push(ActiveFault { from: until, until: righted, effect });
            let back = match event.kind {
                EventKind::Kill | EventKind::PowerLoss { .. } => UNSYNCED_S / epoch_s,
                EventKind::RollbackDisk { back_epochs } => back_epochs,
                _ => f64::INFINITY,
            };
            Effect::Forgetful(who(), from - back)
        }
        EventKind::Pause => Effect::Down { who: who(), stagger: 0.0 },
        EventKind::SlowDisk { sync_ms } => {
            Effect::Syncing(who(), Some(Duration::from_secs_f64(sync_ms.max(0.0) / 1e3)))
        }
        EventKind::DiskFull => {
            // A relay that cannot write stops. The others go on with the channels they have.
            let mut relays: HashSet<Member> = who();
            relays.retain(|target| target.role() == Role::Relay);
            let effect = Effect::Down { who: relays, stagger: 0.0 };
            faults.push(ActiveFault { from, until, effect });
            Effect::Syncing(who(), None)
        }
        EventKind::ClockStep { step_epochs } => Effect::Skewed(who(), step_epochs * epoch_s),
        EventKind::Clone => Effect::Cloned(who()),
        EventKind::Disconnect { return_within_s } => {
            Effect::Down { who: who(), stagger: return_within_s.unwrap_or(0.0) / epoch_s }
        }
        EventKind::DisconnectFromSettlement => Effect::Unsettled(who()),
        EventKind::BlockFromUsers => Effect::Blocked(who()),
        EventKind::ThrottleLinks { factor } => Effect::Throttled(who(), *factor),
        EventKind::Partition { sides, one_way, flap_s } => Effect::Parted {
            sides: crate::outages::deal(scenario, all, place, sides, leader),
            one_way: *one_way,
            flap: flap_s.map(|seconds| seconds / epoch_s),
        },
    };
    faults.push(ActiveFault { from, until, effect });
    faults
}

/// Whether an event is done to validators' machines, by [`Faults`](super::faults::Faults), and not
/// by `MemberFaults`.
pub fn is_hands_on(scenario: &Scenario, event: &Event) -> bool {
    use EventKind::*;
    let afflicts = matches!(event.kind, SlowDisk { .. } | ClockStep { .. });
    let stops = event.kind.interrupts() && !matches!(event.kind, Disconnect { .. });
    let in_ring = event.target == Some(Target::Ring) && scenario.ring.settlement_nodes > 0;
    (hits_validators(event.target) || in_ring) && (afflicts || stops)
}

fn hits_validators(target: Option<Target>) -> bool {
    target.and_then(Target::role) == Some(Role::Validator)
}
