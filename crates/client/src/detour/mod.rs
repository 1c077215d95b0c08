//! Ways to the ledger for a client that can reach no relay: mirrors, and another tool's proxy.
//!
//! They carry the same sealed requests as relays do, so new relays cost a pass as they always do. A mirror is
//! public, and a visit marks its user. So they are a [last resort](LastResort).

mod last_resort;
mod mirror;
mod proxy;
mod saved;

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
pub(crate) use last_resort::LastResort;
use parking_lot::Mutex;
pub use proxy::UpstreamProxy;
use rand::seq::SliceRandom;
pub use saved::{BadDetour, Detour};
use tokio::time::{Instant, sleep, timeout};
use tollgate_platform::files::FileError;
use tollgate_protocol::rpc::{self, Request, RpcError};
use tollgate_protocol::{Contact, Mirror, Rendezvous};
use tollgate_runtime::net::{self, TcpStream};
use tollgate_session::Liveness;
use tollgate_transport::RelayConnection;
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::Invitation;
use url::Url;

use self::mirror::MirrorRoute;
use self::saved::Saved;
use crate::config::Config;
use crate::relays::links::{LinkCache, LinkRoute};
use crate::rest::Rest;

/// How long relays have to answer before a detour is taken.
pub(crate) const RELAYS_FIRST: Duration = Liveness::DIAL_TIMEOUT;
/// How long one way is used. One that lies cannot always be told, so each must give way to the others.
const TURN: Duration = Liveness::DIAL_TIMEOUT;
const HEAD_START: Duration = Duration::from_millis(700);

/// Gives the relays that may be dialled through a proxy.
pub(crate) type Contacts = Box<dyn Fn() -> Vec<Contact> + Send + Sync>;

/// The mirrors and the proxy that a client has.
pub(crate) struct Detours {
    saved: Mutex<Saved>,
    /// What is on disk. Its lock is held during a write.
    written: Mutex<Saved>,
    folder: PathBuf,
    configured_mirrors: Vec<Mirror>,
    dialer: Dialer,
    links: LinkCache,
    /// Says whether the client has a path that it can use.
    pub has_path: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    last_used: Mutex<Option<Instant>>,
}

/// To the ledger by whichever detour works.
pub(crate) struct DetourRoute {
    detours: Arc<Detours>,
    contacts: Contacts,
    turns: tokio::sync::Mutex<Turns>,
}

#[derive(Default)]
struct Turns {
    current: Option<Arc<dyn Route>>,
    began: Option<Instant>,
    /// The ways that have had one, the latest last.
    taken: Vec<Way>,
}

#[derive(Clone, PartialEq)]
enum Way {
    Mirror(Mirror, Option<UpstreamProxy>),
    Relay(Box<Contact>, UpstreamProxy),
}

#[derive(Clone)]
struct Dialer {
    source: Option<IpAddr>,
    proxy: Option<UpstreamProxy>,
}

impl Detours {
    pub fn load(config: &Config, links: LinkCache) -> Arc<Self> {
        let written = Saved::load(&config.data);
        let proxy = config.upstream_proxy.clone();
        let detours = Self {
            saved: Mutex::new(written.clone()),
            written: Mutex::new(written),
            folder: config.data.clone(),
            configured_mirrors: config.mirrors.clone(),
            dialer: Dialer { source: config.source, proxy },
            links,
            has_path: OnceLock::new(),
            last_used: Mutex::default(),
        };
        config.invite.iter().for_each(|invitation| detours.introduce(invitation));
        Arc::new(detours)
    }

    pub fn add(&self, detour: Detour) {
        self.saved.lock().add(detour);
    }

    pub fn introduce(&self, invitation: &Invitation) {
        invitation.mirrors.iter().for_each(|mirror| self.add(Detour::Mirror(mirror.clone())));
    }

    /// Takes a network file's mirrors.
    pub fn list(&self, mirrors: Vec<Mirror>) {
        self.saved.lock().listed.extend(mirrors);
    }

    /// A few of the network's. Those that the user was given may be private.
    pub fn for_invitation(&self) -> Vec<Mirror> {
        let mut mirrors = Vec::from_iter(self.saved.lock().listed.iter().cloned());
        mirrors.shuffle(&mut tollgate_runtime::rng());
        mirrors.truncate(Invitation::MAX_MIRRORS);
        mirrors
    }

    pub fn has_local_proxy(&self) -> bool {
        let given = self.saved.lock().proxy.as_ref().and_then(|text| text.parse().ok());
        given.iter().chain(&self.dialer.proxy).any(UpstreamProxy::is_on_this_machine)
    }

    /// Takes what [`Detour::save_in`] has added during a join, and says whether there was anything.
    pub fn reload(&self) -> bool {
        let mut written = self.written.lock();
        let before = std::mem::replace(&mut *written, Saved::load(&self.folder));
        self.saved.lock().merge(&before, written.clone());
        *written != before
    }

    /// It blocks.
    pub fn save(&self) -> Result<(), FileError> {
        let mut written = self.written.lock();
        let found = Saved::load(&self.folder);
        self.saved.lock().merge(&written, found);
        let saved = self.saved.lock().clone();
        if saved != *written {
            saved.save(&self.folder)?;
            *written = saved;
        }
        Ok(())
    }

    /// Asks the validators for their mirrors once a day.
    pub async fn keep_listed(self: Arc<Self>, uplink: Uplink, rest: Rest) {
        let params = uplink.network().params();
        let epoch = Duration::from_millis(params.epoch_ms);
        let mut pause = epoch / 40;
        loop {
            rest.sleep(std::mem::replace(&mut pause, epoch)).await;
            let Saved { listed, checked, .. } = self.saved.lock().clone();
            let now = tollgate_platform::clock::now();
            let is_due = now.0.abs_diff(checked.0) > params.channel_epochs * params.epoch_ms;
            if !is_due || !self.has_path() {
                continue;
            }
            if let Ok(listed) = uplink.mirrors(&listed).await {
                let mut saved = self.saved.lock();
                saved.listed = listed;
                saved.checked = now;
            }
            let this = self.clone();
            if let Ok(Err(error)) = tollgate_runtime::spawn_blocking(move || this.save()).await {
                tracing::warn!("the mirrors were not saved: {error}");
            }
        }
    }

    /// Whether there is any mirror or proxy.
    pub fn is_any(&self) -> bool {
        let Saved { listed, given, proxy, .. } = &*self.saved.lock();
        let mirrors = listed.len() + given.len() + self.configured_mirrors.len();
        mirrors > 0 || proxy.is_some() || self.dialer.proxy.is_some()
    }

    /// Whether the client has had to take one in this run, and has no path now.
    pub fn is_blocked(&self) -> bool {
        let has_taken = self.last_used.lock().is_some();
        has_taken && !self.has_path()
    }

    fn has_path(&self) -> bool {
        self.has_path.get().is_some_and(|has_path| has_path())
    }

    /// A route by this way, once it has brought a validator's answer.
    async fn open(&self, way: Way) -> Option<Arc<dyn Route>> {
        let dialer = |proxy| Dialer { proxy, ..self.dialer.clone() };
        let route: Arc<dyn Route> = match way {
            Way::Mirror(mirror, proxy) => Arc::new(MirrorRoute::new(mirror, dialer(proxy))),
            Way::Relay(contact, proxy) => {
                // The proxy may dial from the user's own address.
                self.links.record(&contact).await.ok()?;
                let address = contact.address.to_string();
                let stream = dialer(Some(proxy)).dial(&address).await.ok()?;
                Arc::new(LinkRoute(RelayConnection::over(stream, &contact).await.ok()?))
            }
        };
        let reply = route.exchange(rpc::encode(&Request::GatewayKey).into()).await.ok()?;
        is_answer(&reply).then_some(route)
    }
}

impl DetourRoute {
    pub fn new(detours: Arc<Detours>, contacts: Contacts) -> Self {
        Self { detours, contacts, turns: Default::default() }
    }

    fn ways(&self) -> Vec<Way> {
        let Detours { saved, configured_mirrors, dialer, .. } = &*self.detours;
        let Saved { listed, given, proxy, .. } = saved.lock().clone();
        let mirrors = BTreeSet::from_iter(listed.iter().chain(&given).chain(configured_mirrors));
        let mut ways = Vec::from_iter(mirrors.iter().map(|&it| Way::Mirror(it.clone(), None)));
        for proxy in proxy.and_then(|text| text.parse().ok()).iter().chain(&dialer.proxy) {
            ways.extend(mirrors.iter().map(|&it| Way::Mirror(it.clone(), Some(proxy.clone()))));
            for contact in (self.contacts)() {
                let way = Way::Relay(with_open_port(contact).into(), proxy.clone());
                if !ways.contains(&way) {
                    ways.push(way);
                }
            }
        }
        ways
    }

    async fn current(&self) -> Option<Arc<dyn Route>> {
        let asked = Instant::now();
        let mut turns = self.turns.lock().await;
        let age = turns.began.map_or(Duration::MAX, |began| began.elapsed());
        if age > TURN || (turns.current.is_none() && turns.began < Some(asked)) {
            let found = self.race(&turns.taken).await;
            turns.began = Some(Instant::now());
            turns.current = found.map(|(way, route)| {
                turns.taken.retain(|taken| *taken != way);
                turns.taken.push(way);
                route
            });
        }
        turns.current.clone()
    }

    /// Some are blocked too, so each follows the last without waiting for its failure.
    async fn race(&self, taken: &[Way]) -> Option<(Way, Arc<dyn Route>)> {
        let mut ways = self.ways();
        ways.shuffle(&mut tollgate_runtime::rng());
        ways.sort_by_key(|way| taken.iter().position(|taken| taken == way));
        let head_start = HEAD_START.min(TURN / ways.len().max(1) as u32);
        let has_rivals = ways.len() > 1;
        let open = async |(rank, way): (u32, Way)| {
            // The last one may be a liar that is nearer than the rest.
            let is_last = has_rivals && taken.last() == Some(&way);
            sleep(rank * head_start + u32::from(is_last) * TURN / 3).await;
            let route = timeout(TURN, self.detours.open(way.clone())).await.ok()??;
            Some((way, route))
        };
        let mut attempts = FuturesUnordered::new();
        for ranked in (0..).zip(ways) {
            attempts.push(open(ranked));
        }
        loop {
            if let Some(found) = attempts.next().await? {
                return Some(found);
            }
        }
    }
}

#[async_trait]
impl Route for DetourRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let route = self.current().await.ok_or(RpcError::Unreachable)?;
        *self.detours.last_used.lock() = Some(Instant::now());
        timeout(TURN, route.exchange(request)).await.or(Err(RpcError::Unreachable))?
    }
}

impl Dialer {
    async fn dial(&self, to: &str) -> io::Result<TcpStream> {
        let first = self.proxy.as_ref().map(|proxy| authority(proxy.url()));
        let mut stream = net::connect_to_host(first.as_deref().unwrap_or(to), self.source).await?;
        if let Some(proxy) = &self.proxy {
            stream = proxy.extend(stream, to).await?;
        }
        Ok(stream)
    }
}

/// A proxy cannot punch a hole. A relay's rendezvous is a relay too, and forwards the same requests.
fn with_open_port(contact: Contact) -> Contact {
    match contact.via {
        Some(Rendezvous { relay, address, pin, bridge_secret, disguise }) => {
            Contact { relay, address, pin, bridge_secret, disguise, via: None }
        }
        None => contact,
    }
}

fn authority(url: &Url) -> String {
    let port = url.port_or_known_default().unwrap_or_default();
    format!("{}:{port}", url.host_str().unwrap_or_default())
}

fn is_answer(reply: &[u8]) -> bool {
    matches!(rpc::decode_reply(reply), Ok(Ok(_)))
}
