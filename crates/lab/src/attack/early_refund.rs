//! Asks for its escrow back while the relay still has a receipt to claim.
//!
//! It asks to close the channel as the channel and as itself, and then tries to draw on
//! the account to which the change would go.

use tollgate_protocol::{Action, Amount, Claims, Signed, Transaction};

use super::Attacker;
use super::raw_session::RawSession;

pub(super) async fn round(attacker: &Attacker) -> anyhow::Result<()> {
    let victim = attacker.victim()?;
    let uplink = attacker.uplink();
    let channel = attacker.open(victim.id, 1 << 20).await?;
    let receipt = attacker.sign(&channel, 1_000);
    let mut raw_session = None;
    if let Some((contact, _)) = &victim.way {
        let raw_session = raw_session.insert(RawSession::connect(contact, attacker.source).await?);
        raw_session.attach(attacker.network.id(), &channel).await??;
        raw_session.pay(receipt);
    }
    for signer in [&channel.key, &attacker.key] {
        let claims =
            Claims { receipts: vec![attacker.sign(&channel, 1)], close: vec![channel.terms.id] };
        attacker
            .broadcast(&Transaction::Claims(Signed::new(attacker.network.id(), signer, claims)))
            .await;
    }
    let take_back = Action::Transfer { to: attacker.key.id(), amount: Amount(1) };
    let refunded = uplink.submit(uplink.sign_order(&channel.key, take_back).await?).await.is_ok();
    // A relay that is leaving closes its channels, but saves their last receipts first.
    let state = attacker.read(channel.terms.id).await?;
    let unpaid = state.saved < receipt.total;
    attacker.tried("closing a channel alone", state.closed && unpaid);
    attacker.tried("drawing on an open escrow", refunded && unpaid);
    drop(raw_session);
    tokio::time::sleep(attacker.epoch_length() / 4).await;
    Ok(())
}
