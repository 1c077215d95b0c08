//! A settled epoch: one certificate over what every relay scored and was paid.

mod format1;
mod holdings;
mod piece;
mod proof;
mod totals;

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshDeserializeBounded, Budget};

use self::format1::Leaf;
pub use self::format1::{HasV1, MeasurementV1, PayoutV1};
pub use self::holdings::{EpochRanges, Holdings};
pub use self::piece::{PIECE_ROWS, Piece};
pub use self::proof::{Absence, RowAnswer, RowProof};
pub use self::totals::{MonthTotal, RelayRecord, RelayTotals};
use crate::merkle::Tree;
use crate::{
    Amount, ByteCount, Digest, Epoch, Measurement, Predecessor, Rate, RelayId, Statement,
    Timestamp, Version,
};

document! {
    /// All that an epoch's certificate signs. It never changes.
    pub struct EpochSummary {
        /// Which epoch.
        pub epoch: Epoch,
        /// The end of the one before.
        pub start_ms: Timestamp,
        /// When it ended; its grace came after.
        pub end_ms: Timestamp,
        /// The previous epoch's [`root`](Self::root), or zero.
        pub previous: Digest,
        /// The Merkle root of its [`Payout`]s, in order of relay.
        pub payouts: Digest,
        /// The Merkle root of its [`Measurement`]s, in order of relay.
        pub probes: Digest,
        /// Where all the money was afterwards.
        pub supply: Supply,
        /// The protocol version whose rules settled it.
        pub version: Version,
    }

    /// One relay's row. What was held before, plus `signed_bytes`, equals `probe_bytes`,
    /// `paid_bytes`, `burned_bytes` and `held_bytes` together.
    #[derive(Copy)]
    pub struct Payout {
        /// Whose it is.
        pub relay: RelayId,
        /// Newly saved for this epoch.
        pub signed_bytes: ByteCount,
        /// The part that reports named as probes, which goes back to the probers.
        pub probe_bytes: ByteCount,
        /// Counted in earlier epochs, and named as probes since. What they earned has now been taken
        /// from the relay's account.
        pub returned_bytes: ByteCount,
        /// Paid now, under the cap.
        pub paid_bytes: ByteCount,
        /// Held for so long that it was given up. From version 4 it is always zero.
        pub burned_bytes: ByteCount,
        /// Still waiting for cap.
        pub held_bytes: ByteCount,
        /// Cap left over for later epochs.
        pub spare_cap_bytes: ByteCount,
        /// Added to the relay's account: the price of `paid_bytes`, less the fee.
        pub amount: Amount,
        /// The network's share.
        pub fee: Amount,
        /// Its score, unless that was withheld.
        pub capacity_bps: Option<Rate>,
        /// The epoch that measured that score.
        pub measured_epoch: Option<Epoch>,
        /// The figure by which the directory deals it. It is never over the score.
        pub dealt_bps: Option<Rate>,
    }

    /// Where the money is. The parts always add up to what the genesis issued.
    #[derive(Copy, Default)]
    pub struct Supply {
        /// Balances.
        pub accounts: Amount,
        /// Notes issued and not spent, expired ones included.
        pub notes: Amount,
        /// Deposits not yet signed away, and hash locks.
        pub escrow: Amount,
        /// Signed away, and waiting for an epoch's end or for cap.
        pub held: Amount,
        /// Bonds.
        pub staked: Amount,
        /// Fees not yet paid out to probers.
        pub fees: Amount,
        /// Held too long.
        pub burned: Amount,
    }
}

impl Statement for EpochSummary {
    const DOMAIN: &'static str = "tollgate/epoch/2";

    fn epoch_root(&self) -> Option<Digest> {
        Some(self.root())
    }

    fn is_history_of(&self, earlier: &Predecessor) -> bool {
        self.epoch < earlier.unsettled
    }
}

impl EpochSummary {
    /// The one hash that stands for this epoch and all before it.
    pub fn root(&self) -> Digest {
        Digest::of(Self::DOMAIN, self)
    }
}

impl Payout {
    /// A relay is idle if users took under one part in this many of its score. At the design's peak they take one in 10.
    const IDLE_PARTS: u64 = 100;

    /// What it carried for users, as against probers.
    pub fn user_bytes(&self) -> ByteCount {
        self.signed_bytes.saturating_sub(self.probe_bytes)
    }

    /// Whether it had a score in that epoch, and next to no users' bytes.
    pub fn was_idle(&self, epoch_ms: u64) -> bool {
        let is_idle =
            |score: Rate| self.user_bytes().0 < score.over_ms(epoch_ms).0 / Self::IDLE_PARTS;
        self.capacity_bps.is_some_and(is_idle)
    }
}

impl Supply {
    /// The sum of the parts.
    pub fn total(&self) -> Amount {
        let Self { accounts, notes, escrow, held, staked, fees, burned } = *self;
        accounts + notes + escrow + held + staked + fees + burned
    }
}

/// A line in one of an epoch's tables.
pub trait Row: HasV1 + BorshDeserialize + BorshDeserializeBounded {
    /// The root of the table that it belongs to.
    fn table(summary: &EpochSummary) -> Digest;

    /// Whom it is about.
    fn relay(&self) -> RelayId;

    /// Writes the rows of a [`Piece`].
    fn pack(rows: &[Self], to: &mut impl Write) -> io::Result<()> {
        borsh::to_writer(to, rows)
    }

    /// Reads them back.
    fn unpack(from: &mut impl Read, budget: &mut Budget) -> io::Result<Vec<Self>> {
        Vec::deserialize_bounded_alloc(from, budget)
    }

    /// The Merkle tree over a table of an epoch that this version settled.
    fn tree(rows: &[Self], version: Version) -> Tree {
        Tree::new(&Vec::from_iter(rows.iter().map(|row| Leaf(row, version))))
    }
}

impl Row for Payout {
    fn table(summary: &EpochSummary) -> Digest {
        summary.payouts
    }

    fn relay(&self) -> RelayId {
        self.relay
    }
}

impl Row for Measurement {
    fn table(summary: &EpochSummary) -> Digest {
        summary.probes
    }

    fn pack(rows: &[Self], to: &mut impl Write) -> io::Result<()> {
        piece::pack_measurements(rows, to)
    }

    fn unpack(from: &mut impl Read, budget: &mut Budget) -> io::Result<Vec<Self>> {
        piece::unpack_measurements(from, budget)
    }

    fn relay(&self) -> RelayId {
        self.relay
    }
}
