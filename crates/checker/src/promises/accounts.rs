//! A payout is money: what a relay's rows say that it was paid reaches its account, once.
//!
//! Between two reads of an honest relay's account, with no transaction of its own run in between, the
//! balance must have moved by exactly the rows of the epochs that settled. It may have risen by more
//! only if somebody was seen to send it money. A balance under the smallest note may be burned, but
//! only whole.

use std::collections::HashMap;

use tollgate_protocol::{
    AccountId, AccountState, Amount, Denomination, Epoch, Params, Payout, Role,
};

use super::Violations;
use crate::Breach;
use crate::history::History;

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    let mut rows = HashMap::<AccountId, Vec<_>>::new();
    let mut known = Epoch(0);
    for (summary, table) in history.paid_epochs() {
        known = summary.epoch.next();
        for row in table {
            rows.entry(row.relay.account()).or_default().push((summary.epoch, row));
        }
    }
    for (account, rows) in &rows {
        if history.dishonest.contains(&account.key()) {
            continue;
        }
        let reads = history.accounts.get(account).into_iter().flatten();
        let dated = reads.filter_map(|(&height, state)| Some((unsettled(history, height)?, state)));
        let reads: Vec<_> = dated.filter(|(unsettled, _)| *unsettled <= known).collect();
        for (&(from, before), &(until, after)) in reads.iter().zip(reads.iter().skip(1)) {
            let between = rows.iter().filter(|(epoch, _)| (from..until).contains(epoch));
            let mut due = 0;
            let mut rounding = 0;
            for (_, row) in between {
                let (pay, slack) = net_pay(row, params);
                due += pay;
                rounding += slack;
            }
            let got = i128::from(after.balance.0) - i128::from(before.balance.0);
            let is_right =
                got >= due && (got <= due + rounding || history.credited.contains(account));
            let swept = is_dust(before.balance) && i128::from(after.balance.0) == due;
            if !is_right && !swept && only_earned(before, after) {
                let detail = format_args!(
                    "{account:.12} was due {due} from epoch {from} until {until}, and got {got}"
                );
                violations.add(Breach::Unconserved, detail);
            }
        }
    }
}

/// A row's pay less what it takes back for probes, and how much less may really have been taken,
/// since each prober's part is rounded in the relay's favour.
fn net_pay(row: &Payout, params: &Params) -> (i128, i128) {
    const MAX_PROBERS: i128 = 256;
    let price = i128::from(row.returned_bytes.price().0);
    let taken = price * i128::from(1_000_000 - params.fee_ppm) / 1_000_000;
    (i128::from(row.amount.0) - taken, taken.min(MAX_PROBERS))
}

/// The first epoch that was not settled at a read in this block. A block that may itself have
/// settled one does not say which came first.
fn unsettled(history: &History, height: u64) -> Option<Epoch> {
    let mut blocks =
        history.checkpoints.range(..=height).rev().filter_map(|(_, blocks)| blocks.first());
    let this = blocks.next()?;
    let earlier = blocks.next()?;
    (this.settled == earlier.settled).then(|| this.settled.map_or(Epoch(0), Epoch::next))
}

fn is_dust(balance: Amount) -> bool {
    Denomination::all().all(|note| balance < note.value())
}

/// Whether nothing but a relay's pay can have moved the balance.
fn only_earned(before: &AccountState, after: &AccountState) -> bool {
    (before.next_nonce, &before.bonds) == (after.next_nonce, &after.bonds)
        && before.bonds.iter().map(|bond| bond.role).eq([Role::Relay])
}
