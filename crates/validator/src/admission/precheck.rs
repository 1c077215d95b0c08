//! Refusals that cost a lookup or two, for transactions that could only waste the log's time.
//!
//! The ledger here may be a block behind, so these are not certified, and a sender that disagrees
//! asks another validator. Whatever might be a repeat is let through, to get its proof again.

use tollgate_ledger::LedgerView;
use tollgate_protocol::{AccountId, Action, Amount, Refusal, SwapAction, Transaction, Voucher};

/// Why a transaction from a sender with no stake in its role should stay out of the log.
pub fn precheck(ledger: LedgerView, transaction: &Transaction) -> Result<(), Refusal> {
    match transaction {
        Transaction::Claims(claims) => {
            let claims = claims.unverified();
            let receipts = claims.receipts.iter().map(|receipt| receipt.channel);
            let mut channels = receipts.chain(claims.close.iter().copied());
            let known = channels.any(|channel| ledger.look_up(channel) != Some(None));
            if known { Ok(()) } else { Err(Refusal::UnknownChannel) }
        }
        Transaction::Reports(reports) => {
            // A prober that is leaving still has this epoch's duties, and earlier ones' probes to disclose.
            let had_part = ledger.may_disclose(reports.signer(), reports.unverified().epoch);
            if had_part { Ok(()) } else { Err(Refusal::NotDrawn) }
        }
        Transaction::Census(report) => {
            let ticket = ledger
                .census()
                .and_then(|count| count.ticket(report.unverified().epoch, report.signer()));
            ticket.map(drop).ok_or(Refusal::NotDrawn)
        }
        Transaction::Account(order) => {
            // A vote may be half a megabyte long, and has no fee.
            if matches!(order.unverified().action, Action::Vote(_)) {
                let may_vote = ledger.in_committee(order.signer())
                    || ledger.has_executed(transaction.digest());
                return may_vote.then_some(()).ok_or(Refusal::NotInCommittee);
            }
            let is_unused = |id: AccountId| ledger.is_unused(id);
            let gift = transaction.withdrawal().and_then(|withdrawal| withdrawal.gift);
            let unused = is_unused(order.signer()) && gift.is_none_or(|(gift, _)| is_unused(gift));
            if !unused || ledger.may_have_executed(transaction) {
                return Ok(());
            }
            let needed = match &order.unverified().action {
                Action::Unbond(_) | Action::Collect => return Err(Refusal::NotBonded),
                Action::Approve(_) | Action::Evict(_) | Action::Vote(_) => {
                    return Err(Refusal::NotInCommittee);
                }
                Action::SponsoredRelay { voucher: Voucher { sponsor, key, .. }, .. } => {
                    let is_empty = is_unused(Voucher::account_of(*sponsor, *key));
                    return if is_empty { Err(Refusal::SpentVoucher) } else { Ok(()) };
                }
                Action::Swap(SwapAction::Lock(terms) | SwapAction::NamedLock(terms, _)) => {
                    terms.amount
                }
                // An account that has locked all its credit is soon forgotten, and must still get its refund.
                Action::Swap(_) => return Ok(()),
                // So is a holder's that has run out, or a giver's, which must still be able to revoke.
                Action::Allowance(_) => return Ok(()),
                Action::Deposit(_) => return Err(Refusal::Malformed),
                Action::Withdraw(asked) => {
                    asked.notes.iter().map(|note| note.denomination.value()).sum()
                }
                Action::Transfer { amount: needed, .. }
                | Action::NamedTransfer { amount: needed, .. }
                | Action::AliasedTransfer { amount: needed, .. }
                | Action::Relay { stake: needed, .. }
                | Action::Prober { stake: needed, .. }
                | Action::Validator { stake: needed, .. } => *needed,
            };
            Err(Refusal::InsufficientFunds { needed, available: Amount::ZERO })
        }
        Transaction::Beacon(beacon) if ledger.awaited_beacon() != Some(*beacon.unverified()) => {
            Err(Refusal::WrongEpoch)
        }
        Transaction::Beacon(beacon) if beacon.era() != ledger.era() => Err(Refusal::BadSignature),
        Transaction::Beacon(_)
        | Transaction::Swap(_)
        | Transaction::Pay(_)
        | Transaction::Gifts(_)
        | Transaction::Reclaim(_)
        | Transaction::Query { .. } => Ok(()),
    }
}
