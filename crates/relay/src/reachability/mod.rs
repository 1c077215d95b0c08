//! NAT traversal: makes a relay reachable, though it may be behind NAT or a firewall.
//!
//! In order of preference: an address of its own, a port that its operator forwards, a port that the
//! router agrees to map, and UDP hole punching (ICE, RFC 8445) through a rendezvous relay. Other relays
//! test each of the first three by dialling back, like libp2p's AutoNAT, since only a host outside can tell.

mod former;
mod holder;
mod mapping;
mod router;
mod standby;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use former::FormerWays;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use holder::Holder;
use ipnet::IpNet;
pub(crate) use mapping::PortMapper;
use serde::{Deserialize, Serialize};
pub(crate) use standby::CheckLimit;
use tokio::time::{Instant, timeout};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{
    Contact, FindRendezvous, IpPrefix, Rendezvous, SecretKey, Sighting, Signed, Timestamp, codec,
};
use tollgate_runtime::net;
use tollgate_transport::punch::{self, Callback, stun};
use tollgate_transport::{Denial, RelayConnection, TunnelError, wire};
use tollgate_uplink::Uplink;

use crate::carry::Server;
use crate::identity::RotatingIdentity;
use crate::registration_error::RegistrationError;
use crate::small_files::SmallFiles;
use crate::timers;
use crate::{Config, port};

/// How users get to a relay.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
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
    /// Likewise, if UDP gets out at all, which no rendezvous relay could confirm.
    Untested,
}

impl Reachability {
    /// What the operator could do better, if anything.
    pub fn advice(self) -> Option<&'static str> {
        match self {
            Self::Direct | Self::Mapped | Self::Punched => None,
            Self::HardNat => Some(
                "Your router picks a new port for every peer, so most home and mobile users cannot \
                 get through. If the router is yours, turn on UPnP, or forward the relay's port. On a \
                 mobile, cafe or campus network you cannot, and the relay is of more use elsewhere.",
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
    key: &SecretKey,
    uplink: &Uplink,
) -> Result<Reachability, RegistrationError> {
    let sightings = uplink.sightings(key.id()).await?;
    let ip_prefix = observed_prefix(uplink, config, &sightings, last_prefix(config)).await?;
    disagreement(uplink, &sightings, ip_prefix).map_or(Ok(()), Err)?;
    let listening =
        port::listen(config, key).ok().and_then(|(listener, _)| listener.local_addr().ok());
    let listening = listening.unwrap_or(config.listen);
    if config.public_address.is_some() || own_address(config, listening, ip_prefix).is_some() {
        return Ok(Reachability::Direct);
    }
    let mapper = PortMapper::new(Arc::new(config.clone()), key.clone(), listening.port(), None);
    let mapped = mapper.map(ip_prefix).await;
    mapper.release().await;
    Ok(mapped.map_or(Reachability::Punched, |_| Reachability::Mapped))
}

/// The IP prefix that validators see this machine on, given one sighting from each that answered.
///
/// A move changes the relay's secret, and so locks out whoever has the old one. It takes the word of `f + 1`
/// validators or of the operator, and is not made while `f + 1` still see the `current` prefix.
pub(crate) async fn observed_prefix(
    uplink: &Uplink,
    config: &Config,
    sightings: &[(Signed<Sighting>, Timestamp)],
    current: IpPrefix,
) -> Result<IpPrefix, RegistrationError> {
    let mut counts = BTreeMap::new();
    for (sighting, _) in sightings {
        *counts.entry(sighting.unverified().address).or_insert(0) += 1;
    }
    let stated = config.public_addresses().await;
    let is_stated = |prefix| stated.iter().any(|address| IpPrefix::of(address.ip()) == prefix);
    let liars = uplink.max_liars();
    counts.retain(|&prefix, &mut count| {
        count > liars || prefix == current || (is_stated(prefix) && !is_stated(current))
    });
    let best = counts.into_iter().max_by_key(|&(prefix, count)| {
        (is_stated(prefix), prefix == current && count > liars, count)
    });
    best.map(|(prefix, _)| prefix).ok_or_else(|| match addresses(sightings) {
        seen if seen.len() > 1 => RegistrationError::SeveralAddresses(seen),
        _ => RegistrationError::FewAnswers { answered: sightings.len(), needed: liars + 1 },
    })
}

/// The error if so many validators see this machine outside the routed prefix of `own` that no quorum can certify it.
pub(crate) fn disagreement(
    uplink: &Uplink,
    sightings: &[(Signed<Sighting>, Timestamp)],
    own: IpPrefix,
) -> Option<RegistrationError> {
    let seen = sightings.iter().map(|(sighting, _)| sighting.unverified().address);
    let elsewhere = seen.filter(|prefix| prefix.routed() != own.routed()).count();
    (elsewhere > uplink.max_liars())
        .then(|| RegistrationError::SeveralAddresses(addresses(sightings)))
}

fn addresses(sightings: &[(Signed<Sighting>, Timestamp)]) -> BTreeSet<IpAddr> {
    sightings.iter().map(|(sighting, _)| sighting.unverified().address.first_address()).collect()
}

/// Where validators last saw this machine, or else the best guess.
pub(crate) fn last_prefix(config: &Config) -> IpPrefix {
    crate::carry::recorded_public_address(&config.data)
        .unwrap_or_else(|| IpPrefix::of(port::own_ip(config)))
}

/// How users reached the relay when it last ran, or do now.
pub fn last_contact(config: &Config, key: &SecretKey) -> Option<Contact> {
    let Way { address, via, .. } = Way::load(&SmallFiles::new(&config.data))?;
    let identity = RotatingIdentity::new(key, config, last_prefix(config));
    Some(Contact { via, ..identity.info().contact(key.id(), address) })
}

/// The relay that is to be made reachable.
#[derive(Clone)]
pub(crate) struct Host {
    pub config: Arc<Config>,
    pub key: SecretKey,
    pub uplink: Uplink,
    /// Takes the connections that come by punched holes.
    pub server: Arc<Server>,
    pub checks: Arc<CheckLimit>,
    pub mapper: Arc<PortMapper>,
    pub files: SmallFiles,
}

/// The mapper of a relay that listens on this port. It asks first for the outside port of the last run.
pub(crate) fn port_mapper(config: &Arc<Config>, key: &SecretKey, port: u16) -> Arc<PortMapper> {
    let saved = Way::load(&SmallFiles::new(&config.data)).filter(|way| way.is_mapped_to(port));
    let saved_port = saved.map(|way| way.address.port());
    Arc::new(PortMapper::new(config.clone(), key.clone(), port, saved_port))
}

/// How users reach the relay. It is kept on disk, since their contacts name it.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Way {
    address: SocketAddr,
    via: Option<Rendezvous>,
    reachability: Reachability,
    /// The port that the relay listens on.
    port: u16,
}

impl Way {
    const FILE: &str = "ingress";
    const FORMAT: u32 = 2;

    fn load(files: &SmallFiles) -> Option<Self> {
        files.load(Self::FILE, Self::FORMAT)
    }

    fn is_mapped_to(&self, port: u16) -> bool {
        self.reachability == Reachability::Mapped && self.port == port
    }

    /// Whether the relay has moved to another address of the same IPv6 prefix, which validators do not see.
    async fn is_renumbered(&self, config: &Config, listening: SocketAddr) -> bool {
        let announced = self.address.ip();
        let ip_prefix = IpPrefix::of(announced);
        if announced.is_ipv4() {
            return false;
        }
        if config.public_address.is_some() {
            let mut stated = config.public_addresses().await;
            stated.retain(|address| IpPrefix::of(address.ip()) == ip_prefix);
            return !stated.is_empty() && stated.iter().all(|address| address.ip() != announced);
        }
        let Some(own) = own_address(config, listening, ip_prefix) else { return false };
        // An older address of the same LAN still takes connections, but holes are punched from the newest.
        let is_on_lan = IpNet::new_assert(own.ip(), 64).contains(&announced);
        own.ip() != announced
            && (self.via.is_some() || !is_on_lan || net::has_lost_address(announced))
    }
}

/// A [`Way`] that is held open, and opened again whenever it fails, until this is dropped.
pub(crate) struct Ingress {
    pub contact: Contact,
    way: Way,
    /// When the better ways were last tried.
    tested: Option<Instant>,
    /// How long that test holds, unless it holds for as long as the way is open.
    retest_after: Option<Duration>,
    /// A direct way needs none.
    holder: Option<Holder>,
}

impl Ingress {
    /// A router that has just started may route before it maps. So a relay that has lost its port tries
    /// again this soon, and then waits twice as long each time.
    const FIRST_RETEST: Duration = Duration::from_secs(15);
    const LONGEST_RETEST: Duration = Duration::from_secs(3600);
    /// For a port that is open though the relay was not told of it. It may be a lease that nobody renews.
    const UNEXPLAINED_PORT_RETEST: Duration = Duration::from_secs(600);

    /// Opens the mapped port or the rendezvous of the last run again, without asking the ledger.
    pub fn restore(relay: &Host, listening: SocketAddr) -> Option<Self> {
        let config = &relay.config;
        let way = Way::load(&relay.files)?;
        let fits = IpPrefix::of(way.address.ip()) == last_prefix(config)
            && (way.via.is_some() || way.is_mapped_to(listening.port()));
        let holder = fits.then(|| Holder::start(relay, way, None))?;
        Some(Self { tested: None, ..Self::new(relay, way, Some(holder)) })
    }

    /// Finds the best way. A rendezvous that still serves the `previous` one is kept, unless there is a better.
    pub async fn open(
        relay: &Host,
        listening: SocketAddr,
        ip_prefix: IpPrefix,
        previous: Option<&Self>,
    ) -> Result<Self, RegistrationError> {
        let config = &relay.config;
        let port = listening.port();
        let direct = |address| {
            let way = Way { address, via: None, reachability: Reachability::Direct, port };
            Self::new(relay, way, None)
        };
        let held = |address, via, reachability, lasting| {
            let way = Way { address, via, reachability, port };
            Self::new(relay, way, Some(Holder::start(relay, way, Some(lasting))))
        };
        let mut stated = config.public_addresses().await.into_iter();
        let stated = stated.find(|address| IpPrefix::of(address.ip()) == ip_prefix);
        if config.public_address.is_some() && stated.is_none() {
            return Err(RegistrationError::WrongAddress(ip_prefix.first_address()));
        }
        if stated.is_none() && listening.is_ipv4() && ip_prefix.first_address().is_ipv6() {
            return Err(RegistrationError::WrongFamily);
        }
        let known = stated.or(own_address(config, listening, ip_prefix));
        if let Some(address) = known.filter(|address| address.ip().is_loopback()) {
            return Ok(direct(address));
        }
        let helpers = helpers(relay, ip_prefix).await;
        let address = match known {
            Some(address) => address,
            None => match outside_ip(relay, &helpers, ip_prefix).await {
                Some(outside) => SocketAddr::new(outside, port),
                None => {
                    let mapped = relay.mapper.map(ip_prefix).await;
                    SocketAddr::new(mapped.ok_or(RegistrationError::UnknownAddress)?.ip(), port)
                }
            },
        };
        let punched = previous.filter(|old| {
            IpPrefix::of(old.way.address.ip()) == ip_prefix
                && old.way.via.is_some_and(|via| is_in_family(via.address, ip_prefix))
        });
        let was_direct = Way::load(&relay.files)
            .is_some_and(|way| way.reachability == Reachability::Direct && way.address == address);
        // With nobody to ask, a port that ought to be open is taken to be. A guess is not.
        let ought_to_be = (known.is_some() || was_direct) && punched.is_none();
        let try_direct = async || {
            let retest_after = known.is_none().then_some(Self::UNEXPLAINED_PORT_RETEST);
            let is_open = is_open(relay, &helpers, address.port()).await.unwrap_or(ought_to_be);
            is_open.then(|| Self { retest_after, ..direct(address) })
        };
        // Otherwise mapping comes first, or the relay's own lease would pass for a forwarded port.
        let is_direct_first = known.is_some() || was_direct;
        if is_direct_first && let Some(ingress) = try_direct().await {
            return Ok(ingress);
        }
        if known.is_none()
            && let Some(outside) = relay.mapper.map(ip_prefix).await
        {
            if is_open(relay, &helpers, outside.port()).await.unwrap_or(true) {
                let lasting = relay.mapper.clone().keep(outside).boxed();
                return Ok(held(outside, None, Reachability::Mapped, lasting));
            }
            relay.mapper.release().await;
        }
        if !is_direct_first && let Some(ingress) = try_direct().await {
            return Ok(ingress);
        }
        if let Some(old) = punched
            && old.is_open().await
        {
            let mut way = old.way;
            way.address.set_ip(address.ip());
            // Invitations name the rendezvous, so only the address and the verdict change.
            if way.reachability == Reachability::Untested
                && let Some((_, reachability)) = classify_nat(config, helpers).await
            {
                way.reachability = reachability;
            }
            let retest_after = Some(Self::next_retest(previous, way.reachability));
            return Ok(Self { retest_after, ..Self::new(relay, way, old.holder.clone()) });
        }
        let (candidates, reachability) =
            classify_nat(config, helpers).await.unwrap_or((Vec::new(), Reachability::Punched));
        let retest_after = Some(Self::next_retest(previous, reachability));
        for rendezvous in candidates {
            match standby::start(relay.clone(), rendezvous).await {
                Ok(standby) => {
                    let ingress = held(address, Some(rendezvous), reachability, standby.boxed());
                    return Ok(Self { retest_after, ..ingress });
                }
                Err(error) => {
                    tracing::debug!(%error, "a rendezvous relay would not have the relay")
                }
            }
        }
        Err(RegistrationError::Unreachable(address.port()))
    }

    pub fn reachability(&self) -> Reachability {
        self.way.reachability
    }

    /// Whether to keep it. Punching is a last resort, so the other ways are tried again at least hourly.
    pub async fn still_serves(
        &self,
        config: &Config,
        listening: SocketAddr,
        ip_prefix: IpPrefix,
    ) -> bool {
        let is_due =
            |tested: Instant| self.retest_after.is_some_and(|wait| tested.elapsed() > wait);
        let is_stale = self.tested.is_none_or(is_due);
        IpPrefix::of(self.way.address.ip()) == ip_prefix
            && !is_stale
            && !self.way.is_renumbered(config, listening).await
            && self.is_open().await
    }

    /// Has the better ways tried again, since other relays help only a relay that is bonded.
    pub fn retest(&mut self) {
        self.tested = None;
    }

    pub async fn closed(&self) {
        match &self.holder {
            Some(holder) => holder.lost().await,
            None => std::future::pending().await,
        }
    }

    /// Keeps it for the next start.
    pub fn save(&self, files: &SmallFiles) {
        files.save(Way::FILE, Way::FORMAT, &self.way);
    }

    /// How long a punched way is kept before all are tried again.
    fn next_retest(previous: Option<&Self>, found: Reachability) -> Duration {
        let is_untested = |reachability| reachability == Reachability::Untested;
        let last = previous
            .filter(|old| is_untested(old.way.reachability) || !is_untested(found))
            .and_then(|old| old.retest_after);
        match last {
            _ if previous.is_some_and(|old| old.way.via.is_none()) => Self::FIRST_RETEST,
            Some(last) => Self::LONGEST_RETEST.min(last * 2),
            None if is_untested(found) => Self::FIRST_RETEST,
            None => Self::LONGEST_RETEST,
        }
    }

    fn new(relay: &Host, way: Way, holder: Option<Holder>) -> Self {
        let contact = relay.server.identity.info().contact(relay.key.id(), way.address);
        let contact = Contact { via: way.via, ..contact };
        Self { contact, way, tested: Some(Instant::now()), retest_after: None, holder }
    }

    async fn is_open(&self) -> bool {
        match &self.holder {
            Some(holder) => holder.is_open().await,
            None => true,
        }
    }
}

/// Where the relay listens, if that is in the IP prefix where validators see it.
fn own_address(config: &Config, listening: SocketAddr, ip_prefix: IpPrefix) -> Option<SocketAddr> {
    let mut own = listening;
    if own.ip().is_unspecified() {
        /// Nobody has it, so it is reached by the default route. A prefix's first address may be on a second LAN.
        const FAR: IpAddr = IpAddr::V6(Ipv6Addr::new(0x2000, 0, 0, 0, 0, 0, 0, 1));
        let first = ip_prefix.first_address();
        let towards = |peer: IpAddr| {
            let local = net::local_ip_towards(SocketAddr::new(peer, listening.port()));
            local.ok().filter(|local| IpPrefix::of(*local) == ip_prefix)
        };
        let source = config.source.filter(|source| source.is_ipv4() == first.is_ipv4());
        let by_default = || first.is_ipv6().then_some(FAR).and_then(towards);
        own.set_ip(source.or_else(by_default).or_else(|| towards(first))?);
    }
    (IpPrefix::of(own.ip()) == ip_prefix).then_some(own)
}

/// The address that a NAT gives this machine. Validators tell only the prefix of an IPv6 address, so that is
/// the one there that most helpers see, or else the last that they saw.
async fn outside_ip(
    Host { config, files, .. }: &Host,
    helpers: &[Rendezvous],
    ip_prefix: IpPrefix,
) -> Option<IpAddr> {
    let first = ip_prefix.first_address();
    if first.is_ipv4() {
        return Some(first);
    }
    let is_in_prefix = |ip: &IpAddr| IpPrefix::of(*ip) == ip_prefix;
    let seen = reflections(config, helpers).await.unwrap_or_default();
    let seen = Vec::from_iter(seen.iter().flatten().map(SocketAddr::ip).filter(is_in_prefix));
    let most_seen = seen.iter().max_by_key(|&ip| seen.iter().filter(|&other| other == ip).count());
    // Earlier releases saved the first address as a guess.
    let last =
        || Some(Way::load(files)?.address.ip()).filter(|ip| is_in_prefix(ip) && *ip != first);
    most_seen.copied().or_else(last)
}

/// A helper calls back, and a caller punches, in the family of the helper's address.
fn is_in_family(helper: SocketAddr, ip_prefix: IpPrefix) -> bool {
    helper.is_ipv4() == ip_prefix.first_address().is_ipv4()
}

/// Other relays that can test, or arrange, a way to this prefix.
async fn helpers(relay: &Host, ip_prefix: IpPrefix) -> Vec<Rendezvous> {
    let request = Request::FindRendezvous(Signed::new(
        relay.uplink.network().id(),
        &relay.key,
        FindRendezvous,
    ));
    let listings = relay.uplink.listings(&request).await.unwrap_or_default();
    let mut helpers = Vec::new();
    for listing in &listings {
        let descriptor = listing.descriptor.unverified();
        let Contact { address, pin, bridge_secret, disguise, via, .. } = descriptor.contact;
        if helpers.len() < 8
            && descriptor.prefix.is_some()
            && via.is_none()
            && is_in_family(address, ip_prefix)
            && relay.server.guard.check(address.ip()).await.is_ok()
        {
            let relay = descriptor.contact.relay;
            helpers.push(Rendezvous { relay, address, pin, bridge_secret, disguise });
        }
    }
    helpers
}

/// Whether anyone can connect to this port from outside, if any helper tried.
async fn is_open(relay: &Host, helpers: &[Rendezvous], port: u16) -> Option<bool> {
    let callback: Callback = (port, relay.server.identity.info());
    let ask = async |helper| {
        let link = RelayConnection::meet(helper, relay.config.source).await?;
        link.exchange(wire::Request::Callback, codec::encode(&callback).into()).await
    };
    let mut answers: FuturesUnordered<_> =
        helpers.iter().map(|helper| timeout(timers::RENDEZVOUS_STEP, ask(*helper))).collect();
    let mut opened = 0;
    let mut refused = 0;
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(Ok(_)) => opened += 1,
            Ok(Err(TunnelError::Denied(Denial::Refused))) => refused += 1,
            _ => {}
        }
        if 2 * opened > helpers.len() {
            break;
        }
    }
    // One liar must not talk a relay out of its only open port.
    (opened + refused > 0).then_some(opened > refused)
}

/// Where each helper sees one UDP socket, if it answers STUN.
async fn reflections(config: &Config, helpers: &[Rendezvous]) -> Option<Vec<Option<SocketAddr>>> {
    let socket = punch::bind_toward(helpers.first()?.address, config.source).await.ok()?;
    Some(stun::ask_all(&socket, helpers).await)
}

/// Sorts rendezvous relays so that those that answer STUN come first, and tells what kind the NAT is.
async fn classify_nat(
    config: &Config,
    helpers: Vec<Rendezvous>,
) -> Option<(Vec<Rendezvous>, Reachability)> {
    let mut seen = Vec::from_iter(reflections(config, &helpers).await?.into_iter().zip(helpers));
    seen.sort_by_key(|(address, _)| address.is_none());
    let mut ports: Vec<_> =
        seen.iter().filter_map(|(address, _)| Some((*address)?.port())).collect();
    ports.dedup();
    let reachability = match ports.len() {
        0 => Reachability::Untested,
        1 => Reachability::Punched,
        _ => Reachability::HardNat,
    };
    Some((seen.into_iter().map(|(_, helper)| helper).collect(), reachability))
}
