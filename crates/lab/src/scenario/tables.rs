//! The tables that describe the world. Whatever is left out is benign.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::Distribution::Fixed;
use super::{Choice, Distribution};

/// `[live]` or `[full]`: how big the world is in one form.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Size {
    /// An epoch's length.
    pub epoch_s: f64,
    /// Users at the start.
    pub users: usize,
    /// Relays at the start.
    pub relays: usize,
    /// Probers at the start.
    pub probers: usize,
    /// Validators.
    pub settlement_nodes: usize,
    /// Witnesses, who cosign their log.
    pub witnesses: usize,
    /// What all users together ask for, at load 1.
    pub offered_mbps: f64,
    /// Relays' true links, upwards.
    pub relay_up_mbps: Distribution,
    /// Probers' true links.
    pub prober_mbps: Distribution,
    /// Channels that are open and never used.
    pub idle_channels: usize,
}

/// `[network]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Geography {
    /// Dealt round-robin to each population.
    pub regions: Vec<String>,
    /// Round trips between regions, under keys such as `a-b`.
    pub region_rtt_ms: BTreeMap<String, f64>,
    /// A user's own round trip, on top of any between regions.
    pub user_rtt_ms: Distribution,
    /// The share of a user's packets that is lost, each way.
    pub user_loss: Distribution,
    /// A user's own link, from the internet. Without it, that never sets the pace.
    pub user_down_mbps: Option<Distribution>,
    /// The same, towards the internet.
    pub user_up_mbps: Option<Distribution>,
    /// Clocks are off by up to this much, either way.
    pub clock_error_s: ClockErrors,
    /// Whether a firewall keeps users from everything else.
    // Off by default, so that a scenario has only the obstacles that it names. Set it to test users
    // who reach the ledger through relays; it has no gain to measure. See journal/live-lab.md.
    pub users_reach_only_relays: bool,
}

/// Bounds on how wrong clocks are, in seconds. Probers' are as good as relays'.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default)]
#[allow(missing_docs, reason = "one for each population")]
pub struct ClockErrors {
    pub settlement: f64,
    pub relays: f64,
    pub users: f64,
}

/// `[relays]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Volunteers {
    /// Honest mistakes.
    pub claim_over_true: Distribution,
    /// How much faster a link is downwards.
    pub down_over_up: Distribution,
    /// How long a full queue at the link takes to drain.
    pub queue_ms: Distribution,
    /// An idle link may send this many seconds' worth at once, as some providers allow.
    pub burst_s: Distribution,
    /// The share that leaves in six epochs.
    pub churn_per_hour: f64,
    /// The share of those that go without a goodbye.
    pub silent_exit_share: f64,
    /// The share that comes back, with the same disk and a new address. The rest are replaced.
    pub return_share: f64,
    /// How long those stay away.
    pub away_epochs: Distribution,
    /// What stands between them and the internet.
    pub nat: Choice<Nat>,
    /// The share that connects to the open internet.
    pub exit_share: f64,
}

/// A home router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Nat {
    /// None: the address is public.
    Open,
    /// It forwards a port when asked.
    Mapped,
    /// It keeps one outside port for each inside one, and lets in only replies.
    Cone,
    /// It picks a new outside port for each destination.
    Symmetric,
}

/// `[traffic]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Traffic {
    /// `[epoch, multiplier]` points, joined by straight lines.
    pub load: Vec<(f64, f64)>,
    /// The share of users that is in a session at any moment.
    pub online_share: f64,
    /// Multiplies the weight that clients give a relay.
    pub relay_pull: Distribution,
    /// The pace at which a destination answers each request. Without it, as fast as it is taken.
    pub origin_mbps: Option<Distribution>,
    /// A destination keeps its pace by sending this much at once, and then pausing.
    pub origin_lump_kb: Distribution,
    /// How long a destination thinks before it answers.
    pub origin_wait_ms: Distribution,
    /// Kinds of user.
    pub classes: Vec<Class>,
}

/// One kind of user.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Class {
    /// For people.
    pub name: String,
    /// Its share of users.
    pub users: f64,
    /// Its share of bytes.
    pub bytes: f64,
    /// The share of its bytes that goes up.
    pub upload: f64,
    /// How unevenly its bytes are spread among its users.
    pub weight_sigma: f64,
    /// The mean transfer.
    pub object_kb: f64,
}

/// `[sessions]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Sessions {
    /// Without it, a session lasts the whole run.
    pub length_epochs: Option<Distribution>,
    /// Without it, the client decides.
    pub relays_at_once: Option<Distribution>,
    /// The chance that a session begins with the last one's relays.
    pub same_relay_next_time: f64,
    /// The share that ends without a goodbye.
    pub silent_end_share: f64,
    /// A deposit over what the session will use. Without it, the client decides.
    pub prepaid_over_need: Option<Distribution>,
    /// The share of sessions that go on, in a successor, when their channel is spent.
    pub top_up_share: f64,
}

/// `[ring]`: one owner's shares. It pools keys, money and knowledge.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Ring {
    /// Of relays.
    pub relays: f64,
    /// Of probers. By default, its share of stake.
    pub probers: Option<f64>,
    /// Of probers' stake. By default, its share of probers.
    pub stake: Option<f64>,
    /// Of users.
    pub users: f64,
    /// How many validators are its own.
    pub settlement_nodes: usize,
}

impl Geography {
    /// The round trip between two regions, by their places in `regions`.
    pub fn rtt_ms(&self, a: usize, b: usize) -> f64 {
        let given = |a, b| {
            let key = format!("{}-{}", self.regions.get(a)?, self.regions.get(b)?);
            self.region_rtt_ms.get(&key).copied()
        };
        given(a, b).or_else(|| given(b, a)).unwrap_or(0.0)
    }
}

impl Traffic {
    /// The multiplier of demand at a moment.
    pub fn load_at(&self, epoch: f64) -> f64 {
        let next = self.load.partition_point(|(at, _)| *at <= epoch);
        match (self.load[..next].last(), self.load.get(next)) {
            (Some((t0, y0)), Some((t1, y1))) => y0 + (y1 - y0) * (epoch - t0) / (t1 - t0),
            (Some((_, level)), None) | (None, Some((_, level))) => *level,
            (None, None) => 1.0,
        }
    }
}

impl Default for Size {
    fn default() -> Self {
        Self {
            epoch_s: 60.0,
            users: 100,
            relays: 10,
            probers: 9,
            settlement_nodes: 4,
            offered_mbps: 10.0,
            relay_up_mbps: Fixed(20.0),
            prober_mbps: Fixed(100.0),
            witnesses: 0,
            idle_channels: 0,
        }
    }
}

impl Default for Geography {
    fn default() -> Self {
        Self {
            regions: Vec::new(),
            region_rtt_ms: BTreeMap::new(),
            user_rtt_ms: Fixed(0.0),
            user_loss: Fixed(0.0),
            user_down_mbps: None,
            user_up_mbps: None,
            clock_error_s: ClockErrors::default(),
            users_reach_only_relays: false,
        }
    }
}

impl Default for Volunteers {
    fn default() -> Self {
        Self {
            claim_over_true: Fixed(1.0),
            down_over_up: Fixed(4.0),
            queue_ms: Fixed(50.0),
            burst_s: Fixed(0.0),
            churn_per_hour: 0.0,
            silent_exit_share: 0.0,
            return_share: 0.0,
            away_epochs: Fixed(1.0),
            nat: Choice::only(Nat::Open),
            exit_share: 1.0,
        }
    }
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            load: Vec::new(),
            online_share: 1.0,
            relay_pull: Fixed(1.0),
            origin_mbps: None,
            origin_lump_kb: Fixed(16.0),
            origin_wait_ms: Fixed(0.0),
            classes: Vec::new(),
        }
    }
}

impl Default for Class {
    fn default() -> Self {
        let name = "web".to_owned();
        Self { name, users: 1.0, bytes: 1.0, upload: 0.1, weight_sigma: 0.0, object_kb: 200.0 }
    }
}

impl Default for Sessions {
    fn default() -> Self {
        Self {
            length_epochs: None,
            relays_at_once: None,
            same_relay_next_time: 1.0,
            silent_end_share: 0.0,
            prepaid_over_need: None,
            top_up_share: 1.0,
        }
    }
}
