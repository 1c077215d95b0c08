//! Runs simplex in each term whose committee this validator is in.
//!
//! Simplex's timeouts are fixed, and ours are short so that a dead leader costs little. If slow
//! links or disks make every view miss them, nothing would ever be final. So simplex is then
//! restarted with its timeouts doubled, and each term that ends halves them again. They are doubled twice
//! if giving up on a view takes longer than waiting for it, since each try then costs half a minute.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use commonware_actor::Feedback;
use commonware_codec::{Copying, DecodeExt, Encode, FixedSize};
use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::elector::{self, Elector, RoundRobin, RoundRobinElector};
use commonware_consensus::simplex::types::{Activity, Nullify};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, FixedEpocher, Height, Round, View, ViewDelta};
use commonware_consensus::{Epochable, Reporter};
use commonware_cryptography::Sha256;
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::certificate::Attestation;
use commonware_cryptography::ed25519::Signature;
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::{NZDuration, Participant};
use parking_lot::Mutex;

use super::builder::Builder;
use super::memory::{Memory, Past, journal_partition};
use super::{BUFFER_BYTES, MAILBOX, Marshal, Run, Runtime, Scheme, Vote, guard};
use crate::failure::Failure;
use crate::net::{Link, Topic};
use crate::{Committee, EngineState};

const MAX_DOUBLINGS: u32 = 4;

/// Passes simplex's news on to the marshal, and notes whose turn it is.
#[derive(Clone)]
struct Follower<R> {
    marshal: R,
    run: Arc<Run>,
    committee: Committee,
    elector: RoundRobinElector<Scheme>,
    round: Arc<Mutex<Round>>,
}

/// Ends only in failure.
pub(super) async fn vote<E: Runtime>(
    context: E,
    run: &Arc<Run>,
    marshal: &Marshal,
    (memory, past): (&Memory<E>, Past),
) -> Result<Infallible, Failure> {
    let shared = &run.shared;
    let permit = guard::clear(run, memory, past).await?;
    let mut doublings = 0;
    loop {
        let at = shared.position.get();
        let term_over = shared.position.until(|now| now.term() != at.term());
        let scheme =
            Scheme::signer(shared.network.genesis_hash(), at.committee(), &shared.identity);
        let scheme = scheme.map(|scheme| permit.restrict(run, &at, scheme));
        let (Some(scheme), Some(floor)) = (scheme, floor(run, marshal, &at).await) else {
            shared.progress.update(|progress| (progress.voting, progress.leader) = (false, None));
            term_over.await;
            continue;
        };
        memory.enter(at.term()).await?;
        let timeout = shared.timing.leader_timeout * (1 << doublings);
        introduce_voters(run, at.term());
        let mut simplex = start(context.child("term"), run, marshal, &at, scheme, floor, timeout);
        shared.progress.update(|progress| progress.voting = true);
        tokio::select! {
            biased;
            () = term_over => {
                simplex.abort();
                doublings = u32::saturating_sub(doublings, 1);
            }
            lengths = too_hasty(run, at.committee(), timeout), if doublings < MAX_DOUBLINGS => {
                tracing::warn!(?timeout, ?lengths, "every view times out, so the timeouts are doubled");
                simplex.abort();
                memory.released(run).await;
                doublings = (doublings + steps(timeout, &lengths)).min(MAX_DOUBLINGS);
            }
            _ = &mut simplex => return Err(Failure::Other("simplex stopped".into())),
        }
    }
}

/// Tells a new simplex which members are voting, since it skips a leader that it has not heard from.
///
/// Otherwise a validator would skip whoever was not in its first quorum. If half do, the view has a quorum for
/// nothing until it times out. Simplex takes any vote as a sign of life, and ignores one for view 0 unchecked.
fn introduce_voters(run: &Run, term: u64) {
    let signature = Signature::decode(Copying(&[0; Signature::SIZE])).expect("it has that length");
    let attestation = Attestation { signer: Participant::new(0), signature: signature.into() };
    let round = Round::new(Epoch::new(term), View::zero());
    let sign_of_life = Vote::Nullify(Nullify { round, attestation }).encode();
    let votes = run.shared.mux.term_queue(term, Topic::Votes);
    for (peer, _) in run.reports().into_iter().filter(|(_, report)| report.voting) {
        votes.push(peer, sign_of_life.clone());
    }
}

/// Ends once views have been going by with nothing final, for more than faulty leaders can explain.
/// In a partition no views go by. Returns how long each of those took.
async fn too_hasty(run: &Run, committee: &Committee, timeout: Duration) -> Vec<Duration> {
    let shared = &run.shared;
    let views = committee.max_faults() as u64 + 3;
    loop {
        let (finalized, mut round) = shared.progress.read(|now| (now.finalized, now.round));
        let time_views = async {
            let mut passed = 0;
            let mut lengths = Vec::new();
            while passed < views {
                let began = shared.host.uptime();
                let next =
                    shared.progress.find(|now| (now.round != round).then_some(now.round)).await;
                passed += views_between(round, next);
                round = next;
                lengths.push(shared.host.uptime() - began);
            }
            lengths
        };
        let fruitless = async {
            // Simplex skips some views at once, and a validator that was away jumps over many.
            let least = shared.host.sleep(timeout * 3 / 2 * views as u32);
            let (lengths, ()) = futures::join!(time_views, least);
            shared.host.sleep(2 * timeout).await;
            lengths
        };
        tokio::select! {
            biased;
            () = shared.progress.until(|now| now.finalized != finalized) => {}
            lengths = fruitless => return lengths,
        }
    }
}

/// How many views ended between two rounds, each a term and a view. A term's views count from 1.
fn views_between((term, view): (u64, u64), (next_term, next_view): (u64, u64)) -> u64 {
    next_view.saturating_sub(if next_term == term { view } else { 1 })
}

/// How often to double a timeout, after views of these lengths. One long view is only a partition.
fn steps(timeout: Duration, lengths: &[Duration]) -> u32 {
    let dragged = lengths.iter().filter(|&&length| length > 2 * timeout).count();
    if dragged > 1 && 2 * dragged >= lengths.len() { 2 } else { 1 }
}

/// The last final block of this term, above which votes are cast; or nothing if the term is over.
async fn floor(run: &Run, marshal: &Marshal, at: &EngineState) -> Option<Floor<Scheme, Digest>> {
    let finalized = run.shared.progress.read(|progress| progress.finalized);
    if finalized >= at.term_end() {
        return None;
    }
    Some(match marshal.get_finalization(Height::new(finalized)).await {
        Some(last) if last.epoch().get() == at.term() => Floor::Finalized(last),
        _ => Floor::Genesis(at.term_root()),
    })
}

fn start<E: Runtime>(
    context: E,
    run: &Arc<Run>,
    marshal: &Marshal,
    at: &EngineState,
    scheme: Scheme,
    floor: Floor<Scheme, Digest>,
    leader_timeout: Duration,
) -> Handle<()> {
    let shared = &run.shared;
    let term = at.term();
    let link = |topic| Link::in_term(&shared.mux, topic, term);
    let builder = Builder { run: run.clone(), limits: scheme.limits() };
    let terms = FixedEpocher::new(at.term_blocks());
    let automaton = Inline::new(context.child("inline"), builder, marshal.clone(), terms);
    let rotation = RoundRobin::<Sha256>::default();
    let reporter = Follower {
        marshal: automaton.clone(),
        run: run.clone(),
        committee: at.committee().clone(),
        elector: elector::Config::<Scheme>::build(rotation.clone(), &at.committee().keys()),
        round: Arc::default(),
    };
    let sender = run.clone();
    let committee = at.committee().clone();
    let limits = scheme.limits();
    let votes = link(Topic::Votes).through(move |to, body| {
        sender.outbox.post(&sender.shared.mux, (&committee, limits.as_ref()), to, body);
    });
    let certification_timeout = leader_timeout * 3 / 2;
    let config = simplex::Config {
        scheme,
        elector: rotation,
        blocker: link(Topic::Votes),
        automaton: automaton.clone(),
        relay: automaton,
        reporter,
        track_historical_votes: false,
        strategy: Sequential,
        partition: journal_partition(term),
        mailbox_size: MAILBOX,
        epoch: Epoch::new(term),
        floor,
        replay_buffer: BUFFER_BYTES,
        write_buffer: BUFFER_BYTES,
        page_cache: run.pages.clone(),
        leader_timeout,
        certification_timeout,
        timeout_retry: leader_timeout / 2,
        view_retention: ViewDelta::new(8),
        // The least that simplex allows, so that a dead leader is waited for as seldom as can be.
        skip: SkipPolicy::Enabled {
            timeout: certification_timeout + Duration::from_millis(1),
            budget: SkipBudget::Participants,
        },
        fetch_timeout: NZDuration!(leader_timeout),
        fetch_retry_delay: Duration::from_millis(100),
        forward: ForwardPolicy::Disabled,
    };
    let [votes, certificates, repair] =
        [votes, link(Topic::Certificates), link(Topic::Repair)].map(Link::split);
    simplex::Engine::new(context.child("simplex"), config).start(votes, certificates, repair)
}

impl<R: Reporter<Activity = Activity<Scheme, Digest>>> Reporter for Follower<R> {
    type Activity = R::Activity;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let ended = match &activity {
            Activity::Notarization(certificate) => Some(certificate.round()),
            Activity::Nullification(certificate) => Some(certificate.round()),
            Activity::Finalization(certificate) => Some(certificate.round()),
            _ => None,
        };
        let mut round = self.round.lock();
        if let Some(ended) = ended.filter(|ended| *ended >= *round) {
            *round = Round::new(ended.epoch(), ended.view().next());
            let leader = self.committee.members()[usize::from(self.elector.elect(*round, ()))];
            let entered = (round.epoch().get(), round.view().get());
            self.run
                .shared
                .progress
                .update(|now| (now.round, now.leader) = (now.round.max(entered), Some(leader)));
        }
        self.marshal.report(activity)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_before_some_failed_views_is_not_taken_for_slow_disks() {
        let steps = |ms: &[u64]| {
            steps(
                Duration::from_secs(1),
                &Vec::from_iter(ms.iter().copied().map(Duration::from_millis)),
            )
        };
        assert_eq!([steps(&[40_000, 1_600, 1_600, 1_600]), steps(&[40_000])], [1, 1]);
        assert_eq!(steps(&[1_900, 2_600, 2_900, 2_600]), 2);
    }
}
