//! A validator's standing, which alone decides whether it votes, what it serves, and whether it is healthy.
//!
//! It is a pure function of what is on the disk and what others have said. The engine adds one condition of its
//! own for voting: that the validator cannot contradict a vote that it has forgotten.

use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tollgate_engine::Standstill;

use crate::timers;

/// All that a [`Standing`] follows from.
#[derive(Clone, Copy, Debug, Default)]
pub struct Facts {
    /// The last block executed.
    pub height: u64,
    /// The highest block known to be final.
    pub finalized: u64,
    pub since_last_block: Duration,
    /// It has seen a final block that was proposed after its start, so the log is running.
    pub has_rejoined: bool,
    /// It has executed that block, and is not far behind now.
    pub is_caught_up: bool,
    pub has_recent_epochs: bool,
    /// It is a member or a nominee.
    pub is_admitted: bool,
    pub is_voting: bool,
    pub standstill: Option<Standstill>,
    /// The height of the newest certified list of validators that it has saved, or of a peer's snapshot.
    pub listed: u64,
    /// Its saved list cannot be read, so `listed` may be too low.
    pub is_list_damaged: bool,
    /// The greatest height for which it has been shown a certificate on its public port.
    pub remembered: u64,
    /// Fewer than a quorum of the witnesses have testified since its start.
    pub lacks_witnesses: bool,
    /// Neither most relays have, nor most of the probers' stake.
    pub lacks_bonded: bool,
    /// The age of its oldest block that a quorum of witnesses has not cosigned.
    pub unwitnessed_for: Duration,
    /// Its operator has named other witnesses than the appointed ones.
    pub wants_other_witnesses: bool,
    /// More witnesses than can be faulty have cosigned another log.
    pub is_contradicted: bool,
}

/// Where a validator stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Standing {
    Forked,
    CatchingUp,
    RolledBack,
    AwaitingMembers,
    AwaitingWitnesses,
    AwaitingBonded,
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

impl Standing {
    pub(crate) fn of(facts: &Facts) -> Self {
        let is_stalled = facts.is_stalled();
        let is_halted = is_stalled && facts.finalized == facts.height && facts.is_admitted;
        let is_unwitnessed = facts.unwitnessed_for > timers::UNWITNESSED_AFTER;
        if facts.is_contradicted {
            Self::Forked
        } else if !facts.is_caught_up {
            match facts.doubt() {
                Some(doubt) if is_halted => doubt,
                Some(_) => Self::CatchingUp,
                None if is_halted => Self::Halted,
                None if facts.is_admitted => Self::Rejoining,
                None => Self::Unadmitted,
            }
        } else if !facts.is_admitted {
            Self::Retired
        } else if is_unwitnessed && facts.wants_other_witnesses {
            Self::Reappointing
        } else if is_unwitnessed {
            Self::Unwitnessed
        } else if !facts.has_recent_epochs {
            Self::FetchingEpochs
        } else if is_stalled {
            Self::Stalled
        } else if facts.is_voting {
            Self::Voting
        } else {
            Self::Following
        }
    }

    /// Whether it may vote, if it is in the committee.
    pub(crate) fn may_vote(self) -> bool {
        !matches!(
            self,
            Self::Forked
                | Self::CatchingUp
                | Self::RolledBack
                | Self::AwaitingMembers
                | Self::AwaitingWitnesses
                | Self::AwaitingBonded
                | Self::Unwitnessed
        )
    }

    pub(crate) fn serves(self, wanted: Service) -> bool {
        let most = match self {
            Self::Forked | Self::Unadmitted | Self::Retired => Service::Recovery,
            Self::CatchingUp | Self::Rejoining => Service::Sightings,
            Self::RolledBack
            | Self::AwaitingMembers
            | Self::AwaitingWitnesses
            | Self::AwaitingBonded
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

    /// What is wrong, if anything is.
    pub fn problem(self) -> Option<String> {
        (!self.serves(Service::Reads)).then(|| self.to_string())
    }
}

impl Facts {
    pub fn is_stalled(&self) -> bool {
        self.since_last_block > timers::STALLED_AFTER
    }

    /// Why its disk may not be at the end of the log. Old copies of a quorum's disks all agree with each other.
    fn doubt(&self) -> Option<Standing> {
        // Outsiders count only if a whole quorum may have started afresh. So none can stop a running log.
        let is_warm = self.standstill.is_some_and(|standstill| !standstill.is_cold);
        if self.has_rejoined {
            return None;
        } else if self.height < self.listed || (self.height < self.remembered && !is_warm) {
            return Some(Standing::RolledBack);
        }
        let Standstill { lasted, is_cold, has_everyone } = self.standstill?;
        if self.is_list_damaged && !has_everyone {
            Some(Standing::AwaitingMembers)
        } else if is_cold && self.lacks_witnesses {
            Some(Standing::AwaitingWitnesses)
        } else if is_cold && self.lacks_bonded && lasted < timers::BONDED_NODES {
            Some(Standing::AwaitingBonded)
        } else {
            None
        }
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        to.write_str(match self {
            Self::Forked => {
                "forked: the witnesses have cosigned another log, so stop this validator and move its data aside"
            }
            Self::CatchingUp | Self::Unadmitted | Self::Rejoining | Self::Halted | Self::FetchingEpochs => {
                "catching up"
            }
            Self::RolledBack => {
                "this disk is old or empty: the log has gone further, and no peer has sent the rest yet"
            }
            Self::AwaitingMembers => "its saved list of validators is damaged, so it waits for every member",
            Self::AwaitingWitnesses => "waiting for a quorum of witnesses to say how far the log has come",
            Self::AwaitingBonded => "waiting for relays and probers to say how far the log has come",
            Self::Retired => "no longer a validator: it has left, or was evicted",
            Self::Unwitnessed => "too few witnesses are cosigning, so the log has stopped",
            Self::Reappointing => {
                "too few witnesses are cosigning, and too few validators have named the new ones"
            }
            Self::Stalled => "no block has come lately: is there a quorum?",
            Self::Following => "following",
            Self::Voting => "voting",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLD: Standstill =
        Standstill { lasted: Duration::from_secs(6), is_cold: true, has_everyone: false };

    fn after_a_power_cut() -> Facts {
        Facts {
            height: 100,
            finalized: 100,
            since_last_block: COLD.lasted,
            has_recent_epochs: true,
            is_admitted: true,
            standstill: Some(COLD),
            ..Facts::default()
        }
    }

    #[test]
    fn the_wait_for_bonded_nodes_ends_and_the_wait_for_witnesses_does_not() {
        let waiting = Facts { lacks_bonded: true, ..after_a_power_cut() };
        assert_eq!(Standing::of(&waiting), Standing::AwaitingBonded);
        let standstill = Some(Standstill { lasted: timers::BONDED_NODES, ..COLD });
        let later = Facts { standstill, ..waiting };
        assert!(Standing::of(&later).may_vote());
        assert!(!Standing::of(&Facts { lacks_witnesses: true, ..later }).may_vote());
    }

    #[test]
    fn a_later_head_stops_only_a_quorum_that_has_started_afresh() {
        let shown = Facts { remembered: 101, ..after_a_power_cut() };
        assert_eq!(Standing::of(&shown), Standing::RolledBack);
        let standstill = Some(Standstill { is_cold: false, ..COLD });
        assert!(Standing::of(&Facts { standstill, ..shown }).may_vote());
        assert!(Standing::of(&Facts { has_rejoined: true, ..shown }).may_vote());
    }

    #[test]
    fn without_cosignatures_only_those_who_name_other_witnesses_vote() {
        let unwitnessed = Facts {
            has_rejoined: true,
            is_caught_up: true,
            unwitnessed_for: 2 * timers::UNWITNESSED_AFTER,
            ..after_a_power_cut()
        };
        assert!(!Standing::of(&unwitnessed).may_vote());
        let reappointing = Standing::of(&Facts { wants_other_witnesses: true, ..unwitnessed });
        assert!(reappointing.may_vote() && reappointing.problem().is_some());
    }
}
