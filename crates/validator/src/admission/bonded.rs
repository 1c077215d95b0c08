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

/// Whether a transaction is of a kind that can be a [submission].
pub fn may_be_bonded(transaction: &Transaction) -> bool {
    matches!(transaction, Transaction::Claims(_) | Transaction::Reports(_) | Transaction::Census(_))
}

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
            let is_recent = settled < Some(epoch.plus(Reports::LATE_EPOCHS));
            let discloses = (is_recent || ledger.may_disclose(reports.signer(), *epoch))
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
fn are_new(ledger: LedgerView, relay: RelayId, receipts: &[Receipt], close: &[ChannelId]) -> bool {
    let open = |id| ledger.channel(id).filter(|channel| !channel.closed);
    let raises = |receipt: &Receipt| {
        open(receipt.channel).is_some_and(|channel| {
            channel.saved < receipt.total && receipt.total <= channel.terms.deposit
        })
    };
    let closes = |id: &ChannelId| open(*id).is_some_and(|channel| channel.terms.relay == relay);
    receipts.iter().any(raises) || close.iter().any(closes)
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Block, Ledger};
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::*;

    use super::*;

    struct World {
        authority: Authority,
        ledger: Ledger,
        height: u64,
    }

    impl World {
        /// Blocks are a second apart.
        fn block(&mut self, transactions: Vec<Transaction>) {
            self.height += 1;
            self.ledger.execute(&Block {
                height: self.height,
                time: Timestamp(self.height * 1_000),
                drained: true,
                transactions: &Transaction::check_all(self.authority.network(), transactions),
            });
        }

        fn run_until_settled(&mut self, epoch: Epoch) {
            while self.ledger.checkpoint().unwrap().settled < Some(epoch) {
                let beacon = self.ledger.awaited_beacon().map(|it| self.authority.certify(it));
                self.block(Vec::from_iter(beacon.map(Transaction::Beacon)));
            }
        }

        fn standing(&self, transaction: &Transaction) -> Standing {
            submission(self.ledger.view(&Default::default()), transaction).unwrap().standing
        }
    }

    #[test]
    fn an_absent_probers_old_disclosure_is_new_until_it_has_run() {
        let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let [relay, prober, other_prober, purse] = keys.clone();
        let params = Params { committee_size: 3, ..Params::for_epoch_ms(12_000) };
        let rich = |key: &SecretKey| Allocation { account: key.id(), amount: Amount(1 << 40) };
        let authority = Authority::new(params.clone(), keys.iter().map(rich).collect());
        let network = authority.network().id();
        let mut world = World { ledger: Ledger::new(authority.network()), authority, height: 0 };
        let order = |key, action| {
            let order = AccountTx { nonce: 0, valid_through: Epoch(1), action };
            Transaction::Account(Signed::new(network, key, order))
        };
        let rate = Rate::mbps(100);
        let tag = AddressTag([0; 16]);
        world.block(vec![
            order(&relay, Action::Relay { stake: params.relay_stake, claim: rate, tag }),
            order(&prober, Action::Prober { stake: params.prober_stake, link: rate }),
            order(&other_prober, Action::Prober { stake: params.prober_stake, link: rate }),
        ]);
        let purchase = Purchase::Channel { relay: relay.id(), deposit: ByteCount(1 << 20) };
        let (payment, channel) =
            Pay::new(network, purse.id(), Epoch(1), 0, &[], purchase).sign(network, &purse);
        world.block(vec![payment]);
        world.run_until_settled(Epoch(2 * Reports::LATE_EPOCHS));

        let epoch = Epoch(0);
        let channels = vec![ProbeChannel {
            receipt: *Receipt::sign(network, &channel, ByteCount(1_000)),
            signature: channel.sign(network, &ProbeDisclosure { prober: prober.id(), epoch }),
            delivery: None,
        }];
        let said = Reports { epoch, ticket: None, reports: vec![], channels };
        let disclosure = Transaction::Reports(Signed::new(network, &prober, said));
        assert_eq!(world.standing(&disclosure), Standing::Unproven);
        world.block(vec![disclosure.clone()]);
        assert_eq!(world.standing(&disclosure), Standing::Stale);
    }
}
