//! The application's three ends of a running engine.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tollgate_protocol::{
    BlindSignature, Certified, Digest, Endpoint, EraNumber, NoteRequest, Statement, Timestamp,
    ValidatorId, ValidatorList,
};

use crate::net::Topic;
use crate::shared::Shared;
use crate::signing::{BadNotes, Demand};
use crate::{Block, EngineState, HandoverStep, PeerMessage, Stop, Subject};

/// Signs, sends and reports. Clones are cheap.
#[derive(Clone)]
pub struct Engine(pub(crate) Arc<Shared>);

/// The final blocks, in order. Each is durable here before it is handed over.
pub struct Log {
    shared: Arc<Shared>,
    /// Where the block in the application's hands leads.
    taken: Option<EngineState>,
}

/// What other validators' applications have sent. A sender with too much waiting loses the rest.
pub struct Inbox(Arc<Shared>);

/// How an engine is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Status {
    /// The application has acknowledged a block that was proposed after this engine started, and
    /// so every block that was final before; and it is not far behind now.
    pub caught_up: bool,
    /// Such a block is final, though the application may not have it yet.
    pub has_rejoined: bool,
    /// Set while no such block is coming, and kept as it was once this validator may vote.
    #[serde(skip)]
    pub standstill: Option<Standstill>,
    /// This validator is in the committee, and sure that it will not contradict itself.
    pub voting: bool,
    /// How many members have lately said so of themselves, this one included.
    pub voters: usize,
    /// The next block is said to be gone. Look for a certified snapshot, and [`Log::jump`] to it.
    pub needs_snapshot: bool,
    /// The log on this disk does not reach the application's snapshot, and no peer has sent its block yet.
    pub lacks_floor: bool,
    /// The height of the last block that the application acknowledged.
    pub acknowledged: u64,
    /// The highest block known here to be final.
    pub finalized: u64,
    /// Who votes on the next block.
    pub committee: Vec<ValidatorId>,
    /// Who holds the keys in force. They are the committee, except while they certify the next era.
    pub signers: Vec<ValidatorId>,
    /// The step of the change of era that is under way.
    pub handover: Option<HandoverStep>,
    /// Whose turn it is, as far as a voter knows. It changes with every block.
    pub leader: Option<ValidatorId>,
    /// The validators and candidates heard from in the last two seconds.
    pub reachable: Vec<ValidatorId>,
}

/// A validator that has just started is at the end of a log that stands still, as far as a quorum knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standstill {
    /// For how long that quorum has been answering.
    pub lasted: Duration,
    /// Too few members have been running all along to be sure that one of them was in every quorum.
    pub is_cold: bool,
    /// Every member is answering.
    pub has_everyone: bool,
    /// How many of those that answer say that they are voting.
    pub voters: usize,
    /// How many members may lie.
    pub max_faults: usize,
}

pub(crate) fn ends(shared: &Arc<Shared>) -> (Engine, Log, Inbox) {
    (Engine(shared.clone()), Log { shared: shared.clone(), taken: None }, Inbox(shared.clone()))
}

impl Engine {
    /// How it is doing now.
    pub fn status(&self) -> Status {
        self.0.status()
    }

    /// For how long a peer has sent nothing, if it was ever heard from. See [`SILENCE`](crate::SILENCE).
    pub fn silence(&self, peer: ValidatorId) -> Option<std::time::Duration> {
        self.0.mux.silence(peer)
    }

    /// Whether a peer has lately sent a vote. One that is catching up sends none.
    pub fn has_voted_within(&self, peer: ValidatorId, span: std::time::Duration) -> bool {
        self.0.mux.has_voted_within(peer, span)
    }

    /// Says that [`Application::propose`](crate::Application::propose) has work, so that an idle
    /// leader stops waiting.
    pub fn wake(&self) {
        self.0.work.notify_waiters();
    }

    /// Signs a statement that every validator signs of its own accord, such as a checkpoint. Call it
    /// only for what is final: this validator's part leaves as soon as the future is polled.
    ///
    /// It ends when a quorum has signed the same, and asks again for as long as it is polled. Those
    /// who are asked and do not remember signing turn to [`endorse`](crate::Application::endorse).
    pub async fn sign<T: Statement>(&self, statement: T) -> Certified<T> {
        self.0.sign(statement).await
    }

    /// The same, for a statement that is signed [on request](crate::Application::is_on_request). With too many
    /// of those waiting for a thread, it returns `None` at once. This validator has still agreed to the statement,
    /// and helps any other that collects its signature. So each may decline different ones, and none is left
    /// waiting for a quorum.
    pub async fn sign_unless_busy<T: Statement>(&self, statement: T) -> Option<Certified<T>> {
        if self.0.signer.declines(&Subject::of(self.0.network.id(), &statement)) {
            return None;
        }
        Some(self.sign(statement).await)
    }

    /// Has the others sign a statement for this validator alone, if their [`endorse`](crate::Application::endorse)
    /// agrees. So put a time limit on it. They do a tenth of the work of collecting it.
    pub async fn collect<T: Statement>(&self, statement: T) -> Certified<T> {
        self.0.sign_for(statement, Demand::Mine { evidence: Vec::new() }).await
    }

    /// Has the mint sign notes that this validator knows to be paid for. The others sign if their
    /// [`endorse`](crate::Application::endorse) agrees with the evidence and `era` is in force, so put a time limit on it.
    /// The signatures are checked, and in the order of the requests.
    pub async fn mint(
        &self,
        era: EraNumber,
        notes: Vec<NoteRequest>,
        evidence: Vec<u8>,
    ) -> Result<Vec<BlindSignature>, BadNotes> {
        let subject = Subject::Notes(era, notes.clone());
        let (_, signatures) = self.0.signer.sign(subject, Demand::Mine { evidence }).await?;
        Ok((notes.iter().zip(signatures))
            .map(|(note, signature)| BlindSignature { denomination: note.denomination, signature })
            .collect())
    }

    /// Sends at most [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES) to other validators' inboxes.
    /// It never waits, and the message may be lost. Votes overtake messages, but only between them,
    /// so on slow links keep messages to a few hundred kilobytes.
    pub fn send(&self, to: &[ValidatorId], body: Bytes) {
        self.0.mux.send(Topic::Application, to, body);
    }

    /// The same for a broadcast that may wait so long, if it is small, to share a write with the next one.
    pub fn send_within(&self, wait: std::time::Duration, to: &[ValidatorId], body: Bytes) {
        self.0.mux.send_within(wait, to, body);
    }

    /// Says where validators and candidates are, over what was configured. They may all connect,
    /// follow the log and send messages. Only so many are admitted, the committee first.
    pub fn locate(&self, endpoints: Vec<Endpoint>) {
        self.0.mux.locate(endpoints);
    }

    /// Takes a certified list of validators. If that is from further on in the log, its members may connect.
    /// Returns whether the list was news.
    pub fn catch_up_with(&self, list: &ValidatorList) -> bool {
        let Shared { position, listed, mux, .. } = &*self.0;
        let is_ahead = list.height > position.read(EngineState::height);
        is_ahead
            && listed.update(|listed| {
                let is_newest = list.height >= *listed;
                *listed = list.height.max(*listed);
                is_newest && mux.expect(list.members.clone(), list.endpoints.clone())
            })
    }

    /// Says that peers have forked from this log. Their votes in later terms are then not shown to them, so that
    /// they can take up this log once their disks have been emptied.
    pub fn see_fork(&self) {
        self.0.forked_after.set(Some(self.0.position.read(EngineState::term)));
    }

    /// Says that the application's own time has reached this, as in a log before this one. Blocks then go on
    /// from there, though the clocks are behind it.
    pub fn see_time(&self, time: Timestamp) {
        self.0.clock.lock().floor = time;
    }

    /// Says that the application will never resume from below this height, so that older blocks
    /// can go. Name the snapshot before the newest, which peers may still be fetching.
    pub fn prune(&self, height: u64) {
        self.0.prunable.update(|old| *old = height.max(*old));
    }

    /// Waits until the engine has stopped, and says why.
    pub async fn stopped(&self) -> Stop {
        self.0.stopped.find(Option::clone).await
    }

    /// Stops the engine, and waits until it has let go of its port and its files.
    pub async fn stop(&self) {
        self.0.stopping.set(true);
        self.stopped().await;
    }
}

impl Log {
    /// The block after the last acknowledged one: the same again until it is acknowledged, so this
    /// is safe to cancel. Heights count from 1.
    pub async fn next(&mut self) -> Result<Block, Stop> {
        let height = self.engine_state().height() + 1;
        let offered =
            self.shared.offer.find(|offer| offer.clone().filter(|(next, _)| next.height == height));
        let (block, after) = tokio::select! {
            biased;
            stop = self.shared.stopped.find(Option::clone) => return Err(stop),
            offer = offered => offer,
        };
        self.taken = Some(after);
        Ok(block)
    }

    /// The digest of the block from [`Self::next`], which covers its parent's.
    ///
    /// # Panics
    /// If no block was taken.
    pub fn digest(&self) -> Digest {
        Digest(self.taken.as_ref().expect("a block is taken").digest().0)
    }

    /// Says that the block from [`Self::next`] has been executed, and who should be validating
    /// after it. Every validator must name the same. A new committee takes over, a minute or so
    /// later, once a quorum of it, with every newcomer, has accepted shares. That begins an era, and
    /// so does saying for as long that the sitting one `wants_new_keys`.
    ///
    /// # Panics
    /// If no block was taken.
    pub fn acknowledge(&mut self, validators: &[ValidatorId], wants_new_keys: bool) {
        let after = self.taken.take().expect("a block is taken before it is acknowledged");
        self.shared.move_to(after.nominate(validators, wants_new_keys));
    }

    /// The engine's state after the last acknowledged block, to be kept in a snapshot of the same.
    pub fn engine_state(&self) -> EngineState {
        self.shared.position.get()
    }

    /// Goes on from the engine state of a snapshot, which must be certified, and durable here. Returns
    /// false, and does nothing, unless it is a later one of this network.
    pub fn jump(&mut self, engine_state: EngineState) -> bool {
        let forward = engine_state.follows(&self.engine_state());
        if forward {
            self.taken = None;
            self.shared.move_to(engine_state);
        }
        forward
    }
}

impl Inbox {
    /// The next message. It is safe to cancel.
    pub async fn next(&mut self) -> PeerMessage {
        let inbound = self.0.mux.queue(Topic::Application).pop().await;
        PeerMessage { from: inbound.peer, body: inbound.body.clone() }
    }
}
