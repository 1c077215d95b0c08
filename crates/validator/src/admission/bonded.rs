//! What a bond does for the claims or reports that name it.
//!
//! Claims and reports carry no nonce, so whoever has seen them can send them again, as every validator
//! can. A replay is told by its effect: it changes nothing. Such a submission is still logged, since its
//! sender may have missed the answer. But it takes none of the sender's quota, and no grace waits for it.

use tollgate_ledger::Ledger;
use tollgate_protocol::{
    ChannelId, Claims, PublicKey, Receipt, RelayId, Reports, Role, Transaction,
};

use crate::admission::backlog::{Name, Submission};

/// Claims or reports that name a sender with a bond in that role.
#[derive(Clone, Copy, Debug)]
pub struct Bonded {
    pub key: PublicKey,
    /// What they ask of the backlog, unless they would change nothing.
    pub submission: Option<Submission>,
}

impl Bonded {
    /// A relay needs one receipt for each of its channels, and a prober's 900 reports of an epoch fit
    /// in one transaction. Each quota is twice that, since a submission can be made afresh before the
    /// last is answered. That also leaves room for replays of a prober's reports within their epoch.
    pub fn of(ledger: &Ledger, transaction: &Transaction) -> Option<Self> {
        let (key, role, items, needed, is_new) = match transaction {
            Transaction::Claims(claims) => {
                let Claims { receipts, close } = claims.unverified();
                let items = receipts.len().max(close.len());
                let is_new = are_new(ledger, claims.signer(), receipts, close);
                (claims.signer(), Role::Relay, items, ledger.channel_count(claims.signer()), is_new)
            }
            Transaction::Reports(reports) => {
                let Reports { epoch, reports: sent, channels, .. } = reports.unverified();
                let items = sent.len().max(channels.len());
                let is_new = ledger.checkpoint().and_then(|tip| tip.settled) < Some(*epoch);
                (reports.signer(), Role::Prober, items, Transaction::MAX_ITEMS, is_new)
            }
            _ => return None,
        };
        ledger.stake(key, role)?;
        let sender = Name { key, is_proven: false };
        let submission = is_new.then_some(Submission { sender, items, quota: 2 * needed });
        Some(Self { key, submission })
    }
}

/// Whether a relay's claims would raise any channel's total or close one, if they are genuine.
pub fn are_new<'a>(
    ledger: &Ledger,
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
