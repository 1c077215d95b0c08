//! The sums of each relay's rows, so that one read restores its statement and its monthly quota.
//!
//! A quota runs by the relay's own calendar, and its time zone is not the ledger's to know. So the month's
//! bytes are counted for every whole-hour zone.

use std::collections::BTreeMap;
use std::sync::Arc;

use jiff::tz::Offset;
use tollgate_protocol::{
    ByteCount, EpochSummary, MonthTotal, Params, Payout, RelayId, RelayTotals, Timestamp,
};

use crate::{Chore, Lazy};

/// UTC-12 to UTC+14.
const ZONES: usize = 27;
const WESTERNMOST_HOURS: i8 = -12;

state! {
    #[derive(Default)]
    pub struct Totals {
        /// When the month of the last settled epoch began, in each zone.
        month_starts: [Timestamp; ZONES],
        relays: Lazy<BTreeMap<RelayId, Sums>>,
    }

    struct Sums {
        all: RelayTotals,
        /// Signed for since each of the `month_starts`.
        months: [ByteCount; ZONES],
    }
}

impl Totals {
    /// A relay's totals and its months, earliest first.
    pub fn of(&self, relay: RelayId) -> Option<(RelayTotals, Vec<MonthTotal>)> {
        let sums = self.relays.get(&relay)?;
        let month = |(start_ms, signed_bytes)| MonthTotal { start_ms, signed_bytes };
        let mut months = Vec::from_iter(self.month_starts.into_iter().zip(sums.months).map(month));
        months.sort_by_key(|month| month.start_ms);
        Some((sums.all, months))
    }

    /// All that a relay has been paid for.
    pub fn paid(&self, relay: RelayId) -> ByteCount {
        self.relays.get(&relay).map_or(ByteCount::ZERO, |sums| sums.all.paid_bytes)
    }

    /// The relays that have totals.
    pub fn relays(&self) -> impl Iterator<Item = RelayId> {
        self.relays.keys().copied()
    }

    /// Adds the next epoch's rows, and forgets the relays that are `gone` and have none. The work is put off.
    pub fn add(
        &mut self,
        params: &Params,
        summary: &EpochSummary,
        rows: Arc<Vec<Payout>>,
        gone: Vec<RelayId>,
    ) -> Chore {
        // An outage stretches an epoch, and most of its bytes may then be of the later month.
        let time = Timestamp(summary.end_ms.0.saturating_sub(params.epoch_ms));
        let mut turned = Vec::new();
        for (zone, start) in self.month_starts.iter_mut().enumerate() {
            if let Some(later) = month_start(time, zone).filter(|later| later > start) {
                *start = later;
                turned.push(zone);
            }
        }
        let epoch = summary.epoch;
        self.relays.change(move |relays| {
            for zone in turned {
                relays.values_mut().for_each(|sums| sums.months[zone] = ByteCount::ZERO);
            }
            for relay in gone {
                if rows.binary_search_by_key(&relay, |row| row.relay).is_err() {
                    relays.remove(&relay);
                }
            }
            for row in rows.iter() {
                let all = RelayTotals::of(epoch, row);
                let add = |sums: &mut Sums| {
                    sums.all = sums.all.followed_by(all);
                    sums.months = sums.months.map(|bytes| bytes.saturating_add(row.signed_bytes));
                };
                let first = Sums { all, months: [row.signed_bytes; ZONES] };
                relays.entry(row.relay).and_modify(add).or_insert(first);
            }
        });
        let relays = self.relays.clone();
        Chore::new(move || relays.force())
    }
}

/// `None` beyond the year 9999.
fn month_start(time: Timestamp, zone: usize) -> Option<Timestamp> {
    let offset = Offset::constant(WESTERNMOST_HOURS + zone as i8);
    let time = jiff::Timestamp::from_millisecond(time.0.try_into().ok()?).ok()?;
    let start = offset.to_timestamp(offset.to_datetime(time).first_of_month().start_of_day());
    Some(Timestamp(start.ok()?.as_millisecond().try_into().unwrap_or(0)))
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Digest, Epoch, RelayRecord, Supply, Version, testing};

    use super::*;

    const RELAY: RelayId = RelayId([1; 32]);
    const HOUR_MS: u64 = 3_600_000;

    fn at(time: &str) -> Timestamp {
        Timestamp(time.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64)
    }

    #[test]
    fn each_time_zone_reads_the_bytes_of_its_own_month() {
        let params = Params::for_epoch_ms(HOUR_MS);
        let mut totals = Totals::default();
        // One byte an hour, until March has begun in the east and not in the west.
        let hours =
            (at("2028-01-20T00:00Z").0..at("2028-03-01T02:00Z").0).step_by(HOUR_MS as usize);
        for (epoch, start) in (0..).map(Epoch).zip(hours.map(Timestamp)) {
            let summary = EpochSummary {
                epoch,
                start_ms: start,
                end_ms: start.plus_ms(HOUR_MS),
                previous: Digest::ZERO,
                payouts: Digest::ZERO,
                probes: Digest::ZERO,
                supply: Supply::default(),
                version: Version::SECOND,
            };
            totals.add(
                &params,
                &summary,
                vec![testing::payout(RELAY, None, ByteCount(1))].into(),
                Vec::new(),
            );
        }
        let (all, months) = totals.of(RELAY).unwrap();
        assert_eq!(all.signed_bytes.0, (12 + 29) * 24 + 2);
        let record = RelayRecord {
            unsettled: Epoch(0),
            unsettled_bytes: ByteCount::ZERO,
            totals: Some(all),
            months,
        };
        let month = |start| record.signed_in_month(at(start)).0;
        assert_eq!(month("2028-03-01T00:00+14:00"), 16);
        assert_eq!(month("2028-03-01T00:00+03:30"), 5);
        assert_eq!(month("2028-03-01T00:00Z"), 2);
        assert_eq!(month("2028-03-01T00:00-02:00"), 0);
        assert_eq!(month("2028-02-01T00:00-12:00"), 29 * 24 - 10);
    }
}
