//! Channels that a seat has finished with, until the ledger has taken their names.
//!
//! A channel that is never named pays its relay like a user's. So a seat's wallet keeps a channel open
//! until its name is acknowledged, which makes the wallet the record that outlasts a crash: whatever is
//! open there and belongs to no visit is still to be named.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tollgate_client::{Change, Wallet};
use tollgate_protocol::{
    ByteCount, ChannelId, Epoch, NetworkId, Pace, Probe, ProbeChannel, Receipt, RelayId, Report,
    Reports, SecretKey, Signed, Transaction, TurnSecret,
};

/// The channels that are waiting to be named.
#[derive(Default)]
pub struct Unnamed {
    waiting: Mutex<BTreeMap<ChannelId, (SecretKey, ByteCount)>>,
    /// Residents' channels, which stay in use from one epoch to the next.
    kept: Mutex<BTreeSet<ChannelId>>,
}

/// As much of a seat's news as fits in one transaction.
pub struct Parcel {
    /// Its turns.
    pub reports: Vec<Report>,
    paces: Vec<Pace>,
    channels: Vec<(SecretKey, ByteCount)>,
}

impl Unnamed {
    /// Adds a channel on which nothing beyond `total` will be signed.
    pub fn add(&self, key: SecretKey, total: ByteCount) {
        let mut waiting = self.waiting.lock();
        let (_, highest) = waiting.entry(key.id()).or_insert((key, total));
        *highest = total.max(*highest);
    }

    /// Packs these findings with all the channels that are waiting.
    pub fn parcels(&self, reports: &[Report], paces: &[Pace]) -> Vec<Parcel> {
        let channels: Vec<_> = std::mem::take(&mut *self.waiting.lock()).into_values().collect();
        let longest = reports.len().max(paces.len()).max(channels.len());
        let pack = |place| Parcel {
            reports: part(reports, place),
            paces: part(paces, place),
            channels: part(&channels, place),
        };
        (0..longest.div_ceil(Transaction::MAX_ITEMS)).map(pack).collect()
    }

    /// Keeps for another epoch the channels of a parcel that the ledger has not acknowledged.
    pub fn put_back(&self, parcel: Parcel) {
        parcel.channels.into_iter().for_each(|(key, total)| self.add(key, total));
    }

    /// Leaves a channel unnamed until it is [let go](Self::let_go).
    pub(crate) fn keep(&self, channel: ChannelId) {
        self.kept.lock().insert(channel);
    }

    pub(crate) fn let_go(&self, channel: ChannelId) {
        self.kept.lock().remove(&channel);
    }

    /// Adds the wallet's open channels that were opened `before` an epoch. Those to `first_hops` have
    /// paid for a service, and are only given back.
    pub(crate) fn adopt(&self, wallet: &Wallet, before: Epoch, first_hops: &BTreeSet<RelayId>) {
        let limit = before.0.saturating_add(wallet.network().params().channel_epochs);
        let kept = self.kept.lock().clone();
        for channel in
            wallet.channels().iter().filter(|it| it.expires.0 < limit && !kept.contains(&it.id))
        {
            match wallet.funding(channel.id) {
                Some(_) if first_hops.contains(&channel.relay) => {
                    wallet.give_back(channel.id, Change::Notes);
                }
                Some(funding) => self.add(funding.key, funding.signed),
                None => {}
            }
        }
    }
}

impl Parcel {
    /// The channels that it names.
    pub fn channels(&self) -> impl Iterator<Item = ChannelId> {
        self.channels.iter().map(|(key, _)| key.id())
    }

    /// The transaction that says it all, in an epoch.
    pub fn sign(&self, network: NetworkId, seat: &SecretKey, epoch: Epoch) -> Transaction {
        let name = |(key, total): &(SecretKey, ByteCount)| ProbeChannel {
            receipt: *Receipt::sign(network, key, *total),
            signature: key.sign(network, &Probe { seat: seat.id(), epoch }),
        };
        let reports = Reports {
            epoch,
            revealed: epoch.previous().map(|before| TurnSecret::of(network, seat, before)),
            reports: self.reports.clone(),
            paces: self.paces.clone(),
            channels: self.channels.iter().map(name).collect(),
        };
        Transaction::Reports(Signed::new(network, seat, reports))
    }
}

fn part<T: Clone>(all: &[T], place: usize) -> Vec<T> {
    all.chunks(Transaction::MAX_ITEMS).nth(place).unwrap_or_default().to_vec()
}
