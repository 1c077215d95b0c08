//! Asks for its escrow back while the relay still has a receipt to claim.
//!
//! It asks to close the channel as the channel and as itself, and then tries to draw on
//! the account to which the change would go.

use tollgate_protocol::{Action, Amount, Claims, Signed, Transaction};

use super::Rogue;
use super::hand::Hand;

pub(super) async fn round(rogue: &Rogue) -> anyhow::Result<()> {
    let mark = rogue.mark()?;
    let uplink = rogue.uplink();
    let channel = rogue.open(mark.id, 1 << 20).await?;
    let receipt = rogue.sign(&channel, 1_000);
    let mut hand = None;
    if let Some((contact, _)) = &mark.way {
        let hand = hand.insert(Hand::connect(contact, rogue.source).await?);
        hand.attach(rogue.network.id(), &channel).await??;
        hand.pay(receipt);
    }
    for signer in [&channel.key, &rogue.key] {
        let claims =
            Claims { receipts: vec![rogue.sign(&channel, 1)], close: vec![channel.terms.id] };
        rogue
            .broadcast(&Transaction::Claims(Signed::new(rogue.network.id(), signer, claims)))
            .await;
    }
    let take_back = Action::Transfer { to: rogue.key.id(), amount: Amount(1) };
    let refunded = uplink.submit(uplink.sign_order(&channel.key, take_back).await?).await.is_ok();
    // A relay that is leaving closes its channels, but saves their last receipts first.
    let state = rogue.read(channel.terms.id).await?;
    let unpaid = state.saved < receipt.total;
    rogue.tried("closing a channel alone", state.closed && unpaid);
    rogue.tried("drawing on an open escrow", refunded && unpaid);
    drop(hand);
    tokio::time::sleep(rogue.epoch_length() / 4).await;
    Ok(())
}
