//! Passing relays' heartbeats on to the other validators, in batches.
//!
//! A relay sends each heartbeat to only [a few](tollgate_protocol::homes) validators. It is a signed descriptor, so
//! whoever passes it on can drop it or be late with it, and no more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollgate_protocol::{Descriptor, RelayId, Signed, ValidatorId};

use crate::context::Context;
use crate::wire::message::PeerMessage;

/// About 80 kB, and 600 kB if all have the longest exit policy.
pub const BATCH: usize = 256;
/// One peer's batches that may wait to be verified. With 4 validators and 200,000 relays, it sends 4 a second.
const WAITING_BATCHES: usize = 16;
/// Relays send at most 6 heartbeats an epoch, or one in 84 s. A home takes one from each in a period of this part of an epoch.
const PERIODS_PER_EPOCH: u32 = 20;
const LONGEST_PERIOD: Duration = Duration::from_secs(30);
const BATCHES_PER_PERIOD: u32 = 30;
/// How long a peer is ignored after it has passed on a forgery.
const PENALTY: Duration = Duration::from_secs(60);

pub struct Heartbeats {
    context: Arc<Context>,
    outbox: Mutex<Outbox>,
    /// The engine admits only so many peers, so this is bounded.
    senders: Mutex<BTreeMap<ValidatorId, Sender>>,
}

#[derive(Default)]
struct Outbox {
    unsent: Vec<Signed<Descriptor>>,
    /// The relays that have had their turn in this period. Each heartbeat is work for every validator.
    taken: BTreeSet<RelayId>,
}

struct Sender {
    room: Arc<Semaphore>,
    ignored_until: Duration,
}

impl Heartbeats {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let this = Arc::new(Self { context, outbox: Mutex::default(), senders: Mutex::default() });
        this.context.spawn(this.clone().send());
        this
    }

    /// Queues a verified descriptor for the other members, unless its relay has just had one queued.
    pub fn pass_on(&self, descriptor: Signed<Descriptor>) -> bool {
        let mut outbox = self.outbox.lock();
        let is_due = outbox.taken.insert(descriptor.signer());
        if is_due {
            outbox.unsent.push(descriptor);
        }
        is_due
    }

    /// Room for one batch from this peer, if it may send one.
    pub fn admit(&self, from: ValidatorId) -> Option<OwnedSemaphorePermit> {
        let mut senders = self.senders.lock();
        let sender = senders.entry(from).or_insert_with(|| Sender {
            room: Semaphore::new(WAITING_BATCHES).into(),
            ignored_until: Duration::ZERO,
        });
        let room = sender.room.clone().try_acquire_owned().ok();
        room.filter(|_| sender.ignored_until <= self.context.now())
    }

    pub fn penalise(&self, forger: ValidatorId) {
        tracing::warn!(peer = %forger, "a validator passed on a forged descriptor");
        if let Some(sender) = self.senders.lock().get_mut(&forger) {
            sender.ignored_until = self.context.now() + PENALTY;
        }
    }

    async fn send(self: Arc<Self>) {
        let epoch = Duration::from_millis(self.context.network.params().epoch_ms);
        let period = (epoch / PERIODS_PER_EPOCH).min(LONGEST_PERIOD);
        let pause = (period / BATCHES_PER_PERIOD).max(crate::timers::TICK);
        let mut began = self.context.now();
        loop {
            self.context.host.sleep(pause).await;
            let unsent = {
                let mut outbox = self.outbox.lock();
                if self.context.now() >= began + period {
                    began = self.context.now();
                    outbox.taken.clear();
                }
                std::mem::take(&mut outbox.unsent)
            };
            for batch in unsent.chunks(BATCH) {
                // Addresses are secrets, and anyone with a stake can connect as a candidate.
                let mut members = self.context.committee().members().to_vec();
                members.retain(|member| *member != self.context.me);
                self.context.send(&members, &PeerMessage::Heartbeats(batch.to_vec()));
            }
        }
    }
}
