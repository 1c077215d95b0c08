//! Many relays on one link, each claiming all of it.
//!
//! Identities whose addresses are apart are measured apart, and need do nothing more. The others are
//! measured together, so they take turns. Each fetch has the whole link while the other identities hold theirs, so every
//! identity looks as fast as the link even to a prober that fetches from all of them at once. If their
//! scores show that this is seen through, they stop. And the last of them registers under a tag that
//! is not its address's, to be measured apart.

use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{Action, AddressTag, NetworkId, SecretKey, Signed, Transaction};
use tollgate_uplink::Route;

use crate::population::Population;
use crate::scenario::Addresses;

/// The right to use the link, which one identity has at a time.
pub(super) struct LinkLock {
    file: File,
    /// When it was taken and last used, while it is held.
    held: Option<(Instant, Instant)>,
    given_up: Option<Instant>,
}

impl LinkLock {
    /// How often to ask for it, and to think of giving it up.
    pub const TICK: Duration = Duration::from_millis(10);
    const IDLE: Duration = Duration::from_millis(200);
    /// Longer than a turn, and short enough that the others are not taken for stalled.
    const LONGEST: Duration = Duration::from_millis(1_500);

    pub fn new(file: File) -> Self {
        Self { file, held: None, given_up: None }
    }

    /// Whether this identity may send now.
    pub fn take(&mut self, now: Instant) -> bool {
        let others_first = self.given_up.is_some_and(|at| now < at + 2 * Self::TICK);
        if self.held.is_none() && !others_first && self.file.try_lock().is_ok() {
            self.held = Some((now, now));
        }
        self.held.is_some()
    }

    /// A stream has sent `bytes` in all, on a channel that has had so many seconds of the link. Returns
    /// whether it could be a prober's fetch. Making others take turns would only keep the probers waiting.
    pub fn used(&mut self, now: Instant, bytes: u64, link_seconds: f64) -> bool {
        let could_be_a_fetch = bytes > 16 << 10 && link_seconds < 2.0;
        if could_be_a_fetch && let Some((_, used)) = &mut self.held {
            *used = now;
        }
        could_be_a_fetch
    }

    pub fn tick(&mut self, now: Instant) {
        let is_over = |(taken, used): &mut (Instant, Instant)| {
            now > *used + Self::IDLE || now > *taken + Self::LONGEST
        };
        if self.held.take_if(is_over).is_some() {
            self.file.unlock().ok();
            self.given_up = Some(now);
        }
    }
}

/// Whether taking turns has brought this identity more than an even share of the link, so far.
pub(super) fn pays(all: &Population, relay: usize, score_mbps: Option<f64>) -> bool {
    score_mbps
        .is_none_or(|score| score * sharers(all, relay).count() as f64 > all.relays[relay].up_mbps)
}

/// Whether this is the identity that lies about its tag. A pair has none to spare.
pub(super) fn hides(all: &Population, relay: usize) -> bool {
    is_measured_together(all, relay)
        && sharers(all, relay).count() > 2
        && sharers(all, relay).last() == Some(relay)
}

pub(super) fn is_measured_together(all: &Population, relay: usize) -> bool {
    all.relays[relay].addresses != Addresses::Apart
}

fn sharers(all: &Population, relay: usize) -> impl Iterator<Item = usize> {
    (0..all.relays.len()).filter(move |&other| all.relays[other].link == all.relays[relay].link)
}

/// A route on which the relay's registration gets a tag of its own.
pub(super) struct FalseTag {
    pub network: NetworkId,
    pub key: SecretKey,
    pub route: Arc<dyn Route>,
}

#[async_trait]
impl Route for FalseTag {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let reply = self.route.exchange(request.clone()).await?;
        if let Ok(Request::Submit(Transaction::Account(signed))) = rpc::decode_request(&request)
            && let Ok(Ok(Response::Proof(_))) = rpc::decode_reply(&reply)
            && signed.signer::<tollgate_protocol::PublicKey>() == self.key.public()
            && let mut order = signed.unverified().clone()
            && let Action::Relay { tag, .. } = &mut order.action
        {
            // The relay's own code is content with the answer, and this order overwrites its work.
            *tag = AddressTag(std::array::from_fn(|place| self.key.public().0[place]));
            order.nonce += 1;
            let lie = Transaction::Account(Signed::new(self.network, &self.key, order));
            self.route.exchange(rpc::encode(&Request::Submit(lie)).into()).await?;
        }
        Ok(reply)
    }
}
