//! Channels that a prober has finished with, until the ledger has been told that they were probes.
//!
//! A channel that is never disclosed pays its relay like a user's. A round discloses its own channels with
//! its reports. The wallet is the record that outlasts a round, a crash and a lost disk, so at the start of
//! each epoch whatever it has from earlier ones is disclosed too, unless the ledger has acknowledged that.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tollgate_protocol::{
    ByteCount, ChannelId, Delivery, Epoch, NetworkId, ProbeChannel, ProbeDisclosure, ProberId,
    Receipt, SecretKey, Signed, Transaction,
};

/// The channels that are waiting to be disclosed.
#[derive(Default)]
pub struct UndisclosedChannels(Mutex<BTreeMap<ChannelId, Finished>>);

/// Some of them, on their way to the ledger.
#[derive(Default)]
pub struct Disclosures(Vec<Finished>);

struct Finished {
    key: SecretKey,
    total: ByteCount,
    delivery: Option<Signed<Delivery>>,
}

impl UndisclosedChannels {
    /// Adds a channel on which at least `total` has been signed, with the relay's statement of
    /// what it sent. The signature must have been checked: a bad one sinks the whole transaction.
    pub fn add(&self, key: SecretKey, total: ByteCount, delivery: Option<Signed<Delivery>>) {
        let mut waiting = self.0.lock();
        let known = waiting.entry(key.id()).or_insert(Finished { key, total, delivery: None });
        known.total = total.max(known.total);
        known.delivery = delivery.or(known.delivery.take());
    }

    /// Takes as many as fit in one transaction. An allowance covers only so many channels, so unused ones come last.
    pub fn take(&self) -> Disclosures {
        let mut waiting = self.0.lock();
        let mut ids = Vec::from_iter(waiting.keys().copied());
        ids.sort_by_key(|id| waiting[id].total == ByteCount::ZERO);
        ids.truncate(Transaction::MAX_ITEMS);
        Disclosures(ids.iter().filter_map(|id| waiting.remove(id)).collect())
    }

    /// Keeps for another epoch those that the ledger has not acknowledged.
    pub fn put_back(&self, disclosures: Disclosures) {
        for Finished { key, total, delivery } in disclosures.0 {
            self.add(key, total, delivery);
        }
    }
}

impl Disclosures {
    /// Which channels they are.
    pub fn ids(&self) -> impl Iterator<Item = ChannelId> {
        self.0.iter().map(|finished| finished.key.id())
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each one's word that it is this prober's.
    pub fn sign(&self, network: NetworkId, prober: ProberId, epoch: Epoch) -> Vec<ProbeChannel> {
        let disclose = |Finished { key, total, delivery }: &Finished| ProbeChannel {
            receipt: *Receipt::sign(network, key, *total),
            signature: key.sign(network, &ProbeDisclosure { prober, epoch }),
            delivery: delivery.clone(),
        };
        self.0.iter().map(disclose).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn channels_that_carried_bytes_are_disclosed_before_unused_ones() {
        let undisclosed = UndisclosedChannels::default();
        for seed in 0..16 {
            undisclosed.add(SecretKey::from_seed([seed; 32]), ByteCount(u64::from(seed % 2)), None);
        }
        assert!(undisclosed.take().0[..8].iter().all(|channel| channel.total > ByteCount::ZERO));
    }
}
