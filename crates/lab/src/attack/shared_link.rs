//! Many relays on one link.
//!
//! They recognise every probe, and give probes the link in [turns](super::turns).
//!
//! Identities whose addresses are apart are measured apart, and only have to keep their probes from
//! meeting. All are listed from the start, to be dealt users. But they join the measuring one an epoch, by
//! turning probers away until then, so that their first pulls do not meet. They spend nothing on a friend's pull.
//!
//! The others are measured together. Turns make each look as fast as the link in short probes, and if their
//! scores show that this is seen through, they stop. The last of them registers under a tag that is not
//! its address's, to be measured apart.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{Action, AddressTag, NetworkId, Payout, SecretKey, Signed, Transaction};
use tollgate_uplink::Route;

use super::turns::{Lane, Turns};
use crate::libc_shim::true_time;
use crate::population::Population;
use crate::scenario::Addresses;

/// How one identity shares its link.
pub(super) struct Sharing {
    pub turns: Turns,
    pub is_apart: bool,
    /// Whether it still [`pays`] to take turns.
    pub pays: bool,
}

/// What an identity knows of a probe's stream.
#[derive(Clone, Copy)]
pub(super) struct ProbeStream {
    pub id: u64,
    /// What it has had, in seconds of the link.
    pub link_seconds: f64,
    /// Whether a pull on it would be wasted: it is a friend's, or the identity has only begun to answer.
    pub skips_pull: bool,
}

impl Sharing {
    /// In seconds of the link. A stream that has had more than a short probe's first two tries is a pull.
    const SHORT_PROBE: f64 = 0.85;

    /// Whether a stream may send now. `probe` is `None` for a user's.
    pub fn may_send(&self, probe: Option<ProbeStream>) -> io::Result<bool> {
        match probe {
            _ if !self.pays => Ok(true),
            None => Ok(!self.is_apart || self.turns.is_free(true_time())?),
            Some(probe) if probe.link_seconds < Self::SHORT_PROBE => {
                self.turns.take(Lane::ShortProbe, probe.id, true_time())
            }
            Some(_) if !self.is_apart => Ok(true),
            Some(probe) => {
                Ok(!probe.skips_pull && self.turns.take(Lane::Pull, probe.id, true_time())?)
            }
        }
    }
}

/// The first epoch in which an identity serves probers. The ledger orders its pulls for the next.
pub(super) fn first_measured_epoch(all: &Population, relay: usize) -> f64 {
    if is_measured_together(all, relay) {
        return 0.0;
    }
    all.relays[relay].place_on_link as f64
}

/// Whether taking turns is worth it, given the identity's last row. In one prefix it has to bring more than
/// an even share of the link.
pub(super) fn pays(all: &Population, relay: usize, row: &Payout) -> bool {
    let Some(score) = row.capacity_bps else { return true };
    !is_measured_together(all, relay)
        || (score.0 * sharers(all, relay).count() as u64) as f64 > all.relays[relay].up_mbps * 1e6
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
