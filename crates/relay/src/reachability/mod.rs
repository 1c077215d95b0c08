//! Finding a way in, for a relay that may be behind NAT or a firewall.
//!
//! In order of preference: an address of its own, a port that its operator forwards, a port that the
//! router agrees to map, and holes punched through a meeting point. Other relays test each of the
//! first three by calling back, since only someone outside can tell.

mod mapping;
mod standby;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use mapping::Mapping;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Contact, FindRendezvous, IpPrefix, Rendezvous, SecretKey, Signed, codec};
use tollgate_transport::punch::{self, Callback, stun};
use tollgate_transport::{Denial, Link, TunnelError, wire};
use tollgate_uplink::{CallError, Uplink};

use crate::Config;
use crate::carry::Server;
use crate::registration::{self, Obstacle};

/// How users get to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reachability {
    /// At an address of its own, or a port that is forwarded for good.
    Direct,
    /// At a port that it has asked its router for.
    Mapped,
    /// Through holes punched in its NAT.
    Punched,
    /// Likewise, but its NAT picks a new port for each peer, which few callers' NATs can follow.
    HardNat,
    /// Likewise, if UDP gets out at all, which no meeting point could confirm.
    Untested,
}

impl Reachability {
    /// What the operator could do better, if anything.
    pub fn advice(self) -> Option<&'static str> {
        match self {
            Self::Direct | Self::Mapped | Self::Punched => None,
            Self::HardNat => Some(
                "Your router picks a new port for every peer, so most home and mobile users cannot \
                 get through. Turn on UPnP, or forward the relay's port.",
            ),
            Self::Untested => Some(
                "No other relay answered over UDP. If the score stays withheld, this network blocks \
                 it: turn on UPnP, or forward the relay's port.",
            ),
        }
    }
}

impl std::fmt::Display for Reachability {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Direct => "directly",
            Self::Mapped => "at a port that the router maps",
            Self::Punched => "by hole punching",
            Self::HardNat => "only if they have no NAT of their own",
            Self::Untested => "by hole punching, if UDP gets through",
        })
    }
}

/// How a relay would be reached, as far as can be told before it has a stake and may ask for help.
pub async fn check_reachability(
    config: &Config,
    uplink: &Uplink,
) -> Result<Reachability, CallError> {
    let (line, _) = registration::line(uplink, config).await?;
    if config.public_address.is_some() || own_address(config, config.listen, line).is_some() {
        return Ok(Reachability::Direct);
    }
    let mapping = Mapping::request(config, config.listen.port(), line).await;
    Ok(mapping.map_or(Reachability::Punched, |_| Reachability::Mapped))
}

/// The relay that a way in is wanted for.
#[derive(Clone)]
pub(crate) struct Host {
    pub config: Arc<Config>,
    pub key: SecretKey,
    pub uplink: Uplink,
    /// Takes the connections that come by punched holes.
    pub server: Arc<Server>,
}

/// A way in, which stays open until this is dropped or it fails.
pub(crate) struct Ingress {
    pub contact: Contact,
    pub reach: Reachability,
    line: IpPrefix,
    opened: Instant,
    closed: CancellationToken,
    _open: DropGuard,
}

impl Ingress {
    pub async fn open(
        relay: &Host,
        listening: SocketAddr,
        line: IpPrefix,
    ) -> Result<Self, Obstacle> {
        let config = &relay.config;
        let closed = CancellationToken::new();
        let door = |address, via, reach| {
            let pin = relay.server.identity.pin;
            let bridge_secret = relay.server.identity.bridge_secret;
            let contact = Contact { relay: relay.key.id(), address, pin, bridge_secret, via };
            Self {
                contact,
                reach,
                line,
                opened: Instant::now(),
                closed: closed.clone(),
                _open: closed.clone().drop_guard(),
            }
        };
        if config.public_address.is_some_and(|stated| IpPrefix::of(stated.ip()) != line) {
            return Err(Obstacle::WrongAddress(line.first_address()));
        }
        let known = config.public_address.or(own_address(config, listening, line));
        if let Some(address) = known.filter(|address| address.ip().is_loopback()) {
            return Ok(door(address, None, Reachability::Direct));
        }
        let helpers = helpers(relay).await;
        let address = SocketAddr::new(line.first_address(), listening.port());
        let address = known.unwrap_or(address);
        // With nobody to ask, a door that ought to be open is taken to be. A guess is not.
        if is_open(relay, &helpers, address.port()).await.unwrap_or(known.is_some()) {
            return Ok(door(address, None, Reachability::Direct));
        }
        if known.is_none()
            && let Some(mapping) = Mapping::request(config, listening.port(), line).await
            && is_open(relay, &helpers, mapping.address.port()).await.unwrap_or(true)
        {
            let door = door(mapping.address, None, Reachability::Mapped);
            keep(relay, &closed, mapping.last());
            return Ok(door);
        }
        let (meetings, reach) =
            survey(config, helpers).await.unwrap_or((Vec::new(), Reachability::Punched));
        for meeting in meetings {
            match standby::start(relay.clone(), meeting).await {
                Ok(standing_by) => {
                    keep(relay, &closed, standing_by);
                    return Ok(door(address, Some(meeting), reach));
                }
                Err(error) => tracing::debug!(%error, "a meeting point would not have the relay"),
            }
        }
        Err(Obstacle::NoWayIn(address.port()))
    }

    /// Whether to keep it. Punching is a last resort, so the other ways are tried again every hour.
    pub fn still_serves(&self, line: IpPrefix) -> bool {
        let is_stale =
            self.contact.via.is_some() && self.opened.elapsed() > Duration::from_secs(3600);
        self.line == line && !self.closed.is_cancelled() && !is_stale
    }

    pub async fn closed(&self) {
        self.closed.cancelled().await;
    }
}

/// Runs what holds a door open. When either ends, so does the other.
fn keep(
    relay: &Host,
    closed: &CancellationToken,
    holder: impl Future<Output = ()> + Send + 'static,
) {
    let closed = closed.clone();
    relay.server.tasks.spawn(async move {
        closed.run_until_cancelled(holder).await;
        closed.cancel();
    });
}

/// Where the relay listens, if that is on the line where validators see it.
fn own_address(config: &Config, listening: SocketAddr, line: IpPrefix) -> Option<SocketAddr> {
    let mut own = listening;
    if own.ip().is_unspecified() {
        let toward = SocketAddr::new(line.first_address(), listening.port());
        let source = config.source.filter(|source| source.is_ipv4() == toward.is_ipv4());
        own.set_ip(source.or_else(|| tollgate_runtime::net::local_ip_towards(toward).ok())?);
    }
    (IpPrefix::of(own.ip()) == line).then_some(own)
}

async fn helpers(relay: &Host) -> Vec<Rendezvous> {
    let request = Request::FindRendezvous(Signed::new(
        relay.uplink.network().id(),
        &relay.key,
        FindRendezvous,
    ));
    let listings = relay.uplink.listings(&request).await.unwrap_or_default();
    let contacts = listings.iter().map(|listing| &listing.descriptor.unverified().contact);
    let contacts =
        contacts.filter(|it| it.via.is_none() && relay.config.exit.may_contact(it.address.ip()));
    contacts
        .take(8)
        .map(|it| Rendezvous { address: it.address, pin: it.pin, bridge_secret: it.bridge_secret })
        .collect()
}

/// Whether anyone can connect to this port from outside, if any helper tried.
async fn is_open(relay: &Host, helpers: &[Rendezvous], port: u16) -> Option<bool> {
    const PATIENCE: Duration = Duration::from_secs(4);
    let callback: Callback = (port, relay.server.identity.pin, relay.server.identity.bridge_secret);
    let ask = async |helper| {
        let link = Link::meet(helper, relay.config.source).await?;
        link.exchange(wire::CALLBACK_PATH, codec::encode(&callback).into()).await
    };
    let mut answers: FuturesUnordered<_> =
        helpers.iter().map(|it| timeout(PATIENCE, ask(*it))).collect();
    let mut opened = 0;
    let mut shut = 0;
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(Ok(_)) => opened += 1,
            Ok(Err(TunnelError::Denied(Denial::Refused))) => shut += 1,
            _ => {}
        }
        if 2 * opened > helpers.len() {
            break;
        }
    }
    // One liar must not talk a relay out of its only way in.
    (opened + shut > 0).then_some(opened > shut)
}

/// Sorts meeting points so that those that answer STUN come first, and tells what kind the NAT is.
async fn survey(
    config: &Config,
    helpers: Vec<Rendezvous>,
) -> Option<(Vec<Rendezvous>, Reachability)> {
    let socket = punch::bind_toward(helpers.first()?.address, config.source).await.ok()?;
    let mut seen = Vec::new();
    for helper in helpers {
        seen.push((stun::ask(&socket, helper).await, helper));
    }
    seen.sort_by_key(|(address, _)| address.is_none());
    let mut ports: Vec<_> =
        seen.iter().filter_map(|(address, _)| Some((*address)?.port())).collect();
    ports.dedup();
    let reach = match ports.len() {
        0 => Reachability::Untested,
        1 => Reachability::Punched,
        _ => Reachability::HardNat,
    };
    Some((seen.into_iter().map(|(_, helper)| helper).collect(), reach))
}
