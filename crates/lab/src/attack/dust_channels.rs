//! Opens many of the smallest channels, with ids that begin alike in case a table or a shard is keyed
//! by them. Each gets a one-byte receipt, so that each has to be claimed. Each epoch's all go to one
//! relay, and through one validator if that is its aim.

use anyhow::Context;
use futures::StreamExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep_until};
use tollgate_protocol::{AccountId, Denomination, Pay, Purchase, Transaction};
use tollgate_uplink::Uplink;

use super::raw_session::RawSession;
use super::{Attacker, Victim};

const AT_ONCE: usize = 32;

/// `channels_each_epoch` is the whole group's.
pub(super) async fn round(
    attacker: &Attacker,
    channels_each_epoch: Option<usize>,
) -> anyhow::Result<()> {
    let began = Instant::now();
    let victims = (attacker.victims)();
    let relays = &attacker.attack_target.relays;
    let validators = &attacker.attack_target.validators;
    let victim = match relays.choose(&mut rand::rng()) {
        Some(&id) => {
            victims.into_iter().find(|known| known.id == id).unwrap_or(Victim { id, way: None })
        }
        None => victims.into_iter().min_by_key(|victim| victim.id).context("it knows no relay")?,
    };
    let routes: Vec<_> =
        validators.iter().filter_map(|&index| attacker.routes.get(index).cloned()).collect();
    let uplink = if routes.is_empty() {
        attacker.uplink()
    } else {
        Uplink::new(attacker.network.clone(), routes)
    };
    let smallest = Denomination::SMALLEST.value();
    let purchase = Purchase::Channel { relay: victim.id, deposit: smallest.buys() };
    let mut left = channels_each_epoch.unwrap_or(1_000).div_ceil(attacker.accomplices);
    while left > 0 && began.elapsed() < attacker.epoch_length() {
        let count = left.min(Transaction::MAX_ITEMS / 8);
        left -= count;
        let pay = attacker.payment(&uplink, &attacker.key, &[], purchase).await?;
        let purse = attacker.key.id();
        let grind = move || Vec::from_iter((0..count).map(|_| clustered(purse, pay.clone())));
        let payments = tokio::task::spawn_blocking(grind).await?;
        let opens: Vec<_> =
            payments.into_iter().map(|pay| attacker.buy(&uplink, &attacker.key, pay)).collect();
        let opened: Vec<_> = futures::stream::iter(opens).buffer_unordered(AT_ONCE).collect().await;
        let mut receipts = Vec::new();
        for channel in opened.iter().flatten() {
            attacker
                .tried("opening a channel for nothing", channel.terms.deposit.price() > smallest);
            receipts.push((channel, attacker.sign(channel, 1)));
        }
        if let Some((contact, _)) = &victim.way {
            let visit = |(channel, receipt)| async move {
                let Ok(mut raw_session) = RawSession::connect(contact, attacker.source).await
                else {
                    return;
                };
                raw_session.attach(attacker.network.id(), channel).await.ok();
                raw_session.pay(receipt);
                raw_session.is_tolerated().await;
            };
            let visits: Vec<_> = receipts.into_iter().map(visit).collect();
            futures::stream::iter(visits).buffer_unordered(AT_ONCE).count().await;
        } else {
            attacker.claim(receipts.into_iter().map(|(_, receipt)| receipt).collect()).await?;
        }
    }
    sleep_until(began + attacker.epoch_length()).await;
    Ok(())
}

/// The same payment, for an id whose first six bits are zero. That takes about a millisecond to find.
fn clustered(purse: AccountId, mut pay: Pay) -> Pay {
    loop {
        pay.nonce = rand::random();
        if pay.public_key(purse).0[0] < 4 {
            return pay;
        }
    }
}
