//! The amnesia guard: a validator never contradicts a vote that its disk has forgotten.
//!
//! No disk can tell that it is an old copy, so every start is suspect. A validator draws a fresh
//! *greeting*, and stays silent while it follows the log. It may vote again in one of three ways.
//!
//! 1. **Greeted.** Leaders copy greetings into their blocks. A block with this one was proposed
//!    after the start, so once it is final, every view that this validator can have voted in is over.
//!    This trusts no disk, clock or peer, and takes about a second.
//! 2. **Vouched for.** If the log stands still, this validator's vote may be what it lacks, as after
//!    a power cut. Peers answer a greeting with the last votes that they had from its sender. If a
//!    quorum has answered, and the journal has all of those votes, the disk is believed. The votes
//!    are signed, so a liar cannot invent one to keep a validator silent.
//! 3. **Reminded.** If votes are missing, the validator counts as faulty, and waits to be greeted.
//!    But if the log stays still although *every* member answers, its vote is needed after all.
//!    It then goes on from the peers' copies, and signs nothing against them.
//!
//! In the last two, a lost vote may have reached only validators who are away. The disk then looks
//! exactly like a good one, so the validator votes on a [`Leash`].

use std::sync::Arc;
use std::time::Duration;

use commonware_codec::{Copying, DecodeExt};
use commonware_consensus::Roundable;
use commonware_cryptography::blake3::Digest;
use commonware_parallel::Sequential;
use commonware_utils::Participant;

use super::gossip::Report;
use super::leash::Leash;
use super::memory::{Memory, Past};
use super::{Run, Runtime, Scheme, Vote};
use crate::failure::Failure;
use crate::{Bookmark, Committee};

/// Long enough for the others to get past a dead leader, and for every live peer to reconnect.
const VOUCH_AFTER: Duration = Duration::from_secs(3);
const REMIND_AFTER: Duration = Duration::from_secs(10);
/// A liar could show every vote that a wiped validator ever cast. Only the last ones matter.
const MAX_FORGOTTEN: usize = 256;
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// On what terms a validator may vote.
#[derive(Default)]
pub(super) struct Clearance {
    forgotten: Arc<[Vote]>,
    /// When it was let in without being greeted.
    vouched: Option<Duration>,
}

/// Waits until it is safe to vote, in the era of the validator's position and above its last
/// finalization.
pub(super) async fn clear<E: Runtime>(
    run: &Run,
    memory: &Memory<E>,
    past: Past,
) -> Result<Clearance, Failure> {
    let shared = &run.shared;
    let mut forgotten = Vec::new();
    learn(run, &past, &mut forgotten, &memory.forgotten().await);
    let mut still = Standstill { height: 0, since: shared.host.uptime() };
    loop {
        let at = shared.position.get();
        if shared.progress.read(|now| now.greeted.is_some_and(|height| height <= at.height())) {
            return Ok(Clearance::default());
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
        let last_era = voted.map(|round| round.epoch().get()).max().unwrap_or_default();
        if at.committee().contains(shared.me)
            && let Some(lasted) = still.lasted(run, &at, last_era, answers.len())
        {
            let everyone = answers.len() + 1 == at.committee().members().len();
            let needed = answers.iter().filter(|it| it.voting).count() < at.committee().quorum();
            let vouched = Some(shared.host.uptime());
            if forgotten.is_empty() && ((everyone && needed) || lasted >= VOUCH_AFTER) {
                tracing::info!("the log stands still, and the peers know of no vote not on disk");
                return Ok(Clearance { forgotten: forgotten.into(), vouched });
            }
            if everyone && lasted >= REMIND_AFTER {
                tracing::warn!("the log stands still, so the peers' copies replace the lost votes");
                return Ok(Clearance { forgotten: forgotten.into(), vouched });
            }
        }
        shared.host.sleep(LOOK_EVERY).await;
    }
}

impl Clearance {
    /// The limits in the era of this position, unless every earlier life ended before it began.
    pub fn leash(&self, run: &Run, at: &Bookmark) -> Option<Leash> {
        let greeted = run.shared.progress.read(|now| now.greeted);
        let outlived = greeted.is_some_and(|height| height / at.era_blocks() < at.era());
        self.vouched.filter(|_| !outlived).map(|since| Leash {
            standings: run.standings.clone(),
            host: run.shared.host.clone(),
            committee: at.committee().clone(),
            era: at.era(),
            since,
        })
    }

    /// A signer that keeps to these terms.
    pub fn restrict(&self, run: &Run, at: &Bookmark, scheme: Scheme) -> Scheme {
        scheme.guarded(self.forgotten.clone(), self.leash(run, at))
    }
}

struct Standstill {
    height: u64,
    since: Duration,
}

impl Standstill {
    /// For how long this validator has been at the end of a still log, with a quorum answering.
    fn lasted(
        &mut self,
        run: &Run,
        at: &Bookmark,
        last_era: u64,
        answers: usize,
    ) -> Option<Duration> {
        let progress = run.shared.progress.get();
        let now = run.shared.host.uptime();
        let behind = at.height() < progress.finalized.max(progress.heard) || at.era() < last_era;
        let heard = !behind && answers + 1 >= at.committee().quorum();
        if !heard || at.height() != self.height {
            *self = Self { height: at.height(), since: now };
        }
        heard.then(|| now - self.since)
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

/// The members' reports that were written after they had heard this run's greeting.
fn answers(run: &Run, committee: &Committee) -> Vec<Report> {
    let answers = |report: &Report| report.echo.as_ref().is_some_and(|echo| echo.0 == run.greeting);
    (run.reports().into_iter())
        .filter(|(peer, report)| committee.contains(*peer) && answers(report))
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
    // The vote may be from an era whose committee is not known here.
    let scheme = Scheme::verifier(run.shared.network.genesis_hash(), &alone);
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
