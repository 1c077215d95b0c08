//! A relay whose stake is lent.

use std::time::Duration;

use tollgate_protocol::*;
use tollgate_relay::Config;
use tollgate_testkit::simulated;

use crate::world::*;

#[simulated]
async fn a_running_relay_keeps_its_loan_though_it_rests_or_has_no_score_for_weeks() {
    for (paused, starts_cut_off) in [(false, false), (true, false), (true, true)] {
        let params = Params { hold_epochs: 3, unbond_epochs: 3, ..Params::for_epoch_ms(20_000) };
        let terms = GiftTerms { amount: params.relay_stake, last_epoch: None, is_stake: true };
        let world = World::with(params).await;
        let network = world.network().id();
        let [sponsor, gift, volunteer] = [1, 8, 9].map(key);
        let keys = vec![(gift.public(), gift.sign(network, &Consent { to: sponsor.id() }))];
        let batch = Some(GiftBatch { terms, keys });
        let gifts = GiftTx { valid_through: Epoch(1), serial: Digest::ZERO, batch };
        world.chain.submit(Transaction::Gifts(Signed::new(network, &sponsor, gifts)));
        let voucher = Voucher::new(network, sponsor.id(), &gift, volunteer.id());
        let mut relay = world.relay_with(9, |config| config.voucher = Some(voucher)).await;
        relay.change_limits(&Config { paused, ..world.config(9) }).unwrap();
        if starts_cut_off {
            relay.stop().await.unwrap();
            std::fs::remove_file(world.config(9).data.join("address-proofs")).unwrap();
            world.chain.cut(true);
            relay = world.start(9, Config { paused, ..world.config(9) }, Default::default()).await;
            tokio::time::sleep(Duration::from_secs(60)).await;
            world.chain.cut(false);
        }
        for epoch in 0..30 {
            world.chain.run_until(|tip| tip.settled >= Some(Epoch(epoch)));
            tokio::time::sleep(Duration::from_secs(20)).await;
        }
        let bonds = world.chain.ledger(|ledger| ledger.account(relay.id().account())).bonds;
        assert!(
            matches!(bonds[..], [Bond { returns: None, .. }]),
            "{paused}, {starts_cut_off}: {bonds:?}"
        );
    }
}
