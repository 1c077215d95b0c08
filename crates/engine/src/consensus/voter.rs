//! Runs simplex in each era whose committee this validator is in.
//!
//! Simplex's timeouts are fixed, and ours are short so that a dead leader costs little. If slow
//! links or disks make every view miss them, nothing would ever be final. So simplex is then
//! restarted with its timeouts doubled, and each era that ends halves them again. They are doubled twice
//! if giving up on a view takes longer than waiting for it, since each try then costs half a minute.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use commonware_actor::Feedback;
use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::elector::{self, Elector, RoundRobin, RoundRobinElector};
use commonware_consensus::simplex::types::Activity;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, FixedEpocher, Height, Round, ViewDelta};
use commonware_consensus::{Epochable, Reporter};
use commonware_cryptography::Sha256;
use commonware_cryptography::blake3::Digest;
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::NZDuration;
use parking_lot::Mutex;

use super::builder::Builder;
use super::memory::{Memory, Past, journal_partition};
use super::{BUFFER_BYTES, MAILBOX, Marshal, Run, Runtime, Scheme, guard};
use crate::failure::Failure;
use crate::net::{Lane, Link};
use crate::{Bookmark, Committee};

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
    let clearance = guard::clear(run, memory, past).await?;
    let mut doublings = 0;
    loop {
        let at = shared.position.get();
        let era_over = shared.position.until(|now| now.era() != at.era());
        let scheme = Scheme::signer(shared.network.id(), at.committee(), &shared.identity);
        let scheme = scheme.map(|scheme| clearance.restrict(run, &at, scheme));
        let (Some(scheme), Some(floor)) = (scheme, floor(run, marshal, &at).await) else {
            shared.progress.update(|progress| (progress.voting, progress.leader) = (false, None));
            era_over.await;
            continue;
        };
        memory.enter(at.era()).await?;
        let timeout = shared.timing.leader_timeout * (1 << doublings);
        let mut simplex = start(context.child("era"), run, marshal, &at, scheme, floor, timeout);
        shared.progress.update(|progress| progress.voting = true);
        tokio::select! {
            biased;
            () = era_over => {
                simplex.abort();
                doublings = u32::saturating_sub(doublings, 1);
            }
            view_time = too_hasty(run, at.committee(), timeout), if doublings < MAX_DOUBLINGS => {
                tracing::warn!(?timeout, ?view_time, "every view times out, so the timeouts are doubled");
                simplex.abort();
                memory.released(run).await;
                let steps = if view_time > 2 * timeout { 2 } else { 1 };
                doublings = (doublings + steps).min(MAX_DOUBLINGS);
            }
            _ = &mut simplex => return Err(Failure::Other("simplex stopped".into())),
        }
    }
}

/// Ends once views have been going by with nothing final, for more than faulty leaders can explain.
/// In a partition no views go by. Returns how long each took.
async fn too_hasty(run: &Run, committee: &Committee, timeout: Duration) -> Duration {
    let (shared, views) = (&run.shared, committee.max_faults() as u64 + 3);
    loop {
        let (finalized, view) = shared.progress.read(|now| (now.finalized, now.round.1));
        let fruitless = async {
            let began = shared.host.uptime();
            // Simplex skips some views at once, and a validator that was away jumps over many.
            shared.host.sleep(timeout * 3 / 2 * views as u32).await;
            shared.progress.until(|now| now.round.1.abs_diff(view) >= views).await;
            shared.host.sleep(2 * timeout).await;
            let passed = shared.progress.read(|now| now.round.1.abs_diff(view));
            (shared.host.uptime() - began) / u32::try_from(passed.max(1)).unwrap_or(u32::MAX)
        };
        tokio::select! {
            biased;
            () = shared.progress.until(|now| now.finalized != finalized) => {}
            view_time = fruitless => return view_time,
        }
    }
}

/// The last final block of this era, above which votes are cast; or nothing if the era is over.
async fn floor(run: &Run, marshal: &Marshal, at: &Bookmark) -> Option<Floor<Scheme, Digest>> {
    let finalized = run.shared.progress.read(|progress| progress.finalized);
    if finalized >= at.era_end() {
        return None;
    }
    Some(match marshal.get_finalization(Height::new(finalized)).await {
        Some(last) if last.epoch().get() == at.era() => Floor::Finalized(last),
        _ => Floor::Genesis(at.era_root()),
    })
}

fn start<E: Runtime>(
    context: E,
    run: &Arc<Run>,
    marshal: &Marshal,
    at: &Bookmark,
    scheme: Scheme,
    floor: Floor<Scheme, Digest>,
    leader_timeout: Duration,
) -> Handle<()> {
    let (shared, era) = (&run.shared, at.era());
    let link = |lane| Link::in_era(&shared.switchboard, lane, era);
    let (builder, eras) =
        (Builder { run: run.clone(), leash: scheme.leash() }, FixedEpocher::new(at.era_blocks()));
    let automaton = Inline::new(context.child("inline"), builder, marshal.clone(), eras);
    let rotation = RoundRobin::<Sha256>::default();
    let reporter = Follower {
        marshal: automaton.clone(),
        run: run.clone(),
        committee: at.committee().clone(),
        elector: elector::Config::<Scheme>::build(rotation.clone(), &at.committee().keys()),
        round: Arc::default(),
    };
    let (sender, committee, leash) = (run.clone(), at.committee().clone(), scheme.leash());
    let votes = link(Lane::Votes).through(move |to, body| {
        sender.outbox.post(&sender.shared.switchboard, (&committee, leash.as_ref()), to, body);
    });
    let certification_timeout = leader_timeout * 3 / 2;
    let config = simplex::Config {
        scheme,
        elector: rotation,
        blocker: link(Lane::Votes),
        automaton: automaton.clone(),
        relay: automaton,
        reporter,
        track_historical_votes: false,
        strategy: Sequential,
        partition: journal_partition(era),
        mailbox_size: MAILBOX,
        epoch: Epoch::new(era),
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
        [votes, link(Lane::Certificates), link(Lane::Repair)].map(Link::split);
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
