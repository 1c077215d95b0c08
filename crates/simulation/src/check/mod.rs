//! The record of a run, and the properties that it is held to.
//!
//! The record is told what the world did and what applications saw. It asks a client nothing but
//! which channels its wallet has, so it holds for any design of the data plane.

mod money;
mod service;

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tollgate_protocol::{ChannelId, Contact, Epoch, RelayId};
use tollgate_testkit::libc_overrides::now;
use tollgate_testkit::machine;

use self::money::{Channel, Earnings};
use self::service::{Transfer, User};
use crate::plan::{Node, Plan};

pub type SharedRecord = Arc<Mutex<Record>>;

/// What a run is held to. `journal/data-plane-simulation.md` gives each in full.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
pub enum Property {
    /// Every byte arrives as it was sent, and a stream that is cut ends in an error.
    Integrity,
    /// Promise 1: a saved receipt is never lost, and payouts count it exactly once.
    Receipts,
    /// Promise 2: no more is saved or paid than was signed, or than was deposited.
    Overpayment,
    /// The supply always adds up to what was issued.
    Conservation,
    /// A receipt that a relay accepted reaches the ledger.
    Claims,
    /// A user signs for about what its applications moved.
    Metering,
    /// With two hops, no relay is both dialled and used as an exit, or shown one channel in both roles.
    Exposure,
    /// Promise 5: a user with a funded, reachable path never goes long with nothing.
    Stall,
    /// Promise 5: a connection is not ended while its relays are funded and reachable.
    CutOff,
    /// A connection outlives its first hop and its user's address, while a funded path leads to its exit.
    Interruption,
    /// A user who could buy a path never goes long with nothing.
    Lockout,
    /// A connection that carries nothing is ended, so that its application can try again.
    Hang,
    /// No task panics, and no process spins or crashes.
    Crash,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub property: Property,
    pub at_s: f64,
    pub detail: String,
}

pub struct Record {
    pub relays: Vec<Relay>,
    pub users: Vec<User>,
    /// How many stampedes are under way.
    pub stampedes: usize,
    /// When two nodes last could not talk, the lower first. A node paired with itself was down, or
    /// changed its address.
    last_apart: BTreeMap<(Node, Node), Duration>,
    last_checked: Duration,
    transfers: Vec<Transfer>,
    channels: BTreeMap<ChannelId, Channel>,
    epoch: Epoch,
    epoch_length: Duration,
    settled: Option<Epoch>,
    violations: Vec<Violation>,
    nodes: Vec<Node>,
    is_tracing: bool,
    digest: blake3::Hasher,
}

pub struct Relay {
    id: RelayId,
    pub is_exit: bool,
    /// Where invitations say that it is.
    pub contact: Option<Contact>,
    /// When its address last changed.
    moved: Option<Duration>,
    /// It has moved to an IP prefix that only a quorum can certify.
    lacks_certificate: bool,
    earnings: Earnings,
}

/// What came of one seed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub seed: u64,
    /// Of every event in the trace, and of every packet's time, addresses and size.
    pub digest: String,
    pub violations: Vec<Violation>,
    /// The longest that a user with a funded, reachable path got nothing.
    pub longest_stall_s: f64,
    /// The bytes and seconds of each completed transfer.
    pub transfers: Vec<(usize, f32)>,
    pub failed_transfers: usize,
    /// What users signed to each relay.
    pub relay_bytes: Vec<u64>,
    /// Each relay's last score.
    pub relay_scores_bps: Vec<Option<u64>>,
    pub cpu_s: f64,
}

impl Record {
    pub fn new(plan: &Plan, relay_ids: Vec<RelayId>, is_tracing: bool) -> Self {
        let relay = |(id, plan): (RelayId, &crate::plan::RelayPlan)| Relay {
            id,
            is_exit: plan.is_exit,
            contact: None,
            moved: None,
            lacks_certificate: false,
            earnings: Earnings::default(),
        };
        Self {
            relays: relay_ids.into_iter().zip(&plan.relays).map(relay).collect(),
            users: plan.users.iter().map(|user| User::new(user, plan.relays.len())).collect(),
            stampedes: 0,
            last_apart: BTreeMap::new(),
            last_checked: Duration::ZERO,
            transfers: Vec::new(),
            channels: BTreeMap::new(),
            epoch: Epoch(0),
            epoch_length: plan.epoch,
            settled: None,
            violations: Vec::new(),
            nodes: plan.nodes(),
            is_tracing,
            digest: blake3::Hasher::new(),
        }
    }

    /// Adds a line to the trace, under the name of the node that is running.
    pub fn trace(&mut self, event: fmt::Arguments<'_>) {
        let line = format!("{} {event}", prefix(&self.nodes));
        self.digest.update(line.as_bytes());
        if self.is_tracing && writeln!(std::io::stdout(), "{line}").is_err() {
            // The reader has seen enough, as `head` does.
            self.is_tracing = false;
        }
    }

    pub fn violate(&mut self, property: Property, detail: String) {
        self.trace(format_args!("VIOLATION {property:?}: {detail}"));
        if self.violations.iter().all(|earlier| earlier.property != property) {
            self.violations.push(Violation { property, at_s: now().as_secs_f64(), detail });
        }
    }

    pub fn handle_session_failure(&mut self, relay: RelayId, why: &impl Display) {
        let relay = self.place_of(relay);
        self.trace(format_args!("leaves Relay({relay}): {why}"));
    }

    pub fn report(&mut self, seed: u64, packets: u64) -> Report {
        let digest = self.digest.update(&packets.to_le_bytes()).finalize();
        let user_bytes = |relay| {
            let channels = self
                .channels
                .values()
                .filter(|channel| channel.relay == relay && channel.user.is_some());
            channels.map(|channel| channel.signed).sum()
        };
        let longest_stall = self.users.iter().map(|user| user.longest_stall).max();
        Report {
            seed,
            digest: digest.to_hex()[..16].to_owned(),
            violations: self.violations.clone(),
            longest_stall_s: longest_stall.unwrap_or_default().as_secs_f64(),
            transfers: self.transfers.iter().filter_map(Transfer::completion).collect(),
            failed_transfers: self
                .transfers
                .iter()
                .filter(|transfer| transfer.has_failed())
                .count(),
            relay_bytes: (0..self.relays.len()).map(user_bytes).collect(),
            relay_scores_bps: self.relays.iter().map(|relay| relay.earnings.score_bps).collect(),
            cpu_s: tollgate_runtime::thread_cpu_time().as_secs_f64(),
        }
    }

    fn place_of(&self, id: RelayId) -> usize {
        self.relays.iter().position(|relay| relay.id == id).expect("every relay is in the plan")
    }
}

/// The time, and the node that is running.
pub fn prefix(nodes: &[Node]) -> String {
    let name = machine::running().map_or("world".into(), |id| format!("{:?}", nodes[id.0]));
    format!("{:8.3} {name:<10}", now().as_secs_f64())
}
