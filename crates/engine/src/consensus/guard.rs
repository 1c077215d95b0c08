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
//!    But if the log stays still although *every* member answers, more than a third have lost their
//!    disks. They write the peers' copies into their journals, and go on from there.

use std::time::Duration;

use commonware_codec::{Copying, DecodeExt};
use commonware_consensus::Roundable;
use commonware_cryptography::blake3::Digest;
use commonware_parallel::Sequential;
use commonware_utils::Participant;

use super::gossip::{Report, TICK};
use super::memory::{Memory, Past};
use super::{Run, Runtime, Scheme, Vote, vote_namespace};
use crate::failure::Failure;
use crate::{Bookmark, Committee};

/// Long enough for the others to get past a dead leader, and for every live peer to reconnect.
const VOUCH_AFTER: Duration = Duration::from_secs(3);
const REMIND_AFTER: Duration = Duration::from_secs(10);

/// Waits until it is safe to vote, in the era of the validator's position and above its last
/// finalization.
pub(super) async fn clear<E: Runtime>(run: &Run, memory: &Memory<E>) -> Result<(), Failure> {
    let past = memory.past(run).await?;
    let greeted = async {
        let height = run.shared.progress.find(|progress| progress.greeted).await;
        run.shared.position.until(|at| at.height() >= height).await;
    };
    let (at, forgotten) = tokio::select! {
        biased;
        () = greeted => return Ok(()),
        found = standstill(run, &past) => found,
    };
    if forgotten.is_empty() {
        tracing::info!("the log stands still, and the peers know of no vote that is not on disk");
        return Ok(());
    }
    tracing::warn!("the log stands still, so voting resumes from the peers' copies of lost votes");
    let Some(index) = at.committee().index(run.shared.me) else { return Ok(()) };
    let votes = (forgotten.into_iter())
        .filter(|vote| vote.round().epoch().get() == at.era())
        .map(|vote| signed_as(vote, Participant::from_usize(index)));
    memory.restore(run, at.era(), votes.collect()).await
}

/// Ends when the log has stood still for long enough, with its position and the votes that were lost.
async fn standstill(run: &Run, past: &Past) -> (Bookmark, Vec<Vote>) {
    let shared = &run.shared;
    let mut forgotten = Vec::new();
    let (mut height, mut since) = (0, shared.host.uptime());
    loop {
        shared.host.sleep(TICK / 5).await;
        let (at, progress, now) =
            (shared.position.get(), shared.progress.get(), shared.host.uptime());
        let committee = at.committee();
        let answers = answers(run, committee);
        for vote in answers.iter().flat_map(|report| &report.echo).flat_map(|(_, votes)| votes) {
            if let Ok(vote) = Vote::decode(Copying(vote))
                && vote.round() > past.settled
                && !past.votes.iter().chain(&forgotten).any(|known| same(known, &vote))
                && is_mine(run, &vote)
            {
                if forgotten.is_empty() {
                    tracing::warn!("this validator has lost votes, and will wait to be greeted");
                }
                forgotten.push(vote);
            }
        }
        let eras = forgotten.iter().map(Roundable::round).chain([past.settled]);
        let behind = at.height() < progress.finalized.max(progress.heard)
            || eras.into_iter().any(|round| round.epoch().get() > at.era());
        let present = answers.len() + 1;
        if behind || at.height() != height || present < committee.quorum() {
            (height, since) = (at.height(), now);
        }
        if behind || present < committee.quorum() || !committee.contains(shared.me) {
            continue;
        }
        let everyone = present == committee.members().len();
        let needed = answers.iter().filter(|report| report.voting).count() < committee.quorum();
        let cleared = if forgotten.is_empty() {
            (everyone && needed) || now - since >= VOUCH_AFTER
        } else {
            everyone && now - since >= REMIND_AFTER
        };
        if cleared {
            return (at, forgotten);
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
    let scheme = Scheme::verifier(&vote_namespace(run.shared.network.id()), alone.keys());
    let (rng, first) = (&mut rand::rng(), Participant::new(0));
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
