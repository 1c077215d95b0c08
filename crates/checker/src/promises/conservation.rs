//! Money is conserved to the unit: in the whole supply, and along each relay's rows.

use std::collections::HashMap;

use tollgate_protocol::{
    Amount, ByteCount, Epoch, Network, Payout, RelayId, Role, Supply, Version,
};

use super::Violations;
use crate::history::History;
use crate::{Breach, ReadSource};

pub(super) fn check(history: &History, network: &Network, violations: &mut Violations) {
    let genesis = network.genesis();
    let stakes = genesis.validators.iter().map(|_| genesis.params.validator_stake);
    let allocated = sum(genesis.accounts.iter().map(|allocation| allocation.amount).chain(stakes));
    // What a snapshot holds is not in the network file, so then the first figure stands.
    let mut issued = genesis.snapshot.is_none().then_some(allocated);
    for summary in history.epochs.values().flat_map(|epoch| &epoch.summaries) {
        let Supply { accounts, notes, escrow, held, staked, fees, burned } = summary.supply;
        let total = sum([accounts, notes, escrow, held, staked, fees, burned]);
        let issued = *issued.get_or_insert(total);
        let epoch = summary.epoch;
        if total != issued {
            let detail = format_args!("epoch {epoch} accounts for {total} of {issued} issued");
            violations.add(Breach::Unconserved, detail);
        }
    }
    for (by, said, parts) in &history.supplies {
        let said = u128::from(said.0);
        let total = sum(parts.iter().copied());
        let right = total == said && issued.is_none_or(|issued| issued == said);
        if !right && history.believes(ReadSource::Validator(*by)) {
            let detail =
                format_args!("{by:.12} accounted for {total}, and said {said} were issued");
            violations.add(Breach::Unconserved, detail);
        }
    }
    check_rows(history, network.params().fee_ppm, violations);
}

fn check_rows(history: &History, fee_ppm: u64, violations: &mut Violations) {
    let mut held = HashMap::<RelayId, ByteCount>::new();
    for (summary, rows) in history.paid_epochs() {
        let epoch = summary.epoch;
        let mut before = std::mem::take(&mut held);
        for row in rows {
            check_row(
                epoch,
                row,
                before.remove(&row.relay).unwrap_or_default(),
                fee_ppm,
                violations,
            );
            if held.insert(row.relay, row.held_bytes).is_some() {
                let detail = format_args!("epoch {epoch} has two rows for {:.12}", row.relay);
                violations.add(Breach::DoubleCount, detail);
            }
        }
        let roster = history.epochs[&epoch].measurements.as_deref().unwrap_or_default();
        for (relay, bytes) in before.into_iter().filter(|(_, bytes)| bytes.0 > 0) {
            // One that is on the roster has bonded again.
            let has_left = history.unbonded.contains(&(relay.account(), Role::Relay))
                && roster.binary_search_by_key(&relay, |row| row.relay).is_err();
            if has_left && summary.version >= Version::FOURTH {
                held.insert(relay, bytes);
            } else {
                let detail = format_args!("epoch {epoch} drops the {bytes} held for {relay:.12}");
                violations.add(Breach::Unconserved, detail);
            }
        }
        let owed = sum(held.values().map(|bytes| bytes.price()));
        let kept = summary.supply.held.0;
        if owed != u128::from(kept) {
            let detail =
                format_args!("epoch {epoch} owes relays {owed}, and keeps {kept} for them");
            violations.add(Breach::Unconserved, detail);
        }
    }
}

fn check_row(
    epoch: Epoch,
    row: &Payout,
    held: ByteCount,
    fee_ppm: u64,
    violations: &mut Violations,
) {
    let came = sum([held, row.signed_bytes].map(ByteCount::price));
    let went = [row.probe_bytes, row.paid_bytes, row.burned_bytes, row.held_bytes];
    let price = u128::from(row.paid_bytes.price().0);
    if came != sum(went.map(ByteCount::price))
        || sum([row.amount, row.fee]) != price
        || u128::from(row.fee.0) > (price * u128::from(fee_ppm)).div_ceil(1_000_000)
    {
        let detail = format_args!("epoch {epoch}: with {} held, {row:?} does not add up", held.0);
        violations.add(Breach::Unconserved, detail);
    }
}

fn sum(amounts: impl IntoIterator<Item = Amount>) -> u128 {
    amounts.into_iter().map(|amount| u128::from(amount.0)).sum()
}
