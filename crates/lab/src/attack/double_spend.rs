//! Spends one balance many times.
//!
//! It sends one note towards several relays at the same instant, each spend through a different
//! validator. It shows the channel that wins to the relays that lost. And it gives two rival orders
//! the same nonce.

use futures::future::join_all;
use rand::seq::IndexedRandom;
use tollgate_protocol::{Action, Amount, Denomination, Order, SecretKey, Signed, Transaction};
use tollgate_uplink::Uplink;

use super::Rogue;
use super::hand::Hand;

pub(super) async fn round(rogue: &Rogue, relays_at_once: Option<usize>) -> anyhow::Result<()> {
    let known = (rogue.marks)();
    let count = relays_at_once.unwrap_or(3).max(2);
    let marks: Vec<_> = known.sample(&mut rand::rng(), count).collect();
    let fee = rogue.network.params().open_fee;
    let size = Denomination::all().find(|size| size.value() > fee).into_iter();
    let note = rogue.notes(size.map(|size| (SecretKey::generate(), size)).collect()).await?;

    let alone = |route: &_| Uplink::new(rogue.network.clone(), vec![Clone::clone(route)]);
    let uplinks: Vec<_> = rogue.routes.iter().map(alone).collect();
    let spends = marks.iter().zip(uplinks.iter().cycle());
    let spends = join_all(spends.map(|(mark, uplink)| rogue.spend(uplink, &note, mark.id))).await;
    let opened: Vec<_> = spends.into_iter().flatten().collect();
    rogue.tried("one note for many channels", opened.len() > 1);

    if let Some(channel) = opened.first() {
        let losers = marks.iter().filter(|mark| mark.id != channel.terms.relay);
        for (contact, _) in losers.filter_map(|mark| mark.way.as_ref()) {
            let Ok(mut hand) = Hand::connect(contact, rogue.source).await else { continue };
            let served = matches!(hand.attach(rogue.network.id(), channel).await, Ok(Ok(())));
            rogue.tried("one channel at many relays", served);
        }
    }

    let uplink = rogue.uplink();
    let valid_through = uplink.tip().await?.epoch.next();
    let nonce = uplink.account(rogue.key.id()).await?.next_nonce;
    let rivals = uplinks.iter().map(|uplink| {
        let action = Action::Transfer { to: SecretKey::generate().id(), amount: Amount(1) };
        let order = Order { nonce, valid_through, action };
        uplink.submit(Transaction::Order(Signed::new(rogue.network.id(), &rogue.key, order)))
    });
    rogue.tried("one nonce for many orders", join_all(rivals).await.iter().flatten().count() > 1);
    tokio::time::sleep(rogue.epoch_length() / 4).await;
    Ok(())
}
