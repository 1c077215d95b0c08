//! The ways in which a promise can be broken.

use std::fmt;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Violation {
    /// Its kind.
    pub breach: Breach,
    /// Who, when and by how much.
    pub detail: String,
}

/// A kind of [`Violation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// An acknowledged receipt was missing from a later read, or from its epoch's payouts.
    LostReceipt,
    /// Payouts counted more than is saved.
    DoubleCount,
    /// More was saved or paid than clients signed.
    Overpayment,
    /// More was saved on a channel than was deposited, or its terms changed with no renewal.
    Overdraft,
    /// A channel was closed while its relay could still claim on it, and had not asked.
    EarlyRefund,
    /// An honest relay's pay was held though it had cap, or was burned too soon.
    Underpayment,
    /// A relay was paid more than its scores allow.
    OverCap,
    /// Two readings of one epoch or block differ.
    ChangedEpoch,
    /// The ledger's totals for a relay are not the sum of its rows.
    WrongTotals,
    /// An epoch ended before its time.
    ShortEpoch,
    /// A score is above what a majority of its committee measured.
    ScoreWithoutMajority,
    /// A score is above the claim, or above what most of its long pulls read.
    UnconfirmedScore,
    /// A relay is dealt by more or less than its score and the census give.
    Misdealt,
    /// A funded channel stopped working in a partition.
    CutOff,
    /// Money appeared or vanished, or a note was spent twice.
    Unconserved,
    /// A hash lock was not as signed, was opened without its preimage, was refunded early, or ended twice.
    BrokenLock,
    /// An honest party's stake fell.
    LostStake,
    /// A relay kept what was saved on a probe's channel.
    PaidProbe,
    /// An era had two successors, or misstated the epochs that it took over.
    ForkedEra,
    /// A key was used beyond its era, or an era did not end.
    StaleKey,
    /// The record is too thin to show that the promises held.
    Unproven,
}

impl Breach {
    /// Whether a record with parts missing could show it falsely, as a lost receipt would an overpayment.
    pub const fn needs_whole_record(self) -> bool {
        !matches!(
            self,
            Self::Overdraft
                | Self::OverCap
                | Self::ChangedEpoch
                | Self::WrongTotals
                | Self::ForkedEra
                | Self::StaleKey
                | Self::ShortEpoch
                | Self::UnconfirmedScore
        )
    }

    /// Which promise it breaks.
    pub const fn promise(self) -> &'static str {
        match self {
            Self::LostReceipt | Self::DoubleCount | Self::EarlyRefund | Self::Underpayment => {
                "promise 1"
            }
            Self::Overpayment | Self::Overdraft => "promise 2",
            Self::ChangedEpoch | Self::WrongTotals | Self::ShortEpoch => "promise 3",
            Self::ScoreWithoutMajority | Self::UnconfirmedScore | Self::OverCap => "promise 4",
            Self::Misdealt => "the census",
            Self::CutOff => "promise 5",
            Self::Unconserved => "conservation",
            Self::BrokenLock => "hash locks",
            Self::LostStake => "honest stake",
            Self::PaidProbe => "probers' money",
            Self::ForkedEra | Self::StaleKey => "eras",
            Self::Unproven => "the record",
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {:?}: {}", self.breach.promise(), self.breach, self.detail)
    }
}
