//! Threshold signatures, made beside the log and never through it.
//!
//! Whoever wants a signature collects a quorum's parts and combines them. For a statement that all
//! validators reach by themselves, each sends its part to all, so it takes one trip. Otherwise the
//! one who wants it asks, and the parts go only to the asker.
//!
//! Nothing is stored. Every way to lose a part (a dropped message, a restart, a change of era)
//! is repaired in the same way: the asker asks again, with the whole subject. A peer answers with
//! the signature if it has it, with its part if it remembers agreeing, and otherwise asks its
//! application.
//!
//! Overload makes everyone ask again, so asking again must be cheap: a validator remembers the [parts](parts)
//! that it has made. And work waits for a thread in a [lane](lane), where it is dropped if its caller goes.

mod job;
mod lagrange;
mod lane;
mod parts;
mod recent;
mod shortlist;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_protocol::{Digest, EraNumber, ThresholdSignature, ValidatorId, codec};

pub use self::job::BadNotes;
use self::job::{Job, Reply};
use self::lane::{Kind, Lane};
use self::parts::OwnParts;
use self::recent::Recent;
use self::shortlist::Shortlist;
use crate::keys::KeyRing;
use crate::net::{Inbound, Mux, Topic};
use crate::{Application, Host, Subject, Watch};

/// Longer than a round trip and the lag between two validators' execution, so it is rarely needed.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LAST_RETRY: Duration = Duration::from_secs(2);
const ENDORSE_WITHIN: Duration = Duration::from_secs(2);
/// Several minutes of checkpoints, at the log's fastest.
const REMEMBERED_STATEMENTS: usize = 16_384;
const EARLY_PARTS_PER_PEER: usize = 1024;
/// For each [`Kind`] of subject. Any peer can ask for old ones again and again.
const THREADS_PER_PEER: usize = 3;
/// Fewer notes are asked of every member, which is a little quicker. A mint that is busy has larger rounds.
const MANY_NOTES: usize = 8;

/// Who wants a signature.
pub(crate) enum Demand {
    /// Every validator.
    Common,
    /// Only this one.
    Mine { evidence: Vec<u8> },
}

/// Who is sent this validator's part without asking.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Audience {
    Nobody,
    Committee,
    AllPeers,
}

pub(crate) struct Signer {
    me: ValidatorId,
    host: Arc<dyn Host>,
    mux: Arc<Mux>,
    application: Arc<dyn Application>,
    /// Of the era in force. It is empty until those shares have been opened.
    ring: Watch<Option<Arc<KeyRing>>>,
    state: Mutex<State>,
    parts: Arc<OwnParts>,
    shortlist: Mutex<Shortlist>,
    /// One for each [`Kind`].
    lanes: [Lane; 3],
}

struct State {
    /// The era in force.
    era: EraNumber,
    /// The shares of the next, if they are open already.
    next_ring: Option<Arc<KeyRing>>,
    open: BTreeMap<Digest, Arc<Replies>>,
    /// Common statements that this validator agreed to, with their signatures once known, and the era of those.
    agreed: Recent<Digest, Option<(EraNumber, ThresholdSignature)>>,
    /// Parts from validators who reached a statement before this one did.
    early: BTreeMap<ValidatorId, Recent<Digest, Reply>>,
    answering: BTreeSet<(ValidatorId, Digest)>,
    /// For each peer with questions in hand, and what they are about.
    turns: BTreeMap<(ValidatorId, Kind), Arc<Semaphore>>,
}

/// Each validator's latest word on one subject.
type Replies = Watch<BTreeMap<ValidatorId, Reply>>;

#[derive(BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) enum Message {
    Ask { subject: Subject, evidence: Vec<u8> },
    Reply { id: Digest, reply: Reply },
}

/// Collects replies for as long as someone waits for them.
struct Collection<'a> {
    signer: &'a Signer,
    id: Digest,
    replies: Arc<Replies>,
}

impl Signer {
    pub fn new(
        me: ValidatorId,
        era: EraNumber,
        host: Arc<dyn Host>,
        mux: Arc<Mux>,
        application: Arc<dyn Application>,
    ) -> Self {
        let state = Mutex::new(State {
            era,
            next_ring: None,
            open: BTreeMap::new(),
            agreed: Recent::new(REMEMBERED_STATEMENTS),
            early: BTreeMap::new(),
            answering: BTreeSet::new(),
            turns: BTreeMap::new(),
        });
        let ring = Watch::default();
        let lanes = Kind::ALL.map(|kind| Lane::new(host.clone(), kind));
        let shortlist = Mutex::default();
        Self { me, host, mux, application, ring, state, parts: Arc::default(), shortlist, lanes }
    }

    /// Signs with no earlier era's shares from now on.
    pub fn begin(&self, era: EraNumber) {
        let mut state = self.state.lock();
        if era > state.era {
            state.era = era;
            self.ring.set(state.next_ring.take().filter(|ring| ring.era == era));
        }
    }

    /// Takes the shares of the era in force, or of the next.
    pub fn add_ring(&self, ring: Arc<KeyRing>) {
        let mut state = self.state.lock();
        match ring.era.cmp(&state.era) {
            Ordering::Less => {}
            Ordering::Equal => self.ring.set(Some(ring)),
            Ordering::Greater => state.next_ring = Some(ring),
        }
    }

    /// Agrees to a common statement, and says whether there is no time to collect its signature here.
    pub fn declines(&self, subject: &Subject) -> bool {
        let is_signed = self.state.lock().agree(job::id(subject)).is_some();
        !is_signed && self.lane(subject).is_congested()
    }

    /// One signature for a statement, or one for each note, and the era that made them.
    pub async fn sign(
        &self,
        subject: Subject,
        demand: Demand,
    ) -> Result<(EraNumber, Vec<ThresholdSignature>), BadNotes> {
        let id = job::id(&subject);
        let (common, evidence) = match demand {
            Demand::Common => (true, Vec::new()),
            Demand::Mine { evidence } => (false, evidence),
        };
        // First, because parts of a statement that is agreed but not being collected are dropped.
        let collection = self.collect(id);
        if common && let Some((era, signature)) = self.state.lock().agree(id) {
            return Ok((era, vec![signature]));
        }
        let ask = codec::encode(&Message::Ask { subject: subject.clone(), evidence }).into();
        let lane = self.lane(&subject);
        let audience = if !common {
            Audience::Nobody
        } else if self.application.is_confidential(&subject) {
            Audience::Committee
        } else {
            Audience::AllPeers
        };
        let only_era = subject.era();
        let job = Arc::new(lane.compute(move || Job::new(&subject)).await?);
        let (era, signatures) = loop {
            let ring =
                self.ring.find(|ring| ring.clone().filter(|ring| may_sign(ring, only_era))).await;
            tokio::select! {
                biased;
                () = self.ring.until(|now| now.as_ref().is_none_or(|now| now.era != ring.era)) => {}
                signatures = self.combine(lane, &job, &ring, &collection.replies) => break (ring.era, signatures),
                () = self.canvass(lane, &job, &ring, &collection, audience, &ask) => {}
            }
        };
        if common {
            *self.state.lock().agreed.or_insert(id, None) = Some((era, signatures[0]));
        }
        Ok((era, signatures))
    }

    /// Handles other validators' messages, for as long as the engine runs.
    pub async fn serve(self: Arc<Self>) {
        loop {
            let inbound = self.mux.queue(Topic::Signing).pop().await;
            match inbound.decode() {
                Some(Message::Reply { id, reply }) => self.file(inbound.peer, id, reply),
                Some(Message::Ask { subject, evidence }) => {
                    let id = job::id(&subject);
                    if self.state.lock().answering.insert((inbound.peer, id)) {
                        let answer = self.clone().answer(inbound, id, subject, evidence);
                        self.host.spawn(Box::pin(answer));
                    }
                }
                None => {}
            }
        }
    }

    /// Adds this validator's part, and keeps asking for those that are missing.
    async fn canvass(
        &self,
        lane: &Lane,
        job: &Arc<Job>,
        ring: &Arc<KeyRing>,
        collection: &Collection<'_>,
        audience: Audience,
        ask: &bytes::Bytes,
    ) {
        let Collection { id, replies, .. } = collection;
        let ask_the_rest = || {
            let mut rest = ring.holders.members().to_vec();
            replies.read(|got| {
                rest.retain(|id| !got.get(id).is_some_and(|reply| reply.counts_in(ring)))
            });
            self.mux.send(Topic::Signing, &rest, ask.clone());
        };
        let began = self.host.uptime();
        let mut pause = FIRST_RETRY;
        let mut first_asked = None;
        if audience == Audience::Nobody && job.names.len() < MANY_NOTES {
            ask_the_rest();
        } else if audience == Audience::Nobody {
            let mut shortlist = self.shortlist.lock();
            pause = shortlist.patience().clamp(FIRST_RETRY, LAST_RETRY);
            let asked = first_asked.insert(shortlist.pick(&ring.holders, self.me));
            self.mux.send(Topic::Signing, asked, ask.clone());
        }
        if let Some(reply) = self.part(lane, job, ring).await {
            match audience {
                Audience::Nobody => {}
                Audience::Committee => self.reply(ring.holders.members(), *id, reply.clone()),
                Audience::AllPeers => self.reply(&self.mux.peers(), *id, reply.clone()),
            }
            replies.update(|got| got.insert(self.me, reply));
        }
        let rank = async {
            let Some(asked) = first_asked else { return };
            let quorum_in = |got: &BTreeMap<ValidatorId, Reply>| {
                let mut givers = ring.holders.members().to_vec();
                givers.retain(|id| got.get(id).is_some_and(|reply| reply.counts_in(ring)));
                (givers.len() >= ring.holders.quorum()).then_some(givers)
            };
            let answered = replies.find(quorum_in).await;
            let took = self.host.uptime() - began;
            self.shortlist.lock().handle_round(&asked, |member| answered.contains(&member), took);
        };
        let repeat = async {
            loop {
                self.host.sleep(pause).await;
                pause = LAST_RETRY.min(2 * pause);
                ask_the_rest();
            }
        };
        futures::future::join(rank, repeat).await;
    }

    /// Tries whenever there is enough to try with, and then hears no more from those who lied.
    async fn combine(
        &self,
        lane: &Lane,
        job: &Arc<Job>,
        ring: &Arc<KeyRing>,
        replies: &Replies,
    ) -> Vec<ThresholdSignature> {
        let mut liars = BTreeSet::new();
        loop {
            let attempt = replies.find(|got| job::attempt(ring, got, &liars, self.me)).await;
            let work = job.clone();
            let ring = ring.clone();
            match lane.compute(move || work.combine(&ring, &attempt)).await {
                Ok(signatures) => return signatures,
                Err(culprits) => {
                    tracing::warn!(?culprits, "validators sent bad parts of a signature");
                    self.shortlist.lock().handle_liars(&culprits);
                    liars.extend(culprits);
                }
            }
        }
    }

    /// The parcel is held to the end, so that its sender's budget bounds the work in hand.
    async fn answer(
        self: Arc<Self>,
        ask: Inbound,
        id: Digest,
        subject: Subject,
        evidence: Vec<u8>,
    ) {
        if let Some(reply) = self.opinion(ask.peer, id, subject, &evidence).await {
            self.reply(&[ask.peer], id, reply);
        }
        self.state.lock().answering.remove(&(ask.peer, id));
    }

    async fn opinion(
        &self,
        asker: ValidatorId,
        id: Digest,
        subject: Subject,
        evidence: &[u8],
    ) -> Option<Reply> {
        if self.application.is_confidential(&subject) && !self.ring.get()?.holders.contains(asker) {
            return None;
        }
        let agreed = self.state.lock().agreed.get(&id).copied();
        if let Some(Some((era, signature))) = agreed
            && era == self.state.lock().era
        {
            return Some(Reply::Whole { era, signature });
        }
        let kind = self.kind(&subject);
        let turns = self.turns(asker, kind);
        let endorsed = async {
            // Statements and notes alike may have to be looked for on disk.
            let turn = turns.acquire().await.ok()?;
            (agreed.is_some() || self.application.endorse(&subject, evidence).await).then_some(turn)
        };
        let _turn = self.host.within(ENDORSE_WITHIN, endorsed).await??;
        let ring = self.ring.get().filter(|ring| may_sign(ring, subject.era()))?;
        if let Some(part) = self.parts.recall(&subject, &ring) {
            return Some(part);
        }
        let parts = self.parts.clone();
        self.lanes[kind as usize].compute(move || parts.recall_or_make(&subject, &ring)).await
    }

    fn turns(&self, peer: ValidatorId, kind: Kind) -> Arc<Semaphore> {
        let all = &mut self.state.lock().turns;
        all.retain(|_, turns| Arc::strong_count(turns) > 1);
        all.entry((peer, kind)).or_insert_with(|| Semaphore::new(THREADS_PER_PEER).into()).clone()
    }

    async fn part(&self, lane: &Lane, job: &Arc<Job>, ring: &Arc<KeyRing>) -> Option<Reply> {
        let job = job.clone();
        let ring = ring.clone();
        let parts = self.parts.clone();
        lane.compute(move || parts.make(&job, &ring)).await
    }

    fn kind(&self, subject: &Subject) -> Kind {
        match subject {
            Subject::Notes(..) => Kind::Notes,
            _ if self.application.is_on_request(subject) => Kind::OnRequest,
            _ => Kind::Log,
        }
    }

    fn lane(&self, subject: &Subject) -> &Lane {
        &self.lanes[self.kind(subject) as usize]
    }

    fn reply(&self, to: &[ValidatorId], id: Digest, reply: Reply) {
        self.mux.send(Topic::Signing, to, codec::encode(&Message::Reply { id, reply }).into());
    }

    fn file(&self, from: ValidatorId, id: Digest, reply: Reply) {
        let mut state = self.state.lock();
        if let Some(replies) = state.open.get(&id) {
            replies.update(|got| got.insert(from, reply));
        } else if reply.is_single() && state.agreed.get(&id).is_none() {
            if !state.early.contains_key(&from) {
                let peers = self.mux.peers();
                state.early.retain(|peer, _| peers.contains(peer));
            }
            let early =
                state.early.entry(from).or_insert_with(|| Recent::new(EARLY_PARTS_PER_PEER));
            early.or_insert(id, reply);
        }
    }

    fn collect(&self, id: Digest) -> Collection<'_> {
        let mut state = self.state.lock();
        let State { open, early, .. } = &mut *state;
        let early = early.iter().filter_map(|(&from, parts)| Some((from, parts.get(&id)?.clone())));
        let replies = open.entry(id).or_insert_with(|| Arc::new(Watch::new(early.collect())));
        Collection { signer: self, id, replies: replies.clone() }
    }
}

fn may_sign(ring: &KeyRing, only_era: Option<EraNumber>) -> bool {
    only_era.is_none_or(|era| era == ring.era)
}

impl State {
    /// Agrees to a common statement, and returns its signature if the era in force has made that.
    fn agree(&mut self, id: Digest) -> Option<(EraNumber, ThresholdSignature)> {
        self.agreed.or_insert(id, None).filter(|(era, _)| *era == self.era)
    }
}

impl Drop for Collection<'_> {
    fn drop(&mut self) {
        let mut state = self.signer.state.lock();
        // Let go under the lock, so that the last of several to leave sees that it is the last.
        let replies = std::mem::take(&mut self.replies);
        if Arc::strong_count(&replies) == 2 {
            state.open.remove(&self.id);
        }
    }
}
