//! Opens many of the smallest channels, with ids that begin alike in case a table or a shard is keyed
//! by them. Each gets a one-byte receipt, so that each has to be claimed. Each epoch's all go to one
//! relay, and through one validator if that is its aim.

use anyhow::Context;
use futures::StreamExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep_until};
use tollgate_protocol::{Denomination, SecretKey, Transaction};
use tollgate_uplink::Uplink;

use super::hand::Hand;
use super::{Mark, Rogue};

const AT_ONCE: usize = 32;

/// `channels_each_epoch` is the whole group's.
pub(super) async fn round(rogue: &Rogue, channels_each_epoch: Option<usize>) -> anyhow::Result<()> {
    let began = Instant::now();
    let marks = (rogue.marks)();
    let relays = &rogue.quarry.relays;
    let validators = &rogue.quarry.validators;
    let mark = match relays.choose(&mut rand::rng()) {
        Some(&id) => marks.into_iter().find(|it| it.id == id).unwrap_or(Mark { id, way: None }),
        None => marks.into_iter().min_by_key(|mark| mark.id).context("it knows no relay")?,
    };
    let routes: Vec<_> =
        validators.iter().filter_map(|&it| rogue.routes.get(it).cloned()).collect();
    let uplink =
        if routes.is_empty() { rogue.uplink() } else { Uplink::new(rogue.network.clone(), routes) };
    let smallest = Denomination::SMALLEST.value();
    let sizes: Vec<_> = Denomination::split(rogue.network.params().open_fee + smallest).collect();
    let mut left = channels_each_epoch.unwrap_or(1_000).div_ceil(rogue.accomplices);
    while left > 0 && began.elapsed() < rogue.epoch_length() {
        let count = left.min(Transaction::MAX_ITEMS / 4 / sizes.len());
        left -= count;
        let one = sizes.clone();
        let wanted = tokio::task::spawn_blocking(move || {
            let key = |place| if place == 0 { clustered() } else { SecretKey::generate() };
            let notes = (0..count).flat_map(|_| one.iter().enumerate());
            notes.map(|(place, size)| (key(place), *size)).collect()
        });
        let notes = rogue.notes(wanted.await?).await?;
        let opens: Vec<_> =
            notes.chunks(sizes.len()).map(|it| rogue.spend(&uplink, it, mark.id)).collect();
        let opened: Vec<_> = futures::stream::iter(opens).buffer_unordered(AT_ONCE).collect().await;
        let mut receipts = Vec::new();
        for channel in opened.iter().flatten() {
            rogue.tried("opening a channel for nothing", channel.terms.deposit.price() > smallest);
            receipts.push((channel, rogue.sign(channel, 1)));
        }
        if let Some((contact, _)) = &mark.way {
            let visit = |(channel, receipt)| async move {
                let Ok(mut hand) = Hand::connect(contact, rogue.source).await else { return };
                hand.attach(rogue.network.id(), channel).await.ok();
                hand.pay(receipt);
                hand.is_tolerated().await;
            };
            let visits: Vec<_> = receipts.into_iter().map(visit).collect();
            futures::stream::iter(visits).buffer_unordered(AT_ONCE).count().await;
        } else {
            rogue.claim(receipts.into_iter().map(|(_, receipt)| receipt).collect()).await?;
        }
    }
    sleep_until(began + rogue.epoch_length()).await;
    Ok(())
}

/// A key whose first six bits are zero, which takes about a millisecond to find.
fn clustered() -> SecretKey {
    loop {
        let key = SecretKey::generate();
        if key.public().0[0] < 4 {
            return key;
        }
    }
}
