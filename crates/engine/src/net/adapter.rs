//! Shows a lane to Commonware's actors as the channel, peer list and blocker that they expect.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::{BufMut, Bytes};
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, PeerSetSubscription,
    Provider, Receiver, Recipients, TrackedPeers,
};
use commonware_runtime::{Buf, IoBufs};
use commonware_utils::NZUsize;
use commonware_utils::channel::ring;
use tollgate_protocol::ValidatorId;

use super::{Lane, Queue, Switchboard};
use crate::committee::validator_id;

/// Both ends of one lane, in one era if it has eras.
#[derive(Clone)]
pub(crate) struct Link {
    switchboard: Arc<Switchboard>,
    lane: Lane,
    era: Option<u64>,
    queue: Arc<Queue>,
    outlet: Option<Arc<Outlet>>,
}

type Outlet = dyn Fn(&[ValidatorId], Bytes) + Send + Sync;

pub(crate) struct Addressed<'a> {
    link: &'a Link,
    to: Vec<ValidatorId>,
}

impl Link {
    pub fn new(switchboard: &Arc<Switchboard>, lane: Lane) -> Self {
        let queue = switchboard.queue(lane).clone();
        Self { switchboard: switchboard.clone(), lane, era: None, queue, outlet: None }
    }

    pub fn in_era(switchboard: &Arc<Switchboard>, lane: Lane, era: u64) -> Self {
        let queue = switchboard.era_queue(era, lane);
        Self { switchboard: switchboard.clone(), lane, era: Some(era), queue, outlet: None }
    }

    /// Hands what is sent to `outlet`, instead of to the switchboard.
    pub fn through(self, outlet: impl Fn(&[ValidatorId], Bytes) + Send + Sync + 'static) -> Self {
        Self { outlet: Some(Arc::new(outlet)), ..self }
    }

    /// As a sender and a receiver.
    pub fn split(self) -> (Self, Self) {
        (self.clone(), self)
    }
}

impl LimitedSender for Link {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let mut to = match recipients {
            Recipients::All => self.switchboard.peers(),
            Recipients::Some(peers) => peers.iter().map(validator_id).collect(),
            Recipients::One(peer) => vec![validator_id(&peer)],
        };
        if matches!(self.lane, Lane::Repair | Lane::Backfill) {
            // Told that a request went nowhere, a resolver tries the next peer without waiting.
            let reachable = self.switchboard.reachable();
            to.retain(|&peer| reachable.contains(&peer) && !self.switchboard.shuns(peer));
        }
        Ok(Addressed { link: self, to })
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.to.iter().filter_map(|&peer| self.link.switchboard.key(peer)).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        if self.to.is_empty() {
            return Unreliable::Rejected;
        }
        let mut message = message.into();
        let body = match self.link.era {
            None => message.copy_to_bytes(message.remaining()),
            Some(era) => {
                let mut body = era.to_be_bytes().to_vec();
                body.put(message);
                Bytes::from(body)
            }
        };
        match &self.link.outlet {
            Some(outlet) => outlet(&self.to, body),
            None => self.link.switchboard.send(self.link.lane, &self.to, body),
        }
        Unreliable::new(Feedback::Ok)
    }
}

impl Receiver for Link {
    type Error = Infallible;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Infallible> {
        loop {
            let parcel = self.queue.pop().await;
            if let Some(key) = self.switchboard.key(parcel.peer) {
                return Ok((key, parcel.body.clone().into()));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        NZUsize!(1024)
    }
}

impl Provider for Link {
    type PublicKey = PublicKey;

    async fn peer_set(&mut self, index: u64) -> Option<TrackedPeers<PublicKey>> {
        let current = self.switchboard.peer_set();
        (current.index == index).then_some(current.latest)
    }

    async fn subscribe(&mut self) -> PeerSetSubscription<PublicKey> {
        self.switchboard.subscribe()
    }
}

impl Blocker for Link {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        self.switchboard.shun(validator_id(&peer));
        Feedback::Ok
    }

    /// Nothing is published: requests to a shunned peer are refused instead.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Link({:?}, {:?})", self.lane, self.era)
    }
}
