//! A validator's standing, which alone decides whether it votes, what it serves, and whether it is healthy.
//!
//! It is a pure function of what is on the disk and what others have said. The engine adds one condition of its
//! own for voting: that the validator cannot contradict a vote that it has forgotten.

use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tollgate_engine::Standstill;

use crate::head::hearing::Heard;
use crate::timers;

/// The most final blocks that a current validator has yet to execute when it is killed.
const MAX_UNEXECUTED_BLOCKS: u64 = 16;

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
    /// It was not a member in the era before, so witnesses may not have learnt its address.
    pub is_newcomer: bool,
    pub is_voting: bool,
    /// Some other member is voting.
    pub hears_voters: bool,
    pub standstill: Option<Standstill>,
    /// The height of the newest certified list of validators that it has saved, or of a peer's snapshot.
    pub listed: u64,
    /// A record of how far the log has come cannot be read, so these heights may be too low.
    pub is_record_damaged: bool,
    /// The greatest height for which it has seen a certificate, even on its public port.
    pub remembered: u64,
    /// The height at which its operator says that the log ends.
    pub resume_at: Option<u64>,
    /// The last block that it had executed before its start, if its machine remembers.
    pub high_water: Option<u64>,
    /// Whether the witnesses have testified since its start.
    pub witnesses: Heard,
    /// Whether the relays or the probers have.
    pub bonded: Heard,
    /// The age of its oldest block that a quorum of witnesses has not cosigned.
    pub unwitnessed_for: Duration,
    /// Its operator has named other witnesses than the appointed ones.
    pub wants_other_witnesses: bool,
    /// More witnesses than can be faulty have cosigned another log.
    pub is_contradicted: bool,
    /// The ledger needs something that no member has.
    pub is_incomplete: bool,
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
        let is_stuck = facts.since_last_block > timers::HOPELESS_AFTER
            && facts.is_admitted
            && !facts.hears_voters;
        let is_unwitnessed = facts.unwitnessed_for > timers::UNWITNESSED_AFTER;
        if facts.is_contradicted {
            Self::Forked
        } else if facts.is_incomplete {
            Self::Incomplete
        } else if !facts.is_caught_up {
            match facts.doubt() {
                Some(doubt) if is_halted => doubt,
                // Every peer is stuck at the same block, for want of some file.
                Some(Self::RolledBack) if is_stuck => Self::RolledBack,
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
                | Self::Incomplete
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
        // What let it vote is not weighed again when that vote brings the next block.
        let standstill = self.standstill.filter(|_| !self.is_voting)?;
        if self.is_record_damaged && !standstill.has_everyone {
            Some(Standing::AwaitingMembers)
        } else if standstill.is_cold {
            self.awaited(standstill)
        } else {
            None
        }
    }

    /// Whom a quorum that has started afresh has yet to hear. No wait ends by time alone.
    fn awaited(&self, standstill: Standstill) -> Option<Standing> {
        let Standstill { lasted, has_everyone, voters, max_faults, .. } = standstill;
        let is_witnessed = self.witnesses == Heard::Enough;
        let is_vouched_for = is_witnessed || self.resume_at == Some(self.height);
        // A member that votes has heard enough. Relays cannot know a restart's newcomers before its first block.
        let has_heard_enough = voters > max_faults || (self.height == 0 && is_witnessed);
        // A mark far below the disk is from before the validator ran somewhere else.
        let has_followed = |mark: u64| self.height <= mark + MAX_UNEXECUTED_BLOCKS.min(mark);
        match self.bonded {
            _ if self.is_newcomer && voters > max_faults => None,
            _ if self.witnesses == Heard::TooFew => Some(Standing::AwaitingWitnesses),
            _ if has_heard_enough => None,
            _ if !is_vouched_for && self.high_water > Some(self.height) => {
                Some(Standing::RolledBack)
            }
            Heard::TooFew if !is_vouched_for || lasted < timers::BONDED_NODES => {
                Some(Standing::AwaitingBonded)
            }
            _ if is_vouched_for || has_everyone => None,
            // Relays may have seen nothing since a backup, and the absent member may have the rest.
            Heard::Enough if self.high_water.is_some_and(has_followed) => None,
            _ => Some(Standing::AwaitingMembers),
        }
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        to.write_str(match self {
            Self::Forked => {
                "forked: the witnesses have cosigned another log, so stop this validator and move its data aside"
            }
            Self::Incomplete => "the ledger needs a file that no validator has",
            Self::CatchingUp | Self::Unadmitted | Self::Rejoining | Self::Halted | Self::FetchingEpochs => {
                "catching up"
            }
            Self::RolledBack => {
                "this disk is old or empty: the log has gone further, and no peer has sent the rest yet; any \
                 witnesses are asked once every member is up, or 10 minutes after the start"
            }
            Self::AwaitingMembers => "waiting for every member, since nothing else can show how far the log has come",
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

    const COLD: Standstill = Standstill {
        lasted: Duration::from_secs(6),
        is_cold: true,
        has_everyone: false,
        voters: 0,
        max_faults: 1,
    };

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
        let waiting = Facts { bonded: Heard::TooFew, ..after_a_power_cut() };
        assert_eq!(Standing::of(&waiting), Standing::AwaitingBonded);
        let standstill = Some(Standstill { lasted: timers::BONDED_NODES, ..COLD });
        let later = Facts { standstill, ..waiting };
        assert!(Standing::of(&later).may_vote());
        assert!(!Standing::of(&Facts { witnesses: Heard::TooFew, ..later }).may_vote());
    }

    fn unheard_for_a_year() -> Facts {
        let lasted = Duration::from_secs(365 * 86_400);
        Facts {
            witnesses: Heard::Nobody,
            bonded: Heard::TooFew,
            standstill: Some(Standstill { lasted, has_everyone: true, ..COLD }),
            ..after_a_power_cut()
        }
    }

    #[test]
    fn an_operators_word_holds_at_one_height_and_overrules_no_certificate_or_witness() {
        let said = |height| Facts { resume_at: Some(height), ..unheard_for_a_year() };
        assert_eq!(Standing::of(&said(99)), Standing::AwaitingBonded);
        assert!(Standing::of(&said(100)).may_vote());
        assert_eq!(Standing::of(&Facts { remembered: 101, ..said(100) }), Standing::RolledBack);
        assert!(!Standing::of(&Facts { witnesses: Heard::TooFew, ..said(100) }).may_vote());
    }

    #[test]
    fn a_validator_that_no_relay_knows_joins_members_that_have_heard_them() {
        let joins = |height, voters| {
            let standstill = Some(Standstill { voters, ..COLD });
            let facts = Facts { height, finalized: height, standstill, ..unheard_for_a_year() };
            Standing::of(&facts).may_vote()
        };
        assert!(!joins(100, 1) && joins(100, 2));
        assert!(!joins(0, 1) && joins(0, 2));
    }

    #[test]
    fn a_newcomer_that_no_witness_knows_joins_members_that_have_heard_them() {
        let joins = |is_newcomer, voters| {
            let standstill = Some(Standstill { voters, ..COLD });
            let facts =
                Facts { is_newcomer, standstill, witnesses: Heard::TooFew, ..unheard_for_a_year() };
            Standing::of(&facts).may_vote()
        };
        assert!(joins(true, 2) && !joins(true, 1) && !joins(false, 2));
    }

    #[test]
    fn with_no_witnesses_only_a_disk_that_its_machine_vouches_for_goes_on_without_a_member() {
        let heard = Facts { witnesses: Heard::Nobody, ..after_a_power_cut() };
        let standing = |high_water| Standing::of(&Facts { high_water, ..heard });
        assert!(standing(Some(100)).may_vote());
        assert_eq!(standing(Some(101)), Standing::RolledBack);
        for stale in [None, Some(0), Some(50)] {
            assert_eq!(standing(stale), Standing::AwaitingMembers);
        }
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

    /// Open: journal/bugs/bug-mends-2-restore-before-the-first-cosignature.md. With no first-start note, `listed` is 1.
    #[test]
    #[should_panic(expected = "it waits for a block that nobody has")]
    fn founders_begin_again_if_every_member_is_empty_and_the_witnesses_have_cosigned_nothing() {
        let restored = Facts {
            height: 0,
            finalized: 0,
            listed: 1,
            witnesses: Heard::Enough,
            standstill: Some(Standstill { has_everyone: true, ..COLD }),
            ..after_a_power_cut()
        };
        assert!(Standing::of(&restored).may_vote(), "it waits for a block that nobody has");
    }

    /// Open: journal/bugs/bug-known-2-no-witnesses-fork.md.
    #[test]
    #[should_panic(expected = "it waits for the member that is down")]
    fn with_no_witnesses_and_no_mark_it_goes_on_beside_a_member_that_never_stopped() {
        let standstill = Some(Standstill { voters: 1, ..COLD });
        let upgraded = Facts { witnesses: Heard::Nobody, standstill, ..after_a_power_cut() };
        assert!(Standing::of(&upgraded).may_vote(), "it waits for the member that is down");
    }
}
