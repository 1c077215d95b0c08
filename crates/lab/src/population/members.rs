//! What each member of a run is like, and how one is sampled from the scenario's tables.

use std::fmt;

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::rng_seed::Prng;
use crate::scenario::{Addresses, Adversary, Distribution, Nat, Role, Scenario, lognormal};

/// One of the participants, by its place in its role's list.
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
    /// The relay whose link it is behind: itself, unless it shares one.
    pub link: usize,
    /// What addresses the identities on that link show.
    pub addresses: Addresses,
    /// Its place among them.
    pub place_on_link: usize,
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
    /// How fast that allowance can be spent, if there is a limit.
    pub peak_mbps: Option<f64>,
    /// The faster link that it has on call, if any.
    pub on_call_mbps: Option<f64>,
    /// The burst allowance of its own link, if it has one on call.
    pub on_call_burst_s: f64,
    /// The rate at which a forwarder beyond its link replays what it has held back, if it has one.
    pub replay_mbps: Option<f64>,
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

/// A prober.
#[derive(Clone, Debug)]
pub struct Prober {
    /// As for any member.
    pub traits: Traits,
    /// Its true link, each way.
    pub mbps: f64,
    /// Its stake, in multiples of the least that any prober has.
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

impl Member {
    /// Its place in its role's list.
    pub fn index(self) -> usize {
        let (Self::Validator(index) | Self::Relay(index) | Self::Prober(index) | Self::User(index)) =
            self;
        index
    }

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

impl Traits {
    /// The adversary whose group it is in, if any.
    pub fn adversary_in<'a>(&self, scenario: &'a Scenario) -> Option<&'a Adversary> {
        self.adversary.map(|place| &scenario.adversaries[place])
    }

    /// Whether it is neither in the ring nor an adversary.
    pub fn honest(&self) -> bool {
        !self.ring && self.adversary.is_none()
    }

    pub(super) fn sample(
        scenario: &Scenario,
        index: usize,
        clock_error_s: f64,
        prng: &mut Prng,
    ) -> Self {
        Self {
            region: index % scenario.network.regions.len().max(1),
            clock_error_s: clock_error_s * prng.random_range(-1.0..=1.0),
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
        let away = |departure: Departure| {
            departure.at <= epoch && departure.returns.is_none_or(|back| epoch < back)
        };
        self.traits.arrives <= epoch && !self.departure.is_some_and(away)
    }

    pub(super) fn sample(scenario: &Scenario, index: usize) -> Self {
        let habits = &scenario.relays;
        let prng = &mut scenario.rng_seed.prng("relay", index);
        let up_mbps = scenario.size.relay_up_mbps.sample(prng);
        let (least, most) = scenario.form.claims_mbps();
        Self {
            traits: Traits::sample(scenario, index, scenario.network.clock_error_s.relays, prng),
            link: index,
            addresses: Addresses::Same,
            place_on_link: 0,
            peak_mbps: None,
            on_call_mbps: None,
            on_call_burst_s: 0.0,
            replay_mbps: None,
            up_mbps,
            down_mbps: up_mbps * habits.down_over_up.sample(prng),
            claim_mbps: (up_mbps * habits.claim_over_true.sample(prng)).clamp(least, most),
            queue_ms: habits.queue_ms.sample(prng),
            burst_s: habits.burst_s.sample(prng),
            nat: habits.nat.sample(prng),
            exit: false,
            pull: scenario.traffic.relay_pull.sample(prng),
            departure: None,
        }
    }
}

impl Prober {
    pub(super) fn sample(scenario: &Scenario, index: usize) -> Self {
        let prng = &mut scenario.rng_seed.prng("prober", index);
        Self {
            traits: Traits::sample(scenario, index, scenario.network.clock_error_s.relays, prng),
            mbps: scenario.size.prober_mbps.sample(prng),
            stake: 1.0,
        }
    }
}

impl User {
    /// What `throttle_links` multiplies, for a user whose scenario gives it no link.
    pub const USUAL_MBPS: f64 = 20.0;

    pub(super) fn sample(scenario: &Scenario, index: usize) -> Self {
        let network = &scenario.network;
        let prng = &mut scenario.rng_seed.prng("user", index);
        let classes: Vec<_> = scenario.traffic.classes.iter().enumerate().collect();
        let chosen = classes.choose_weighted(prng, |(_, class)| class.users.max(0.0));
        let &(class, habits) = chosen.expect("a scenario has a class with users");
        Self {
            traits: Traits::sample(scenario, index, network.clock_error_s.users, prng),
            class,
            demand_bps: lognormal(habits.weight_sigma, prng),
            rtt_ms: network.user_rtt_ms.sample(prng),
            loss: network.user_loss.sample(prng),
            down_mbps: speed(network.user_down_mbps.as_ref(), prng) as f32,
            up_mbps: speed(network.user_up_mbps.as_ref(), prng) as f32,
        }
    }
}

impl Origin {
    /// How many there are.
    pub const COUNT: usize = 254;

    pub(super) fn sample(scenario: &Scenario, index: usize) -> Self {
        let traffic = &scenario.traffic;
        let prng = &mut scenario.rng_seed.prng("origin", index);
        Self {
            mbps: speed(traffic.origin_mbps.as_ref(), prng),
            lump_bytes: traffic.origin_lump_kb.sample(prng).max(1.0) * 1e3,
            wait_ms: traffic.origin_wait_ms.sample(prng).max(0.0),
        }
    }
}

fn speed(mbps: Option<&Distribution>, prng: &mut Prng) -> f64 {
    mbps.map_or(f64::INFINITY, |distribution| distribution.sample(prng).max(0.001))
}
