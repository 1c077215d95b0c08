//! The relay's UDP port, which has the same number as its TCP port. It carries sessions' UDP lanes,
//! tells callers of relays behind NAT how their own ports look, and passes all else to the cover site.
//!
//! A lane passes for HTTP/3 to that site, so none is offered unless the site has it.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OnceCell, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tollgate_limit::connections::ConnectionCap;
use tollgate_limit::rate::Limit;
use tollgate_protocol::{IpPrefix, codec};
use tollgate_runtime::net;
use tollgate_transport::http3::{FirstId, HANDSHAKE_TIMEOUT, LongHeader, StandInSite};
use tollgate_transport::link::{
    Addresses, PendingLane, USUAL_DATAGRAM_PACKET, UdpAccount, UdpPort,
};
use tollgate_transport::monitor::Sample;
use tollgate_transport::punch::stun;
use tollgate_transport::tls::SiteKey;
use tollgate_transport::{Denial, Link};

use super::Cover;
use super::overhead::OverheadAccount;
use super::server::Peer;
use super::visitor::{LONGEST_DATAGRAM, Visitor};
use crate::Config;
use crate::budget::Budget;
use crate::identity::RotatingIdentity;
use crate::schedule::Scheduler;
use crate::tasks::Tasks;

/// How long an offer waits for its handshake, and that for its lane.
const OFFER_LIFETIME: Duration = HANDSHAKE_TIMEOUT.saturating_mul(2);
/// What an offer costs of its session's rate limit on requests: a second's worth.
const OFFER_COST: f64 = 20.0;
/// Each visit opens a socket. So many may begin in a second from one IP prefix, and from all.
const VISITS_PER_S: [u32; 2] = [100, 1000];
/// What may wait to be passed to the site, for each visitor.
const QUEUED_DATAGRAMS: usize = 32;
/// The site's HTTP/3 is tried when its TLS is measured, but no more often than this.
const CHECK_PAUSE: Duration = Duration::from_secs(60);
/// Between tries to open the port.
const BIND_PAUSE: Duration = Duration::from_secs(1);

/// Serves the port.
pub(crate) struct UdpService {
    /// Empty until it can be opened.
    port: OnceCell<Arc<UdpPort>>,
    offers_lanes: bool,
    source: Option<IpAddr>,
    cover: Arc<Cover>,
    /// The site's keys, once it has been tried. There are none while it has no HTTP/3.
    site_keys: Mutex<Option<Vec<SiteKey>>>,
    /// On a test network, a relay with no site starts one when a client first asks for a lane.
    stand_in: Option<OnceCell<StandInSite>>,
    offers: Mutex<HashMap<FirstId, (Link, PendingLane)>>,
    visitors: Mutex<HashMap<SocketAddr, mpsc::Sender<Vec<u8>>>>,
    strangers: ConnectionCap,
    clients: ConnectionCap,
    new_visits: Limit<IpPrefix>,
    started: Instant,
    scheduler: Scheduler,
    tasks: Tasks,
}

/// A lane is charged and watched as a TCP connection is.
struct Account {
    overhead: Arc<OverheadAccount>,
    scheduler: Scheduler,
}

/// Fails only on a system that has no UDP.
async fn open_when_free(address: SocketAddr) -> io::Result<Arc<UdpPort>> {
    let mut reported = None;
    loop {
        match net::bind_udp_now(address).and_then(UdpPort::new) {
            Err(error) if error.kind() != io::ErrorKind::Unsupported => {
                if reported.replace(error.kind()) != Some(error.kind()) {
                    tracing::warn!(%error, "users get only TCP until the UDP port can be opened");
                }
                sleep(BIND_PAUSE).await;
            }
            opened => return opened,
        }
    }
}

impl UdpService {
    pub fn new(
        port: Option<Arc<UdpPort>>,
        config: &Config,
        budget: &Budget,
        cover: Arc<Cover>,
        scheduler: Scheduler,
        tasks: Tasks,
    ) -> Self {
        Self {
            port: OnceCell::new_with(port),
            offers_lanes: config.udp,
            source: config.source,
            cover,
            site_keys: Mutex::new(config.cover.is_none().then(Vec::new)),
            stand_in: (config.cover.is_none() && config.exit.allow_private).then(OnceCell::new),
            offers: Mutex::default(),
            visitors: Mutex::default(),
            strangers: ConnectionCap::new(budget.visits),
            clients: ConnectionCap::new(budget.visits),
            new_visits: Limit::new(VISITS_PER_S[0], VISITS_PER_S[1]),
            started: Instant::now(),
            scheduler,
            tasks,
        }
    }

    /// Receives for ever.
    pub async fn run(self: Arc<Self>, address: SocketAddr, identity: Arc<RotatingIdentity>) {
        let Ok(port) = self.port.get_or_try_init(|| open_when_free(address)).await else { return };
        let receive = port.run(|datagram, from| {
            let reflection = (datagram.len() <= stun::LONGEST_MESSAGE).then(|| {
                stun::answer_masked(
                    &mut datagram.to_vec(),
                    from.peer,
                    identity.info().bridge_secret,
                )
            });
            match reflection.flatten() {
                Some(reply) => port.send(from, &reply, reply.len()),
                None if datagram.len() <= LONGEST_DATAGRAM => self.pass(port, datagram, from),
                None => {}
            }
        });
        tokio::join!(receive, self.follow_site());
    }

    /// Offers a paying session a new UDP lane, and returns what its client needs.
    pub(super) async fn offer(self: &Arc<Self>, peer: &Peer) -> Result<Vec<u8>, Denial> {
        self.port.get().filter(|_| self.offers_lanes).ok_or(Denial::Forbidden)?;
        peer.meter.client().ok_or(Denial::Unpaid)?;
        let site_keys = match &self.stand_in {
            Some(site) => Vec::from_iter(
                site.get_or_try_init(StandInSite::start).await.map(|site| site.key.clone()),
            ),
            None => self.site_keys.lock().clone().ok_or(Denial::Busy)?,
        };
        if site_keys.is_empty() {
            return Err(Denial::Forbidden);
        }
        if !peer.requests.lock().is_open(peer.age()) {
            return Err(Denial::Busy);
        }
        peer.requests.lock().charge(OFFER_COST);
        let account =
            Account { overhead: peer.overhead.clone(), scheduler: self.scheduler.clone() };
        let (lane, offer) = PendingLane::new(site_keys, account);
        let first_id = offer.first_id;
        self.offers.lock().insert(first_id, (peer.link.clone(), lane));
        let service = self.clone();
        self.tasks.spawn(async move {
            sleep(OFFER_LIFETIME).await;
            service.offers.lock().remove(&first_id);
        });
        Ok(codec::encode(&offer))
    }

    async fn follow_site(&self) {
        if !self.offers_lanes {
            return;
        }
        let mut measured = self.cover.measurements();
        loop {
            let shapes = measured.borrow_and_update().clone().unwrap_or_default();
            let keys = Vec::from_iter(BTreeSet::from_iter(shapes.into_iter().map(|it| it.key)));
            if !keys.is_empty() {
                let has_http3 = self.cover.has_http3(keys.clone()).await;
                if !has_http3 {
                    tracing::info!("the cover site has no HTTP/3, so users get only TCP");
                }
                *self.site_keys.lock() = Some(if has_http3 { keys } else { Vec::new() });
                sleep(CHECK_PAUSE).await;
            }
            let _ = measured.changed().await;
        }
    }

    fn pass(self: &Arc<Self>, port: &Arc<UdpPort>, datagram: &[u8], from: Addresses) {
        let known = self.visitors.lock().get(&from.peer).cloned();
        if let Some(visitor) = known.or_else(|| self.begin_visit(port, datagram, from)) {
            let _ = visitor.try_send(datagram.to_vec());
        }
    }

    /// An offer is used once, so a replay is a stranger's.
    fn begin_visit(
        self: &Arc<Self>,
        port: &Arc<UdpPort>,
        first: &[u8],
        from: Addresses,
    ) -> Option<mpsc::Sender<Vec<u8>>> {
        let site = match &self.stand_in {
            Some(site) => site.get()?.address,
            None => self.cover.site_address()?,
        };
        let client = LongHeader::read(first)
            .and_then(|header| self.offers.lock().remove(header.destination.first_chunk::<8>()?));
        let address = from.peer.ip().to_canonical();
        let (permit, longest) = if client.is_some() {
            (self.clients.enter(address), OFFER_LIFETIME)
        } else if self.new_visits.allows(IpPrefix::of(address), 1, self.started.elapsed()) {
            (self.strangers.enter(address), Duration::MAX)
        } else {
            return None;
        };
        let (sender, datagrams) = mpsc::channel(QUEUED_DATAGRAMS);
        self.visitors.lock().insert(from.peer, sender.clone());
        let cover = self.cover.clone();
        let visitor = Visitor { port: port.clone(), cover, from, datagrams, client };
        let service = self.clone();
        self.tasks.spawn(async move {
            permit.during(timeout(longest, visitor.serve(site, service.source))).await;
            service.visitors.lock().remove(&from.peer);
        });
        Some(sender)
    }
}

impl UdpAccount for Account {
    fn has_room(&self) -> bool {
        self.overhead.room(USUAL_DATAGRAM_PACKET) > 0
    }

    fn handle_sent(&self, bytes: usize) {
        self.overhead.handle_written(bytes);
    }

    fn handle_sample(&self, sample: Sample) {
        self.scheduler.handle_sample(sample);
    }
}
