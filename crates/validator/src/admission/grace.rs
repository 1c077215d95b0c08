//! When this validator signs that an epoch's grace may end.
//!
//! The ledger settles an epoch in the first block that carries a quorum's signatures. So the grace is no longer
//! for a large committee than for a small one, and neither leaders nor f wrong clocks have a say in it.
//!
//! Each validator tells the others where it stands:
//!
//! 1. `Waiting`, from when a block past the epoch's end is final.
//! 2. `Ordered`, once its [cutoff](super::backlog) has passed and the claims that came before are in batches. It signs
//!    for any block that has those batches in it or in its ancestors, and the signatures of all the members that it can
//!    hear. Before version 4 the batches must all have been proposed.
//! 3. `Clear`, once those claims are executed. It signs for any block with all those signatures.
//! 4. `Signed`, once a quorum is clear and no member that it can hear is still waiting. It signs for any block.
//!
//! The first two need no block to be executed, and a leader whose turn comes near the cutoff waits for the signatures.
//! So if nobody lies, the settling block is proposed one trip after the cutoff.
//!
//! Those that hold out could all be liars, so they get half a grace. But they could be honest, and their
//! batches passed over by f lying leaders. So the batches that are here by then are waited for, until f + 1
//! leaders have had a turn.
//!
//! From version 4, a validator that finds itself [outpaced](super::lag) in an epoch's last seconds *abstains*. It sends
//! the senders of claims elsewhere, those that it holds too, and so nobody need wait for it. It may do so only before
//! the end, which leaves them the whole grace.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_engine::{Block, Committee, Quorum, SILENCE, Watch};
use tollgate_ledger::{Closing, Ledger};
use tollgate_protocol::{Digest, Epoch, Signed, Timestamp, ValidatorId, Version, codec};

use crate::admission::backlog::Sighting;
use crate::admission::lag;
use crate::admission::proposals::Proposals;
use crate::admission::service::Admission;
use crate::context::Context;
use crate::mempool::dissemination::Mempool;
use crate::storage::disk::ABSTENTION_FILE;
use crate::sync::peers::Peers;
use crate::wire::grace::{After, Drained, EpochEnd, Word};
use crate::wire::message::PeerMessage;

/// How often the rule is applied in a grace, besides whenever a word or a block comes.
const POLL: Duration = Duration::from_millis(20);
/// In case a word was lost, or its hearer has restarted.
const REPEAT_EVERY: Duration = Duration::from_secs(1);
/// Relays find out who is up in an epoch's last 6 s, so they may still call one that has been silent for this long.
const JUST_GONE: Duration = Duration::from_secs(8);
/// A member that has not voted for this long, nor spoken of this grace, is catching up. It takes no claims meanwhile.
const VOTED_WITHIN: Duration = Duration::from_secs(2);
/// For how long relays may look for a live validator, in quarters of a grace, when both that they try have just gone.
const FAILOVER_QUARTERS: u32 = 9;
/// For how long after the cutoff a leader that has batches waits for the signatures, in tenths of a grace. Later ones
/// may themselves be waiting for a block.
const LEADER_WAITS_TENTHS: u32 = 3;
/// From how long before the end a validator may abstain. Relays choose theirs in the last 6 s.
const ABSTAINS_WITHIN_MS: u64 = 7_000;
const LAG_POLL: Duration = Duration::from_millis(100);

/// Gives this validator's word, and keeps the others'.
pub struct Grace {
    context: Arc<Context>,
    admission: Arc<Admission>,
    mempool: Arc<Mempool>,
    /// Lock it before the rest.
    ledger: Mutex<LedgerFacts>,
    state: Mutex<State>,
    proposals: Mutex<Proposals>,
    /// The grace from which this validator abstains, until its ledger has settled that epoch or postponed the end.
    abstention: Watch<Option<EpochEnd>>,
    /// The last from which it did before it started. Its signature for that is still good.
    stored_abstention: Option<EpochEnd>,
    news: Notify,
}

/// What the last block that was executed has left.
#[derive(Default)]
struct LedgerFacts {
    time: Timestamp,
    closing: Option<Closing>,
    /// The same for the running epoch, if the next grace is its.
    coming: Option<Closing>,
    /// The roster's size.
    relays: usize,
}

#[derive(Default)]
struct State {
    round: Option<Round>,
    /// Each member's newest, this validator's included. A peer's may be about an end that is not seen here yet.
    words: BTreeMap<ValidatorId, Word>,
    /// When each leader's last block of this grace was executed.
    leaders: BTreeMap<ValidatorId, Duration>,
}

struct Round {
    of: EpochEnd,
    /// Where this validator stands. It never goes back.
    stage: Stage,
    /// When the ledger said that the grace had lasted its longest.
    overdue_at: Option<Duration>,
    /// When this validator and a quorum were clear.
    agreed_at: Option<Duration>,
    polled_at: Duration,
    /// When it last ran again after being frozen, with claims unread in its sockets.
    thawed_at: Option<Duration>,
    /// From when the signatures are on their way, until this validator would no longer wait for them if it led.
    signatures_due: Option<Range<Duration>>,
}

/// What the rule goes by.
struct Facts<'a> {
    me: ValidatorId,
    committee: &'a Committee,
    now: Duration,
    /// The [`Backlog::unit`](super::backlog::Backlog::unit) of waiting.
    unit: Duration,
    ended: Duration,
    cutoff: Duration,
    /// When the oldest claims came that are waited for here.
    oldest_claims: Option<Duration>,
    /// When the oldest batch came that an honest leader would name.
    oldest_batch: Option<Duration>,
    /// For how long each peer has sent nothing at all.
    silences: BTreeMap<ValidatorId, Duration>,
    catching_up: BTreeSet<ValidatorId>,
    /// Those whose last word was an abstention.
    abstainers: BTreeSet<ValidatorId>,
    /// Late claims here may move the cutoff, once they are executed.
    may_be_crowded: bool,
    /// What completes the claims which came by some time, unless they could still move the cutoff.
    ordered_by: &'a (dyn Fn(Duration, EpochEnd) -> Option<After> + Sync),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Waiting,
    Ordered(After),
    Clear,
    Signed,
}

impl Grace {
    pub fn start(
        context: &Arc<Context>,
        admission: Arc<Admission>,
        mempool: Arc<Mempool>,
        peers: Arc<Peers>,
    ) -> Arc<Self> {
        let stored = context.disk.load(ABSTENTION_FILE);
        let grace = Arc::new(Self {
            stored_abstention: stored.and_then(|bytes| codec::decode_stored(&bytes).ok()),
            context: context.clone(),
            admission,
            mempool,
            ledger: Mutex::default(),
            state: Mutex::default(),
            proposals: Mutex::default(),
            abstention: Watch::default(),
            news: Notify::new(),
        });
        context.spawn(grace.clone().speak());
        context.spawn(grace.clone().abstain_when_outpaced(peers));
        grace
    }

    /// Follows the ledger, after a block by this leader or a jump to a snapshot.
    pub fn follow(&self, ledger: &Ledger, leader: Option<ValidatorId>) {
        let tip = ledger.checkpoint();
        let running = tip.filter(|_| !ledger.in_grace());
        let mut facts = self.ledger.lock();
        *facts = LedgerFacts {
            time: tip.map_or(Timestamp(0), |tip| tip.time),
            closing: ledger.closing(),
            coming: running.map(|tip| Closing {
                epoch: tip.epoch,
                end: tip.epoch_ends,
                is_overdue: false,
            }),
            relays: ledger.draw().map_or(0, |draw| draw.roster().relays.len()),
        };
        let next = facts.closing.or(facts.coming).map(EpochEnd::from);
        let before = self.abstention.get();
        let abstention = next.filter(|_| next == before || next == self.stored_abstention);
        if abstention != before {
            self.abstention.set(abstention);
        }
        self.turn_to(&facts, leader);
        self.news.notify_one();
    }

    /// Returns once this validator abstains from the grace of an epoch that passes this test.
    pub async fn until_abstaining(&self, concerns: impl Fn(Epoch) -> bool) {
        self.abstention.until(|of| of.is_some_and(|of| concerns(of.epoch))).await;
    }

    /// Whether it abstains from any grace.
    pub fn is_abstaining(&self) -> bool {
        self.abstention.get().is_some()
    }

    /// Takes note of a proposed block.
    pub fn see(&self, block: &Block, digest: Digest, parent: Digest) {
        self.proposals.lock().insert(digest, parent, block);
        self.news.notify_one();
    }

    /// Takes note of a quorum's votes for one.
    pub fn see_quorum(&self, digest: Digest, quorum: Quorum) {
        self.proposals.lock().mark(digest, quorum, self.context.now());
        self.news.notify_one();
    }

    /// Takes a peer's word.
    pub fn hear(&self, from: ValidatorId, word: Word) {
        let context = &self.context;
        let is_repeat = self.state.lock().words.get(&from) == Some(&word);
        if is_repeat || !context.committee().contains(from) {
            return;
        }
        if let Word::Signed(signed) = &word
            && (signed.signer::<ValidatorId>() != from
                || !signed.unverified().after.is_allowed(context.tip().version)
                || signed.verify(context.network.id()).is_err())
        {
            return;
        }
        self.keep(from, word);
        self.news.notify_one();
    }

    /// Whether the signatures that would let this validator's block settle the epoch are due, and not all here.
    ///
    /// They come a `step` after the cutoff, so a block from over a step before it leaves the next leader in time.
    pub fn are_signatures_due(&self, step: Duration) -> bool {
        let now = self.context.now();
        let is_due = |round: &&Round| {
            round
                .signatures_due
                .as_ref()
                .is_some_and(|due| due.start <= now + step && now < due.end)
        };
        let Some(of) = self.state.lock().round.as_ref().filter(is_due).map(|round| round.of) else {
            return false;
        };
        let committee = self.context.committee();
        let can_meet = |after: &After| {
            after.batches().iter().all(|batch| self.mempool.can_complete(*batch, &committee))
        };
        // Before version 4, a block that waits would hold up the batches that the signatures wait for.
        self.context.tip().version >= Version::FOURTH
            && !of.is_drained(&self.signatures(&committee), &committee, can_meet)
    }

    /// Members' newest signatures for the end of this grace, or none if they are no quorum.
    pub fn signatures(&self, committee: &Committee) -> Vec<Signed<Drained>> {
        let state = self.state.lock();
        let signature = |member| match state.word_of(member)? {
            Word::Signed(signed) => Some(signed.clone()),
            Word::Waiting(_) => None,
        };
        let members = committee.members().iter().copied();
        let signatures = Vec::from_iter(members.filter_map(signature));
        if signatures.len() >= committee.quorum() { signatures } else { Vec::new() }
    }

    fn keep(&self, from: ValidatorId, word: Word) {
        let is_signed = matches!(word, Word::Signed(_));
        self.state.lock().words.insert(from, word);
        if is_signed {
            self.context.engine.wake();
        }
    }

    /// Turns to the grace that the ledger is in, or that a final block will begin.
    ///
    /// That block may yet turn out to end an outage, which postpones the end. What was said of the old one is then void.
    fn turn_to(&self, ledger: &LedgerFacts, leader: Option<ValidatorId>) {
        let context = &self.context;
        let next = ledger.closing.or(ledger.coming);
        let past = next.and_then(|next| self.proposals.lock().first_final_from(next.end));
        let closing = ledger.closing.or(ledger.coming.filter(|_| past.is_some()));
        let (time, notarized_at) = past.unwrap_or((ledger.time, None));
        let sighting = Sighting { time, notarized_at, clock: context.host.now() };
        let end = closing.map(|closing| closing.end);
        let least = Duration::from_millis(context.network.params().grace_ms);
        let now = context.now();
        self.admission.backlog(|backlog| backlog.follow(end, ledger.relays, least, now, sighting));
        self.state.lock().follow(closing, leader, now);
    }

    /// What completes the claims that came here by the cutoff.
    fn ordered_by(&self, cutoff: Duration, of: EpochEnd, members: usize) -> Option<After> {
        let mut batches = self.admission.batches_with_claims(cutoff, members)?;
        let block = self.proposals.lock().cover(&mut batches, of.end);
        let after = match batches.is_empty() {
            true => After::Block(block?),
            false => After::Batches(block, batches.into_iter().collect()),
        };
        after.is_allowed(self.context.tip().version).then_some(after)
    }

    /// The coming grace, if this validator could still abstain from it.
    fn may_abstain_from(&self, ledger: &LedgerFacts) -> Option<EpochEnd> {
        let context = &self.context;
        let of = EpochEnd::from(ledger.coming?);
        let lead_ms = ABSTAINS_WITHIN_MS.min(context.network.params().epoch_ms / 3);
        let is_time = (1..=lead_ms).contains(&of.end.ms_since(context.host.now()));
        if !is_time || self.is_abstaining() || context.tip().version < Version::FOURTH {
            return None;
        }
        let committee = context.committee();
        let state = self.state.lock();
        let has_room = state.abstainers(of, &committee).len() < committee.max_faults();
        (state.round.is_none() && has_room && committee.contains(context.me)).then_some(of)
    }

    async fn abstain_when_outpaced(self: Arc<Self>, peers: Arc<Peers>) {
        loop {
            self.context.host.sleep(LAG_POLL).await;
            let Some(of) = self.may_abstain_from(&self.ledger.lock()) else { continue };
            if !lag::is_outpaced(&self.context, &peers).await {
                continue;
            }
            let disk = self.context.disk.clone();
            let store = move || disk.write(ABSTENTION_FILE, &codec::encode(&of));
            self.context.host.compute(store).await;
            let ledger = self.ledger.lock();
            if self.may_abstain_from(&ledger) == Some(of) {
                tracing::info!(epoch = %of.epoch, "too far behind to take this epoch's last claims");
                self.abstention.set(Some(of));
                self.news.notify_one();
            }
        }
    }

    /// Tells the members this statement, or else that this validator abstains or waits.
    fn say(&self, of: EpochEnd, statement: Option<Drained>, committee: &Committee) {
        let context = &self.context;
        let abstention = (self.abstention.get() == Some(of)).then(|| Drained::abstention(of));
        let word = statement.or(abstention).map_or(Word::Waiting(of), |statement| {
            Word::Signed(Signed::new(context.network.id(), &context.key, statement))
        });
        context.send(committee.members(), &PeerMessage::Grace(word.clone()));
        self.keep(context.me, word);
    }

    async fn speak(self: Arc<Self>) {
        let Self { context, admission, mempool, .. } = &*self;
        let mut said = None;
        let mut said_at = Duration::ZERO;
        loop {
            self.turn_to(&self.ledger.lock(), None);
            let now = context.now();
            let Some(of) = self.state.lock().round.as_ref().map(|round| round.of) else {
                if let Some(of) = self.abstention.get() {
                    let stands = Some((of, Stage::Waiting, None));
                    if said != stands || now >= said_at + REPEAT_EVERY {
                        self.say(of, None, &context.committee());
                        said = stands;
                        said_at = now;
                    }
                }
                self.news.notified().await;
                continue;
            };
            let committee = context.committee();
            let abstainers = self.state.lock().abstainers(of, &committee);
            let silence = |&member| Some((member, context.engine.silence(member)?));
            let silences = committee.members().iter().filter_map(silence).collect();
            let is_idle = |&member: &ValidatorId| {
                !context.engine.has_voted_within(member, VOTED_WITHIN)
                    && self.state.lock().word_of(member).is_none()
            };
            let catching_up = committee.members().iter().copied().filter(is_idle).collect();
            let oldest_batch = mempool.oldest_nameable();
            let members = committee.members().len();
            let ordered_by = |cutoff, of| self.ordered_by(cutoff, of, members);
            // First, since a submission has its ticket before it leaves those.
            let oldest_unread = admission.unread.oldest();
            let facts = admission.backlog(|backlog| {
                let (ended, cutoff) = backlog.span()?;
                Some(Facts {
                    me: context.me,
                    committee: &committee,
                    now,
                    unit: backlog.unit(),
                    ended,
                    cutoff,
                    oldest_claims: backlog.oldest().into_iter().chain(oldest_unread).min(),
                    oldest_batch,
                    silences,
                    catching_up,
                    abstainers,
                    may_be_crowded: backlog.may_be_crowded(members),
                    ordered_by: &ordered_by,
                })
            });
            let grounds = facts.as_ref().map(|it| (it.cutoff - it.ended, it.may_be_crowded));
            let stands = facts.and_then(|facts| {
                let (of, stage) = self.state.lock().poll(&facts)?;
                let statement = stage.statement(of, &facts);
                Some((of, stage, statement))
            });
            if let Some((of, stage, statement)) = &stands
                && committee.contains(context.me)
                && (said != stands || now >= said_at + REPEAT_EVERY)
            {
                if said != stands {
                    let after_ms = context.host.now().ms_since(of.end);
                    tracing::debug!(epoch = %of.epoch, ?stage, ?grounds, after_ms, "the grace");
                }
                self.say(*of, statement.clone(), &committee);
                said = stands;
                said_at = now;
            }
            // The first signature is what payouts wait for.
            let is_waiting = matches!(said, Some((_, Stage::Waiting, _)));
            context
                .host
                .within(if is_waiting { POLL / 2 } else { POLL }, self.news.notified())
                .await;
        }
    }
}

impl State {
    fn follow(&mut self, closing: Option<Closing>, leader: Option<ValidatorId>, now: Duration) {
        let of = closing.map(EpochEnd::from);
        if of != self.round.as_ref().map(|round| round.of) {
            self.leaders.clear();
            self.round = of.map(|of| Round {
                of,
                stage: Stage::Waiting,
                overdue_at: None,
                agreed_at: None,
                polled_at: now,
                thawed_at: None,
                signatures_due: None,
            });
        }
        let Some((round, closing)) = self.round.as_mut().zip(closing) else { return };
        if closing.is_overdue {
            round.overdue_at.get_or_insert(now);
        }
        self.leaders.extend(leader.map(|leader| (leader, now)));
    }

    /// Where this validator now stands.
    fn poll(&mut self, facts: &Facts) -> Option<(EpochEnd, Stage)> {
        let round = self.round.as_mut()?;
        if facts.now > std::mem::replace(&mut round.polled_at, facts.now) + SILENCE {
            round.thawed_at = Some(facts.now);
        }
        let cutoff = round.cutoff(facts);
        round.signatures_due = match facts.oldest_batch {
            _ if facts.may_be_crowded => None,
            Some(_) => Some(cutoff..cutoff + facts.unit * LEADER_WAITS_TENTHS / 10),
            None => Some(cutoff..Duration::MAX),
        };
        let mut stage = round.stage.clone();
        if stage < Stage::Clear {
            stage = self.own_progress(self.round.as_ref()?, cutoff, facts).unwrap_or(stage);
        }
        if stage == Stage::Clear && self.waits_for_no_peer(facts)? {
            stage = Stage::Signed;
        }
        let round = self.round.as_mut()?;
        round.stage = stage.clone();
        Some((round.of, stage))
    }

    /// How far the claims have got that came here in time, once no more can.
    fn own_progress(&self, round: &Round, cutoff: Duration, facts: &Facts) -> Option<Stage> {
        let has_drained = facts.oldest_claims.is_none_or(|arrived| arrived > cutoff);
        match round.overdue_at {
            Some(since) => {
                (has_drained || self.has_had_honest_leader(since, facts)).then_some(Stage::Clear)
            }
            None if facts.now < cutoff => None,
            None if has_drained => Some(Stage::Clear),
            None => (facts.ordered_by)(cutoff, round.of).map(Stage::Ordered),
        }
    }

    fn waits_for_no_peer(&mut self, facts: &Facts) -> Option<bool> {
        let is_peer = |member: &&ValidatorId| **member != facts.me;
        let has_say = |peer: &&ValidatorId| !facts.abstainers.contains(peer);
        let peers = || facts.committee.members().iter().filter(is_peer).filter(has_say);
        let is_clear = |peer: &ValidatorId| Some(stage_of(self.word_of(*peer)?) >= Stage::Clear);
        let clear = peers().filter(|peer| is_clear(peer) == Some(true)).count();
        let is_held = peers().any(|peer| is_clear(peer) == Some(false) && facts.hears(*peer));
        if clear + 1 < facts.committee.quorum() {
            return Some(false);
        }
        let agreed_at = *self.round.as_mut()?.agreed_at.get_or_insert(facts.now);
        let has_waited = facts.now >= agreed_at + facts.unit / 2
            && (facts.oldest_batch.is_none_or(|arrived| arrived > agreed_at)
                || self.has_had_honest_leader(agreed_at, facts));
        Some(!is_held || has_waited)
    }

    fn has_had_honest_leader(&self, since: Duration, facts: &Facts) -> bool {
        self.leaders.values().filter(|&&led| led > since).count() > facts.committee.max_faults()
    }

    fn abstainers(&self, of: EpochEnd, committee: &Committee) -> BTreeSet<ValidatorId> {
        let abstains = |member: &ValidatorId| {
            self.words.get(member).is_some_and(|word| word.abstains_from(of))
        };
        committee.members().iter().copied().filter(abstains).collect()
    }

    /// What a member has said about this grace.
    fn word_of(&self, member: ValidatorId) -> Option<&Word> {
        let of = self.round.as_ref()?.of;
        self.words.get(&member).filter(|word| word.subject() == of)
    }
}

impl Round {
    /// The backlog's cutoff, or a later one if relays or this validator have been held up.
    fn cutoff(&self, facts: &Facts) -> Duration {
        let mut cutoff = facts.cutoff;
        let has_just_gone = |silence: &&Duration| (SILENCE..JUST_GONE).contains(*silence);
        if facts.silences.values().filter(has_just_gone).count() > 1 {
            cutoff = cutoff.max(facts.ended + facts.unit * FAILOVER_QUARTERS / 4);
        }
        if let Some(thawed_at) = self.thawed_at {
            cutoff = cutoff.max(thawed_at + facts.unit / 2);
        }
        cutoff
    }
}

impl Facts<'_> {
    fn hears(&self, member: ValidatorId) -> bool {
        let is_up = self.silences.get(&member).is_some_and(|silence| *silence < SILENCE);
        // A leader will bring an abstention, however silent its signer has been since.
        member == self.me
            || self.abstainers.contains(&member)
            || (is_up && !self.catching_up.contains(&member))
    }
}

impl Stage {
    /// What a validator signs there.
    fn statement(&self, of: EpochEnd, facts: &Facts) -> Option<Drained> {
        let heard = facts.committee.members().iter().copied().filter(|&it| facts.hears(it));
        let (after, among) = match self {
            Self::Waiting => return None,
            Self::Ordered(after) => (after.clone(), Some(heard)),
            Self::Clear => (After::Nothing, Some(heard)),
            Self::Signed => (After::Nothing, None),
        };
        Some(Drained { of, after, among: among.map(Drained::company) })
    }
}

fn stage_of(word: &Word) -> Stage {
    let Word::Signed(signed) = word else { return Stage::Waiting };
    match signed.unverified() {
        Drained { after: After::Nothing, among: None, .. } => Stage::Signed,
        Drained { after: After::Nothing, .. } => Stage::Clear,
        Drained { after, .. } => Stage::Ordered(after.clone()),
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{NetworkId, SecretKey};

    use super::*;

    const CLOSING: Closing = Closing { epoch: Epoch(3), end: Timestamp(0), is_overdue: false };

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// One grace, as the first of its validators sees it. A block is executed every 200 ms.
    #[derive(Clone, Copy)]
    struct Story {
        validators: usize,
        /// So many peers say `Waiting` until then, and the rest until 1,100 ms.
        holdouts: (usize, u64),
        do_holdouts_abstain: bool,
        /// So many of the others have been silent since this long before the end.
        gone: (usize, u64),
        /// Claims that came here in time are executed then, and proposed 400 ms before.
        executed_ms: u64,
        /// A batch that no leader names came then.
        passed_over_ms: Option<u64>,
        /// How many validators take turns to lead.
        leaders: usize,
        overdue_ms: u64,
        /// This validator is frozen from 500 ms until then.
        thaws_ms: u64,
    }

    const CALM: Story = Story {
        validators: 31,
        holdouts: (0, 0),
        do_holdouts_abstain: false,
        gone: (0, 0),
        executed_ms: 700,
        passed_over_ms: None,
        leaders: 31,
        overdue_ms: 25_000,
        thaws_ms: 0,
    };
    const ORDERED: After = After::Block(Digest::ZERO);
    const NEVER: u64 = 60_000;

    fn signs_ms(story: Story) -> u64 {
        reaches_ms(Stage::Signed, story)
    }

    fn reaches_ms(stage: Stage, story: Story) -> u64 {
        let clear =
            Drained { of: CLOSING.into(), after: After::Nothing, among: Some(Digest::ZERO) };
        let clear = Signed::new(NetworkId([0; 32]), &SecretKey::from_seed([0; 32]), clear);
        let key = |number: usize| SecretKey::from_seed([number as u8; 32]).id();
        let committee = Committee::new(&Vec::from_iter((0..story.validators).map(key))).unwrap();
        let members = committee.members();
        let (holdouts, rest) = members[1..].split_at(story.holdouts.0);
        let (gone, prompt) = rest.split_at(story.gone.0);
        let mut state = State::default();
        for now in (400..NEVER).step_by(20).filter(|now| !(500..story.thaws_ms).contains(now)) {
            if now % 200 == 0 {
                let closing = Closing { is_overdue: now >= story.overdue_ms, ..CLOSING };
                let leader = members[(now / 200) as usize % story.leaders];
                state.follow(Some(closing), Some(leader), ms(now));
            }
            for (peers, until) in [(holdouts, story.holdouts.1), (prompt, 1_100)] {
                let word = match now < until {
                    true => Word::Waiting(CLOSING.into()),
                    false => Word::Signed(clear.clone()),
                };
                state.words.extend(peers.iter().map(|&peer| (peer, word.clone())));
            }
            let silence = |peer| if gone.contains(&peer) { story.gone.1 + now } else { 0 };
            let facts = Facts {
                me: members[0],
                committee: &committee,
                now: ms(now),
                unit: ms(1_000),
                ended: ms(0),
                cutoff: ms(1_000),
                oldest_claims: (now < story.executed_ms).then_some(ms(200)),
                oldest_batch: story.passed_over_ms.map(ms),
                silences: members[1..].iter().map(|&peer| (peer, ms(silence(peer)))).collect(),
                catching_up: BTreeSet::new(),
                abstainers: holdouts
                    .iter()
                    .copied()
                    .filter(|_| story.do_holdouts_abstain)
                    .collect(),
                may_be_crowded: false,
                ordered_by: &|_, _| (now + 400 >= story.executed_ms).then_some(ORDERED),
            };
            if state.poll(&facts).unwrap().1 >= stage {
                return now;
            }
        }
        NEVER
    }

    #[test]
    fn a_grace_is_as_long_for_a_large_committee_as_for_a_small_one() {
        let signs = [4, 31].map(|validators| signs_ms(Story { validators, leaders: 4, ..CALM }));
        assert_eq!(signs, [1_100, 1_100]);
    }

    #[test]
    fn a_validator_signs_for_a_proposed_block_but_never_before_its_cutoff() {
        let ordered = |story| reaches_ms(Stage::Ordered(ORDERED), story);
        assert_eq!(ordered(Story { executed_ms: 1_200, ..CALM }), 1_000);
        assert_eq!(ordered(Story { executed_ms: 1_800, ..CALM }), 1_400);
        assert_eq!(ordered(Story { executed_ms: 2_400, gone: (10, 0), ..CALM }), 2_260);
    }

    #[test]
    fn a_third_of_the_validators_delay_an_epoch_briefly_and_more_for_as_long_as_they_say() {
        assert_eq!(signs_ms(Story { holdouts: (10, NEVER), ..CALM }), 1_600);
        assert_eq!(signs_ms(Story { holdouts: (11, 20_000), ..CALM }), 20_000);
    }

    #[test]
    fn abstainers_are_not_waited_for_unless_there_is_no_quorum_without_them() {
        let signs = |holdouts| signs_ms(Story { holdouts, do_holdouts_abstain: true, ..CALM });
        assert_eq!([signs((10, NEVER)), signs((11, 0))], [1_100, NEVER]);
    }

    #[test]
    fn one_validators_real_backlog_drains_although_the_others_have_none() {
        assert_eq!(signs_ms(Story { holdouts: (1, 1_400), ..CALM }), 1_400);
        let long = Story { holdouts: (1, 3_000), passed_over_ms: Some(900), ..CALM };
        assert_eq!(signs_ms(long), 3_000);
    }

    #[test]
    fn liars_who_make_every_block_cannot_end_the_grace_before_an_honest_leader_has_had_its_say() {
        let censored = Story { holdouts: (1, NEVER), passed_over_ms: Some(900), ..CALM };
        assert_eq!(signs_ms(Story { leaders: 10, ..censored }), NEVER);
        assert_eq!(signs_ms(censored), 3_200);
        assert_eq!(signs_ms(Story { leaders: 10, executed_ms: NEVER, ..CALM }), NEVER);
    }

    #[test]
    fn peers_who_deny_a_backlog_cannot_cut_it_off_but_the_bound_does() {
        assert_eq!(signs_ms(Story { executed_ms: 9_000, ..CALM }), 9_000);
        assert_eq!(signs_ms(Story { executed_ms: NEVER, ..CALM }), 25_000 + 11 * 200);
    }

    #[test]
    fn relays_get_longer_only_if_both_validators_that_they_try_may_have_just_gone() {
        let signs = [(1, 0), (10, 0), (10, 20_000)].map(|gone| signs_ms(Story { gone, ..CALM }));
        assert_eq!(signs, [1_100, 2_260, 1_100]);
    }

    #[test]
    fn a_validator_that_was_frozen_first_reads_what_came_meanwhile() {
        assert_eq!(signs_ms(Story { thaws_ms: 3_000, ..CALM }), 3_500);
    }
}
