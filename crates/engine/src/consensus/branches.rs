//! Keeps a branch of the log that a restore has dropped away from the validators that went on without it.
//!
//! A restore drops final blocks that no witness cosigned. A validator that was away still has them, with genuine
//! votes, so no check of a certificate can tell them from the log's own. Peers therefore compare digests: each names
//! its last final block, and the other looks that height up. A validator takes blocks, votes and certificates only from a
//! peer with which it has compared in this life, and found no conflict.
//!
//! A peer that is still before the fork conflicts with neither branch. So a validator that conflicts with more
//! members than may be faulty says that it is astray, and then nobody takes anything from it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_consensus::marshal::Identifier;
use commonware_consensus::types::Height;
use tollgate_protocol::ValidatorId;

use super::gossip::{self, Gossip, TICK};
use super::{Marshal, Run};
use crate::Watch;
use crate::block::RecoveryNonce;

/// Bounds the lookups that a peer can cause by naming new lives.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(10);

/// What a validator sends a peer with each report.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Branch {
    /// The sender's life.
    nonce: RecoveryNonce,
    tip: Tip,
    /// What the sender found of the recipient's tip.
    verdict: Option<Verdict>,
    is_astray: bool,
}

/// A validator's last final block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
struct Tip {
    height: u64,
    digest: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
struct Verdict {
    /// The life of the validator whose tip was looked up.
    nonce: RecoveryNonce,
    /// Another block is final at that height.
    conflicts: bool,
}

/// What one life of a validator knows of its peers' branches.
#[derive(Default)]
pub(super) struct Branches(Watch<Known>);

#[derive(Default)]
struct Known {
    tip: Tip,
    is_astray: bool,
    peers: BTreeMap<ValidatorId, Peer>,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// `None` if it runs release 30d6a837, which does not compare.
    said: Option<Branch>,
    /// Whether its tip conflicts with this log, once that has been looked up in its present life.
    conflicts: Option<bool>,
    /// This validator's tip and the peer's, when they last conflicted.
    rival_tips: Option<(Tip, Tip)>,
}

impl Peer {
    /// Whether either side has found a conflict, once both have looked.
    fn is_in_conflict(&self, own: RecoveryNonce) -> Option<bool> {
        let theirs = self.said?.verdict.filter(|verdict| verdict.nonce == own)?;
        Some(self.conflicts? || theirs.conflicts)
    }

    fn is_unchecked(&self) -> bool {
        self.said.is_some() && self.conflicts.is_none()
    }

    /// Forgets what was found of another life than this.
    fn enter(&mut self, nonce: RecoveryNonce) -> &mut Self {
        if self.said.is_some_and(|said| said.nonce != nonce) {
            *self = Self::default();
        }
        self
    }
}

impl Branches {
    pub fn hear(&self, from: ValidatorId, branch: Branch) {
        self.0.update(|known| {
            known.peers.entry(from).or_default().enter(branch.nonce).said = Some(branch);
        });
    }

    pub fn hear_report(&self, from: ValidatorId, nonce: RecoveryNonce) {
        self.0.update(|known| _ = known.peers.entry(from).or_default().enter(nonce));
    }

    /// Whether this peer has named a tip in its present life.
    pub fn compares(&self, peer: ValidatorId) -> bool {
        self.0.read(|known| known.peers.get(&peer).is_some_and(|peer| peer.said.is_some()))
    }

    pub fn retain(&self, peers: &[ValidatorId]) {
        self.0.update(|known| known.peers.retain(|peer, _| peers.contains(peer)));
    }
}

impl Run {
    /// Whether this peer's blocks, votes and certificates may be taken.
    pub(super) fn shares_branch(&self, peer: ValidatorId) -> bool {
        let Some(peer) = self.branches.0.read(|known| known.peers.get(&peer).copied()) else {
            return false;
        };
        peer.said
            .is_none_or(|said| !said.is_astray && peer.is_in_conflict(self.nonce) == Some(false))
    }

    /// Names this validator's tip to a peer, and says what it has found of that peer's.
    pub(super) fn branch_for(&self, to: ValidatorId) -> Branch {
        self.branches.0.read(|known| {
            let peer = known.peers.get(&to).copied().unwrap_or_default();
            let found = peer.said.zip(peer.conflicts);
            let verdict = found.map(|(said, conflicts)| Verdict { nonce: said.nonce, conflicts });
            Branch { nonce: self.nonce, tip: known.tip, verdict, is_astray: known.is_astray }
        })
    }
}

/// Notes this validator's last final block. After a jump to a snapshot, that is the snapshot's.
pub(super) async fn find_tip(run: &Run, marshal: &Marshal) {
    let stored = marshal.get_info(Identifier::Latest).await;
    let stored = stored.map(|(height, digest)| Tip { height: height.get(), digest: digest.0 });
    let executed =
        run.shared.position.read(|at| Tip { height: at.height(), digest: at.digest().0 });
    let tip = stored.filter(|stored| stored.height > executed.height).unwrap_or(executed);
    run.branches.0.update(|known| known.tip = tip);
}

/// Looks each peer's tip up in this log: at once in a new life, and again for as long as that peer may be fetching
/// blocks, or is in conflict.
pub(super) async fn compare(run: &Run, marshal: &Marshal) -> Infallible {
    let Branches(known) = &run.branches;
    let host = &run.shared.host;
    loop {
        find_tip(run, marshal).await;
        let reports = run.reports();
        for (id, peer) in known.read(|known| known.peers.clone()) {
            let is_voting = reports.iter().any(|(from, report)| *from == id && report.voting);
            if let Some(said) =
                peer.said.filter(|_| !is_voting || peer.is_in_conflict(run.nonce) != Some(false))
            {
                look_up(run, marshal, id, said).await;
            }
        }
        let committee = run.shared.position.read(|at| at.committee().clone());
        known.update(|known| {
            let members = reports.iter().filter(|(id, _)| committee.contains(*id));
            let peers = members.filter_map(|(id, _)| known.peers.get(id));
            let rivals = peers.filter(|peer| peer.is_in_conflict(run.nonce) == Some(true)).count();
            known.is_astray = rivals > committee.max_faults();
        });
        host.sleep(BETWEEN_ROUNDS).await;
        host.within(TICK, known.until(|known| known.peers.values().any(Peer::is_unchecked))).await;
    }
}

async fn look_up(run: &Run, marshal: &Marshal, id: ValidatorId, said: Branch) {
    let own = marshal.get_info(Height::new(said.tip.height)).await;
    let news = run.branches.0.update(|known| {
        let peer = known.peers.get_mut(&id)?;
        peer.said.filter(|now| now.nonce == said.nonce)?;
        let conflicts = match own {
            Some((_, digest)) => digest.0 != said.tip.digest,
            // One log has passed the other's end, or has pruned it. A dropped branch stays so until its tip changes.
            None => {
                peer.rival_tips.is_some_and(|(own, theirs)| own == known.tip || theirs == said.tip)
            }
        };
        peer.rival_tips = conflicts.then_some((known.tip, said.tip));
        (peer.conflicts.replace(conflicts) != Some(conflicts)).then_some(conflicts)
    });
    if news == Some(true) {
        tracing::warn!(peer = %id, height = said.tip.height, "a peer has another final block");
    }
    if news.is_some() {
        gossip::send(run, id, &Gossip::Branch(run.branch_for(id)));
    }
}
