//! Knows who the peers are, and sorts their messages into lanes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{PeerSetSubscription, PeerSetUpdate, TrackedPeers};
use commonware_utils::channel::mpsc;
use commonware_utils::ordered::Set;
use parking_lot::Mutex;
use tollgate_protocol::{Endpoint, ValidatorId};

use super::tcp::Addresses;
use super::{Courier, Lane, Queue, Transport};
use crate::committee::{MAX_PEERS, peer_key};
use crate::consensus::Witness;
use crate::{Config, Host, Watch};

/// Reports come four times a second, so a peer silent for this long is down or cut off.
const SILENCE: Duration = Duration::from_secs(2);
/// Short, because a validator that is shunned by mistake counts as a faulty one meanwhile.
const SHUN_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Switchboard {
    me: ValidatorId,
    host: Arc<dyn Host>,
    courier: Option<Arc<dyn Courier>>,
    queues: [Arc<Queue>; Lane::ALL.len()],
    state: Mutex<State>,
    pub addresses: Watch<Addresses>,
    pub witness: Mutex<Witness>,
}

#[derive(Default)]
struct State {
    transport: Option<Arc<dyn Transport>>,
    configured: Vec<Endpoint>,
    located: Vec<Endpoint>,
    involved: Vec<ValidatorId>,
    peers: BTreeMap<ValidatorId, Peer>,
    /// Counts changes of `peers`.
    version: u64,
    subscribers: Vec<mpsc::UnboundedSender<PeerSetUpdate<PublicKey>>>,
    era: u64,
    /// For this era and the next, whose first leader may start before we do.
    by_era: BTreeMap<(u64, Lane), Arc<Queue>>,
}

struct Peer {
    key: PublicKey,
    heard: Option<Duration>,
    shunned_until: Duration,
}

impl Switchboard {
    pub fn new(config: &Config) -> Self {
        Self {
            me: config.identity.id(),
            host: config.host.clone(),
            courier: config.courier.clone(),
            queues: Lane::ALL.map(|lane| Arc::new(Queue::new(lane.budget_bytes()))),
            state: Mutex::new(State { configured: config.endpoints.clone(), ..State::default() }),
            addresses: Watch::default(),
            witness: Mutex::default(),
        }
    }

    pub fn attach(&self, transport: Option<Arc<dyn Transport>>) {
        self.state.lock().transport = transport;
    }

    pub fn locate(&self, mut endpoints: Vec<Endpoint>) {
        let mut state = self.state.lock();
        endpoints.truncate(16 * MAX_PEERS);
        if state.located != endpoints {
            state.located = endpoints;
            self.admit(&mut state);
        }
    }

    /// Follows the log: its era, and who has a part in it.
    pub fn follow(&self, era: u64, involved: Vec<ValidatorId>) {
        let mut state = self.state.lock();
        state.era = era;
        state.by_era.retain(|&(of, _), _| of >= era);
        if state.involved != involved {
            state.involved = involved;
            self.admit(&mut state);
        }
    }

    pub fn send(&self, lane: Lane, to: &[ValidatorId], body: Bytes) {
        if body.len() > lane.max_bytes() {
            tracing::error!(?lane, bytes = body.len(), "a message is too big for its lane");
            return;
        }
        let Some(wire) = self.state.lock().transport.clone() else { return };
        let to: Vec<_> = to.iter().copied().filter(|&peer| peer != self.me).collect();
        match &self.courier {
            Some(courier) => courier.outgoing(lane, &to, body, &wire),
            None => wire.send(lane, &to, body),
        }
    }

    /// Takes a message from the transport.
    pub fn receive(&self, lane: Lane, from: ValidatorId, mut body: Bytes) {
        let passes = |courier: &Arc<dyn Courier>| courier.incoming(lane, from, &body);
        if body.len() > lane.max_bytes() || !self.courier.as_ref().is_none_or(passes) {
            return;
        }
        let now = self.host.uptime();
        let mut state = self.state.lock();
        let Some(peer) = state.peers.get_mut(&from) else { return };
        peer.heard = Some(now);
        if now < peer.shunned_until && lane <= Lane::Backfill {
            return;
        }
        // Proposals are held in memory unasked, so mere candidates may not send them.
        if lane == Lane::Blocks && !state.involved.contains(&from) {
            return;
        }
        if !lane.is_by_era() {
            return self.queue(lane).push(from, body);
        }
        let Some(&era) = body.first_chunk() else { return };
        let body = body.split_off(era.len());
        if lane == Lane::Votes {
            self.witness.lock().record(from, &body);
        }
        let era = u64::from_be_bytes(era);
        if era.checked_sub(state.era).is_some_and(|ahead| ahead <= 1) {
            state.era_queue(era, lane).push(from, body);
        }
    }

    pub fn queue(&self, lane: Lane) -> &Arc<Queue> {
        &self.queues[lane as usize]
    }

    pub fn era_queue(&self, era: u64, lane: Lane) -> Arc<Queue> {
        self.state.lock().era_queue(era, lane)
    }

    /// Everyone admitted, but for this validator.
    pub fn peers(&self) -> Vec<ValidatorId> {
        self.state.lock().peers.keys().copied().collect()
    }

    /// The peers heard from lately.
    pub fn reachable(&self) -> Vec<ValidatorId> {
        let now = self.host.uptime();
        let state = self.state.lock();
        let lately = |peer: &Peer| peer.heard.is_some_and(|heard| now < heard + SILENCE);
        state.peers.iter().filter(|(_, peer)| lately(peer)).map(|(&id, _)| id).collect()
    }

    /// A peer's key, already decompressed.
    pub fn key(&self, peer: ValidatorId) -> Option<PublicKey> {
        self.state.lock().peers.get(&peer).map(|peer| peer.key.clone())
    }

    /// Ignores for a while what a peer says in consensus, where it has broken a rule.
    pub(super) fn shun(&self, peer: ValidatorId) {
        if let Some(peer) = self.state.lock().peers.get_mut(&peer) {
            peer.shunned_until = self.host.uptime() + SHUN_FOR;
        }
    }

    pub(super) fn shuns(&self, peer: ValidatorId) -> bool {
        let now = self.host.uptime();
        self.state.lock().peers.get(&peer).is_some_and(|peer| now < peer.shunned_until)
    }

    pub(super) fn peer_set(&self) -> PeerSetUpdate<PublicKey> {
        self.state.lock().peer_set(self.me)
    }

    pub(super) fn subscribe(&self) -> PeerSetSubscription<PublicKey> {
        let (subscriber, subscription) = mpsc::unbounded_channel();
        let mut state = self.state.lock();
        let _ = subscriber.send(state.peer_set(self.me));
        state.subscribers.push(subscriber);
        subscription
    }

    fn admit(&self, state: &mut State) {
        let endpoints = || state.located.iter().chain(&state.configured);
        let candidates = state.involved.iter().copied().chain(endpoints().map(|known| known.id));
        let mut peers = BTreeMap::new();
        let mut addresses = BTreeMap::new();
        for id in candidates.filter(|&id| id != self.me) {
            if peers.len() < MAX_PEERS
                && !peers.contains_key(&id)
                && let Some(key) = peer_key(id)
            {
                let new = Peer { key, heard: None, shunned_until: Duration::ZERO };
                peers.insert(id, state.peers.remove(&id).unwrap_or(new));
                let endpoint = endpoints().find(|known| known.id == id);
                addresses.insert(id, endpoint.map(|known| known.peers.clone()));
            }
        }
        state.peers = peers;
        state.version += 1;
        let update = state.peer_set(self.me);
        state.subscribers.retain(|subscriber| subscriber.send(update.clone()).is_ok());
        self.witness.lock().retain(|peer| addresses.contains_key(&peer));
        self.addresses.set(addresses);
    }
}

impl State {
    fn era_queue(&mut self, era: u64, lane: Lane) -> Arc<Queue> {
        let new = || Arc::new(Queue::new(lane.budget_bytes()));
        self.by_era.entry((era, lane)).or_insert_with(new).clone()
    }

    fn peer_set(&self, me: ValidatorId) -> PeerSetUpdate<PublicKey> {
        let keys = self.peers.values().map(|peer| peer.key.clone()).chain(peer_key(me));
        let all = TrackedPeers::primary(Set::from_iter_dedup(keys));
        PeerSetUpdate { index: self.version, latest: all.clone(), all }
    }
}
