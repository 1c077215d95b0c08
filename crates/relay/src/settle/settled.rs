//! The sums of a relay's settled epochs: a copy of the ledger's totals, and its own from before those began.
//!
//! The ledger's totals begin anew if a relay leaves and comes back, and may begin late after an upgrade.

use std::collections::VecDeque;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Epoch, RelayRecord, RelayTotals};

use super::EpochRecord;

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settled {
    /// The first epoch that is not counted. New accounts learn it with the ledger's totals.
    next: Option<Epoch>,
    earlier: RelayTotals,
    current: Option<RelayTotals>,
}

impl Settled {
    /// Sums that the relay made by itself, of the epochs through `last`.
    pub fn own(totals: RelayTotals, last: Option<Epoch>) -> Self {
        Self { next: last.map(Epoch::next), current: Some(totals), ..Self::default() }
    }

    /// The last epoch that is counted.
    pub fn last(&self) -> Option<Epoch> {
        self.next?.previous()
    }

    pub fn totals(&self) -> RelayTotals {
        self.earlier.followed_by(self.current.unwrap_or_default())
    }

    /// What was signed for, and can be traced to a probe, to pay, or to being held or burned.
    pub fn signed(&self) -> ByteCount {
        self.totals().signed_bytes.min(self.traced())
    }

    /// What was held when the ledger's earlier totals were last seen, and has since been paid or burned.
    pub fn untraced(&self) -> ByteCount {
        self.totals().signed_bytes - self.signed()
    }

    /// What was held from before the first row that is counted.
    pub fn brought(&self) -> ByteCount {
        self.traced() - self.signed()
    }

    /// The same with one more epoch, if it is the next.
    pub fn with_row(self, record: &EpochRecord) -> Option<Self> {
        let current =
            self.current.into_iter().chain(totals_of(record)).reduce(RelayTotals::followed_by);
        (self.next == Some(record.epoch)).then(|| Self {
            next: Some(record.epoch.next()),
            current,
            ..self
        })
    }

    /// The same with no copy of the ledger's totals, until they are read again.
    pub fn without_totals(self) -> Self {
        Self { earlier: self.earlier, ..Self::default() }
    }

    /// The same with the ledger's totals, unless those are older, or cannot be told from its own yet. `read` has the rows that the relay has kept.
    pub fn with_totals(self, record: &RelayRecord, read: &VecDeque<EpochRecord>) -> Option<Self> {
        // The ledger has dropped the totals of these epochs, or kept none. Only their rows tell what they paid.
        let ledgers_first = record.totals.map_or(record.unsettled, |ledger| ledger.since);
        let uncounted = self.next.unwrap_or(ledgers_first)..ledgers_first;
        if !uncounted.is_empty() && !has_read_to(read, uncounted.end) {
            return None;
        }
        let rows = read.iter().filter(|record| uncounted.contains(&record.epoch));
        let own = self.current.into_iter().chain(rows.filter_map(totals_of));
        let before = match (own.reduce(RelayTotals::followed_by), record.totals) {
            (Some(own), Some(ledger)) if own.since < ledger.since => {
                without(own, self.overlap(ledger, record.unsettled, read)?)
            }
            (Some(own), None) => own,
            _ => RelayTotals::default(),
        };
        let next = Some(record.unsettled);
        (next >= self.next).then(|| Self {
            next,
            earlier: self.earlier.followed_by(before),
            current: record.totals,
        })
    }

    /// The part of the ledger's totals that is counted here too: the shared rows, or else all but the later rows. There
    /// is none while those are still being read. If rows of both kinds are gone, it is an upper bound.
    fn overlap(
        &self,
        ledger: RelayTotals,
        unsettled: Epoch,
        read: &VecDeque<EpochRecord>,
    ) -> Option<RelayTotals> {
        let next = self.next.unwrap_or_default();
        let sum = |epochs: Range<Epoch>| {
            let rows = read.iter().filter(|record| epochs.contains(&record.epoch));
            rows.filter_map(totals_of).fold(RelayTotals::default(), RelayTotals::followed_by)
        };
        let has_kept_all = self.current.is_some_and(|own| {
            let kept = sum(Epoch(0)..next);
            (own.signed_bytes, own.paid_bytes) == (kept.signed_bytes, kept.paid_bytes)
        });
        if next <= ledger.since
            || has_kept_all
            || read.front().is_some_and(|oldest| oldest.epoch <= ledger.since)
        {
            return Some(sum(ledger.since..next));
        }
        (has_read_to(read, unsettled) || next >= unsettled)
            .then(|| without(ledger, sum(next..unsettled)))
    }

    fn traced(&self) -> ByteCount {
        let totals = self.totals();
        totals.probe_bytes + totals.paid_bytes + totals.held_bytes + totals.burned_bytes
    }
}

/// Whether the relay has read, or passed over, every row before this epoch's.
fn has_read_to(read: &VecDeque<EpochRecord>, end: Epoch) -> bool {
    read.back().is_some_and(|newest| newest.epoch.next() >= end)
}

fn totals_of(record: &EpochRecord) -> Option<RelayTotals> {
    Some(RelayTotals::of(record.epoch, &record.payout?))
}

fn without(all: RelayTotals, later: RelayTotals) -> RelayTotals {
    let paid_bytes = all.paid_bytes.saturating_sub(later.paid_bytes);
    let fee = all.fee.saturating_sub(later.fee).min(paid_bytes.price());
    RelayTotals {
        signed_bytes: all.signed_bytes.saturating_sub(later.signed_bytes),
        probe_bytes: all.probe_bytes.saturating_sub(later.probe_bytes),
        returned_bytes: all.returned_bytes.saturating_sub(later.returned_bytes),
        burned_bytes: all.burned_bytes.saturating_sub(later.burned_bytes),
        amount: paid_bytes.price() - fee,
        paid_bytes,
        fee,
        ..all
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{RelayId, Timestamp, testing};

    use super::*;

    /// Epoch `n` pays `2^n` bytes, so a sum shows which epochs are in it.
    fn record(epoch: u64) -> EpochRecord {
        let payout = Some(testing::payout(RelayId([1; 32]), None, ByteCount(1 << epoch)));
        EpochRecord { epoch: Epoch(epoch), end_ms: Timestamp(0), payout, measurement: None }
    }

    fn sum(epochs: Range<u64>) -> Option<RelayTotals> {
        epochs.filter_map(|epoch| totals_of(&record(epoch))).reduce(RelayTotals::followed_by)
    }

    fn ledger(epochs: Range<u64>) -> RelayRecord {
        RelayRecord {
            unsettled: Epoch(epochs.end),
            unsettled_bytes: ByteCount::ZERO,
            totals: sum(epochs),
            months: Vec::new(),
        }
    }

    #[test]
    fn own_sums_and_the_ledgers_count_each_epoch_once_wherever_the_ledgers_begin() {
        let own =
            Settled::own(RelayTotals { since: Epoch(0), ..sum(2..6).unwrap() }, Some(Epoch(5)));
        let read = VecDeque::from_iter((2..8).map(record));
        for since in 0..=8 {
            let expected = sum(since.min(2)..9).unwrap().paid_bytes.0;
            let settled = own.with_totals(&ledger(since..8), &read).unwrap();
            let settled = settled.with_row(&record(8)).unwrap();
            assert_eq!(settled.totals().paid_bytes.0, expected, "since {since}");
            let again = settled.with_totals(&ledger(since..9), &VecDeque::new()).unwrap();
            assert_eq!(again.totals(), settled.totals());
        }
    }

    #[test]
    fn pay_that_came_after_a_relay_had_left_is_counted_though_the_ledger_has_dropped_its_totals() {
        let was_paid = Settled::own(sum(0..3).unwrap(), Some(Epoch(2)));
        let was_never_paid = Settled { next: Some(Epoch(3)), ..Settled::default() };
        for (own, first) in [(was_paid, 0), (was_never_paid, 3)] {
            // Its totals are gone, or have begun anew.
            for since in [8, 6] {
                let mut own = own;
                let mut read = VecDeque::from_iter((first..3).map(record));
                for epoch in 3..8 {
                    own = own.with_totals(&ledger(since..8), &read).unwrap_or(own);
                    own = own.with_row(&record(epoch)).unwrap_or(own);
                    read.push_back(record(epoch));
                }
                let paid = own.with_totals(&ledger(since..8), &read).unwrap().totals().paid_bytes;
                assert_eq!(paid, sum(first..8).unwrap().paid_bytes, "from {first}, since {since}");
            }
        }
    }

    #[test]
    fn nothing_is_counted_twice_when_the_shared_rows_are_no_longer_kept() {
        let own = Settled::own(sum(0..6).unwrap(), Some(Epoch(5)));
        let settled = own.with_totals(&ledger(2..6), &VecDeque::from([record(5)])).unwrap();
        assert_eq!(settled.totals(), sum(0..6).unwrap());
    }

    #[test]
    fn a_row_out_of_turn_and_totals_that_a_row_has_overtaken_are_not_taken() {
        let read = VecDeque::new();
        assert!(Settled::default().with_row(&record(0)).is_none());
        let settled = Settled::default().with_totals(&ledger(0..3), &read).unwrap();
        assert!([2, 4].iter().all(|&epoch| settled.with_row(&record(epoch)).is_none()));
        assert!(settled.with_row(&record(3)).unwrap().with_totals(&ledger(0..3), &read).is_none());
    }

    #[test]
    fn without_the_shared_rows_the_ledgers_totals_wait_for_the_later_rows_and_nothing_is_left_out()
    {
        let mut own = Settled::own(sum(0..6).unwrap(), Some(Epoch(5)));
        let mut read = VecDeque::from([record(5)]);
        for epoch in [6, 7] {
            own = own.with_totals(&ledger(2..8), &read).unwrap_or(own);
            own = own.with_row(&record(epoch)).unwrap_or(own);
            read.push_back(record(epoch));
        }
        assert_eq!(own.with_totals(&ledger(2..8), &read).unwrap().totals(), sum(0..8).unwrap());
    }

    /// Open: journal/bugs/bug-j96-to-j98-format-1.md.
    #[test]
    #[should_panic(expected = "it counts too little")]
    fn nothing_is_left_out_when_the_shared_rows_are_gone_and_the_ledger_has_gone_on() {
        let own = Settled::own(sum(0..6).unwrap(), Some(Epoch(5)));
        let settled = own.with_totals(&ledger(2..8), &[5, 7].map(record).into()).unwrap();
        assert_eq!(settled.totals(), sum(0..8).unwrap(), "it counts too little");
    }
}
