//! Spends one balance many times.
//!
//! It sends one note towards several relays at the same instant, each spend through a different
//! validator. It shows the channel that wins to the relays that lost. And it gives two rival orders
//! the same nonce.

use futures::future::join_all;
use rand::seq::IndexedRandom;
use tollgate_protocol::{
    AccountTx, Action, Amount, Denomination, Purchase, SecretKey, Signed, Transaction,
};
use tollgate_uplink::Uplink;

use super::raw_session::RawSession;
use super::{Attacker, Victim};

pub(super) async fn round(
    attacker: &Attacker,
    relays_at_once: Option<usize>,
) -> anyhow::Result<()> {
    let known = (attacker.victims)();
    let count = relays_at_once.unwrap_or(3).max(2);
    let victims: Vec<_> = known.sample(&mut rand::rng(), count).collect();
    let fee = attacker.network.params().open_fee;
    let size = Denomination::all().find(|size| size.value() > fee).into_iter();
    let note = attacker.notes(size.map(|size| (SecretKey::generate(), size)).collect()).await?;
    let deposit = (note[0].0.denomination.value() - fee).buys();

    let alone = |route: &_| Uplink::new(attacker.network.clone(), vec![Clone::clone(route)]);
    let uplinks: Vec<_> = attacker.routes.iter().map(alone).collect();
    // The purses have nothing else, so the note must count twice for two to succeed, in one purse or in both.
    let purses = [SecretKey::generate(), SecretKey::generate()];
    let spends = victims.iter().zip(uplinks.iter().cycle()).zip(purses.iter().cycle());
    let spend = async |((victim, uplink), purse): ((&&Victim, _), _)| {
        let purchase = Purchase::Channel { relay: victim.id, deposit };
        attacker.buy(uplink, purse, attacker.payment(uplink, purse, &note, purchase).await?).await
    };
    let spends = join_all(spends.map(spend)).await;
    let opened: Vec<_> = spends.into_iter().flatten().collect();
    attacker.tried("one note for many channels", opened.len() > 1);

    if let Some(channel) = opened.first() {
        let losers = victims.iter().filter(|victim| victim.id != channel.terms.relay);
        for (contact, _) in losers.filter_map(|victim| victim.way.as_ref()) {
            let Ok(mut raw_session) = RawSession::connect(contact, attacker.source).await else {
                continue;
            };
            let served =
                matches!(raw_session.attach(attacker.network.id(), channel).await, Ok(Ok(())));
            attacker.tried("one channel at many relays", served);
        }
    }

    let uplink = attacker.uplink();
    let valid_through = uplink.tip().await?.epoch.next();
    let nonce = uplink.account(attacker.key.id()).await?.next_nonce;
    let rivals = uplinks.iter().map(|uplink| {
        let action = Action::Transfer { to: SecretKey::generate().id(), amount: Amount(1) };
        let order = AccountTx { nonce, valid_through, action };
        uplink.submit(Transaction::Account(Signed::new(
            attacker.network.id(),
            &attacker.key,
            order,
        )))
    });
    attacker
        .tried("one nonce for many orders", join_all(rivals).await.iter().flatten().count() > 1);
    tokio::time::sleep(attacker.epoch_length() / 4).await;
    Ok(())
}
