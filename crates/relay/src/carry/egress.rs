//! Connecting onward.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{ChannelId, Contact, Digest, IpPrefix, Rate};
use tollgate_runtime::net::{self, TcpStream};
use tollgate_transport::punch::{Forwarder, WindowPool};
use tollgate_transport::{Denial, RelayConnection, SiteStream, Target, Transport, tls};
use tollgate_uplink::Uplink;

use super::datagram::UdpFlow;
use super::open_exits::OpenExits;
use super::own_network::AddressGuard;
use super::resolver::Resolver;
use super::shared_ports::SharedPorts;
use super::source_address::SourceAddresses;
use super::udp_ports::UdpPorts;
use crate::budget::Budget;
use crate::reachability::CheckLimit;
use crate::schedule::queue_bytes;
use crate::{Config, ExitConfig, PayingClient};

/// Makes a relay's outgoing connections.
#[async_trait]
pub trait Dial: Send + Sync + 'static {
    /// Connects a client's stream to its target.
    async fn dial(
        &self,
        client: PayingClient,
        target: &Target,
    ) -> Result<Box<dyn Transport>, Denial>;

    /// The relay's speed limit has changed.
    fn set_limit(&self, _limit: Rate) {}

    /// The relay's exit rules have changed. Open streams that they forbid must end.
    fn set_rules(&self, _rules: &ExitConfig) {}

    /// Validators see the relay here. Behind NAT that is its operator's router, which users must not reach.
    fn set_public_address(&self, _ip_prefix: IpPrefix) {}

    /// Whether it takes UDP flows now.
    fn serves_udp(&self) -> bool {
        true
    }

    /// Whether the last several names have all failed to resolve.
    fn is_resolver_failing(&self) -> bool {
        false
    }

    /// The relay's key is not bonded yet, so no earlier run has had users.
    fn handle_first_run(&self) {}
}

/// The [`Dial`] of an honest relay: wherever its [`ExitConfig`] allows.
pub struct Internet {
    guard: AddressGuard,
    open: OpenExits,
    source: Option<IpAddr>,
    listen: IpAddr,
    sources: SourceAddresses,
    udp_ports: UdpPorts,
    limit: Mutex<Rate>,
    resolver: Resolver,
    uplink: Uplink,
    windows: WindowPool,
    checks: CheckLimit,
    /// When each address and key was last seen to be a relay's.
    relays: Mutex<HashMap<(SocketAddr, Digest), Instant>>,
}

impl Internet {
    const RELAY_TRUSTED_FOR: Duration = Duration::from_secs(600);
    const MAX_RELAYS: usize = 4096;

    /// Dials as this configuration says, for the relay that has this uplink.
    pub fn new(config: &Config, uplink: &Uplink) -> Self {
        Self {
            open: OpenExits::default(),
            guard: AddressGuard::new(config),
            source: config.source,
            listen: config.listen.ip(),
            sources: SourceAddresses::default(),
            udp_ports: UdpPorts::load(config).sharing(SharedPorts::of_machine()),
            limit: Mutex::new(config.limit()),
            resolver: Resolver::default(),
            uplink: uplink.clone(),
            windows: WindowPool::default(),
            checks: CheckLimit::new(),
            relays: Mutex::default(),
        }
    }

    /// Whether a connection to this address would come from `source`, if there is one.
    fn is_of_source(&self, address: &SocketAddr) -> bool {
        self.source.is_none_or(|source| source.is_ipv4() == address.is_ipv4())
    }

    /// Whether a connection to this address would show another host an address that `source` is there to hide.
    ///
    /// It hides nothing only if the relay listens there too, and it is the machine's usual way out.
    async fn bypasses_source(&self, address: &SocketAddr) -> bool {
        let Some(source) = self.source.filter(|source| !source.is_unspecified()) else {
            return false;
        };
        if self.is_of_source(address) || address.ip().is_loopback() {
            return false;
        }
        source != self.listen || !self.guard.is_usual_way_out(source, *address).await
    }

    /// The addresses of a host that the policy allows. There is at least one.
    ///
    /// If `source` can reach any of them, the others are left out.
    async fn allowed(
        &self,
        asker: ChannelId,
        host: &str,
        port: u16,
    ) -> Result<Vec<SocketAddr>, Denial> {
        let rules = self.guard.rules();
        if !rules.enabled {
            return Err(Denial::NotAnExit);
        } else if !rules.may_resolve(host, port) {
            return Err(Denial::Forbidden);
        }
        let mut addresses = self.resolver.resolve(asker, host, port).await?;
        for address in &mut addresses {
            address.set_ip(address.ip().to_canonical());
        }
        let is_of_source = |address: &SocketAddr| self.is_of_source(address);
        addresses.sort_by_key(|address| !is_of_source(address));
        let mut allowed = Vec::new();
        for address in addresses {
            if allowed.first().is_some_and(is_of_source) && !is_of_source(&address) {
                break;
            }
            if rules.may_exit(host, address)
                && !self.bypasses_source(&address).await
                && allowed.len() < Budget::FILES_PER_DIAL
            {
                match self.guard.check(address.ip()).await {
                    Ok(()) => allowed.push(address),
                    Err(Denial::Forbidden) => {}
                    Err(denial) => return Err(denial),
                }
            }
        }
        if allowed.is_empty() {
            return Err(Denial::Forbidden);
        }
        Ok(allowed)
    }

    async fn exit_udp(
        &self,
        asker: ChannelId,
        host: &str,
        port: u16,
    ) -> Result<impl Transport + use<>, Denial> {
        let allowed = self.allowed(asker, host, port).await?;
        let flow = UdpFlow::open(&self.udp_ports, asker, allowed.clone(), self.source);
        Ok(self.open.add(flow.ok_or(Denial::Refused)?, host, allowed, &self.guard))
    }

    async fn exit(
        &self,
        asker: ChannelId,
        host: &str,
        port: u16,
    ) -> Result<impl Transport + use<>, Denial> {
        let allowed = self.allowed(asker, host, port).await?;
        let stream = TcpStream::connect_to_any(allowed.clone(), self.source).await;
        let stream = stream.and_then(SiteStream::new).map_err(|_| Denial::Refused)?;
        let socket = stream.socket();
        // Or megabytes of an upload would wait here, paid for and out of the scheduler's reach.
        socket.limit_unsent(queue_bytes(*self.limit.lock()));
        let source = socket.local_addr().map_err(|_| Denial::Refused)?.ip();
        // A site that has already reset the connection has no address, and may have answered first.
        let site = socket.peer_addr().map_or(allowed, |site| vec![site]);
        let stream = self.sources.tie(stream, source, net::has_lost_address);
        Ok(self.open.add(stream, host, site, &self.guard))
    }

    /// The relay shakes hands with the next hop itself, before it passes on a byte of the client's.
    /// Otherwise calling any server a relay would make this one an exit.
    async fn forward(
        &self,
        client: PayingClient,
        next: &Contact,
    ) -> Result<Box<dyn Transport>, Denial> {
        let first_stop = next.via.map_or(next.address, |rendezvous| rendezvous.address);
        if self.bypasses_source(&first_stop).await || self.bypasses_source(&next.address).await {
            return Err(Denial::Forbidden);
        }
        if client.is_prober && next.via.is_none() {
            // Exit rules must not cost the relay its score, so they do not keep a prober from its own host.
            self.guard.check_outside(next.address.ip()).await?;
        } else {
            self.guard.check(first_stop.ip()).await?;
            self.guard.check(next.address.ip()).await?;
        }
        let forwarder = Forwarder {
            network: self.uplink.network().id(),
            validators: self.uplink.validators(),
            windows: &self.windows,
            may_check: &|| self.checks.allows(next.address.ip()),
        };
        let dial = || RelayConnection::dial(next, self.source, Some(&forwarder));
        let known = self.relays.lock().get(&(first_stop, next.pin)).copied();
        if known.is_none_or(|seen| seen.elapsed() > Self::RELAY_TRUSTED_FOR) {
            let handshake = async { tls::connect(dial().await?, next.into()).await };
            let (stream, _) = tokio::try_join!(dial(), handshake).map_err(|_| Denial::Refused)?;
            let mut relays = self.relays.lock();
            if relays.len() >= Self::MAX_RELAYS {
                relays.clear();
            }
            relays.insert((first_stop, next.pin), Instant::now());
            return Ok(stream);
        }
        dial().await.map_err(|_| Denial::Refused)
    }
}

#[async_trait]
impl Dial for Internet {
    fn set_public_address(&self, ip_prefix: IpPrefix) {
        self.guard.set_public_address(ip_prefix);
    }

    async fn dial(
        &self,
        client: PayingClient,
        target: &Target,
    ) -> Result<Box<dyn Transport>, Denial> {
        match target {
            Target::Host { host, port } => {
                Ok(Box::new(self.exit(client.channel, host, *port).await?))
            }
            Target::Datagrams { host, port } => {
                Ok(Box::new(self.exit_udp(client.channel, host, *port).await?))
            }
            Target::Relay(next) => self.forward(client, next).await,
        }
    }

    fn set_limit(&self, limit: Rate) {
        *self.limit.lock() = limit;
    }

    fn set_rules(&self, rules: &ExitConfig) {
        self.guard.set_rules(rules);
        self.open.enforce(rules);
    }

    fn serves_udp(&self) -> bool {
        self.udp_ports.is_ready()
    }

    fn is_resolver_failing(&self) -> bool {
        self.resolver.is_failing()
    }

    fn handle_first_run(&self) {
        self.udp_ports.handle_first_run();
    }
}
