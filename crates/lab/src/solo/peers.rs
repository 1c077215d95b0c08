//! The stand-in for all the validators but one.
//!
//! Each has a real engine, which leads, votes and signs. None has a ledger, or checks a transaction. Instead they are
//! taken to be exactly as fast as the real one: when it says that it holds a batch, that a grace may end, or that it
//! has reached a statement, they say the same. Its word takes one trip to come here, and theirs goes back at once, so
//! it hears them when it would have heard equals. They vouch for no batch, so it checks every signature, as it must
//! while a third of the validators are cut off.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_engine::{Application, Block, Engine, Inbox, Log, Subject, Timing, TokioHost};
use tollgate_protocol::{
    Action, Digest, Endpoint, Era, Network, SecretKey, Signed, Timestamp, Transaction, ValidatorId,
    codec,
};
use tollgate_validator::wire::{Batch, Drained, Payload, PeerMessage, Word};

use super::backlog::Backlog;
use super::schedule::Queues;
use super::{REAL, seconds_since};
use crate::api;
use crate::libc_shim::true_time;
use crate::report::{Measures, Report};
use crate::rig::{Keys, Paths, Rig, Wan};
use crate::traffic::FIRST_EPOCH;

/// How often the real validator is asked how far it has executed.
const POLL: Duration = Duration::from_millis(50);
/// A busy validator seals claims this often in an epoch's last seconds. All else waits for every third time.
const LINGER: Duration = Duration::from_millis(33);
const LINGERS_TO_A_ROUND: u64 = 3;
const HURRY_BEFORE_END_MS: u64 = 2_000;
const OFFER_AFTER_MS: u64 = 1_000;
/// A validator that keeps up executes a transaction within this long of its coming to another.
const BACKLOG_S: f64 = 2.0;
/// At five times Driftway, a validator gathers about so many between its rounds.
const NOTES_TO_A_ROUND: usize = 12;
/// A round is given up before the engine would ask again.
const ROUND: Duration = Duration::from_millis(450);
/// If the stand-in seals later than this, it is what limits the run.
const MAX_LATENESS_S: f64 = 0.5;

pub struct Peers {
    network: Network,
    real: Endpoint,
    keys: Vec<SecretKey>,
    engines: OnceLock<Vec<Engine>>,
    one_way: Duration,
    /// Of the epoch that is replayed.
    end: Timestamp,
    backlog: Mutex<Backlog>,
    grace: Mutex<Grace>,
    /// The last block that the real validator has executed.
    executed: watch::Sender<u64>,
    /// Whether the log has its witnesses. Until then, leaders name them.
    are_appointed: AtomicBool,
    /// How many the real validator has sent, on each topic.
    messages: [AtomicU64; Topic::ALL.len()],
    worst: Mutex<Measures>,
}

#[derive(Default)]
struct Grace {
    /// The real validator's newest statement, until it has been echoed.
    heard: Option<Signed<Drained>>,
    /// Every member's signature on the last that was.
    signatures: Vec<Signed<Drained>>,
}

/// Gives consensus its distance, and lets echoes and batches through. Those have had theirs.
/// It also counts the real validator's messages.
struct Distance {
    wan: Wan,
    real: ValidatorId,
    peers: Weak<Peers>,
}

impl Peers {
    /// Starts their engines. They bring nothing until they are told to [seal](Self::seal).
    pub fn start(
        rig: &Rig,
        keys: &Keys,
        one_way: Duration,
        end: Timestamp,
        queues: Vec<Queues>,
    ) -> anyhow::Result<Arc<Self>> {
        let places = REAL + 1..rig.endpoints.len();
        let keys = Vec::from_iter(places.clone().map(|place| keys.of("validator", place)));
        let peers = Arc::new(Self {
            network: rig.network.clone(),
            real: rig.endpoints[REAL].clone(),
            backlog: Mutex::new(Backlog::new(keys.iter().map(SecretKey::id).zip(queues))),
            keys,
            engines: OnceLock::new(),
            one_way,
            end,
            grace: Mutex::default(),
            executed: watch::Sender::new(0),
            are_appointed: false.into(),
            messages: Default::default(),
            worst: Mutex::default(),
        });
        let founding = rig.founding()?;
        let mut engines = Vec::new();
        let mut ends = Vec::new();
        for (place, key) in places.zip(&peers.keys) {
            let wan = Wan::new(tokio::runtime::Handle::current());
            *wan.paths.write() = Paths::uniform(&rig.endpoints, 2 * one_way, None);
            let config = tollgate_engine::Config {
                network: rig.network.clone(),
                founding: founding.clone(),
                identity: key.clone(),
                endpoints: rig.endpoints.clone(),
                resume: None,
                timing: Timing::default(),
                host: TokioHost::current(),
                interceptor: Some(Arc::new(Distance {
                    wan,
                    real: peers.real.id,
                    peers: Arc::downgrade(&peers),
                })),
            };
            let listen = rig.endpoints[place].peers.parse()?;
            let (engine, log, inbox) =
                tollgate_engine::start(config, listen, &rig.data(place), peers.clone())?;
            engine.see_time(rig.network.origin().start.time);
            engines.push(engine);
            ends.push((log, inbox));
        }
        peers.engines.get_or_init(|| engines);
        for (peer, (log, inbox)) in ends.into_iter().enumerate() {
            tokio::spawn(peers.clone().follow_log(log));
            tokio::spawn(peers.clone().listen(peer, inbox));
        }
        tokio::spawn(peers.clone().follow_execution());
        Ok(peers)
    }

    /// Sends the real validator the others' batches, each one trip after it would have been sealed.
    pub async fn seal(self: Arc<Self>) {
        let mut ticks = interval(LINGER);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        for tick in 0u64.. {
            let lateness = ticks.tick().await.elapsed();
            self.worst.lock().raise("stand_in_late_max_s", Some(lateness.as_secs_f64()));
            let now = Timestamp(true_time().0 - self.one_way.as_millis() as u64);
            let is_ending = now.0.abs_diff(self.end.0) <= HURRY_BEFORE_END_MS;
            let height = *self.executed.borrow();
            for peer in 0..self.keys.len() {
                let turn = tick + peer as u64;
                let is_round = turn.is_multiple_of(LINGERS_TO_A_ROUND);
                if is_round || is_ending {
                    let batches = self.backlog.lock().seal(peer, now, height, !is_round);
                    batches.iter().for_each(|batch| self.send_batch(peer, batch));
                }
                if turn.is_multiple_of(OFFER_AFTER_MS / LINGER.as_millis() as u64) {
                    let unheld =
                        self.backlog.lock().unheld(peer, Timestamp(now.0 - OFFER_AFTER_MS));
                    if !unheld.is_empty() {
                        self.send(peer, &PeerMessage::Offer(unheld));
                    }
                }
            }
            self.echo_grace();
        }
    }

    /// How many of their transactions the real validator has still to execute.
    pub fn waiting(&self) -> usize {
        self.backlog.lock().waiting()
    }

    /// How many messages the real validator has sent to all of them, on each topic.
    pub fn messages(&self) -> [u64; Topic::ALL.len()] {
        self.messages.each_ref().map(|count| count.load(Relaxed))
    }

    pub fn report(&self, report: &mut Report) {
        let worst = self.worst.lock().clone();
        if let Some(late_s) =
            worst.get("stand_in_late_max_s").filter(|late_s| *late_s > MAX_LATENESS_S)
        {
            report.void(format!("the stand-in fell {late_s:.1} s behind its schedule"));
        }
        report.measures.0.extend(worst.0);
    }

    /// A peer is done with a block when the real validator is, so a slow executor slows the log as it would.
    async fn follow_log(self: Arc<Self>, mut log: Log) {
        let mut executed = self.executed.subscribe();
        let members = self.network.origin().members.clone();
        while let Ok(block) = log.next().await {
            let payload = Payload::decode(&block.payload).unwrap_or_default();
            self.backlog.lock().finalized(block.height, &payload);
            executed.wait_for(|height| *height >= block.height).await.ok();
            log.acknowledge(&members, false);
        }
    }

    async fn follow_execution(self: Arc<Self>) {
        loop {
            sleep(POLL).await;
            let Some(status) = api::status(&self.real).await else { continue };
            self.are_appointed.store(!status.witnesses.is_empty(), Relaxed);
            self.executed.send_replace(status.height);
            if status.settled_epoch >= Some(FIRST_EPOCH) {
                *self.grace.lock() = Grace::default();
            }
            let executed = self.backlog.lock().executed(status.height);
            self.mint(&executed, status.height);
            let age_s = self.backlog.lock().oldest().map_or(0.0, seconds_since);
            if age_s > 0.0 {
                let mut worst = self.worst.lock();
                worst.raise("backlog_max_s", Some(age_s));
                worst.raise("lag_max_s", Some(seconds_since(status.time_ms)));
                worst.raise(
                    "recovery_s",
                    Some(if age_s > BACKLOG_S { seconds_since(self.end) } else { 0.0 }),
                );
            }
        }
    }

    /// Asks the real validator for its part of each note that these batches have paid for. The other peers give none,
    /// so no round ends.
    fn mint(&self, batches: &[Batch], height: u64) {
        let mut notes = Vec::new();
        for transaction in batches.iter().flat_map(Batch::transactions) {
            if let Transaction::Account(order) = transaction
                && let Action::Withdraw(withdrawal) = &order.unverified().action
            {
                notes.extend_from_slice(&withdrawal.notes);
            }
        }
        for round in notes.chunks(NOTES_TO_A_ROUND) {
            let engine = self.engines()[rand::random_range(0..self.keys.len())].clone();
            let era = self.network.era();
            let round = round.to_vec();
            let ask = async move { engine.mint(era, round, codec::encode(&height)).await };
            tokio::spawn(timeout(ROUND, ask));
        }
    }

    /// The first peer answers for all, when the real validator has spoken to all.
    async fn listen(self: Arc<Self>, peer: usize, mut inbox: Inbox) {
        /// A request is far shorter than a batch.
        const MAX_REQUEST_BYTES: usize = 64 << 10;
        loop {
            let body = inbox.next().await.body;
            if peer > 0 && body.len() > MAX_REQUEST_BYTES {
                continue;
            }
            match PeerMessage::decode(&body) {
                Ok(PeerMessage::Ask(serial, _)) => {
                    self.send(peer, &PeerMessage::Answer(serial, None))
                }
                Ok(PeerMessage::Missing(digests)) => {
                    let batches = Vec::from_iter(
                        digests.iter().filter_map(|digest| self.backlog.lock().get(digest)),
                    );
                    batches.iter().for_each(|batch| self.send_batch(peer, batch));
                }
                Ok(message) if peer == 0 => self.hear(message),
                _ => {}
            }
        }
    }

    fn hear(&self, message: PeerMessage) {
        match message {
            PeerMessage::Batch { bytes, .. } => {
                Batch::parse(bytes.into())
                    .into_iter()
                    .for_each(|batch| self.backlog.lock().receive(batch));
            }
            PeerMessage::Held { mut vouched, others } => {
                vouched.extend(others);
                self.backlog.lock().held(&vouched);
                self.say_all(|_| PeerMessage::held(vouched.clone()));
            }
            PeerMessage::Offer(digests) => self.say_all(|_| PeerMessage::held(digests.clone())),
            PeerMessage::Grace(word @ Word::Waiting(_)) => {
                self.say_all(|_| PeerMessage::Grace(word.clone()))
            }
            PeerMessage::Grace(Word::Signed(signed)) => {
                self.grace.lock().heard = Some(signed);
                self.echo_grace();
            }
            _ => {}
        }
    }

    /// Signs what the real validator has, once the others' own claims are on their way or have waited their longest.
    fn echo_grace(&self) {
        let params = self.network.params();
        let mut grace = self.grace.lock();
        let is_time = |_: &mut _| {
            self.backlog.lock().has_proposed_claims(self.end.plus_ms(params.grace_ms))
                || true_time() > self.end.plus_ms(params.max_grace_ms)
        };
        let Some(heard) = grace.heard.take_if(is_time) else { return };
        let sign = |key| Signed::new(self.network.id(), key, heard.unverified().clone());
        let signatures = Vec::from_iter(self.keys.iter().map(sign).chain([heard.clone()]));
        grace.signatures.clone_from(&signatures);
        drop(grace);
        self.say_all(|peer| PeerMessage::Grace(Word::Signed(signatures[peer].clone())));
    }

    /// Each peer says something to the real validator, and whichever of them leads looks for work.
    fn say_all(&self, message: impl Fn(usize) -> PeerMessage) {
        for (peer, engine) in self.engines().iter().enumerate() {
            self.send(peer, &message(peer));
            engine.wake();
        }
    }

    fn send_batch(&self, peer: usize, batch: &Batch) {
        self.send(peer, &PeerMessage::Batch { eager: false, bytes: batch.bytes.to_vec() });
    }

    fn send(&self, peer: usize, message: &PeerMessage) {
        self.engines()[peer].send(&[self.real.id], message.encode());
    }

    fn engines(&self) -> &[Engine] {
        self.engines.get().expect("they are set before any task starts")
    }
}

#[async_trait]
impl Application for Peers {
    fn propose(&self, ancestors: &[Block]) -> Bytes {
        let payloads = ancestors.iter().filter_map(|block| Payload::decode(&block.payload));
        let named = BTreeSet::from_iter(
            payloads.flat_map(|payload| payload.batches).map(|entry| entry.digest),
        );
        let drained = self.grace.lock().signatures.clone();
        let is_naming = !self.are_appointed.load(Relaxed);
        let witnesses = is_naming.then(|| self.network.origin().witnesses.clone());
        Payload { drained, witnesses, batches: self.backlog.lock().select(&named), signal: None }
            .encode()
    }

    async fn verify(&self, _block: &Block) -> bool {
        true
    }

    fn see(&self, block: &Block, _digest: Digest, _parent: Digest) {
        self.backlog.lock().proposed(&Payload::decode(&block.payload).unwrap_or_default());
    }

    async fn endorse(&self, subject: &Subject, _evidence: &[u8]) -> bool {
        !matches!(subject, Subject::Notes(..))
    }

    async fn complete_era(&self, draft: Era) -> Era {
        draft
    }
}

impl Interceptor for Distance {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        // Each peer makes its own certificates from the votes, and needs no other's part of a signature. Those
        // messages would be half of the stand-in's work.
        let real = Vec::from_iter(to.iter().copied().filter(|peer| *peer == self.real));
        match topic {
            Topic::Application | Topic::Signing => wire.send(topic, &real, body),
            Topic::Certificates => self.wan.outgoing(topic, &real, body, wire),
            _ => self.wan.outgoing(topic, to, body, wire),
        }
    }

    fn incoming(&self, topic: Topic, from: ValidatorId, _body: &Bytes) -> bool {
        if let Some(peers) = self.peers.upgrade().filter(|_| from == self.real) {
            peers.messages[topic as usize].fetch_add(1, Relaxed);
        }
        true
    }
}
