//! Shows a topic to Commonware's actors as the channel, peer list and blocker that they expect.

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

use super::{Mux, Queue, Topic};
use crate::committee::validator_id;

/// Both ends of one topic, in one term if it has terms.
#[derive(Clone)]
pub(crate) struct Link {
    mux: Arc<Mux>,
    topic: Topic,
    term: Option<u64>,
    queue: Arc<Queue>,
    outlet: Option<Arc<Outlet>>,
    filter: Option<Arc<Filter>>,
}

type Outlet = dyn Fn(&[ValidatorId], Bytes) + Send + Sync;
type Filter = dyn Fn(ValidatorId) -> bool + Send + Sync;

pub(crate) struct Addressed<'a> {
    link: &'a Link,
    to: Vec<ValidatorId>,
}

impl Link {
    pub fn new(mux: &Arc<Mux>, topic: Topic) -> Self {
        let queue = mux.queue(topic).clone();
        Self { mux: mux.clone(), topic, term: None, queue, outlet: None, filter: None }
    }

    pub fn in_term(mux: &Arc<Mux>, topic: Topic, term: u64) -> Self {
        let queue = mux.term_queue(term, topic);
        Self { mux: mux.clone(), topic, term: Some(term), queue, outlet: None, filter: None }
    }

    /// Hands what is sent to `outlet`, instead of to the mux.
    pub fn through(self, outlet: impl Fn(&[ValidatorId], Bytes) + Send + Sync + 'static) -> Self {
        Self { outlet: Some(Arc::new(outlet)), ..self }
    }

    /// Drops what comes from any other peers than these.
    pub fn only_from(self, filter: impl Fn(ValidatorId) -> bool + Send + Sync + 'static) -> Self {
        Self { filter: Some(Arc::new(filter)), ..self }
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
            Recipients::All => self.mux.peers(),
            Recipients::Some(peers) => peers.iter().map(validator_id).collect(),
            Recipients::One(peer) => vec![validator_id(&peer)],
        };
        if matches!(self.topic, Topic::Repair | Topic::Backfill) {
            // Told that a request went nowhere, a resolver tries the next peer without waiting.
            let reachable = self.mux.reachable();
            to.retain(|&peer| reachable.contains(&peer) && !self.mux.shuns(peer));
        }
        Ok(Addressed { link: self, to })
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.to.iter().filter_map(|&peer| self.link.mux.key(peer)).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        if self.to.is_empty() {
            return Unreliable::Rejected;
        }
        let mut message = message.into();
        let body = match self.link.term {
            None => message.copy_to_bytes(message.remaining()),
            Some(term) => {
                let mut body = term.to_be_bytes().to_vec();
                body.put(message);
                Bytes::from(body)
            }
        };
        match &self.link.outlet {
            Some(outlet) => outlet(&self.to, body),
            None => self.link.mux.send(self.link.topic, &self.to, body),
        }
        Unreliable::new(Feedback::Ok)
    }
}

impl Receiver for Link {
    type Error = Infallible;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Infallible> {
        loop {
            let inbound = self.queue.pop().await;
            if self.filter.as_ref().is_none_or(|admits| admits(inbound.peer))
                && let Some(key) = self.mux.key(inbound.peer)
            {
                return Ok((key, inbound.body.clone().into()));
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
        let current = self.mux.peer_set();
        (current.index == index).then_some(current.latest)
    }

    async fn subscribe(&mut self) -> PeerSetSubscription<PublicKey> {
        self.mux.subscribe()
    }
}

impl Blocker for Link {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        self.mux.ban(validator_id(&peer));
        Feedback::Ok
    }

    /// Nothing is published: requests to a banned peer are refused instead.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Link({:?}, {:?})", self.topic, self.term)
    }
}
