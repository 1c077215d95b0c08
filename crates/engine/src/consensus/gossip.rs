//! Validators tell each other how far they are, four times a second.
//!
//! A report proves nothing, and is only a reason to ask: every block and finalization that comes of
//! it is checked. This is how a validator that is not voting follows the log, and how one that is
//! a term behind learns of it. After a jump to a snapshot it also finds the marshal a *floor*, a
//! finalized block from which to go on.

use std::convert::Infallible;
use std::time::Duration;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_consensus::Epochable;
use commonware_consensus::types::Height;
use commonware_utils::vec::NonEmptyVec;
use tollgate_protocol::{ValidatorId, codec};

use super::branches::Branch;
use super::limits::LastVotes;
use super::vote_cache::KEPT_VOTES;
use super::{Marshal, Run, Vote};
use crate::EngineState;
use crate::block::{Framed, RecoveryNonce};
use crate::net::Topic;
use crate::net::whereabouts::Whereabouts;
use crate::shared::Progress;

const MAX_REPORT_BYTES: usize = 2 * KEPT_VOTES * Topic::Votes.max_bytes();
pub(super) const TICK: Duration = Duration::from_millis(250);
/// A peer that has sent nothing for this long has missed two reports, and is probably down or cut off.
pub const SILENCE: Duration = Duration::from_millis(600);
const FRESH_FOR: Duration = Duration::from_secs(2);
/// A voter leaves fetching to simplex until the log has stood still for this long.
const STALLED: Duration = Duration::from_millis(500);
/// After this long with no block, one peer's word that the next is pruned is worth following up.
const STRANDED: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct PeerStatus {
    pub finalized: u64,
    pub oldest: u64,
    pub voting: bool,
    pub last_votes: LastVotes,
    pub nonce: RecoveryNonce,
    /// The sender has seen its recovery nonce in a final block.
    pub recovered: bool,
    /// The recipient's recovery nonce, and until it is recovered, its own last votes.
    pub echo: Option<(RecoveryNonce, Vec<Vec<u8>>)>,
    /// Asks for a floor at or just below this height.
    pub wants_floor: Option<u64>,
}

pub(super) struct Heard {
    pub report: PeerStatus,
    at: Duration,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Gossip {
    PeerStatus(PeerStatus),
    Floor {
        finalization: Vec<u8>,
        block: Vec<u8>,
    },
    Whereabouts(Vec<Whereabouts>),
    Branch(Branch),
    /// Both at once, since a starved validator pays for each message. Release 30d6a837 cannot read it.
    BranchAndStatus(Branch, PeerStatus),
}

impl Run {
    /// The reports of the last two seconds.
    pub(super) fn reports(&self) -> Vec<(ValidatorId, PeerStatus)> {
        let now = self.shared.host.uptime();
        self.heard.read(|heard| {
            let fresh = heard.iter().filter(|(_, heard)| now < heard.at + FRESH_FOR);
            fresh.map(|(&peer, heard)| (peer, heard.report.clone())).collect()
        })
    }

    /// The recovery nonces that should go in a block.
    pub(super) fn nonces(&self) -> Vec<RecoveryNonce> {
        let own = self.shared.progress.read(|now| now.recovered.is_none()).then_some(self.nonce);
        let waiting = self.reports().into_iter().filter(|(_, report)| !report.recovered);
        own.into_iter().chain(waiting.map(|(_, report)| report.nonce)).collect()
    }
}

pub(super) async fn gossip(run: &Run, marshal: &Marshal) -> Infallible {
    let shared = &run.shared;
    let listen = async {
        loop {
            let inbound = shared.mux.queue(Topic::Gossip).pop().await;
            // Only a floor is larger. Decoding megabytes unasked would hold up the final blocks.
            if inbound.body.len() > MAX_REPORT_BYTES && !lacks_floor(run) {
                continue;
            }
            match inbound.decode() {
                Some(Gossip::PeerStatus(report)) => hear_report(run, inbound.peer, report),
                Some(Gossip::BranchAndStatus(branch, report)) => {
                    run.branches.hear(inbound.peer, branch);
                    hear_report(run, inbound.peer, report);
                }
                Some(Gossip::Floor { finalization, block }) if run.shares_branch(inbound.peer) => {
                    take_floor(run, marshal, finalization, block);
                }
                Some(Gossip::Branch(branch)) => run.branches.hear(inbound.peer, branch),
                Some(Gossip::Whereabouts(told)) => shared.mux.hear_whereabouts(inbound.peer, &told),
                Some(Gossip::Floor { .. }) | None => {}
            }
        }
    };
    let speak = async {
        let mut reached = (0, 0);
        let mut searched = None;
        let mut since = shared.host.uptime();
        for tick in 0_usize.. {
            let at = shared.position.get();
            let progress = shared.progress.get();
            let now = shared.host.uptime();
            if reached != (progress.stored, at.height()) {
                (reached, since) = ((progress.stored, at.height()), now);
            }
            let reports = run.reports();
            let wants_floor = progress.stored < at.height() && now - since >= TICK;
            // A log that was set aside keeps its blocks, and no peer may have them.
            if wants_floor
                && searched.replace(at.height()) != Some(at.height())
                && let Some((finalization, block)) =
                    find_floor(run, marshal, at.height() + 1, u64::MAX).await
            {
                take_floor(run, marshal, finalization, block);
            }
            // A floor comes with a whole block, so one peer at a time is asked.
            let asked = wants_floor.then(|| Some(reports.get(tick % reports.len().max(1))?.0));
            report(run, &progress, &reports, asked.flatten().map(|peer| (peer, at.height() + 1)));
            if !progress.voting || now - since >= STALLED {
                fetch(run, marshal, &at, &progress, &reports);
            }
            assess(run, &at, &reports, now - since);
            if now - since >= STRANDED
                && let Some(known) = shared.mux.whereabouts()
            {
                let message = codec::encode(&Gossip::Whereabouts(known));
                shared.mux.send(Topic::Gossip, &shared.mux.peers(), message.into());
            }
            shared.mux.seek();
            for (peer, report) in &reports {
                if let Some(height) = report.wants_floor {
                    give_floor(run, marshal, *peer, height).await;
                }
            }
            let term = at.term();
            // A validator that is catching up can ask for a term only once it knows its committee.
            shared.host.within(TICK, shared.position.until(|now| now.term() != term)).await;
        }
    };
    tokio::select! {
        biased;
        () = speak => unreachable!("the ticks outlast the machine"),
        never = listen => never,
    }
}

fn report(
    run: &Run,
    progress: &Progress,
    reports: &[(ValidatorId, PeerStatus)],
    floor: Option<(ValidatorId, u64)>,
) {
    let mux = &run.shared.mux;
    let peers = mux.peers();
    run.heard.update(|heard| heard.retain(|peer, _| peers.contains(peer)));
    run.branches.retain(&peers);
    run.peer_votes.retain(&peers);
    for peer in peers {
        let theirs = reports.iter().find(|(from, _)| *from == peer);
        let echo = theirs.map(|(_, theirs)| match theirs.recovered {
            true => (theirs.nonce, Vec::new()),
            false => (theirs.nonce, last_votes_of(run, peer)),
        });
        let report = PeerStatus {
            finalized: progress.finalized,
            oldest: progress.oldest,
            voting: progress.voting,
            last_votes: run.outbox.last_votes(),
            nonce: run.nonce,
            recovered: progress.recovered.is_some(),
            echo,
            wants_floor: floor.filter(|(asked, _)| *asked == peer).map(|(_, height)| height),
        };
        let branch = run.branch_for(peer);
        if run.branches.compares(peer) {
            send(run, peer, &Gossip::BranchAndStatus(branch, report));
        } else {
            send(run, peer, &Gossip::Branch(branch));
            send(run, peer, &Gossip::PeerStatus(report));
        }
    }
}

fn last_votes_of(run: &Run, peer: ValidatorId) -> Vec<Vec<u8>> {
    let shared = &run.shared;
    let mut votes = shared.mux.vote_cache.lock().votes_of(peer);
    let term = shared.position.read(EngineState::term);
    if shared.forked_after.get() == Some(term) {
        votes.retain(|vote| {
            Vote::decode(Copying(vote)).is_ok_and(|vote| vote.epoch().get() <= term)
        });
    }
    votes
}

/// Asks for the highest finalization that could be checked here. The marshal fills in the rest.
fn fetch(
    run: &Run,
    marshal: &Marshal,
    at: &EngineState,
    progress: &Progress,
    reports: &[(ValidatorId, PeerStatus)],
) {
    for (peer, report) in reports {
        let height = report.finalized.min(at.term_end());
        if height > progress.finalized.max(at.height())
            && height >= report.oldest
            && run.shares_branch(*peer)
            && let Some(key) = run.shared.mux.key(*peer)
        {
            marshal.hint_finalized(Height::new(height), NonEmptyVec::new(key));
        }
    }
}

/// Works out how far behind this validator is, and whether the log can still take it forward.
fn assess(run: &Run, at: &EngineState, reports: &[(ValidatorId, PeerStatus)], stalled: Duration) {
    let members = reports.iter().filter(|(peer, _)| at.committee().contains(*peer));
    let voters = members.clone().filter(|(_, report)| report.voting).count();
    let mut heights: Vec<_> = members.map(|(_, report)| report.finalized).collect();
    heights.sort_unstable_by(|a, b| b.cmp(a));
    let ahead = || reports.iter().filter(|(_, report)| report.finalized > at.height());
    let pruners = || ahead().filter(|(_, report)| report.oldest > at.height() + 1);
    let pruned = pruners().count();
    // Then an honest member has pruned it. Whoever still sends blocks may be a liar, and as slow as it likes.
    let is_far_behind = pruners().filter(|(peer, _)| at.committee().contains(*peer)).count()
        > at.committee().max_faults();
    run.shared.progress.update(|progress| {
        progress.other_voters = voters;
        progress.heard = heights.get(at.committee().max_faults()).copied().unwrap_or_default();
        let certain = progress.heard > at.height() && pruned == ahead().count();
        let is_stranded = progress.stored <= at.height()
            && pruned > 0
            && stalled >= if certain { TICK } else { STRANDED };
        progress.needs_snapshot = is_far_behind || is_stranded;
    });
}

async fn give_floor(run: &Run, marshal: &Marshal, to: ValidatorId, at_most: u64) {
    run.heard.update(|heard| heard.get_mut(&to).map(|heard| heard.report.wants_floor = None));
    let stored = run.shared.progress.read(|progress| progress.stored);
    if let Some((finalization, block)) = find_floor(run, marshal, at_most, stored).await {
        send(run, to, &Gossip::Floor { finalization, block });
    }
}

/// The last finalization here in the term before `at_most`, and not past `stored`, with its block, encoded.
async fn find_floor(
    run: &Run,
    marshal: &Marshal,
    at_most: u64,
    stored: u64,
) -> Option<(Vec<u8>, Vec<u8>)> {
    let oldest = run.shared.progress.read(|progress| progress.oldest);
    let term_blocks = run.shared.position.read(|at| at.term_blocks().get());
    let lowest = at_most.saturating_sub(term_blocks).max(oldest);
    for height in (lowest..=at_most.min(stored)).rev().map(Height::new) {
        if let Some(finalization) = marshal.get_finalization(height).await
            && let Some(block) = marshal.get_block(height).await
        {
            return Some((finalization.encode().into(), block.inner().encode().into()));
        }
    }
    None
}

fn lacks_floor(run: &Run) -> bool {
    run.shared.progress.read(|progress| progress.stored)
        < run.shared.position.read(EngineState::height)
}

/// A floor must be checked here: the marshal panics at a bad one, and skips blocks for a high one.
fn take_floor(run: &Run, marshal: &Marshal, finalization: Vec<u8>, block: Vec<u8>) -> Option<()> {
    let shared = &run.shared;
    let position = shared.position.read(EngineState::height);
    let progress = shared.progress.get();
    lacks_floor(run).then_some(())?;
    let framed = Framed::decode(block).ok()?;
    let height = framed.block.height;
    (progress.stored.max(progress.oldest) + 1..=position + 1).contains(&height).then_some(())?;
    let at = shared.position.get();
    let finalization = at.check_finalization(shared.log, finalization, &framed)?;
    let term = finalization.epoch().get();
    shared.floor_committees.lock().insert(term, at.committee_of(term)?.clone());
    marshal.set_floor(finalization);
    shared.progress.update(|progress| progress.oldest = height);
    Some(())
}

fn hear_report(run: &Run, from: ValidatorId, mut report: PeerStatus) {
    if let Some((echoed, votes)) = &mut report.echo {
        if *echoed == run.nonce {
            run.peer_votes.hear(from, report.last_votes);
        }
        votes.retain(|vote| vote.len() <= Topic::Votes.max_bytes());
        votes.truncate(KEPT_VOTES);
        votes.shrink_to_fit();
    }
    run.branches.hear_report(from, report.nonce);
    let heard = Heard { report, at: run.shared.host.uptime() };
    run.heard.update(|all| all.insert(from, heard));
}

pub(super) fn send(run: &Run, to: ValidatorId, message: &Gossip) {
    run.shared.mux.send(Topic::Gossip, &[to], codec::encode(message).into());
}
