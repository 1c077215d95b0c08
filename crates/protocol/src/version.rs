//! Protocol versions: one number for the ledger's rules and for the messages that exist.
//!
//! Validators signal the newest version that they know, and the ledger rises by one at an epoch's
//! boundary. Every [`Checkpoint`] says which version is in force and when the next begins, so a node
//! learns that it is out of date from a certificate, and never from one peer's word.
//!
//! A version only adds messages. It changes no encoding that exists, so a node that is one version
//! behind can still read every answer to what it asks. `CONTRIBUTING.md` says how to add a version.

use std::fmt;

use crate::swap::{SwapAction, SwapQuery, SwapTx};
use crate::{Action, Checkpoint, Epoch, Params, Purchase, Query, Timestamp, Transaction};

document! {
    /// A version of the protocol.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(transparent)]
    pub struct Version(pub u8);

    /// Tells the owner of a program that the network has moved past it, or is about to.
    #[derive(Copy)]
    pub struct UpgradeNotice {
        /// How soon to act.
        pub urgency: Urgency,
        /// The newest version that the program knows.
        pub known: Version,
        /// The version that the network runs, or has announced.
        pub wanted: Version,
        /// About when that version begins, unless it has.
        pub from_ms: Option<Timestamp>,
    }

    /// How soon a program must be upgraded.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum Urgency {
        /// It goes on working.
        Advised,
        /// It works until the announced switch.
        Due,
        /// It is too old.
        Overdue,
    }
}

/// The network runs rules that this program does not have, so it can neither execute nor audit them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the network has switched to protocol version {active}, and this program knows only up to \
     version {known}; install a newer release and start it again, keeping all files as they are"
)]
pub struct UnknownVersion {
    /// The network's version.
    pub active: Version,
    /// The program's.
    pub known: Version,
}

impl Version {
    /// That of epochs which were settled in storage format 1. This program audits them, and settles none.
    pub const FORMAT_1: Self = Self(1);
    /// That of a genesis which names none. Its logs are audited, and no longer executed.
    pub const SECOND: Self = Self(2);
    /// `docs/spec/ledger.md` lists what it changes.
    pub const THIRD: Self = Self(3);
    /// `docs/spec/ledger.md` lists what it changes.
    pub const FOURTH: Self = Self(4);
    /// The oldest that this program executes, and speaks. It audits older epochs, and converts older disks.
    pub const OLDEST: Self = Self::THIRD;
    /// The newest that this program knows.
    pub const NEWEST: Self = Self::FOURTH;

    /// The one after.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Whether this program reads the files of that version, and lacks its rules.
    pub fn is_retired(self) -> bool {
        self == Self::SECOND
    }

    /// Checks that a program whose newest version is `known` has this one's rules.
    pub fn check_known(self, known: Self) -> Result<(), UnknownVersion> {
        if self <= known { Ok(()) } else { Err(UnknownVersion { active: self, known }) }
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::SECOND
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Transaction {
    /// The version that introduced it. It stays out of the log until that version is in force, since
    /// validators that could not read it would skip it, and come to another result.
    pub fn version(&self) -> Version {
        // No arm is a wildcard, so a new variant does not compile until it is given a version.
        match self {
            Self::Claims(_) | Self::Reports(_) | Self::Beacon(_) | Self::Census(_) => {
                Version::SECOND
            }
            Self::Reclaim(_) | Self::Gifts(_) => Version::SECOND,
            Self::Pay(pay) => match pay.unverified().purchase {
                Purchase::Channel { .. } | Purchase::Pass | Purchase::Renewal { .. } => {
                    Version::SECOND
                }
                Purchase::DatedPass => Version::THIRD,
            },
            Self::Swap(SwapTx::Unlock(..) | SwapTx::Post(..)) => Version::SECOND,
            Self::Account(order) => match order.unverified().action {
                Action::Transfer { .. }
                | Action::Withdraw(_)
                | Action::Deposit(_)
                | Action::Relay { .. }
                | Action::SponsoredRelay { .. }
                | Action::Prober { .. }
                | Action::Validator { .. }
                | Action::Unbond(_)
                | Action::Swap(
                    SwapAction::Lock(_) | SwapAction::Refund(_) | SwapAction::Offer(_),
                )
                | Action::Approve(_)
                | Action::Evict(_)
                | Action::Collect => Version::SECOND,
                Action::NamedTransfer { .. }
                | Action::AliasedTransfer { .. }
                | Action::Swap(SwapAction::NamedLock(..)) => Version::THIRD,
                Action::Vote(_) | Action::Allowance(_) => Version::FOURTH,
            },
            Self::Query { query, .. } => match query {
                Query::Relay(_) | Query::Roots(_) | Query::Generations => Version::SECOND,
                Query::Accounts(_) | Query::Channels(_) | Query::Purses(_) => Version::SECOND,
                Query::Sink(..) | Query::Counted(..) | Query::Gifts(_) => Version::SECOND,
                Query::Notes(_) | Query::Committee(..) | Query::Issued(_) => Version::SECOND,
                Query::Executed(_) => Version::THIRD,
                Query::Entry | Query::Allowances(_) | Query::Sponsored(_) => Version::FOURTH,
                Query::Swap(SwapQuery::Locks(_) | SwapQuery::Offers | SwapQuery::Letters(..)) => {
                    Version::SECOND
                }
            },
        }
    }
}

impl UpgradeNotice {
    /// For a client, relay or prober, which may be one version behind.
    pub fn for_node(known: Version, tip: &Checkpoint, params: &Params) -> Option<Self> {
        Self::new(known, known.next(), tip, params)
    }

    /// For a validator, which must know the rules that are in force.
    pub fn for_validator(known: Version, tip: &Checkpoint, params: &Params) -> Option<Self> {
        Self::new(known, known, tip, params)
    }

    /// What is the matter.
    pub fn what(&self) -> String {
        let Self { known, wanted, .. } = self;
        let network = match self.from_ms {
            Some(time) => format!("switches to protocol version {wanted} at about {}", time.utc()),
            None => format!("has switched to protocol version {wanted}"),
        };
        format!("The network {network}, and this program knows only up to version {known}.")
    }

    /// What to do about it.
    pub fn advice(&self) -> &'static str {
        match self.urgency {
            Urgency::Advised => {
                "It goes on working until the version after that. Install a newer release when you can."
            }
            Urgency::Due => "Install a newer release before then, keeping all files as they are.",
            Urgency::Overdue => {
                "It is too old to be relied on. Install a newer release now, keeping all files as they are."
            }
        }
    }

    /// `works_through` is the last version under which the program works.
    fn new(
        known: Version,
        works_through: Version,
        tip: &Checkpoint,
        params: &Params,
    ) -> Option<Self> {
        let starts = |epoch: Epoch| tip.start_of(epoch, params);
        let (urgency, wanted, from_ms) = match tip.upgrade_at {
            _ if tip.version > works_through => (Urgency::Overdue, tip.version, None),
            Some(epoch) if tip.version == works_through => {
                (Urgency::Due, tip.version.next(), Some(starts(epoch)))
            }
            Some(epoch) => (Urgency::Advised, tip.version.next(), Some(starts(epoch))),
            None => (Urgency::Advised, tip.version, None),
        };
        (wanted > known).then_some(Self { urgency, known, wanted, from_ms })
    }
}

impl fmt::Display for UpgradeNotice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.what(), self.advice())
    }
}

#[cfg(test)]
mod tests {
    use super::Urgency::{Advised, Due, Overdue};
    use super::*;
    use crate::{Digest, codec};

    fn tip(version: u8, upgrade_at: Option<u64>) -> Checkpoint {
        Checkpoint {
            height: 1,
            time: Timestamp(2),
            epoch: Epoch(3),
            epoch_ends: Timestamp(600_000),
            settled: Some(Epoch(2)),
            outcomes: Digest::ZERO,
            version: Version(version),
            upgrade_at: upgrade_at.map(Epoch),
        }
    }

    #[test]
    fn a_node_may_be_one_version_behind_and_a_validator_may_not() {
        let params = Params::for_epoch_ms(600_000);
        for (tip, node, validator) in [
            (tip(1, Some(9)), None, None),
            (tip(2, None), None, None),
            (tip(2, Some(9)), Some(Advised), Some(Due)),
            (tip(3, None), Some(Advised), Some(Overdue)),
            (tip(3, Some(9)), Some(Due), Some(Overdue)),
            (tip(4, None), Some(Overdue), Some(Overdue)),
        ] {
            let urgency = |notice: Option<UpgradeNotice>| notice.map(|notice| notice.urgency);
            assert_eq!(urgency(UpgradeNotice::for_node(Version(2), &tip, &params)), node);
            assert_eq!(urgency(UpgradeNotice::for_validator(Version(2), &tip, &params)), validator);
        }
    }

    #[test]
    fn a_deadline_is_given_as_a_date() {
        let params = Params::for_epoch_ms(600_000);
        let notice = UpgradeNotice::for_validator(Version(1), &tip(1, Some(9)), &params).unwrap();
        assert!(notice.what().contains("version 2 at about 1970-01-01 01:00 UTC"), "{notice}");
    }

    /// A program of any age must be able to learn that it is too old.
    #[test]
    fn the_encoding_of_a_checkpoint_never_changes() {
        let words = |values: &[u64]| values.iter().flat_map(|value| value.to_le_bytes()).collect();
        let parts: [Vec<u8>; 6] = [
            words(&[1, 2, 3, 600_000]),
            vec![1],
            words(&[2]),
            vec![0; 32],
            vec![7, 1],
            words(&[9]),
        ];
        assert_eq!(codec::encode(&tip(7, Some(9))), parts.concat());
    }
}
