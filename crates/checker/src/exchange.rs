//! What a request and its reply put on record. An answer that does not verify is a liar's or a
//! broken link's, and says nothing about the ledger.

use tollgate_protocol::merkle::Tree;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    Action, Checkpoint, Digest, Network, Purpose, Query, Refusal, Spend, Timestamp, Transaction,
    TxResult,
};

use crate::{Entry, QueryId, ReadSource};

/// What a request says, whether or not it arrives.
pub(crate) fn sent(request: &Request) -> Vec<Entry> {
    match request.transaction() {
        Some(Transaction::Reports(signed)) => {
            let prober = signed.signer();
            let epoch = signed.unverified().epoch;
            let named = signed.unverified().channels.iter();
            let reports = signed.unverified().reports.iter();
            reports
                .map(|report| Entry::Reported {
                    epoch,
                    prober,
                    relay: report.relay,
                    bps: report.bps,
                })
                .chain(named.map(|probe| Entry::ProbeDisclosed(probe.receipt.channel)))
                .collect()
        }
        Some(Transaction::Claims(claims)) => (claims.unverified().close.iter())
            .map(|&channel| Entry::Released { channel, by: claims.signer() })
            .collect(),
        Some(Transaction::Account(signed)) => match signed.unverified().action {
            Action::Unbond(role) => vec![Entry::Unbonded { account: signed.signer(), role }],
            Action::Transfer { to, .. } => vec![Entry::Credited(to)],
            _ => Vec::new(),
        },
        Some(Transaction::Spend(Spend { purpose: Purpose::Deposit(to), .. })) => {
            vec![Entry::Credited(*to)]
        }
        Some(read @ Transaction::Query { query: Query::Channels(_), .. }) => {
            vec![Entry::Asked(QueryId::of(read))]
        }
        _ => Vec::new(),
    }
}

/// What a response proves.
pub(crate) fn answered(
    network: &Network,
    asked: Timestamp,
    request: &Request,
    response: &Response,
) -> Option<Vec<Entry>> {
    Some(match (request.transaction(), response) {
        (Some(transaction), Response::Proof(proof)) => {
            let (outcome, checkpoint) = proof.verify(network).ok()?;
            let mut entries = vec![Entry::Checkpoint(*checkpoint)];
            if outcome.transaction == transaction.digest() {
                entries.extend(outcomes(transaction, &outcome.result, checkpoint, asked));
            }
            entries
        }
        (_, Response::Tip(tip)) => vec![Entry::Checkpoint(*tip.verify(network).ok()?)],
        (_, Response::Epoch(summary)) => {
            vec![Entry::Summary(summary.verify(network).ok()?.clone())]
        }
        (_, Response::Payout(row)) => vec![Entry::Summary(row.verify(network).ok()?.1.clone())],
        (_, Response::Payouts(summary, rows)) => {
            let summary = summary.verify(network).ok()?;
            let table = Entry::Payouts(summary.epoch, rows.clone());
            let covered = Tree::new(rows).root() == summary.payouts;
            [Entry::Summary(summary.clone())].into_iter().chain(covered.then_some(table)).collect()
        }
        (_, Response::Measurements(summary, rows)) => {
            let summary = summary.verify(network).ok()?;
            let table = Entry::Measurements(summary.epoch, rows.clone());
            let covered = Tree::new(rows).root() == summary.probes;
            [Entry::Summary(summary.clone())].into_iter().chain(covered.then_some(table)).collect()
        }
        _ => return None,
    })
}

fn outcomes(
    sent: &Transaction,
    result: &TxResult,
    block: &Checkpoint,
    asked: Timestamp,
) -> Vec<Entry> {
    let height = block.height;
    match (sent, result) {
        (_, TxResult::Refused(_)) => Vec::new(),
        (Transaction::Claims(claims), TxResult::Saved { epoch, refused, .. }) => {
            let kept = |place| !refused.iter().any(|(at, _)| usize::from(*at) == place);
            let receipts = &claims.unverified().receipts;
            let too_late = (refused.iter().filter(|(_, why)| *why == Refusal::ClosedChannel))
                .filter_map(|(at, _)| receipts.get(usize::from(*at)))
                .map(|receipt| Entry::Closed { channel: receipt.channel, epoch: block.epoch });
            (receipts.iter().enumerate())
                .filter(|(place, _)| kept(*place))
                .map(|(_, receipt)| (receipt.channel, receipt.total))
                .map(|(channel, total)| Entry::Saved { channel, total, epoch: *epoch, height })
                .chain(too_late)
                .collect()
        }
        (Transaction::Spend(spend), _) => {
            let on = Digest::of("tollgate/record/spend/1", &(&spend.notes, spend.purpose));
            let mut entries: Vec<_> =
                spend.notes.iter().map(|note| Entry::Spent { note: note.key, on }).collect();
            if let TxResult::Channels(channels) = result {
                entries.extend(channels.iter().flatten().map(|state| Entry::Opened(state.terms)));
            }
            entries
        }
        (Transaction::Query { query: Query::Channels(ids), .. }, TxResult::Channels(channels)) => {
            let epoch = block.epoch;
            let by = ReadSource::Log(height);
            let query_id = Some(QueryId::of(sent));
            let mut entries = Vec::new();
            for (&channel, state) in ids.iter().zip(channels) {
                let saved = state.map(|state| state.saved);
                entries.extend(state.map(|state| Entry::Opened(state.terms)));
                entries.extend(
                    state.filter(|state| state.closed).map(|_| Entry::Closed { channel, epoch }),
                );
                entries.push(Entry::Read { channel, saved, epoch, asked, by, query_id });
            }
            entries
        }
        (Transaction::Query { query: Query::Accounts(ids), .. }, TxResult::Accounts(accounts)) => {
            ids.iter()
                .zip(accounts)
                .map(|(&account, state)| Entry::Account { account, state: state.clone(), height })
                .collect()
        }
        _ => Vec::new(),
    }
}
