//! The opening of a UDP lane: a browser's QUIC handshake with the relay's cover site.
//!
//! The relay passes these datagrams to the site and back, as it does a stranger's, so there is no
//! imitation of a server to catch out. The idea is ShadowTLS's. Once the handshake is over, the lane
//! goes on under the same connection ids, with keys that came inside TLS.
//!
//! ```text
//!  client                          relay                        site
//!  Initial: a browser's hello ───────────────────────────────────▶
//!  ◀────────────────────────────── Initial, Handshake: its own flight
//!  Handshake: Finished ──────────────────────────────────────────▶
//!  ◀──────────────────────────────────── 1-RTT: tickets, not opened
//!  1-RTT: the lane ◀───────────────▶
//! ```

mod framing;
mod packet;
mod space;
mod stand_in;
mod visit;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tollgate_protocol::Disguise;

pub use self::packet::{Kind, LongHeader, is_short};
pub use self::stand_in::StandInSite;
pub use self::visit::Visit;
use crate::link::{Addresses, UdpPort, bind_towards};
use crate::tls::SiteKey;

/// The start of the connection id that a client's first packets are sent to.
pub type FirstId = [u8; 8];

/// A handshake that takes longer is given up, since a firewall may be counting its tries.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(6);
/// Browsers wait this long before they repeat a hello to a site whose round trip they do not know.
const FIRST_TIMEOUT: Duration = Duration::from_millis(300);
/// A flight's datagrams that come within this time are acknowledged together.
const ACK_DELAY: Duration = Duration::from_millis(1);
/// More than a flight of the longest chain of certificates.
const QUEUED_DATAGRAMS: usize = 64;

/// A client's socket, on which it has shaken hands with a site.
pub struct Opened {
    pub(crate) port: Arc<UdpPort>,
    pub(crate) to: Addresses,
    pub(crate) visit: Visit,
    _receiver: AbortOnDropHandle<()>,
}

/// Whom to shake hands with, and how.
#[derive(Clone, Debug)]
pub struct Opening {
    /// The site, or a relay in front of it.
    pub address: SocketAddr,
    /// Without one, the socket follows the machine's address.
    pub source: Option<IpAddr>,
    /// The browser, and the site's name.
    pub disguise: Disguise,
    /// The site must sign with one of these. A client that took any key would show itself to a censor
    /// who answers in the site's place.
    pub site_keys: Vec<SiteKey>,
    /// By this a relay knows its client.
    pub first_id: FirstId,
    /// The round trip, or zero.
    pub rtt: Duration,
}

impl Opening {
    /// Shakes hands, unless nothing answers as the site in time.
    pub async fn run(self) -> Option<Opened> {
        let Self { address, source, disguise, site_keys, first_id, rtt } = self;
        let port = UdpPort::new(bind_towards(address, source).await.ok()?).ok()?;
        let (arrive, mut arrivals) = mpsc::channel(QUEUED_DATAGRAMS);
        let receiving = port.clone();
        let receiver = AbortOnDropHandle::new(tokio::spawn(async move {
            let take = |datagram: &mut [u8], from: Addresses| {
                if from.peer == address && !is_short(datagram) {
                    let _ = arrive.try_send(datagram.to_vec());
                }
            };
            receiving.run(take).await
        }));
        let to = Addresses { peer: address, local: None };
        let mut visit = Visit::new(disguise, first_id, site_keys, address.is_ipv6())?;
        let handshake = async {
            let mut wait = FIRST_TIMEOUT.max(rtt * 3 / 2);
            let mut retry_at = Instant::now() + wait;
            loop {
                for datagram in visit.take_datagrams() {
                    port.send(to, &datagram, datagram.len());
                }
                if let Some(has_succeeded) = visit.outcome() {
                    return has_succeeded;
                }
                let Ok(first) = timeout_at(retry_at, arrivals.recv()).await else {
                    visit.handle_timeout();
                    wait *= 2;
                    retry_at += wait;
                    continue;
                };
                sleep(ACK_DELAY).await;
                let more = std::iter::from_fn(|| arrivals.try_recv().ok());
                for mut datagram in first.into_iter().chain(more) {
                    visit.handle_datagram(&mut datagram);
                }
            }
        };
        let has_succeeded = timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()?;
        has_succeeded.then_some(Opened { port, to, visit, _receiver: receiver })
    }
}

#[cfg(test)]
mod tests;
