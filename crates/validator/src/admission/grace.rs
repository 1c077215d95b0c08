//! When this validator signs that an epoch's grace may end.
//!
//! The ledger settles an epoch in the first block that carries a quorum's signatures. So the grace is no longer
//! for a large committee than for a small one, and neither leaders nor f wrong clocks have a say in it.
//!
//! Each validator tells the others where it stands:
//!
//! 1. [`Word::Waiting`], from when it sees the epoch end.
//! 2. [`Word::Clear`], once its [cutoff](super::backlog) has passed and the claims that came before are executed.
//! 3. [`Word::Signed`], once a quorum is clear and no member that it can hear is still waiting.
//!
//! Those that hold out could all be liars, so they get half a grace. But they could be honest, and their
//! batches passed over by f lying leaders. So the batches that are here by then are waited for, until f + 1
//! leaders have had a turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_engine::{Committee, SILENCE};
use tollgate_ledger::Closing;
use tollgate_protocol::{Signed, ValidatorId};

use crate::admission::service::Admission;
use crate::context::Context;
use crate::mempool::dissemination::Mempool;
use crate::wire::grace::{Drained, Word};
use crate::wire::message::PeerMessage;

/// How often the rule is applied in a grace, besides whenever a word or a block comes.
const POLL: Duration = Duration::from_millis(20);
/// In case a word was lost, or its hearer has restarted.
const REPEAT_EVERY: Duration = Duration::from_secs(1);
/// Relays find out who is up in an epoch's last 6 s, so they may still call one that has been silent for this long.
const JUST_GONE: Duration = Duration::from_secs(8);
/// For how long relays may look for a live validator, in quarters of a grace, when both that they try have just gone.
const FAILOVER_QUARTERS: u32 = 9;

/// Gives this validator's word, and keeps the others'.
#[derive(Default)]
pub struct Grace {
    state: Mutex<State>,
    news: Notify,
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
    of: Drained,
    /// When the ledger said that the grace had lasted its longest.
    overdue_at: Option<Duration>,
    /// When this validator and a quorum were clear.
    agreed_at: Option<Duration>,
    polled_at: Duration,
    /// When it last ran again after being frozen, with claims unread in its sockets.
    thawed_at: Option<Duration>,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Waiting,
    Clear,
    Signed,
}

impl Grace {
    pub fn start(
        context: &Arc<Context>,
        admission: Arc<Admission>,
        mempool: Arc<Mempool>,
    ) -> Arc<Self> {
        let grace = Arc::new(Self::default());
        context.spawn(grace.clone().speak(context.clone(), admission, mempool));
        grace
    }

    /// Follows the ledger, after a block by this leader or a jump to a snapshot.
    pub fn follow(&self, closing: Option<Closing>, leader: Option<ValidatorId>, now: Duration) {
        self.state.lock().follow(closing, leader, now);
        self.news.notify_one();
    }

    /// Takes a peer's word.
    pub fn hear(&self, context: &Context, from: ValidatorId, word: Word) {
        let is_repeat = self.state.lock().words.get(&from) == Some(&word);
        if is_repeat || !context.committee().contains(from) {
            return;
        }
        if let Word::Signed(signed) = &word
            && (signed.signer::<ValidatorId>() != from
                || signed.verify(context.network.id()).is_err())
        {
            return;
        }
        self.keep(context, from, word);
        self.news.notify_one();
    }

    /// A quorum's signatures for the end of this grace, or none.
    pub fn signatures(&self, committee: &Committee) -> Vec<Signed<Drained>> {
        let state = self.state.lock();
        let signature = |member| match state.word_of(member)? {
            Word::Signed(signed) => Some(signed.clone()),
            Word::Waiting(_) | Word::Clear(_) => None,
        };
        let members = committee.members().iter().copied();
        let signatures = Vec::from_iter(members.filter_map(signature).take(committee.quorum()));
        if signatures.len() == committee.quorum() { signatures } else { Vec::new() }
    }

    fn keep(&self, context: &Context, from: ValidatorId, word: Word) {
        let is_signed = stage_of(&word) == Stage::Signed;
        self.state.lock().words.insert(from, word);
        if is_signed {
            context.engine.wake();
        }
    }

    async fn speak(
        self: Arc<Self>,
        context: Arc<Context>,
        admission: Arc<Admission>,
        mempool: Arc<Mempool>,
    ) {
        let mut said = None;
        let mut said_at = Duration::ZERO;
        loop {
            if self.state.lock().round.is_none() {
                self.news.notified().await;
                continue;
            }
            let committee = context.committee();
            let now = context.now();
            let silence = |&member| Some((member, context.engine.silence(member)?));
            let silences = committee.members().iter().filter_map(silence).collect();
            let oldest_batch = mempool.oldest_nameable();
            let facts = admission.backlog(|backlog| {
                let (ended, cutoff) = backlog.span()?;
                Some(Facts {
                    me: context.me,
                    committee: &committee,
                    now,
                    unit: backlog.unit(),
                    ended,
                    cutoff,
                    oldest_claims: backlog.oldest(),
                    oldest_batch,
                    silences,
                })
            });
            let stands = facts.and_then(|facts| self.state.lock().poll(&facts));
            if let Some((of, stage)) = stands
                && committee.contains(context.me)
                && (said != stands || now >= said_at + REPEAT_EVERY)
            {
                let word = match stage {
                    Stage::Waiting => Word::Waiting(of),
                    Stage::Clear => Word::Clear(of),
                    Stage::Signed => {
                        Word::Signed(Signed::new(context.network.id(), &context.key, of))
                    }
                };
                if said != stands {
                    tracing::debug!(epoch = %of.epoch, ?stage, after_ms = context.host.now().ms_since(of.end), "the grace");
                }
                context.send(committee.members(), &PeerMessage::Grace(word.clone()));
                self.keep(&context, context.me, word);
                said = stands;
                said_at = now;
            }
            context.host.within(POLL, self.news.notified()).await;
        }
    }
}

impl State {
    fn follow(&mut self, closing: Option<Closing>, leader: Option<ValidatorId>, now: Duration) {
        let of = closing.map(Drained::from);
        if of != self.round.as_ref().map(|round| round.of) {
            self.leaders.clear();
            self.round = of.map(|of| Round {
                of,
                overdue_at: None,
                agreed_at: None,
                polled_at: now,
                thawed_at: None,
            });
        }
        let Some((round, closing)) = self.round.as_mut().zip(closing) else { return };
        if closing.is_overdue {
            round.overdue_at.get_or_insert(now);
        }
        self.leaders.extend(leader.map(|leader| (leader, now)));
    }

    /// Where this validator now stands, which is never behind its last word.
    fn poll(&mut self, facts: &Facts) -> Option<(Drained, Stage)> {
        let round = self.round.as_mut()?;
        if facts.now > std::mem::replace(&mut round.polled_at, facts.now) + SILENCE {
            round.thawed_at = Some(facts.now);
        }
        let of = round.of;
        let stage = self.word_of(facts.me).map_or(Stage::Waiting, stage_of);
        if stage == Stage::Waiting && !self.is_clear(self.round.as_ref()?, facts) {
            return Some((of, stage));
        }
        let peers = || facts.committee.members().iter().filter(|&&member| member != facts.me);
        let stage_of_peer = |peer: &ValidatorId| self.word_of(*peer).map(stage_of);
        let clear = peers().filter(|peer| stage_of_peer(peer) >= Some(Stage::Clear)).count();
        let is_heard = |peer| facts.silences.get(peer).is_some_and(|silence| *silence < SILENCE);
        let is_held =
            peers().any(|peer| stage_of_peer(peer) == Some(Stage::Waiting) && is_heard(peer));
        if stage < Stage::Signed && clear + 1 < facts.committee.quorum() {
            return Some((of, Stage::Clear));
        }
        let agreed_at = *self.round.as_mut()?.agreed_at.get_or_insert(facts.now);
        let has_waited = facts.now >= agreed_at + facts.unit / 2
            && (facts.oldest_batch.is_none_or(|arrived| arrived > agreed_at)
                || self.has_had_honest_leader(agreed_at, facts));
        Some((of, stage.max(if !is_held || has_waited { Stage::Signed } else { Stage::Clear })))
    }

    fn is_clear(&self, round: &Round, facts: &Facts) -> bool {
        let mut cutoff = facts.cutoff;
        let has_just_gone = |silence: &&Duration| (SILENCE..JUST_GONE).contains(*silence);
        if facts.silences.values().filter(has_just_gone).count() > 1 {
            cutoff = cutoff.max(facts.ended + facts.unit * FAILOVER_QUARTERS / 4);
        }
        if let Some(thawed_at) = round.thawed_at {
            cutoff = cutoff.max(thawed_at + facts.unit / 2);
        }
        let has_drained = facts.oldest_claims.is_none_or(|arrived| arrived > cutoff);
        match round.overdue_at {
            Some(since) => has_drained || self.has_had_honest_leader(since, facts),
            None => has_drained && facts.now >= cutoff,
        }
    }

    fn has_had_honest_leader(&self, since: Duration, facts: &Facts) -> bool {
        self.leaders.values().filter(|&&led| led > since).count() > facts.committee.max_faults()
    }

    /// What a member has said about this grace.
    fn word_of(&self, member: ValidatorId) -> Option<&Word> {
        let of = self.round.as_ref()?.of;
        self.words.get(&member).filter(|word| word.subject() == of)
    }
}

fn stage_of(word: &Word) -> Stage {
    match word {
        Word::Waiting(_) => Stage::Waiting,
        Word::Clear(_) => Stage::Clear,
        Word::Signed(_) => Stage::Signed,
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Epoch, SecretKey, Timestamp};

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
        /// So many of the others have been silent since this long before the end.
        gone: (usize, u64),
        /// Claims that came here in time are executed then.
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
        gone: (0, 0),
        executed_ms: 700,
        passed_over_ms: None,
        leaders: 31,
        overdue_ms: 25_000,
        thaws_ms: 0,
    };
    const NEVER: u64 = 60_000;

    fn signs_ms(story: Story) -> u64 {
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
                let word = if now < until { Word::Waiting } else { Word::Clear };
                state.words.extend(peers.iter().map(|&peer| (peer, word(CLOSING.into()))));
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
            };
            match state.poll(&facts).unwrap() {
                (_, Stage::Signed) => return now,
                (of, Stage::Clear) => drop(state.words.insert(members[0], Word::Clear(of))),
                (_, Stage::Waiting) => {}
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
    fn a_third_of_the_validators_delay_an_epoch_briefly_and_more_for_as_long_as_they_say() {
        assert_eq!(signs_ms(Story { holdouts: (10, NEVER), ..CALM }), 1_600);
        assert_eq!(signs_ms(Story { holdouts: (11, 20_000), ..CALM }), 20_000);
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
