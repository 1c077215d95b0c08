//! What a bond does for the claims or reports that name it.
//!
//! Claims and reports carry no nonce, so whoever has seen them can send them again, as every validator
//! can. A replay is told by its effect: it changes nothing. So do an honest relay's claims when it has
//! missed an answer, or when probers' reports have saved all its receipts. So a sender may have one stale
//! submission in the staked queue, which takes none of its quota, and for which no grace waits.

use tollgate_ledger::LedgerView;
use tollgate_protocol::census::PLACES;
use tollgate_protocol::{ChannelId, Claims, Receipt, RelayId, Reports, Role, Transaction};

use crate::admission::backlog::{Standing, Submission};

/// What claims or reports ask of the backlog, if they name a sender with a bond in that role.
///
/// A relay needs one receipt for each of its channels, and a prober's 900 reports of an epoch fit
/// in one transaction. Each quota is twice that, since a submission can be made afresh before the
/// last is answered. That also leaves room for replays of a prober's reports within their epoch.
pub fn submission(ledger: LedgerView, transaction: &Transaction) -> Option<Submission> {
    let (sender, role, items, needed, is_new) = match transaction {
        Transaction::Claims(claims) => {
            let Claims { receipts, close } = claims.unverified();
            let items = receipts.len().max(close.len());
            let is_new = are_new(ledger, claims.signer(), receipts, close);
            (claims.signer(), Role::Relay, items, ledger.channel_count(claims.signer()), is_new)
        }
        Transaction::Reports(reports) => {
            let Reports { epoch, reports: sent, channels, .. } = reports.unverified();
            let items = sent.len().max(channels.len());
            let settled = ledger.checkpoint().and_then(|tip| tip.settled);
            let discloses = settled < Some(epoch.plus(Reports::LATE_EPOCHS))
                && channels.iter().any(|channel| ledger.is_undisclosed(channel.receipt.channel));
            let is_new = settled < Some(*epoch) || discloses;
            (reports.signer(), Role::Prober, items, Transaction::MAX_ITEMS, is_new)
        }
        Transaction::Census(signed) => {
            let report = signed.unverified();
            let is_new = ledger.census().is_some_and(|count| count.is_new(signed.signer(), report));
            // Totals cost next to nothing beside a signature.
            (signed.signer(), report.role(), 1 + report.signature_count(), 2 * PLACES, is_new)
        }
        _ => return None,
    };
    ledger.stake(sender, role)?;
    let (standing, quota) =
        if is_new { (Standing::Unproven, 2 * needed) } else { (Standing::Stale, 0) };
    Some(Submission { sender, standing, items, quota })
}

/// Whether a relay's claims would raise any channel's total or close one, if they are genuine.
pub fn are_new<'a>(
    ledger: LedgerView,
    relay: RelayId,
    receipts: impl IntoIterator<Item = &'a Receipt>,
    close: &[ChannelId],
) -> bool {
    let open = |id| ledger.channel(id).filter(|channel| !channel.closed);
    let raises = |receipt: &Receipt| {
        open(receipt.channel).is_some_and(|channel| {
            channel.saved < receipt.total && receipt.total <= channel.terms.deposit
        })
    };
    let closes = |id: &ChannelId| open(*id).is_some_and(|channel| channel.terms.relay == relay);
    receipts.into_iter().any(raises) || close.iter().any(closes)
}
