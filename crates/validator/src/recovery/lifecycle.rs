//! The one record that a validator keeps beside its key: where it is between one log and the next.
//!
//! Its invariants:
//!
//! 1. A log begins only from a `Founding` or `Restarting` record of its own ceremony, and the first block ends that
//!    state. So empty disks never begin a log twice.
//! 2. An export holds only until the validator starts on the log that it is of, and so may get more blocks.
//! 3. A validator that has ever begun an export founds only on the export that it holds. Nobody can check another's
//!    handover, and a ceremony takes every founder, so one honest survivor keeps a false state out.
//!
//! It is outside the data folder, since that may be emptied or restored. The transitions have no I/O.

mod file;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::Digest;

pub use self::file::LifecycleFile;
use crate::recovery::ceremony::Declaration;

/// Stands for every ceremony, on an operator's word that the network has never run.
const ANY_CEREMONY: Digest = Digest::ZERO;

/// Where a validator is between one log and the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lifecycle {
    /// It may begin the log of a ceremony, and has never exported.
    Founding {
        /// The [digest](ceremony_digest) of that ceremony's founding file.
        ceremony: Digest,
    },
    /// It may only join a log that has begun.
    Running {
        /// It has once begun an export, and holds none now.
        is_survivor: bool,
    },
    /// It has not run since this export.
    Exported(OwnExport),
    /// It has exported, and then held a ceremony.
    Restarting {
        /// As in `Founding`.
        ceremony: Digest,
        /// `None` if it has run on the old log since, and must export again.
        export: Option<OwnExport>,
    },
    /// It has been started on a restart's log, which has no block yet. Nodes may follow that restart already.
    Restarted {
        /// As in `Founding`.
        ceremony: Digest,
        /// What that log begins from.
        export: OwnExport,
    },
}

/// An export that a validator has made.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnExport {
    /// The handover's digest.
    pub handover: Digest,
    /// What it says of that at the ceremony.
    pub declaration: Declaration,
}

/// Why a founder does not begin a restart's log.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this validator has run on the old network since its export, so the new one may lack confirmed payments; export \
     again with the old configuration, and if the digest is not {0}, hold a new ceremony"
)]
pub struct Overtaken(Digest);

/// Names the ceremony that wrote this founding file.
pub fn ceremony_digest(founding_file: &[u8]) -> Digest {
    Digest::of("tollgate/first-start/1", founding_file)
}

impl Default for Lifecycle {
    fn default() -> Self {
        Self::Running { is_survivor: false }
    }
}

impl Lifecycle {
    /// The export that it holds.
    pub fn export(&self) -> Option<&OwnExport> {
        match self {
            Self::Exported(export)
            | Self::Restarting { export: Some(export), .. }
            | Self::Restarted { export, .. } => Some(export),
            _ => None,
        }
    }

    /// Whether it may found a network on this handover.
    pub fn may_take(&self, handover: Digest) -> bool {
        self.export().map_or(!self.is_survivor(), |own| own.handover == handover)
    }

    /// Whether another ceremony on its export would found a rival to a restart that it has announced.
    pub fn has_restarted(&self) -> bool {
        matches!(self, Self::Restarted { .. })
    }

    /// Whether it may begin this ceremony's log.
    pub fn may_begin(&self, ceremony: Digest) -> bool {
        self.ceremony().is_some_and(|own| own == ceremony || own == ANY_CEREMONY)
    }

    /// Before an export, which may be cut off. An earlier one holds until this one succeeds.
    pub fn exporting(&self) -> Self {
        if self.has_restarted() {
            return self.clone();
        }
        Self::of(self.ceremony(), true, self.export().cloned())
    }

    /// After an export.
    pub fn exported(&self, export: OwnExport) -> Self {
        Self::of(self.ceremony(), true, Some(export))
    }

    /// Once a ceremony's founding file is known.
    pub fn founded(&self, ceremony: Digest) -> Self {
        Self::of(Some(ceremony), self.is_survivor(), self.export().cloned())
    }

    /// Before a start on the log of a `ceremony`, which `began_from` a handover if it is a restart's.
    pub fn starting(
        &self,
        ceremony: Digest,
        began_from: Option<Digest>,
    ) -> Result<Self, Overtaken> {
        if let Some(handover) = began_from
            && self.may_begin(ceremony)
            && !self.may_take(handover)
        {
            return Err(Overtaken(handover));
        }
        let export = self.export().filter(|own| Some(own.handover) == began_from);
        Ok(match (self.ceremony(), export.cloned()) {
            (Some(own), Some(export)) if self.may_begin(ceremony) => {
                Self::Restarted { ceremony: own, export }
            }
            (own, export) => Self::of(own, self.is_survivor(), export),
        })
    }

    /// Once that log has a block. Another ceremony's is for a restart that has yet to run.
    pub fn begun(&self, ceremony: Digest) -> Self {
        Self::of(self.ceremony().filter(|_| !self.may_begin(ceremony)), self.is_survivor(), None)
    }

    fn of(ceremony: Option<Digest>, is_survivor: bool, export: Option<OwnExport>) -> Self {
        match (ceremony, export) {
            (None, None) => Self::Running { is_survivor },
            (None, Some(export)) => Self::Exported(export),
            (Some(ceremony), None) if !is_survivor => Self::Founding { ceremony },
            (Some(ceremony), export) => Self::Restarting { ceremony, export },
        }
    }

    fn ceremony(&self) -> Option<Digest> {
        match self {
            Self::Founding { ceremony }
            | Self::Restarting { ceremony, .. }
            | Self::Restarted { ceremony, .. } => Some(*ceremony),
            _ => None,
        }
    }

    fn is_survivor(&self) -> bool {
        !matches!(self, Self::Founding { .. } | Self::Running { is_survivor: false })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::ceremony::Evidence;

    pub const OLD: Digest = Digest([1; 32]);
    pub const NEW: Digest = Digest([2; 32]);
    pub const HANDOVER: Digest = Digest([3; 32]);

    pub fn export(handover: Digest) -> OwnExport {
        let declaration =
            Declaration { loss: None, evidence: Evidence::OwnVotes, names_no_witnesses: false };
        OwnExport { handover, declaration }
    }

    #[test]
    fn a_record_begins_only_the_log_of_its_own_ceremony_and_only_once() {
        let founder = Lifecycle::default().founded(NEW);
        assert!(founder.may_begin(NEW) && !founder.may_begin(OLD));
        assert_eq!(founder.starting(OLD, None).unwrap().begun(OLD), founder);
        assert_eq!(founder.starting(NEW, None).unwrap().begun(NEW), Lifecycle::default());
    }

    #[test]
    fn a_survivor_takes_only_the_handover_that_it_has_exported_since_it_last_ran() {
        let cut_off = Lifecycle::default().exporting();
        assert!(Lifecycle::default().may_take(HANDOVER) && !cut_off.may_take(HANDOVER));
        let exported = cut_off.exported(export(HANDOVER)).exporting();
        assert!(exported.may_take(HANDOVER) && !exported.may_take(OLD));
        assert!(!exported.starting(OLD, None).unwrap().may_take(HANDOVER));
    }

    #[test]
    fn a_survivor_that_has_started_on_a_restart_holds_no_rival_ceremony_until_it_exports_again() {
        let restarting = Lifecycle::default().exported(export(HANDOVER)).founded(NEW);
        let started = restarting.starting(NEW, Some(HANDOVER)).unwrap();
        assert!(!restarting.has_restarted() && started.exporting().has_restarted());
        assert_eq!(started.starting(NEW, Some(HANDOVER)).as_ref(), Ok(&started));
        assert!(started.may_begin(NEW) && !started.exported(export(OLD)).has_restarted());
    }

    #[test]
    fn a_survivor_that_has_run_since_the_ceremony_begins_the_new_log_only_after_the_same_export() {
        let restarting = Lifecycle::default().exported(export(HANDOVER)).founded(NEW);
        let overtaken = restarting.starting(OLD, None).unwrap().begun(OLD);
        assert_eq!(overtaken.starting(NEW, Some(HANDOVER)), Err(Overtaken(HANDOVER)));
        assert!(overtaken.exported(export(OLD)).starting(NEW, Some(HANDOVER)).is_err());
        assert_eq!(overtaken.exported(export(HANDOVER)), restarting);
        let begun = restarting.starting(NEW, Some(HANDOVER)).unwrap().begun(NEW);
        assert_eq!(begun, Lifecycle::Running { is_survivor: true });
    }
}
