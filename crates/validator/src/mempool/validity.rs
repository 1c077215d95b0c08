//! Which batches are valid. Every validator must decide this alike.

use tollgate_protocol::{Action, Body, Checked, Network, Query, Transaction, Verified, Version};

use crate::wire::batch::{Batch, Payload};

/// A batch of this cost takes about as long to check as a full one of receipts.
pub const BATCH_COST_US: u64 = 18_000;

/// Checks other validators' batches together. Each comes with whether a quorum has
/// [vouched for](super::vouching) its signatures.
///
/// A batch is valid if an honest validator could have made it: it is no more work than a queue gives at once, and has
/// no transaction that would have been refused. Nor may it have one that cannot be read here. A later release
/// might read that, and would take its signatures to have been checked.
pub fn check(network: &Network, batches: &[(&Batch, bool)]) -> Vec<Option<Vec<Verified<Checked>>>> {
    let mut unchecked = Vec::new();
    let mut vouched = Vec::new();
    let mut counts = Vec::new();
    for &(batch, is_vouched) in batches {
        let transactions = batch.transactions();
        let before_last: u64 = transactions.iter().rev().skip(1).map(cost_us).sum();
        let is_sound = before_last < BATCH_COST_US && transactions.len() == batch.count();
        counts.push(is_sound.then_some((transactions.len(), is_vouched)));
        match (is_sound, is_vouched) {
            (true, true) => vouched.extend(transactions),
            (true, false) => unchecked.extend(transactions),
            (false, _) => {}
        }
    }
    let mut checked = Transaction::check_all(network, unchecked).into_iter();
    let mut vouched = Transaction::check_vouched(network, vouched).into_iter();
    let judge = |count: Option<(usize, bool)>| {
        let (count, is_vouched) = count?;
        let source = if is_vouched { &mut vouched } else { &mut checked };
        let own = Vec::from_iter(source.take(count));
        own.iter().all(|checked| checked.body.is_ok()).then_some(own)
    };
    counts.into_iter().map(judge).collect()
}

/// Whether a valid batch has a forged receipt.
pub fn is_tainted(transactions: &[Verified<Checked>]) -> bool {
    transactions.iter().any(|checked| {
        matches!(&checked.body, Ok(Body::Claims { receipts, .. }) if receipts.iter().any(Option::is_none))
    })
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
    transactions.iter().map(|checked| checked.version).max().unwrap_or(Version::SECOND)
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
    const GIFT_BATCH: usize = 250;
    let cost = match transaction {
        Transaction::Claims(claims) => {
            SIGNATURE * claims.unverified().receipts.len() + claims.unverified().close.len()
        }
        Transaction::Pay(pay) => PURCHASE_KEY + NOTE * pay.unverified().notes.len(),
        Transaction::Reclaim(reclaim) => (NOTE + 2 * MARK) * reclaim.notes.len(),
        Transaction::Account(order) => match &order.unverified().action {
            Action::Withdraw(withdrawal) => MARK * withdrawal.notes.len(),
            Action::Deposit(deposit) => NOTE * deposit.notes.len(),
            Action::Allowance(action) => action.gifts() / 2,
            _ => 0,
        },
        Transaction::Reports(reports) => {
            let reports = reports.unverified();
            ITEM * reports.reports.len() + 3 * SIGNATURE * reports.channels.len()
        }
        Transaction::Census(report) => {
            report.unverified().items() / 16 + SIGNATURE * report.unverified().signature_count()
        }
        Transaction::Swap(_) => ITEM,
        Transaction::Query { query: Query::Swap(query), .. } => ITEM * query.items(),
        Transaction::Query { query: Query::Allowances(query), .. } => ITEM * query.items(),
        Transaction::Beacon(_) => PAIRING,
        Transaction::Gifts(tx) => GIFT_BATCH + SIGNATURE * tx.unverified().keys().len(),
        Transaction::Query { query: Query::Gifts(ids), .. } => GIFT_BATCH * ids.len(),
        Transaction::Query {
            query: Query::Sink(..) | Query::Counted(..) | Query::Generations | Query::Entry,
            ..
        } => ITEM,
        Transaction::Query {
            query: Query::Accounts(ids) | Query::Purses(ids) | Query::Sponsored(ids),
            ..
        } => ITEM * ids.len(),
        Transaction::Query { query: Query::Executed(ids), .. } => ITEM * ids.len(),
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
    use tollgate_protocol::{
        ByteCount, Claims, NetworkId, Receipt, SecretKey, Signed, ValidatorId, codec,
    };

    use super::*;

    #[test]
    fn a_transaction_that_only_a_later_release_could_read_makes_a_batch_invalid() {
        let authority = Authority::default();
        let known = codec::encode(&Transaction::query(Query::Accounts(Vec::new())));
        let batch = |contents: &[&[u8]]| Batch::new(ValidatorId([0; 32]), 0, contents);
        let batches = [batch(&[&known]), batch(&[&known, &[u8::MAX]])];
        for is_vouched in [false, true] {
            let verdicts =
                check(authority.network(), &batches.each_ref().map(|it| (it, is_vouched)));
            assert!(verdicts[0].is_some() && verdicts[1].is_none());
        }
    }

    #[test]
    fn a_forgery_in_a_group_sinks_only_its_own_batch() {
        let authority = Authority::default();
        let network = authority.network();
        let key = SecretKey::from_seed([1; 32]);
        let good = *Receipt::sign(network.id(), &key, ByteCount(1));
        let claims = |signed_for, receipts| {
            Transaction::Claims(Signed::new(
                signed_for,
                &key,
                Claims { receipts, close: Vec::new() },
            ))
        };
        let honest = claims(network.id(), vec![good; 3]);
        let tainted = claims(network.id(), vec![good, Receipt { total: ByteCount(2), ..good }]);
        let forged = claims(NetworkId([0; 32]), vec![good]);
        let contents = [vec![&honest], vec![&honest, &forged], vec![&tainted], vec![&honest; 2]];
        let batches = contents.map(|contents| {
            Batch::new(key.id(), 0, &Vec::from_iter(contents.into_iter().map(codec::encode)))
        });
        let group = Vec::from_iter(batches.iter().zip([true, false, false, false]));
        let summary = |checked: Vec<_>| (checked.len(), is_tainted(&checked));
        let verdicts = Vec::from_iter(check(network, &group).into_iter().map(|it| it.map(summary)));
        assert_eq!(verdicts, [Some((1, false)), None, Some((1, true)), Some((2, false))]);
    }
}
