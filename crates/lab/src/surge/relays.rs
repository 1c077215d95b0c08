//! A surge's relays, which claim each receipt as soon as their last claim is answered.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rayon::prelude::*;
use tokio::time::Instant;
use tollgate_ledger::Preload;
use tollgate_protocol::{
    AddressTag, ByteCount, ChannelId, ChannelTerms, Claims, Epoch, Network, Rate, Receipt, RelayId,
    SecretKey, Signed, Transaction, TxResult,
};
use tollgate_relay::submit_claims;
use tollgate_uplink::Uplink;

use super::{Wait, Waits};
use crate::rig::{Connections, Keys, RoundTrip, retry};
use crate::rng_seed::RngSeed;
use crate::scenario::lognormal;

const CHANNELS_TO_A_RELAY: f64 = 70.0;
const RECEIPTS_AT_ONCE: usize = 3;
/// What a receipt adds. Its fee then pays for checking it, so no relay runs out of allowance.
const STEP: u64 = 4 << 20;
const DEPOSIT: ByteCount = ByteCount(1 << 36);
const READS_AT_ONCE: usize = 1024;

pub struct Relays {
    all: Vec<Relay>,
    /// Picks a relay, in proportion to its channels.
    pull: WeightedIndex<usize>,
    receipts_sent: AtomicUsize,
    refusals: AtomicUsize,
    pub waits: Waits,
}

struct Relay {
    key: SecretKey,
    channels: Vec<SecretKey>,
    uplink: OnceLock<Uplink>,
    books: Mutex<Books>,
}

struct Books {
    /// What each channel has signed for.
    totals: Vec<u64>,
    /// The newest total of each channel that has one to be claimed.
    unclaimed: BTreeMap<usize, u64>,
    /// When those came.
    arrivals: Vec<Instant>,
    is_claiming: bool,
}

impl Relays {
    pub fn new(keys: &Keys, count: usize) -> Self {
        let prng = &mut RngSeed(rand::random()).prng("pull", 0);
        let pulls = Vec::from_iter((0..count).map(|_| lognormal(1.0, prng)));
        let channels_per_pull = count as f64 * CHANNELS_TO_A_RELAY / pulls.iter().sum::<f64>();
        let relay = |(index, pull): (usize, f64)| {
            let channels = ((pull * channels_per_pull) as usize).clamp(4, Transaction::MAX_ITEMS);
            let channel = |place| keys.of("channel", index * Transaction::MAX_ITEMS + place);
            Relay {
                key: keys.of("relay", index),
                channels: (0..channels).map(channel).collect(),
                uplink: OnceLock::new(),
                books: Mutex::new(Books {
                    totals: vec![0; channels],
                    unclaimed: BTreeMap::new(),
                    arrivals: Vec::new(),
                    is_claiming: false,
                }),
            }
        };
        let all: Vec<_> = pulls.into_par_iter().enumerate().map(relay).collect();
        let pull = WeightedIndex::new(all.iter().map(|relay| relay.channels.len()));
        Self {
            pull: pull.expect("there are relays, and each has channels"),
            all,
            receipts_sent: AtomicUsize::new(0),
            refusals: AtomicUsize::new(0),
            waits: Waits::default(),
        }
    }

    pub fn fill(&self, preload: &mut Preload) {
        for (relay, tag) in self.all.iter().zip(0u128..) {
            let id = relay.key.id();
            preload.relay(id, Rate::mbps(100), AddressTag(tag.to_be_bytes()));
            for channel in &relay.channels {
                let expires = Epoch(144);
                preload.channel(ChannelTerms {
                    id: channel.id(),
                    relay: id,
                    deposit: DEPOSIT,
                    expires,
                });
            }
        }
    }

    pub fn connect(&self, network: &Network, connections: &Connections, reach: &RoundTrip) {
        for (index, relay) in self.all.iter().enumerate() {
            let connect = || Uplink::new(network.clone(), connections.routes(index, reach));
            relay.uplink.get_or_init(connect);
        }
    }

    /// A relay, one of its channels and its way to the validators, as a user would come by them.
    pub fn pick(&self) -> (RelayId, ChannelId, &Uplink) {
        let relay = &self.all[self.pull.sample(&mut rand::rng())];
        let channel = &relay.channels[rand::random_range(0..relay.channels.len())];
        (relay.key.id(), channel.id(), relay.uplink())
    }

    /// Gives some relay a few receipts, and returns it if it is now to [claim](Self::claim).
    pub fn receive(&self, now: Instant) -> Option<usize> {
        let index = self.pull.sample(&mut rand::rng());
        let Books { totals, unclaimed, arrivals, is_claiming } = &mut *self.all[index].books.lock();
        for _ in 0..RECEIPTS_AT_ONCE {
            let channel = rand::random_range(0..totals.len());
            totals[channel] += STEP;
            unclaimed.insert(channel, totals[channel]);
        }
        arrivals.push(now);
        (!std::mem::replace(is_claiming, true)).then_some(index)
    }

    /// Claims until the relay has nothing left.
    pub async fn claim(self: Arc<Self>, index: usize) {
        let relay = &self.all[index];
        let network = relay.uplink().network().id();
        while let Some((unclaimed, arrivals)) = relay.take_unclaimed() {
            let sign = |(channel, total): (usize, u64)| {
                *Receipt::sign(network, &relay.channels[channel], ByteCount(total))
            };
            self.receipts_sent.fetch_add(unclaimed.len(), Relaxed);
            let claims =
                Claims { receipts: unclaimed.into_iter().map(sign).collect(), close: vec![] };
            let claims = Transaction::Claims(Signed::new(network, &relay.key, claims));
            let answer = retry(|| submit_claims(relay.uplink(), claims.clone())).await;
            let is_answered = answer.is_ok_and(
                |answer| matches!(answer.result, TxResult::Saved { refused, .. } if refused.is_empty()),
            );
            self.refusals.fetch_add(usize::from(!is_answered), Relaxed);
            let ended = Instant::now();
            self.waits.lock().extend(arrivals.into_iter().map(|came| Wait {
                came,
                ended,
                is_answered,
            }));
        }
    }

    pub fn receipts_sent(&self) -> usize {
        self.receipts_sent.load(Relaxed)
    }

    /// Holds each relay's record in the ledger against its books.
    pub async fn violations(&self) -> anyhow::Result<Vec<String>> {
        let is_miscounted = async |index: usize| {
            let relay = &self.all[index];
            let record = retry(|| relay.uplink().relay(relay.key.id())).await?;
            let signed: u64 = relay.books.lock().totals.iter().sum();
            anyhow::Ok(usize::from(record.unsettled_bytes != ByteCount(signed)))
        };
        let reads =
            stream::iter(0..self.all.len()).map(is_miscounted).buffer_unordered(READS_AT_ONCE);
        let miscounted: usize = reads.try_collect::<Vec<_>>().await?.into_iter().sum();
        let refusals = self.refusals.load(Relaxed);
        let violations = [
            (miscounted > 0).then(|| format!("{miscounted} relays' claims were miscounted")),
            (refusals > 0).then(|| format!("{refusals} good claims were refused")),
        ];
        Ok(violations.into_iter().flatten().collect())
    }
}

impl Relay {
    fn uplink(&self) -> &Uplink {
        self.uplink.get().expect("relays connect before any work comes")
    }

    fn take_unclaimed(&self) -> Option<(BTreeMap<usize, u64>, Vec<Instant>)> {
        let mut books = self.books.lock();
        books.is_claiming = !books.unclaimed.is_empty();
        books
            .is_claiming
            .then(|| (std::mem::take(&mut books.unclaimed), std::mem::take(&mut books.arrivals)))
    }
}
