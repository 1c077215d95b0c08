//! The relay's UDP port, which has the same number as its TCP port. It carries sessions' UDP lanes,
//! and tells callers of relays behind NAT how their own ports look.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use tollgate_protocol::codec;
use tollgate_runtime::random;
use tollgate_transport::Denial;
use tollgate_transport::link::{MAX_DATAGRAM_PACKET, Mask, UdpAccount, UdpLane, UdpPort};
use tollgate_transport::monitor::Sample;
use tollgate_transport::punch::stun;

use super::overhead::OverheadAccount;
use super::server::Peer;
use crate::identity::RotatingIdentity;
use crate::schedule::Scheduler;

/// Serves the port.
pub(crate) struct UdpService {
    offers_lanes: bool,
    scheduler: Scheduler,
    port: OnceLock<Arc<UdpPort>>,
}

/// A lane is charged and watched as a TCP connection is.
struct Account {
    overhead: Arc<OverheadAccount>,
    scheduler: Scheduler,
}

impl UdpService {
    pub fn new(offers_lanes: bool, scheduler: Scheduler) -> Self {
        Self { offers_lanes, scheduler, port: OnceLock::new() }
    }

    /// Receives for ever.
    pub async fn run(self: Arc<Self>, identity: Arc<RotatingIdentity>, address: SocketAddr) {
        let Ok(port) = UdpPort::bind(address, Mask::new(random())).await else {
            return tracing::warn!(
                "UDP port {} is taken, so users get only TCP, and this relay is a poor rendezvous",
                address.port()
            );
        };
        let reflect = |datagram: &mut [u8], from| {
            let is_short = datagram.len() <= stun::LONGEST_MESSAGE;
            is_short.then(|| stun::answer_masked(datagram, from, identity.info().bridge_secret))?
        };
        self.port.get_or_init(|| port).run(reflect).await;
    }

    /// Gives a paying session a new UDP lane, and returns what its client needs.
    pub(super) fn offer(&self, peer: &Peer) -> Result<Vec<u8>, Denial> {
        let port = self.port.get().filter(|_| self.offers_lanes).ok_or(Denial::Forbidden)?;
        peer.meter.client().ok_or(Denial::Unpaid)?;
        let account =
            Account { overhead: peer.overhead.clone(), scheduler: self.scheduler.clone() };
        let (lane, offer) = UdpLane::offer(port.new_route(), account);
        peer.link.set_udp(Some(lane));
        Ok(codec::encode(&offer))
    }
}

impl UdpAccount for Account {
    fn has_room(&self) -> bool {
        self.overhead.room(MAX_DATAGRAM_PACKET) > 0
    }

    fn handle_sent(&self, bytes: usize) {
        self.overhead.handle_written(bytes);
    }

    fn handle_sample(&self, sample: Sample) {
        self.scheduler.handle_sample(sample);
    }
}
