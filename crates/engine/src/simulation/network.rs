//! The simulated wires between machines, and the watch kept on the votes that cross them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Roundable;
use commonware_consensus::types::Round;
use commonware_cryptography::blake3::Digest;
use tollgate_protocol::ValidatorId;

use super::{Machine, Simulation};
use crate::Host;
use crate::consensus::Vote;
use crate::net::{Topic, Transport};

/// How the wires behave. Messages between two machines keep their order, as on TCP.
#[derive(Clone, Copy, Debug)]
pub struct NetworkFaults {
    /// The least time that a message takes.
    pub delay: Duration,
    /// Up to this much more.
    pub jitter: Duration,
    /// How many messages in a thousand are lost.
    pub loss_per_mille: u32,
}

#[derive(Default)]
pub(super) struct Network {
    network_faults: NetworkFaults,
    distances: Option<fn(usize, usize) -> Duration>,
    /// From which machine to which nothing passes.
    cut: BTreeSet<(usize, usize)>,
    last_arrival: BTreeMap<(usize, usize), Duration>,
    /// The machines with slow links: each one's Mbit/s, and until when it is receiving.
    downlinks: BTreeMap<usize, (u64, Duration)>,
    received_bytes: BTreeMap<usize, usize>,
    dishonest: BTreeSet<ValidatorId>,
    stances: BTreeMap<(ValidatorId, Round), VotesCast>,
    contradictions: usize,
}

/// What a validator has said in one view.
#[derive(Default)]
struct VotesCast {
    notarized: Option<Digest>,
    /// The block that it finalized, or none if it voted to skip the view.
    decided: Option<Option<Digest>>,
}

pub(super) struct Wire {
    pub simulation: Simulation,
    pub from: Machine,
}

impl Default for NetworkFaults {
    fn default() -> Self {
        let delay = Duration::from_millis(10);
        let jitter = Duration::from_millis(5);
        Self { delay, jitter, loss_per_mille: 0 }
    }
}

impl Simulation {
    /// Changes how every wire behaves.
    pub fn set_network_faults(&self, network_faults: NetworkFaults) {
        self.0.network.lock().network_faults = network_faults;
    }

    /// Gives each wire its own least delay, by its machines' places, instead of [`NetworkFaults::delay`].
    pub fn set_distances(&self, one_way: fn(usize, usize) -> Duration) {
        self.0.network.lock().distances = Some(one_way);
    }

    /// Has all that is sent to a machine queue for one link of this rate.
    pub fn set_downlink(&self, machine: &Machine, mbps: u64) {
        self.0.network.lock().downlinks.insert(machine.place(), (mbps, Duration::ZERO));
    }

    /// How much has been sent to a machine.
    pub fn received_bytes(&self, machine: &Machine) -> usize {
        self.0.network.lock().received_bytes.get(&machine.place()).copied().unwrap_or(0)
    }

    /// Loses all that some machines send to others, but not the other way, until [`Self::heal`].
    pub fn cut(&self, from: &[Machine], to: &[Machine]) {
        let pairs = from.iter().flat_map(|from| to.iter().map(|to| (from.place(), to.place())));
        self.0.network.lock().cut.extend(pairs);
    }

    /// Cuts both ways between two sides.
    pub fn partition(&self, one: &[Machine], other: &[Machine]) {
        self.cut(one, other);
        self.cut(other, one);
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.0.network.lock().cut.clear();
    }

    /// Says that a validator is Byzantine: it may contradict itself, and counts as a fault.
    pub fn excuse(&self, validator: ValidatorId) {
        self.0.network.lock().dishonest.insert(validator);
    }

    /// Whether a validator has not been excused.
    pub fn is_honest(&self, validator: ValidatorId) -> bool {
        !self.0.network.lock().dishonest.contains(&validator)
    }

    /// How often the dishonest have been seen to contradict themselves.
    pub fn contradictions(&self) -> usize {
        self.0.network.lock().contradictions
    }

    /// When a message sent now would arrive, if it does.
    fn arrival(&self, path: (usize, usize), bytes: usize) -> Option<Duration> {
        let network = &mut *self.0.network.lock();
        let NetworkFaults { delay, jitter, loss_per_mille } = network.network_faults;
        if network.cut.contains(&path) || self.roll(0..1000) < loss_per_mille {
            return None;
        }
        let delay = network.distances.map_or(delay, |one_way| one_way(path.0, path.1));
        let mut due = self.0.host.uptime() + delay + self.roll(Duration::ZERO..=jitter);
        *network.received_bytes.entry(path.1).or_default() += bytes;
        if let Some((mbps, busy_until)) = network.downlinks.get_mut(&path.1) {
            due = due.max(*busy_until) + Duration::from_micros(8 * bytes as u64 / *mbps);
            *busy_until = due;
        }
        let last = network.last_arrival.entry(path).or_default();
        // Further apart than one pass over the tasks, whose order is random.
        *last = due.max(*last + Duration::from_micros(50));
        Some(*last)
    }
}

impl Transport for Wire {
    fn send(&self, topic: Topic, to: &[ValidatorId], body: Bytes) {
        let host = &self.simulation.0.host;
        let from = self.from.id();
        for machine in
            self.simulation.machines().into_iter().filter(|machine| to.contains(&machine.id()))
        {
            // A message belongs to one connection, so no later life of its recipient gets it.
            let Some(connection) = machine.mux() else { continue };
            let path = (self.from.place(), machine.place());
            let Some(due) = self.simulation.arrival(path, body.len()) else { continue };
            let delay = host.sleep(due - host.uptime());
            let body = body.clone();
            let simulation = self.simulation.clone();
            host.spawn(Box::pin(async move {
                delay.await;
                if machine.mux().is_some_and(|now| std::sync::Arc::ptr_eq(&now, &connection)) {
                    if topic == Topic::Votes {
                        simulation.0.network.lock().observe(from, &body);
                    }
                    connection.receive(topic, from, body);
                }
            }));
        }
    }
}

impl Network {
    fn observe(&mut self, voter: ValidatorId, body: &Bytes) {
        let Ok(vote) = Vote::decode(body.slice(body.len().min(8)..)) else { return };
        let cast = self.stances.entry((voter, vote.round())).or_default();
        let consistent = match &vote {
            Vote::Notarize(vote) => agrees(&mut cast.notarized, vote.proposal.payload),
            Vote::Finalize(vote) => agrees(&mut cast.decided, Some(vote.proposal.payload)),
            Vote::Nullify(_) => agrees(&mut cast.decided, None),
        };
        if !consistent {
            assert!(self.dishonest.contains(&voter), "{voter:.6} contradicted itself: {vote:?}");
            self.contradictions += 1;
        }
    }
}

fn agrees<T: Copy + PartialEq>(said: &mut Option<T>, says: T) -> bool {
    *said.get_or_insert(says) == says
}
