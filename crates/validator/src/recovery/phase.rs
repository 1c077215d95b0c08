//! A validator's [`Phase`], and the [`Standing`] by which it is reported. That alone decides whether it votes, what it
//! serves, and whether it is healthy.

use std::fmt;

use serde::Serialize;

use crate::sync::torn::Lost;

/// What ends every halt that does not heal.
pub const WAY_OUT: &str = "restart the network from a backup and the witnesses' copies, which loses nothing that was \
                           confirmed: see `tollgate validator export --help`";

/// How far a validator has come since its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It is at the end of all that it knows, and waits to hear from others.
    Gathering(Awaited),
    /// It lacks something that others have.
    Fetching(Source),
    /// Nothing speaks against its disk, and it executes the blocks that come.
    Replaying,
    /// It has everything that was final when it started.
    Ready(Duty),
    /// No source has what it needs.
    NeedsOperator(Reason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    Admission,
    Quorum,
    /// Every one of them.
    Members,
    Witnesses,
    /// Some of those that have answered have lost their data.
    WitnessesThatKnow,
    /// Those of the log that a restart has ended.
    LastWitnesses,
    /// A later certificate, which anyone may show.
    Objections,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Peers,
    /// The log has gone further than any peer that answers.
    Witnesses,
    /// It has every block, and lacks recent epochs.
    Epochs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Voting,
    Following,
    Stalled,
    Unwitnessed,
    Reappointing,
    /// A restart's log has blocks, and too few of the ended log's witnesses have one of its heads.
    AwaitingLastWitnesses,
    Retired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Forked,
    NoWitnesses,
    Lost(Lost),
    /// Too few witnesses give back this block.
    NoCopy(u64),
    NoKey,
    /// It has waited for a long time.
    Awaits(Awaited),
    /// No block has come for a long time, in this standing.
    Stuck(Standing),
}

/// Where a validator stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Standing {
    Forked,
    Incomplete,
    CatchingUp,
    RolledBack,
    AwaitingMembers,
    AwaitingWitnesses,
    NeedsWitnesses,
    Unadmitted,
    Rejoining,
    Halted,
    Retired,
    Unwitnessed,
    Reappointing,
    FetchingEpochs,
    Stalled,
    Following,
    Voting,
}

/// How much a validator serves. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    /// What it takes to find the validators, and to tell them how far the log has come.
    Recovery,
    /// The address that a request came from.
    Sightings,
    /// The directory, which is not on the log, so that a relay that moves during a halt can be found.
    Directory,
    /// Every answer that has a certificate.
    Ledger,
    /// The JSON API and the explorer, whose answers have none.
    Reads,
}

impl Phase {
    /// Its name in `/v1/status`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Gathering(_) => "gathering",
            Self::Fetching(_) => "fetching",
            Self::Replaying => "replaying",
            Self::Ready(_) => "ready",
            Self::NeedsOperator(_) => "needs_operator",
        }
    }

    pub fn standing(self) -> Standing {
        match self {
            Self::Gathering(Awaited::Admission) => Standing::Unadmitted,
            Self::Gathering(Awaited::Quorum) => Standing::Halted,
            Self::Gathering(Awaited::Members) => Standing::AwaitingMembers,
            Self::Gathering(
                Awaited::Witnesses | Awaited::WitnessesThatKnow | Awaited::LastWitnesses,
            ) => Standing::AwaitingWitnesses,
            Self::Gathering(Awaited::Objections) | Self::Fetching(Source::Peers) => {
                Standing::CatchingUp
            }
            Self::Fetching(Source::Witnesses) => Standing::RolledBack,
            Self::Fetching(Source::Epochs) => Standing::FetchingEpochs,
            Self::Replaying => Standing::Rejoining,
            Self::Ready(Duty::Voting) => Standing::Voting,
            Self::Ready(Duty::Following) => Standing::Following,
            Self::Ready(Duty::Stalled) => Standing::Stalled,
            Self::Ready(Duty::Unwitnessed) => Standing::Unwitnessed,
            Self::Ready(Duty::Reappointing | Duty::AwaitingLastWitnesses) => Standing::Reappointing,
            Self::Ready(Duty::Retired) => Standing::Retired,
            Self::NeedsOperator(Reason::Forked) => Standing::Forked,
            Self::NeedsOperator(Reason::NoWitnesses) => Standing::NeedsWitnesses,
            Self::NeedsOperator(Reason::Lost(_)) => Standing::Incomplete,
            Self::NeedsOperator(Reason::NoCopy(_) | Reason::NoKey) => Standing::RolledBack,
            Self::NeedsOperator(Reason::Awaits(awaited)) => Self::Gathering(awaited).standing(),
            Self::NeedsOperator(Reason::Stuck(standing)) => standing,
        }
    }

    /// What is wrong, if anything is.
    pub fn problem(self) -> Option<String> {
        let standing = self.standing();
        Some(match self {
            Self::NeedsOperator(Reason::Lost(lost)) => lost.to_string(),
            Self::NeedsOperator(Reason::NoCopy(lacking)) => format!(
                "this disk is old or empty, and neither a peer nor a witness gives back block {lacking}: the copies \
                 may not reach back so far, or too few witnesses have them; start every witness, or restore a later \
                 backup with `tollgate validator restore`, or else {WAY_OUT}"
            ),
            Self::NeedsOperator(Reason::NoKey) => format!(
                "this validator cannot decrypt the witnesses' copies; start a quorum of those that were members at \
                 the time of the backup, or else {WAY_OUT}"
            ),
            Self::NeedsOperator(Reason::Stuck(_)) => format!(
                "no block has come for over a minute; start any absent members and witnesses, and check that they can \
                 reach this one; if the log still stands on every validator, {WAY_OUT}"
            ),
            Self::NeedsOperator(Reason::Awaits(awaited)) => return Self::Gathering(awaited).problem(),
            Self::Gathering(Awaited::WitnessesThatKnow) => "some witnesses have empty or old disks, and too few of the \
                others have said how far the log has come; start every witness; if too many have lost their data, nothing \
                shows that this disk has every confirmed payment: replace them with new ones from `tollgate witness \
                init` only if no validator's disk was restored, and otherwise restart the network with `tollgate \
                validator export --declare-loss`, which keeps every block that a witness still has"
                .into(),
            Self::Gathering(Awaited::LastWitnesses) | Self::Ready(Duty::AwaitingLastWitnesses) => "this restart \
                declares no loss, and too few of the witnesses from before it have confirmed that; run each of those \
                with the new network file until the validators are healthy, even if the plan names others, and heed any \
                that refuses; only if their data is lost, restart again with `tollgate validator export --declare-loss`"
                .into(),
            _ if standing.serves(Service::Reads) => return None,
            _ => standing.to_string(),
        })
    }
}

impl Standing {
    /// Whether it may vote, if it is in the committee.
    pub(crate) fn may_vote(self) -> bool {
        !matches!(
            self,
            Self::Forked
                | Self::Incomplete
                | Self::CatchingUp
                | Self::RolledBack
                | Self::AwaitingMembers
                | Self::AwaitingWitnesses
                | Self::NeedsWitnesses
                | Self::Unwitnessed
        )
    }

    pub(crate) fn serves(self, wanted: Service) -> bool {
        let most = match self {
            Self::Forked | Self::NeedsWitnesses | Self::Unadmitted | Self::Retired => {
                Service::Recovery
            }
            Self::CatchingUp | Self::Rejoining => Service::Sightings,
            Self::RolledBack
            | Self::AwaitingMembers
            | Self::AwaitingWitnesses
            | Self::Incomplete
            | Self::Halted => Service::Directory,
            Self::Unwitnessed | Self::Reappointing | Self::FetchingEpochs | Self::Stalled => {
                Service::Ledger
            }
            Self::Following | Self::Voting => Service::Reads,
        };
        wanted <= most
    }

    /// Whether it has everything that was final when it started, and is not far behind now.
    pub(crate) fn is_caught_up(self) -> bool {
        self == Self::Retired || (self.serves(Service::Ledger) && self != Self::FetchingEpochs)
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        to.write_str(match self {
            Self::Forked => {
                "forked: the witnesses have cosigned another log, so stop this validator and move its data aside"
            }
            Self::Incomplete => "the ledger needs a file that no validator has",
            Self::CatchingUp | Self::Unadmitted | Self::Rejoining | Self::FetchingEpochs => "catching up",
            Self::RolledBack => {
                "this disk is old or empty: the log has gone further, and no peer has sent the rest yet; any \
                 witnesses are asked once every member is up, or 10 minutes after the start"
            }
            Self::AwaitingMembers => "waiting for every member, since nothing else can show how far the log has come",
            Self::AwaitingWitnesses => {
                "waiting for a quorum of witnesses to say how far the log has come, or for all of them if some have no \
                 data yet"
            }
            Self::NeedsWitnesses => {
                "this network has no witnesses, so a restore from backups could undo its payments; set up four or \
                 seven with `tollgate witness init`, and put their ids at the top of each validator.toml, as \
                 `witnesses = [\"ID\", …]`; or, for a test network only, put `witnesses = []` there"
            }
            Self::Retired => "no longer a validator: it has left, or was evicted",
            Self::Unwitnessed => "too few witnesses are cosigning, so the log has stopped",
            Self::Reappointing => {
                "too few witnesses are cosigning, and too few validators have named the new ones"
            }
            Self::Stalled | Self::Halted => "no block has come lately: is there a quorum?",
            Self::Following => "following",
            Self::Voting => "voting",
        })
    }
}
