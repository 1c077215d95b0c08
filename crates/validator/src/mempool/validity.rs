//! Which batches are valid. Every validator must decide this alike.

use tollgate_protocol::{Action, Checked, Network, Query, Transaction, Verified, Version};

use crate::wire::batch::{Batch, Payload};

/// A batch of this cost takes about as long to check as a full one of receipts.
pub const BATCH_COST_US: u64 = 18_000;

/// Checks another validator's batch. It is valid if an honest validator could have made it: it is no
/// more work than a queue gives at once, and has no transaction that would have been refused.
///
/// Nor may it have one that cannot be read here. A later release might read that, and would take its
/// signatures to have been checked.
pub fn check(network: &Network, batch: &Batch) -> Option<Vec<Verified<Checked>>> {
    check_with(Transaction::check_all, network, batch)
}

/// The same, for a batch whose receipts are [vouched for](super::vouching).
pub fn check_vouched(network: &Network, batch: &Batch) -> Option<Vec<Verified<Checked>>> {
    check_with(Transaction::check_all_but_receipts, network, batch)
}

fn check_with(
    check: fn(&Network, Vec<Transaction>) -> Vec<Verified<Checked>>,
    network: &Network,
    batch: &Batch,
) -> Option<Vec<Verified<Checked>>> {
    let transactions = batch.transactions();
    let before_last: u64 = transactions.iter().rev().skip(1).map(cost_us).sum();
    if before_last >= BATCH_COST_US || transactions.len() != batch.count() {
        return None;
    }
    let checked = check(network, transactions);
    checked.iter().all(|checked| checked.body.is_ok()).then_some(checked)
}

/// How much of a block's [room](Payload::MAX_BYTES) a batch takes: its length, or that of as many
/// receipts as are the same work, if that is more.
pub fn weight(batch: &Batch) -> usize {
    let cost_us: u64 = batch.transactions().iter().map(cost_us).sum();
    let work = cost_us * Batch::TARGET_BYTES as u64 / BATCH_COST_US;
    (work.min(Payload::MAX_BYTES as u64) as usize).max(batch.bytes.len())
}

/// The version that must be in force before these transactions may enter the log.
pub fn version_needed(transactions: &[Verified<Checked>]) -> Version {
    transactions.iter().map(|checked| checked.version).max().unwrap_or(Version::FIRST)
}

/// Roughly the microseconds that a transaction costs each validator. It bounds a batch, so all
/// validators must reckon it alike. That is why it is not [`Transaction::cost_us`], which prices
/// what the one validator that takes a transaction in has to do: its request, its proof, and the
/// signing of its notes. Counting those here would shrink batches of small reads and withdrawals
/// four to seven times, and each batch costs every validator a sync.
pub fn cost_us(transaction: &Transaction) -> u64 {
    const SIGNATURE: usize = 7;
    const NOTE: usize = 200;
    const PURCHASE_KEY: usize = 22;
    const ITEM: usize = 4;
    /// A few reads of the nullifier store.
    const MARK: usize = 30;
    const PAIRING: usize = 1200;
    let cost = match transaction {
        Transaction::Claims(claims) => {
            SIGNATURE * claims.unverified().receipts.len() + claims.unverified().close.len()
        }
        Transaction::Pay(pay) => PURCHASE_KEY + NOTE * pay.unverified().notes.len(),
        Transaction::Reclaim(reclaim) => (NOTE + 2 * MARK) * reclaim.notes.len(),
        Transaction::Account(order) => match &order.unverified().action {
            Action::Withdraw(withdrawal) => MARK * withdrawal.notes.len(),
            _ => 0,
        },
        Transaction::Reports(reports) => {
            let reports = reports.unverified();
            ITEM * reports.reports.len() + 3 * SIGNATURE * reports.channels.len()
        }
        Transaction::Census(report) => {
            report.unverified().items() / 16 + SIGNATURE * report.unverified().signature_count()
        }
        Transaction::Beacon(_) => PAIRING,
        Transaction::Query {
            query: Query::Sink(..) | Query::Counted(..) | Query::Generations,
            ..
        } => ITEM,
        Transaction::Query { query: Query::Accounts(ids) | Query::Purses(ids), .. } => {
            ITEM * ids.len()
        }
        Transaction::Query { query: Query::Channels(ids), .. } => ITEM * ids.len(),
        Transaction::Query { query: Query::Committee(..) | Query::Relay(_), .. } => ITEM,
        Transaction::Query { query: Query::Roots(_), .. } => ITEM * Transaction::MAX_ITEMS,
        Transaction::Query { query: Query::Notes(ids), .. } => MARK * ids.len(),
        Transaction::Query { query: Query::Issued(notes), .. } => MARK * notes.len(),
    };
    (2 * SIGNATURE + cost) as u64
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{ValidatorId, codec};

    use super::*;

    #[test]
    fn a_transaction_that_only_a_later_release_could_read_makes_a_batch_invalid() {
        let authority = Authority::default();
        let known = codec::encode(&Transaction::query(Query::Accounts(Vec::new())));
        let batch = |contents: &[&[u8]]| Batch::new(ValidatorId([0; 32]), 0, contents);
        assert!(check(authority.network(), &batch(&[&known])).is_some());
        assert!(check(authority.network(), &batch(&[&known, &[u8::MAX]])).is_none());
    }
}
