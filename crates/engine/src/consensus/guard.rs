//! The amnesia guard: a validator never contradicts a vote that its disk has forgotten.
//!
//! No disk can tell that it is an old copy, so every start is suspect. A validator draws a fresh
//! *recovery nonce*, and stays silent while it follows the log. It may vote again in one of three ways.
//!
//! 1. **Recovered.** Leaders copy recovery nonces into their blocks. A block with this one was proposed
//!    after the start, so once it is final, every view that this validator can have voted in is over.
//!    This trusts no disk, clock or peer, and takes about a second.
//! 2. **Confirmed by peers.** If the log stands still, this validator's vote may be what it lacks, as after
//!    a power cut. Peers answer a recovery nonce with the last votes that they had from its sender. If a
//!    quorum has answered, and the journal has all of those votes, the disk is believed. The votes
//!    are signed, so a liar cannot invent one to keep a validator silent.
//! 3. **Restored from peers.** If votes are missing, the validator counts as faulty, and waits to recover.
//!    But if the log stays still although *every* member answers, its vote is needed after all.
//!    It then goes on from the peers' copies, and signs nothing against them.
//!
//! Old disks all agree with each other, so the last two also need the application's [consent](crate::Application::may_vote),
//! which rests on what others than validators remember. A peer that only says that it is further on may be lying,
//! so it gets a limited time in which to prove that.
//!
//! In the last two, a lost vote may have reached only validators who are away. The disk then looks
//! exactly like a good one, so the validator votes within [`VotingLimits`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use commonware_codec::{Copying, DecodeExt};
use commonware_consensus::Roundable;
use commonware_cryptography::blake3::Digest;
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use tollgate_protocol::ValidatorId;

use super::gossip::PeerStatus;
use super::limits::VotingLimits;
use super::memory::{Memory, Past};
use super::{Run, Runtime, Scheme, Vote};
use crate::failure::Failure;
use crate::{Committee, EngineState, Standstill};

/// Long enough for the others to get past a dead leader, for every live peer to reconnect, and for a later
/// committee to show its list.
const CONFIRM_AFTER: Duration = Duration::from_secs(3);
const RESTORE_AFTER: Duration = Duration::from_secs(10);
/// One peer's word for a pruned log is followed up after 3 s, and a question to a silent peer may take 5 s more.
const PROVE_WITHIN: Duration = Duration::from_secs(10);
/// A liar could show every vote that a wiped validator ever cast. Only the last ones matter.
const MAX_FORGOTTEN: usize = 256;
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Under what conditions a validator may vote.
#[derive(Default)]
pub(super) struct VotingPermit {
    forgotten: Arc<[Vote]>,
    /// When it was let in without having recovered.
    confirmed: Option<Duration>,
}

/// Waits until it is safe to vote, in the term of the validator's position and above its last
/// finalization.
pub(super) async fn clear<E: Runtime>(
    run: &Run,
    memory: &Memory<E>,
    past: Past,
) -> Result<VotingPermit, Failure> {
    let shared = &run.shared;
    let mut forgotten = Vec::new();
    learn(run, &past, &mut forgotten, &memory.forgotten().await);
    let mut still = Stall { height: 0, since: shared.host.uptime(), claims: BTreeMap::new() };
    loop {
        let at = shared.position.get();
        if shared.progress.read(|now| now.recovered.is_some_and(|height| height <= at.height())) {
            return Ok(VotingPermit::default());
        }
        let answers = answers(run, at.committee());
        let known = forgotten.len();
        for (_, votes) in answers.iter().flat_map(|report| &report.echo) {
            learn(run, &past, &mut forgotten, votes);
        }
        if forgotten.len() > known {
            tracing::warn!(lost = forgotten.len(), "this validator has lost votes, and must wait");
            memory.keep_forgotten(&forgotten).await?;
            continue;
        }
        let voted = forgotten.iter().map(Roundable::round).chain([past.settled]);
        let last_term = voted.map(|round| round.epoch().get()).max().unwrap_or_default();
        let everyone = answers.len() + 1 == at.committee().members().len();
        let running = answers.iter().filter(|answer| answer.recovered).count();
        let voters = answers.iter().filter(|answer| answer.voting).count();
        let max_faults = at.committee().max_faults();
        let is_cold = running <= max_faults;
        let lasted = still.lasted(run, &at, last_term, answers.len());
        let standstill = lasted.map(|lasted| Standstill {
            lasted,
            is_cold,
            has_everyone: everyone,
            voters,
            max_faults,
        });
        shared.progress.update(|progress| progress.standstill = standstill);
        if let Some(lasted) = lasted
            && at.committee().contains(shared.me)
            && shared.application.may_vote()
        {
            let needed = voters < at.committee().quorum();
            // Members who have all just started may all be old copies.
            let is_current = at.height() == 0 || answers.iter().any(|answer| answer.recovered);
            let confirmed = Some(shared.host.uptime());
            if forgotten.is_empty()
                && ((everyone && needed && is_current) || lasted >= CONFIRM_AFTER)
            {
                tracing::info!(
                    "voting again: no block is being finalized, and peers confirm that no vote was lost"
                );
                return Ok(VotingPermit { forgotten: forgotten.into(), confirmed });
            }
            if everyone && lasted >= RESTORE_AFTER {
                tracing::warn!(
                    "voting again: no block is being finalized, so peers' copies replace the votes that were lost"
                );
                return Ok(VotingPermit { forgotten: forgotten.into(), confirmed });
            }
        }
        shared.host.sleep(LOOK_EVERY).await;
    }
}

impl VotingPermit {
    /// The limits in the term of this position, unless every earlier life ended before it began.
    fn limits(&self, run: &Run, at: &EngineState, final_view: u64) -> Option<VotingLimits> {
        let recovered = run.shared.progress.read(|now| now.recovered);
        let outlived = recovered.is_some_and(|height| height / at.term_blocks() < at.term());
        self.confirmed.filter(|_| !outlived).map(|since| VotingLimits {
            peer_votes: run.peer_votes.clone(),
            host: run.shared.host.clone(),
            committee: at.committee().clone(),
            term: at.term(),
            final_view,
            since,
        })
    }

    /// A signer that keeps to these conditions, in a term that is final up to `final_view`.
    pub fn restrict(&self, run: &Run, at: &EngineState, final_view: u64, scheme: Scheme) -> Scheme {
        scheme.guarded(self.forgotten.clone(), self.limits(run, at, final_view))
    }
}

struct Stall {
    height: u64,
    since: Duration,
    /// When each peer first said that it has a final block above that height.
    claims: BTreeMap<ValidatorId, Duration>,
}

impl Stall {
    /// For how long this validator has been at the end of a still log, with a quorum answering.
    fn lasted(
        &mut self,
        run: &Run,
        at: &EngineState,
        last_term: u64,
        answers: usize,
    ) -> Option<Duration> {
        let progress = run.shared.progress.get();
        let now = run.shared.host.uptime();
        let reached = progress.finalized.max(progress.heard);
        let behind = at.height() < reached || at.term() < last_term;
        let heard = !behind && answers + 1 >= at.committee().quorum();
        if at.height() != self.height {
            *self = Self { height: at.height(), since: now, claims: BTreeMap::new() };
        } else if !heard {
            self.since = now;
        }
        for (peer, report) in run.reports() {
            if report.finalized > at.height() {
                self.claims.entry(peer).or_insert(now);
            }
        }
        let awaits_proof = self.claims.values().any(|&claimed| now < claimed + PROVE_WITHIN);
        (heard && !awaits_proof).then(|| now - self.since)
    }
}

/// Adds to `forgotten` those of these votes that are this validator's, and should be in its journal.
fn learn(run: &Run, past: &Past, forgotten: &mut Vec<Vote>, shown: &[Vec<u8>]) {
    for vote in shown.iter().filter_map(|vote| Vote::decode(Copying(vote)).ok()) {
        if vote.round() > past.settled
            && !past.votes.iter().chain(&*forgotten).any(|known| same(known, &vote))
        {
            if !is_mine(run, &vote) {
                // No honest peer would show it, so the rest are not worth checking.
                return;
            }
            if forgotten.len() < MAX_FORGOTTEN {
                forgotten.push(vote);
            } else if let Some(oldest) = forgotten.iter_mut().min_by_key(|known| known.round())
                && oldest.round() < vote.round()
            {
                *oldest = vote;
            }
        }
    }
}

/// The members' reports that were written after they had heard this run's recovery nonce. A member on a dropped branch
/// counts as absent: the votes that it remembers were cast there.
fn answers(run: &Run, committee: &Committee) -> Vec<PeerStatus> {
    let answers =
        |report: &PeerStatus| report.echo.as_ref().is_some_and(|echo| echo.0 == run.nonce);
    (run.reports().into_iter())
        .filter(|(peer, report)| {
            committee.contains(*peer) && answers(report) && run.shares_branch(*peer)
        })
        .map(|(_, report)| report)
        .collect()
}

/// Whether two votes say the same. A signature does not cover the signer's index, so that is left out.
fn same(a: &Vote, b: &Vote) -> bool {
    match (a, b) {
        (Vote::Notarize(a), Vote::Notarize(b)) => a.proposal == b.proposal,
        (Vote::Nullify(a), Vote::Nullify(b)) => a.round == b.round,
        (Vote::Finalize(a), Vote::Finalize(b)) => a.proposal == b.proposal,
        _ => false,
    }
}

fn is_mine(run: &Run, vote: &Vote) -> bool {
    let Some(alone) = Committee::new(&[run.shared.me]) else { return false };
    // The vote may be from a term whose committee is not known here.
    let scheme = Scheme::verifier(run.shared.log, &alone);
    let rng = &mut rand::rng();
    let first = Participant::new(0);
    match &signed_as(vote.clone(), first) {
        Vote::Notarize(vote) => vote.verify(rng, &scheme, &Sequential),
        Vote::Nullify(vote) => vote.verify::<_, Digest>(rng, &scheme, &Sequential),
        Vote::Finalize(vote) => vote.verify(rng, &scheme, &Sequential),
    }
}

fn signed_as(mut vote: Vote, index: Participant) -> Vote {
    match &mut vote {
        Vote::Notarize(vote) => vote.attestation.signer = index,
        Vote::Nullify(vote) => vote.attestation.signer = index,
        Vote::Finalize(vote) => vote.attestation.signer = index,
    }
    vote
}
