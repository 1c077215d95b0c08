//! A relay's totals on the ledger are the sum of its rows, in all and for each month.
//!
//! The ledger forgets a relay only in an epoch in which it is off the roster and has no row. So totals may leave
//! out only the rows before such an epoch.

use tollgate_protocol::{EpochSummary, Params, Payout, RelayId, RelayRecord, RelayTotals};

use super::Violations;
use crate::Breach;
use crate::history::History;

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    let epochs = Vec::from_iter(history.paid_epochs());
    for &(relay, ref record) in &history.totals {
        let Some(settled) = epochs.get(..record.unsettled.0 as usize) else { continue };
        let since =
            record.totals.map_or(record.unsettled, |totals| totals.since.min(record.unsettled));
        let (left_out, counted) = settled.split_at(since.0 as usize);
        let was_away = left_out.last().is_none_or(|&(summary, table)| {
            let mut roster = history.epochs[&summary.epoch].measurements.iter().flatten();
            row_of(table, relay).is_none() && !roster.any(|row| row.relay == relay)
        });
        let is_whole = was_away || rows_of(left_out, relay).is_empty();
        if !is_whole || !adds_up(params, record, &rows_of(counted, relay)) {
            let epoch = record.unsettled;
            let detail =
                format_args!("{relay:.12}'s totals before epoch {epoch} are not its rows'");
            violations.add(Breach::WrongTotals, detail);
        }
    }
}

fn adds_up(params: &Params, record: &RelayRecord, rows: &[(&EpochSummary, &Payout)]) -> bool {
    let totals = record.totals.unwrap_or_default();
    let RelayTotals { signed_bytes, probe_bytes, returned_bytes, paid_bytes, burned_bytes, .. } =
        totals;
    let is_sum = |total: u64, part: &dyn Fn(&EpochSummary, &Payout) -> u64| {
        rows.iter().map(|(summary, row)| u128::from(part(summary, row))).sum::<u128>()
            == total.into()
    };
    is_sum(signed_bytes.0, &|_, row| row.signed_bytes.0)
        && is_sum(probe_bytes.0, &|_, row| row.probe_bytes.0)
        && is_sum(returned_bytes.0, &|_, row| row.returned_bytes.0)
        && is_sum(paid_bytes.0, &|_, row| row.paid_bytes.0)
        && is_sum(burned_bytes.0, &|_, row| row.burned_bytes.0)
        && is_sum(totals.amount.0, &|_, row| row.amount.0)
        && is_sum(totals.fee.0, &|_, row| row.fee.0)
        && totals.held_bytes == rows.last().map(|(_, row)| row.held_bytes).unwrap_or_default()
        && record.months.iter().all(|month| {
            is_sum(month.signed_bytes.0, &|summary, row| {
                let time_ms = summary.end_ms.0.saturating_sub(params.epoch_ms);
                if time_ms >= month.start_ms.0 { row.signed_bytes.0 } else { 0 }
            })
        })
}

fn rows_of<'a>(
    epochs: &[(&'a EpochSummary, &'a [Payout])],
    relay: RelayId,
) -> Vec<(&'a EpochSummary, &'a Payout)> {
    epochs.iter().filter_map(|&(summary, table)| Some((summary, row_of(table, relay)?))).collect()
}

fn row_of(table: &[Payout], relay: RelayId) -> Option<&Payout> {
    table.get(table.binary_search_by_key(&relay, |row| row.relay).ok()?)
}
