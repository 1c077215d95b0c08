//! Runs simplex in each term whose committee this validator is in.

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
use super::pacemaker::{Paced, Pacemaker, Timer};
use super::{BUFFER_BYTES, MAILBOX, Marshal, Run, Runtime, Scheme, Vote, guard};
use crate::failure::Failure;
use crate::net::{Link, Topic};
use crate::{Committee, EngineState, Quorum};

/// Passes simplex's news on to the marshal, and notes whose turn it is.
#[derive(Clone)]
struct Follower<R> {
    marshal: R,
    run: Arc<Run>,
    pacemaker: Arc<Pacemaker>,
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
    loop {
        let at = shared.position.get();
        let term_over = shared.position.until(|now| now.term() != at.term());
        let scheme = Scheme::signer(shared.log, at.committee(), &shared.identity);
        let (Some(scheme), Some(floor)) = (scheme, floor(run, marshal, &at).await) else {
            shared.progress.update(|progress| (progress.voting, progress.leader) = (false, None));
            term_over.await;
            continue;
        };
        let final_view = match &floor {
            Floor::Finalized(last) => last.round().view().get(),
            Floor::Genesis(_) => 0,
        };
        let scheme = permit.restrict(run, &at, final_view, scheme);
        memory.enter(at.term()).await?;
        introduce_voters(run, at.term());
        let mut simplex = start(context.child("term"), run, marshal, &at, scheme, floor);
        shared.progress.update(|progress| progress.voting = true);
        tokio::select! {
            biased;
            () = term_over => simplex.abort(),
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
) -> Handle<()> {
    let shared = &run.shared;
    let term = at.term();
    // Another branch's votes and certificates are genuine, and may be of later views.
    let link = |topic| {
        let run = run.clone();
        Link::in_term(&shared.mux, topic, term).only_from(move |peer| run.shares_branch(peer))
    };
    let builder = Builder { run: run.clone(), limits: scheme.limits() };
    let terms = FixedEpocher::new(at.term_blocks());
    let automaton = Inline::new(context.child("inline"), builder, marshal.clone(), terms);
    let rotation = RoundRobin::<Sha256>::default();
    let pacemaker = Pacemaker::new(run.clone(), at.committee().clone());
    let reporter = Follower {
        pacemaker: pacemaker.clone(),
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
        // Simplex would go on skipping views, and its journal keeps a file open for each until a block is final.
        // It sends its vote to skip again and again, so that one leaves once the halt is over.
        if sender.shared.application.may_vote() {
            sender.outbox.post(&sender.shared.mux, (&committee, limits.as_ref()), to, body);
        }
    });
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
        leader_timeout: Timer::Proposal.placeholder(),
        certification_timeout: Timer::Votes.placeholder(),
        timeout_retry: Timer::Retry.placeholder(),
        view_retention: ViewDelta::new(8),
        // This skips a leader that passes, or was never heard from. The pacemaker skips those that fall silent.
        skip: SkipPolicy::Enabled { timeout: Timer::NEVER, budget: SkipBudget::Participants },
        fetch_timeout: NZDuration!(2 * shared.timing.leader_timeout),
        fetch_retry_delay: Duration::from_millis(100),
        forward: ForwardPolicy::Disabled,
    };
    let [votes, certificates, repair] =
        [votes, link(Topic::Certificates), link(Topic::Repair)].map(Link::split);
    let paced = Paced { inner: context.child("simplex"), own: pacemaker };
    let simplex = simplex::Engine::new(paced, config).start(votes, certificates, repair);
    // The automaton's tasks end with this, their parent. One with a block that was never sent would wait for ever.
    context.spawn(async |_| drop(simplex.await))
}

impl<R: Reporter<Activity = Activity<Scheme, Digest>>> Reporter for Follower<R> {
    type Activity = R::Activity;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let backed = match &activity {
            Activity::Notarization(it) => Some((it.proposal.payload, Quorum::Notarized)),
            Activity::Finalization(it) => Some((it.proposal.payload, Quorum::Finalized)),
            _ => None,
        };
        if let Some((digest, quorum)) = backed {
            self.run.shared.application.see_quorum(tollgate_protocol::Digest(digest.0), quorum);
        }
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
            *self.pacemaker.next_leader.lock() = Some(leader);
            self.run.shared.progress.update(|progress| progress.leader = Some(leader));
        }
        self.marshal.report(activity)
    }
}
