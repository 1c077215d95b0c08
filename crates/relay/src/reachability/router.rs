//! Asking a router for one named port, by PCP (RFC 6887), NAT-PMP (RFC 6886) or UPnP IGD.
//!
//! In all three, repeating a request renews its mapping, or makes it again if the router has lost it.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::pcp::{self, BaseMapRequest, DropMappingRange};
use crab_nat::{InternetProtocol, PortMappingOptions, PortMappingType, TimeoutConfig, natpmp};
use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::{AddPortError, PortMappingProtocol, SearchOptions};
use tokio::time::timeout;

const LEASE_SECONDS: u32 = crab_nat::RECOMMENDED_MAPPING_LIFETIME_SECONDS;
/// For a UPnP search or request.
const UPNP_TIMEOUT: Duration = Duration::from_secs(2);
const UDP_RETRIES: Option<TimeoutConfig> = Some(TimeoutConfig {
    initial_timeout: Duration::from_millis(250),
    max_retries: 1,
    max_retry_timeout: None,
});

/// A router, and the protocol to ask it in.
#[derive(Clone)]
pub(super) enum Router {
    /// Only a request with the same nonce may renew a mapping.
    Pcp(Ipv4Addr, pcp::Nonce),
    NatPmp(Ipv4Addr),
    Upnp(Box<Gateway<Tokio>>),
}

/// Why a port was not mapped.
pub(super) enum MapError {
    /// The router may grant another port.
    PortRefused,
    Failed,
}

impl<E: std::error::Error> From<E> for MapError {
    fn from(error: E) -> Self {
        tracing::debug!(%error, "the router mapped no port");
        Self::Failed
    }
}

impl Router {
    /// Searches the LAN of this address for a router with UPnP.
    pub async fn find_upnp(own_ip: IpAddr) -> Option<Self> {
        let options = SearchOptions {
            bind_addr: SocketAddr::new(own_ip, 0),
            timeout: Some(UPNP_TIMEOUT),
            ..SearchOptions::default()
        };
        Some(Self::Upnp(Box::new(search_gateway(options).await.ok()?)))
    }

    /// Has `port` forwarded to `inside`, and returns the outside address. With PCP and NAT-PMP, the
    /// router picks another port if that one is taken.
    pub async fn map(&self, inside: SocketAddr, port: u16) -> Result<SocketAddr, MapError> {
        let outside = self.map_one(InternetProtocol::Tcp, inside, port).await?;
        // Users send UDP to the port that they know, and do without it if nothing answers.
        let udp = self.map_one(InternetProtocol::Udp, inside, outside.port()).await;
        if let Some(other) = udp.ok().filter(|&udp| udp != outside) {
            self.unmap_one(InternetProtocol::Udp, inside, other.port()).await.ok();
        }
        Ok(outside)
    }

    /// Undoes [`Self::map`]. If the router does not hear, the lease runs out.
    pub async fn unmap(&self, inside: SocketAddr, port: u16) -> Result<(), MapError> {
        let tcp = self.unmap_one(InternetProtocol::Tcp, inside, port).await;
        tcp.and(self.unmap_one(InternetProtocol::Udp, inside, port).await)
    }

    async fn map_one(
        &self,
        protocol: InternetProtocol,
        inside: SocketAddr,
        port: u16,
    ) -> Result<SocketAddr, MapError> {
        let inside_port = NonZeroU16::try_from(inside.port())?;
        let options = PortMappingOptions {
            external_port: NonZeroU16::new(port),
            lifetime_seconds: Some(LEASE_SECONDS),
            timeout_config: UDP_RETRIES,
        };
        match self {
            &Self::Pcp(router, nonce) => {
                let request =
                    BaseMapRequest::new(router.into(), inside.ip(), protocol, inside_port);
                let mapping = pcp::port_mapping(request, Some(nonce), None, options).await?;
                let PortMappingType::Pcp { external_ip, .. } = mapping.mapping_type() else {
                    return Err(MapError::Failed);
                };
                Ok(SocketAddr::new(external_ip.to_canonical(), mapping.external_port().get()))
            }
            &Self::NatPmp(router) => {
                let ip = natpmp::external_address(router.into(), UDP_RETRIES).await?;
                let mapping =
                    natpmp::port_mapping(router.into(), protocol, inside_port, options).await?;
                Ok((ip, mapping.external_port().get()).into())
            }
            Self::Upnp(router) => {
                let ip = timeout(UPNP_TIMEOUT, router.get_external_ip()).await??;
                let add = |seconds| {
                    // Whoever manages the router can read the description, so it names no program.
                    let added = router.add_port(for_upnp(protocol), port, inside, seconds, "https");
                    timeout(UPNP_TIMEOUT, added)
                };
                let added = match add(LEASE_SECONDS).await? {
                    Err(AddPortError::OnlyPermanentLeasesSupported) => add(0).await?,
                    added => added,
                };
                match added {
                    Ok(()) => Ok(SocketAddr::new(ip, port)),
                    Err(AddPortError::PortInUse | AddPortError::ActionNotAuthorized) => {
                        Err(MapError::PortRefused)
                    }
                    Err(error) => Err(error.into()),
                }
            }
        }
    }

    async fn unmap_one(
        &self,
        protocol: InternetProtocol,
        inside: SocketAddr,
        port: u16,
    ) -> Result<(), MapError> {
        let internal_port = NonZeroU16::try_from(inside.port())?;
        match self {
            &Self::Pcp(router, nonce) => {
                let range = DropMappingRange::Single { internal_port, protocol };
                pcp::try_drop_mapping(router.into(), inside.ip(), nonce, range, UDP_RETRIES)
                    .await?;
            }
            &Self::NatPmp(router) => {
                natpmp::try_drop_mapping(router.into(), protocol, Some(internal_port), UDP_RETRIES)
                    .await?;
            }
            Self::Upnp(router) => {
                timeout(UPNP_TIMEOUT, router.remove_port(for_upnp(protocol), port)).await??;
            }
        }
        Ok(())
    }
}

fn for_upnp(protocol: InternetProtocol) -> PortMappingProtocol {
    match protocol {
        InternetProtocol::Tcp => PortMappingProtocol::TCP,
        InternetProtocol::Udp => PortMappingProtocol::UDP,
    }
}
