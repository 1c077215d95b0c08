//! What a request and its reply put on record. An answer that does not verify is a liar's or a
//! broken link's, and says nothing about the ledger.

use crate::entry::Rows;
use tollgate_protocol::census::{CensusReport, Findings, ProberTally, SinkState};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    Action, AllowanceAction, Certified, Checkpoint, Digest, Epoch, EpochSummary, EraProof, LockId,
    LockState, Network, Pay, Piece, ProbeDisclosure, ProberId, Query, Refusal, Report, Reports,
    Row, SignatureBatch, Signed, SwapAction, SwapQuery, SwapTx, Timestamp, Transaction, TxResult,
};

use crate::{Entry, Payment, QueryId, ReadSource};

/// What a request says, whether or not it arrives. A forged one excuses nothing, so it is left out.
pub(crate) fn sent(network: &Network, request: &Request) -> Vec<Entry> {
    match request.transaction() {
        Some(Transaction::Reports(signed)) => match signed.verify(network.id()) {
            Ok(reports) => reported(network, signed.signer(), reports),
            Err(_) => Vec::new(),
        },
        Some(Transaction::Census(signed)) => counted(network, signed),
        Some(Transaction::Claims(signed)) if !signed.unverified().close.is_empty() => {
            let close = signed.verify(network.id()).into_iter().flat_map(|claims| &claims.close);
            close.map(|&channel| Entry::Released { channel, by: signed.signer() }).collect()
        }
        Some(Transaction::Account(signed)) => match signed.unverified().action {
            Action::Unbond(role) if signed.verify(network.id()).is_ok() => {
                vec![Entry::Unbonded { account: signed.signer(), role }]
            }
            Action::Swap(SwapAction::Lock(terms) | SwapAction::NamedLock(terms, _))
                if signed.verify(network.id()).is_ok() =>
            {
                let from = signed.signer();
                let locking = Entry::Locking(from, terms.into());
                vec![
                    locking,
                    Entry::Debited(from),
                    Entry::Credited(from),
                    Entry::Credited(terms.to),
                ]
            }
            Action::Swap(SwapAction::Refund(lock)) if signed.verify(network.id()).is_ok() => {
                vec![Entry::Refunding { lock, by: signed.signer() }]
            }
            Action::Swap(SwapAction::Offer(_)) => vec![Entry::Debited(signed.signer())],
            Action::Transfer { to, .. }
            | Action::NamedTransfer { to, .. }
            | Action::AliasedTransfer { to, .. } => {
                vec![Entry::Credited(to), Entry::Debited(signed.signer())]
            }
            Action::Deposit(_) => vec![Entry::Credited(signed.signer())],
            Action::Allowance(AllowanceAction::Collect(period)) => {
                vec![Entry::Credited(signed.signer()), Entry::Debited(period.giver)]
            }
            Action::Allowance(_) => {
                vec![Entry::Credited(signed.signer()), Entry::Debited(signed.signer())]
            }
            Action::Withdraw(ref asked) => {
                let giver = asked.gift.map(|(giver, _)| giver);
                giver.into_iter().chain([signed.signer()]).map(Entry::Debited).collect()
            }
            _ => Vec::new(),
        },
        Some(Transaction::Gifts(signed)) => {
            vec![Entry::Credited(signed.signer()), Entry::Debited(signed.signer())]
        }
        Some(Transaction::Pay(signed)) => vec![Entry::Paying(payment(signed))],
        Some(Transaction::Reclaim(reclaim)) => vec![Entry::Credited(reclaim.to)],
        Some(read @ Transaction::Query { query: Query::Channels(_), .. }) => {
            vec![Entry::Asked(QueryId::of(read))]
        }
        _ => Vec::new(),
    }
}

fn payment(signed: &Signed<Pay>) -> Box<Payment> {
    let purse = signed.signer();
    let pay = signed.unverified();
    let notes = pay.notes.iter().map(|(note, _)| (note.era, note.key, note.denomination)).collect();
    let digest = Digest::of("tollgate/record/payment/1", &(purse, pay));
    Box::new(Payment { digest, purse, notes, purchase: pay.purchase })
}

fn counted(network: &Network, signed: &Signed<CensusReport>) -> Vec<Entry> {
    let Ok(&CensusReport { epoch, ref findings }) = signed.verify(network.id()) else {
        return Vec::new();
    };
    match findings {
        Findings::Totals { state, places_bps } => {
            let had_room = *state == SinkState::HadRoom;
            vec![Entry::Counted {
                epoch,
                prober: signed.signer(),
                had_room,
                places_bps: places_bps.clone(),
            }]
        }
        Findings::Appeals(appeals) => {
            let relay = signed.signer();
            let tallied = |appeal: &ProberTally| {
                appeal.key.verify(network.id()).and(appeal.tally.verify(network.id())).ok()?;
                let bytes = appeal.bytes(epoch, relay)?;
                Some(Entry::Tallied { epoch, prober: appeal.key.signer(), relay, bytes })
            };
            appeals.iter().filter_map(tallied).collect()
        }
    }
}

fn reported(network: &Network, prober: ProberId, said: &Reports) -> Vec<Entry> {
    let epoch = said.epoch;
    let mut entries = Vec::new();
    for &Report { relay, bps, pull_bps, .. } in &said.reports {
        entries.push(Entry::Reported { epoch, prober, relay, bps, pull_bps });
    }
    let mut batch = SignatureBatch::new(network.id());
    for probe in &said.channels {
        let disclosure = ProbeDisclosure { prober, epoch };
        batch.push(probe.receipt.channel.key(), &disclosure, &probe.signature);
    }
    let disclosed = said.channels.iter().zip(batch.verify()).filter(|(_, is_signed)| *is_signed);
    entries.extend(disclosed.map(|(probe, _)| Entry::ProbeDisclosed(probe.receipt.channel)));
    entries
}

/// What a response proves.
pub(crate) fn answered(
    network: &Network,
    asked: Timestamp,
    request: &Request,
    response: &Response,
) -> Option<Vec<Entry>> {
    Some(match (request.transaction(), response) {
        (Some(transaction), Response::Proof(proof) | Response::Withdrawn(proof, _)) => {
            let (outcome, checkpoint) = proof.verify_in_own_era(network).ok()?;
            let mut entries = block(network, proof.checkpoint())?;
            if matches!(transaction, Transaction::Pay(_) | Transaction::Reclaim(_)) {
                entries.push(Entry::InEra(proof.checkpoint().era()));
            }
            if outcome.transaction == transaction.digest() {
                entries.extend(outcomes(transaction, &outcome.result, checkpoint, asked));
            }
            entries
        }
        (_, Response::Tip(tip)) => block(network, tip)?,
        (_, Response::Eras(offered)) => eras(network, offered),
        (_, Response::Epoch(summary)) => {
            vec![Entry::Summary(summary.verify(network).ok()?.clone())]
        }
        (_, Response::Payout(answer)) => {
            let &Request::Payout(_, relay) = request else { return None };
            let (row, summary) = answer.verify(network, relay).ok()?;
            let denial = row.is_none().then_some(Entry::NoPayout(summary.epoch, relay));
            [Entry::Summary(summary.clone())].into_iter().chain(denial).collect()
        }
        (_, Response::Payouts(summary, piece)) => {
            rows(summary.verify(network).ok()?, piece, Entry::Payouts)
        }
        (_, Response::Measurements(summary, piece)) => {
            rows(summary.verify(network).ok()?, piece, Entry::Measurements)
        }
        (_, Response::Draw(draw)) => {
            let covered = *draw.beacon.verify(network).ok()? == draw.roster.beacon();
            vec![Entry::Drawn(covered.then(|| Box::new(draw.clone()))?)]
        }
        _ => return None,
    })
}

fn rows<R: Row>(
    summary: &EpochSummary,
    piece: &Piece<R>,
    entry: fn(Epoch, Rows<R>) -> Entry,
) -> Vec<Entry> {
    let rows = Rows { piece: piece.number(), pieces: piece.count(), rows: piece.rows.clone() };
    let covered = piece.verify(summary, piece.number()).map(|_| entry(summary.epoch, rows));
    [Entry::Summary(summary.clone())].into_iter().chain(covered).collect()
}

/// A key that has just been retired may still be on its way, so what it signs is judged later.
fn block(network: &Network, certified: &Certified<Checkpoint>) -> Option<Vec<Entry>> {
    let block = *certified.verify_in_own_era(network).ok()?;
    let sealed = Entry::Sealed { era: certified.era(), height: block.rank(), epoch: block.epoch };
    (certified.era() >= network.origin().number).then(|| vec![Entry::Checkpoint(block), sealed])
}

/// Those that a node which knew only the eras before them would take.
fn eras(network: &Network, offered: &[EraProof]) -> Vec<Entry> {
    let Some(first) = offered.first() else { return Vec::new() };
    let mut earlier = network.saved_eras().proofs;
    earlier.retain(|proof| proof.era.number < first.era.number);
    let Ok(trial) = Network::with_eras(network.genesis().clone(), &earlier) else {
        return Vec::new();
    };
    trial.follow(offered);
    let taken = trial.saved_eras().proofs.into_iter().skip(earlier.len());
    taken.map(|proof| Entry::Era(proof.era.into())).collect()
}

fn locks(ids: &[LockId], states: &[Option<LockState>], block: &Checkpoint) -> Vec<Entry> {
    let Checkpoint { height, settled, .. } = *block;
    let read = |(&id, state): (_, &Option<_>)| Entry::Lock {
        id,
        state: state.map(Box::new),
        height,
        settled,
    };
    ids.iter().zip(states).map(read).collect()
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
        (Transaction::Reports(reports), &TxResult::Saved { epoch, .. }) => {
            let receipts = reports.unverified().channels.iter().map(|probe| probe.receipt);
            let channels = receipts.map(|receipt| (receipt.channel, receipt.total)).collect();
            vec![Entry::ReportsSaved { prober: reports.signer(), epoch, channels }]
        }
        (Transaction::Pay(signed), _) => {
            let terms = match result {
                TxResult::Channels(channels) => channels.iter().flatten().next().map(|it| it.terms),
                _ => None,
            };
            vec![Entry::Paid { payment: payment(signed), terms, height }]
        }
        (Transaction::Reclaim(reclaim), _) => {
            reclaim.notes.iter().map(|note| Entry::Reclaimed(note.key)).collect()
        }
        (Transaction::Query { query: Query::Purses(ids), .. }, TxResult::Purses(purses)) => {
            let read = |(&purse, &state)| Entry::Purse { purse, state, height };
            ids.iter().zip(purses).map(read).collect()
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
        (Transaction::Query { query: Query::Gifts(ids), .. }, TxResult::Gifts(states)) => {
            let read = |(&id, state)| Entry::GiftBatch { id, state, height };
            ids.iter().zip(states.iter().cloned()).map(read).collect()
        }
        (Transaction::Swap(SwapTx::Unlock(id, _)), TxResult::Locks(states)) => {
            locks(&[*id], states, block)
        }
        (
            Transaction::Query { query: Query::Swap(SwapQuery::Locks(ids)), .. },
            TxResult::Locks(states),
        ) => locks(ids, states, block),
        (Transaction::Query { query: Query::Relay(relay), .. }, TxResult::Relay(record)) => {
            vec![Entry::Totals(*relay, record.clone())]
        }
        (Transaction::Query { query: Query::Roots(first), .. }, TxResult::Roots(roots)) => {
            (first.0..).zip(roots).map(|(epoch, &root)| Entry::Root(Epoch(epoch), root)).collect()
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
