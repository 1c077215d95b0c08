//! The sums of a relay's rows, which the ledger keeps so that nobody needs old rows to know them.

use crate::{Amount, ByteCount, Epoch, Payout, Timestamp};

document! {
    /// What the ledger has on one relay, at one moment.
    pub struct RelayRecord {
        /// The first epoch that is not settled.
        pub unsettled: Epoch,
        /// Saved for that epoch so far.
        pub unsettled_bytes: ByteCount,
        /// Nothing before its first row, or once it has left, is owed nothing and has no channel.
        pub totals: Option<RelayTotals>,
        /// The current calendar month of each whole-hour time zone, earliest first. It is empty without `totals`.
        pub months: Vec<MonthTotal>,
    }

    /// Each field is the sum of that field of a relay's [`Payout`]s, except as noted.
    #[derive(Copy, Default)]
    #[allow(missing_docs, reason = "the fields are described in a row")]
    pub struct RelayTotals {
        /// The epoch of the first row that is counted. Every later one is.
        pub since: Epoch,
        pub signed_bytes: ByteCount,
        pub probe_bytes: ByteCount,
        pub returned_bytes: ByteCount,
        pub paid_bytes: ByteCount,
        pub burned_bytes: ByteCount,
        /// That of the last row alone.
        pub held_bytes: ByteCount,
        pub amount: Amount,
        pub fee: Amount,
    }

    /// What a relay's settled epochs have counted in one month.
    #[derive(Copy)]
    pub struct MonthTotal {
        /// When the month began. An epoch is of the month in which its last `epoch_ms` began.
        pub start_ms: Timestamp,
        /// The sum of their `signed_bytes`.
        pub signed_bytes: ByteCount,
    }
}

impl RelayRecord {
    /// What settled epochs have counted in the month that began at `start`, from its first whole hour on.
    pub fn signed_in_month(&self, start: Timestamp) -> ByteCount {
        let month = self.months.iter().find(|month| month.start_ms >= start);
        month.map_or(ByteCount::ZERO, |month| month.signed_bytes)
    }
}

impl RelayTotals {
    /// The totals of one row.
    pub fn of(epoch: Epoch, row: &Payout) -> Self {
        Self {
            since: epoch,
            signed_bytes: row.signed_bytes,
            probe_bytes: row.probe_bytes,
            returned_bytes: row.returned_bytes,
            paid_bytes: row.paid_bytes,
            burned_bytes: row.burned_bytes,
            held_bytes: row.held_bytes,
            amount: row.amount,
            fee: row.fee,
        }
    }

    /// These rows and later ones. Money can go round, so a sum may reach its limit, and then stays there.
    pub fn followed_by(self, later: Self) -> Self {
        Self {
            since: self.since,
            signed_bytes: self.signed_bytes.saturating_add(later.signed_bytes),
            probe_bytes: self.probe_bytes.saturating_add(later.probe_bytes),
            returned_bytes: self.returned_bytes.saturating_add(later.returned_bytes),
            paid_bytes: self.paid_bytes.saturating_add(later.paid_bytes),
            burned_bytes: self.burned_bytes.saturating_add(later.burned_bytes),
            held_bytes: later.held_bytes,
            amount: self.amount.saturating_add(later.amount),
            fee: self.fee.saturating_add(later.fee),
        }
    }
}
