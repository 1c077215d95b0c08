//! Many relays on one link, each claiming all of it.
//!
//! They recognise every probe, and give probes the link in [turns](super::turns).
//!
//! Identities whose addresses are apart are measured apart, and only have to keep their probes from
//! meeting. All are listed from the start, to be dealt users. But they join the measuring apart, by turning
//! probers away until the link has time for their first pulls. They spend nothing on a friend's pull, and
//! stall their users for any probe that needs a second try.
//!
//! The others are measured together. Turns make each look as fast as the link in short probes, and if their
//! scores show that this is seen through, they stop. The last of them registers under a tag that is not
//! its address's, to be measured apart.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{Action, AddressTag, NetworkId, Payout, SecretKey, Signed, Transaction};
use tollgate_uplink::Route;

use super::turns::Turns;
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
    /// For how long it has been kept waiting, in all.
    pub waited: Duration,
    pub is_friends: bool,
}

impl Sharing {
    /// In seconds of the link, a little over a short probe's first try, and over all its tries.
    const FIRST_TRY: f64 = 0.25;
    const SHORT_PROBE: f64 = 1.7;
    /// A prober gives up after 8 s.
    const LONGEST_WAIT: Duration = Duration::from_millis(6_500);

    /// Whether a stream may send now. `probe` is `None` for a user's.
    pub fn may_send(&self, probe: Option<ProbeStream>) -> io::Result<bool> {
        if !self.pays {
            return Ok(true);
        }
        let Some(probe) = probe else { return Ok(!self.turns.stalls_users(true_time())?) };
        let is_pull = probe.link_seconds > Self::SHORT_PROBE;
        if is_pull && !self.is_apart {
            return Ok(true);
        }
        if is_pull && probe.is_friends {
            return Ok(false);
        }
        let stalls_users = self.is_apart && probe.link_seconds > Self::FIRST_TRY;
        let is_overdue = !is_pull && probe.waited >= Self::LONGEST_WAIT;
        Ok(self.turns.take(probe.id, stalls_users, true_time())? || is_overdue)
    }
}

/// The first epoch in which an identity serves probers. An epoch has time for the first pulls of two.
pub(super) fn first_measured_epoch(all: &Population, relay: usize) -> f64 {
    if is_measured_together(all, relay) {
        return 0.0;
    }
    all.relays[relay].place_on_link.div_ceil(2) as f64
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
