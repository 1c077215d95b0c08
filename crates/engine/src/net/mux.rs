//! Knows who the peers are, and sorts their messages into topics.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{PeerSetSubscription, PeerSetUpdate, TrackedPeers};
use commonware_utils::channel::mpsc;
use commonware_utils::ordered::Set;
use parking_lot::Mutex;
use tollgate_limit::rate::Limit;
use tollgate_protocol::{Endpoint, ValidatorId};

use super::coalescing::{Coalescer, Message};
use super::tcp::Addresses;
use super::whereabouts::Whereabouts;
use super::{Interceptor, Queue, Topic, Transport};
use crate::committee::{MAX_PEERS, peer_key};
use crate::consensus::VoteCache;
use crate::{Config, Host, Watch};

/// Reports come four times a second, so a peer silent for this long is down or cut off.
const SILENCE: Duration = Duration::from_secs(2);
/// Short, because a validator that is banned by mistake counts as a faulty one meanwhile.
const BAN_FOR: Duration = Duration::from_secs(10);
/// For each address of a silent peer. It is longer than a dial, or than a dead connection lasts.
const TRY_ADDRESS_FOR: Duration = Duration::from_secs(6);
/// Of old blocks, to one peer: 400 a second of the fullest that a validator makes.
const BACKFILL_BYTES_PER_S: u32 = 16 << 20;

pub(crate) struct Mux {
    me: ValidatorId,
    host: Arc<dyn Host>,
    interceptor: Option<Arc<dyn Interceptor>>,
    queues: [Arc<Queue>; Topic::ALL.len()],
    state: Mutex<State>,
    coalescer: Mutex<Coalescer>,
    /// Commonware serves blocks on the task that votes also wait for, and has no limit of its own.
    backfilled: Limit<ValidatorId>,
    pub addresses: Watch<Addresses>,
    /// Where this validator listens, if it has a socket.
    pub listen: OnceLock<SocketAddr>,
    /// Where each peer last called from.
    pub callers: Arc<Mutex<BTreeMap<ValidatorId, IpAddr>>>,
    pub vote_cache: Mutex<VoteCache>,
}

#[derive(Default)]
struct State {
    transport: Option<Arc<dyn Transport>>,
    configured: Vec<Endpoint>,
    located: Vec<Endpoint>,
    involved: Vec<ValidatorId>,
    /// A committee from further on in the log, and where its members are.
    expected: (Vec<ValidatorId>, Vec<Endpoint>),
    peers: BTreeMap<ValidatorId, Peer>,
    /// Counts changes of `peers`.
    version: u64,
    subscribers: Vec<mpsc::UnboundedSender<PeerSetUpdate<PublicKey>>>,
    term: u64,
    /// For this term and the next, whose first leader may start before we do.
    by_term: BTreeMap<(u64, Topic), Arc<Queue>>,
}

struct Peer {
    key: PublicKey,
    heard: Option<Duration>,
    /// When it last sent a vote, in a term that is not over here.
    voted: Option<Duration>,
    banned_until: Duration,
    /// Its address in the ledger, or else in the network file.
    recorded: Option<String>,
    /// Where it is dialled, and since when.
    dialled: (Option<String>, Duration),
    /// How many times that has changed for its silence.
    tries: usize,
    /// What it last said of its own address and of others'.
    told: Vec<Whereabouts>,
}

impl Mux {
    pub fn new(config: &Config) -> Self {
        Self {
            me: config.identity.id(),
            host: config.host.clone(),
            interceptor: config.interceptor.clone(),
            queues: Topic::ALL.map(|topic| Arc::new(Queue::new(topic.budget_bytes()))),
            state: Mutex::new(State { configured: config.endpoints.clone(), ..State::default() }),
            coalescer: Mutex::default(),
            backfilled: Limit::new(BACKFILL_BYTES_PER_S, u32::MAX),
            addresses: Watch::default(),
            listen: OnceLock::new(),
            callers: Arc::default(),
            vote_cache: Mutex::default(),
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

    /// Admits a committee that the log here has not reached, in place of the last. Returns whether it differs.
    pub fn expect(&self, members: Vec<ValidatorId>, endpoints: Vec<Endpoint>) -> bool {
        let mut state = self.state.lock();
        let expected = (members, endpoints);
        let differs = state.expected != expected;
        if differs {
            state.expected = expected;
            self.admit(&mut state);
        }
        differs
    }

    /// Where this validator and its peers say that they listen.
    pub fn whereabouts(&self) -> Option<Vec<Whereabouts>> {
        let listen = self.listen.get()?;
        let own =
            Whereabouts { id: self.me, bound: listen.ip(), port: listen.port(), called_from: None };
        let state = self.state.lock();
        let callers = self.callers.lock();
        let others = state.peers.iter().filter_map(|(id, peer)| {
            let said = peer.told.iter().find(|said| said.id == *id)?;
            Some(Whereabouts { called_from: callers.get(id).copied(), ..*said })
        });
        Some(others.chain([own]).collect())
    }

    pub fn hear_whereabouts(&self, from: ValidatorId, told: &[Whereabouts]) {
        if let Some(peer) = self.state.lock().peers.get_mut(&from) {
            peer.told = told.iter().take(MAX_PEERS + 1).copied().collect();
        }
    }

    /// Dials each peer that has long been silent at the next of the addresses that it may have.
    pub fn seek(&self) {
        let now = self.host.uptime();
        let mut state = self.state.lock();
        let is_due = |peer: &Peer| {
            now >= peer.dialled.1.max(peer.heard.unwrap_or_default()) + TRY_ADDRESS_FOR
        };
        let due = Vec::from_iter(state.peers.iter().filter(|it| is_due(it.1)).map(|it| *it.0));
        for id in due {
            let mut addresses = BTreeSet::from_iter(state.recorded(id));
            for teller in state.peers.values() {
                let said = teller.told.iter().find(|said| said.id == id);
                addresses.extend(said.into_iter().flat_map(Whereabouts::addresses));
            }
            let peer = state.peers.get_mut(&id).expect("it was just listed");
            peer.tries += 1;
            let next = addresses.iter().nth(peer.tries % addresses.len().max(1)).cloned();
            if std::mem::replace(&mut peer.dialled, (next.clone(), now)).0 != next {
                self.addresses.update(|addresses| addresses.insert(id, next));
            }
        }
    }

    /// Follows the log: its term, and who has a part in it.
    pub fn follow(&self, term: u64, involved: Vec<ValidatorId>) {
        let mut state = self.state.lock();
        state.term = term;
        state.by_term.retain(|&(of, _), _| of >= term);
        if state.involved != involved {
            state.involved = involved;
            self.admit(&mut state);
        }
    }

    pub fn send(&self, topic: Topic, to: &[ValidatorId], body: Bytes) {
        if body.len() > topic.max_bytes() {
            tracing::error!(?topic, bytes = body.len(), "a message is too big for its topic");
            return;
        }
        let message = self.message(topic, to, body);
        if topic == Topic::Backfill {
            for &peer in &message.to {
                self.backfilled.charge(peer, message.body.len(), self.host.uptime());
            }
        }
        let messages = self.coalescer.lock().send(message);
        self.transmit(messages);
    }

    /// Sends an application's message with the next broadcast, or after so long.
    pub fn send_within(self: &Arc<Self>, wait: Duration, to: &[ValidatorId], body: Bytes) {
        if wait.is_zero() {
            return self.send(Topic::Application, to, body);
        }
        let held = self.coalescer.lock().hold(self.message(Topic::Application, to, body));
        match held {
            Err(Message { topic, to, body }) => self.send(topic, &to, body),
            Ok(round) => {
                let this = self.clone();
                self.host.spawn(Box::pin(async move {
                    this.host.sleep(wait).await;
                    let messages = this.coalescer.lock().end(round);
                    this.transmit(messages);
                }));
            }
        }
    }

    fn message(&self, topic: Topic, to: &[ValidatorId], body: Bytes) -> Message {
        Message { topic, to: to.iter().copied().filter(|&peer| peer != self.me).collect(), body }
    }

    fn transmit(&self, messages: Vec<Message>) {
        let Some(wire) = self.state.lock().transport.clone() else { return };
        for Message { topic, to, body } in messages {
            match &self.interceptor {
                Some(interceptor) => interceptor.outgoing(topic, &to, body, &wire),
                None => wire.send(topic, &to, body),
            }
        }
    }

    /// Takes a message from the transport.
    pub fn receive(&self, topic: Topic, from: ValidatorId, mut body: Bytes) {
        let passes = |interceptor: &Arc<dyn Interceptor>| interceptor.incoming(topic, from, &body);
        if body.len() > topic.max_bytes() || !self.interceptor.as_ref().is_none_or(passes) {
            return;
        }
        let now = self.host.uptime();
        let mut state = self.state.lock();
        let Some(peer) = state.peers.get_mut(&from) else { return };
        peer.heard = Some(now);
        if now < peer.banned_until && topic <= Topic::Backfill {
            return;
        }
        if topic == Topic::Backfill && !self.backfilled.is_open(from, now) {
            return;
        }
        // Proposals are held in memory unasked, so mere candidates may not send them.
        if topic == Topic::Blocks && !state.involved.contains(&from) {
            return;
        }
        if !topic.is_by_term() {
            return self.queue(topic).push(from, body);
        }
        let Some(&term) = body.first_chunk() else { return };
        let body = body.split_off(term.len());
        if topic == Topic::Votes {
            self.vote_cache.lock().record(from, &body);
        }
        let term = u64::from_be_bytes(term);
        if topic == Topic::Votes
            && term >= state.term
            && let Some(peer) = state.peers.get_mut(&from)
        {
            peer.voted = Some(now);
        }
        if term.checked_sub(state.term).is_some_and(|ahead| ahead <= 1) {
            state.term_queue(term, topic).push(from, body);
        }
    }

    pub fn queue(&self, topic: Topic) -> &Arc<Queue> {
        &self.queues[topic as usize]
    }

    pub fn term_queue(&self, term: u64, topic: Topic) -> Arc<Queue> {
        self.state.lock().term_queue(term, topic)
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

    /// For how long a peer has sent nothing, if it was ever heard from.
    pub fn silence(&self, peer: ValidatorId) -> Option<Duration> {
        let heard = self.state.lock().peers.get(&peer)?.heard?;
        Some(self.host.uptime().saturating_sub(heard))
    }

    pub fn has_voted_within(&self, peer: ValidatorId, span: Duration) -> bool {
        let voted = self.state.lock().peers.get(&peer).and_then(|peer| peer.voted);
        voted.is_some_and(|voted| self.host.uptime() < voted + span)
    }

    /// A peer's key, already decompressed.
    pub fn key(&self, peer: ValidatorId) -> Option<PublicKey> {
        self.state.lock().peers.get(&peer).map(|peer| peer.key.clone())
    }

    /// Ignores for a while what a peer says in consensus, where it has broken a rule.
    pub(super) fn ban(&self, peer: ValidatorId) {
        if let Some(peer) = self.state.lock().peers.get_mut(&peer) {
            peer.banned_until = self.host.uptime() + BAN_FOR;
        }
    }

    pub(super) fn shuns(&self, peer: ValidatorId) -> bool {
        let now = self.host.uptime();
        self.state.lock().peers.get(&peer).is_some_and(|peer| now < peer.banned_until)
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
        let needed = state.expected.0.iter().chain(&state.involved).copied();
        let candidates = needed.chain(endpoints().map(|known| known.id));
        let mut peers = BTreeMap::new();
        let mut addresses = BTreeMap::new();
        for id in candidates.filter(|&id| id != self.me) {
            if peers.len() < MAX_PEERS
                && !peers.contains_key(&id)
                && let Some(key) = peer_key(id)
            {
                let mut peer = state.peers.remove(&id).unwrap_or(Peer {
                    key,
                    heard: None,
                    voted: None,
                    banned_until: Duration::ZERO,
                    recorded: None,
                    dialled: (None, self.host.uptime()),
                    tries: 0,
                    told: Vec::new(),
                });
                let recorded = state.recorded(id).next();
                if peer.recorded != recorded {
                    peer.dialled = (recorded.clone(), self.host.uptime());
                    peer.recorded = recorded;
                }
                addresses.insert(id, peer.dialled.0.clone());
                peers.insert(id, peer);
            }
        }
        state.peers = peers;
        state.version += 1;
        let update = state.peer_set(self.me);
        state.subscribers.retain(|subscriber| subscriber.send(update.clone()).is_ok());
        self.vote_cache.lock().retain(|peer| addresses.contains_key(&peer));
        self.callers.lock().retain(|peer, _| addresses.contains_key(peer));
        self.addresses.set(addresses);
    }
}

impl State {
    /// A validator's address in a newer list, in the ledger, and then in the network file.
    fn recorded(&self, id: ValidatorId) -> impl Iterator<Item = String> {
        let endpoints = self.expected.1.iter().chain(&self.located).chain(&self.configured);
        endpoints.filter(move |known| known.id == id).map(|known| known.peers.clone())
    }

    fn term_queue(&mut self, term: u64, topic: Topic) -> Arc<Queue> {
        let new = || Arc::new(Queue::new(topic.budget_bytes()));
        self.by_term.entry((term, topic)).or_insert_with(new).clone()
    }

    fn peer_set(&self, me: ValidatorId) -> PeerSetUpdate<PublicKey> {
        let keys = self.peers.values().map(|peer| peer.key.clone()).chain(peer_key(me));
        let all = TrackedPeers::primary(Set::from_iter_dedup(keys));
        PeerSetUpdate { index: self.version, latest: all.clone(), all }
    }
}
