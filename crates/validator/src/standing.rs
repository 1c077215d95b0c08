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
    /// The log is a restart's.
    pub is_restarted: bool,
    /// The network is from before founders had to choose witnesses, and neither its log nor this validator's files
    /// name any, or opt out.
    pub lacks_witness_choice: bool,
    /// Whether the witnesses have testified since its start.
    pub witnesses: Heard,
    /// The age of its oldest block that a quorum of witnesses has not cosigned.
    pub unwitnessed_for: Duration,
    /// Its operator has named other witnesses than the appointed ones.
    pub wants_other_witnesses: bool,
    /// Witnesses are appointed, and its operator has named none.
    pub wants_no_witnesses: bool,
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
                // The blocks that it lacks may appoint some.
                None if facts.lacks_witness_choice && !is_halted => Self::CatchingUp,
                None if facts.lacks_witness_choice => Self::NeedsWitnesses,
                None if is_halted => Self::Halted,
                None if facts.is_admitted => Self::Rejoining,
                None => Self::Unadmitted,
            }
        } else if facts.lacks_witness_choice {
            Self::NeedsWitnesses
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
        // Skip the cold-start checks once this validator is voting.
        let standstill = self.standstill.filter(|_| !self.is_voting)?;
        if self.is_record_damaged && !standstill.has_everyone {
            Some(Standing::AwaitingMembers)
        } else if standstill.is_cold {
            self.awaited(standstill)
        } else {
            None
        }
    }

    /// What a quorum that has started afresh still waits for. The wait for witnesses never ends by time alone.
    fn awaited(&self, standstill: Standstill) -> Option<Standing> {
        let skips_witnesses = self.wants_no_witnesses && self.witnesses != Heard::Enough;
        // One of those voters is honest, and has waited already.
        let joins_voters = standstill.voters > standstill.max_faults;
        if self.witnesses == Heard::TooFew && !(self.is_newcomer && joins_voters) {
            Some(Standing::AwaitingWitnesses)
        } else if joins_voters {
            None
        } else if skips_witnesses && !standstill.has_everyone {
            Some(Standing::AwaitingMembers)
        } else if standstill.lasted < self.time_for_objections() {
            Some(Standing::CatchingUp)
        } else {
            None
        }
    }

    /// How long a cold start listens for a later certificate, which anyone may show.
    fn time_for_objections(&self) -> Duration {
        if self.height > 0 {
            timers::OBJECTIONS
        } else if self.is_restarted && self.witnesses == Heard::Nobody {
            timers::OBJECTIONS_TO_A_RESTART
        } else {
            Duration::ZERO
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
    fn a_cold_start_listens_for_a_moment_and_waits_for_its_witnesses_for_ever() {
        let votes = |witnesses, lasted| {
            let standstill = Some(Standstill { lasted, ..COLD });
            Standing::of(&Facts { witnesses, standstill, ..after_a_power_cut() }).may_vote()
        };
        for witnesses in [Heard::Nobody, Heard::Enough] {
            assert!(!votes(witnesses, Duration::from_secs(4)) && votes(witnesses, COLD.lasted));
        }
        assert!(!votes(Heard::TooFew, Duration::from_secs(365 * 86_400)));
    }

    #[test]
    fn a_network_that_never_chose_witnesses_gets_no_vote_and_is_refused_at_the_end_of_its_log() {
        let halted = Facts { lacks_witness_choice: true, ..after_a_power_cut() };
        let running = Facts { has_rejoined: true, is_caught_up: true, ..halted };
        for at_the_end in [halted, running] {
            assert_eq!(Standing::of(&at_the_end), Standing::NeedsWitnesses);
        }
        assert!(!Standing::NeedsWitnesses.may_vote());
        assert_eq!(Standing::of(&Facts { finalized: 101, ..halted }), Standing::CatchingUp);
        assert_eq!(Standing::of(&Facts { remembered: 101, ..halted }), Standing::RolledBack);
    }

    #[test]
    fn a_newcomer_that_no_witness_knows_joins_members_that_have_heard_them() {
        let joins = |is_newcomer, voters| {
            let standstill = Some(Standstill { voters, ..COLD });
            let facts =
                Facts { is_newcomer, standstill, witnesses: Heard::TooFew, ..after_a_power_cut() };
            Standing::of(&facts).may_vote()
        };
        assert!(joins(true, 2) && !joins(true, 1) && !joins(false, 2));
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
}
