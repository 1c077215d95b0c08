//! Submits old receipts again: in their old transactions, to every validator at once, and shuffled
//! into new ones that no cache has seen. A relay also replays the spends and orders that it forwarded
//! for its users. The checker is the judge: any of it that counts twice breaks promise 1.

use rand::seq::{IndexedRandom, SliceRandom};
use tollgate_protocol::Transaction;

use super::{Attacker, WithheldReceipts};

pub(super) async fn round(attacker: &Attacker, withheld: &WithheldReceipts) -> anyhow::Result<()> {
    if withheld.receipts().is_empty() {
        withheld.fill(attacker).await?;
    }
    let old: Vec<_> = withheld.transactions().sample(&mut rand::rng(), 8).cloned().collect();
    futures::future::join_all(old.iter().map(|transaction| attacker.broadcast(transaction))).await;

    let mut receipts = withheld.receipts();
    receipts.shuffle(&mut rand::rng());
    receipts.truncate(Transaction::MAX_ITEMS / 2);
    receipts.extend_from_within(..);
    let channel = receipts[0].channel;
    let verdicts = attacker.claim(receipts.clone()).await?;
    let saved = attacker.read(channel).await?.saved;
    let replayed = receipts
        .iter()
        .zip(verdicts)
        .filter(|(receipt, no)| receipt.channel == channel && no.is_none());
    let highest = replayed.map(|(receipt, _)| receipt.total).max();
    attacker.tried("lowering a total with an old receipt", Some(saved) < highest);
    tokio::time::sleep(attacker.epoch_length() / 5).await;
    Ok(())
}
